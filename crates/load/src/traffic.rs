//! When each request is due.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use charter::CustomerId;
use data::CustomerList;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    keys::{Keys, Picker},
    trace::{self, Trace},
};

/// The tally takes up to 40 kB for each second.
const MAX_SECONDS: f64 = 6.0 * 3600.0;
const BURST_PERIOD_S: f64 = 2.0;
/// A burst takes this share of its period, at `BURST_RATE` times the mean rate.
const BURST_LENGTH: f64 = 0.1;
const BURST_RATE: f64 = 2.0;

pub enum Traffic {
    /// Poisson arrivals: exactly `per_second * seconds` of them, rounded. The seed fixes them all.
    Rate { per_second: f64, seconds: f64, keys: Keys, customers: CustomerList, seed: u64 },
    /// A Parquet file with `time` in seconds and `customer_id`, in any order. It is replayed from
    /// the whole second in which it starts, and takes 24 bytes of memory a request, besides the ID's text.
    Trace(PathBuf),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Arrival {
    pub due_s: f64,
    pub customer: CustomerId,
}

pub struct Schedule {
    pub seconds: f64,
    /// In order of time.
    pub arrivals: Box<dyn ExactSizeIterator<Item = Arrival>>,
}

impl Traffic {
    pub(crate) fn schedule(self) -> Result<Schedule> {
        let schedule = match self {
            Self::Rate { per_second, seconds, keys, customers, seed } => {
                let count = (per_second * seconds).round();
                ensure!(
                    seconds > 0.0 && count >= 1.0 && count.is_finite(),
                    "{per_second} a second for {seconds} s is no load: give a positive rate and time"
                );
                ensure!(!customers.is_empty(), "the load has no customers to ask about");
                Schedule::drawn(count as usize, seconds, keys, customers, seed)
            }
            Self::Trace(path) => {
                Schedule::replayed(trace::read(&path).with_context(|| format!("trace {}", path.display()))?)
            }
        };
        let seconds = schedule.seconds;
        ensure!(seconds <= MAX_SECONDS, "the load would last {seconds} s, and {MAX_SECONDS} is the most");
        Ok(schedule)
    }
}

impl Schedule {
    pub fn per_second(&self) -> f64 {
        self.arrivals.len() as f64 / self.seconds
    }

    /// Given their number, Poisson arrivals are sorted uniform draws. Each is the least of those that
    /// remain, so they can be drawn in order and none need be kept.
    fn drawn(count: usize, seconds: f64, keys: Keys, customers: CustomerList, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut picker = Picker::new(keys, customers, &mut rng);
        let mut left_s = seconds;
        let arrivals = (0..count).map(move |drawn| {
            left_s *= (1.0 - rng.random::<f64>()).powf(1.0 / (count - drawn) as f64);
            let steady_s = seconds - left_s;
            let due_s = if keys == Keys::Moving { in_bursts(steady_s, seconds) } else { steady_s };
            Arrival { due_s, customer: picker.pick(due_s, &mut rng) }
        });
        Self { seconds, arrivals: Box::new(arrivals) }
    }

    fn replayed(Trace { mut requests, customers }: Trace) -> Self {
        // A stable sort would take memory of its own, which the process then keeps.
        requests.sort_unstable_by(|a, b| a.0.total_cmp(&b.0).then(a.1.0.cmp(&b.1.0)));
        let start_s = requests.first().map_or(0.0, |first| first.0.floor());
        let seconds = requests.last().map_or(0.0, |last| last.0 - start_s).max(1.0);
        let arrival = move |(time, row)| Arrival { due_s: time - start_s, customer: customers.customer(row) };
        Self { seconds, arrivals: Box::new(requests.into_iter().map(arrival)) }
    }
}

/// Moves an arrival towards the start of its period, which keeps the number in each period.
fn in_bursts(steady_s: f64, seconds: f64) -> f64 {
    let start_s = steady_s - steady_s % BURST_PERIOD_S;
    let period_s = BURST_PERIOD_S.min(seconds - start_s);
    let share_in_burst = BURST_LENGTH * BURST_RATE;
    let calm_rate = (1.0 - share_in_burst) / (1.0 - BURST_LENGTH);
    let in_burst_s = (steady_s - start_s).min(share_in_burst * period_s);
    start_s + in_burst_s / BURST_RATE + (steady_s - start_s - in_burst_s) / calm_rate
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use clap::ValueEnum;

    use super::*;

    /// 10,000 a second for 6.5 s, over 10,000 customers.
    fn arrivals(keys: Keys, seed: u64) -> Vec<Arrival> {
        let customers = (0..10_000).map(CustomerId::from).collect();
        let traffic = Traffic::Rate { per_second: 10_000.0, seconds: 6.5, keys, customers, seed };
        traffic.schedule().unwrap().arrivals.collect()
    }

    /// The 100 customers most asked about, and their share of the requests.
    fn hottest(arrivals: &[Arrival]) -> (HashSet<CustomerId>, f64) {
        let mut counts = HashMap::<_, usize>::new();
        arrivals.iter().for_each(|arrival| *counts.entry(arrival.customer).or_default() += 1);
        let mut counts: Vec<_> = counts.into_iter().map(|(customer, count)| (count, customer)).collect();
        counts.sort_unstable();
        let (counts, customers): (Vec<_>, _) = counts.into_iter().rev().take(100).unzip();
        (customers, counts.iter().sum::<usize>() as f64 / arrivals.len() as f64)
    }

    #[test]
    fn every_kind_has_the_exact_count_in_order_and_repeats_by_seed() {
        for &keys in Keys::value_variants() {
            let drawn = arrivals(keys, 1);
            assert_eq!(drawn.len(), 65_000);
            assert!(drawn.is_sorted_by_key(|arrival| arrival.due_s));
            assert!((6.49..=6.5).contains(&drawn[64_999].due_s));
            assert!(drawn == arrivals(keys, 1) && drawn != arrivals(keys, 2));
        }
    }

    #[test]
    fn gaps_are_exponential() {
        let drawn = arrivals(Keys::Uniform, 1);
        let above_mean = drawn.windows(2).filter(|pair| pair[1].due_s - pair[0].due_s > 1e-4).count();
        assert!((above_mean as f64 / 65_000.0 - (-1.0f64).exp()).abs() < 0.01);
    }

    #[test]
    fn keys_are_as_uneven_as_they_say() {
        assert!((0.48..0.52).contains(&hottest(&arrivals(Keys::Uneven, 1)).1));
        assert!(hottest(&arrivals(Keys::Uniform, 1)).1 < 0.03);
        let first_pass: HashSet<_> = arrivals(Keys::Unique, 1)[..10_000].iter().map(|a| a.customer).collect();
        assert_eq!(first_pass.len(), 10_000);
    }

    #[test]
    fn the_hot_set_moves_and_bursts_double_the_rate() {
        let drawn = arrivals(Keys::Moving, 1);
        let until = |due_s| drawn.partition_point(|arrival| arrival.due_s < due_s);
        let (before, share) = hottest(&drawn[..until(3.0)]);
        assert!(share > 0.78 && before.is_disjoint(&hottest(&drawn[until(3.0)..until(6.0)]).0));
        assert!((3_800..4_200).contains(&(until(2.2) - until(2.0))));
    }
}
