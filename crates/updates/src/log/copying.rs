//! Which batches an embedder copies to its journal, and when.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context, Result};
use charter::BatchId;

use super::UpdateLog;
use crate::{
    BatchSet,
    batch_set::{Point, Span},
    journal::{JOURNAL_BYTES, Journal},
    pack::Encoded,
    shelf::Read,
    waits::Waits,
};

/// A new disk has much to copy, and looks must not wait for all of it.
const BYTES_PER_LOOK: usize = 16 << 20;

impl UpdateLog {
    /// So that a submission which cannot be acknowledged is not stored either.
    pub(super) async fn require_journal(&self) -> Result<()> {
        let mut journal = self.journal.lock().await;
        if journal.is_failing { journal.append(Vec::new()).await } else { Ok(()) }
    }

    /// Copies these batches, and the loose ones that have come since the start, with one sync.
    pub(super) async fn copy_news_and(&self, batches: BTreeSet<BatchId>) -> Result<()> {
        let mut objects = Vec::new();
        for batch in batches {
            if !self.at_hand.lock().contains(batch) {
                if self.reader.object_with(batch).await?.is_none() {
                    self.check().await?;
                }
                objects
                    .push(self.reader.object_with(batch).await?.context("the store has just lost a batch")?);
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
    pub(super) async fn copy_some(&self) -> Result<()> {
        let Ok(mut journal) = self.journal.try_lock() else { return Ok(()) };
        let lacking = journal.lacks(self.index().held());
        if lacking.is_empty() || journal.is_failing {
            return Ok(());
        }
        let mut holders = self.reader.holders(|batches| lacking.overlaps(batches));
        holders.sort_by_cached_key(|(_, stored)| stored.label.batches.position());
        let too_old = match self.found_at_start.get().is_none_or(|found| found.overlaps(&lacking)) {
            true => Waits::load(&*self.reader.store).await?.older_than(journal.kept_for),
            false => 0,
        };
        let mut newer: usize = holders.iter().map(|(_, stored)| stored.bytes).sum();
        let (mut objects, mut bytes) = (Vec::new(), 0);
        for (name, stored) in holders {
            newer -= stored.bytes;
            if newer > JOURNAL_BYTES || stored.label.batches.position() <= too_old {
                journal.expired.add(&stored.label.batches);
            } else if bytes < BYTES_PER_LOOK
                && let Read::Found(object) = self.reader.object(&name).await?
            {
                for head in
                    object.pack.batches.values().map(|it| &it.head).filter(|it| it.position <= too_old)
                {
                    journal.expired.insert(Span { after: Point::start(head.id.stream), ..head.span() });
                }
                bytes += stored.bytes;
                objects.push(object);
            }
        }
        self.copy(&mut journal, objects).await
    }

    async fn copy(&self, journal: &mut Journal, objects: Vec<Arc<Encoded>>) -> Result<()> {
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
