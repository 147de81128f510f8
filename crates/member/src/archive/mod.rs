//! What a member keeps of past versions, so that it can give its reasons for their decisions.
//!
//! Each run stores its table whole. Afterwards, in the background, the table before it is replaced by a
//! [`patch`] that holds only the rows that differ. So the newest table is whole, each older one leans on
//! the next, and the oldest can be deleted with no work.

mod patch;
mod snapshot;
mod whole;

use std::{
    collections::BTreeSet,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use charter::Version;
use cluster::{
    folders::{ARCHIVED_KINDS, Retirement, WEIGHT_KINDS, delete_where, number_at},
    store::{Store, StoreError, unless_lost},
    wire,
};

use self::patch::Patch;
pub use self::{
    snapshot::{Sample, Snapshot},
    whole::TableId,
};
use crate::{signed, strangers::given, weights};

/// For each version that the bank no longer keeps, the time at which this member first heard so.
const RETIRED: &str = "retired";
const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// One tidying forgets only versions that were retired within this time of each other. So even if the member's clock
/// and the bank's jump ahead together, that costs the oldest days' versions, and not all of them.
const EXPIRED_AT_ONCE: Duration = DAY.saturating_mul(2);

/// What the bank has said that it still keeps.
#[derive(Clone)]
pub struct Kept {
    pub runs: Retirement,
    /// Versions up to this one are retired, unless they are in `versions`. Later ones are still undecided.
    pub through: Version,
    pub versions: Vec<Version>,
    /// When it said so, by its own clock.
    pub said: Option<SystemTime>,
}

/// Several of a member's trainers may tidy the archive at once, and any may die at any point. That is safe, because a
/// table is deleted only once its patch is durable, and a patch only ever refers to a later table.
pub struct Archive {
    pub store: Store,
    pub member: String,
    /// The charter's `explain_days`.
    pub days: u32,
}

impl Archive {
    pub async fn tidy(&self, kept: &Kept, now: SystemTime) -> Result<()> {
        // A full store has no room for copies, and must still lose what has expired.
        let copied = weights::keep(&self.store, &self.member).await;
        self.expire(kept, now).await?;
        let mut tables = BTreeSet::new();
        for manifest in signed::manifests(&self.store).await? {
            tables.insert(TableId::of(&manifest.contents, &self.member));
        }
        // What has expired goes first, in case the store needs that room for a patch.
        let whole = self.sweep(kept, tables.clone()).await?;
        let whole: Vec<_> = whole.into_iter().filter(|table| table.run <= kept.runs.through).collect();
        for pair in whole.windows(2) {
            match Patch::make(&self.store, pair[0], pair[1]).await {
                Err(error) if is_lost(&error) => tracing::debug!(run = pair[0].run.0, %error, "no patch"),
                made => made?,
            }
        }
        for &table in &tables {
            given::tidy(&self.store, table).await?;
        }
        self.sweep(kept, tables).await.and(copied)
    }

    /// Forgets the versions that the bank retired more than [`Self::days`] ago. A version is stamped by the later of the
    /// member's clock and the bank's, and aged by the earlier, so that no one wrong clock cuts its days short.
    async fn expire(&self, kept: &Kept, now: SystemTime) -> Result<()> {
        let banks = kept.said.unwrap_or(now);
        let (earlier, later) = (now.min(banks), now.max(banks));
        if earlier + DAY < later {
            tracing::warn!(
                "this clock is over a day from the coordinator's, so old tables may be kept too long"
            );
        }
        let (mut versions, mut due) = (signed::versions(&self.store).await?, Vec::new());
        // The highest is never forgotten.
        versions.pop();
        for &version in versions.iter().filter(|&it| *it <= kept.through && !kept.versions.contains(it)) {
            let name = format!("{RETIRED}/{version}");
            // A stamp that both clocks put in the future came from one that has since been set.
            match self.store.get_json::<SystemTime>(&name).await?.filter(|&since| since <= later + DAY) {
                _ if self.days == 0 => due.push((earlier, version)),
                Some(since) if since + DAY * self.days < earlier => due.push((since, version)),
                Some(_) => {}
                None => self.store.put(&name, wire::json(&later)).await?,
            }
        }
        let newest = due.iter().map(|&(since, _)| since + EXPIRED_AT_ONCE).min();
        let expired: Vec<_> = due.into_iter().filter(|it| Some(it.0) <= newest).map(|it| it.1).collect();
        if !expired.is_empty() {
            signed::note_all(&self.store, &self.member).await?;
            signed::forget(&self.store, &expired).await?;
        }
        if let Some(&oldest) = signed::versions(&self.store).await?.first() {
            // A manifest that is absent without having been forgotten may be lost, and a backup may yet bring it.
            let oldest = match expired.is_empty() {
                true => {
                    oldest.min(unless_lost(updates::expired_below(&self.store).await)?.unwrap_or_default())
                }
                false => oldest,
            };
            updates::expire(&self.store, oldest).await?;
        }
        // If the bank keeps a version after all, its days start again when it is retired.
        versions.retain(|version| !expired.contains(version) && !kept.versions.contains(version));
        let is_spent = |name: &str| number_at(name, 1).is_some_and(|it| !versions.contains(&Version(it)));
        Ok(delete_where(&self.store, RETIRED, is_spent).await?)
    }

    /// Deletes what neither these tables need, nor those that they lean on. Returns the whole ones, oldest first.
    async fn sweep(&self, kept: &Kept, mut tables: BTreeSet<TableId>) -> Result<Vec<TableId>> {
        let signed = tables.iter().flat_map(|table| {
            ["given", "lives", "lookalikes", "nulls", "preprocessing", "source", "towers", "waiting"]
                .map(|kind| (table.run, kind))
        });
        let (mut needed, mut whole) = (BTreeSet::from_iter(signed), Vec::new());
        while let Some(table) = tables.pop_first() {
            // A damaged patch is as good as none, and must not keep everything else from being deleted.
            let patch = match Patch::load(&self.store, table).await {
                Err(error) if !error.is::<StoreError>() => {
                    tracing::warn!("{error:#}");
                    None
                }
                loaded => loaded?,
            };
            if let Some(patch) = patch {
                needed.insert((table.run, "patch"));
                tables.insert(patch.next);
            } else {
                // Another trainer may be writing its patch.
                needed.extend(ARCHIVED_KINDS.map(|kind| (table.run, kind)));
                whole.push(table);
            }
        }
        for &run in &kept.runs.kept {
            // The embedders need the roster after a rollback.
            needed.insert((run, "roster"));
            // Keep all of a run that has no signed manifest here, since that may be lost, or missed by an old listing.
            if !needed.contains(&(run, "towers")) {
                needed.extend(ARCHIVED_KINDS.map(|kind| (run, kind)));
            }
        }
        needed.extend(kept.runs.weights_of.iter().flat_map(|&run| WEIGHT_KINDS.map(|kind| (run, kind))));
        let is_needless = |name: &str| {
            let object = kept.runs.has_ended(name).zip(name.split('/').nth(2));
            object.is_some_and(|object| ARCHIVED_KINDS.contains(&object.1) && !needed.contains(&object))
        };
        delete_where(&self.store, "sealed", is_needless).await?;
        Ok(whole)
    }
}

/// Fails unless each signed version's table is whole, or leads through patches that can be read to one that is.
pub async fn check_patches(store: &Store, member: &str) -> Result<()> {
    let manifests = signed::manifests(store).await?;
    let mut tables = BTreeSet::from_iter(manifests.iter().map(|it| TableId::of(&it.contents, member)));
    while let Some(table) = tables.pop_first() {
        // The patch is read last, since a table that is being tidied is deleted only once its patch is there.
        let whole = table.require_whole(store).await;
        match Patch::load(store, table).await? {
            Some(patch) => _ = tables.insert(patch.next),
            None => whole.context("no reasons can be given for one run's version, or for older ones")?,
        }
    }
    Ok(())
}

/// Whether an object was missing, as it is when another trainer has just replaced its table by a patch.
fn is_lost(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(StoreError::is_lost)
}

#[cfg(test)]
mod tests;
