//! Reading a table as a run would, to show its owner how each column is understood.

use std::{
    collections::{BTreeMap, HashSet},
    time::Instant,
};

use charter::{CustomerKey, Row};

use super::{Batch, FileIds, Kind, LABEL_COLUMN, SortedIds, Source, id_form::loosely, take_within};
use crate::{
    CustomerList, DataError, Doubt, Preprocessing, Problem,
    preprocessing::{Binner, Column, ColumnSample, Extent, SAMPLE_ROWS, Sample, ordinary_among},
};

/// So many of the roster's unmatched customers are sought under other forms of their IDs.
const MAX_SOUGHT: usize = 1 << 16;

/// What reading a table showed, short of training on it.
pub struct Survey {
    /// The customers, in the order of their keys. A dated table has none here, but [its own
    /// survey](Source::survey_dates).
    pub customers: CustomerList,
    /// What each feature is read as.
    pub features: Vec<Kind>,
    /// Every column by its name in the files, with how it is understood. No cell is quoted.
    pub columns: BTreeMap<String, String>,
    pub doubts: Vec<Doubt>,
    /// For the label holder's file.
    pub labelled: Option<usize>,
    /// Whether there was time to read every ID.
    pub has_every_id: bool,
    /// In how many rows there was time to check every cell.
    pub checked_rows: usize,
}

/// Shares of a roster's customers.
pub struct Overlap {
    /// Those who are in a table.
    pub matched: f64,
    /// Those who are not, but would be if capitals, punctuation and leading zeros did not count.
    pub nearly: f64,
}

impl Survey {
    pub fn overlap(&self, roster: &Self) -> Overlap {
        let (mut ours, mut spare) =
            (self.customers.iter().map(|it| it.key()).zip(0..).peekable(), Vec::new());
        let (mut lacking, mut sought) = (0, Vec::new());
        for customer in roster.customers.iter() {
            let key = customer.key();
            while let Some((_, row)) = ours.next_if(|(ours, _)| *ours < key) {
                spare.push(Row(row));
            }
            if ours.next_if(|(ours, _)| *ours == key).is_none() {
                lacking += 1;
                sought.extend((lacking <= MAX_SOUGHT).then(|| loosely(customer.as_str())));
            }
        }
        let mut unfound: HashSet<_> = sought.iter().collect();
        let distinct = unfound.len();
        for row in spare.into_iter().chain(ours.map(|(_, row)| Row(row))).take_while(|_| distinct > 0) {
            unfound.remove(&loosely(self.customers.customer(row).as_str()));
        }
        let lacking = lacking as f64 / roster.customers.len() as f64;
        Overlap {
            matched: 1.0 - lacking,
            nearly: lacking * (distinct - unfound.len()) as f64 / distinct.max(1) as f64,
        }
    }
}

impl Source {
    /// Takes a run's three passes: over the IDs and the labels, to fit the bins, and to bin every cell. Each ends
    /// early if it has had its share of the time until the `deadline`.
    pub fn survey(&self, is_label_holder: bool, deadline: Instant) -> Result<Survey, DataError> {
        // A dated history's labels are in the table of loans.
        let has_labels = is_label_holder && !self.is_dated();
        if has_labels {
            self.require_labels()?;
        }
        let share =
            |passes: u32| Instant::now() + deadline.saturating_duration_since(Instant::now()) / passes;
        let (ids, mut outcomes, mut dated) = (FileIds::new(self), [0; 2], BTreeMap::new());
        let label = Vec::from_iter(has_labels.then_some(LABEL_COLUMN));
        let (rows, has_every_id) = self.scan_until(&label, share(2), usize::MAX, |batch| {
            if self.is_dated() {
                keep_lowest(&mut dated, batch);
                return Ok(());
            }
            if has_labels {
                batch.labels(0)?.into_iter().flatten().for_each(|label| outcomes[usize::from(label)] += 1);
            }
            ids.add(std::slice::from_ref(batch), &[], |batch, at| !batch.is_deleted(at))
        })?;
        let SortedIds { customers, positions, .. } = ids.into_sorted()?;

        let chosen = positions.iter().zip(0..);
        let chosen = chosen.map(|(&at, row)| (u64::from(at), customers.key(Row(row))));
        let chosen = BTreeMap::from_iter(chosen.chain(dated.into_iter().map(|(key, at)| (at, key))));
        let (chosen, keys): (Vec<_>, Vec<_>) = chosen.into_iter().unzip();
        let names = self.features(is_label_holder);
        let (mut sample, mut left) = (Sample::new(names.len()), &chosen[..]);
        let (rows, _) = self.scan_until(&names, share(2), rows, |batch| {
            sample.add(
                &batch.columns,
                &take_within(&mut left, batch.first_row - 1, batch.ids.keys.len()),
                &keys,
            );
            Ok(())
        })?;
        let sample = sample.finish();
        let outlines = sample.columns.iter().map(|column| outline(column, sample.rows));
        let outlines: BTreeMap<_, _> = names.iter().copied().zip(outlines).collect();
        let fitted = Preprocessing::of_sample_for_tower(self, sample, is_label_holder)?;

        let (mut binner, names) =
            (Binner::new(&fitted, Some(self), Extent::WholeTable), Vec::from_iter(fitted.columns()));
        let (checked_rows, _) =
            self.scan_until(&names, deadline, rows, |batch| binner.bin(batch).map(drop))?;
        if has_every_id {
            self.refuse_log_of_changes()?;
        }
        let mut doubts = binner.finish(self.description.id()).map_err(|problem| self.error(problem))?;
        doubts.extend(self.doubt_of_default(false));
        doubts.extend(self.doubts_of_unnamed()?);

        let [repaid, defaulted] = outcomes;
        let label = match has_labels {
            true => format!(
                "the label: {defaulted} defaulted, {repaid} repaid, {} not known",
                customers.len() - defaulted - repaid
            ),
            false => "a label, which is not read here".into(),
        };
        let mut columns = BTreeMap::from([(self.id_column(), "the customer's ID".into())]);
        if self.has_labels() || self.description.label.is_some() && !self.is_dated() {
            let label =
                if self.has_labels() { label } else { "named as the label, but not in the table".into() };
            columns.insert(self.description.label_column().into(), label);
        }
        columns.extend(self.ignored.iter().map(|name| (name.clone(), "ignored".into())));
        columns.extend(self.marks.iter().map(|(name, mark)| (name.clone(), mark.purpose().into())));
        let dates = if self.description.as_of.is_some() {
            ["the snapshot's date", ""]
        } else {
            ["when the row began to hold", "when it ceased to"]
        };
        columns.extend(self.date_columns().zip(dates).map(|(name, what)| (name.into(), what.into())));
        for (at, &name) in names.iter().enumerate() {
            columns.insert(name.into(), describe(fitted.column(at), &outlines[name]));
        }
        let (features, labelled) = (fitted.kinds().collect(), has_labels.then_some(repaid + defaulted));
        Ok(Survey { customers, features, columns, doubts, labelled, has_every_id, checked_rows })
    }

