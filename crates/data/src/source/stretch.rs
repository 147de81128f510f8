//! Reading a table in stretches, each by itself and as often as need be.
//!
//! Within a stretch the threads share out the columns. Each takes its column through a whole slab of rows, while that
//! column's dictionary and bins are in the processor's cache, and no other column's pages need be in memory.

use std::ops::Range;

use arrow_array::new_null_array;
use arrow_schema::DataType;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{
    BATCH_ROWS, Batch, Cells, Notation, Source, Stored, first_error,
    parquet::ColumnReader,
    parts::{Format, Part},
    take_within,
};
use crate::{DataError, Problem};

const MIN_STRETCH_ROWS: u64 = 100_000;
const MAX_SLAB_BATCHES: usize = 8;
const MAX_SLAB_CELLS: usize = 64 << 20;
/// Bounds the memory of the stretches that are read at once. A wide table's columns keep the threads busy anyway.
const MAX_WAVE_CELLS: u64 = 128 << 20;
/// However long a stretch is, a column's pages take about as much memory as so many of its binned cells.
const PAGES_IN_CELLS: u64 = 1 << 20;

/// Some whole row groups, or lines of CSV. They follow from the files alone, so any process finds the same ones.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stretch {
    /// Counted from 0.
    pub number: usize,
    pub(crate) first_row: u64,
    /// There are none if the table cannot be cut, and the stretch is then all of it.
    pub(super) pieces: Vec<Piece>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Piece {
    pub file: usize,
    pub groups: Range<usize>,
    /// CSV has no groups, but the lines that follow the breaks within these bytes.
    pub text: Option<Range<u64>>,
    /// Counted from 1, through the whole table.
    pub rows: Range<u64>,
}

impl Stretch {
    pub(super) fn rows(&self) -> u64 {
        self.pieces.last().map_or(0, |last| last.rows.end - self.first_row)
    }

    /// Whether it is all of a table that cannot be cut.
    pub fn is_uncut(&self) -> bool {
        self.pieces.is_empty()
    }

    /// How many like it a machine has the memory to read at once.
    pub fn most_at_once(&self, columns: usize) -> usize {
        (MAX_WAVE_CELLS / self.cells(columns).max(1)).max(1) as usize
    }

    fn cells(&self, columns: usize) -> u64 {
        self.rows().min(PAGES_IN_CELLS) * (columns as u64 + 1)
    }
}

/// The most rows that [`Source::scan_stretch`] visits at once.
pub(crate) fn slab_rows(columns: usize) -> usize {
    BATCH_ROWS * (MAX_SLAB_CELLS / BATCH_ROWS / columns.max(1)).clamp(1, MAX_SLAB_BATCHES)
}

impl Source {
    pub fn stretches(&self) -> Vec<Stretch> {
        let (mut all, mut next_row) = (vec![Stretch { number: 0, first_row: 1, pieces: Vec::new() }], 1);
        if self.groups.contains(&None) {
            return self.text_stretches.as_deref().map_or(all, Vec::from);
        }
        for (file, groups) in self.groups.iter().flatten().enumerate() {
            for (group, &(count, _)) in groups.iter().enumerate().filter(|it| it.1.0 > 0) {
                if all.last().is_some_and(|last| last.rows() >= MIN_STRETCH_ROWS) {
                    all.push(Stretch { number: all.len(), first_row: next_row, pieces: Vec::new() });
                }
                let (pieces, rows) =
                    (&mut all.last_mut().expect("there is one").pieces, next_row..next_row + count);
                next_row = rows.end;
                match pieces.last_mut() {
                    Some(last) if (last.file, last.groups.end) == (file, group) => {
                        (last.groups.end, last.rows.end) = (group + 1, rows.end);
                    }
                    _ => pieces.push(Piece { file, groups: group..group + 1, text: None, rows }),
                }
            }
        }
        all
    }

    /// Where a stretch's bytes are, by the number of the file. A file's first and last stretch reach to its ends.
    pub(super) fn spans(&self, stretch: &Stretch) -> Vec<(usize, Range<u64>)> {
        if stretch.is_uncut() {
            return self.files.iter().map(|file| 0..file.len).enumerate().collect();
        }
        let span = |&Piece { file, ref groups, ref text, .. }| {
            let (all, len) = (self.groups[file].as_deref().unwrap_or_default(), self.files[file].len);
            let start =
                |group: usize| if group == 0 { 0 } else { all.get(group).map_or(len, |it| len.min(it.1)) };
            (file, text.clone().unwrap_or(start(groups.start)..start(groups.end)))
        };
        stretch.pieces.iter().map(span).collect()
    }

