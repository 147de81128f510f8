//! Drives `commit::overlay`: from the members' changes to the revision that gateways are told of.
//!
//! Every coordinator keeps a [`Replica`] of the wanted versions' overlays, so that a standby can take over in
//! seconds. The leader also has an [`Asker`] for each member, and one loop that writes their replies in entries.

mod asker;
mod erasures;
pub mod handover;
pub mod peaks;
pub mod recall;
pub mod replaced;
mod replica;
mod track;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::{Arc, Weak},
    time::Duration,
};

use bundle::{
    changes::{MAX_ROWS, VerifiedChanges},
    entries::{ReadError, Reader, Shelf, bank_keys},
};
use charter::{Charter, Contents, PublicKey, Secret, Version};
use cluster::{
    Node,
    cache::Cache,
    ledger::Revision,
    quota::{Rate, TokenBucket},
    store::{Store, unless_lost},
    wire,
};
use commit::{
    Outcome, PresentKeys,
    overlay::{Head, Origin, Sequencer, Summary, Wanted},
};
use control::{
    clock,
    ledger::keys::{self, LEADER, LOST_ENTRIES, OVERLAY},
};
use futures::future::select_all;
use tokio::{
    sync::{Mutex, watch},
    time::{Instant, sleep, sleep_until, timeout},
};

use self::{asker::Asker, handover::Handover, replica::Replica};
pub use self::{erasures::Erasures, track::Track};
use super::{
    Hub,
    leader::{BEAT, Leader},
};

/// A lone update is written at once. A steady stream shares entries, since a gateway that starts must check each.
/// This is in milliseconds of [`spacing_ms`].
const ENTRIES: Rate = Rate::per_second(1000).with_burst(12_000);
/// How often the ledger is read for what others have written there.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// How far a leader goes beyond the last revision that it knows of, if the store and the ledger have lost that one.
/// There may be later ones, which it missed as a standby, or which had yet to be declared served.
const LEAP: u64 = 1000;
/// A leader that has waited this long for the bank's store may be the only one that cannot use it.
const STALLED_AFTER: Duration = Duration::from_secs(3);
const TIDY_EVERY: Duration = Duration::from_secs(5);

pub struct Overlay {
    /// It holds the bundles of the wanted versions.
    pub cache: Cache,
    pub erasures: Arc<Erasures>,
    handover: Handover,
    /// The leader holds the lock for as long as it leads.
    replica: Mutex<Replica>,
    stint: parking_lot::Mutex<Weak<Stint>>,
    /// When the leader began to read the head in the store, or to write an entry, for as long as that lasts.
    waiting_since: parking_lot::Mutex<Weak<Instant>>,
}

/// A leader's work on the overlay, until something makes it read the store afresh.
struct Stint {
    leader: Arc<Leader>,
    /// Whoever changes it in a way that matters to others wakes them.
    state: watch::Sender<State>,
}

struct State {
    sequencer: Sequencer<VerifiedChanges>,
    /// The versions that are loaded and up to date, which are the ones that members are asked about.
    tracks: Vec<Arc<Track>>,
    /// No entry is written until the leader knows which revisions others remember.
    may_write: bool,
    /// When the pace allows the next entry.
    next_entry: Instant,
    /// See [`hold_entries`].
    held_until: Instant,
    lagging: BTreeMap<String, String>,
    /// The members whose embedders have all been failing for some time.
    unanswering: BTreeSet<String>,
    /// By member, the versions in which it has last said that it can never catch up, and why.
    barred: BTreeMap<String, Vec<(Version, String)>>,
}

/// Why a stint ends.
#[derive(PartialEq)]
enum Setback {
    /// Another coordinator has written an entry, or a gateway has one that this leader does not know.
    Overtaken,
    /// The store cannot give back an entry that a wanted version needs.
    Lost,
    /// A wanted version has entries that an earlier release wrote.
    Outdated,
}

