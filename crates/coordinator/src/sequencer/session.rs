//! Writing the members' replies in entries, and announcing those.

use std::{convert::Infallible, sync::Arc};

use bundle::{
    changes::{MAX_ROWS, VerifiedChanges},
    entries::{ReadError, Reader, Shelf, Stored, bank_keys},
};
use charter::{Charter, Contents, PublicKey, Revision};
use cluster::{
    ledger::LedgerRevision,
    quota::{Rate, TokenBucket},
    retry,
    store::{HeldClaim, Seat, unless_lost},
    wire,
};
use commit::{
    PresentKeys,
    overlay::{Head, Judging, Origin, Sequencer, Wanted},
};
use control::{
    clock,
    ledger::keys::{self, LOST_ENTRIES, OVERLAY},
    recent_entries::Sender,
};
use futures::{FutureExt, TryFutureExt};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::recall;
use crate::{
    hub::Hub,
    leader::{Leader, sequencing::State},
    overlay::Replica,
    timers,
};

/// Paces entries, in the milliseconds of [`spacing_ms`]. A lone update is written at once, and a steady stream shares
/// entries, since a gateway that starts must check each.
const ENTRIES: Rate = Rate::per_second(1000).with_burst(12_000);

/// A leader's work on the overlay, until something makes it read the store afresh.
pub struct Session<'a> {
    pub leader: &'a Leader,
    /// Whoever changes the state in a way that matters to other tasks must wake them.
    pub state: Arc<watch::Sender<State>>,
}

/// What a session keeps from one entry to the next.
struct Writing {
    pace: TokenBucket,
    seat: Seat,
    claim: Option<HeldClaim>,
    /// On a bucket a claim takes about a second, so it is made before any row waits for it.
    claiming: Option<AbortOnDropHandle<Option<HeldClaim>>>,
    recent: Sender,
}

impl Writing {
    fn begin(leader: &Leader, next: Revision) -> Self {
        let (hub, seat) = (&leader.hub, leader.seat());
        let (shelf, is_bucket) = (shelf(hub), hub.store().is_bucket());
        let claim = async move { shelf.claim(&seat, next).await.ok()? };
        Self {
            pace: TokenBucket::new(ENTRIES),
            seat: leader.seat(),
            claim: None,
            claiming: is_bucket.then(|| AbortOnDropHandle::new(tokio::spawn(claim))),
            recent: Sender::start(hub.node.clone(), hub.directory.clone()),
        }
    }

    /// Returns once the entry has its revision for good. It waits out an outage of the store.
    async fn store(&mut self, shelf: &Shelf, entry: &Stored) -> Result<(), Setback> {
        self.recent.send(entry);
        if let Some(claiming) = self.claiming.take() {
            self.claim = claiming.await.ok().flatten();
        }
        let write = || {
            shelf
                .write_as_leader(&self.seat, self.claim, entry)
                .inspect_err(|error| tracing::warn!(%error, "cannot write the updates yet"))
        };
        self.claim = Some(retry::until_ok(timers::ENTRY_RETRY, write).await.ok_or(Setback::Overtaken)?);
        Ok(())
    }
}

/// Why a session ends.
#[derive(PartialEq)]
pub enum Setback {
    /// Another coordinator has written an entry, or a gateway has one that this leader does not know.
    Overtaken,
    /// The store cannot give back an entry that a wanted version needs.
    Lost,
    /// A wanted version has entries that an earlier release wrote.
    Outdated,
}

/// The bank's keys that may have signed an entry. A former key counts if the served version is under it.
pub async fn signers(leader: &Leader) -> Vec<PublicKey> {
    let (record, present) = (leader.record(), leader.hub.charter());
    let mut former = None;
    if let Some(served) = record.serving.active.as_ref().filter(|it| !it.has_members_of(present)) {
        let Contents { run, charter, .. } = served.manifest.contents;
        let load = async || unless_lost(leader.hub.store().load(&bundle::folder(run), charter).await);
        let text = leader.with_store(load).await;
        former = text.and_then(|text| Charter::from_toml(&String::from_utf8_lossy(&text)).ok());
    }
    bank_keys(former.as_ref().unwrap_or(present), present)
}

