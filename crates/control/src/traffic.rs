//! The last second's answers, in a form that adds up across gateways.

use std::{
    array,
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};

/// Each bucket's bound is 9% above the last, from 0.1 ms to 6 s.
const BUCKETS: usize = 128;
const BUCKETS_PER_DOUBLING: f64 = 8.0;
const LEAST_MS: f64 = 0.1;

/// Applications by the time that their batch took. It costs the scorer one addition a batch.
pub struct Latencies([AtomicU64; BUCKETS]);

impl Default for Latencies {
    fn default() -> Self {
        Self(array::from_fn(|_| AtomicU64::new(0)))
    }
}

impl Latencies {
    pub fn note(&self, took: Duration, applications: usize) {
        let bucket = ((took.as_secs_f64() * 1000.0 / LEAST_MS).log2() * BUCKETS_PER_DOUBLING).ceil();
        self.0[(bucket as usize).min(BUCKETS - 1)].fetch_add(applications as u64, Relaxed);
    }

    pub fn counts(&self) -> Counts<u8> {
        (0..).zip(&self.0).map(|(bucket, count)| (bucket, count.load(Relaxed) as f64)).collect()
    }
}

/// Whatever is absent is zero.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts<K: Ord>(BTreeMap<K, f64>);

impl<K: Ord> FromIterator<(K, f64)> for Counts<K> {
    fn from_iter<I: IntoIterator<Item = (K, f64)>>(counts: I) -> Self {
        Self(counts.into_iter().collect())
    }
}

impl<K: Ord + Clone> Counts<K> {
    fn add(&mut self, other: &Self, weight: f64) {
        for (key, count) in &other.0 {
            *self.0.entry(key.clone()).or_default() += count * weight;
        }
        self.0.retain(|_, count| *count != 0.0);
    }

    pub fn total(&self) -> f64 {
        self.0.values().fold(0.0, |total, count| total + count)
    }
}

/// Totals since a gateway started, or rates a second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// By status.
    pub answers: Counts<String>,
    /// The answers whose action is `refer`, by cause.
    #[serde(default)]
    pub referrals: Counts<String>,
    /// By `<member>/<mark>`.
    pub marks: Counts<String>,
    pub latencies: Counts<u8>,
}

impl Traffic {
    pub fn plus(mut self, other: &Self, weight: f64) -> Self {
        self.answers.add(&other.answers, weight);
        self.referrals.add(&other.referrals, weight);
        self.marks.add(&other.marks, weight);
        self.latencies.add(&other.latencies, weight);
        self
    }

    /// The time within which this share of applications was answered, rounded up to a bucket's bound.
    pub fn quantile_ms(&self, share: f64) -> Option<f64> {
        let mut left = share * self.latencies.total();
        let (&bucket, _) = self.latencies.0.iter().find(|&(_, count)| {
            left -= count;
            left <= 0.0
        })?;
        Some(LEAST_MS * (f64::from(bucket) / BUCKETS_PER_DOUBLING).exp2())
    }
}

/// Turns totals into rates.
pub struct Meter {
    totals: Traffic,
    read: Instant,
}

impl Meter {
    pub fn new(totals: Traffic) -> Self {
        Self { totals, read: Instant::now() }
    }

    pub fn rates(&mut self, totals: Traffic) -> Traffic {
        let last = std::mem::replace(self, Self::new(totals.clone()));
        let seconds = (self.read - last.read).as_secs_f64().max(f64::EPSILON);
        Traffic::default().plus(&totals.plus(&last.totals, -1.0), 1.0 / seconds)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gateway(batches: &[(u64, usize)]) -> Traffic {
        let latencies = Latencies::default();
        batches.iter().for_each(|&(ms, rows)| latencies.note(Duration::from_millis(ms), rows));
        Traffic { latencies: latencies.counts(), ..Traffic::default() }
    }

    #[test]
    fn quantiles_are_of_all_gateways_applications_and_never_flatter() {
        let both = gateway(&[(0, 10), (2, 960)]).plus(&gateway(&[(80, 29), (60_000, 1)]), 1.0);
        assert!((2.0..2.2).contains(&both.quantile_ms(0.5).unwrap()));
        assert!((80.0..88.0).contains(&both.quantile_ms(0.99).unwrap()));
        assert_eq!(Meter::new(both.clone()).rates(both).quantile_ms(0.5), None);
    }
}
