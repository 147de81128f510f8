//! How many more customers the bank may add to the served version, or remove from it.
//!
//! A version takes the bank's rows in order, so a submission that it has no room for would hold up every later one.
//! The intake therefore refuses it. Additions and withdrawals may use only three quarters of the room, which keeps the rest
//! for erasures.
//!
//! Another embedder may be taking a submission at the same moment. That reserve absorbs a small one. A large one first
//! [claims](super::room_claims) its room.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use anyhow::{Result, ensure};
use bundle::entries::Shelf;
use charter::{Digest, LogCursor, SignedVersion, Version};
use cluster::on_own_thread;
use tokio::sync::Mutex;
use updates::{Index, Made, Submission, Tally, version_table::VersionTable};

use super::room_claims::{RoomClaim, RoomClaims};
use crate::embedder::{Home, changes::MAX_ROSTER_CHANGES};

const MAX_WITH_ADDITIONS: usize = MAX_ROSTER_CHANGES / 4 * 3;
/// The most room that one embedder holds without a claim.
const MAX_UNCLAIMED: usize = 1 << 16;

#[derive(Debug, thiserror::Error)]
#[error(
    "the served version has room for {room} more of these additions or removals, and this submission has {needed}; \
     nothing of it was taken. Bring the bank's table up to date with its customers, run `refresh`, and send it again"
)]
pub struct NoRoom {
    room: usize,
    needed: usize,
}

#[derive(Default)]
pub struct Headroom {
    /// With the manifest of its version.
    tally: Arc<Mutex<(Digest, Tally)>>,
    reading: Mutex<Option<Arc<Reading>>>,
    /// The room that is held for submissions on their way to the log.
    reserved: Arc<AtomicUsize>,
    pub claims: Arc<RoomClaims>,
}

/// Holds room until it is dropped.
pub struct Reservation {
    all: Arc<AtomicUsize>,
    own: usize,
    claim: Option<RoomClaim>,
}

/// What a version had made of the log, by the bank's store.
struct Reading {
    manifest: Digest,
    made: Made,
    /// How many rows the index had then, and how many it had [taken in](Index::taken_in).
    rows: usize,
    taken_in: usize,
}

impl Headroom {
    /// It fails with [`NoRoom`], or because the changes so far cannot be counted.
    pub async fn reserve(
        &self,
        home: &Arc<Home>,
        id: Digest,
        submission: &Submission,
    ) -> Result<Reservation> {
        let Some(version) = home.served_version().filter(|_| home.is_bank) else {
            return Ok(Reservation::new(&self.reserved, 0));
        };
        // Nothing need be counted while there would be ample room even if every row in the log were a change.
        let rough = Reservation::new(&self.reserved, submission.rows());
        let reading = self.reading(home, &version).await?;
        let most = reading.made.changes + reading.rows + home.log.index().taken_in() - reading.taken_in;
        if self.reserved.load(SeqCst) <= MAX_UNCLAIMED && most <= MAX_WITH_ADDITIONS / 2 {
            return Ok(rough);
        }
        drop(rough);
        let (home, submission) = (home.clone(), submission.clone());
        let (tally, reserved, claims) = (self.tally.clone(), self.reserved.clone(), self.claims.clone());
        on_own_thread(async move {
            let (_, table) = home.versions.with_table(&version).await?;
            let (manifest, tally) = &mut *tally.lock().await;
            if *manifest != version.manifest {
                (*manifest, *tally) = (version.manifest, Tally::default());
            }
            // Room that is held is read before the log, so a submission that lands meanwhile is counted at least once.
            let mut held = reserved.load(SeqCst);
            catch_up(tally, &home, &table).await?;
            let erases = submission.erases();
            let is_a_change = |index: &Index, it| tally.is_a_change(&table, index.register(), it).then_some(());
            let needed = home.with_index(submission.effects(), is_a_change).count();
            let mut reservation = Reservation::new(&reserved, needed);
            if !erases && needed > 0 && held + needed > MAX_UNCLAIMED {
                let (claim, by_others) = claims.claim(&home, version.version, needed, id).await?;
                (reservation.claim, held) = (Some(claim), held + by_others);
                catch_up(tally, &home, &table).await?;
            }
            let changes = tally.changes(&reading.made);
            let room = if erases { MAX_ROSTER_CHANGES } else { MAX_WITH_ADDITIONS }.saturating_sub(changes);
            ensure!(needed <= room, NoRoom { room, needed });
            ensure!(
                needed <= room.saturating_sub(held),
                "other submissions hold the served version's room for new customers; send this again, and if that \
                 does not help, run `refresh`"
            );
            Ok(reservation)
        })
        .await
    }

    /// It may be behind by no more rows than the reserve absorbs.
    async fn reading(&self, home: &Home, version: &SignedVersion) -> Result<Arc<Reading>> {
        let mut last = self.reading.lock().await;
        // Before the store, since a row leaves the index only once its change has been made.
        let (rows, taken_in) = {
            let index = home.log.index();
            (index.len(), index.taken_in())
        };
        last.take_if(|it| it.manifest != version.manifest || taken_in - it.taken_in > MAX_UNCLAIMED);
        if let Some(reading) = &*last {
            return Ok(reading.clone());
        }
        let made = made_in(home, version.version).await?;
        Ok(last.insert(Reading { manifest: version.manifest, made, rows, taken_in }.into()).clone())
    }
}

impl Reservation {
    fn new(all: &Arc<AtomicUsize>, own: usize) -> Self {
        all.fetch_add(own, SeqCst);
        Self { all: all.clone(), own, claim: None }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.all.fetch_sub(self.own, SeqCst);
    }
}

async fn catch_up(tally: &mut Tally, home: &Home, table: &VersionTable) -> Result<()> {
    home.log.look().await?;
    while tally.count_next(&home.log.index(), table) {}
    Ok(())
}

/// By the newest entry in the bank's store.
async fn made_in(home: &Home, version: Version) -> Result<Made> {
    let summary = Shelf(home.store.clone()).newest().await?.summary;
    let changes = summary.cursors.get(&version).into_iter().flatten().map(|it| it.roster_changes).max();
    let floor = summary.floor(home.node.identity.name());
    let through = floor.iter().fold(LogCursor::EMPTY, |all, it| all.union(&home.log.index().expand(it)));
    Ok(Made { changes: changes.unwrap_or(0) as usize, through })
}
