//! Every charter that a coordinator has run under, with its signatures, in the bank's store. They show that two
//! members went by two lawful amendments, though no version was made in between. None is believed unverified.

use bundle::charters::intact;
use charter::{Charter, Digest, PublicKey, Publication, SignedCharter};
use cluster::{
    folders,
    store::{Store, StoreError},
    wire,
};

pub async fn file(store: &Store, charter: &SignedCharter) -> Result<(), StoreError> {
    store.put(&folders::charter(Digest::of(charter.text.as_bytes())), wire::json(charter)).await
}

/// Whether the bank signed this version with another key than it has now.
pub fn is_under_a_replaced_key(version: &Publication, charter: &Charter) -> bool {
    version.manifest.contents.charter != charter.digest()
        && !version.places_in(charter).contains(&Some(charter.bank()))
}

/// The keys that the bank has had before its present one, and whether the store has every charter that could show one.
pub async fn banks_former_keys(
    store: &Store,
    charter: &Charter,
) -> Result<(Vec<PublicKey>, bool), StoreError> {
    let key = |charter: &Charter| charter.members[charter.bank().index()].public_key.clone();
    let mut keys = Vec::new();
    for &earlier in &charter.amends {
        keys.extend(
            intact(store, earlier).await?.and_then(|it| Charter::from_toml(&it.text).ok()).map(|it| key(&it)),
        );
    }
    let are_all_known = keys.len() == charter.amends.len();
    keys.retain(|it| *it != key(charter));
    keys.dedup();
    Ok((keys, are_all_known))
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
            filed.extend(store.get_json(&folders::charter(earlier)).await?);
        }
    }
    Ok(filed)
}
