//! How far runs and revisions skip ahead once history is known to have been cut.
//!
//! Nobody may be left who knows how far the lost history had come, and the same backup may be restored twice. So each
//! leap is long, and has a random length of its own.

use charter::{Revision, RunId};
use serde::{Deserialize, Serialize};

use super::LONGEST_SKIP;

const SHORTEST: u64 = 1000;
/// Entries are named in twelve digits, which leaves room for a thousand leaps.
const LONGEST_OF_REVISIONS: u64 = 1_000_000_000;
/// The members' memory of a run is believed only so far, which must cover several leaps.
const LONGEST_OF_RUNS: u64 = LONGEST_SKIP / 5;

/// The numbers up to which a restored record takes all to have been used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leap {
    pub run: RunId,
    pub revision: Revision,
}

impl Leap {
    /// From the last numbers that are known to have been used.
    pub fn past(run: RunId, revision: Revision, random: u64) -> Self {
        let length = |longest: u64| SHORTEST + random % (longest - SHORTEST);
        Self {
            run: RunId(run.0.saturating_add(length(LONGEST_OF_RUNS))),
            revision: Revision(revision.0.saturating_add(length(LONGEST_OF_REVISIONS))),
        }
    }
}
