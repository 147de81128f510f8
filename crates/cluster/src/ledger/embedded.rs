//! The embedded ledger: one node that answers as etcd would, from one file.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use charter::Role;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use tokio::{
    net::TcpListener,
    sync::{broadcast, mpsc, oneshot},
    time::{Duration, Instant, sleep},
};
use tokio_util::sync::CancellationToken;
use tonic::{Request, Response, Status, Streaming, service::Routes};

use super::{
    LedgerError,
    etcd::{self, compare::Target, kv_server, request_op::Request as Change, watch_server},
    life::Life,
    records::Records,
};
use crate::{
    blocking,
    identity::{Identity, Peer},
    metrics::ERRORS,
    net,
};

/// The most writes that are synced together.
const MAX_GROUP: usize = 256;
/// The rest after a sync is this part of its time. No caller could make use of one below the shortest.
const REST_PART: u32 = 10;
const SHORTEST_REST: Duration = Duration::from_millis(5);
const LONGEST_REST: Duration = Duration::from_millis(50);
/// A watch that falls this many changes behind is ended, and its client begins another.
const MAX_UNSENT_CHANGES: usize = 4 * MAX_GROUP;
const MAX_WATCHED_RANGES: usize = 64;

/// Serves the ledger in `file`, which is made if absent, to the bank's coordinators, gateways and operator.
/// After each use of the file, `on_use` hears whether that worked.
pub async fn serve_embedded(
    listener: TcpListener,
    identity: &Identity,
    file: &Path,
    data_dir: &Path,
    on_use: impl Fn(bool) + Send + Sync + 'static,
    shutdown: CancellationToken,
) -> Result<(), LedgerError> {
    let ledger = Arc::new(Embedded {
        file: file.to_owned(),
        records: Mutex::default(),
        confirmed: AtomicI64::default(),
        on_use: Box::new(on_use),
    });
    let disk = data_dir.to_owned();
    let life = ledger.with_records(move |records| Life::begin(records, &disk)).await?;
    let (writes, queue) = mpsc::channel(MAX_GROUP);
    let changed = broadcast::Sender::new(MAX_UNSENT_CHANGES);
    let service = Service {
        ledger: ledger.clone(),
        life,
        writes,
        changed: changed.clone(),
        shutdown: shutdown.clone(),
    };
    let bank = identity.charter().bank();
    let admit = move |peer: Peer| {
        peer.member == bank && matches!(peer.role, Role::Coordinator | Role::Gateway | Role::Operator)
    };
    let routes = Routes::new(kv_server::KvServer::new(service.clone()))
        .add_service(watch_server::WatchServer::new(service));
    let drained = CancellationToken::new();
    let serve = async {
        let _drained = drained.clone().drop_guard();
        net::serve(listener, identity, admit, routes, shutdown).await
    };
    tokio::join!(serve, ledger.write_in_groups(queue, &changed, &drained)).0?;
    let disk = data_dir.to_owned();
    if let Err(error) = ledger.with_records(move |records| life.end(records, &disk)).await {
        tracing::warn!("the next start will be taken for a restore: {error}");
    }
    Ok(())
}

type Write = (etcd::TxnRequest, oneshot::Sender<Result<etcd::TxnResponse, Status>>);

#[derive(Clone)]
struct Service {
    ledger: Arc<Embedded>,
    life: Life,
    writes: mpsc::Sender<Write>,
    /// Each key that has been written or deleted.
    changed: broadcast::Sender<Bytes>,
    shutdown: CancellationToken,
}

struct Embedded {
    file: PathBuf,
    /// After a disk error, redb refuses everything until the file is opened again. So an error
    /// closes it, and the ledger comes back by itself when the disk does.
    records: Mutex<Option<Arc<Records>>>,
    /// The highest revision that this process has told a client of writing.
    confirmed: AtomicI64,
    on_use: Box<dyn Fn(bool) + Send + Sync>,
}

impl Embedded {
    /// Clients notice a restore by their broken connections, so an older file is not taken up in mid-life.
    fn open(&self) -> Result<Records, redb::Error> {
        let records = Records::open(&self.file)?;
        if records.newest_revision()? < self.confirmed.load(SeqCst) {
            return Err(
                io::Error::other("an older one has replaced it; restart this node to use that").into()
            );
        }
        Ok(records)
    }

