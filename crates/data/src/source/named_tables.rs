//! An event counts only for its own table. Most tools can write every table's changes to one stream, and a deletion
//! from any table that has the customer's ID would otherwise withdraw the whole record.

use charter::column_key;

use super::{Description, Source, changes::is_named, undeclared_marks::may_be_mark};
use crate::{DataError, ID_COLUMN, Preprocessing, Problem};

/// Beside this column, plain names such as `table` and `pos` are GoldenGate's.
pub(super) const GOLDENGATES_KIND: &str = "op_type";
/// The columns in which a flat row names its database, its schema and its table.
const NAMING: [&[&str]; 3] = [
    &["__db", "__source_db"],
    &["__schema", "__source_schema", "_metadata_schema"],
    &["__table", "__source_table", "_metadata_table"],
];
/// How the names begin that tools give to their own columns.
const TOOLS_PREFIXES: [&str; 6] = ["_", "header__", "ar_h_", "sys_change_", "metadata$", "metadata_"];

/// The positions of the columns that name a flat row's table, from the widest part of the name to the table's own.
pub(super) fn naming_columns<'a>(names: impl Iterator<Item = &'a str> + Clone) -> Vec<usize> {
    let find = |ours: &[&str]| names.clone().position(|name| ours.iter().any(|it| is_named(name, it)));
    let Some(table) =
        find(NAMING[2]).or_else(|| find(&["table"]).filter(|_| find(&[GOLDENGATES_KIND]).is_some()))
    else {
        return Vec::new();
    };
    find(NAMING[0]).into_iter().chain(find(NAMING[1])).chain([table]).collect()
}

/// A name such as `hr.public.staff`. `None` if the last part, which is the table's own, is empty.
pub(super) fn full_name(parts: &[impl AsRef<str>]) -> Option<String> {
    let filled = parts.iter().map(|it| it.as_ref().trim()).filter(|it| !it.is_empty());
    (!parts.last()?.as_ref().trim().is_empty()).then(|| Vec::from_iter(filled).join(".").to_lowercase())
}

/// Tells this table's events from the others, through one submission.
pub(super) struct Tables {
    stated: Vec<String>,
    /// For each stated name, or for any if none is stated, the one table that has answered to it, and its first row.
    met: Vec<Option<(String, u64)>>,
}

impl Tables {
    pub fn of(table: &Description) -> Self {
        let stated = Vec::from_iter(table.feed.table.iter().map(|it| it.to_lowercase()));
        Self { met: vec![None; stated.len().max(1)], stated }
    }

    pub fn is_ours(&mut self, name: &str, row: u64) -> Result<bool, Problem> {
        // DMS and Maxwell keep their notes in tables of their own.
        let is_tools = name.split('.').any(|it| it.starts_with("awsdms_"))
            || matches!(name, "maxwell.bootstrap" | "maxwell.heartbeats");
        // Either name may leave out the database or the schema.
        let abridges = |short: &str, long: &str| {
            let (mut short, mut long) = (short.rsplit('.'), long.rsplit('.'));
            short.next() == long.next() && short.all(|part| long.any(|it| it == part))
        };
        let place = match self.stated[..] {
            [] => (!is_tools).then_some(0),
            _ => self.stated.iter().position(|stated| abridges(stated, name) || abridges(name, stated)),
        };
        match place.map(|at| self.met[at].get_or_insert_with(|| (name.into(), row))) {
            Some((met, first)) if met != name => Err(Problem::SeveralTables { row, first: *first }),
            met => Ok(met.is_some()),
        }
    }
}

impl Source {
    /// Refuses CSV or Parquet that names another table. NDJSON has left such lines out, but these have one table's
    /// columns.
    pub(crate) fn refuse_rows_of_other_tables(&self) -> Result<(), DataError> {
        let all = Vec::from_iter(self.columns.values().chain(&self.ignored).map(String::as_str));
        let names = Vec::from_iter(naming_columns(all.iter().copied()).into_iter().map(|at| all[at]));
        // A whole table may be made of shards, and nothing in it withdraws a record.
        let is_plain_table =
            !self.may_be_submission() && self.marks.is_empty() && self.description.feed.table.is_empty();
        if names.is_empty() || self.feed().is_some() || is_plain_table {
            return Ok(());
        }
        let (mut tables, mut outcome) = (Tables::of(&self.description), Ok(()));
        self.scan_unmarked(&names, |batch| {
            let check = |at| {
                let parts =
                    batch.columns.iter().map(|it| if it.is_null(at) { String::new() } else { it.value(at) });
                let (name, row) = (full_name(&Vec::from_iter(parts)), batch.row_number(at));
                let is_ours = name.map_or(Ok(true), |name| tables.is_ours(&name, row))?;
                is_ours.then_some(()).ok_or(Problem::OtherTable { row })
            };
            if outcome.is_ok() {
                outcome = (0..batch.ids.keys.len()).try_for_each(check);
            }
        })?;
        outcome.map_err(|problem| self.error(problem))
    }

    /// Refuses a deletion that has a column which the table lacks, and lacks one which the model reads. A sound one has
    /// only its keys, or else a whole row. It is for a submission whose live rows are known to be whole.
    pub(crate) fn refuse_deletions_from_other_tables(&self, bins: &Preprocessing) -> Result<(), DataError> {
        let all = Vec::from_iter(self.columns.values().map(String::as_str));
        let deletions = match self.feed() {
            Some(feed) => feed.unvouched_deletions(),
            None if self.marks.is_empty() => return Ok(()),
            None if !self.description.feed.table.is_empty()
                && !naming_columns(all.iter().copied()).is_empty() =>
            {
                return Ok(());
            }
            None => vec![(1, all)],
        };
        for (row, names) in deletions.into_iter().filter(|it| !bins.reads_only(&it.1)) {
            let naming =
                Vec::from_iter(naming_columns(names.iter().copied()).into_iter().map(|at| names[at]));
            let table = &self.description;
            let known =
                table.ignore.iter().map(String::as_str).chain([table.id(), table.label_column(), ID_COLUMN]);
            let known = Vec::from_iter(known.map(column_key));
            let is_expected = |name: &str| {
                known.contains(&column_key(name))
                    || TOOLS_PREFIXES.iter().any(|it| name.to_lowercase().starts_with(it))
                    || naming.contains(&name)
                    || self.is_mark(name)
                    || may_be_mark(name)
                    || self.gives_order(name)
            };
            if let Some(column) = bins.unread(&names).into_iter().find(|name| !is_expected(name)) {
                return Err(self.error(Problem::ForeignDeletion { column: column.into(), row }));
            }
        }
        Ok(())
    }
}
