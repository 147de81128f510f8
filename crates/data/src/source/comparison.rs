//! Whether a table has the rows that its owner has handed in as updates.
//!
//! Values are compared as they are parsed, since an update may be CSV where the table is Parquet, and not as they
//! are binned, since bins change. Only a hash of each update's row is held.

use std::{collections::HashMap, sync::Arc};

use arrow_array::{Array, Float64Array, cast::AsArray, types::Float32Type};
use charter::CustomerKey;
use rayon::prelude::*;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Cells, Source, Value, changes::is_tools_mark, find_columns};
use crate::{DataError, Preprocessing, Rows, preprocessing::Column as Fitted, rows::WITHDRAWN};

/// Every whole number below this fits an `f32`.
const EXACT_IN_F32: f64 = (1 << f32::MANTISSA_DIGITS) as f64;
/// The hash of a null, and so of a row of nulls.
const NULL: u64 = 0;
/// What Debezium adds to a flattened record, each after `__` or `__source_`.
const FEEDS_FIELDS: [&str; 11] =
    ["op", "ts_ms", "ts_us", "ts_ns", "connector", "db", "schema", "table", "snapshot", "lsn", "txid"];

pub struct Comparison {
    is_label_holder: bool,
    /// The table's features.
    columns: Vec<Column>,
    /// For each shape of update, which of those it has. The others are not compared. The first has all.
    shapes: Vec<Vec<bool>>,
    latest: HashMap<CustomerKey, Update>,
}

struct Column {
    name: String,
    /// It says whether `NA` is a category or a null, and which number `1.250` is.
    fitted: Option<Fitted>,
}

struct Update {
    shape: usize,
    /// `None` if no row of the table can show that it has this update.
    hash: Option<u64>,
    is_withdrawn: bool,
}

impl Comparison {
    pub fn new(table: &Source, preprocessing: &Preprocessing, is_label_holder: bool) -> Self {
        let (names, fitted) = (table.features(is_label_holder), Vec::from_iter(preprocessing.columns()));
        let column = |(&name, at): (&&str, Option<usize>)| Column {
            name: name.into(),
            fitted: at.map(|at| preprocessing.column(at).clone()),
        };
        let columns = names.iter().zip(find_columns(&names, &fitted)).map(column).collect();
        Self { is_label_holder, columns, shapes: vec![vec![true; names.len()]], latest: HashMap::new() }
    }

    /// These rows replace any earlier ones of their customers.
    pub fn update(&mut self, rows: &Rows) {
        let (mut hashes, mut has) = (vec![NULL; rows.len()], Vec::new());
        for (column, cells) in self.columns.iter().zip(rows.columns(self.columns.iter().map(|it| &*it.name)))
        {
            has.push(cells.is_some());
            let found = cells.map(|cells| column.hashes(&cells, &Vec::from_iter(0..rows.len())));
            hashes.iter_mut().zip(found.unwrap_or_default()).for_each(|(row, cell)| *row ^= cell);
        }
        // If each has a column that the other lacks, that may be one column under two names, and the very one that changed.
        let shared = self.columns.iter().zip(&has).filter(|(column, has)| **has && is_feature(&column.name));
        let features = rows.names().into_iter().filter(|name| is_feature(name));
        let may_be_renamed = has.contains(&false) && features.count() > shared.count();
        let shape = self.shapes.iter().position(|known| *known == has).unwrap_or_else(|| {
            self.shapes.push(has);
            self.shapes.len() - 1
        });
        let updates =
            hashes.into_iter().zip(rows.withdrawn()).map(|(hash, is_withdrawn)| match is_withdrawn {
                true => Update { shape: 0, hash: Some(NULL), is_withdrawn },
                false => Update { shape, hash: (!may_be_renamed).then_some(hash), is_withdrawn },
            });
        self.latest.extend(rows.customers().map(|customer| customer.key()).zip(updates));
    }

    /// A hash of the values in each of these rows. It does not depend on the format, on the order of the columns, or on
    /// whether a column of nulls is left out.
    pub fn hashes_of(rows: &Rows, preprocessing: &Preprocessing) -> Vec<u64> {
        let names = Vec::from_iter(rows.names().into_iter().filter(|name| is_feature(name)));
        let (fitted, lines) = (Vec::from_iter(preprocessing.columns()), Vec::from_iter(0..rows.len()));
        let mut hashes = vec![NULL; rows.len()];
        let columns =
            names.iter().zip(find_columns(&names, &fitted)).zip(rows.columns(names.iter().copied()));
        for ((&name, at), cells) in columns {
            let column = Column {
                name: at.map_or(name, |at| fitted[at]).into(),
                fitted: at.map(|at| preprocessing.column(at).clone()),
            };
            let found = cells.map(|cells| column.hashes(&cells, &lines)).unwrap_or_default();
            hashes.iter_mut().zip(found).for_each(|(row, cell)| *row ^= cell);
        }
        hashes
    }

