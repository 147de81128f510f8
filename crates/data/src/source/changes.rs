//! The columns in which a change feed says what happened to each row.
//!
//! A deleted row, and the old image of an updated one, still hold values, so those are blanked: a row of nulls is how a
//! member says that it has no record of a customer. A tool's own name, such as `_change_type`, is always obeyed. A name
//! such as `Op` or `is_deleted` could be a feature's, so its owner must say which it is before it may delete a row.

use std::collections::HashSet;

use charter::column_key;

use super::{Batch, Cells, Description, Doubted, Notation, Source, Value};
use crate::{DataError, Problem};

/// What one column says of its row.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Mark {
    /// True, or a time, if the row is deleted.
    Deleted,
    /// One of the [`WORDS`].
    Kind,
    /// SQL Server's number for the kind of change.
    Operation,
    /// Snowflake's word. Its streams are net changes in no order, so an insertion outranks a deletion.
    Action,
    /// Whether a deletion of Snowflake's or BigQuery's is the first half of an update.
    IsUpdate,
    /// It is no feature, since it gives only the row's place among its customer's changes. [`super::order`] reads that.
    Order,
}

/// What has happened to a row. If its marks disagree, the one that comes last here wins.
#[derive(Clone, Copy, PartialEq, PartialOrd, Eq, Ord)]
pub(crate) enum Change {
    Live,
    Deleted,
    OldImage,
}

/// Every release since 5.0.0 has obeyed these, so no description can turn them off.
const FIRST_MARKS: [&str; 2] = ["__deleted", "_fivetran_deleted"];
/// Names that only tools give. A [`Mark::IsUpdate`] comes after the mark that it qualifies.
const MARKS: &[(&str, Mark)] = &[
    ("__deleted", Mark::Deleted),
    ("_fivetran_deleted", Mark::Deleted),
    ("_ab_cdc_deleted_at", Mark::Deleted),
    ("_sdc_deleted_at", Mark::Deleted),
    ("_hoodie_is_deleted", Mark::Deleted),
    ("_peerdb_is_deleted", Mark::Deleted),
    ("_metadata_deleted", Mark::Deleted),
    ("_snowflake_deleted", Mark::Deleted),
    ("__hevo__marked_deleted", Mark::Deleted),
    ("__op", Mark::Kind),
    ("_change_type", Mark::Kind),
    ("_hoodie_operation", Mark::Kind),
    ("_metadata_change_type", Mark::Kind),
    ("header__change_oper", Mark::Kind),
    ("header__operation", Mark::Kind),
    ("sys_change_operation", Mark::Kind),
    ("__$operation", Mark::Operation),
    ("metadata$action", Mark::Action),
    ("metadata$isupdate", Mark::IsUpdate),
    ("_change_is_for_update", Mark::IsUpdate),
    ("_commit_version", Mark::Order),
    ("_change_ordinal", Mark::Order),
    ("sys_change_version", Mark::Order),
    ("header__change_seq", Mark::Order),
    ("__$start_lsn", Mark::Order),
    ("__$command_id", Mark::Order),
    ("__$seqval", Mark::Order),
];
/// The words that feeds use for each kind of change. A truncation means none, since it says nothing of any one
/// customer.
pub(super) const WORDS: [(&str, Option<Change>); 4] = [
    (
        "i c r u +i +u insert create read update upsert modify load refresh snapshot after update_postimage \
         update_after update-insert bootstrap-insert",
        Some(Change::Live),
    ),
    ("d -d delete deleted remove update-delete", Some(Change::Deleted)),
    ("b -u before beforeimage update_preimage update_before", Some(Change::OldImage)),
    ("t truncate", None),
];

/// Whether a deleted row is one of its customer's rows.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Deletions {
    /// It is, as in an update, where it withdraws a record.
    Count,
    /// It is not, as in a table.
    AreLeftOut,
}

/// What the marks of some rows say.
pub(crate) struct Changes {
    pub kinds: Vec<Change>,
}

pub(crate) fn is_first_mark(column: &str) -> bool {
    FIRST_MARKS.iter().any(|mark| mark.eq_ignore_ascii_case(column))
}

/// Whether a column has a tool's name, which is given in lower case. Formats that allow no `$` in a name put `_` there.
pub(super) fn is_named(column: &str, name: &str) -> bool {
    let is_alike = |(ours, theirs): (u8, u8)| ours == theirs.to_ascii_lowercase() || [ours, theirs] == *b"$_";
    name.len() == column.len() && name.bytes().zip(column.bytes()).all(is_alike)
}

/// A column's index in [`MARKS`], if any.
fn tools_mark(column: &str) -> Option<usize> {
    MARKS.iter().position(|(mark, _)| is_named(column, mark))
}

/// Whether a tool gives this name to a column that describes the change, and not the customer.
pub(crate) fn is_tools_mark(column: &str) -> bool {
    tools_mark(column).is_some()
}

/// The change that a feed's word stands for. The outer `None` is for a word that no feed uses.
pub(super) fn meaning_of(word: &str) -> Option<Option<Change>> {
    let has_it = |words: &str| words.split(' ').any(|it| it.eq_ignore_ascii_case(word));
    WORDS.iter().find(|(words, _)| has_it(words)).map(|&(_, change)| change)
}

