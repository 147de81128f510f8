//! The coordinator's copy of the register of erasures, and its exchange with one embedder.
//!
//! The copy is only in memory. A new leader gets it from the bank's embedders, or from any one member if the bank has
//! lost it, and hands every member what that lacks.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bundle::exchange::{self, Exchange};
use charter::{Charter, CustomerKey, Digest, Erasure, Life, MemberId, MemberSet, PublicKey, Register};
use cluster::{
    blocking,
    net::Channel,
    quota::{Account, Resource, TokenBucket},
    wire::{self, ExchangeReply, embedder_client::EmbedderClient},
};
use tokio::{
    sync::{Mutex, watch},
    time::{sleep, timeout},
};

use super::trouble::Trouble;
use crate::timers;

/// What a call counts as in a member's quota, besides its own bytes.
const CALL_BYTES: usize = 16 << 10;

pub struct Erasures {
    charter: Arc<Charter>,
    held: watch::Sender<Held>,
    /// What the latest complete exchange with each member found.
    members: watch::Sender<BTreeMap<MemberId, Level>>,
    pub taken_back: parking_lot::Mutex<TakenBack>,
}

/// Progress in collecting the erasures that were signed with a key which the bank has replaced.
#[derive(Default)]
pub struct TakenBack {
    /// The members that have handed over all such erasures.
    pub shown_by: MemberSet,
    /// By digest, the erasures that only one member has shown.
    pub in_doubt: BTreeMap<Digest, Doubt>,
}

pub struct Doubt {
    pub shown_by: MemberId,
    /// The bank has said whom it erased.
    pub is_answered: bool,
}

struct Held {
    register: Register,
    /// The register's records, in the order in which this coordinator received them.
    arrivals: Vec<Arc<Erasure>>,
}

#[derive(Clone, Copy)]
struct Level {
    /// How many of the [`Held::arrivals`] the member has, counted from the first.
    arrivals: usize,
    under_old_keys: u64,
}

impl Erasures {
    pub fn new(charter: Arc<Charter>) -> Self {
        let held = Held { register: Register::new(bank_key(&charter).clone()), arrivals: Vec::new() };
        Self {
            charter,
            held: watch::Sender::new(held),
            members: watch::Sender::default(),
            taken_back: <_>::default(),
        }
    }

    pub fn digest(&self) -> Digest {
        self.held.borrow().register.digest()
    }

    /// How many erasures the register holds.
    pub fn count(&self) -> usize {
        self.held.borrow().arrivals.len()
    }

    pub async fn until_more_than(&self, count: usize) {
        self.held.subscribe().wait_for(|held| held.arrivals.len() > count).await.ok();
    }

    /// Waits briefly for the members that had the first `earlier` erasures to store the later ones. A member that was
    /// already behind is not waited for, so a dead one causes only one delay.
    pub async fn until_spread(&self, earlier: usize) {
        let (due, mut members) = (earlier..self.count(), self.members.subscribe());
        let spread = members.wait_for(|members| members.values().all(|it| !due.contains(&it.arrivals)));
        timeout(timers::ERASURES_AWAITED_FOR, spread).await.ok();
    }

    /// Whether this member has yet to store an erasure that the coordinator has.
    pub fn are_lacked_by(&self, member: &str) -> bool {
        self.stored_by(member) < self.count()
    }

    /// How many of the records, in the order in which they came, this member is known to have stored.
    pub fn stored_by(&self, member: &str) -> usize {
        let level = self.charter.member(member).and_then(|it| self.members.borrow().get(&it).copied());
        level.map_or(0, |it| it.arrivals)
    }

    /// The life that a customer had when the bank's log had come as far as this position.
    pub fn life_at(&self, customer: &CustomerKey, position: u64) -> Life {
        let (held, bank) = (self.held.borrow(), &self.charter.label_holder);
        Life::after(held.register.of(customer).iter().filter(|it| it.bounds_at(bank).ends < position))
    }

    /// By their stable keys, the key and the present life of the customers who have been erased. This blocks.
    pub fn lives(&self) -> BTreeMap<u64, (CustomerKey, Life)> {
        let held = self.held.borrow();
        let all = held.register.customers().map(|it| (it.fingerprint(&<_>::default()).stable(), *it));
        all.map(|(stable, it)| (stable, (it, held.register.life(&it)))).collect()
    }

