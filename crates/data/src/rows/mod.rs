//! Whole rows as their owner handed them in. They stay raw, since each version bins them in its own way.

mod likeness;
mod lone;

use std::sync::Arc;

use arrow_array::{ArrayRef, BooleanArray, NullArray, RecordBatch, cast::AsArray};
use arrow_ipc::{
    MetadataVersion,
    reader::StreamReader,
    writer::{IpcWriteOptions, StreamWriter},
};
use arrow_schema::{ArrowError, Field, Schema};
use arrow_select::concat::concat_batches;
use charter::CustomerId;

pub use self::lone::LoneRow;
use crate::{
    DataError, ID_COLUMN, Preprocessing, Problem, RowBinner, Source,
    preprocessing::{Recorded, Shown},
    source::{Batch, Cells, DecimalMark, Deletions, Doubted, Notation, find_columns, is_first_mark},
};

/// The key, among a column's metadata, that says that its cells are text, and gives their [`Notation`] as JSON.
const NOTATION: &str = "notation";
/// Takes its place where the decimal mark is all that there is to say, which keeps a small update small.
const DECIMAL_MARK: &str = "decimal";
const MARKS: [(&str, Notation); 3] = [
    (".", Notation::POINT),
    (",", Notation { mark: Some(DecimalMark::Comma), ..Notation::POINT }),
    ("?", Notation::PRESUMED_POINT),
];
/// The column that says which rows a change feed had marked as deleted, if it could have. No CSV file can have the name.
pub(crate) const WITHDRAWN: &str = "\0withdrawn";
/// The key, among the rows' metadata, that says how much is [`Recorded`], and its values.
const RECORDED: &str = "units";
const UNITS: &str = "typed";
const DATES: &str = "dated";
/// A small Parquet file can hold a vast table.
const MAX_MEGABYTES: usize = 1024;

/// The features, and then the IDs. They are stored as an Arrow stream. The same rows from two formats may be unequal.
#[derive(Clone, Debug, PartialEq)]
pub struct Rows(RecordBatch);

#[derive(Clone, Copy, PartialEq)]
enum Reading {
    /// The rows are one submission.
    Whole,
    /// Each is a submission of its own. So customers may repeat, and no row may settle how another is written.
    Apart,
}

impl Source {
    /// Every row, in pieces of at most `piece_rows`. It fails unless `binner` can read them all, and each
    /// customer has only one, except in a change feed. Columns that `binner` does not know are kept for later versions.
    pub fn whole_rows(
        &self,
        is_label_holder: bool,
        binner: &RowBinner,
        piece_rows: usize,
    ) -> Result<Vec<Rows>, DataError> {
        let pieces = self.pieces(Reading::Whole, is_label_holder, binner, piece_rows);
        pieces.map_err(|error| self.unless_only_a_header(error, &binner.preprocessing))
    }

    /// A header alone is an empty submission. But rows that have lost their line breaks look like one with odd names.
    pub(crate) fn unless_only_a_header(&self, error: DataError, bins: &Preprocessing) -> DataError {
        if !error.is_empty() || bins.unread(&self.features(true)).is_empty() {
            return error;
        }
        let what = "a header with unknown columns and no row";
        self.error(Problem::Foreign(what, "keep its line breaks, as `curl --data-binary` does"))
    }

