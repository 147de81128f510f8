//! Noticing a file that can be read but is broken, by comparing it with an earlier one.
//!
//! A [`Change`] is told to the bank, so it names a column but gives no value of it, and no count either. A
//! profile covers the whole file: if it covered the roster, the bank could ask about one customer's cells.
//!
//! A count may shrink in step with the roster, need not grow with it, and may move as far as chance explains.

use std::{collections::BTreeSet, num::Wrapping};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Kind, MISSING, Preprocessing, has_record,
    preprocessing::{Cohort, OTHER},
    source::ROWS_PER_TASK,
    spill::Entry,
};

/// Fewer values than this could lie apart from another sample's by chance.
const MIN_SAMPLE: usize = 200;
/// So could the rarer values among fewer distinct rows than this.
const FEW_ROWS: usize = 32;

/// Counts of what a member's file holds, and a sample of its cells. They stay in the member's store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Profile {
    /// The customers for whom any column has a value.
    customers: u64,
    /// It changes when any cell does, and not with the order of the rows.
    checksum: u64,
    columns: Vec<ColumnProfile>,
    pub(crate) cohort: Cohort,
    /// What [`crate::SortedFile::seek_former_rows`] found, since that takes the whole file.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_others_rows: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ColumnProfile {
    name: String,
    kind: Kind,
    present: u64,
    /// The values that the towers can tell apart, which leaves out rare and unseen categories.
    recognised: u64,
    varies: bool,
}

/// How a file differs from an earlier one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Change {
    #[error("its file has lost {0} of its customers")]
    FewerCustomers(Fall),
    #[error("column `{0}` is gone")]
    ColumnGone(String),
    #[error("column `{0}` has lost {1} of its values")]
    FewerValues(String, Fall),
    #[error("column `{0}` has lost {1} of its values to categories that the model was not trained on")]
    NewCategories(String, Fall),
    #[error("column `{column}` held {before} and now holds {now}")]
    OtherKind { column: String, before: Kind, now: Kind },
    #[error("column `{0}` now has one value for everyone")]
    Constant(String),
    #[error("most values in column `{0}` have moved together, as when a unit changes")]
    Shifted(String, Fall),
    #[error(
        "column `{0}` has quite other values in its history than in today's table, as when a unit differs"
    )]
    Apart(String),
    #[error(
        "most values in column `{0}` have moved together since the last training, as when a unit changes by steps"
    )]
    Drifted(String),
    #[error("most customers' rows no longer resemble their last ones, as when IDs are shuffled")]
    Shuffled(Fall),
    #[error("some customers have others' former rows, as when part of a file is shuffled or shifted")]
    OthersRows,
}

/// A count that is lower than chance explains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fall {
    #[error("more than a tenth")]
    Notable,
    #[error("more than a third")]
    Collapse,
}

impl Fall {
    pub fn of(expected: u64, found: u64) -> Option<Self> {
        let lost = expected.saturating_sub(found);
        // Four standard deviations of a Poisson count, so that a rare column may come and go.
        if lost <= 4 * expected.isqrt() || lost <= expected / 10 {
            None
        } else {
            Some(if lost > expected / 3 { Self::Collapse } else { Self::Notable })
        }
    }

    /// For a part of a whole, each given as `(part, whole)`. The part may shrink in step with the whole,
    /// and need not grow with it.
    pub fn of_part((before, whole_before): (u64, u64), (now, whole_now): (u64, u64)) -> Option<Self> {
        Self::of(before * whole_now.min(whole_before) / whole_before.max(1), now)
    }
}

impl Change {
    /// Whether the run must stop unless the change is accepted. The others only draw a warning.
    pub fn is_breaking(&self) -> bool {
        match self {
            Self::FewerCustomers(fall)
            | Self::FewerValues(_, fall)
            | Self::NewCategories(_, fall)
            | Self::Shifted(_, fall)
            | Self::Shuffled(fall) => *fall == Fall::Collapse,
            Self::ColumnGone(_) | Self::Apart(_) | Self::OtherKind { .. } | Self::OthersRows => true,
            // A sum for the year to date moves just as a unit that changes by steps does.
            Self::Constant(_) | Self::Drifted(_) => false,
        }
    }
}

impl Profile {
    pub(crate) fn of(preprocessing: &Preprocessing, counts: &Counts) -> Self {
        let column = |(at, (name, kind)): (usize, (&str, Kind))| {
            let ColumnCounts { present, other, lowest, highest } = counts.columns[at];
            let unrecognised = if kind == Kind::Categories { other } else { 0 };
            ColumnProfile {
                name: name.into(),
                kind,
                present,
                recognised: present - unrecognised,
                varies: lowest < highest.saturating_sub(1),
            }
        };
        let columns = preprocessing.columns().zip(preprocessing.kinds()).enumerate().map(column).collect();
        Self {
            customers: counts.customers,
            checksum: counts.checksum.0,
            columns,
            cohort: counts.cohort.clone(),
            has_others_rows: false,
        }
    }

