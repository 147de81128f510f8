//! What a store's own records say that it has: the ledger's record, the signed manifests, and all that those lead to.
//!
//! Each record is written after the objects that it names, and is replaced or deleted before they are. So a store
//! that lacks one of those has lost it, whatever its nodes are doing.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytes::Bytes;
use charter::{Digest, Manifest, Publication, RunId, Version};
use commit::{Phase, Record};
use serde::{Deserialize, de::DeserializeOwned};

use super::{Saved, Shelf};
use crate::{folders, shards::Index, store::Listed};

/// The objects of one snapshot, which may still be in the making.
#[derive(Clone, Copy)]
pub struct Objects<'a> {
    pub shelf: &'a Shelf,
    pub saved: &'a BTreeMap<String, Saved>,
}

impl<'a> Objects<'a> {
    pub fn has(self, name: &str) -> bool {
        self.saved.contains_key(name)
    }

    /// The names below a folder, sorted.
    pub fn under(self, folder: &str) -> impl DoubleEndedIterator<Item = &'a String> + use<'a> {
        // `0` is the character after `/`.
        self.saved.range(format!("{folder}/")..format!("{folder}0")).map(|(name, _)| name)
    }

    /// The names in a folder whose last part begins with a number, each after its number.
    pub fn numbered(self, folder: &str) -> BTreeSet<(u64, &'a String)> {
        self.under(folder).filter_map(|name| Some((leading_number(name)?, name))).collect()
    }

    pub fn highest(self, folder: &str) -> Option<u64> {
        self.numbered(folder).last().map(|it| it.0)
    }

    pub async fn bytes(self, name: &str) -> Result<Option<Bytes>> {
        match self.saved.get(name) {
            Some(saved) => self.shelf.find(name, saved.digest).await,
            None => Ok(None),
        }
    }

    /// `None` if it is absent or damaged, which is reported as such.
    pub async fn json<T: DeserializeOwned>(self, name: &str) -> Result<Option<T>> {
        Ok(self.bytes(name).await?.and_then(|json| serde_json::from_slice(&json).ok()))
    }

    /// The manifests that the member has signed and not yet forgotten.
    pub async fn manifests(self) -> Result<BTreeMap<(Version, &'a String), Manifest>> {
        let mut manifests = BTreeMap::new();
        for (version, name) in self.numbered(folders::SIGNED) {
            manifests.extend(self.json(name).await?.map(|it| ((Version(version), name), it)));
        }
        Ok(manifests)
    }

    /// The runs that had sealed a version, and so will write nothing again.
    pub async fn signed_runs(self) -> Result<BTreeSet<RunId>> {
        Ok(self.manifests().await?.values().map(|it| it.contents.run).collect())
    }

    /// The newest copy of the ledger's record, which only the bank has.
    pub async fn record(self) -> Result<Option<Record>> {
        match self.numbered(folders::LEDGER_COPIES).last() {
            Some((_, name)) => self.json(name).await,
            None => Ok(None),
        }
    }
}

pub fn leading_number(name: &str) -> Option<u64> {
    name.rsplit('/').next()?.split(['-', '.']).next()?.parse().ok()
}

/// The versions that the bank certainly keeps. The copy may be one write behind the ledger, and the write after a decided
/// switch lets the oldest versions go.
pub fn kept(record: &Record) -> Vec<&Publication> {
    match &record.serving.next {
        Some(next) if next.phase == Phase::Decided => vec![&next.publication],
        _ => record.serving.past.iter().chain(&record.serving.active).collect(),
    }
}

/// Every object that the records among these name. Any record that is itself lost names nothing until it is found.
pub async fn named(objects: Objects<'_>, member: &str) -> Result<BTreeSet<String>> {
    let mut named = Named { objects, names: BTreeSet::new() };
    if let Some(record) = objects.record().await? {
        named.by_the_ledger(&record).await?;
    }
    let mut tables = BTreeSet::new();
    for Manifest { contents, .. } in objects.manifests().await?.into_values() {
        let Some(place) = contents.place(member) else { continue };
        let own = |digests: &[Digest]| digests.get(place.index()).copied();
        let parts = [
            ("towers", own(&contents.towers)),
            ("preprocessing", own(&contents.preprocessing)),
            ("lives", contents.lives_file()),
        ];
        for (kind, digest) in parts {
            named.names.extend(digest.map(|it| format!("{}/{it}", folders::sealed(contents.run, kind))));
        }
        tables.extend(own(&contents.tables).map(|listing| Table { run: contents.run, listing }));
    }
    while let Some(table) = tables.pop_first() {
        tables.extend(named.by_a_table(table).await?.filter(|&next| next > table));
    }
    Ok(named.names)
}

