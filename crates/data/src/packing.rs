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

/// The default is for rows with no cells.
#[derive(Default)]
pub struct Packing {
    columns: Vec<Codes>,
    row_bytes: usize,
}

/// Numbers the cells that one column can hold.
struct Codes {
    bits: u32,
    of_cell: [u8; 256],
    /// By any byte whose lowest bits are the code.
    cells: [u8; 256],
}

impl Packing {
    pub fn of(preprocessing: &Preprocessing) -> Self {
        let number = |possible: Vec<u8>| {
            let bits = possible.len().next_power_of_two().ilog2();
            let mut codes = Codes { bits, of_cell: [0; 256], cells: [MISSING; 256] };
            for (code, cell) in (0..=u8::MAX).zip(possible) {
                (codes.of_cell[usize::from(cell)], codes.cells[usize::from(code)]) = (code, cell);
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
        let mut packed = Vec::with_capacity(rows * self.row_bytes);
        for row in cells.chunks_exact(width.max(1)) {
            self.pack_row(row, &mut packed)?;
        }
        PACKED.write(&[rows, self.row_bytes], &packed)
    }

    /// Appends [`Self::row_bytes`] bytes.
    pub fn pack_row(&self, row: &[u8], packed: &mut Vec<u8>) -> Result<(), DataError> {
        let (mut word, mut filled) = (0u64, 0);
        for (&cell, codes) in row.iter().zip(&self.columns) {
            let code = codes.of_cell[usize::from(cell)];
            if codes.cells[usize::from(code)] != cell {
                return Err(SHARD.damaged("it was binned otherwise"));
            }
            word |= u64::from(code) << filled;
            filled += codes.bits;
            if filled >= 32 {
                packed.extend((word as u32).to_le_bytes());
                (word, filled) = (word >> 32, filled - 32);
            }
        }
        packed.extend(&word.to_le_bytes()[..filled.div_ceil(8) as usize]);
        Ok(())
    }

    pub fn unpack(&self, file: &Bytes) -> Result<Bytes, DataError> {
        let ([rows, row_bytes], packed) = PACKED.read(file)?;
        if row_bytes != self.row_bytes || rows > crate::SHARD_ROWS {
            return Err(PACKED.damaged(format!("it has {rows} rows of {row_bytes} bytes")));
        }
        let width = self.columns.len();
        let (mut file, start) = SHARD.zeros(&[rows, width])?;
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
