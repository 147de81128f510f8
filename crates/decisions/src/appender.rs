//! Adds bytes to a file as cheaply as they can be synced. Zeros always follow them.
//!
//! The zeros are written well ahead, since a sync takes half as long when the file's size and blocks stay the same.
//! Every write is of whole blocks, from memory that is aligned alike, so that it can pass the page cache by.

use std::{fs::File, io, os::unix::fs::FileExt};

use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_setfl};

const BLOCK_BYTES: usize = 4096;
/// Zeros ahead of a write this long would spare too few syncs to be worth writing its blocks twice.
const LONG_BYTES: usize = ZEROS.0.len() / 4;
pub static ZEROS: Blocks = Blocks([0; _]);

#[repr(align(4096))]
pub struct Blocks(pub [u8; 256 << 10]);

pub struct Appender {
    pub file: File,
    /// Where the zeros end.
    size: u64,
    /// More are written once fewer than this are left. It is random, so that a stream's copies do so at different
    /// moments, and the other two release the answers meanwhile.
    margin: u64,
    /// From `start` on, which is aligned, it holds the file's last bytes from the offset `at`, where a block begins.
    buffer: Vec<u8>,
    start: usize,
    at: u64,
    is_dirty: bool,
}

impl Appender {
    /// The file must be empty. One that `is_read_back` stays in the page cache, as any does where the system insists.
    pub fn new(file: File, is_read_back: bool) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        if !is_read_back {
            fcntl_setfl(&file, OFlags::DIRECT).ok();
        }
        let margin = getrandom::u64()? % (ZEROS.0.len() - LONG_BYTES) as u64;
        Ok(Self { file, size: 0, margin, buffer: Vec::new(), start: 0, at: 0, is_dirty: false })
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn is_dirty(&self) -> bool {
        self.is_dirty
    }

    pub fn add(&mut self, bytes: &[u8]) {
        if self.buffer.capacity() - self.buffer.len() < bytes.len() + BLOCK_BYTES {
            let mut larger = Vec::<u8>::with_capacity(2 * (self.buffer.len() + bytes.len() + BLOCK_BYTES));
            let start = larger.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
            larger.resize(start, 0);
            larger.extend_from_slice(&self.buffer[self.start..]);
            (self.buffer, self.start) = (larger, start);
        }
        self.buffer.extend_from_slice(bytes);
        self.is_dirty = true;
    }

    /// Writes all that has been added, so that it would survive a loss of power. It is of no use after an error.
    pub fn sync(&mut self) -> io::Result<()> {
        let held = self.buffer.len() - self.start;
        let whole = held - held % BLOCK_BYTES;
        self.buffer.resize(self.start + whole + BLOCK_BYTES, 0);
        self.make_room(whole + BLOCK_BYTES)?;
        self.write(&self.buffer[self.start..], self.at)?;
        self.buffer.truncate(self.start + held);
        self.buffer.drain(self.start..self.start + whole);
        (self.at, self.is_dirty) = (self.at + whole as u64, false);
        self.file.sync_data()
    }

    /// The room comes first, so that a full disk leaves nothing half written.
    fn make_room(&mut self, bytes: usize) -> io::Result<()> {
        let end = self.at + bytes as u64;
        let allocate = || fallocate(&self.file, FallocateFlags::empty(), self.size, end - self.size).is_ok();
        if bytes >= LONG_BYTES && (end <= self.size || allocate()) {
            self.size = end.max(self.size);
            return Ok(());
        }
        while self.size < end + self.margin {
            self.write(&ZEROS.0, self.size)?;
            self.size += ZEROS.0.len() as u64;
        }
        Ok(())
    }

    fn write(&self, blocks: &[u8], at: u64) -> io::Result<()> {
        match self.file.write_all_at(blocks, at) {
            // This file system cannot write such blocks directly after all.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                fcntl_setfl(&self.file, OFlags::empty())?;
                self.file.write_all_at(blocks, at)
            }
            written => written,
        }
    }
}

#[test]
fn the_file_has_what_was_added_and_then_zeros_whatever_the_sizes() {
    for is_read_back in [false, true] {
        let named = tempfile::NamedTempFile::new().unwrap();
        let (mut appender, mut added) =
            (Appender::new(named.reopen().unwrap(), is_read_back).unwrap(), Vec::new());
        for (byte, count) in (1..).zip([1, BLOCK_BYTES - 1, BLOCK_BYTES, 1 << 20, 7, 300_000, 60_000, 5000]) {
            added.extend(vec![byte; count]);
            added[added.len() - count..].chunks(3000).for_each(|piece| appender.add(piece));
            appender.sync().unwrap();
            let found = std::fs::read(named.path()).unwrap();
            let rest = found.strip_prefix(&added[..]).expect("the bytes are there");
            assert!(!rest.is_empty() && rest.iter().all(|&byte| byte == 0));
            assert_eq!(found.len() as u64, appender.size());
        }
    }
}
