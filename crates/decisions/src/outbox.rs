//! From a gateway or a mirror to the bank's store, by way of the node's disk, where files wait out any outage.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    time::Duration,
};

use cluster::store::{Store, StoreConfig, StoreError};
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::{
    sync::{Mutex, Notify},
    time::sleep,
};
use tokio_util::sync::CancellationToken;

use crate::{
    backlog::Backlog,
    file::{self, FOLDER, File, Kind, Name},
    mender,
    sent::Sent,
    stream::Stream,
};

const RETRY: Duration = Duration::from_secs(1);
/// How many files wait together for the store to settle, if they cannot be kept among the `sent`.
const SETTLED_AT_ONCE: usize = 64;

/// How many decisions have got how far.
#[derive(Clone, Default)]
pub struct Counts {
    pub stored: Counter,
    /// In the outbox, and not yet in the store.
    pub waiting: Gauge,
    /// Released while the disks that had them were on one site, so that the store stood in for the other.
    pub on_one_site: Counter,
    /// This one counts files: those that were found damaged on the node's disk.
    pub damaged: Counter,
    /// This one counts the writes that decisions have waited for.
    pub syncs: Counter,
}

pub struct Outbox {
    dir: PathBuf,
    disk: Store,
    pub sent: Sent,
    pub store: Store,
    pub counts: Counts,
    pub backlog: Backlog,
    posted: Notify,
    /// Files that need no sending but could not be deleted, as on a disk that has turned read-only.
    undeleted: Mutex<BTreeSet<String>>,
    /// For each stream, the sequence number after the last decision that this process has stored.
    pub stored: Mutex<BTreeMap<Stream, u64>>,
}

impl Outbox {
    /// Takes over whatever an earlier process left in `dir`, and in `sent` beside it.
    pub async fn open(dir: &Path, store: Store, counts: Counts) -> Result<Self, StoreError> {
        let disk = Store::open(&StoreConfig::folder(dir))?;
        let left = disk.list(FOLDER).await.unwrap_or_default();
        counts.waiting.set(left.iter().map(|name| i64::from(file::rows(name))).sum());
        Ok(Self {
            dir: dir.into(),
            disk,
            sent: Sent::open(dir.with_file_name("sent"))?,
            store,
            counts,
            backlog: Backlog::of(left),
            posted: Notify::new(),
            undeleted: Mutex::default(),
            stored: Mutex::default(),
        })
    }

    /// Returns once the file is durable: on the disk, or if that will not take it, in the store.
    pub async fn post(&self, file: File) {
        let rows = file::rows(&file.name);
        let post = || async {
            self.backlog.add(file.clone()).await;
            if let Err(error) = self.disk.put(&file.name, file.bytes.clone()).await {
                self.backlog.remove(&file.name);
                tracing::warn!(%error, "cannot put decisions in this node's outbox");
                let complain =
                    |error: &_| tracing::error!(%error, "neither the outbox nor the store takes files");
                self.store(&file).await.inspect_err(complain)?;
                return self.until_settled(std::slice::from_ref(&file)).await;
            }
            self.counts.waiting.inc_by(rows.into());
            self.posted.notify_one();
            Ok(())
        };
        cluster::retry::until_ok(RETRY, post).await;
    }

    /// Finds out whose decisions an earlier process has left.
    pub async fn weigh_leftovers(&self) {
        for name in self.backlog.names() {
            if let Some(Name { digest, .. }) = Name::parse(&name)
                && let Ok(Some(bytes)) = self.disk.get(&name).await
            {
                self.backlog.weigh(File { name, digest, bytes }).await;
            }
        }
    }

    /// Sends files as they are posted, and once `posting` has ended, offers the store what is left.
    pub async fn send_during(&self, posting: impl Future<Output = ()>) {
        let ended = CancellationToken::new();
        let posting = async {
            posting.await;
            ended.cancel();
        };
        tokio::select! {
            _ = futures::future::join(posting, self.keep_sending(&ended)) => {}
            never = mender::keep_mending(&self.store, &self.sent) => match never {},
        }
        if let Err(error) = self.send().await {
            tracing::warn!(%error, "decisions stay on this node's disk until it starts again");
        }
    }

