//! The rows that are held in memory.

use charter::CustomerKey;
use data::{Calendar, CheckedDates, DataError, Doubt, Month, Preprocessing, Source, Span, Views};

const MAX_ROWS: usize = 1 << 22;
const MAX_CELLS: usize = 1 << 30;

/// The most rows to sample from a table with this many columns.
pub fn most_rows(columns: usize) -> usize {
    MAX_ROWS.min(MAX_CELLS / columns.max(1))
}

/// The rows on which exposures are measured. A dated table's gauges keep whole numbers for a while, so they get fewer.
pub fn views(table: &Source, dates: Option<&CheckedDates>) -> Result<Views, DataError> {
    let columns = table.features(true).len();
    match dates {
        Some(dates) => Views::of_dated(table, dates, most_rows(size_of::<f64>() * columns)),
        None => Views::of_undated(table, most_rows(columns)),
    }
}

/// A row of cells for each of these customers, whose keys must rise. One that the table lacks is all null.
/// For a dated table the keys are those of [its sample](Source::sample).
pub fn cells(
    table: &Source,
    preprocessing: &Preprocessing,
    customers: &[CustomerKey],
) -> Result<(Vec<u8>, Vec<Doubt>), DataError> {
    let width = preprocessing.columns().len();
    let mut cells = vec![data::MISSING; customers.len() * width];
    let doubts = table.for_each_of_table(preprocessing, |binned| {
        // A deleted row is all null, and must not replace a live one of the same customer.
        let rows = binned.keys().iter().zip(binned.cells.chunks(width));
        for (key, row) in rows.filter(|&(key, row)| Some(key) <= customers.last() && data::has_record(row)) {
            if let Ok(at) = customers.binary_search(key) {
                cells[at * width..][..width].copy_from_slice(row);
            }
        }
        Ok(())
    })?;
    Ok((cells, doubts))
}

/// For each of these customers, whose keys must rise, the cells of the row that a loan of their month learns from.
pub fn cells_as_of(
    (table, calendar): (&Source, &Calendar),
    preprocessing: &Preprocessing,
    customers: &[CustomerKey],
    months: &[Option<Month>],
) -> Result<Vec<u8>, DataError> {
    let width = preprocessing.columns().len();
    let (mut found, mut rows) = (Vec::<(usize, Span, usize)>::new(), Vec::new());
    table.for_each_of_table(preprocessing, |binned| {
        for (position, (period, row)) in binned.periods.iter().zip(binned.cells.chunks(width)).enumerate() {
            if let Ok(at) = customers.binary_search(&binned.customers_key(position))
                && let Some((span, month)) = period.map(|it| calendar.span(it)).zip(months[at])
                && calendar.months(span).contains(&month)
            {
                found.push((at, span, rows.len()));
                rows.extend_from_slice(row);
            }
        }
        Ok(())
    })?;
    found.sort_unstable();
    let mut cells = vec![data::MISSING; customers.len() * width];
    for own in found.chunk_by(|a, b| a.0 == b.0) {
        let holding =
            months[own[0].0].and_then(|month| Span::holding(own.iter().map(|it| it.1), month.start()));
        if let Some((at, _, start)) = holding.map(|it| own[it]) {
            cells[at * width..][..width].copy_from_slice(&rows[start..][..width]);
        }
    }
    Ok(cells)
}
