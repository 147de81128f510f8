//! A table that has been binned, and what is merged from it. Each task there takes one range of keys, so its memory
//! does not grow with the table.

use std::{
    collections::{HashMap, HashSet},
    io,
    ops::Range,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
};

use bytes::Bytes;
use charter::{CustomerKey, Row};
use rayon::prelude::*;

use crate::{
    DataError, Doubt, MISSING, Preprocessing, Problem, Profile, Roster, SHARD_ROWS, Source,
    binning::Binning,
    doubt::Concern,
    preprocessing::{Pass, Search},
    source::{ROWS_PER_TASK, first_error},
    spill::{Entry, PARTS, Spill, part_of},
    table::SHARD,
};

/// Bounds the memory of the ranges that are merged at once.
const MAX_TASKS: usize = 16;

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
    /// `scratch` needs a byte for each cell and 37 for each row, and gives the room back as the shards are emitted.
    pub fn read(
        source: &Source,
        preprocessing: &Preprocessing,
        scratch: &Path,
        cancelled: &AtomicBool,
    ) -> Result<Self, DataError> {
        let mut spill = Spill::new(scratch, preprocessing.columns().len())?;
        let (runs, counts, mut doubts) =
            Binning { source, preprocessing, spill: &spill, cancelled }.whole_table()?;
        spill.runs = runs;
        let unread = preprocessing.unread(&source.features(true));
        doubts.extend(Doubt::merge(unread.into_iter().map(|name| Concern::NewColumn.about(name))));
        let twice = |[first, row]: [u64; 2]| {
            Err(source.error(Problem::DuplicateRow { column: source.id_column(), row, first }))
        };
        in_order(
            &spill.ranges(),
            |parts| spill.entries(parts).map(|entries| repeated_rows(&entries)),
            |rows| rows.map_or(carry_on(cancelled), twice),
        )?;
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
        let Some(mut search) = search else { return Ok(()) };
        for pass in [Pass::Former, Pass::Todays] {
            for wave in self.spill.ranges().chunks(tasks_at_once()) {
                carry_on(cancelled)?;
                let sift = |parts| {
                    let (entries, mut sieve) = (self.spill.entries(parts)?, search.sieve(pass));
                    let add = |at: usize, row: &[u8]| {
                        if entries[at].is_live() {
                            sieve.add(entries[at].key().prefix(), row);
                        }
                    };
                    self.spill.for_each_row(parts, add).map(|()| sieve)
                };
                first_error(wave.par_iter().map(sift))?.into_iter().for_each(|sieve| search.join(sieve));
            }
            if !search.rows_have_passed_to_others() {
                break;
            }
        }
        self.profile.has_others_rows = search.rows_have_passed_to_others();
        Ok(())
    }

    /// The cells of those of these customers whom the file has.
    pub fn cells_of(
        &self,
        wanted: &HashSet<CustomerKey>,
    ) -> Result<HashMap<CustomerKey, Vec<u8>>, DataError> {
        let (width, mut ranges, mut found) = (self.spill.columns, self.spill.ranges(), HashMap::new());
        let mut is_wanted = [false; PARTS];
        wanted.iter().for_each(|key| is_wanted[part_of(key.prefix())] = true);
        ranges.retain(|parts| is_wanted[parts.clone()].contains(&true));
        let choose = |entries: &[Entry]| {
            (0..entries.len()).filter(|&at| wanted.contains(&entries[at].key())).collect()
        };
        let keep = |KeyedRows { keys, cells }| {
            found.extend(
                keys.into_iter().enumerate().map(|(at, key)| (key, cells[at * width..][..width].to_vec())),
            );
            Ok(())
        };
        in_order(&ranges, |parts| self.rows_in(parts, choose), keep)?;
        Ok(found)
    }

    /// The live rows among some that are chosen by their positions, in the order of their keys.
    fn rows_in(
        &self,
        parts: &Range<usize>,
        choose: impl Fn(&[Entry]) -> Vec<usize>,
    ) -> Result<KeyedRows, DataError> {
        let (entries, width) = (self.spill.entries(parts)?, self.spill.columns);
        let mut chosen = choose(&entries);
        chosen.retain(|&at| entries[at].is_live());
        chosen.sort_by_cached_key(|&at| (entries[at].key().prefix(), entries[at].key()));
        let mut cells = vec![MISSING; chosen.len() * width];
        if !chosen.is_empty() {
            let mut places = vec![None; entries.len()];
            chosen.iter().enumerate().for_each(|(place, &at)| places[at] = Some(place));
            self.spill.for_each_row(parts, |at, row| {
                places[at].into_iter().for_each(|place| cells[place * width..][..width].copy_from_slice(row));
            })?;
        }
        Ok(KeyedRows { keys: chosen.into_iter().map(|at| entries[at].key()).collect(), cells })
    }

    /// The file's customers who are not on the roster, unless there are more than so many.
    pub fn strangers(&self, roster: &Roster, most: usize) -> Result<Option<Vec<CustomerKey>>, DataError> {
        let mut found = Vec::new();
        for ranges in self.spill.ranges().chunks(MAX_TASKS) {
            let more = first_error(ranges.par_iter().map(|parts| self.split_by(roster, parts)))?;
            found.extend(more.into_iter().flat_map(|(_, strangers)| strangers));
            if found.len() > most {
                return Ok(None);
            }
        }
        found.sort_unstable();
        Ok(Some(found))
    }

    /// How many of some parts' customers are on the roster, and those who are not.
    fn split_by(
        &self,
        roster: &Roster,
        parts: &Range<usize>,
    ) -> Result<(usize, Vec<CustomerKey>), DataError> {
        let mut entries = self.spill.entries(parts)?;
        entries.retain(Entry::is_live);
        let strangers = Vec::from_iter(strangers_among(&entries, roster).map(|at| entries[at].key()));
        Ok((entries.len() - strangers.len(), strangers))
    }

    /// Emits the rows of everyone who is neither on the roster nor erased, in the order of their keys.
    pub fn emit_strangers(
        &self,
        roster: &Roster,
        is_erased: impl Fn(&CustomerKey) -> bool + Sync,
        cancelled: &AtomicBool,
        mut emit: impl FnMut(KeyedRows) -> io::Result<()>,
    ) -> Result<(), DataError> {
        let (width, mut piece) = (self.spill.columns, KeyedRows::default());
        let choose = |entries: &[Entry]| {
            strangers_among(entries, roster).filter(|&at| !is_erased(&entries[at].key())).collect()
        };
        let take = |KeyedRows { keys, cells }| {
            for (at, key) in keys.into_iter().enumerate() {
                piece.keys.push(key);
                piece.cells.extend(&cells[at * width..][..width]);
                if piece.keys.len() == SHARD_ROWS {
                    emit(std::mem::take(&mut piece)).map_err(DataError::Emit)?;
                }
            }
            carry_on(cancelled)
        };
        in_order(&self.spill.ranges(), |parts| self.rows_in(parts, choose), take)?;
        if piece.keys.is_empty() { Ok(()) } else { emit(piece).map_err(DataError::Emit) }
    }

    /// Whether the roster has exactly the file's customers, apart from any that it may leave off.
    pub fn matches(
        &self,
        roster: &Roster,
        may_be_left_off: impl Fn(&CustomerKey) -> bool + Sync,
    ) -> Result<bool, DataError> {
        let count = |parts| {
            let (listed, strangers) = self.split_by(roster, &parts)?;
            Ok(strangers.iter().all(&may_be_left_off).then_some(listed))
        };
        let listed = first_error(self.spill.ranges().into_par_iter().map(count))?;
        Ok(listed.into_iter().sum::<Option<usize>>() == Some(roster.len()))
    }

    /// Emits the rows of the roster's customers, and returns what was found in the whole file. A customer
    /// whom the file lacks is all missing.
    pub fn into_shards(
        mut self,
        roster: &Roster,
        cancelled: &AtomicBool,
        mut emit: impl FnMut(Bytes) -> io::Result<()>,
    ) -> Result<(Profile, Vec<Doubt>), DataError> {
        roster.check_order()?;
        // Neighbouring tasks both read the part between them, so each takes at least four.
        let step = SHARD_ROWS * roster.len().div_ceil(SHARD_ROWS * PARTS / 4);
        let tasks = Vec::from_iter(
            (0..roster.len()).step_by(step).map(|first| first..roster.len().min(first + step)),
        );
        let mut emit_all = |shards: Vec<Vec<Bytes>>| {
            shards.into_iter().flatten().try_for_each(|shard| {
                carry_on(cancelled)?;
                emit(shard).map_err(DataError::Emit)
            })
        };
        let mut merged = Vec::new();
        for wave in tasks.chunks(tasks_at_once()) {
            self.spill.release_below(parts_of(roster, &wave[0]).start);
            let mut next = Ok(Vec::new());
            // The store takes one wave's shards while the next is merged.
            rayon::in_place_scope(|scope| {
                scope.spawn(|_| next = first_error(wave.par_iter().map(|rows| self.merge(roster, rows))));
                emit_all(merged)
            })?;
            merged = next?;
        }
        self.spill.release_below(PARTS);
        emit_all(merged).map(|()| (self.profile, self.doubts))
    }

    /// The shards for some of the roster's rows.
    fn merge(&self, roster: &Roster, rows: &Range<usize>) -> Result<Vec<Bytes>, DataError> {
        let (parts, width) = (parts_of(roster, rows), self.spill.columns);
        let places = rows_of(&self.spill.entries(&parts)?, roster);
        let heights = rows.clone().step_by(SHARD_ROWS).map(|first| SHARD_ROWS.min(rows.end - first));
        let mut shards: Vec<_> =
            heights.map(|height| SHARD.zeros(&[height, width])).collect::<Result<_, _>>()?;
        self.spill.for_each_row(&parts, |at, cells| {
            if let Some(row) = places[at].map(|row| row.0 as usize).filter(|row| rows.contains(row)) {
                let (file, start) = &mut shards[(row - rows.start) / SHARD_ROWS];
                file[*start + row % SHARD_ROWS * width..][..width].copy_from_slice(cells);
            }
        })?;
        Ok(shards.into_iter().map(|(file, _)| file.into()).collect())
    }
}

