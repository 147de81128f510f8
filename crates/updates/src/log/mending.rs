//! What an embedder writes of its own accord, once a look has found the store to differ from what it knows.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Result, ensure};
use charter::{CustomerKey, Digest, LogCursor};
use futures::future::try_join_all;

use super::{UpdateLog, Writer, joining::LOOSE_BATCHES};
use crate::{
    BatchSet, Index, Loss,
    batch::Content,
    pack::{Encoded, Pack, decode, encode},
    reader::Depth,
    rule::Batches,
    shelf::{self, CALLS, MISSED, OWED},
};

impl UpdateLog {
    pub(super) async fn mend(&self, writer: &mut Writer) -> Result<()> {
        if !writer.has_read_owed {
            self.read_owed(writer).await?;
        }
        if !self.index().to_put_back().is_empty() {
            self.put_back(writer).await?;
            self.follow(Depth::Thorough).await?;
            ensure!(self.index().to_put_back().is_empty(), "the member's store is still losing updates");
        }
        self.name_gaps(writer).await?;
        let is_short_of_names = |index: &Index| index.lacks_names() && index.accounts_for(index.cursor());
        if is_short_of_names(&self.index()) {
            self.reader.index.write().stand_in_for_lost_names();
            self.follow(Depth::Thorough).await?;
        }
        let mut states = self.earlier_states.lock().clone();
        let notes = {
            let index = self.index();
            states
                .retain(|it| index.has_named(it) && index.examined().covers(&LogCursor::new(it.marks(), 0)));
            let turned_up = index.turned_up();
            let customers = index.customers_in(&turned_up).chain(index.repaired_for(&turned_up));
            let customers = customers.chain(index.customers_blind_to(&turned_up));
            let mut notes = Content::found(&turned_up, false, customers.collect());
            notes.extend(index.ends_of_blindness());
            notes.extend(index.notes_of_blindness(&states));
            let lapsing = Some(index.lapsing()).filter(|it| !it.is_empty());
            notes.extend(lapsing.map(|batches| Content::Lapsed { batches: batches.clone() }));
            let erasures = index.unstored_erasures().cloned();
            notes.extend(erasures.map(|erasure| Content::Erasure { receipt: None, erasure }));
            (!notes.is_empty() || !writer.owed.is_empty() || index.needs_an_empty_batch()).then_some(notes)
        };
        if let Some(notes) = notes
            && !self.note(writer, &notes).await?
        {
            return Ok(());
        }
        self.earlier_states.lock().retain(|it| !states.contains(it));
        Ok(())
    }

    /// Records the names of lost batches in the journal and the store, since whoever showed them may forget. The record
    /// is not a batch. If this is the wrong store, the other embedders would take such a batch for lost.
    async fn name_gaps(&self, writer: &mut Writer) -> Result<()> {
        let gaps = self.index().names_of_gaps();
        if gaps.is_empty() {
            return Ok(());
        }
        if let Ok(mut journal) = self.journal.try_lock() {
            journal.note_missed(self.own_key, &gaps).await;
        }
        let own = || (format!("{MISSED}/{:.16}/{:016x}", self.own_key, self.clock.random()), <_>::default());
        let (object, named) = writer.missed.get_or_insert_with(own);
        let is_mounted = (self.guard.lock())();
        if !named.covers(&gaps) && is_mounted.await {
            let all = named.union(&gaps);
            self.reader.store.put(object, encode(&all)).await?;
            *named = all;
        }
        Ok(())
    }

    pub(super) async fn recall_gaps(&self) -> Result<()> {
        for missed in shelf::missed(&*self.reader.store, self.own_key).await? {
            self.name(&missed);
            self.reader.index.write().note_once_lost(&missed);
        }
        Ok(())
    }

    /// Has every version's next reply give these customers' values again. It changes none of them.
    pub async fn serve_afresh(&self, customers: BTreeSet<CustomerKey>) -> Result<()> {
        let mut writer = self.writer.lock().await;
        self.follow(Depth::Quick).await?;
        self.mend(&mut writer).await?;
        let note = Content::found(&BatchSet::default(), false, customers);
        ensure!(self.note(&mut writer, &note).await?, "the member's store seems not to be mounted");
        Ok(())
    }

