//! Which customer each request asks about.

use charter::{CustomerId, Row};
use data::{CustomerList, Scratch};
use rand::{RngExt, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

const HOT_SET_LIFE_S: f64 = 3.0;
const CUSTOMERS_PER_HOT_ONE: usize = 100;
const HOT_SHARE: f64 = 0.8;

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
    /// The rows, shuffled, so that customers who are popular together are not neighbours in an embedder's memory.
    order: Scratch,
    picked: usize,
}

impl Picker {
    pub fn new(keys: Keys, customers: CustomerList, rng: &mut ChaCha8Rng) -> Self {
        let mut order = Scratch::zeros(customers.len() * size_of::<Row>());
        let rows = order.as_chunks_mut().0;
        rows.iter_mut().zip(0u32..).for_each(|(place, row)| *place = row.to_le_bytes());
        rows.shuffle(rng);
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
        self.customers.customer(Row(u32::from_le_bytes(self.order.as_chunks().0[position % count])))
    }
}
