//! Sorts a file's rows by their customers' keys, which is every roster's order, writing each once.
//!
//! Keys are spread evenly, so their first bits deal the rows into [`PARTS`]. Each slab of the file becomes a [`Run`],
//! which has its rows part by part. Any range of keys can then be merged by itself, from a slice of every run.
//! Only the runs' tables of contents stay in memory. The rest waits in files that have no name, so not even a crash
//! leaves them behind. Each file has its own range of parts, and can go when those have been merged.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytemuck::{Pod, Zeroable};
use charter::CustomerKey;
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::{DataError, SHARD_ROWS};

pub(crate) const PARTS: usize = FILES * PARTS_PER_FILE;
const FILES: usize = 64;
const PARTS_PER_FILE: usize = 64;
/// So much stays in memory, so that a small table needs no disk.
const IN_MEMORY_BYTES: u64 = 64 << 20;

pub(crate) struct Spill {
    scratch: PathBuf,
    pub columns: usize,
    pub runs: Vec<Run>,
    files: Vec<ScratchFile>,
    bytes: AtomicU64,
}

#[derive(Default)]
struct ScratchFile {
    file: OnceLock<File>,
    len: AtomicU64,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Entry {
    key: [u8; 32],
    row: [u8; 4],
    is_deleted: u8,
}

/// A segment for each file.
pub(crate) struct Run(Vec<Segment>);

struct Segment {
    /// The first row of each part, and then the number of rows.
    starts: [u32; PARTS_PER_FILE + 1],
    entries: Block,
    cells: Block,
}

struct Block {
    place: Place,
    /// By part.
    checksums: [u32; PARTS_PER_FILE],
}

enum Place {
    Memory(Vec<u8>),
    Disk { offset: u64 },
}

impl Entry {
    pub fn new(key: CustomerKey, row: u32, is_deleted: bool) -> Self {
        Self { key: key.0, row: row.to_le_bytes(), is_deleted: is_deleted.into() }
    }

    pub fn key(&self) -> CustomerKey {
        CustomerKey(self.key)
    }

    /// Its number in the member's file.
    pub fn row(&self) -> u64 {
        u32::from_le_bytes(self.row).into()
    }

    pub fn is_live(&self) -> bool {
        self.is_deleted == 0
    }
}

pub(crate) fn part_of(prefix: u64) -> usize {
    (prefix >> (u64::BITS - PARTS.ilog2())) as usize
}

impl Spill {
    pub fn new(scratch: &Path, columns: usize) -> Result<Self, DataError> {
        fs::create_dir_all(scratch).map_err(DataError::disk(scratch))?;
        let files = (0..FILES).map(|_| ScratchFile::default()).collect();
        Ok(Self { scratch: scratch.into(), columns, runs: Vec::new(), files, bytes: 0.into() })
    }

    /// Writes some rows. They count once the run is among [`Self::runs`].
    pub fn write(&self, entries: &[Entry], cells: &[u8]) -> Result<Run, DataError> {
        let parts = Vec::from_iter(entries.iter().map(|entry| part_of(entry.key().prefix())));
        let mut starts = [0; PARTS + 1];
        parts.iter().for_each(|&part| starts[part + 1] += 1);
        (0..PARTS).for_each(|part| starts[part + 1] += starts[part]);
        let (mut next, mut order) = (starts, vec![0; entries.len()]);
        for (row, part) in (0u32..).zip(parts) {
            order[next[part] as usize] = row;
            next[part] += 1;
        }
        let segment = |file: usize| {
            let all = &starts[file * PARTS_PER_FILE..];
            let (order, starts) = (
                &order[all[0] as usize..all[PARTS_PER_FILE] as usize],
                std::array::from_fn(|at| all[at] - all[0]),
            );
            let block = |rows: &[u8], width: usize| {
                let mut bytes = Vec::with_capacity(order.len() * width);
                order.iter().for_each(|&row| bytes.extend_from_slice(&rows[row as usize * width..][..width]));
                let checksums = std::array::from_fn(|at| checksum(&bytes[place(&starts, at..at + 1, width)]));
                self.keep(file, bytes).map(|place| Block { place, checksums })
            };
            let entries = block(bytemuck::cast_slice(entries), size_of::<Entry>())?;
            Ok(Segment { starts, entries, cells: block(cells, self.columns)? })
        };
        let segments: io::Result<_> = (0..FILES).into_par_iter().map(segment).collect();
        segments.map(Run).map_err(DataError::disk(&self.scratch))
    }

    fn keep(&self, file: usize, bytes: Vec<u8>) -> io::Result<Place> {
        let (ScratchFile { file, len }, size) = (&self.files[file], bytes.len() as u64);
        if self.bytes.fetch_add(size, Relaxed) + size <= IN_MEMORY_BYTES {
            return Ok(Place::Memory(bytes));
        }
        let file = match file.get() {
            Some(file) => file,
            None => tempfile::tempfile_in(&self.scratch).map(|new| file.get_or_init(|| new))?,
        };
        let offset = len.fetch_add(size, Relaxed);
        file.write_all_at(&bytes, offset).map(|()| Place::Disk { offset })
    }

