//! Parquet, with one reader for each column. Threads share out the columns, so memory is a page for each
//! column, however many threads there are and however the writer sized its row groups.

use std::panic::{AssertUnwindSafe, catch_unwind};

use parquet::arrow::{
    ProjectionMask,
    arrow_reader::{
        ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
        RowSelection,
    },
};
use rayon::prelude::*;

use super::{BATCH_ROWS, Cells, Reader, snapshot::Snapshot};
use crate::Problem;

type Builder = ParquetRecordBatchReaderBuilder<Snapshot>;

#[derive(Debug)]
pub(super) struct Footer(ArrowReaderMetadata);

impl Footer {
    pub fn read(file: &Snapshot) -> Result<Self, Problem> {
        // Without the writer's Arrow schema, dictionary, large and view strings all read as plain strings.
        let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
        guarded(|| ArrowReaderMetadata::load(file, options)).map(Self).ok_or(Problem::Corrupt)
    }

    pub fn names(&self) -> Vec<String> {
        self.0.schema().fields().iter().map(|field| field.name().clone()).collect()
    }

    pub fn reader(&self, file: &Snapshot, columns: &[usize]) -> Result<ParquetReader, Problem> {
        let rows = self.0.metadata().file_metadata().num_rows().try_into().map_err(|_| Problem::Corrupt)?;
        let open = |&column: &usize| self.open(file, column, |builder| builder.with_batch_size(BATCH_ROWS));
        Ok(ParquetReader { columns: columns.iter().map(open).collect::<Result<_, _>>()?, rows })
    }

    /// These rows of these columns. The pages between are still decompressed, but their values are skipped.
    pub fn pick(&self, file: &Snapshot, columns: &[usize], rows: &[u64]) -> Result<Vec<Cells>, Problem> {
        let ranges = rows.iter().map(|&row| row as usize..row as usize + 1);
        let selection =
            RowSelection::from_consecutive_ranges(ranges, rows.last().map_or(0, |&last| last as usize + 1));
        let pick = |&column: &usize| {
            let select =
                |builder: Builder| builder.with_batch_size(rows.len()).with_row_selection(selection.clone());
            let (name, mut reader) = self.open(file, column, select)?;
            let batch = guarded(|| reader.next().transpose()).flatten();
            let batch = batch.filter(|batch| batch.num_rows() == rows.len() && batch.num_columns() == 1);
            batch
                .map(|batch| Cells::Typed(batch.column(0).clone()))
                .ok_or(Problem::CorruptColumn { column: name, row: 1 })
        };
        // Collected twice, so that the error is the first column's whichever thread finishes first.
        columns.par_iter().map(pick).collect::<Vec<_>>().into_iter().collect()
    }

    fn open(
        &self,
        file: &Snapshot,
        column: usize,
        adjust: impl FnOnce(Builder) -> Builder,
    ) -> Result<(String, ParquetRecordBatchReader), Problem> {
        let field = self.0.schema().field(column);
        if !Cells::supports(field.data_type()) {
            return Err(Problem::Unsupported {
                column: field.name().clone(),
                found: field.data_type().to_string(),
                wanted: "flat columns of numbers, booleans, dates or strings",
            });
        }
        let reader = guarded(|| {
            let builder = Builder::new_with_metadata(file.clone(), self.0.clone());
            adjust(builder.with_projection(ProjectionMask::roots(self.0.parquet_schema(), [column]))).build()
        });
        Ok((field.name().clone(), reader.ok_or(Problem::Corrupt)?))
    }
}

pub(super) struct ParquetReader {
    columns: Vec<(String, ParquetRecordBatchReader)>,
    rows: u64,
}

impl Reader for ParquetReader {
    fn read(&mut self, first_row: u64) -> Result<Option<Vec<Cells>>, Problem> {
        // Every column must yield just the rows that the footer promised, or they would fall out of step.
        let due = (self.rows + 1 - first_row).min(BATCH_ROWS as u64) as usize;
        let columns: Vec<_> = (self.columns.par_iter_mut())
            .map(|(name, reader)| match guarded(|| reader.next().transpose()) {
                Some(None) if due == 0 => Ok(None),
                Some(Some(batch)) if batch.num_rows() == due && batch.num_columns() == 1 => {
                    Ok(Some(Cells::Typed(batch.column(0).clone())))
                }
                _ => Err(Problem::CorruptColumn { column: name.clone(), row: first_row }),
            })
            .collect();
        columns.into_iter().collect()
    }
}

/// The parquet crate fails on most corrupt files, but panics on some.
fn guarded<T, E>(read: impl FnOnce() -> Result<T, E>) -> Option<T> {
    catch_unwind(AssertUnwindSafe(read)).ok()?.ok()
}
