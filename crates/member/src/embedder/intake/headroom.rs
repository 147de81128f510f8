//! How many more customers the bank may add to the served version, or erase from it.
//!
//! A version takes the bank's rows in order, so a submission that it has no room for would hold up every later one.
//! The intake therefore refuses it. Additions may use only three quarters of the room. The rest is for erasures, and for
//! what another embedder lets in at the same moment.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use anyhow::Result;
use charter::{CustomerKey, Digest, LogCursor};
use cluster::on_own_thread;
use tokio::sync::Mutex;
use updates::{StepKind, Submission, version_table::VersionTable};

use crate::embedder::{Home, changes::MAX_ROSTER_CHANGES};

const MAX_WITH_ADDITIONS: usize = MAX_ROSTER_CHANGES / 4 * 3;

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
    pub async fn reserve(&self, home: &Arc<Home>, submission: &Submission) -> Result<Reservation> {
        let Some(version) = home.served_version().filter(|_| home.is_bank) else {
            return Ok(Reservation::new(&self.reserved, 0));
        };
        // Nothing need be counted while there would be ample room even if every row in the log were a change.
        let rough = Reservation::new(&self.reserved, submission.rows());
        if self.reserved.load(SeqCst) + home.log.index().len() <= MAX_WITH_ADDITIONS / 2 {
            return Ok(rough);
        }
        drop(rough);
        let (home, submission) = (home.clone(), submission.clone());
        let (tally, reserved) = (self.tally.clone(), self.reserved.clone());
        on_own_thread(async move {
            let (_, table) = home.versions.with_table(&version).await?;
            home.log.look().await?;
            let mut tally = tally.lock().await;
            if tally.manifest != version.manifest {
                *tally = Tally { manifest: version.manifest, ..Tally::default() };
            }
            // In this order, a submission that reaches the log meanwhile is counted at least once.
            let held = reserved.load(SeqCst);
            while tally.count_next(&home, &table).is_some() {}
            let erases = submission.erases();
            let needed = submission.customers().iter().filter(|it| tally.lists(&table, it) == erases).count();
            let most = if erases { MAX_ROSTER_CHANGES } else { MAX_WITH_ADDITIONS };
            let room = most.saturating_sub(tally.changes + held);
            anyhow::ensure!(needed <= room, NoRoom { room, needed });
            Ok(Reservation::new(&reserved, needed))
        })
        .await
    }
}

impl Reservation {
    fn new(all: &Arc<AtomicUsize>, own: usize) -> Self {
        all.fetch_add(own, SeqCst);
        Self { all: all.clone(), own }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.all.fetch_sub(self.own, SeqCst);
    }
}

impl Tally {
    fn lists(&self, table: &VersionTable, customer: &CustomerKey) -> bool {
        self.is_listed.get(customer).copied().unwrap_or_else(|| table.roster.row_of_key(customer).is_some())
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
                if self.lists(table, &customer) == erases && table.sealed_row(&customer, index.register()).is_none() {
                    self.is_listed.insert(customer, !erases);
                    self.changes += 1;
                }
            }
        }
        Some(())
    }
}
