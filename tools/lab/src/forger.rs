//! Changes that no honest embedder would send, under a member's true signature.

use anyhow::{Context, Result, bail};
use bundle::{
    Bundle,
    changes::{Changes, TABLE, WITHHELD},
};
use charter::{Cursor, LogCursor, MemberId, Row, Secret, SignedCursor, StreamId, StreamMark};
use cluster::{
    cache::Cache,
    config::{self, NodeConfig, RoleConfig},
    store::Store,
    wire,
};
use control::operator::Operator;
use local::LocalCluster;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Forgery {
    /// Changes from the start of the version, which it has long passed.
    Replay,
    /// Other rows for the cursor that it has already reported.
    Equivocation,
    /// A new embedding for every customer, as often as it is asked.
    Flood,
    /// No changes, and the claim that it holds no roster changes, so that all are sent again.
    Amnesia,
    /// Changes that end at a position which no log can reach.
    Leap,
    /// Changes that end at a cursor which the member has not signed, and so could later disown.
    BareCursor,
    /// Every customer's sealed embedding counts again, as often as it is asked.
    Recantation,
}

/// It forges under the version that was served when it was made.
pub struct Forger {
    /// Only for what a member is told too: the roster and the manifest.
    bundle: Bundle,
    member: MemberId,
    secret: Secret,
}

impl Forger {
    /// With the secret of the member that runs this trainer.
    pub async fn new(cluster: &LocalCluster, trainer: &str) -> Result<Self> {
        let (node, bank) = (cluster.node(trainer)?, cluster.operator_config()?);
        let RoleConfig::Trainer(own) = config::read::<NodeConfig>(&node.config)?.role else {
            bail!("{trainer} is not a trainer");
        };
        let (operator, disk) = (Operator::new(&bank)?, tempfile::tempdir()?);
        let served = operator.record().await?.serving.active.context("no version is served")?;
        let cache = Cache::open(disk.path(), Store::open(&bank.store)?)?;
        Ok(Self {
            member: served.manifest.contents.place(&node.member).context("it has no part in the version")?,
            bundle: Bundle::load(&cache, &operator.charter, served).await?,
            secret: config::read_secret(&own.secret)?,
        })
    }

    pub fn reply(&self, forgery: Forgery, request: &wire::ChangesRequest) -> wire::ChangesReply {
        let found = |wanted: &wire::ChangesWanted| {
            if forgery == Forgery::Amnesia {
                return wire::ChangesFound::default();
            }
            let since = Cursor::try_from(wanted.since.clone().unwrap_or_default()).unwrap_or_default();
            let changes =
                (wanted.version == self.bundle.version().0).then(|| self.forge(forgery, since.clone()));
            wire::ChangesFound { changes, roster_changes_held: since.roster_changes, ..Default::default() }
        };
        wire::ChangesReply {
            versions: request.versions.iter().map(found).collect(),
            register: request.register.clone(),
            ..Default::default()
        }
    }

    fn forge(&self, forgery: Forgery, asked: Cursor) -> wire::Changes {
        let Bundle { publication, roster, .. } = &self.bundle;
        let at = |position| Cursor { log: made_up(&asked.log, 1, position, &self.secret), ..asked };
        let (later, far) = (at(asked.log.position() + 1), at(1 << 62));
        let (since, until) = match forgery {
            Forgery::Replay => (Cursor::at_start(&publication.manifest.contents, self.member), later),
            Forgery::Equivocation => (asked.clone(), asked),
            Forgery::Leap => (asked, far),
            Forgery::BareCursor => {
                (asked, Cursor { log: SignedCursor::unsigned(later.log.cursor().clone()), ..later })
            }
            Forgery::Flood | Forgery::Amnesia | Forgery::Recantation => (asked, later),
        };
        let (rows, width) = (roster.len(), self.bundle.layout.embedding_bytes(self.member));
        let (position, byte) = match forgery {
            Forgery::Recantation => (TABLE, WITHHELD),
            _ => (Some(until.log.position()), until.log.position() as u8),
        };
        let changes = Changes {
            positions: vec![position; rows],
            version: publication.version,
            since,
            until,
            roster_changes: Vec::new(),
            rows: (0..rows as u32).map(Row).collect(),
            embeddings: vec![byte; rows * width].into(),
            records: vec![true; rows],
            withdrawn_at: Vec::new(),
            salt_key: self.secret.derive("forgeries"),
        };
        let signed =
            changes.sign(publication.manifest.digest(), |row| Some(roster.fingerprint(row)), &self.secret);
        (&signed.expect("every row is on the roster")).into()
    }
}

/// This cursor, and a stream that no embedder has written, with a batch at every position up to this one.
pub fn made_up(cursor: &LogCursor, stream: u64, position: u64, secret: &Secret) -> SignedCursor {
    let mut cursor = cursor.clone();
    cursor.advance(StreamId { first_position: 1, random: stream }, StreamMark::whole(position, position));
    SignedCursor::sign(cursor, secret)
}
