//! Notes of what a table said of the strangers whom the bank has added. Each row is noted before the bank hears of it, so
//! a member can give its reasons long after the other strangers' rows have gone.
//!
//! The keys of all whom the bank has added to a version are noted in the same way, as rows with no cells.
//!
//! A note is one page of rows, named `NOTE/ROWS-DIGEST`. Additions may come one at a time, so an embedder writes its
//! open note again with each, and deletes the shorter edition.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Result, ensure};
use bytes::Bytes;
use charter::{CustomerKey, Digest};
use cluster::{
    folders,
    store::{Store, StoreError, unless_lost},
};
use data::{Packing, Preprocessing};
use futures::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
    stream,
};
use tokio::time::timeout;

use super::{Found, PARALLEL_READS, volume};
use crate::{archive::TableId, timers::WAIT_FOR_DISKS_ADDITIONS};

/// These notes hold only hashes, and outlive their runs.
pub const ADDITIONS: &str = "sealed/added";
const NOTE_ROWS: usize = 512;
/// The notes of one full reply to the coordinator.
const PARALLEL_WRITES: usize = 32;
/// This bounds what the bank can make a member store. It is room for twice the additions that a version can have. Two
/// embedders may each note the same customers, and such copies count once.
pub(super) const MAX_NOTES: usize = 16_384;

/// One embedder's writing of the notes for one table.
pub struct Notebook {
    store: Store,
    /// The embedder's own, which gets a copy of each note. Its faults stop nothing.
    disk: Option<Store>,
    folder: String,
    packing: Packing,
    noted: HashSet<CustomerKey>,
    /// The notes that were there at the start, and whose customers have yet to be put in `noted`.
    unread: BTreeSet<String>,
    /// How many of those that have been read were not full.
    short_notes: usize,
    open: Option<OpenNote>,
}

#[derive(Clone)]
struct OpenNote {
    number: u64,
    page: Vec<u8>,
}

impl Notebook {
    pub async fn open(store: &Store, table: TableId, preprocessing: &Preprocessing) -> Result<Self> {
        Self::open_in(store, folder(table), Packing::of(preprocessing)).await
    }

    pub async fn of_additions(store: &Store, disk: Option<Store>, folder: String) -> Result<Self> {
        Ok(Self { disk, ..Self::open_in(store, folder, Packing::default()).await? })
    }

    async fn open_in(store: &Store, folder: String, packing: Packing) -> Result<Self> {
        let unread = editions(store, &folder).await?.into_values().filter_map(|mut it| it.pop()).collect();
        Ok(Self {
            store: store.clone(),
            disk: None,
            folder,
            packing,
            noted: HashSet::new(),
            unread,
            short_notes: 0,
            open: None,
        })
    }

    fn has_room_for(&self, rows: usize) -> bool {
        self.unread.len() + self.short_notes + (self.noted.len() + rows) / NOTE_ROWS < MAX_NOTES
    }

    /// A call that is abandoned keeps what it has read.
    async fn read_earlier_notes(&mut self) -> Result<(), StoreError> {
        let store = &self.store;
        let read = |name: String| async move { unless_lost(page(store, &name).await).map(|it| (name, it)) };
        let mut pages = stream::iter(self.unread.clone()).map(read).buffer_unordered(PARALLEL_READS);
        while let Some((name, page)) = pages.try_next().await? {
            let page = page.flatten().unwrap_or_default();
            let rows = volume::rows(&page, &self.packing);
            self.short_notes += usize::from(rows.len() < NOTE_ROWS);
            self.noted.extend(rows.map(|(customer, _)| customer));
            self.unread.remove(&name);
        }
        Ok(())
    }

