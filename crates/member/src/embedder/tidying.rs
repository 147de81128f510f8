//! Tells the log what the kept versions need of it, so that it can let go of the rest.

use std::sync::Arc;

use anyhow::Result;
use charter::{Contents, CursorSet, LogCursor};
use tokio::time::{Instant, sleep};
use updates::{Needs, tables, version_table::VersionTable};

use super::{Home, gateways::stored_floor};
use crate::{signed, timers};

/// After a tidying, the next waits this many times as long as it took.
const REST: u32 = 20;
/// A customer who has more rows than this in the index does not wait for a tidying.
const LONGEST_HISTORY: usize = 8;

impl Home {
    pub async fn keep_log_tidy(self: &Arc<Self>) {
        let (mut due, mut shortened) = (Instant::now(), None);
        loop {
            let began = Instant::now();
            if began >= due {
                // It goes through every row of the log, which must not keep a thread from the pings.
                let home = self.clone();
                let tidied = cluster::on_own_thread(async move { home.tidy_if_due().await }).await;
                let tidied = tidied
                    .inspect_err(|error| tracing::warn!("cannot compact the log of updates yet: {error:#}"));
                due = Instant::now() + REST * tidied.map_or(timers::TIDY_EVERY, |()| began.elapsed());
            }
            sleep(timers::TIDY_EVERY).await;
            let Some((_, served)) = self.gateways().served() else { continue };
            let served = self.own_batches_in(&served);
            if let Some(since) = shortened.replace(served.clone()).filter(|since| *since != served) {
                self.log
                    .shorten_histories(self.node.identity.name(), [&since, &served], LONGEST_HISTORY)
                    .await;
            }
        }
    }

    fn own_batches_in(&self, served: &CursorSet) -> LogCursor {
        let believed = served.iter().filter(|it| it.is_believed_by(&self.key));
        believed.fold(LogCursor::EMPTY, |all, it| all.union(it.cursor()))
    }

    async fn tidy_if_due(&self) -> Result<()> {
        let Some(version) = self.served_version() else { return Ok(()) };
        let Some((_, served)) = self.gateways().served() else { return Ok(()) };
        let is_asked = self.told.lock().await.active().is_some_and(|it| it.signed == version);
        if !self.log.is_tidying_due(version.version, is_asked).await? {
            return Ok(());
        }
        // A store that is empty, or an old copy, cannot say which versions are kept, or what they need.
        if self.store_lacks_version().await? {
            return Ok(());
        }
        let kept = self.versions.kept().await?;
        if !kept.contains(&self.versions.get(&version).await?.contents) {
            return Ok(());
        }
        let tables = match self.tables_of(&kept).await {
            // A version has just been retired, which is no loss.
            Err(_) if self.versions.kept().await? != kept => return Ok(()),
            tables => tables?,
        };
        tables::will_drop(&self.store, &Vec::from_iter(tables.iter().map(|it| it.contains.by_statement())))
            .await?;
        if self.versions.kept().await?.iter().any(|it| !kept.contains(it)) {
            return Ok(());
        }
        // A restored ledger names an old version, although later ones have been served on these rows.
        // A floor is only the bank's word, so it cannot put them under a number that would never expire.
        let remembered = self.gateways().remembered().version;
        let remembered = stored_floor(&self.store).await?.version.max(remembered);
        let needs = Needs {
            member: self.node.identity.name().into(),
            active: version.version,
            newest: signed::highest(&self.store).await?.min(remembered).max(version.version),
            served: self.own_batches_in(&served),
            tables,
            added: self.told.lock().await.active().filter(|it| it.signed == version).map(|active| {
                let changes = &active.roster_changes;
                changes.additions(0..changes.len()).map(|addition| addition.key).collect()
            }),
        };
        let tidied = self.log.tidy(needs).await;
        self.versions.clear_disk();
        tidied
    }

    async fn tables_of(&self, versions: &[Contents]) -> Result<Vec<Arc<VersionTable>>> {
        let mut tables = Vec::new();
        for contents in versions {
            tables.push(self.versions.table_of(contents).await?);
        }
        Ok(tables)
    }
}
