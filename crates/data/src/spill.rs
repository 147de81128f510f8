//! Sorts a file's rows by their customers' keys, which is every roster's order, writing each once.
//!
//! Keys are spread evenly, so their first bits deal the rows into [`PARTS`]. Each slab of the file becomes a [`Run`],
//! which has its rows part by part. Any [`KeyRange`] can then be merged by itself, from a slice of every run.
//! Only the runs' tables of contents stay in memory. If other machines are to read the rest, it lies on a [`Shelf`].
//! Otherwise it waits in files that have no name, so not even a crash leaves them behind. Each file has its own range
//! of parts, and goes with the last [`KeyRange`] that needs it.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use charter::{CustomerKey, Digest};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{DataError, SHARD_ROWS, prefetch};

pub(crate) const PARTS: usize = FILES * PARTS_PER_FILE;
const FILES: usize = 64;
const PARTS_PER_FILE: usize = 64;
const FILES_PER_TASK: usize = 4;
/// So much stays in memory, so that a small table needs no disk.
const IN_MEMORY_BYTES: u64 = 64 << 20;
/// A task reads twice from every run on a shelf, however few its rows. So it takes up to this many bytes of them,
/// as long as that leaves so many tasks to share out.
const SHELVED_TASK_BYTES: usize = 64 << 20;
const SHELVED_TASKS: usize = 128;

/// Runs that all of a member's machines can reach.
pub trait Shelf: Send + Sync {
    /// Those bytes of those runs, in order. It blocks.
    fn read(&self, slices: Vec<(Digest, Range<u64>)>) -> Result<Vec<Bytes>, DataError>;
}

/// Where runs are written.
pub struct Spill {
    home: Home,
    files: Vec<ScratchFile>,
    bytes: AtomicU64,
}

enum Home {
    Disk(Arc<Path>),
    Shelf(Box<Put>),
}

/// Takes a run's name, which follows from its contents, and those in parts.
type Put = dyn Fn(Digest, Vec<Bytes>) -> io::Result<()> + Send + Sync;

#[derive(Default)]
struct ScratchFile {
    file: OnceLock<Arc<File>>,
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
#[derive(Serialize, Deserialize)]
pub(crate) struct Run(Vec<Segment>);

/// A table's rows whose keys are in some parts. It can be sent to another machine if they lie on a shelf.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeyRange {
    pub(crate) columns: usize,
    pub(crate) parts: Range<usize>,
    /// For each file that has any of the parts, every run's segment.
    files: Vec<Arc<Vec<Segment>>>,
    #[serde(skip)]
    shelf: Option<Arc<dyn Shelf>>,
}

#[derive(Serialize, Deserialize)]
struct Segment {
    /// The first row of each part, and then the number of rows.
    starts: Vec<u32>,
    entries: Block,
    cells: Block,
}

#[derive(Serialize, Deserialize)]
struct Block {
    place: Place,
    /// By part.
    checksums: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
enum Place {
    Shelf(Digest, u64),
    #[serde(skip)]
    Memory(Vec<u8>),
    #[serde(skip)]
    Disk(Arc<File>, u64, Arc<Path>),
}

impl Entry {
    pub fn new(key: CustomerKey, row: u32, is_deleted: bool) -> Self {
        Self { key: key.0, row: row.to_le_bytes(), is_deleted: is_deleted.into() }
    }

    pub fn key(&self) -> CustomerKey {
        CustomerKey(self.key)
    }

    /// The row's number in the member's file or, if it has been [joined](crate::Join) to a loan, that loan's row.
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
    /// Either place needs a byte for each cell and 37 for each row. A disk gets the room back as the shards are made.
    pub fn on_disk(scratch: &Path) -> Result<Self, DataError> {
        fs::create_dir_all(scratch).map_err(DataError::disk(scratch))?;
        let files = (0..FILES).map(|_| ScratchFile::default()).collect();
        Ok(Self { home: Home::Disk(scratch.into()), files, bytes: 0.into() })
    }

