//! What a version is made of, and how it is verified.
//!
//! A version's *bundle* is everything that it takes to answer for any customer: the roster, each
//! member's sealed embeddings, the alerts and the heads. It lies in the bank's store, and the
//! manifest that every member signed holds the digest of each part. Gateways keep the bundle in
//! memory, so scoring an application crosses no network. They read it through an [`Overlay`], which adds
//! the changes since it was sealed.

pub mod changes;
pub mod charters;
pub mod entries;
mod excerpt;
pub mod exchange;
mod overlay;
mod packed;
mod receipt;
mod rows;
mod seal;
mod spare;

use std::ops::Range;

use arrayvec::ArrayVec;
use charter::{
    Candidate, Charter, CharterError, MAX_MEMBERS, PublicKey, Publication, RunId, Unsigned, Version,
};
use cluster::{folders, shards::Source, store::StoreError};
use data::{DataError, Roster};
use futures::{TryFutureExt, future::try_join_all};
use model::{Heads, Layout, WeightsError, scoring::Recipe};

pub use self::{
    overlay::{History, Inputs, Overlay, Positions, Snapshot, Timeline},
    packed::{pack, unpack},
    receipt::{NoReceipt, Proven, Receipt, Unproven},
    rows::{Place, SealedRows},
    seal::{SealedShard, Sealer, Subject},
    spare::Spare,
};

/// Where the bank's store keeps the bundle that a run has sealed.
pub fn folder(run: RunId) -> String {
    folders::sealed(run, "bundle")
}

/// A verified bundle. [`Bundle::load`] is the only way to get one that may be served.
pub struct Bundle {
    pub publication: Publication,
    /// The charter that the version was made under, which may have been amended since.
    pub charter: Charter,
    /// See [`charters::bank_keys_since`].
    bank_keys: Vec<PublicKey>,
    pub layout: Layout,
    pub roster: Roster,
    pub heads: Heads,
    pub recipe: Recipe,
    /// One entry for each member, in the charter's order.
    pub members: Vec<SealedRows>,
    pub alerts: SealedRows,
    /// The head that the last receipt cited, as the next is likely to.
    cited: parking_lot::Mutex<Option<entries::SignedHead>>,
}

#[derive(Debug, thiserror::Error)]
pub enum BundleError {
    #[error(transparent)]
    Unsigned(#[from] Unsigned),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Data(#[from] DataError),
    #[error(transparent)]
    Heads(#[from] WeightsError),
    #[error("the version's charter cannot be read: {0}")]
    Charter(#[from] CharterError),
    #[error("the {0} do not fit the roster")]
    Misshapen(&'static str),
}

impl Bundle {
    /// Checks the manifest against its own charter's members, and every part against the manifest. That charter
    /// must be one that `trusted` has replaced, or else have the same members. The parts are then held in memory,
    /// where no later damage to a disk can reach them.
    pub async fn load(
        source: &impl Source,
        trusted: &Charter,
        publication: Publication,
    ) -> Result<Self, BundleError> {
        let contents = &publication.manifest.contents;
        if !trusted.descends_from(contents.charter) {
            publication.verify(trusted)?;
        }
        let text = source.part(&folder(contents.run), contents.charter).await?;
        let charter = Charter::from_toml(&String::from_utf8_lossy(&text))?;
        publication.verify(&charter)?;
        Self::load_parts(source, charter, trusted, publication).await
    }

    /// For the coordinator to try out what it has just made. Nobody has signed it, and it has no number.
    pub async fn of_candidate(
        source: &impl Source,
        charter: &Charter,
        candidate: Candidate,
    ) -> Result<Self, BundleError> {
        let Candidate { manifest, heads } = candidate;
        Self::load_parts(
            source,
            charter.clone(),
            charter,
            Publication { manifest, heads, ..Publication::default() },
        )
        .await
    }

    async fn load_parts(
        source: &impl Source,
        charter: Charter,
        trusted: &Charter,
        publication: Publication,
    ) -> Result<Self, BundleError> {
        let (manifest, contents) = (&publication.manifest, &publication.manifest.contents);
        let folder = folder(contents.run);
        let load = |digest| source.part(&folder, digest);

        if manifest.seals.len() != charter.members.len() {
            return Err(BundleError::Misshapen("seals"));
        }
        let layout = Layout::of(&charter);
        let heads = Heads::from_bytes(&layout, &load(publication.heads.digest).await?)?;

        let sealed = |subject, width| SealedRows::load(source, manifest, subject, width);
        let members =
            charter.everyone().iter().map(|it| sealed(Subject::Embeddings(it), layout.embedding_bytes(it)));
        let (members, alerts) = (try_join_all(members), sealed(Subject::Alerts, layout.alert_bytes()));
        let (roster, alerts, members) =
            tokio::try_join!(source.cut(&folder, contents.roster).err_into(), alerts, members)?;
        let roster = cluster::blocking(|| Roster::from_bytes(roster.file)).await?;
        if roster.len() != manifest.customers as usize || !members.iter().all(|it| it.is_cut_like(&alerts)) {
            return Err(BundleError::Misshapen("seals"));
        }

        let bank_keys = charters::bank_keys_since(source.origin().0, &charter, trusted).await?;
        let recipe = Recipe::of(&charter);
        Ok(Self {
            publication,
            charter,
            bank_keys,
            layout,
            roster,
            heads,
            recipe,
            members,
            alerts,
            cited: None.into(),
        })
    }

    pub fn version(&self) -> Version {
        self.publication.version
    }

    /// Where each member's embedding of one customer lies, if they are put side by side.
    fn places(&self) -> ArrayVec<Range<usize>, MAX_MEMBERS> {
        let mut end = 0;
        let place = |member: &SealedRows| {
            let start = end;
            end += member.shape()[1];
            start..end
        };
        self.members.iter().map(place).collect()
    }

    /// The size of the widest member's embedding of one customer.
    fn embedding_bytes(&self) -> usize {
        self.members.iter().map(|member| member.shape()[1]).max().unwrap_or_default()
    }
}
