//! A node's own disk, in front of its member's store. Nothing on it is believed until it matches
//! its digest, so a disk that is old, empty or corrupt costs only time.

use std::{
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use charter::Digest;
use data::Scratch;
use memmap2::Mmap;
use parking_lot::Mutex;

use crate::{
    freeing, in_background,
    metrics::ERRORS,
    shards::{Turns, read_into_memory},
    store::{
        Store, StoreError,
        folder::{Durability, Folder},
        name_by_digest,
    },
};

/// When the disk is full or broken, an object up to this size is served from memory.
pub const MAX_IN_MEMORY_BYTES: usize = 16 << 20;
/// A disk that takes this long to open a file is left alone for a while.
const HUNG_AFTER: Duration = Duration::from_secs(1);
const HUNG_FOR: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Cache {
    disk: Folder,
    store: Store,
    /// When the disk last failed to open a file in time.
    hung_at: Arc<Mutex<Option<Instant>>>,
    is_resident: bool,
    is_paced: bool,
    turns: Arc<Turns>,
    sweeping: Arc<Sweeping>,
}

/// What the tasks of [`Cache::keep_only`] share.
#[derive(Default)]
struct Sweeping {
    /// The folders that the last call named.
    kept: Mutex<Vec<String>>,
    /// The folder that is kept only if the disk can afford it.
    spare: Mutex<Option<String>>,
    /// The bytes of new copies, for which as many of the old ones may go at once.
    written: AtomicU64,
    /// Held by the one task that deletes.
    turn: tokio::sync::Mutex<()>,
}

/// An object that is to be read from the disk as it is needed.
pub struct InPlace {
    /// A copy that has matched its digest. Take checksums from it, and then drop it.
    pub intact: Bytes,
    /// The file, aligned to a page. The disk may give other bytes at any later read, so check each one.
    pub mapped: Bytes,
}

impl Cache {
    /// `dir` must be the cache's alone: [`Self::retain`] deletes whatever else is there.
    pub fn open(dir: &Path, store: Store) -> io::Result<Self> {
        let disk = Folder::open(dir, Durability::Unsynced).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot keep a cache at {}: {error}", dir.display()))
        })?;
        Ok(Self {
            disk,
            store,
            hung_at: Arc::default(),
            is_resident: false,
            is_paced: false,
            turns: Arc::default(),
            sweeping: Arc::default(),
        })
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    /// A handle on this cache that joins shards in memory however large they are, so that no read waits for the disk.
    /// It fetches large objects at low priority, and its store's connections should serve nothing else.
    #[must_use]
    pub fn resident(&self) -> Self {
        Self { is_resident: true, ..self.clone() }
    }

    /// A handle on this cache whose writes are all [paced](crate::pacing), for a disk whose syncs others wait for.
    #[must_use]
    pub fn paced(&self) -> Self {
        Self { disk: self.disk.paced(), is_paced: true, ..self.clone() }
    }

    pub(crate) fn is_paced(&self) -> bool {
        self.is_paced
    }

    pub(crate) fn is_resident(&self) -> bool {
        self.is_resident
    }

    pub(crate) fn turns(&self) -> Arc<Turns> {
        self.turns.clone()
    }

    pub(crate) fn dir(&self) -> &Path {
        self.disk.root()
    }

    pub(crate) fn spill_dir(&self) -> Option<PathBuf> {
        (!self.is_resident && !self.is_hung()).then(|| self.disk.root().to_owned())
    }

    /// See [`Store::for_shards`]. The copies on the disk are not packed, since they are read in place.
    pub fn for_shards(&self, preprocessing: &data::Preprocessing) -> Self {
        Self { store: self.store.for_shards(preprocessing), ..self.clone() }
    }

    /// For objects that together may not fit in memory. One that is on the disk needs no store.
    pub async fn load_in_place(&self, folder: &str, digest: Digest) -> Result<InPlace, StoreError> {
        let name = name_by_digest(folder, digest)?;
        let cached = self.disk.run(&name, move |disk, name| {
            disk.file(name)?.map(|file| InPlace::read(&file, digest)).transpose()
        });
        match cached.await {
            Ok(Some(object)) => return Ok(object),
            Ok(None) => {}
            Err(error) => tracing::warn!("fetching {name} again: {error}"),
        }

        let intact = self.store.load(folder, digest).await?;
        let bytes = intact.clone();
        let kept =
            self.disk.run(&name, move |disk, name| InPlace::of(bytes.clone(), &disk.put(name, &bytes)?));
        match kept.await {
            Err(error) if intact.len() <= MAX_IN_MEMORY_BYTES => {
                tracing::warn!("{}", self.disk_error(&name, &error));
                read_into_memory(&intact[..], intact.len()).map(|mapped| InPlace { intact, mapped })
            }
            kept => kept,
        }
        .map_err(|error| self.disk_error(&name, &error))
    }

    /// The object in memory of its own, which no eviction of pages and no later damage to the disk can
    /// touch. The work gives way to other threads, and a disk that fails or has hung costs only the copy on it.
    pub async fn load_resident(&self, folder: &str, digest: Digest) -> Result<Bytes, StoreError> {
        let name = name_by_digest(folder, digest)?;
        if let Some(file) = self.copy_of(&name).await {
            match in_background(move || read_if_intact(&file, digest)).await {
                Ok(bytes) => return Ok(bytes),
                Err(error) => tracing::warn!("fetching {name} again: {error}"),
            }
        }
        let fetched = self.store.load(folder, digest).await?;
        let bytes = in_background(move || read_into_memory(&fetched[..], fetched.len())).await;
        let bytes = bytes.map_err(|error| self.disk_error(&name, &error))?;
        self.keep_copy(&name, bytes.clone()).await;
        Ok(bytes)
    }

    /// The file on the disk, unchecked, unless the disk fails or has hung.
    pub(crate) async fn copy_of(&self, name: &str) -> Option<File> {
        let found = self.unless_hung(self.disk.run(name, Folder::file)).await?;
        found.inspect_err(|error| tracing::warn!("fetching {name} again: {error}")).ok()?
    }

    /// Returns whether the disk took it.
    pub(crate) async fn keep_copy(&self, name: &str, bytes: Bytes) -> bool {
        if self.is_hung() {
            return false;
        }
        self.sweeping.written.fetch_add(bytes.len() as u64, Relaxed);
        let kept = self.disk.paced().run(name, move |disk, name| disk.put(name, &bytes)).await;
        kept.inspect_err(|error| tracing::warn!("{}", self.disk_error(name, error))).is_ok()
    }

    /// Saves to the store, and keeps a copy if the disk will take it.
    pub async fn save(&self, folder: &str, bytes: Bytes) -> Result<Digest, StoreError> {
        let digest = self.store.save(folder, bytes.clone()).await?;
        let name = name_by_digest(folder, digest)?;
        if let Err(error) = self.disk.run(&name, move |disk, name| disk.put(name, &bytes)).await {
            tracing::warn!("{}", self.disk_error(&name, &error));
        }
        Ok(digest)
    }

    /// Keeps an object that can be had again. It goes to the store only if the disk will not take it.
    pub async fn hold(&self, folder: &str, bytes: Bytes) -> Result<(), StoreError> {
        let hashed = bytes.clone();
        let name = name_by_digest(folder, crate::blocking(move || Digest::of(&hashed)).await)?;
        let copy = bytes.clone();
        if self.is_hung() || self.disk.run(&name, move |disk, name| disk.put(name, &copy)).await.is_err() {
            self.store.save(folder, bytes).await?;
        }
        Ok(())
    }

    /// Deletes the copies in every folder that `keep` does not want, each folder named as it was
    /// when it was loaded. Objects that are already loaded stay readable.
    pub async fn retain(&self, keep: impl Fn(&str) -> bool) {
        let mut unwanted = self.disk.run("", Folder::list).await.unwrap_or_default();
        unwanted.retain(|name| name.rsplit_once('/').is_some_and(|(folder, _)| !keep(folder)));
        for name in unwanted {
            self.drop_copy(&name).await;
        }
    }

    pub(crate) async fn drop_copy(&self, name: &str) {
        if let Err(error) = self.disk.run(name, Folder::delete).await {
            tracing::warn!("cannot drop {name} from the cache: {error}");
        }
    }

    /// Deletes all the copies, if they have come to take more than this.
    pub async fn clear_if_over(&self, bytes: u64) {
        /// However small a file is, it takes about this much.
        const BLOCK_BYTES: u64 = 4096;
        let files = self.disk.run("", Folder::survey).await.unwrap_or_default();
        if files.values().map(|it| it.bytes.max(BLOCK_BYTES)).sum::<u64>() > bytes {
            self.retain(|_| false).await;
        }
    }

    /// Deletes, in the background, the copies in every folder but these. They go [slowly](freeing), or as fast as new
    /// copies take their room.
    pub fn keep_only(&self, folders: Vec<String>) {
        self.keep_only_and_spare(folders, None);
    }

    /// [The same](Self::keep_only), but it also keeps the `spare` folder if that leaves as much room as it takes.
    pub fn keep_only_and_spare(&self, folders: Vec<String>, spare: Option<String>) {
        *self.sweeping.kept.lock() = folders;
        *self.sweeping.spare.lock() = spare;
        tokio::spawn(self.clone().sweep());
    }

    pub(crate) async fn has_room(&self, bytes: u64) -> bool {
        self.disk.run("", move |disk, _| Scratch::require_room(disk.root(), bytes as usize)).await.is_ok()
    }

    async fn sweep(self) {
        let Sweeping { kept, spare, written, turn } = &*self.sweeping;
        let _turn = turn.lock().await;
        written.store(0, Relaxed);
        let copies = self.disk.run("", Folder::survey).await.unwrap_or_default();
        let is_in = |name: &str, folder: &String| name.rsplit_once('/').is_some_and(|it| it.0 == folder);
        let is_spare = |name: &str| spare.lock().as_ref().is_some_and(|it| is_in(name, it));
        let affords_spare =
            self.has_room(copies.iter().filter(|it| is_spare(it.0)).map(|it| it.1.bytes).sum()).await;
        for (name, copy) in copies {
            let is_kept = kept.lock().iter().any(|it| is_in(&name, it)) || affords_spare && is_spare(&name);
            if name.contains('/') && !is_kept {
                self.drop_copy(&name).await;
                let taken = written.load(Relaxed).min(copy.bytes);
                written.fetch_sub(taken, Relaxed);
                tokio::time::sleep(freeing::pause_after(copy.bytes - taken)).await;
            }
        }
    }

    fn is_hung(&self) -> bool {
        self.hung_at.lock().is_some_and(|at| at.elapsed() < HUNG_FOR)
    }

    async fn unless_hung<T>(&self, opening: impl Future<Output = T>) -> Option<T> {
        if self.is_hung() {
            return None;
        }
        let opened = tokio::time::timeout(HUNG_AFTER, opening).await;
        opened.inspect_err(|_| *self.hung_at.lock() = Some(Instant::now())).ok()
    }

    fn disk_error(&self, name: &str, error: &io::Error) -> StoreError {
        ERRORS.disk.inc();
        StoreError::Disk {
            dir: self.disk.root().to_owned(),
            name: name.to_owned(),
            reason: error.to_string(),
        }
    }
}

impl InPlace {
    /// The copy is soon dropped, so it comes from the heap, and not from fresh pages that the system must first clear.
    fn read(mut file: &File, digest: Digest) -> io::Result<Self> {
        let mut copy = Vec::new();
        file.read_to_end(&mut copy)?;
        Self::of(if_intact(copy.into(), digest)?, file)
    }

    #[expect(unsafe_code, reason = "tables larger than memory are read in place")]
    fn of(intact: Bytes, file: &File) -> io::Result<Self> {
        // SAFETY: the cache is this node's alone, and a `Folder` never changes a file in place. It
        // renames a new one over it or unlinks it, and neither disturbs a map.
        let mapped = Bytes::from_owner(unsafe { Mmap::map(file) }?);
        if mapped != intact {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the copy on disk has changed"));
        }
        Ok(Self { intact, mapped })
    }
}

fn read_if_intact(file: &File, digest: Digest) -> io::Result<Bytes> {
    if_intact(read_into_memory(file, file.metadata()?.len() as usize)?, digest)
}

fn if_intact(copy: Bytes, digest: Digest) -> io::Result<Bytes> {
    if Digest::of(&copy) != digest {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "the copy on disk does not match its digest"));
    }
    Ok(copy)
}
