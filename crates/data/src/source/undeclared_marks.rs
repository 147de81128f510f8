//! Columns such as `Op` and `is_deleted`, which may be a change feed's marks or may be features.
//!
//! To obey one on a guess could withdraw a sound record, and to pass over one could serve a deleted row. So the rule is:
//! **if a column has a mark's name, and a cell that may take its row away, the file is refused** until its description
//! says what the column is. Only the column's values as a whole can show that it is a feature, and never one odd cell:
//! see [`Tally::shows_feature`]. In an update, those that count are the table's, as the model has learned them.

use std::collections::{BTreeSet, HashSet};

use arrow_array::BinaryArray;
use charter::column_key;

use super::{
    Cells, Notation, Source,
    changes::{Change, Mark, WORDS, is_first_mark},
    find_columns,
    order::may_mark_appended,
};
use crate::{DataError, OTHER, Preprocessing, Problem};

/// The column names, as keys, that feeds use for marks and that features might have too.
const PLAIN_NAMES: &str = "op optype opcode operation operationtype changetype changeop changeoperation cdcflag cdctype \
    dmlaction dmltype rowkind beforeafter beforeafterindicator deleted deletedflag deleteflag deletedind deleteind \
    delflag isremoved";
/// The same, for marks that give the time of a deletion.
const NAMES_OF_TIMES: &str = "deletedat deletedon deleteddate deletedate deletedtime deletetime deletedts deletedtimestamp datedeleted removedat";
/// What tools and warehouses put before those names.
const PREFIXES: [&str; 20] = [
    "cdc",
    "datastreammetadata",
    "dbt",
    "dms",
    "dw",
    "dwh",
    "etl",
    "hvr",
    "logical",
    "logically",
    "marked",
    "meta",
    "metadata",
    "record",
    "row",
    "soft",
    "source",
    "sourcemetadata",
    "src",
    "sys",
];
/// A name that ends in one of these is plain whatever comes before.
const ENDINGS: [&str; 2] = ["isdeleted", "isdelete"];
/// These names are doubted only in an update, and only if the table has no such column.
const VAGUE_NAMES: &str = "type kind mode action actiontype event eventtype eventname change changed changeflag changekind image metadataaction metadata$action";
/// A name with one of these in it is vague too, or plain if it begins with `_` as a tool's names do.
const HINTS: [&str; 5] = ["delet", "remov", "cdc", "dml", "operation"];
/// Under these names, as keys, false may mean that the row no longer holds.
const NAMES_OF_LIVE: &str =
    "active isactive activeflag fivetranactive iscurrent currentflag enabled isenabled isvalid";
/// Odd cells are common if they are at least one in so many.
const COMMON: u64 = 10;
/// No mark has so many values, so no more are kept.
const MANY_VALUES: usize = 64;

