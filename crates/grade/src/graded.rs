//! The graded file. Its rows are sorted by ID, since the order of an export can give away the column that it was
//! sorted by. A dated table's are sorted by their dates first.

use std::{io::Write, sync::Arc};

use anyhow::{Result, bail};
use arrow_array::{
    Array, ArrayRef, BooleanArray, Date32Array, Int8Array, RecordBatch, StringArray,
    TimestampMicrosecondArray, UInt8Array, UInt32Array, cast::AsArray, new_empty_array,
};
use arrow_cast::{cast, display::array_value_to_string};
use arrow_ord::{
    ord::make_comparator,
    sort::{SortColumn, lexsort_to_indices},
};
use arrow_schema::DataType;
use arrow_select::{concat::concat, filter::filter, take::take};
use data::{Calendar, Ending, GRADE_COLUMN, ID_COLUMN, Moment, Month, Period, SHARD_ROWS, Source};
use parquet::{arrow::ArrowWriter, basic::Compression, file::properties::WriterProperties};

use crate::grader::Grade;

#[derive(Default)]
pub(crate) struct Graded {
    ids: Vec<ArrayRef>,
    grades: Vec<Grade>,
    /// The names of a dated table's [columns of dates](Source::date_columns), and each row's period.
    date_columns: Vec<String>,
    periods: Vec<Period>,
    /// Whether a period's end names its last month, which a time would not show.
    ends_in_months: bool,
}

/// The graded file for a feed that had nothing to say.
pub fn write_no_grades(out: impl Write + Send) -> Result<()> {
    Graded { ids: vec![new_empty_array(&DataType::Utf8)], ..Graded::default() }.write(out).map(drop)
}

impl Graded {
    pub fn like(table: &Source, calendar: Option<&Calendar>) -> Self {
        let ends_in_months = calendar == Some(&Calendar::Periods(Ending::LastMonth));
        Self {
            date_columns: table.date_columns().map(String::from).collect(),
            ends_in_months,
            ..Self::default()
        }
    }

    /// Of a dated table's deleted rows, it keeps those that have a period.
    pub fn extend(&mut self, ids: ArrayRef, grades: Vec<Grade>, periods: &[Option<Period>]) {
        let is_kept = |at: usize| periods.get(at) != Some(&None);
        let kept = BooleanArray::from_iter((0..grades.len()).map(is_kept));
        self.ids.push(filter(&ids, &kept).expect("each ID has a grade"));
        self.grades.extend(grades.into_iter().enumerate().filter(|it| is_kept(it.0)).map(|it| it.1));
        self.periods.extend(periods.iter().flatten());
    }

    fn dates(&self) -> Vec<ArrayRef> {
        let times = |time: fn(&Period) -> Moment| -> ArrayRef {
            let times = self.periods.iter().map(time).map(|it| (it != Period::NO_END).then_some(it.0));
            Arc::new(TimestampMicrosecondArray::from_iter(times))
        };
        let days = self.periods.iter().map(|it| it.from.0.div_euclid(Moment::MICROS_PER_DAY) as i32);
        match self.date_columns.len() {
            0 => Vec::new(),
            1 => vec![Arc::new(Date32Array::from_iter_values(days))],
            _ if self.ends_in_months => vec![times(|it| it.from), self.last_months(&times(|it| it.to))],
            _ => vec![times(|it| it.from), times(|it| it.to)],
        }
    }

    /// The periods' `ends` as text, with each month's first instant as that month.
    fn last_months(&self, ends: &ArrayRef) -> ArrayRef {
        let text = |(at, Period { to, .. }): (usize, &Period)| match Month::of(*to) {
            month if month.start() == *to => Some(month.to_string()),
            _ => array_value_to_string(ends, at).ok().filter(|_| ends.is_valid(at)),
        };
        Arc::new(StringArray::from_iter(self.periods.iter().enumerate().map(text)))
    }