    /// There are none if the rows cannot be read [apart](Reading::Apart).
    fn pieces(
        &self,
        reading: Reading,
        is_label_holder: bool,
        binner: &RowBinner,
        piece_rows: usize,
    ) -> Result<Vec<Rows>, DataError> {
        let mut names = self.features(is_label_holder);
        // The bins may have been fitted before a mark was known for one, and have taken it for a feature.
        names.extend(self.unignored_marks());
        let source =
            if binner.preprocessing.has_whole_ids == Some(true) { &self.with_whole_ids() } else { self };
        let mut shown = vec![Shown::default(); binner.preprocessing.columns().len()];
        // A batch of wide rows ends early, so each piece is gathered from as many batches as it takes to fill it.
        let (mut pieces, mut room, mut bytes) = (Vec::<Vec<RecordBatch>>::new(), 0, 0);
        self.refuse_ambiguous_strings(&names, &binner.preprocessing)?;
        let bins = &binner.preprocessing;
        self.refuse_rows_of_other_tables()?;
        self.refuse_nested_cells(bins)?;
        self.refuse_undeclared_marks(match reading {
            Reading::Whole => Doubted::Update(bins),
            Reading::Apart => Doubted::EachRow(bins),
        })?;
        let last_rows = match self.feed().map(|feed| &feed.partial) {
            // One line's keys must not decide which of another's count.
            Some(gaps) if reading == Reading::Apart => {
                if self.change_marks().filter(|mark| is_first_mark(mark)).count() > 1
                    || gaps.keys().any(|column| !is_first_mark(column))
                {
                    return Ok(Vec::new());
                }
                None
            }
            Some(gaps) => {
                let unread = binner.preprocessing.unread(&Vec::from_iter(gaps.keys().map(String::as_str)));
                if let Some((column, &row)) = gaps.iter().find(|it| !unread.contains(&it.0.as_str())) {
                    return Err(self.error(Problem::PartialRow { column: column.clone(), row }));
                }
                Some(source.latest_rows()?.0)
            }
            None if reading == Reading::Whole && self.may_repeat_customers() => Some(source.latest_rows()?.0),
            None => None,
        };
        let places = find_columns(&names, &Vec::from_iter(bins.columns()));
        let mut take = |batch: &Batch| {
            // An old image that comes alone is refused, and it is then for its own reading to say so.
            if reading == Reading::Apart && batch.has_old_image() {
                return Err(Problem::LoneOldImage { row: batch.row_number(0) });
            }
            if binner.preprocessing.has_dotted_ids != Some(true) {
                batch.refuse_dotted_ids()?;
            }
            batch.refuse_other_decimals(binner.preprocessing.decimals_of_ids())?;
            let withdrawn = batch.deleted.clone().map(|it| Cells::Typed(Arc::new(BooleanArray::from(it))));
            let customers = Cells::Typed(Arc::new(batch.ids.text.clone()));
            let features = Vec::from_iter(batch.columns.iter().zip(&places).map(|(cells, place)| {
                if place.is_some_and(|at| bins.column(at).has_dates()) {
                    cells.maybe_in_days()
                } else {
                    cells.clone()
                }
            }));
            let ours = withdrawn.iter().map(|cells| (WITHDRAWN, cells)).chain([(ID_COLUMN, &customers)]);
            let all = names.iter().copied().zip(&features).chain(ours);
            let (fields, columns): (Vec<_>, _) = all.map(|(name, cells)| stored(name, cells)).unzip();
            let schema = Schema::new(fields).with_metadata([(RECORDED, UNITS)]);
            let rows = Rows(RecordBatch::try_new(schema.into(), columns).map_err(|_| Problem::Corrupt)?);
            binner.check(
                (&rows, batch.row_number(0)),
                &mut shown,
                (reading == Reading::Whole).then_some(source),
            )?;
            let rows = match &last_rows {
                Some(last) => {
                    let is_last = |(at, key)| last.get(key) == Some(&batch.row_number(at));
                    rows.filter(&Vec::from_iter(batch.ids.keys.iter().enumerate().map(is_last)))
                }
                None => rows,
            };
            bytes += rows.0.get_array_memory_size() + rows.len() * size_of::<charter::CustomerKey>();
            if bytes > MAX_MEGABYTES << 20 {
                return Err(Problem::VastSubmission { megabytes: MAX_MEGABYTES });
            }
            let mut start = 0;
            while start < rows.len() {
                if room == 0 {
                    pieces.push(Vec::new());
                    room = piece_rows;
                }
                let taken = room.min(rows.len() - start);
                pieces.last_mut().expect("a piece has room").push(rows.0.slice(start, taken));
                (start, room) = (start + taken, room - taken);
            }
            Ok(())
        };
        match last_rows.is_some() || reading == Reading::Apart {
            true => source.scan(&names, |batch| take(&batch).map_err(|problem| self.error(problem)))?,
            false => _ = source.scan_distinct(&names, Deletions::Count, take)?,
        }
        self.refuse_deletions_from_other_tables(bins)?;
        let are_dependent = |rows: &RecordBatch| binner.depend_on_each_other(&Rows(rows.clone()), &shown);
        match reading {
            Reading::Apart if pieces.iter().flatten().any(are_dependent) => return Ok(Vec::new()),
            Reading::Apart => {}
            Reading::Whole => binner.finish_check(&shown).map_err(|problem| self.error(problem))?,
        }
        let join = |parts: Vec<RecordBatch>| {
            concat_batches(parts[0].schema_ref(), &parts).and_then(|it| Rows(it).settled(binner, &shown))
        };
        pieces.into_iter().map(join).collect::<Result<_, _>>().map_err(|_| self.error(Problem::Corrupt))
    }

