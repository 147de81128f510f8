//! The first half of an ingest: each stretch of a table becomes sorted runs of binned rows.

use std::{path::Path, sync::atomic::AtomicBool};

use charter::Digest;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{
    DataError, Doubt, Join, KeyRange, Preprocessing, Problem, Profile, Roster, RowBinner, SortedFile, Source,
    Stretch,
    checks::Followed,
    doubt::Concern,
    ingest::carry_on,
    preprocessing::{Binner, ColumnBinner, Learnt},
    profile::Counts,
    source::{Leaves, first_error, slab_rows},
    spill::{Entry, Run, Spill},
    transpose::transpose,
};

/// What binning some consecutive rows has given. A table's begins [empty](Self::new), and takes in its stretches'.
#[derive(Serialize, Deserialize)]
pub struct Binning {
    runs: Vec<Run>,
    leaves: Vec<Leaves>,
    counts: Counts,
    followed: Followed,
    learnt: Learnt,
    stretches: usize,
    /// As in its task.
    is_in_turn: bool,
}

/// The task of binning one stretch. It changes nothing but by what it returns, so it may be repeated.
#[derive(Clone, Serialize, Deserialize)]
pub struct BinStretch {
    pub stretch: Stretch,
    known: Learnt,
    /// See [`Followed::highest`].
    highest_followed: u64,
    /// Whether all the stretches before it had been taken in.
    is_in_turn: bool,
}

/// A binned table in which a customer may yet have two rows.
pub struct UncheckedFile(SortedFile);

impl Binning {
    pub fn new(preprocessing: &Preprocessing) -> Self {
        let width = preprocessing.columns().len();
        Self {
            runs: Vec::new(),
            leaves: Vec::new(),
            counts: Counts::new(width),
            followed: Followed::default(),
            learnt: Learnt::new(width),
            stretches: 0,
            is_in_turn: true,
        }
    }

    /// A task that begins from what is known so far.
    pub fn task(&self, stretch: &Stretch) -> BinStretch {
        let is_in_turn = stretch.number == self.stretches;
        let highest_followed = self.followed.highest();
        BinStretch { stretch: stretch.clone(), known: self.learnt.fork(), highest_followed, is_in_turn }
    }

    /// Takes in the next stretch's outcome, unless the stretches since its task was made have shown that a column
    /// writes its numbers or dates otherwise. It then needs a new task, whose outcome is always taken.
    #[must_use]
    pub fn take(&mut self, next: Option<Self>) -> bool {
        let Some(next) = next.filter(|next| next.is_in_turn || self.learnt.agrees_with(&next.learnt)) else {
            return false;
        };
        self.stretches += next.stretches;
        self.runs.extend(next.runs);
        self.leaves.extend(next.leaves);
        self.counts.join(&next.counts);
        self.followed.join(next.followed);
        self.learnt.join(next.learnt);
        true
    }

    /// Gives [`Source::digest`] without reading the stretches again.
    pub fn digest(&self, source: &Source) -> Result<Digest, DataError> {
        source.digest_from(&self.leaves)
    }

    pub fn finish(self, source: &Source, bins: &RowBinner) -> Result<UncheckedFile, DataError> {
        source.require_unchanged()?;
        let preprocessing = &bins.preprocessing;
        let doubts = Binner::resume(bins, None, self.learnt).finish(&source.id_column());
        let mut doubts = doubts.map_err(|problem| source.error(problem))?;
        source.refuse_log_of_changes()?;
        let unread = preprocessing.unread(&source.features(true));
        doubts.extend(Doubt::merge(unread.into_iter().map(|name| Concern::NewColumn.about(name))));
        doubts.extend(source.doubt_of_default(false));
        doubts.extend(source.doubts_of_unnamed()?);
        let is_of_periods = source.has_periods();
        let rows = KeyRange::whole(self.runs, preprocessing.columns().len());
        let breaks = self.followed.breaks(preprocessing, &source.tolerance());
        let is_still = self.followed.is_still();
        let profile = Profile {
            is_of_periods,
            is_still,
            breaks,
            ..Profile::of(preprocessing, &self.counts, source.tolerance())
        };
        Ok(UncheckedFile(SortedFile { rows, profile, doubts, is_joined: source.is_dated() }))
    }
}

impl BinStretch {
    /// `None` if the stretch cannot be read by what was known, which the stretches just before it may yet mend.
    /// Every row of a dated table is binned and counted, but only those that `join` picks are sorted.
    pub fn run(
        &self,
        (source, bins, spill): (&Source, &RowBinner, &Spill),
        join: Option<&Join>,
        cancelled: &AtomicBool,
    ) -> Result<Option<Binning>, DataError> {
        match self.bin((source, bins, spill), join, cancelled) {
            Ok(binned) => Ok(Some(binned)),
            Err(error) if error.is_bad_input() && !self.is_in_turn => Ok(None),
            Err(error) => source.unless_changed(Err(error)),
        }
    }