    /// Writes these with the notes that are owed. It returns `false` instead if the store seems not to be mounted.
    async fn note(&self, writer: &mut Writer, notes: &[Content]) -> Result<bool> {
        let is_mounted = (self.guard.lock())();
        if !is_mounted.await {
            return Ok(false);
        }
        self.commit(writer, writer.owed.values().flatten().chain(notes).cloned().collect()).await?;
        self.reader.index.write().unnoted().clone_from(&BatchSet::default());
        self.delete(&Vec::from_iter(std::mem::take(&mut writer.owed).into_keys())).await.map(|()| true)
    }

    fn owe(&self, writer: &mut Writer, name: String, note: Vec<Content>) {
        if let Some(Content::Found { batches, .. }) = note.first() {
            self.reader.index.write().unnoted().add(batches);
        }
        writer.owed.insert(name, note);
    }

    /// Reads the notes that earlier processes have left in [`OWED`], and never committed.
    async fn read_owed(&self, writer: &mut Writer) -> Result<()> {
        for name in self.reader.store.list(OWED).await? {
            if let Some(bytes) = self.reader.store.get(&name).await? {
                self.owe(writer, name, decode(&bytes).unwrap_or_default());
            }
        }
        writer.has_read_owed = true;
        Ok(())
    }

    /// Puts lost batches back from the journal. Their note is written first, since a retry that was taken meanwhile
    /// would otherwise pass for the copy that counts.
    async fn put_back(&self, writer: &mut Writer) -> Result<()> {
        let mut wanted = self.index().to_put_back().clone();
        if let Some(Loss { first, last }) = wanted.positions() {
            let acknowledged = match wanted.among(&writer.acknowledged).positions() {
                Some(Loss { first, last }) => format!("those of its own from {first} to {last}"),
                None => "none of them, though another embedder or an earlier process may have".into(),
            };
            tracing::warn!(
                "the store has lost the updates at positions {first} to {last}, as after a restore or a write that was \
                 cut short, and this embedder's journal puts them back. This process had acknowledged {acknowledged}"
            );
        }
        while let Some(mut objects) = self.read_journal(&wanted).await {
            let batches = BatchSet::from_iter(objects.iter().map(|it| &it.pack.label.batches));
            wanted = wanted.without(&batches);
            // Putting back notes needs no note, or a store that kept nothing would be sent more and more of them.
            let heads =
                Vec::from_iter(objects.iter().flat_map(|it| it.pack.batches.values()).map(|it| &it.head));
            let needs_note = heads.iter().any(|head| {
                head.contents().any(|content| content.receipt().is_some())
                    && !self.index().was_put_back(head.id)
            });
            if needs_note {
                let customers = heads.iter().flat_map(|head| head.rows()).map(|row| row.customer).collect();
                self.note_put_back(writer, Content::found(&batches, true, customers)).await?;
            }
            if objects.len() >= LOOSE_BATCHES {
                objects = vec![Encoded::of(Pack::union(objects).await?).await];
            }
            for objects in objects.chunks(CALLS) {
                try_join_all(objects.iter().map(|object| shelf::write(&*self.reader.store, object))).await?;
            }
        }
        Ok(())
    }

    async fn note_put_back(&self, writer: &mut Writer, note: Vec<Content>) -> Result<()> {
        if !self.note(writer, &note).await? {
            // Unlike a batch, this is named in no cursor, so nobody misses it if this is the wrong store.
            let bytes = encode(&note);
            let name = format!("{OWED}/{}", Digest::of(&bytes));
            self.reader.store.put(&name, bytes).await?;
            self.owe(writer, name, note);
        }
        Ok(())
    }

    pub(super) async fn read_journal(&self, wanted: &BatchSet) -> Option<Vec<Arc<Encoded>>> {
        let mut journal = self.journal.lock().await;
        let objects = journal.read_some(wanted).await;
        self.at_hand.lock().clone_from(journal.batches());
        objects
    }
}
