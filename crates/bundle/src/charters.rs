//! Reading the charters that the coordinators have filed in the bank's store.

use charter::{Charter, Digest, PublicKey, SignedCharter};
use cluster::{
    folders,
    store::{Store, StoreError},
};

use crate::entries::bank_keys;

/// The filed charter with this digest. `None` if it is not filed, or is damaged.
pub async fn intact(store: &Store, charter: Digest) -> Result<Option<SignedCharter>, StoreError> {
    let filed: Option<SignedCharter> = store.get_json(&folders::charter(charter)).await?;
    Ok(filed.filter(|it| Digest::of(it.text.as_bytes()) == charter))
}

/// The charters that came after `earlier` and before `present`, the latest first. The digests in `present` vouch for them.
pub async fn between(store: &Store, earlier: Digest, present: &Charter) -> Result<Vec<Charter>, StoreError> {
    let mut charters = Vec::new();
    for &digest in &present.amends[..present.amends.iter().position(|&it| it == earlier).unwrap_or(0)] {
        charters.extend(intact(store, digest).await?.and_then(|it| Charter::from_toml(&it.text).ok()));
    }
    Ok(charters)
}

/// The keys that may have signed a version's entries. Each entry is under the key that the bank had when it was written,
/// which may have come after the version's own and have been replaced in its turn.
pub async fn bank_keys_since(
    store: &Store,
    made_under: &Charter,
    present: &Charter,
) -> Result<Vec<PublicKey>, StoreError> {
    let mut keys = bank_keys(made_under, present);
    // While the bank keeps one key, a version loads without the store.
    if keys.len() > 1 {
        for charter in between(store, made_under.digest(), present).await? {
            let key = &charter.members[charter.bank().index()].public_key;
            keys.extend((!keys.contains(key)).then(|| key.clone()));
        }
    }
    Ok(keys)
}
