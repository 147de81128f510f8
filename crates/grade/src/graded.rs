//! The graded file. Its rows are sorted by ID, since the order of an export can give away the column that it was
//! sorted by.

use std::{io::Write, sync::Arc};

use anyhow::Result;
use arrow_array::{ArrayRef, Int8Array, RecordBatch, UInt8Array, cast::AsArray, new_empty_array};
use arrow_cast::cast;
use arrow_ord::sort::{SortColumn, lexsort_to_indices};
use arrow_schema::DataType;
use arrow_select::{concat::concat, take::take};
use data::{GRADE_COLUMN, ID_COLUMN, SHARD_ROWS};
use parquet::{arrow::ArrowWriter, basic::Compression, file::properties::WriterProperties};

use crate::grader::Grade;

#[derive(Default)]
pub(crate) struct Graded {
    ids: Vec<ArrayRef>,
    grades: Vec<Grade>,
}

/// The graded file for a feed that had nothing to say.
pub fn write_no_grades(out: impl Write + Send) -> Result<()> {
    Graded { ids: vec![new_empty_array(&DataType::Utf8)], grades: Vec::new() }.write(out).map(drop)
}

impl Graded {
    pub fn extend(&mut self, ids: ArrayRef, grades: Vec<Grade>) {
        self.ids.push(ids);
        self.grades.extend(grades);
    }

    /// Returns the number of rows.
    pub fn write(self, out: impl Write + Send) -> Result<usize> {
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
        let keys = lengths.into_iter().chain([ids.clone(), grades.clone()]);
        let order = lexsort_to_indices(
            &Vec::from_iter(keys.map(|values| SortColumn { values, options: None })),
            None,
        )?;
        let batch = |start: usize, rows: usize| {
            let order = order.slice(start, rows.min(order.len() - start));
            let (ids, grades) = (cast(&take(&ids, &order, None)?, &kind)?, take(&grades, &order, None)?);
            RecordBatch::try_from_iter_with_nullable([(ID_COLUMN, ids, false), (GRADE_COLUMN, grades, true)])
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
