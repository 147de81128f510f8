//! A sample of recent applicants, for trying a candidate on real traffic.
//!
//! Any token can fill the log with whatever it likes. So each token has a sample of its own, in which a
//! customer appears once, by their last answer, and a refusal does not appear at all.

use std::{cmp::Reverse, collections::BTreeMap, iter};

use arrow_array::{Array, RecordBatch, cast::AsArray, types::Float64Type};
use charter::{Charter, CustomerId, CustomerKey, FieldValues, PRODUCT};
use chrono::{DateTime, NaiveDate};
use cluster::{
    blocking,
    store::{Store, StoreError},
};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    Witnessed,
    columns::{self, APPLICATION, CUSTOMER_ID, IS_PRODUCTS_CUTOFF},
    file::{self, Name},
    joined::Shelf,
    opened::Opened,
    repeats::Place,
};

/// A week at full load has billions of decisions. This much is read of the files of each size, so that a
/// flood of large ones crowds out no small one.
const MAX_FILES: usize = 2048;
const MAX_ROWS: usize = 4 << 20;
const PARALLEL_FILES: usize = 8;
const CUTOFF: &str = "cutoff";
/// The columns that an [`Application`] needs beside its customer.
pub(crate) const TERMS: [&str; 4] = [APPLICATION, CUTOFF, PRODUCT, IS_PRODUCTS_CUTOFF];

#[derive(Clone, Debug, PartialEq)]
pub struct Application {
    pub customer: CustomerId,
    pub fields: Vec<(String, f64)>,
    pub product: Option<String>,
    /// If the request named its own.
    pub cutoff: Option<f64>,
}

/// By token, the last application of each of the customers with the lowest keys, among the files that were read.
#[derive(Default)]
struct Sample(BTreeMap<String, BTreeMap<CustomerKey, (Place<String>, Application)>>);

/// By token, at most `most` applications of so many days up to this time. Damaged files are passed over,
/// and so are streams that are not the log's.
pub async fn sample(
    store: &Store,
    witnessed: &Witnessed,
    (unix_ms, days): (u64, usize),
    most: usize,
) -> Result<BTreeMap<String, Vec<Application>>, StoreError> {
    let mut by_size = BTreeMap::<_, Vec<_>>::new();
    let today = DateTime::from_timestamp_millis(unix_ms as i64).unwrap_or_default().date_naive();
    let mut listed = Vec::new();
    for day in iter::successors(Some(today), NaiveDate::pred_opt).take(days) {
        listed.extend(store.list(&file::folder(day)).await?);
    }
    let strangers = witnessed.strangers(store, &listed).await?;
    listed.retain(|name| Name::parse(name).is_some_and(|it| !strangers.contains(&it.stream)));
    let shelf = &Shelf::of(store, listed).await?;
    // The latest day comes first.
    let mut names = shelf.names();
    names.sort_by_cached_key(|name| Reverse(Name::parse(name).map(|name| name.stream.day)));
    for name in names {
        let rows = file::rows(&name);
        by_size.entry(rows.checked_ilog(16)).or_default().push((name, rows as usize));
    }
    let thin_out = |files: Vec<(String, usize)>| {
        let rows: usize = files.iter().map(|(_, rows)| rows).sum();
        let stride = files.len().div_ceil(MAX_FILES).max(rows.div_ceil(MAX_ROWS));
        files.into_iter().step_by(stride).map(|(name, _)| name)
    };
    let names: Vec<_> = by_size.into_values().flat_map(thin_out).collect();
    let read = stream::iter(names).map(|name| async move {
        let file = shelf.get(&name).await?;
        Ok(blocking(move || columns::applications(&Opened::of(file?).ok()?, &TERMS).ok())
            .await
            .unwrap_or_default())
    });
    let add =
        async |sample: Sample, tables| Ok::<_, StoreError>(blocking(move || sample.with(tables, most)).await);
    let Sample(by_token) = read.buffered(PARALLEL_FILES).try_fold(Sample::default(), add).await?;
    Ok(by_token
        .into_iter()
        .map(|(token, sample)| (token, sample.into_values().map(|it| it.1).collect()))
        .collect())
}

impl Application {
    /// The application's values under a charter, and its own cut-off if that charter allows it.
    pub fn under(&self, charter: &Charter) -> (FieldValues, Option<f64>) {
        let value_of = |name: &str| Some(self.fields.iter().find(|(given, _)| given == name)?.1);
        let cutoff = self.cutoff.filter(|&it| charter.policy.allows_cutoff(it));
        (FieldValues::new(charter, self.product.as_deref(), value_of), cutoff)
    }

    /// Whether a gateway would take it under a charter, which it does not if that lacks its product.
    pub fn is_offered_by(&self, charter: &Charter) -> bool {
        charter.products.is_empty()
            || self.product.as_ref().is_some_and(|it| charter.products.contains_key(it))
    }

    /// `None` if a column is absent.
    pub(crate) fn at(table: &RecordBatch, row: usize) -> Option<Self> {
        let given = table.column_by_name(APPLICATION)?.as_map_opt()?;
        let (names, values) =
            (given.keys().as_string_opt::<i32>()?, given.values().as_primitive_opt::<Float64Type>()?);
        let places = given.value_offsets()[row] as usize..given.value_offsets()[row + 1] as usize;
        let cutoffs = table.column_by_name(CUTOFF)?.as_primitive_opt::<Float64Type>()?;
        let products = table.column_by_name(PRODUCT)?.as_string_opt::<i32>()?;
        let is_products = table.column_by_name(IS_PRODUCTS_CUTOFF)?.as_boolean_opt()?;
        let is_products = is_products.is_valid(row) && is_products.value(row);
        Some(Self {
            customer: table.column_by_name(CUSTOMER_ID)?.as_string_opt::<i32>()?.value(row).parse().ok()?,
            fields: places.map(|at| (names.value(at).to_owned(), values.value(at))).collect(),
            product: products.is_valid(row).then(|| products.value(row).into()),
            cutoff: (cutoffs.is_valid(row) && !is_products).then(|| cutoffs.value(row)),
        })
    }
}

impl Sample {
    fn with(mut self, tables: Vec<RecordBatch>, most: usize) -> Self {
        tables.iter().for_each(|table| _ = self.add(table, most));
        self
    }

    /// `None` if a column is absent.
    fn add(&mut self, table: &RecordBatch, most: usize) -> Option<()> {
        for (row, answer) in columns::read(table)?.enumerate().filter(|(_, it)| it.risk.is_some()) {
            let customer: CustomerId = answer.customer_id.parse().ok()?;
            let (sample, key) = (self.0.entry(answer.token.to_owned()).or_default(), customer.key());
            let is_beyond =
                sample.len() >= most && sample.last_key_value().is_some_and(|(&last, _)| key > last);
            if is_beyond || sample.get(&key).is_some_and(|(earlier, _)| !answer.supersedes(earlier)) {
                continue;
            }
            sample.insert(key, (answer.place(), Application::at(table, row)?));
            if sample.len() > most {
                sample.pop_last();
            }
        }
        Some(())
    }
}
