//! Reading a table as a run would, to show its owner how each column is understood.

use std::{collections::BTreeMap, time::Instant};

use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::{Cells, Doubt, FileIds, Kind, LABEL_COLUMN, Mixture, Source, cells::parse_number};
use crate::{
    CustomerList, DataError,
    preprocessing::{MAX_FREQUENT, is_common},
};

/// Columns are described from a random sample of at most this many rows.
const SAMPLE_ROWS: usize = 2048;
/// With fewer values than this, no category can be expected to recur.
const MIN_TO_RECUR: usize = 100;

/// What reading a table showed, short of training on it.
pub struct Survey {
    /// In the order of their keys.
    pub customers: CustomerList,
    /// What each feature is read as.
    pub features: Vec<Kind>,
    /// Every column by its name in the files, with how it is understood. No cell is quoted.
    pub columns: BTreeMap<String, String>,
    pub doubts: Vec<Doubt>,
    /// For the label holder's file.
    pub labelled: Option<usize>,
    /// Whether there was time to read to the end.
    pub is_whole: bool,
}

impl Survey {
    /// Whether any customer is in both files.
    pub fn overlaps(&self, other: &Self) -> bool {
        let mut theirs = other.customers.iter().map(|customer| customer.key()).peekable();
        self.customers.iter().map(|customer| customer.key()).any(|key| {
            while theirs.next_if(|their| *their < key).is_some() {}
            theirs.peek() == Some(&key)
        })
    }
}

impl Source {
    /// Decodes every column until the end or the `deadline`, and checks the IDs and the labels.
    pub fn survey(&self, is_label_holder: bool, deadline: Instant) -> Result<Survey, DataError> {
        if is_label_holder {
            self.require_labels()?;
        }
        let mut names = self.features(is_label_holder);
        let (mut tallies, mut outcomes) = (vec![Tally::default(); names.len()], [0; 2]);
        names.extend(is_label_holder.then_some(LABEL_COLUMN));
        let (mut ids, mut sampled, mut highest) = (FileIds::default(), Vec::new(), u64::MAX);
        let scanned = self.scan(&names, |batch| {
            let keys = batch.ids.keys.iter().map(|key| key.prefix());
            sampled.extend(keys.clone().filter(|&key| key <= highest));
            while sampled.len() > SAMPLE_ROWS && highest > 0 {
                highest /= 2;
                sampled.retain(|&key| key <= highest);
            }
            let picks: Vec<_> = keys.enumerate().filter(|&(_, key)| key <= highest).collect();
            tallies.par_iter_mut().zip(&batch.columns).for_each(|(tally, cells)| {
                tally.mixture.add(cells, batch.row_number(0));
                tally.sample.retain(|cell| cell.customer <= highest);
                tally.sample.extend(picks.iter().filter_map(|&(at, key)| Sampled::of(cells, at, key)));
            });
            if is_label_holder {
                let labels = batch.labels(tallies.len()).map_err(|problem| self.error(problem))?;
                labels.into_iter().flatten().for_each(|label| outcomes[usize::from(label)] += 1);
            }
            ids.extend(&batch.ids).map_err(|problem| self.error(problem))?;
            if Instant::now() < deadline { Ok(()) } else { Err(DataError::Cancelled) }
        });
        let is_whole = match scanned {
            Err(DataError::Cancelled) => false,
            scanned => scanned.map(|()| true)?,
        };
        let (customers, _) = ids.into_sorted(self.description.id()).map_err(|problem| self.error(problem))?;

        let [repaid, defaulted] = outcomes;
        let label = match is_label_holder {
            true => format!(
                "the label: {defaulted} defaulted, {repaid} repaid, {} not known",
                customers.len() - defaulted - repaid
            ),
            false => "a label, which is not read here".into(),
        };
        let mut columns = BTreeMap::from([(self.id_column(), "the customer's ID".into())]);
        if self.has_labels() || self.description.label.is_some() {
            let label =
                if self.has_labels() { label } else { "named as the label, but not in the table".into() };
            columns.insert(self.description.label_column().into(), label);
        }
        columns.extend(self.ignored.iter().map(|name| (name.clone(), "ignored".into())));
        let is_float = |id: &str| (id.ends_with(".0") || id.contains("E+")) && id.parse::<f64>().is_ok();
        let has_floats = customers.iter().take(SAMPLE_ROWS).any(|customer| is_float(customer.as_str()));
        let mut doubts = Vec::from_iter(has_floats.then(|| Doubt::FloatIds(self.id_column())));
        for (tally, &name) in tallies.iter().zip(&names) {
            columns.insert(name.into(), tally.describe(sampled.len()));
            doubts.extend(tally.doubt(name, sampled.len()));
        }
        let features = tallies.iter().map(|tally| tally.mixture.kind()).collect();
        let labelled = is_label_holder.then_some(repaid + defaulted);
        Ok(Survey { customers, features, columns, doubts, labelled, is_whole })
    }
}

