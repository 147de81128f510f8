//! Being ready for a rollback while the member's store is away.
//!
//! The earlier version must catch up on the updates, and that takes three things from the store: the version, the rows,
//! and the marks which show that the log has dropped none of them. So an embedder keeps the version before the served one
//! loaded, and keeps reading the marks for it. The rows are in its journal.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use charter::{SignedVersion, Version};
use cluster::folders::SIGNED;
use tokio::time::{Instant, sleep};
use updates::tables::{self, TableError};

use super::{Home, idle::Chore, sealed::Sealed};
use crate::timers;

/// A reading of the marks, by which the log had all that a version needs.
#[derive(Clone, Copy)]
pub struct Clearance {
    began: Instant,
    /// What [`Home::rows_let_go`] was then.
    rows_let_go: usize,
}

impl Home {
    /// No rollback does without the bank's store.
    pub async fn keep_fallback(self: Arc<Self>, takes_updates: bool) {
        let chore = Chore::default();
        loop {
            sleep(timers::PREPARE_FALLBACK_EVERY).await;
            let is_needed = !self.is_bank && (takes_updates || !self.log.index().cursor().is_empty());
            let (served, latest) = (self.served_version(), self.gateways().latest_version());
            let prepared =
                chore.run(&self.store, (served, latest, self.rows_let_go()), self.prepare_fallback());
            if is_needed && let Err(error) = prepared.await {
                tracing::debug!("cannot prepare for a rollback: {error:#}");
            }
        }
    }

    async fn prepare_fallback(&self) -> Result<()> {
        let Some(served) = self.served_version() else { return Ok(()) };
        let latest = self.gateways().latest_version();
        let mut signed = self.store.series(SIGNED).list().await?;
        signed.retain(|&(number, _)| number != served.version.0 && number <= latest.0);
        let Some((number, manifest)) = signed.pop() else { return Ok(()) };
        // Loading goes by the number and the digest, and reads no signature.
        let earlier = SignedVersion { version: Version(number), manifest, ..served };
        let (sealed, table) = self.versions.with_table(&earlier).await?;
        let clearance = Clearance { began: Instant::now(), rows_let_go: self.rows_let_go() };
        let is_clear = match tables::require_later_updates(&self.store, &table.contains).await {
            Err(TableError::TooOld { .. }) => false,
            checked => checked.map(|()| true)?,
        };
        let before = std::mem::replace(&mut *sealed.clearance.lock(), is_clear.then_some(clearance));
        if is_clear && before.is_none() {
            tracing::info!("ready for a rollback to version {number}");
        }
        Ok(())
    }

    /// Whether the index has all that this version needs, by a reading of the marks from just before the store went away.
    /// A mark is written before any row goes, so the reading holds for as long as the index lets go of none.
    pub fn is_cleared(&self, sealed: &Sealed) -> bool {
        let clearance = *sealed.clearance.lock();
        let rest = if self.store.is_bucket() { timers::IDLE_CHORES_EVERY } else { Duration::ZERO };
        clearance.zip(self.log.unfollowed_for()).is_some_and(|(it, away)| {
            it.began.elapsed() < away + rest + 3 * timers::PREPARE_FALLBACK_EVERY
                && it.rows_let_go == self.rows_let_go()
        })
    }

    fn rows_let_go(&self) -> usize {
        let index = self.log.index();
        index.taken_in().wrapping_sub(index.len())
    }
}
