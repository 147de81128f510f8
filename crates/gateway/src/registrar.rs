//! Keeps the decision log's streams known in three places, each of which mends the others: the ledger, the store's
//! index and [vouchers](Vouchers), and this gateway's disk.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    path::PathBuf,
    time::{Instant, SystemTime},
};

use anyhow::{Result, ensure};
use charter::Digest;
use chrono::{DateTime, Utc};
use cluster::{
    Node,
    ledger::{Ledger, LedgerRevision},
    store::{Store, StoreConfig, StoreError},
    wire,
};
use control::ledger::{
    keys::{self, ReadError},
    streams::{self, Entered},
};
use decisions::{Day, Stream, Vouchers, index};
use tokio::time::timeout;

use crate::limits;

const KEPT_STREAMS: &str = "decision-streams.json";

pub struct Registrar {
    store: Store,
    vouchers: Vouchers,
    /// Where this gateway keeps its copies of the days' lists, and of `counted`.
    kept: PathBuf,
    /// Every stream that it has found to be the log's, and how many of them are on its disk.
    counted: BTreeSet<Stream>,
    on_disk: usize,
    lists: BTreeMap<Digest, BTreeSet<Stream>>,
    last_survey: Option<Instant>,
}

pub enum Round {
    Done,
    /// The log has yet to be adopted. While no version is served, the store may be about to be restored.
    AwaitsAVersion,
}

impl Registrar {
    pub fn new(node: &Node, store: Store) -> Self {
        let (counted, on_disk, lists, last_survey) = Default::default();
        let vouchers = Vouchers::new(store.clone(), node.identity.clone());
        Self { store, vouchers, kept: node.data_dir.join("kept"), counted, on_disk, lists, last_survey }
    }

    /// The store is told of our `own` streams even if the ledger is away. It also gains those that it missed in an outage.
    pub async fn round(&mut self, ledger: &Ledger, own: BTreeSet<Stream>) -> Result<Round> {
        let entered = streams::trim(ledger).await;
        let in_ledger = parsed(entered.iter().flat_map(|it| it.latest.iter().chain(&it.leaving)));
        let mut present = index::add(&self.store, &(&in_ledger | &own)).await?;
        let vouched = self.vouchers.streams(None).await?;
        self.recall().await;
        self.counted.extend(own.iter().chain(&in_ledger).chain(&vouched).cloned());

        let is_adopted = self.on_disk > 0
            || self.vouchers.show_an_adoption().await?
            || streams::is_adopted(ledger).await?;
        if is_adopted {
            present.extend(self.survey().await?);
        } else if serves_a_version(ledger).await? {
            present.extend(self.vouchers.survey(None).await?.into_keys());
            self.counted.extend(present.iter().cloned());
        } else {
            return Ok(Round::AwaitsAVersion);
        }
        let present = &present & &self.counted;
        let told = async { self.tell_ledger(ledger, entered?, &(&in_ledger | &own), &present).await }.await;
        // The first voucher ends an adoption, so the ledger must have all of it by then.
        if is_adopted || told.is_ok() {
            self.remember().await;
            self.vouchers.vouch_for(&(&self.counted - &vouched)).await?;
        }
        told.map(|()| Round::Done)
    }

    /// Finds the streams that only a mirror has delivered, or that the nodes have sent again after a restore.
    async fn survey(&mut self) -> Result<BTreeSet<Stream>> {
        let mut found = BTreeSet::new();
        if self.last_survey.is_some_and(|at| at.elapsed() < limits::SURVEY_EVERY) {
            return Ok(found);
        }
        let today = DateTime::<Utc>::from(SystemTime::now()).date_naive();
        for day in iter::successors(Some(today), Day::pred_opt).take(limits::SURVEYED_DAYS) {
            for (stream, closings) in self.vouchers.survey(Some(day)).await? {
                if self.counted.contains(&stream) || self.vouchers.is_endorsed(&stream, &closings).await? {
                    found.insert(stream);
                }
            }
        }
        self.counted.extend(found.iter().cloned());
        index::add(&self.store, &found).await?;
        self.last_survey = Some(Instant::now());
        Ok(found)
    }

