//! Fetching an object's shards in parallel, each straight into its place.

use std::{
    io::{self, ErrorKind, Read},
    sync::{Arc, LazyLock, Weak},
};

use bytes::{Buf, Bytes};
use charter::Digest;
use data::Scratch;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::{sync::Semaphore, time::timeout};

use super::{
    AT_ONCE, Index, Shard, mapped,
    room::{Room, SMALL_BYTES, Slot},
};
use crate::{
    blocking,
    cache::Cache,
    store::{Store, StoreError, folder::DISK_TIMEOUT, name_by_digest},
    threads::giving_way,
};

/// Shards on their way, for all of a cache's objects together. More would only queue on the link, ahead of answers.
const FETCHES: usize = 16;
/// Of a small object's shards, so many are synced to the disk at once.
const SMALL_COPIES: usize = 4;

/// What a cache's loads share.
pub(crate) struct Turns {
    fetches: Semaphore,
    /// Threads of low priority, if they were many, would together outweigh those that answer clients.
    cores: Semaphore,
    disk: Semaphore,
}

impl Default for Turns {
    fn default() -> Self {
        static CORES: LazyLock<usize> =
            LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
        Self { fetches: Semaphore::new(FETCHES), cores: Semaphore::new(*CORES), disk: Semaphore::new(1) }
    }
}

struct Joining {
    store: Store,
    cache: Option<Cache>,
    turns: Arc<Turns>,
    folder: String,
    index: Index,
    header: Bytes,
}

/// Why a shard is not in its place.
enum Unplaced {
    Unreadable(io::Error),
    Damaged,
    NoRoom(io::Error),
}

/// `header`, and then the shards.
pub(super) async fn join_after(
    (store, cache): (&Store, Option<&Cache>),
    header: Bytes,
    folder: &str,
    index: &Index,
) -> Result<Bytes, StoreError> {
    static WITHOUT_A_CACHE: LazyLock<Arc<Turns>> = LazyLock::new(Arc::default);
    let turns = cache.map_or_else(|| WITHOUT_A_CACHE.clone(), Cache::turns);
    let (store, cache) = (store.clone(), cache.cloned());
    let gives_way = cache.as_ref().is_some_and(Cache::is_resident) && index.bytes() > SMALL_BYTES;
    let joining = Joining { store, cache, turns, folder: folder.into(), index: index.clone(), header };
    if gives_way { giving_way(joining.run()).await } else { Box::pin(joining.run()).await }
}

impl Joining {
    async fn run(self) -> Result<Bytes, StoreError> {
        let is_small = self.index.bytes() <= SMALL_BYTES;
        let dir = self.cache.as_ref().map_or_else(|| Some(Scratch::folder()), Cache::spill_dir);
        if let Some(dir) = dir.filter(|_| !is_small) {
            if let Some(file) = self.already_mapped().await {
                return Ok(file);
            }
            let bytes = self.index.bytes();
            let is_paced = self.cache.as_ref().is_some_and(Cache::is_paced);
            let room = timeout(DISK_TIMEOUT, blocking(move || Room::on_disk(&dir, bytes, is_paced))).await;
            match self.fill(room.unwrap_or_else(|late| Err(late.into()))).await {
                Err(error @ StoreError::Disk { .. }) => tracing::warn!("using memory instead: {error}"),
                on_disk => return Ok(self.in_place_of_copies(on_disk?.0).await),
            }
        }
        let (joined, uncached) = self.fill(Room::in_memory(self.header.len() + self.index.bytes())).await?;
        let joined = Arc::new(joined);
        if is_small {
            let copies = Vec::from_iter(uncached.into_iter().map(|at| self.keep_copy(&joined, at).map(drop)));
            stream::iter(copies).buffer_unordered(SMALL_COPIES).collect::<()>().await;
        } else {
            // The disk may be slower than the store, and only a restart needs the copies.
            tokio::spawn(self.keep_copies(Arc::downgrade(&joined), uncached));
        }
        Ok(mapped::shared(joined))
    }

    /// A reader that has no cache wants to know what the store holds, so it gets none.
    async fn already_mapped(&self) -> Option<Bytes> {
        let file = self.cache.as_ref().and_then(|_| mapped::find(self.index.digest()))?;
        if file.len() != self.header.len() + self.index.bytes() || !file.starts_with(&self.header) {
            return None;
        }
        let is_intact = |(shard, bytes): (&Shard, _)| {
            let (digest, bytes) = (shard.digest, file.slice(self.header.len()..).slice(bytes));
            blocking(move || Digest::from(blake3::hash(&bytes)) == digest)
        };
        let checks = Vec::from_iter(self.index.shards.iter().zip(self.index.byte_ranges()).map(is_intact));
        stream::iter(checks).buffer_unordered(AT_ONCE).all(std::future::ready).await.then_some(file)
    }