impl Overlay {
    pub fn new(node: &Node, store: &Store, secret: &Secret) -> std::io::Result<Self> {
        // The runs' cache is emptied as each run ends, and a standby's never is.
        let cache = Cache::open(&node.data_dir.join("versions"), store.clone())?;
        let erasures = Arc::new(Erasures::new(node.charter.clone()));
        Ok(Self {
            cache: cache.clone(),
            replica: Replica::new(cache, node.charter.clone(), peaks::folder(node), erasures.clone()).into(),
            erasures,
            handover: Handover::new(node, store, secret),
            stint: Weak::new().into(),
            waiting_since: Weak::new().into(),
        })
    }

    pub fn lagging(&self) -> BTreeMap<String, String> {
        self.stint().map(|stint| stint.state.borrow().lagging.clone()).unwrap_or_default()
    }

    pub fn is_stalled(&self) -> bool {
        self.waiting_since.lock().upgrade().is_some_and(|since| since.elapsed() > STALLED_AFTER)
    }

    /// Whether updates are waiting for something that another coordinator might be able to reach.
    pub fn is_cut_off(&self) -> bool {
        self.is_stalled() || self.stint().is_some_and(|stint| !stint.state.borrow().unanswering.is_empty())
    }

    /// The wait lasts until the result is dropped.
    fn begin_to_wait(&self) -> Arc<Instant> {
        let mut waiting_since = self.waiting_since.lock();
        let since = waiting_since.upgrade().unwrap_or_else(|| Arc::new(Instant::now()));
        *waiting_since = Arc::downgrade(&since);
        since
    }

    /// The revision that this leader has last found in the ledger, or written there.
    pub fn announced(&self) -> Option<charter::Revision> {
        self.stint().map(|stint| stint.state.borrow().sequencer.announced().revision)
    }

    fn stint(&self) -> Option<Arc<Stint>> {
        self.stint.lock().upgrade()
    }
}

/// See [`Sequencer::allow_switch`]. With no names, it is the coordinator that is not ready.
///
/// A member that the version admits must first have every erasure. Those from its absence have no position in its log,
/// so a row that it took in ignorance of one would be withheld.
pub fn allow_switch(leader: &Leader, version: Version) -> Result<(), Vec<String>> {
    let stint = leader.hub.overlay.stint().ok_or_else(Vec::new)?;
    if let Wanted { active: Some(active), next: Some(Origin { mut members, .. }), .. } =
        Wanted::of(&leader.record(), leader.hub.charter())
    {
        members.retain(|it| active.place(it).is_none() && leader.hub.overlay.erasures.are_lacked_by(it));
        if !members.is_empty() {
            return Err(members);
        }
    }
    stint.consult(|sequencer| sequencer.allow_switch(version, clock::now()))
}

/// No entry is begun for this long, which replaces any earlier hold.
pub fn hold_entries(leader: &Leader, time: Duration) {
    if let Some(stint) = leader.hub.overlay.stint() {
        stint.state.send_modify(|state| state.held_until = Instant::now() + time);
    }
}

/// See [`Sequencer::allows_another_version`].
pub async fn until_another_version_is_allowed(leader: &Leader) {
    let allows = |stint: Arc<Stint>| stint.consult(|sequencer| sequencer.allows_another_version());
    while !leader.hub.overlay.stint().is_some_and(allows) {
        sleep(BEAT / 4).await;
    }
}

/// The summary that the ledger has, once it answers.
pub async fn announced(hub: &Hub) -> Summary {
    announced_head(hub).await.summary
}

pub async fn announced_head(hub: &Hub) -> Head {
    loop {
        match keys::overlay(&hub.ledger).await {
            Ok((head, _)) => return head,
            Err(_) => sleep(BEAT).await,
        }
    }
}

