//! The viewer's reads and writes of the ledger. They go on side by side: during a switch every request waits for a read
//! of the record, and must not also wait for the ledger's disk.

use std::{
    convert::Infallible,
    pin::pin,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use cluster::{
    Node,
    ledger::{Changes, LedgerError, LedgerRevision, RETRY},
    retry::{self, Failures},
    store::StoreError,
    wire,
};
use commit::{
    Record,
    overlay::Head,
    rollout::{RENEWAL, StoredCopy},
    view::{GatewayStatus, Need, Read},
};
use control::{
    clock,
    ledger::{keys, mirror},
};
use futures::{StreamExt, future::select_ok, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Views, loading::Loads};
use crate::limits;

/// A restart takes a new key, since the old process may only be paused.
pub fn new_key(node: &Node) -> anyhow::Result<String> {
    let incarnation = getrandom::u64().map_err(|error| anyhow::anyhow!("no randomness: {error}"))?;
    Ok(format!("{}{}/{incarnation:016x}", keys::GATEWAYS, node.name))
}

impl Views {
    pub(super) async fn follow_the_ledger(self: &Arc<Self>) -> Infallible {
        tokio::join!(
            self.keep_reading(),
            self.keep_registering(),
            self.follow_updates(),
            self.follow_the_leader(),
            self.end_dead_leases()
        )
        .0
    }

    /// Gives the lease up, so that no roll-out and no update waits for it to run out.
    pub async fn leave(&self) {
        self.tell(|viewer, _| viewer.leave());
        let key = self.key.lock().await;
        let delete = || async {
            self.ledger.put(&self.departure_key(), <_>::default(), &[]).await?;
            self.ledger.delete(&key, &[]).await
        };
        if let Err(error) = retry::within(limits::LEDGER_AWAITED_FOR, RETRY, delete).await {
            tracing::warn!("leaving without telling the ledger, so updates may wait for one lease: {error}");
        }
    }

    fn departure_key(&self) -> String {
        format!("{}{}", keys::DEPARTURES, self.node.name)
    }

    /// Otherwise nobody might read the entry again, and the receipts that cite it would fail for the version's life.
    pub async fn report_lost_entries(&self) {
        keys::report_lost_entries(&self.ledger).await;
    }

    async fn keep_reading(self: &Arc<Self>) -> Infallible {
        let mut changes = self.ledger.changes(&[keys::RECORD]);
        let mut loads = Loads::new();
        let mut logged = None;
        loop {
            let read = self.read(&mut loads).await;
            let trouble = match &read {
                Ok(()) => self.what_the_ledger_lacks(),
                Err(error) => Some(format!("cannot renew the lease: {error:#}")),
            };
            if let Some(trouble) = trouble.as_ref().filter(|_| trouble != logged) {
                tracing::warn!("{trouble}");
            }
            logged = trouble;
            if read.is_ok() && !self.read_through_a_switch(&mut changes, &mut loads).await {
                continue;
            }
            tokio::select! {
                () = changes.wait_or_retry(read.is_ok(), 2 * RENEWAL) => {}
                () = self.read_wanted.notified(), if read.is_ok() => {}
            }
        }
    }

    /// While the lease is yielded, a read begins as soon as one is wanted, so no request waits for an earlier one to end.
    /// Returns false if a read needs more than the ledger's word, which [`Self::read`] can fetch.
    async fn read_through_a_switch(self: &Arc<Self>, changes: &mut Changes, loads: &mut Loads) -> bool {
        let (mut reads, mut due) = (FuturesUnordered::new(), Instant::now());
        while self.viewer.lock().lease().is_yielded() {
            let wanted = async {
                sleep_until(due).await;
                tokio::select! {
                    () = changes.wait(2 * RENEWAL) => {}
                    () = self.read_wanted.notified() => {}
                }
            };
            tokio::select! {
                () = wanted, if reads.len() < limits::MAX_SWITCH_READS => {
                    let read = self.viewer.lock().begin_read(clock::now());
                    reads.push(async move { (read, self.record_and_head().await) });
                    due = Instant::now() + limits::SWITCH_READ_SPACING;
                }
                Some((mut read, found)) = reads.next() => {
                    let Ok((record, head)) = found else { return false };
                    read.head = Some(head);
                    if self.take_in(&read, &record).is_err() {
                        return false;
                    }
                    self.start_loads(loads);
                }
            }
        }
        true
    }

    async fn record_and_head(&self) -> anyhow::Result<(Record, Head)> {
        let began = clock::now();
        let (record, head) = keys::record_and_head(&self.ledger).await?;
        if self.announced.borrow().revision < head.revision {
            self.tell(|viewer, now| viewer.on_head(&head, began, now));
        }
        Ok((record, head))
    }

    fn take_in(&self, read: &Read, record: &Record) -> Result<(), Need> {
        self.tell(|viewer, now| {
            viewer.on_record(read, record, self.ledger.unbroken_since(), now).map(|()| self.show(viewer, now))
        })
        .inspect(|()| self.note_versions_to_keep(record))
    }

    fn what_the_ledger_lacks(&self) -> Option<String> {
        const SEE: &str = "see \"An old ledger\" in docs/recovery.md";
        let viewer = self.viewer.lock();
        let disputing = self.node.charter.names(viewer.presence().ahead_of_ledger(clock::now())).join(", ");
        if !disputing.is_empty() {
            return Some(format!("the ledger is behind the memory of {disputing}; if this lasts, {SEE}"));
        }
        viewer.is_below_floor().then(|| format!("the ledger has forgotten a version that was served; {SEE}"))
    }

    /// Reads the record, and whatever the viewer needs in order to believe it.
    async fn read(self: &Arc<Self>, loads: &mut Loads) -> anyhow::Result<()> {
        let mut read = self.viewer.lock().begin_read(clock::now());
        let (mut record, _) = keys::record(&self.ledger).await?;
        while let Err(need) = self.take_in(&read, &record) {
            match need {
                Need::Head => read.head = Some(self.read_head().await?),
                Need::StoredHead => {
                    let (asked, head) = (clock::now(), read.head.clone().unwrap_or_default());
                    read.stored_head = Some((self.or_stored_head(head, loads).await?, asked));
                }
                Need::Copy | Need::NewKey => {
                    match need {
                        Need::Copy => read.copy = Some(self.copy_of_record().await?),
                        _ => self.take_a_new_key().await?,
                    }
                    read = self.viewer.lock().read_again(read, clock::now());
                    (record, _) = keys::record(&self.ledger).await?;
                }
                Need::Belief(commit::rollout::Disbelief::BehindCopy) => anyhow::bail!(mirror::STALE_LEDGER),
                Need::Belief(disbelief) => return Err(disbelief.into()),
            }
        }
        self.start_loads(loads);
        Ok(())
    }

    async fn take_a_new_key(&self) -> anyhow::Result<()> {
        let mut key = self.key.lock().await;
        let old = std::mem::replace(&mut *key, new_key(&self.node)?);
        self.tell(|viewer, _| {
            self.key_tag.store(cluster::dismissals::tag(&key), SeqCst);
            viewer.on_new_key();
        });
        self.ledger.delete(&old, &[]).await.ok();
        Ok(())
    }

    async fn copy_of_record(&self) -> Result<StoredCopy, StoreError> {
        let (asked, mut copy) = (clock::now(), pin!(mirror::newest(&self.store)));
        let record = match timeout(limits::SLOW_STORE_WARNING, &mut copy).await {
            Ok(record) => record,
            Err(_) => {
                tracing::warn!("not serving until the bank's store gives its copy of the ledger's record");
                copy.await
            }
        };
        Ok(StoredCopy { record: record?, asked })
    }

    async fn keep_registering(self: &Arc<Self>) -> Infallible {
        let mut outlooks = self.outlook.subscribe();
        let mut statuses = self.status.subscribe();
        let mut began = None;
        let mut failures = Failures::default();
        loop {
            outlooks.wait_for(|it| it.read > began).await.ok();
            began = Some(clock::now());
            match failures.note(self.register().await, "cannot write to the ledger") {
                Some(status) => _ = timeout(RENEWAL, statuses.wait_for(|it| *it != status)).await,
                None => sleep(RETRY).await,
            }
            self.read_wanted.notify_one();
        }
    }

    /// The write is a task of its own, so that [`Self::leave`] does not abandon it.
    async fn register(self: &Arc<Self>) -> anyhow::Result<GatewayStatus> {
        let (views, key) = (self.clone(), self.key.clone().lock_owned().await);
        let (status, began) = self.tell(|viewer, now| (viewer.status(now), now));
        let sent = GatewayStatus {
            registration: status.registration.sent_at(began),
            lock: self.folder_lock.as_ref().map(|it| it.name),
            ..status.clone()
        };
        let put = tokio::spawn(async move {
            let put = views.put_unless_departed(&key, &sent).await;
            put.map(|()| views.tell(|viewer, now| viewer.on_registered(began, now)))
        });
        put.await??;
        Ok(status)
    }

    /// A write that was repeated or given up may land after the gateway has left, and must then fail.
    async fn put_unless_departed(&self, key: &str, status: &GatewayStatus) -> Result<(), LedgerError> {
        while self.put_anywhere(key, status).await?.is_none() {
            let departure = self.ledger.get(&self.departure_key()).await?;
            *self.last_departure.lock() = departure.map_or(LedgerRevision::ABSENT, |it| it.revision);
        }
        Ok(())
    }

    /// Writes the registration, and repeats that at another server if this one freezes. Waiting would mean a dismissal.
    async fn put_anywhere(
        &self,
        key: &str,
        status: &GatewayStatus,
    ) -> Result<Option<LedgerRevision>, LedgerError> {
        let departure_key = self.departure_key();
        let fence = [(&departure_key[..], *self.last_departure.lock())];
        let put = || Box::pin(self.ledger.put(key, wire::json(status), &fence));
        let (server, mut first) = (self.ledger.server(), put());
        loop {
            if let Ok(put) = timeout(RENEWAL, &mut first).await {
                return put;
            }
            if self.ledger.server() != server {
                return select_ok([first, put()]).await.map(|(put, _)| put);
            }
        }
    }

    /// Follows the head of updates, and what is declared served. The reads of the record report any failing ledger.
    async fn follow_updates(&self) -> Infallible {
        let mut changes = self.ledger.changes(&[keys::OVERLAY, keys::SERVED]);
        loop {
            let read = async {
                let head = self.read_head().await?;
                if self.viewer.lock().floors().awaits_a_declaration(&head) {
                    let (keys::Served { head, declaration }, _) = keys::served(&self.ledger).await?;
                    self.tell(|viewer, now| viewer.on_served(&head, declaration, now));
                }
                anyhow::Ok(())
            };
            changes.wait_or_retry(read.await.is_ok(), limits::LEDGER_REREAD).await;
        }
    }

    pub(super) async fn read_head(&self) -> anyhow::Result<Head> {
        let began = clock::now();
        let (head, _) = keys::overlay(&self.ledger).await?;
        self.tell(|viewer, now| viewer.on_head(&head, began, now));
        Ok(head)
    }

    /// Follows what the coordinators remember, and the leader's pulse while requests are refused for want of a new one.
    async fn follow_the_leader(&self) -> Infallible {
        let mut changes = self.ledger.changes(&[keys::REMEMBERED]);
        let mut outlooks = self.outlook.subscribe();
        loop {
            let read = self.read_pulse().await;
            sleep(limits::PULSE_POLL).await;
            tokio::select! {
                () = changes.wait_or_retry(read.is_ok(), limits::LEDGER_REREAD) => {}
                _ = outlooks.wait_for(|it| it.read.is_some() && it.awaits_the_leader) => {}
            }
        }
    }

    async fn read_pulse(&self) -> Result<(), LedgerError> {
        let began = clock::now();
        let (pulse, word) =
            tokio::try_join!(self.ledger.get(keys::PULSE), self.ledger.get(keys::REMEMBERED))?;
        let leaders = pulse.as_ref().and_then(|it| wire::document::<keys::Pulse>(&it.value).ok());
        let anyones = word.and_then(|it| wire::document(&it.value).ok());
        let remembered = leaders.map(|it| it.remembered).max(anyones).unwrap_or_default();
        let pulse = pulse.map(|it| it.revision.0);
        self.tell(|viewer, now| viewer.on_pulse(pulse, remembered, began, self.ledger.unbroken_since(), now));
        Ok(())
    }
}
