//! Writing to the ledger as the leader. The ledger refuses every write of one that has been deposed.

pub mod progress;
pub mod sequencing;

use std::{
    pin::pin,
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use charter::{MemberSet, RunId, Secret, Step};
use cluster::{
    ledger::{Entry, LedgerError, LedgerRevision},
    retry,
    store::{Seat, StoreError},
    wire,
};
use commit::{Moment, Record};
use control::{
    clock,
    ledger::{
        keys::{COPIED, LEADER, PULSE, Pulse, RECORD},
        mirror,
    },
};
use futures::{FutureExt, TryFutureExt};
use tokio::{
    sync::{Mutex, OwnedRwLockWriteGuard, RwLock, watch},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use self::{progress::Progress, sequencing::Sequencing};
use crate::{hub::Hub, timers};

pub struct Leader {
    pub hub: Arc<Hub>,
    pub progress: Progress,
    pub sequencing: Sequencing,
    /// Random. The coins of noisy labels and the nonces of runs derive from it.
    pub coin_key: Secret,
    seat: LedgerRevision,
    /// The record as the ledger has it. That entry fences every write. The lock is held across each write of the record.
    written: Arc<RwLock<(Record, Entry)>>,
    mirrored: watch::Sender<Arc<Record>>,
    /// What this leader last wrote under [`COPIED`].
    copied: Mutex<Option<(RunId, Step)>>,
    /// When the record was last checked against the copy in the bank's store, and found to be up to date.
    compared: Mutex<Moment>,
    /// The ledger's `unbroken_since`, just after it last took a record from this leader.
    pub wrote_over: parking_lot::Mutex<Moment>,
    /// How long the ledger took over the last pulse.
    pub write_time: parking_lot::Mutex<Duration>,
    pub deposed: CancellationToken,
}

impl Leader {
    /// `seat` is the revision at which the ledger came to name this coordinator, and `written` its record.
    pub fn new(hub: Arc<Hub>, seat: LedgerRevision, written: (Record, Entry), coin_key: Secret) -> Self {
        Self {
            progress: Progress::new(hub.charter()),
            sequencing: Sequencing::default(),
            hub,
            coin_key,
            seat,
            written: Arc::new(RwLock::new(written)),
            mirrored: watch::Sender::default(),
            copied: Mutex::default(),
            compared: Mutex::default(),
            wrote_over: parking_lot::Mutex::default(),
            write_time: parking_lot::Mutex::default(),
            deposed: CancellationToken::new(),
        }
    }

    /// The latest record that both the ledger and the bank's store hold. Members hear of no other.
    pub fn record(&self) -> Arc<Record> {
        self.mirrored.borrow().clone()
    }

    /// How the writer of entries asks the ledger whether this coordinator still leads. See [`commit::claim`].
    pub fn seat(&self) -> Seat {
        let (hub, seat) = (self.hub.clone(), self.seat);
        Arc::new(move || {
            let hub = hub.clone();
            let ask = async move {
                let leader = retry::until_ok(timers::BEAT, || hub.ledger.get(LEADER)).await?;
                // After a restore of the ledger, two coordinators can hold the same revision.
                let is_ours = leader.revision == seat && leader.value == hub.node.name.as_bytes();
                is_ours.then(|| hub.ledger.unbroken_since())
            };
            ask.boxed()
        })
    }

    /// Changes the record. It waits out an outage of the ledger or the store, and never returns
    /// to a leader that has been deposed.
    pub async fn update(self: &Arc<Self>, change: impl FnOnce(&mut Record) + Send + 'static) -> Arc<Record> {
        self.update_while(|| true, change).await
    }

    /// Like [`Self::update`], but gives up the change if it is no longer `wanted` when the ledger is tried.
    pub async fn update_while(
        self: &Arc<Self>,
        wanted: impl Fn() -> bool + Send + 'static,
        change: impl FnOnce(&mut Record) + Send + 'static,
    ) -> Arc<Record> {
        let (leader, written) = (self.clone(), self.written.clone().write_owned().await);
        // A task of its own, so that a caller that gives up cannot leave a write in doubt.
        let write = tokio::spawn(async move {
            let write = async {
                let record = leader.write(written, wanted, change).await?;
                Some(leader.mirror(record).await)
            };
            leader.deposed.run_until_cancelled(write).await.flatten()
        });
        match write.await {
            Ok(Some(record)) => record,
            _ => {
                self.deposed.cancel();
                std::future::pending().await
            }
        }
    }

    /// One try at writing another key than the record, if that is still at this revision.
    pub async fn put(
        &self,
        key: &str,
        value: Bytes,
        at: LedgerRevision,
    ) -> Result<Option<LedgerRevision>, LedgerError> {
        self.put_fenced(key, |_| value.clone(), &[(LEADER, self.seat), (key, at)]).await
    }

    /// The next change of the record does not wait for this, so the two can share a sync of the ledger's disk. Only if
    /// that change has overtaken it is it tried again, and then the record stands still.
    async fn put_fenced(
        &self,
        key: &str,
        value: impl Fn(&Record) -> Bytes,
        unchanged: &[(&str, LedgerRevision)],
    ) -> Result<Option<LedgerRevision>, LedgerError> {
        let (first, fence) = {
            let written = self.written.read().await;
            (value(&written.0), written.1.clone())
        };
        if let Some(revision) = self.hub.ledger.put_while(key, first, unchanged, Some(&fence)).await? {
            return Ok(Some(revision));
        }
        let written = self.written.read().await;
        if written.1 == fence {
            return Ok(None);
        }
        self.hub.ledger.put_while(key, value(&written.0), unchanged, Some(&written.1)).await
    }

    /// Waits for the writes of callers that gave up, and returns the record after them.
    pub async fn settled(&self) -> Arc<Record> {
        let sequence = self.written.read().await.0.sequence;
        let mut mirrored = self.mirrored.subscribe();
        let settled = mirrored.wait_for(|record| record.sequence >= sequence).await;
        settled.map_or_else(|_| self.record(), |record| record.clone())
    }

    async fn write(
        &self,
        mut written: OwnedRwLockWriteGuard<(Record, Entry)>,
        wanted: impl Fn() -> bool,
        change: impl FnOnce(&mut Record),
    ) -> Option<Record> {
        let release = Some(cluster::release::number().into());
        let unchanged = Record { sequence: written.0.sequence + 1, release, ..written.0.clone() };
        let mut changed = unchanged.clone();
        change(&mut changed);
        *written = loop {
            // An unwanted change may still land from an earlier try. Rewriting the old record prevents that.
            let record = if wanted() { &changed } else { &unchanged };
            let value = wire::json(record);
            match self
                .hub
                .ledger
                .put_while(RECORD, value.clone(), &[(LEADER, self.seat)], Some(&written.1))
                .await
            {
                Ok(Some(revision)) => break (record.clone(), Entry { key: RECORD.into(), value, revision }),
                Ok(None) => match self.earlier_try([&changed, &unchanged]).await {
                    Ok(landed) => break landed?,
                    Err(_) => sleep(timers::BEAT).await,
                },
                Err(_) => sleep(timers::BEAT).await,
            }
        };
        *self.wrote_over.lock() = self.hub.ledger.unbroken_since();
        // A restored ledger may have given this leader back a seat that it had lost.
        let is_unbroken = self.hub.ledger.unbroken_since() <= *self.compared.lock().await;
        (is_unbroken || self.is_current(&written.0).await).then(|| written.0.clone())
    }

    async fn is_current(&self, record: &Record) -> bool {
        let asked = clock::now();
        let copy = self.with_store(|| mirror::newest(self.hub.store())).await;
        let is_current = !record.is_behind(&copy);
        if is_current {
            *self.compared.lock().await = asked;
        }
        is_current
    }

    /// What got in a write's way may be an earlier try of it, whose reply was lost. But a successor
    /// can write the very same bytes, so they are ours only if we still lead after reading them.
    async fn earlier_try(&self, tried: [&Record; 2]) -> Result<Option<(Record, Entry)>, LedgerError> {
        let Some(found) = self.hub.ledger.get(RECORD).await? else { return Ok(None) };
        let leading = self.hub.ledger.get(LEADER).await?.is_some_and(|leader| leader.revision == self.seat);
        let landed = tried.into_iter().find(|record| leading && found.value == wire::json(record));
        Ok(landed.map(|record| (record.clone(), found)))
    }

    async fn mirror(&self, record: Record) -> Arc<Record> {
        self.with_store(|| mirror::write(self.hub.store(), &record)).await;
        let record = Arc::new(record);
        self.mirrored.send_if_modified(|latest| {
            let newer = record.sequence > latest.sequence;
            if newer {
                *latest = record.clone();
            }
            newer
        });
        record
    }

    /// One try at telling `status` that the last commit is in the bank's store too, so that it may be shown.
    pub async fn show_commit(&self) {
        let mut copied = self.copied.lock().await;
        let newest = self.record().active_run().and_then(|run| Some((run.id, run.commits.last()?.step)));
        if newest > *copied {
            let put = self.put_fenced(COPIED, |_| wire::json(&newest), &[(LEADER, self.seat)]).await;
            if let Ok(Some(_)) = put {
                *copied = newest;
            }
        }
    }

    /// Returns only if the ledger is no older than the bank's store says it must be.
    pub async fn check_ledger(&self) {
        let record = self.written.read().await.0.clone();
        if !self.is_current(&record).await {
            tracing::error!("{}", mirror::STALE_LEDGER);
            self.progress.refuse(mirror::STALE_LEDGER);
            // Repairing the record deposes this leader, and the next one looks again. So must one whose bank
            // has meanwhile put its store back as well.
            while !self.is_current(&record).await {
                sleep(timers::RECORD_COMPARED_EVERY).await;
            }
            self.deposed.cancel();
            std::future::pending::<()>().await;
        }
        self.mirror(record).await;
    }

    /// Returns once the record's sequence number is at least this one, under which some leader has made an entry of updates.
    ///
    /// If that was a successor, the write deposes this leader. Otherwise a restore has taken that record back, and nothing
    /// else need ever bring the number so far again.
    pub async fn reach_sequence(self: &Arc<Self>, sequence: u64) {
        if self.settled().await.sequence < sequence {
            // The higher number would hide a ledger that is behind the store's copy. The next leader says so.
            let copy = self.with_store(|| mirror::newest(self.hub.store())).await;
            if self.settled().await.is_behind(&copy) {
                self.deposed.cancel();
            }
            self.update(move |record| record.sequence = record.sequence.max(sequence.saturating_add(1)))
                .await;
            tracing::warn!("the newest updates were collected under a record that a restore has taken back");
        }
    }

    /// For a small read or write of the bank's store, which is a pause if it takes long.
    pub async fn promptly<T>(&self, call: impl Future<Output = T>) -> T {
        self.within(timers::SLOW, call).await
    }

    pub async fn within<T>(&self, usual: Duration, call: impl Future<Output = T>) -> T {
        let mut call = pin!(call);
        if let Ok(result) = timeout(usual, &mut call).await {
            return result;
        }
        let bank = MemberSet::only(self.hub.charter().bank());
        let _hold = self.progress.hold(bank, "the coordinator's store is taking long to answer");
        call.await
    }

    /// Tries until the bank's store has done it, and shows the run as paused meanwhile.
    pub async fn with_store<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> T {
        let (held, bank) = (std::sync::OnceLock::new(), MemberSet::only(self.hub.charter().bank()));
        let hold = |error: &StoreError| _ = held.get_or_init(|| self.progress.hold(bank, error.to_string()));
        retry::until_ok(timers::BEAT, || self.promptly(attempt()).inspect_err(hold)).await
    }

    fn pulse(&self, record: &Record) -> Pulse {
        let pulse = self.progress.pulse(self.hub.charter(), record, *self.hub.reach.borrow());
        let (vouches, remembered) = (self.hub.vouches(), self.hub.highest_floor.get());
        let is_ailing = self.hub.lacks_served.load(Relaxed) || self.hub.is_disk_hung.load(Relaxed);
        let is_cut_off = is_ailing || self.hub.overlay.is_stalled() || self.sequencing.lacks_a_member();
        let lagging = self.sequencing.lagging();
        let lost_erasures = self.hub.overlay.erasures.lost();
        Pulse { lagging, lost_erasures, is_cut_off, vouches, remembered, ..pulse }
    }

    pub async fn beat(self: Arc<Self>) {
        loop {
            self.show_commit().await;
            let began = OnceLock::new();
            let pulse = |record: &Record| {
                let pulse = self.pulse(record);
                self.hub.metrics.show(record, &pulse);
                if began.set(clock::now()).is_ok() {
                    self.hub.metrics.count_pause(record, &pulse, timers::BEAT);
                }
                wire::json(&pulse)
            };
            let put = self.put_fenced(PULSE, pulse, &[(LEADER, self.seat)]).await;
            match put {
                Ok(Some(_)) => {
                    *self.write_time.lock() =
                        began.get().map_or(Duration::ZERO, |&it| clock::now().since(it));
                    self.hub.node.note_contact();
                }
                Ok(None) => self.deposed.cancel(),
                Err(_) => {}
            }
            sleep(timers::BEAT).await;
        }
    }
}
