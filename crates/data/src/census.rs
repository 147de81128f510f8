//! Counts of all a table's cells. A grader keeps these in place of a [`Profile`], whose sample follows customers from one
//! night to the next, since it compares every table with the one that it was fitted to.

use serde::{Deserialize, Serialize};

use crate::{
    Far, Kind, MISSING, OTHER, Preprocessing, Profile, Tolerance, has_record,
    preprocessing::{Cohort, Spread},
    profile::ColumnProfile,
};

/// Each list has an entry for each column, or is empty if the release that fitted the grader did not count it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Census {
    /// The rows that have a record.
    records: u64,
    values: Vec<u64>,
    /// How many values each cell of a column has, from the lowest number's.
    #[serde(default)]
    spreads: Vec<Vec<u64>>,
    /// How many values each column has, without those in rare and unseen categories.
    #[serde(default)]
    recognised: Vec<u64>,
    /// Each column's far-out numbers. They are not stored, since bins find next to none in the table they were fitted
    /// to.
    #[serde(skip)]
    far: Vec<Far>,
}

impl Census {
    pub fn records(&self) -> u64 {
        self.records
    }

    /// Whether the other has the very same counts, as the same table gives.
    pub fn is_same_as(&self, other: &Self) -> bool {
        (self.records, &self.spreads) == (other.records, &other.spreads)
    }

    /// Counts some rows, whose cells come row after row.
    pub fn add(&mut self, cells: &[u8], bins: &Preprocessing) {
        if self.values.is_empty() {
            self.spreads = vec![vec![0; 256]; bins.columns().len()];
            self.values = vec![0; self.spreads.len()];
            self.recognised = self.values.clone();
        }
        let kinds = Vec::from_iter(bins.kinds());
        for row in cells.chunks(self.values.len()).filter(|row| has_record(row)) {
            self.records += 1;
            for (at, &cell) in row.iter().enumerate().filter(|&(_, &cell)| cell != MISSING) {
                self.values[at] += 1;
                self.recognised[at] += u64::from(cell != OTHER || kinds[at] != Kind::Categories);
                self.spreads[at][place_of(cell)] += 1;
            }
        }
    }

    /// Takes [`crate::Binned::far`].
    pub fn note_far(&mut self, so_far: &[Far]) {
        self.far = so_far.into();
    }

    /// The counts as a profile. What was not counted is given as zero, so that no test finds it lost.
    pub fn profile(&self, bins: &Preprocessing, tolerance: Tolerance) -> Profile {
        let column = |(at, (name, kind)): (usize, (&str, Kind))| {
            let count = |counts: &[u64], at: usize| counts.get(at).copied().unwrap_or_default();
            let spread =
                |counts: &Vec<u64>| Spread(std::array::from_fn(|cell| count(counts, place_of(cell as u8))));
            let spread = self.spreads.get(at).map(spread);
            ColumnProfile {
                name: name.into(),
                kind,
                present: count(&self.values, at),
                recognised: count(&self.recognised, at),
                varies: spread.as_ref().is_some_and(|it| it.0[it.commonest()] < it.total()),
                far: self.far.get(at).copied().unwrap_or_default(),
                usual_resemblance: None,
                movers_resemblance: None,
                spread,
            }
        };
        Profile {
            customers: self.records,
            checksum: 0,
            columns: bins.columns().zip(bins.kinds()).enumerate().map(column).collect(),
            cohort: Cohort::default(),
            has_others_rows: false,
            is_of_periods: false,
            is_still: false,
            is_copy: false,
            tolerance,
            breaks: Vec::new(),
        }
    }
}

/// A cell's place in a spread, which begins at the lowest number. A number's cell is signed.
fn place_of(cell: u8) -> usize {
    (cell ^ 0x80).into()
}
