//! Where workers leave the sorted runs of a file for each other: in the member's store, so that none is lost with one.

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;
use charter::{Digest, RunId};
use cluster::{
    folders,
    store::{Store, StoreError},
};
use data::Shelf;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::{
    runtime::Handle,
    sync::{mpsc, oneshot},
};

const PARALLEL_CALLS: usize = 16;

/// The calls are spawned, and not blocked on, so that they only fail if the node stops.
pub struct StoreShelf {
    store: Store,
    folder: String,
    runtime: Handle,
}

impl StoreShelf {
    pub fn of(store: &Store, run: RunId) -> Arc<Self> {
        Arc::new(Self {
            store: store.clone(),
            folder: folders::scratch(run, "runs"),
            runtime: Handle::current(),
        })
    }

    /// Whatever this leaves goes when the run ends.
    pub async fn clear(&self) -> Result<(), StoreError> {
        let names = stream::iter(self.store.list(&self.folder).await?).map(Ok);
        names
            .try_for_each_concurrent(PARALLEL_CALLS, |name| async move { self.store.delete(&name).await })
            .await
    }
}

impl Shelf for StoreShelf {
    fn put(&self, object: Bytes) -> io::Result<Digest> {
        let (store, folder, (sender, saved)) = (self.store.clone(), self.folder.clone(), oneshot::channel());
        self.runtime.spawn(async move { sender.send(store.save(&folder, object).await).is_ok() });
        saved.blocking_recv().map_err(io::Error::other)?.map_err(io::Error::other)
    }

    fn read(&self, pieces: Vec<(Digest, Range<u64>)>) -> Box<dyn Iterator<Item = io::Result<Bytes>> + '_> {
        let (store, folder, (sender, mut read)) = (self.store.clone(), self.folder.clone(), mpsc::channel(1));
        let get = move |(object, range)| {
            let (store, name) = (store.clone(), format!("{folder}/{object}"));
            async move {
                let found = store.get_part(&name, range).await.map_err(io::Error::other)?;
                found.ok_or_else(|| io::Error::other(format!("its store has lost {name}")))
            }
        };
        self.runtime.spawn(async move {
            let mut pieces = stream::iter(pieces).map(get).buffered(PARALLEL_CALLS);
            while let Some(piece) = pieces.next().await
                && sender.send(piece).await.is_ok()
            {}
        });
        Box::new(std::iter::from_fn(move || read.blocking_recv()))
    }
}