/// The time from an entry to the next. One costs its readers about a hundred rows, so a trickle gets 5 a second.
fn spacing_ms(rows: usize) -> usize {
    200_usize.saturating_sub(rows).max(50)
}

pub fn shelf(hub: &Hub) -> Shelf {
    Shelf(hub.store().clone())
}

impl<'a> Session<'a> {
    /// The leader's present session, if any.
    pub fn of(leader: &'a Leader) -> Option<Self> {
        Some(Self { leader, state: leader.sequencing.state()? })
    }

    /// Calls on the sequencer, once that knows the latest record. It wakes nobody.
    pub fn consult<T>(&self, call: impl FnOnce(&mut Sequencer<VerifiedChanges>) -> T) -> T {
        let mut result = None;
        self.state.send_if_modified(|State { sequencer, .. }| {
            sequencer.on_record(Wanted::of(&self.leader.record(), self.leader.hub.charter()));
            result = Some(call(sequencer));
            false
        });
        result.expect("the closure has run")
    }

    fn head(&self) -> Head {
        self.state.borrow().sequencer.head().clone()
    }

    pub async fn write(&self, replica: &mut Replica) -> Setback {
        let (mut news, mut looked) = (self.state.subscribe(), None);
        let mut writing = Writing::begin(self.leader, self.state.borrow().sequencer.next_revision());
        loop {
            let turn = async {
                self.take_handed_facts().await;
                let is_at_the_head = self.follow(replica).await?;
                let _turn = self.leader.sequencing.turn.lock().await;
                if is_at_the_head {
                    self.write_entry(replica, &mut writing).await?;
                }
                // A slow ledger must not also delay the loading of a new version.
                let announced = CancellationToken::new();
                let announce = self.announce(&mut looked).inspect(|_| announced.cancel());
                let follow = async {
                    while timeout(timers::BEAT / 4, announced.cancelled()).await.is_err() {
                        self.follow(replica).await?;
                    }
                    Ok(())
                };
                let (announced, followed) = tokio::join!(announce, follow);
                announced.and(followed)
            };
            if let Err(setback) = turn.await {
                return setback;
            }
            let next_entry = self.state.borrow().next_entry;
            sleep_until(next_entry).await;
            timeout(timers::BEAT / 4, news.changed()).await.ok();
        }
    }

    /// Brings the replica up to the head. Returns whether it got there, and so is fit to judge more changes.
    async fn follow(&self, replica: &mut Replica) -> Result<bool, Setback> {
        if self.state.borrow().sequencer.is_restarting() {
            return Ok(true);
        }
        match replica.follow(&self.leader.record(), &self.head()).await {
            Ok(()) => {}
            Err(ReadError::Lost(_)) => return Err(Setback::Lost),
            Err(error @ ReadError::Outdated(_)) => {
                tracing::info!("{error}, so the members will be asked for them again");
                return Err(Setback::Outdated);
            }
            Err(error) => {
                tracing::warn!(%error, "cannot read the updates");
                sleep(timers::ENTRY_RETRY).await;
                return Ok(false);
            }
        }
        let tracks = replica.tracks();
        // The askers' questions depend on the record too, which `consult` takes in.
        self.consult(|_| ());
        self.state.send_if_modified(|state| {
            let is_same = state.tracks.iter().map(Arc::as_ptr).eq(tracks.iter().map(Arc::as_ptr));
            state.tracks = tracks;
            !is_same
        });
        Ok(true)
    }

