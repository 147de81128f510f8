//! The gateways' keys that have met their [`commit::rollout::dismissal`], as the bank's store lists them.

use charter::Digest;

use crate::store::{Store, StoreError};

const FOLDER: &str = "dismissed";
/// A leader dismisses at most one key a second, so an older one's lease has run out.
pub const KEPT: usize = 1000;

/// What stands for a gateway's key in the ledger.
pub fn tag(key: &str) -> u64 {
    tag_of(Digest::of(key.as_bytes()))
}

/// The tags, oldest first.
pub async fn read(store: &Store) -> Result<Vec<u64>, StoreError> {
    Ok(store.series(FOLDER).list().await?.into_iter().map(|(_, digest)| tag_of(digest)).collect())
}

pub async fn note(store: &Store, key: &str) -> Result<(), StoreError> {
    let series = store.series(FOLDER);
    let listed = series.list().await?;
    if listed.iter().all(|&(_, digest)| tag_of(digest) != tag(key)) {
        let number = listed.last().map_or(0, |(last, _)| last.saturating_add(1));
        series.save(number, key.to_owned().into()).await?;
    }
    for &(number, digest) in listed.iter().rev().skip(KEPT) {
        series.delete(number, digest).await.ok();
    }
    Ok(())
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
    }
}
