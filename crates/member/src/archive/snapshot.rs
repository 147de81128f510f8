//! One version as its member sealed it, found through the manifest that the member signed.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use charter::{
    Addition, Charter, Contents, Cursor, CustomerId, Digest, Hindsight, MemberId, Slopes, Version,
};
use cluster::{store::Store, wire};
use data::{MISSING, Preprocessing, Record, Roster, RowBinner, has_record};
use model::{Layout, Towers};
use tokio::sync::OnceCell;
use updates::{
    Reach,
    compact::{self, row_as_of, row_since_erasure},
};

use super::{
    is_lost,
    patch::{Owner, Patch},
    whole::{TableId, Twins, Whole},
};
use crate::{
    nulls, signed,
    waiting::{Instead, Waiting},
};

pub struct Snapshot {
    pub preprocessing: Preprocessing,
    /// The member's place in this version.
    pub member: MemberId,
    store: Store,
    table: TableId,
    version: Version,
    contents: Contents,
}

/// Some customers' rows of a version's table, by their stable keys.
pub struct Sample {
    version: Version,
    entries: BTreeMap<u64, Vec<u8>>,
    peers: Vec<u64>,
    twins: Twins,
    /// The roster of the whole table that this one leans on. It says whose a row is, unless a patch has changed that row.
    roster: Roster,
    owners: BTreeMap<u64, Owner>,
}

/// A customer's row as it stood at some position in the member's log.
pub struct StandingRow {
    pub cells: Vec<u8>,
    /// The update that it came in, with its position, unless it is the row that was sealed.
    pub update: Option<(u64, Record)>,
    /// Present if the customer owed their place to the bank's update, and not to the roster.
    pub addition: Option<Addition>,
}

impl Snapshot {
    pub async fn load(store: Store, member: &str, version: Version) -> Result<Self> {
        let contents = signed::manifest(&store, version).await?.contents;
        let table = TableId::of(&contents, member);
        let member = contents.place(member).context("the manifest leaves this member out")?;
        let preprocessing = table.load(&store, "preprocessing", own(member, &contents.preprocessing)).await?;
        Ok(Self { preprocessing: wire::document(&preprocessing)?, store, table, member, version, contents })
    }

    /// `charter` must be the one that the version was made under, which says what shape the towers have.
    pub async fn towers(&self, charter: &Charter) -> Result<Towers> {
        let Self { store, table, member, version, contents, .. } = self;
        ensure!(
            charter.digest() == contents.charter,
            "the charter with the slopes is not version {version}'s"
        );
        let bytes = table.load(store, "towers", own(*member, &contents.towers)).await?;
        Ok(Towers::from_bytes(&Layout::of(charter), *member, &bytes)?)
    }

    /// The position that the version had reached at this cursor. It is never before the one that its table contains.
    pub fn position(&self, cursor: Cursor) -> u64 {
        cursor.position.max(Cursor::at_start(&self.contents, self.member).position)
    }

    /// Whether the table was made from the file with this [digest](data::Source::digest), and from no other.
    pub async fn was_read_from(&self, source: Digest) -> Result<bool> {
        let folder = self.table.sources();
        Ok(self.store.list(&folder).await? == [format!("{folder}/{}", Digest::of(&wire::json(&source)))])
    }