#[derive(Clone, Default)]
struct Tally {
    mixture: Mixture,
    sample: Vec<Sampled>,
}

/// A cell that is not null.
#[derive(Clone)]
struct Sampled {
    customer: u64,
    category: u64,
    number: Option<f64>,
    is_date: bool,
}

impl Sampled {
    fn of(cells: &Cells, at: usize, customer: u64) -> Option<Self> {
        let (text, mark) = ((!cells.is_null(at)).then(|| cells.value(at))?, cells.mark());
        let number = parse_number(text.as_bytes(), mark);
        let is_date = match cells {
            Cells::Typed(typed) => typed.data_type().is_temporal(),
            Cells::Text(..) | Cells::Folder(_) => {
                number.is_some() && mark.parse(&text).is_none() && text.starts_with(char::is_numeric)
            }
        };
        Some(Self { customer, category: xxh3_64(text.as_bytes()), number, is_date })
    }
}

impl Tally {
    fn describe(&self, rows: usize) -> String {
        let mut numbers: Vec<_> = self.sample.iter().filter_map(|cell| cell.number).collect();
        numbers.retain(|number| !number.is_nan());
        numbers.sort_by(f64::total_cmp);
        // Two digits show a misread decimal mark or a wrong unit, and are not anybody's value.
        let rough = |at: usize| format!("{:.1e}", numbers[at]).parse().unwrap_or(f64::NAN);
        let (what, absent) = match self.mixture.kind() {
            Kind::Nothing => return "empty, so the model learns nothing from it".into(),
            Kind::Categories => {
                (format!("categories, {} of them told apart", self.common(rows).min(MAX_FREQUENT)), 0)
            }
            Kind::Numbers if numbers.is_empty() => ("numbers".into(), 0),
            Kind::Numbers if self.sample.iter().any(|cell| cell.is_date) => {
                ("dates, read as numbers".into(), self.sample.len() - numbers.len())
            }
            Kind::Numbers => {
                let (low, high) = (rough(numbers.len() / 50), rough(numbers.len() - 1 - numbers.len() / 50));
                let range =
                    if low == high { format!("about {low}") } else { format!("from {low} to {high}") };
                (format!("numbers, mostly {range}"), self.sample.len() - numbers.len())
            }
        };
        match rows + absent - self.sample.len() {
            0 => what,
            missing => format!("{what}, {}% missing", (100 * missing).div_ceil(rows)),
        }
    }

    /// How many categories recur often enough for a model to learn from.
    fn common(&self, rows: usize) -> usize {
        let mut categories: Vec<_> = self.sample.iter().map(|cell| cell.category).collect();
        categories.sort_unstable();
        categories
            .chunk_by(|a, b| a == b)
            .filter(|alike| alike.len() > 1 && is_common(alike.len(), rows))
            .count()
    }

    fn doubt(&self, column: &str, rows: usize) -> Option<Doubt> {
        let is_judged = self.mixture.kind() == Kind::Categories && self.sample.len() >= MIN_TO_RECUR;
        let is_useless = is_judged && self.common(rows) == 0;
        self.mixture.doubt(column).or_else(|| is_useless.then(|| Doubt::NoCommonValue(column.into())))
    }
}
