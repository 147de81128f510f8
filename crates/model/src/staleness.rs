//! Whether a draw of noisy labels still says what the true labels say today.
//!
//! A customer keeps their first noisy label, so a later default or a correction never reaches the towers. A draw's
//! *agreement* is the rate of noisy 1s among today's defaulters, less that among those who repaid, as a share of what
//! a fresh draw would give. It is 1 when no label has changed, 0 when the draw says nothing, and -1 after a swap.
//!
//! Members can see that the towers are no longer trained, and that depends on true labels. So the verdict is reached by
//! the sparse vector technique (Dwork and Roth, "The Algorithmic Foundations of Differential Privacy", section 3.6).
//! It may be asked for any number of times, until it first says yes, for [`VERDICT_SHARE`] of the draw's ε in all.
//! The proof only ever moves the noise upwards, so exponential noise serves as well as Laplace's.
//!
//! That noise drowns a small book's verdict, so two graver levels are also judged exactly, as the bank's other checks
//! for broken data are. In a large book the noisy verdict has said yes long before those are reached.

use charter::{Epsilon, Secret};

use crate::privacy::{Noise, VERDICT_SHARE, exponential};

/// How much of the verdict's ε goes to the threshold's noise. The rest goes to that of each measurement.
const THRESHOLD_SHARE: f64 = 0.2;
/// Neither the coins nor the noise make a fresh draw look stale more often than once in e to this power.
const CERTAINTY: f64 = 20.0;
/// A draw that was poor from the start is not stale for a few changed labels.
const LEAST_FALL: f64 = 1.0 / 3.0;

/// The customers who have both a true label today and a noisy one in a draw.
#[derive(Clone, Copy, Debug)]
pub struct Agreement {
    epsilon: Epsilon,
    /// By true label, and then by noisy label.
    counts: [[u64; 2]; 2],
}

impl Agreement {
    /// Below this, towers would learn too little from the draw.
    pub const STALE: f64 = 2.0 / 3.0;
    /// Below this, towers that learned from the draw rank customers backwards.
    pub const REVERSED: f64 = -0.1;
    /// Below this, the draw is stale whatever the noise says.
    pub const PLAINLY_STALE: f64 = 1.0 / 3.0;
    /// Below this, it is reversed whatever the noise says.
    pub const PLAINLY_REVERSED: f64 = -1.0 / 3.0;

    /// Takes each customer's true label and noisy label, from a draw with this ε.
    pub fn of(epsilon: Epsilon, labels: impl Iterator<Item = (bool, bool)>) -> Self {
        let mut counts = [[0; 2]; 2];
        labels.for_each(|(truth, noisy)| counts[usize::from(truth)][usize::from(noisy)] += 1);
        Self::of_counts(epsilon, counts)
    }

    /// By the true label, and then the noisy one.
    pub fn of_counts(epsilon: Epsilon, counts: [[u64; 2]; 2]) -> Self {
        Self { epsilon, counts }
    }

    /// Whether it is below `level`, and at least a third lower than by the counts of the same draw `as_drawn`. That needs
    /// no allowance for the coins, which did the same to both, and so it serves a book of any size. It is not asked
    /// unless this draw has most of the `labelled` customers, since the others' noisy labels will be fresh. It is exact.
    pub fn has_fallen_below(&self, level: f64, as_drawn: [[u64; 2]; 2], labelled: usize) -> bool {
        let values = self.value().zip(Self { counts: as_drawn, ..*self }.value());
        2 * self.counts.as_flattened().iter().sum::<u64>() > labelled as u64
            && values.is_some_and(|(now, at_first)| now < level.min(at_first - LEAST_FALL))
    }

    /// `None` unless both outcomes are there.
    fn value(&self) -> Option<f64> {
        let rate = |[zeros, ones]: [u64; 2]| (zeros + ones > 0).then(|| ones as f64 / (zeros + ones) as f64);
        Some((rate(self.counts[1])? - rate(self.counts[0])?) / Noise::of(self.epsilon).signal())
    }

    /// Whether it is below `level` by more than the coins explain. This is exact, so ε does not cover it.
    pub fn is_below(&self, level: f64) -> bool {
        self.shortfall(level) > 0.0
    }

