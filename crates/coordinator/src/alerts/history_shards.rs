//! A shard of the alerts' [`History`] as the bank's store has it. A night puts it twice and reads it five times.

use std::ops::Range;

use bytes::Bytes;
use model::{WeightsError, alerts::History};

/// It halves a history. The next levels take far longer to gain another tenth.
const LEVEL: i32 = 1;

/// This blocks.
pub fn write(history: History) -> Bytes {
    zstd::bulk::compress(&history.into_bytes(), LEVEL).expect("memory takes any write").into()
}

/// Reads the history of these rows. Releases before 8.0.0 did not compress it, and no file of theirs begins as one that is
/// compressed. This blocks.
pub fn read(file: &[u8], members: usize, rows: Range<usize>) -> Result<History, WeightsError> {
    let bytes = zstd::zstd_safe::get_frame_content_size(file).ok().flatten();
    let plain = bytes.and_then(|bytes| zstd::bulk::decompress(file, bytes as usize).ok());
    History::of_shard(plain.as_deref().unwrap_or(file), members, rows)
}

#[test]
fn a_shard_is_read_whether_or_not_it_was_compressed() {
    let history = History::empty_shard(5, 4000..9000);
    let (plain, compressed) = (history.clone().into_bytes(), write(history.clone()));
    assert!(compressed.len() < plain.len() / 2);
    for file in [&plain[..], &compressed] {
        assert_eq!(read(file, 5, 4000..9000).unwrap(), history);
        assert!(read(&file[..file.len() - 1], 5, 4000..9000).is_err());
    }
}
