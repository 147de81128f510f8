//! Adds bytes to a file as cheaply as they can be synced. Zeros always follow them.
//!
//! The zeros are written well ahead, since a sync takes half as long when the file's size and blocks stay the same.

use std::{fs::File, io, os::unix::fs::FileExt, thread, time::Duration};

use rustix::fs::{FallocateFlags, fallocate};

static ZEROS: [u8; 256 << 10] = [0; _];
/// Zeros ahead of a write this long would spare too few syncs to be worth writing its blocks twice.
const LONG_BYTES: usize = ZEROS.len() / 4;

/// The most zeros that a file begins with. Even for 64 idle gateways, they must not fill a mirror's room for segments.
const MAX_FIRST_ZEROS: u64 = 31 << 20;
/// A file's first zeros take at most the free room divided by this, since the decisions themselves need the rest.
const ROOM_PER_FIRST_ZERO: u64 = 64;
/// All of a stream's copies write their first zeros at once, so none may keep its disk busy. The most take half a second.
const PAUSE_BETWEEN_ZEROS: Duration = Duration::from_millis(3);

pub struct Appender {
    pub file: File,
    /// Where the zeros end.
    size: u64,
    /// More are written once fewer than this are left. It is random, so that a stream's copies do so at different
    /// moments, and the other two release the answers meanwhile.
    margin: u64,
    /// Where the zeros begin.
    length: u64,
    /// How many of the `length` bytes came in short writes.
    in_short_writes: u64,
    unwritten: Vec<u8>,
}

/// The most that a file may take before it is needed, on a disk with this much room.
pub fn most_zeros(room: u64) -> u64 {
    MAX_FIRST_ZEROS.min(room / ROOM_PER_FIRST_ZERO)
}

impl Appender {
    /// Wraps a file. Unless that is empty, it must be [prepared](Self::prepare) before anything rests on it.
    pub fn new(file: File) -> io::Result<Self> {
        let margin = getrandom::u64()? % (ZEROS.len() - LONG_BYTES) as u64;
        Ok(Self { file, size: 0, margin, length: 0, in_short_writes: 0, unwritten: Vec::new() })
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// How many zeros a file should begin with, if it is likely to get what this one has and the disk has this `room`.
    pub fn zeros_for_another(&self, room: u64) -> u64 {
        if self.in_short_writes < self.length / 8 {
            0
        } else {
            (self.length + self.length / 4).min(most_zeros(room))
        }
    }

    /// Writes zeros up to about this size, or until the file `is_needed`. Later writes then take no fresh memory, which
    /// a virtual machine may wait long for, and their syncs have no new blocks to record.
    ///
    /// Whatever a used file still holds beyond the zeros is cut off for good, since it would pass for further entries.
    pub fn prepare(&mut self, size: u64, is_needed: impl Fn() -> bool) -> io::Result<()> {
        let (before, used) = (self.size, self.file.metadata()?.len());
        // Cutting a little off would free blocks, only to take them again next time.
        let size = if used <= size + size / 4 { size.max(used) } else { size };
        while self.size < size && !is_needed() {
            cluster::pacing::write_at(&self.file, &ZEROS, self.size)?;
            self.size += ZEROS.len() as u64;
            thread::sleep(PAUSE_BETWEEN_ZEROS);
        }
        if used > self.size {
            self.file.set_len(self.size)?;
        }
        if used > before || (self.size > before && !is_needed()) { self.file.sync_data() } else { Ok(()) }
    }

    pub fn is_dirty(&self) -> bool {
        !self.unwritten.is_empty()
    }

    pub fn add(&mut self, bytes: &[u8]) {
        self.unwritten.extend_from_slice(bytes);
    }

    /// Writes all that has been added, so that it would survive a loss of power.
    pub fn sync(&mut self) -> io::Result<()> {
        let end = self.length + self.unwritten.len() as u64;
        self.make_room(end + 1)?;
        self.file.write_all_at(&self.unwritten, self.length)?;
        self.length = end;
        if self.unwritten.len() < LONG_BYTES {
            self.in_short_writes += self.unwritten.len() as u64;
        }
        self.unwritten.clear();
        self.file.sync_data()
    }

    /// The room comes first, so that a full disk leaves nothing half written.
    fn make_room(&mut self, size: u64) -> io::Result<()> {
        let allocate = || fallocate(&self.file, FallocateFlags::empty(), self.size, size - self.size).is_ok();
        if self.unwritten.len() >= LONG_BYTES && (size <= self.size || allocate()) {
            self.size = size.max(self.size);
            return Ok(());
        }
        while self.size < size + self.margin {
            self.file.write_all_at(&ZEROS, self.size)?;
            self.size += ZEROS.len() as u64;
        }
        Ok(())
    }
}

#[test]
fn the_file_has_what_was_added_and_then_zeros_whatever_the_sizes() {
    let named = tempfile::NamedTempFile::new().unwrap();
    let (mut appender, mut added) = (Appender::new(named.reopen().unwrap()).unwrap(), Vec::new());
    for (byte, count) in (1..).zip([1, ZEROS.len() - 1, 1 << 20, 7, 300_000, 60_000, 5000]) {
        added.extend(vec![byte; count]);
        appender.add(&added[added.len() - count..]);
        appender.sync().unwrap();
        appender.prepare(if byte == 4 { appender.zeros_for_another(u64::MAX) } else { 0 }, || false).unwrap();
        let found = std::fs::read(named.path()).unwrap();
        let rest = found.strip_prefix(&added[..]).expect("the bytes are there");
        assert!(!rest.is_empty() && rest.iter().all(|&byte| byte == 0));
        assert_eq!(found.len() as u64, appender.size());
    }
}

#[test]
fn the_next_files_zeros_leave_a_nearly_full_disk_its_room() {
    let mut appender = Appender::new(tempfile::tempfile().unwrap()).unwrap();
    for _ in 0..32 {
        appender.add(&[1; LONG_BYTES / 2]);
        appender.sync().unwrap();
    }
    assert!(appender.zeros_for_another(1 << 30) > 1 << 20);
    assert!(appender.zeros_for_another(1 << 20) < 1 << 15);
}
