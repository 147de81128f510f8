//! Whether any gateway would answer an application now. A version can be served while none would.

use std::collections::{BTreeMap, BTreeSet};

use cluster::ledger::{LedgerError, LedgerRevision};
use tokio::time::{Instant, sleep};

use super::{
    Operator,
    status::{HEARTBEAT_PATIENCE, WATCH_EVERY},
};
use crate::ledger::{
    heartbeat::{Heartbeat, News},
    keys::HEARTBEATS,
};

/// One gateway's last heartbeat.
struct Beat {
    revision: LedgerRevision,
    is_recent: bool,
    refusal: Option<String>,
    log_warning: Option<String>,
}

impl Operator {
    /// Why every application is refused, if it is.
    ///
    /// A heartbeat outlives its gateway, and may predate a version that has just been published. So bad news is
    /// believed only from those that are written while this watches.
    pub async fn why_refusing(&self) -> Result<Option<String>, LedgerError> {
        let (first, deadline) = (self.gateways().await?, Instant::now() + HEARTBEAT_PATIENCE);
        if first.values().any(|beat| beat.is_recent && beat.refusal.is_none()) {
            return Ok(None);
        }
        loop {
            sleep(WATCH_EVERY).await;
            let is_last_look = Instant::now() > deadline;
            let mut renewed = self.gateways().await?;
            renewed.retain(|name, beat| first.get(name).is_none_or(|it| it.revision != beat.revision));
            if renewed.values().any(|beat| beat.refusal.is_none()) {
                return Ok(None);
            }
            if is_last_look || !renewed.is_empty() && first.keys().all(|name| renewed.contains_key(name)) {
                let reasons = BTreeSet::from_iter(renewed.into_values().filter_map(|beat| beat.refusal));
                let reasons = reasons.into_iter().reduce(|some, more| format!("{some}; {more}"));
                return Ok(Some(reasons.unwrap_or("no gateway is reporting to the ledger".into())));
            }
        }
    }

    /// By running gateway, which copies its decision log is doing without.
    pub async fn log_warnings(&self) -> Result<BTreeMap<String, String>, LedgerError> {
        let recent = self.gateways().await?.into_iter().filter(|(_, beat)| beat.is_recent);
        Ok(recent.filter_map(|(name, beat)| Some((name, beat.log_warning?))).collect())
    }

    async fn gateways(&self) -> Result<BTreeMap<String, Beat>, LedgerError> {
        let entries = self.ledger.list(HEARTBEATS).await?;
        let beats = entries.iter().filter_map(|entry| {
            let beat = Heartbeat::of(entry)?;
            let is_recent = beat.age() < HEARTBEAT_PATIENCE;
            let News::Gateway { refusal, log_warning, .. } = beat.news else { return None };
            Some((beat.name, Beat { revision: entry.revision, is_recent, refusal, log_warning }))
        });
        Ok(beats.collect())
    }
}
