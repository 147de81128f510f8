//! The bank's word on whom it erased under a key that it has replaced. It decides the records that only one member has.

use std::collections::BTreeSet;

use charter::{Charter, CustomerKey, Digest};
use cluster::{
    store::{Store, StoreError},
    wire,
};

/// It is filed under the present key, so that it says nothing about that one's erasures when it is replaced in turn.
fn name(charter: &Charter) -> String {
    format!(
        "former-erasures/under-{:.32}",
        Digest::of_json(&charter.members[charter.bank().index()].public_key)
    )
}

/// `None` until the bank has given its word, or if that is lost or damaged.
pub async fn named(store: &Store, charter: &Charter) -> Result<Option<BTreeSet<CustomerKey>>, StoreError> {
    store.get_json(&name(charter)).await
}

/// Adds to those who have been named.
pub async fn confirm(
    store: &Store,
    charter: &Charter,
    customers: Vec<CustomerKey>,
) -> Result<(), StoreError> {
    let mut named = named(store, charter).await?.unwrap_or_default();
    named.extend(customers);
    store.put(&name(charter), wire::json(&named)).await
}
