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
