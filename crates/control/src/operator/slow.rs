//! Which nodes are slow, and why, by the heartbeats of the gateways and the coordinators.

use std::time::Duration;

use cluster::{
    delays::{Cause, Delay},
    ledger::LedgerError,
};
use serde::{Deserialize, Serialize};

use super::Operator;
use crate::ledger::{directory::Directory, heartbeat::Heartbeat, keys::HEARTBEATS};

/// A slow node's heartbeat may itself be late.
const RECENT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlowNode {
    pub node: String,
    pub cause: Cause,
    pub ms: u64,
    /// The cause and the delay in words.
    pub detail: String,
}

impl Operator {
    pub(super) async fn slow_nodes(&self) -> Result<Vec<SlowNode>, LedgerError> {
        let entries = self.ledger.list(HEARTBEATS).await?;
        let is_news = |beat: &Heartbeat| !beat.slow.is_empty() && beat.age() < RECENT;
        let beats = Vec::from_iter(entries.iter().filter_map(Heartbeat::of).filter(is_news));
        if beats.is_empty() {
            return Ok(Vec::new());
        }
        let listings =
            Directory { ledger: self.ledger.clone(), charter: self.charter.clone() }.listings().await?;
        // Another member's embedder could call itself anything, so it goes by its member and address.
        let name_of = |address: String| match listings.iter().find(|it| it.address == address) {
            Some(it) if it.peer.member == self.charter.bank() => it.name.clone(),
            Some(it) => format!("{}'s embedder at {address}", self.charter.name(it.peer.member)),
            None => address,
        };
        let mut found = Vec::new();
        for Heartbeat { name, slow, .. } in beats {
            for Delay { cause, peer, ms } in slow {
                let peer = name_of(peer);
                let (node, cause) = match cause {
                    Cause::MirrorDisk => (peer.clone(), Cause::Disk),
                    Cause::Intake => (peer.clone(), cause),
                    _ => (name.clone(), cause),
                };
                // Every gateway hears of a mirror's disk, and any coordinator of an embedder's folder.
                let is_told = matches!(cause, Cause::Disk | Cause::Intake);
                found.retain(|it: &SlowNode| !is_told || (&it.node, it.cause) != (&node, cause));
                found.push(SlowNode { node, cause, ms, detail: Delay { cause, peer, ms }.to_string() });
            }
        }
        Ok(found)
    }
}
