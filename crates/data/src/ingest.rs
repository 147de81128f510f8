use std::{
    collections::{HashMap, HashSet},
    io,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
};

use bytes::Bytes;
use charter::CustomerKey;
use rayon::prelude::*;

use crate::{
    DataError, Doubt, MISSING, Preprocessing, Problem, Profile, Roster, SHARD_ROWS, Source, doubt::Concern,
    preprocessing::Search, profile::Counts, source::ROWS_PER_TASK, spill::Spill, table::SHARD,
};

/// Rows transposed at a time: a few cache lines of each column.
const TILE_ROWS: usize = 256;

/// A member's whole file, binned and checked. Making one is nearly all of an ingest, and needs no roster.
/// So it can begin before the bank has one, and no roster can steer what it finds.
pub struct SortedFile {
    spill: Spill,
    profile: Profile,
    doubts: Vec<Doubt>,
}

/// Up to [`SHARD_ROWS`] rows, in the order of their keys.
#[derive(Default)]
pub struct KeyedRows {
    pub keys: Vec<CustomerKey>,
    /// Row after row, with a byte for each column.
    pub cells: Vec<u8>,
}

impl SortedFile {
    /// `scratch` needs a byte for each cell, and gives the room back as the shards are emitted.
    pub fn read(
        source: &Source,
        preprocessing: &Preprocessing,
        scratch: &Path,
        cancelled: &AtomicBool,
    ) -> Result<Self, DataError> {
        let width = preprocessing.columns().len();
        let mut spill = Spill::new(scratch, width).map_err(DataError::disk(scratch))?;
        let (mut counts, mut rows, mut deleted) = (Counts::new(width), 0, HashSet::new());
        let mut doubts = source.for_each_of_table(preprocessing, |binned| {
            carry_on(cancelled)?;
            let (keys, cells) = (binned.keys(), &binned.cells);
            rows += keys.len();
            deleted.extend(binned.batch.deleted_customers());
            if rows > Roster::MAX_ROWS {
                return Err(source.error(Problem::TooMany { what: "rows", limit: Roster::MAX_ROWS }));
            }
            let (spilled, ()) = rayon::join(|| spill.put(keys, cells), || counts.add(keys, cells));
            spilled.map_err(DataError::disk(scratch))
        })?;
        let unread = preprocessing.unread(&source.features(true));
        doubts.extend(Doubt::merge(unread.into_iter().map(|name| Concern::NewColumn.about(name))));
        let twice = |[first, row]: [u32; 2]| Problem::DuplicateRow {
            column: source.id_column(),
            row: u64::from(row) + 1,
            first: u64::from(first) + 1,
        };
        spill.sort().map_err(|rows| source.error(twice(rows)))?;
        if !deleted.is_empty() {
            spill.parts.par_iter_mut().for_each(|part| part.entries.retain(|it| !deleted.contains(&it.key)));
        }
        Ok(Self { spill, profile: Profile::of(preprocessing, &counts), doubts })
    }

    /// Looks for an earlier file's rows under other customers' IDs, and leaves the answer for
    /// [`Profile::changes_since`], whose `bins` these are.
    pub fn seek_former_rows(
        &mut self,
        earlier: &Profile,
        bins: [&Preprocessing; 2],
        cancelled: &AtomicBool,
    ) -> Result<(), DataError> {
        let search = Search::new((&earlier.cohort, bins[0]), (&self.profile.cohort, bins[1]));
        let (Some(mut search), width, mut cells) = (search, self.spill.columns, Vec::new()) else {
            return Ok(());
        };
        for part in &self.spill.parts {
            carry_on(cancelled)?;
            part.read(&mut cells).map_err(DataError::disk(&self.spill.scratch))?;
            let rows =
                part.entries.iter().map(|it| (it.key.prefix(), &cells[it.slot as usize * width..][..width]));
            search.add(&rows.collect::<Vec<_>>());
        }
        self.profile.has_others_rows = search.rows_have_passed_to_others();
        Ok(())
    }

    /// The cells of those of these customers whom the file has.
    pub fn cells_of(
        &self,
        wanted: &HashSet<CustomerKey>,
    ) -> Result<HashMap<CustomerKey, Vec<u8>>, DataError> {
        let (width, mut cells, mut found) = (self.spill.columns, Vec::new(), HashMap::new());
        for part in &self.spill.parts {
            let entries: Vec<_> = part.entries.par_iter().filter(|it| wanted.contains(&it.key)).collect();
            if !entries.is_empty() {
                part.read(&mut cells).map_err(DataError::disk(&self.spill.scratch))?;
                found.extend(
                    entries.iter().map(|it| (it.key, cells[it.slot as usize * width..][..width].to_vec())),
                );
            }
        }
        Ok(found)
    }

