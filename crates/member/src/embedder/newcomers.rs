//! Answering from the member's table for people whom the bank has added since it was read.

use std::{collections::HashMap, sync::Arc};

use anyhow::{Result, ensure};
use charter::CustomerKey;
use cluster::{folders, store::Store};
use data::Preprocessing;
use tokio::sync::{Mutex, OnceCell};

use super::lack::LACKS_THE_VERSION;
use crate::{
    archive::TableId,
    strangers::{
        Found, Strangers,
        given::{self, Notebook},
    },
    waiting::Waiting,
};

/// Looks up added customers in one version's table. It reads nothing until the bank adds one whom the table may have.
pub struct Newcomers {
    store: Store,
    disk: Option<Store>,
    table: TableId,
    preprocessing: Preprocessing,
    strangers: OnceCell<Strangers>,
    notebook: OnceCell<Mutex<Notebook>>,
    /// The notebooks of additions, by their folders.
    additions: parking_lot::Mutex<HashMap<String, Arc<OnceCell<Mutex<Notebook>>>>>,
}

impl Newcomers {
    pub fn new(store: Store, disk: Option<Store>, table: TableId, preprocessing: Preprocessing) -> Self {
        Self {
            store,
            disk,
            table,
            preprocessing,
            strangers: OnceCell::new(),
            notebook: OnceCell::new(),
            additions: Default::default(),
        }
    }

    /// This version's folder within one kind of `notes` of additions.
    pub fn folder(&self, notes: &str) -> String {
        given::folder_in(notes, self.table)
    }

    /// Fails unless the store has this version. Call it before [`Self::note`], or a note may go to a bare mount point.
    pub async fn require_store(&self) -> Result<()> {
        ensure!(
            !self.store.list(&folders::sealed(self.table.run, "towers")).await?.is_empty(),
            LACKS_THE_VERSION
        );
        Ok(())
    }

    /// Notes in `folder` that the bank has added these customers. Returns the names of the objects that it has written.
    pub fn note(
        &self,
        folder: String,
        customers: Vec<CustomerKey>,
    ) -> impl Future<Output = Result<Vec<String>>> + use<> {
        let added = Found::from_iter(customers.into_iter().map(|customer| (customer, Vec::new())));
        let notebook =
            (!added.is_empty()).then(|| self.additions.lock().entry(folder.clone()).or_default().clone());
        let (store, disk) = (self.store.clone(), self.disk.clone());
        async move {
            let Some(notebook) = notebook else { return Ok(Vec::new()) };
            let open = async || Notebook::of_additions(&store, disk, folder).await.map(Mutex::new);
            notebook.get_or_try_init(open).await?.lock().await.note(&added).await
        }
    }

    /// [Finds](Self::find) rows that the bank is to hear of, and notes in the store that they were given.
    pub async fn give(&self, customers: &[CustomerKey]) -> Result<Found> {
        let found = self.find(customers).await?;
        if !found.is_empty() {
            let open = Notebook::open(&self.store, self.table, &self.preprocessing);
            let notebook = self.notebook.get_or_try_init(async || open.await.map(Mutex::new)).await?;
            notebook.lock().await.note(&found).await?;
        }
        Ok(found)
    }

    /// Reads the table's rows for these customers, who must be distinct. A damaged object leaves out only its own.
    pub async fn find(&self, customers: &[CustomerKey]) -> Result<Found> {
        if customers.is_empty() {
            return Ok(Found::new());
        }
        if !self.strangers.initialized()
            && let Some(strangers) = Strangers::open(&self.store, self.table, &self.preprocessing).await?
        {
            self.strangers.set(strangers).ok();
        }
        let found = match self.strangers.get() {
            Some(strangers) => strangers.find(customers).await?,
            None => Found::new(),
        };
        if found.len() < customers.len() {
            // A store that is only unmounted will have them again, and an answer is never taken back.
            ensure!(Waiting::is_stored(&self.store, self.table).await?, LACKS_THE_VERSION);
            tracing::warn!(
                "the store has lost or damaged what the table of run {} says of {} new customers; hand in their rows, \
                 or run `refresh`",
                self.table.run,
                customers.len() - found.len()
            );
        }
        Ok(found)
    }
}
