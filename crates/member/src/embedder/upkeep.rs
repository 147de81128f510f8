//! What an embedder does about its log in the background: following it, and compacting it.

use std::{collections::HashSet, sync::Arc, time::Duration};

use anyhow::Result;
use charter::{Contents, Cursor, CustomerKey, Digest, RunId, Version};
use cluster::{folders, store::Store, wire};
use tokio::time::{Instant, sleep, timeout};
use updates::{
    Entry,
    ages::Stopwatch,
    compact::{self, Needs},
};

use super::{Home, gateways::stored_floor};
use crate::signed;

/// How often the store is asked for another embedder's appends, and how many such calls pass between thorough ones.
const POLL_EVERY: Duration = Duration::from_millis(200);
const POLLS_PER_CATCH_UP: u32 = 10;
const TEND_EVERY: Duration = Duration::from_secs(2);
/// An append that stands still for this long is finished by whichever embedder sees it.
const ABANDONED_AFTER: Duration = Duration::from_secs(5);
/// Loose segments are packed once there are this many, since a starting embedder reads them one at a time.
const LOOSE_SEGMENTS: usize = 256;
/// The log is swept after each new version or erasure, whenever a roll-out waits for that, and otherwise this often.
const SWEEP_EVERY: Duration = Duration::from_hours(24);
/// After a sweep, the next waits this many times as long as it took.
const SWEEP_REST: u32 = 20;
/// The kind of [`folders::sealed`] object that [`returned_under`] reads.
const RETURNED: &str = "returned";

impl Home {
    pub async fn follow_log(self: Arc<Self>) {
        let (mut failing, mut reported) = (false, None);
        for turn in (0..POLLS_PER_CATCH_UP).cycle() {
            sleep(POLL_EVERY).await;
            let is_first_word =
                self.served_version().is_some() && self.log.hear(self.gateways().highest_position);
            let followed = match turn {
                _ if is_first_word => self.catch_up().await,
                0 if self.log.is_moving() => self.log.inspect().await,
                _ if self.log.is_moving() => Ok(()),
                // A poll would miss a restore that came while this embedder was out of touch.
                1.. if !failing && self.unseen_ms() == 0 && !self.can_mark_recovery() => self.poll().await,
                _ => self.catch_up().await,
            };
            if let Err(error) = followed.as_ref().map(|()| failing = false)
                && !std::mem::replace(&mut failing, true)
            {
                tracing::warn!("cannot follow the log of updates: {error:#}");
            }
            let open = self.log.customers().await.losses.open;
            self.gateways().lost_through = open.map_or(0, |loss| loss.last);
            if std::mem::replace(&mut reported, open) != open
                && let Some(loss) = open
            {
                tracing::error!("{}: {loss}", self.node.identity.name());
            }
            self.metrics.position.set(self.log.head() as i64);
        }
    }

    /// Sees to it that a submission which got no answer is either applied soon, or never.
    pub async fn finish_appends(self: Arc<Self>) {
        let (mut failing, mut seen) = (false, Vec::new());
        loop {
            let served = self.served_version().map(|_| self.gateways().highest_position);
            if let Err(error) = self.log.finish_abandoned(&mut seen, served).await.map(|()| failing = false)
                && !std::mem::replace(&mut failing, true)
            {
                tracing::warn!("cannot finish the appends that were left half done: {error:#}");
            }
            sleep(ABANDONED_AFTER).await;
        }
    }

    /// Copies to the journal whatever the log gains. An embedder whose disk fails goes on serving, but takes nothing.
    pub async fn keep_journal(self: Arc<Self>) {
        let (mut failing, mut expired) = (false, None::<Instant>);
        loop {
            let head = self.log.head();
            let mut kept = self.log.copy_through(head).await;
            if expired.is_none_or(|when| when.elapsed() > TEND_EVERY) {
                (kept, expired) = (self.log.expire_journal().await.and(kept), Some(Instant::now()));
            }
            if let Err(error) = kept.map(|()| failing = false) {
                if !std::mem::replace(&mut failing, true) {
                    tracing::warn!("cannot copy the log of updates to the journal: {error:#}");
                }
                sleep(TEND_EVERY).await;
            }
            timeout(TEND_EVERY, self.log.wait_beyond(head)).await.ok();
        }
    }

    /// Loads versions before the coordinator asks about them, since a large roster takes many seconds to fetch.
    /// An embedder that takes no updates, and has seen none, needs no roster.
    pub async fn load_ahead(self: Arc<Self>, takes_updates: bool) {
        loop {
            sleep(TEND_EVERY).await;
            let (has_updates, next) = (self.log.head() > 0, self.gateways().next_version.take());
            let served = self.served_version().filter(|_| takes_updates || has_updates);
            for version in served.into_iter().chain(next.filter(|_| has_updates)) {
                self.versions.with_roster(&version).await.ok();
            }
        }
    }

