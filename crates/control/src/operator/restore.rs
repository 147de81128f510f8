//! Recovering from losses: a ledger that has gone back in time is repaired from the [`mirror`], and
//! noisy labels are drawn again.

use std::{cmp::Ordering, sync::atomic::Ordering::Relaxed, time::Duration};

use anyhow::{Context, ensure};
use charter::{LabelPrivacy, Revision, RunId, Version};
use cluster::{release::Release, wire};
use commit::{Leap, Order, Record};
use tokio::time::timeout;

use super::Operator;
use crate::ledger::{
    keys::{self, COPIED, ORDER, PULSE, RECORD, ReadError},
    mirror,
};

/// `status` must work while the store is down. The coordinator checks the ledger against it too.
const MIRROR_PATIENCE: Duration = Duration::from_secs(3);

impl Operator {
    pub async fn is_ledger_stale(&self) -> Result<bool, ReadError> {
        Ok(self.newest_record().await?.1)
    }

    pub fn lacks_copy(&self) -> bool {
        self.lacks_copy.load(Relaxed)
    }

    /// Brings a ledger that was restored from an old backup, or lost, up to the bank's own copy. It also frees a record
    /// of the mark of a release that is too old, which every node would refuse.
    ///
    /// Of two histories it keeps the one with the higher version, which may be the ledger's own.
    pub async fn restore_ledger(&self) -> anyhow::Result<Option<Version>> {
        let last = mirror::newest(&self.store).await?;
        let copies = mirror::all(&self.store).await.context(
            "an older copy of the record may be of a later version; make it readable, or delete it if no backup was copied in",
        )?;
        let rank = |copy: &&Record| (copy.serving.version(), copy.sequence);
        let copy = copies.iter().chain([&last]).max_by_key(rank).unwrap_or(&last);
        let (record, revision) = match keys::record(&self.ledger).await {
            Err(ReadError::OtherRelease(release)) if release.is_older() => {
                let (record, revision) = keys::read::<Record>(&self.ledger, RECORD).await?;
                (record.unwrap_or_default(), revision)
            }
            read => read?,
        };
        let takes_copy = match copy.serving.version().cmp(&record.serving.version()) {
            Ordering::Greater => true,
            Ordering::Equal => record.is_behind(copy),
            Ordering::Less => false,
        };
        let is_behind = takes_copy || record.is_behind(&last);
        ensure!(
            is_behind || is_outdated(&record)?,
            "the ledger is not behind the bank's store, so it was left alone"
        );
        let mut restored = if takes_copy { copy } else { &record }.clone().restored();
        // The next leader puts its own release there, which need not be this command's.
        if is_outdated(&restored)? {
            restored.release = None;
        }
        restored.sequence = restored.sequence.max(record.sequence + 1).max(last.sequence + 2);
        if is_behind {
            // The store may be from the same backup as its copy of the record, and lack later entries and runs.
            let stored = bundle::entries::Shelf(self.store.clone()).newest().await?.revision;
            let earlier = restored.leap.unwrap_or_default();
            restored.leap = Some(leap_past(restored.last_run(), stored.max(earlier.revision)));
            let logged =
                decisions::newest_version(&self.store).await.context("cannot read the decision log")?;
            restored.skip_past(logged.unwrap_or_default());
            self.drop_order_beyond(&restored).await?;
            mirror::drop_abandoned_heads(&self.store, &restored, &copies).await?;
        }
        if let Some(run) = restored.active_run() {
            self.ledger.put(COPIED, wire::json(&(run.id, run.committed_step())), &[]).await?;
        }
        let written = self.ledger.put(RECORD, wire::json(&restored), &[(RECORD, revision)]).await?;
        written.context("the ledger changed meanwhile; try again")?;
        // Nodes go by the last copy alone, so no leader would come to replace one of another history.
        if restored.is_behind(&last) {
            mirror::write(&self.store, &restored).await?;
        }
        // The pulse still says that the leader refuses to work, but the write above has deposed that leader.
        self.ledger.delete(PULSE, &[]).await?;
        Ok(restored.serving.version())
    }

    /// An order for a run that the restored record lacks was given under the old ledger, and its command has failed.
    /// The next leader would take it for a new one, so it must be gone before the record is written.
    async fn drop_order_beyond(&self, restored: &Record) -> anyhow::Result<()> {
        let (order, revision) = keys::read::<Order>(&self.ledger, ORDER).await?;
        if order.is_some_and(|order| order.run > restored.last_run()) {
            let is_gone = self.ledger.delete(ORDER, &[(ORDER, revision)]).await?;
            ensure!(is_gone, "the ledger changed meanwhile; try again");
        }
        Ok(())
    }

    /// Has the next training run draw everyone's noisy label afresh. Returns the account as it will be then.
    pub async fn redraw_labels(&self) -> anyhow::Result<LabelPrivacy> {
        let draw =
            self.record().await?.draw.context("no labels have been drawn yet; run `tribunal train`")?;
        self.ledger.put(keys::GIVEN_UP_DRAW, wire::json(&draw), &[]).await?;
        Ok(draw.privacy.and_draw(self.charter.privacy.label_epsilon))
    }

    /// The ledger's record, or one already seen if the ledger has gone back, and whether it has.
    pub async fn newest_record(&self) -> Result<(Record, bool), ReadError> {
        let mut known = self.newest.lock().await.clone();
        if known.is_none() {
            known = timeout(MIRROR_PATIENCE, mirror::newest(&self.store)).await.ok().and_then(Result::ok);
            self.lacks_copy.store(known.is_none(), Relaxed);
        }
        let record = self.record().await?;
        let (newest, stale) = match known {
            Some(known) if record.is_behind(&known) => (known, true),
            _ => (record, false),
        };
        *self.newest.lock().await = Some(newest.clone());
        Ok((newest, stale))
    }
}

/// A new [`Leap`] from the last numbers that are known to have been used.
pub fn leap_past(run: RunId, revision: Revision) -> Leap {
    Leap::past(run, revision, getrandom::u64().expect("the system has randomness"))
}

/// Whether the release that wrote it is too old to run beside ours. It fails if that is too new, since we would drop
/// whatever it has added to the record.
fn is_outdated(record: &Record) -> Result<bool, ReadError> {
    match record.release.as_ref().and_then(|it| it.parse().ok()).map_or(Ok(()), Release::check) {
        Ok(()) => Ok(false),
        Err(release) if release.is_older() => Ok(true),
        Err(release) => Err(ReadError::OtherRelease(release)),
    }
}
