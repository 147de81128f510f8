//! Errors cross the network to the bank, so they may hold names and row numbers. They never hold a cell, or
//! the ID of one of a member's customers. That is why no parser's message is passed on: parsers quote what
//! they choke on.

use std::{
    io,
    path::{Path, PathBuf},
};

use charter::{Digest, InvalidId};

pub(crate) const NOTATION_ADVICE: &str = "write them all alike, and say how in the table's TOML file, with \
    `csv = { decimal = \",\" }` or \".\", or `csv = { dates = \"day-first\" }` or \"month-first\". In Parquet, give the column a type";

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
    /// For what is found with no earlier version to compare with.
    #[error(
        "its data looks broken. Mend the file or, if it is right, run the command once with \
         `--accept-data-change {member}`. What was found: {findings}"
    )]
    Suspect { member: String, findings: String },
    #[error("cannot make that world: {0}")]
    Settings(String),
    #[error("cannot write to {}: {cause}; check the disk's free space and permissions", path.display())]
    Disk { path: PathBuf, cause: io::Error },
    #[error("cannot keep what was read: {0}")]
    Emit(io::Error),
    #[error("cannot read its sorted rows back: {cause}")]
    RunLost { run: Digest, cause: io::Error },
    #[error("the ingest was cancelled")]
    Cancelled,
}

impl DataError {
    /// Whether the same input would fail again. If not, a retry is worth it.
    pub fn is_bad_input(&self) -> bool {
        match self {
            Self::File { problem, .. } => !problem.may_pass(),
            _ => matches!(
                self,
                Self::Damaged { .. } | Self::Collapsed { .. } | Self::Suspect { .. } | Self::Settings(_)
            ),
        }
    }

    /// Whether the table is absent or unreadable here, as after a failed mount, so that a standby may do better.
    pub fn is_of_this_machine(&self) -> bool {
        fn is_away(problem: &Problem) -> bool {
            match problem {
                Problem::Within { problem, .. } => is_away(problem),
                _ => matches!(problem, Problem::NoFile(_) | Problem::NoParts | Problem::Unreadable(_)),
            }
        }
        matches!(self, Self::File { problem, .. } if is_away(problem))
    }