    pub fn on_shelf(put: impl Fn(Digest, Vec<Bytes>) -> io::Result<()> + Send + Sync + 'static) -> Self {
        Self { home: Home::Shelf(Box::new(put)), files: Vec::new(), bytes: 0.into() }
    }

    /// Sorts some rows. A run for a shelf stays in memory until [`Self::shelve`].
    pub(crate) fn write(&self, entries: &[Entry], cells: &[u8], columns: usize) -> Result<Run, DataError> {
        let parts = Vec::from_iter(entries.iter().map(|entry| part_of(entry.key().prefix()) as u16));
        let mut starts = [0; PARTS + 1];
        parts.iter().for_each(|&part| starts[usize::from(part) + 1] += 1);
        (0..PARTS).for_each(|part| starts[part + 1] += starts[part]);
        let (mut next, mut order) = (starts, vec![0; entries.len()]);
        for (row, part) in (0u32..).zip(parts.into_iter().map(usize::from)) {
            order[next[part] as usize] = row;
            next[part] += 1;
        }
        let segment = |file: usize| {
            let all = &starts[file * PARTS_PER_FILE..][..=PARTS_PER_FILE];
            let order = &order[all[0] as usize..all[PARTS_PER_FILE] as usize];
            let starts = Vec::from_iter(all.iter().map(|start| start - all[0]));
            let block = |bytes: Vec<u8>, width: usize| {
                let parts = (0..PARTS_PER_FILE).map(|at| &bytes[place(&starts, at..at + 1, width)]);
                let checksums = parts.map(checksum).collect();
                self.keep(file, bytes).map(|place| Block { place, checksums })
            };
            let entries =
                block(gather(bytemuck::cast_slice(entries), size_of::<Entry>(), order), size_of::<Entry>())?;
            Ok(Segment { entries, cells: block(gather(cells, columns, order), columns)?, starts })
        };
        (0..FILES)
            .into_par_iter()
            .with_min_len(FILES_PER_TASK)
            .map(segment)
            .collect::<Result<_, _>>()
            .map(Run)
    }

    fn keep(&self, file: usize, bytes: Vec<u8>) -> Result<Place, DataError> {
        let (Home::Disk(scratch), size) = (&self.home, bytes.len() as u64) else {
            return Ok(Place::Memory(bytes));
        };
        if self.bytes.fetch_add(size, Relaxed) + size <= IN_MEMORY_BYTES {
            return Ok(Place::Memory(bytes));
        }
        let ScratchFile { file, len } = &self.files[file];
        let file = match file.get() {
            Some(file) => file,
            None => tempfile::tempfile_in(scratch)
                .map(|new| file.get_or_init(|| new.into()))
                .map_err(DataError::disk(&**scratch))?,
        };
        let offset = len.fetch_add(size, Relaxed);
        file.write_all_at(&bytes, offset)
            .map(|()| Place::Disk(file.clone(), offset, scratch.clone()))
            .map_err(DataError::disk(&**scratch))
    }

    /// Makes one object of a run, if there is a shelf. It waits for that, so it is best not called on rayon's threads.
    pub(crate) fn shelve(&self, mut run: Run) -> Result<Run, DataError> {
        let Home::Shelf(put) = &self.home else { return Ok(run) };
        let blocks = Vec::from_iter(run.0.iter_mut().flat_map(|it| [&mut it.entries, &mut it.cells]));
        let checksums = blocks.iter().flat_map(|it| &it.checksums).flat_map(|it| it.to_le_bytes());
        let (name, mut offset, mut parts) = (Digest::of(&Vec::from_iter(checksums)), 0, Vec::new());
        for block in blocks {
            if let Place::Memory(bytes) = std::mem::replace(&mut block.place, Place::Shelf(name, offset)) {
                offset += bytes.len() as u64;
                parts.push(bytes.into());
            }
        }
        put(name, parts).map(|()| run).map_err(DataError::Emit)
    }
}

impl KeyRange {
    /// All the rows of these runs.
    pub(crate) fn whole(runs: Vec<Run>, columns: usize) -> Self {
        let mut files = Vec::from_iter((0..FILES).map(|_| Vec::with_capacity(runs.len())));
        runs.into_iter().for_each(|run| files.iter_mut().zip(run.0).for_each(|(file, it)| file.push(it)));
        Self { columns, parts: 0..PARTS, files: files.into_iter().map(Arc::new).collect(), shelf: None }
    }

