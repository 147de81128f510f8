//! Parquet, with one reader for each column. Threads share out the columns, so memory is a page for each
//! column, however many threads there are and however the writer sized its row groups.

use std::{
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use arrow_schema::{DataType, Schema, TimeUnit};
use parquet::arrow::{
    ProjectionMask,
    arrow_reader::{
        ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
        RowSelection,
    },
    parquet_to_arrow_schema,
};
use parquet::basic::{LogicalType, Type};
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};
use rayon::prelude::*;

use super::{BATCH_ROWS, Cells, Kind, Reader, cells::is_string, first_error, storage::Window};
use crate::Problem;

type Builder = ParquetRecordBatchReaderBuilder<Window>;

#[derive(Clone, Debug)]
pub(super) struct Footer(ArrowReaderMetadata);

impl Footer {
    pub fn read(file: &Window) -> Result<Self, Problem> {
        // Without the writer's Arrow schema, dictionary, large and view strings all read as plain strings.
        let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
        guarded(|| ArrowReaderMetadata::load(file, options).and_then(with_true_times))
            .map(Self)
            .filter(|footer| i64::try_from(footer.rows()).is_ok())
            .filter(|footer| footer.groups().try_fold(0, u64::checked_add) == Some(footer.rows()))
            .ok_or(Problem::Corrupt)
    }

    pub fn names(&self) -> Vec<String> {
        self.0.schema().fields().iter().map(|field| field.name().clone()).collect()
    }

    pub fn rows(&self) -> u64 {
        self.0.metadata().file_metadata().num_rows() as u64
    }

    pub fn type_of(&self, column: usize) -> &DataType {
        self.0.schema().field(column).data_type()
    }

    pub fn has_uuids(&self, column: usize) -> bool {
        let stored = &self.0.parquet_schema().root_schema().get_fields()[column];
        stored.get_basic_info().logical_type_ref() == Some(&LogicalType::Uuid)
    }

    /// Whether pandas has kept this column as its index, of which it may store no more than the two ends.
    pub fn has_index(&self, name: &str) -> bool {
        let mut notes = self.0.metadata().file_metadata().key_value_metadata().into_iter().flatten();
        let note = notes.find(|note| note.key == "pandas").and_then(|note| note.value.as_ref());
        let note: serde_json::Value = note.and_then(|it| serde_json::from_str(it).ok()).unwrap_or_default();
        note["index_columns"][0]["name"] == name
    }

    /// A writer gives a column of nulls whatever type it likes, so that counts as holding nothing.
    pub fn kind(&self, column: usize) -> Kind {
        let schema = self.0.parquet_schema();
        let leaf = (0..schema.num_columns()).find(|&leaf| schema.get_column_root_idx(leaf) == column);
        let is_null = |group: &RowGroupMetaData| {
            let nulls = leaf.and_then(|leaf| group.columns().get(leaf)?.statistics()?.null_count_opt());
            nulls == Some(group.num_rows() as u64)
        };
        match self.type_of(column) {
            kind if kind.is_null() || self.0.metadata().row_groups().iter().all(is_null) => Kind::Nothing,
            kind if is_string(kind) => Kind::Categories,
            _ => Kind::Numbers,
        }
    }

    /// How many rows each row group has.
    pub fn groups(&self) -> impl Iterator<Item = u64> {
        self.0.metadata().row_groups().iter().map(|group| group.num_rows() as u64)
    }

    pub fn all_groups(&self) -> Range<usize> {
        0..self.0.metadata().num_row_groups()
    }

