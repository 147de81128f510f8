//! The count of the IDs that are new to a member, which its consent limits so that the bank cannot sweep its customers.
//!
//! An ID counts once, when a trainer or an embedder first lets it through, and whether or not the member holds it. So
//! nothing here depends on the member's table. There are no notes until some trainer has had a limit.

pub mod account;
mod known;
mod tally;

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::Arc,
};

use bytes::Bytes;
use charter::{CustomerKey, Digest};
use cluster::{
    blocking,
    store::{Store, StoreError},
    wire,
};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::{Mutex, MutexGuard, RwLock};

pub use self::{
    known::{Known, Page},
    tally::{Asked, Kind, Note, Tally, Verdict, month_of, month_start},
};
use crate::{
    archive::TableId,
    notes::{LATEST, Notes, unix_time},
    strangers::given,
};

/// [`Notes`], numbered by the Unix time in seconds. Each is a [`Note`].
const NOTES: &str = "sealed/new-ids/notes";
/// [`Notes`], all numbered 0. Each is a [`Page`].
const PAGES: &str = "sealed/new-ids/pages";
/// The folders of [notes of additions](given). `NEW` has the IDs that were new, by day. `REFUSED` has those that were
/// beyond the limit, and `MATCHED` those of whom the member held a record, both by table.
pub const NEW: &str = "sealed/added/new";
pub const REFUSED: &str = "sealed/added/refused";
pub const MATCHED: &str = "sealed/added/matched";

const DAY_SECONDS: u64 = 86_400;
const PAGES_AT_ONCE: usize = 4;
const NOTES_AT_ONCE: usize = 64;

pub fn now() -> u64 {
    unix_time().as_secs()
}

/// The folder for the new additions of the day that has this Unix time.
pub fn day_folder(unix_seconds: u64) -> String {
    format!("{NEW}/{}", unix_seconds - unix_seconds % DAY_SECONDS)
}

/// Those of these customers who were beyond the limit when the bank added them to this table's versions, and no longer are.
pub async fn admitted_late(
    store: &Store,
    table: TableId,
    customers: impl Iterator<Item = CustomerKey>,
) -> Result<Vec<CustomerKey>, StoreError> {
    let refused = given::added_in(store, &given::folder_in(REFUSED, table)).await?;
    let mut late = Vec::from_iter(customers.filter(|it| refused.contains(it)));
    let book = Book::new(store, None);
    if !late.is_empty() && book.read_limit().await?.is_some() {
        book.learn().await?;
        late.retain(|it| book.known.read().has(it.prefix()));
    }
    Ok(late)
}

