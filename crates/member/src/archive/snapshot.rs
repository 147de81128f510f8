//! One version as its member sealed it, found through the manifest that the member signed.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use charter::{Charter, Contents, CustomerId, Digest, Manifest, MemberId, Version};
use cluster::{
    store::{Store, unless_lost},
    wire,
};
use data::{CustomerList, Preprocessing, Roster};
use model::{Layout, Towers};

use super::{
    is_lost,
    patch::{Owner, Patch},
    whole::{TableId, Twins, Whole},
};
use crate::signed;

pub struct Snapshot {
    pub preprocessing: Preprocessing,
    /// The member's place in this version.
    pub member: MemberId,
    pub store: Store,
    pub table: TableId,
    pub version: Version,
    pub contents: Contents,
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

impl Snapshot {
    pub async fn load(store: Store, member: &str, version: Version) -> Result<Self> {
        let contents = signed::manifest(&store, version).await?.contents;
        let table = TableId::of(&contents, member);
        let member = contents.place(member).context("the manifest leaves this member out")?;
        let preprocessing = table.load(&store, "preprocessing", own(member, &contents.preprocessing)).await?;
        Ok(Self { preprocessing: wire::document(&preprocessing)?, store, table, member, version, contents })
    }

    /// The columns of the versions that the member can still explain. Those that share their bins are given once.
    pub async fn columns_of_all(store: &Store, member: &str) -> Result<Vec<Vec<String>>> {
        let mut columns = BTreeMap::new();
        for Manifest { contents, .. } in signed::manifests(store).await? {
            let Some(bins) = contents.place(member).map(|place| own(place, &contents.preprocessing)) else {
                continue;
            };
            if !columns.contains_key(&bins)
                && let Some(json) =
                    unless_lost(TableId::of(&contents, member).load(store, "preprocessing", bins).await)?
            {
                let preprocessing: Preprocessing = wire::document(&json)?;
                columns.insert(bins, preprocessing.columns().map(String::from).collect());
            }
        }
        Ok(columns.into_values().collect())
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

    /// Whether the table was made from the file with this [digest](data::Source::digest), and from no other.
    /// Release 1 kept no note of that.
    pub async fn was_read_from(&self, source: Digest) -> Result<Option<bool>> {
        let notes = Some(self.store.list(&self.table.sources()).await?).filter(|it| !it.is_empty());
        Ok(notes.map(|it| it == [self.table.note_of_source(source)]))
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
            None => (whole.peers().await?, whole.twins().await?),
        };
        let mut entries = whole.entries(&[keys, &peers].concat()).await?;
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

    /// A patched table has no roster. This one says rightly which of these customers were on it.
    pub fn roster_among(&self, customers: &[CustomerId]) -> Result<Roster> {
        // No roster is empty.
        let filler = (0..).map(CustomerId::from).find(|it| !customers.contains(it));
        let listed = BTreeSet::from_iter(
            customers.iter().copied().filter(|&it| self.cells_of(it).is_ok()).chain(filler),
        );
        Ok(Roster::for_inspection(&CustomerList::sorted(listed))?)
    }

    pub fn peers(&self) -> Vec<Vec<u8>> {
        self.peers.iter().filter_map(|&key| self.cells(key)).map(<[u8]>::to_vec).collect()
    }
}