/// Returns once the next version waits for a member that can never catch up in it. A rollback can do without one
/// such member, unless that is the bank.
pub async fn find_a_dead_end(leader: &Leader) -> Outcome {
    let bank = &leader.hub.charter().label_holder;
    loop {
        sleep(LOOK_EVERY).await;
        let Wanted { next, is_rollback, is_switching, .. } =
            Wanted::of(&leader.record(), leader.hub.charter());
        let Some((next, stint)) = next.filter(|_| !is_switching).zip(leader.hub.overlay.stint()) else {
            continue;
        };
        let state = stint.state.borrow();
        let barred = Vec::from_iter(state.barred.iter().filter_map(|(member, versions)| {
            Some((member, &versions.iter().find(|(version, _)| *version == next.version)?.1))
        }));
        let is_needed = |(member, _): &&(&String, _)| !is_rollback || barred.len() > 1 || *member == bank;
        if let Some((member, why)) = barred.iter().find(is_needed) {
            return Outcome::Halted {
                reason: format!("{member} cannot catch up in version {}: {why}", next.version),
            };
        }
    }
}

/// Keeps the replica up to date whenever this coordinator does not lead.
pub async fn follow(hub: &Hub) -> Infallible {
    loop {
        sleep(LOOK_EVERY).await;
        let Ok(((record, _), (head, _))) =
            tokio::try_join!(keys::record(&hub.ledger), keys::overlay(&hub.ledger))
        else {
            continue;
        };
        hub.last_revision.raise_to(head.revision);
        // Do not wait for the lock. The leader holds it, and the head just read would be stale by its release.
        let Ok(mut replica) = hub.overlay.replica.try_lock() else { continue };
        match replica.follow(&record, &head).await {
            Ok(()) => _ = hub.metrics.revision.set(head.revision.0 as i64),
            Err(ReadError::Lost(_)) => keys::report_lost_entries(&hub.ledger).await,
            Err(ReadError::Outdated(_)) => {}
            Err(error) => tracing::warn!(%error, "cannot follow the updates"),
        }
    }
}

pub async fn lead(leader: Arc<Leader>) -> Infallible {
    let hub = &leader.hub;
    let (mut replica, mut is_lost) = (hub.overlay.replica.lock().await, false);
    // Remember the latest head, so that no revision is reused even if the store and the ledger both lose it.
    let mut known = Head::default();
    // With no active version, the next one has a number of its own, and so no answer has named any of its revisions.
    let mut has_recalled = leader.record().serving.active.is_none();
    let mut waiting = None;
    let mut is_outdated = false;
    loop {
        waiting.get_or_insert_with(|| hub.overlay.begin_to_wait());
        let floors = keys::floors(&hub.ledger).await;
        floors.iter().flatten().for_each(|floor| hub.last_revision.raise_to(floor.revision));
        let remembered = hub.last_revision.get();
        let (Ok(floors), Ok((announced, _))) = (floors, keys::overlay(&hub.ledger).await) else {
            sleep(BEAT).await;
            continue;
        };
        known = known.or_later(announced.clone());
        let signers = signers(&leader).await;
        let head = match shelf(hub).later_than(known.clone(), &signers).await {
            Err(ReadError::Lost(revision)) => {
                is_lost = true;
                shelf(hub).past_damage(known.clone(), revision, &signers).await.ok()
            }
            head => head.ok(),
        };
        let Some(mut head) = head else {
            sleep(LOOK_EVERY).await;
            continue;
        };
        // The ledger and the store may both have gone back. The gateways know how far they had come, but may register late.
        if let Some(active) = &leader.record().serving.active {
            if remembered > head.revision {
                (head.revision.0, is_lost) = (remembered.0.saturating_add(LEAP), true);
            }
            for floor in floors {
                if let Some(lifted) = floor.lift(&head, active, &PresentKeys::of(hub.charter())) {
                    (head, is_lost) = (lifted, true);
                }
            }
        }
        if is_lost {
            tracing::error!("the bank's store has lost updates, so the members will be asked for them again");
        }
        if is_lost || is_outdated {
            replica.clear();
        }
        drop(waiting.take());
        let sequencer = Sequencer::new(head, announced, is_lost || is_outdated);
        let state = watch::Sender::new(State {
            sequencer,
            tracks: Vec::new(),
            may_write: has_recalled,
            next_entry: Instant::now(),
            held_until: Instant::now(),
            lagging: BTreeMap::new(),
            unanswering: BTreeSet::new(),
            barred: BTreeMap::new(),
        });
        let stint = Arc::new(Stint { leader: leader.clone(), state });
        *hub.overlay.stint.lock() = Arc::downgrade(&stint);

        let askers = hub.charter().everyone().iter().map(|member| Box::pin(Asker::new(&stint, member).run()));
        let setback = tokio::select! {
            setback = stint.write(&mut replica) => setback,
            (never, ..) = select_all(askers) => match never {},
            never = stint.tidy() => match never {},
            () = stint.recall(&mut has_recalled) => Setback::Overtaken,
            () = stint.find_a_loss() => Setback::Lost,
            () = stint.find_a_higher_floor() => Setback::Overtaken,
        };
        // After a restore of the ledger, two coordinators can hold the same revision. So check the name too.
        if hub
            .ledger
            .get(LEADER)
            .await
            .is_ok_and(|it| it.is_some_and(|it| it.value != hub.node.name.as_bytes()))
        {
            leader.deposed.cancel();
        }
        let State { sequencer, .. } = &*stint.state.borrow();
        (is_lost, known) = (setback == Setback::Lost, sequencer.head().clone());
        is_outdated = setback == Setback::Outdated;
    }
}