    /// Like [`Self::is_below`], but with noise, so that members may learn of it. `threshold` must not change while the
    /// draw lasts, and `coins` must be new in each run. Once this has said yes, it must not be asked about that draw
    /// again.
    pub fn is_judged_below(&self, level: f64, threshold: &Secret, coins: &Secret) -> bool {
        let Epsilon::Of(epsilon) = self.epsilon else { return self.is_below(level) };
        let budget = VERDICT_SHARE * epsilon;
        let (threshold_scale, scale) =
            (1.0 / (THRESHOLD_SHARE * budget), 2.0 / ((1.0 - THRESHOLD_SHARE) * budget));
        let noise = scale * exponential(&coins.derive(&format!("agreement below {level}")));
        self.shortfall(level) + noise > CERTAINTY * scale + threshold_scale * exponential(threshold)
    }

    /// How far the draw falls short of `level`, on a scale that no one true label can move by more than 1.
    fn shortfall(&self, level: f64) -> f64 {
        let [repaid, defaulted] = self.counts.map(|counts| counts.map(|count| count as f64));
        let defaults = defaulted[0] + defaulted[1];
        let customers = (repaid[0] + repaid[1] + defaults).max(1.0);
        let (noisy_rate, signal) = ((repaid[1] + defaulted[1]) / customers, Noise::of(self.epsilon).signal());
        // The agreement is `found / fresh`.
        let (found, fresh) =
            (defaulted[1] - defaults * noisy_rate, signal * defaults * (1.0 - defaults / customers));
        // This rests on the noisy labels alone, which members may know.
        let sensitivity = level.abs() * signal + noisy_rate.max(1.0 - noisy_rate);
        (level * fresh - found - chance(level, signal)) / sensitivity
    }
}

/// By Hoeffding's bound, the coins rarely take a fresh draw down to `level` and this much further, at any size.
fn chance(level: f64, signal: f64) -> f64 {
    CERTAINTY / (8.0 * signal * (1.0 - level))
}

#[cfg(test)]
mod tests {
    use charter::CustomerId;

    use super::*;
    use crate::randomised_response;

    const EPSILON: Epsilon = Epsilon::Of(1.0);

    fn defaults(customer: u64) -> bool {
        customer.is_multiple_of(5)
    }

    fn drawn_from(customers: u64, label: impl Fn(u64) -> bool) -> Agreement {
        let noisy =
            |id| randomised_response(&Secret::new([7; 32]), EPSILON, CustomerId::from(id).key(), label(id));
        Agreement::of(EPSILON, (0..customers).map(|id| (defaults(id), noisy(id))))
    }

    /// The share of many draws' verdicts that say yes.
    fn verdicts(agreement: Agreement, level: f64) -> f64 {
        let coins = |name: &str, at: usize| Secret::new([1; 32]).derive(&format!("{name} {at}"));
        let says_yes = |&at: &usize| agreement.is_judged_below(level, &coins("draw", at), &coins("run", at));
        (0..20_000).filter(says_yes).count() as f64 / 20_000.0
    }

    #[test]
    fn only_a_draw_that_has_lost_its_meaning_is_judged_stale() {
        let judged =
            |agreement| [Agreement::STALE, Agreement::REVERSED].map(|level| verdicts(agreement, level));
        for customers in [0, 1, 50, 3000, 100_000] {
            let few_new_defaults = drawn_from(customers, |id| defaults(id) && id % 50 > 0);
            assert!(!few_new_defaults.is_below(Agreement::STALE));
            assert_eq!(judged(few_new_defaults), [0.0, 0.0]);
        }
        assert_eq!(judged(drawn_from(100_000, |_| false)), [1.0, 0.0]);
        assert_eq!(judged(drawn_from(100_000, |id| !defaults(id))), [1.0, 1.0]);
        assert!(drawn_from(1000, |id| !defaults(id)).is_below(Agreement::REVERSED));
    }

    #[test]
    fn a_small_book_is_judged_exactly_and_a_large_one_only_as_the_noise_has_judged_it() {
        let plainly =
            |it: Agreement| [Agreement::PLAINLY_STALE, Agreement::PLAINLY_REVERSED].map(|at| it.is_below(at));
        assert_eq!(plainly(drawn_from(3000, |id| defaults(id) && id % 15 > 0)), [false, false]);
        assert_eq!(plainly(drawn_from(3000, |_| false)), [true, false]);
        assert_eq!(plainly(drawn_from(3000, |id| !defaults(id))), [true, true]);

        // With one default in ten, these are the last tables that the exact levels pass.
        let with = |kept| Agreement { epsilon: EPSILON, counts: [[324_000, 126_000], [50_000 - kept, kept]] };
        for (exact, noisy) in
            [(Agreement::PLAINLY_STALE, Agreement::STALE), (Agreement::PLAINLY_REVERSED, Agreement::REVERSED)]
        {
            let edge = (0..).map(with).find(|it| !it.is_below(exact)).unwrap();
            assert_eq!(verdicts(edge, noisy), 1.0);
        }
    }

