//! Spreading a member's work over its workers.
//!
//! An employer, which is a trainer or a coordinator, cuts its work into [`Task`]s and gives them to its [`Crew`].
//! A worker keeps nothing that cannot be made again, and takes no part in any commit. So its loss costs only time.

mod crew;
mod piles;
mod worker;

use std::{any::Any, collections::VecDeque, fmt, path::PathBuf, sync::Arc};

use bytes::Bytes;
use charter::{Digest, RunId};
use futures::{Stream, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned};
use tokio::sync::OnceCell;
use tonic::Status;

pub use self::{
    crew::{Crew, Headcount, MAX_WORKERS, Worker},
    piles::{ObjectSlice, PileId},
    worker::{Kinds, from_an_employer, run},
};
use crate::{
    Node,
    cache::Cache,
    folders::{LEDGER_COPIES, SIGNED},
    wire::worker::Piece,
};

/// How many values [`Workshop::keep`] holds.
const KEPT_VALUES: usize = 8;

/// A piece of work that gives the same output wherever it runs. It may run again, also twice at once, so whatever it
/// stores must be named by its digest.
pub trait Task: Serialize + DeserializeOwned + Clone + Send + Sync + 'static {
    /// Unique among the [`Kinds`].
    const KIND: &'static str;
    type Output: Serialize + DeserializeOwned + Send + 'static;
    /// It never crosses the network. A task that fails at workers is run by the employer, whose result stands.
    type Error: fmt::Display + Send + 'static;

    /// How many tasks a node with so many threads may be running when it takes this one. The default suits a task
    /// that uses every thread: one computes while another waits for the store.
    fn at_once(&self, _threads: usize) -> usize {
        2
    }

    /// Whether an output says that another node has held the task up, so that no attempt was slow by its own fault.
    fn was_held_up(_output: &Self::Output) -> bool {
        false
    }

    fn run(self, shop: Arc<Workshop>) -> impl Future<Output = Result<Self::Output, Self::Error>> + Send;
}

/// What a task may use, at a worker or at its employer.
pub struct Workshop {
    pub node: Arc<Node>,
    pub cache: Cache,
    /// The folder with the member's file.
    pub data: PathBuf,
    /// Where a worker is reached. An employer has none.
    pub address: Option<String>,
    piles: piles::Piles,
    /// The one that was used last is at the back.
    kept: Mutex<VecDeque<(Digest, Arc<dyn Any + Send + Sync>)>>,
}

impl Workshop {
    pub fn new(node: Arc<Node>, cache: Cache, data: PathBuf) -> Arc<Self> {
        Self::at(None, node, cache, data)
    }

    fn at(address: Option<String>, node: Arc<Node>, cache: Cache, data: PathBuf) -> Arc<Self> {
        Arc::new(Self { node, cache, data, address, piles: <_>::default(), kept: Mutex::default() })
    }

    /// Makes a value that many tasks need, unless one of this type has been made lately under the same key.
    pub async fn keep<T: Send + Sync + 'static, E>(
        &self,
        key: Digest,
        make: impl Future<Output = Result<T, E>>,
    ) -> Result<Arc<T>, E> {
        let cell: Arc<OnceCell<Arc<T>>> = {
            let mut kept = self.kept.lock();
            let at = kept.iter().position(|(its, cell)| *its == key && cell.is::<OnceCell<Arc<T>>>());
            let found = at.and_then(|at| kept.remove(at)?.1.downcast().ok()).unwrap_or_default();
            if kept.len() == KEPT_VALUES {
                kept.pop_front();
            }
            kept.push_back((key, Arc::clone(&found) as _));
            found
        };
        cell.get_or_try_init(|| async { make.await.map(Arc::new) }).await.cloned()
    }

    /// Whether the store has what no task writes, and a bare mount point therefore lacks.
    async fn store_is_used(&self) -> Result<bool, Status> {
        for folder in [SIGNED, LEDGER_COPIES] {
            let names = self.cache.store().list(folder).await;
            if !names.map_err(|error| Status::unavailable(error.to_string()))?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Drops what it keeps of the runs up to this one.
    async fn tidy(&self, through: RunId) {
        self.kept.lock().clear();
        self.piles.drop_through(through);
        let ended = crate::folders::Retirement { through, kept: Vec::new(), weights_of: None };
        self.cache.retain(|folder| ended.has_ended(folder).is_none()).await;
    }
}

/// Bytes in a task or an output, which travel as they are and not as a list of numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Blob(pub Bytes);

impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(|bytes| Self(Bytes::copy_from_slice(bytes)))
    }
}

async fn encode(value: impl Serialize + Send + 'static) -> Result<Bytes, Status> {
    let encoded = crate::blocking(move || rmp_serde::to_vec_named(&value)).await;
    encoded.map(Bytes::from).map_err(|error| Status::internal(error.to_string()))
}

async fn decode<T: DeserializeOwned + Send + 'static>(
    pieces: impl Stream<Item = Result<Piece, Status>>,
) -> Result<T, Status> {
    let add = async |mut all: Vec<u8>, piece: Piece| {
        all.extend_from_slice(&piece.data);
        Ok(all)
    };
    let bytes = pieces.try_fold(Vec::new(), add).await?;
    let decoded = crate::blocking(move || rmp_serde::from_slice(&bytes)).await;
    decoded.map_err(|error| Status::internal(error.to_string()))
}

fn pieces(bytes: Bytes) -> impl Iterator<Item = Piece> {
    crate::wire::chunks(bytes).map(|data| Piece { data, ..Piece::default() })
}
