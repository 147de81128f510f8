//! What each member's towers say of a customer of whom it holds no record.
//!
//! The decision log has each member's values, but not whether a record lay behind them. Values other than these prove
//! that one did. Equal ones prove nothing, since rounding can give a real record the same.

use std::collections::BTreeSet;

use charter::{Charter, Version};
use cluster::{
    store::{Store, StoreError},
    wire,
};
use serde::{Deserialize, Serialize};

/// By member. The bank's store keeps them beside each version's [model](crate::models), and for as long.
#[derive(Default, Serialize, Deserialize)]
pub struct Blanks(pub Vec<Vec<u8>>);

fn name(version: Version) -> String {
    format!("models/blanks/{version}")
}

impl Blanks {
    pub async fn keep(&self, store: &Store, version: Version) -> Result<(), StoreError> {
        store.put(&name(version), wire::json(self)).await
    }

    /// They are empty if the store has none for this version.
    pub async fn load(store: &Store, version: Version) -> Result<Self, StoreError> {
        Ok(store.get_json(&name(version)).await?.unwrap_or_default())
    }

    /// The members that must have held a record, given all members' values for one customer, end to end.
    pub fn holders(&self, charter: &Charter, mut contributions: &[u8]) -> BTreeSet<String> {
        let differs = |(_, blank): &(String, &Vec<u8>)| {
            contributions.split_off(..blank.len()).is_some_and(|values| values != &blank[..])
        };
        charter.member_names().into_iter().zip(&self.0).filter(differs).map(|(name, _)| name).collect()
    }
}