    /// Whether the file has no rows. That is a fault in a table, but a feed may have had nothing to say.
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::File { problem: Problem::Empty | Problem::OnlyOtherTables, .. })
    }

    /// For a feed that [had nothing to say](Self::is_empty), a warning if a slip in the description could be why.
    pub fn doubt_of_empty(&self) -> Option<String> {
        matches!(self, Self::File { problem: Problem::OnlyOtherTables, .. }).then(|| self.to_string())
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
    /// The advice comes first, since a server's words may be cut short on their way to the operator.
    #[error("cannot be reached; check the server, and `s3.endpoints` or AWS_ENDPOINT_URL: {0}")]
    Unreachable(String),
    #[error("has not answered for {0} s; check the disk or the mount that it is on")]
    Hung(u64),
    #[error("cannot be opened; check the bucket's name, and `s3.credentials` or the AWS_* variables: {0}")]
    Refused(String),
    #[error("is in S3, and only a file on this machine will do here; copy it")]
    NotLocal,
    #[error("{0}; correct it, after the example in docs/tables.md")]
    BadDescription(&'static str),
    #[error("line {line}: {words}; correct it, after the example in docs/tables.md")]
    NotToml { line: usize, words: String },
    #[error(
        "its description gives a time as `contains_updates`, and no clock can tell which updates a table has; give \
         the position of the last one, as `update --json` prints it, or remove the line"
    )]
    StatesTime,
    #[error("{problem} ({place})")]
    Within { problem: Box<Problem>, place: String },
    #[error("is {0}, which cannot be read; {1}")]
    Foreign(&'static str, &'static str),
    #[error("holds no Parquet or CSV files; check the path, or export the table again")]
    NoParts,
    #[error(
        "holds {0}, which is not named as Parquet or plain CSV; export it as the others are or, if it holds no rows, \
         move it or begin its name with `_`"
    )]
    StrangeFile(String),
    #[error(
        "has a `_temporary` folder, so its export is still running or has failed; wait, or export it again"
    )]
    Unfinished,
    #[error("column `{0}` is in some of its files only; export them all alike, or list it under `ignore`")]
    NotInEveryFile(String),
    #[error("column `{0}` holds strings in some files and numbers in others; export them all alike")]
    MixedTypes(String),
    #[error(
        "has no column `{0}`, which its description lists under `ignore`; correct the name, or remove it"
    )]
    NothingToIgnore(String),
    #[error(
        "has no column `{0}`, which its description names under `missing` or `csv.dates`; correct the name, or remove it"
    )]
    NothingToDescribe(String),
    #[error(
        "seems to have {0:?} between its columns; say so in the table's TOML file, with `csv = {{ delimiter = \"{shown}\" }}`",
        shown = .0.escape_default()
    )]
    OtherDelimiter(char),
    #[error("holds neither {0}.parquet nor {0}.csv, nor a {0}.toml that says where the table is; add one")]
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
    #[error(
        "row {row} has {found} cells but the header has {expected}; quote any cell that holds the delimiter, \
         and remove any line that is no customer's row"
    )]
    Ragged { row: u64, found: usize, expected: usize },
    #[error("row {row} never ends; close its quotes")]
    Endless { row: u64 },
    #[error(
        "row {row} has a stray quote, which would take later rows into one of its cells; remove it, or quote that \
         cell and double the quotes within it. If the cell is meant to have several lines, join them, or use Parquet"
    )]
    StrayQuote { row: u64 },
    #[error(
        "has a line break within a column's name; remove any stray quote from the header, or rename the column"
    )]
    BreakInHeader,
    #[error("has more than {limit} {what}; remove some")]
    TooMany { what: &'static str, limit: usize },
    #[error(
        "has no `{0}` column; add one, or name the column of IDs in the table's TOML file, with `id = \"...\"` \
         (a CSV file needs a header, in which an unnamed column is `id = \"\"`)"
    )]
    NoIds(String),
    #[error("has its IDs only as pandas' index, and not as a column; call `reset_index()` before writing it")]
    IdsInIndex,
    #[error("seems to have rows above its header; move the header to the top")]
    RowsAboveHeader,
    #[error(
        "{place} is not UTF-8; save the file as \"CSV UTF-8\", or name its encoding in the table's TOML file, with a \
         line such as `csv = {{ encoding = \"windows-1252\" }}`",
        place = if *.row == 0 { "its header".into() } else { format!("row {}", .row) }
    )]
    NotUtf8 { row: u64 },
    #[error(
        "is UTF-8, but the table's TOML file names another encoding; remove `csv.encoding`. If its letters only happen \
         to be valid in both, write it as UTF-8 with a byte-order mark"
    )]
    IsUtf8,
    #[error(
        "row {row} is not in the encoding that the table's TOML file names; correct `csv.encoding`, or remove it and \
         save the file as \"CSV UTF-8\""
    )]
    OtherEncoding { row: u64 },
    #[error(
        "column `{column}`, row {row}: the file has another value than the name of its folder gives; export the table \
         again, or list the column under `ignore`"
    )]
    UnlikeFolder { column: String, row: u64 },
    #[error(
        "row {row} seems to hold totals, and not a customer; remove it or, if it is a customer's, use Parquet"
    )]
    Totals { row: u64 },
    #[error(
        "column `{column}`, row {row}: the ID is written as a float, like 1.23457E+11 or 9100000000000002.0, which \
         cannot hold all its digits; export the IDs again, as text or integers"
    )]
    RoundedId { column: String, row: u64 },
    #[error(
        "row {row} has an ID like `42.0`, which is `42` as a float but `420` by the table's `id_form`; write it with no \
         decimal mark"
    )]
    DottedId { row: u64 },
    #[error(
        "row {row} has an ID with more or fewer decimals than any in the table, as when a float makes `2.71` of \
         `2.710`; keep the IDs as text or, if this one is right, write it with no decimal mark"
    )]
    OtherDecimals { row: u64 },
    #[error(
        "column `{column}`, row {row}: the ID is a decimal with a fraction; export the IDs as whole numbers or text"
    )]
    FractionalId { column: String, row: u64 },
    #[error(
        "column `{column}`, row {row}: cannot tell whether the row is deleted; mark it as docs/change-feeds.md lists. \
         After a truncation, export the table and refresh"
    )]
    BadChange { column: String, row: u64 },
    #[error(
        "column `{column}`, row {row}: the cell may be a change feed's mark of a deleted or an old row; if so, add \
         `change_marks = {{ \"{column}\" = true }}` to the table's TOML file, and otherwise the same with `false`"
    )]
    UndeclaredMark { column: String, row: u64 },
    #[error(
        "column `{0}` has a field that may mark deleted rows, which is not read there; copy it to a column named \
         `_metadata_change_type` or, if it is no such mark, add `change_marks = {{ \"{0}\" = false }}` to the table's TOML file"
    )]
    NestedMark(String),
    #[error(
        "column `{column}`, row {row}: the model has no such column, and the cell may say that the row no longer holds; \
         if so, mark it in a column `__deleted`, and otherwise add `change_marks = {{ \"{column}\" = false }}` to the \
         table's TOML file"
    )]
    Inactive { column: String, row: u64 },
    #[error(
        "row {row} is a customer's row from before a change, and the row from after it is not here; send both \
         together, or leave the old images out"
    )]
    LoneOldImage { row: u64 },
    #[error(
        "is a log of changes, since another row deletes the customer or the loan of row {row}; export the table as it stands, and \
         hand in changes with `tribunal update`"
    )]
    LogOfChanges { row: u64 },
    #[error(
        "row {row} is nested like a change feed's event, but {fault}; send whole rows, each as one flat object"
    )]
    Envelope { row: u64, fault: &'static str },
    #[error(
        "column `{column}`, row {row}: cannot tell whether this change is later than the same customer's in row {first}; \
         give both a whole number, hexadecimal or a time such as 2026-01-31T09:30:00Z there, send them apart, or name a \
         better column in the table's TOML file, with `feed = {{ order = \"...\" }}`"
    )]
    UnclearOrder { column: String, row: u64, first: u64 },
    #[error(
        "column `{column}`, row {row}: this change is older than the same customer's in row {first}, but `{clock}` and the \
         lines say that it is later; if they are right, as after a failover, add `feed = {{ order = \"{clock}\" }}` to the \
         table's TOML file, and otherwise send them apart"
    )]
    OrdersDisagree { column: String, clock: String, row: u64, first: u64 },
    #[error(
        "column `{column}`, row {row}: by this column the same customer's latest change is in row {first}, and by another \
         tool's marks it is this one; send them apart, or name the column that gives their order in the table's TOML file, as with \
         `feed = {{ order = \"{column}\" }}`"
    )]
    ToolsDisagree { column: String, row: u64, first: u64 },
    #[error(
        "column `{column}`, row {row}: duplicate of the ID in row {first}; keep one row for each customer, or name the \
         column that gives their order in the table's TOML file, with `feed = {{ order = \"...\" }}`"
    )]
    Unordered { column: String, row: u64, first: u64 },
    #[error(
        "row {row} is a change to another table than row {first}; say which table's changes count in the table's TOML \
         file, with `feed = {{ table = \"database.table\" }}`"
    )]
    SeveralTables { row: u64, first: u64 },
    #[error(
        "row {row} is a change to another table than `feed.table` names in the table's TOML file; leave such rows out, \
         or send the changes as NDJSON"
    )]
    OtherTable { row: u64 },
    #[error(
        "has only changes to other tables than `feed.table` names in the table's TOML file, and all were skipped; if \
         some were meant for yours, correct that name and send them again"
    )]
    OnlyOtherTables,
    #[error(
        "column `{column}`, row {row}: the deletion has this column and lacks the table's own, so it may be from \
         another table; send only its ID or, if the feed names its tables, name this one in the table's TOML file, with \
         `feed = {{ table = \"...\" }}`"
    )]
    ForeignDeletion { column: String, row: u64 },
    #[error(
        "row {row} is a control record that truncates or drops the table; export the table and refresh or, if it is \
         another table, name this one in the table's TOML file, with `feed = {{ table = \"...\" }}`"
    )]
    Emptied { row: u64 },
    #[error(
        "column `{column}`, row {row}: the cell is a nested object or array; write it as a string or a number"
    )]
    Nested { column: String, row: u64 },
    #[error(
        "row 1 seems to hold totals, but there is no other row; remove it or, if it is a customer's, send it as NDJSON"
    )]
    LoneTotals,
    #[error(
        "has more than {megabytes} MB of cells once it is unpacked; send its rows in several submissions"
    )]
    VastSubmission { megabytes: usize },
    #[error(
        "column `{column}`, row {row}: cannot tell which decimal mark a number such as 1.250 has, or which comes \
         first in a date such as 01/02/2026; {NOTATION_ADVICE}"
    )]
    Ambiguous { column: String, row: u64 },
    #[error(
        "column `{column}`, row {row}: the table has a decimal comma and JSON a point, so a string such as \"1.250\" could \
         have either decimal mark; write it as a JSON number, with no quotes, or send the rows as the table's own CSV"
    )]
    AmbiguousString { column: String, row: u64 },
    #[error(
        "column `{column}`, row {row}: the decimal mark, or the order of day and month, is not that of the table or \
         of the rows before; {NOTATION_ADVICE}"
    )]
    OtherNotation { column: String, row: u64 },
    #[error(
        "column `{column}`, row {row}: the model was trained on numbers {trained_on} a % sign here, and 25% could be \
         25 or 0.25; write them all as the table did, or all in another way and train afresh"
    )]
    OtherScale { column: String, row: u64, trained_on: &'static str },
    #[error(
        "has no `{0}` column; a file of labels or outcomes needs one, holding 0, 1 or null, unless the \
         table's TOML file names another with `label = {{ column = \"...\" }}`"
    )]
    NoLabels(String),
    #[error("has no column `{0}`, which the charter lists under `application`; add it, or amend the charter")]
    NoField(String),
    #[error("has no column `product`, which a charter with `products` needs; add it, or amend the charter")]
    NoProductColumn,
    #[error(
        "has no labelled loan whose `product` is among the charter's, {0:?}; correct the one or the other"
    )]
    NoListedProduct(Vec<String>),
    #[error(
        "column `{column}`, row {row}: an application field must be a number; correct it, or make it null"
    )]
    FieldNotNumber { column: String, row: u64 },
    #[error("has more than one column named `{0}`; rename or remove the duplicate")]
    DuplicateColumn(String),
    #[error("column `{column}` has the unsupported type {found}; export it as {wanted}")]
    Unsupported { column: String, found: String, wanted: &'static str },
    #[error("column `{column}`, row {row}: {cause}; correct it")]
    BadId { column: String, row: u64, cause: InvalidId },
    /// Only for a file that is read on behalf of its owner.
    #[error("column `{column}`, row {row}: duplicate ID {customer:?}; keep one row for each customer")]
    DuplicateId { column: String, row: u64, customer: String },
    #[error(
        "column `{column}`, row {row}: duplicate of the ID in row {first}; keep one row for each customer"
    )]
    DuplicateRow { column: String, row: u64, first: u64 },
    #[error("has no column `{0}`, which its description names for its dates; correct the name")]
    NoDates(String),
    #[error(
        "is dated, and a table with one row for each customer is needed here; only a table in `history/` may have \
         `as_of` or `valid`"
    )]
    Dated,
    #[error(
        "has no `month` column, and the table that it labels is dated; give the month in which each loan began, as \
         `export labels` does"
    )]
    NoMonths,
    #[error("column `{column}`, row {row}: the date is missing; fill it in, or remove the row")]
    NoDate { column: String, row: u64 },
    #[error(
        "column `{column}`, row {row}: the cell is not a date; write it as 2026-01-31, or give its pattern as `csv.dates` \
         in the table's TOML file"
    )]
    BadDate { column: String, row: u64 },
    #[error(
        "column `{0}` has a time zone that is neither an offset nor a name such as Europe/Berlin; export it with one of \
         those, or as plain dates"
    )]
    UnknownZone(String),
    #[error(
        "column `{0}` has times in UTC, late on a month's last day, that may be local midnights of the next month's first; \
         add their zone to the table's TOML file, as in `zone = \"Europe/Berlin\"`, or `zone = \"UTC\"` if they are not"
    )]
    NoZone(String),
    #[error(
        "has only columns of dates, which a dated history leaves out; export the time since each date instead, such as \
         `months_since_late`"
    )]
    OnlyDates,
    #[error("column `{column}`, row {row}: the period ends before it begins; correct it, or remove the row")]
    EndsFirst { column: String, row: u64 },
    #[error(
        "row {row} has the same customer and date as row {first}; keep one row for each customer in a snapshot"
    )]
    TwiceAtOneDate { row: u64, first: u64 },
    #[error(
        "the periods of row {row} and row {first} overlap, and are of one customer; end each period where the next begins"
    )]
    Overlap { row: u64, first: u64 },
    #[error(
        "column `default`, row {row}: the label is not 0 or 1; correct it, make it null, or list the \
         column's words in the table's TOML file, with `label = {{ bad = [...], good = [...] }}`"
    )]
    BadLabel { row: u64 },
    #[error(
        "column `{column}`, row {row}: the label is neither `bad` nor `good` by the table's TOML file; add it \
         to one of those lists under `label`, or to `unknown` to score such customers without training on them"
    )]
    UnlistedLabel { column: String, row: u64 },
    #[error("has no column `{0}`, which the bank's history names under `loans`; correct the name")]
    NoLoanColumn(String),
    #[error("column `{column}`, row {row}: the loan has no ID; fill it in, or remove the row")]
    NoLoanId { column: String, row: u64 },
    #[error(
        "column `{column}`, row {row}: duplicate of the loan's ID in row {first}; keep one row for each loan"
    )]
    RepeatedLoan { column: String, row: u64, first: u64 },
    #[error(
        "has no month of loans that was {months} months old on {latest}, which is its latest date; list the older loans \
         too or, if it lists only matured ones, set `matures_months = 0`"
    )]
    NoneMatured { latest: String, months: u16 },
    #[error(
        "column `{column}`, row {row}: the loan is one of a few that come after a month with none, and its date would make \
         younger loans count as matured; correct the date or, if it is right, leave the label null until more loans follow"
    )]
    StrayLoan { column: String, row: u64 },
    #[error("has no column `{0}`; an update replaces whole rows, so give every column of the table")]
    NotWhole(String),
    #[error(
        "row {row} has no `{column}`; an update replaces whole rows, so give every column, with null for an empty one"
    )]
    PartialRow { column: String, row: u64 },
    #[error(
        "column `{column}`, row {row}: the cell is Debezium's placeholder for an unchanged value; an update replaces whole \
         rows, so have the feed send it, as with `REPLICA IDENTITY FULL`"
    )]
    Placeholder { column: String, row: u64 },
    #[error("row {row} is not a JSON object in UTF-8; write one whole object on each line")]
    NotJson { row: u64 },
    #[error("column `{0}` is gone, but the model was trained on it; restore it, or train afresh")]
    ColumnGone(String),
    #[error(
        "column `{column}`, row {row}: the model was trained on {trained_on} here; restore them, or train afresh"
    )]
    KindChanged { column: String, row: u64, trained_on: &'static str },
    #[error(
        "column `{column}`, row {row}: {stray}; correct that cell and any like it, and write dates as 2026-01-31. \
         If the whole column has changed, train afresh"
    )]
    Stray { column: String, row: u64, stray: &'static str },
}

