//! Codes among numbers, such as 9999 for "no score" among scores from 300 to 850.
//!
//! By rank alone a code would share the top bin with the best score. It is known by two things together: many rows have
//! that very value, which no true outlier has, and a wide gap parts it from the rest.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::MIN_TO_LEARN;

/// The most codes on each side of the other numbers.
const MAX_CODES: usize = 8;
/// With fewer distinct numbers than this, each has a bin of its own anyway, and a gap says little.
const MIN_ORDINARY: usize = 8;
/// The codes on one side must have at least this many rows each, on average.
const MIN_TIE: usize = 3;

/// A column's numbers, parted from its codes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Ordinary {
    /// The least and the greatest that are no codes.
    pub range: [f64; 2],
    pub codes: Vec<f64>,
}

impl Ordinary {
    /// Parts the codes from the other numbers, if there are any. `sorted` may have stray dates, outside `[low, high]`.
    pub fn among(sorted: &[f64], [low, high]: [f64; 2]) -> Option<Self> {
        let Range { start, end } = ordinary_among(sorted);
        let outer = sorted[..start].iter().chain(&sorted[end..]).copied();
        let mut codes = Vec::from_iter(outer.filter(|code| (low..=high).contains(code)));
        codes.dedup();
        let range = [sorted.get(start)?.max(low), sorted[end - 1].min(high)];
        (!codes.is_empty() && range[0] <= range[1]).then_some(Self { range, codes })
    }
}

/// The positions of the numbers that are no codes, among sorted ones.
pub(crate) fn ordinary_among(sorted: &[f64]) -> Range<usize> {
    let ties: Vec<&[f64]> = sorted.chunk_by(|a, b| a == b).collect();
    let rows = |ties: &[&[f64]]| ties.iter().map(|tie| tie.len()).sum::<usize>();
    // `outer` runs away from the rest, whose nearest number is `edge`.
    let are_codes = |outer: &[&[f64]], (nearest, edge): (&[f64], f64), span: f64| {
        let gap = (nearest[0] - edge).abs();
        outer.is_empty()
            || rows(outer) >= MIN_TO_LEARN.max(MIN_TIE * outer.len())
                && nearest.len() >= MIN_TIE
                // An infinite ratio really is the greatest.
                && nearest[0].abs() < f64::MAX
                && (gap >= span / 2.0 || gap >= span / 10.0 && is_of_nines(nearest[0]))
    };
    let splits = (0..=MAX_CODES).flat_map(|low| (0..=MAX_CODES).map(move |high| (low, high)));
    let is_split = |&(low, high): &(usize, usize)| {
        let Some(end) = ties.len().checked_sub(high).filter(|&end| end >= low + MIN_ORDINARY) else {
            return false;
        };
        let (least, most) = (ties[low][0], ties[end - 1][0]);
        are_codes(&ties[..low], (ties[low.saturating_sub(1)], least), most - least)
            && are_codes(&ties[end..], (ties[end.min(ties.len() - 1)], most), most - least)
    };
    // One code can hide the gap before another, so the split with the most is taken.
    let (low, high) = splits.filter(is_split).max_by_key(|(low, high)| low + high).unwrap_or_default();
    rows(&ties[..low])..sorted.len() - rows(&ties[ties.len() - high..])
}

/// Whether it is like 99, 997 or -9999, which people choose for codes, and so needs less of a gap.
fn is_of_nines(number: f64) -> bool {
    (2..16).any(|digits| (1.0..=5.0).contains(&(10_u64.pow(digits) as f64 - number.abs())))
}
