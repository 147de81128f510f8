use std::{collections::BTreeMap, fmt};

use charter::{Digest, Manifest, RunId, Step, Version};
use serde::{Deserialize, Serialize};

/// What an operator asks of the cluster. It stays in the ledger until the next order replaces it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Order {
    pub run: RunId,
    pub job: Job,
    pub cancelled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Job {
    Train { epochs: Option<u32> },
    Refresh,
    Rollback { to: Version },
}

/// One job's progress. Each field is pinned once, and every later term must agree with it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Run {
    pub id: RunId,
    pub job: Job,
    pub charter: Digest,
    pub inputs: Option<Inputs>,
    /// By member.
    pub ingested: Vec<Option<Ingested>>,
    /// The last few commits, oldest first.
    pub commits: Vec<Commit>,
    pub sealed: Option<(Version, Manifest)>,
    pub outcome: Option<Outcome>,
    /// By the wall clock, so for people only.
    pub reached_unix_ms: BTreeMap<Stage, u64>,
}

/// What the bank's file held when the run read it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Inputs {
    pub roster: Digest,
    /// The rows that training learns from, which members may know.
    pub labelled: Digest,
    /// Their labels, which members may not.
    pub labels: Digest,
    /// The customers that the candidate is measured on, with their labels.
    #[serde(default)]
    pub held_out: Digest,
    /// The same for some training customers.
    #[serde(default)]
    pub trained: Digest,
    pub customers: u64,
    pub labelled_rows: u64,
    /// How many of those are held out.
    #[serde(default)]
    pub held_out_rows: u64,
    pub steps: u64,
    pub warning: Option<String>,
}

/// What one member's file held when the run read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ingested {
    pub preprocessing: Digest,
    pub table: Digest,
}

/// A step whose checkpoints are all durable.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Commit {
    pub step: Step,
    /// The coordinator's checkpoint.
    pub heads: Digest,
    /// Each member's checkpoint.
    pub towers: Vec<Digest>,
    /// A running hash of every embedding that each member has sent.
    pub sent: Vec<Digest>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Served,
    Cancelled,
    Halted {
        reason: String,
    },
    /// The candidate failed one of the charter's gates.
    Rejected {
        reason: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Ingest,
    Training,
    Refit,
    Sealing,
    Rollout,
    Ended,
}

impl Run {
    pub fn new(order: &Order, charter: Digest, members: usize) -> Self {
        Self {
            id: order.run,
            job: order.job,
            charter,
            inputs: None,
            ingested: vec![None; members],
            commits: Vec::new(),
            sealed: None,
            outcome: None,
            reached_unix_ms: BTreeMap::new(),
        }
    }

    pub fn committed_step(&self) -> Step {
        self.commits.last().map_or(Step(0), |commit| commit.step)
    }

    pub fn reach(&mut self, stage: Stage, now_unix_ms: u64) {
        self.reached_unix_ms.entry(stage).or_insert(now_unix_ms);
    }

    pub fn stage(&self) -> Stage {
        self.reached_unix_ms.keys().last().copied().unwrap_or(Stage::Ingest)
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
