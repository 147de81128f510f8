//! Which customer each request asks about.

use charter::{CustomerId, Row};
use data::CustomerList;
use rand::{RngExt, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

const HOT_SET_LIFE_S: f64 = 3.0;
const CUSTOMERS_PER_HOT_ONE: usize = 100;
const HOT_SHARE: f64 = 0.8;
/// Longer lists are shuffled in runs of rows, and a run gives its second row only once every run has given its first.
const MAX_RUNS: usize = 1 << 22;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Keys {
    /// A few customers often and most rarely, by Zipf's law
    #[default]
    Uneven,
    /// Every customer as likely as any other
    Uniform,
    /// No customer twice until all have been asked about
    Unique,
    /// A hot 1% of customers that changes every 3 s, with bursts at the same mean rate
    Moving,
}

pub struct Picker {
    keys: Keys,
    customers: CustomerList,
    /// The runs, shuffled, so that customers who are popular together are not neighbours in an embedder's memory.
    order: Vec<u32>,
    picked: usize,
}

impl Picker {
    pub fn new(keys: Keys, customers: CustomerList, rng: &mut ChaCha8Rng) -> Self {
        let mut order = Vec::from_iter(0..(customers.len() / customers.len().div_ceil(MAX_RUNS)) as u32);
        order.shuffle(rng);
        Self { keys, customers, order, picked: 0 }
    }

    pub fn pick(&mut self, due_s: f64, rng: &mut ChaCha8Rng) -> CustomerId {
        let count = self.customers.len();
        let position = match self.keys {
            // A rank whose logarithm is uniform has a chance of about 1/rank.
            Keys::Uneven => (count as f64 + 1.0).powf(rng.random()) as usize - 1,
            Keys::Moving if rng.random_bool(HOT_SHARE) => {
                let hot = count.div_ceil(CUSTOMERS_PER_HOT_ONE);
                (due_s / HOT_SET_LIFE_S) as usize * hot + rng.random_range(0..hot)
            }
            Keys::Uniform | Keys::Moving => rng.random_range(0..count),
            Keys::Unique => self.picked,
        };
        self.picked += 1;
        self.customers.customer(row_at(position % count, &self.order, count))
    }
}

/// Among `count` rows. The few that are in no run come last.
fn row_at(position: usize, order: &[u32], count: usize) -> Row {
    let (run_rows, nth) = (count / order.len(), position / order.len());
    Row(if nth < run_rows { order[position % order.len()] as usize * run_rows + nth } else { position }
        as u32)
}

#[test]
fn each_row_has_one_position() {
    let rows = |count| Vec::from_iter((0..count).map(|position| row_at(position, &[2, 0, 1], count).0));
    assert_eq!(rows(3), [2, 0, 1]);
    assert_eq!(rows(8), [4, 0, 2, 5, 1, 3, 6, 7]);
}