    /// The customers for whom the table has something else than their latest update. It is read only if there is one.
    pub fn differing(mut self, table: &Source) -> Result<Vec<CustomerKey>, DataError> {
        if self.latest.is_empty() {
            return Ok(Vec::new());
        }
        // At the label holder, any row that is not deleted makes a customer, even one of nulls.
        let roster_differs =
            |update: &Update, has_row| self.is_label_holder && has_row == update.is_withdrawn;
        let mut differing = Vec::new();
        table.scan(&Vec::from_iter(self.columns.iter().map(|it| it.name.as_str())), |batch| {
            let keys = batch.live();
            let (places, updates): (Vec<_>, Vec<_>) =
                keys.filter_map(|(at, key)| Some((at, self.latest.remove(key)?))).unzip();
            if places.is_empty() {
                return Ok(());
            }
            let columns = self.columns.par_iter().zip(&batch.columns);
            let columns: Vec<_> = columns.map(|(column, cells)| column.both_ways(cells, &places)).collect();
            for (at, update) in updates.iter().enumerate() {
                let differs = |way: usize| {
                    let shared = columns.iter().zip(&self.shapes[update.shape]).filter(|(_, has)| **has);
                    Some(shared.fold(NULL, |row, (cells, _)| row ^ cells[way][at])) != update.hash
                };
                if differs(0) && differs(1) || roster_differs(update, true) {
                    differing.push(batch.ids.keys[places[at]]);
                }
            }
            Ok(())
        })?;
        // A row that is absent or deleted is one of nulls.
        let needs_row = |it: &Update| it.hash != Some(NULL) || roster_differs(it, false);
        differing.extend(self.latest.iter().filter(|(_, it)| needs_row(it)).map(|(customer, _)| customer));
        Ok(differing)
    }
}

fn is_feature(column: &str) -> bool {
    column != WITHDRAWN && !is_tools_mark(column) && !is_feeds_field(column)
}

/// Whether it describes the change and not the customer. Any other name may be a feature's, even after `__`.
fn is_feeds_field(column: &str) -> bool {
    let field = column.strip_prefix("__source_").or(column.strip_prefix("__"));
    field.is_some_and(|field| FEEDS_FIELDS.iter().any(|it| it.eq_ignore_ascii_case(field)))
}

impl Column {
    /// The table's cells as they are, and as they come back from text, which has only a large `f32`'s first digits.
    fn both_ways(&self, cells: &Cells, places: &[usize]) -> [Vec<u64>; 2] {
        let exact = self.hashes(cells, places);
        let Cells::Typed(typed) = cells else { return [exact.clone(), exact] };
        let Some(floats) = typed.as_primitive_opt::<Float32Type>() else { return [exact.clone(), exact] };
        let reread = |&at: &usize| floats.value(at).to_string().parse().ok().filter(|_| !cells.is_null(at));
        let reread = Cells::Typed(Arc::new(Float64Array::from_iter(places.iter().map(reread))));
        [exact, self.hashes(&reread, &Vec::from_iter(0..places.len()))]
    }

    fn hashes(&self, cells: &Cells, places: &[usize]) -> Vec<u64> {
        let seed = xxh3_64(self.name.as_bytes());
        let hash = |bytes: &[u8]| xxh3_64_with_seed(bytes, seed);
        // An `f32` that has been written as text comes back as a slightly different `f64`.
        let of_number = |number: f64| match number {
            _ if number.is_nan() => NULL,
            _ if number.abs() < EXACT_IN_F32 => hash(&(f64::from(number as f32) + 0.0).to_le_bytes()),
            _ => hash(&number.to_le_bytes()),
        };
        if let Some(bins) = self.fitted.as_ref().and_then(Fitted::categories)
            && let Some(names) = cells.text()
        {
            let category = |&at: &usize| names.is_valid(at).then(|| bins.read(names.value(at)))?;
            return places
                .iter()
                .map(category)
                .map(|it| it.map_or(NULL, |it| hash(&it.0.to_le_bytes())))
                .collect();
        }
        let known = self.fitted.as_ref().map(|it| it.notation_for(cells)).unwrap_or_default();
        if let Ok(numbers) = cells.numbers(known) {
            return places.iter().map(|&at| of_number(numbers[at])).collect();
        }
        let of_text = |text: &[u8]| match cells.notation().or(known).read(text) {
            Value::Null => NULL,
            Value::Number(number) | Value::Time(number) => of_number(number),
            Value::Ambiguous | Value::Word => hash(text),
        };
        let of_cell =
            |&at: &usize| if cells.is_null(at) { NULL } else { of_text(cells.value(at).as_bytes()) };
        places.iter().map(of_cell).collect()
    }
}
