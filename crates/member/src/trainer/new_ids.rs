//! Holding a run's roster and history to the member's limit on [new IDs](crate::new_ids).

use charter::{Digest, RunId, Version};
use cluster::{
    Node, blocking,
    config::Limit,
    folders,
    shards::Source,
    store::{Store, unless_lost},
};
use data::Roster;
use model::alerts::Records;
use prometheus_client::metrics::gauge::Gauge;

use super::{Home, ingest::Order, session::Session};
use crate::{
    archive::TableId,
    error::TrainerError,
    new_ids::{Asked, Book, Kind, Note, Page, Verdict, month_start, now},
    signed,
    strangers::given,
};

pub struct NewIds {
    book: Book,
    /// Whether this trainer has stated its limit since it started. It is locked while the trainer counts.
    has_stated: tokio::sync::Mutex<bool>,
    spent: Gauge,
    limit: Gauge,
}

impl NewIds {
    pub fn new(node: &Node, store: &Store, disk: &Store) -> Self {
        let gauge = |name, help| node.register(name, help, Gauge::default());
        Self {
            book: Book::new(store, Some(disk)),
            has_stated: Default::default(),
            spent: gauge("new_ids", "The IDs that have been new to this member in this calendar month"),
            limit: gauge("new_ids_limit", "How many its consent allows, or 0 if there is no limit"),
        }
    }

    /// Compares a roster with all that is known, and with the pages that are about to be.
    async fn compare(&self, roster: Roster, also: Vec<Page>) -> Result<(u64, Vec<Page>), TrainerError> {
        self.book.learn().await?;
        let known = self.book.known.clone();
        Ok(blocking(move || known.read().compare(roster.fingerprints(), &also)).await)
    }

    async fn let_through(&self, asked: Asked, pages: Vec<Page>) -> Result<(), TrainerError> {
        let pages = self.book.store_pages(pages).await?;
        Ok(self.book.keep(&Note::Asked(Asked { pages, ..asked })).await?)
    }
}

fn asked(run: RunId, (kind, digest): (Kind, Digest), ids: u64, new: &[Page], verdict: Verdict) -> Asked {
    let new_ids = new.iter().map(|page| page.ids().len() as u64).sum();
    Asked { run, kind, digest, ids, new_ids, verdict, pages: Vec::new() }
}

impl Home {
    /// Reads the notes, and copies them to whichever of store and disk lacks them. The store must be the member's own.
    pub async fn follow_new_ids(&self) -> Result<(), TrainerError> {
        self.new_ids.book.look().await?;
        let mut has_stated = self.new_ids.has_stated.lock().await;
        if !*has_stated {
            self.state_limit().await?;
            *has_stated = true;
        }
        self.measure_new_ids();
        Ok(())
    }

    /// Sets the metrics, and returns a warning once three quarters of the limit are spent.
    pub fn measure_new_ids(&self) -> Option<String> {
        let tally = self.new_ids.book.tally();
        let (spent, limit) = (tally.spent(now(), &[]), tally.limit(self.consent.new_ids_a_month, now()));
        self.new_ids.spent.set(spent as i64);
        self.new_ids.limit.set(limit.unwrap_or_default() as i64);
        limit.filter(|&limit| crate::audit::is_near(spent, limit)).map(|limit| {
            format!("{spent} IDs were new to it this month, and its `consent.new_ids_a_month` allows {limit}")
        })
    }

    /// Tells the embedders this trainer's limit. What the member answered for while it had none is not new.
    async fn state_limit(&self) -> Result<(), TrainerError> {
        let (book, stated) = (&self.new_ids.book, self.consent.new_ids_a_month);
        let (turn, before) = book.tally().stated().unwrap_or((0, Some(Limit::Unlimited)));
        if before == stated {
            return Ok(());
        }
        if before == Some(Limit::Unlimited) {
            self.take_in_signed_version().await?;
        }
        Ok(book.keep(&Note::Limit { turn: turn + 1, stated }).await?)
    }