    /// An object or an array in NDJSON would pass for the name of an unknown category.
    fn refuse_nested_cells(&self, bins: &Preprocessing) -> Result<(), DataError> {
        let mut nested = self.feed().into_iter().flat_map(|feed| &feed.nested);
        nested
            .find(|it| bins.unread(&[it.0]).is_empty())
            .map_or(Ok(()), |(column, &row)| Err(self.error(Problem::Nested { column: column.clone(), row })))
    }

    /// A string in NDJSON may be a copy of the table's cell, or a feed's decimal, which has a point in every locale.
    /// So if the table has a decimal comma, nothing can tell what `"1.250"` is.
    fn refuse_ambiguous_strings(&self, names: &[&str], bins: &Preprocessing) -> Result<(), DataError> {
        let doubtful = self.feed().into_iter().flat_map(|feed| &feed.doubtful);
        let (doubtful, rows): (Vec<_>, Vec<_>) =
            doubtful.map(|(name, &row)| (name.as_str(), row)).filter(|it| names.contains(&it.0)).unzip();
        if doubtful.is_empty() {
            return Ok(());
        }
        let places = find_columns(&doubtful, &Vec::from_iter(bins.columns()));
        let has_comma = self.states_decimal_comma()
            || (0..bins.columns().len()).any(|at| bins.column(at).has_decimal_comma());
        let is_ambiguous = |place: &Option<usize>| {
            has_comma && place.is_none_or(|at| bins.column(at).categories().is_none())
        };
        places.iter().position(is_ambiguous).map_or(Ok(()), |at| {
            Err(self.error(Problem::AmbiguousString { column: doubtful[at].into(), row: rows[at] }))
        })
    }
}

fn stored(name: &str, cells: &Cells) -> (Field, ArrayRef) {
    match cells {
        Cells::Typed(cells) => (Field::new(name, cells.data_type().clone(), true), cells.clone()),
        Cells::Text(text, notation) | Cells::Strings(text, notation) | Cells::Folder(text, notation) => {
            let note = match MARKS.iter().find(|it| it.1 == Notation { delimiter: None, ..*notation }) {
                Some(&(mark, _)) => (DECIMAL_MARK, mark.into()),
                None => (NOTATION, serde_json::to_string(notation).expect("a notation is plain data")),
            };
            let field = Field::new(name, arrow_schema::DataType::Binary, true);
            (field.with_metadata([note]), Arc::new(text.clone()))
        }
    }
}

impl Rows {
    /// Writes down how each of the binner's columns was read, so that a later version, whose table may write its dates
    /// the other way round, reads the same values.
    fn settled(self, binner: &RowBinner, shown: &[Shown]) -> Result<Self, ArrowError> {
        let (mut fields, mut columns) = (self.0.schema_ref().fields().to_vec(), self.0.columns().to_vec());
        let places = find_columns(&Vec::from_iter(binner.preprocessing.columns()), &self.names());
        for (column, (at, shown)) in places.into_iter().zip(shown).enumerate() {
            if let Some((at, notation)) = at.zip(shown.notation)
                && let Some(text) = Cells::Typed(columns[at].clone()).text()
            {
                let is_of_dates = binner.preprocessing.column(column).has_dates();
                let notation =
                    Notation { is_presumed: false, may_count_days: false, is_of_dates, ..notation };
                let (field, cells) = stored(fields[at].name(), &Cells::Text(text, notation));
                (fields[at], columns[at]) = (field.into(), cells);
            }
        }
        let schema = Schema::new(fields).with_metadata([(RECORDED, DATES)]);
        RecordBatch::try_new(schema.into(), columns).map(Self)
    }

    /// For each row, whether a change feed had marked it as deleted. Such a row is all null, which withdraws the
    /// member's record. At the label holder it must not add a customer, as any other row would.
    pub fn withdrawn(&self) -> Vec<bool> {
        (0..self.len()).map(|line| self.is_withdrawn(line)).collect()
    }

