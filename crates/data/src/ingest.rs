use std::{
    io,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
};

use bytes::Bytes;
use rayon::prelude::*;

use crate::{
    DataError, Doubt, Preprocessing, Problem, Profile, Roster, Source, preprocessing::Binner,
    profile::Counts, source::FileIds, spill::Spill, table::SHARD,
};

/// Rows transposed at a time: a few cache lines of each column.
const TILE_ROWS: usize = 256;

/// Bins a member's file and emits it as shards in roster order. Nothing is emitted unless the whole file
/// is good. `scratch` needs as much room as the shards, and gives it back as they are emitted.
///
/// The bank chooses the roster, so it decides only which rows go into the shards. What is returned, and any
/// error, is about the whole file.
pub fn ingest(
    source: &Source,
    roster: &Roster,
    preprocessing: &Preprocessing,
    scratch: &Path,
    cancelled: &AtomicBool,
    mut emit: impl FnMut(Bytes) -> io::Result<()>,
) -> Result<(Profile, Vec<Doubt>), DataError> {
    let carry_on = || if cancelled.load(Ordering::Relaxed) { Err(DataError::Cancelled) } else { Ok(()) };
    let names: Vec<&str> = preprocessing.columns().collect();
    let width = names.len();
    let mut spill = Spill::new(scratch, roster.len(), width).map_err(DataError::disk(scratch))?;
    let mut binner = Binner::new(preprocessing);
    let (mut ids, mut counts, mut is_filled) =
        (FileIds::default(), Counts::new(width), vec![false; roster.len()]);

    source.scan(&names, |batch| {
        carry_on()?;
        let (rows, columns) = rayon::join(|| batch.rows_in(roster), || binner.bin(&batch));
        let cells = transpose(&columns.map_err(|problem| source.error(problem))?, rows.len());
        let place = || {
            ids.extend(&batch.ids).map_err(|problem| source.error(problem))?;
            for (at, row) in rows.into_iter().enumerate() {
                // A duplicate is refused below.
                if let Some(row) = row.filter(|row| !std::mem::replace(&mut is_filled[row.0 as usize], true))
                {
                    spill.put(row, &cells[at * width..][..width]).map_err(DataError::disk(scratch))?;
                }
            }
            Ok(())
        };
        rayon::join(place, || counts.add(&batch.ids.keys, &cells)).0
    })?;
    let unique = ids
        .sort()
        .map_err(|[first, row]| Problem::DuplicateRow { row: row as u64 + 1, first: first as u64 + 1 });
    let doubts = unique.and(binner.finish()).map_err(|problem| source.error(problem))?;
    drop(ids);

    for shard in spill.into_shards() {
        carry_on()?;
        let (rows, cells) = shard.map_err(DataError::disk(scratch))?;
        emit(SHARD.write(&[rows, width], &cells)?).map_err(DataError::Emit)?;
    }
    Ok((Profile::of(preprocessing, &counts), doubts))
}

pub(crate) fn transpose(columns: &[Vec<u8>], rows: usize) -> Vec<u8> {
    let width = columns.len();
    let mut cells = vec![0; rows * width];
    cells.par_chunks_mut(TILE_ROWS * width.max(1)).enumerate().for_each(|(tile, cells)| {
        for (index, column) in columns.iter().enumerate() {
            for (row, &byte) in cells.chunks_exact_mut(width).zip(&column[tile * TILE_ROWS..]) {
                row[index] = byte;
            }
        }
    });
    cells
}
