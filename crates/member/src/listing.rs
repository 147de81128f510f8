//! The document that stands for a member's table in a run.

use charter::Digest;
use data::Profile;
use serde::{Deserialize, Serialize};
use updates::rule::Contains;

/// The bank knows a table by the digest of this, and has the member load it by that digest.
#[derive(Serialize, Deserialize)]
pub struct Listing {
    pub preprocessing: Digest,
    pub current: Part,
    /// The table as it stood in the past, for training. Its shards are deleted when the run ends, unless it is dated.
    pub history: Option<Part>,
    /// If the history is dated, the digest of the months of its roster's loans.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub months: Option<Digest>,
    /// The highest position in the log of updates that `current` contains.
    pub position: u64,
    /// Exactly which updates those are. A listing from before 5.0.0 does not say, and its run cannot be resumed.
    #[serde(default)]
    pub contains: Contains,
    /// The [tags](data::Roster::tags) of `current`'s roster, which are stored beside it.
    #[serde(default)]
    pub tags: Option<Digest>,
    /// A salt from the member's secret. Without it, the bank could find a small table's cells by trying them all.
    pub salt: Digest,
}

/// One file, in the order of one roster.
#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    /// The roster is recorded because, under any other, the rows would pass for other customers'.
    pub roster: Digest,
    pub shards: Vec<Digest>,
    /// How many rows have a record. A listing from before 5.0.0 does not say.
    #[serde(default)]
    pub records: u64,
    /// Its checksum covers the whole file. So the digest shows that some row has changed, but not whose.
    pub profile: Profile,
}