/// Which rows are searched for an undeclared mark.
#[derive(Clone, Copy)]
pub(crate) enum Doubted<'a> {
    Table,
    Update(&'a Preprocessing),
    /// Each row is an update of its own, so none can show that another's cell is a feature's.
    EachRow(&'a Preprocessing),
}

/// How much a column's name suggests a mark.
#[derive(Clone, Copy, PartialEq)]
enum Name {
    Vague,
    Plain,
    /// It says when the row was deleted. Times have too many spellings for any value to show otherwise.
    OfTime,
}

/// What a doubted column holds. Each pair has first what a mark might hold, and then what is odd for one.
#[derive(Default)]
struct Tally {
    cells: [u64; 2],
    values: [HashSet<String>; 2],
    /// The first live row that the column might take away.
    first_taken: Option<u64>,
}

impl Name {
    fn of(column: &str) -> Option<Self> {
        let key = column_key(column);
        let stems = Vec::from_iter(PREFIXES.iter().filter_map(|it| key.strip_prefix(it)).chain([&*key]));
        let is_among = |names: &str| names.split(' ').any(|name| stems.contains(&name));
        let has_hint = HINTS.iter().any(|hint| key.contains(hint));
        if is_among(NAMES_OF_TIMES) {
            Some(Self::OfTime)
        } else if is_among(PLAIN_NAMES)
            || ENDINGS.iter().any(|it| key.ends_with(it))
            || has_hint && column.starts_with('_')
        {
            Some(Self::Plain)
        } else {
            (has_hint || VAGUE_NAMES.split(' ').any(|it| it == key)).then_some(Self::Vague)
        }
    }
}

pub(super) fn may_be_mark(column: &str) -> bool {
    Name::of(column).is_some()
}

/// Whether a column with objects in it is a tool's own, as `datastream_metadata` is, and not a part of the row.
pub(super) fn is_metadata(column: &str) -> bool {
    column.starts_with('_') || ["meta", "cdc"].iter().any(|it| column_key(column).contains(it))
}

/// Whether a field within such a column is named like a mark.
pub(super) fn is_nested_mark(field: &str) -> bool {
    Name::of(field).is_some_and(|name| name != Name::Vague)
}

impl Tally {
    /// Counts a cell that is not null. Returns whether it might take its row away.
    fn add(&mut self, (name, mark): (Name, Mark), cells: &Cells, at: usize) -> bool {
        let (read, cell) = (mark.read(cells, at), cells.value(at).trim().to_lowercase());
        let is_phrase =
            mark != Mark::Deleted && ["insert", "update", "delet"].iter().any(|it| cell.contains(it));
        let takes_row = match read {
            Some(change) => change != Some(Change::Live),
            // A flag may be `X`, `-1` or `ja`.
            None => name != Name::Vague && (mark == Mark::Deleted || cell.contains("delet")),
        };
        let side = usize::from(read.is_none() && !is_phrase);
        self.cells[side] += 1;
        if self.values[side].len() < MANY_VALUES {
            self.values[side].insert(cell);
        }
        takes_row
    }

    /// A feature's odd values are varied, or else common. But a flag with two values is a flag, however it spells them.
    fn shows_feature(&self, (name, mark): (Name, Mark)) -> bool {
        let [usual, odd] = self.values.each_ref().map(HashSet::len);
        let are_varied = odd >= usual.max(2) && usual + odd > 2;
        let are_common = self.cells[1] * COMMON >= self.cells[0] + self.cells[1];
        match name {
            Name::OfTime => false,
            Name::Plain if mark == Mark::Deleted => are_varied,
            Name::Plain | Name::Vague => are_varied || are_common,
        }
    }
}

impl Source {
    /// Takes the columns of metadata that have a mark within them, where nothing reads it. Some tools repeat it in a
    /// column of its own. `__deleted` is no sign of that, since a line of NDJSON may lack it. Nor is a warehouse's mark,
    /// which may say only that the event was appended.
    pub(super) fn refuse_nested_marks(&self, columns: &BTreeSet<String>) -> Result<(), DataError> {
        let is_its_own = |name: &str| !is_first_mark(name) && !may_mark_appended(name);
        let is_repeated = self
            .marks
            .iter()
            .any(|(name, mark)| !matches!(mark, Mark::Order | Mark::IsUpdate) && is_its_own(name));
        let open = columns.iter().find(|it| !is_repeated && self.description.declares(it).is_none());
        open.map_or(Ok(()), |column| Err(self.error(Problem::NestedMark(column.clone()))))
    }

    pub(crate) fn refuse_undeclared_marks(&self, how: Doubted) -> Result<(), DataError> {
        let bins = match how {
            Doubted::Table => None,
            Doubted::Update(bins) | Doubted::EachRow(bins) => Some(bins),
        };
        for column in self.features(true).into_iter().chain(self.ignored.iter().map(String::as_str)) {
            let key = column_key(column);
            let says_live = NAMES_OF_LIVE.split(' ').any(|it| it == key);
            let is_open = |_: &Name| !self.is_mark(column) && self.description.declares(column).is_none();
            let name = Name::of(column).or(says_live.then_some(Name::Vague));
            let Some(name) = name.filter(is_open) else { continue };
            let place = |bins: &Preprocessing| find_columns(&[column], &Vec::from_iter(bins.columns()))[0];
            let learned = bins.and_then(|bins| Some((bins, place(bins)?)));
            let is_stranger = bins.is_some() && learned.is_none() && !self.ignored.contains(column);
            if name == Name::Vague && !is_stranger {
                continue;
            }
            if says_live {
                self.refuse_false_in(column)?;
                continue;
            }
            // It may be SQL Server's column under a plainer name.
            let mark = if is_stranger && key.ends_with("operation") {
                Mark::Operation
            } else {
                Mark::suggested_by(column)
            };
            let feature =
                learned.filter(|&(bins, at)| name != Name::OfTime && has_values_of_its_own(bins, at));
            let tally = self.tally(column, (name, mark), feature)?;
            // No table can speak for a column that is new, so its own rows may, if its name is only vague.
            let speaks_for_itself =
                matches!(how, Doubted::Table) || matches!(how, Doubted::Update(_)) && name == Name::Vague;
            if let Some(row) = tally.first_taken
                && !(speaks_for_itself && tally.shows_feature((name, mark)))
            {
                return Err(self.error(Problem::UndeclaredMark { column: column.into(), row }));
            }
        }
        Ok(())
    }

    /// Refuses a row that has false in a column such as `active`, unless a mark deletes it.
    fn refuse_false_in(&self, column: &str) -> Result<(), DataError> {
        self.scan_rows(&[column], |batch| {
            let cells = &batch.columns[0];
            let is_false =
                |at| !cells.is_null(at) && Mark::IsUpdate.read(cells, at) == Some(Some(Change::Live));
            batch.live().find(|&(at, _)| is_false(at)).map_or(Ok(()), |(at, _)| {
                Err(self.error(Problem::Inactive { column: column.into(), row: batch.row_number(at) }))
            })
        })
    }

    /// `feature` is the column's place in some bins, if they have learned it as a feature. What they know takes no row.
    fn tally(
        &self,
        column: &str,
        guess: (Name, Mark),
        feature: Option<(&Preprocessing, usize)>,
    ) -> Result<Tally, DataError> {
        let (mut tally, mut source) = (Tally::default(), self.clone());
        let categories = feature.and_then(|(bins, at)| bins.column(at).categories());
        if feature.is_some() && categories.is_none() {
            return Ok(tally);
        }
        source.columns.insert(column.into(), column.into());
        let scanned = source.scan_rows(&[column], |batch| {
            let cells = &batch.columns[0];
            let bytes = categories.and_then(|it| it.bin(cells).ok());
            for (at, _) in batch.live().filter(|&(at, _)| !cells.is_null(at)) {
                if tally.add(guess, cells, at) && bytes.as_ref().is_none_or(|bytes| bytes[at] <= OTHER) {
                    tally.first_taken.get_or_insert(batch.row_number(at));
                }
            }
            Ok(())
        });
        match scanned {
            // An ignored column may have any type or encoding.
            Err(error) if error.is_bad_input() && self.ignored.contains(column) => Ok(tally),
            scanned => scanned.map(|()| tally),
        }
    }
}

/// Whether the model has learned values in this column that no mark has, so that `D` or `1` is just one more.
fn has_values_of_its_own(bins: &Preprocessing, at: usize) -> bool {
    let Some(categories) = bins.column(at).categories() else {
        return bins.column(at).has_amounts() && bins.has_a_unit(at);
    };
    let words = WORDS.iter().flat_map(|(words, _)| words.split(' ')).chain(["y", "n", "yes", "no", "f"]);
    let words = Cells::Text(BinaryArray::from_iter_values(Vec::from_iter(words)), Notation::POINT);
    let known = HashSet::<u8>::from_iter(categories.bin(&words).unwrap_or_default());
    known.into_iter().filter(|&byte| byte > OTHER).count() < categories.told_apart()
}