    /// The table that a book gives on average, if it has one default in ten, and a draw with this agreement.
    fn on_average(customers: u64, agreement: f64) -> Agreement {
        let flip = (1.0 - Noise::of(EPSILON).signal()) / 2.0;
        let split =
            |count: u64, rate: f64| [1.0 - rate, rate].map(|share| (share * count as f64).round() as u64);
        let of_defaulters = flip + agreement * Noise::of(EPSILON).signal();
        let counts = match agreement < 0.0 {
            true => [split(customers * 9 / 10, 1.0 - flip), split(customers / 10, flip)],
            false => [split(customers * 9 / 10, flip), split(customers / 10, of_defaulters)],
        };
        Agreement { epsilon: EPSILON, counts }
    }

    #[test]
    fn a_plain_level_allows_the_coins_only_what_they_could_take_from_a_fresh_draw() {
        assert!(on_average(1000, 0.0).is_below(Agreement::PLAINLY_STALE));
        assert!(on_average(250, -1.0).is_below(Agreement::PLAINLY_REVERSED));
        // Hoeffding's bound on what the coins take, at the certainty that is promised.
        for customers in (1..300).map(|tens| 10 * tens) {
            let (signal, spread) = (Noise::of(EPSILON).signal(), 0.09 * customers as f64);
            for level in [Agreement::STALE, Agreement::PLAINLY_STALE, Agreement::PLAINLY_REVERSED] {
                let margin = (1.0 - level) * signal * spread + chance(level, signal);
                assert!(2.0 * margin * margin / spread >= CERTAINTY - 1e-9);
            }
        }
    }

    #[test]
    fn a_small_book_is_held_to_how_it_was_drawn_whatever_the_coins_did() {
        let plainly = |customers, then, now, labelled| {
            let (then, now) = (on_average(customers, then).counts, on_average(customers, now));
            [Agreement::PLAINLY_STALE, Agreement::PLAINLY_REVERSED]
                .map(|at| now.has_fallen_below(at, then, labelled))
        };
        for customers in [100, 400] {
            assert_eq!(plainly(customers, 1.0, 0.0, customers as usize), [true, false]);
            assert_eq!(plainly(customers, 1.0, -1.0, customers as usize), [true, true]);
            assert_eq!(plainly(customers, 1.0, 0.5, customers as usize), [false, false]);
            assert_eq!(plainly(customers, 0.0, 0.0, customers as usize), [false, false], "only unlucky");
            assert_eq!(plainly(customers, 1.0, 0.0, 1000), [false, false], "most are newcomers");
        }
    }

    #[test]
    fn no_one_label_moves_the_measure_by_more_than_one() {
        let sizes = [0, 1, 2, 30, 1000];
        let tables = (0..625).map(|at| [1, 5, 25, 125].map(|place| sizes[at / place % 5]));
        for ([a, b, c, d], epsilon) in
            tables.flat_map(|table| [0.1, 1.0, 8.0].map(|epsilon| (table, epsilon)))
        {
            for (noisy, level) in
                [0, 1].into_iter().flat_map(|it| [(it, Agreement::STALE), (it, Agreement::REVERSED)])
            {
                let with_one_more = |truth: usize| {
                    let mut counts = [[a, b], [c, d]];
                    counts[truth][noisy] += 1;
                    Agreement { epsilon: Epsilon::Of(epsilon), counts }.shortfall(level)
                };
                assert!((with_one_more(0) - with_one_more(1)).abs() <= 1.0 + 1e-9);
            }
        }
    }

    #[test]
    fn ten_labels_move_the_odds_of_a_verdict_by_no_more_than_their_epsilon() {
        let with = |changed: u64| Agreement {
            epsilon: EPSILON,
            counts: [[60_000 - changed, 25_000], [4000 + changed, 6000]],
        };
        let edge = (0..).find(|&changed| with(changed).shortfall(Agreement::STALE) > 1000.0).unwrap();
        let [fewer, more] = [edge, edge + 10].map(|changed| verdicts(with(changed), Agreement::STALE));
        assert!(
            0.1 < fewer && fewer < more && more < fewer * libm::exp(10.0 * VERDICT_SHARE),
            "{fewer}, {more}"
        );
    }
}
