//! A ledger at which a gateway's registration lands only when the test says so.

use std::{
    net::SocketAddr,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use cluster::{
    ledger::{
        Records,
        etcd::{
            RangeRequest, RangeResponse, TxnRequest, TxnResponse,
            kv_server::{Kv, KvServer},
            request_op,
        },
    },
    net,
};
use control::ledger::keys;
use tokio::sync::{
    mpsc::{self, UnboundedReceiver, UnboundedSender},
    oneshot,
};
use tonic::{
    Request, Response, Status,
    transport::{Server, server::TcpIncoming},
};

pub struct HeldWrite {
    records: Arc<Records>,
    request: TxnRequest,
    reply: oneshot::Sender<TxnResponse>,
}

impl HeldWrite {
    /// As in etcd, it lands even if its sender has stopped waiting.
    pub fn land(self) {
        self.reply.send(self.records.write(&self.request).unwrap()).ok();
    }
}

/// While `fails_once` is set, the next write is refused.
pub fn serve(file: &Path, fails_once: Arc<AtomicBool>) -> (SocketAddr, UnboundedReceiver<HeldWrite>) {
    let socket = net::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let (address, (held, registrations)) = (socket.local_addr().unwrap(), mpsc::unbounded_channel());
    let service =
        KvServer::new(Service { records: Arc::new(Records::open(file).unwrap()), held, fails_once });
    tokio::spawn(Server::builder().serve_with_incoming(service, TcpIncoming::from(socket)));
    (address, registrations)
}

struct Service {
    records: Arc<Records>,
    held: UnboundedSender<HeldWrite>,
    fails_once: Arc<AtomicBool>,
}

#[tonic::async_trait]
impl Kv for Service {
    async fn range(&self, request: Request<RangeRequest>) -> Result<Response<RangeResponse>, Status> {
        Ok(Response::new(self.records.read(request.get_ref()).unwrap()))
    }

    async fn txn(&self, request: Request<TxnRequest>) -> Result<Response<TxnResponse>, Status> {
        if let Some(reads) = request.get_ref().only_reads() {
            return Ok(Response::new(self.records.read_together(&reads).unwrap()));
        }
        if self.fails_once.swap(false, Relaxed) {
            return Err(Status::unavailable("the ledger is stopping"));
        }
        let (reply, landed) = oneshot::channel();
        let write = HeldWrite { records: self.records.clone(), request: request.into_inner(), reply };
        match &write.request.success[0].request {
            Some(request_op::Request::Put(put))
                if String::from_utf8_lossy(&put.key).contains(keys::GATEWAYS) =>
            {
                self.held.send(write).ok();
            }
            _ => write.land(),
        }
        landed.await.map(Response::new).map_err(|_| Status::unavailable("the write was lost"))
    }
}