/// Whether a table's patch now leans on another table, which the store has. A store that had gone back to when the table
/// was whole has patched it again, and no damage would name another table's digest.
pub fn is_patched_anew(name: &str, (before, now): (&[u8], &[u8]), listed: &BTreeMap<String, Listed>) -> bool {
    let next = |json| serde_json::from_slice::<Patch>(json).ok().map(|it| it.next);
    let is_there = |Table { run, listing }| {
        let [whole, patch] = ["listing", "patch"].map(|kind| folders::sealed(run, kind));
        listed.contains_key(&format!("{whole}/{listing}"))
            || listed.contains_key(&format!("{patch}/of-{listing}"))
    };
    name.contains("/patch/of-") && next(now).is_some_and(|it| Some(it) != next(before) && is_there(it))
}

struct Named<'a> {
    objects: Objects<'a>,
    names: BTreeSet<String>,
}

/// These three are the parts of a member's archive of tables that name other objects.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
struct Table {
    run: RunId,
    listing: Digest,
}

#[derive(Deserialize)]
struct Patch {
    next: Table,
    pieces: BTreeMap<u64, Digest>,
}

#[derive(Deserialize)]
struct Listing {
    current: Rows,
    tags: Option<Digest>,
}

#[derive(Deserialize)]
struct Rows {
    roster: Digest,
    shards: Vec<Digest>,
}

impl Named<'_> {
    async fn by_the_ledger(&mut self, record: &Record) -> Result<()> {
        for Publication { version, manifest, heads, .. } in kept(record) {
            let contents = &manifest.contents;
            self.names.insert(format!("{}/{version}-{}", folders::SIGNED, manifest.digest()));
            for part in manifest.parts(heads.digest) {
                self.with_shards(&folders::sealed(contents.run, "bundle"), part).await?;
            }
            // The write that ends a run lets older reports go.
            let report = record.report_on(*version).filter(|_| record.active_run().is_none());
            self.names.extend(report.map(|it| format!("reports/{}/{}", it.stored.run, it.stored.digest)));
        }
        if let Some(draw) = &record.draw {
            self.with_shards(&folders::draw(draw.run), draw.digest).await?;
        }
        Ok(())
    }

    /// Returns the later table that this one leans on, if it has become a patch.
    async fn by_a_table(&mut self, Table { run, listing }: Table) -> Result<Option<Table>> {
        let folder = |kind| folders::sealed(run, kind);
        let patch = format!("{}/of-{listing}", folder("patch"));
        if self.objects.has(&patch) {
            let Some(Patch { next, pieces }) = self.objects.json(&patch).await? else { return Ok(None) };
            self.names.extend(pieces.values().map(|piece| format!("{}/{piece}", folder("patch"))));
            return Ok(Some(next));
        }
        let listing = format!("{}/{listing}", folder("listing"));
        match self.objects.json(&listing).await? {
            Some(Listing { current: Rows { roster, shards }, tags }) => {
                self.names.extend(shards.iter().map(|shard| format!("{}/{shard}", folder("table"))));
                for digest in tags.into_iter().chain([roster]) {
                    self.with_shards(&folder("roster"), digest).await?;
                }
            }
            // A table that became a patch has nothing else left.
            None if self.objects.under(&folder("table")).next().is_none() => _ = self.names.insert(patch),
            None => _ = self.names.insert(listing),
        }
        Ok(None)
    }

    async fn with_shards(&mut self, folder: &str, digest: Digest) -> Result<()> {
        let name = format!("{folder}/{digest}");
        if let Some(index) = self.objects.bytes(&name).await?.and_then(|it| Index::from_bytes(&it)) {
            self.names.extend(index.shards.iter().map(|shard| format!("{folder}/{}", shard.digest)));
        }
        self.names.insert(name);
        Ok(())
    }
}
