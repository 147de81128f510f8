use bytes::Bytes;
use charter::{Input, Row};
use rayon::prelude::*;
use safetensors::Dtype;

use crate::{
    DataError, Preprocessing, SHARD_ROWS,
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
    shards: Vec<Bytes>,
    columns: usize,
    rows: usize,
}

impl Table {
    /// Takes the shards in the order that a [`SortedFile`](crate::SortedFile) emitted them, and does not copy them.
    pub fn new(preprocessing: Preprocessing, mut shards: Vec<Bytes>) -> Result<Self, DataError> {
        let columns = preprocessing.columns().len();
        let mut rows = 0;
        for (index, shard) in shards.iter_mut().enumerate() {
            let ([height, width], cells) = SHARD.read(shard)?;
            if width != columns {
                return Err(SHARD.damaged(format!("it has {width} columns, not {columns}")));
            }
            if rows != index * SHARD_ROWS || !(1..=SHARD_ROWS).contains(&height) {
                return Err(SHARD.damaged(format!("number {index} has {height} rows and follows {rows}")));
            }
            rows += height;
            *shard = cells;
        }
        Ok(Self { layout: Layout::of(&preprocessing), shards, columns, rows })
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn inputs(&self) -> usize {
        self.layout.inputs()
    }

    /// Overwrites `out` with the rows' inputs, row after row.
    ///
    /// # Panics
    /// If a row is not in the table, or `out` does not hold exactly `rows.len() * inputs()` values.
    pub fn decode(&self, rows: &[Row], out: &mut [Input]) {
        assert_eq!(out.len(), rows.len() * self.inputs(), "the output must fit the rows exactly");
        for (index, inputs) in out.chunks_exact_mut(self.inputs().max(1)).enumerate() {
            if index % PAGE_WALK_ROWS == 0 {
                let soon = rows[index..].iter().skip(PREFETCH_ROWS).take(PAGE_WALK_ROWS);
                soon.filter_map(|&row| self.cells(row).first()).for_each(prefetch);
            }
            if let Some(&ahead) = rows.get(index + PREFETCH_ROWS) {
                let cells = self.cells(ahead);
                cells.iter().step_by(CACHE_LINE_BYTES).chain(cells.last()).for_each(prefetch);
            }
            self.layout.decode(self.cells(rows[index]), inputs);
        }
    }

    /// Whether the member's file had a row for this customer, with at least one value that is not null.
    pub fn has_record(&self, row: Row) -> bool {
        has_record(self.cells(row))
    }

    /// How many rows [have a record](Self::has_record).
    pub fn records(&self) -> usize {
        (0..self.rows as u32).into_par_iter().filter(|&row| self.has_record(Row(row))).count()
    }

    /// One byte for each of [`Preprocessing::columns`].
    pub fn cells(&self, row: Row) -> &[u8] {
        let row = row.0 as usize;
        &self.shards[row / SHARD_ROWS][row % SHARD_ROWS * self.columns..][..self.columns]
    }
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "safe Rust has no prefetch")]
fn prefetch(byte: &u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and a prefetch changes nothing that a program can see.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(byte).cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch(_: &u8) {}
