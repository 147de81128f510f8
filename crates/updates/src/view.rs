//! The log as the store has it, for those who only read: trainers, the coordinator and `reasons`.

use std::{collections::HashSet, sync::Arc};

use anyhow::{Result, bail, ensure};
use charter::{CustomerKey, LogCursor};
use cluster::store::Store;
use parking_lot::RwLockReadGuard;

use crate::{
    BatchSet, Fetched, Index, LoggedRow, Objects, ReadAhead, former,
    index::Recall,
    reader::{Depth, Reader},
    shelf::{ATTEMPTS, KEEPS_CHANGING},
};

pub struct LogView {
    reader: Reader,
    /// Follows the store once objects have moved, so that the index stays as it was read.
    finder: tokio::sync::Mutex<Option<Reader>>,
}

impl LogView {
    /// `floor` names batches that the log is known to have had. Those that the store lacks are gaps.
    pub async fn read(store: &Store, floor: &LogCursor) -> Result<Self> {
        ensure!(former::is_converted(store).await?, former::Unconverted);
        Self::read_from(Arc::new(store.clone()), floor).await
    }

    pub async fn read_from(store: Arc<dyn Objects>, floor: &LogCursor) -> Result<Self> {
        let reader = Reader::new(store, Index::default());
        reader.index.write().name(floor);
        reader.look(Depth::Thorough, &BatchSet::default(), None).await?;
        Ok(Self { reader, finder: None.into() })
    }

    /// A view in which these customers' histories also have their dead rows, from a position on. It is for finding the
    /// row that a decision names.
    pub async fn of_customers(store: &Store, customers: &HashSet<CustomerKey>, from: u64) -> Result<Self> {
        Self::read(store, &LogCursor::EMPTY).await?.with_dead_rows(customers, from).await
    }

    pub async fn with_dead_rows(self, customers: &HashSet<CustomerKey>, from: u64) -> Result<Self> {
        self.reader.recall(Recall { customers: customers.clone(), from, with_retired: true }).await?;
        Ok(self)
    }

    pub(crate) fn reader(&self) -> &Reader {
        &self.reader
    }

    pub fn index(&self) -> RwLockReadGuard<'_, Index> {
        self.reader.index.read()
    }

    /// The cells of these rows, but for those that have been thinned.
    pub async fn rows(&self, asked: &[LoggedRow]) -> Result<Vec<Fetched>> {
        let mut finder = self.finder.lock().await;
        for _ in 0..ATTEMPTS {
            if let Some(fetched) =
                finder.as_ref().unwrap_or(&self.reader).rows(asked, &ReadAhead::default()).await?
            {
                return Ok(fetched);
            }
            let finder = finder.get_or_insert_with(|| self.reader.without_rows());
            finder.look(Depth::Thorough, &BatchSet::default(), None).await?;
            finder.index.read().require_stored(asked)?;
        }
        bail!(KEEPS_CHANGING)
    }
}