    /// Every stretch in order, in groups that may be read at once.
    pub(crate) fn waves(&self, columns: usize) -> Vec<Vec<Stretch>> {
        let cells = |stretch: &Stretch| stretch.cells(columns);
        let mut waves = Vec::<Vec<Stretch>>::new();
        for stretch in self.stretches() {
            let has_room = |wave: &&mut Vec<Stretch>| {
                wave.len() < rayon::current_num_threads()
                    && wave.iter().chain([&stretch]).map(cells).sum::<u64>() <= MAX_WAVE_CELLS
            };
            match waves.last_mut().filter(has_room) {
                Some(wave) => wave.push(stretch),
                None => waves.push(vec![stretch]),
            }
        }
        waves
    }

    /// Gives `take` each named column's cells in order, with that column's state and the number of their first row.
    /// After each slab it gives `visit` those rows' batches, which may lack their columns.
    ///
    /// Nothing seen may be relied on until [`Self::unless_changed`] has passed it.
    pub(crate) fn scan_stretch<S: Send>(
        &self,
        stretch: &Stretch,
        (names, states): (&[&str], &mut [S]),
        take: impl Fn(&mut S, Stored, u64) -> Result<(), Problem> + Sync,
        mut visit: impl FnMut(&mut [S], &[Batch]) -> Result<(), DataError> + Send,
    ) -> Result<(), DataError> {
        if self.groups.contains(&None) {
            let mut visit = |batch: Batch| {
                let columns = states.par_iter_mut().zip(&batch.columns);
                first_error(columns.map(|(state, cells)| take(state, Stored::Cells(cells), batch.first_row)))
                    .map_err(|problem| self.error(problem))?;
                visit(states, &[batch])
            };
            if stretch.is_uncut() {
                return self.scan_rows(names, visit);
            }
            return stretch.pieces.iter().try_for_each(|Piece { file, text, rows, .. }| {
                let end = self.scan_file((*file, text.clone()), names, rows.start, &mut visit)?;
                if end == rows.end { Ok(()) } else { Err(self.error(Problem::Changed)) }
            });
        }
        let names = self.names_in_files(names)?;
        let id_names = Vec::from_iter(self.keying_columns());
        for Piece { file, groups, rows, .. } in &stretch.pieces {
            let part = self.part(*file)?;
            let blame = |problem| self.error_in(*file, part.file.blame(problem));
            let mut ids = part.reader(&id_names, Some(groups)).map_err(blame)?;
            let stored = part.footer().and_then(|it| it.readers(&part.file, &part.stored(&names), groups));
            let mut stored = stored.map_err(blame)?.into_iter();
            let mut readers =
                Vec::from_iter(names.iter().map(|name| part.position(name).and_then(|_| stored.next())));
            for starts in
                Vec::from_iter(rows.clone().step_by(BATCH_ROWS)).chunks(slab_rows(names.len()) / BATCH_ROWS)
            {
                let read = starts.iter().map(|&row| ids.read(row)?.ok_or(Problem::Changed));
                let read: Vec<_> = read.collect::<Result<_, _>>().map_err(blame)?;
                let batches =
                    (read, starts).into_par_iter().map(|(it, &row)| self.batch_of(&part, it, &id_names, row));
                let batches = first_error(batches).map_err(blame)?;
                let columns = (&mut *states, &mut readers, &names).into_par_iter().with_max_len(1);
                let taken = columns.map(|(state, reader, &name)| {
                    batches.iter().try_for_each(|batch| {
                        self.take_column(&part, (name, reader), batch, |stored| {
                            take(state, stored, batch.first_row)
                        })
                    })
                });
                first_error(taken).map_err(blame)?;
                visit(states, &batches)?;
            }
        }
        Ok(())
    }

