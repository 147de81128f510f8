//! Which members held a record of the customer in a logged decision.
//!
//! The log has each member's values, but not whether a record lay behind them. Values other than the member's *blank*,
//! which its towers give a customer whom it lacks, prove that one did. Equal ones prove nothing, since rounding can give
//! a real record the same. So a version also lists those *lookalikes*. The bank's trainer deletes the lists with its own
//! table of that version, once the members can no longer give their reasons.

use bytes::Bytes;
use charter::{CustomerKey, Digest, RunId, Version};
use cluster::{
    folders,
    store::{Store, StoreError, unless_lost},
    wire,
};
use serde::{Deserialize, Serialize};

/// A lookalike is listed by so many bytes of their key.
const KEY_BYTES: usize = 8;

/// A version's blanks. The bank's store keeps them beside its [model](crate::models), and for as long.
#[derive(Default, Serialize, Deserialize)]
#[serde(from = "Stored")]
pub struct Blanks {
    /// Each member's blank.
    pub values: Vec<Vec<u8>>,
    /// The run that sealed the version, and the digest of each member's list of lookalikes, unless that was too long.
    pub lookalikes: Option<(RunId, Vec<Option<Digest>>)>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Stored {
    /// Before release 7.0.0.
    Values(Vec<Vec<u8>>),
    Both {
        values: Vec<Vec<u8>>,
        lookalikes: Option<(RunId, Vec<Option<Digest>>)>,
    },
}

impl From<Stored> for Blanks {
    fn from(stored: Stored) -> Self {
        match stored {
            Stored::Values(values) => Self { values, lookalikes: None },
            Stored::Both { values, lookalikes } => Self { values, lookalikes },
        }
    }
}

/// The customers on a roster of whom a member held a record, though it sealed its blank for them.
pub struct Lookalikes(Bytes);

fn name(version: Version) -> String {
    format!("models/blanks/{version}")
}

fn folder(run: RunId) -> String {
    folders::sealed(run, "lookalikes")
}

impl Blanks {
    pub async fn keep(&self, store: &Store, version: Version) -> Result<(), StoreError> {
        store.put(&name(version), wire::json(self)).await
    }

    /// They are empty if the store has none for this version.
    pub async fn load(store: &Store, version: Version) -> Result<Self, StoreError> {
        Ok(store.get_json(&name(version)).await?.unwrap_or_default())
    }

    /// By member, each list that the store still has.
    pub async fn load_lookalikes(&self, store: &Store) -> Result<Vec<Option<Lookalikes>>, StoreError> {
        let Some((run, digests)) = &self.lookalikes else { return Ok(Vec::new()) };
        let mut lists = Vec::new();
        for digest in digests {
            lists.push(match digest {
                Some(digest) => unless_lost(store.load(&folder(*run), *digest).await)?.map(Lookalikes),
                None => None,
            });
        }
        Ok(lists)
    }

    /// By member, whether it gave its blank. `contributions` has all members' values for one customer, end to end.
    pub fn among(&self, mut contributions: &[u8]) -> Vec<bool> {
        let is_blank =
            |blank: &Vec<u8>| contributions.split_off(..blank.len()).is_none_or(|values| values == blank);
        self.values.iter().map(is_blank).collect()
    }
}

impl Lookalikes {
    /// The longest list that is kept. A member whose towers say the same of nearly everyone would have more.
    pub const MOST: usize = 1 << 24;

    pub fn of(customers: impl Iterator<Item = CustomerKey>) -> Self {
        let mut keys = Vec::from_iter(customers.map(short));
        keys.sort_unstable();
        Self(keys.into_flattened().into())
    }

    pub async fn save(self, store: &Store, run: RunId) -> Result<Digest, StoreError> {
        store.save(&folder(run), self.0).await
    }

    pub fn contains(&self, customer: CustomerKey) -> bool {
        self.0.as_chunks().0.binary_search(&short(customer)).is_ok()
    }
}

fn short(key: CustomerKey) -> [u8; KEY_BYTES] {
    std::array::from_fn(|at| key.0[at])
}

#[test]
fn the_blanks_that_release_6_stored_still_tell_a_record_from_none() {
    let blanks: Blanks = serde_json::from_str("[[1, 2], [3]]").unwrap();
    let again: Blanks = serde_json::from_slice(&wire::json(&blanks)).unwrap();
    assert_eq!((again.among(&[1, 2, 4]), again.lookalikes), (vec![true, false], None));
}
