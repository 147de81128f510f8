//! The member's own memory of the ledger's hash chain.

use std::sync::Arc;

use bytes::Bytes;
use cluster::{
    Setback, folders,
    store::{Store, StoreError},
};
use commit::{Chain, Link};
use tokio::sync::Mutex;

/// Each head is an empty object named `<height>/<digest>`, so a late write can hide no newer one.
const FOLDER: &str = "chain";

#[derive(Clone)]
pub struct Witness {
    store: Store,
    /// The last head that this process stored. It is locked while another is on its way.
    stored: Arc<Mutex<Link>>,
}

impl Witness {
    pub fn new(store: Store) -> Self {
        Self { store, stored: Arc::default() }
    }

    /// Stores the head of `chain`, or refuses a chain that does not continue the one stored.
    pub async fn vouch(&self, chain: &Chain) -> Result<(), Setback> {
        self.check(chain, &mut *self.stored.lock().await).await
    }

    /// Stores a newer head in the background, unless that would mean waiting.
    pub fn note(&self, chain: Chain) {
        if let Ok(mut stored) = self.stored.clone().try_lock_owned()
            && chain.head().height > stored.height
        {
            let witness = self.clone();
            // A refusal can wait: the next term begins with `vouch`.
            tokio::spawn(async move { witness.check(&chain, &mut stored).await });
        }
    }

    async fn check(&self, chain: &Chain, stored: &mut Link) -> Result<(), Setback> {
        let names = self.store.list(FOLDER).await?;
        let known = newest(&names);
        chain.extends(known).and(chain.extends(*stored)).map_err(|error| {
            Setback::Final(format!(
                "{error}, so it may be an old copy; see \"An old ledger\" in docs/recovery.md"
            ))
        })?;
        let head = chain.head();
        if head != known {
            self.store.put(&format!("{FOLDER}/{}/{}", head.height, head.digest), Bytes::new()).await?;
            for name in &names {
                self.store.delete(name).await?;
            }
        }
        *stored = head;
        Ok(())
    }
}

/// The head that the member's trainers last stored.
pub async fn remembered(store: &Store) -> Result<Link, StoreError> {
    Ok(newest(&store.list(FOLDER).await?))
}

fn newest(names: &[String]) -> Link {
    names.iter().filter_map(|name| parse(name)).max().unwrap_or_default()
}

fn parse(name: &str) -> Option<Link> {
    Some(Link { height: folders::number_at(name, 1)?, digest: name.rsplit('/').next()?.parse().ok()? })
}
