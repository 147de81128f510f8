//! The application fields that earlier charters had. A client cannot stop sending one at the very instant of a switch, and a
//! rollback may want it again, so it is logged and ignored.

use std::{collections::BTreeSet, convert::Infallible, sync::OnceLock};

use charter::Charter;
use cluster::{
    retry,
    store::{Store, StoreError},
};

use crate::limits::LOAD_RETRY;

#[derive(Default)]
pub struct FormerFields(OnceLock<Vec<String>>);

impl FormerFields {
    /// There are none until the store has been read.
    pub fn names(&self) -> &[String] {
        self.0.get().map_or(&[], Vec::as_slice)
    }

    pub async fn load(&self, store: &Store, latest: &Charter) -> Infallible {
        let read = || async {
            let mut names = BTreeSet::new();
            for &earlier in &latest.amends {
                let filed = bundle::charters::intact(store, earlier).await?;
                names.extend(
                    filed.iter().flat_map(|it| Charter::from_toml(&it.text)).flat_map(|it| it.application),
                );
            }
            Ok::<_, StoreError>(Vec::from_iter(names))
        };
        self.0
            .set(retry::until_ok_warning("cannot read the earlier charters yet", LOAD_RETRY, read).await)
            .ok();
        std::future::pending().await
    }
}

#[cfg(test)]
mod tests {
    use charter::{Member, PublicKey, Secret, SignedCharter};
    use cluster::{folders, store::StoreConfig, wire};

    use super::*;

    #[tokio::test]
    #[should_panic(expected = "open bug TD4")]
    async fn former_fields_are_found_once_the_store_is_back() {
        let member = |name: &str| Member {
            name: name.into(),
            public_key: PublicKey::of(&Secret::new([0; 32]).derive(name)),
            authority: name.into(),
        };
        let mut earlier =
            Charter::new(["bank", "insurer", "payroll", "telecom"].map(member).into(), "bank", 0);
        let mut latest = earlier.clone();
        earlier.application = vec!["term".into()];
        latest.amends = vec![earlier.digest()];
        let filed = SignedCharter { text: earlier.to_toml(), signatures: <_>::default() };
        let found = async |is_bare: bool| {
            let folder = tempfile::tempdir().unwrap();
            let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
            let fields = FormerFields::default();
            let has_read = async || {
                while fields.0.get().is_none() {
                    tokio::time::sleep(LOAD_RETRY / 50).await;
                }
            };
            let file =
                async || store.put(&folders::charter(earlier.digest()), wire::json(&filed)).await.unwrap();
            let story = async {
                if is_bare {
                    tokio::time::timeout(60 * LOAD_RETRY, has_read()).await.ok();
                    file().await;
                    tokio::time::sleep(3 * LOAD_RETRY).await;
                }
                has_read().await;
            };
            if !is_bare {
                file().await;
            }
            tokio::select! {
            never = fields.load(&store, &latest) => match never {},
            () = story => fields.names().to_vec(),
            }
        };
        assert_eq!(found(false).await, ["term"]);
        assert_eq!(found(true).await, ["term"], "open bug TD4: the earlier charter is never read again");
    }
}