    /// Says where to read any runs that were shelved.
    pub fn find_on(&mut self, shelf: Arc<dyn Shelf>) {
        self.shelf = Some(shelf);
    }

    fn is_shelved(&self) -> bool {
        self.files[0].first().is_some_and(|it| matches!(it.entries.place, Place::Shelf(..)))
    }

    pub fn covers(&self, key: &CustomerKey) -> bool {
        self.parts.contains(&part_of(key.prefix()))
    }

    /// Some of its parts.
    pub(crate) fn narrowed(&self, parts: Range<usize>) -> Self {
        let first = self.parts.start / PARTS_PER_FILE;
        let files =
            &self.files[parts.start / PARTS_PER_FILE - first..parts.end.div_ceil(PARTS_PER_FILE) - first];
        Self { columns: self.columns, parts, files: files.into(), shelf: self.shelf.clone() }
    }

    /// How many shards' worth of rows one task should take, among so many rows.
    pub(crate) fn shards_per_task(&self, rows: usize) -> usize {
        let fitting = SHELVED_TASK_BYTES / SHARD_ROWS / (self.columns + size_of::<Entry>());
        if self.is_shelved() { fitting.min(rows / SHARD_ROWS / SHELVED_TASKS).max(1) } else { 1 }
    }

    /// Cuts the whole of a table into ranges of about a task's rows, or of one part if that is more.
    pub(crate) fn split(&self) -> Vec<Self> {
        let rows = self.rows();
        let tasks = usize::div_ceil(rows, SHARD_ROWS * self.shards_per_task(rows));
        let step = PARTS / tasks.next_power_of_two().min(PARTS);
        (0..PARTS).step_by(step).map(|first| self.narrowed(first..first + step)).collect()
    }

    /// How many rows the range has, including deleted ones.
    pub(crate) fn rows(&self) -> usize {
        self.slices(1).map(|(.., rows)| rows.len()).sum()
    }

    /// Visits its entries a few at a time, in no order, and including those that are deleted.
    pub(crate) fn for_entries(&self, mut visit: impl FnMut(&[Entry])) -> Result<(), DataError> {
        self.read(|segment| &segment.entries, size_of::<Entry>(), |bytes| visit(bytemuck::cast_slice(bytes)))
    }

    /// Visits the cells of those same rows, each with its position among them. A table with no columns has none.
    pub(crate) fn for_each_row(&self, mut visit: impl FnMut(usize, &[u8])) -> Result<(), DataError> {
        let mut positions = 0..;
        let take = |bytes: &[u8]| {
            bytes.chunks_exact(self.columns.max(1)).zip(&mut positions).for_each(|(row, at)| visit(at, row));
        };
        self.read(|segment| &segment.cells, self.columns, take)
    }

    /// Each segment that has any of its rows, with their parts, and their bytes in a block whose rows have this width.
    fn slices(&self, width: usize) -> impl Iterator<Item = (&Segment, Range<usize>, Range<usize>)> + Clone {
        let firsts = (self.parts.start / PARTS_PER_FILE..).map(|file| file * PARTS_PER_FILE);
        let slices = self.files.iter().zip(firsts).flat_map(move |(segments, first)| {
            let parts = self.parts.start.saturating_sub(first)..PARTS_PER_FILE.min(self.parts.end - first);
            segments.iter().map(move |it| (it, parts.clone(), place(&it.starts, parts.clone(), width)))
        });
        slices.filter(|(.., all)| !all.is_empty())
    }