    /// These customers' rows as the version had them at the slopes' cursor, and the rows of its peers.
    pub async fn rows(
        &self,
        customers: &[CustomerId],
        Slopes { version, cursor, added, in_doubt, member, charter, .. }: &Slopes,
    ) -> Result<(Vec<StandingRow>, Vec<Vec<u8>>)> {
        let sample = self.sample(&customers.iter().map(|it| it.key().prefix()).collect::<Vec<_>>()).await?;
        let (start, until) = (self.position(Cursor::default()), self.position(*cursor));
        let (binner, mut rows) = (RowBinner::new(self.preprocessing.clone()), Vec::new());
        let (waiting, added) = (OnceCell::new(), BTreeMap::from_iter(added.iter().map(|&it| (it.key, it))));
        let table = Reach { position: start, stated: self.table.stated(&self.store).await? };
        let is_bank = Charter::from_toml(charter).is_ok_and(|it| it.label_holder == *member);
        for &customer in customers {
            ensure!(
                !in_doubt.iter().flatten().any(|key| key.0 == customer.key().0),
                "the bank has lost entries of version {}'s updates, and customer {customer} may have been erased and \
                 added again, so nobody can tell which row was scored; for a decision since that loss, ask for slopes \
                 with its `--position` and `--revision`",
                self.version
            );
            // The row of a customer whom the bank has added may have been waiting in the log since long before.
            let addition = added.get(&Digest(customer.key().0)).copied();
            let (since, mut update) = (addition.map_or(start, |it| it.no_record_through.unwrap_or(0)), None);
            let sealed = addition.is_none().then(|| sample.cells_of(customer)).transpose();
            let sealed = match in_doubt {
                Some(_) => sealed.context(
                    "the bank has lost entries of updates that may have added this customer, so nobody can tell which \
                     row was scored",
                )?,
                None => sealed?,
            };
            let whose = (customer.key(), addition.map(|it| it.erased_after).unwrap_or_default());
            let find = |table| row_since_erasure(&self.store, (self.version, table), whose, since, until);
            if since < until {
                update = find(if addition.is_none() { table } else { Reach::default() }).await?;
            }
            let hindsight = addition.and_then(|it| it.hindsight);
            if let Some(((position, row), hindsight)) = update.as_ref().zip(hindsight) {
                let has_nulls =
                    !has_record(&Record::of(row, &binner).cells) && binner.unreadable(row).is_empty();
                ensure!(
                    has_nulls || self.was_served(customer, *position, hindsight).await?,
                    "the bank lacks this member's answer for customer {customer}, whom version {} added, so nobody can \
                     tell whether the row at position {position} was scored",
                    self.version
                );
            }
            // A member that is far behind its log answers before it reaches the place of a row that it has dropped.
            let answered_at = match hindsight {
                Some(Hindsight::Answered { position, .. }) => Some(position),
                _ => addition.and_then(|it| it.no_record_through),
            };
            if let Some(&(position, _)) = update.as_ref().filter(|it| answered_at.is_some_and(|at| at < it.0))
            {
                ensure!(
                    !compact::may_have_lapsed(&self.store, self.version..=*version, customer.key(), position)
                        .await?,
                    "the row at position {position} may have waited for customer {customer} in vain, and been dropped \
                     before version {version} added them, so nobody can tell whether it was scored"
                );
            }
            // The bank keeps no rows beside its table, so it withholds one that the table outranks.
            if let Some(&(position, _)) = update.as_ref().filter(|_| is_bank && addition.is_some()) {
                ensure!(
                    find(table.only_as_stated()).await?.is_some_and(|it| it.0 == position),
                    "version {} did not keep its table's row for customer {customer}, so the bank was missing for \
                     them, and has no reasons to give",
                    self.version
                );
            }
            if let Some(&(position, _)) = update.as_ref().filter(|_| addition.is_some())
                && (position <= start || !is_bank && find(table).await?.is_none_or(|it| it.0 != position))
            {
                let (TableId { run, listing }, columns) = (self.table, self.preprocessing.columns().len());
                let load = || Waiting::load(&self.store, run, listing, columns);
                let waiting = waiting.get_or_try_init(load).await?;
                match waiting.instead(&customer.key(), sample.cells_of(customer).is_ok()) {
                    Instead::Cells(cells) => {
                        rows.push(StandingRow { cells: cells.to_vec(), update: None, addition });
                        continue;
                    }
                    Instead::Unknown if position > start => bail!(
                        "version {} did not keep its table's row for customer {customer}, so this member was missing \
                         for them, and has no reasons to give",
                        self.version
                    ),
                    _ => {}
                }
            }
            if let Some((position, row)) = &update
                && let Some(column) = binner.unreadable(row).first()
            {
                ensure!(
                    *position <= nulls::accepted_through(&self.store, self.table.run).await?,
                    "version {} could not read `{column}` in the update for customer {customer}, so this member was \
                     missing for them, and has no reasons to give",
                    self.version
                );
            }
            let update = update.map(|(position, row)| (position, Record::of(&row, &binner)));
            let cells = match (&update, sealed) {
                (Some((_, record)), _) => record.cells.clone(),
                (None, Some(sealed)) => sealed.to_vec(),
                (None, None)
                    if addition.is_some_and(|it| {
                        it.no_record_through.is_some() || hindsight.is_some() && !is_bank
                    }) =>
                {
                    vec![MISSING; self.preprocessing.columns().len()]
                }
                (None, None) => bail!(
                    "the log has no row up to position {until} for customer {customer}, whom version {} added; check \
                     the position that the slopes were exported for",
                    self.version
                ),
            };
            rows.push(StandingRow { cells, update, addition });
        }
        // The version's rows leave the archive only after its manifest has gone.
        signed::manifest(&self.store, self.version).await?;
        // A backup can bring the manifest back without them.
        let has_read_log = start < until || rows.iter().any(|it| it.addition.is_some());
        ensure!(
            !has_read_log || compact::expired_below(&self.store).await? <= self.version,
            "the archived updates of version {} have expired, so nobody can tell which row was scored",
            self.version
        );
        Ok((rows, sample.peers()))
    }

