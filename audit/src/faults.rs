//! The fault log: what was done to the cluster, and when, by the client's clock.

use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::files;

/// The kinds of fault that the checks know by name.
pub const FLOOD: &str = "flood";
pub const EXPULSION: &str = "expulsion";
pub const LOST_SITE: &str = "lost site";

/// One line of the log. The fault was surely in force between the two times.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fault {
    pub kind: String,
    pub from_us: u64,
    pub to_us: u64,
    /// For a pause or a partition, a time by which it was surely over.
    pub lifted_us: Option<u64>,
    /// Roles of which the hub could hear no node, such as `telecom-embedder` or `bank-ledger`.
    #[serde(default)]
    pub silenced: Vec<String>,
    /// Gateways, by their place in `cluster.json`, that were paused, down, or cut off from the bank's store.
    #[serde(default)]
    pub gateways: Vec<u32>,
    /// Whether those gateways' disks were wiped, damaged or replaced by old copies.
    #[serde(default)]
    pub lost_disks: bool,
    /// Whether that befell the disk of one of the bank's embedders, which mirror the decision log.
    #[serde(default)]
    pub lost_mirrors: bool,
}

impl Fault {
    pub fn silences(&self, member: &str, role: &str) -> bool {
        self.silenced.contains(&format!("{member}-{role}"))
    }

    pub fn overlaps(&self, from_us: u64, to_us: u64) -> bool {
        self.from_us <= to_us && from_us <= self.to_us
    }
}

pub fn read(record: &Path) -> Result<Vec<Fault>> {
    let mut faults: Vec<Fault> = files::read_lines(&record.join("faults.jsonl"))?;
    // Nobody waits for a member that is expelled.
    let expelled_us = expulsion(&faults).map_or(u64::MAX, |expulsion| expulsion.from_us);
    for fault in faults.iter_mut().filter(|fault| fault.from_us >= expelled_us) {
        fault.silenced.retain(|role| !role.starts_with("telecom-"));
    }
    Ok(faults)
}

/// The restarts that gave the other members' nodes a charter without the telecom.
pub fn expulsion(faults: &[Fault]) -> Option<&Fault> {
    faults.iter().find(|fault| fault.kind == EXPULSION)
}

/// Between the ledger's return from a backup and the end of `restore-ledger`, runs halt by design.
pub fn ledger_was_old(faults: &[Fault], from_us: u64, to_us: u64) -> bool {
    faults.iter().any(|fault| fault.kind == "old ledger" && fault.overlaps(from_us, to_us))
}
