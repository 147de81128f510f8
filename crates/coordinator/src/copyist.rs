//! Keeps the [`DirectoryCopy`] in the bank's store. No enlistment waits for it, so the store may be down meanwhile.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::{Duration, Instant},
};

use charter::{Digest, MemberId, Role};
use cluster::{quota::MAX_ADDRESSES, store::Store, wire::EnlistRequest};
use control::ledger::{
    directory::{Directory, Nodes, STRUCK_OFF, STRUCK_OFF_FOR},
    directory_copy::{DirectoryCopy, digest_of},
};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

/// The store is compared even with no news, since it may have been restored.
const COMPARE_EVERY: Duration = Duration::from_secs(3);
/// The least time between comparisons, whatever the members send.
const SPACING: Duration = Duration::from_millis(200);
/// A leave that is not noted only makes gateways wary for a while.
const MAX_LEAVES: usize = 4 * MAX_ADDRESSES;

pub struct Copyist {
    members: Vec<Mutex<Embedders>>,
    news: Notify,
}

/// What this coordinator knows of one member's embedders.
#[derive(Default)]
struct Embedders {
    /// Those that have taken their leave, have not been seen listed since, and may still be in the copy.
    left: BTreeSet<Digest>,
    /// When each that is listed last read its member's store.
    store_read: BTreeMap<String, Instant>,
    /// When each address in the copy was first found to be struck off, or not to be listed at all.
    unlisted_since: BTreeMap<Digest, Instant>,
}

impl Copyist {
    pub fn new(members: usize) -> Self {
        Self { members: (0..members).map(|_| Mutex::default()).collect(), news: Notify::new() }
    }

    /// Takes in a call that the ledger has taken, and the list as it is now.
    pub fn note(&self, member: MemberId, call: &EnlistRequest, listed: &Nodes) {
        if self.members[member.index()].lock().note(call, listed, Instant::now()) {
            self.news.notify_one();
        }
    }

    pub async fn keep(&self, directory: &Directory, store: &Store) -> Infallible {
        loop {
            if let Err(error) = self.compare(directory, store).await {
                tracing::debug!("cannot copy the directory yet: {error:#}");
            }
            sleep(SPACING).await;
            timeout(COMPARE_EVERY, self.news.notified()).await.ok();
        }
    }

    /// The ledger is read last. It then has the position of each that has left, and no address that another coordinator
    /// has just taken out of the copy.
    async fn compare(&self, directory: &Directory, store: &Store) -> anyhow::Result<()> {
        let left = Vec::from_iter(self.members.iter().map(|it| it.lock().left.clone()));
        let copies = DirectoryCopy::read(store, &directory.charter).await?;
        let lists = directory.nodes(Role::Embedder).await?;
        for (at, member) in directory.charter.members.iter().enumerate() {
            // One may have come back while the store was slow to answer.
            let still_left = &left[at] & &self.members[at].lock().left;
            let gone = self.members[at].lock().gone(&copies[at], &lists[at].0, &still_left, Instant::now());
            copies[at].update(store, &member.name, &lists[at], &gone).await?;
            self.members[at].lock().left.retain(|it| !left[at].contains(it));
        }
        Ok(())
    }
}

impl Embedders {
    /// Returns whether the copy may have to change.
    fn note(&mut self, call: &EnlistRequest, listed: &Nodes, now: Instant) -> bool {
        self.store_read.retain(|address, _| listed.contains_key(address));
        // If the ledger loses one that has come back, its old leave must not explain that.
        for address in listed.keys() {
            self.left.remove(&digest_of(address));
        }
        if call.leaving {
            return self.left.len() < MAX_LEAVES && self.left.insert(digest_of(&call.address));
        }
        let read = now.checked_sub(Duration::from_millis(call.unseen_ms));
        read.is_some_and(|read| self.store_read.insert(call.address.clone(), read).is_none())
    }

