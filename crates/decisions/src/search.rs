//! Reading the log back, a file at a time.

use std::io::Write;

use anyhow::{Context, Result, ensure};
use arrow_array::{BooleanArray, RecordBatch, StringArray, cast::AsArray};
use arrow_json::{WriterBuilder, writer::LineDelimited};
use arrow_select::filter::filter_record_batch;
use charter::CustomerId;
use chrono::NaiveDate;
use cluster::{blocking, store::Store};
use futures::{StreamExt, TryStreamExt, stream};
use parquet::arrow::{ArrowWriter, arrow_reader::ParquetRecordBatchReaderBuilder};

use crate::{
    columns::{self, CUSTOMER_ID},
    file::{self, FOLDER, File},
};

const PARALLEL_FILES: usize = 8;

/// Which decisions are wanted. They come file by file, so those of two gateways are only roughly in order.
#[derive(Clone, Copy, Default)]
pub struct Search {
    /// In UTC.
    pub day: Option<NaiveDate>,
    pub customer: Option<CustomerId>,
}

impl Search {
    /// Writes one JSON object a line.
    pub async fn print(self, store: &Store, out: impl Write) -> Result<()> {
        let mut writer = WriterBuilder::new().with_explicit_nulls(true).build::<_, LineDelimited>(out);
        self.each(store, |table| Ok(writer.write(&table)?)).await?;
        Ok(writer.finish()?)
    }

    /// Writes one Parquet file, and returns how many decisions it holds.
    pub async fn export(self, store: &Store, out: impl Write + Send) -> Result<u64> {
        let (mut out, mut writer) = (Some(out), None);
        self.each(store, |table| {
            if let Some(out) = out.take() {
                writer = Some(ArrowWriter::try_new(out, table.schema(), Some(columns::properties()))?);
            }
            Ok(writer.iter_mut().try_for_each(|writer| writer.write(&table))?)
        })
        .await?;
        Ok(writer.context("the log is empty")?.close()?.file_metadata().num_rows() as u64)
    }

    async fn each(self, store: &Store, mut take: impl FnMut(RecordBatch) -> Result<()>) -> Result<()> {
        let folder = self.day.map_or(FOLDER.into(), file::folder);
        let names = store.list(&folder).await?;
        ensure!(!names.is_empty(), "the bank's store has no decisions under {folder}/");
        let read = async |name: String| {
            let bytes = store.get(&name).await?.with_context(|| format!("{name} has just been deleted"))?;
            blocking(move || {
                let file = File::checked(&name, bytes).context("it does not match the digest in its name");
                file.and_then(|file| self.within(file)).with_context(|| format!("cannot read {name}"))
            })
            .await
        };
        let mut files = stream::iter(names).map(read).buffered(PARALLEL_FILES);
        while let Some(tables) = files.try_next().await? {
            tables.into_iter().try_for_each(&mut take)?;
        }
        Ok(())
    }

    fn within(self, file: File) -> Result<Vec<RecordBatch>> {
        let wanted = |table: RecordBatch| {
            let Some(customer) = self.customer else { return Ok(table) };
            let theirs = BooleanArray::from_unary(ids(&table)?, |id| id == customer.as_str());
            Ok(filter_record_batch(&table, &theirs)?)
        };
        ParquetRecordBatchReaderBuilder::try_new(file.bytes)?.build()?.map(|table| wanted(table?)).collect()
    }
}

fn ids(table: &RecordBatch) -> Result<&StringArray> {
    let ids = table.column_by_name(CUSTOMER_ID).and_then(|ids| ids.as_string_opt());
    ids.context("it has no customers' IDs")
}