    /// Returns the number of rows. It writes nothing if an undated table has two grades for one customer.
    pub fn write(self, out: impl Write + Send) -> Result<usize> {
        let dates = self.dates();
        let first = self.ids.first().map(|ids| ids.data_type().clone());
        let kind =
            first.filter(|kind| self.ids.iter().all(|ids| ids.data_type() == kind)).unwrap_or(DataType::Utf8);
        // All the IDs together may be too long for one plain array of strings.
        let roomy = if kind == DataType::Utf8 { &DataType::LargeUtf8 } else { &kind };
        let pieces: Vec<_> = self.ids.into_iter().map(|ids| cast(&ids, roomy)).collect::<Result<_, _>>()?;
        let ids = concat(&Vec::from_iter(pieces.iter().map(AsRef::as_ref)))?;
        drop(pieces);
        let grades: ArrayRef = Arc::new(Int8Array::from(self.grades));
        // Shorter IDs come first, as `CustomerId` has it, so digits are in the same order as text and as integers.
        let lengths = ids.as_string_opt::<i64>().map(|ids| -> ArrayRef {
            Arc::new(UInt8Array::from_iter_values(ids.offsets().lengths().map(|length| length as u8)))
        });
        let keys = dates.iter().cloned().chain(lengths).chain([ids.clone(), grades.clone()]);
        let order = lexsort_to_indices(
            &Vec::from_iter(keys.map(|values| SortColumn { values, options: None })),
            None,
        )?;
        let (order, deletions) = match dates.is_empty() {
            true => without_repeats(&order, &ids, &grades)?,
            false => (order, BooleanArray::from_iter(self.periods.iter().map(|it| it.is_deletion()))),
        };
        let has_deletions = deletions.true_count() > 0;
        let batch = |start: usize, rows: usize| {
            let order = order.slice(start, rows.min(order.len() - start));
            let (ids, grades) = (cast(&take(&ids, &order, None)?, &kind)?, take(&grades, &order, None)?);
            let mut columns = vec![(ID_COLUMN, ids, false), (GRADE_COLUMN, grades, true)];
            for (name, dates) in self.date_columns.iter().zip(&dates) {
                columns.push((name, take(dates, &order, None)?, true));
            }
            if has_deletions {
                columns.push(("__deleted", take(&deletions, &order, None)?, false));
            }
            RecordBatch::try_from_iter_with_nullable(columns)
        };
        let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
        let mut writer = ArrowWriter::try_new(out, batch(0, 0)?.schema(), Some(properties))?;
        for start in (0..order.len()).step_by(SHARD_ROWS) {
            writer.write(&batch(start, SHARD_ROWS)?)?;
        }
        writer.close()?;
        Ok(order.len())
    }
}

/// Takes the `order` of an undated table's rows, in which one with no grade comes before its customer's others. Gives
/// that order without repeated deletions, and which rows must be marked as deleted.
///
/// A deletion beside a live row means nothing in a whole table, and may be the later of two changes. It keeps its mark, so
/// that the graded file is read, or refused, just as the raw one would be.
fn without_repeats(
    order: &UInt32Array,
    ids: &ArrayRef,
    grades: &ArrayRef,
) -> Result<(UInt32Array, BooleanArray)> {
    let compare = make_comparator(ids, ids, Default::default())?;
    let (mut kept, mut are_deleted) = (Vec::<u32>::with_capacity(order.len()), vec![false; order.len()]);
    for own in order.values().chunk_by(|&one, &next| compare(one as usize, next as usize).is_eq()) {
        let (deleted, live) = own.split_at(own.partition_point(|&row| grades.is_null(row as usize)));
        if let [row, _, ..] = live {
            bail!(
                "the table has more than one row for the duplicate ID `{}`; if it is a dated history, give `--table` \
                 its TOML file, with its `as_of` or `valid`",
                array_value_to_string(ids, *row as usize)?
            );
        }
        deleted.first().inspect(|&&row| are_deleted[row as usize] = !live.is_empty());
        kept.extend(deleted.first().into_iter().chain(live));
    }
    Ok((UInt32Array::from_iter_values(kept), are_deleted.into()))
}