    /// Makes sure that these rows are durably noted. Returns the names of the editions that it has written.
    pub async fn note(&mut self, rows: &Found) -> Result<Vec<String>> {
        // A few fresh additions do not wait for thousands of notes to be read. A version that catches up does.
        if rows.len() >= NOTE_ROWS || self.unread.len() <= PARALLEL_READS || !self.has_room_for(rows.len()) {
            self.read_earlier_notes().await?;
        }
        let new = Vec::from_iter(rows.keys().copied().filter(|it| !self.noted.contains(it)));
        let open_rows = self.open.as_ref().map_or(0, |it| volume::rows(&it.page, &self.packing).len());
        let room = if self.open.is_some() { NOTE_ROWS - open_rows } else { 0 };
        let (first, rest) = new.split_at(room.min(new.len()));
        let mut editions =
            Vec::from_iter(self.open.clone().filter(|_| !first.is_empty()).map(|it| (Some(it), first)));
        editions.extend(rest.chunks(NOTE_ROWS).map(|taken| (None, taken)));
        ensure!(
            rest.is_empty() || self.has_room_for(new.len()),
            "it has answered for too many new customers; run `refresh`"
        );

        let mut written = Vec::new();
        for editions in editions.chunks(PARALLEL_WRITES) {
            let puts =
                join_all(editions.iter().map(|(shorter, taken)| self.put(shorter.as_ref(), taken, rows)))
                    .await;
            // Those that were put count although another has failed, so that a retry takes no more notes for them.
            let mut failure = None;
            for ((shorter, taken), put) in editions.iter().zip(puts) {
                let Ok(note) = put.map_err(|error| failure = Some(error)) else { continue };
                self.noted.extend(*taken);
                written.push(self.name(&note));
                let has_room = volume::rows(&note.page, &self.packing).len() < NOTE_ROWS;
                if has_room || shorter.is_some() {
                    self.open = has_room.then_some(note);
                }
                if let Some(shorter) = shorter {
                    // If this fails, `tidy` does it.
                    self.store.delete(&self.name(shorter)).await.ok();
                }
            }
            failure.map_or(Ok(()), Err)?;
        }
        Ok(written)
    }

    /// Puts a new note of these customers' rows, or a longer edition of an open one.
    async fn put(&self, shorter: Option<&OpenNote>, taken: &[CustomerKey], rows: &Found) -> Result<OpenNote> {
        let mut note = match shorter {
            Some(shorter) => shorter.clone(),
            None => OpenNote { number: getrandom::u64()?, page: Vec::new() },
        };
        taken.iter().for_each(|it| volume::write_row(it, &rows[it], &self.packing, &mut note.page));
        let name = self.name(&note);
        tokio::join!(self.store.put(&name, note.page.clone().into()), self.copy_to_disk(&note, shorter)).0?;
        Ok(note)
    }

    async fn copy_to_disk(&self, note: &OpenNote, shorter: Option<&OpenNote>) {
        let Some(disk) = &self.disk else { return };
        let copy = async {
            disk.put(&self.name(note), note.page.clone().into()).await?;
            match shorter {
                Some(shorter) => disk.delete(&self.name(shorter)).await,
                None => Ok(()),
            }
        };
        if !matches!(timeout(WAIT_FOR_DISKS_ADDITIONS, copy).await, Ok(Ok(()))) {
            tracing::debug!("this disk has yet to get its copy of a note of additions");
        }
    }

    fn name(&self, OpenNote { number, page }: &OpenNote) -> String {
        let rows = volume::rows(page, &self.packing).len();
        format!("{}/{number:016x}/{rows:04}-{}", self.folder, Digest::of(page))
    }
}

/// It reads every note.
pub async fn find(
    store: &Store,
    table: TableId,
    preprocessing: &Preprocessing,
    customers: &HashSet<CustomerKey>,
) -> Result<Found, StoreError> {
    read(store, &folder(table), Packing::of(preprocessing), |customer| customers.contains(customer)).await
}

/// Whom the bank has added to the versions that have this table, or to any. The bank itself notes none.
pub async fn added(store: &Store, table: Option<TableId>) -> Result<HashSet<CustomerKey>, StoreError> {
    added_in(store, &table.map_or(ADDITIONS.into(), additions)).await
}

pub async fn added_in(store: &Store, folder: &str) -> Result<HashSet<CustomerKey>, StoreError> {
    Ok(read(store, folder, Packing::default(), |_| true).await?.into_keys().collect())
}

