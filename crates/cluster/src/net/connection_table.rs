//! The open connections of a public listener, and which of them to close when there are too many.
//!
//! Nobody is turned away, and nothing is closed while there is room, since good clients keep
//! thousands of idle connections too. When room runs out, strangers go first, and then the token that
//! holds the most loses those that have been quiet longest. So holding connections gains an attacker nothing.

use std::{
    collections::{BTreeMap, HashMap},
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use futures::task::AtomicWaker;
use parking_lot::Mutex;

use super::{
    hosts::Host,
    pace::{Owner, Pace},
};
use crate::quota::{Rate, Resource, TokenBucket};

/// An HTTP/2 connection can hold about as much memory as this many of HTTP/1.1.
const MULTIPLEXED_WEIGHT: usize = 32;
/// One part in this many is kept for strangers: clients that have yet to show a token, as all have at first.
const STRANGERS_PART: usize = 4;
/// One part in this many is cleared at a time, or a flood would pay for a sort with each connection.
const CLEARED_PART: usize = 32;
/// The most requests that a stranger may have under way. A browser that opens the console needs fewer.
const STRANGERS_REQUESTS: usize = 16;

pub(super) struct ConnectionTable {
    capacity: usize,
    multiplexed_weight: usize,
    /// Counts arrivals. It is all the clock that is needed to tell who has been quiet longest.
    arrivals: AtomicU64,
    entries: Mutex<Entries>,
}

#[derive(Default)]
struct Entries {
    /// By arrival, each with its weight.
    callers: HashMap<u64, (Arc<Caller>, usize)>,
    weight: usize,
}

/// One connection.
pub struct Caller {
    arrival: u64,
    host: Arc<Host>,
    last_heard: AtomicU64,
    pub(super) pace: Pace,
    health_checks: Mutex<Option<TokenBucket>>,
    multiplexed: AtomicBool,
    strangers_requests: AtomicUsize,
    pub(super) dismissed: Signal,
    /// The listener is stopping, so the connection should end after the requests under way.
    pub(super) draining: Signal,
}

/// Counts a request against its connection while that has shown no token.
pub struct Underway<'a>(Option<&'a Caller>);

impl Underway<'_> {
    /// A request that is cancelled never gets here, and goes on counting. Otherwise a stranger could reset each
    /// stream as it opens it, and so have any number begun.
    pub fn answered(self) {
        self.0.inspect(|caller| _ = caller.strangers_requests.fetch_sub(1, Relaxed));
    }
}

/// Tells a connection's task to stop. That task looks at it whenever it wakes, which is several times for
/// each request, so it takes no lock as a `CancellationToken` would.
#[derive(Default)]
pub(super) struct Signal {
    raised: AtomicBool,
    waker: AtomicWaker,
}

impl Signal {
    fn raise(&self) {
        self.raised.store(true, Relaxed);
        self.waker.wake();
    }

    pub fn is_raised(&self) -> bool {
        self.raised.load(Relaxed)
    }

    /// Only one task may wait for it.
    pub fn poll(&self, context: &Context) -> Poll<()> {
        self.waker.register(context.waker());
        if self.is_raised() { Poll::Ready(()) } else { Poll::Pending }
    }

    /// `None` if the signal came first.
    pub async fn run_until_raised<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        poll_fn(|context| {
            if self.poll(context).is_ready() {
                Poll::Ready(None)
            } else {
                work.as_mut().poll(context).map(Some)
            }
        })
        .await
    }
}

impl Caller {
    /// The caller has proved who it is, and is no longer a stranger.
    pub fn vouch_for(&self, owner: &Arc<Owner>) {
        self.pace.owner.get_or_init(|| {
            self.host.note_token();
            owner.clone()
        });
    }

