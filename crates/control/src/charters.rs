//! Every charter that a coordinator has run under, with its signatures, in the bank's store. They show that two
//! members went by two lawful amendments, though no version was made in between. None is believed unverified.

use charter::{Charter, Digest, Publication, SignedCharter};
use cluster::{
    store::{Store, StoreError},
    wire,
};

fn name(charter: Digest) -> String {
    format!("charters/{charter}")
}

pub async fn file(store: &Store, charter: &SignedCharter) -> Result<(), StoreError> {
    store.put(&name(Digest::of(charter.text.as_bytes())), wire::json(charter)).await
}

/// Copies each of this charter's ancestors that only one of two stores has intact to the other.
pub async fn reconcile(one: &Store, other: &Store, charter: &Charter) -> Result<(), StoreError> {
    for &earlier in &charter.amends {
        let intact = async |store: &Store| {
            let filed: Option<SignedCharter> = store.get_json(&name(earlier)).await?;
            Ok::<_, StoreError>(filed.filter(|it| Digest::of(it.text.as_bytes()) == earlier))
        };
        match (intact(one).await?, intact(other).await?) {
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
