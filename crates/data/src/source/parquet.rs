//! Parquet, with one reader for each column, which holds a page at a time however the writer sized its row groups.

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
use parquet::{column::page::PageReader, file::serialized_reader::SerializedPageReader};
use rayon::prelude::*;

use super::{
    BATCH_ROWS, Cells, Kind, Reader,
    cells::is_string,
    coded::{Coded, Stored},
    first_error,
    pages::Pages,
    storage::Window,
};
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

    fn leaf(&self, column: usize) -> Option<usize> {
        let schema = self.0.parquet_schema();
        (0..schema.num_columns()).find(|&leaf| schema.get_column_root_idx(leaf) == column)
    }

    /// A writer gives a column of nulls whatever type it likes, so that counts as holding nothing.
    pub fn kind(&self, column: usize) -> Kind {
        let leaf = self.leaf(column);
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

    /// Where each row group's bytes begin. They rise, whatever the file says.
    pub fn group_starts(&self) -> impl Iterator<Item = u64> {
        self.0.metadata().row_groups().iter().scan(0, |start, group| {
            *start = group.columns().iter().map(|chunk| place(chunk).start).min().unwrap_or(0).max(*start);
            Some(*start)
        })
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
        file.for_chunks(
            chunks.filter(|&(leaf, _)| wanted.leaf_included(leaf)).map(|it| place(it.1)).collect(),
        )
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
            let (place, file) = (Place { footer: self.clone(), column, groups: groups.clone() }, window());
            place.require_support()?;
            Ok(ColumnReader { pages: place.pages(&file), batches: None, place, file, read: 0, left })
        };
        columns.iter().map(open).collect()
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
            let (place, file) = (Place { footer: self.clone(), column, groups: groups.clone() }, window());
            place.require_support()?;
            if let Some(cells) = guarded(|| place.pages(&file).and_then(|pages| pages.pick(rows)).ok_or(())) {
                return Ok(Cells::Typed(cells));
            }
            let select =
                |builder: Builder| builder.with_batch_size(rows.len()).with_row_selection(selection.clone());
            let mut reader = place.batches(file, select).ok_or(Problem::Corrupt)?;
            let batch = guarded(|| reader.next().transpose()).flatten();
            let batch = batch.filter(|batch| batch.num_rows() == rows.len() && batch.num_columns() == 1);
            batch.map(|batch| Cells::Typed(batch.column(0).clone())).ok_or(Problem::Corrupt)
        };
        first_error(columns.par_iter().map(pick))
    }
}

fn place(chunk: &ColumnChunkMetaData) -> Range<u64> {
    let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset());
    start as u64..start.saturating_add(chunk.compressed_size()) as u64
}

/// One column of some row groups.
struct Place {
    footer: Footer,
    column: usize,
    groups: Range<usize>,
}

impl Place {
    fn name(&self) -> String {
        self.footer.0.schema().field(self.column).name().clone()
    }

    fn require_support(&self) -> Result<(), Problem> {
        let kind = self.footer.type_of(self.column);
        Cells::supports(kind).then_some(()).ok_or_else(|| Problem::Unsupported {
            column: self.name(),
            found: kind.to_string(),
            wanted: "flat columns of numbers, booleans, dates or strings, or list it under `ignore`",
        })
    }

    fn batches(
        &self,
        file: Window,
        adjust: impl FnOnce(Builder) -> Builder,
    ) -> Option<ParquetRecordBatchReader> {
        guarded(|| {
            let builder = Builder::new_with_metadata(file, self.footer.0.clone());
            let column = ProjectionMask::roots(self.footer.0.parquet_schema(), [self.column]);
            adjust(builder.with_row_groups(self.groups.clone().collect()).with_projection(column)).build()
        })
    }

    fn pages(&self, file: &Window) -> Option<Pages> {
        let leaf = self.footer.leaf(self.column)?;
        let stored = self.footer.0.parquet_schema().column(leaf);
        (stored.max_rep_level() == 0 && stored.max_def_level() <= 1).then_some(())?;
        let (metadata, file) = (self.footer.0.metadata().clone(), Arc::new(file.clone()));
        let chunks = self.groups.clone().map(move |group| -> Option<(Box<dyn PageReader>, _)> {
            let group = metadata.row_group(group);
            let (chunk, rows) = (group.columns().get(leaf)?, group.num_rows() as usize);
            Some((Box::new(SerializedPageReader::new(file.clone(), chunk, rows, None).ok()?), rows))
        });
        Pages::new(
            Box::new(chunks),
            self.footer.type_of(self.column),
            stored.physical_type(),
            stored.max_def_level() == 1,
        )
    }
}

