//! The customers that training never sees, so that every candidate can be measured on them.

use bytes::Bytes;
use charter::{CustomerKey, Row, Secret, hash_each};
use data::{CustomerList, DataError, Tensor};
use rayon::prelude::*;
use safetensors::Dtype;

/// Enough for an AUC to within about .002, in some 40 MB of embeddings.
const MAX_SAMPLE_ROWS: usize = 1 << 18;
/// Fewer labels than this would measure nothing, and are better spent on training.
const MIN_LABELLED: usize = 100;

/// A row for each customer: the four bytes of their row, then their label, or 2 if they have none.
const SAMPLE: Tensor = Tensor { name: "sample", dtype: Dtype::U8 };

/// Gives each customer a number that never changes, and that no member can work out. Those with the
/// lowest are held out, so a smaller share always lies within a larger one.
pub struct HoldOutHash(Secret);

/// A customer's number by a [`HoldOutHash`], and their row.
pub type Lot = (u64, Row);

/// Some rows in rising order, with their true labels. It has no wire encoding.
#[derive(Clone, Default)]
pub struct Sample {
    pub rows: Vec<Row>,
    pub labels: Vec<Option<bool>>,
}

pub struct Split {
    /// The bank's labels, with null for everyone held out. Members learn no more than who has one here.
    pub training: Vec<Option<bool>>,
    /// How many labels that hides.
    pub hidden: usize,
    /// The held-out customers, with a label or without, or as many of them as are assessed.
    pub held_out: Sample,
    /// Some training customers, from whom to learn what the bank could do alone.
    pub trained: Sample,
    /// The loans of the held-out months, or as many of them as are assessed.
    pub out_of_time: Sample,
}

impl HoldOutHash {
    pub fn new(bank_secret: &Secret) -> Self {
        Self(bank_secret.derive("held out"))
    }

    pub fn of(&self, customer: CustomerKey) -> u64 {
        lot_in(blake3::keyed_hash(self.0.expose(), &customer.0).as_bytes())
    }

    /// Of some consecutive rows' keys, from the `first` row on, picks those who are held out if a `share` of all is.
    pub fn pick(&self, share: f64, first: Row, keys: &[CustomerKey]) -> Vec<Lot> {
        let limit = (share * u64::MAX as f64) as u64;
        self.below(|lot| lot < limit, first, keys)
    }

    fn below(&self, is_below: impl Fn(u64) -> bool, first: Row, keys: &[CustomerKey]) -> Vec<Lot> {
        let (mut picked, mut rows) = (Vec::new(), (first.0..).map(Row));
        hash_each(Some(self.0.expose()), keys.iter().map(|key| [&key.0[..]]), |hash| {
            picked.extend(rows.next().map(|row| (lot_in(&hash), row)).filter(|&(lot, _)| is_below(lot)));
        });
        picked
    }
}

fn lot_in(hash: &[u8; 32]) -> u64 {
    u64::from_le_bytes(hash.as_chunks().0[0])
}

impl Split {
    /// Splits the labels. `held` are all whom [`HoldOutHash::pick`] has picked, and all of one customer's loans are on
    /// one side. The `latest` rows, which must be sorted, are kept from training too, whoever's they are.
    pub fn new(mut held: Vec<Lot>, mut labels: Vec<Option<bool>>, latest: &[Row]) -> Self {
        let labelled = |held: &[Lot]| held.iter().filter(|(_, row)| labels[row.0 as usize].is_some()).count();
        if labelled(&held) < MIN_LABELLED {
            held.clear();
        }
        let hidden = labelled(&held);
        if held.len() > MAX_SAMPLE_ROWS {
            held.select_nth_unstable(MAX_SAMPLE_ROWS);
        }
        let mut assessed: Vec<_> = held.iter().take(MAX_SAMPLE_ROWS).map(|&(_, row)| row).collect();
        assessed.sort_unstable();
        let held_out = Sample::new(assessed, &labels);
        // Rows are in the order of a hash, so the first are a fair sample.
        let out_of_time = Sample::new(latest.iter().copied().take(MAX_SAMPLE_ROWS).collect(), &labels);
        held.iter().for_each(|(_, row)| labels[row.0 as usize] = None);
        let hidden = hidden + latest.iter().filter_map(|row| labels[row.0 as usize].take()).count();

        let trained = || (0..).map(Row).zip(&labels).filter_map(|(row, label)| label.map(|_| row));
        let stride = trained().count().div_ceil(MAX_SAMPLE_ROWS).max(1);
        let trained = Sample::new(trained().step_by(stride).collect(), &labels);
        Self { training: labels, hidden, held_out, trained, out_of_time }
    }
}

/// These rows of a table that has `width` bytes for each row.
pub fn pick(rows: &[Row], table: &[u8], width: usize) -> Vec<u8> {
    rows.iter().flat_map(|row| &table[row.0 as usize * width..][..width]).copied().collect()
}

