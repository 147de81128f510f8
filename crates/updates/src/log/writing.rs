//! Drives [the protocol](commit::writer) by which one embedder at a time writes the log.
//!
//! Claims and intents share a folder, so one listing checks both. A writer empties an intent once its batch is stored,
//! and leaves the name until its next commit. A store that lacks that name has been restored, and is read anew.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use charter::{Digest, Version};
use commit::{
    claim::Claim,
    writer::{Check, Seat},
};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;

use super::{UpdateLog, Writer};
use crate::{
    batch::Batch,
    intent::Intent,
    pack::{Encoded, Pack, decode, encode},
    reader::Depth,
    shelf::{self, CALLS, FORMER_INTENTS, WRITER},
};

/// How many claims a takeover leaves in the store. A listing is taken to miss fewer new claims than this.
const CLAIMS_KEPT: usize = 4;
/// The first and the largest bound on the random wait before a takeover. The bound doubles with each one that fails.
const FIRST_WAIT: Duration = Duration::from_millis(100);
const LONGEST_WAIT: Duration = Duration::from_secs(3);

/// This process is not the writer, and has put nothing that a reader counts. Call the writer, or take over and try
/// again.
#[derive(Debug, thiserror::Error)]
#[error("another embedder has taken over the log of updates, or the member's store has been put back")]
pub struct Deposed;

/// One process's time as the writer. What was decided from its memory holds only in that time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tenure(Claim);

impl Tenure {
    /// It rises by one with each takeover.
    pub fn round(self) -> u64 {
        self.0.round()
    }
}

/// The intents that commits have finished with.
#[derive(Default)]
pub(super) struct Leftovers {
    pub to_empty: Option<String>,
    pub to_delete: Vec<String>,
}

/// Resigns when it is dropped, so that a commit which fails or is cancelled ends the tenure. One that succeeds forgets
/// it.
struct Resigning<'a>(&'a Mutex<Seat>);

impl Drop for Resigning<'_> {
    fn drop(&mut self) {
        self.0.lock().resign();
    }
}

impl UpdateLog {
    /// This process's tenure, if it is the writer as far as it knows.
    pub fn tenure(&self) -> Option<Tenure> {
        self.seat.lock().tenure().map(Tenure)
    }

    /// The tenure of whoever was the writer when the store was last asked, which may be this process.
    pub fn last_known_tenure(&self) -> Option<Tenure> {
        self.seat.lock().listed().map(Tenure)
    }

    /// Asks the store who writes. Calls that wait for one listing share the next.
    pub async fn find_writer(&self) -> Result<Option<Tenure>> {
        let begun_before = self.finds_begun.load(SeqCst);
        let (last_good, highest) = &mut *self.finding.lock().await;
        if *last_good <= begun_before {
            let number = self.finds_begun.fetch_add(1, SeqCst) + 1;
            *highest = shelf::list_writers(&*self.reader.store, shelf::ONLY_CLAIMS).await?.claims.pop();
            self.seat.lock().hear(*highest);
            *last_good = number;
        }
        Ok(highest.map(Tenure))
    }

    /// Brings the index as far as every erasure that was stored before this call. The writer need only see that it still
    /// is. No clock can tell it that, since a paused virtual machine's stops.
    pub async fn learn_of_erasures(&self) -> Result<()> {
        let tenure = self.tenure().filter(|_| !self.may_be_behind());
        if tenure.is_some() && self.find_writer().await? == tenure && self.tenure() == tenure {
            return Ok(());
        }
        self.follow(Depth::Quick).await
    }

    /// The [address](super::Settings::address) of another embedder that was the writer when the store was last asked.
    pub async fn other_writer(&self) -> Result<Option<String>> {
        let seat = *self.seat.lock();
        let Some(claim) = seat.listed().filter(|_| seat.tenure().is_none()) else { return Ok(None) };
        let mut known = self.writers_address.lock().await;
        if known.0 != claim {
            *known = (claim, shelf::address_in(&*self.reader.store, claim).await?);
        }
        Ok(known.1.clone().filter(|it| *it != self.address))
    }

    /// Makes this process the writer, unless it is. It fails with [`Deposed`] if another has been quicker.
    pub async fn take_over(&self) -> Result<Tenure> {
        self.take_over_if(|_| true).await
    }

