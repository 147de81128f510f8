//! A table that has been binned, and what is merged from it. Each task there takes one range of keys, so its memory
//! does not grow with the table.

use std::{
    collections::{HashMap, HashSet},
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use charter::CustomerKey;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{
    DataError, Doubt, KeyRange, MISSING, Preprocessing, Profile, Roster, RosterSlice, SHARD_ROWS, Search,
    Shelf, Sifted, has_record, join,
    roster_slice::Finder,
    source::first_error,
    spill::{Entry, PARTS, part_of},
    table::SHARD,
};

/// Bounds the memory of the ranges that one machine merges at once.
pub const MAX_RANGES_AT_ONCE: usize = 16;

/// In place of a row.
const NOWHERE: u32 = u32::MAX;

/// A customer, and the position of their entry in a range of keys.
type Chosen = (CustomerKey, usize);

/// A member's whole file, binned and checked. Making one is nearly all of an ingest, and needs no roster.
/// So it can begin before the bank has one, and no roster can steer what it finds.
pub struct SortedFile {
    pub(crate) rows: KeyRange,
    pub(crate) profile: Profile,
    pub(crate) doubts: Vec<Doubt>,
    /// Whether it has kept only the rows that a [`Join`](crate::Join) has picked for the loans. Its profile and its
    /// doubts still cover every row.
    pub(crate) is_joined: bool,
}

/// Rows in the order of their keys.
#[derive(Default)]
pub struct KeyedRows {
    pub keys: Vec<CustomerKey>,
    /// Row after row, with a byte for each column.
    pub cells: Vec<u8>,
}

/// The task of making the shards for some of a roster's rows.
#[derive(Clone, Serialize, Deserialize)]
pub struct Merge {
    pub keys: KeyRange,
    pub rows: Range<usize>,
    is_joined: bool,
}

impl SortedFile {
    /// See [`KeyRange::find_on`].
    pub fn find_on(&mut self, shelf: Arc<dyn Shelf>) {
        self.rows.find_on(shelf);
    }

    /// Each is one task's share.
    pub fn ranges(&self) -> Vec<KeyRange> {
        self.rows.split()
    }

    /// A search for an earlier file's rows under other customers' IDs, unless too few have changed to show any.
    /// `bins` made the earlier profile and this file's.
    pub fn search(&self, earlier: &Profile, bins: [&Preprocessing; 2]) -> Option<Search> {
        // The bank has chosen which of a joined file's rows are here, and must not steer what is found.
        Search::new((&earlier.cohort, bins[0]), (&self.profile.cohort, bins[1])).filter(|_| !self.is_joined)
    }

    /// Leaves a finished search's answer in the profile.
    pub fn note(&mut self, search: &Search) {
        self.profile.has_others_rows = search.rows_have_passed_to_others();
    }

    /// Does the whole [search](Self::search) on this machine's threads.
    pub fn seek_former_rows(
        &mut self,
        earlier: &Profile,
        bins: [&Preprocessing; 2],
        cancelled: &AtomicBool,
    ) -> Result<(), DataError> {
        let Some(mut search) = self.search(earlier, bins) else { return Ok(()) };
        while search.next_pass() {
            for wave in self.ranges().chunks(ranges_at_once()) {
                carry_on(cancelled)?;
                let sifted = first_error(wave.par_iter().map(|keys| keys.sift(&search)))?;
                sifted.into_iter().for_each(|sifted| search.join(sifted));
            }
        }
        self.note(&search);
        Ok(())
    }

    /// The cells of those of these customers whom the file has.
    pub fn cells_of(
        &self,
        wanted: &HashSet<CustomerKey>,
    ) -> Result<HashMap<CustomerKey, Vec<u8>>, DataError> {
        let (width, mut ranges, mut found) = (self.rows.columns, self.ranges(), HashMap::new());
        let mut is_wanted = [false; PARTS];
        wanted.iter().for_each(|key| is_wanted[part_of(key.prefix())] = true);
        ranges.retain(|keys| is_wanted[keys.parts.clone()].contains(&true));
        let pick = |keys: &KeyRange| {
            let (mut chosen, mut positions) = (Vec::new(), 0..);
            keys.for_entries(|entries| {
                let live = entries.iter().zip(&mut positions).filter(|(it, _)| it.is_live());
                chosen.extend(live.map(|(it, at)| (it.key(), at)).filter(|(key, _)| wanted.contains(key)));
            })?;
            keys.rows_at(chosen)
        };
        for wave in ranges.chunks(ranges_at_once()) {
            for KeyedRows { keys, cells } in first_error(wave.par_iter().map(pick))? {
                let row = |(at, key)| (key, cells[at * width..][..width].to_vec());
                found.extend(keys.into_iter().enumerate().map(row));
            }
        }
        Ok(found)
    }

    /// Whether the roster has exactly the file's customers, apart from any that it may leave off.
    pub fn matches(
        &self,
        roster: &Roster,
        may_be_left_off: impl Fn(&CustomerKey) -> bool + Sync,
    ) -> Result<bool, DataError> {
        let count = |keys: KeyRange| {
            let (listed, strangers) = keys.against(roster.slice(keys.rows_in(roster)))?;
            Ok(strangers.iter().all(|(key, _)| may_be_left_off(key)).then_some(listed))
        };
        let listed = first_error(self.ranges().into_par_iter().map(count))?;
        Ok(listed.into_iter().sum::<Option<usize>>() == Some(roster.len()))
    }

    /// The tasks that make the roster's shards, in order, and what was found in the whole file.
    pub fn into_merges(self, roster: &Roster) -> Result<(Vec<Merge>, Profile, Vec<Doubt>), DataError> {
        roster.check_order()?;
        // Neighbouring tasks both read the part between them, so each takes at least four.
        let least = roster.len().div_ceil(SHARD_ROWS * PARTS / 4);
        let step = SHARD_ROWS * self.rows.shards_per_task(roster.len()).max(least);
        let merges = (0..roster.len()).step_by(step).map(|first| {
            let rows = first..roster.len().min(first + step);
            Merge { keys: self.rows.narrowed(parts_of(roster, &rows)), rows, is_joined: self.is_joined }
        });
        Ok((merges.collect(), self.profile, self.doubts))
    }

    /// Does those tasks on this machine's threads.
    pub fn into_shards(
        self,
        roster: &Roster,
        cancelled: &AtomicBool,
        mut emit: impl FnMut(Bytes) -> io::Result<()>,
    ) -> Result<(Profile, Vec<Doubt>), DataError> {
        let (merges, profile, doubts) = self.into_merges(roster)?;
        for wave in merges.chunks(ranges_at_once()) {
            carry_on(cancelled)?;
            let merged =
                first_error(wave.par_iter().map(|merge| merge.run(roster.slice(merge.rows.clone()))))?;
            merged
                .into_iter()
                .flat_map(|(shards, _)| shards)
                .try_for_each(&mut emit)
                .map_err(DataError::Emit)?;
        }
        Ok((profile, doubts))
    }
}

impl Merge {
    /// The shards, in which a customer whom the file lacks is all missing, and how many rows [have a record](has_record).
    /// `roster` must be the task's own rows.
    pub fn run(&self, roster: RosterSlice) -> Result<(Vec<Bytes>, u64), DataError> {
        let (rows, width, mut records) = (&self.rows, self.keys.columns, 0);
        let (finder, mut places) = (Finder::new(roster), Vec::with_capacity(self.keys.rows()));
        let loan =
            |it: &Entry| rows.contains(&(it.row() as usize)).then(|| it.row() as u32 - rows.start as u32);
        let mut joined = Vec::new();
        self.keys.for_entries(|entries| match self.is_joined {
            true => entries.iter().for_each(|entry| {
                joined.extend(loan(entry).map(|loan| (loan, join::span_in(entry), places.len() as u32)));
                places.push(NOWHERE);
            }),
            false => finder.find(entries, |entry, row| {
                places.push(row.filter(|_| entry.is_live()).unwrap_or(NOWHERE));
            }),
        })?;
        join::choose(&mut joined).for_each(|(loan, at)| places[at as usize] = loan);
        let heights = rows.clone().step_by(SHARD_ROWS).map(|first| SHARD_ROWS.min(rows.end - first));
        let mut shards: Vec<_> =
            heights.map(|height| SHARD.zeros_in_memory(&[height, width])).collect::<Result<_, _>>()?;
        self.keys.for_each_row(|at, cells| {
            if let Some(row) = (places[at] != NOWHERE).then_some(places[at] as usize) {
                let (file, start) = &mut shards[row / SHARD_ROWS];
                file[*start + row % SHARD_ROWS * width..][..width].copy_from_slice(cells);
                records += u64::from(has_record(cells));
            }
        })?;
        Ok((shards.into_iter().map(|(file, _)| file.into()).collect(), records))
    }
}

impl KeyRange {
    /// The first two rows of a customer who has more than one that is not deleted.
    pub fn repeated_rows(&self) -> Result<Option<[u64; 2]>, DataError> {
        let mut prefixes = Vec::with_capacity(self.rows());
        self.for_entries(|all| {
            prefixes.extend(all.iter().filter(|it| it.is_live()).map(|it| it.key().prefix()))
        })?;
        let (shared, mut suspects) = (shared_among(prefixes), Vec::new());
        if !shared.is_empty() {
            let is_suspect = |it: &&Entry| it.is_live() && shared.binary_search(&it.key().prefix()).is_ok();
            self.for_entries(|all| {
                suspects.extend(all.iter().filter(is_suspect).map(|it| (it.key(), it.row())))
            })?;
        }
        suspects.sort_unstable();
        Ok(suspects.windows(2).find(|pair| pair[0].0 == pair[1].0).map(|pair| [pair[0].1, pair[1].1]))
    }

    /// This range's part in a search's current pass.
    pub fn sift(&self, search: &Search) -> Result<Sifted, DataError> {
        let (mut prefixes, mut sieve) = (Vec::with_capacity(self.rows()), search.sieve());
        self.for_entries(|all| {
            prefixes.extend(all.iter().map(|it| it.is_live().then(|| it.key().prefix())))
        })?;
        self.for_each_row(|at, row| prefixes[at].into_iter().for_each(|prefix| sieve.add(prefix, row)))?;
        Ok(sieve.into())
    }

    /// Those of a roster's rows whose keys it covers.
    pub fn rows_in(&self, roster: &Roster) -> Range<usize> {
        let before = |part| roster.fingerprints().partition_point(|it| part_of(it.stable()) < part);
        let first = before(self.parts.start);
        first..first.max(before(self.parts.end))
    }

    /// The customers who are not in [those rows](Self::rows_in), and the cells of those of them who are wanted.
    pub fn strangers(
        &self,
        roster: RosterSlice,
        is_wanted: impl Fn(&CustomerKey) -> bool,
    ) -> Result<(Vec<CustomerKey>, KeyedRows), DataError> {
        let (_, mut chosen) = self.against(roster)?;
        let all = chosen.iter().map(|it| it.0).collect();
        chosen.retain(|(key, _)| is_wanted(key));
        Ok((all, self.rows_at(chosen)?))
    }

    /// How many of its live rows are on the roster, and the others.
    fn against(&self, roster: RosterSlice) -> Result<(usize, Vec<Chosen>), DataError> {
        let (finder, mut listed, mut strangers, mut at) = (Finder::new(roster), 0, Vec::new(), 0);
        self.for_entries(|entries| {
            finder.find(entries, |entry, row| {
                match row {
                    Some(_) => listed += usize::from(entry.is_live()),
                    None => strangers.extend(entry.is_live().then_some((entry.key(), at))),
                }
                at += 1;
            });
        })?;
        Ok((listed, strangers))
    }

    fn rows_at(&self, mut chosen: Vec<Chosen>) -> Result<KeyedRows, DataError> {
        let width = self.columns;
        chosen.sort_unstable_by_key(|&(key, at)| (key.prefix(), key, at));
        let mut cells = vec![MISSING; chosen.len() * width];
        if !chosen.is_empty() {
            let mut places = vec![NOWHERE; self.rows()];
            chosen.iter().zip(0..).for_each(|(&(_, at), place)| places[at] = place);
            self.for_each_row(|at, row| {
                if places[at] != NOWHERE {
                    cells[places[at] as usize * width..][..width].copy_from_slice(row);
                }
            })?;
        }
        Ok(KeyedRows { keys: chosen.into_iter().map(|it| it.0).collect(), cells })
    }
}

/// The prefixes that come more than once, sorted. Their last bits rule out most, so that only a few need sorting.
fn shared_among(mut prefixes: Vec<u64>) -> Vec<u64> {
    let words = prefixes.len().div_ceil(8).next_power_of_two();
    let (mut seen, place) = (vec![[0u64; 2]; words], |prefix: u64| (prefix >> 6) as usize & (words - 1));
    for &prefix in &prefixes {
        let ([once, twice], bit) = (&mut seen[place(prefix)], 1 << (prefix % 64));
        (*once, *twice) = (*once | bit, *twice | *once & bit);
    }
    prefixes.retain(|&prefix| seen[place(prefix)][1] >> (prefix % 64) & 1 == 1);
    prefixes.sort_unstable();
    prefixes.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]).collect()
}

fn ranges_at_once() -> usize {
    rayon::current_num_threads().min(MAX_RANGES_AT_ONCE)
}

/// The parts that hold the keys of some of a roster's rows.
fn parts_of(roster: &Roster, rows: &Range<usize>) -> Range<usize> {
    let [first, last] = [rows.start, rows.end - 1].map(|row| part_of(roster.fingerprints()[row].stable()));
    first..last + 1
}

/// Fails once the work has been cancelled.
pub fn carry_on(cancelled: &AtomicBool) -> Result<(), DataError> {
    if cancelled.load(Ordering::Relaxed) { Err(DataError::Cancelled) } else { Ok(()) }
}