    /// A round is never cut short, since a file could then leave the disk uncounted, and its damage unreported.
    async fn keep_sending(&self, ended: &CancellationToken) {
        while !ended.is_cancelled() {
            match self.send().await {
                Ok(()) => ended.run_until_cancelled(self.posted.notified()).await,
                Err(error) => {
                    tracing::warn!(%error, waiting = self.counts.waiting.get(), "cannot store decisions yet");
                    ended.run_until_cancelled(sleep(RETRY)).await
                }
            };
        }
    }

    /// Moves all that is on the disk to the store, oldest first. A file that the disk will not read or
    /// delete holds up no other.
    async fn send(&self) -> Result<(), StoreError> {
        let (mut undeleted, mut unread) = (self.undeleted.lock().await, Ok(()));
        let mut names = self.disk.list(FOLDER).await?;
        names.retain(|name| !undeleted.contains(name));
        let mut unkept = Vec::new();
        for name in names {
            let bytes = self.disk.get(&name).await.unwrap_or_else(|error| {
                unread = Err(error);
                None
            });
            let Some(bytes) = bytes else { continue };
            let Some(Name { stream, .. }) = Name::parse(&name) else {
                tracing::warn!(name, "the outbox holds a file that is not the log's, which is left alone");
                undeleted.insert(name);
                continue;
            };
            let (rows, intact) = (file::rows(&name), File::checked(&name, bytes.clone()));
            let is_damaged = intact.is_none();
            let file = intact.unwrap_or_else(|| File::of_damaged_file(&stream, bytes));
            self.store(&file).await?;
            if self.sent.keep(self.dir.join(&name), &file.name).await {
                self.clear(&name, &mut undeleted).await;
            } else {
                unkept.push((name.clone(), file));
            }
            if unkept.len() == SETTLED_AT_ONCE {
                self.clear_once_settled(std::mem::take(&mut unkept), &mut undeleted).await?;
            }
            if is_damaged {
                tracing::error!(
                    name,
                    rows,
                    "a file was damaged in the outbox, so the decision log may have a gap"
                );
                self.counts.damaged.inc();
            }
        }
        self.clear_once_settled(unkept, &mut undeleted).await.and(unread)
    }

    /// Deletes files from the outbox once the store has settled. Each comes with its name there, and is this node's
    /// only copy.
    async fn clear_once_settled(
        &self,
        unkept: Vec<(String, File)>,
        undeleted: &mut BTreeSet<String>,
    ) -> Result<(), StoreError> {
        let (names, files): (Vec<_>, Vec<_>) = unkept.into_iter().unzip();
        if !files.is_empty() {
            self.until_settled(&files).await?;
        }
        for name in names {
            self.clear(&name, undeleted).await;
        }
        Ok(())
    }

    async fn until_settled(&self, files: &[File]) -> Result<(), StoreError> {
        let mend = || async {
            let mut has_resent = false;
            for file in files {
                if self.store.get(&file.name).await?.as_ref() != Some(&file.bytes) {
                    self.store.put(&file.name, file.bytes.clone()).await?;
                    has_resent = true;
                }
            }
            Ok(has_resent)
        };
        self.store.until_settled(mend).await
    }

    async fn clear(&self, name: &str, undeleted: &mut BTreeSet<String>) {
        if let Err(error) = self.disk.delete(name).await {
            tracing::warn!(%error, "cannot clear decisions from this node's disk");
            undeleted.insert(name.into());
        }
        self.counts.waiting.dec_by(file::rows(name).into());
        self.backlog.remove(name);
    }

    async fn store(&self, file: &File) -> Result<(), StoreError> {
        self.store.put(&file.name, file.bytes.clone()).await?;
        if let Some(Name { stream, kind: Kind::Decisions { first, rows }, .. }) = Name::parse(&file.name) {
            self.counts.stored.inc_by(rows.into());
            self.stored.lock().await.insert(stream, first + u64::from(rows));
        }
        Ok(())
    }
}