    /// What has changed for the worse, with the breaking changes first. `bins` made the earlier profile and
    /// this one. If they were `refitted` to this very file, then new categories and units do no harm, provided that
    /// whatever else they are used on has changed alike.
    pub fn changes_since(&self, earlier: &Self, bins: [&Preprocessing; 2], refitted: bool) -> Vec<Change> {
        let (before, now) = (earlier.customers, self.customers);
        let fewer_customers = Fall::of(before, now).map(Change::FewerCustomers);
        let of_column = |old: &ColumnProfile| {
            let column = old.name.clone();
            let Some(new) = self.columns.iter().find(|new| new.name == old.name) else {
                return Some(Change::ColumnGone(column));
            };
            let unrecognised = Fall::of_part((old.recognised, old.present), (new.recognised, new.present));
            // Bins from before release 5.0.0 took many dates and amounts for categories, so the file need not have changed.
            let is_read_better = old.kind == Kind::Categories && bins[0].has_whole_ids.is_none();
            if old.kind != new.kind && ![old.kind, new.kind].contains(&Kind::Nothing) && !is_read_better {
                Some(Change::OtherKind { column, before: old.kind, now: new.kind })
            } else if let Some(fall) = Fall::of_part((old.present, before), (new.present, now)) {
                Some(Change::FewerValues(column, fall))
            } else if let Some(fall) = unrecognised.filter(|_| !refitted) {
                Some(Change::NewCategories(column, fall))
            } else {
                (old.varies && !new.varies && new.present > 1).then_some(Change::Constant(column))
            }
        };
        let mut changes: Vec<_> =
            fewer_customers.into_iter().chain(earlier.columns.iter().filter_map(of_column)).collect();
        for change in Cohort::changes((&earlier.cohort, bins[0]), (&self.cohort, bins[1])) {
            changes.push(match change {
                Change::Shifted(column, _) if refitted => Change::Shifted(column, Fall::Notable),
                change => change,
            });
        }
        if self.has_others_rows && !changes.contains(&Change::Shuffled(Fall::Collapse)) {
            changes.push(Change::OthersRows);
        }
        changes.sort_by_key(|change| !change.is_breaking());
        changes
    }

    /// The columns in which most of the customers who are in both files have moved together.
    pub fn columns_shifted_since(&self, earlier: &Self, bins: [&Preprocessing; 2]) -> BTreeSet<String> {
        let changes = Cohort::changes((&earlier.cohort, bins[0]), (&self.cohort, bins[1]));
        let column =
            |change| if let Change::Shifted(column, Fall::Collapse) = change { Some(column) } else { None };
        changes.into_iter().filter_map(column).collect()
    }

    /// Those of them that hold amounts, if the same bins made both profiles. Dates and categories move on with time.
    pub fn amounts_shifted_since(&self, earlier: &Self, bins: &Preprocessing) -> BTreeSet<String> {
        let mut shifted = self.columns_shifted_since(earlier, [bins; 2]);
        let place = |name: &String| bins.columns().position(|it| it == name);
        shifted.retain(|name| place(name).is_some_and(|at| bins.column(at).has_amounts()));
        shifted
    }

    /// The columns of numbers in which nine tenths of this file's values lie in a range that has under `percent` of the
    /// other's. The same bins must have made both profiles, but the files need have no customer in common.
    pub fn columns_apart_from(&self, other: &Self, percent: usize) -> BTreeSet<String> {
        let numbers = || self.columns.iter().enumerate().filter(|(_, it)| it.kind == Kind::Numbers);
        let apart = |omits_commonest: bool| {
            let are_apart = |at: usize| {
                let mut counts = [self, other].map(|it| it.sample_counts(at));
                let commonest = (0..256).max_by_key(|&cell| counts[1][cell]).unwrap_or_default();
                if omits_commonest && counts.iter().all(|it| total(it) - it[commonest] >= MIN_SAMPLE) {
                    counts.iter_mut().for_each(|it| it[commonest] = 0);
                }
                let [ours, theirs] = &counts;
                counts.iter().all(|it| total(it) >= MIN_SAMPLE)
                    && 100 * least_overlap(ours, theirs) < percent * total(theirs)
            };
            BTreeSet::from_iter(numbers().filter(|&(at, _)| are_apart(at)).map(|(_, it)| it.name.clone()))
        };
        // A change of unit leaves zeros alone, so it may show only in the other values.
        let columns = apart(true);
        // In copies of a few rows, those may be just one or two. But rows also fall together if most units change.
        let rows = BTreeSet::from_iter(self.cohort.rows().map(|(_, row)| row));
        if rows.len() < FEW_ROWS && 2 * columns.len() < numbers().count() { apart(false) } else { columns }
    }

