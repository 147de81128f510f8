//! A go-between for the embedded ledger. It can fail the gateways' reads apart from their writes,
//! which no fault of a line can do.

use std::{sync::Arc, time::Duration};

use charter::Role;
use cluster::{
    identity::Peer,
    ledger::etcd::{
        RangeRequest, RangeResponse, TxnRequest, TxnResponse,
        kv_client::KvClient,
        kv_server::{Kv, KvServer},
        request_op,
    },
    net::Channel,
};
use local::LocalCluster;
use tokio::{sync::watch, time::sleep};
use tokio_util::sync::DropGuard;
use tonic::{Request, Response, Status, service::Routes};

use crate::imposter::Imposter;

const RECORD: &[u8] = b"/tribunal/record";
const LEASES: &[u8] = b"/tribunal/gateways/";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Ailment {
    #[default]
    None,
    /// Of the record.
    ReadsFail,
    /// Heartbeats too, until their sender gives up.
    WritesHang,
    /// Every call takes this long, whoever makes it.
    Slow(Duration),
}

/// What the gateways have asked since the ailment began: reads of the record, and renewals of a lease.
#[derive(Clone, Copy, Debug, Default)]
pub struct Calls {
    pub reads: usize,
    pub writes: usize,
    /// The most reads that have come between one write and the next.
    pub most_reads_in_a_row: usize,
    reads_in_a_row: usize,
}

/// Serves until it is dropped.
pub struct AilingLedger {
    state: Arc<watch::Sender<(Ailment, Calls)>>,
    _serving: DropGuard,
}

impl AilingLedger {
    pub async fn stand_before(cluster: &mut LocalCluster, ledger: &str) -> anyhow::Result<Self> {
        let (imposter, state) = (Imposter::displace(cluster.node(ledger)?).await?, Arc::default());
        let ledger = KvClient::new(imposter.line_as(cluster, Role::Gateway)?);
        let routes = Routes::new(KvServer::new(Service { ledger, state: Arc::clone(&state) }));
        Ok(Self { state, _serving: imposter.serve(cluster, routes)? })
    }

    pub fn suffer(&self, ailment: Ailment) {
        self.state.send_replace((ailment, Calls::default()));
    }

    pub fn calls(&self) -> Calls {
        self.state.borrow().1
    }
}

struct Service {
    ledger: KvClient<Channel>,
    state: Arc<watch::Sender<(Ailment, Calls)>>,
}

impl Service {
    fn note(&self, count: impl FnOnce(&mut Calls)) -> Ailment {
        self.state.send_modify(|(_, calls)| count(calls));
        self.state.borrow().0
    }

    /// Fails if the ailment has a gateway's reads of the record fail.
    fn admit_read(&self, caller: Peer, key: &[u8]) -> Result<(), Status> {
        let read = |calls: &mut Calls| {
            calls.reads += 1;
            calls.reads_in_a_row += 1;
            calls.most_reads_in_a_row = calls.most_reads_in_a_row.max(calls.reads_in_a_row);
        };
        if caller.role == Role::Gateway && key == RECORD && self.note(read) == Ailment::ReadsFail {
            return Err(Status::unavailable("no reads today"));
        }
        Ok(())
    }

    async fn dawdle(&self) {
        let ailment = self.state.borrow().0;
        if let Ailment::Slow(delay) = ailment {
            sleep(delay).await;
        }
    }
}

#[tonic::async_trait]
impl Kv for Service {
    async fn range(&self, request: Request<RangeRequest>) -> Result<Response<RangeResponse>, Status> {
        self.admit_read(Peer::of(&request)?, &request.get_ref().key)?;
        self.dawdle().await;
        self.ledger.clone().range(request.into_inner()).await
    }

    async fn txn(&self, request: Request<TxnRequest>) -> Result<Response<TxnResponse>, Status> {
        if let Some(reads) = request.get_ref().only_reads() {
            reads.iter().try_for_each(|read| self.admit_read(Peer::of(&request)?, &read.key))?;
            self.dawdle().await;
            return self.ledger.clone().txn(request.into_inner()).await;
        }
        let write = |calls: &mut Calls| (calls.writes, calls.reads_in_a_row) = (calls.writes + 1, 0);
        let ailment = if renews_a_lease(request.get_ref()) { self.note(write) } else { self.note(|_| ()) };
        if Peer::of(&request)?.role == Role::Gateway && ailment == Ailment::WritesHang {
            std::future::pending::<()>().await;
        }
        self.dawdle().await;
        self.ledger.clone().txn(request.into_inner()).await
    }
}

/// A gateway also writes a heartbeat, on which nothing rests.
fn renews_a_lease(write: &TxnRequest) -> bool {
    write.success.iter().any(|change| {
        matches!(&change.request, Some(request_op::Request::Put(put)) if put.key.starts_with(LEASES))
    })
}
