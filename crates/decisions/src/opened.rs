//! One file of decisions, of which only the wanted rows and columns are decoded.

use std::ops::Range;

use anyhow::{Context, Result};
use arrow_array::{BooleanArray, RecordBatch, cast::AsArray};
use bytes::Bytes;
use charter::Digest;
use parquet::{
    arrow::{
        ProjectionMask,
        arrow_reader::{
            ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder, RowSelection,
        },
    },
    file::metadata::{PageIndexPolicy, ParquetMetaData},
};

use crate::{
    columns,
    file::{File, PREVIOUS},
};

const TABLE_ROWS: usize = 8192;

pub struct Opened {
    pub bytes: Bytes,
    footer: ArrowReaderMetadata,
    /// `None` if all are.
    wanted: Option<RowSelection>,
}

impl Opened {
    pub fn of(file: File) -> Result<Self> {
        let options = ArrowReaderOptions::new().with_offset_index_policy(PageIndexPolicy::Optional);
        let footer = ArrowReaderMetadata::load(&file.bytes, options)?;
        Ok(Self { bytes: file.bytes, footer, wanted: None })
    }

    pub fn footer(&self) -> &ParquetMetaData {
        self.footer.metadata()
    }

    /// The digest of the file before this one.
    pub fn previous(&self) -> Option<Digest> {
        let pairs = self.footer().file_metadata().key_value_metadata()?;
        pairs.iter().find(|pair| pair.key == PREVIOUS)?.value.as_ref()?.parse().ok()
    }

    pub fn rows(&self) -> usize {
        self.footer().file_metadata().num_rows() as usize
    }

    pub fn wanted_rows(&self) -> usize {
        self.wanted.as_ref().map_or(self.rows(), RowSelection::row_count)
    }

    pub fn has_todays_columns(&self) -> bool {
        self.footer.schema().fields() == columns::schema().fields()
    }

    /// Wants only the rows that it has of these sequence numbers, which are in order. Its own begin at `first`.
    pub fn want(&mut self, numbers: &[Range<u64>], first: u64) {
        let row = |number: u64| number.saturating_sub(first).min(self.rows() as u64) as usize;
        let rows = numbers.iter().map(|it| row(it.start)..row(it.end)).filter(|rows| !rows.is_empty());
        self.wanted = Some(RowSelection::from_consecutive_ranges(rows, self.rows()));
    }

    /// Of the wanted rows, keeps those that have this text in this column.
    pub fn keep_equal(&mut self, column: &str, text: &str) -> Result<()> {
        let equal = self.equal(column, text)?;
        self.wanted = Some(match &self.wanted {
            Some(wanted) if equal.selects_any() => wanted.and_then(&equal),
            _ => equal,
        });
        Ok(())
    }

    /// Whether they all have it.
    pub fn all_equal(&self, column: &str, text: &str) -> Result<bool> {
        Ok(self.equal(column, text)?.row_count() == self.wanted_rows())
    }

    fn equal(&self, column: &str, text: &str) -> Result<RowSelection> {
        let compare = |table: Result<RecordBatch>| {
            let table = table?;
            let texts = table.column(0).as_string_opt::<i32>().context("a column is not text")?;
            Ok(BooleanArray::from(Vec::from_iter(texts.iter().map(|found| found == Some(text)))))
        };
        let equal: Vec<_> = self.decode(&[column])?.map(compare).collect::<Result<_>>()?;
        Ok(RowSelection::from_filters(&equal))
    }

    /// The wanted rows, with all of today's columns.
    pub fn whole(&self) -> Result<Vec<RecordBatch>> {
        self.columns(&Vec::from_iter(columns::schema().fields().iter().map(|field| field.name().as_str())))
    }

    pub fn columns(&self, names: &[&str]) -> Result<Vec<RecordBatch>> {
        self.decode(names)?.collect()
    }

    fn decode(&self, names: &[&str]) -> Result<impl Iterator<Item = Result<RecordBatch>> + use<>> {
        let today = columns::schema();
        let places: Vec<_> = names.iter().map(|name| today.index_of(name)).collect::<Result<_, _>>()?;
        let schema = today.project(&places)?.into();
        let build = || {
            let held = names.iter().filter_map(|name| self.footer.schema().index_of(name).ok());
            let reader =
                ParquetRecordBatchReaderBuilder::new_with_metadata(self.bytes.clone(), self.footer.clone())
                    .with_projection(ProjectionMask::roots(self.footer.parquet_schema(), held))
                    .with_batch_size(TABLE_ROWS);
            match self.wanted.clone() {
                Some(wanted) => reader.with_row_selection(wanted).build(),
                None => reader.build(),
            }
        };
        let tables = (self.wanted_rows() > 0).then(build).transpose()?.into_iter().flatten();
        Ok(tables.map(move |table| Ok(columns::brought_up_to_date(&table?, &schema)?)))
    }
}
