//! Finding that amounts have changed a hundredfold or more, as no season makes them do. The other tests go by ranks, and so
//! cannot tell cents from a good December.

use std::{collections::BTreeSet, ops::Range};

/// The least ratio that counts as a hundred. Bins know a number only roughly, and the month has its own change.
const LEAST_RATIO: f64 = 55.0;
/// Fewer customers than this may all change so much by chance.
const MIN_CUSTOMERS: usize = 20;
/// Where the ratios of a few rows gather if they alone are in hundredths or in thousandths, and where they then do not.
const PEAKS: [(Range<f64>, Range<f64>); 2] = [(70.0..140.0, 18.0..560.0), (700.0..1400.0, 180.0..5600.0)];
/// Amounts in this many cells are measurements, and not a fee that many begin to pay.
const MIN_CELLS: usize = 6;

/// Takes each customer's cell in one month and in the next, and the amount that each cell stands for.
pub(super) fn has_changed_hundredfold(pairs: impl Iterator<Item = [u8; 2]>, amounts: &[f64; 256]) -> bool {
    let size = |cell: u8| amounts[usize::from(cell)].abs();
    let pairs = Vec::from_iter(pairs);
    [[0, 1], [1, 0]].into_iter().any(|[small, large]| {
        let pairs = pairs.iter().map(|pair| [pair[small], pair[large]]);
        let [leaps, falls] =
            [in_part(pairs.clone(), size), in_part(pairs.clone().map(|[from, to]| [to, from]), size)];
        // Amounts of two sizes leap both ways in every month.
        as_a_whole(pairs, size) || leaps > 2 * falls
    })
}

/// Whether the small, the middling and the large amounts have all grown so much. A bonus lifts the small ones most.
fn as_a_whole(pairs: impl Iterator<Item = [u8; 2]>, size: impl Fn(u8) -> f64) -> bool {
    let (mut counts, mut customers) = ([[0; 256]; 2], 0);
    for pair in pairs.filter(|pair| pair.iter().all(|&cell| size(cell) > 0.0)) {
        (0..2).for_each(|side| counts[side][usize::from(pair[side])] += 1);
        customers += 1;
    }
    let [before, after] = counts.map(|counts| {
        let mut cells = Vec::from_iter((0..=u8::MAX).filter(|&cell| counts[usize::from(cell)] > 0));
        cells.sort_by(|&a, &b| size(a).total_cmp(&size(b)));
        let decile = |tenths: usize| {
            let mut seen = 0;
            let cell = cells.iter().find(|&&cell| {
                seen += counts[usize::from(cell)];
                10 * seen > tenths * customers
            });
            cell.map_or(0.0, |&cell| size(cell))
        };
        // A figure that is the same for everyone, such as a rate's change, can only move all at once.
        (cells.len() > 1, [2, 5, 9].map(decile))
    });
    customers >= MIN_CUSTOMERS
        && (before.0 || after.0)
        && before.1.iter().zip(after.1).all(|(before, after)| after >= LEAST_RATIO * before)
}

/// How many customers have grown by just about a hundred or a thousand. It is 0 unless they are one in fifty, and hardly any
/// have grown by somewhat more or less.
fn in_part(pairs: impl Iterator<Item = [u8; 2]>, size: impl Fn(u8) -> f64) -> usize {
    let (mut customers, mut leaps) = (0, Vec::new());
    for pair in pairs.filter(|pair| pair.iter().all(|&cell| size(cell) > 0.0)) {
        customers += 1;
        leaps.extend(Some((size(pair[1]) / size(pair[0]), pair)).filter(|it| it.0 >= PEAKS[0].1.start));
    }
    let count = |(peak, around): &(Range<f64>, Range<f64>)| {
        let within = Vec::from_iter(leaps.iter().filter(|it| peak.contains(&it.0)).map(|it| it.1));
        let stand_out = within.len() >= MIN_CUSTOMERS.max(customers / 50)
            && 3 * within.len() > 2 * leaps.iter().filter(|it| around.contains(&it.0)).count()
            && (0..2).all(|side| BTreeSet::from_iter(within.iter().map(|it| it[side])).len() >= MIN_CELLS);
        if stand_out { within.len() } else { 0 }
    };
    PEAKS.iter().map(count).sum()
}
