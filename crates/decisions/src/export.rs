//! Writing decisions as one Parquet file. A large file of the log goes in as it is, with only `decision_id` added.

use std::io::Write;

use anyhow::{Context, Result};
use arrow_array::RecordBatch;
use parquet::{
    arrow::{
        ArrowSchemaConverter,
        arrow_writer::{ArrowRowGroupWriterFactory, compute_leaves},
    },
    file::{metadata::KeyValue, writer::SerializedFileWriter},
};

use crate::{
    Coverage, columns,
    opened::Opened,
    pages::{self, Chunk, Column, Compressor},
};

/// The key, in an export's metadata, of its [`Coverage`] as JSON.
const COVERAGE: &str = "tribunal.coverage";
/// Smaller files would make so many row groups that the export would be slow to read.
const LEAST_COPIED_ROWS: usize = 8192;
/// They are gathered until they have this many.
const GATHERED_ROWS: usize = 1 << 17;
const GATHERED_TABLES: usize = 4096;

pub struct Export<W: Write + Send> {
    writer: SerializedFileWriter<W>,
    encoders: ArrowRowGroupWriterFactory,
    gathered: Vec<RecordBatch>,
}

/// What one file adds.
pub enum Share {
    Columns { columns: Vec<Chunk>, rows: usize },
    Tables(Vec<RecordBatch>),
}

impl Share {
    /// Only a signed file's pages can be taken on trust.
    pub fn of(file: &Opened, is_signed: bool) -> Result<Self> {
        let rows = file.rows();
        let is_copied =
            is_signed && file.has_todays_columns() && file.wanted_rows() == rows.max(LEAST_COPIED_ROWS);
        let (true, [group]) = (is_copied, file.footer().row_groups()) else {
            return columns::for_users(file).map(Self::Tables);
        };
        let stored = group.columns().iter().map(|column| Chunk {
            bytes: file.bytes.clone(),
            metadata: column.clone(),
            offset_index: None,
        });
        Ok(Self::Columns { columns: stored.chain([decision_ids(file)?]).collect(), rows })
    }
}

fn decision_ids(file: &Opened) -> Result<Chunk> {
    let schema = ArrowSchemaConverter::new().convert(&columns::users_schema())?;
    let (mut ids, mut zstd) = (Column::new(schema.column(schema.num_columns() - 1)), Compressor::new()?);
    for table in file.columns(&columns::IDENTIFYING)? {
        columns::decision_ids(&table)?.for_each(|id| ids.optional(id.map(|id| id.text()), Column::bytes));
        ids.end_page(table.num_rows(), &mut zstd)?;
    }
    ids.finish(&mut zstd)
}

impl<W: Write + Send> Export<W> {
    pub fn to(out: W) -> Result<Self> {
        let (writer, encoders) = columns::writer(out, columns::users_schema())?;
        Ok(Self { writer, encoders, gathered: Vec::new() })
    }

    pub fn add(&mut self, share: Share) -> Result<()> {
        match share {
            Share::Columns { columns, rows } => {
                self.write_gathered()?;
                let mut group = self.writer.next_row_group()?;
                columns.into_iter().try_for_each(|column| pages::append(&mut group, column, rows as u64))?;
                group.close()?;
            }
            Share::Tables(tables) => {
                self.gathered.extend(tables);
                let rows: usize = self.gathered.iter().map(RecordBatch::num_rows).sum();
                if rows >= GATHERED_ROWS || self.gathered.len() >= GATHERED_TABLES {
                    self.write_gathered()?;
                }
            }
        }
        Ok(())
    }

    /// Returns how many rows it has.
    pub fn finish(mut self, coverage: &Coverage) -> Result<u64> {
        self.write_gathered()?;
        self.writer
            .append_key_value_metadata(KeyValue::new(COVERAGE.into(), serde_json::to_string(coverage)?));
        Ok(self.writer.close()?.file_metadata().num_rows() as u64)
    }

    fn write_gathered(&mut self) -> Result<()> {
        if self.gathered.is_empty() {
            return Ok(());
        }
        let mut encoders = self.encoders.create_column_writers(self.writer.flushed_row_groups().len())?;
        for table in self.gathered.drain(..) {
            let mut encoders = encoders.iter_mut();
            for (field, column) in table.schema_ref().fields().iter().zip(table.columns()) {
                for leaf in compute_leaves(field, column)? {
                    encoders.next().context("a table has too many columns")?.write(&leaf)?;
                }
            }
        }
        let mut group = self.writer.next_row_group()?;
        encoders.into_iter().try_for_each(|encoder| encoder.close()?.append_to_row_group(&mut group))?;
        group.close()?;
        Ok(())
    }
}