    /// The addresses that the copy can do without.
    fn gone(
        &mut self,
        copy: &DirectoryCopy,
        listed: &Nodes,
        left: &BTreeSet<Digest>,
        now: Instant,
    ) -> BTreeSet<Digest> {
        let mut live = listed.clone();
        live.retain(|_, name| name != STRUCK_OFF);
        let since = |address| (address, self.unlisted_since.get(&address).copied().unwrap_or(now));
        self.unlisted_since = copy.beyond(&live).into_iter().map(since).collect();

        let (mut gone, mut lost): (BTreeSet<_>, BTreeSet<_>) =
            copy.beyond(listed).into_iter().partition(|it| left.contains(it));
        // It has stopped taking updates, and all of its peers have read the store since.
        let is_past = |address: &Digest| {
            let stopped = self.unlisted_since[address] + STRUCK_OFF_FOR;
            now > stopped && live.keys().all(|peer| self.store_read.get(peer) > Some(&stopped))
        };
        gone.extend(lost.extract_if(.., is_past));
        // One is enough to warn the gateways, so the newest stand for any more.
        let mut lost = Vec::from_iter(lost);
        lost.sort_by_key(|address| self.unlisted_since[address]);
        gone.extend(lost.into_iter().rev().skip(MAX_ADDRESSES));
        gone
    }
}

#[cfg(test)]
mod tests {
    use cluster::store::StoreConfig;

    use super::*;

    fn nodes(addresses: &[&str]) -> Nodes {
        addresses.iter().map(|&address| (address.into(), "name".into())).collect()
    }

    async fn read(store: &Store) -> DirectoryCopy {
        DirectoryCopy::among(&store.list("").await.unwrap(), "payroll")
    }

    #[tokio::test]
    async fn the_copy_outlasts_a_lost_ledger_and_loses_an_address_only_with_its_leave() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
        let compare = async |listed: &[&str], retired, left: &[&str]| {
            let (copy, list) = (read(&store).await, (nodes(listed), retired));
            let left = left.iter().map(|it| digest_of(it)).collect();
            let gone = Embedders::default().gone(&copy, &list.0, &left, Instant::now());
            copy.update(&store, "payroll", &list, &gone).await.unwrap();
            let copy = read(&store).await;
            (copy.addresses.len(), copy.retired())
        };
        assert_eq!(compare(&["a:1", "b:1", "c:1"], 3, &[]).await, (3, 3));
        assert_eq!(compare(&["a:1", "b:1"], 8, &["b:1", "c:1"]).await, (2, 8), "one has come back");
        assert_eq!(compare(&["a:1"], 0, &[]).await, (2, 8));
        assert_eq!(store.list("").await.unwrap().len(), 3);
    }

    #[test]
    fn an_entry_that_was_dropped_stays_in_the_copy_until_its_peers_have_read_all_that_it_can_have_accepted() {
        let mut copy = DirectoryCopy::default();
        copy.addresses = ["a:1", "b:1"].map(digest_of).into();
        let (mut embedders, listed, began) = (Embedders::default(), nodes(&["a:1"]), Instant::now());
        let gone = [(0, 0), (30, 0), (180, 170), (181, 0)].map(|(minutes, unseen_minutes)| {
            let now = began + Duration::from_mins(minutes);
            let call =
                EnlistRequest { address: "a:1".into(), unseen_ms: unseen_minutes * 60_000, ..<_>::default() };
            embedders.note(&call, &listed, now);
            embedders.gone(&copy, &listed, &BTreeSet::new(), now).len()
        });
        assert_eq!(gone, [0, 0, 0, 1]);
    }

    /// The bank's store is down until the ledger has been lost, so nothing is compared before then.
    #[test]
    fn a_leave_does_not_count_once_its_embedder_has_been_listed_again() {
        let mut copy = DirectoryCopy::default();
        copy.addresses = ["a:1", "b:1", "c:1"].map(digest_of).into();
        let call =
            |address: &str, leaving| EnlistRequest { address: address.into(), leaving, ..<_>::default() };
        // If `b` comes back through another coordinator, this one sees that at its peer's next call.
        for caller in ["b:1", "a:1"] {
            let (mut embedders, now) = (Embedders::default(), Instant::now());
            embedders.note(&call("b:1", true), &nodes(&["a:1", "c:1"]), now);
            embedders.note(&call("c:1", true), &nodes(&["a:1"]), now);
            embedders.note(&call(caller, false), &nodes(&["a:1", "b:1"]), now);
            let left = embedders.left.clone();
            assert_eq!(embedders.gone(&copy, &nodes(&["a:1"]), &left, now), [digest_of("c:1")].into());
        }
    }

    #[test]
    fn a_member_cannot_fill_the_store_with_addresses() {
        let mut copy = DirectoryCopy::default();
        copy.addresses = (0..100).map(|port| digest_of(&format!("a:{port}"))).collect();
        let gone = Embedders::default().gone(&copy, &Nodes::new(), &BTreeSet::new(), Instant::now());
        assert_eq!(gone.len(), 100 - MAX_ADDRESSES);
    }
}
