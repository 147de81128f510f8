use std::{fmt, sync::Arc};

use bytes::Bytes;
use charter::{CustomerId, Row};
use safetensors::Dtype;

use crate::{DataError, tensor::Tensor};

const ROSTER: Tensor = Tensor { name: "roster", dtype: Dtype::U64 };
/// Two cache lines of IDs.
const FANOUT: usize = 16;

/// An ID as it is stored: little-endian, and at any alignment.
type Key = [u8; 8];

/// The label holder's customers in rising order. A customer's position is their [`Row`] at every member.
#[derive(Clone)]
pub struct Roster {
    file: Bytes,
    keys: Bytes,
    /// A static B-tree, root first: each level holds every 16th key of the one below.
    index: Arc<[Vec<Key>]>,
}

impl Roster {
    pub(crate) const MAX_ROWS: usize = u32::MAX as usize;

    /// The customers must be in strictly rising order.
    pub fn from_sorted(customers: impl IntoIterator<Item = CustomerId>) -> Result<Self, DataError> {
        let keys: Vec<Key> = customers.into_iter().map(|customer| customer.0.to_le_bytes()).collect();
        Self::from_bytes(ROSTER.write(&[keys.len()], keys.as_flattened())?)
    }

    pub fn from_bytes(file: Bytes) -> Result<Self, DataError> {
        let ([rows], keys) = ROSTER.read(&file)?;
        let leaves: &[Key] = keys.as_chunks().0;
        if !(1..=Self::MAX_ROWS).contains(&rows) {
            return Err(ROSTER.damaged(format!("it has {rows} customers")));
        }
        if !leaves.iter().map(id).is_sorted_by(|a, b| a < b) {
            return Err(ROSTER.damaged("its IDs do not rise"));
        }
        let above = |level: &[Key]| -> Option<Vec<Key>> {
            (level.len() > FANOUT).then(|| level.iter().step_by(FANOUT).copied().collect())
        };
        let mut index: Vec<_> = std::iter::successors(above(leaves), |level| above(level)).collect();
        index.reverse();
        Ok(Self { file, keys, index: index.into() })
    }

    pub fn to_bytes(&self) -> Bytes {
        self.file.clone()
    }

    #[expect(clippy::len_without_is_empty, reason = "a roster is never empty")]
    pub fn len(&self) -> usize {
        self.leaves().len()
    }

    pub fn row(&self, customer: CustomerId) -> Option<Row> {
        let mut position = 0;
        for level in self.index.iter().map(Vec::as_slice).chain([self.leaves()]) {
            let first = position * FANOUT;
            // Counting, unlike bisecting, loads both cache lines at once and has no branch to mispredict.
            let node = &level[first..level.len().min(first + FANOUT)];
            position = first + node.iter().filter(|key| id(key) <= customer).count().checked_sub(1)?;
        }
        (id(&self.leaves()[position]) == customer).then_some(Row(position as u32))
    }

    /// # Panics
    /// If the row is not of this roster.
    pub fn customer(&self, row: Row) -> CustomerId {
        id(&self.leaves()[row.0 as usize])
    }

    pub fn customers(&self) -> impl ExactSizeIterator<Item = CustomerId> {
        self.leaves().iter().map(id)
    }

    fn leaves(&self) -> &[Key] {
        self.keys.as_chunks().0
    }
}

fn id(key: &Key) -> CustomerId {
    CustomerId(u64::from_le_bytes(*key))
}

impl fmt::Debug for Roster {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Roster({} customers)", self.len())
    }
}
