//! What each member has spent at this node.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::Arc,
    time::Duration,
};

use charter::{Charter, MemberId, Role};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{
    ADDRESS_CHANGES, DIALS, NAME_LOOKUPS, OVERRUN_MS, Quota, Resource, TRAINER_REPLY_BYTES, TokenBucket,
    breaches::{Breach, Breaches, Counters, Exceeded, Spender},
};
use crate::identity::Peer;

/// One account for each member of the charter.
pub struct Accounts {
    by_member: Vec<Arc<Account>>,
    /// The peers that do not share their member's account: at an embedder, the bank's coordinators and the member's
    /// other embedders, and at an employer, its member's workers.
    apart: Vec<(Peer, Arc<Account>)>,
    /// A gateway counts for its clients itself, and only their breaches are kept here.
    tokens: Mutex<Vec<Arc<Breaches>>>,
    pub(crate) counters: Counters,
}

impl Accounts {
    /// For a node of this member and role.
    pub(crate) fn new(charter: &Charter, Peer { member: own, role }: Peer) -> Self {
        let counters = Counters::default();
        let open = |member| {
            let quota = Quota::at(role, member == charter.bank(), member == own);
            Arc::new(Account::new(charter.name(member), quota, &counters))
        };
        let apart = match role {
            Role::Embedder => {
                vec![(charter.bank(), Role::Coordinator, Quota::ASKING), (own, Role::Embedder, Quota::OWN)]
            }
            Role::Trainer | Role::Coordinator => vec![(own, Role::Worker, Quota::OFFERING)],
            _ => Vec::new(),
        };
        let apart = apart.into_iter().map(|(member, role, quota)| {
            (Peer { member, role }, Arc::new(Account::new(charter.name(member), quota, &counters)))
        });
        let by_member = charter.everyone().iter().map(open).collect();
        Self { by_member, apart: apart.collect(), tokens: Mutex::default(), counters }
    }

    /// The one that pays for this peer's calls.
    pub(crate) fn of_caller(&self, peer: Peer) -> &Arc<Account> {
        self.apart
            .iter()
            .find(|(apart, _)| *apart == peer)
            .map_or(self.of(peer.member), |(_, account)| account)
    }

    pub fn of(&self, member: MemberId) -> &Arc<Account> {
        &self.by_member[member.index()]
    }

    /// Begins the record of a token's breaches.
    pub fn of_token(&self, name: &str) -> Arc<Breaches> {
        let breaches = Arc::new(Breaches::new(Spender::Token(name.into()), &self.counters));
        self.tokens.lock().push(breaches.clone());
        breaches
    }

    /// The limits that any member or token has exceeded within [`Breach::REMEMBERED`].
    pub fn breaches(&self) -> Vec<Breach> {
        let accounts = self.by_member.iter().chain(self.apart.iter().map(|(_, account)| account));
        let members = accounts.flat_map(|account| account.breaches.recent());
        members.chain(self.tokens.lock().iter().flat_map(|token| token.recent())).collect()
    }
}

pub struct Account {
    pub(crate) quota: Quota,
    connections: Arc<Semaphore>,
    calls_in_flight: Arc<Semaphore>,
    name_lookups: Arc<Semaphore>,
    handshakes: Mutex<TokenBucket>,
    calls: Mutex<TokenBucket>,
    bytes: Mutex<TokenBucket>,
    reply_bytes: Mutex<TokenBucket>,
    trainer_reply_bytes: Mutex<TokenBucket>,
    dials: Mutex<TokenBucket>,
    address_changes: Mutex<TokenBucket>,
    overrun_ms: Mutex<TokenBucket>,
    breaches: Breaches,
}

/// Who opened a connection.
#[derive(Clone, Copy)]
pub(crate) enum Opener {
    Member,
    ThisNode,
    ThisNodeToATrainer,
}

impl Account {
    fn new(member: &str, quota: Quota, counters: &Counters) -> Self {
        let bucket = |rate| Mutex::new(TokenBucket::new(rate));
        Self {
            quota,
            connections: Arc::new(Semaphore::new(quota.connections)),
            calls_in_flight: Arc::new(Semaphore::new(quota.calls_in_flight)),
            name_lookups: Arc::new(Semaphore::new(NAME_LOOKUPS)),
            handshakes: bucket(quota.handshakes),
            calls: bucket(quota.calls),
            bytes: bucket(quota.bytes),
            reply_bytes: bucket(quota.reply_bytes),
            trainer_reply_bytes: bucket(TRAINER_REPLY_BYTES),
            dials: bucket(DIALS),
            address_changes: bucket(ADDRESS_CHANGES),
            overrun_ms: bucket(OVERRUN_MS),
            breaches: Breaches::new(Spender::Member(member.into()), counters),
        }
    }

    pub(crate) fn admit_handshake(&self) -> Result<(), Exceeded> {
        self.require(self.handshakes.lock().take(), Resource::Handshakes)
    }