    /// Offers the file to the cache's other users, and deletes any copies of its shards, which would double its room.
    async fn in_place_of_copies(&self, file: Bytes) -> Bytes {
        let Some(cache) = &self.cache else { return file };
        for shard in &self.index.shards {
            cache.drop_copy(&format!("{}/{}", self.folder, shard.digest)).await;
        }
        mapped::offer(self.index.digest(), file)
    }

    /// Also returns the shards that the cache lacked.
    async fn fill(&self, room: io::Result<Room>) -> Result<(Bytes, Vec<usize>), StoreError> {
        let sizes =
            [self.header.len()].into_iter().chain(self.index.shards.iter().map(|it| it.bytes as usize));
        let (mut slots, contents) = room.map_err(|error| self.no_room(&error))?.divide(sizes);
        let (mut first, mut header) = (slots.remove(0), self.header.clone().reader());
        let written = blocking(move || first.fill(|piece| header.read_exact(piece)));
        written.await.map_err(|error| self.no_room(&error))?;

        let fetches = Vec::from_iter(slots.into_iter().enumerate().map(|(at, slot)| self.fetch(at, slot)));
        let uncached: Vec<_> = stream::iter(fetches).buffer_unordered(FETCHES).try_collect().await?;
        Ok((contents().map_err(|error| self.no_room(&error))?, uncached.into_iter().flatten().collect()))
    }

    /// Returns the shard's number, unless the cache had it.
    async fn fetch(&self, at: usize, mut slot: Slot) -> Result<Option<usize>, StoreError> {
        let (_turn, digest) = (self.turns.fetches.acquire().await, self.index.shards[at].digest);
        let name = name_by_digest(&self.folder, digest)?;
        if let Some(cache) = &self.cache
            && let Some(file) = cache.copy_of(&name).await
        {
            let Some((unfilled, _)) = self.place(slot, file, digest).await? else { return Ok(None) };
            tracing::warn!("fetching {name} again: the copy on disk is damaged");
            slot = unfilled;
        }
        match self
            .place(slot, self.store.reader(&name, self.index.shards[at].bytes as usize).await?, digest)
            .await?
        {
            None => Ok(Some(at)),
            Some((_, Some(error))) => Err(self.store.unreachable("read", &name, &error.into())),
            Some((_, None)) => Err(self.store.corrupt(name)),
        }
    }

    /// Gives the slot back if the source is not that shard, with the error if it could not be read.
    async fn place(
        &self,
        mut slot: Slot,
        source: impl Read + Send + 'static,
        digest: Digest,
    ) -> Result<Option<(Slot, Option<io::Error>)>, StoreError> {
        let _turn = self.turns.cores.acquire().await;
        let placed = blocking(move || (read_checked(source, &mut slot, digest), slot));
        match timeout(DISK_TIMEOUT, placed).await.map_err(|late| self.no_room(&late.into()))? {
            (Ok(()), _) => Ok(None),
            (Err(Unplaced::Damaged), slot) => Ok(Some((slot, None))),
            (Err(Unplaced::Unreadable(error)), slot) => Ok(Some((slot, Some(error)))),
            (Err(Unplaced::NoRoom(error)), _) => Err(self.no_room(&error)),
        }
    }

    /// It stops once nobody else needs the object.
    async fn keep_copies(self, joined: Weak<Bytes>, shards: Vec<usize>) {
        for at in shards {
            let _turn = self.turns.disk.acquire().await;
            let Some(joined) = joined.upgrade() else { return };
            if !self.keep_copy(&joined, at).await {
                return;
            }
        }
    }

    /// Returns whether there is a disk that took it.
    async fn keep_copy(&self, joined: &Bytes, at: usize) -> bool {
        let Some(cache) = &self.cache else { return false };
        let shard = joined.slice(self.header.len()..).slice(self.index.byte_ranges().swap_remove(at));
        cache.keep_copy(&format!("{}/{}", self.folder, self.index.shards[at].digest), shard).await
    }

    fn no_room(&self, error: &io::Error) -> StoreError {
        let dir = self.cache.as_ref().map_or_else(Scratch::folder, |cache| cache.dir().into());
        StoreError::Disk { dir, name: self.folder.clone(), reason: error.to_string() }
    }
}

/// What is hashed is the slot's own copy, so nothing can change between the check and the use.
fn read_checked(mut source: impl Read, slot: &mut Slot, digest: Digest) -> Result<(), Unplaced> {
    let mut hasher = blake3::Hasher::new();
    slot.fill(|piece| {
        source.read_exact(piece).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => Unplaced::Damaged,
            _ => Unplaced::Unreadable(error),
        })?;
        hasher.update(piece);
        Ok::<_, Unplaced>(())
    })?;
    let has_ended = source.read(&mut [0]).map_err(Unplaced::Unreadable)? == 0;
    if has_ended && Digest::from(hasher.finalize()) == digest { Ok(()) } else { Err(Unplaced::Damaged) }
}

impl From<io::Error> for Unplaced {
    fn from(error: io::Error) -> Self {
        Self::NoRoom(error)
    }
}