fn tasks_at_once() -> usize {
    rayon::current_num_threads().min(MAX_TASKS)
}

/// Runs a task for each range, several at once, and hands on their results in order.
fn in_order<T: Send>(
    ranges: &[Range<usize>],
    task: impl Fn(&Range<usize>) -> Result<T, DataError> + Sync,
    mut take: impl FnMut(T) -> Result<(), DataError>,
) -> Result<(), DataError> {
    let mut waves = ranges.chunks(tasks_at_once());
    waves.try_for_each(|wave| first_error(wave.par_iter().map(&task))?.into_iter().try_for_each(&mut take))
}

/// The parts that hold the keys of some of a roster's rows.
fn parts_of(roster: &Roster, rows: &Range<usize>) -> Range<usize> {
    let [first, last] = [rows.start, rows.end - 1].map(|row| part_of(roster.fingerprints()[row].stable()));
    first..last + 1
}

fn rows_of(entries: &[Entry], roster: &Roster) -> Vec<Option<Row>> {
    let mut rows = Vec::with_capacity(entries.len());
    for entries in entries.chunks(ROWS_PER_TASK) {
        rows.extend(roster.rows_of_keys(&Vec::from_iter(entries.iter().map(Entry::key))));
    }
    rows
}

fn strangers_among(entries: &[Entry], roster: &Roster) -> impl Iterator<Item = usize> + use<> {
    rows_of(entries, roster).into_iter().enumerate().filter_map(|(at, row)| row.is_none().then_some(at))
}

/// The first two rows of a customer who has more than one.
fn repeated_rows(entries: &[Entry]) -> Option<[u64; 2]> {
    let mut prefixes = Vec::from_iter(entries.iter().map(|entry| entry.key().prefix()));
    prefixes.sort_unstable();
    let shared = Vec::from_iter(prefixes.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]));
    let suspects = entries.iter().filter(|entry| shared.binary_search(&entry.key().prefix()).is_ok());
    let mut suspects = Vec::from_iter(suspects.map(|entry| (entry.key(), entry.row())));
    suspects.sort_unstable();
    suspects.windows(2).find(|pair| pair[0].0 == pair[1].0).map(|pair| [pair[0].1, pair[1].1])
}

pub(crate) fn carry_on(cancelled: &AtomicBool) -> Result<(), DataError> {
    if cancelled.load(Ordering::Relaxed) { Err(DataError::Cancelled) } else { Ok(()) }
}
