//! The embedded ledger: one node that answers as etcd would, from one file.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::SeqCst},
    },
};

use charter::Role;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tonic::{Request, Response, Status, service::Routes};

use super::{
    LedgerError,
    etcd::{self, compare::Target, kv_server},
    records::Records,
};
use crate::{
    blocking,
    identity::{Identity, Peer},
    metrics::ERRORS,
    net,
};

/// Serves the ledger in `file`, which is made if absent, to the bank's coordinators, gateways and operator.
/// After each use of the file, `on_use` hears whether that worked.
pub async fn serve_embedded(
    listener: TcpListener,
    identity: &Identity,
    file: &Path,
    on_use: impl Fn(bool) + Send + Sync + 'static,
    shutdown: CancellationToken,
) -> Result<(), LedgerError> {
    let ledger = Arc::new(Embedded {
        file: file.to_owned(),
        records: Mutex::default(),
        confirmed: AtomicI64::default(),
        on_use: Box::new(on_use),
    });
    ledger.with_records(|_| Ok(())).await?;
    let bank = identity.charter().bank();
    let admit = move |peer: Peer| {
        peer.member == bank && matches!(peer.role, Role::Coordinator | Role::Gateway | Role::Operator)
    };
    Ok(net::serve(listener, identity, admit, Routes::new(kv_server::KvServer::new(ledger)), shutdown).await?)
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
impl kv_server::Kv for Arc<Embedded> {
    async fn range(&self, request: Request<etcd::RangeRequest>) -> Reply<etcd::RangeResponse> {
        reply(self.with_records(move |records| records.read(request.get_ref())).await)
    }

    async fn txn(&self, request: Request<etcd::TxnRequest>) -> Reply<etcd::TxnResponse> {
        if request.get_ref().compare.iter().any(|it| !matches!(it.target(), Target::Mod | Target::Value)) {
            return Err(Status::unimplemented(
                "the embedded ledger compares only `mod_revision` and `value`",
            ));
        }
        let written = self.with_records(move |records| records.write(request.get_ref())).await;
        if let Ok(etcd::TxnResponse { header: Some(header), .. }) = &written {
            self.confirmed.fetch_max(header.revision, SeqCst);
        }
        reply(written)
    }
}

type Reply<T> = Result<Response<T>, Status>;

fn reply<T>(result: Result<T, LedgerError>) -> Reply<T> {
    result.map(Response::new).map_err(|error| Status::unavailable(error.to_string()))
}
