//! Following a sample of customers from one table to the next, for the [tests of broken data](crate::checks).
//!
//! It compares the cells that the towers read, and not the embeddings that they make. The bank trains the
//! towers, and could shape them so that a halt answered a question about one customer.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Bins, MISSING, Preprocessing};

const CUSTOMERS: usize = 1024;
/// With this many different cells, a column is taken for a measurement, and not for a flag or a count.
pub(super) const MANY_VALUES: usize = 16;

/// The cells of those of a file's customers whose keys are lowest, who are much the same every night.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cohort(BTreeMap<u64, RowOfCells>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct RowOfCells(#[serde(with = "const_hex::serde::no_prefix")] Vec<u8>);

impl Cohort {
    /// The highest prefix of a key that it would still take.
    pub fn highest(&self) -> u64 {
        self.0.keys().next_back().filter(|_| self.0.len() >= CUSTOMERS).copied().unwrap_or(u64::MAX)
    }

    pub fn offer(&mut self, prefix: u64, cells: &[u8]) {
        if prefix <= self.highest() {
            self.0.insert(prefix, RowOfCells(cells.into()));
            if self.0.len() > CUSTOMERS {
                self.0.pop_last();
            }
        }
    }

    /// Each with the prefix of its customer's key.
    pub fn rows(&self) -> impl Iterator<Item = (u64, &[u8])> {
        self.0.iter().map(|(&customer, row)| (customer, &row.0[..]))
    }

    /// The earlier and the newer row of each customer who is in both.
    pub fn in_both<'a>(earlier: &'a Self, now: &'a Self) -> Vec<[&'a [u8]; 2]> {
        now.rows().filter_map(|(customer, now)| Some([&earlier.0.get(&customer)?.0[..], now])).collect()
    }

    /// Forgets the customers whom a newer sample lacks.
    pub fn keep_those_in(&mut self, now: &Self) {
        self.0.retain(|customer, _| now.0.contains_key(customer));
    }

    /// The sampled customers whom a newer table lacks, but for any whom lower keys may have crowded out of its sample.
    pub fn missing_from(&self, now: &Self) -> impl Iterator<Item = u64> {
        self.0.range(..=now.highest()).map(|(&customer, _)| customer).filter(|it| !now.0.contains_key(it))
    }
}

impl Bins {
    /// What a cell of `old` would be in these bins. If it could be any of several, the one nearest to `now`.
    pub(super) fn translate(&self, old: &Self, cell: u8, now: u8) -> Option<u8> {
        match (self, old) {
            (Self::Numbers(new), Self::Numbers(old)) => Some(new.translate(old, cell, now)),
            (Self::Categories(new), Self::Categories(old)) => Some(new.translate(old, cell, now)),
            _ => None,
        }
    }
}

impl Preprocessing {
    /// How many of [some customers' rows](Cohort::in_both) differ in a column that `old` has too.
    pub(crate) fn count_changed(&self, old: &Self, rows: &[[&[u8]; 2]]) -> usize {
        let places = self.columns.iter().map(|it| old.columns.iter().position(|old| old.name == it.name));
        let places = Vec::from_iter(places.enumerate().filter_map(|(at, old_at)| Some((old_at?, at))));
        let differs =
            |&row: &[&[u8]; 2], (old_at, at): (usize, usize)| match pair(row, (old, old_at), (self, at)) {
                Some([before, now]) => before != now,
                None => (row[0].get(old_at) == Some(&MISSING)) != (row[1].get(at) == Some(&MISSING)),
            };
        rows.iter().filter(|row| places.iter().any(|&place| differs(row, place))).count()
    }
}

/// One column's cells, for the customers who have a value both times.
pub(crate) struct Pairs {
    /// Each customer's cell before and now, both in the newer bins.
    pub cells: Vec<[u8; 2]>,
    /// Each customer's cell before, in the bins of that time.
    pub former: Vec<u8>,
}

/// A column, by its bins and its place in them.
type Place<'a> = (&'a Preprocessing, usize);

impl Pairs {
    pub fn of(rows: &[[&[u8]; 2]], old: Place, new: Place) -> Self {
        let (cells, former) =
            rows.iter().filter_map(|&row| Some((pair(row, old, new)?, row[0][old.1]))).unzip();
        Self { cells, former }
    }

    /// The pairs in which neither value is this cell.
    pub fn without(&self, cell: u8) -> Self {
        let (cells, former) =
            self.cells.iter().zip(&self.former).filter(|(pair, _)| !pair.contains(&cell)).unzip();
        Self { cells, former }
    }

    /// The column's distribution before and now.
    pub fn spreads(&self) -> [Spread; 2] {
        [0, 1].map(|side| self.cells.iter().map(|pair| pair[side]).collect())
    }
}

fn pair([before, now]: [&[u8]; 2], (old, old_at): Place, (new, at): Place) -> Option<[u8; 2]> {
    let cell = |row: &[u8], at: usize| row.get(at).copied().filter(|&cell| cell != MISSING);
    let (before, now) = (cell(before, old_at)?, cell(now, at)?);
    Some([new.columns[at].bins.translate(&old.columns[old_at].bins, before, now)?, now])
}

/// How many of a column's values have each cell.
#[derive(Clone, Debug)]
pub(crate) struct Spread(pub [u64; 256]);

impl Spread {
    pub fn add(&mut self, cell: u8) {
        self.0[usize::from(cell)] += 1;
    }

    pub fn total(&self) -> u64 {
        self.0.iter().sum()
    }

    pub fn commonest(&self) -> usize {
        (0..256).max_by_key(|&cell| self.0[cell]).unwrap_or_default()
    }
}

impl Default for Spread {
    fn default() -> Self {
        Self([0; 256])
    }
}

impl FromIterator<u8> for Spread {
    fn from_iter<T: IntoIterator<Item = u8>>(cells: T) -> Self {
        let mut spread = Self::default();
        cells.into_iter().for_each(|cell| spread.add(cell));
        spread
    }
}
