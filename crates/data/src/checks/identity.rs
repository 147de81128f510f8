//! Identity: rows resemble the same customers' last ones no more than strangers' rows do, or far less than usual.
//!
//! A shuffle moves whole rows, so it takes the same share from every column's resemblance. One column that has kept
//! its own therefore vouches for the rest, which may well be new each night, as yesterday's spending is.
//!
//! But a column that has always stayed with its customers, and now does not at all, may have been sorted by itself. That
//! does not hold of one that only seems steady since few of its cells are renewed at a time, as a last payment is.
//!
//! A smaller shuffle is found by [a search](crate::Search) for the rows themselves.

use super::{
    Change, Column, Finding, Succession,
    shift::{STAY, has_moved},
};
use crate::preprocessing::Pairs;

/// A column is judged only if this many customers have had some other value than its commonest.
const MIN_UNUSUAL: u64 = 30;
/// A column whose usual resemblance is this high is not one that is new each time.
const STEADY: f64 = 0.8;
/// Fewer movers than this share of the customers may be corrections, and count as this many.
const FEWEST_MOVERS: f64 = 0.02;

/// How one column's values resemble their last ones: 1 if they are the same, and 0 if they are like strangers'.
struct Resemblance<'a> {
    column: &'a Column<'a>,
    found: f64,
    /// The standard error of `found`, if the rows were strangers'.
    standard_error: f64,
    /// How many customers had some other value than its commonest.
    unusual: u64,
    has_a_unit: bool,
    /// By how many cells a number may seem to move although it has not, as it does when the bins are new.
    blur: u8,
}

pub(super) fn of_rows(it: &Succession, columns: &[Column]) -> Option<Finding> {
    let (all, (changed, rows)) = (resemblances(it, columns), it.changed_rows());
    // Two files in which most customers have the same empty row say too little.
    let is_judged = all.iter().any(|it| !it.column.is_volatile) && 2 * changed > rows;
    let is_always_new = |it: &Resemblance| it.remembered().is_some_and(|usual| !it.is_beyond_chance(usual));
    // A column that has shifted draws its own finding, and may be the very one that would have vouched.
    let has_shifted = |column: &Column| !column.is_volatile && has_moved(it, column);
    let may_be_unlike = all.iter().all(is_always_new) || columns.iter().any(has_shifted);
    let change = if is_judged && !may_be_unlike && are_like_strangers(&all) {
        Some(Change::Shuffled)
    } else if is_judged && are_far_less_alike(&all) {
        Some(Change::LessAlike)
    } else if it.now.profile.has_others_rows {
        Some(Change::OthersRows)
    } else {
        estranged(&all).map(|it| Change::OutOfOrder(it.column.name()))
    };
    change.map(Change::halting)
}

/// Each column's place in the newer table, with its [resemblances](Resemblance::of_all_and_movers) on the nights when it
/// changed: the least of all its customers', and a running mean of its movers', which no one night decides. A shuffle that
/// was accepted must not lower those, or no later one would halt.
pub(super) fn usual_after(it: &Succession, columns: &[Column]) -> Vec<(usize, [Option<u8>; 2])> {
    let known = |it: &Column| [it.earlier.usual_resemblance, it.earlier.movers_resemblance];
    let mut usual = Vec::from_iter(columns.iter().map(|it| (it.at, known(it))));
    let all = resemblances(it, columns);
    if !(are_like_strangers(&all) && all.iter().any(|it| it.remembered().is_some())) {
        for it in all.iter().filter(|it| it.has_changed()) {
            let ([all, movers], found) =
                (known(it.column), it.of_all_and_movers().map(|it| (100.0 * it) as u8));
            let mean =
                movers.map_or(found[1], |known| ((3 * u16::from(known) + u16::from(found[1])) / 4) as u8);
            usual.push((it.column.at, [Some(all.unwrap_or(100).min(found[0])), Some(mean)]));
        }
    }
    usual
}

/// The highest resemblance that any column has to its last values, and those of each that has changed, with its place.
pub(super) fn survey(it: &Succession) -> (f64, Vec<(usize, [f64; 2])>) {
    let columns = it.columns();
    let all = resemblances(it, &columns);
    let changed = all.iter().filter(|it| it.has_changed()).map(|it| (it.column.at, it.of_all_and_movers()));
    (all.iter().map(|it| it.found).fold(0.0, f64::max), changed.collect())
}

/// A steady column, or else the steadiest, that has lost three quarters of its usual resemblance. One that has never been
/// seen to change is not judged, since it may be new each month. Nor is one whose movers have not stayed close.
fn estranged<'a>(all: &'a [Resemblance]) -> Option<&'a Resemblance<'a>> {
    let steadiest = all.iter().filter_map(Resemblance::remembered).fold(0.0, f64::max);
    let is_steady = |it: &Resemblance| {
        let movers = f64::from(it.column.earlier.movers_resemblance.unwrap_or(0)) / 100.0;
        it.remembered().is_some_and(|usual| usual >= steadiest.min(STEADY) && movers >= usual / 2.0)
    };
    all.iter().find(|it| !it.column.is_volatile && is_steady(it) && it.has_fallen_below(0.25, 6.0))
}

fn are_like_strangers(all: &[Resemblance]) -> bool {
    // Among hundreds of rare flags, chance lets one or two seem to resemble their last values a little.
    let alike = all.iter().filter(|it| it.is_beyond_chance(it.found)).count();
    alike <= all.len() / 50 && all.iter().all(|it| it.found < 0.5)
}

