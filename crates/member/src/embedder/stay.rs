//! Drives this embedder's [`OwnStay`], and keeps the copy in its member's store.

use anyhow::{Result, ensure};
use charter::{LogCursor, Version};
use cluster::{StaysReader, StoredStays, clock, store::StoreError, wire};
use commit::{
    Moment,
    presence::{OwnStay, Stay, Stays, tag_of},
};
use tokio::time::{Instant, sleep, timeout};

use super::Home;
use crate::{enlist::Enlistment, timers};

pub struct StayState {
    pub own: OwnStay,
    tag: u64,
    /// The copy in the member's store, and when the reading began that found it.
    stored: (Stays, Instant),
}

impl StayState {
    pub fn begin(address: &str, stored: Stays) -> Result<Self> {
        let random =
            getrandom::u64().map_err(|error| anyhow::anyhow!("cannot get random numbers: {error}"))?;
        let stay = Stay { unix_ms: clock::unix_ms(), tag: tag_of(address), random };
        Ok(Self {
            own: OwnStay::begin(stay, stored.clone()),
            tag: stay.tag,
            stored: (stored, Instant::now()),
        })
    }

    fn is_stored(&self) -> bool {
        self.own.may_acknowledge(&self.stored.0)
    }
}

impl Home {
    /// Keeps the bank and the member's store told of this embedder until it stops, and then takes its leave of both.
    pub async fn keep_stay(&self, enlistment: Enlistment) {
        let began = Instant::now();
        let on_enlisted = |reply: wire::EnlistReply| {
            let is_listed = {
                let mut stay = self.stay.lock();
                stay.own.copy.merge(&wire::stays(&reply.stays_json).unwrap_or_default());
                stay.own.on_listing(&reply.listed, Moment(began.elapsed()));
                reply.listed.contains(&stay.tag)
            };
            if is_listed {
                self.gateways().note_listed();
            }
        };
        let follow = async {
            let mut reader = StaysReader::default();
            loop {
                if let Err(error) = self.follow_stays(&mut reader).await {
                    tracing::debug!("cannot follow this member's other embedders: {error}");
                }
                sleep(timers::READ_STAYS_EVERY).await;
            }
        };
        let enlist = enlistment.keep(|| wire::json(&self.stays()), on_enlisted);
        self.node.stopping.run_until_cancelled(async { tokio::join!(enlist, follow) }).await;

        self.closed.cancelled().await;
        let cursor = self.short_cursor();
        self.stay.lock().own.leave(&cursor);
        let tell_the_store = async {
            if self.has_the_members_store().await? {
                self.read_stays(&mut StaysReader::default()).await?.merge(&self.stays()).await?;
            }
            Ok::<_, StoreError>(())
        };
        let tell_the_bank = enlistment.leave(wire::json(&self.stays()));
        _ = tokio::join!(tell_the_bank, timeout(timers::LEAVE_TIMEOUT, tell_the_store));
    }

    /// The bank may lose its copies, so nothing is acknowledged until the peers can learn of this stay from the store.
    pub fn has_stay_in_store(&self) -> bool {
        self.renew_stay_if_doubtful();
        let stay = self.stay.lock();
        stay.stored.1.elapsed() < timers::FOLLOWED_WITHIN && stay.is_stored()
    }

    pub async fn put_stay_in_store(&self) -> Result<()> {
        if !self.has_stay_in_store() {
            let mut reader = StaysReader::default();
            self.store_stays(self.read_stays(&mut reader).await?, &mut reader).await?;
        }
        ensure!(self.stay.lock().is_stored(), "this embedder has yet to record itself in its store");
        Ok(())
    }

    async fn follow_stays(&self, reader: &mut StaysReader) -> Result<(), StoreError> {
        let was_stored = self.stay.lock().is_stored();
        let stored = self.read_stays(reader).await?;
        let cursor = (self.follows_log() && self.lack.lasted().is_none()).then(|| self.short_cursor());
        let has_just_gone = {
            let mut stay = self.stay.lock();
            // Once it is stopping, the address may be another's.
            if let Some(cursor) = cursor.filter(|_| !self.node.stopping.is_cancelled()) {
                stay.own.end_the_dead(&cursor);
            }
            was_stored && !stay.is_stored()
        };
        // A stay that has only just gone is left for one turn, since the store may be in the middle of a restore.
        if !has_just_gone && (stored.stays == self.stays() || self.has_the_members_store().await?) {
            self.store_stays(stored, reader).await?;
        }
        Ok(())
    }

    async fn read_stays(&self, reader: &mut StaysReader) -> Result<StoredStays<'_>, StoreError> {
        let began = Instant::now();
        let stored = reader.read(&self.store, self.node.identity.name()).await?;
        let mut stay = self.stay.lock();
        stay.own.copy.merge(&stored.stays);
        stay.stored = (stored.stays.clone(), began);
        Ok(stored)
    }

    /// One that is isolated takes no submissions, so a new stay would only keep the gateways waiting for its word.
    fn renew_stay_if_doubtful(&self) {
        let mut stay = self.stay.lock();
        let mut gateways = self.gateways();
        let goes_on = gateways.was_listed_lately()
            && !(self.node.stopping.is_cancelled() && self.closed.is_cancelled());
        if goes_on && (std::mem::take(&mut gateways.has_returned) || stay.own.has_ended()) {
            stay.own.renew();
        }
    }

    async fn store_stays(&self, stored: StoredStays<'_>, reader: &mut StaysReader) -> Result<(), StoreError> {
        self.renew_stay_if_doubtful();
        let merged = reader.merge(stored, &self.stays()).await?;
        self.stay.lock().stored.0 = merged;
        Ok(())
    }

    /// A store that lacks the served version may be a folder whose mount has failed.
    async fn has_the_members_store(&self) -> Result<bool, StoreError> {
        let (is_listed, served) = {
            let gateways = self.gateways();
            (gateways.was_listed_lately(), gateways.latest_version())
        };
        Ok(if served == Version(0) { is_listed } else { !self.store_lacks_version().await? })
    }

    fn stays(&self) -> Stays {
        self.stay.lock().own.copy.clone()
    }

    fn short_cursor(&self) -> LogCursor {
        let index = self.log.index();
        index.shorten(index.cursor())
    }
}
