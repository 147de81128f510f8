//! A set of rows that is only added to and then taken whole. A catch-up adds millions, mostly in order.

use std::mem;

use charter::Row;

/// Repeats are removed whenever the list exceeds twice its last distinct size by this many rows.
const SLACK: usize = 4096;

#[derive(Default)]
pub struct RowSet {
    rows: Vec<Row>,
    /// How many rows were left when repeats were last removed.
    distinct: usize,
}

impl RowSet {
    pub fn insert(&mut self, row: Row) {
        self.extend([row]);
    }

    pub fn extend(&mut self, rows: impl IntoIterator<Item = Row>) {
        self.rows.extend(rows);
        if self.rows.len() > 2 * self.distinct + SLACK {
            self.tidy();
        }
    }

    /// Empties the set, and returns each row once, in rising order.
    pub fn take(&mut self) -> Vec<Row> {
        self.tidy();
        mem::take(self).rows
    }

    /// Takes at most so many rows, which are neighbours, and so cheaper to judge than as many scattered ones.
    pub fn take_some(&mut self, most: usize) -> Vec<Row> {
        self.tidy();
        self.distinct = self.distinct.saturating_sub(most);
        self.rows.split_off(self.distinct)
    }

    /// How many rows it has, of which some may be counted twice.
    pub fn most(&self) -> usize {
        self.rows.len()
    }

    fn tidy(&mut self) {
        // This sort merges the runs that are in order already.
        self.rows.sort();
        self.rows.dedup();
        self.distinct = self.rows.len();
    }
}

#[test]
fn a_row_that_keeps_changing_takes_bounded_room_and_comes_out_once() {
    let mut rows = RowSet::default();
    (0..100_000).for_each(|at| rows.insert(Row(2 - at % 3)));
    assert!(rows.rows.len() < 2 * SLACK);
    assert_eq!((rows.take(), rows.take()), ([0, 1, 2].map(Row).into(), Vec::new()));
}
