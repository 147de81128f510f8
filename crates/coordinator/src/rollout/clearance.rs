//! How much of each member's log may be reported as served.
//!
//! A member judges its own rows against its copy of the register of erasures. So it would tell a sender that a row counts,
//! and later withhold it, if an earlier erasure had yet to reach it. A member's floor is therefore **cleared** only once the
//! member has stored every erasure that the bank had acknowledged when that floor was first seen, and a declaration
//! gives it no higher floor than that. Gateways serve the rows meanwhile, and no member waits for another.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use charter::{CursorSet, Digest, Role};
use cluster::{
    net::{self, Channel},
    quota::{EXCHANGED_BYTES, TokenBucket},
    wire::{self, ExchangeRequest, embedder_client::EmbedderClient},
};
use commit::overlay::Head;
use futures::{FutureExt, StreamExt, future, stream::FuturesUnordered};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    hub::Hub,
    leader::Leader,
    overlay::erasures::{Exchanger, Given},
    timers,
};

/// Each member's floor, by the member's name.
type Floors = BTreeMap<String, CursorSet>;

#[derive(Default)]
pub struct Clearance {
    floors: watch::Sender<Floors>,
    /// The digest of the coordinator's register when it last had all the bank's erasures.
    register: parking_lot::Mutex<Option<Digest>>,
}

/// A floor that is cleared once its member has stored so many of the coordinator's erasures.
struct Pending {
    floor: CursorSet,
    erasures: usize,
}

impl Clearance {
    pub fn changes(&self) -> watch::Receiver<Floors> {
        self.floors.subscribe()
    }

    /// A register that has every erasure for which a floor has been cleared so far, by this leader or an earlier one.
    pub fn register(&self) -> Option<Digest> {
        *self.register.lock()
    }

    /// The head with each floor held to what is cleared or was `declared` before. The bank's needs no clearing.
    pub fn limit(&self, mut head: Head, declared: &Head, bank: &str) -> Head {
        let cleared = self.floors.borrow();
        for (member, floor) in head.summary.floors.iter_mut().filter(|(member, _)| *member != bank) {
            let cleared = cleared.get(member).unwrap_or(CursorSet::empty());
            let allowed = declared.summary.floor(member).iter().chain(cleared.iter());
            if !CursorSet::from_iter(allowed.clone()).covers_all(floor) {
                // The gateways need not have reached what lies outside this head.
                *floor = allowed.filter(|it| floor.covers(it)).collect();
            }
        }
        head
    }

    pub async fn keep_clearing(&self, leader: &Leader) -> Infallible {
        let (hub, mut pending) = (&*leader.hub, BTreeMap::<String, Pending>::new());
        let mut bank = BanksEmbedders { hub, quickest: None };
        loop {
            let has_arrived =
                |member: &String, it: &mut Pending| hub.overlay.erasures.stored_by(member) >= it.erasures;
            for (member, Pending { floor, .. }) in pending.extract_if(.., has_arrived) {
                self.floors.send_modify(|cleared| _ = cleared.insert(member, floor));
            }
            // The newest entry counts as soon as it is drafted, so the bank is asked while it is stored.
            let Some(mut state) = leader.sequencing.state().map(|it| it.subscribe()) else {
                sleep(timers::DECLARE_EVERY).await;
                continue;
            };
            let mut due = state.borrow_and_update().sequencer.newest().floors.clone();
            due.retain(|member, floor| {
                let is_cleared = self.floors.borrow().get(member).is_some_and(|it| it.covers_all(floor));
                *member != hub.charter().label_holder && !is_cleared && !pending.contains_key(member)
            });
            if due.is_empty() {
                let wait = if pending.is_empty() { timers::LEDGER_REREAD } else { timers::DECLARE_EVERY };
                if let Ok(Err(_)) = timeout(wait, state.changed()).await {
                    sleep(timers::DECLARE_EVERY).await;
                }
                continue;
            }
            let erasures = bank.fetch_erasures().await;
            *self.register.lock() = Some(hub.overlay.erasures.digest());
            pending.extend(due.into_iter().map(|(member, floor)| (member, Pending { floor, erasures })));
        }
    }
}