    /// Puts in their days' lists the streams that are leaving the ledger, and those `present` that it has forgotten.
    async fn tell_ledger(
        &mut self,
        ledger: &Ledger,
        Entered { leaving, .. }: Entered,
        announced: &BTreeSet<Stream>,
        present: &BTreeSet<Stream>,
    ) -> Result<()> {
        let lists = streams::lists(ledger).await?;
        // A day whose list cannot be read holds up no other.
        let mut outcome = self.reconcile_lists(&Vec::from_iter(lists.values().map(|it| it.0))).await;
        let mut forgotten = present - announced;
        for (&day, &(list, _)) in &lists {
            outcome = outcome.and(self.read_list(day, list, present).await);
            self.lists.get(&list).into_iter().flatten().for_each(|stream| _ = forgotten.remove(stream));
        }
        if !forgotten.is_empty() {
            // Another gateway may only just have begun it, as all do at midnight.
            forgotten = &forgotten - &parsed(streams::trim(ledger).await?.latest.iter());
        }
        let mut days = BTreeMap::from_iter(index::days(&forgotten).into_iter().map(|day| (day, Vec::new())));
        for name in leaving {
            match name.parse() {
                Ok(Stream { day, .. }) => days.entry(day).or_default().push(name),
                Err(_) => streams::remove(ledger, &name).await?,
            }
        }
        for (day, leaving) in days {
            outcome = outcome.and(self.list(ledger, day, present, &leaving).await);
        }
        outcome?;
        Ok(streams::mark_adopted(ledger).await?)
    }

    async fn read_list(&mut self, day: Day, list: Digest, present: &BTreeSet<Stream>) -> Result<()> {
        if !self.lists.contains_key(&list)
            && let Some(listed) = index::read_list(&self.store, present, day, list).await?
        {
            self.counted.extend(listed.iter().cloned());
            self.lists.insert(list, listed);
        }
        Ok(())
    }

    /// Has the ledger vouch for a list with this day's `streams`, and then takes those that are `leaving` out of it.
    async fn list(
        &self,
        ledger: &Ledger,
        day: Day,
        streams: &BTreeSet<Stream>,
        leaving: &[String],
    ) -> Result<()> {
        let entry = streams::lists(ledger).await?.remove(&day);
        let (earlier, at) = entry.map_or((None, LedgerRevision::ABSENT), |(list, at)| (Some(list), at));
        // A list that the store has lost must be back before more streams are added to it.
        self.reconcile_lists(earlier.as_slice()).await?;
        let list = index::extend_list(&self.store, day, earlier, streams).await?;
        ensure!(
            Some(list) == earlier || streams::enter_list(ledger, day, list, at).await?,
            "another gateway is listing the streams of {day}"
        );
        self.reconcile_lists(&[list]).await?;
        for name in leaving {
            streams::remove(ledger, name).await?;
        }
        Ok(())
    }

    async fn reconcile_lists(&self, lists: &[Digest]) -> Result<()> {
        if lists.is_empty() {
            return Ok(());
        }
        match self.disk().await {
            Ok(disk) => index::reconcile_lists(&self.store, &disk, lists).await?,
            Err(error) => tracing::warn!(%error, "cannot keep copies of the days' lists of streams"),
        }
        Ok(())
    }

    async fn recall(&mut self) {
        if self.on_disk == 0 {
            let read = async { self.disk().await?.get_json::<BTreeSet<Stream>>(KEPT_STREAMS).await };
            let kept = if_the_disk_works(read).await.flatten().unwrap_or_default();
            self.on_disk = kept.len();
            self.counted.extend(kept);
        }
    }

    async fn remember(&mut self) {
        let write = async { self.disk().await?.put(KEPT_STREAMS, wire::json(&self.counted)).await };
        if self.on_disk < self.counted.len() && if_the_disk_works(write).await.is_some() {
            self.on_disk = self.counted.len();
        }
    }

    async fn disk(&self) -> Result<Store, StoreError> {
        let kept = StoreConfig::folder(&self.kept);
        cluster::blocking(move || Store::open(&kept)).await
    }
}

/// A gateway answers without its disk, so its streams must be announced without it.
async fn if_the_disk_works<T>(work: impl Future<Output = Result<T, StoreError>>) -> Option<T> {
    let done = async { anyhow::Ok(timeout(limits::KEPT_STREAMS_TIMEOUT, work).await??) }.await;
    done.inspect_err(|error| tracing::warn!("cannot keep the log's streams on this disk: {error:#}")).ok()
}

async fn serves_a_version(ledger: &Ledger) -> Result<bool> {
    match keys::record(ledger).await {
        Err(ReadError::OtherRelease(_)) => Ok(false),
        read => Ok(read?.0.serving.version().is_some()),
    }
}

fn parsed<'a>(names: impl Iterator<Item = &'a String>) -> BTreeSet<Stream> {
    names.filter_map(|name| name.parse().ok()).collect()
}
