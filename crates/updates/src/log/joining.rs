//! Keeping the log's objects few: loose batches are joined into packs, and small packs into larger ones.
//!
//! Any embedder may do this at any time. Nothing is deleted until an object that has all of it is stored, so two that
//! work at once, or one that crashes, leave only packs that overlap. The next merge makes those one.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::future::try_join_all;

use super::UpdateLog;
use crate::{
    BatchSet,
    journal::Seen,
    pack::{Encoded, Pack},
    reader::Depth,
    shelf::{self, CALLS, Read},
    stock::{Stock, Stored, batches_of},
};

/// Loose batches are joined once there are this many, since every look lists them.
pub(super) const LOOSE_BATCHES: usize = 256;
/// A whole pack is read for any of its rows, so they are kept to about this size.
const PACK_BYTES: usize = 8 << 20;
/// Packs of like size are merged once there are this many, so that a row is rewritten only a few times.
const PACKS_PER_MERGE: usize = 8;

impl UpdateLog {
    /// Does the upkeep that no submission waits for: checking, joining and merging. Call it every few seconds.
    pub async fn tend(&self) -> Result<()> {
        self.reader.cache.lock().rest();
        {
            // The journal reports its own failure, and the store needs tending all the same.
            let mut journal = self.journal.lock().await;
            journal.tend(&self.seen_in_store()).await.ok();
            self.at_hand.lock().clone_from(journal.batches());
        }
        let has_checked = self.check_if_due().await?;
        let packed = batches_of(&self.packs());
        if is_join_due(&self.reader.stock.lock(), &packed) {
            self.join().await?;
        }
        // Thinning may take minutes, and joining must go on meanwhile.
        if let Ok(_repacking) = self.repacking.try_lock() {
            self.merge().await?;
        }
        if has_checked {
            self.delete_emptied().await?;
            self.move_start().await?;
        }
        Ok(())
    }

    fn seen_in_store(&self) -> Seen {
        let looked = self.followed.lock().unwrap_or_default();
        let lacked = self.index().to_put_back().clone();
        Seen {
            ago: self.clock.uptime().saturating_sub(looked),
            lacked,
            settling: self.reader.store.settling(),
        }
    }

    /// Puts every loose batch into a pack, however few there are, unless the store is held.
    pub async fn join(&self) -> Result<()> {
        if self.reader.store.is_held().await? {
            return Ok(());
        }
        self.follow(Depth::Quick).await?;
        let (groups, summaries, mut packed) = {
            let stock = self.reader.stock.lock();
            (by_size(stock.loose.iter()), stock.summaries.clone(), stock.summarised.clone())
        };
        let mut joined = Vec::new();
        for names in groups {
            let Some(pack) = self.read_together(&names).await? else { continue };
            packed.add(&pack.label.batches);
            shelf::write_pack(&*self.reader.store, &*Encoded::of(pack).await).await?;
            joined.extend(names);
        }
        if !joined.is_empty() || summaries.len() > 1 {
            // A summary that could not be read may have named any of the packs.
            packed.add(&self.reader.stock.lock().packed);
            shelf::write_summary(&*self.reader.store, &packed, &summaries, false).await?;
            self.delete(&summaries).await?;
            self.delete(&joined).await?;
        }
        self.check().await
    }

    /// Merges one group of packs, and returns whether there was one.
    pub(super) async fn merge(&self) -> Result<bool> {
        let names = to_merge(&self.packs());
        if names.is_empty() || self.reader.store.is_held().await? {
            return Ok(false);
        }
        if let Some(pack) = self.read_together(&names).await? {
            self.replace(names, pack).await?;
        }
        self.check().await.map(|()| true)
    }

    pub(super) async fn replace(&self, mut names: Vec<String>, pack: Pack) -> Result<String> {
        let written = shelf::write_pack(&*self.reader.store, &*Encoded::of(pack).await).await?;
        names.retain(|name| *name != written);
        self.delete(&names).await.map(|()| written)
    }

    /// Reads these objects into one pack. `None` if one is damaged, or another embedder has already replaced it.
    pub(super) async fn read_together(&self, names: &[String]) -> Result<Option<Pack>> {
        let mut objects = Vec::new();
        for names in names.chunks(CALLS) {
            for read in try_join_all(names.iter().map(|name| self.reader.object(name))).await? {
                let Read::Found(object) = read else { return Ok(None) };
                objects.push(object);
            }
        }
        Pack::union(objects).await.map(Some)
    }

    pub(super) async fn delete(&self, names: &[String]) -> Result<()> {
        for names in names.chunks(CALLS) {
            try_join_all(names.iter().map(|name| self.reader.store.delete(name))).await?;
        }
        Ok(())
    }
}

/// Whether to join the loose batches now. One reason is a loose copy of a packed batch, from a late put or a backup,
/// since that may have rows which the pack has thinned.
fn is_join_due(stock: &Stock, packed: &BatchSet) -> bool {
    stock.loose.len() >= LOOSE_BATCHES
        || stock.loose.values().map(|stored| stored.bytes).sum::<usize>() >= PACKS_PER_MERGE * PACK_BYTES
        || stock.summaries.len() > 1
        || packed.overlaps(&batches_of(&stock.loose))
}

fn by_size<'a>(objects: impl Iterator<Item = (&'a String, &'a Stored)>) -> Vec<Vec<String>> {
    let (mut groups, mut room) = (Vec::<Vec<String>>::new(), 0);
    for (name, stored) in objects {
        match groups.last_mut().filter(|_| stored.bytes <= room) {
            Some(group) => group.push(name.clone()),
            None => {
                groups.push(vec![name.clone()]);
                room = PACK_BYTES;
            }
        }
        room = room.saturating_sub(stored.bytes);
    }
    groups
}

/// The packs to merge next: two that overlap, or else some small ones of like size.
fn to_merge(packs: &BTreeMap<String, Stored>) -> Vec<String> {
    let mut so_far = BatchSet::default();
    let mut tiers = BTreeMap::<u32, Vec<_>>::new();
    for (name, stored) in packs {
        if so_far.overlaps(&stored.label.batches) {
            let other = packs.iter().find(|(_, it)| it.label.batches.overlaps(&stored.label.batches));
            return other.map(|(other, _)| other).into_iter().chain([name]).cloned().collect();
        }
        so_far.add(&stored.label.batches);
        if stored.bytes <= PACK_BYTES / 4 {
            tiers.entry(stored.bytes.max(1).ilog(PACKS_PER_MERGE)).or_default().push((name, stored));
        }
    }
    let full = tiers.into_values().find(|tier| tier.len() >= PACKS_PER_MERGE);
    full.map(|tier| by_size(tier.into_iter()).swap_remove(0)).unwrap_or_default()
}
