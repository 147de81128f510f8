//! Every charter that a coordinator has run under, with its signatures, in the bank's store. They show that two
//! members went by two lawful amendments, though no version was made in between. None is believed unverified.

use bundle::charters::{intact, name};
use charter::{Charter, Digest, PublicKey, Publication, SignedCharter};
use cluster::{
    store::{Store, StoreError},
    wire,
};

pub async fn file(store: &Store, charter: &SignedCharter) -> Result<(), StoreError> {
    store.put(&name(Digest::of(charter.text.as_bytes())), wire::json(charter)).await
}

/// Whether the bank signed this version with another key than it has now.
pub fn is_under_a_replaced_key(version: &Publication, charter: &Charter) -> bool {
    version.manifest.contents.charter != charter.digest()
        && !version.places_in(charter).contains(&Some(charter.bank()))
}

/// The keys that the bank has replaced since the served version was made.
pub async fn banks_replaced_keys(
    store: &Store,
    charter: &Charter,
    served: &Publication,
) -> Result<Vec<PublicKey>, StoreError> {
    let key = |charter: &Charter| charter.members[charter.bank().index()].public_key.clone();
    let since = charter.amends.iter().position(|&it| it == served.manifest.contents.charter);
    let mut keys = Vec::new();
    for &earlier in &charter.amends[..since.map_or(0, |at| at + 1)] {
        keys.extend(
            intact(store, earlier).await?.and_then(|it| Charter::from_toml(&it.text).ok()).map(|it| key(&it)),
        );
    }
    keys.retain(|it| *it != key(charter));
    keys.dedup();
    Ok(keys)
}

/// Copies each of this charter's ancestors that only one of two stores has intact to the other.
pub async fn reconcile(one: &Store, other: &Store, charter: &Charter) -> Result<(), StoreError> {
    for &earlier in &charter.amends {
        match (intact(one, earlier).await?, intact(other, earlier).await?) {
            (Some(filed), None) => file(other, &filed).await?,
            (None, Some(filed)) => file(one, &filed).await?,
            _ => {}
        }
    }
    Ok(())
}

/// What [`Charter::may_follow`] needs to know of the charters before this one. Usually that is nothing.
pub async fn before(
    store: &Store,
    charter: &Charter,
    served: Option<&Publication>,
) -> Result<Vec<SignedCharter>, StoreError> {
    let mut filed = Vec::new();
    if served.is_some_and(|served| charter.may_follow(served, &[]).is_err()) {
        for &earlier in &charter.amends {
            filed.extend(store.get_json(&name(earlier)).await?);
        }
    }
    Ok(filed)
}
