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

    /// Those of one shard, counted from its first row.
    #[must_use]
    pub fn among(&self, rows: Range<usize>) -> Self {
        let byte = |at: usize| self.0.get(at).copied().unwrap_or_default();
        let from = |row: usize| {
            let both = u16::from_le_bytes([byte(row / 8), byte(row / 8 + 1)]);
            (both >> (row % 8) & ((1 << (rows.end - row).min(8)) - 1)) as u8
        };
        Self(rows.clone().step_by(8).map(from).collect())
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

    /// The bitmap grows to hold the row.
    #[inline]
    pub(super) fn set(&mut self, row: usize, holds: bool) {
        if self.0.len() <= row / 8 {
            self.0.resize(row / 8 + 1, 0);
        }
        self.0[row / 8] = self.0[row / 8] & !(1 << (row % 8)) | u8::from(holds) << (row % 8);
    }

    /// The rows that it holds.
    pub(super) fn rows(&self) -> impl Iterator<Item = usize> {
        let bytes = self.0.iter().enumerate().filter(|&(_, &byte)| byte != 0);
        bytes.flat_map(|(at, _)| 8 * at..8 * at + 8).filter(|&row| self.holds(row))
    }

    pub(super) fn count(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }
}
