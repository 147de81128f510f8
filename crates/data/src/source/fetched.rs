//! Fetching each stretch of a remote table once, in large reads, however often its bytes are then parsed.
//!
//! They wait in memory while the stretch is binned, or in nameless files from one pass to the next. Whatever finds no
//! room, or is damaged there, is read from the table again.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, LazyLock},
};

use bytes::Bytes;
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Entry, Source, Storage, Stretch, first_error,
    hashing::{LEAF_BYTES, Leaves, cut, leaves_of},
};
use crate::{DataError, Problem, Scratch};

/// One read from a disk, and over a network.
const BLOCK_BYTES: [u64; 2] = [1 << 20, 8 << 20];
/// A longer stretch waits on the disk even while it is binned.
const MAX_BYTES_IN_MEMORY: u64 = 768 << 20;
/// The blocks on a disk all go once it cannot spare this much more.
const LOW_DISK_BYTES: usize = 1 << 30;

/// These threads mostly wait, and bound the reads that one process has under way.
static FETCHERS: LazyLock<ThreadPool> =
    LazyLock::new(|| ThreadPoolBuilder::new().num_threads(12).build().expect("threads can be started"));

/// A remote table, behind what has been fetched of it.
pub(super) struct Fetched {
    remote: Arc<dyn Storage>,
    /// By the name of the file, and where in it each ends and begins. Neighbouring stretches' overlap by a leaf.
    blocks: Mutex<BTreeMap<Key, Arc<Block>>>,
}

type Key = (String, u64, u64);

struct Block {
    start: u64,
    bytes: Bytes,
    leaves: Leaves,
    /// One for each leaf, if it lies on the disk.
    checksums: Vec<u64>,
}

impl Block {
    fn is_on_disk(&self) -> bool {
        !self.checksums.is_empty()
    }

    /// As many of these bytes of its file as it has, from the first on, unless they are damaged.
    fn read(&self, range: Range<u64>) -> Option<Bytes> {
        let within = range.start - self.start..(range.end - self.start).min(self.bytes.len() as u64);
        let leaves = leaves_of(&within);
        let checked = self.bytes.chunks(LEAF_BYTES as usize).zip(&self.checksums);
        let is_intact = checked.take(leaves.end).skip(leaves.start).all(|(leaf, &sum)| xxh3_64(leaf) == sum);
        is_intact.then(|| self.bytes.slice(within.start as usize..within.end as usize))
    }
}

impl Fetched {
    fn block_at(&self, file: &Entry, offset: u64) -> Option<Arc<Block>> {
        let blocks = self.blocks.lock();
        let ((name, ..), block) = blocks.range((file.name.clone(), offset + 1, 0)..).next()?;
        (*name == file.name && block.start <= offset).then(|| block.clone())
    }

    /// Blocks take at most half of what the disk has to spare.
    fn has_room(&self) -> bool {
        let taken: usize =
            self.blocks.lock().values().filter(|it| it.is_on_disk()).map(|it| it.bytes.len()).sum();
        Scratch::require_room(&Scratch::folder(), taken + 2 * LOW_DISK_BYTES).is_ok()
    }
}

impl Storage for Fetched {
    fn list(&self) -> Result<Vec<Entry>, Problem> {
        self.remote.list()
    }

    fn read(&self, file: &Entry, mut range: Range<u64>) -> Result<Bytes, Problem> {
        let mut pieces = Vec::new();
        while !range.is_empty() {
            let held = self.block_at(file, range.start).and_then(|block| block.read(range.clone()));
            let piece = held.map_or_else(|| self.remote.read(file, range.clone()), Ok)?;
            range.start += piece.len() as u64;
            pieces.push(piece);
        }
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    fn is_remote(&self) -> bool {
        true
    }

    fn is_remote_at(&self, file: &Entry, offset: u64) -> bool {
        self.block_at(file, offset).is_none()
    }
}

/// A stretch's bytes, which go with this.
pub(crate) struct Held<'a>(&'a Source, &'a Stretch);

impl Source {
    pub fn is_remote(&self) -> bool {
        self.storage.is_remote()
    }