    /// Like [`Self::take_over`], but it also fails if `may_end` refuses the present writer's tenure.
    pub async fn take_over_if(&self, may_end: impl Fn(Tenure) -> bool) -> Result<Tenure> {
        match self.tenure() {
            Some(tenure) => Ok(tenure),
            None => self.become_writer(&mut *self.writer.lock().await, may_end).await,
        }
    }

    pub(super) async fn become_writer(
        &self,
        writer: &mut Writer,
        may_end: impl Fn(Tenure) -> bool,
    ) -> Result<Tenure> {
        if let Some(tenure) = self.tenure() {
            return Ok(tenure);
        }
        let store = &*self.reader.store;
        let is_barred = || self.last_known_tenure().is_some_and(|it| !may_end(it));
        // Hundreds of calls may have waited for a takeover that has just lost, and need no listing each to learn that.
        anyhow::ensure!(!is_barred(), Deposed);
        self.find_writer().await?;
        anyhow::ensure!(!is_barred(), Deposed);
        if self.seat.lock().listed().is_none() {
            self.copy_former_intents().await?;
        }
        let bid = self.seat.lock().bid();
        store.put_promptly(&shelf::claim(bid), encode(&self.address)).await?;
        let listing = shelf::list_writers(store, self.reader.start()).await?;
        self.seat.lock().hear(listing.claims.last().copied());
        anyhow::ensure!(listing.claims.last() == Some(&bid), Deposed);
        let intents = self.read_intents(&listing.intents).await?;
        // The log is read after the intents, since an intent that has gone or is empty means that its batch is stored.
        self.follow(Depth::Quick).await?;

        let highest = listing.intents.iter().filter_map(|name| shelf::position_of(name)).max();
        (writer.given, writer.last_intent) = (writer.given.max(highest.unwrap_or(0)), None);
        writer.began_above = writer.given.max(self.index().held().position());
        let void = {
            let index = self.index();
            self.unfinished.lock().replace(intents, &index)
        };
        let outbid = listing.claims.iter().rev().skip(CLAIMS_KEPT).map(|&claim| shelf::claim(claim));
        self.leftovers.lock().to_delete.extend(void.into_iter().chain(outbid));
        self.seat.lock().begin(bid);
        Ok(self.tenure().ok_or(Deposed)?)
    }

    /// Waits a random time before another takeover, or embedders that mend one restore would keep deposing each other.
    /// There is no wait after the first failure, which is how a process finds out that it was deposed long ago.
    pub(super) async fn give_way(&self, attempt: usize) {
        if attempt > 0 {
            let longest = LONGEST_WAIT.min(FIRST_WAIT * (1 << (attempt - 1)));
            let wait = Duration::from_micros(self.clock.random() % longest.as_micros() as u64);
            self.clock.until(self.clock.uptime() + wait).await;
        }
    }

    async fn read_intents(&self, names: &[String]) -> Result<BTreeMap<String, Intent>> {
        let mut intents = BTreeMap::new();
        for names in names.chunks(CALLS) {
            let read = try_join_all(names.iter().map(|name| self.reader.store.get(name))).await?;
            for (name, bytes) in names.iter().zip(read) {
                // A damaged intent cannot say which IDs it had, and must not stop all the others for good.
                let decode =
                    |bytes: Bytes| decode(&bytes).inspect_err(|_| tracing::warn!("{name} is damaged")).ok();
                intents.insert(
                    name.clone(),
                    bytes.filter(|it| !it.is_empty()).and_then(decode).unwrap_or_default(),
                );
            }
        }
        Ok(intents)
    }

    /// Copies release 6.0.0's intents to today's folder. That is done before a store's first claim, and so only once.
    async fn copy_former_intents(&self) -> Result<()> {
        let store = &*self.reader.store;
        let names = store.list(FORMER_INTENTS).await?;
        for name in &names {
            if let Some(bytes) = store.get(name).await? {
                let copy = name.replacen(FORMER_INTENTS, WRITER, 1);
                store.put(&copy, encode(&Intent::of_release_6(&bytes))).await?;
            }
        }
        let room_claims = store.list(cluster::folders::CLAIMS).await?;
        self.leftovers.lock().to_delete.extend(names.into_iter().chain(room_claims));
        Ok(())
    }

