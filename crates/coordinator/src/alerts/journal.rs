//! The facts since the checkpoints in use, as one coordinator holds them: the union of the store's entries, its own disk
//! and what other coordinators have [put back](super::copies).

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

use bundle::entries::Shelf;
use bytes::{Buf, BufMut, Bytes};
use charter::{Digest, PublicKey, Publication, Revision, RunId, Secret};
use cluster::{Node, blocking, store::StoreError, wire};
use commit::{Serving, overlay::Head};
use futures::TryStreamExt;
use model::alerts::{Batch, BatchId, Coverage, Fact, Journal};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};

use super::{
    checkpoint::{Beyond, Line, Sources},
    copies::{Disk, Handover},
    former,
};

pub struct Facts {
    pub sources: Sources,
    journal: RwLock<Journal>,
    /// The revisions whose entries have been read from the store. The disk has been read from their start on.
    read: tokio::sync::Mutex<Option<RangeInclusive<u64>>>,
    /// The versions whose entries from an earlier release have been converted.
    converted: Mutex<BTreeSet<Digest>>,
    /// By run, which facts each kept checkpoint has, unless it is lost.
    covered: Mutex<BTreeMap<RunId, Option<Coverage>>>,
    disk: Disk,
    handover: Handover,
}

/// Encodes a batch for storage: the length of its JSON header, the header, and then the facts.
pub fn encode(batch: &Batch) -> Bytes {
    let (header, mut file) = (wire::json(batch), Vec::new());
    file.put_u64_le(header.len() as u64);
    file.extend(header);
    batch.facts.iter().for_each(|fact| fact.write(&mut file));
    file.into()
}

fn decode(mut file: &[u8]) -> Option<Batch> {
    let length = file.try_get_u64_le().ok()?;
    let (header, facts) = file.split_at_checked(length as usize)?;
    Some(Batch { facts: Fact::read_all(facts)?, ..wire::document(header).ok()? })
}

impl Facts {
    pub fn new(node: &Node, sources: Sources, secret: &Secret) -> Self {
        let (journal, read, converted, covered) = Default::default();
        let (disk, handover) =
            (Disk::open(node.data_dir.join("peaks")), Handover::new(sources.cache.store(), secret));
        Self { sources, journal, read, converted, covered, disk, handover }
    }

