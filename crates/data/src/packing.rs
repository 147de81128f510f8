//! Shards as a store holds them. Sending a table to its store is the longest part of a night, and most columns
//! have far fewer than 256 bins, so there each cell takes only the bits that its column needs.
//!
//! Compression would save more. But the bank chooses a shard's customers, so its size would tell the bank about
//! their cells. Here the size follows from the number of rows and the member's own bins.

use bytes::Bytes;
use safetensors::Dtype;

use crate::{DataError, MISSING, Preprocessing, table::SHARD, tensor::Tensor};

/// A row of whole bytes for each of the shard's, with the first column in the lowest bits.
const PACKED: Tensor = Tensor { name: "packed shard", dtype: Dtype::U8 };

/// So many codes lie within any eight bytes, wherever in the first they begin.
const WORD_COLUMNS: usize = 7;
/// Each word's columns go through so many rows, so that their tables stay in the nearest cache.
const TILE_ROWS: usize = 256;
/// For a cell that its column cannot hold.
const NO_CODE: u16 = 256;

/// The default is for rows with no cells.
#[derive(Default)]
pub struct Packing {
    columns: Vec<Codes>,
    row_bytes: usize,
}

/// Numbers the cells that one column can hold.
struct Codes {
    bits: u32,
    of_cell: [u16; 256],
    /// By any byte whose lowest bits are the code.
    cells: [u8; 256],
}

impl Packing {
    pub fn of(preprocessing: &Preprocessing) -> Self {
        let number = |possible: Vec<u8>| {
            let bits = possible.len().next_power_of_two().ilog2();
            let mut codes = Codes { bits, of_cell: [NO_CODE; 256], cells: [MISSING; 256] };
            for (code, cell) in (0..=u8::MAX).zip(possible) {
                (codes.of_cell[usize::from(cell)], codes.cells[usize::from(code)]) = (code.into(), cell);
            }
            Codes { cells: std::array::from_fn(|byte| codes.cells[byte & ((1 << bits) - 1)]), ..codes }
        };
        let columns: Vec<_> = preprocessing.possible_cells().map(number).collect();
        Self { row_bytes: columns.iter().map(|it| it.bits as usize).sum::<usize>().div_ceil(8), columns }
    }

    pub fn columns(&self) -> usize {
        self.columns.len()
    }

    pub fn row_bytes(&self) -> usize {
        self.row_bytes
    }

    pub fn pack(&self, shard: &Bytes) -> Result<Bytes, DataError> {
        let ([rows, width], cells) = SHARD.read(shard)?;
        if width != self.columns.len() {
            return Err(SHARD.damaged("it was binned otherwise"));
        }
        let (mut file, start) = PACKED.zeros_in_memory(&[rows, self.row_bytes])?;
        file.truncate(start);
        cells.chunks(TILE_ROWS * width.max(1)).try_for_each(|tile| self.pack_rows(tile, &mut file))?;
        Ok(file.into())
    }

    /// Appends [`Self::row_bytes`] bytes for each of a few rows.
    pub fn pack_rows(&self, cells: &[u8], packed: &mut Vec<u8>) -> Result<(), DataError> {
        let rows = cells.len() / self.columns.len().max(1);
        // Each row has room for a whole word after its last byte.
        let (mut padded, mut strays) = (vec![0; rows * (self.row_bytes + size_of::<u64>())], 0);
        let (words, rest) = self.columns.as_chunks::<WORD_COLUMNS>();
        let next =
            words.iter().fold((0, 0), |at, it| self.pack_columns(it, at, cells, (&mut padded, &mut strays)));
        rest.as_chunks::<1>()
            .0
            .iter()
            .fold(next, |at, it| self.pack_columns(it, at, cells, (&mut padded, &mut strays)));
        if strays & NO_CODE != 0 {
            return Err(SHARD.damaged("it was binned otherwise"));
        }
        padded
            .chunks(self.row_bytes + size_of::<u64>())
            .for_each(|row| packed.extend_from_slice(&row[..self.row_bytes]));
        Ok(())
    }

