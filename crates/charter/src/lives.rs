use std::collections::BTreeMap;

use crate::{CustomerKey, Digest, Life};

const KEY_BYTES: usize = size_of::<CustomerKey>();
const ENTRY_BYTES: usize = KEY_BYTES + size_of::<Life>();

/// The life of each customer who had returned from an erasure when a roster was made, whether or not they are on it.
/// Before 6.0.0 it listed only those who are.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lives(BTreeMap<CustomerKey, Life>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the list of the customers who have returned from an erasure is malformed")]
pub struct InvalidLives;

impl Lives {
    pub fn of(&self, customer: &CustomerKey) -> Life {
        self.0.get(customer).copied().unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (CustomerKey, Life)> {
        self.0.iter().map(|(&customer, &life)| (customer, life))
    }

    pub fn digest(&self) -> Digest {
        Digest::of(&self.to_bytes())
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.iter().flat_map(|(customer, life)| customer.0.into_iter().chain(life.0)).collect()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, InvalidLives> {
        let entry = |entry: &[u8]| {
            let (customer, life) = entry.split_first_chunk()?;
            Some((CustomerKey(*customer), Life(life.try_into().ok()?)))
        };
        bytes.chunks(ENTRY_BYTES).map(entry).collect::<Option<_>>().ok_or(InvalidLives)
    }
}

impl FromIterator<(CustomerKey, Life)> for Lives {
    fn from_iter<I: IntoIterator<Item = (CustomerKey, Life)>>(lives: I) -> Self {
        Self(lives.into_iter().filter(|(_, life)| !life.is_empty()).collect())
    }
}
