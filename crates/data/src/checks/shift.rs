//! Shift: a column's distribution has moved, and its owner has not listed it as volatile.
//!
//! The measure is the least share of values that must have moved to turn the one distribution into the other. Churn within
//! one distribution leaves that near 0, however far each customer moves.

use std::collections::{BTreeMap, BTreeSet};

use charter::Input;

use super::{Change, Column, Fall, Finding, Succession};
use crate::preprocessing::Spread;

/// Numbers are counted in bands of half a standard deviation.
const BAND: i32 = Input::ONE.0 as i32 / 2;
/// A number has stayed if it is within a quarter of a standard deviation of its last value, and has leapt if it is over one away.
pub(super) const STAY: u8 = Input::ONE.0 as u8 / 4;
pub(super) const LEAP: u8 = Input::ONE.0 as u8;
/// Numbers in this many different cells are measurements, and not a few codes or prices.
const MIN_CELLS: usize = 8;

pub(super) fn of_column(it: &Succession, column: &Column) -> Option<Finding> {
    if column.is_volatile {
        return None;
    }
    let (name, bins) = (column.name(), it.now.bins);
    // A column that the model cannot read, such as the name of a batch, changes no score.
    if !bins.tells_apart(column.at) {
        return None;
    }
    let whole = as_a_whole(it, column);
    let is_piled = (it.is_refitted || whole != Some(Fall::Collapse)) && has_piled_up(it, column);
    let (change, halts) = if in_part(column) || is_piled {
        // New bins would learn both units as if they were one.
        (Change::ShiftedInPart(name), true)
    } else if whole != Some(Fall::Collapse) && is_stuck(it, column) {
        (Change::Constant(name), !it.is_refitted)
    } else if whole.is_some() {
        let change = if bins.column(column.at).has_dates() { Change::DatesMoved } else { Change::Shifted };
        (change(name), whole == Some(Fall::Collapse) && !it.is_refitted)
    } else {
        return None;
    };
    Some(Finding { change, halts })
}

pub(super) fn has_moved(it: &Succession, column: &Column) -> bool {
    has_moved_as_a_whole(it, column) || in_part(column) || has_piled_up(it, column)
}

pub(super) fn has_moved_as_a_whole(it: &Succession, column: &Column) -> bool {
    as_a_whole(it, column) == Some(Fall::Collapse)
}

fn as_a_whole(it: &Succession, column: &Column) -> Option<Fall> {
    let mut spreads = spreads(column);
    let of_all = fall_between(&spreads, column.has_numbers());
    // A change of unit leaves zeros alone, so it may show only in the other values.
    let commonest = spreads[0].commonest();
    spreads.iter_mut().for_each(|spread| spread.0[commonest] = 0);
    let of_the_rest = fall_between(&spreads, column.has_numbers());
    of_all.max(of_the_rest.filter(|_| it.now.bins.has_a_unit(column.at)))
}

/// Whether a steady column has split in two: some customers' numbers have stayed, and others' have leapt to where
/// few have come from.
fn in_part(column: &Column) -> bool {
    let commonest = column.pairs.spreads()[0].commonest() as u8;
    let (mut stayed, mut leapt, mut judged) = (Vec::new(), [Spread::default(), Spread::default()], 0);
    let pairs = column.pairs.cells.iter().zip(&column.pairs.former);
    for (&[before, now], &former) in pairs.filter(|(pair, _)| **pair != [commonest; 2]) {
        judged += 1;
        match (before as i8).abs_diff(now as i8) {
            step if step <= STAY => stayed.push(former),
            step if step > LEAP => {
                [0, 1].into_iter().zip([before, now]).for_each(|(at, it)| leapt[at].add(it))
            }
            _ => {}
        }
    }
    let (stays, leaps) = (stayed.len() as u64, leapt[0].total());
    // The former bins' cells are counted, since whatever was in their outermost one seems to stay in any new bins.
    let is_steady =
        BTreeSet::from_iter(stayed).len() >= MIN_CELLS && 2 * stays + leaps > judged && 8 * stays > judged;
    let displaced = displaced(&leapt, true);
    column.has_numbers()
        && is_steady
        && (10 * displaced > column.pairs.cells.len() as u64 || 3 * displaced > judged)
        && 3 * displaced > 2 * leaps
        && Fall::of(leaps, leaps - displaced).is_some()
}

/// Whether a tenth of the customers have come, from all over, to one cell that few had before. A failed join that fills in
/// zeros does that, and so does a unit that sends amounts past an end of the bins, however restless their column.
fn has_piled_up(it: &Succession, column: &Column) -> bool {
    let [before, now] = column.pairs.spreads();
    let is_pile = |cell: usize| {
        let arrivals = column.pairs.cells.iter().filter(|pair| usize::from(pair[1]) == cell);
        now.0[cell] > 5 * before.0[cell]
            && 10 * (now.0[cell] - before.0[cell]) > now.total()
            && BTreeSet::from_iter(arrivals.map(|pair| pair[0])).len() >= 2 * MIN_CELLS
    };
    it.now.bins.column(column.at).has_amounts() && (0..256).any(is_pile)
}

/// Whether nine tenths of the values other than today's commonest have gone, as when a failed join fills a flag with
/// "no". Those of a column with just two values must all have gone, since a season can make one of them rare.
fn is_stuck(it: &Succession, column: &Column) -> bool {
    let [before, now] = spreads(column);
    let usual = now.commonest();
    let [(others_before, all_before), (others_now, all_now)] =
        [&before, &now].map(|spread| (spread.total() - spread.0[usual], spread.total()));
    let has_gone = match it.now.bins.has_a_unit(column.at) || !column.has_numbers() {
        true => 10 * u128::from(others_now * all_before) < u128::from(others_before * all_now),
        false => others_now == 0 && before.0.iter().filter(|&&count| count > 0).count() == 2,
    };
    has_gone && Fall::of_part((others_before, all_before), (others_now, all_now)).is_some()
}

/// The column's distribution before and now. A grader counts all its table's cells. A trainer has a sample, in which it
/// follows the customers who are in both tables, so that newcomers move nothing.
fn spreads(column: &Column) -> [Spread; 2] {
    match (&column.earlier.spread, &column.now.spread) {
        (Some(before), Some(now)) => [before.clone(), now.clone()],
        _ => column.pairs.spreads(),
    }
}

fn fall_between(spreads: &[Spread; 2], are_numbers: bool) -> Option<Fall> {
    let judged = spreads[0].total().min(spreads[1].total());
    Fall::of(judged, judged - displaced(spreads, are_numbers))
}

/// How many of the smaller spread's values would have to change bands, for it to have the other's shape.
pub(super) fn displaced(spreads: &[Spread; 2], are_numbers: bool) -> u64 {
    let [all_before, all_now] = [0, 1].map(|at| i128::from(spreads[at].total()));
    let mut gains = BTreeMap::<i32, i128>::new();
    for (cell, (&before, &now)) in (0..=u8::MAX).zip(spreads[0].0.iter().zip(&spreads[1].0)) {
        let band = if are_numbers { i32::from(cell as i8).div_euclid(BAND) } else { cell.into() };
        *gains.entry(band).or_default() += i128::from(now) * all_before - i128::from(before) * all_now;
    }
    (gains.into_values().map(|gain| gain.max(0)).sum::<i128>() / all_before.max(all_now).max(1)) as u64
}
