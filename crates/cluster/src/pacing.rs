//! Writing much to a disk without delaying the syncs that answers wait for.
//!
//! Left to itself, the system gathers a file's pages and then queues them all at once, and any other file's sync waits
//! behind them. So a bulk writer sends each piece to the disk, and waits for it, before it writes the next, and a
//! process's writers take turns. A sync then waits for about one piece from each process.

use std::{fs::File, io, os::unix::fs::FileExt, time::Duration};

use parking_lot::Mutex;

/// How much a bulk writer sends at once. An answer waits for about five turns at the disk, each behind a piece from
/// every process, which at 1 MB would be 15 ms. A smaller piece would cost more on a disk that is far away.
pub const PIECE_BYTES: usize = 256 << 10;
/// Less than this delays nobody, and is not worth a wait.
const LEAST_BYTES: usize = PIECE_BYTES / 2;
/// A piece goes out of turn after this long, so that a call that hangs, or another disk that is slow, stops no writer.
const LONGEST_WAIT_FOR_TURN: Duration = Duration::from_millis(20);

static TURN: Mutex<()> = Mutex::new(());

/// Writes the bytes a piece at a time. That promises nothing about a loss of power, which still takes a sync.
pub fn write_at(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    for (piece, at) in bytes.chunks(PIECE_BYTES).zip((offset..).step_by(PIECE_BYTES)) {
        file.write_all_at(piece, at)?;
        if piece.len() >= LEAST_BYTES {
            let _turn = TURN.try_lock_for(LONGEST_WAIT_FOR_TURN);
            write_out(file, at, piece.len())?;
        }
    }
    Ok(())
}

/// Writes to a file that nobody will sync, paced only if it `is_paced`. Such a file may be gone before the system would
/// write it, so pacing pays only on a disk whose syncs others wait for.
pub(crate) fn write_at_if(is_paced: bool, file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    if is_paced { write_at(file, bytes, offset) } else { file.write_all_at(bytes, offset) }
}

/// Waits for these bytes to reach the disk. Unlike a sync, it leaves the file system's journal and the disk's cache
/// alone.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library that we use wraps this call")]
fn write_out(file: &File, offset: u64, bytes: usize) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    let flags =
        libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call is given no memory, and the descriptor is open.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), offset as _, bytes as _, flags) } == 0 {
        return Ok(());
    }
    // Sync only if the call is not supported. A disk's failure is reported only once, so a sync would hide it.
    let error = io::Error::last_os_error();
    match error.raw_os_error() {
        Some(libc::ENOSYS | libc::EINVAL | libc::EOPNOTSUPP | libc::EPERM) => file.sync_data(),
        _ => Err(error),
    }
}

#[cfg(not(target_os = "linux"))]
fn write_out(file: &File, _offset: u64, _bytes: usize) -> io::Result<()> {
    file.sync_data()
}

#[test]
fn a_writer_that_keeps_its_turn_stops_no_other() {
    let (_turn, file) = (TURN.lock(), tempfile::tempfile().unwrap());
    write_at(&file, &[1; PIECE_BYTES], 0).unwrap();
    assert_eq!(file.metadata().unwrap().len(), PIECE_BYTES as u64);
}

#[test]
fn every_byte_lands_in_its_place_whatever_the_length() {
    for length in [0, 1, LEAST_BYTES, PIECE_BYTES, 2 * PIECE_BYTES + 7] {
        let (file, bytes) =
            (tempfile::NamedTempFile::new().unwrap(), Vec::from_iter((0..length).map(|at| (at % 251) as u8)));
        write_at(file.as_file(), &[9; 3], 0).and_then(|()| write_at(file.as_file(), &bytes, 3)).unwrap();
        assert!(std::fs::read(file.path()).unwrap() == [&[9; 3], &bytes[..]].concat());
    }
}
