//! Which batches an embedder copies to its journal, and when.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use charter::BatchId;

use super::UpdateLog;
use crate::{
    BatchSet,
    batch_set::{Point, Span},
    journal::Journal,
    pack::Encoded,
    shelf::Read,
    waits::Waits,
};

/// A new disk has much to copy, and looks must not wait for all of it.
const BYTES_PER_LOOK: usize = 16 << 20;
/// An object that the store would not give is passed over for this long, so that it holds up no other.
const UNREADABLE_RETRY: Duration = Duration::from_mins(1);

impl UpdateLog {
    /// Fails if the journal cannot be written, so that a submission which cannot be acknowledged is not stored either.
    pub async fn require_journal(&self) -> Result<()> {
        let mut journal = self.journal.lock().await;
        if journal.is_failing { journal.append(Vec::new()).await } else { Ok(()) }
    }

    pub(super) async fn object_with(&self, batch: BatchId) -> Result<Arc<Encoded>> {
        if self.reader.object_with(batch).await?.is_none() {
            self.check().await?;
        }
        self.reader.object_with(batch).await?.context("the store has just lost a batch")
    }

    /// Copies these batches, and the loose ones that have come since the start, with one sync.
    pub(super) async fn copy_news_and(&self, batches: BTreeSet<BatchId>) -> Result<()> {
        let mut objects = Vec::new();
        for batch in batches {
            if !self.at_hand.lock().contains(batch) {
                objects.push(self.object_with(batch).await?);
            }
        }
        let mut journal = self.journal.lock().await;
        let news = journal
            .lacks(self.index().held())
            .without(self.found_at_start.get().unwrap_or(&BatchSet::default()));
        let names = {
            let stock = self.reader.stock.lock();
            let loose = stock.loose.iter().filter(|(_, it)| news.overlaps(&it.label.batches));
            Vec::from_iter(loose.map(|(name, _)| name.clone()))
        };
        for name in names {
            if let Read::Found(object) = self.reader.object(&name).await? {
                objects.push(object);
            }
        }
        self.copy(&mut journal, objects).await
    }

    /// Copies the oldest of the batches that the journal lacks. It passes over those that it would have let expire.
    ///
    /// Submissions need the journal, so it is not locked while the store is read.
    pub(super) async fn copy_some(&self) -> Result<()> {
        let Ok(mut unreadable) = self.copying.try_lock() else { return Ok(()) };
        let (lacking, kept_for, most_bytes) = match self.journal.try_lock() {
            Ok(journal) if !journal.is_failing => {
                (journal.lacks(self.index().held()), journal.kept_for, journal.most_bytes)
            }
            _ => return Ok(()),
        };
        if lacking.is_empty() {
            return Ok(());
        }
        unreadable.retain(|_, since| self.clock.uptime() < *since + UNREADABLE_RETRY);
        let mut holders = self.reader.holders(|batches| lacking.overlaps(batches));
        holders.sort_by_cached_key(|(_, stored)| stored.label.batches.position());
        let too_old = match self.found_at_start.get().is_none_or(|found| found.overlaps(&lacking)) {
            true => Waits::load(&*self.reader.store).await?.older_than(kept_for),
            false => 0,
        };
        let mut newer: usize = holders.iter().map(|(_, stored)| stored.bytes).sum();
        let (mut objects, mut expired, mut bytes) = (Vec::new(), BatchSet::default(), 0);
        for (name, stored) in holders {
            newer -= stored.bytes;
            if newer > most_bytes || stored.label.batches.position() <= too_old {
                expired.add(&stored.label.batches);
            } else if bytes < BYTES_PER_LOOK && !unreadable.contains_key(&name) {
                match self.reader.object(&name).await {
                    Ok(Read::Found(object)) => {
                        bytes += stored.bytes;
                        objects.push(object);
                    }
                    Ok(_) => {}
                    Err(error) => {
                        tracing::warn!("the journal cannot copy some updates yet: {error:#}");
                        unreadable.insert(name, self.clock.uptime());
                        break;
                    }
                }
            }
        }
        let heads = objects.iter().flat_map(|it| it.pack.batches.values()).map(|it| &it.head);
        for head in heads.filter(|it| it.position <= too_old) {
            expired.insert(Span { after: Point::start(head.id.stream), ..head.span() });
        }
        let mut journal = self.journal.lock().await;
        journal.expired.add(&expired);
        self.copy(&mut journal, objects).await
    }

    pub(super) async fn copy(&self, journal: &mut Journal, objects: Vec<Arc<Encoded>>) -> Result<()> {
        let (mut records, mut taken) = (Vec::new(), BatchSet::default());
        for object in objects {
            let lacking = journal.lacks(&object.pack.label.batches).without(&taken);
            if !lacking.is_empty() {
                records.push(object.among(&lacking).await);
                taken.add(&lacking);
            }
        }
        if !records.is_empty() {
            journal.append(records).await?;
            self.at_hand.lock().clone_from(journal.batches());
        }
        Ok(())
    }
}