    fn read(
        &self,
        block: fn(&Segment) -> &Block,
        width: usize,
        mut visit: impl FnMut(&[u8]),
    ) -> Result<(), DataError> {
        let slices = self.slices(width);
        let shelved = slices.clone().filter_map(|(segment, _, all)| match block(segment).place {
            Place::Shelf(object, at) => Some((object, at + all.start as u64..at + all.end as u64)),
            _ => None,
        });
        let mut fetched = match self.shelf.as_ref().filter(|_| self.is_shelved()) {
            Some(shelf) => shelf.read(shelved.collect())?.into_iter(),
            None => Vec::new().into_iter(),
        };
        let mut buffer = Vec::new();
        for (segment, mut parts, all) in slices {
            let Block { place: kept, checksums } = block(segment);
            let blame = |cause| match kept {
                &Place::Shelf(run, _) => DataError::RunLost { run, cause },
                Place::Disk(.., scratch) => DataError::disk(&**scratch)(cause),
                Place::Memory(_) => DataError::Emit(cause),
            };
            let piece;
            let bytes = match kept {
                Place::Memory(bytes) => {
                    visit(&bytes[all]);
                    continue;
                }
                Place::Disk(file, offset, _) => {
                    buffer.resize(buffer.len().max(all.len()), 0);
                    file.read_exact_at(&mut buffer[..all.len()], offset + all.start as u64).map_err(blame)?;
                    &buffer[..all.len()]
                }
                Place::Shelf(..) => {
                    piece = fetched.next().unwrap_or_default();
                    &piece[..]
                }
            };
            let is_intact = |at: usize| {
                let part = place(&segment.starts, at..at + 1, width);
                checksum(&bytes[part.start - all.start..][..part.len()]) == checksums[at]
            };
            if bytes.len() != all.len() || !parts.all(is_intact) {
                return Err(blame(io::Error::new(
                    io::ErrorKind::InvalidData,
                    "what was written there has changed",
                )));
            }
            visit(bytes);
        }
        Ok(())
    }
}

/// Some rows of this width, in an `order`.
#[inline(always)]
fn gather(rows: &[u8], width: usize, order: &[u32]) -> Vec<u8> {
    const AHEAD: usize = 16;
    let mut bytes = Vec::with_capacity(order.len() * width);
    for (at, &row) in order.iter().enumerate() {
        let soon = order.get(at + AHEAD).map_or(0, |&row| row as usize * width);
        [soon, soon + width.saturating_sub(1)].into_iter().for_each(|byte| prefetch(rows.get(byte)));
        bytes.extend_from_slice(&rows[row as usize * width..][..width]);
    }
    bytes
}

/// Where some of a segment's parts lie in a block whose rows have this many bytes.
fn place(starts: &[u32], parts: Range<usize>, width: usize) -> Range<usize> {
    starts[parts.start] as usize * width..starts[parts.end] as usize * width
}

fn checksum(bytes: &[u8]) -> u32 {
    xxh3_64(bytes) as u32
}

#[test]
fn keys_and_cells_that_change_on_the_disk_are_refused() {
    let scratch = tempfile::tempdir().unwrap();
    let spill = Spill { bytes: IN_MEMORY_BYTES.into(), ..Spill::on_disk(scratch.path()).unwrap() };
    let rows = KeyRange::whole(vec![spill.write(&[Entry::zeroed(); 2], &[1; 100], 50).unwrap()], 50);
    let are_read = || [rows.for_entries(|_| {}).is_ok(), rows.for_each_row(|_, _| {}).is_ok()];
    assert_eq!(are_read(), [true, true]);
    for (offset, expected) in [(100, [true, false]), (7, [false, false])] {
        spill.files[0].file.get().unwrap().write_all_at(&[2], offset).unwrap();
        assert_eq!(are_read(), expected);
    }
}
