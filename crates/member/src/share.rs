//! A worker's share of a training: it holds one range of the table's rows, and takes those of each step through the
//! towers. It keeps no weights from one step to the next.
//!
//! | the trainer sends | the worker replies |
//! |---|---|
//! | an [`Opening`] | an empty item for each shard that it has loaded, and then [`READY`] |
//! | the first step's rows; their customers | |
//! | the towers; the next step's rows; their customers | this step's embeddings |
//! | the scales; this step's gradients | the sums |

use std::sync::Arc;

use bytes::Bytes;
use charter::{Role, Row, Secret};
use cluster::{
    identity::Peer,
    on_own_thread,
    wire::{
        self,
        worker::{Part, shares_server},
    },
    work::Workshop,
};
use futures::{FutureExt, StreamExt, stream, stream::BoxStream};
use model::{Layout, Scales, Share};
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tonic::{Request, Response, Status, Streaming};

use crate::tables::TableRef;

pub const READY: &[u8] = b"ready";
const PART_BYTES: usize = wire::MAX_MESSAGE_BYTES / 2;

#[derive(Serialize, Deserialize)]
pub struct Opening {
    /// Rows are numbered from its first shard.
    pub table: TableRef,
    pub dither_key: Secret,
}

/// One end of a stream of items, each of any length. The two ends take turns, so little is ever queued.
pub struct Line {
    outbox: mpsc::UnboundedSender<Part>,
    inbox: Streaming<Part>,
}

impl Line {
    pub fn new(outbox: mpsc::UnboundedSender<Part>, inbox: Streaming<Part>) -> Self {
        Self { outbox, inbox }
    }

    /// If the other end has gone, the next `receive` says so.
    pub fn send(&self, item: impl Into<Bytes>) {
        send(&self.outbox, item.into());
    }

    pub async fn receive(&mut self) -> Result<Bytes, Status> {
        let mut earlier = Vec::new();
        loop {
            let part = self.inbox.message().await?.ok_or_else(|| Status::unavailable("it has hung up"))?;
            if !part.more && earlier.is_empty() {
                return Ok(part.data);
            }
            earlier.extend_from_slice(&part.data);
            if !part.more {
                return Ok(earlier.into());
            }
        }
    }
}

fn send(outbox: &mpsc::UnboundedSender<Part>, mut item: Bytes) {
    while item.len() > PART_BYTES {
        outbox.send(Part { data: item.split_to(PART_BYTES), more: true }).ok();
    }
    outbox.send(Part { data: item, more: false }).ok();
}

#[derive(Clone)]
pub struct Service {
    shop: Arc<Workshop>,
    rows: Counter,
}

impl Service {
    pub fn server(shop: Arc<Workshop>) -> shares_server::SharesServer<Self> {
        let rows =
            shop.node.register("worker_trained_rows", "The rows that it has trained on", Counter::default());
        shares_server::SharesServer::new(Self { shop, rows })
            .max_decoding_message_size(wire::MAX_MESSAGE_BYTES)
    }

    async fn serve(self, mut line: Line) -> Result<(), Status> {
        let Opening { table, dither_key } = wire::document(&line.receive().await?)?;
        let outbox = line.outbox.clone();
        let table = table.load(&self.shop, || send(&outbox, Bytes::new())).await?;
        let (layout, member) = (Layout::of(&self.shop.node.charter), self.shop.node.identity.peer().member);
        let mut share = Share::new(&layout, member, table.inputs(), dither_key);
        line.send(READY);
        let misfit = || Status::invalid_argument("the step does not fit this worker's rows");
        let loader = share.loader().clone();
        let load = |rows: Bytes, customers: Bytes| {
            let rows = numbers(&rows, |bytes| Row(u32::from_le_bytes(bytes)));
            let customers = numbers(&customers, u64::from_le_bytes);
            if rows.len() != customers.len() || rows.iter().any(|row| row.0 as usize >= table.rows()) {
                return Err(misfit());
            }
            Ok(loader.load(&customers, |range, out| table.decode(&rows[range], out)))
        };
        let mut loaded = load(line.receive().await?, line.receive().await?)?;
        loop {
            let towers = share.read_towers(&line.receive().await?).ok_or_else(misfit)?;
            let (rows, embeddings) = (loaded.rows(), share.forward(towers, loaded));
            if !table.is_intact() {
                return Err(Status::data_loss("its copy of the table has gone bad; check its disk"));
            }
            line.send(embeddings);
            loaded = load(line.receive().await?, line.receive().await?)?;

            let (scales, gradients) = (Scales::from_bytes(&line.receive().await?), line.receive().await?);
            line.send(share.backward(&scales, &gradients).ok_or_else(misfit)?.to_vec());
            self.rows.inc_by(rows as u64);
        }
    }
}

fn numbers<T, const BYTES: usize>(bytes: &[u8], read: impl Fn([u8; BYTES]) -> T) -> Vec<T> {
    bytes.as_chunks().0.iter().copied().map(read).collect()
}

#[tonic::async_trait]
impl shares_server::Shares for Service {
    type TrainStream = BoxStream<'static, Result<Part, Status>>;

    async fn train(&self, request: Request<Streaming<Part>>) -> Result<Response<Self::TrainStream>, Status> {
        if Peer::of(&request)?.role != Role::Trainer {
            return Err(Status::permission_denied("only a trainer may train on a worker"));
        }
        let (outbox, mut outgoing) = mpsc::unbounded_channel();
        let served = on_own_thread(self.clone().serve(Line::new(outbox, request.into_inner())));
        let failure = served.into_stream().filter_map(async |ended| ended.err().map(Err));
        let parts = stream::poll_fn(move |context| outgoing.poll_recv(context)).map(Ok);
        Ok(Response::new(stream::select(parts, failure).boxed()))
    }
}