    /// Lets a remote table keep what it fetches in this machine's [`Scratch`].
    #[must_use]
    pub fn fetched_once(self) -> Self {
        if !self.storage.is_remote() {
            return self;
        }
        let fetched = Arc::new(Fetched { remote: self.storage, blocks: Mutex::default() });
        Self { storage: fetched.clone(), fetched: Some(fetched), ..self }
    }

    /// Fetches what the disk has room for, of a stretch that will be read several times.
    pub(super) fn fetch_ahead(&self, stretch: &Stretch) -> Result<(), DataError> {
        let Some(fetched) = &self.fetched else { return Ok(()) };
        let blocks = self.blocks(stretch).into_par_iter().with_max_len(1).filter(|_| fetched.has_room());
        FETCHERS.install(|| blocks.try_for_each(|block| self.fetch_block(block, true).map(drop)))
    }

    /// For a stretch's last reading.
    pub(crate) fn hold<'a>(&'a self, stretch: &'a Stretch) -> Held<'a> {
        Held(self, stretch)
    }

    /// Each with the number of its file.
    fn blocks(&self, stretch: &Stretch) -> Vec<(usize, Range<u64>)> {
        let blocks = |(file, bytes): (usize, Range<u64>)| {
            let end = bytes.end.next_multiple_of(LEAF_BYTES).min(self.files[file].len);
            let most = BLOCK_BYTES[usize::from(self.storage.is_remote())];
            cut(bytes.start - bytes.start % LEAF_BYTES..end, most).map(move |block| (file, block))
        };
        self.spans(stretch).into_iter().flat_map(blocks).collect()
    }

    fn key(&self, (file, bytes): &(usize, Range<u64>)) -> Key {
        (self.files[*file].name.clone(), bytes.end, bytes.start)
    }

    fn fetch_block(&self, block: (usize, Range<u64>), is_for_disk: bool) -> Result<Leaves, DataError> {
        let (key, (file, range)) = (self.key(&block), block);
        if let Some(block) = self.fetched.as_ref().and_then(|it| it.blocks.lock().get(&key).cloned()) {
            return Ok(block.leaves.clone());
        }
        let (storage, start) = (self.fetched.as_ref().map_or(&self.storage, |it| &it.remote), range.start);
        let mut bytes = storage.read(&self.files[file], range).map_err(|problem| self.error(problem))?;
        let (leaves, mut checksums) = (self.hash(file, start, &bytes), Vec::new());
        let Some(fetched) = &self.fetched else { return Ok(leaves) };
        if is_for_disk {
            checksums.extend(bytes.chunks(LEAF_BYTES as usize).map(xxh3_64));
            match fetched.has_room().then(|| Scratch::file_of(&bytes)) {
                Some(Ok(mapped)) => bytes = mapped,
                _ => return Ok(leaves),
            }
        }
        fetched.blocks.lock().insert(key, Block { start, bytes, leaves: leaves.clone(), checksums }.into());
        Ok(leaves)
    }
}

impl Held<'_> {
    /// Reads whatever has not been fetched yet, unless `carry_on` fails, and gives the hashes of all its bytes.
    pub fn fetch(
        &self,
        carry_on: impl Fn() -> Result<(), DataError> + Sync,
    ) -> Result<Vec<Leaves>, DataError> {
        let (source, blocks) = (self.0, self.0.blocks(self.1));
        let is_long = blocks.iter().map(|(_, it)| it.end - it.start).sum::<u64>() > MAX_BYTES_IN_MEMORY;
        let fetch = |block| carry_on().and_then(|()| source.fetch_block(block, is_long));
        match source.storage.is_remote() {
            true => FETCHERS.install(|| blocks.into_par_iter().with_max_len(1).map(fetch).collect()),
            false => first_error(blocks.into_par_iter().map(fetch)),
        }
    }

    /// Leaves a disk that is filling up to what cannot be fetched again.
    pub fn give_way(&self) {
        if let Some(fetched) = &self.0.fetched
            && Scratch::require_room(&Scratch::folder(), LOW_DISK_BYTES).is_err()
        {
            fetched.blocks.lock().retain(|_, block| !block.is_on_disk());
        }
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        let Some(fetched) = &self.0.fetched else { return };
        for block in self.0.blocks(self.1) {
            // It is freed outside the lock.
            let _block = fetched.blocks.lock().remove(&self.0.key(&block));
        }
    }
}
