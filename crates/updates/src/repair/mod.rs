//! The repair by hand of what a member's store has lost, and no journal has.
//!
//! **A repair obeys each position, word and erasure that it is given, or it fails.** What the journals have put back
//! changes nothing about that. It is only more that has survived, and it may be from an earlier restore.
//!
//! A position says exactly where a file or an erasure belongs. Without one, it is placed by the [`Reach`] of the loss,
//! and refused wherever that leaves its order with a surviving row or table in doubt.

mod erasures;
mod files;
mod order;
mod placing;

use std::{fmt, str::FromStr};

pub use self::{
    erasures::LostErasure,
    files::{Kept, LostFile},
    order::{Call, Order},
};
use crate::{Index, LoggedRow, Loss};

/// What the operator says of when a file or an erasure was first acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FirstAt {
    /// Before whatever has survived from inside the loss.
    Older,
    Position(u64),
    /// After whatever has survived from inside the loss.
    Newer,
}

impl FromStr for FirstAt {
    type Err = RepairError;

    fn from_str(text: &str) -> Result<Self, RepairError> {
        match (text, text.parse()) {
            ("older", _) => Ok(Self::Older),
            ("newer", _) => Ok(Self::Newer),
            (_, Ok(position @ 1..)) => Ok(Self::Position(position)),
            _ => {
                Err(RepairError::Malformed(format!("give a position, `older` or `newer`, and not `{text}`")))
            }
        }
    }
}

impl fmt::Display for FirstAt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Older => f.write_str("older"),
            Self::Position(position) => position.fmt(f),
            Self::Newer => f.write_str("newer"),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum RepairError {
    #[error("{0}")]
    Malformed(String),
    /// The log cannot do what it was told, or cannot tell what it was not.
    #[error("{0}")]
    Refused(String),
    #[error(transparent)]
    Log(#[from] anyhow::Error),
}

/// What the log knows of how far a loss reaches. The loss may always go further, since it ends only where the
/// survivors' knowledge does.
#[derive(Clone, Copy)]
struct Reach {
    /// The open loss that the repair began with. With none, nothing shows when the restore was.
    gap: Option<Loss>,
    /// The highest position that the store is known to have lacked since the last repair.
    end: u64,
}

impl Reach {
    /// `after` is where the open loss ended as the repair began, or 0 if there was none.
    fn of(index: &Index, after: u64) -> Self {
        let gap = index.gap().filter(|gap| gap.first <= after).map(|gap| Loss { last: after, ..gap });
        Self { gap, end: gap.into_iter().chain(index.recovered()).map(|it| it.last).max().unwrap_or(0) }
    }

    /// The lowest position that a lost file can have had.
    fn first(self) -> u64 {
        self.gap.map_or(1, |gap| gap.first)
    }

    /// The position of the files that are called `newer`, and of those of which nothing is said.
    fn top(self) -> u64 {
        self.gap.map_or(self.end + 1, |gap| gap.last)
    }

    /// Whether what lies at this position surely came after the restore, and so outranks all that was lost.
    fn is_followed_by(self, position: u64) -> bool {
        self.gap.is_some() && position > self.end
    }

    /// Whether this row keeps out its customer's row of a file at this position. The files of one repair share
    /// positions and come newest first, so the first row stays, unless nothing was said of it and something is of the
    /// second.
    fn is_kept_out_by(self, row: &LoggedRow, position: u64, first_at: Option<FirstAt>) -> bool {
        let was_unsaid = row.undated_from.is_some() && !row.is_estimated;
        // A file that is called `newer` lies at the top, and is still newer than one from beyond that.
        let is_newer = row.position == self.top() && row.undated_from.is_some() && position > row.position;
        (row.position == position || is_newer) && !(was_unsaid && first_at > Some(FirstAt::Older))
    }
}

impl Index {
    /// Refuses a position that the log cannot have given out, if the clock's is `now`. A revision, or a number with a
    /// digit missing, would put a change below all that the log has. One with a digit too many would put it above what
    /// is acknowledged from now on.
    fn require_given_out(&self, position: u64, now: u64) -> Result<(), RepairError> {
        // A loss that nobody has noticed may lie anywhere, but the first two mistakes give at most a tenth of `now`.
        let may_be_lost =
            (now / 8..=now).contains(&position) || self.gap().is_some_and(|it| it.contains(position));
        match may_be_lost || self.has_given_out(position) {
            true => Ok(()),
            false => Err(RepairError::Refused(format!(
                "this log never gave out position {position}. Give the `position` that was acknowledged, and not the \
                 revision. If a clock that was ahead gave it, say `newer`"
            ))),
        }
    }
}
