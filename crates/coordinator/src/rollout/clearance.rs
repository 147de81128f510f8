//! How much of each member's log may be reported as served.
//!
//! A member judges its own rows against its copy of the register of erasures. So it would tell a sender that a row counts,
//! and later withhold it, if an earlier erasure had yet to reach it. A member's floor is therefore **cleared** only once the
//! member has stored every erasure that the bank had acknowledged when that floor was first seen, and a declaration
//! gives it no higher floor than that. Gateways serve the rows meanwhile, and no member waits for another.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use charter::{CursorSet, Role};
use cluster::{
    net::{self, Channel},
    quota::{EXCHANGED_BYTES, TokenBucket},
    wire::{self, ExchangeRequest, embedder_client::EmbedderClient},
};
use commit::overlay::Head;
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

/// By the member's name.
type Floors = BTreeMap<String, CursorSet>;

#[derive(Default)]
pub struct Clearance(watch::Sender<Floors>);

/// A floor that is cleared once its member has stored so many of the coordinator's erasures.
struct Pending {
    floor: CursorSet,
    erasures: usize,
}

impl Clearance {
    pub fn changes(&self) -> watch::Receiver<Floors> {
        self.0.subscribe()
    }

    /// The head as it may be declared, given the one that was `declared` before. The bank knows its own erasures.
    pub fn limit(&self, mut head: Head, declared: &Head, bank: &str) -> Head {
        let cleared = self.0.borrow();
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
        let mut bank = BanksEmbedders { hub, client: None, tried: 0, followed: 0 };
        loop {
            let has_arrived =
                |member: &String, it: &mut Pending| hub.overlay.erasures.stored_by(member) >= it.erasures;
            for (member, Pending { floor, .. }) in pending.extract_if(.., has_arrived) {
                self.0.send_modify(|cleared| _ = cleared.insert(member, floor));
            }
            // The newest entry counts before it is announced, so the bank is asked while the gateways load it.
            let Some(mut state) = leader.sequencing.state().map(|it| it.subscribe()) else {
                sleep(timers::DECLARE_EVERY).await;
                continue;
            };
            let mut due = state.borrow_and_update().sequencer.head().summary.floors.clone();
            due.retain(|member, floor| {
                let is_cleared = self.0.borrow().get(member).is_some_and(|it| it.covers_all(floor));
                *member != hub.charter().label_holder && !is_cleared && !pending.contains_key(member)
            });
            if due.is_empty() {
                let wait = if pending.is_empty() { timers::LEDGER_REREAD } else { timers::DECLARE_EVERY };
                if let Ok(Err(_)) = timeout(wait, state.changed()).await {
                    sleep(timers::DECLARE_EVERY).await;
                }
                continue;
            }
            bank.follow(state.borrow().banks_turn);
            let erasures = bank.fetch_erasures().await;
            pending.extend(due.into_iter().map(|(member, floor)| (member, Pending { floor, erasures })));
        }
    }
}

struct BanksEmbedders<'a> {
    hub: &'a Hub,
    /// The one that answered last.
    client: Option<EmbedderClient<Channel>>,
    tried: usize,
    followed: usize,
}

impl BanksEmbedders<'_> {
    /// Turns to the one that is asked for changes. It writes the log, so it knows every erasure without asking the store.
    fn follow(&mut self, turn: usize) {
        if std::mem::replace(&mut self.followed, turn) != turn {
            (self.client, self.tried) = (None, turn.saturating_sub(1));
        }
    }

    /// Returns once the coordinator has every erasure that was acknowledged before this call, with how many it then has.
    async fn fetch_erasures(&mut self) -> usize {
        let mut patience = timers::ASK_TIMEOUT;
        loop {
            if self.client.is_none() {
                self.client = self.next_in_turn().await;
            }
            match timeout(patience.wait(), self.ask(patience.wait())).await {
                Ok(Some(())) => return self.hub.overlay.erasures.count(),
                Ok(None) => sleep(timers::ASK_RETRY).await,
                Err(_) => patience = patience.doubled(),
            }
            self.client = None;
        }
    }

    async fn ask(&self, patience: Duration) -> Option<()> {
        let (client, erasures) = (self.client.as_ref()?, &self.hub.overlay.erasures);
        let request = ExchangeRequest { reads_log_first: true, ..ExchangeRequest::default() };
        let reply = client.clone().exchange(request).await.ok()?.into_inner();
        if reply.register == wire::bytes(erasures.digest()) {
            return Some(());
        }
        let member = self.hub.charter().bank();
        let (account, quota) =
            (self.hub.node.identity.accounts().of(member), TokenBucket::new(EXCHANGED_BYTES).into());
        Exchanger { erasures, member, account, quota }
            .exchange(client, &Given::default(), patience)
            .await
            .ok()
    }

    async fn next_in_turn(&mut self) -> Option<EmbedderClient<Channel>> {
        let Hub { directory, node, .. } = self.hub;
        let addresses =
            directory.addresses(Role::Embedder).await.ok()?.swap_remove(node.charter.bank().index());
        self.tried += 1;
        let address = addresses.get(self.tried.checked_rem(addresses.len())?)?;
        let channel = net::channel(&node.identity, address, node.bank(Role::Embedder)).ok()?;
        Some(EmbedderClient::new(channel).max_decoding_message_size(wire::MAX_MESSAGE_BYTES))
    }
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
    let clearance = Clearance(watch::Sender::new(floors([1, 9, 4, 1])));
    assert_eq!(clearance.limit(head([5; 4]), &head([2; 4]), "bank"), head([5, 5, 4, 2]));
    let new_leaders = Clearance::default();
    assert_eq!(new_leaders.limit(head([5; 4]), &head([2, 5, 2, 2]), "bank"), head([5, 5, 2, 2]));
}
