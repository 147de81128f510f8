//! Which disk a node's part of the log is on, and how much of it the log may take.

use std::{
    fs,
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use charter::Digest;
use tempfile::NamedTempFile;

use crate::{
    appender::Appender,
    segment::{self, Identity},
};

/// A mirror leaves this much for the rest of its embedder, or a twentieth of a smaller disk.
const RESERVED_BYTES: u64 = 256 << 20;
/// A node begins no segment while it holds this much in others. Its copies then go no faster than it converts them.
const MAX_SEGMENT_BYTES: u64 = 2 << 30;
/// From this much on, it lets nothing slow its converting down.
const CROWDED_BYTES: u64 = MAX_SEGMENT_BYTES / 4;
const ROOM_POLL: Duration = Duration::from_millis(50);
/// A file of random bytes beside the log's folders.
const NAME_FILE: &str = "disk-name";

/// Names one node's disk, under whichever address and in whichever process it is reached.
pub type DiskName = u64;

/// Where a node keeps all its segments.
#[derive(Clone)]
pub struct Disk {
    root: PathBuf,
    keeps_a_reserve: bool,
}

impl Disk {
    pub fn of_a_gateway(root: &Path) -> Self {
        Self { root: root.into(), keeps_a_reserve: false }
    }

    pub fn of_a_mirror(root: &Path) -> Self {
        Self { root: root.into(), keeps_a_reserve: true }
    }

    /// Makes this folder, and writes and syncs as much there as a new segment would.
    pub fn try_out(&self, folder: &Path) -> io::Result<()> {
        cluster::durable::make_folder(folder)?;
        self.wait_for_room()?;
        Appender::new(tempfile::tempfile_in(folder)?)?.sync()
    }

    /// A folder that was copied from another has a name of its own, since its file is another one.
    pub fn name(&self) -> io::Result<DiskName> {
        let file = self.root.with_file_name(NAME_FILE);
        if !file.exists() {
            let mut draft = NamedTempFile::new_in(file.with_file_name(""))?;
            draft.write_all(&getrandom::u64()?.to_le_bytes())?;
            // Of those who name it at once, the first wins.
            if let Err(failed) = draft.persist_noclobber(&file)
                && failed.error.kind() != ErrorKind::AlreadyExists
            {
                return Err(failed.error);
            }
        }
        let digest = Digest::of_json(&(fs::read(&file)?, Identity::of(&fs::metadata(&file)?)));
        Ok(u64::from_le_bytes(*digest.0.first_chunk().expect("a digest is longer")))
    }

    /// The bytes that the log may yet take. A disk that cannot say is left to fail its writes.
    pub fn room(&self) -> u64 {
        let usable = |(free, all): (u64, u64)| {
            free.saturating_sub(if self.keeps_a_reserve { reserve(all) } else { 0 })
        };
        room(&self.root).ok().filter(|&(_, all)| all > 0).map_or(u64::MAX, usable)
    }

    pub fn is_crowded(&self) -> bool {
        bytes_in(&self.root) > CROWDED_BYTES
    }

    pub fn wait_for_room(&self) -> io::Result<()> {
        while bytes_in(&self.root) > MAX_SEGMENT_BYTES {
            thread::sleep(ROOM_POLL);
        }
        if self.keeps_a_reserve { check_room(&self.root) } else { Ok(()) }
    }
}

/// The bytes in a folder, without drafts, since no converting would free those.
fn bytes_in(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| {
        entry.metadata().map_or(0, |found| if found.is_dir() { bytes_in(&entry.path()) } else { found.len() })
    };
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter(|entry| !segment::is_a_draft(&entry.file_name())).map(size).sum()
}

/// The bytes that are free on this folder's disk, and all that it has.
pub fn room(folder: &Path) -> io::Result<(u64, u64)> {
    let disk = rustix::fs::statvfs(folder)?;
    Ok((disk.f_bavail.saturating_mul(disk.f_frsize), disk.f_blocks.saturating_mul(disk.f_frsize)))
}

fn reserve(disk_bytes: u64) -> u64 {
    RESERVED_BYTES.min(disk_bytes / 20)
}

pub fn check_room(folder: &Path) -> io::Result<()> {
    let (free, all) = room(folder)?;
    if free < reserve(all) {
        return Err(io::Error::other("the disk is nearly full, so make room on it or in the bank's store"));
    }
    Ok(())
}

/// Nothing would ever free that room, so the mirror would begin no further segment.
#[test]
fn the_zeros_of_64_idle_gateways_do_not_use_up_a_mirrors_room() {
    let root = tempfile::tempdir().unwrap();
    for gateway in 0..64 {
        let segment = fs::File::create(root.path().join(gateway.to_string())).unwrap();
        segment.set_len(crate::appender::most_zeros(u64::MAX)).unwrap();
    }
    assert!(bytes_in(root.path()) < MAX_SEGMENT_BYTES);
}
