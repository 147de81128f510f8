//! Sorts rows into roster order on disk, writing and reading each once.
//!
//! Each shard has its own region of one scratch file, to which its rows are appended as they come. The
//! file has no name, so not even a crash leaves it behind.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path};

use charter::Row;

use crate::{SHARD_ROWS, preprocessing::MISSING};

/// For all shards together: about 100 kB a write at 40 million rows.
const BUFFER_BYTES: usize = 64 << 20;
const MAX_WRITE_BYTES: usize = 1 << 20;
/// A record is a row's position in its shard, then its cells.
const POSITION_BYTES: usize = size_of::<u16>();
const _: () = assert!(SHARD_ROWS <= 1 << u16::BITS);

pub(crate) struct Spill {
    file: File,
    regions: Vec<Region>,
    columns: usize,
    write_bytes: usize,
}

struct Region {
    rows: usize,
    start: u64,
    written_bytes: usize,
    buffer: Vec<u8>,
}

impl Spill {
    pub fn new(scratch: &Path, rows: usize, columns: usize) -> io::Result<Self> {
        std::fs::create_dir_all(scratch)?;
        // The first shard lies last, so that the file can shrink as fast as the shards leave it.
        let region = |first_row: usize| {
            let end_row = rows.min(first_row + SHARD_ROWS);
            let start = ((rows - end_row) * (POSITION_BYTES + columns)) as u64;
            Region { rows: end_row - first_row, start, written_bytes: 0, buffer: Vec::new() }
        };
        let regions: Vec<Region> = (0..rows).step_by(SHARD_ROWS).map(region).collect();
        let write_bytes = MAX_WRITE_BYTES.min(BUFFER_BYTES / regions.len());
        Ok(Self { file: tempfile::tempfile_in(scratch)?, regions, columns, write_bytes })
    }

    /// Each row may be put at most once, or its shard's region would overflow.
    pub fn put(&mut self, row: Row, cells: &[u8]) -> io::Result<()> {
        let row = row.0 as usize;
        let region = &mut self.regions[row / SHARD_ROWS];
        region.buffer.extend(((row % SHARD_ROWS) as u16).to_le_bytes());
        region.buffer.extend(cells);
        if region.buffer.len() >= self.write_bytes {
            self.file.write_all_at(&region.buffer, region.start + region.written_bytes as u64)?;
            region.written_bytes += region.buffer.len();
            region.buffer.clear();
        }
        Ok(())
    }

    /// Each shard's row count and cells, in roster order. A row that was never put is all missing.
    pub fn into_shards(self) -> impl Iterator<Item = io::Result<(usize, Vec<u8>)>> {
        let Self { file, regions, columns, .. } = self;
        let mut records = Vec::new();
        regions.into_iter().map(move |region| {
            records.resize(region.written_bytes, 0);
            file.read_exact_at(&mut records, region.start)?;
            file.set_len(region.start)?;
            let mut cells = vec![MISSING; region.rows * columns];
            let parts = [&records, &region.buffer];
            for record in parts.into_iter().flat_map(|part| part.chunks_exact(POSITION_BYTES + columns)) {
                let position = usize::from(u16::from_le_bytes([record[0], record[1]]));
                let row = cells.get_mut(position * columns..(position + 1) * columns);
                row.ok_or(io::ErrorKind::InvalidData)?.copy_from_slice(&record[POSITION_BYTES..]);
            }
            Ok((region.rows, cells))
        })
    }
}