    /// How many of the sample's customers have each value in this column.
    fn sample_counts(&self, column: usize) -> [usize; 256] {
        let mut counts = [0; 256];
        let cells = self.cohort.rows().filter_map(|(_, row)| row.get(column));
        cells.filter(|&&cell| cell != MISSING).for_each(|&cell| counts[usize::from(cell)] += 1);
        counts
    }
}

/// The counts for some rows.
#[derive(Serialize, Deserialize)]
pub(crate) struct Counts {
    customers: u64,
    checksum: Wrapping<u64>,
    cohort: Cohort,
    columns: Vec<ColumnCounts>,
}

#[derive(Clone, Serialize, Deserialize)]
struct ColumnCounts {
    present: u64,
    other: u64,
    /// One less than the lowest byte. That wraps [`MISSING`] round, so that it is never the lowest.
    lowest: u8,
    highest: u8,
}

impl Counts {
    pub fn new(width: usize) -> Self {
        let columns = vec![ColumnCounts { present: 0, other: 0, lowest: u8::MAX, highest: 0 }; width];
        Self { customers: 0, checksum: Wrapping(0), cohort: Cohort::default(), columns }
    }

    /// Takes the same cells twice: by column, and as a row for each customer.
    pub fn add(&mut self, entries: &[Entry], columns: &[&[u8]], cells: &[u8]) {
        (&mut self.columns, columns).into_par_iter().for_each(|(counts, column)| counts.add(column));
        let rows =
            entries.par_iter().zip(cells.par_chunks_exact(columns.len().max(1))).with_min_len(ROWS_PER_TASK);
        let checksums =
            rows.clone().map(|(entry, cells)| Wrapping(xxh3_64_with_seed(cells, entry.key().prefix())));
        self.checksum += checksums.sum::<Wrapping<u64>>();
        let mut highest = self.cohort.highest();
        for (entry, cells) in entries.iter().zip(cells.chunks_exact(columns.len().max(1))) {
            if entry.key().prefix() <= highest && has_record(cells) {
                self.cohort.offer(entry.key().prefix(), cells);
                highest = self.cohort.highest();
            }
        }
        self.customers += rows.filter(|(_, cells)| has_record(cells)).count() as u64;
    }

    pub fn join(&mut self, other: &Self) {
        self.customers += other.customers;
        self.checksum += other.checksum;
        other.cohort.rows().for_each(|(customer, cells)| self.cohort.offer(customer, cells));
        for (ours, theirs) in self.columns.iter_mut().zip(&other.columns) {
            ours.present += theirs.present;
            ours.other += theirs.other;
            ours.lowest = ours.lowest.min(theirs.lowest);
            ours.highest = ours.highest.max(theirs.highest);
        }
    }
}

impl ColumnCounts {
    fn add(&mut self, cells: &[u8]) {
        self.present += cells.len() as u64 - count(cells, MISSING);
        self.other += count(cells, OTHER);
        self.lowest = cells.iter().map(|cell| cell.wrapping_sub(1)).fold(self.lowest, u8::min);
        self.highest = cells.iter().copied().fold(self.highest, u8::max);
    }
}

/// It sums in bytes, of which a register holds eight times as many as of words.
#[multiversion::multiversion(targets("x86_64+avx2"))]
pub(crate) fn count(cells: &[u8], byte: u8) -> u64 {
    let in_piece =
        |piece: &[u8]| piece.iter().fold(0u8, |sum, &cell| sum.wrapping_add(u8::from(cell == byte)));
    cells.chunks(128).map(|piece| u64::from(in_piece(piece))).sum()
}

fn total(counts: &[usize; 256]) -> usize {
    counts.iter().sum()
}

/// The fewest of `theirs` in any range of bins that has nine tenths of `ours`. A range may wrap round, since a larger
/// unit sends numbers of either sign to both ends.
fn least_overlap(ours: &[usize; 256], theirs: &[usize; 256]) -> usize {
    let all = total(ours);
    let from = |first: usize| {
        let (mut covered, mut shared) = (0, 0);
        for cell in (first..256).chain(0..first) {
            if 10 * covered < 9 * all {
                (covered, shared) = (covered + ours[cell], shared + theirs[cell]);
            }
        }
        shared
    };
    (0..256).filter(|&cell| ours[cell] > 0).map(from).min().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fall_must_be_large_and_beyond_chance() {
        let falls = [9500, 8000, 6000, 0].map(|found| Fall::of(10_000, found));
        assert_eq!(falls, [None, Some(Fall::Notable), Some(Fall::Collapse), Some(Fall::Collapse)]);
        assert_eq!(Fall::of(12, 0), None);
        assert_eq!(Fall::of_part((900, 1000), (900, 5000)), None);
        assert_eq!(Fall::of_part((900, 1000), (450, 500)), None);
        assert_eq!(Fall::of_part((900, 1000), (450, 1000)), Some(Fall::Collapse));
    }
}