impl Sample {
    /// A sample of today's customers on which to watch for drift, when the held-out customers come from a history.
    /// Members are told who is held out there, so this sample uses another key. It needs no labels.
    pub fn for_drift(bank_secret: &Secret, customers: &CustomerList) -> Self {
        let hash = HoldOutHash(bank_secret.derive("watched for drift"));
        let limit = (MAX_SAMPLE_ROWS as f64 / customers.len() as f64 * u64::MAX as f64) as u64;
        let lots =
            customers.par_keys().flat_map_iter(|(first, keys)| hash.below(|lot| lot <= limit, first, &keys));
        let rows: Vec<_> = lots.map(|(_, row)| row).collect();
        Self { labels: vec![None; rows.len()], rows }
    }

    pub fn new(rows: Vec<Row>, everyone: &[Option<bool>]) -> Self {
        Self { labels: rows.iter().map(|row| everyone[row.0 as usize]).collect(), rows }
    }

    #[must_use]
    pub fn filter(&self, keep: impl Fn(Row) -> bool) -> Self {
        let (rows, labels) = self.rows.iter().zip(&self.labels).filter(|&(&row, _)| keep(row)).unzip();
        Self { rows, labels }
    }

    pub fn to_bytes(&self) -> Result<Bytes, DataError> {
        let entry = |(row, label): (&Row, &Option<bool>)| {
            row.0.to_le_bytes().into_iter().chain([label.map_or(2, u8::from)])
        };
        let entries: Vec<_> = self.rows.iter().zip(&self.labels).flat_map(entry).collect();
        SAMPLE.write(&[self.rows.len(), 5], &entries)
    }

    pub fn from_bytes(file: &Bytes) -> Result<Self, DataError> {
        let entry =
            |&[row @ .., label]: &[u8; 5]| (Row(u32::from_le_bytes(row)), (label < 2).then_some(label == 1));
        let (rows, labels) = SAMPLE.read::<2>(file)?.1.as_chunks().0.iter().map(entry).unzip();
        Ok(Self { rows, labels })
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, ops::Range};

    use charter::CustomerId;

    use super::*;

    /// One customer in four has no label. Returns those who are assessed, too.
    fn split(secret: u8, share: f64, customers: Range<u64>) -> (Split, BTreeSet<u64>) {
        let keys = Vec::from_iter(customers.clone().map(|id| CustomerId::from(id).key()));
        let labels = customers.clone().map(|id| (id % 4 > 0).then_some(id % 4 == 1)).collect();
        let split =
            Split::new(HoldOutHash::new(&Secret::new([secret; 32])).pick(share, Row(0), &keys), labels, &[]);
        let assessed = split.held_out.rows.iter().map(|row| customers.start + u64::from(row.0)).collect();
        (split, assessed)
    }

    #[test]
    fn the_same_customers_are_held_out_as_the_roster_changes() {
        let ((tonight, before), (_, after)) = (split(1, 0.05, 0..20_000), split(1, 0.05, 5000..30_000));
        assert!((900..1100).contains(&before.len()));
        assert!(before.range(5000..).eq(after.range(..20_000)));
        assert!(before.is_subset(&split(1, 0.1, 0..20_000).1));
        assert!(before.intersection(&split(2, 0.05, 0..20_000).1).count() < 100);

        assert!(before.iter().all(|&id| tonight.training[id as usize].is_none()));
        assert_eq!(tonight.training.iter().flatten().count() + tonight.hidden, 15_000);
        let read_back = Sample::from_bytes(&tonight.held_out.to_bytes().unwrap()).unwrap();
        assert!(read_back.labels.into_iter().eq(before.iter().map(|id| (id % 4 > 0).then_some(id % 4 == 1))));
    }

    #[test]
    fn a_customers_loans_are_all_on_one_side_and_the_latest_are_never_taught() {
        let keys = Vec::from_iter((0..9000).map(|row| CustomerId::from(row / 3).key()));
        let latest = Vec::from_iter((2..9000).step_by(3).map(Row));
        let held = HoldOutHash::new(&Secret::new([1; 32])).pick(0.2, Row(0), &keys);
        let split = Split::new(held, vec![Some(true); 9000], &latest);
        for (loans, first) in split.training.chunks(3).zip((0..).step_by(3)) {
            let held = (first..first + 3).filter(|&row| split.held_out.rows.contains(&Row(row))).count();
            let taught = (held == 0).then_some(true);
            assert!(held % 3 == 0 && loans == [taught, taught, None]);
        }
        assert_eq!(split.hidden + split.training.iter().flatten().count(), 9000);
        assert_eq!((split.out_of_time.rows, split.out_of_time.labels), (latest, vec![Some(true); 3000]));
        assert!(split.held_out.rows.len() > 1500 && !split.held_out.labels.contains(&None));
    }

    #[test]
    fn a_tiny_roster_holds_nobody_out_and_a_huge_one_assesses_only_some() {
        let (tiny, assessed) = split(1, 0.05, 0..1000);
        assert_eq!((tiny.hidden, assessed.len(), tiny.trained.rows.len()), (0, 0, 750));
        let (huge, assessed) = split(1, 0.4, 0..1_000_000);
        assert!(huge.hidden > MAX_SAMPLE_ROWS && huge.trained.rows.len() <= MAX_SAMPLE_ROWS);
        assert_eq!(assessed.len(), MAX_SAMPLE_ROWS);
    }
}