/// Whether some column has lost half of its usual resemblance, and none vouches for the rows. One that goes with the order
/// of the IDs, such as tenure, keeps much of its own when a file is shifted by a row, so it must keep three quarters.
fn are_far_less_alike(all: &[Resemblance]) -> bool {
    let reaches = |it: &Resemblance, level: f64| it.found + 2.0 * it.standard_error >= level;
    let has_halved = |it: &&Resemblance| {
        !it.column.is_volatile
            && (it.usual().is_some_and(|usual| !reaches(it, usual / 2.0)) || it.has_fallen_below(0.5, 3.5))
    };
    let halved = Vec::from_iter(all.iter().filter(has_halved));
    // While nothing is remembered, a half may well be what is usual.
    let if_unknown = if halved.iter().any(|it| it.remembered().is_some()) { 0.75 } else { 0.5 };
    // Among many weak columns, chance lets one seem to have kept all that it had. So it must clearly have kept over half.
    let vouches = |it: &Resemblance| {
        it.is_beyond_chance(it.found - it.remembered().unwrap_or(0.0) / 2.0)
            && reaches(it, it.usual().map_or(if_unknown, |usual| 0.75 * usual))
    };
    !halved.is_empty() && !all.iter().any(vouches)
}

/// The resemblance of each column that can be judged. One that has shifted cannot, since that hides whose values it
/// has.
fn resemblances<'a>(it: &Succession, columns: &'a [Column]) -> Vec<Resemblance<'a>> {
    let of = |column: &'a Column| {
        let ([before, _], rows) = (column.pairs.spreads(), column.pairs.cells.len());
        let unusual = before.total() - before.0[before.commonest()];
        let is_judged = unusual >= MIN_UNUSUAL && !has_moved(it, column);
        let distance = |a: u8, b: u8| match column.has_numbers() {
            true => u64::from((a as i8).abs_diff(b as i8)).pow(2),
            false => u64::from(a != b),
        };
        let found = is_judged.then(|| resemblance(&column.pairs, distance))??;
        let has_a_unit = it.now.bins.has_a_unit(column.at);
        let blur = if it.is_refitted { STAY } else { 0 };
        Some(Resemblance {
            column,
            found,
            standard_error: 1.0 / (rows as f64).sqrt(),
            unusual,
            has_a_unit,
            blur,
        })
    };
    columns.iter().filter_map(of).collect()
}

/// One less the customers' distance from their former selves, as a share of their distance from each other. For squared
/// distances that is a correlation. Shuffling a share of the IDs takes that share from it.
fn resemblance(pairs: &Pairs, distance: impl Fn(u8, u8) -> u64) -> Option<f64> {
    let [before, now] =
        pairs.spreads().map(|spread| Vec::from_iter((0..=u8::MAX).zip(spread.0).filter(|it| it.1 > 0)));
    let own: u64 = pairs.cells.iter().map(|&[before, now]| distance(before, now)).sum();
    let to_all = |cell: u8| now.iter().map(|&(other, count)| count * distance(cell, other)).sum::<u64>();
    let strangers: u64 = before.iter().map(|&(cell, count)| count * to_all(cell)).sum();
    (strangers > 0).then(|| 1.0 - (own * pairs.cells.len() as u64) as f64 / strangers as f64)
}

impl Resemblance<'_> {
    /// Whether strangers' rows would hardly show this much. The bar is capped, so a small table is not halted by
    /// chance.
    fn is_beyond_chance(&self, resemblance: f64) -> bool {
        resemblance > (3.5 * self.standard_error).min(0.25)
    }

    /// Whether it is under a `share` of the one that is remembered, and so many standard `errors` below that. Both are
    /// estimates, and Fisher's transformation gives a correlation the same error however high it is.
    fn has_fallen_below(&self, share: f64, errors: f64) -> bool {
        self.remembered().is_some_and(|usual| {
            let [before, now] = [usual, self.found].map(|it| libm::atanh(it.clamp(0.0, 0.99)));
            self.found < share * usual && before - now > errors * (2.0 / self.unusual as f64).sqrt()
        })
    }

    /// What was found, and what it would be if everybody moved as far as those who did. A flag or a category cannot move
    /// by a little, so its movers say nothing more.
    fn of_all_and_movers(&self) -> [f64; 2] {
        let pairs = &self.column.pairs.cells;
        let movers =
            pairs.iter().filter(|&&[before, now]| (before as i8).abs_diff(now as i8) > self.blur).count();
        let share = (movers as f64 / pairs.len() as f64).max(FEWEST_MOVERS);
        [self.found, if self.has_a_unit { 1.0 - (1.0 - self.found) / share } else { self.found }]
    }

    /// Whether the column has really changed. A night on which it hardly does says nothing of the month's end.
    fn has_changed(&self) -> bool {
        let pairs = &self.column.pairs.cells;
        self.found < 0.98 || 2 * pairs.iter().filter(|[before, now]| before != now).count() > pairs.len()
    }

    fn remembered(&self) -> Option<f64> {
        self.column.earlier.usual_resemblance.map(|percent| f64::from(percent) / 100.0)
    }

    /// The column's usual resemblance. Until it has been seen to change, that is 1 if its resemblance comes from
    /// customers who have kept their very number. Usage that is new each month moves everybody somewhat, and a shuffle
    /// moves only some.
    fn usual(&self) -> Option<f64> {
        let is_steady = || {
            let commonest = self.column.pairs.spreads()[0].commonest() as u8;
            let pairs = self.column.pairs.without(commonest);
            let kept = resemblance(&pairs, |a, b| u64::from((a as i8).abs_diff(b as i8) > 2));
            let chance = 4.0 / (pairs.cells.len() as f64).sqrt();
            kept.is_some_and(|kept| kept > chance && kept > 0.6 * self.found)
        };
        self.remembered().or_else(|| (self.column.has_numbers() && is_steady()).then_some(1.0))
    }
}