/// The newest entry may still be under the bank's former key, if the served version is.
async fn signers(leader: &Leader) -> Vec<PublicKey> {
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

/// An entry costs its readers as much as about a hundred rows. So a trickle gets 5 a second, and a busy feed 20.
fn spacing_ms(rows: usize) -> usize {
    200_usize.saturating_sub(rows).max(50)
}

fn shelf(hub: &Hub) -> Shelf {
    Shelf(hub.store().clone())
}

impl Stint {
    /// Calls on the sequencer, once that knows the latest record. It wakes nobody.
    fn consult<T>(&self, call: impl FnOnce(&mut Sequencer<VerifiedChanges>) -> T) -> T {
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

    async fn write(&self, replica: &mut Replica) -> Setback {
        let (mut news, mut pace, mut looked) = (self.state.subscribe(), TokenBucket::new(ENTRIES), None);
        loop {
            let turn = async {
                if self.follow(replica).await? {
                    self.write_entry(replica, &mut pace).await?;
                }
                self.announce(&mut looked).await
            };
            if let Err(setback) = turn.await {
                return setback;
            }
            let next_entry = self.state.borrow().next_entry;
            sleep_until(next_entry).await;
            timeout(BEAT / 4, news.changed()).await.ok();
        }
    }

    /// Returns whether the replica is at the head, and so fit to examine more changes.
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
                sleep(LOOK_EVERY).await;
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
        Ok(!replica.awaits_peaks())
    }

    async fn write_entry(&self, replica: &mut Replica, pace: &mut TokenBucket) -> Result<(), Setback> {
        let hub = &self.leader.hub;
        if !self.state.borrow().may_write || Instant::now() < self.state.borrow().held_until {
            return Ok(());
        }
        let has_late_peaks = self.find_late_peaks(replica).await;
        let draft = if has_late_peaks { Sequencer::draft_even_if_empty } else { Sequencer::draft };
        let Some(draft) = self.consult(draft) else { return Ok(()) };
        let rows: usize =
            draft.offers.iter().flat_map(|offer| &offer.changes).map(|changes| changes.rows.len()).sum();
        let entry = replica.examine(draft, hub.secret.clone()).await;
        let _waiting = hub.overlay.begin_to_wait();
        loop {
            match shelf(hub).write(&entry).await {
                Ok(true) => break,
                Ok(false) => return Err(Setback::Overtaken),
                Err(error) => tracing::warn!(%error, "cannot write the updates yet"),
            }
            sleep(LOOK_EVERY).await;
        }
        replica.on_written();
        hub.last_revision.raise_to(entry.head.revision);
        hub.metrics.revision.set(entry.head.revision.0 as i64);
        // Only small entries are paced. The members' quotas bound the large ones, which catching up needs.
        let rest = if rows < MAX_ROWS / 4 { pace.charge(spacing_ms(rows)) } else { None };
        self.state.send_modify(|state| {
            state.next_entry = Instant::now() + rest.unwrap_or_default();
            state.sequencer.on_written(entry.head.digest);
        });
        Ok(())
    }

    /// Rows that are being sent again are examined with all that other coordinators have handed over by now.
    async fn find_late_peaks(&self, replica: &mut Replica) -> bool {
        let (hub, record, head) = (&self.leader.hub, self.leader.record(), self.head());
        if let Some(active) = &record.serving.active
            && self.state.borrow().sequencer.has_replies()
            && !head.summary.behind(&Origin::of(active, &hub.charter().label_holder)).is_empty()
        {
            timeout(LOOK_EVERY, hub.overlay.handover.take(active)).await.ok();
        }
        replica.find_late_peaks(&head, hub.overlay.handover.files_taken()).await
    }

    /// Writes the head to the ledger. `looked` holds the time of the last read and the revision of the head's key, or
    /// `None` while a write is in doubt.
    async fn announce(&self, looked: &mut Option<(Instant, Revision)>) -> Result<(), Setback> {
        let ledger = &self.leader.hub.ledger;
        if looked.is_none_or(|(at, _)| at.elapsed() > LOOK_EVERY) {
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
            self.consult(|sequencer| sequencer.on_announced(head));
            *looked = Some((at, revision));
        }
        Ok(())
    }

    /// Returns if others remember a revision beyond the head, and otherwise lets entries be written.
    async fn recall(&self, has_recalled: &mut bool) {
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

    /// The leader never needs an old entry itself. So it reads them all whenever another node has reported a loss,
    /// and returns if the report is true.
    async fn find_a_loss(&self) {
        let hub = &self.leader.hub;
        loop {
            sleep(2 * LOOK_EVERY).await;
            let Ok(Some(_)) = hub.ledger.get(LOST_ENTRIES).await else { continue };
            hub.ledger.delete(LOST_ENTRIES, &[]).await.ok();
            let (head, tracks) = (self.head(), self.state.borrow().tracks.clone());
            // Every receipt cites the newest entry, even under a version that has had no changes.
            match shelf(hub).later_than(Head::default(), &signers(&self.leader).await).await {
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
    async fn find_a_higher_floor(&self) {
        let present = PresentKeys::of(self.leader.hub.charter());
        loop {
            let floors = keys::floors(&self.leader.hub.ledger).await.unwrap_or_default();
            // A gateway that starts may find an entry in the store before its writer has heard that it is there.
            sleep(LOOK_EVERY).await;
            let (record, State { sequencer, .. }) = (self.leader.record(), &*self.state.borrow());
            let Some(active) = record.serving.active.as_ref().filter(|_| !sequencer.is_restarting()) else {
                continue;
            };
            if floors.iter().any(|floor| floor.lift(sequencer.head(), active, &present).is_some()) {
                return;
            }
        }
    }

    async fn tidy(&self) -> Infallible {
        let mut tidied = Head::default();
        loop {
            sleep(TIDY_EVERY).await;
            let head = self.head();
            if head != tidied {
                match shelf(&self.leader.hub).tidy(&head).await {
                    Ok(()) => tidied = head,
                    Err(error) => tracing::warn!(%error, "cannot pack or delete old updates yet"),
                }
            }
        }
    }
}