    /// Call this once the request's token has been looked at, and begin no work on `None`. A stranger that has too
    /// many requests under way is dismissed, since one that hangs up is not slowed by having its replies held back.
    pub fn begin_request(&self) -> Option<Underway<'_>> {
        if self.pace.owner.get().is_some() {
            return Some(Underway(None));
        }
        if self.strangers_requests.fetch_add(1, Relaxed) >= STRANGERS_REQUESTS {
            self.dismiss();
        }
        Some(Underway(Some(self))).filter(|_| !self.dismissed.raised.load(Relaxed))
    }

    /// Says that a handler has taken these bytes of a body. They account for their framing too.
    pub fn note_read(&self, bytes: usize) {
        self.pace.account_for(bytes + bytes / 16);
    }

    /// If this connection's health checks have exceeded the rate, returns how long this one should wait.
    pub fn charge_health_check(&self, rate: Rate) -> Option<Duration> {
        let mut checks = self.health_checks.lock();
        checks.get_or_insert_with(|| TokenBucket::new(rate)).charge(1)
    }

    /// Closes the connection at once.
    pub fn dismiss(&self) {
        self.dismissed.raise();
    }
}

impl ConnectionTable {
    /// There is memory for `max_connections` of HTTP/1.1, and there are file descriptors for `max_sockets`.
    pub fn new(max_connections: usize, max_sockets: usize) -> Self {
        let capacity = max_connections.min(max_sockets);
        // A connection of HTTP/2 needs more memory but no more descriptors, so it keeps its share of the whole.
        let share = (MULTIPLEXED_WEIGHT * capacity).div_ceil(max_connections);
        let multiplexed_weight = share.min(capacity.div_ceil(2 * STRANGERS_PART));
        Self { capacity, multiplexed_weight, arrivals: AtomicU64::new(0), entries: Mutex::default() }
    }

    pub fn enter(&self, host: Arc<Host>) -> Arc<Caller> {
        let arrival = self.arrivals.fetch_add(1, Relaxed);
        let caller = Arc::new(Caller {
            arrival,
            host,
            last_heard: arrival.into(),
            pace: Pace::default(),
            health_checks: Mutex::default(),
            multiplexed: false.into(),
            strangers_requests: 0.into(),
            dismissed: Signal::default(),
            draining: Signal::default(),
        });
        self.weigh(&caller, 1);
        caller
    }

    pub fn hear(&self, caller: &Arc<Caller>, multiplexed: bool) {
        caller.last_heard.store(self.arrivals.load(Relaxed), Relaxed);
        if multiplexed && !caller.multiplexed.swap(true, Relaxed) {
            self.weigh(caller, self.multiplexed_weight);
        }
    }

    pub fn drain(&self) {
        self.entries.lock().callers.values().for_each(|(caller, _)| caller.draining.raise());
    }

    pub fn leave(&self, caller: &Caller) {
        if caller.pace.owner.get().is_none() {
            caller.host.note_fruitless_connection();
        }
        self.entries.lock().remove(caller);
    }

    fn weigh(&self, caller: &Arc<Caller>, weight: usize) {
        let mut entries = self.entries.lock();
        entries.remove(caller);
        if entries.weight + weight > self.capacity {
            let target = (self.capacity - self.capacity / CLEARED_PART).saturating_sub(weight);
            // A stranger's own weight is part of the strangers' share, or a token's connections would pay for it.
            let own = if caller.pace.owner.get().is_none() { weight } else { 0 };
            entries.evict_down_to(target, (self.capacity / STRANGERS_PART).saturating_sub(own));
        }
        entries.callers.insert(caller.arrival, (caller.clone(), weight));
        entries.weight += weight;
    }
}

impl Entries {
    fn remove(&mut self, caller: &Caller) {
        self.weight -= self.callers.remove(&caller.arrival).map_or(0, |(_, weight)| weight);
    }

    fn evict_down_to(&mut self, target: usize, kept_for_strangers: usize) {
        let mut by_owner: HashMap<_, Holding> = HashMap::new();
        for (caller, weight) in self.callers.values() {
            let owner = caller.pace.owner.get();
            // An unauthenticated connection keeps its place in the order, however much it sends. Otherwise it
            // would outrank a newcomer that is yet to be read.
            let last_heard = owner.map(|_| caller.last_heard.load(Relaxed));
            let holding = by_owner.entry(owner.map(Arc::as_ptr)).or_default();
            holding.callers.insert((last_heard, caller.arrival), (caller.clone(), *weight));
            holding.weight += weight;
        }
        let mut strangers = by_owner.remove(&None).unwrap_or_default();
        while self.weight > target {
            let largest = by_owner.values_mut().max_by_key(|holding| holding.weight);
            let loser = largest.filter(|it| it.weight > 0 && strangers.weight < kept_for_strangers.max(1));
            let loser = loser.unwrap_or(&mut strangers);
            let Some((_, (caller, weight))) = loser.callers.pop_first() else { break };
            if let Some(owner) = caller.pace.owner.get().filter(|_| loser.weight > target / 2) {
                owner.breaches.record(Resource::Connections);
            }
            loser.weight -= weight;
            caller.dismiss();
            self.remove(&caller);
        }
    }
}