/// Corrects four types. Spark's timestamps would be read as nanoseconds, in which the year 9999 wraps round to 1816.
/// And only the writer's Arrow schema has a time's zone, or tells a duration from an integer, or a date that arrow-rs stores
/// in milliseconds.
fn with_true_times(plain: ArrowReaderMetadata) -> parquet::errors::Result<ArrowReaderMetadata> {
    let stored = plain.parquet_schema();
    let written = parquet_to_arrow_schema(stored, plain.metadata().file_metadata().key_value_metadata()).ok();
    let mut fields: Vec<_> = plain.schema().fields().iter().map(|field| field.as_ref().clone()).collect();
    for (at, (field, stored)) in fields.iter_mut().zip(stored.root_schema().get_fields()).enumerate() {
        let written = written.as_ref().and_then(|schema| schema.fields().get(at)).map(|it| it.data_type());
        let written =
            written.map(|kind| if let DataType::Dictionary(_, values) = kind { values } else { kind });
        let zone = if let Some(DataType::Timestamp(_, zone)) = written { zone.clone() } else { None };
        match (field.data_type(), written) {
            (DataType::Timestamp(..), _) if stored.get_physical_type() == Type::INT96 => {
                field.set_data_type(DataType::Timestamp(TimeUnit::Microsecond, zone));
            }
            (&DataType::Timestamp(unit, Some(_)), _) if zone.is_some() => {
                field.set_data_type(DataType::Timestamp(unit, zone));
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
    place: Place,
    file: Window,
    pages: Option<Pages>,
    /// It takes over from `pages` wherever those give up.
    batches: Option<ParquetRecordBatchReader>,
    /// The batches that have been read, and the rows that are still to be.
    read: usize,
    left: u64,
}

impl ColumnReader {
    /// Hands the next batch to `take`.
    pub fn read<T>(&mut self, first_row: u64, take: impl FnOnce(Stored) -> T) -> Result<Option<T>, Problem> {
        let due = self.left.min(BATCH_ROWS as u64) as usize;
        if due == 0 {
            return Ok(None);
        }
        self.left -= due as u64;
        let taken = match self.coded(due) {
            Some(pieces) => take(Stored::Coded(&pieces)),
            None => match self.decoded(due) {
                Some(cells) => take(Stored::Cells(&cells)),
                None => return Err(Problem::CorruptColumn { column: self.place.name(), row: first_row }),
            },
        };
        self.read += 1;
        if self.left == 0 {
            (self.pages, self.batches) = (None, None);
            self.file.let_go();
        }
        Ok(Some(taken))
    }

    fn coded(&mut self, due: usize) -> Option<Vec<Coded>> {
        let mut pages = self.pages.take()?;
        guarded(|| pages.read(due).ok_or(())).inspect(|_| self.pages = Some(pages))
    }

    /// Every column must yield just the rows that the footer promised, or they would fall out of step.
    fn decoded(&mut self, due: usize) -> Option<Cells> {
        let batches = match &mut self.batches {
            Some(batches) => batches,
            none => {
                let mut batches =
                    self.place.batches(self.file.clone(), |it| it.with_batch_size(BATCH_ROWS))?;
                guarded(|| batches.by_ref().take(self.read).try_for_each(|batch| batch.map(drop)))?;
                none.insert(batches)
            }
        };
        let mut next = || guarded(|| batches.next().transpose());
        let batch = next()?.filter(|batch| batch.num_rows() == due && batch.num_columns() == 1)?;
        (self.left > 0 || next()?.is_none()).then(|| Cells::Typed(batch.column(0).clone()))
    }
}

impl Reader for Vec<ColumnReader> {
    fn read(&mut self, first_row: u64) -> Result<Option<Vec<Cells>>, Problem> {
        let columns = self.par_iter_mut().map(|column| {
            // Every cell is wanted, so codes would gain nothing.
            column.pages = None;
            column.read(first_row, |stored| stored.cells())
        });
        Ok(first_error(columns)?.into_iter().collect())
    }
}

/// The parquet crate fails on most corrupt files, but panics on some.
fn guarded<T, E>(read: impl FnOnce() -> Result<T, E>) -> Option<T> {
    catch_unwind(AssertUnwindSafe(read)).ok()?.ok()
}