    fn bin(
        &self,
        (source, bins, spill): (&Source, &RowBinner, &Spill),
        join: Option<&Join>,
        cancelled: &AtomicBool,
    ) -> Result<Binning, DataError> {
        let held = source.hold(&self.stretch);
        let leaves = held.fetch(|| carry_on(cancelled))?;
        // Out of its turn it need not look ahead, since the stretches before it may yet show what it lacks.
        let mut binner = Binner::resume(bins, self.is_in_turn.then_some(source), self.known.clone());
        let names = Vec::from_iter(bins.preprocessing.columns());
        let (mut runs, mut counts) = (Vec::new(), Counts::new(names.len()));
        let mut followed = Followed::default();
        let mut write = |slab: &mut Slab, columns: &mut [ColumnBinner]| {
            held.give_way();
            let bytes = Vec::from_iter(columns.iter().map(|column| &column.bytes[..]));
            let cells = transpose(&bytes, slab.entries.len());
            let sort = || slab.sort((&cells, names.len()), source.is_dated(), spill);
            let (run, ()) = rayon::join(sort, || counts.add(&slab.entries, &bytes, &cells));
            if let Some(join) = join {
                let highest = self.highest_followed.min(followed.highest());
                followed.add(join.rows_up_to(highest, &slab.entries, &cells));
            }
            drop(cells);
            runs.extend(run?.map(|run| spill.shelve(run)).transpose()?);
            columns.iter_mut().for_each(|column| column.bytes.clear());
            slab.entries.clear();
            slab.joined.clear();
            Ok(())
        };
        let too_many = |_| source.error(Problem::TooMany { what: "rows", limit: Roster::MAX_ROWS });
        let mut slab = Slab::default();
        source.scan_stretch(
            &self.stretch,
            (&names, &mut binner.columns),
            ColumnBinner::add,
            |columns, batches| {
                carry_on(cancelled)?;
                let Slab { entries, joined } = &mut slab;
                entries.reserve(batches.iter().map(|batch| batch.ids.keys.len()).sum());
                let matches = batches.par_iter().map(|batch| join.map(|join| join.matches(batch)));
                for (batch, matches) in batches.iter().zip(matches.collect::<Vec<_>>()) {
                    binner.ids.add_all(&batch.ids);
                    let placed = |(at, entry)| (entries.len() + at, entry);
                    joined.extend(matches.into_iter().flatten().map(placed));
                    for (at, &key) in batch.ids.keys.iter().enumerate() {
                        let row = batch.row_number(at).try_into().map_err(too_many)?;
                        entries.push(Entry::new(key, row, batch.is_deleted(at)));
                    }
                }
                if 2 * entries.len() >= slab_rows(names.len()) { write(&mut slab, columns) } else { Ok(()) }
            },
        )?;
        if !slab.entries.is_empty() {
            write(&mut slab, &mut binner.columns)?;
        }
        counts.add_far(binner.columns.iter().map(|column| column.far));
        Ok(Binning {
            runs,
            leaves,
            counts,
            followed,
            learnt: binner.into_learnt(),
            stretches: 1,
            is_in_turn: self.is_in_turn,
        })
    }
}

/// Consecutive rows that have been binned, and not yet sorted.
#[derive(Default)]
struct Slab {
    entries: Vec<Entry>,
    /// For each loan that one of those may bear on: that one's position, and the entry to sort.
    joined: Vec<(usize, Entry)>,
}

impl Slab {
    /// Takes the rows' cells, and how many each has. `None` if no loan wants any row of a dated table.
    fn sort(
        &self,
        (cells, width): (&[u8], usize),
        is_dated: bool,
        spill: &Spill,
    ) -> Result<Option<Run>, DataError> {
        if !is_dated {
            return spill.write(&self.entries, cells, width).map(Some);
        }
        let (rows, entries): (Vec<_>, Vec<_>) =
            self.joined.iter().map(|&(at, entry)| (&cells[at * width..][..width], entry)).unzip();
        (!entries.is_empty()).then(|| spill.write(&entries, &rows.concat(), width)).transpose()
    }
}

impl UncheckedFile {
    /// The ranges of keys to search for a customer with two rows. A dated table has had [its own
    /// check](Source::check_dates).
    pub fn ranges(&self) -> Vec<KeyRange> {
        if self.0.is_joined { Vec::new() } else { self.0.ranges() }
    }

    /// Takes the [repeated rows](KeyRange::repeated_rows) of each of its ranges.
    pub fn check(self, source: &Source, repeats: Vec<Option<[u64; 2]>>) -> Result<SortedFile, DataError> {
        let twice = |[first, row]: [u64; 2]| Problem::DuplicateRow { column: source.id_column(), row, first };
        repeats.into_iter().flatten().next().map_or(Ok(self.0), |rows| Err(source.error(twice(rows))))
    }
}

impl SortedFile {
    /// Does the tasks on this machine's threads, for a tool that has no workers.
    pub fn read(
        source: &Source,
        preprocessing: &Preprocessing,
        scratch: &Path,
        cancelled: &AtomicBool,
    ) -> Result<Self, DataError> {
        Ok(Self::read_joined(source, preprocessing, None, scratch, cancelled)?.0)
    }

    /// Reads a table with its digest, as [`Self::read`] does. A dated one keeps only the rows that `join` picks.
    pub fn read_joined(
        source: &Source,
        preprocessing: &Preprocessing,
        join: Option<&Join>,
        scratch: &Path,
        cancelled: &AtomicBool,
    ) -> Result<(Self, Digest), DataError> {
        let (bins, spill) = (RowBinner::new(preprocessing.clone()), Spill::on_disk(scratch)?);
        let run = |task: BinStretch| task.run((source, &bins, &spill), join, cancelled);
        let mut all = Binning::new(preprocessing);
        for wave in source.waves(preprocessing.columns().len()) {
            let outcomes = first_error(wave.par_iter().map(|stretch| run(all.task(stretch))))?;
            for (stretch, mut outcome) in wave.iter().zip(outcomes) {
                while !all.take(outcome) {
                    outcome = run(all.task(stretch))?;
                }
            }
        }
        let (digest, file) = (all.digest(source)?, all.finish(source, &bins)?);
        let repeats = first_error(file.ranges().par_iter().map(KeyRange::repeated_rows))?;
        Ok((file.check(source, repeats)?, digest))
    }
}
