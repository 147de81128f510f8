//! A version's data as it stands now: its bundle, and every change since it was sealed.
//!
//! One task owns the [`Overlay`], which reads entries from the bank's store and applies them. Everybody else reads
//! a [`Snapshot`], which costs a few bytes. So a gateway answers a whole call from one while later entries
//! arrive, and a [`History`] can hold one for every revision.

mod cells;
mod history;
mod snapshot;

use std::{mem, sync::Arc};

use cluster::{blocking, store::Store};
use commit::overlay::Head;
use tokio::sync::Mutex;

use self::snapshot::Writer;
pub use self::{
    history::{History, Timeline},
    snapshot::{Inputs, Positions, Snapshot},
};
use crate::{
    Bundle,
    entries::{Base, Entry, ReadError, Reader, Shelf},
};

pub struct Overlay {
    store: Store,
    base: Arc<Base>,
    reader: Reader,
    /// The writer is behind a lock because it moves to another thread while entries are applied.
    writer: Arc<Mutex<Writer>>,
    /// The entries that have been read, and that the writer has yet to be given.
    read: Vec<Entry>,
}

impl Overlay {
    pub fn new(bundle: Arc<Bundle>, store: &Store) -> Self {
        let base = Arc::new(Base::of(&bundle));
        let (reader, writer) = (Reader::new(store, base.clone()), Mutex::new(Writer::new(bundle)).into());
        Self { store: store.clone(), base, reader, writer, read: Vec::new() }
    }

    /// The version at the last revision, up to `head`, at which no member had passed its position in `limits`.
    /// Entries that cannot be read are done without.
    pub async fn within(bundle: Arc<Bundle>, store: &Store, head: &Head, limits: &[u64]) -> Arc<Snapshot> {
        let (mut reader, mut writer) = (Reader::new(store, Base::of(&bundle).into()), Writer::new(bundle));
        let is_within =
            |entry: &Entry| entry.cursors.iter().zip(limits).all(|(it, &most)| it.log.position() <= most);
        while let Ok(Some(entries)) = reader.next(head).await
            && let entries = Vec::from_iter(entries.into_iter().take_while(is_within))
            && !entries.is_empty()
        {
            let apply = move || {
                writer.apply_all(entries);
                writer
            };
            writer = blocking(apply).await;
        }
        writer.newest
    }

    /// Goes on to the head that the ledger has announced, or to the store's newest entry if that is later. A ledger
    /// that was restored from a backup has forgotten some entries, and one of them may have erased a customer.
    pub async fn load(&mut self, announced: Head) -> Result<Arc<Snapshot>, ReadError> {
        let head = Shelf(self.store.clone()).later_than(announced, &self.base.bank_keys).await?;
        self.follow(&head).await
    }

    /// For a caller that can get entries sooner than the store gives them. See [`Reader::hand_copies`].
    pub fn reader(&mut self) -> &mut Reader {
        &mut self.reader
    }

    /// Applies the entries up to this head, unless it is there already, and returns the newest snapshot.
    pub async fn follow(&mut self, head: &Head) -> Result<Arc<Snapshot>, ReadError> {
        loop {
            let (mut writer, entries) = (self.writer.clone().lock_owned().await, mem::take(&mut self.read));
            let apply = async move {
                if entries.is_empty() {
                    return writer;
                }
                let apply = move || {
                    writer.apply_all(entries);
                    writer
                };
                blocking(apply).await
            };
            // The next entries are read meanwhile. Both halves keep their results if this call is dropped.
            let read = async { Ok(self.reader.next(head).await?.map(|entries| self.read = entries)) };
            let (mut writer, read) = futures::join!(apply, read);
            match read {
                Ok(Some(())) => {}
                Ok(None) => return Ok(writer.newest.clone()),
                Err(error @ ReadError::Restarted(_)) => {
                    tracing::warn!("{error}");
                    *writer = Writer::new(writer.newest.bundle.clone());
                    self.reader = Reader::new(&self.store, self.base.clone());
                }
                Err(error) => return Err(error),
            }
        }
    }
}
