//! Two signs of a month that is broken for only some customers, which a dated history shows and a night cannot.

use super::shift::{LEAP, displaced};
use crate::{MISSING, preprocessing::Spread};

/// This many customers may show either sign in any column, however short.
const FEW: usize = 10;
/// One amount in so many is left out of a month's range, since the very greatest varies by chance.
const OUTLIERS_ONE_IN: usize = 200;
/// An amount is out of scale if it is this many times the greatest in the range.
const FAR: f64 = 4.0;

/// Whether many customers have a stranger's number for just the middle one of three months. Takes their cells.
///
/// An honest change lasts, so the middle month is the least likely to be the odd one out, and mere noise makes all three as
/// likely. A holiday or a bonus also lasts one month, but moves its customers the same way. A shuffle only swaps them.
pub(super) fn are_swapped_for_a_month(cells: impl Iterator<Item = [u8; 3]>) -> bool {
    let (mut customers, mut odd, mut spreads) = (0, [0; 3], [Spread::default(), Spread::default()]);
    for cells in cells.filter(|it| !it.contains(&MISSING)) {
        customers += 1;
        let apart = |one: usize, other: usize| (cells[one % 3] as i8).abs_diff(cells[other % 3] as i8);
        let is_odd = |&at: &usize| {
            apart(at + 1, at + 2) <= LEAP / 2 && apart(at, at + 1).min(apart(at, at + 2)) > LEAP
        };
        let Some(at) = (0..3).find(is_odd) else { continue };
        odd[at] += 1;
        if at == 1 {
            (0..2).for_each(|side| spreads[side].add(cells[side]));
        }
    }
    odd[1] > 2 * odd[0].max(odd[2]) + FEW + customers / 50 && 2 * displaced(&spreads, true) < odd[1] as u64
}

/// Whether over a hundredth of either month's amounts are far beyond the other's. Takes each customer's cell in both, and
/// the amount that each cell stands for. The bins were fitted to both months, so their own range cannot show that.
pub(super) fn is_out_of_scale(pairs: impl Iterator<Item = [u8; 2]>, amounts: &[f64; 256]) -> bool {
    let pairs = Vec::from_iter(pairs.filter(|it| !it.contains(&MISSING)));
    let sizes = [0, 1].map(|side| {
        let mut sizes = Vec::from_iter(pairs.iter().map(|it| amounts[usize::from(it[side])].abs()));
        sizes.sort_by(|a, b| b.total_cmp(a));
        sizes
    });
    [[0, 1], [1, 0]].into_iter().any(|[usual, odd]| {
        let greatest = sizes[usual].get(pairs.len() / OUTLIERS_ONE_IN).filter(|&&it| it > 0.0);
        greatest
            .zip(sizes[odd].get(FEW + pairs.len() / 100))
            .is_some_and(|(greatest, &size)| size > FAR * greatest)
    })
}
