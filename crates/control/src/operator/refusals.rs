//! Finds out, in one command's time, what the gateways would do with an application now.

use std::collections::BTreeMap;

use cluster::ledger::{LedgerError, LedgerRevision};
use tokio::time::{Instant, sleep};

use super::{
    Operator, Scoring,
    status::{HEARTBEAT_PATIENCE, WATCH_EVERY},
};
use crate::ledger::{heartbeat::Heartbeat, keys::HEARTBEATS};

/// By gateway, its last heartbeat.
type Beats = BTreeMap<String, (LedgerRevision, Heartbeat)>;

impl Operator {
    /// A heartbeat outlives its gateway, and may predate a version that has just been published. So bad news is
    /// believed only from those that are written while this watches.
    pub async fn scoring(&self) -> Result<Scoring, LedgerError> {
        let (first, deadline) = (self.gateways().await?, Instant::now() + HEARTBEAT_PATIENCE);
        let mut recent = first.clone();
        recent.retain(|_, (_, beat)| beat.age() < HEARTBEAT_PATIENCE);
        let scoring = scoring_by(&recent);
        if scoring.refusing.is_none() && scoring.refusing_gateways.is_empty() && scoring.missing.is_empty() {
            return Ok(scoring);
        }
        loop {
            sleep(WATCH_EVERY).await;
            let is_last_look = Instant::now() > deadline;
            let mut renewed = self.gateways().await?;
            renewed.retain(|name, (revision, _)| first.get(name).is_none_or(|(was, _)| was != revision));
            let scoring = scoring_by(&renewed);
            // Before it says that all refuse, it also waits for those that look dead, since their dates may be wrong.
            let awaited = if scoring.refusing.is_some() { &first } else { &recent };
            if is_last_look || !renewed.is_empty() && awaited.keys().all(|name| renewed.contains_key(name)) {
                return Ok(scoring);
            }
        }
    }

    async fn gateways(&self) -> Result<Beats, LedgerError> {
        let entries = self.ledger.list(&format!("{HEARTBEATS}{}/", charter::Role::Gateway)).await?;
        let beats = entries.iter().filter_map(|entry| Some((entry.revision, Heartbeat::of(entry)?)));
        Ok(beats.map(|(revision, beat)| (beat.name.clone(), (revision, beat))).collect())
    }
}

fn scoring_by(beats: &Beats) -> Scoring {
    Scoring::of(beats.iter().map(|(name, (_, beat))| (name.as_str(), &beat.news)))
}
