//! Errors cross the network to the bank, so they may hold names and row numbers. They never hold a cell, or
//! the ID of one of a member's customers. That is why no parser's message is passed on: parsers quote what
//! they choke on.

use std::{io, path::PathBuf};

use charter::InvalidId;

#[derive(Debug, thiserror::Error)]
pub enum DataError {
    #[error("{}: {problem}", path.display())]
    File { path: PathBuf, problem: Problem },
    #[error("the stored {what} is damaged: {reason}; train again to rebuild it")]
    Damaged { what: &'static str, reason: String },
    /// The advice comes first, since the list of changes may be cut short on its way to the operator.
    #[error(
        "its data looks broken beside the last version's. Mend the file or, if the change is meant, \
         run the command once with `--accept-data-change {member}`. What changed: {changes}"
    )]
    Collapsed { member: String, changes: String },
    #[error("cannot make that world: {0}")]
    Settings(String),
    #[error("cannot write to {}: {cause}; check the disk's free space and permissions", path.display())]
    Disk { path: PathBuf, cause: io::Error },
    #[error("cannot keep what was read: {0}")]
    Emit(io::Error),
    #[error("the ingest was cancelled")]
    Cancelled,
}

impl DataError {
    /// Whether the same input would fail again. If not, a retry is worth it.
    pub fn is_bad_input(&self) -> bool {
        matches!(self, Self::File { .. } | Self::Damaged { .. } | Self::Collapsed { .. } | Self::Settings(_))
    }

    pub(crate) fn disk(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        |cause| Self::Disk { path: path.into(), cause }
    }
}

/// What is wrong with a member's file. Rows count from 1, after any header.
#[derive(Debug, thiserror::Error)]
pub enum Problem {
    #[error("cannot be read: {0}; check the path and its permissions")]
    Unreadable(#[from] io::Error),
    #[error("holds neither {0}.parquet nor {0}.csv; add one")]
    NoFile(String),
    #[error("holds both {0}.{1} and {0}.{2}; remove one")]
    TwoFiles(String, &'static str, &'static str),
    #[error("does not describe a world with this member; write it again with `tribunal synth --streamed`")]
    NotAWorld,
    #[error("changed while it was being read; finish writing it, then run the command again")]
    Changed,
    #[error("has no rows; export it again")]
    Empty,
    #[error("is not Parquet, or is corrupt or cut short; export it again")]
    Corrupt,
    #[error("column `{column}` is corrupt at or after row {row}; export the file again")]
    CorruptColumn { column: String, row: u64 },
    #[error("row {row} has {found} cells but the header has {expected}; quote any cell that holds a comma")]
    Ragged { row: u64, found: usize, expected: usize },
    #[error("row {row} never ends; close its quotes")]
    Endless { row: u64 },
    #[error("has more than {limit} {what}; remove some")]
    TooMany { what: &'static str, limit: usize },
    #[error("has no `customer_id` column; add one (a CSV file needs a header, commas and UTF-8)")]
    NoIds,
    #[error("has no `default` column; a file of labels or outcomes needs one, holding 0, 1 or null")]
    NoLabels,
    #[error("has no column `{0}`, which the charter lists under `application`; add it, or amend the charter")]
    NoField(String),
    #[error(
        "column `{column}`, row {row}: an application field must be a number; correct it, or make it null"
    )]
    FieldNotNumber { column: String, row: u64 },
    #[error("has more than one column named `{0}`; rename or remove the duplicate")]
    DuplicateColumn(String),
    #[error("column `{column}` has the unsupported type {found}; export it as {wanted}")]
    Unsupported { column: String, found: String, wanted: &'static str },
    #[error("column `customer_id`, row {row}: {cause}; correct it")]
    BadId { row: u64, cause: InvalidId },
    /// Only for a file that is read on behalf of its owner.
    #[error("column `customer_id`, row {row}: duplicate ID {customer:?}; keep one row for each customer")]
    DuplicateId { row: u64, customer: String },
    #[error(
        "column `customer_id`, row {row}: duplicate of the ID in row {first}; keep one row for each customer"
    )]
    DuplicateRow { row: u64, first: u64 },
    #[error("column `default`, row {row}: the label is not 0 or 1; correct it, or make it null")]
    BadLabel { row: u64 },
    #[error("column `{0}` is gone, but the model was trained on it; restore it, or train afresh")]
    ColumnGone(String),
    #[error(
        "column `{column}`, row {row}: the model was trained on {trained_on} here; restore them, or train afresh"
    )]
    KindChanged { column: String, row: u64, trained_on: &'static str },
}