/// Whether a feed's word is for a row that was read from the table, and not from its log.
pub(super) fn is_snapshot(word: &str) -> bool {
    ["r", "read", "load", "refresh", "snapshot", "bootstrap-insert"]
        .iter()
        .any(|it| it.eq_ignore_ascii_case(word))
}

impl Mark {
    pub(super) fn purpose(self) -> &'static str {
        match self {
            Self::Deleted => "marks deleted rows",
            Self::Kind | Self::Operation | Self::Action | Self::IsUpdate => "marks the kind of change",
            Self::Order => "gives the order of changes",
        }
    }

    /// The kind of mark that a column's name suggests, for one that is not in [`MARKS`].
    pub(super) fn suggested_by(column: &str) -> Self {
        let key = column_key(column);
        if key.contains("delet") || key.contains("remov") { Self::Deleted } else { Self::Kind }
    }

    /// Whether a cell of this mark is for a row that is new in its table.
    pub(super) fn says_inserted(self, cell: &str) -> bool {
        match self {
            Self::Kind | Self::Action => ["insert", "i"].iter().any(|it| it.eq_ignore_ascii_case(cell)),
            Self::Operation => cell.parse() == Ok(2.0),
            Self::Deleted | Self::IsUpdate | Self::Order => false,
        }
    }

    /// The change that a cell of this mark stands for. The outer `None` is for a cell that no such mark has.
    pub(super) fn read(self, cells: &Cells, at: usize) -> Option<Option<Change>> {
        if cells.is_null(at) {
            return Some(Some(Change::Live));
        }
        let cell = cells.value(at);
        // A flag may have been a float, or one of Oracle's decimals.
        let whole = cell.trim().split_once('.').filter(|(_, fraction)| fraction.bytes().all(|it| it == b'0'));
        match (self, whole.map_or(cell.trim(), |it| it.0).to_ascii_lowercase().as_str()) {
            (Self::Deleted | Self::IsUpdate, "true" | "t" | "yes" | "y" | "1") => Some(Some(Change::Deleted)),
            (Self::Deleted | Self::IsUpdate, "false" | "f" | "no" | "n" | "0") => Some(Some(Change::Live)),
            (Self::Deleted, _) => match { Notation::POINT }.read(cell.as_bytes()) {
                // 1970 and 9999 are how a column that allows no null says "never".
                Value::Time(seconds) if !(1e6..4e9).contains(&seconds) => Some(Some(Change::Live)),
                Value::Null => Some(Some(Change::Live)),
                Value::Time(_) | Value::Ambiguous | Value::Number(1e9..) => Some(Some(Change::Deleted)),
                Value::Number(_) | Value::Word => None,
            },
            (Self::Operation, "1") => Some(Some(Change::Deleted)),
            (Self::Operation, "2" | "4" | "5") => Some(Some(Change::Live)),
            (Self::Operation, "3") => Some(Some(Change::OldImage)),
            (Self::Kind | Self::Operation | Self::Action, word) => meaning_of(word),
            (Self::IsUpdate | Self::Order, _) => None,
        }
    }
}

impl Description {
    /// What `change_marks` says of a column.
    pub(super) fn declares(&self, column: &str) -> Option<bool> {
        self.change_marks.iter().find(|it| column_key(it.0) == column_key(column)).map(|it| *it.1)
    }

    /// The marks among a file's columns. One that is listed under `ignore` is still obeyed, or deleted rows would be
    /// served.
    pub(super) fn marks_among<'a>(&self, columns: impl Iterator<Item = &'a String>) -> Vec<(String, Mark)> {
        let mark = |column: &String| {
            let known = tools_mark(column);
            let mark = match (known, self.declares(column)) {
                _ if column == self.id() || column == self.label_column() => return None,
                (_, Some(false)) if !is_first_mark(column) => return None,
                (Some(at), _) => MARKS[at].1,
                (None, declared) => declared.map(|_| Mark::suggested_by(column))?,
            };
            Some((known, (column.clone(), mark)))
        };
        let mut marks = Vec::from_iter(columns.filter_map(mark));
        marks.sort_by_key(|&(known, _)| known);
        Vec::from_iter(marks.into_iter().map(|(_, mark)| mark))
    }
}

