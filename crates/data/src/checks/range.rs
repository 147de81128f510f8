//! Range: more than a few values lie far beyond any that the model was trained on.
//!
//! The bins put such a number with the greatest or the least that they know, so it is counted before it is binned.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use super::{Change, Column, Finding, Succession, loss};
use crate::source::Numbers;

/// This many numbers may be far out in any column, however short.
const FEW: u64 = 10;
/// A number this many times the largest is remote. A sum for the month to date can grow 31 times.
const REMOTE_FACTOR: f64 = 32.0;

/// Where a column's numbers are likely to mean something else: -1 for true, a year for a date, or cents for euros.
#[derive(Clone, Copy)]
pub(crate) struct Limits<'a> {
    below: f64,
    above: f64,
    /// A positive number under this is far out too.
    tiny: f64,
    remote: f64,
    codes: &'a [f64],
}

/// How many of a column's numbers are beyond its [`Limits`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Far {
    all: u64,
    /// How many of those are so [remote](REMOTE_FACTOR) that no season or month's end explains them.
    remote: u64,
}

impl<'a> Limits<'a> {
    /// The limits around the least and the greatest number that the bins were fitted to. The `codes` are never far out.
    pub fn around([low, high]: [f64; 2], codes: &'a [f64]) -> Self {
        let span = high - low;
        // Bins that were fitted to an infinity have it as the greatest finite number.
        let beyond = |limit: f64, end: f64| if end.abs() < f64::MAX { limit } else { f64::NAN };
        Self {
            below: beyond((low - span).min(low.next_down()), low),
            above: beyond((high + span).max(high.next_up()), high),
            tiny: low / 10.0,
            remote: REMOTE_FACTOR * low.abs().max(high.abs()),
            codes,
        }
    }

    #[inline]
    pub fn is_far(&self, number: f64) -> bool {
        // Another export may keep a code such as 999.9 in an `f32`.
        self.is_beyond(number) && !self.codes.iter().any(|&code| code as f32 == number as f32)
    }

    #[inline]
    fn is_beyond(&self, number: f64) -> bool {
        (number <= self.below) | (number >= self.above) | (0.0 < number) & (number < self.tiny)
    }

    /// Marks each number: 1 if far out, 2 if remote, and else 0. `None` if all are within the limits, which is quick to
    /// see.
    pub fn marks(&self, numbers: &Numbers) -> Option<Vec<u8>> {
        let mark = |(at, &number): (usize, &f64)| match self.is_far(number) && !numbers.is_time(at) {
            true => 1 + u8::from(number.abs() > self.remote),
            false => 0,
        };
        has_any_beyond(self, &numbers.values).then(|| numbers.values.iter().enumerate().map(mark).collect())
    }
}

#[multiversion::multiversion(targets("x86_64+avx2"))]
fn has_any_beyond(limits: &Limits, numbers: &[f64]) -> bool {
    numbers.iter().fold(0, |far, &number| far | u64::from(limits.is_beyond(number))) != 0
}

impl Far {
    /// Takes some rows' [marks](Limits::marks).
    pub(crate) fn add(&mut self, marks: &[u8]) {
        self.all += marks.len() as u64 - crate::profile::count(marks, 0);
        self.remote += crate::profile::count(marks, 2);
    }

    pub(crate) fn is_none(&self) -> bool {
        self.all == 0
    }
}

impl AddAssign for Far {
    fn add_assign(&mut self, more: Self) {
        self.all += more.all;
        self.remote += more.remote;
    }
}

/// Finds a rise in far-out numbers. Those that were accepted once, or that time adds slowly, halt no later night.
pub(super) fn of_numbers(_: &Succession, column: &Column) -> Option<Finding> {
    let (earlier, now) = (column.earlier, column.now);
    let has_risen = |before: u64, found: u64, one_in: u64| {
        let expected = before * now.present / earlier.present.max(1);
        found > expected + expected / 2 + FEW + now.present / one_in
    };
    let is_far_out = has_risen(earlier.far.remote, now.far.remote, 1000)
        || !column.is_volatile && has_risen(earlier.far.all, now.far.all, 100);
    is_far_out.then(|| Change::FarOut(column.name()).halting())
}

/// Finds a rise in categories that the bins do not know. Those are all scored alike, so they count like lost values.
pub(super) fn of_categories(it: &Succession, column: &Column) -> Option<Finding> {
    let [before, now] = [column.earlier, column.now].map(|it| (it.recognised, it.present));
    let matters = !it.is_refitted && !column.is_volatile && it.now.bins.tells_apart(column.at);
    (matters && loss::has_fallen(it, before, now)).then(|| Change::NewCategories(column.name()).halting())
}