    /// The file's customers who are not on the roster, unless there are more than so many.
    pub fn strangers(&self, roster: &Roster, most: usize) -> Option<Vec<CustomerKey>> {
        let keys = self.spill.parts.par_iter().flat_map(|part| &part.entries).map(|entry| entry.key);
        let found: Vec<_> = keys.filter(|key| roster.row_of_key(key).is_none()).take_any(most + 1).collect();
        (found.len() <= most).then_some(found)
    }

    /// Emits the rows of everyone who is neither on the roster nor erased, in the order of their keys.
    pub fn emit_strangers(
        &self,
        roster: &Roster,
        is_erased: impl Fn(&CustomerKey) -> bool + Sync,
        cancelled: &AtomicBool,
        mut emit: impl FnMut(KeyedRows) -> io::Result<()>,
    ) -> Result<(), DataError> {
        let (width, mut cells, mut piece) = (self.spill.columns, Vec::new(), KeyedRows::default());
        for part in &self.spill.parts {
            carry_on(cancelled)?;
            let strangers = part.entries.par_chunks(ROWS_PER_TASK).flat_map_iter(|entries| {
                let rows = roster.rows_of_keys(&Vec::from_iter(entries.iter().map(|entry| entry.key)));
                entries.iter().zip(rows).filter(|(entry, row)| row.is_none() && !is_erased(&entry.key))
            });
            let strangers: Vec<_> = strangers.collect();
            if !strangers.is_empty() {
                part.read(&mut cells).map_err(DataError::disk(&self.spill.scratch))?;
            }
            for (entry, _) in strangers {
                piece.keys.push(entry.key);
                piece.cells.extend(&cells[entry.slot as usize * width..][..width]);
                if piece.keys.len() == SHARD_ROWS {
                    emit(std::mem::take(&mut piece)).map_err(DataError::Emit)?;
                }
            }
        }
        if piece.keys.is_empty() { Ok(()) } else { emit(piece).map_err(DataError::Emit) }
    }

    /// Whether the roster has exactly the file's customers, apart from any that it may leave off.
    pub fn matches(&self, roster: &Roster, may_be_left_off: impl Fn(&CustomerKey) -> bool + Sync) -> bool {
        let entries = self.spill.parts.par_iter().flat_map(|part| &part.entries);
        let listed = entries.map(|entry| match roster.row_of_key(&entry.key) {
            Some(_) => Some(1),
            None => may_be_left_off(&entry.key).then_some(0),
        });
        listed.sum::<Option<usize>>() == Some(roster.len())
    }

    /// Emits the rows of the roster's customers, and returns what was found in the whole file. A customer
    /// whom the file lacks is all missing.
    pub fn into_shards(
        self,
        roster: &Roster,
        cancelled: &AtomicBool,
        mut emit: impl FnMut(Bytes) -> io::Result<()>,
    ) -> Result<(Profile, Vec<Doubt>), DataError> {
        roster.check_order()?;
        let Spill { scratch, columns: width, parts, .. } = self.spill;
        let (mut shard, mut cells, mut emitted) =
            (vec![MISSING; SHARD_ROWS.min(roster.len()) * width], Vec::new(), 0);
        let mut finish = |shard: &mut [u8], first_row: usize| {
            carry_on(cancelled)?;
            let rows = SHARD_ROWS.min(roster.len() - first_row);
            emit(SHARD.write(&[rows, width], &shard[..rows * width])?).map_err(DataError::Emit)?;
            shard.fill(MISSING);
            Ok::<_, DataError>(first_row + rows)
        };
        for part in parts {
            let rows = part.entries.par_chunks(ROWS_PER_TASK).flat_map_iter(|entries| {
                roster.rows_of_keys(&entries.iter().map(|entry| entry.key).collect::<Vec<_>>())
            });
            let (rows, read) = rayon::join(|| rows.collect::<Vec<_>>(), || part.read(&mut cells));
            read.map_err(DataError::disk(&scratch))?;
            for (entry, row) in part.entries.iter().zip(rows) {
                let Some(row) = row.map(|row| row.0 as usize).filter(|&row| row >= emitted) else { continue };
                while row >= emitted + SHARD_ROWS {
                    emitted = finish(&mut shard, emitted)?;
                }
                shard[(row - emitted) * width..][..width]
                    .copy_from_slice(&cells[entry.slot as usize * width..][..width]);
            }
        }
        while emitted < roster.len() {
            emitted = finish(&mut shard, emitted)?;
        }
        Ok((self.profile, self.doubts))
    }
}

fn carry_on(cancelled: &AtomicBool) -> Result<(), DataError> {
    if cancelled.load(Ordering::Relaxed) { Err(DataError::Cancelled) } else { Ok(()) }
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
