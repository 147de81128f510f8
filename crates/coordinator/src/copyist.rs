//! Keeps the [`DirectoryCopy`] in the bank's store. No enlistment waits for it, so the store may be down meanwhile.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::{Duration, Instant},
};

use charter::{Digest, MemberId, Role};
use cluster::{quota::MAX_ADDRESSES, store::Store, wire::EnlistRequest};
use commit::Moment;
use control::ledger::{
    directory::{Directory, Nodes, STRUCK_OFF, STRUCK_OFF_FOR},
    directory_copy::{DirectoryCopy, digest_of},
    stays::{Stay, Stays},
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

pub struct Copyist {
    members: Vec<Mutex<Embedders>>,
    news: Notify,
}

/// What this coordinator knows of one member's embedders.
#[derive(Default)]
struct Embedders {
    /// The copy, as it was last read.
    last_read: DirectoryCopy,
    /// The stay of each that has called since the copy was last brought up to date. The ledger may lose it before then.
    callers: BTreeMap<Digest, u64>,
    /// The leaves that this coordinator has itself served since then, of those that it has not seen listed again. Each is
    /// a stay, and when the ledger was first asked to end it.
    left: BTreeMap<Digest, (u64, Moment)>,
    /// When each that is listed last read its member's store.
    store_read: BTreeMap<String, Instant>,
    /// When each address in the copy was first found to be struck off, or not to be listed at all.
    unlisted_since: BTreeMap<Digest, Instant>,
}

impl Copyist {
    pub fn new(members: usize) -> Self {
        Self { members: (0..members).map(|_| Mutex::default()).collect(), news: Notify::new() }
    }

    /// Takes in a call that the ledger has taken since `asked`, and the list as it is now.
    pub fn note(&self, member: MemberId, call: &EnlistRequest, asked: Moment, listed: &Nodes) {
        if self.members[member.index()].lock().note(call, asked, listed, Instant::now()) {
            self.news.notify_one();
        }
    }

    pub fn last_read(&self, member: MemberId) -> DirectoryCopy {
        self.members[member.index()].lock().last_read.clone()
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

    /// The ledger is read last. It then has the cursor of each that has left.
    async fn compare(&self, directory: &Directory, store: &Store) -> anyhow::Result<()> {
        let left = Vec::from_iter(self.members.iter().map(|it| it.lock().left.clone()));
        let copies = DirectoryCopy::read(store, &directory.charter).await?;
        let (lists, stays) = (directory.nodes(Role::Embedder).await?, directory.stays().await?);
        for (at, member) in directory.charter.members.iter().enumerate() {
            let (listed, retired) = &lists[at];
            let (callers, present, gone) = {
                let mut embedders = self.members[at].lock();
                embedders.last_read.clone_from(&copies[at]);
                // A ledger that was put back may lack a return, which only another coordinator has served.
                embedders.left.retain(|_, (_, asked)| directory.ledger.unbroken_since() <= *asked);
                let present = embedders.present(&copies[at], listed, &stays[at]);
                let gone = embedders.gone(&copies[at], listed, &stays[at], Instant::now());
                (embedders.callers.clone(), present, gone)
            };
            copies[at].update(store, &member.name, (&present, retired), &gone).await?;
            let mut embedders = self.members[at].lock();
            embedders.callers.retain(|address, number| callers.get(address) != Some(&*number));
            embedders.left.retain(|address, leave| left[at].get(address) != Some(&*leave));
        }
        Ok(())
    }
}

impl Embedders {
    /// Returns whether the copy may have to change.
    fn note(&mut self, call: &EnlistRequest, asked: Moment, listed: &Nodes, now: Instant) -> bool {
        self.store_read.retain(|address, _| listed.contains_key(address));
        for address in listed.keys() {
            self.left.remove(&digest_of(address));
        }
        let address = digest_of(&call.address);
        if call.leaving {
            if !listed.contains_key(&call.address) && self.left.len() < 2 * MAX_ADDRESSES {
                self.left.insert(address, (call.stay, asked));
            }
            self.callers.retain(|&other, &mut number| (other, number) != (address, call.stay));
            return true;
        }
        if self.callers.len() < 2 * MAX_ADDRESSES || self.callers.contains_key(&address) {
            self.callers.insert(address, call.stay);
        }
        if let Some(read) = now.checked_sub(Duration::from_millis(call.unseen_ms)) {
            self.store_read.insert(call.address.clone(), read);
        }
        !self.last_read.stays.contains(&(address, call.stay))
    }

    /// The stays that the copy must have.
    fn present(&self, copy: &DirectoryCopy, listed: &Nodes, stays: &Stays) -> BTreeSet<Stay> {
        let listed = BTreeSet::from_iter(listed.keys().map(|it| digest_of(it)));
        let at = |&address: &Digest| {
            let numbers = match stays.at(address) {
                Some(known) if !known.open.is_empty() => known.open.clone(),
                Some(known) => Vec::from_iter(known.ended.last().copied()),
                None => Vec::from_iter(copy.at(address).is_empty().then_some(0)),
            };
            numbers.into_iter().map(move |number| (address, number))
        };
        let is_forgotten = |&(address, number): &Stay| {
            !listed.contains(&address) && stays.at(address).is_none_or(|known| !known.has(number))
        };
        listed.iter().flat_map(at).chain(self.callers.clone().into_iter().filter(is_forgotten)).collect()
    }

    /// The stays that the copy can do without, once it has those that are present.
    fn gone(&mut self, copy: &DirectoryCopy, listed: &Nodes, stays: &Stays, now: Instant) -> BTreeSet<Stay> {
        let mut live = listed.clone();
        live.retain(|_, name| name != STRUCK_OFF);
        let since = |address| (address, self.unlisted_since.get(&address).copied().unwrap_or(now));
        self.unlisted_since = copy.beyond(&live).into_iter().map(since).collect();

        let unlisted = copy.beyond(listed);
        let has_ended = |&(address, number): &Stay| {
            stays.at(address).is_some_and(|known| {
                // An address keeps one stay for as long as it is listed, or a process may be there.
                let is_spare = if unlisted.contains(&address) {
                    // A ledger that was put back has the leave, but not the return that followed it.
                    let has_heard =
                        self.left.get(&address).is_some_and(|it| known.ended.last() == Some(&it.0));
                    let mut others = copy.at(address).into_iter().chain(self.callers.get(&address).copied());
                    known.open.is_empty() && (has_heard || others.any(|it| !known.has(it)))
                } else {
                    !known.open.is_empty()
                };
                is_spare && known.ended.contains(&number)
            })
        };
        let (mut ended, open): (BTreeSet<Stay>, BTreeSet<Stay>) =
            copy.stays.iter().copied().partition(has_ended);
        let mut lost = &unlisted & &open.iter().map(|it| it.0).collect();
        // It has stopped taking updates, and all of its peers have read the store since.
        let is_past = |address: &Digest| {
            let stopped = self.unlisted_since[address] + STRUCK_OFF_FOR;
            now > stopped && live.keys().all(|peer| self.store_read.get(peer) > Some(&stopped))
        };
        let mut gone = BTreeSet::from_iter(lost.extract_if(.., is_past));
        // One is enough to warn the gateways, so the newest stand for any more.
        let mut lost = Vec::from_iter(lost);
        lost.sort_by_key(|address| self.unlisted_since[address]);
        gone.extend(lost.into_iter().rev().skip(MAX_ADDRESSES));
        ended.extend(open.into_iter().filter(|it| gone.contains(&it.0)));
        ended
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
            let (copy, listed, mut stays) = (read(&store).await, nodes(listed), Stays::default());
            left.iter().for_each(|it| stays.note((digest_of(it), 0), true, &[], &[]));
            let present = Embedders::default().present(&copy, &listed, &stays);
            let left = left.iter().map(|it| (digest_of(it), (0, Moment::default()))).collect();
            let gone = Embedders { left, ..<_>::default() }.gone(&copy, &listed, &stays, Instant::now());
            copy.update(&store, "payroll", (&present, &charter::LogCursor::converted(retired)), &gone)
                .await
                .unwrap();
            let copy = read(&store).await;
            (copy.stays.len(), copy.retired().position())
        };
        assert_eq!(compare(&["a:1", "b:1", "c:1"], 3, &[]).await, (3, 3));
        assert_eq!(compare(&["a:1", "b:1"], 8, &["b:1", "c:1"]).await, (2, 8), "one has come back");
        assert_eq!(compare(&["a:1"], 0, &[]).await, (2, 8));
        assert_eq!(store.list("").await.unwrap().len(), 3);
    }

    #[test]
    fn an_entry_that_was_dropped_stays_in_the_copy_until_its_peers_have_read_all_that_it_can_have_accepted() {
        let mut copy = DirectoryCopy::default();
        copy.stays = ["a:1", "b:1"].map(|it| (digest_of(it), 1)).into();
        let (mut embedders, listed, began) = (Embedders::default(), nodes(&["a:1"]), Instant::now());
        let gone = [(0, 0), (30, 0), (180, 170), (181, 0)].map(|(minutes, unseen_minutes)| {
            let now = began + Duration::from_mins(minutes);
            let call =
                EnlistRequest { address: "a:1".into(), unseen_ms: unseen_minutes * 60_000, ..<_>::default() };
            embedders.note(&call, Moment::default(), &listed, now);
            embedders.gone(&copy, &listed, &Stays::default(), now).len()
        });
        assert_eq!(gone, [0, 0, 0, 1]);
    }

    /// The numbers that the copy has for `b:1` after it is compared with a ledger that does not list it.
    fn compared(embedders: &mut Embedders, stored: &[u64], stays: &Stays) -> Vec<u64> {
        let mut copy = DirectoryCopy::default();
        copy.stays = stored.iter().map(|&number| (digest_of("b:1"), number)).collect();
        let present = embedders.present(&copy, &Nodes::new(), stays);
        let gone = embedders.gone(&copy, &Nodes::new(), stays, Instant::now());
        (&(&copy.stays | &present) - &gone).iter().map(|it| it.1).collect()
    }

    /// Processes are numbered in the order of their lives, and each has been told of those before it.
    fn after(calls: &[(u64, bool)]) -> Stays {
        let mut stays = Stays::default();
        for &(number, is_leaving) in calls {
            stays.note((digest_of("b:1"), number), is_leaving, &Vec::from_iter(1..number), &[]);
        }
        stays
    }

    /// A coordinator that has served the leave of this stay at `b:1`.
    fn having_served(stay: u64) -> Embedders {
        let mut embedders = Embedders::default();
        let call = EnlistRequest { address: "b:1".into(), stay, leaving: true, ..<_>::default() };
        embedders.note(&call, Moment::default(), &Nodes::new(), Instant::now());
        embedders
    }

    /// The bank's store is down until the ledger has been lost or put back, so nothing is compared before then.
    #[test]
    fn a_leave_does_not_count_once_its_embedder_has_been_listed_again() {
        let left = after(&[(1, false), (1, true)]);
        assert_eq!(compared(&mut Embedders::default(), &[1], &Stays::default()), [1]);
        let mut embedders = having_served(1);
        let call = EnlistRequest { address: "b:1".into(), stay: 2, ..<_>::default() };
        embedders.note(&call, Moment::default(), &nodes(&["b:1"]), Instant::now());
        assert_eq!(compared(&mut embedders, &[1], &left), [2]);
        assert_eq!(compared(&mut Embedders::default(), &[2], &left), [2], "the store was up");

        // It comes back through another coordinator, and this one hears only from its peer.
        for stays in [Stays::default(), left] {
            let mut embedders = having_served(1);
            let call = EnlistRequest { address: "a:1".into(), stay: 7, ..<_>::default() };
            embedders.note(&call, Moment::default(), &nodes(&["a:1", "b:1"]), Instant::now());
            embedders.callers.clear();
            assert_eq!(compared(&mut embedders, &[1], &stays), [1]);
        }
    }

    #[test]
    fn a_leave_that_is_only_found_in_the_ledger_does_not_take_the_last_stay_from_the_copy() {
        let left = after(&[(1, false), (1, true)]);
        assert_eq!(compared(&mut Embedders::default(), &[1], &left), [1]);
        let left_again = after(&[(1, false), (1, true), (2, false), (2, true)]);
        assert_eq!(compared(&mut having_served(1), &[1], &left_again), [1], "it served an earlier leave");
    }

    #[test]
    #[should_panic(expected = "the retired embedder is still in the copy")]
    fn r23_a_coordinator_that_never_heard_a_leave_finds_it_in_the_ledger() {
        let remaining = compared(&mut Embedders::default(), &[1], &after(&[(1, false), (1, true)]));
        assert!(remaining.is_empty(), "the retired embedder is still in the copy");
    }

    #[test]
    fn the_coordinator_that_serves_the_last_leave_takes_the_address_from_the_copy() {
        let remaining = |stored: &[u64], stays: &Stays| {
            let last = *stays.at(digest_of("b:1")).unwrap().ended.last().unwrap();
            compared(&mut having_served(last), stored, stays).len()
        };
        assert_eq!(remaining(&[1], &after(&[(1, false), (1, true)])), 0);
        assert_eq!(remaining(&[1], &after(&[(1, false), (2, false), (2, true)])), 0, "it had crashed once");
        assert_eq!(remaining(&[1], &after(&[(1, false), (1, true), (2, false)])), 1, "it came back");
        assert_eq!(remaining(&[2], &after(&[(1, false), (2, false), (1, true)])), 1, "the leave came late");
        let mut stays = Stays::default();
        stays.note((digest_of("b:1"), 2), false, &[], &[0, 1]);
        stays.note((digest_of("b:1"), 2), true, &stays.before((digest_of("b:1"), 2)), &[]);
        assert_eq!(remaining(&[0, 1, 2], &stays), 0, "the ledger had lost the earlier stays");
    }

    #[test]
    fn a_late_leave_ends_no_other_stay_even_if_the_ledger_has_lost_its_own() {
        let address = digest_of("b:1");
        for follows in [&[1][..], &[]] {
            let mut stays = Stays::default();
            stays.note((address, 2), false, follows, &[]);
            stays.note((address, 1), true, &[], &[]);
            assert_eq!(stays.at(address).unwrap().open, [2], "the live embedder's stay has ended");
            assert_eq!(compared(&mut having_served(1), &[2], &stays), [2]);
        }
        let mut stays = Stays::default();
        stays.note((address, 1), true, &[], &[1, 2]);
        assert_eq!(stays.at(address).unwrap().ended, [1], "the live embedder's stay has ended");
        assert_eq!(compared(&mut having_served(1), &[1, 2], &stays), [2]);
    }

    #[test]
    fn a_late_enlistment_and_leave_end_no_later_stay_when_the_ledger_has_lost_theirs() {
        let address = digest_of("b:1");
        for stored in [&[][..], &[2]] {
            for has_enlisted_again in [false, true] {
                let mut stays = Stays::default();
                if has_enlisted_again {
                    stays.note((address, 2), false, &[], stored);
                }
                stays.note((address, 1), false, &[], stored);
                assert_eq!(stays.has_another((address, 1), &[]), has_enlisted_again || !stored.is_empty());
                stays.note((address, 1), true, &[], stored);
                let known = stays.at(address).unwrap();
                assert_eq!(known.ended, [1], "the live embedder's stay has ended");
                assert_eq!(known.open.contains(&2), has_enlisted_again || !stored.is_empty());
                let copied = compared(&mut having_served(1), &[2], &stays);
                assert_eq!(copied, [2], "the live embedder has left the copy");
                assert!(!stays.has_another((address, 2), &[]), "its own leave would not count");
            }
        }
    }

    #[test]
    fn a_crashed_process_leaves_the_copy_once_the_next_has_been_told_of_it() {
        let (address, listed, mut stays) = (digest_of("b:1"), nodes(&["b:1"]), Stays::default());
        let mut copy = DirectoryCopy::default();
        copy.stays = [(address, 1), (address, 2)].into();
        let gone = |stays: &Stays| Embedders::default().gone(&copy, &listed, stays, Instant::now());
        [1, 2].into_iter().for_each(|number| stays.note((address, number), false, &[], &[]));
        assert_eq!([1, 2].map(|number| stays.before((address, number))), [vec![], vec![1]]);
        assert_eq!(gone(&stays), [].into());
        stays.note((address, 2), false, &[1], &[1, 2]);
        assert_eq!(gone(&stays), [(address, 1)].into());
    }

    #[test]
    fn a_member_cannot_fill_the_store_with_addresses() {
        let mut copy = DirectoryCopy::default();
        copy.stays = (0..100).map(|port| (digest_of(&format!("a:{port}")), 1)).collect();
        let gone = Embedders::default().gone(&copy, &Nodes::new(), &Stays::default(), Instant::now());
        assert_eq!(gone.len(), 100 - MAX_ADDRESSES);
    }
}