/// Asks the bank's embedders for erasures. Any will do, but only the log's writer knows them all without reading the
/// log, so the quickest is kept.
struct BanksEmbedders<'a> {
    hub: &'a Hub,
    quickest: Option<Embedder>,
}

struct Embedder {
    address: String,
    client: EmbedderClient<Channel>,
}

impl BanksEmbedders<'_> {
    /// Returns once the coordinator has every erasure that was acknowledged before this call, with how many it then has.
    async fn fetch_erasures(&mut self) -> usize {
        let mut patience = timers::ASK_TIMEOUT;
        loop {
            let quickest = self.quickest.take();
            match timeout(patience.wait(), self.ask_any(quickest, patience.wait())).await {
                Ok(None) => sleep(timers::ASK_RETRY).await,
                Ok(answered) => {
                    self.quickest = answered;
                    return self.hub.overlay.erasures.count();
                }
                Err(_) => patience = patience.doubled(),
            }
        }
    }

    /// Asks the `quickest` embedder, and soon afterwards the others. Returns the first to answer.
    async fn ask_any(&self, quickest: Option<Embedder>, patience: Duration) -> Option<Embedder> {
        let (Hub { directory, node, .. }, known) = (self.hub, quickest.as_ref().map(|it| it.address.clone()));
        let connect = |address: String| {
            let channel = net::channel(&node.identity, &address, node.bank(Role::Embedder)).ok()?;
            let client = EmbedderClient::new(channel).max_decoding_message_size(wire::MAX_MESSAGE_BYTES);
            Some(Embedder { address, client })
        };
        let others = async {
            if known.is_some() {
                sleep(timers::CLEARANCE_HEAD_START).await;
            }
            let mut addresses =
                directory.addresses(Role::Embedder).await.ok()?.swap_remove(node.charter.bank().index());
            addresses.retain(|it| Some(it) != known.as_ref());
            first_answer(addresses.into_iter().filter_map(connect).map(|it| self.ask(it, patience))).await
        };
        let quickest = async { self.ask(quickest?, patience).await };
        first_answer([quickest.left_future(), others.right_future()]).await
    }

    async fn ask(&self, embedder: Embedder, patience: Duration) -> Option<Embedder> {
        let (client, erasures) = (&embedder.client, &self.hub.overlay.erasures);
        let request = ExchangeRequest { reads_log_first: true, ..ExchangeRequest::default() };
        let reply = client.clone().exchange(request).await.ok()?.into_inner();
        if reply.register != wire::bytes(erasures.digest()) {
            let member = self.hub.charter().bank();
            let (account, quota) =
                (self.hub.node.identity.accounts().of(member), TokenBucket::new(EXCHANGED_BYTES).into());
            let exchanger = Exchanger { erasures, member, account, quota };
            exchanger.exchange(client, &Given::default(), patience).await.ok()?;
        }
        Some(embedder)
    }
}

async fn first_answer<T>(calls: impl IntoIterator<Item = impl Future<Output = Option<T>>>) -> Option<T> {
    FuturesUnordered::from_iter(calls).filter_map(future::ready).next().await
}

#[test]
fn a_member_that_lacks_an_erasure_keeps_its_declared_floor_and_holds_nobody_else_back() {
    let floors = |positions: [u64; 4]| {
        let names = ["bank", "cleared", "partly", "dead"].map(String::from);
        Floors::from_iter(names.into_iter().zip(positions.map(CursorSet::converted)))
    };
    let head = |positions| Head {
        summary: commit::overlay::Summary { floors: floors(positions), ..<_>::default() },
        ..Head::default()
    };
    let clearance = Clearance { floors: watch::Sender::new(floors([1, 9, 4, 1])), ..Clearance::default() };
    assert_eq!(clearance.limit(head([5; 4]), &head([2; 4]), "bank"), head([5, 5, 4, 2]));
    let new_leaders = Clearance::default();
    assert_eq!(new_leaders.limit(head([5; 4]), &head([2, 5, 2, 2]), "bank"), head([5, 5, 2, 2]));
}