    async fn write_entry(&self, replica: &mut Replica, writing: &mut Writing) -> Result<(), Setback> {
        let hub = &self.leader.hub;
        // Another coordinator's disk may know of revisions that the store has lost, and none may be used again.
        if hub.overlay.facts.last_revision() > self.head().revision
            && self.leader.record().serving.active.is_some()
        {
            hub.last_revision.raise_to(hub.overlay.facts.last_revision());
            return Err(Setback::Overtaken);
        }
        let judging = self.find_work(replica).await;
        if !self.state.borrow().may_write {
            return Ok(());
        }
        let has_work = !judging.due.is_empty();
        let draft = self.consult(|sequencer| {
            let lacks_the_next =
                sequencer.next_version().is_some_and(|it| !judging.deferred.contains_key(&it));
            sequencer.draft_for(&Judging { lacks_the_next, ..judging }, clock::now())
        });
        let Some(draft) = draft else {
            return Ok(());
        };
        // The members whose changes it has taken may be asked for more.
        self.state.send_modify(|_| ());
        let (rows, began): (usize, _) = (draft.offers.iter().map(|offer| offer.rows).sum(), Instant::now());
        let (entry, facts) = replica.examine(draft, has_work, hub.secret.clone()).await;
        let _waiting = hub.overlay.begin_to_wait();
        let judged_in = began.elapsed();
        writing.store(&shelf(hub), &entry).await?;
        tracing::debug!(revision = entry.head.revision.0, rows, ?judged_in, stored_in = ?began.elapsed() - judged_in, "entry");
        replica.on_written(&entry, facts).await;
        hub.last_revision.raise_to(entry.head.revision);
        hub.metrics.revision.set(entry.head.revision.0 as i64);
        // Only small entries are paced. The members' quotas bound the large ones, which catching up needs.
        let rest = if rows < MAX_ROWS / 4 { writing.pace.charge(spacing_ms(rows)) } else { None };
        self.state.send_modify(|state| {
            state.next_entry = Instant::now() + rest.unwrap_or_default();
            state.next_question = Instant::now() + rest.unwrap_or_default().saturating_sub(timers::ASK_AHEAD);
            state.sequencer.on_written(entry.head.digest);
        });
        // An entry that only claims the sequence is not judged, and may call for alerts that no switch may miss.
        self.follow(replica).await?;
        self.find_work(replica).await;
        Ok(())
    }

    /// What the loaded versions' alerts call for, whatever the members send.
    async fn find_work(&self, replica: &Replica) -> Judging {
        let head = self.head();
        let work = replica.find_work(&head).await;
        self.state.send_if_modified(|State { judged, .. }| {
            let since = |version| judged.get(version).copied().unwrap_or(head.revision);
            *judged = work
                .iter()
                .filter(|it| !it.1.is_due)
                .map(|(version, _)| (*version, since(version)))
                .collect();
            false
        });
        let mut judging = Judging::default();
        for (version, work) in work {
            let is_due = work.is_due || !head.summary.unjudged_in(version).is_empty();
            judging.due.extend(is_due.then_some(version));
            judging.deferred.insert(version, work.deferred);
        }
        judging
    }

    /// While rows are being sent again, takes in the facts that other coordinators have put back, to judge them with.
    async fn take_handed_facts(&self) {
        let (hub, record) = (&self.leader.hub, self.leader.record());
        if let Some(active) = &record.serving.active
            && self.state.borrow().sequencer.has_replies()
            && !self.head().summary.behind(&Origin::of(active, &hub.charter().label_holder)).is_empty()
        {
            timeout(timers::HANDOVER_TIMEOUT, hub.overlay.facts.take_handed()).await.ok();
        }
    }

