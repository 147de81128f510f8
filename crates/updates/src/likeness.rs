//! Recognises a submission by its rows, for when a repair hands it in again as different bytes.

use std::collections::BinaryHeap;

use charter::{CustomerKey, Digest};
use data::Rows;
use serde::{Deserialize, Serialize};

/// Only this many customers' cells are read, so that a large submission costs no more than a small one.
const SAMPLED_ROWS: usize = 64;

/// A digest of a submission's customers, and of the numbers in the rows of those with the lowest keys. It is the same
/// in any format, and in any order of rows or columns. Two submissions that differ may share one, so a match is only
/// ever a reason for caution.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Likeness(u64);

impl Likeness {
    pub fn of(pieces: &[Rows]) -> Self {
        Self::of_lines(pieces, pieces.iter().enumerate().flat_map(|(at, it)| keyed(at, it)))
    }

    /// The likeness of some lines. Each is given as its customer, the index of its piece, and its place in that piece.
    pub(crate) fn of_lines(
        pieces: &[Rows],
        lines: impl Iterator<Item = (CustomerKey, usize, usize)>,
    ) -> Self {
        let (mut customers, mut lowest) = (0_u64, BinaryHeap::new());
        for line in lines {
            customers = customers.wrapping_add(line.0.prefix());
            if lowest.len() < SAMPLED_ROWS {
                lowest.push(line);
            } else if let Some(mut highest) = lowest.peek_mut().filter(|it| line < **it) {
                *highest = line;
            }
        }
        let mut bytes = customers.to_be_bytes().to_vec();
        for (_, piece, line) in lowest.into_sorted_vec() {
            let digits = pieces[piece].digits_of_numbers(line);
            bytes.extend(digits.into_iter().chain([0]).flat_map(u32::to_be_bytes));
        }
        Self(u64::from_be_bytes(Digest::of(&bytes).0.as_chunks().0[0]).max(1))
    }

    /// Whether there is no likeness, as for an erasure, or for what a release before 7.0.0 stored.
    pub(crate) fn is_unknown(&self) -> bool {
        self.0 == 0
    }

    pub(crate) fn matches(self, other: Self) -> bool {
        self == other && !self.is_unknown()
    }
}

fn keyed(piece: usize, rows: &Rows) -> impl Iterator<Item = (CustomerKey, usize, usize)> {
    rows.customers().enumerate().map(move |(line, id)| (id.key(), piece, line))
}
