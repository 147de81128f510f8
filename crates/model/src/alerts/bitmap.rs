//! Which customers a member holds a record of.

use std::ops::Range;

use rayon::prelude::*;

/// One bit for each row of the roster, lowest bit first. A member sends it when it seals.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Records(pub(super) Vec<u8>);

impl Records {
    pub fn bytes(rows: usize) -> usize {
        rows.div_ceil(8)
    }

    /// `None` unless there are exactly enough bytes for that many rows.
    pub fn from_bytes(bytes: Vec<u8>, rows: usize) -> Option<Self> {
        (bytes.len() == Self::bytes(rows)).then_some(Self(bytes))
    }

    pub fn from_fn(rows: usize, holds: impl Fn(usize) -> bool + Sync) -> Self {
        let byte =
            |at: usize| (8 * at..rows.min(8 * at + 8)).map(|row| u8::from(holds(row)) << (row % 8)).sum();
        Self((0..Self::bytes(rows)).into_par_iter().map(byte).collect())
    }

    #[inline]
    pub fn holds(&self, row: usize) -> bool {
        self.0[row / 8] >> (row % 8) & 1 == 1
    }

    /// The bits of these rows alone, renumbered from 0.
    #[must_use]
    pub fn among(&self, rows: Range<usize>) -> Self {
        Self(rows.clone().step_by(8).map(|row| self.byte_of(row..rows.end)).collect())
    }

    /// The bits of the first eight of these rows.
    fn byte_of(&self, rows: Range<usize>) -> u8 {
        let both = [0, 1].map(|next| self.0.get(rows.start / 8 + next).copied().unwrap_or_default());
        (u16::from_le_bytes(both) >> (rows.start % 8) & ((1 << rows.len().min(8)) - 1)) as u8
    }

    /// Copies another's bits, from its row `first` on, to these rows.
    pub(super) fn copy(&mut self, rows: Range<usize>, from: &Self, first: usize) {
        let (mut row, end) = (rows.start, first + rows.len());
        while row < rows.end {
            let (was, count) = (first + row - rows.start, (8 - row % 8).min(rows.end - row));
            let mask = (((1u16 << count) - 1) << (row % 8)) as u8;
            self.0[row / 8] = self.0[row / 8] & !mask | from.byte_of(was..end) << (row % 8) & mask;
            row += count;
        }
    }

    /// Adds the records in one shard's bitmap, which counts from the first of its `rows`.
    pub fn place(&mut self, rows: Range<usize>, bitmap: &[u8]) {
        for (row, &byte) in rows.clone().step_by(8).zip(&bitmap[..Self::bytes(rows.len())]) {
            let within = u16::from(byte) & ((1 << (rows.end - row).min(8)) - 1);
            let [low, high] = (within << (row % 8)).to_le_bytes();
            self.0[row / 8] |= low;
            if high != 0 {
                self.0[row / 8 + 1] |= high;
            }
        }
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.0
    }

    pub fn none(rows: usize) -> Self {
        Self(vec![0; Self::bytes(rows)])
    }

    /// Sets one row's bit. The bitmap grows if it must.
    #[inline]
    pub(super) fn set(&mut self, row: usize, holds: bool) {
        if self.0.len() <= row / 8 {
            self.0.resize(row / 8 + 1, 0);
        }
        self.0[row / 8] = self.0[row / 8] & !(1 << (row % 8)) | u8::from(holds) << (row % 8);
    }

    /// The rows that are in this set, and not in the `other`.
    pub(super) fn without(&self, other: &Self) -> Self {
        Self(self.0.iter().zip(&other.0).map(|(own, other)| own & !other).collect())
    }

    /// The rows whose bits are set.
    pub(super) fn rows(&self) -> impl Iterator<Item = usize> {
        let bytes = self.0.iter().enumerate().filter(|&(_, &byte)| byte != 0);
        bytes.flat_map(|(at, _)| 8 * at..8 * at + 8).filter(|&row| self.holds(row))
    }

    pub(super) fn count(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }
}

#[test]
fn any_range_of_rows_is_cut_out_and_copied_in() {
    let (from, onto) =
        (Records::from_fn(40, |row| row * row % 7 < 3), Records::from_fn(40, |row| row % 3 == 0));
    for (first, to, count) in (0..4000).map(|it| (it % 20, it / 20 % 10, it / 200)) {
        assert_eq!(from.among(first..first + count), Records::from_fn(count, |row| from.holds(first + row)));
        let (mut copied, rows) = (onto.clone(), to..to + count);
        copied.copy(rows.clone(), &from, first);
        let holds = |row| if rows.contains(&row) { from.holds(row - to + first) } else { onto.holds(row) };
        assert!(copied.rows().eq((0..40).filter(|&row| holds(row))));
    }
}
