use std::{
    io,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
};

use bytes::Bytes;
use charter::Row;
use rayon::prelude::*;

use crate::{
    DataError, Doubt, Preprocessing, Problem, Roster, Source,
    preprocessing::Binner,
    source::{Batch, FileIds},
    spill::Spill,
    table::SHARD,
};

/// IDs outside the roster cannot affect the model, so only this many are checked for duplicates.
const MAX_STRANGERS: usize = 8 << 20;
/// Rows transposed at a time: a few cache lines of each column.
const TILE_ROWS: usize = 256;

/// Bins a member's file and emits it as shards in roster order. Nothing is emitted unless the whole file
/// is good. `scratch` needs as much room as the shards, and gives it back as they are emitted.
pub fn ingest(
    source: &Source,
    roster: &Roster,
    preprocessing: &Preprocessing,
    scratch: &Path,
    cancelled: &AtomicBool,
    mut emit: impl FnMut(Bytes) -> io::Result<()>,
) -> Result<Vec<Doubt>, DataError> {
    let carry_on = || if cancelled.load(Ordering::Relaxed) { Err(DataError::Cancelled) } else { Ok(()) };
    let names: Vec<&str> = preprocessing.columns().collect();
    let width = names.len();
    let mut spill = Spill::new(scratch, roster.len(), width).map_err(DataError::disk(scratch))?;
    let mut binner = Binner::new(preprocessing);
    let mut seen =
        Seen { rows: vec![false; roster.len()], strangers: FileIds::default(), stranger_rows: Vec::new() };

    source.scan(&names, |batch| {
        carry_on()?;
        let (rows, columns) = rayon::join(|| batch.rows_in(roster), || binner.bin(&batch));
        let cells = transpose(&columns.map_err(|problem| source.error(problem))?, rows.len());
        for (at, row) in rows.into_iter().enumerate() {
            seen.note(&batch, at, row).map_err(|problem| source.error(problem))?;
            if let Some(row) = row {
                spill.put(row, &cells[at * width..][..width]).map_err(DataError::disk(scratch))?;
            }
        }
        Ok(())
    })?;
    let doubts = seen.finish().and(binner.finish()).map_err(|problem| source.error(problem))?;

    for shard in spill.into_shards() {
        carry_on()?;
        let (rows, cells) = shard.map_err(DataError::disk(scratch))?;
        emit(SHARD.write(&[rows, width], &cells)?).map_err(DataError::Emit)?;
    }
    Ok(doubts)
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

/// The IDs met so far.
struct Seen {
    rows: Vec<bool>,
    /// IDs outside the roster, and their row numbers in the file.
    strangers: FileIds,
    stranger_rows: Vec<u64>,
}

impl Seen {
    fn note(&mut self, batch: &Batch, at: usize, row: Option<Row>) -> Result<(), Problem> {
        match row {
            Some(row) if std::mem::replace(&mut self.rows[row.0 as usize], true) => {
                return Err(Problem::DuplicateId {
                    row: batch.row_number(at),
                    customer: batch.ids.customer(at).to_string(),
                });
            }
            None if self.stranger_rows.len() < MAX_STRANGERS => {
                self.strangers.push(&batch.ids, at);
                self.stranger_rows.push(batch.row_number(at));
            }
            _ => {}
        }
        Ok(())
    }

    fn finish(mut self) -> Result<(), Problem> {
        if let Err(positions) = self.strangers.sort() {
            let [first, row] = positions.map(|position| self.stranger_rows[position]);
            return Err(Problem::DuplicateStranger { row, first });
        }
        if self.rows.contains(&true) { Ok(()) } else { Err(Problem::Strangers) }
    }
}