    /// For how long another embedder's appends may have gone unseen, if this one is not keeping up with the store.
    pub fn unseen_ms(&self) -> u64 {
        let unseen = self.log.unfollowed_for();
        if unseen > 5 * POLL_EVERY { unseen.as_millis() as u64 } else { 0 }
    }

    /// The mark takes a position, so it waits until a gateway has said which positions have been given out.
    fn can_mark_recovery(&self) -> bool {
        self.served_version().is_some()
            && !self.log.is_word_old()
            && !self.lack.is_seen()
            && self.log.has_unmarked_recovery()
    }

    async fn poll(&self) -> Result<()> {
        if self.lack.is_seen() {
            self.store_lacks_version().await?;
        }
        self.log.poll().await
    }

    /// Reads the log to its end, then marks as lost any further positions that the bank has seen.
    async fn catch_up(&self) -> Result<()> {
        let served = self.gateways().highest_position;
        self.log.catch_up().await?;
        self.log.inspect().await?;
        self.store_lacks_version().await?;
        if self.can_mark_recovery() {
            let served = self.gateways().highest_position;
            self.log.append(&[], served).await?;
        }
        // A loss that is marked already needs a repair, and every append skips by itself, the repair's too. So the
        // bank can make the store take only one object for each repair.
        if served > self.log.head() && self.log.customers().await.losses.open.is_none() {
            self.log.skip_to(served).await?;
        }
        Ok(())
    }

    /// Only the embedder that the coordinator is asking compacts the log, since only it knows the roster changes.
    pub async fn tend_log(self: Arc<Self>) {
        let (mut swept, mut rested, mut indexed) = (None, Instant::now(), Instant::now());
        let mut stopwatch = Stopwatch::default();
        loop {
            sleep(TEND_EVERY).await;
            let began = Instant::now();
            let tend = async {
                // A roll-out waits only so long, so its sweep is due at once, however recent the last one is.
                let is_wanted = self.told.lock().await.wants_sweep();
                if (is_wanted || began >= rested)
                    && let Some(version) = self.sweep(swept.filter(|_| !is_wanted), &mut stopwatch).await?
                {
                    swept = Some((version, began));
                    self.log.reread().await?;
                    (rested, indexed) = (Instant::now() + began.elapsed() * SWEEP_REST, began);
                } else if began - indexed > SWEEP_EVERY {
                    indexed = began;
                    self.log.reread().await?;
                } else if self.log.head() > 0 && self.told.lock().await.active().is_some() {
                    compact::pack(self.log.store(), LOOSE_SEGMENTS).await?;
                }
                anyhow::Ok(())
            };
            if let Err(error) = tend.await {
                tracing::warn!("cannot compact the log of updates yet: {error:#}");
                rested = Instant::now() + began.elapsed().max(TEND_EVERY) * SWEEP_REST;
            }
        }
    }

