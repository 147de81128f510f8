//! Which other embedders this member may have.
//!
//! An embedder that is without its store speaks for its member only together with all the others, since one of them may
//! have accepted an update. The bank records which there are, but it can lose both of its records. So each embedder also
//! keeps an empty object in its member's store, and names to the gateways all that it knew of when it last had that store,
//! and all that the bank has listed since.
//!
//! A name only ever makes a gateway wary, and only while the store is away.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use charter::Version;
use cluster::{
    quota::MAX_ADDRESSES,
    store::{Store, StoreError},
};
use commit::presence::LONGEST_ISOLATION;
use tokio::time::{Instant, sleep, timeout};

use super::Home;

/// Followed by the [tag](commit::presence::tag_of) of an embedder's address.
const FOLDER: &str = "peers";
const READ_EVERY: Duration = Duration::from_secs(1);
/// How long an embedder that is stopping waits for its object to be deleted.
const PATIENCE: Duration = Duration::from_secs(2);
/// One that the bank has not listed for this long takes no more updates.
const UNLISTED_FOR: Duration = LONGEST_ISOLATION.saturating_mul(2);
/// It is more than a gateway pings, so a list that is cut short still makes it wary.
const MAX_NAMED: usize = 2 * MAX_ADDRESSES + 1;

#[derive(Default)]
pub struct Peers {
    /// By tag, when the bank last listed each, or else when it was first found in the store. This embedder is among them.
    known: BTreeMap<u64, Instant>,
    last_told: Option<Instant>,
}

impl Peers {
    pub fn named(&self) -> Vec<u64> {
        self.known.keys().copied().collect()
    }

    /// Takes in those that a coordinator lists.
    pub fn hear(&mut self, listed: &[u64], now: Instant) {
        self.find(listed, now);
        self.known.iter_mut().filter(|(tag, _)| listed.contains(tag)).for_each(|(_, at)| *at = now);
        self.last_told = Some(now);
    }

    pub fn find<'a>(&mut self, tags: impl IntoIterator<Item = &'a u64>, now: Instant) {
        for &tag in tags {
            if self.known.len() < MAX_NAMED {
                self.known.entry(tag).or_insert(now);
            }
        }
    }

    /// Keeps only those that the store had in a listing which began then, and those that the bank has listed since.
    fn keep_only(&mut self, stored: &BTreeSet<u64>, began: Instant) {
        self.known.retain(|tag, at| stored.contains(tag) || *at >= began);
        self.find(stored, began);
    }

    /// Whether it died without taking its leave, long ago. If it is alive after all, it writes its object again.
    fn is_past(&self, tag: u64) -> bool {
        self.known.get(&tag).is_some_and(|&at| self.last_told > Some(at + UNLISTED_FOR))
    }
}

pub async fn stored(store: &Store) -> Result<BTreeSet<u64>, StoreError> {
    let tag = |name: &String| name.rsplit_once('/')?.1.parse().ok();
    Ok(store.list(FOLDER).await?.iter().filter_map(tag).collect())
}

fn name_of(tag: u64) -> String {
    format!("{FOLDER}/{tag}")
}

impl Home {
    /// Keeps this embedder's object in the store for as long as it may take updates, and follows the others'.
    pub async fn follow_peers(self: Arc<Self>, own: u64) {
        let follow = async {
            let mut was_there = false;
            loop {
                if let Err(error) = self.compare_peers(own, &mut was_there).await {
                    tracing::debug!("cannot follow this member's other embedders: {error}");
                    sleep(READ_EVERY).await;
                }
            }
        };
        // An embedder with no intake is closed from the start.
        self.node.stopping.run_until_cancelled(follow).await;
        self.closed.cancelled().await;
        timeout(PATIENCE, self.store.delete(&name_of(own))).await.ok();
    }

    async fn compare_peers(&self, own: u64, was_there: &mut bool) -> Result<(), StoreError> {
        let (store, began) = (&self.store, Instant::now());
        let stored = stored(store).await?;
        self.peers.lock().find(&stored, began);
        let is_there = stored.contains(&own);
        // An object that has only just gone is left for one turn, since the store may be in the middle of a restore.
        if !std::mem::replace(was_there, is_there) && !is_there && self.may_take_updates().await? {
            store.put(&name_of(own), Bytes::new()).await?;
        }
        for &tag in &stored {
            if tag != own && self.peers.lock().is_past(tag) {
                store.delete(&name_of(tag)).await?;
            }
        }
        sleep(READ_EVERY).await;
        // A store without this embedder may be the wrong one. And one that has left counts until its last update is read.
        if is_there && self.log_unseen_for() < READ_EVERY {
            self.peers.lock().keep_only(&stored, began);
        }
        Ok(())
    }

    async fn may_take_updates(&self) -> Result<bool, StoreError> {
        let (is_listed, served) = {
            let gateways = self.gateways();
            (gateways.was_listed_lately(), gateways.latest_version())
        };
        Ok(is_listed && (served == Version(0) || !self.store_lacks_version().await?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_named_until_a_later_listing_of_the_store_lacks_it() {
        let (mut peers, began) = (Peers::default(), Instant::now());
        let at = |seconds| began + Duration::from_secs(seconds);
        peers.find(&[1, 2], at(0));
        peers.hear(&[1, 3], at(2));
        peers.hear(&[1], at(4));
        assert_eq!(peers.named(), [1, 2, 3], "the ledger may have lost them");
        peers.keep_only(&[1, 2].into(), at(1));
        assert_eq!(peers.named(), [1, 2, 3], "the third may have come after that listing");
        peers.keep_only(&[1].into(), at(3));
        assert_eq!(peers.named(), [1]);
    }

    #[test]
    fn a_dead_peer_is_past_once_the_bank_has_long_answered_without_it() {
        let (mut peers, began) = (Peers::default(), Instant::now());
        peers.find(&[1, 2], began);
        assert!(!peers.is_past(2));
        let is_past = [(300, &[1, 2][..]), (400, &[1]), (421, &[1])].map(|(minutes, listed)| {
            peers.hear(listed, began + Duration::from_mins(minutes));
            peers.is_past(2)
        });
        assert_eq!(is_past, [false, false, true]);
    }

    #[test]
    fn the_bank_cannot_fill_an_embedder_with_names() {
        let mut peers = Peers::default();
        peers.hear(&Vec::from_iter(0..1000), Instant::now());
        assert_eq!(peers.named().len(), MAX_NAMED);
    }
}
