//! What a member keeps of a table, so that the [tests of broken data](crate::checks) can compare the next one with it.

use std::num::Wrapping;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Far, Kind, MISSING, Preprocessing, Tolerance,
    checks::Break,
    has_record,
    preprocessing::{Cohort, OTHER, Spread},
    source::ROWS_PER_TASK,
    spill::Entry,
};

/// Counts of what a member's file holds, and a sample of its cells. They stay in the member's store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Profile {
    /// The customers for whom any column has a value.
    pub(crate) customers: u64,
    /// It changes when any cell does, and not with the order of the rows.
    pub(crate) checksum: u64,
    /// In the order of its bins.
    pub(crate) columns: Vec<ColumnProfile>,
    pub(crate) cohort: Cohort,
    /// What [`crate::SortedFile::seek_former_rows`] found, since that takes the whole file.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_others_rows: bool,
    /// Whether its rows are periods, of which a customer who often changes has more than one who does not.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_of_periods: bool,
    /// Whether it is of a dated history in which no sampled customer's row ever changes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_still: bool,
    /// What [`Self::note_copy`] found.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_copy: bool,
    #[serde(default, skip_serializing_if = "Tolerance::is_default")]
    pub(crate) tolerance: Tolerance,
    /// In a dated history, how each month differs from the one before.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) breaks: Vec<Break>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ColumnProfile {
    pub name: String,
    pub kind: Kind,
    pub present: u64,
    /// The values that the towers can tell apart, which leaves out rare and unseen categories.
    pub recognised: u64,
    pub varies: bool,
    /// How many numbers are far out. A profile from before release 7.0.0 does not say, so all after it count as new.
    #[serde(default, skip_serializing_if = "Far::is_none")]
    pub far: Far,
    /// How far its values usually resemble their last ones, in percent. See [`crate::Succession::remembered`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub usual_resemblance: Option<u8>,
    /// The same for only the customers whose values moved, in percent. A profile from before release 8.0.0 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub movers_resemblance: Option<u8>,
    /// The distribution of all its values, if the profile was made from a [`crate::Census`], which has no cohort.
    #[serde(skip)]
    pub spread: Option<Spread>,
}

impl Profile {
    pub(crate) fn of(preprocessing: &Preprocessing, counts: &Counts, tolerance: Tolerance) -> Self {
        let column = |(at, (name, kind)): (usize, (&str, Kind))| {
            let ColumnCounts { present, other, lowest, highest, far } = counts.columns[at];
            let unrecognised = if kind == Kind::Categories { other } else { 0 };
            ColumnProfile {
                name: name.into(),
                kind,
                present,
                recognised: present - unrecognised,
                varies: lowest < highest.saturating_sub(1),
                far,
                usual_resemblance: None,
                movers_resemblance: None,
                spread: None,
            }
        };
        let columns = preprocessing.columns().zip(preprocessing.kinds()).enumerate().map(column).collect();
        Self {
            customers: counts.customers,
            checksum: counts.checksum.0,
            columns,
            cohort: counts.cohort.clone(),
            has_others_rows: false,
            is_of_periods: false,
            is_still: false,
            is_copy: false,
            tolerance,
            breaks: Vec::new(),
        }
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
    far: Far,
}

impl Counts {
    pub fn new(width: usize) -> Self {
        let columns =
            vec![
                ColumnCounts { present: 0, other: 0, lowest: u8::MAX, highest: 0, far: Far::default() };
                width
            ];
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

    /// Takes each column's count from the binner, which alone sees the numbers.
    pub fn add_far(&mut self, far: impl Iterator<Item = Far>) {
        self.columns.iter_mut().zip(far).for_each(|(counts, far)| counts.far += far);
    }

    pub fn join(&mut self, other: &Self) {
        self.customers += other.customers;
        self.checksum += other.checksum;
        other.cohort.rows().for_each(|(customer, cells)| self.cohort.offer(customer, cells));
        for (ours, theirs) in self.columns.iter_mut().zip(&other.columns) {
            ours.present += theirs.present;
            ours.other += theirs.other;
            ours.far += theirs.far;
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