    async fn take_in_signed_version(&self) -> Result<(), TrainerError> {
        let (store, count) = (self.cache.store(), &self.new_ids);
        let mut manifests = signed::numbered_manifests(store).await.map_err(TrainerError::Log)?;
        let Some((Version(1..), manifest)) = manifests.pop() else { return Ok(()) };
        let (run, list) = (manifest.contents.run, (Kind::Roster, manifest.contents.roster));
        if !count.book.tally().has(list.0, list.1, Verdict::Counted)
            && let Some(cut) = unless_lost(self.cache.cut(&folders::sealed(run, "roster"), list.1).await)?
        {
            let (ids, new) =
                count.compare(blocking(|| Roster::from_bytes(cut.file)).await?, Vec::new()).await?;
            count.let_through(asked(run, list, ids, &new, Verdict::Free), new).await?;
        }
        let table = TableId::of(&manifest.contents, self.node.identity.name());
        let added = given::added(store, Some(table)).await?;
        if !added.is_empty() {
            let (ids, new) =
                (added.len() as u64, vec![Page::of(added.iter().map(|it| it.prefix()).collect())]);
            count
                .let_through(asked(run, (Kind::Additions, table.listing), ids, &new, Verdict::Free), new)
                .await?;
        }
        Ok(())
    }
}

impl Session {
    /// Counts the IDs of the run's rosters, or refuses them all. Call this before anything is matched with them.
    pub async fn count_new_ids(&self, order: &Order) -> Result<(), TrainerError> {
        let (home, count, book) = (&self.home, &self.home.new_ids, &self.home.new_ids.book);
        let _turn = count.has_stated.lock().await;
        book.look().await?;
        home.state_limit().await?;
        if book.tally().stated().is_none() {
            return Ok(());
        }
        if given::level_additions(self.store(), &home.disk).await.is_ok() {
            book.look().await?;
        }
        let limit = book.tally().limit(home.consent.new_ids_a_month, now());
        let mut lists = Vec::<(Asked, Vec<Page>)>::new();
        for list in
            [(Kind::Roster, order.roster)].into_iter().chain(order.history.map(|it| (Kind::History, it)))
        {
            if !book.tally().has(list.0, list.1, Verdict::Counted) {
                let also = lists.iter().flat_map(|(_, new)| new.clone()).collect();
                let (ids, new) = count.compare(self.roster(list.1).await?, also).await?;
                let is_free = limit.is_none() || book.tally().is_first(list.0);
                let verdict = if is_free { Verdict::Free } else { Verdict::Counted };
                lists.push((asked(self.run, list, ids, &new, verdict), new));
                home.note_headway();
            }
        }
        if let Some(limit) = limit {
            self.claim(Vec::from_iter(lists.iter().map(|(asked, _)| asked.clone())), limit).await?;
        }
        for (asked, new) in lists {
            count.let_through(asked, new).await?;
        }
        Ok(())
    }

    /// Claims room under the limit. The bank could ask two trainers at once, so each writes before it looks, and at
    /// least one sees the other.
    async fn claim(&self, mut lists: Vec<Asked>, limit: u64) -> Result<(), TrainerError> {
        lists.retain(|it| it.verdict == Verdict::Counted && it.new_ids > 0);
        let (book, new) = (&self.home.new_ids.book, lists.iter().map(|it| it.new_ids).sum());
        let own = Vec::from_iter(lists.iter().map(|it| (it.kind, it.digest)));
        let left = || limit.saturating_sub(book.tally().spent(now(), &own));
        let verdict = if new <= left() { Verdict::Claimed } else { Verdict::Refused };
        for asked in lists {
            book.keep(&Note::Asked(Asked { verdict, ..asked })).await?;
        }
        match left() {
            left if new <= left && verdict == Verdict::Claimed => Ok(()),
            left => Err(TrainerError::NewIdsSpent { new, left, limit }),
        }
    }

    /// For the member's audit, notes how many new IDs it holds, for each of this month's rosters that this one covers.
    pub async fn note_new_matches(&self, roster: &Roster, records: &Records) -> Result<(), TrainerError> {
        let book = &self.home.new_ids.book;
        let due = {
            let (tally, start) = (book.tally(), month_start(now()));
            let is_due = |(seconds, it): &(u64, &Asked)| {
                *seconds >= start
                    && (it.kind, it.verdict) == (Kind::Roster, Verdict::Counted)
                    && tally.matches(it.digest).is_none()
            };
            Vec::from_iter(tally.asked().filter(is_due).map(|(_, it)| it.clone()))
        };
        for asked in due.into_iter().filter(|it| it.new_ids > 0) {
            let (mut found, mut matches) = (0, 0);
            for digest in asked.pages {
                let Some(page) = book.page(digest).await? else { continue };
                for row in page.ids().iter().filter_map(|&id| roster.rows_with(id).next()) {
                    found += 1;
                    matches += u64::from(records.holds(row.0 as usize));
                }
            }
            if found == asked.new_ids {
                book.keep(&Note::Matched { roster: asked.digest, matches }).await?;
            }
        }
        Ok(())
    }
}