    /// Hands `take` one column of a batch. It has no reader if it comes from the name of a folder.
    fn take_column(
        &self,
        part: &Part,
        (name, reader): (&str, &mut Option<ColumnReader>),
        batch: &Batch,
        take: impl FnOnce(Stored) -> Result<(), Problem>,
    ) -> Result<(), Problem> {
        let deleted = batch.deleted.as_deref().filter(|marks| marks.contains(&true));
        let take = |stored: Stored| {
            let is_stated = self.description.rewrites(name)
                || self.description.csv.notation() != Notation::default() && !part.has_numbers_in(name);
            let is_label = name == self.description.label_column();
            if deleted.is_none() && !is_label && !is_stated && part.repeated(name).is_none() {
                return take(stored);
            }
            let mut cells = stored.cells();
            self.interpret((part, name), &mut cells, deleted, batch.first_row)?;
            take(Stored::Cells(&cells))
        };
        match reader {
            Some(reader) => reader.read(batch.first_row, take)?.ok_or(Problem::Changed)?,
            None => take(Stored::Cells(&part.complete(&[name], Vec::new(), batch.ids.keys.len())?[0])),
        }
    }

    /// Visits some rows alone, given in rising order and counted from 0. Each call gets columns, and the
    /// positions in them of the next few rows. The cells between are not even decoded, unless the file is
    /// CSV, where any of them can show that a column does not hold numbers, or it marks some rows as deleted.
    pub(crate) fn pick(
        &self,
        names: &[&str],
        mut rows: &[u64],
        mut visit: impl FnMut(&[Cells], &[usize]) + Send,
    ) -> Result<(), DataError> {
        let in_files = self.names_in_files(names)?;
        let interpret = |columns: &[Cells]| {
            let named = in_files.iter().zip(columns);
            Vec::from_iter(named.map(|(name, cells)| self.description.interpret(name, cells.clone())))
        };
        if let Some((_, Format::World(recipe))) = self.header.get() {
            let columns = self.part(0)?.stored(&in_files);
            recipe
                .pick(&columns, rows, |columns, count| visit(&interpret(columns), &Vec::from_iter(0..count)));
            return self.unless_changed(Ok(()));
        }
        if self.groups.contains(&None) || !self.marks.is_empty() {
            return self.scan_rows(names, |batch| {
                visit(&batch.columns, &take_within(&mut rows, batch.first_row - 1, batch.ids.keys.len()));
                Ok(())
            });
        }
        let waves = self.waves(names.len());
        let mut answers = self.ask_to_pick(waves.iter().flatten(), &in_files, rows);
        self.unless_changed(waves.iter().try_for_each(|wave| {
            let answered = wave.iter().zip(&mut answers);
            let pieces =
                Vec::from_iter(answered.flat_map(|(stretch, answer)| stretch.pieces.iter().zip(answer)));
            let pick = |(piece, answer): (&Piece, Option<_>)| {
                let columns = answer.map_or_else(|| self.pick_in(piece, &in_files, rows), Ok)?;
                Ok((columns, piece.own_among(rows).len()))
            };
            for (columns, count) in first_error::<_, DataError>(pieces.into_par_iter().map(pick))? {
                visit(&interpret(&columns), &Vec::from_iter(0..count));
            }
            Ok(())
        }))
    }

    /// `names` are the files' own.
    pub(super) fn pick_in(
        &self,
        piece: &Piece,
        names: &[&str],
        rows: &[u64],
    ) -> Result<Vec<Cells>, DataError> {
        let part = self.part(piece.file)?;
        piece.pick(&part, names, rows).map_err(|problem| self.error_in(piece.file, part.file.blame(problem)))
    }
}

impl Piece {
    /// Those that it has of some of the table's rows, which rise and are counted from 0.
    pub fn own_among<'a>(&self, rows: &'a [u64]) -> &'a [u64] {
        let [start, end] =
            [self.rows.start, self.rows.end].map(|bound| rows.partition_point(|&row| row + 1 < bound));
        &rows[start..end]
    }

    fn pick(&self, part: &Part, names: &[&str], rows: &[u64]) -> Result<Vec<Cells>, Problem> {
        let (first, stored) = (self.rows.start - 1, part.stored(names));
        let within = Vec::from_iter(self.own_among(rows).iter().map(|row| (row - first) as usize));
        let picked = match within[..] {
            // A partition's value is text, so it too can show that a column does not hold numbers.
            [] => stored.iter().map(|_| Cells::Typed(new_null_array(&DataType::Null, 1))).collect(),
            _ => part.footer()?.pick(&part.file, &stored, &self.groups, &within)?,
        };
        part.complete(names, picked, within.len().max(1))
    }
}
