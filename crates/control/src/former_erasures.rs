//! The bank's word on whom it erased under a key that it has replaced. It decides the records that only one member has.

use std::collections::BTreeSet;

use charter::{Charter, CustomerKey, Digest, Publication};
use cluster::{
    store::{Store, StoreError},
    wire,
};

/// It is filed under the present key, so that it says nothing about that one's erasures when it is replaced in turn. And it
/// counts only while this version is served, or a thief could erase for ever whoever had been named and added again.
fn name(charter: &Charter, served: &Publication) -> String {
    let key = Digest::of_json(&charter.members[charter.bank().index()].public_key);
    match crate::charters::is_under_a_replaced_key(served, charter) {
        true => format!("former-erasures/under-{key:.32}"),
        false => format!("former-erasures/under-{key:.32}-{}", served.version),
    }
}

/// `None` until the bank has given its word, or if that is lost or damaged.
pub async fn named(
    store: &Store,
    charter: &Charter,
    served: &Publication,
) -> Result<Option<BTreeSet<CustomerKey>>, StoreError> {
    store.get_json(&name(charter, served)).await
}

/// Adds to those who have been named.
pub async fn confirm(
    store: &Store,
    charter: &Charter,
    served: &Publication,
    customers: Vec<CustomerKey>,
) -> Result<(), StoreError> {
    let mut named = named(store, charter, served).await?.unwrap_or_default();
    named.extend(customers);
    store.put(&name(charter, served), wire::json(&named)).await
}