    /// Whether the store may have something that the writer's memory lacks.
    pub(super) fn may_be_behind(&self) -> bool {
        let shown = self.shown.lock().clone();
        let index = self.index();
        let mut unfinished = self.unfinished.lock();
        self.leftovers.lock().to_delete.extend(unfinished.spent(&index));
        !(unfinished.is_empty()
            && index.is_whole()
            && index.has_named(&shown)
            && index.examined().covers(index.cursor()))
    }

    /// The room that earlier writers' submissions, other than this one, may still take in a version.
    pub fn room_in_flight(&self, besides: Digest, version: Version) -> usize {
        let index = self.index();
        self.unfinished.lock().room_besides(besides, version, &index)
    }

    /// Commits a batch: puts its intent, checks the claim, and puts the batch. `first` is its lowest new position.
    pub(super) async fn put_as_writer(
        &self,
        writer: &mut Writer,
        Tenure(claim): Tenure,
        (batch, first): (Batch, u64),
        room: BTreeMap<Digest, (Version, usize)>,
    ) -> Result<Arc<Encoded>> {
        let (store, name, head) = (&*self.reader.store, shelf::intent_of(&batch.head), batch.head.clone());
        let resigning = Resigning(&self.seat);
        writer.given = head.position;
        let intent = encode(&Intent { claim, first, ids: Intent::ids_of(&head), room });
        let announce = async {
            store.put_promptly(&name, intent).await?;
            let confirmed = self.confirm(writer, Some(&name)).await;
            if confirmed.is_err() {
                store.discard(&name).await.ok();
            }
            confirmed
        };
        let batchs_name = shelf::loose_name(&head);
        let prepare = async {
            let object = Encoded::of(Pack::of([batch])).await;
            Ok((store.prepare_put(&batchs_name, object.bytes.clone()).await?, object))
        };
        let ((), (put, object)) = futures::try_join!(announce, prepare)?;
        self.unfinished.lock().reach((head.id.stream, head.position));
        self.put(writer, &head, &object, put).await?;
        std::mem::forget(resigning);
        let mut leftovers = self.leftovers.lock();
        leftovers.to_delete.extend(writer.last_intent.replace(name.clone()));
        leftovers.to_empty = Some(name);
        Ok(object)
    }

    /// Fails unless this process still has the highest claim, and the newest intents are its last one and `intent`.
    pub(super) async fn confirm(&self, writer: &Writer, intent: Option<&String>) -> Result<()> {
        let own = Vec::from_iter(writer.last_intent.iter().chain(intent).cloned());
        let last = writer.last_intent.as_ref().and_then(|it| shelf::position_of(it));
        let since = last.unwrap_or(writer.began_above + 1);
        let listing = shelf::list_writers(&*self.reader.store, since).await?;
        let check = Check { highest: listing.claims.last().copied(), is_as_left: listing.intents == own };
        anyhow::ensure!(self.seat.lock().confirm(check), Deposed);
        Ok(())
    }

    /// Clears away the intents of the commits that have ended. No submission need wait for this, and if it fails, the next
    /// takeover does it.
    ///
    /// An intent's put may land again after this has emptied it. That is safe, since a takeover lets go of an intent whose
    /// batch is in the log. The emptying is put only once.
    pub async fn clear_intents(&self) {
        let (store, _turn) = (&*self.reader.store, self.clearing.lock().await);
        let Leftovers { to_empty, to_delete } = std::mem::take(&mut *self.leftovers.lock());
        let empty = join_all(to_empty.iter().map(|name| store.put(name, Bytes::new())));
        let delete = async {
            for names in to_delete.chunks(CALLS) {
                join_all(names.iter().map(|name| store.discard(name))).await;
            }
        };
        futures::join!(empty, delete);
    }

    /// Deletes those of the `listed` intents whose commits have ended. A repeated put may land after its intent was
    /// deleted.
    pub(super) async fn clear_stray_intents(&self, listed: &[String]) {
        let Some(last) = self.writer.try_lock().ok().and_then(|it| it.last_intent.clone()) else { return };
        let is_stray = |name: &&String| {
            **name < last
                && shelf::intended_by(name).is_some_and(|(stream, at)| self.index().holds(stream, at))
        };
        let strays = Vec::from_iter(listed.iter().filter(is_stray).cloned());
        self.leftovers.lock().to_delete.extend(strays);
        self.clear_intents().await;
    }
}