    /// Writes the head to the ledger. `looked` holds the time of the last read and the revision of the head's key, or
    /// `None` while a write is in doubt.
    async fn announce(&self, looked: &mut Option<(Instant, LedgerRevision)>) -> Result<(), Setback> {
        let ledger = &self.leader.hub.ledger;
        if looked.is_none_or(|(at, _)| at.elapsed() > timers::LEDGER_REREAD) {
            let Ok((announced, revision)) = keys::overlay(ledger).await else { return Ok(()) };
            if announced.revision > self.head().revision {
                return Err(Setback::Overtaken);
            }
            self.consult(|sequencer| sequencer.on_announced(announced));
            *looked = Some((Instant::now(), revision));
        }
        if let Some(head) = self.consult(|sequencer| sequencer.announcement(clock::now()))
            && let Some((at, revision)) = looked.take()
            && let Ok(Some(revision)) = self.leader.put(OVERLAY, wire::json(&head), revision).await
        {
            tracing::debug!(revision = head.revision.0, "announced");
            self.consult(|sequencer| sequencer.on_announced(head));
            *looked = Some((at, revision));
        }
        Ok(())
    }

    /// Returns if others remember a revision beyond the head. Otherwise it lets entries be written, and never returns.
    pub async fn recall(&self, has_recalled: &mut bool) {
        if !*has_recalled {
            let remembered = recall::highest_revision(&self.leader.hub).await;
            self.leader.hub.last_revision.raise_to(remembered);
            *has_recalled = true;
            if remembered > self.head().revision {
                return;
            }
            self.state.send_modify(|state| state.may_write = true);
        }
        std::future::pending().await
    }

    /// Reads all the entries whenever another node reports that some are lost, and returns if that is true. The leader
    /// never needs an old entry itself, and so would not notice.
    pub async fn find_a_loss(&self) {
        let hub = &self.leader.hub;
        loop {
            sleep(2 * timers::LEDGER_REREAD).await;
            let Ok(Some(_)) = hub.ledger.get(LOST_ENTRIES).await else { continue };
            hub.ledger.delete(LOST_ENTRIES, &[]).await.ok();
            let (head, tracks) = (self.head(), self.state.borrow().tracks.clone());
            // Every receipt cites the newest entry, even under a version that has had no changes.
            match shelf(hub).later_than(Head::default(), &signers(self.leader).await).await {
                Ok(stored) if stored.revision < head.revision => return,
                Err(ReadError::Lost(_)) => return,
                _ => {}
            }
            for track in tracks {
                let mut reader = Reader::new(hub.store(), track.base.clone());
                loop {
                    match reader.next(&head).await {
                        Ok(Some(_)) => {}
                        Err(ReadError::Lost(_)) => return,
                        Ok(None) | Err(_) => break,
                    }
                }
            }
        }
    }

    /// Returns once a gateway has registered a floor that the head does not lead on from.
    pub async fn find_a_higher_floor(&self) {
        let present = PresentKeys::of(self.leader.hub.charter());
        loop {
            let floors = keys::floors(&self.leader.hub.ledger).await.unwrap_or_default();
            // A gateway that starts may find an entry in the store before its writer has heard that it is there.
            sleep(timers::LEDGER_REREAD).await;
            let (record, State { sequencer, .. }) = (self.leader.record(), &*self.state.borrow());
            let Some(active) = record.serving.active.as_ref().filter(|_| !sequencer.is_restarting()) else {
                continue;
            };
            if floors.iter().any(|floor| floor.lift(sequencer.head(), active, &present).is_some()) {
                return;
            }
        }
    }

    pub async fn tidy(&self) -> Infallible {
        let (hub, mut tidied) = (&self.leader.hub, (Head::default(), Revision(0)));
        loop {
            sleep(timers::TIDY_EVERY).await;
            let (head, record) = (self.head(), self.leader.record());
            let Ok(facts_from) = hub.overlay.facts.needed_from(&record.serving).await else { continue };
            if (&head, facts_from) != (&tidied.0, tidied.1) {
                match shelf(hub).tidy_keeping(&head, facts_from).await {
                    Ok(()) => tidied = (head, facts_from),
                    Err(error) => tracing::warn!(%error, "cannot pack or delete old updates yet"),
                }
            }
        }
    }
}