/// The prefixes of the keys in one edition of a note of additions, or in a longer one that has replaced it.
pub async fn prefixes(store: &Store, mut name: String) -> Result<Option<Vec<u64>>, StoreError> {
    loop {
        if let Some(page) = page(store, &name).await? {
            return Ok(Some(volume::rows(&page, &Packing::default()).map(|(key, _)| key.prefix()).collect()));
        }
        match store.list(name.rsplit_once('/').map_or("", |(note, _)| note)).await?.pop() {
            Some(longer) if longer > name => name = longer,
            _ => return Ok(None),
        }
    }
}

/// How many rows an edition has, by its name.
pub fn rows_in(name: &str) -> u64 {
    name.rsplit(['/', '-']).nth(1).and_then(|rows| rows.parse().ok()).unwrap_or_default()
}

async fn read(
    store: &Store,
    folder: &str,
    packing: Packing,
    is_wanted: impl Fn(&CustomerKey) -> bool,
) -> Result<Found, StoreError> {
    let mut found = Found::new();
    let read = |name: String| async move { page(store, &name).await.map(Option::unwrap_or_default) };
    let latest = editions(store, folder).await?.into_values().filter_map(|mut it| it.pop());
    let mut pages = stream::iter(latest).map(read).buffer_unordered(PARALLEL_READS);
    while let Some(page) = pages.try_next().await? {
        let wanted = volume::rows(&page, &packing).filter(|(customer, _)| is_wanted(customer));
        found.extend(wanted.map(|(customer, row)| (customer, packing.unpack_row(row).collect())));
    }
    Ok(found)
}

/// Copies to each of the two the notes of additions that the other has, or has a longer edition of.
pub async fn level_additions(store: &Store, disk: &Store) -> Result<(), StoreError> {
    let (stored, own) = tokio::try_join!(editions(store, ADDITIONS), editions(disk, ADDITIONS))?;
    for (from, offered, to, held) in [(disk, &own, store, &stored), (store, &stored, disk, &own)] {
        let copy = async |note: &String| {
            let (names, shorter) = (&offered[note], held.get(note).map_or(&[][..], Vec::as_slice));
            if let Some(name) = names.last().filter(|&name| Some(name) > shorter.last())
                && let Some(page) = page(from, name).await?
            {
                to.put(name, page).await?;
                for name in shorter {
                    to.delete(name).await?;
                }
            }
            Ok::<_, StoreError>(())
        };
        for notes in Vec::from_iter(offered.keys()).chunks(PARALLEL_WRITES) {
            try_join_all(notes.iter().copied().map(copy)).await?;
        }
    }
    Ok(())
}

/// There is none if it is lost or damaged.
async fn page(store: &Store, name: &str) -> Result<Option<Bytes>, StoreError> {
    Ok(store.get(name).await?.filter(|it| name.ends_with(&Digest::of(it).to_string())))
}

/// Deletes the shorter editions that a crash or a backup has left.
pub async fn tidy(store: &Store, table: TableId) -> Result<(), StoreError> {
    let notes = [editions(store, &folder(table)).await?, editions(store, &additions(table)).await?];
    for mut names in notes.into_iter().flat_map(BTreeMap::into_values) {
        if let Some(longest) = names.pop().filter(|_| !names.is_empty())
            && store.secure(&longest).await?.is_some()
        {
            for name in names {
                store.delete(&name).await?;
            }
        }
    }
    Ok(())
}

/// Of each note, with the longest last.
async fn editions(store: &Store, folder: &str) -> Result<BTreeMap<String, Vec<String>>, StoreError> {
    let mut notes = BTreeMap::<_, Vec<_>>::new();
    for name in store.list(folder).await? {
        notes.entry(name.rsplit_once('/').map_or("", |(note, _)| note).to_owned()).or_default().push(name);
    }
    Ok(notes)
}

fn additions(table: TableId) -> String {
    folder_in(ADDITIONS, table)
}

/// A table's own folder among notes of additions.
pub fn folder_in(notes: &str, TableId { run, listing }: TableId) -> String {
    format!("{notes}/{run}-{listing}")
}

fn folder(TableId { run, listing }: TableId) -> String {
    format!("{}/{listing}", folders::sealed(run, "given"))
}
