//! From columns of bytes to rows of them.

use std::array::from_fn;

use rayon::prelude::*;

/// Rows transposed at a time: a few cache lines of each column.
const TILE_ROWS: usize = 256;

pub(crate) fn transpose(columns: &[impl AsRef<[u8]> + Sync], rows: usize) -> Vec<u8> {
    let width = columns.len();
    let mut cells = vec![0; rows * width];
    cells.par_chunks_mut(TILE_ROWS * width.max(1)).enumerate().with_min_len(16).for_each(|(tile, cells)| {
        let (first, rows) = (tile * TILE_ROWS, cells.len() / width);
        let column = |at: usize| &columns[at].as_ref()[first..][..rows];
        for left in (0..width - width % 8).step_by(8) {
            let eight: [&[[u8; 8]]; 8] = from_fn(|at| column(left + at).as_chunks().0);
            for (block, cells) in cells.chunks_exact_mut(8 * width).enumerate() {
                for (row, bytes) in
                    flip(from_fn(|at| u64::from_le_bytes(eight[at][block]))).iter().enumerate()
                {
                    cells[row * width + left..][..8].copy_from_slice(&bytes.to_le_bytes());
                }
            }
        }
        for at in 0..width {
            let done = if at < width - width % 8 { rows - rows % 8 } else { 0 };
            for (row, &byte) in cells[done * width..].chunks_exact_mut(width).zip(&column(at)[done..]) {
                row[at] = byte;
            }
        }
    });
    cells
}

/// Transposes eight by eight bytes, by swapping ever larger corners.
#[inline(always)]
fn flip(mut words: [u64; 8]) -> [u64; 8] {
    for (step, mask) in [(1, 0x00ff_00ff_00ff_00ff), (2, 0x0000_ffff_0000_ffff), (4, 0xffff_ffff)] {
        for pair in 0..4 {
            let at = pair / step * 2 * step + pair % step;
            let differences = ((words[at] >> (8 * step)) ^ words[at + step]) & mask;
            words[at + step] ^= differences;
            words[at] ^= differences << (8 * step);
        }
    }
    words
}

#[test]
fn every_shape_is_transposed() {
    for (width, rows) in [(0, 3), (1, 1), (8, 8), (7, 300), (19, 523), (16, 256)] {
        let cell = |row: usize, column: usize| (row * 31 + column * 7) as u8;
        let columns = Vec::from_iter((0..width).map(|at| Vec::from_iter((0..rows).map(|row| cell(row, at)))));
        let expected = (0..rows).flat_map(|row| (0..width).map(move |at| cell(row, at)));
        assert_eq!(transpose(&columns, rows), Vec::from_iter(expected));
    }
}
