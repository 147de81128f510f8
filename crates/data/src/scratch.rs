//! Working room for something that has an entry for every customer.

use std::{
    io::{self, Write},
    ops::{Deref, DerefMut},
    path::{Path, PathBuf},
    sync::OnceLock,
};

use bytes::Bytes;
use memmap2::{Mmap, MmapMut};
use rustix::fs::{FallocateFlags, fallocate, statvfs};

/// Nameless files leave so much of a disk free, for what a node cannot keep in memory instead.
const RESERVE_BYTES: u64 = 256 << 20;

static FOLDER: OnceLock<PathBuf> = OnceLock::new();

/// Bytes that begin as zeros. Many lie in a file with no name, whose pages the system may take back. They fall back on
/// memory if the disk has no room. Write them in order, or the system writes each page out many times.
pub struct Scratch(Pages);

enum Pages {
    /// With its length in bytes. Words keep it as well aligned as its users need.
    Memory(Vec<u64>, usize),
    Mapped(MmapMut),
}

impl Scratch {
    /// So few bytes are not worth a file.
    pub const SMALL_BYTES: usize = 16 << 20;

    /// Chooses the folder for all of this process's nameless files. Only the first choice counts.
    pub fn keep_in(folder: PathBuf) {
        FOLDER.set(folder).ok();
    }

    /// It is the system's temporary folder, unless another was chosen.
    pub fn folder() -> PathBuf {
        FOLDER.get().cloned().unwrap_or_else(std::env::temp_dir)
    }

    /// Fails unless a folder's disk can spare so many more bytes.
    pub fn require_room(folder: &Path, bytes: usize) -> io::Result<()> {
        let disk = statvfs(folder)?;
        let has_room =
            disk.f_bavail.saturating_mul(disk.f_frsize) >= RESERVE_BYTES.saturating_add(bytes as u64);
        if has_room { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    /// A copy in a nameless file, which takes no descriptor.
    #[expect(unsafe_code, reason = "what may be larger than memory is read in place")]
    pub(crate) fn file_of(bytes: &[u8]) -> io::Result<Bytes> {
        let mut file = tempfile::tempfile_in(Self::folder())?;
        file.write_all(bytes)?;
        // SAFETY: the file has no name, and this is its last handle.
        unsafe { Mmap::map(&file) }.map(Bytes::from_owner)
    }

    pub fn zeros(bytes: usize) -> Self {
        let mapped = (bytes > Self::SMALL_BYTES).then(|| map(bytes).ok()).flatten();
        Self(mapped.map_or_else(|| Pages::Memory(vec![0; bytes.div_ceil(8)], bytes), Pages::Mapped))
    }
}

#[expect(unsafe_code, reason = "what may be larger than memory is written in place")]
fn map(bytes: usize) -> io::Result<MmapMut> {
    Scratch::require_room(&Scratch::folder(), bytes)?;
    let file = tempfile::tempfile_in(Scratch::folder())?;
    // The room is taken now, since a write through a map could not report a full disk.
    fallocate(&file, FallocateFlags::empty(), 0, bytes as u64)?;
    // SAFETY: the file has no name, and this is its last handle.
    unsafe { MmapMut::map_mut(&file) }
}

impl Deref for Scratch {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.0 {
            Pages::Memory(words, bytes) => &bytemuck::cast_slice(words)[..*bytes],
            Pages::Mapped(pages) => pages,
        }
    }
}

impl DerefMut for Scratch {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.0 {
            Pages::Memory(words, bytes) => &mut bytemuck::cast_slice_mut(words)[..*bytes],
            Pages::Mapped(pages) => pages,
        }
    }
}

impl AsRef<[u8]> for Scratch {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl From<Scratch> for Bytes {
    fn from(scratch: Scratch) -> Self {
        Self::from_owner(scratch)
    }
}