    /// By member, how many erasures it has under a former key of the bank's that the bank has not signed again.
    pub fn lost(&self) -> BTreeMap<String, u64> {
        let (count, members) = (self.count(), self.members.borrow());
        let has_signed_again = members.get(&self.charter.bank()).is_some_and(|it| it.under_old_keys == 0);
        let lost = members
            .iter()
            .filter(|(_, it)| has_signed_again && it.arrivals == count && it.under_old_keys > 0);
        lost.map(|(&member, it)| (self.charter.name(member).to_owned(), it.under_old_keys)).collect()
    }

    /// No exchange follows if a restore brings a member only such erasures.
    pub fn note_under_old_keys(&self, member: MemberId, count: u64) {
        self.members.send_if_modified(|members| {
            members
                .get_mut(&member)
                .is_some_and(|it| std::mem::replace(&mut it.under_old_keys, count) != count)
        });
    }

    /// Checks the erasures that an embedder has handed back, and adds them to the register. This blocks.
    fn take_in(&self, reply: &ExchangeReply) -> Result<(), exchange::BadExchange> {
        exchange::handed_back(reply, bank_key(&self.charter))?.into_iter().for_each(|it| self.insert(it));
        Ok(())
    }

    pub fn has(&self, erasure: &Erasure) -> bool {
        self.held.borrow().register.has(erasure)
    }

    /// Adds an erasure to the register. It must be signed with the bank's present key.
    pub fn insert(&self, erasure: Erasure) {
        let erasure = Arc::new(erasure);
        self.held.send_if_modified(|held| {
            let is_new = held.register.insert(erasure.clone());
            held.arrivals.extend(is_new.then_some(erasure));
            is_new
        });
    }
}

fn bank_key(charter: &Charter) -> &PublicKey {
    &charter.members[charter.bank().index()].public_key
}

/// Exchanges erasures with one member. Whatever the member sends, only its own updates wait for it.
pub struct Exchanger<'a> {
    pub erasures: &'a Arc<Erasures>,
    pub member: MemberId,
    pub account: &'a Account,
    pub quota: parking_lot::Mutex<TokenBucket>,
}

/// How many of the [`Held::arrivals`] one embedder is known to have. The lock is held during a pass.
#[derive(Default)]
pub struct Given(Mutex<Option<usize>>);

impl Exchanger<'_> {
    /// Returns once the embedder has every erasure that the coordinator has now.
    pub async fn give(
        &self,
        client: &EmbedderClient<Channel>,
        given: &Given,
        patience: Duration,
    ) -> Result<(), Trouble> {
        let count = self.erasures.count();
        if *given.0.lock().await >= Some(count) {
            return Ok(());
        }
        self.exchange(client, given, patience).await
    }

    /// Brings the embedder's register and the coordinator's level, in both directions. Each call may take `patience`.
    pub async fn exchange(
        &self,
        client: &EmbedderClient<Channel>,
        given: &Given,
        patience: Duration,
    ) -> Result<(), Trouble> {
        let (held, mut given) = (&self.erasures.held, given.0.lock().await);
        let mut level = Level { arrivals: self.erasures.count(), under_old_keys: 0 };
        let news = given.unwrap_or(level.arrivals)..level.arrivals;
        let mut pass = Exchange::new(held.borrow().arrivals[news].to_vec());
        loop {
            let Some(request) = pass.request(&held.borrow().register) else { break };
            self.charge(CALL_BYTES + request.held.len() + bytes_in(&request.erasures)).await;
            let reply = timeout(patience, client.clone().exchange(request.clone())).await??.into_inner();
            self.charge(reply.buckets.len() + bytes_in(&reply.erasures)).await;
            let erasures = self.erasures.clone();
            let reply = blocking(move || erasures.take_in(&reply).map(|()| reply)).await?;

            let held = held.borrow();
            pass.on_reply(&held.register, &request, &reply)?;
            level.under_old_keys = reply.under_old_keys;
            if reply.register == wire::bytes(held.register.digest()) {
                level.arrivals = held.arrivals.len();
            }
        }
        *given = Some(level.arrivals);
        self.erasures.members.send_modify(|members| _ = members.insert(self.member, level));
        Ok(())
    }

    /// Counts these bytes against the member's quota. The bank never has to wait, so nor do its erasures.
    async fn charge(&self, bytes: usize) {
        let rest = self.quota.lock().charge(bytes);
        if let Some(rest) = rest.filter(|_| self.member != self.erasures.charter.bank()) {
            self.account.breach(Resource::ChangedRows);
            sleep(rest).await;
        }
    }
}

fn bytes_in(records: &[bytes::Bytes]) -> usize {
    records.iter().map(bytes::Bytes::len).sum()
}
