//! What tasks leave for later tasks. It stays on the disk of the node that made it, and the others fetch it from there.
//!
//! Nothing here is durable, or checked. Whoever reads an object must check it, and be able to have it made again.

use std::{
    collections::{HashMap, VecDeque},
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use charter::{Digest, Role, RunId};
use futures::{StreamExt, future::join_all, stream, stream::BoxStream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{sync::mpsc, time::timeout};
use tonic::{Request, Response, Status, Streaming};

use super::{Crew, MAX_WORKERS, Worker, Workshop};
use crate::{
    blocking,
    identity::Peer,
    net::{self, Channel},
    wire::{
        self,
        worker::{
            self, Done, FetchRequest, Piece, PutRequest, Slice, piles_client::PilesClient, piles_server,
        },
    },
};

/// A table's and a history's, for each of two trainers. One more takes the place of the oldest.
const MAX_PILES: usize = 4;
const MESSAGE_BYTES: usize = 512 << 10;
/// How long a worker may take to send the next message, as when its disk has hung, and to take a whole object.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(20);
const PUT_TIMEOUT: Duration = Duration::from_secs(60);

/// Names the objects, on however many nodes, that are dropped together.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct PileId {
    run: RunId,
    nonce: u64,
}

/// Some bytes of an object.
pub type ObjectSlice = (Digest, Range<u64>);

#[derive(Default)]
pub(super) struct Piles {
    own: Mutex<VecDeque<(PileId, Arc<Pile>)>>,
    /// By address.
    workers: Mutex<HashMap<String, Channel>>,
}

/// It has no name, so not even a crash leaves it behind.
struct Pile {
    file: File,
    len: AtomicU64,
    places: Mutex<HashMap<Digest, Range<u64>>>,
}

impl PileId {
    pub fn new(run: RunId) -> Self {
        Self { run, nonce: getrandom::u64().expect("the system has random numbers") }
    }

    fn to_wire(self) -> worker::Pile {
        worker::Pile { run: self.run.0, nonce: self.nonce }
    }

    fn from_wire(worker::Pile { run, nonce }: worker::Pile) -> Self {
        Self { run: RunId(run), nonce }
    }
}

impl Piles {
    fn get(&self, id: PileId) -> Option<Arc<Pile>> {
        self.own.lock().iter().find(|it| it.0 == id).map(|it| it.1.clone())
    }

    pub fn drop_through(&self, run: RunId) {
        self.drop_if(|id| id.run <= run);
    }

    fn drop_if(&self, is_unwanted: impl Fn(PileId) -> bool) {
        let mut own = self.own.lock();
        let (unwanted, kept): (VecDeque<_>, _) = own.drain(..).partition(|it| is_unwanted(it.0));
        *own = kept;
        // Closing a large file takes long.
        tokio::task::spawn_blocking(|| drop(unwanted));
    }

    /// Hands `send` the slices' bytes, end to end, in messages. It blocks.
    fn read(
        &self,
        id: PileId,
        slices: &[ObjectSlice],
        mut send: impl FnMut(Bytes) -> io::Result<()>,
    ) -> io::Result<()> {
        let pile = self.get(id).ok_or(io::ErrorKind::NotFound)?;
        let mut message = Vec::with_capacity(MESSAGE_BYTES);
        for (object, wanted) in slices {
            let place = pile.places.lock().get(object).cloned();
            let place = place.filter(|it| wanted.end <= it.end - it.start).ok_or(io::ErrorKind::NotFound)?;
            for start in wanted.clone().step_by(MESSAGE_BYTES) {
                let length = MESSAGE_BYTES.min((wanted.end - start) as usize);
                if message.len() + length > MESSAGE_BYTES {
                    send(std::mem::replace(&mut message, Vec::with_capacity(MESSAGE_BYTES)).into())?;
                }
                let at = message.len();
                message.resize(at + length, 0);
                pile.file.read_exact_at(&mut message[at..], place.start + start)?;
            }
        }
        send(message.into())
    }
}

impl Workshop {
    /// Keeps an object, given in parts, on this node's disk. It blocks.
    pub fn put(&self, id: PileId, object: Digest, parts: &[Bytes]) -> io::Result<()> {
        if self.piles.get(id).is_none() {
            std::fs::create_dir_all(&self.node.data_dir)?;
            let (file, mut own) = (tempfile::tempfile_in(&self.node.data_dir)?, self.piles.own.lock());
            if own.iter().all(|it| it.0 != id) {
                own.truncate(MAX_PILES - 1);
                own.push_front((id, Pile { file, len: 0.into(), places: Mutex::default() }.into()));
            }
        }
        let pile = self.piles.get(id).ok_or(io::ErrorKind::NotFound)?;
        let start = pile.len.fetch_add(parts.iter().map(|it| it.len() as u64).sum(), Relaxed);
        let write = |at: u64, part: &Bytes| pile.file.write_all_at(part, at).map(|()| at + part.len() as u64);
        let end = parts.iter().try_fold(start, write)?;
        pile.places.lock().insert(object, start..end);
        Ok(())
    }

    /// The bytes of each slice, in one call to the worker at an address. They are this node's if that is its own.
    pub async fn fetch(
        self: Arc<Self>,
        holder: Option<String>,
        id: PileId,
        slices: Vec<ObjectSlice>,
    ) -> io::Result<Vec<Bytes>> {
        let lengths = Vec::from_iter(slices.iter().map(|(_, it)| (it.end - it.start) as usize));
        let mut messages = VecDeque::new();
        if holder == self.address {
            messages = blocking(move || {
                let keep = |message| {
                    messages.push_back(message);
                    Ok(())
                };
                self.piles.read(id, &slices, keep).map(|()| messages)
            })
            .await?;
        } else {
            let slice = |(object, Range { start, end })| Slice { object: wire::bytes(object), start, end };
            let request =
                FetchRequest { pile: Some(id.to_wire()), slices: slices.into_iter().map(slice).collect() };
            let mut holder = PilesClient::new(self.channel(holder.ok_or(io::ErrorKind::NotFound)?)?);
            let mut reply = in_time(MESSAGE_TIMEOUT, holder.fetch(request)).await?.into_inner();
            while let Some(piece) = in_time(MESSAGE_TIMEOUT, reply.message()).await? {
                messages.push_back(piece.data);
            }
        }
        lengths.into_iter().map(|length| take(&mut messages, length)).collect()
    }

    fn channel(&self, address: String) -> io::Result<Channel> {
        let mut workers = self.piles.workers.lock();
        if let Some(channel) = workers.get(&address) {
            return Ok(channel.clone());
        }
        if workers.len() >= 2 * MAX_WORKERS {
            workers.clear();
        }
        let peer = Peer { role: Role::Worker, ..self.node.identity.peer() };
        let channel = net::channel(&self.node.identity, &address, peer).map_err(io::Error::other)?;
        Ok(workers.entry(address).or_insert(channel).clone())
    }
}

fn take(messages: &mut VecDeque<Bytes>, mut length: usize) -> io::Result<Bytes> {
    let mut parts = Vec::new();
    while length > 0 {
        let first = messages.front_mut().ok_or(io::ErrorKind::UnexpectedEof)?;
        let part = first.split_to(length.min(first.len()));
        length -= part.len();
        parts.push(part);
        if first.is_empty() {
            messages.pop_front();
        }
    }
    Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
}

async fn in_time<T>(limit: Duration, call: impl Future<Output = Result<T, Status>>) -> io::Result<T> {
    timeout(limit, call).await?.map_err(|error| io::Error::other(crate::explain(&error)))
}

impl Worker {
    /// Workers cannot fetch from an employer, so it hands them what it has made.
    pub async fn put(&self, id: PileId, object: Digest, parts: Vec<Bytes>) -> io::Result<()> {
        let request = move |data| PutRequest { pile: Some(id.to_wire()), object: wire::bytes(object), data };
        let requests = stream::iter(Vec::from_iter(parts.into_iter().flat_map(wire::chunks).map(request)));
        in_time(PUT_TIMEOUT, PilesClient::new(self.channel.clone()).put(requests)).await.map(drop)
    }
}

impl Crew {
    /// A worker that misses this keeps its share until the run ends.
    pub async fn drop_pile(self, id: PileId) {
        self.shop().piles.drop_if(|it| it == id);
        let tell = async |worker: Worker| {
            in_time(MESSAGE_TIMEOUT, PilesClient::new(worker.channel).clear(id.to_wire())).await
        };
        join_all(self.present().into_iter().map(tell)).await;
    }
}

pub(super) struct Service(pub Arc<Workshop>);

#[tonic::async_trait]
impl piles_server::Piles for Service {
    type FetchStream = BoxStream<'static, Result<Piece, Status>>;

    async fn fetch(&self, request: Request<FetchRequest>) -> Result<Response<Self::FetchStream>, Status> {
        let FetchRequest { pile, slices } = request.into_inner();
        let slices = slices.into_iter().map(|it| Ok((wire::digest(&it.object)?, it.start..it.end)));
        let slices: Vec<_> = slices.collect::<Result<_, Status>>()?;
        let (shop, (sender, mut messages)) = (self.0.clone(), mpsc::channel(4));
        tokio::task::spawn_blocking(move || {
            let send =
                |data| sender.blocking_send(Ok(Piece { data, ..Piece::default() })).map_err(io::Error::other);
            if let Err(error) = shop.piles.read(PileId::from_wire(pile.unwrap_or_default()), &slices, send) {
                sender.blocking_send(Err(error.into())).ok();
            }
        });
        Ok(Response::new(stream::poll_fn(move |context| messages.poll_recv(context)).boxed()))
    }

    async fn put(&self, request: Request<Streaming<PutRequest>>) -> Result<Response<Done>, Status> {
        let mut requests = super::from_an_employer(request)?.into_inner();
        let PutRequest { pile, object, data } = requests.message().await?.unwrap_or_default();
        let (shop, object, mut parts) = (self.0.clone(), wire::digest(&object)?, vec![data]);
        while let Some(next) = requests.message().await? {
            parts.push(next.data);
        }
        blocking(move || shop.put(PileId::from_wire(pile.unwrap_or_default()), object, &parts)).await?;
        Ok(Response::new(Done {}))
    }

    async fn clear(&self, request: Request<worker::Pile>) -> Result<Response<Done>, Status> {
        let id = PileId::from_wire(super::from_an_employer(request)?.into_inner());
        self.0.piles.drop_if(|it| it == id);
        Ok(Response::new(Done {}))
    }
}