/// One node's reading of the notes. It forgets none, so a store that goes back frees nothing while the node runs.
pub struct Book {
    store: Store,
    notes: Notes,
    pages: Notes,
    seen: Mutex<Seen>,
    pub known: Arc<RwLock<Known>>,
    learning: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Seen {
    tally: Tally,
    /// What [`LATEST`] held when the notes were last listed.
    latest: Option<Option<Bytes>>,
    /// The name of the longest edition of each note of additions.
    editions: BTreeMap<String, String>,
    /// By note of this month's new additions, how many of its rows are counted by their IDs. Each other row counts as one.
    compared: BTreeMap<String, u64>,
    /// Those IDs. Two notes may have the same one, as after a restore.
    counted: HashSet<u64>,
    /// The pages of this month's counted lists. After a restore, a list and a note of additions may have the same ID too.
    listed: Vec<Page>,
    /// The pieces whose IDs have yet to be put in [`Book::known`].
    unread: BTreeSet<Piece>,
    /// The pages that the store has lost. They are tried again at each look, since it may get them back.
    lost: BTreeSet<Piece>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Piece {
    /// A page's digest, after the time of the note that names it, and that note's verdict.
    Page(u64, Digest, Verdict),
    Additions(String),
}

impl Seen {
    /// Counts one edition of a note of additions. Returns whether it is longer than any before it.
    fn take_edition(&mut self, name: &str) -> bool {
        let Some((note, _)) = name.rsplit_once('/') else { return false };
        if self.editions.get(note).is_some_and(|held| held.as_str() >= name) {
            return false;
        }
        let shorter = self.editions.insert(note.into(), name.into());
        if let Some(day) = day_of(name) {
            let more = given::rows_in(name).saturating_sub(shorter.as_deref().map_or(0, given::rows_in));
            *self.tally.added.entry(day).or_default() += more;
        }
        shorter.map(|it| self.unread.remove(&Piece::Additions(it)));
        true
    }

    /// Counts these IDs in place of the rows of an edition that has been taken.
    fn count_by_ids(&mut self, name: &str, ids: &[u64]) {
        let Some((day, (note, _))) = day_of(name).zip(name.rsplit_once('/')) else { return };
        if day >= month_start(now()) {
            let compared = self.compared.entry(note.into()).or_default();
            let rows = given::rows_in(name).saturating_sub(*compared);
            *compared += rows;
            let is_new = |&&id: &&u64| !self.listed.iter().any(|it| it.has(id)) && self.counted.insert(id);
            let new = ids.iter().filter(is_new).count() as u64;
            let added = self.tally.added.entry(day).or_default();
            *added = (*added + new).saturating_sub(rows);
        }
    }

    /// Takes a page of a list that was counted at this time. Its IDs no longer count as additions.
    fn count_by_list(&mut self, seconds: u64, page: &Page) {
        if seconds >= month_start(now()) {
            let repeats = page.ids().iter().filter(|id| !self.counted.is_empty() && self.counted.remove(id));
            *self.tally.repeats.entry(seconds).or_default() += repeats.count() as u64;
            self.listed.push(page.clone());
        }
    }
}

/// The day of an edition, if it is of a note of new additions.
fn day_of(name: &str) -> Option<u64> {
    name.strip_prefix(NEW)?.split('/').nth(1)?.parse().ok()
}

impl Book {
    /// Opens the notes in a store. A trainer also passes its `disk`, which gets a copy of every note and page.
    pub fn new(store: &Store, disk: Option<&Store>) -> Self {
        let open = |folder| disk.map_or(Notes::in_store(store, folder), |it| Notes::open(store, it, folder));
        let (seen, known, learning) = Default::default();
        Self { store: store.clone(), notes: open(NOTES), pages: open(PAGES), seen, known, learning }
    }

    pub fn tally(&self) -> parking_lot::MappedMutexGuard<'_, Tally> {
        MutexGuard::map(self.seen.lock(), |seen| &mut seen.tally)
    }

    /// The monthly limit, as a trainer last stated it. `None` is no limit.
    pub fn limit(&self) -> Option<u64> {
        let tally = self.tally();
        tally.limit(tally.stated()?.1, now())
    }

    /// The [limit](Self::limit), after reading the notes if none has been read yet. Unread must not pass for no limit.
    pub async fn read_limit(&self) -> Result<Option<u64>, StoreError> {
        if self.seen.lock().latest.is_none() {
            self.glance().await?;
        }
        Ok(self.limit())
    }

    /// Brings the tally up to date. A trainer first gives a restored store what it lacks.
    pub async fn look(&self) -> Result<(), StoreError> {
        self.notes.level().await?;
        self.read_notes(self.store.get(LATEST).await?).await?;
        if !self.tally().notes.is_empty() {
            self.pages.level().await?;
            self.list_additions(NEW).await?;
        }
        let seen = &mut *self.seen.lock();
        seen.unread.append(&mut seen.lost);
        Ok(())
    }

    /// Finds in one round trip what other nodes have noted since [a look](Self::look) of a few minutes ago, if any.
    pub async fn glance(&self) -> Result<(), StoreError> {
        let was_limited = self.limit().is_some();
        let notes = async {
            let latest = self.store.get(LATEST).await?;
            if self.seen.lock().latest.as_ref() == Some(&latest) {
                Ok(())
            } else {
                self.read_notes(latest).await
            }
        };
        let days = BTreeSet::from([now().saturating_sub(600), now()].map(day_folder));
        let days = days.iter().filter(|_| was_limited).map(|folder| self.list_additions(folder));
        tokio::try_join!(notes, futures::future::try_join_all(days)).map(drop)
    }

    async fn read_notes(&self, latest: Option<Bytes>) -> Result<(), StoreError> {
        let mut listed = self.store.series(NOTES).list().await?;
        listed.retain(|it| self.tally().notes.get(it).is_none_or(Option::is_none));
        let read = |(seconds, digest)| async move {
            let json = self.notes.load(seconds, digest).await?;
            Ok::<_, StoreError>(((seconds, digest), json.and_then(|it| wire::document(&it).ok())))
        };
        let notes: Vec<_> = stream::iter(listed).map(read).buffered(NOTES_AT_ONCE).try_collect().await?;
        // Whoever sees a limit must find all that is known by then, so this comes before the notes are shown.
        if !notes.is_empty() {
            self.list_additions(NEW).await?;
        }
        let mut seen = self.seen.lock();
        for (name, note) in notes {
            if let Some(Note::Asked(asked)) = &note {
                seen.unread.extend(asked.pages.iter().map(|&page| Piece::Page(name.0, page, asked.verdict)));
            }
            seen.tally.notes.insert(name, note);
        }
        seen.latest = Some(latest);
        Ok(())
    }

    /// Lists a folder's notes of additions. Their IDs become known, but count as new only if it is below [`NEW`].
    pub async fn list_additions(&self, folder: &str) -> Result<(), StoreError> {
        let names = self.store.list(folder).await?;
        let mut seen = self.seen.lock();
        for name in names {
            if seen.take_edition(&name) {
                seen.unread.insert(Piece::Additions(name));
            }
        }
        Ok(())
    }

    /// Counts notes of additions that this node has written itself, and so need not read. It has added these `ids` to them.
    pub fn wrote(&self, editions: &[String], ids: &[u64]) {
        let mut seen = self.seen.lock();
        editions.iter().for_each(|name| _ = seen.take_edition(name));
        for (at, name) in editions.iter().enumerate() {
            seen.count_by_ids(name, if at == 0 { ids } else { &[] });
        }
    }

    /// Brings [`Self::known`] level with the tally. A call that is abandoned keeps what it has read.
    pub async fn learn(&self) -> Result<(), StoreError> {
        if self.seen.lock().unread.is_empty() {
            return Ok(());
        }
        let _turn = self.learning.lock().await;
        let (pages, additions): (Vec<_>, _) =
            self.seen.lock().unread.iter().cloned().partition(|it| matches!(it, Piece::Page(..)));
        for (pieces, at_once) in [(pages, PAGES_AT_ONCE), (additions, NOTES_AT_ONCE)] {
            let learn = |piece| async move {
                let page = match &piece {
                    Piece::Page(_, digest, _) => self.page(*digest).await?,
                    Piece::Additions(name) => given::prefixes(&self.store, name.clone()).await?.map(Page::of),
                };
                match (&piece, &page) {
                    (Piece::Additions(name), Some(page)) => self.seen.lock().count_by_ids(name, page.ids()),
                    (&Piece::Page(at, _, Verdict::Counted), Some(page)) => {
                        self.seen.lock().count_by_list(at, page)
                    }
                    _ => {}
                }
                let known = self.known.clone();
                let is_lost = blocking(move || page.map(|page| known.write().add_page(page))).await.is_none();
                let mut seen = self.seen.lock();
                if seen.unread.remove(&piece) && is_lost && matches!(piece, Piece::Page(..)) {
                    tracing::warn!(
                        "the store has lost some of the IDs that this member has been asked about"
                    );
                    seen.lost.insert(piece);
                }
                Ok::<_, StoreError>(())
            };
            stream::iter(pieces).map(learn).buffered(at_once).try_collect::<()>().await?;
        }
        Ok(())
    }

    pub async fn page(&self, digest: Digest) -> Result<Option<Page>, StoreError> {
        let bytes = self.pages.load(0, digest).await?;
        Ok(blocking(move || bytes.as_deref().map(Page::from_bytes)).await)
    }

    /// Stores pages, and returns their digests. Their IDs do not count as known until a note names them.
    pub async fn store_pages(&self, pages: Vec<Page>) -> Result<Vec<Digest>, StoreError> {
        let store = |page: Page| self.pages.keep_bytes(0, page.to_bytes());
        stream::iter(pages).map(store).buffered(PAGES_AT_ONCE).try_collect().await
    }

    /// Stores a note. The tally then has it, and every note that another trainer had stored before.
    pub async fn keep(&self, note: &Note) -> Result<(), StoreError> {
        self.notes.keep(now(), note).await?;
        self.read_notes(None).await
    }
}

#[cfg(test)]
mod tests {
    use charter::CustomerId;
    use cluster::store::StoreConfig;

