//! The list in the bank's store of the gateways' keys that have been [dismissed](commit::rollout::dismissal).

use charter::Digest;

use crate::store::{Store, StoreError};

const FOLDER: &str = "dismissed";
/// Each key again, under its tag, so that a gateway can look for its own in one small read.
const BY_TAG: &str = "dismissed-keys";
/// How many keys are listed. A leader dismisses at most one a second, so any older key's lease has run out.
pub const KEPT: usize = 1000;

/// The number that stands for a gateway's ledger key in the list of dismissals.
pub fn tag(key: &str) -> u64 {
    tag_of(Digest::of(key.as_bytes()))
}

/// The tags of the dismissed keys, the oldest first.
pub async fn read(store: &Store) -> Result<Vec<u64>, StoreError> {
    Ok(store.series(FOLDER).list().await?.into_iter().map(|(_, digest)| tag_of(digest)).collect())
}

/// Whether the key with this tag is dismissed. It is true of any whose [`note`] had returned before this call.
pub async fn has(store: &Store, tag: u64) -> Result<bool, StoreError> {
    Ok(store.get(&name_of(tag)).await?.is_some())
}

pub async fn note(store: &Store, key: &str) -> Result<(), StoreError> {
    // It is put even if it is there, since an earlier put may have reached only one of the store's servers.
    let name = name_of(tag(key));
    tokio::try_join!(store.put(&name, key.to_owned().into()), add_to_list(store, key)).map(drop)
}

async fn add_to_list(store: &Store, key: &str) -> Result<(), StoreError> {
    let series = store.series(FOLDER);
    let listed = series.list().await?;
    if listed.iter().all(|&(_, digest)| tag_of(digest) != tag(key)) {
        let number = listed.last().map_or(0, |(last, _)| last.saturating_add(1));
        series.save(number, key.to_owned().into()).await?;
    }
    for &(number, digest) in listed.iter().rev().skip(KEPT) {
        if store.delete(&name_of(tag_of(digest))).await.is_ok() {
            series.delete(number, digest).await.ok();
        }
    }
    Ok(())
}

fn name_of(tag: u64) -> String {
    format!("{BY_TAG}/{tag:016x}")
}

fn tag_of(digest: Digest) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|at| digest.0[at]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::StoreConfig;

    #[tokio::test]
    async fn each_key_is_listed_once_in_the_order_of_its_dismissal() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
        for key in ["b", "a", "b", "c"] {
            note(&store, key).await.unwrap();
        }
        assert_eq!(read(&store).await.unwrap(), ["b", "a", "c"].map(tag));
        assert!(has(&store, tag("a")).await.unwrap() && !has(&store, tag("d")).await.unwrap());
    }
}