    pub fn is_withdrawn(&self, line: usize) -> bool {
        let at = self
            .0
            .num_columns()
            .checked_sub(2)
            .filter(|&at| self.0.schema_ref().field(at).name() == WITHDRAWN);
        at.and_then(|at| self.0.column(at).as_boolean_opt()).is_some_and(|marks| marks.value(line))
    }

    #[expect(clippy::len_without_is_empty, reason = "there is always a row")]
    pub fn len(&self) -> usize {
        self.0.num_rows()
    }

    pub fn customers(&self) -> impl Iterator<Item = CustomerId> {
        (0..self.len()).map(|line| self.customer(line))
    }

    pub fn customer(&self, line: usize) -> CustomerId {
        let ids = self.0.column(self.0.num_columns() - 1).as_string::<i32>();
        ids.value(line).parse().expect("every ID was checked")
    }

    pub(crate) fn recorded(&self) -> Recorded {
        match self.0.schema_ref().metadata().get(RECORDED) {
            None => Recorded::Nothing,
            Some(value) if value == UNITS => Recorded::Units,
            // Release 6.0.0 also wrote `every` for this.
            Some(_) => Recorded::Dates,
        }
    }

    /// Of every column but the IDs.
    pub(crate) fn names(&self) -> Vec<&str> {
        self.0.schema_ref().fields()[..self.0.num_columns() - 1]
            .iter()
            .map(|field| field.name().as_str())
            .collect()
    }

    /// The cells of those of these columns that the rows have. Deletions need none.
    pub(crate) fn columns<'a>(&self, names: impl Iterator<Item = &'a str>) -> Vec<Option<Cells>> {
        let are_withdrawn = !self.withdrawn().contains(&false);
        let nulls = || are_withdrawn.then(|| Cells::Typed(Arc::new(NullArray::new(self.len()))));
        let places = find_columns(&Vec::from_iter(names), &self.names());
        places.into_iter().map(|at| at.map_or_else(nulls, |at| self.column(at))).collect()
    }

    fn column(&self, at: usize) -> Option<Cells> {
        let (cells, metadata) = (self.0.column(at), self.0.schema_ref().field(at).metadata());
        let notation = match (metadata.get(NOTATION), metadata.get(DECIMAL_MARK)) {
            (Some(json), _) => serde_json::from_str(json).ok()?,
            (None, Some(mark)) => MARKS.iter().find(|it| it.0 == mark)?.1,
            (None, None) => return Some(Cells::Typed(cells.clone())),
        };
        Some(Cells::Text(cells.as_binary_opt()?.clone(), notation))
    }

    #[must_use]
    pub fn slice(&self, start: usize, rows: usize) -> Self {
        Self(self.0.slice(start, rows))
    }

    #[must_use]
    pub fn filter(&self, chosen: &[bool]) -> Self {
        let chosen = BooleanArray::from(chosen.to_vec());
        Self(arrow_select::filter::filter_record_batch(&self.0, &chosen).expect("each row is chosen or not"))
    }

    /// These lines, in this order.
    #[must_use]
    pub fn take(&self, lines: &[usize]) -> Self {
        if lines.iter().copied().eq(0..self.len()) {
            return self.clone();
        }
        let lines = arrow_array::UInt64Array::from_iter_values(lines.iter().map(|&line| line as u64));
        Self(arrow_select::take::take_record_batch(&self.0, &lines).expect("the rows have those lines"))
    }

    /// Some lines of several parts of one update. Each is given by its part, and its place there.
    pub fn gather(parts: &[Self], lines: &[(usize, usize)]) -> Result<Self, DataError> {
        let parts = Vec::from_iter(parts.iter().map(|part| &part.0));
        arrow_select::interleave::interleave_record_batch(&parts, lines).map(Self).map_err(damaged)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let write = || {
            let tight = IpcWriteOptions::try_new(8, false, MetadataVersion::V5)?;
            let mut stream = StreamWriter::try_new_with_options(Vec::new(), self.0.schema_ref(), tight)?;
            stream.write(&self.0)?;
            stream.into_inner()
        };
        write().expect("memory takes any write")
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DataError> {
        let batch = StreamReader::try_new(bytes, None).map_err(damaged)?.next();
        batch.unwrap_or(Err(ArrowError::IpcError("it is empty".into()))).map(Self).map_err(damaged)
    }
}

fn damaged(error: ArrowError) -> DataError {
    DataError::Damaged { what: "update", reason: error.to_string() }
}
