//! A sparse table in which each cell remembers the revision that wrote it.
//!
//! The table is cut into a fixed number of small pages, each a sorted array under a lock of its own. So
//! nothing is ever rehashed, a write moves about a kilobyte, and a reader meets the writer on a page
//! almost never. A reader ignores the cells that are newer than its revision, which is how an entry appears
//! whole although it is written a cell at a time. `journal/the-overlay-in-memory.md` has the alternatives.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use charter::{Revision, Row};
use parking_lot::RwLock;

const ROWS_PER_PAGE: usize = 256;
/// With at least this many pages, any row's place within its page fits in a [`Key`].
const MIN_PAGES: usize = 1 << 12;
const COLUMN_BITS: u32 = 4;
const REVISION_BITS: u32 = 40;
const MAX_REVISION: Revision = Revision((1 << REVISION_BITS) - 1);

pub type Column = u8;

pub struct Cells {
    /// The size of each value, in bytes.
    width: usize,
    /// A page holds its cells end to end, in the order of their keys. A cell is its key and then its value.
    pages: Box<[RwLock<Vec<u8>>]>,
    /// A bit for each row, which is set once it has a cell. Rows beyond the guess share bits with the first. To lock a page
    /// is to write to memory that all cores share, and most rows never change. A snapshot is published after its writes.
    written: Box<[AtomicU64]>,
}

/// A row's place in its page, a column and a revision, which sort in that order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key(u64);

impl Key {
    const BYTES: usize = size_of::<u64>();

    fn new(slot: u64, column: Column, revision: Revision) -> Self {
        Self((slot << COLUMN_BITS | u64::from(column)) << REVISION_BITS | revision.0)
    }

    fn of(cell: &[u8]) -> Self {
        Self(u64::from_le_bytes(*cell.first_chunk().expect("a cell begins with its key")))
    }

    fn slot(self) -> u64 {
        self.0 >> (REVISION_BITS + COLUMN_BITS)
    }

    fn column(self) -> Column {
        (self.0 >> REVISION_BITS) as Column % (1 << COLUMN_BITS)
    }

    fn revision(self) -> Revision {
        Revision(self.0 & MAX_REVISION.0)
    }
}

impl Cells {
    /// `rows` is only a guess at the size. Any row can be written.
    pub fn new(rows: usize, width: usize) -> Self {
        let pages = (rows / ROWS_PER_PAGE).max(MIN_PAGES);
        let written = (0..pages * ROWS_PER_PAGE / 64).map(|_| AtomicU64::default()).collect();
        Self { width, pages: (0..pages).map(|_| RwLock::default()).collect(), written }
    }

    #[inline]
    pub fn prefetch(&self, row: Row) {
        data::prefetch(Some(self.bit_of(row).0));
    }

    #[inline]
    fn may_have(&self, row: Row) -> bool {
        let (word, bit) = self.bit_of(row);
        word.load(Relaxed) & bit != 0
    }

    #[inline]
    fn bit_of(&self, Row(row): Row) -> (&AtomicU64, u64) {
        let word = row as usize / 64;
        (self.written.get(word).unwrap_or_else(|| &self.written[word % self.written.len()]), 1 << (row % 64))
    }

    /// Shows the cells of a row that were written up to a revision. Within a column, the newest comes last.
    pub fn read(&self, row: Row, at: Revision, mut show: impl FnMut(Column, Revision, &[u8])) {
        if !self.may_have(row) {
            return;
        }
        let (page, slot) = self.place(row);
        let page = page.read();
        let first = self.seek(&page, Key::new(slot, 0, Revision(0)));
        let cells = page[first..].chunks_exact(self.cell_bytes()).map(|cell| (Key::of(cell), cell));
        for (key, cell) in cells.take_while(|(key, _)| key.slot() == slot) {
            if key.revision() <= at {
                show(key.column(), key.revision(), &cell[Key::BYTES..]);
            }
        }
    }

    /// Writes a value, padded with zeros. It drops those earlier values of the cell that no reader at
    /// `oldest_read` or later can see, so a row that changes all day takes no more room than one that changes twice.
    pub fn write(&self, (row, column): (Row, Column), at: Revision, value: &[u8], oldest_read: Revision) {
        let ((page, slot), bytes) = (self.place(row), self.cell_bytes());
        let (word, bit) = self.bit_of(row);
        word.fetch_or(bit, Relaxed);
        let mut page = page.write();
        let key = Key::new(slot, column, at);
        let first = self.seek(&page, Key::new(slot, column, Revision(0)));
        let count_until = |page: &[u8], last: Key| {
            page[first..].chunks_exact(bytes).take_while(|cell| Key::of(cell) <= last).count()
        };
        let hidden = count_until(&page, Key::new(slot, column, oldest_read)).saturating_sub(1);
        page.drain(first..first + hidden * bytes);

        let place = first + count_until(&page, key) * bytes;
        let end = page.len();
        // Doubling, as a `Vec` would, wastes a third of the memory.
        if page.capacity() < end + bytes {
            page.reserve_exact(bytes + end / 8);
        }
        page.resize(end + bytes, 0);
        page.copy_within(place..end, place + bytes);
        let (new_key, new_value) = page[place..][..bytes].split_at_mut(Key::BYTES);
        new_key.copy_from_slice(&key.0.to_le_bytes());
        new_value.fill(0);
        new_value[..value.len()].copy_from_slice(value);
    }

    /// Consecutive rows go to different pages, so that added customers spread over all of them.
    fn place(&self, row: Row) -> (&RwLock<Vec<u8>>, u64) {
        let (row, pages) = (row.0 as usize, self.pages.len());
        (&self.pages[row % pages], (row / pages) as u64)
    }

    /// Where the first cell begins whose key is not below this one.
    fn seek(&self, page: &[u8], key: Key) -> usize {
        let bytes = self.cell_bytes();
        let (mut low, mut high) = (0, page.len() / bytes);
        while low < high {
            let middle = low.midpoint(high);
            if Key::of(&page[middle * bytes..]) < key { low = middle + 1 } else { high = middle }
        }
        low * bytes
    }

    fn cell_bytes(&self) -> usize {
        Key::BYTES + self.width
    }
}

impl Drop for Cells {
    /// Freeing a million pages takes long, and the last reader may be a thread that answers clients. The allocator
    /// keeps them for the next version, so they are overwritten: some may be of erased customers.
    fn drop(&mut self) {
        let pages = std::mem::take(&mut self.pages);
        let wipe = |mut page: Vec<u8>| {
            page.fill(0);
            std::hint::black_box(page);
        };
        let free = move || {
            cluster::give_way();
            pages.into_iter().map(RwLock::into_inner).for_each(wipe);
        };
        std::thread::Builder::new().spawn(free).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn revisions(cells: &Cells, row: Row) -> Vec<u64> {
        let mut found = Vec::new();
        cells.read(row, MAX_REVISION, |_, revision, _| found.push(revision.0));
        found
    }

    #[test]
    fn a_cell_keeps_only_the_values_that_somebody_can_read() {
        let (cells, row) = (Cells::new(100, 2), Row(u32::MAX));
        for at in 1..=1000 {
            cells.write((row, 9), Revision(at), &[7], Revision(at - 1));
        }
        assert_eq!(revisions(&cells, row), [999, 1000]);
        for at in 1001..=1003 {
            cells.write((row, 9), Revision(at), &[7], Revision(1000));
        }
        assert_eq!(revisions(&cells, row), [1000, 1001, 1002, 1003]);
        assert_eq!(revisions(&cells, Row(u32::MAX - MIN_PAGES as u32)), [0; 0]);
    }
}