/// The connections of one token, or of all strangers, in the order in which they would be closed.
#[derive(Default)]
struct Holding {
    callers: BTreeMap<(Option<u64>, u64), (Arc<Caller>, usize)>,
    weight: usize,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::quota::Breaches;

    fn clients(table: &ConnectionTable, count: usize) -> Vec<Arc<Caller>> {
        let owner = Owner::new(Breaches::unreported("lender"));
        (0..count).map(|_| table.enter(Arc::default())).inspect(|client| client.vouch_for(&owner)).collect()
    }

    fn staying(callers: &[Arc<Caller>]) -> usize {
        callers.iter().filter(|caller| !caller.dismissed.raised.load(Relaxed)).count()
    }

    #[test]
    fn a_flood_of_strangers_displaces_only_itself() {
        let table = ConnectionTable::new(100, usize::MAX);
        let clients = clients(&table, 70);
        let flood: Vec<_> = (0..1000).map(|_| table.enter(Arc::default())).collect();
        assert_eq!(staying(&clients), 70);
        assert!(staying(&flood) <= 30);
        assert_eq!(staying(&flood[980..]), 20, "a newcomer has time to show its token");
    }

    #[test]
    fn strangers_that_talk_do_not_outrank_a_newcomer_that_is_yet_to_be_read() {
        let table = ConnectionTable::new(64, usize::MAX);
        let flood: Vec<_> = (0..63).map(|_| table.enter(Arc::default())).collect();
        let newcomer = table.enter(Arc::default());
        flood.iter().for_each(|it| table.hear(it, false));
        table.hear(&flood[0], true);
        assert_eq!(staying(&[newcomer]), 1);
    }

    #[test]
    fn a_stranger_that_turns_to_http2_takes_its_room_from_the_strangers() {
        let table = ConnectionTable::new(64, usize::MAX);
        let clients = clients(&table, 40);
        let flood: Vec<_> = (0..24).map(|_| table.enter(Arc::default())).collect();
        table.hear(&flood[23], true);
        assert_eq!(staying(&clients), 40);
    }

    #[test]
    fn the_quietest_clients_make_room_for_newcomers() {
        let table = ConnectionTable::new(100, usize::MAX);
        let clients = clients(&table, 100);
        table.hear(&clients[0], false);
        let newcomers: Vec<_> = (0..10).map(|_| table.enter(Arc::default())).collect();
        assert_eq!((staying(&newcomers), staying(&clients[..1]), staying(&clients[1..11])), (10, 1, 0));
    }

    #[test]
    fn a_token_that_hoards_connections_loses_only_its_own_and_is_named() {
        let table = ConnectionTable::new(100, usize::MAX);
        let (idle, hoard) = (clients(&table, 30), clients(&table, 1000));
        assert_eq!(staying(&idle), 30);
        let is_named =
            |callers: &[Arc<Caller>]| !callers[0].pace.owner.get().unwrap().breaches.recent().is_empty();
        assert_eq!((is_named(&idle), is_named(&hoard)), (false, true));
    }

    #[test]
    fn multiplexed_connections_take_more_room_and_give_it_back() {
        let table = ConnectionTable::new(320, usize::MAX);
        let flood: Vec<_> =
            (0..50).map(|_| table.enter(Arc::default())).inspect(|it| table.hear(it, true)).collect();
        assert!(staying(&flood) <= 10);
        flood.iter().for_each(|caller| table.leave(caller));
        assert_eq!(staying(&clients(&table, 320)), 320);
    }

    #[test]
    fn a_lack_of_descriptors_leaves_as_much_room_for_multiplexed_connections() {
        let table = ConnectionTable::new(3200, 800);
        let multiplexed: Vec<_> =
            (0..100).map(|_| table.enter(Arc::default())).inspect(|it| table.hear(it, true)).collect();
        assert_eq!(staying(&multiplexed), 100);
        assert!(staying(&clients(&table, 1000)) <= 800);
    }
}
