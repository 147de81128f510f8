//! Editing a member's Parquet file, as its owner can.

use std::{collections::HashMap, fs::File, path::Path, sync::Arc};

use anyhow::{Context, Result};
use arrow_array::{
    ArrayRef, Int8Array, RecordBatch, RecordBatchReader, StringArray, UInt64Array, cast::AsArray,
};
use arrow_cast::cast;
use arrow_schema::DataType;
use arrow_select::{
    concat::concat_batches,
    take::{take, take_record_batch},
};
use charter::CustomerId;
use data::{ID_COLUMN, LABEL_COLUMN};
use parquet::arrow::{ArrowWriter, arrow_reader::ParquetRecordBatchReaderBuilder};

#[derive(Clone)]
pub struct Records(RecordBatch);

impl Records {
    pub fn read(path: &Path) -> Result<Self> {
        let reader = ParquetRecordBatchReaderBuilder::try_new(File::open(path)?)?.build()?;
        let schema = reader.schema();
        Ok(Self(concat_batches(&schema, &reader.collect::<Result<Vec<_>, _>>()?)?))
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let mut writer = ArrowWriter::try_new(File::create(path)?, self.0.schema(), None)?;
        writer.write(&self.0)?;
        Ok(writer.close().map(drop)?)
    }

    pub fn customers(&self) -> Result<Vec<CustomerId>> {
        let ids = self.0.column_by_name(ID_COLUMN).context("the file has no IDs")?;
        let ids = cast(ids, &DataType::Utf8)?;
        ids.as_string::<i32>().iter().map(|id| Ok(id.unwrap_or_default().parse()?)).collect()
    }

    /// A column's cells, with a null as the empty text.
    pub fn texts(&self, name: &str) -> Result<Vec<String>> {
        let cells =
            cast(self.0.column_by_name(name).context("the file has no such column")?, &DataType::Utf8)?;
        Ok(cells.as_string::<i32>().iter().map(|cell| cell.unwrap_or_default().into()).collect())
    }

    /// Replaces or adds a column.
    pub fn with(&self, name: &str, cells: ArrayRef) -> Result<Self> {
        let schema = self.0.schema();
        let columns =
            schema.fields().iter().map(|field| field.name().as_str()).zip(self.0.columns().iter().cloned());
        let columns = columns.filter(|&(other, _)| other != name).chain([(name, cells)]);
        Ok(Self(RecordBatch::try_from_iter(columns)?))
    }

    pub fn with_labels(&self, label: impl Fn(CustomerId) -> Option<bool>) -> Result<Self> {
        let labels = self.customers()?.into_iter().map(|customer| label(customer).map(i8::from));
        self.with(LABEL_COLUMN, Arc::new(labels.collect::<Int8Array>()))
    }

    /// Gives each customer the features of the second of their pair, and leaves them their own label.
    pub fn borrowed(&self, pairs: impl Iterator<Item = (CustomerId, CustomerId)>) -> Result<Self> {
        let places: HashMap<_, _> = self.customers()?.into_iter().zip(0u64..).collect();
        let (customers, sources): (Vec<_>, Vec<_>) =
            pairs.filter_map(|(customer, source)| Some((customer, *places.get(&source)?))).unzip();
        let ids = StringArray::from_iter_values(customers.iter().map(CustomerId::as_str));
        let borrowed = Self(take_record_batch(&self.0, &UInt64Array::from(sources))?);
        let borrowed = borrowed.with(ID_COLUMN, Arc::new(ids))?;
        let Some(labels) = self.0.column_by_name(LABEL_COLUMN) else { return Ok(borrowed) };
        let own: UInt64Array = customers.iter().map(|customer| places.get(customer).copied()).collect();
        borrowed.with(LABEL_COLUMN, take(labels, &own, None)?)
    }
}
