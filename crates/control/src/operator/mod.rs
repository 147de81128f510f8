//! The operator's commands. All go through the ledger and the bank's store, so none depends on which
//! coordinator leads.

mod approval;
mod book;
mod census;
mod notices;
mod orders;
mod refusals;
mod restore;
mod slow;
mod status;
mod versions;

use std::{
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use charter::{Charter, Publication, SignedCharter};
use cluster::{
    config::OperatorConfig,
    ledger::Ledger,
    store::{Store, StoreError},
};
use commit::Record;
use tokio::sync::Mutex;

pub use self::{
    approval::{AWAITS_APPROVAL, Approver},
    book::{Book, Choice, Names, PastBook},
    notices::{Level, Notice, Scoring, ledger_notice},
    orders::{LABELS_NOT_NOISY, Published, Waivers},
    restore::leap_past,
    slow::SlowNode,
    status::{Glances, QuotaBreach, State, Status, Training},
    versions::Contributions,
};
use crate::{
    ledger::{
        keys::{self, ReadError},
        streams,
    },
    reports::Reports,
};

/// A command's first call also has to connect, and its user would rather wait than see it fail.
const LEDGER_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Operator {
    pub charter: Arc<Charter>,
    ledger: Ledger,
    store: Store,
    /// The newest record seen, at first in the bank's store. The ledger must never be behind it.
    newest: Arc<Mutex<Option<Record>>>,
    /// The store did not give its copy, so an old ledger may have been believed.
    lacks_copy: Arc<AtomicBool>,
}

impl Operator {
    pub fn new(config: &OperatorConfig) -> anyhow::Result<Self> {
        let (charter, identity) = config.identity.load()?;
        let ledger = Ledger::connect(&config.ledger, &identity)?.patient(LEDGER_PATIENCE);
        Ok(Self::over(charter, ledger, Store::open_even_if_away(&config.store)?))
    }

    pub fn over(charter: Arc<Charter>, ledger: Ledger, store: Store) -> Self {
        Self { charter, ledger, store, newest: Arc::default(), lacks_copy: Arc::default() }
    }

    pub async fn record(&self) -> Result<Record, ReadError> {
        Ok(keys::record(&self.ledger).await?.0)
    }

    /// The latest streams of the gateways' decision logs.
    pub async fn log_streams(&self) -> Result<Vec<streams::Listed>, ReadError> {
        Ok(streams::list(&self.ledger).await?)
    }

    /// See [`streams::call`].
    pub async fn call_log_streams(
        &self,
        is_hurried: bool,
        is_closed: impl AsyncFn(&streams::Listed) -> bool,
    ) -> Result<Vec<streams::Listed>, ReadError> {
        Ok(streams::call(&self.ledger, is_hurried, is_closed).await?)
    }

    /// For the days of older streams, the digests of their lists. Ask for these after the streams, so that none falls between.
    pub async fn log_lists(&self) -> Result<Vec<(chrono::NaiveDate, charter::Digest)>, ReadError> {
        Ok(streams::lists(&self.ledger).await?.into_iter().map(|(day, (list, _))| (day, list)).collect())
    }

    pub async fn is_log_adopted(&self) -> Result<bool, ReadError> {
        Ok(streams::is_adopted(&self.ledger).await?)
    }

    pub async fn earlier_charters(
        &self,
        served: Option<&Publication>,
    ) -> Result<Vec<SignedCharter>, StoreError> {
        crate::charters::before(&self.store, &self.charter, served).await
    }

    /// See [`former_erasures`](crate::former_erasures).
    pub async fn confirm_former_erasures(&self, customers: Vec<charter::CustomerKey>) -> anyhow::Result<()> {
        let (former_keys, _) = crate::charters::banks_former_keys(&self.store, &self.charter).await?;
        let has_replaced = |it: &Publication| {
            !former_keys.is_empty() || crate::charters::is_under_a_replaced_key(it, &self.charter)
        };
        let Some(served) = self.record().await?.serving.active.filter(has_replaced) else {
            anyhow::bail!("the bank has not replaced its key; use `tribunal erase`");
        };
        Ok(crate::former_erasures::confirm(&self.store, &self.charter, &served, customers).await?)
    }

    pub fn reports(&self) -> Reports {
        Reports::new(self.ledger.clone(), self.store.clone())
    }
}
