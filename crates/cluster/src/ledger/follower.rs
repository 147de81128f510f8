//! One watch on the ledger for each node, which wakes whoever waits for a key to change.
//!
//! A wake-up is only a hint. Whoever is woken reads the ledger as usual, so every read stays linearizable, and a watch
//! that is late or lost costs only time.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, future::select_all, stream};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    Ledger, RETRY, end_of,
    etcd::{self, watch_client::WatchClient},
};

/// How often the watch is moved to the server that answers reads, and the others are kept connected.
const SURVEY_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Follower {
    watched: Arc<Watched>,
    _task: AbortOnDropHandle<Infallible>,
}

#[derive(Default)]
struct Watched {
    /// Whom to wake, for each prefix of keys.
    prefixes: watch::Sender<BTreeMap<&'static str, watch::Sender<()>>>,
    is_live: AtomicBool,
}

/// The changes to some keys, from when this was made.
pub struct Changes {
    prefixes: Vec<watch::Receiver<()>>,
    watched: Arc<Watched>,
}

impl Changes {
    /// Returns once a key may have changed since the last return, and after `at_most` in any case.
    pub async fn wait(&mut self, at_most: Duration) {
        let at_most = if self.watched.is_live.load(Relaxed) { at_most } else { at_most.min(RETRY) };
        timeout(at_most, select_all(self.prefixes.iter_mut().map(|it| Box::pin(it.changed())))).await.ok();
        self.prefixes.iter_mut().for_each(watch::Receiver::mark_unchanged);
    }

    /// [Waits](Self::wait) for a change after a read that succeeded. A failed one may have missed a change, so it waits
    /// briefly.
    pub async fn wait_or_retry(&mut self, has_succeeded: bool, at_most: Duration) {
        if has_succeeded { self.wait(at_most).await } else { sleep(RETRY).await }
    }
}

impl Follower {
    /// `ledger` must not own this follower, or neither would ever be dropped.
    pub fn start(ledger: Ledger) -> Self {
        let watched = Arc::<Watched>::default();
        Self { _task: AbortOnDropHandle::new(tokio::spawn(watched.clone().keep(ledger))), watched }
    }

    pub fn changes(&self, prefixes: &[&'static str]) -> Changes {
        let mut receivers = Vec::new();
        self.watched.prefixes.send_if_modified(|known| {
            let before = known.len();
            receivers.extend(prefixes.iter().map(|prefix| known.entry(prefix).or_default().subscribe()));
            known.len() > before
        });
        Changes { prefixes: receivers, watched: self.watched.clone() }
    }
}

impl Watched {
    async fn keep(self: Arc<Self>, ledger: Ledger) -> Infallible {
        let mut prefixes = self.prefixes.subscribe();
        loop {
            let (wanted, server) = (prefixes.borrow_and_update().clone(), ledger.servers.current());
            // A spare server carries the ledger's continuity on only if it was connected before the other failed.
            let until_passed_over = async {
                while ledger.servers.current().url == server.url {
                    tokio::join!(sleep(SURVEY_EVERY), ledger.survey());
                }
            };
            tokio::select! {
                _ = self.watch(&ledger, WatchClient::new(server.channel.clone()), &wanted) => {
                    if self.is_live.swap(false, Relaxed) {
                        wanted.values().for_each(|it| it.send_replace(()));
                    }
                    sleep(RETRY).await;
                }
                _ = prefixes.changed() => {}
                () = until_passed_over, if ledger.servers.all().len() > 1 => {}
            }
        }
    }

    /// Returns when the watch has failed.
    async fn watch(
        &self,
        ledger: &Ledger,
        client: WatchClient<crate::net::Channel>,
        wanted: &BTreeMap<&'static str, watch::Sender<()>>,
    ) -> Option<()> {
        let keys = Vec::from_iter(wanted.keys().map(|prefix| ledger.full_key(prefix)));
        let requests = Vec::from_iter(keys.iter().map(|key| etcd::WatchRequest {
            create_request: Some(etcd::WatchCreateRequest { key: key.clone(), range_end: end_of(key) }),
        }));
        let mut client = client.max_decoding_message_size(super::MAX_REPLY_BYTES);
        let mut replies =
            client.watch(stream::iter(requests).chain(stream::pending())).await.ok()?.into_inner();
        loop {
            let reply = replies.message().await.ok()?.filter(|it| !it.canceled)?;
            self.is_live.store(true, Relaxed);
            for (key, waiting) in keys.iter().zip(wanted.values()) {
                // Anything may have changed before the watch began.
                if reply.created
                    || reply.events.iter().flat_map(|it| &it.kv).any(|it| it.key.starts_with(key))
                {
                    waiting.send_replace(());
                }
            }
        }
    }
}