impl Problem {
    /// The part of its text that only the table's owner may see. A server or a parser may quote credentials, a header
    /// that has lost its line break has cells among its names, and a nested type shows its keys.
    pub fn private_words(&mut self) -> Option<&mut String> {
        match self {
            Self::Within { problem, .. } => problem.private_words(),
            Self::Unreachable(words)
            | Self::Refused(words)
            | Self::NotToml { words, .. }
            | Self::DuplicateColumn(words) => Some(words),
            Self::Unsupported { found, .. } if found.contains('"') => Some(found),
            _ => None,
        }
    }

    /// Whether it is a fault of the place where the table is kept, and not of the table.
    pub fn may_pass(&self) -> bool {
        matches!(self, Self::Unreachable(_) | Self::Hung(_))
    }

    pub fn at(self, path: &Path) -> DataError {
        DataError::File { path: path.into(), problem: self }
    }

    /// Adds which file of a folder has the problem. An outage is left as it is, since no file is to blame.
    pub(crate) fn within(self, place: Option<String>) -> Self {
        match place {
            Some(place) if !self.may_pass() => Self::Within { problem: self.into(), place },
            _ => self,
        }
    }

    /// The rows that it names.
    pub(crate) fn rows(&self) -> Vec<u64> {
        match *self {
            Self::DuplicateRow { row, first, .. }
            | Self::UnclearOrder { row, first, .. }
            | Self::OrdersDisagree { row, first, .. }
            | Self::ToolsDisagree { row, first, .. }
            | Self::Unordered { row, first, .. }
            | Self::RepeatedLoan { row, first, .. }
            | Self::TwiceAtOneDate { row, first }
            | Self::Overlap { row, first } => vec![row, first],
            Self::CorruptColumn { row, .. }
            | Self::Ragged { row, .. }
            | Self::Endless { row }
            | Self::StrayQuote { row }
            | Self::FieldNotNumber { row, .. }
            | Self::BadId { row, .. }
            | Self::DuplicateId { row, .. }
            | Self::BadLabel { row }
            | Self::NoDate { row, .. }
            | Self::BadDate { row, .. }
            | Self::EndsFirst { row, .. }
            | Self::NotUtf8 { row: row @ 1.. }
            | Self::Totals { row }
            | Self::OtherDecimals { row }
            | Self::OtherEncoding { row }
            | Self::UnlikeFolder { row, .. }
            | Self::Stray { row, .. }
            | Self::RoundedId { row, .. }
            | Self::DottedId { row }
            | Self::FractionalId { row, .. }
            | Self::BadChange { row, .. }
            | Self::UndeclaredMark { row, .. }
            | Self::Inactive { row, .. }
            | Self::LoneOldImage { row }
            | Self::ForeignDeletion { row, .. }
            | Self::Nested { row, .. }
            | Self::PartialRow { row, .. }
            | Self::Placeholder { row, .. }
            | Self::LogOfChanges { row }
            | Self::Ambiguous { row, .. }
            | Self::OtherNotation { row, .. }
            | Self::OtherScale { row, .. }
            | Self::UnlistedLabel { row, .. }
            | Self::NoLoanId { row, .. }
            | Self::StrayLoan { row, .. }
            | Self::KindChanged { row, .. } => vec![row],
            _ => Vec::new(),
        }
    }
}
