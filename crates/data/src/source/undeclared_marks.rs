//! Columns such as `Op` and `is_deleted`, which may be a change feed's marks or may be features.
//!
//! To obey one on a guess could withdraw a sound record, and to pass over one could serve a deleted row. So a file is
//! refused if the answer matters, until its description gives it.

use std::collections::HashSet;

use arrow_array::BinaryArray;
use charter::column_key;

use super::{
    Cells, Notation, Source,
    changes::{Change, Mark, WORDS},
    find_columns,
};
use crate::{DataError, Preprocessing, Problem};

/// The column names, as keys, that feeds use for marks and that features might have too.
const PLAIN_NAMES: &str = "op optype opcode operation operationtype changetype changeop changeoperation cdcop \
    cdcoperation cdcflag cdctype dmlaction dmltype rowkind beforeafter beforeafterindicator deleted isdeleted deletedat \
    deletedon deleteddate deletedflag deleteflag softdeleted rowdeleted";
/// These names are doubted too in an update, if the model does not read the column.
const VAGUE_NAMES: &str = "type kind mode action actiontype event eventtype eventname change changed changeflag changekind image metadataaction metadata$action";
/// A name with one of these in it is doubted like the [`VAGUE_NAMES`].
const HINTS: [&str; 5] = ["delet", "remov", "cdc", "dml", "operation"];

impl Source {
    /// Refuses a column with a feed's name and nothing but a feed's words, if obeying it would take any row away.
    pub(crate) fn refuse_undeclared_marks(
        &self,
        bins: &Preprocessing,
        how: Doubted,
    ) -> Result<(), DataError> {
        let names =
            Vec::from_iter(self.features(true).into_iter().chain(self.ignored.iter().map(String::as_str)));
        let places = find_columns(&names, &Vec::from_iter(bins.columns()));
        for (column, place) in names.into_iter().zip(places) {
            let key = column_key(column);
            let is_stranger = how != Doubted::Table && place.is_none() && !self.ignored.contains(column);
            let is_among = |names: &str| names.split(' ').any(|it| it == key);
            let is_suspect = is_among(PLAIN_NAMES)
                || is_stranger && (is_among(VAGUE_NAMES) || HINTS.iter().any(|hint| key.contains(hint)));
            // It may be SQL Server's column under a plainer name.
            let mark = if is_stranger && key.ends_with("operation") {
                Mark::Operation
            } else {
                Mark::suggested_by(column)
            };
            if is_suspect
                && !self.is_mark(column)
                && self.description.declares(column).is_none()
                && !place.is_some_and(|at| has_values_of_its_own(bins, at))
                && let Some(row) = self.first_row_taken_by((column, mark), how)?
            {
                return Err(self.error(Problem::UndeclaredMark { column: column.into(), row }));
            }
        }
        Ok(())
    }

    /// The first live row that this column would take away if it were a mark. `None` if a cell shows that it is no
    /// mark.
    fn first_row_taken_by(
        &self,
        (column, mark): (&str, Mark),
        how: Doubted,
    ) -> Result<Option<u64>, DataError> {
        let (mut first, mut source) = (None, self.clone());
        source.columns.insert(column.into(), column.into());
        let scanned = source.scan_rows(&[column], |batch| {
            for (at, _) in batch.live() {
                match mark.read(&batch.columns[0], at) {
                    None if how != Doubted::EachRow => return Err(DataError::Cancelled),
                    None | Some(Some(Change::Live)) => {}
                    Some(_) => _ = first.get_or_insert(batch.row_number(at)),
                }
            }
            Ok(())
        });
        match scanned {
            Err(DataError::Cancelled) => Ok(None),
            // An ignored column may have any type or encoding.
            Err(error) if error.is_bad_input() && self.ignored.contains(column) => Ok(None),
            scanned => scanned.map(|()| first),
        }
    }
}

/// Which rows are searched for an undeclared mark.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Doubted {
    Table,
    Update,
    /// Each row is an update of its own, so none can show that another's cell is a feature's.
    EachRow,
}

/// Whether the model has learned values in this column that no mark has, so that `D` or `1` is just one more.
fn has_values_of_its_own(bins: &Preprocessing, at: usize) -> bool {
    let Some(categories) = bins.column(at).categories() else {
        return bins.column(at).has_amounts() && bins.has_a_unit(at);
    };
    let words = WORDS.iter().flat_map(|(words, _)| words.split(' ')).chain(["y", "n", "yes", "no", "f"]);
    let words = Cells::Text(BinaryArray::from_iter_values(Vec::from_iter(words)), Notation::POINT);
    let known = HashSet::<u8>::from_iter(categories.bin(&words).unwrap_or_default());
    known.into_iter().filter(|&byte| byte > crate::OTHER).count() < categories.told_apart()
}
