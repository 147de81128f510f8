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
            codes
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
        let mut cells = Vec::with_capacity(rows * self.columns.len());
        for row in 0..rows {
            cells.extend(self.unpack_row(&packed[row * row_bytes..][..row_bytes]));
        }
        SHARD.write(&[rows, self.columns.len()], &cells)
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
