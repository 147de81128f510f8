//! What an embedder does about its log in the background: following it, and keeping it small.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use charter::Secret;
use cluster::{
    Node,
    config::{EmbedderConfig, JOURNAL_MEGABYTES},
    folders::SIGNED,
    retry,
    store::{Store, StoreConfig},
};
use tokio::time::{sleep, timeout};
use updates::{Settings, Surroundings, UpdateLog, version_table::VersionTable};

use super::{Home, idle::Chore, lack::is_mounted};
use crate::{strangers::given, timers, trainer::OWN_NOTES};

/// How long the journal keeps a batch, unless the charter lets members keep old rows for fewer days.
const JOURNAL_DAYS: u32 = 7;

/// Opens the log, and retries until it has been read. Before that, nothing tells whether a gateway lacks an update.
pub async fn open_log(node: &Node, config: &EmbedderConfig, store: &Store, secret: &Secret) -> UpdateLog {
    let days = node.charter.explain_days.clamp(1, JOURNAL_DAYS);
    let open = async || {
        let journal = node.data_dir.join("updates");
        crate::upgrade::convert_log(node, store, secret, Some(&journal)).await?;
        if updates::former::has_journal(&journal) {
            // The former journal is deleted below, so first make sure that the store has kept what was converted from
            // it.
            let mend = async || {
                let is_undone = !updates::former::is_converted(store).await?;
                crate::upgrade::convert_log(node, store, secret, Some(&journal)).await.map(|()| is_undone)
            };
            store.until_settled(mend).await?;
        }
        let settings = Settings {
            bank_key: Some(node.charter.members[node.charter.bank().index()].public_key.clone()),
            own_key: Some(node.own_key().clone()),
            is_bank: node.identity.peer().member == node.charter.bank(),
            journal_kept_for: Duration::from_hours(24) * days,
            journal_bytes: config.journal_megabytes.map_or(JOURNAL_MEGABYTES, |it| it.get() as usize) << 20,
            idle_check_every: store.is_bucket().then_some(timers::IDLE_CHECK_EVERY),
            address: config.address_for_peers().into(),
            // Their ages are by now, so nothing slow may follow.
            earlier_looks: super::last_looks::read(node).await,
        };
        let surroundings = Surroundings::real(store.clone(), &journal);
        let log = UpdateLog::open(surroundings, settings).await;
        let store = store.clone();
        log.guard_with(move || {
            let store = store.clone();
            Box::pin(async move { is_mounted(&store).await.unwrap_or(false) })
        });
        log.look().await?;
        updates::former::delete_journal(&journal)?;
        anyhow::Ok(log)
    };
    retry::until_ok_warning("not answering until the log of updates is read", timers::START_RETRY, open).await
}

pub fn own_notes(node: &Node) -> Option<Store> {
    Store::open_even_if_away(&StoreConfig::folder(&node.data_dir.join(OWN_NOTES))).ok()
}

/// Does some work for ever, with a pause before each time. Only the first of several failures in a row is logged.
pub async fn repeat<F: Future<Output = Result<()>>>(
    pause: Duration,
    what: &str,
    mut work: impl FnMut() -> F,
) {
    let mut failures = retry::Failures::default();
    loop {
        sleep(pause).await;
        let done = work().await;
        failures.note(done, format_args!("cannot {what}"));
    }
}

impl Home {
    pub async fn follow_log(self: Arc<Self>) {
        let look = async || {
            self.until_a_look_is_due().await;
            if self.lack.is_seen() {
                self.store_lacks_version().await?;
                self.own_log.require_in(&self.store).await?;
            }
            self.log.look().await
        };
        let identified = parking_lot::Mutex::new(None);
        let check_store = async || {
            let served = self.served_version();
            if *identified.lock() != served {
                self.own_log.require_in(&self.store).await?;
                *identified.lock() = served;
            }
            let has_it = match self.served_version().filter(|_| !self.lack.is_seen()) {
                Some(served) => self.store.series(SIGNED).has(served.version.0, served.manifest).await?,
                None => false,
            };
            if !has_it {
                self.store_lacks_version().await?;
            }
            Ok(())
        };
        tokio::join!(
            repeat(timers::BUSY_LOOK_EVERY, "follow the log of updates", look),
            repeat(timers::TEND_EVERY, "tell whether the store has the served version", check_store),
            self.report_on_log(),
        );
    }

    async fn report_on_log(&self) {
        let mut reported = None;
        loop {
            let gap = self.log.index().gap();
            if std::mem::replace(&mut reported, gap) != gap
                && let Some(loss) = gap
            {
                tracing::error!("{}: {loss}", self.node.identity.name());
            }
            self.metrics.position.set(self.log.index().cursor().position() as i64);
            sleep(timers::LOOK_FOR_BATCHES_EVERY).await;
        }
    }

    pub async fn tend_log(self: Arc<Self>) {
        let level = async || {
            if self.is_bank || !is_mounted(&self.store).await? {
                return Ok(());
            }
            let levelled = match &self.versions.own_notes {
                Some(disk) => given::level_additions(&self.store, disk).await,
                None => Ok(()),
            };
            self.admissions.book.look().await?;
            self.admissions.book.learn().await?;
            Ok(levelled?)
        };
        let chore = Chore::default();
        let level_additions = || {
            let served = self.gateways().served().map(|(revision, _)| revision);
            chore.run(&self.store, (served, self.lack.is_seen(), self.log.index().recovered()), level())
        };
        tokio::join!(
            repeat(timers::LEVEL_NOTES_EVERY, "compare this disk's notes with the store's", level_additions),
            repeat(timers::TEND_EVERY, "compact the log of updates yet", || self.log.tend()),
            self.keep_log_tidy()
        );
    }

    /// Loads versions before the coordinator asks about them, since a large roster takes many seconds to fetch.
    /// An embedder that takes no updates, and has seen none, needs no roster.
    pub async fn load_ahead(self: Arc<Self>, takes_updates: bool) {
        let (mut numbered_above, mut last_served) = (None, None);
        loop {
            let switched = async {
                while self.served_version() == last_served {
                    self.pinged.notified().await;
                }
            };
            timeout(timers::TEND_EVERY, switched).await.ok();
            last_served = self.served_version();
            let has_updates = !self.log.index().cursor().is_empty();
            let served = last_served.clone().filter(|_| takes_updates || has_updates);
            let next = self.gateways().next_version.take().filter(|_| has_updates);
            for version in served.iter().chain(&next) {
                self.versions.with_table(version).await.ok();
            }
            // After a restore, only the tables may remember how high the positions had come.
            if numbered_above != served
                && let Ok(positions) = self.positions_of_kept_tables().await
            {
                self.log.number_above(positions.into_iter().max().unwrap_or(0));
                numbered_above = served;
            }
        }
    }

    /// The served version's table, if it is loaded.
    pub fn served_table(&self) -> Option<Arc<VersionTable>> {
        self.versions.table_in_use(&self.served_version()?)
    }

    /// For each version that the bank still keeps, the highest position that this member's table contains.
    pub async fn positions_of_kept_tables(&self) -> Result<Vec<u64>> {
        let (kept, member) = (self.versions.kept().await?, self.node.identity.name());
        Ok(kept.iter().filter_map(|it| it.positions.get(it.place(member)?.index()).copied()).collect())
    }
}
