use cluster::store::StoreError;
use data::DataError;

use crate::Loss;

/// Why a run cannot use a member's table. The messages go to the bank, so the advice comes first, in case they are cut.
#[derive(Debug, thiserror::Error)]
pub enum TableError {
    #[error(
        "cannot tell which updates its table contains. In the table's TOML file, add `contains_updates = {head}` if \
         it was exported after them all, `contains_updates = 0` if it has none, or else \
         the position of the last that it has (see docs/updates.md). The table or that file has changed, or its store has forgotten \
         it, and {differing} of its rows differ from the latest updates"
    )]
    InDoubt { head: u64, differing: usize },
    #[error(
        "its table states `contains_updates = {stated}`, which no update was given. State the position that \
         `update --json` printed for the last that it has. Its log of updates ends at position {head}"
    )]
    NoSuchPosition { stated: u64, head: u64 },
    #[error(
        "its table was not exported again. Check the export and run it again, or else state {}. The very same bytes were \
         there before. They now state `contains_updates = {stated}`, which may discard rows, since {why}. If the export is \
         right all the same, write its rows in another order",
        had.map_or(
            "the `contains_updates` that you noted when that file was exported".into(),
            |had| format!("`contains_updates = {had}`, as before")
        )
    )]
    NotExportedAgain {
        /// What those bytes have stated, or been found to contain.
        had: Option<u64>,
        stated: u64,
        why: String,
    },
    #[error(
        "its table contains the updates up to position {position}, but its log no longer keeps those up to {dropped}, \
         which later tables had; export a table that has them, and state `contains_updates = {dropped}` or more"
    )]
    TooOld { position: u64, dropped: u64 },
    #[error(
        "cannot tell which updates its table contains, since its store has lost those at positions {} to {}. Start its \
         embedders, which put back what their journals have, run `repair lost-updates` for any that are left, and order \
         the run again. Or state the table's `contains_updates` in its TOML file (see docs/updates.md)",
        .0.first,
        .0.last
    )]
    Lost(Loss),
    #[error(
        "cannot tell which updates its table contains. In the table's TOML file, add `contains_updates = {head}` if \
         it was exported after them all, or else the position of the last that it has (see docs/updates.md). The \
         table or that file has changed, and it cannot be compared with the updates up to position {lost}, which its store has lost"
    )]
    FollowsARepair { lost: u64, head: u64 },
    #[error(
        "cannot tell which updates its table contains. In the table's TOML file, add `contains_updates = {head}` if \
         it was exported after them all, or else the position of the last that it has (see docs/updates.md). The \
         table or that file has changed, and it cannot be compared with the updates up to position {dropped}, which its log no longer \
         keeps"
    )]
    FollowsDroppedRows { dropped: u64, head: u64 },
    #[error(
        "its table contains the updates up to position {position}, but a repair has handed in those up to {lost} \
         without their positions, so nobody can tell which of them it has; export a table that has them all, and state \
         `contains_updates = {lost}` or more"
    )]
    WithinARepair { position: u64, lost: u64 },
    #[error(transparent)]
    Table(#[from] DataError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Log(#[from] anyhow::Error),
}