    /// Whether an added customer's row at this position is sure to have counted while it was their latest. It may
    /// have been dropped before they were added, unless it still stood at the member's later answer. For a row beyond
    /// that answer, the archive says so.
    async fn was_served(&self, customer: CustomerId, row: u64, hindsight: Hindsight) -> Result<bool> {
        Ok(match hindsight {
            Hindsight::Answered { position, .. } if position < row => true,
            Hindsight::Answered { position, has_record: true } => {
                let version = (self.version, Reach::default());
                position == row
                    || row_as_of(&self.store, version, customer.key(), row, position).await?.is_none()
            }
            _ => false,
        })
    }

    /// The rows of these customers, and of the version's peers.
    pub async fn sample(&self, keys: &[u64]) -> Result<Sample> {
        match self.try_sample(keys).await {
            Err(error) if is_lost(&error) => self.try_sample(keys).await,
            sample => sample,
        }
        .with_context(|| format!("cannot read the table of version {}", self.version))
    }

    async fn try_sample(&self, keys: &[u64]) -> Result<Sample> {
        let (mut table, mut patches) = (self.table, Vec::new());
        while let Some(patch) = Patch::load(&self.store, table).await? {
            patches.push((std::mem::replace(&mut table, patch.next), patch));
        }
        let mut whole = Whole::open(&self.store, table).await?;
        let (peers, twins) = match patches.first() {
            Some((_, patch)) => (patch.peers.clone(), patch.twins.clone()),
            None => (whole.peers(), whole.twins().await?),
        };
        let mut entries: BTreeMap<_, _> = keys.iter().chain(&peers).map(|&key| (key, Vec::new())).collect();
        for (&key, entry) in &mut entries {
            whole.skip_to(key);
            whole.read(key, entry).await?;
        }
        let mut owners = BTreeMap::new();
        for (table, patch) in patches.iter().rev() {
            patch.apply(&self.store, *table, &mut entries, &mut owners).await?;
        }
        Ok(Sample { version: self.version, entries, peers, twins, roster: whole.roster, owners })
    }
}

/// Picks this member's digest from a manifest's list.
fn own(member: MemberId, digests: &[Digest]) -> Digest {
    digests.get(member.index()).copied().unwrap_or_default()
}

impl Sample {
    /// `None` unless exactly one customer on the roster has this key.
    pub fn cells(&self, key: u64) -> Option<&[u8]> {
        self.entries.get(&key)?.strip_prefix(&[1])
    }

    pub fn cells_of(&self, customer: CustomerId) -> Result<&[u8]> {
        let key = customer.key().prefix();
        let is_theirs =
            self.owners.get(&key).map_or_else(|| self.roster.row(customer).is_some(), |it| it.is(customer));
        let cells = self.cells(key).filter(|_| is_theirs).or_else(|| self.twins.cells_of(customer));
        cells.with_context(|| format!("customer {customer} is not on version {}'s roster", self.version))
    }

    pub fn peers(&self) -> Vec<Vec<u8>> {
        self.peers.iter().filter_map(|&key| self.cells(key)).map(<[u8]>::to_vec).collect()
    }
}