    /// Sweeps the log if that is due, and returns under which version.
    async fn sweep(
        &self,
        last: Option<(Version, Instant)>,
        stopwatch: &mut Stopwatch,
    ) -> Result<Option<Version>> {
        let Some(signed) = self.served_version().filter(|_| self.log.head() > 0) else { return Ok(None) };
        let (sealed, roster) = self.versions.with_roster(&signed).await?;
        let (mut told, customers) = (self.told.lock().await, self.log.customers().await);
        told.erased.retain(|key, after| customers.row(key).is_some_and(|row| row <= after.position));
        drop(customers);
        let Some(active) = told.active().filter(|it| it.is_settled && it.signed == signed) else {
            return Ok(None);
        };
        let (version, served, changes) = (active.version, active.since.position, &active.roster_changes);
        let is_due = last.is_none_or(|(under, when)| under != version || when.elapsed() > SWEEP_EVERY);
        let mut erased = told.erased.clone();
        erased.retain(|_, after| after.position <= served);
        if !is_due && erased.is_empty() {
            return Ok(None);
        }
        let added: HashSet<_> = changes.additions(0..changes.len()).map(|addition| addition.key).collect();
        let heard: Vec<_> = erased.keys().copied().collect();
        // Another version may have erased a customer whom this one still scores.
        erased.retain(|key, _| changes.row(&roster, key, changes.len()).is_none());
        // A restore or a repair can bring back rows that an earlier sweep had dropped.
        erased.extend(changes.customers().filter(|&(_, after)| after.position > 0 && !self.is_bank));
        // One who stands erased may yet return, and must then find a row that has come since.
        let customers = self.log.customers().await;
        let changed = changes.customers().map(|(key, _)| key);
        let displaced = changed.filter(|key| added.contains(key) || customers.row(key).is_some());
        let displaced = Vec::from_iter(displaced.filter(|key| roster.row_of_key(key).is_some()));
        drop((told, customers));

        // A store that is empty, or an old copy, cannot say which versions are kept, or what they need.
        let (store, kept) = (self.log.store(), self.kept_versions().await?);
        if !kept.iter().any(|(contents, _)| *contents == sealed.contents) {
            return Ok(None);
        }
        note_returned(store, sealed.contents.run, displaced.iter()).await?;
        let (mut rosters, mut returned, mut contained) = (Vec::new(), HashSet::new(), served);
        for (contents, start) in &kept {
            match returned_under(store, contents.run).await? {
                Some(customers) => returned.extend(customers),
                // No sweep has seen this version served, so it may need any row.
                None => contained = 0,
            }
            contained = contained.min(*start);
            rosters.push(self.versions.roster_of(contents).await?);
        }
        // A trainer may be signing an older table. Each writes before it looks, so at least one sees the other.
        compact::will_drop_through(store, contained).await?;
        let contained = self.kept_versions().await?.iter().map(|&(_, start)| start).fold(contained, u64::min);
        let is_stranger =
            |key: &CustomerKey| !added.contains(key) && rosters.iter().all(|it| it.row_of_key(key).is_none());
        let overdue = stopwatch.lap(store, is_stranger).await?;
        let is_needless = move |key: &CustomerKey, entry: &Entry| {
            let is_in_every_table = || rosters.iter().all(|roster| roster.row_of_key(key).is_some());
            erased.get(key).is_some_and(|&after| entry.is_ended_by(after))
                || (entry.position <= contained && is_in_every_table() && !returned.contains(key))
                || overdue.has(key, entry.position)
        };
        // A restored ledger names an old version, although later ones have been served on these rows.
        // A floor is only the bank's word, so it cannot put them under a number that would never expire.
        let remembered = self.gateways().remembered().version;
        let remembered = stored_floor(store).await?.version.max(remembered);
        let newest = signed::highest(store).await?.min(remembered).max(version);
        let needs = Needs { version: newest, served, contained, is_needless: Box::new(is_needless) };
        match self.is_bank {
            true => compact::sweep_at_bank(store, needs).await?,
            false => compact::sweep(store, needs).await?,
        }
        self.versions.clear_disk();
        let mut told = self.told.lock().await;
        heard.iter().for_each(|key| _ = told.erased.remove(key));
        Ok(Some(version))
    }

    /// The versions that the bank still keeps, each with the position that this member's table contains.
    pub async fn kept_versions(&self) -> Result<Vec<(Contents, u64)>> {
        let (store, mut kept) = (self.log.store(), Vec::new());
        for manifest in signed::manifests(store).await? {
            let contents = manifest.contents;
            // A version's charter goes when the bank no longer keeps the version.
            if !store.list(&folders::sealed(contents.run, "charter")).await?.is_empty()
                && let Some(member) = contents.place(self.node.identity.name())
            {
                let start = Cursor::at_start(&contents, member).position;
                kept.push((contents, start));
            }
        }
        Ok(kept)
    }
}

/// The customers on a version's roster whom it has erased, and has added again or may yet. It answers for them from the
/// log, whatever its table holds, and will again after a rollback. `None` if no sweep has noted them.
async fn returned_under(store: &Store, run: RunId) -> Result<Option<HashSet<CustomerKey>>> {
    let noted: Option<Vec<Digest>> = store.get_json(&folders::sealed(run, RETURNED)).await?;
    Ok(noted.map(|keys| keys.into_iter().map(|key| CustomerKey(key.0)).collect()))
}

/// Adds to those, and forgets none, since a version whose updates are being collected anew has yet to add them.
async fn note_returned(store: &Store, run: RunId, now: impl Iterator<Item = &CustomerKey>) -> Result<()> {
    let before = returned_under(store, run).await?;
    let mut all = before.clone().unwrap_or_default();
    all.extend(now);
    if before.is_none_or(|before| before.len() < all.len()) {
        let keys = Vec::from_iter(all.into_iter().map(|key| Digest(key.0)));
        store.put(&folders::sealed(run, RETURNED), wire::json(&keys)).await?;
    }
    Ok(())
}