    /// All of the parts, in ranges of about a shard's rows, or of one part if that is more.
    pub fn ranges(&self) -> Vec<Range<usize>> {
        let rows: usize =
            self.runs.iter().flat_map(|run| &run.0).map(|it| it.starts[PARTS_PER_FILE] as usize).sum();
        let step = PARTS / rows.div_ceil(SHARD_ROWS).next_power_of_two().min(PARTS);
        (0..PARTS).step_by(step).map(|first| first..first + step).collect()
    }

    /// The rows of some parts, in no order, and including those that are deleted.
    pub fn entries(&self, parts: &Range<usize>) -> Result<Vec<Entry>, DataError> {
        let mut entries = Vec::new();
        let take = |bytes: &[u8]| entries.extend_from_slice(bytemuck::cast_slice(bytes));
        self.read(parts, |segment| &segment.entries, size_of::<Entry>(), take)?;
        Ok(entries)
    }

    /// Visits the cells of those same rows, each with its position among them. A table with no columns has none.
    pub fn for_each_row(
        &self,
        parts: &Range<usize>,
        mut visit: impl FnMut(usize, &[u8]),
    ) -> Result<(), DataError> {
        let mut positions = 0..;
        let take = |bytes: &[u8]| {
            bytes.chunks_exact(self.columns.max(1)).zip(&mut positions).for_each(|(row, at)| visit(at, row));
        };
        self.read(parts, |segment| &segment.cells, self.columns, take)
    }

    fn read(
        &self,
        parts: &Range<usize>,
        block: impl Fn(&Segment) -> &Block,
        width: usize,
        mut visit: impl FnMut(&[u8]),
    ) -> Result<(), DataError> {
        let mut buffer = Vec::new();
        let mut read = |file: usize, segment: &Segment| {
            let (Block { place: kept, checksums }, first) = (block(segment), file * PARTS_PER_FILE);
            let mut parts = parts.start.saturating_sub(first)..PARTS_PER_FILE.min(parts.end - first);
            let all = place(&segment.starts, parts.clone(), width);
            let bytes = match kept {
                Place::Memory(bytes) => &bytes[all],
                Place::Disk { offset } => {
                    buffer.resize(buffer.len().max(all.len()), 0);
                    let file = self.files[file].file.get().ok_or(io::ErrorKind::NotFound)?;
                    file.read_exact_at(&mut buffer[..all.len()], offset + all.start as u64)?;
                    let is_intact = |at: usize| {
                        let part = place(&segment.starts, at..at + 1, width);
                        checksum(&buffer[part.start - all.start..][..part.len()]) == checksums[at]
                    };
                    if !parts.all(is_intact) {
                        return Err(io::Error::new(
                            io::ErrorKind::InvalidData,
                            "what was written there has changed",
                        ));
                    }
                    &buffer[..all.len()]
                }
            };
            visit(bytes);
            Ok(())
        };
        let mut files = parts.start / PARTS_PER_FILE..parts.end.div_ceil(PARTS_PER_FILE);
        let done = files.try_for_each(|file| self.runs.iter().try_for_each(|run| read(file, &run.0[file])));
        done.map_err(DataError::disk(&self.scratch))
    }

    /// Gives back the room of the parts below this one, as far as they fill whole files.
    pub fn release_below(&mut self, part: usize) {
        self.files[..part / PARTS_PER_FILE].par_iter_mut().for_each(|it| drop(it.file.take()));
    }
}

/// Where some of a segment's parts lie in a block whose rows have this many bytes.
fn place(starts: &[u32; PARTS_PER_FILE + 1], parts: Range<usize>, width: usize) -> Range<usize> {
    starts[parts.start] as usize * width..starts[parts.end] as usize * width
}

fn checksum(bytes: &[u8]) -> u32 {
    xxh3_64(bytes) as u32
}

#[test]
fn keys_and_cells_that_change_on_the_disk_are_refused() {
    let scratch = tempfile::tempdir().unwrap();
    let mut spill = Spill { bytes: IN_MEMORY_BYTES.into(), ..Spill::new(scratch.path(), 50).unwrap() };
    spill.runs.push(spill.write(&[Entry::zeroed(); 2], &[1; 100]).unwrap());
    let are_read =
        || [spill.entries(&(0..PARTS)).is_ok(), spill.for_each_row(&(0..PARTS), |_, _| {}).is_ok()];
    assert_eq!(are_read(), [true, true]);
    for (offset, expected) in [(100, [true, false]), (7, [false, false])] {
        spill.files[0].file.get().unwrap().write_all_at(&[2], offset).unwrap();
        assert_eq!(are_read(), expected);
    }
}