    /// The connection counts against the member until the permit is dropped.
    pub(crate) fn admit_connection(&self) -> Result<OwnedSemaphorePermit, Exceeded> {
        self.connections.clone().try_acquire_owned().map_err(|_| self.breach(Resource::Connections))
    }

    /// The call counts against the member until the permit is dropped.
    pub(crate) fn admit_call(&self) -> Result<OwnedSemaphorePermit, Exceeded> {
        self.require(self.calls.lock().take(), Resource::CallsPerSecond)?;
        self.calls_in_flight.clone().try_acquire_owned().map_err(|_| self.breach(Resource::CallsInFlight))
    }

    /// A look-up cannot be cancelled, so it counts against the member even after its caller has given up.
    pub(crate) async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(numeric) = address.parse() {
            return Ok(vec![numeric]);
        }
        let (turn, address) = (self.name_lookups.clone().acquire_owned().await, address.to_owned());
        crate::blocking(move || {
            let _turn = turn;
            address.to_socket_addrs().map(Vec::from_iter)
        })
        .await
    }

    pub(crate) fn may_dial(&self) -> bool {
        self.dials.lock().take()
    }

    /// If these bytes were too many, returns how long to wait before reading more.
    pub(crate) fn charge_bytes(&self, opener: Opener, bytes: usize) -> Option<Duration> {
        let (bucket, resource) = match opener {
            Opener::Member => (&self.bytes, Resource::BytesPerSecond),
            Opener::ThisNode => (&self.reply_bytes, Resource::ReplyBytesPerSecond),
            Opener::ThisNodeToATrainer => (&self.trainer_reply_bytes, Resource::ReplyBytesPerSecond),
        };
        bucket.lock().charge(bytes).inspect(|_| drop(self.breach(resource)))
    }

    /// These bytes from a trainer were due, so neither they nor their framing count. The caller must bound their sum.
    pub fn refund_embeddings(&self, bytes: usize) {
        self.trainer_reply_bytes.lock().refund(bytes + bytes / 4);
    }

    /// Checks the quota without spending it, so that retries during an outage of the ledger are not blamed.
    pub fn may_change_addresses(&self) -> Result<(), Exceeded> {
        self.require(self.address_changes.lock().has_token(), Resource::AddressChanges)
    }

    pub fn charge_address_changes(&self, changes: usize) {
        self.address_changes.lock().charge(changes);
    }

    /// A slow member cannot be refused anything, so it is only named.
    pub fn charge_overrun(&self, overrun: Duration) {
        if !overrun.is_zero() && self.overrun_ms.lock().charge(overrun.as_millis() as usize).is_some() {
            self.breach(Resource::Time);
        }
    }

    /// Records a breach unless the member is `within` its quota.
    pub fn require(&self, within: bool, resource: Resource) -> Result<(), Exceeded> {
        if within { Ok(()) } else { Err(self.breach(resource)) }
    }

    /// Names the member in the metrics, in the log, and in what [`Accounts::breaches`] returns.
    pub fn breach(&self, resource: Resource) -> Exceeded {
        self.breaches.record(resource)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn sixty_four_gateways_and_the_backlog_of_a_pause_fit_an_embedders_quota() {
        let account = Account::new("bank", Quota::SERVING, &Counters::default());
        for _second in 0..60 {
            assert!((0..64 * 40).all(|_| account.admit_call().is_ok()));
            advance(Duration::from_secs(1)).await;
        }
        advance(Duration::from_secs(6)).await;
        let backlog: Result<Vec<_>, _> = (0..64 * 16).map(|_| account.admit_call()).collect();
        assert!(backlog.is_ok() && account.breaches.recent().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn embeddings_that_were_due_come_at_any_speed_and_earn_no_room_for_padding() {
        let account = Account::new("telecom", Quota::ENLISTING, &Counters::default());
        let is_slowed = |bytes| account.charge_bytes(Opener::ThisNodeToATrainer, bytes).is_some();
        // A connection's whole window is read before any of it is decoded.
        for _ in 0..1000 {
            assert!(!is_slowed(72 << 20));
            account.refund_embeddings(64 << 20);
        }
        assert!(account.breaches.recent().is_empty() && is_slowed(257 << 20));
    }

    #[tokio::test(start_paused = true)]
    async fn a_breach_is_reported_for_a_while_after_it_last_happened() {
        let account = Account::new("telecom", Quota::ENLISTING, &Counters::default());
        let held: Vec<_> = (0..130).filter_map(|_| account.admit_connection().ok()).collect();
        advance(Duration::from_secs(60)).await;
        let [breach] = &account.breaches.recent()[..] else { panic!("one limit was exceeded") };
        assert_eq!((breach.resource, breach.count, breach.seconds_ago), (Resource::Connections, 2, 60));

        drop(held);
        advance(Breach::REMEMBERED).await;
        assert!(account.admit_connection().is_ok() && account.breaches.recent().is_empty());
    }
}