    /// All the writes that come during one sync share the next, so a slow disk delays each by two syncs at most.
    /// A slow disk also rests a little after each, or a caller that writes again at once would always just miss the next.
    async fn write_in_groups(
        self: &Arc<Self>,
        mut queue: mpsc::Receiver<Write>,
        changed: &broadcast::Sender<Bytes>,
        drained: &CancellationToken,
    ) {
        let mut group = Vec::new();
        while drained.run_until_cancelled(queue.recv_many(&mut group, MAX_GROUP)).await > Some(0) {
            let (requests, callers): (Vec<_>, Vec<_>) = group.drain(..).unzip();
            let changed = changed.clone();
            let write = move |records: &Records| {
                let replies = records.write_all(&requests)?;
                let made = requests.into_iter().zip(&replies).filter(|(_, reply)| reply.succeeded);
                for change in made.flat_map(|(request, _)| request.success).filter_map(|it| it.request) {
                    let (Change::Put(etcd::PutRequest { key, .. })
                    | Change::DeleteRange(etcd::DeleteRangeRequest { key })) = change
                    else {
                        continue;
                    };
                    // The key shares its memory with the whole request.
                    changed.send(Bytes::copy_from_slice(&key)).ok();
                }
                Ok(replies)
            };
            let began = Instant::now();
            let written = self.with_records(write).await.map_err(unavailable);
            let rest = (began.elapsed() / REST_PART).min(LONGEST_REST);
            for header in written.iter().flatten().filter_map(|reply| reply.header) {
                self.confirmed.fetch_max(header.revision, SeqCst);
            }
            for (at, caller) in callers.into_iter().enumerate() {
                caller.send(written.as_ref().map(|replies| replies[at].clone()).map_err(Status::clone)).ok();
            }
            if rest >= SHORTEST_REST {
                sleep(rest).await;
            }
        }
    }

    async fn with_records<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Records) -> Result<T, redb::Error> + Send + 'static,
    ) -> Result<T, LedgerError> {
        let ledger = self.clone();
        let done = blocking(move || {
            let records = match &mut *ledger.records.lock() {
                Some(records) => records.clone(),
                closed => closed.insert(Arc::new(ledger.open()?)).clone(),
            };
            work(&records).inspect_err(|_| *ledger.records.lock() = None)
        });
        let done = done.await;
        (self.on_use)(done.is_ok());
        ERRORS.disk.inc_by(done.is_err().into());
        done.map_err(|error| LedgerError::File { file: self.file.clone(), reason: error.to_string() })
    }
}

#[tonic::async_trait]
impl kv_server::Kv for Service {
    async fn range(&self, request: Request<etcd::RangeRequest>) -> Reply<etcd::RangeResponse> {
        let found = self.ledger.with_records(move |records| records.read(request.get_ref())).await;
        Ok(self.life.sign(Response::new(found.map_err(unavailable)?)))
    }

    async fn txn(&self, request: Request<etcd::TxnRequest>) -> Reply<etcd::TxnResponse> {
        if request.get_ref().compare.iter().any(|it| !matches!(it.target(), Target::Mod | Target::Value)) {
            return Err(Status::unimplemented(
                "the embedded ledger compares only `mod_revision` and `value`",
            ));
        }
        if let Some(reads) = request.get_ref().only_reads() {
            let found = self.ledger.with_records(move |records| records.read_together(&reads)).await;
            return Ok(self.life.sign(Response::new(found.map_err(unavailable)?)));
        }
        let (caller, written) = oneshot::channel();
        self.writes.send((request.into_inner(), caller)).await.ok();
        let written = written.await.map_err(|_| Status::unavailable("the ledger is stopping"))?;
        Ok(self.life.sign(Response::new(written?)))
    }
}

#[tonic::async_trait]
impl watch_server::Watch for Service {
    type WatchStream = BoxStream<'static, Result<etcd::WatchResponse, Status>>;

    async fn watch(&self, request: Request<Streaming<etcd::WatchRequest>>) -> Reply<Self::WatchStream> {
        let watch =
            Watch { requests: request.into_inner(), changed: self.changed.subscribe(), ranges: Vec::new() };
        let replies = stream::unfold(watch, async |mut watch| Some((Ok(watch.next().await?), watch)));
        Ok(Response::new(replies.take_until(self.shutdown.clone().cancelled_owned()).boxed()))
    }
}

/// One client's watch.
struct Watch {
    requests: Streaming<etcd::WatchRequest>,
    changed: broadcast::Receiver<Bytes>,
    ranges: Vec<std::ops::Range<Bytes>>,
}

impl Watch {
    /// `None` ends the watch.
    async fn next(&mut self) -> Option<etcd::WatchResponse> {
        loop {
            tokio::select! {
                request = self.requests.message() => {
                    let wanted = request.ok()??.create_request.filter(|_| self.ranges.len() < MAX_WATCHED_RANGES)?;
                    self.ranges.push(wanted.key..wanted.range_end);
                    return Some(etcd::WatchResponse { created: true, ..Default::default() });
                }
                key = self.changed.recv() => {
                    let key = key.ok()?;
                    if self.ranges.iter().any(|range| range.contains(&key)) {
                        let events = vec![etcd::Event { kv: Some(etcd::KeyValue { key, ..Default::default() }) }];
                        return Some(etcd::WatchResponse { events, ..Default::default() });
                    }
                }
            }
        }
    }
}

type Reply<T> = Result<Response<T>, Status>;

fn unavailable(error: impl ToString) -> Status {
    Status::unavailable(error.to_string())
}