    /// Visits at least one batch, and stops at the deadline or after `most` rows. Returns how many rows it visited,
    /// and whether they were all.
    fn scan_until(
        &self,
        names: &[&str],
        deadline: Instant,
        most: usize,
        mut visit: impl FnMut(&Batch) -> Result<(), Problem> + Send,
    ) -> Result<(usize, bool), DataError> {
        let mut rows = 0;
        let scanned = self.scan_rows(names, |batch| {
            if rows > 0 && (rows >= most || Instant::now() >= deadline) {
                return Err(DataError::Cancelled);
            }
            rows += batch.ids.keys.len();
            visit(&batch).map_err(|problem| self.error(problem))
        });
        match scanned {
            Err(DataError::Cancelled) => Ok((rows, false)),
            scanned => scanned.map(|()| (rows, true)),
        }
    }
}

/// Keeps the rows of a dated table that a run would sample, each with its position in the table.
fn keep_lowest(kept: &mut BTreeMap<CustomerKey, u64>, batch: &Batch) {
    for (at, &key) in batch.live() {
        if kept.len() < SAMPLE_ROWS || kept.last_key_value().is_some_and(|(highest, _)| key < *highest) {
            kept.insert(key, batch.row_number(at) - 1);
        }
        if kept.len() > SAMPLE_ROWS {
            kept.pop_last();
        }
    }
}

/// What a sample says that its bins do not.
struct Outline {
    numbers: Option<String>,
    percent_missing: usize,
}

fn outline(column: &ColumnSample, rows: usize) -> Outline {
    let describe = |mut numbers: Vec<f64>| {
        numbers.sort_by(f64::total_cmp);
        let numbers = &numbers[ordinary_among(&numbers)];
        let ends = [numbers.len() / 50, numbers.len() - 1 - numbers.len() / 50].map(|at| numbers[at]);
        // Two digits show a misread decimal mark or a wrong unit, and are not anybody's value.
        match ends.map(|end| format!("{end:.1e}").parse().unwrap_or(f64::NAN)) {
            _ if column.has_times() => "dates, read as numbers".into(),
            [low, high] if low == high => format!("numbers, mostly about {low}"),
            [low, high] => format!("numbers, mostly from {low} to {high}"),
        }
    };
    Outline {
        numbers: column.numbers.clone().filter(|numbers| !numbers.is_empty()).map(describe),
        percent_missing: (100 * (rows - column.presence().rows)).div_ceil(rows.max(1)),
    }
}

fn describe(column: &Column, outline: &Outline) -> String {
    if column.is_left_out {
        return "dates, which a dated history leaves out".into();
    }
    let what = match (column.categories(), &outline.numbers) {
        _ if column.is_flag() => "a flag, which counts by whether it is filled in".into(),
        (Some(bins), _) => format!("categories, {} of them told apart", bins.told_apart()),
        (None, Some(numbers)) => numbers.clone(),
        (None, None) => return "empty, so the model learns nothing from it".into(),
    };
    let what = match column.code_bytes().len() {
        0 => what,
        1 => format!("{what}, with 1 code far from the rest, which is learned apart"),
        codes => format!("{what}, with {codes} codes far from the rest, which are learned apart"),
    };
    match outline.percent_missing {
        0 => what,
        percent => format!("{what}, {percent}% missing"),
    }
}
