//! Which seals an embedder holds: those that some gateway has asked for lately.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use charter::{Digest, RunId};
use tokio_util::task::AbortOnDropHandle;

/// Longer than a lease, so that no gateway can still be serving a seal that is dropped.
const UNWANTED: Duration = Duration::from_secs(20);
const MAX_SEALS: usize = 64;

/// By the digest of their index.
pub struct Shelf<Seal>(HashMap<Digest, Wanted<Seal>>);

struct Wanted<Seal> {
    run: RunId,
    last_asked: Instant,
    loaded: Arc<OnceLock<Arc<Seal>>>,
    _loading: AbortOnDropHandle<()>,
}

impl<Seal: Send + Sync + 'static> Shelf<Seal> {
    pub fn new() -> Self {
        Self(HashMap::new())
    }

    /// Takes in one gateway's wishes, which are `current` if it has just read the ledger.
    pub fn hear<F: Future<Output = Seal> + Send + 'static>(
        &mut self,
        asked: &[(RunId, Digest)],
        current: bool,
        now: Instant,
        load: impl Fn(RunId, Digest) -> F,
    ) {
        for &(run, index) in asked {
            if let Some(wanted) = self.0.get_mut(&index) {
                wanted.last_asked = now;
            } else if self.0.len() < MAX_SEALS {
                let (loaded, seal) = (Arc::new(OnceLock::new()), load(run, index));
                let slot = loaded.clone();
                let loading = tokio::spawn(async move { drop(slot.set(Arc::new(seal.await))) });
                self.0.insert(
                    index,
                    Wanted { run, last_asked: now, loaded, _loading: AbortOnDropHandle::new(loading) },
                );
            }
        }
        // A gateway that is starting or behind must not cost this embedder the version being served.
        if current {
            self.0.retain(|_, wanted| now - wanted.last_asked <= UNWANTED);
        }
    }

    pub fn get(&self, index: Digest) -> Option<Arc<Seal>> {
        self.0.get(&index)?.loaded.get().cloned()
    }

    /// Also those that were not asked for just now: a batch may still be pinned to one.
    pub fn loaded(&self) -> impl Iterator<Item = Digest> {
        self.0.iter().filter(|(_, wanted)| wanted.loaded.get().is_some()).map(|(&index, _)| index)
    }

    pub fn runs(&self) -> BTreeSet<RunId> {
        self.0.values().map(|wanted| wanted.run).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_seal_is_offered_until_a_current_gateway_has_long_left_it_out() {
        let [old, new] = [1, 2].map(|run| (RunId(run.into()), Digest::of(&[run])));
        let (mut shelf, began) = (Shelf::new(), Instant::now());
        let mut offers_old = async |asked: &[_], current, after| {
            shelf.hear(asked, current, began + after, |_, _| async {});
            tokio::task::yield_now().await;
            shelf.loaded().any(|index| index == old.1)
        };
        assert!(offers_old(&[old], true, Duration::ZERO).await);
        assert!(offers_old(&[new], true, UNWANTED).await, "a batch may have been pinned before the switch");
        assert!(offers_old(&[], false, UNWANTED * 9).await, "this gateway has yet to read the ledger");
        assert!(!offers_old(&[new], true, UNWANTED * 9).await);
    }
}
