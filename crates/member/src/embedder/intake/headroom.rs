//! How many more customers the bank may add to the served version, or remove from it.
//!
//! A version takes the bank's rows in order, so a submission that it has no room for would hold up every later one.
//! The intake therefore refuses it. Additions and withdrawals may use only three quarters of the room, which keeps the rest
//! for erasures.
//!
//! The writer counts the room in its memory. An earlier writer's submission may still be on its way to the store. The
//! last quarter absorbs a small one, and a large one has noted its room in [its intent](commit::writer).

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use anyhow::{Result, ensure};
use bundle::entries::Shelf;
use charter::{Digest, LogCursor, SignedVersion, Version};
use cluster::on_own_thread;
use tokio::sync::Mutex;
use updates::{Index, Made, Submission, Tally};

use crate::embedder::{Home, changes::MAX_ROSTER_CHANGES};

const MAX_WITH_ADDITIONS: usize = MAX_ROSTER_CHANGES / 4 * 3;
/// Up to this many rows may be on their way to the log before each submission's changes are counted exactly.
const MAX_UNCOUNTED: usize = 1 << 16;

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
    /// The count of roster changes, and the digest of the manifest of the version that it is for.
    tally: Arc<Mutex<(Digest, Tally)>>,
    reading: Mutex<Option<Arc<Reading>>>,
    /// The room that is held for submissions on their way to the log.
    reserved: Arc<AtomicUsize>,
}

/// Holds room until it is dropped.
pub struct Reservation {
    all: Arc<AtomicUsize>,
    own: usize,
    /// The version in which it was counted, if it was.
    counted_in: Option<Version>,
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
    /// Reserves room for a submission. It fails with [`NoRoom`], or because the changes so far cannot be counted.
    pub async fn reserve(&self, home: &Arc<Home>, submission: &Submission) -> Result<Reservation> {
        let Some(version) = home.served_version().filter(|_| home.is_bank) else {
            return Ok(Reservation::new(&self.reserved, 0));
        };
        // Nothing need be counted while there would be ample room even if every row in the log were a change.
        let rough = Reservation::new(&self.reserved, submission.rows());
        let reading = self.reading(home, &version, usize::MAX).await?;
        let most = reading.made.changes + reading.rows + home.log.index().taken_in() - reading.taken_in;
        let in_flight = home.log.room_in_flight(submission.id(), version.version);
        if self.reserved.load(SeqCst) <= MAX_UNCOUNTED && most + in_flight <= MAX_WITH_ADDITIONS / 2 {
            return Ok(rough);
        }
        drop(rough);
        let reading = self.reading(home, &version, MAX_UNCOUNTED).await?;
        let (home, submission) = (home.clone(), submission.clone());
        let (tally, reserved) = (self.tally.clone(), self.reserved.clone());
        on_own_thread(async move {
            let (_, table) = home.versions.with_table(&version).await?;
            let (manifest, tally) = &mut *tally.lock().await;
            if *manifest != version.manifest {
                (*manifest, *tally) = (version.manifest, Tally::default());
            }
            // Room that is held is read before the log, so a submission that lands meanwhile is counted at least once.
            let held = reserved.load(SeqCst) + home.log.room_in_flight(submission.id(), version.version);
            while tally.count_next(&home.log.index(), &table) {}
            let erases = submission.erases();
            let is_a_change = |index: &Index, it| tally.is_a_change(&table, index.register(), it).then_some(());
            let needed = home.with_index(submission.effects(), is_a_change).count();
            let mut reservation = Reservation::new(&reserved, needed);
            reservation.counted_in = Some(version.version);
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

    /// Reads the served version's changes so far, so that its first submission need not wait for the store.
    pub async fn read_ahead(&self, home: &Home) {
        if let Some(version) = home.served_version().filter(|_| home.is_bank) {
            self.reading(home, &version, usize::MAX).await.ok();
        }
    }

    /// The version's changes so far. They are read anew once the index has taken in over `rows_behind` rows since.
    async fn reading(
        &self,
        home: &Home,
        version: &SignedVersion,
        rows_behind: usize,
    ) -> Result<Arc<Reading>> {
        let mut last = self.reading.lock().await;
        // The index is read before the store, since a row leaves the index only once its change has been made.
        let (rows, taken_in) = {
            let index = home.log.index();
            (index.len(), index.taken_in())
        };
        last.take_if(|it| it.manifest != version.manifest || taken_in - it.taken_in > rows_behind);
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
        Self { all: all.clone(), own, counted_in: None }
    }

    pub fn noted_in(&self, submission: Submission) -> Submission {
        match self.counted_in {
            Some(version) => submission.taking_room(version, self.own),
            None => submission,
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.all.fetch_sub(self.own, SeqCst);
    }
}

/// What the version has made of the log, by the newest entry in the bank's store.
async fn made_in(home: &Home, version: Version) -> Result<Made> {
    let summary = Shelf(home.store.clone()).newest().await?.summary;
    let changes = summary.cursors.get(&version).into_iter().flatten().map(|it| it.roster_changes).max();
    let floor = summary.floor(home.node.identity.name());
    let through = floor.iter().fold(LogCursor::EMPTY, |all, it| all.union(&home.log.index().expand(it)));
    Ok(Made { changes: changes.unwrap_or(0) as usize, through })
}
