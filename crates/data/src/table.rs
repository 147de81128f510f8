use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use charter::{Input, Row};
use rayon::prelude::*;
use safetensors::Dtype;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    DataError, MISSING, Preprocessing, SHARD_ROWS, prefetch,
    preprocessing::{Layout, has_record},
    tensor::Tensor,
};

pub(crate) const SHARD: Tensor = Tensor { name: "shard", dtype: Dtype::U8 };
/// Far enough ahead to hide a fetch from memory behind the decoding of the rows before it.
const PREFETCH_ROWS: usize = 4;
/// A prefetch stalls while its page is looked up, unless the look-ups of several rows are made together.
const PAGE_WALK_ROWS: usize = 16;
const CACHE_LINE_BYTES: usize = 64;

/// A member's features for every customer of a roster, at one byte a cell.
pub struct Table {
    layout: Layout,
    shards: Vec<Shard>,
    columns: usize,
    rows: usize,
    has_gone_bad: AtomicBool,
}

/// Up to [`SHARD_ROWS`] consecutive rows of a table.
pub struct Shard {
    shape: [usize; 2],
    cells: Bytes,
    /// One for each row, if the cells lie on a disk.
    checksums: Option<Vec<u32>>,
}

impl Shard {
    pub fn in_memory(file: &Bytes) -> Result<Self, DataError> {
        let (shape, cells) = SHARD.read(file)?;
        Ok(Self { shape, cells, checksums: None })
    }

    /// A shard whose rows are read from `mapped`, and held to what they are in `intact`, which is not kept.
    ///
    /// # Panics
    /// If `mapped` is shorter than `intact`.
    pub fn in_place(intact: &Bytes, mapped: &Bytes) -> Result<Self, DataError> {
        let Self { shape: [height, width], cells, .. } = Self::in_memory(intact)?;
        let checksums = (0..height).map(|row| checksum(&cells[row * width..][..width])).collect();
        // The cells are the file's only tensor, and so its end.
        let cells = mapped.slice(intact.len() - cells.len()..intact.len());
        Ok(Self { shape: [height, width], cells, checksums: Some(checksums) })
    }
}

fn checksum(cells: &[u8]) -> u32 {
    xxh3_64(cells) as u32
}

impl Table {
    /// Takes the shards in the order that a [`SortedFile`](crate::SortedFile) emitted them, and does not copy them.
    pub fn new(preprocessing: Preprocessing, shards: Vec<Bytes>) -> Result<Self, DataError> {
        Self::of(&preprocessing, shards.iter().map(Shard::in_memory).collect::<Result<_, _>>()?)
    }

    /// A table of shards that may lie on a disk. See [`Self::is_intact`].
    pub fn of(preprocessing: &Preprocessing, shards: Vec<Shard>) -> Result<Self, DataError> {
        let columns = preprocessing.columns().len();
        let mut rows = 0;
        for (index, &Shard { shape: [height, width], .. }) in shards.iter().enumerate() {
            if width != columns {
                return Err(SHARD.damaged(format!("it has {width} columns, not {columns}")));
            }
            if rows != index * SHARD_ROWS || !(1..=SHARD_ROWS).contains(&height) {
                return Err(SHARD.damaged(format!("number {index} has {height} rows and follows {rows}")));
            }
            rows += height;
        }
        Ok(Self { layout: Layout::of(preprocessing), shards, columns, rows, has_gone_bad: false.into() })
    }

    /// Whether every row that has been read so far matched its checksum. If not, all that was made from them is void.
    pub fn is_intact(&self) -> bool {
        !self.has_gone_bad.load(Relaxed)
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn inputs(&self) -> usize {
        self.layout.inputs()
    }

    /// As [`Preprocessing::decode_blank`].
    pub fn decode_blank(&self, inputs: &mut [Input]) {
        self.layout.decode(&vec![crate::MISSING; self.columns], inputs);
    }

    /// Overwrites `out` with the rows' inputs, row after row.
    ///
    /// # Panics
    /// If a row is not in the table, or `out` does not hold exactly `rows.len() * inputs()` values.
    pub fn decode(&self, rows: &[Row], out: &mut [Input]) {
        assert_eq!(out.len(), rows.len() * self.inputs(), "the output must fit the rows exactly");
        // The processor foresees consecutive rows by itself.
        let (mut copy, is_scattered) = (Vec::new(), !rows.is_sorted_by(|a, b| a.0 + 1 == b.0));
        for (index, inputs) in out.chunks_exact_mut(self.inputs().max(1)).enumerate() {
            if is_scattered && index % PAGE_WALK_ROWS == 0 {
                let soon = rows[index..].iter().skip(PREFETCH_ROWS).take(PAGE_WALK_ROWS);
                soon.map(|&row| self.unchecked(row).0.first()).for_each(prefetch);
            }
            if is_scattered && let Some(&ahead) = rows.get(index + PREFETCH_ROWS) {
                let (cells, checksum) = self.unchecked(ahead);
                prefetch(checksum);
                cells.iter().step_by(CACHE_LINE_BYTES).chain(cells.last()).map(Some).for_each(prefetch);
            }
            self.layout.decode(self.checked(rows[index], &mut copy), inputs);
        }
    }

    /// Whether the member's file had a row for this customer, with at least one value that is not null.
    pub fn has_record(&self, row: Row) -> bool {
        has_record(self.checked(row, &mut Vec::new()))
    }

    /// How many of these rows [have a record](Self::has_record).
    pub fn records_among(&self, rows: &[Row]) -> usize {
        rows.par_iter()
            .map_init(Vec::new, |copy, &row| usize::from(has_record(self.checked(row, copy))))
            .sum()
    }

    /// How many rows [have a record](Self::has_record).
    pub fn records(&self) -> usize {
        (0..self.rows as u32).into_par_iter().filter(|&row| self.has_record(Row(row))).count()
    }

    /// One byte for each of [`Preprocessing::columns`].
    ///
    /// # Panics
    /// If the row lies on a disk, where it could change while it is borrowed.
    pub fn cells(&self, row: Row) -> &[u8] {
        let (cells, checksum) = self.unchecked(row);
        assert!(checksum.is_none(), "only a table in memory lends its cells");
        cells
    }

    /// A row on a disk is copied first, so that the bytes which are checked are the ones that are used.
    fn checked<'a>(&'a self, row: Row, copy: &'a mut Vec<u8>) -> &'a [u8] {
        let (cells, expected) = self.unchecked(row);
        let Some(&expected) = expected else { return cells };
        cells.clone_into(copy);
        if checksum(copy) != expected {
            self.has_gone_bad.store(true, Relaxed);
            copy.fill(MISSING);
        }
        copy
    }

    #[inline]
    fn unchecked(&self, row: Row) -> (&[u8], Option<&u32>) {
        let (shard, row) = (&self.shards[row.0 as usize / SHARD_ROWS], row.0 as usize % SHARD_ROWS);
        (&shard.cells[row * self.columns..][..self.columns], shard.checksums.as_ref().map(|all| &all[row]))
    }
}