    pub fn journal(&self) -> RwLockReadGuard<'_, Journal> {
        self.journal.read()
    }

    /// Adds encoded batches to the journal, and copies the new ones to the disk unless they came `from_disk`.
    pub async fn insert(self: &Arc<Self>, files: Vec<Bytes>, from_disk: bool) {
        let facts = self.clone();
        let insert = move |file: Bytes| {
            let Some(batch) = decode(&file) else {
                return tracing::warn!("passing over facts that cannot be read");
            };
            let id = batch.id(Digest::of(&file));
            if facts.journal.write().insert(id, batch.into()) && !from_disk {
                facts.disk.keep(id, file);
            }
        };
        if !files.is_empty() {
            blocking(move || files.into_iter().for_each(insert)).await;
        }
    }

    /// Takes in the entry that this coordinator has just written.
    pub async fn on_written(self: &Arc<Self>, revision: Revision, batches: Vec<Bytes>) {
        self.insert(batches, false).await;
        if let Ok(mut read) = self.read.try_lock() {
            *read =
                read.take().map(|it| if it.end() + 1 == revision.0 { *it.start()..=revision.0 } else { it });
        }
    }

    /// Reads into the journal every surviving batch from revision `from` up to the head, and calls `then` on it.
    /// Entries must be signed with one of the `bank`'s keys. Nothing is forgotten while `then` runs.
    pub async fn read<T>(
        self: &Arc<Self>,
        (from, head): (Revision, &Head),
        bank: &[PublicKey],
        then: impl FnOnce(&Journal) -> T,
    ) -> Result<T, StoreError> {
        let (mut read, from, to) = (self.read.lock().await, from.0, head.revision.0);
        let spans = match &*read {
            Some(read) => [from..*read.start(), read.end() + 1..to + 1],
            None => [from..to + 1, 0..0],
        };
        if read.as_ref().is_none_or(|it| from < *it.start()) {
            self.insert(self.disk.read().await, true).await;
        }
        let shelf = Shelf(self.sources.cache.store().clone());
        for span in spans.into_iter().filter(|it| !it.is_empty()) {
            let mut batches = shelf.facts(span.start..=span.end - 1, bank.to_vec()).await?;
            while let Some(files) = batches.try_next().await? {
                self.insert(files, false).await;
            }
        }
        *read = Some(read.as_ref().map_or(from..=to, |it| from.min(*it.start())..=to.max(*it.end())));
        Ok(then(&self.journal()))
    }

    /// A copy of the journal, with every surviving batch that a checkpoint with this `coverage` lacks.
    pub async fn since(
        self: &Arc<Self>,
        coverage: &Coverage,
        (serving, head): (&Serving, &Head),
        bank: &[PublicKey],
    ) -> Result<Journal, StoreError> {
        self.read((first_uncovered(coverage), head), bank, |_| ()).await?;
        self.convert(coverage, (serving, head)).await?;
        self.read((first_uncovered(coverage), head), bank, Journal::clone).await
    }

    /// If an earlier release made the checkpoint with this `coverage`, takes in what that release stored since.
    pub async fn convert(
        self: &Arc<Self>,
        coverage: &Coverage,
        (serving, head): (&Serving, &Head),
    ) -> Result<(), StoreError> {
        let first = serving.kept().position(|it| it.manifest.contents.run == coverage.run).unwrap_or(0);
        for publication in Vec::from_iter(serving.kept().skip(first).filter(|_| coverage.through.is_none())) {
            let name = Digest::of_json(&(publication.version, publication.manifest.digest()));
            if !self.converted.lock().contains(&name) {
                let batches =
                    former::batches(&self.sources, self.disk.folder(), (publication, coverage.run), head)
                        .await?;
                self.insert(batches.iter().map(encode).collect(), false).await;
                // A restored ledger has no head until a leader has found it in the store, and only a head leads to entries.
                self.converted.lock().extend((head.revision > Revision(0)).then_some(name));
            }
        }
        Ok(())
    }

    /// Frees the memory of the facts that all these checkpoints have. They can be read again.
    pub fn forget_covered(&self, checkpoints: &[&Coverage]) {
        let Some(from) = checkpoints.iter().copied().map(first_uncovered).min() else { return };
        let Ok(mut read) = self.read.try_lock() else { return };
        if let Some(span) = read.take_if(|it| *it.start() < from.0) {
            self.journal
                .write()
                .forget_before(from, |revision| checkpoints.iter().any(|it| it.has_missed(revision)));
            *read = Some(from.0..=*span.end().max(&(from.0 - 1)));
        }
    }

    /// How many batches it holds.
    pub fn count(&self) -> usize {
        self.journal().iter().count()
    }

    /// The highest revision that has facts. No new entry may use it again.
    pub fn last_revision(&self) -> Revision {
        self.journal().iter().next_back().map_or(Revision(0), |it| it.0.revision)
    }

    /// The first revision whose facts some kept checkpoint lacks. Any kept one may have to replace the latest.
    pub async fn needed_from(&self, serving: &Serving) -> Result<Revision, StoreError> {
        let mut all = BTreeMap::new();
        for Publication { manifest, .. } in serving.runs(serving.active.as_ref()) {
            let known = self.covered.lock().get(&manifest.contents.run).cloned();
            let coverage = match known {
                Some(coverage) => coverage,
                None => self.sources.coverage(&manifest).await?,
            };
            all.insert(manifest.contents.run, coverage);
        }
        let needed = all.values().flatten().map(first_uncovered).min().unwrap_or_default();
        *self.covered.lock() = all;
        Ok(needed)
    }

    /// Takes in what other coordinators have put back.
    pub async fn take_handed(self: &Arc<Self>) -> Result<(), StoreError> {
        let (names, files) = self.handover.take().await?;
        self.insert(files, false).await;
        self.handover.note_taken(names);
        Ok(())
    }

    /// Takes in what the store's entries may lack, even if this coordinator cannot load the served version.
    async fn gather(self: &Arc<Self>) -> Result<(), StoreError> {
        if self.read.lock().await.is_none() {
            self.insert(self.disk.read().await, true).await;
        }
        self.take_handed().await
    }

    /// The runs whose checkpoints the `wanted` version goes on from. They include one that a restored record has lost,
    /// if some coordinator's copy of its alerts names it.
    pub async fn line(
        self: &Arc<Self>,
        serving: &Serving,
        wanted: Option<&Publication>,
    ) -> Result<Line, StoreError> {
        let run_of = |it: &Publication| it.manifest.contents.run;
        let (mut runs, latest) =
            (serving.runs(wanted), serving.runs(serving.active.as_ref()).first().map(run_of));
        // A run that has come since the restore has made up for the loss.
        let Some(forgotten) = serving.forgotten.filter(|_| runs.first().map(run_of) == latest) else {
            return Ok(Line { runs, beyond: Beyond::Nothing });
        };
        self.gather().await?;
        let last = self
            .journal()
            .copy()
            .filter(|it| it.version >= forgotten)
            .map(|it| (it.copy_of, it.publication.clone()));
        // No run is lost if the lost versions were all rollbacks.
        if last.as_ref().is_some_and(|it| it.0 == latest) {
            return Ok(Line { runs, beyond: Beyond::Nothing });
        }
        let copy = last.and_then(|it| it.1).filter(|it| Some(run_of(it)) > latest);
        let beyond = if copy.is_some() { Beyond::Named } else { Beyond::Unknown };
        runs.splice(..0, copy);
        Ok(Line { runs, beyond })
    }

    /// Trades facts with the other coordinators, and deletes the copies that no kept checkpoint needs. Returns whether it has
    /// put any back.
    pub async fn share(self: &Arc<Self>, serving: &Serving, head: &Head) -> Result<bool, StoreError> {
        let needed = self.needed_from(serving).await?;
        self.gather().await?;
        let latest = self.covered.lock().last_key_value().and_then(|it| it.1.clone()).unwrap_or_default();
        let is_needed =
            |id: &BatchId| id.revision >= needed || id.copy_of.is_some() || latest.has_missed(id.revision);
        let ids = Vec::from_iter(self.journal().iter().map(|it| *it.0).filter(is_needed));
        // Facts that have turned up after a run may be older than every kept checkpoint.
        let needed =
            ids.iter().filter(|it| it.copy_of.is_none()).map(|it| it.revision).fold(needed, Revision::min);
        let file = |id: &BatchId| self.journal().get(id).map(encode);
        let has_given = self.handover.give(ids, head, needed, file).await?;
        self.disk.delete_before(needed);
        Ok(has_given)
    }
}

pub fn first_uncovered(coverage: &Coverage) -> Revision {
    coverage.through.map_or(Revision(0), Revision::next)
}
