use serde::{Deserialize, Serialize};

use crate::{Cursor, Digest, ErasedAfter, Revision, Version};

/// What the bank hands a member, so that the member can name its reasons against any customer. It holds for one
/// version and one point in the member's updates, and says nothing of any customer that the member does not know.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Slopes {
    pub member: String,
    pub version: Version,
    /// The number under which this member signed it, which is an earlier one if a rollback did without it.
    pub signed_as: Version,
    /// How far the member's updates had been applied. Reasons are for its rows as they stood then.
    pub cursor: Cursor,
    /// The customers whom the version had added by then, oldest first. Their sealed rows, if any, no longer counted.
    pub added: Vec<Addition>,
    /// Present if the bank has lost the entries that were served, so that `added` may lack some. It lists the keys of
    /// the customers who may have been erased and added again. Nobody can tell which of their rows was scored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub in_doubt: Option<Vec<Digest>>,
    /// How the log-odds of default move with each value of the member's embedding.
    pub slopes: Vec<f32>,
    /// The mean of each of those values, among the customers that the heads were fitted to.
    pub typical: Vec<f32>,
    /// The charter that the version was made under, as TOML.
    pub charter: String,
}

/// A customer whom the bank added to a version, and what one member answered for them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Addition {
    /// The customer's key.
    pub key: Digest,
    /// The revision that added them, if the version had known them before and erased them.
    pub returned: Option<Revision>,
    /// If the member answered with no record, the position that it had reached. No row up to there was scored.
    pub no_record_through: Option<u64>,
    /// Present in place of that if the bank does not have the answer that was served.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hindsight: Option<Hindsight>,
    /// No row from before the customer's erasure was scored, even if a repair has handed it in again since.
    #[serde(default)]
    pub erased_after: ErasedAfter,
}

/// All that the bank knows of a member's answer for an added customer, if it lacks the one that was served.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Hindsight {
    Unanswered,
    /// The member was asked again after a loss of entries, when it had reached this position.
    Answered {
        position: u64,
        has_record: bool,
    },
}
