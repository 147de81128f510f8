//! Finding out, as a node starts, that its charter has been amended although its own disk does not say so.
//!
//! A machine from an old image has an old charter, with every signature, and no memory of a later one. It would admit the
//! members and the keys that have since been shut out. A node that is already running is left alone, since an amendment
//! reaches the nodes one at a time.

use std::{convert::Infallible, time::Duration};

use charter::{Charter, Digest, SignedCharter};

use crate::{
    Node,
    folders::{self, CHARTERS, SIGNED},
    retry,
    store::{Store, StoreError},
    wire,
};

const RETRY: Duration = Duration::from_secs(1);
const FILE_EVERY: Duration = Duration::from_mins(1);

impl Node {
    /// Stops the node if this is an amendment of its charter. `source` says who has it. Returns whether it is one.
    pub fn heed_charter(&self, other: &SignedCharter, source: &str) -> bool {
        let is_later = self.charter.is_amended_by(other);
        if is_later {
            let digest = Digest::of(other.text.as_bytes());
            self.outdated.get_or_init(|| {
                format!(
                    "this node's charter has been amended, and {source} has the amendment, {digest}. Install the \
                     newest charter. To undo an amendment, amend it again"
                )
            });
            self.stopping.cancel();
        }
        is_later
    }

    /// Fails if the node has been stopped for its charter.
    pub fn require_newest_charter(&self) -> anyhow::Result<()> {
        self.outdated.get().map_or(Ok(()), |why| Err(anyhow::anyhow!("{why}")))
    }

    /// Returns once the node has [heeded](Self::heed_charter) every charter that its store has.
    pub async fn heed_filed_charters(&self, store: &Store) {
        let heed = async || {
            for name in store.list(CHARTERS).await? {
                let digest = name.rsplit('/').next().and_then(|it| it.parse().ok());
                if digest.is_some_and(|it| !self.charter.descends_from(it))
                    && let Some(filed) = store.get_json(&name).await?
                {
                    self.heed_charter(&filed, &format!("its store, under `{CHARTERS}/`,"));
                }
            }
            Ok::<_, StoreError>(())
        };
        retry::until_ok(RETRY, heed).await;
    }

    /// Files the node's charter where the member's other nodes look. A store with no version may be a bare mount point,
    /// and gets nothing.
    pub async fn file_charter(&self, store: &Store) -> Infallible {
        let Self { charter, signed_charter, .. } = self;
        let file = async || {
            if lacks(store, charter).await? && !store.list(SIGNED).await?.is_empty() {
                store.put(&folders::charter(charter.digest()), wire::json(signed_charter)).await?;
            }
            Ok::<_, StoreError>(())
        };
        loop {
            retry::until_ok(RETRY, file).await;
            tokio::time::sleep(FILE_EVERY).await;
        }
    }
}

/// A founding charter replaces none, so no store needs it for this.
async fn lacks(store: &Store, charter: &Charter) -> Result<bool, StoreError> {
    Ok(!charter.amends.is_empty() && store.get(&folders::charter(charter.digest())).await?.is_none())
}