    /// As [`Self::unpack_columns`]. `strays` gets the bits of every code.
    fn pack_columns<const COUNT: usize>(
        &self,
        columns: &[Codes; COUNT],
        (first, bit): (usize, usize),
        cells: &[u8],
        (padded, strays): (&mut [u8], &mut u16),
    ) -> (usize, usize) {
        let (mut end, mut seen) = (bit % 8, 0);
        // A multiplication is quicker than a shift by a variable, unless the processor is known to have BMI2.
        let factors = columns.each_ref().map(|codes| {
            end += codes.bits as usize;
            1u64 << (end - codes.bits as usize)
        });
        let rows = padded.chunks_exact_mut(self.row_bytes + size_of::<u64>());
        for (row, cells) in rows.zip(cells.chunks_exact(self.columns.len())) {
            let place: &mut [u8; 8] = row[bit / 8..].first_chunk_mut().expect("the rows are padded");
            let mut word = u64::from(place[0]);
            for ((&cell, codes), factor) in cells[first..][..COUNT].iter().zip(columns).zip(&factors) {
                let code = codes.of_cell[usize::from(cell)];
                (word, seen) = (word | (u64::from(code) * factor), seen | code);
            }
            *place = word.to_le_bytes();
        }
        *strays |= seen;
        (first + COUNT, bit - bit % 8 + end)
    }

    pub fn unpack(&self, file: &Bytes) -> Result<Bytes, DataError> {
        let ([rows, row_bytes], packed) = PACKED.read(file)?;
        if row_bytes != self.row_bytes || rows > crate::SHARD_ROWS {
            return Err(PACKED.damaged(format!("it has {rows} rows of {row_bytes} bytes")));
        }
        let width = self.columns.len();
        let (mut file, start) = SHARD.zeros_in_memory(&[rows, width])?;
        let mut padded = Vec::new();
        for (tile, cells) in file[start..].chunks_mut(TILE_ROWS * width.max(1)).enumerate() {
            packed[tile * TILE_ROWS * row_bytes..][..cells.len() / width * row_bytes].clone_into(&mut padded);
            padded.extend([0; size_of::<u64>()]);
            self.unpack_tile(&padded, cells);
        }
        Ok(file.into())
    }

    fn unpack_tile(&self, padded: &[u8], cells: &mut [u8]) {
        let (words, rest) = self.columns.as_chunks::<WORD_COLUMNS>();
        let next = words.iter().fold((0, 0), |at, columns| self.unpack_columns(columns, at, padded, cells));
        rest.as_chunks::<1>()
            .0
            .iter()
            .fold(next, |at, column| self.unpack_columns(column, at, padded, cells));
    }

    /// Takes the place of the first of these columns, among a row's cells and its bits, and returns the next one's.
    fn unpack_columns<const COUNT: usize>(
        &self,
        columns: &[Codes; COUNT],
        (first, bit): (usize, usize),
        padded: &[u8],
        cells: &mut [u8],
    ) -> (usize, usize) {
        for (row, cells) in cells.chunks_exact_mut(self.columns.len()).enumerate() {
            let word = padded[row * self.row_bytes + bit / 8..].first_chunk().expect("the rows are padded");
            let mut word = u64::from_le_bytes(*word) >> (bit % 8);
            for (cell, codes) in cells[first..][..COUNT].iter_mut().zip(columns) {
                *cell = codes.cells[usize::from(word as u8)];
                word >>= codes.bits;
            }
        }
        (first + COUNT, bit + columns.iter().map(|it| it.bits as usize).sum::<usize>())
    }

    pub fn unpack_row(&self, row: &[u8]) -> impl Iterator<Item = u8> {
        let mut start = 0;
        let byte = |at: usize| row.get(at).map_or(0, |&byte| usize::from(byte));
        self.columns.iter().map(move |codes| {
            let pair = byte(start / 8) | byte(start / 8 + 1) << 8;
            let code = (pair >> (start % 8)) & ((1 << codes.bits) - 1);
            start += codes.bits as usize;
            codes.cells[code]
        })
    }
}
