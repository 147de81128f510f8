//! The checks that a look leaves to the background: that the packs are there, and that nothing has rotted.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::Result;

use super::UpdateLog;
use crate::{
    BatchSet,
    reader::Depth,
    shelf::{self, Read},
    stock::{Stored, batches_of},
};

const CHECK_EVERY: Duration = Duration::from_secs(10);
/// On average each check reads this much of the log again, which comes to about 2 GB a day.
const REREAD_BYTES: usize = 256 << 10;
/// A small object counts as this large.
const LEAST_BYTES: usize = 16 << 10;

#[derive(Clone, Default)]
pub(super) struct Checks {
    /// The uptime at the last check.
    last: Duration,
    /// The name of the last object that was read again.
    reread: String,
    /// How many bytes have been read again beyond the allowance.
    debt: usize,
    /// The uptime at the last check that listed the packs, and what the index held then.
    listed: (Duration, BatchSet),
}

impl UpdateLog {
    pub(super) fn packs(&self) -> Arc<BTreeMap<String, Stored>> {
        self.reader.stock.lock().packs.clone()
    }

    /// A look that also lists the packs. Submissions wait for that only if something is amiss.
    pub(super) async fn check(&self) -> Result<()> {
        self.follow(Depth::Quick).await?;
        let last_look = *self.followed.lock();
        let is_as_thought = self.reader.check_packs(last_look).await?;
        self.changes.send_replace(());
        if is_as_thought { Ok(()) } else { self.follow(Depth::Thorough).await }
    }

    /// Reads some of the log again and lists the packs, if either is due. Returns whether it listed them.
    pub(super) async fn check_if_due(&self) -> Result<bool> {
        let (now, held) = (self.clock.uptime(), self.index().held().clone());
        let mut is_due = self.checks.lock().last + CHECK_EVERY <= now;
        if is_due {
            let are_all_there = self.reread_some().await?;
            let (listed_at, held_then) = self.checks.lock().listed.clone();
            let is_idle = are_all_there && held == held_then;
            is_due = self.idle_check_every.is_none_or(|every| !is_idle || listed_at + every <= now);
        }
        let packed = self.reader.stock.lock().packed.clone();
        if is_due || !self.index().is_whole() || !batches_of(&self.packs()).covers(&packed) {
            self.check().await?;
            self.checks.lock().listed = (now, held);
        }
        Ok(is_due)
    }

    /// Whether nothing is amiss, and the store still has the newest object of the log. It costs one get.
    pub async fn seems_unchanged(&self) -> bool {
        let (newest, is_sound) = {
            let stock = self.reader.stock.lock();
            (stock.loose.keys().next_back().max(stock.summaries.last()).cloned(), stock.damaged.is_empty())
        };
        let got = self.reader.store.get_part(newest.as_deref().unwrap_or(shelf::INDEX), 0..1).await;
        let is_there = got.is_ok_and(|bytes| newest.is_none() || bytes.is_some_and(|it| !it.is_empty()));
        let lacks_copies = self.journal.try_lock().is_ok_and(|it| !it.lacks(self.index().held()).is_empty());
        let index = self.index();
        is_there && is_sound && !lacks_copies && index.is_whole() && index.examined().covers(index.cursor())
    }

    /// Reads the next few objects again, and returns whether all were sound. An embedder may never need a batch twice,
    /// so a run would otherwise be the first to find it damaged, perhaps after the journals had let it go.
    async fn reread_some(&self) -> Result<bool> {
        let mut are_sound = true;
        let Checks { mut reread, debt, .. } = self.checks.lock().clone();
        let mut debt = debt.saturating_sub(REREAD_BYTES);
        let mut objects = self.reader.holders(|_| true);
        let next = objects.partition_point(|(name, _)| *name <= reread);
        objects.rotate_left(next);
        for (name, stored) in objects {
            if debt >= REREAD_BYTES {
                break;
            }
            are_sound &= matches!(self.reader.read_afresh(&name).await?, Read::Found(_));
            debt += stored.bytes.max(LEAST_BYTES);
            reread = name;
        }
        let mut checks = self.checks.lock();
        (checks.last, checks.reread, checks.debt) = (self.clock.uptime(), reread, debt);
        Ok(are_sound)
    }

    /// Deletes the empty objects that puts to a full disk have left, which every look would otherwise try to read. It
    /// waits until the log lacks nothing.
    pub(super) async fn delete_emptied(&self) -> Result<()> {
        let (store, damaged) = (&*self.reader.store, self.reader.stock.lock().damaged.clone());
        let sound =
            || BatchSet::from_iter(self.reader.holders(|_| true).iter().map(|(_, it)| &it.label.batches));
        for name in damaged {
            let is_needless = || {
                let (sound, index) = (sound(), self.index());
                index.is_whole() && sound.covers(&index.held().without(index.absent()))
            };
            if is_needless() && store.get(&name).await?.is_some_and(|it| it.is_empty()) {
                store.delete(&name).await?;
            }
        }
        Ok(())
    }

    /// Deletes each damaged object once sound ones have all its batches, since thinning cannot reach the rows in it.
    pub(super) async fn delete_damaged(&self) -> Result<()> {
        let damaged = self.reader.stock.lock().damaged.clone();
        let sound =
            BatchSet::from_iter(self.reader.holders(|_| true).iter().map(|(_, it)| &it.label.batches));
        for name in damaged {
            if let Read::Found((label, _)) = shelf::read_label(&*self.reader.store, &name).await?
                && sound.covers(&label.batches)
                && let Read::Damaged = self.reader.read_afresh(&name).await?
            {
                self.reader.store.delete(&name).await?;
            }
        }
        Ok(())
    }
}
