use serde::{Deserialize, Serialize};

use crate::{Digest, Life, LogCursor, Version};

/// What the bank hands a member, so that the member can name its reasons against a customer. It holds for one version,
/// and says nothing of any customer that the member does not know.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Slopes {
    pub member: String,
    pub version: Version,
    /// The number under which this member signed it, which is an earlier one if a rollback did without it.
    pub signed_as: Version,
    pub rows: ExplainedRows,
    /// How the log-odds of default move with each value of the member's embedding.
    pub slopes: Vec<f32>,
    /// The mean of each of those values, among the customers that the heads were fitted to.
    pub typical: Vec<f32>,
    /// The charter that the version was made under, as TOML.
    pub charter: String,
}

/// Which of a customer's rows the reasons are for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum ExplainedRows {
    /// The one that a decision's `positions` name: 0 for the table's, and `None` if there was no record.
    At(Option<u64>),
    /// The one that the version serves, or served last.
    Latest { cursor: LogCursor, added: Vec<Addition> },
    /// The one that stood when a release before 5.0.0 made a decision.
    AsOf(FormerPositions),
}

/// Before 5.0.0 a decision recorded how far each log had been served, and not which rows were scored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FormerPositions {
    pub members: u64,
    /// It says which erasures had been made. Without it, a customer who was erased under the version is refused.
    pub banks: Option<u64>,
}

/// A customer whom the bank added to a version, after which their sealed row no longer counted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Addition {
    /// The customer's key.
    pub key: Digest,
    /// The life in which they were last added. There is none if the member had not answered for that.
    pub life: Option<Life>,
}
