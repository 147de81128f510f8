//! The member's own memory of the ledger's hash chain.

use std::sync::Arc;

use charter::Digest;
use cluster::store::{Series, Store, StoreError};
use commit::{Chain, Link};
use tokio::sync::Mutex;

use crate::error::TrainerError;

#[derive(Clone)]
pub struct Witness {
    heads: Series,
    /// The last head that this process stored. It is locked while another is on its way.
    stored: Arc<Mutex<Link>>,
}

impl Witness {
    pub fn new(store: Store) -> Self {
        Self { heads: store.series(Chain::HEADS), stored: Arc::default() }
    }

    /// Stores the head of `chain`, or refuses a chain that does not continue the one stored.
    pub async fn vouch(&self, chain: &Chain) -> Result<(), TrainerError> {
        let (witness, chain, mut stored) =
            (self.clone(), chain.clone(), self.stored.clone().lock_owned().await);
        // A task of its own, so that a caller that hangs up cannot leave the older heads behind. They have no quota.
        tokio::spawn(async move { witness.check(&chain, &mut stored).await }).await?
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

    async fn check(&self, chain: &Chain, stored: &mut Link) -> Result<(), TrainerError> {
        let heads = self.heads.list().await?;
        let known = newest(&heads);
        chain.extends(known).and(chain.extends(*stored))?;
        let head = chain.head();
        // A head that is only listed may not be durable.
        if head != known || head != *stored {
            self.heads.note(head.height, head.digest).await?;
            for (height, digest) in heads.into_iter().filter(|&it| it != (head.height, head.digest)) {
                self.heads.delete(height, digest).await?;
            }
        }
        *stored = head;
        Ok(())
    }
}

/// The head that the member's trainers last stored.
pub async fn remembered(store: &Store) -> Result<Link, StoreError> {
    Ok(newest(&store.series(Chain::HEADS).list().await?))
}

pub fn newest(heads: &[(u64, Digest)]) -> Link {
    heads.last().map(|&(height, digest)| Link { height, digest }).unwrap_or_default()
}
