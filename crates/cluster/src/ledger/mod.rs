//! The few records that change: a linearizable key-value store, written by compare-and-swap.
//!
//! There is one client, and it speaks etcd's protocol. The embedded ledger serves the same.

mod config;
mod continuity;
mod embedded;
mod endpoint;
mod follower;
mod hedging;
mod life;
mod records;
mod status;

pub mod etcd {
    tonic::include_proto!("etcdserverpb");
}

use std::{
    fmt,
    path::PathBuf,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use commit::Moment;
pub use config::{LedgerConfig, TlsFiles};
use continuity::Continuity;
pub use embedded::serve_embedded;
use endpoint::EtcdEndpoint;
use etcd::{kv_client::KvClient, request_op::Request as Change};
pub use follower::Changes;
use follower::Follower;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use hedging::{HEDGE_AFTER, Hedging};
use life::Life;
use parking_lot::Mutex;
pub use records::Records;
use serde::{Deserialize, Serialize};
pub use status::{EtcdStatus, Trouble};
use tokio::time::{Instant, timeout};
use tonic::{Response, Status};

use crate::{
    clock,
    delays::{Cause, Timer},
    explain,
    failover::{Attempt, FailoverList},
    identity::Identity,
    metrics::ERRORS,
    net::Channel,
    net::NetError,
};

/// How long one server gets to answer one call, unless the caller is [more patient](Ledger::patient).
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long one server gets to answer while the ledger is slow, and for every write to a lone server.
const SLOW_CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// How soon a call that has failed is tried again.
pub const RETRY: Duration = Duration::from_millis(100);
/// A write carries the value that it replaces too, and the two must fit in etcd's 1.5 MiB. Both ledgers refuse the same.
pub const MAX_VALUE_BYTES: usize = 750 << 10;
const MAX_REPLY_BYTES: usize = 64 << 20;

/// When a key was last written. Revisions rise across the whole ledger, and only a restore takes them back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LedgerRevision(pub i64);

impl LedgerRevision {
    /// The revision of a key that does not exist.
    pub const ABSENT: Self = Self(0);
}

impl fmt::Display for LedgerRevision {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub key: String,
    pub value: Bytes,
    pub revision: LedgerRevision,
}

#[derive(Debug, thiserror::Error)]
pub enum LedgerError {
    #[error("the ledger's configuration is wrong: {0}")]
    Config(String),
    #[error("the ledger's configuration is wrong: {0}")]
    Net(#[from] NetError),
    /// After a write, this means that it may have happened, or may yet.
    #[error("the ledger did not answer: {0}")]
    Unanswered(String),
    #[error("the ledger's record {key} would be {bytes} bytes, over the limit of {MAX_VALUE_BYTES}")]
    TooLarge { key: String, bytes: usize },
    #[error("cannot use the ledger's file {file}: {reason}")]
    File { file: PathBuf, reason: String },
}

#[derive(Clone)]
pub struct Ledger {
    servers: Arc<FailoverList<Server>>,
    prefix: Arc<str>,
    patience: Duration,
    /// A call has taken all of [`CALL_TIMEOUT`], and no write has been quick since. One silent server is best left soon,
    /// but a slow leader of etcd slows them all, and calls that are given up then never end.
    is_slow: Arc<AtomicBool>,
    hedging: Arc<Mutex<Hedging>>,
    continuity: Arc<Mutex<Continuity>>,
    /// It starts when it is first needed.
    follower: Arc<OnceLock<Follower>>,
}

struct Server {
    url: String,
    channel: Channel,
    client: KvClient<Channel>,
    /// When the latest connection to it was made.
    connected: Arc<Mutex<Moment>>,
    /// The server's endpoint, if it is an etcd and not the embedded ledger.
    etcd: Option<EtcdEndpoint>,
    quota: status::KnownQuota,
}

impl Ledger {
    /// Checks the configuration, and connects on the first call. Call this inside the runtime.
    pub fn connect(config: &LedgerConfig, identity: &Identity) -> Result<Self, LedgerError> {
        let server = |url: &String| {
            let ((channel, connected), etcd) = config.channel(url, identity)?;
            let client = KvClient::new(channel.clone()).max_decoding_message_size(MAX_REPLY_BYTES);
            Ok(Server { url: url.clone(), channel, client, connected, etcd, quota: Mutex::default() })
        };
        let servers = config.urls.iter().map(server).collect::<Result<_, LedgerError>>()?;
        let servers =
            FailoverList::new(servers).ok_or_else(|| LedgerError::Config("`urls` is empty".to_owned()))?;
        Ok(Self {
            servers: Arc::new(servers),
            prefix: config.key_prefix().into(),
            patience: CALL_TIMEOUT,
            hedging: Arc::default(),
            is_slow: Arc::default(),
            continuity: Arc::default(),
            follower: Arc::default(),
        })
    }

    /// A handle on this ledger for a caller that would rather have a slow answer than try again.
    pub fn patient(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// The URL of the server that the next write will go to.
    pub fn server(&self) -> &str {
        &self.servers.current().url
    }

    /// The ledger was not restored from a backup between this moment and the answers received so far.
    pub fn unbroken_since(&self) -> Moment {
        self.continuity.lock().since
    }

    /// The changes to the keys that begin with any of these. It must be made before the read that it follows on from.
    pub fn changes(&self, prefixes: &[&'static str]) -> Changes {
        let start = || Follower::start(Self { follower: Arc::default(), ..self.clone() });
        self.follower.get_or_init(start).changes(prefixes)
    }

    pub async fn get(&self, key: &str) -> Result<Option<Entry>, LedgerError> {
        Ok(self.read(self.full_key(key), Bytes::new()).await?.pop())
    }

    /// Reads all of these keys as of one moment, in one round trip.
    pub async fn get_together<const N: usize>(
        &self,
        keys: [&str; N],
    ) -> Result<[Option<Entry>; N], LedgerError> {
        let read = |key| etcd::RequestOp {
            request: Some(Change::Range(etcd::RangeRequest {
                key: self.full_key(key),
                range_end: Bytes::new(),
            })),
        };
        let request = etcd::TxnRequest { compare: Vec::new(), success: keys.map(read).into() };
        let call = |mut client: KvClient<Channel>| {
            let request = request.clone();
            async move { client.txn(request).await }
        };
        let answers = self.ask(usize::MAX, call).await?.responses.into_iter().filter_map(|it| it.range);
        let found = Vec::from_iter(answers.map(|mut it| it.kvs.pop().map(|found| self.entry(found))));
        found.try_into().map_err(|_| LedgerError::Unanswered("its reply lacks some of the keys".into()))
    }

    /// Every entry whose key starts with `prefix`, in order of key, as of one moment.
    pub async fn list(&self, prefix: &str) -> Result<Vec<Entry>, LedgerError> {
        let first = self.full_key(prefix);
        self.read(first.clone(), end_of(&first)).await
    }

    /// Writes `key` if every key in `unchanged` is still at the given revision; if not, returns `None`.
    pub async fn put(
        &self,
        key: &str,
        value: Bytes,
        unchanged: &[(&str, LedgerRevision)],
    ) -> Result<Option<LedgerRevision>, LedgerError> {
        self.put_while(key, value, unchanged, None).await
    }

    /// Like [`Self::put`], but `exact` must also keep its very bytes, since a restored ledger reuses revisions.
    pub async fn put_while(
        &self,
        key: &str,
        value: Bytes,
        unchanged: &[(&str, LedgerRevision)],
        exact: Option<&Entry>,
    ) -> Result<Option<LedgerRevision>, LedgerError> {
        if value.len() > MAX_VALUE_BYTES {
            return Err(LedgerError::TooLarge { key: key.to_owned(), bytes: value.len() });
        }
        self.write(Change::Put(etcd::PutRequest { key: self.full_key(key), value }), unchanged, exact).await
    }

    /// Returns whether the conditions held, even if `key` was already absent.
    pub async fn delete(&self, key: &str, unchanged: &[(&str, LedgerRevision)]) -> Result<bool, LedgerError> {
        let change = Change::DeleteRange(etcd::DeleteRangeRequest { key: self.full_key(key) });
        Ok(self.write(change, unchanged, None).await?.is_some())
    }

    /// Deletes an entry if it still has this revision and these bytes, and returns whether it did.
    pub async fn delete_exactly(&self, entry: &Entry) -> Result<bool, LedgerError> {
        let change = Change::DeleteRange(etcd::DeleteRangeRequest { key: self.full_key(&entry.key) });
        Ok(self.write(change, &[], Some(entry)).await?.is_some())
    }

    /// Each server's URL, and whether it answers a read. One that has lost its quorum does not.
    pub async fn survey(&self) -> Vec<(String, bool)> {
        let ask = async |Server { url, client, .. }: &Server| {
            let request = etcd::RangeRequest { key: self.full_key(""), range_end: Bytes::new() };
            let reply = timeout(CALL_TIMEOUT, client.clone().range(request)).await;
            (url.clone(), matches!(reply, Ok(Ok(_))))
        };
        futures::future::join_all(self.servers.all().iter().map(ask)).await
    }

    async fn read(&self, key: Bytes, range_end: Bytes) -> Result<Vec<Entry>, LedgerError> {
        let request = etcd::RangeRequest { key, range_end };
        let call = |mut client: KvClient<Channel>| {
            let request = request.clone();
            async move { client.range(request).await }
        };
        let found = self.ask(usize::MAX, call).await?.kvs;
        Ok(found.into_iter().map(|found| self.entry(found)).collect())
    }

    fn entry(&self, found: etcd::KeyValue) -> Entry {
        Entry {
            key: String::from_utf8_lossy(found.key.get(self.prefix.len()..).unwrap_or_default()).into_owned(),
            value: found.value,
            revision: LedgerRevision(found.mod_revision),
        }
    }

    /// Tried once. A second try could fail its conditions because the first had succeeded.
    async fn write(
        &self,
        change: Change,
        unchanged: &[(&str, LedgerRevision)],
        exact: Option<&Entry>,
    ) -> Result<Option<LedgerRevision>, LedgerError> {
        let at = |(key, revision): (&str, LedgerRevision)| etcd::Compare {
            target: etcd::compare::Target::Mod.into(),
            key: self.full_key(key),
            mod_revision: Some(revision.0),
            value: None,
        };
        // No value equals that of an absent key.
        let holding =
            exact.filter(|entry| entry.revision != LedgerRevision::ABSENT).map(|entry| etcd::Compare {
                target: etcd::compare::Target::Value.into(),
                key: self.full_key(&entry.key),
                mod_revision: None,
                value: Some(entry.value.clone()),
            });
        let revisions = unchanged.iter().copied().chain(exact.map(|entry| (&entry.key[..], entry.revision)));
        let request = etcd::TxnRequest {
            compare: revisions.map(at).chain(holding).collect(),
            success: vec![etcd::RequestOp { request: Some(change) }],
        };
        let call = |mut client: KvClient<Channel>| {
            let request = request.clone();
            async move { client.txn(request).await }
        };
        // Only a read can go from server to server, so one finds a server that works for the first write.
        if self.servers.all().len() > 1 && !self.continuity.lock().has_begun() {
            self.get("").await.ok();
        }
        // With no other server to turn to, giving up on a slow write would only leave it in doubt.
        let patience = if self.servers.all().len() == 1 { SLOW_CALL_TIMEOUT } else { Duration::ZERO };
        let _timer = Timer::start(Cause::Ledger);
        let began = Instant::now();
        let reply = self.clone().patient(patience.max(self.patience)).ask(1, call).await?;
        if began.elapsed() < CALL_TIMEOUT / 2 {
            self.is_slow.store(false, Relaxed);
        }
        Ok(reply.succeeded.then_some(LedgerRevision(reply.header.unwrap_or_default().revision)))
    }

    /// Tries up to `most` servers, each once, and takes the first answer. Later calls begin at the one that gave it.
    async fn ask<T, F>(&self, most: usize, call: impl Fn(KvClient<Channel>) -> F) -> Result<T, LedgerError>
    where
        T: Send + 'static,
        F: Future<Output = Result<Response<T>, Status>> + Send + 'static,
    {
        let (mut attempts, mut calls) = (self.servers.attempts().take(most), FuturesUnordered::new());
        let (asked, mut failures) = (clock::now(), Vec::new());
        let began = Instant::now();
        let patience =
            if self.is_slow.load(Relaxed) { self.patience.max(SLOW_CALL_TIMEOUT) } else { self.patience };
        let is_read = most > 1;
        let mut wait = if is_read { self.hedging.lock().begin() } else { HEDGE_AFTER };
        loop {
            if let Some(attempt) = attempts.next() {
                let (reply, sent) = (call(attempt.server.client.clone()), Instant::now());
                calls.push(hear(attempt, patience, reply).map(move |heard| (heard, sent.elapsed())));
            }
            match timeout(wait, calls.next()).await {
                Ok(Some((Ok((server, reply)), latency))) => {
                    if is_read {
                        self.hedging.lock().on_answer(latency);
                    }
                    self.continuity.lock().extend(*server.connected.lock(), asked, Life::of(&reply));
                    return Ok(reply.into_inner());
                }
                Ok(Some((Err(failure), _))) => failures.push(failure),
                Err(_overdue) => {}
                Ok(None) => break,
            }
            wait = self.hedging.lock().overdue_after();
        }
        self.is_slow.fetch_or(began.elapsed() >= CALL_TIMEOUT, Relaxed);
        ERRORS.ledger.inc();
        Err(LedgerError::Unanswered(failures.join("; ")))
    }

    fn full_key(&self, key: &str) -> Bytes {
        format!("{}{key}", self.prefix).into()
    }
}

/// The first key past all that begin with this. UTF-8 never uses that byte, so it sorts after whatever follows.
fn end_of(prefix: &[u8]) -> Bytes {
    [prefix, &[0xff]].concat().into()
}

/// The call is a task of its own. Dropped while connecting, it would leave a dead connection for the next.
async fn hear<T: Send + 'static>(
    attempt: Attempt<'_, Server>,
    patience: Duration,
    reply: impl Future<Output = Result<Response<T>, Status>> + Send + 'static,
) -> Result<(&Server, Response<T>), String> {
    let (server, url) = (attempt.server, &attempt.server.url);
    match tokio::spawn(timeout(patience, reply)).await.map_err(|error| format!("{url}: {error}"))? {
        Ok(Ok(reply)) => {
            attempt.answered();
            Ok((server, reply))
        }
        Ok(Err(status)) => Err(format!("{url}: {}", explain(&status))),
        Err(_) => Err(format!("{url}: silent for {patience:?}")),
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::time::sleep;
    use tonic::transport::Endpoint;

    use super::*;
    use crate::net::client::in_the_clear;

    fn ledger() -> Ledger {
        let server = |url: &'static str| Server {
            url: url.into(),
            channel: in_the_clear(Endpoint::from_static(url)).0,
            client: KvClient::new(in_the_clear(Endpoint::from_static(url)).0),
            connected: Arc::default(),
            etcd: None,
            quota: Mutex::default(),
        };
        let servers = FailoverList::new(["http://a", "http://b", "http://c"].map(server).into()).unwrap();
        Ledger {
            servers: Arc::new(servers),
            prefix: "/".into(),
            hedging: Arc::default(),
            patience: CALL_TIMEOUT,
            is_slow: Arc::default(),
            continuity: Arc::default(),
            follower: Arc::default(),
        }
    }

    /// How long the answer took, if the servers that are asked take these times.
    async fn wait_ms(ledger: &Ledger, latencies_ms: &[u64]) -> u128 {
        let (latencies_ms, began) = (RefCell::new(latencies_ms.iter()), Instant::now());
        let call = |_| {
            let reply = sleep(Duration::from_millis(*latencies_ms.borrow_mut().next().unwrap()));
            async {
                reply.await;
                Ok(Response::new(()))
            }
        };
        ledger.ask(usize::MAX, call).await.unwrap();
        began.elapsed().as_millis()
    }

    fn current(ledger: &Ledger) -> String {
        let attempt = ledger.servers.attempts().next().unwrap();
        let url = attempt.server.url.clone();
        attempt.answered();
        url
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_server_delays_one_read_a_little_and_is_then_passed_over() {
        let ledger = ledger();
        assert_eq!(wait_ms(&ledger, &[200, 2]).await, 22);
        assert_eq!(current(&ledger), "http://b");
    }

    #[tokio::test(start_paused = true)]
    async fn the_server_that_answers_is_next_and_not_a_silent_one_before_it() {
        let ledger = ledger();
        assert_eq!(wait_ms(&ledger, &[100, 60_000, 2]).await, 42);
        assert_eq!(current(&ledger), "http://c");
    }

    #[tokio::test(start_paused = true)]
    async fn asking_the_others_costs_nothing_when_all_are_slow() {
        let ledger = ledger();
        assert_eq!(wait_ms(&ledger, &[200, 200, 200]).await, 200);
        assert_eq!(current(&ledger), "http://a");
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_that_stays_slow_after_the_others_have_recovered_is_passed_over() {
        let ledger = ledger();
        wait_ms(&ledger, &[200, 200, 200]).await;
        for _ in 0..8 {
            wait_ms(&ledger, if current(&ledger) == "http://a" { &[200, 2] } else { &[2] }).await;
        }
        assert_ne!(current(&ledger), "http://a");
    }

    #[tokio::test(start_paused = true)]
    async fn a_frozen_server_of_a_distant_ledger_delays_a_read_by_two_round_trips() {
        let ledger = ledger();
        wait_ms(&ledger, &[30, 30]).await;
        assert_eq!(wait_ms(&ledger, &[60_000, 30]).await, 90);
    }

    /// The servers share one queue, as etcd's do at their leader. It takes 250 calls a second, and is asked 160.
    #[tokio::test(start_paused = true)]
    async fn a_ledger_that_has_stalled_is_not_kept_overloaded_by_reads_that_go_to_every_server() {
        let (ledger, began) = (ledger(), Instant::now());
        let free_at = std::cell::Cell::new(began + Duration::from_millis(900));
        let call = |_| {
            free_at.set(free_at.get().max(Instant::now()) + Duration::from_millis(4));
            tokio::time::sleep_until(free_at.get()).map(|()| Ok(Response::new(())))
        };
        let read = async |reader: u64| {
            sleep(Duration::from_millis(6 * reader)).await;
            let mut wait = Duration::ZERO;
            while began.elapsed() < Duration::from_secs(10) {
                let asked = Instant::now();
                ledger.ask(usize::MAX, &call).await.ok();
                wait = asked.elapsed();
                sleep(Duration::from_millis(245)).await;
            }
            wait
        };
        let longest = futures::future::join_all((0..40).map(read)).await.into_iter().max().unwrap();
        assert!(longest < HEDGE_AFTER, "reads still wait {longest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_is_outrun_is_not_dropped() {
        let (finished, mut endings) = tokio::sync::mpsc::unbounded_channel();
        let call = move |_| {
            let finished = finished.clone();
            async move {
                sleep(HEDGE_AFTER * 5).await;
                Ok(Response::new(finished.send(())))
            }
        };
        ledger().ask(usize::MAX, call).await.unwrap().unwrap();
        for _ in 0..3 {
            endings.recv().await.unwrap();
        }
    }
}