    use super::*;
    use crate::strangers::{Found, given::Notebook};

    #[tokio::test]
    async fn a_note_of_additions_that_grows_once_it_is_listed_is_still_learned() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
        let (book, [first, second]) = (Book::new(&store, None), [1, 2].map(|it| CustomerId::from(it).key()));
        let mut notebook = Notebook::of_additions(&store, None, day_folder(0)).await.unwrap();
        notebook.note(&Found::from_iter([(first, Vec::new())])).await.unwrap();
        book.list_additions(NEW).await.unwrap();
        notebook.note(&Found::from_iter([(second, Vec::new())])).await.unwrap();
        book.learn().await.unwrap();
        assert!(book.known.read().has(first.prefix()));
    }

    #[tokio::test]
    async fn an_id_that_two_notes_have_counts_once() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
        let (writer, reader) = (Book::new(&store, None), Book::new(&store, None));
        let note = async |ids: std::ops::Range<u64>| {
            let keys = Vec::from_iter(ids.map(|it| CustomerId::from(it).key()));
            let mut notebook = Notebook::of_additions(&store, None, day_folder(now())).await.unwrap();
            let editions = notebook.note(&keys.iter().map(|&it| (it, Vec::new())).collect()).await.unwrap();
            (editions, Vec::from_iter(keys.iter().map(|it| it.prefix())))
        };
        note(0..600).await;
        let (editions, ids) = note(0..601).await;
        writer.wrote(&editions, &ids);
        for book in [writer, reader] {
            book.list_additions(NEW).await.unwrap();
            book.learn().await.unwrap();
            assert_eq!(book.tally().added.values().sum::<u64>(), 601);
        }
    }

    fn keys(ids: std::ops::Range<u64>) -> Vec<CustomerKey> {
        ids.map(|it| CustomerId::from(it).key()).collect()
    }

    async fn note_in(store: &Store, folder: String, customers: &[CustomerKey]) {
        let mut notebook = Notebook::of_additions(store, None, folder).await.unwrap();
        notebook.note(&customers.iter().map(|&it| (it, Vec::new())).collect()).await.unwrap();
    }

    #[tokio::test]
    async fn an_id_that_a_roster_and_a_note_of_additions_both_have_counts_once() {
        for is_roster_first in [true, false] {
            let folder = tempfile::tempdir().unwrap();
            let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
            let (book, began) = (Book::new(&store, None), now());
            for is_roster in [is_roster_first, !is_roster_first] {
                if is_roster {
                    let page = Page::of(keys(0..150).iter().map(|it| it.prefix()).collect());
                    let pages = book.store_pages(vec![page]).await.unwrap();
                    let (run, digest, verdict) =
                        (charter::RunId(2), Digest::of(b"a roster"), Verdict::Counted);
                    let asked =
                        Asked { run, kind: Kind::Roster, digest, ids: 150, new_ids: 150, verdict, pages };
                    book.keep(&Note::Asked(asked)).await.unwrap();
                } else {
                    note_in(&store, day_folder(began), &keys(10..160)).await;
                }
                book.look().await.unwrap();
                book.learn().await.unwrap();
            }
            assert_eq!(book.tally().spent(began, &[]), 160);
            assert_eq!(account::NewIds::read(&store, None).await.unwrap().this_month, 160);
        }
    }

    #[tokio::test]
    async fn a_customer_who_was_refused_is_admitted_once_counted() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
        let table = TableId { run: charter::RunId(1), listing: Digest::default() };
        Book::new(&store, None).keep(&Note::Limit { turn: 1, stated: None }).await.unwrap();
        note_in(&store, given::folder_in(REFUSED, table), &keys(0..2)).await;
        note_in(&store, day_folder(now()), &keys(1..3)).await;
        assert_eq!(admitted_late(&store, table, keys(0..4).into_iter()).await.unwrap(), keys(1..2));
    }
}