impl Changes {
    /// Reads some rows' marks. `columns` has the cells of each of the `marks`, of which there is at least one.
    pub(super) fn read(
        (table, marks): (&Description, &[(String, Mark)]),
        columns: Vec<Cells>,
        first_row: u64,
    ) -> Result<Self, Problem> {
        let mut changes = Self { kinds: vec![Change::Live; columns[0].len()] };
        let dated = |((column, mark), cells): (&(String, Mark), Cells)| match mark {
            Mark::Deleted => table.with_stated_dates(column, cells),
            _ => cells,
        };
        let columns = Vec::from_iter(marks.iter().zip(columns).map(dated));
        let all = || marks.iter().zip(&columns);
        for ((column, mark), cells) in all().filter(|it| it.0.1 != Mark::Order) {
            // Another tool's deletion may be what the update has written.
            let own = if is_named(column, "metadata$isupdate") { "metadata$action" } else { "_change_type" };
            let own = all().find(|it| is_named(&it.0.0, own));
            let is_own_deletion =
                |at| own.is_none_or(|((_, mark), cells)| mark.read(cells, at) == Some(Some(Change::Deleted)));
            for (at, kind) in changes.kinds.iter_mut().enumerate() {
                let unclear = || Problem::BadChange { column: column.clone(), row: first_row + at as u64 };
                let said = mark.read(cells, at).flatten().ok_or_else(unclear)?;
                *kind = match (mark, said, *kind) {
                    (Mark::IsUpdate, Change::Deleted, Change::Deleted) if is_own_deletion(at) => {
                        Change::OldImage
                    }
                    (Mark::IsUpdate, ..) => *kind,
                    _ => said.max(*kind),
                };
            }
        }
        Ok(changes)
    }

    /// For each row, whether its values are no longer the customer's.
    pub fn are_past(&self) -> Vec<bool> {
        self.kinds.iter().map(|&kind| kind != Change::Live).collect()
    }
}

impl Batch {
    pub(super) fn change(&self, at: usize) -> Change {
        self.changes.as_ref().map_or(Change::Live, |it| it.kinds[at])
    }

    pub fn has_old_image(&self) -> bool {
        self.changes.as_ref().is_some_and(|it| it.kinds.contains(&Change::OldImage))
    }
}

impl Source {
    pub(crate) fn change_marks(&self) -> impl Iterator<Item = &str> {
        self.marks.iter().map(|(name, _)| name.as_str())
    }

    pub(crate) fn unignored_marks(&self) -> impl Iterator<Item = &str> {
        self.change_marks().filter(|&mark| !self.ignored.contains(mark))
    }

    pub(crate) fn is_mark(&self, column: &str) -> bool {
        self.change_marks().any(|mark| mark == column)
    }

    /// Whether its rows say what kind of change they are, as those of a log do, and not only whether they are deleted.
    pub(crate) fn has_kinds_of_change(&self) -> bool {
        self.marks.iter().any(|(_, mark)| matches!(mark, Mark::Kind | Mark::Operation | Mark::Action))
    }

    /// Visits some of the file's columns, by their names there, with the values that deleted rows have in them.
    pub(super) fn scan_unmarked(
        &self,
        names: &[&str],
        mut visit: impl FnMut(Batch) + Send,
    ) -> Result<(), DataError> {
        let mut source = self.clone();
        source.marks.clear();
        source.columns.extend(names.iter().map(|&name| (name.into(), name.into())));
        source.scan_rows(names, |batch| {
            visit(batch);
            Ok(())
        })
    }

    /// Like [`Self::refuse_log_of_changes`], for a table whose rows are told apart by this column, as loans are.
    pub(super) fn refuse_log_keyed_by(&self, column: &str) -> Result<(), DataError> {
        self.refuse_undeclared_marks(Doubted::Table)?;
        if !self.has_kinds_of_change() {
            return Ok(());
        }
        let (mut kinds, mut keys, column) = (Vec::new(), Vec::new(), self.names_in_files(&[column])?);
        self.scan(&[], |batch| {
            kinds.extend((0..batch.ids.keys.len()).map(|at| batch.change(at)));
            Ok(())
        })?;
        self.scan_unmarked(&column, |batch| {
            keys.extend((0..batch.ids.keys.len()).map(|at| batch.columns[0].value(at)));
        })?;
        let with = |kind| (1..).zip(&keys).zip(&kinds).filter(move |it| *it.1 == kind).map(|it| it.0);
        let deleted = HashSet::<_>::from_iter(with(Change::Deleted).map(|(_, key)| key));
        let undone = with(Change::Live).find(|(_, key)| deleted.contains(key));
        undone.map_or(Ok(()), |(row, _)| Err(self.error(Problem::LogOfChanges { row })))
    }

    /// Refuses a table whose rows would be misread, since it is a log of changes, or may be one.
    pub(crate) fn refuse_log_of_changes(&self) -> Result<(), DataError> {
        self.refuse_undeclared_marks(Doubted::Table)?;
        // A table may keep a deleted row beside its customer's new one. In a log, the deletion may as well be the newer,
        // unless dates tell.
        if !self.has_kinds_of_change() || self.is_dated() || self.change_marks().any(is_first_mark) {
            return Ok(());
        }
        let mut deleted = HashSet::new();
        self.scan(&[], |batch| {
            let rows = batch.ids.keys.iter().enumerate();
            deleted.extend(rows.filter(|&(at, _)| batch.change(at) == Change::Deleted).map(|(_, &key)| key));
            Ok(())
        })?;
        if deleted.is_empty() {
            return Ok(());
        }
        self.scan(&[], |batch| match batch.live().find(|(_, key)| deleted.contains(key)) {
            Some((at, _)) => Err(self.error(Problem::LogOfChanges { row: batch.row_number(at) })),
            None => Ok(()),
        })
    }
}
