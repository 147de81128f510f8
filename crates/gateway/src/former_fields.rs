//! The application fields that earlier charters had. A client cannot stop sending one at the very instant of a switch, and a
//! rollback may want it again, so it is logged and ignored.

use std::convert::Infallible;

use charter::{Charter, Digest};
use cluster::{
    retry::{self, Backoff},
    store::Store,
};
use parking_lot::{RwLock, RwLockReadGuard};

use crate::limits::{FORMER_CHARTER_RETRY, LOAD_RETRY};

#[derive(Default)]
pub struct FormerFields(RwLock<Vec<String>>);

impl FormerFields {
    /// The fields of the earlier charters that have been found so far.
    pub fn names(&self) -> RwLockReadGuard<'_, Vec<String>> {
        self.0.read()
    }

    /// Looks until it has found every charter that `latest` amends, since a store that lacks one may be a bare mount point.
    pub async fn load(&self, store: &Store, latest: &Charter) -> Infallible {
        let (mut wanted, mut rest): (Vec<Digest>, Backoff) = (latest.amends.clone(), FORMER_CHARTER_RETRY);
        while !wanted.is_empty() {
            for earlier in std::mem::take(&mut wanted) {
                let read = || bundle::charters::intact(store, earlier);
                match retry::until_ok_warning("cannot read the earlier charters yet", LOAD_RETRY, read).await
                {
                    Some(filed) => self
                        .0
                        .write()
                        .extend(Charter::from_toml(&filed.text).into_iter().flat_map(|it| it.application)),
                    None => wanted.push(earlier),
                }
            }
            tokio::time::sleep(rest.wait()).await;
            rest = rest.doubled();
        }
        std::future::pending().await
    }
}

#[cfg(test)]
mod tests {
    use charter::{Member, PublicKey, Secret, SignedCharter};
    use cluster::{folders, store::StoreConfig, wire};

    use super::*;

    #[tokio::test]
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
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
        let fields = FormerFields::default();
        let story = async {
            tokio::time::sleep(LOAD_RETRY).await;
            assert!(fields.names().is_empty());
            store.put(&folders::charter(earlier.digest()), wire::json(&filed)).await.unwrap();
            while fields.names().is_empty() {
                tokio::time::sleep(LOAD_RETRY / 50).await;
            }
        };
        tokio::select! {
            never = fields.load(&store, &latest) => match never {},
            found = tokio::time::timeout(200 * LOAD_RETRY, story) => found.expect("the charter is read again"),
        }
        assert_eq!(*fields.names(), ["term"]);
    }
}
