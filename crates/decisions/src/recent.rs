//! A sample of recent applications, for trying a candidate on real traffic.

use std::{collections::BTreeMap, iter};

use arrow_array::{RecordBatch, cast::AsArray, types::Float64Type};
use charter::CustomerId;
use chrono::{DateTime, NaiveDate};
use cluster::{
    blocking,
    store::{Store, StoreError},
};
use futures::{StreamExt, TryStreamExt, stream};
use parquet::arrow::ProjectionMask;

use crate::{
    columns::{APPLICATION, CUSTOMER_ID, applications},
    file::{self, File, Kind, Name},
};

/// A day at full load has tens of thousands of files, so only this many are read.
const MAX_FILES: usize = 256;
const PARALLEL_FILES: usize = 8;

/// What a client asked, whatever it was answered.
#[derive(Clone, Debug, PartialEq)]
pub struct Application {
    pub customer: CustomerId,
    pub fields: Vec<(String, f64)>,
}

/// At most `most` of the applications of so many days up to this time, evenly spread. Damaged files
/// are passed over.
pub async fn sample(
    store: &Store,
    (unix_ms, days): (u64, usize),
    most: usize,
) -> Result<Vec<Application>, StoreError> {
    // An old disk can add a second file that starts at the same place in its stream.
    let mut files = BTreeMap::new();
    let today = DateTime::from_timestamp_millis(unix_ms as i64).unwrap_or_default().date_naive();
    for day in iter::successors(Some(today), NaiveDate::pred_opt).take(days) {
        for name in store.list(&file::folder(day)).await? {
            if let Some(Name { stream, kind: Kind::Decisions { first, rows }, .. }) = Name::parse(&name) {
                files.insert((stream, first), (name, rows as usize));
            }
        }
    }
    let file_stride = files.len().div_ceil(MAX_FILES).max(1);
    let files: Vec<_> = files.into_values().step_by(file_stride).collect();
    let stride = files.iter().map(|(_, rows)| rows).sum::<usize>().div_ceil(most).max(1);

    // The stride runs on from one file into the next.
    let places = files.into_iter().scan(0usize, |passed, (name, rows)| {
        let first = passed.next_multiple_of(stride) - *passed;
        *passed += rows;
        Some((name, first))
    });
    let read = stream::iter(places).map(|(name, first)| async move {
        let file = store.get(&name).await?;
        Ok(blocking(move || read(File::checked(&name, file?)?, first, stride)).await.unwrap_or_default())
    });
    read.buffered(PARALLEL_FILES).try_concat().await
}

fn read(file: File, first: usize, stride: usize) -> Option<Vec<Application>> {
    let (_, reader) = file.open().ok()?;
    let wanted = ProjectionMask::columns(reader.parquet_schema(), ["token", CUSTOMER_ID, APPLICATION]);
    let tables = reader.with_projection(wanted).build().ok()?.map(|table| applications(&table?));
    let tables: Vec<_> = tables.collect::<Result<_, _>>().ok()?;
    let rows = tables.iter().flat_map(|table| (0..table.num_rows()).map(move |row| (table, row)));
    Some(rows.skip(first).step_by(stride).filter_map(|(table, row)| application(table, row)).collect())
}

fn application(table: &RecordBatch, row: usize) -> Option<Application> {
    let customer = table.column_by_name(CUSTOMER_ID)?.as_string_opt::<i32>()?.value(row).parse().ok()?;
    let fields = table.column_by_name(APPLICATION)?.as_map_opt()?.value(row);
    let (names, values) =
        (fields.column(0).as_string_opt::<i32>()?, fields.column(1).as_primitive_opt::<Float64Type>()?);
    let fields = names.iter().zip(values).filter_map(|(name, value)| Some((name?.to_owned(), value?)));
    Some(Application { customer, fields: fields.collect() })
}
