//! How much of a node's disk the log may take.

use std::{io, path::Path};

/// A mirror leaves this much for the rest of its embedder, or a twentieth of a smaller disk.
const RESERVED_BYTES: u64 = 256 << 20;

/// The bytes that are free on this folder's disk, and all that it has.
pub fn room(folder: &Path) -> io::Result<(u64, u64)> {
    let disk = rustix::fs::statvfs(folder)?;
    Ok((disk.f_bavail.saturating_mul(disk.f_frsize), disk.f_blocks.saturating_mul(disk.f_frsize)))
}

pub fn check_room(folder: &Path) -> io::Result<()> {
    let (free, all) = room(folder)?;
    if free < RESERVED_BYTES.min(all / 20) {
        return Err(io::Error::other("the disk is nearly full, so make room on it or in the bank's store"));
    }
    Ok(())
}