    fn windows(
        &self,
        file: &Window,
        columns: &[usize],
        groups: &Range<usize>,
    ) -> Result<impl Fn() -> Window + Sync + use<>, Problem> {
        let wanted = ProjectionMask::roots(self.0.parquet_schema(), columns.iter().copied());
        let groups = self.0.metadata().row_groups().get(groups.clone()).ok_or(Problem::Changed)?;
        let chunks = groups.iter().flat_map(|group| group.columns().iter().enumerate());
        let place = |(_, chunk): (_, &ColumnChunkMetaData)| {
            let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset());
            start as u64..start.saturating_add(chunk.compressed_size()) as u64
        };
        file.for_chunks(chunks.filter(|&(leaf, _)| wanted.leaf_included(leaf)).map(place).collect())
    }

    pub fn readers(
        &self,
        file: &Window,
        columns: &[usize],
        groups: &Range<usize>,
    ) -> Result<Vec<ColumnReader>, Problem> {
        let window = self.windows(file, columns, groups)?;
        let left = self.groups().take(groups.end).skip(groups.start).sum();
        let open = |&column: &usize| {
            let batches =
                self.open(window(), column, groups, |builder| builder.with_batch_size(BATCH_ROWS))?;
            Ok(ColumnReader {
                name: self.0.schema().field(column).name().clone(),
                batches: Some(batches),
                left,
            })
        };
        first_error(columns.par_iter().map(open))
    }

    /// These rows of these columns, counted within these groups. The pages between are still decompressed, but their values are skipped.
    pub fn pick(
        &self,
        file: &Window,
        columns: &[usize],
        groups: &Range<usize>,
        rows: &[usize],
    ) -> Result<Vec<Cells>, Problem> {
        let (window, ranges) = (self.windows(file, columns, groups)?, rows.iter().map(|&row| row..row + 1));
        let selection =
            RowSelection::from_consecutive_ranges(ranges, rows.last().map_or(0, |&last| last + 1));
        let pick = |&column: &usize| {
            let select =
                |builder: Builder| builder.with_batch_size(rows.len()).with_row_selection(selection.clone());
            let mut reader = self.open(window(), column, groups, select)?;
            let batch = guarded(|| reader.next().transpose()).flatten();
            let batch = batch.filter(|batch| batch.num_rows() == rows.len() && batch.num_columns() == 1);
            batch.map(|batch| Cells::Typed(batch.column(0).clone())).ok_or(Problem::Corrupt)
        };
        first_error(columns.par_iter().map(pick))
    }

    fn open(
        &self,
        file: Window,
        column: usize,
        groups: &Range<usize>,
        adjust: impl FnOnce(Builder) -> Builder,
    ) -> Result<ParquetRecordBatchReader, Problem> {
        let field = self.0.schema().field(column);
        if !Cells::supports(field.data_type()) {
            return Err(Problem::Unsupported {
                column: field.name().clone(),
                found: field.data_type().to_string(),
                wanted: "flat columns of numbers, booleans, dates or strings, or list it under `ignore`",
            });
        }
        let reader = guarded(|| {
            let builder =
                Builder::new_with_metadata(file, self.0.clone()).with_row_groups(groups.clone().collect());
            adjust(builder.with_projection(ProjectionMask::roots(self.0.parquet_schema(), [column]))).build()
        });
        reader.ok_or(Problem::Corrupt)
    }
}

/// Corrects three types. Spark's timestamps would be read as nanoseconds, in which the year 9999 wraps round to 1816.
/// And only the writer's Arrow schema tells a duration from an integer, or a date that arrow-rs stores in milliseconds.
fn with_true_times(plain: ArrowReaderMetadata) -> parquet::errors::Result<ArrowReaderMetadata> {
    let stored = plain.parquet_schema();
    let written = parquet_to_arrow_schema(stored, plain.metadata().file_metadata().key_value_metadata()).ok();
    let mut fields: Vec<_> = plain.schema().fields().iter().map(|field| field.as_ref().clone()).collect();
    for (at, (field, stored)) in fields.iter_mut().zip(stored.root_schema().get_fields()).enumerate() {
        let written = written.as_ref().and_then(|schema| schema.fields().get(at)).map(|it| it.data_type());
        let written =
            written.map(|kind| if let DataType::Dictionary(_, values) = kind { values } else { kind });
        match (field.data_type(), written) {
            (DataType::Timestamp(..), _) if stored.get_physical_type() == Type::INT96 => {
                field.set_data_type(DataType::Timestamp(TimeUnit::Microsecond, None));
            }
            (DataType::Int64, Some(duration @ DataType::Duration(_))) => {
                field.set_data_type(duration.clone())
            }
            (DataType::Int64, Some(DataType::Date64)) => {
                field.set_data_type(DataType::Timestamp(TimeUnit::Millisecond, None));
            }
            _ => {}
        }
    }
    if plain.schema().fields().iter().map(AsRef::as_ref).eq(&fields) {
        return Ok(plain);
    }
    let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(fields)));
    ArrowReaderMetadata::try_new(plain.metadata().clone(), options)
}

pub(super) struct ColumnReader {
    name: String,
    /// Its pages and dictionary are let go as soon as the last row has been read.
    batches: Option<ParquetRecordBatchReader>,
    /// The rows that are still to be read.
    left: u64,
}

impl ColumnReader {
    pub fn read(&mut self, first_row: u64) -> Result<Option<Cells>, Problem> {
        let Some(batches) = &mut self.batches else { return Ok(None) };
        // Every column must yield just the rows that the footer promised, or they would fall out of step.
        let mut next = |due| match guarded(|| batches.next().transpose()) {
            Some(None) if due == 0 => Ok(None),
            Some(Some(batch)) if batch.num_rows() == due && batch.num_columns() == 1 => {
                Ok(Some(Cells::Typed(batch.column(0).clone())))
            }
            _ => Err(Problem::CorruptColumn { column: self.name.clone(), row: first_row }),
        };
        let due = self.left.min(BATCH_ROWS as u64);
        let cells = next(due as usize)?;
        self.left -= due;
        if self.left == 0 {
            next(0)?;
            self.batches = None;
        }
        Ok(cells)
    }
}

impl Reader for Vec<ColumnReader> {
    fn read(&mut self, first_row: u64) -> Result<Option<Vec<Cells>>, Problem> {
        Ok(first_error(self.par_iter_mut().map(|column| column.read(first_row)))?.into_iter().collect())
    }
}

/// The parquet crate fails on most corrupt files, but panics on some.
fn guarded<T, E>(read: impl FnOnce() -> Result<T, E>) -> Option<T> {
    catch_unwind(AssertUnwindSafe(read)).ok()?.ok()
}
