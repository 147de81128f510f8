//! How many more customers the bank may add to the served version, or erase from it.
//!
//! A version takes the bank's rows in order, so a submission that it has no room for would hold up every later one.
//! The intake therefore refuses it. Additions may use only three quarters of the room, which keeps the rest for erasures.
//!
//! Another embedder may be taking a submission at the same moment. That reserve absorbs a small one. A large one first
//! puts a *claim* in the store, and then lists the others, so of any two at least one sees the other.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use charter::{CustomerKey, Digest, LogCursor, Version};
use cluster::{folders::CLAIMS, on_own_thread, store::Store};
use tokio::sync::Mutex;
use updates::{StepKind, Submission, version_table::VersionTable};

use crate::embedder::{Home, changes::MAX_ROSTER_CHANGES};

const MAX_WITH_ADDITIONS: usize = MAX_ROSTER_CHANGES / 4 * 3;
/// The most room that one embedder holds without a claim.
const MAX_UNCLAIMED: usize = 1 << 16;

#[derive(Debug, thiserror::Error)]
#[error(
    "the served version has room for {room} more of these additions or erasures, and this submission has {needed}; \
     nothing of it was taken. Bring the bank's table up to date with its customers, run `refresh`, and send it again"
)]
pub struct NoRoom {
    room: usize,
    needed: usize,
}

#[derive(Default)]
pub struct Headroom {
    tally: Arc<Mutex<Tally>>,
    /// The room that is held for submissions on their way to the log.
    reserved: Arc<AtomicUsize>,
}

/// Holds room until it is dropped.
pub struct Reservation {
    all: Arc<AtomicUsize>,
    own: usize,
    claim: Option<(Store, String)>,
}

/// The roster changes that one version makes of the log, up to a cursor.
#[derive(Default)]
struct Tally {
    manifest: Digest,
    through: LogCursor,
    changes: usize,
    /// Whether each customer who is in a change is now on the roster.
    is_listed: HashMap<CustomerKey, bool>,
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
        if self.reserved.load(SeqCst) <= MAX_UNCLAIMED && home.log.index().len() <= MAX_WITH_ADDITIONS / 2 {
            return Ok(rough);
        }
        drop(rough);
        let (home, submission) = (home.clone(), submission.clone());
        let (tally, reserved) = (self.tally.clone(), self.reserved.clone());
        on_own_thread(async move {
            let (_, table) = home.versions.with_table(&version).await?;
            let mut tally = tally.lock().await;
            if tally.manifest != version.manifest {
                *tally = Tally { manifest: version.manifest, ..Tally::default() };
            }
            // Room that is held is read before the log, so a submission that lands meanwhile is counted at least once.
            let mut held = reserved.load(SeqCst);
            tally.catch_up(&home, &table).await?;
            let erases = submission.erases();
            let needed = submission.customers().iter().filter(|it| tally.lists(&table, it) == erases).count();
            let mut reservation = Reservation::new(&reserved, needed);
            if !erases && needed > 0 && held + needed > MAX_UNCLAIMED {
                held += reservation.claim(&home.store, version.version, id).await?;
                tally.catch_up(&home, &table).await?;
            }
            let room = if erases { MAX_ROSTER_CHANGES } else { MAX_WITH_ADDITIONS }.saturating_sub(tally.changes);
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
}

impl Reservation {
    fn new(all: &Arc<AtomicUsize>, own: usize) -> Self {
        all.fetch_add(own, SeqCst);
        Self { all: all.clone(), own, claim: None }
    }

    /// Returns the room in the other claims. One that a crash has left behind lasts until the next version.
    async fn claim(&mut self, store: &Store, version: Version, id: Digest) -> Result<usize> {
        let own = format!("{CLAIMS}/{version}-{}-{id}", self.own);
        self.claim = Some((store.clone(), own.clone()));
        store.put(&own, Bytes::new()).await?;
        let mut claimed = 0;
        for name in store.list(CLAIMS).await?.into_iter().filter(|it| *it != own) {
            let mut numbers = name[CLAIMS.len() + 1..].split('-').map(|it| it.parse::<u32>().ok());
            match (numbers.next().flatten(), numbers.next().flatten()) {
                (Some(of), Some(room)) if u64::from(of) >= version.0 => claimed += room as usize,
                _ => store.delete(&name).await?,
            }
        }
        Ok(claimed)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.all.fetch_sub(self.own, SeqCst);
        if let Some((store, name)) = self.claim.take() {
            tokio::spawn(async move { store.delete_even_if_held(&name).await });
        }
    }
}

impl Tally {
    fn lists(&self, table: &VersionTable, customer: &CustomerKey) -> bool {
        self.is_listed.get(customer).copied().unwrap_or_else(|| table.roster.row_of_key(customer).is_some())
    }

    async fn catch_up(&mut self, home: &Home, table: &VersionTable) -> Result<()> {
        home.log.look().await?;
        while self.count_next(home, table).is_some() {}
        Ok(())
    }

    /// Gives `None` at the log's end.
    fn count_next(&mut self, home: &Home, table: &VersionTable) -> Option<()> {
        let index = home.log.index();
        let through = self.through.clone();
        let step = index.outside(&through).next()?;
        step.advance(&mut self.through);
        let erases = step.kind() == StepKind::Erasure;
        if erases || step.kind() == StepKind::Rows && !table.contains.has(step.batch(), step.position()) {
            for customer in step.customers() {
                // Whoever is sealed was erased before the version was made, if at all.
                if self.lists(table, &customer) == erases
                    && table.sealed_row(&customer, index.register()).is_none()
                {
                    self.is_listed.insert(customer, !erases);
                    self.changes += 1;
                }
            }
        }
        Some(())
    }
}
