//! The rows that preprocessing is fitted on: those of the file whose IDs hash lowest. So the sample does
//! not depend on the order of the file, on any label, or on the roster, which the bank chooses.

use rayon::prelude::*;

use crate::{
    DataError, Source,
    source::{Category, Cells},
};

const SAMPLE_ROWS: usize = 32_768;

pub(super) struct Sample {
    pub rows: usize,
    pub columns: Vec<ColumnSample>,
}

/// More distinct bare numbers than this are no codes, and only their range is kept.
const MAX_STRAYS: usize = 8;

/// The sampled cells that are not null. They are kept both ways, since a CSV column can look like numbers
/// until its last row.
#[derive(Clone)]
pub(super) struct ColumnSample {
    /// `None` once any cell that was read, sampled or not, has proved not to be a number.
    pub numbers: Option<Vec<f64>>,
    pub categories: Vec<Category>,
    pub has_durations: bool,
    has_typed_times: bool,
    /// Whether any cell that was read is a date or a time, and how many of the sampled ones are.
    pub has_any_time: bool,
    times: usize,
    /// The distinct [bare](Cells::bare) numbers that were read, up to one more than can be strays.
    bare_numbers: Vec<f64>,
    /// The least and the greatest of them all.
    bare_range: [f64; 2],
    numbers_present: Presence,
    categories_present: Presence,
}

/// Which of the sampled customers have a value. Columns that are null together have equal presences.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Presence {
    pub rows: usize,
    sum_of_hashes: u64,
}

/// A sampled row of a batch.
struct Pick {
    position: usize,
    hash: u64,
}

impl Sample {
    pub fn draw(source: &Source, names: &[&str]) -> Result<Self, DataError> {
        let (keys, rows): (Vec<_>, Vec<_>) = source.sample_rows(SAMPLE_ROWS)?.into_iter().unzip();
        let (mut columns, mut keys) = (vec![ColumnSample::new(); names.len()], keys.into_iter());
        source.pick(names, &rows, |cells, positions| {
            let picks =
                positions.iter().zip(&mut keys).map(|(&position, key)| Pick { position, hash: key.prefix() });
            let picks: Vec<_> = picks.collect();
            columns.par_iter_mut().zip(cells).for_each(|(column, cells)| column.add(cells, &picks));
        })?;
        Ok(Self { rows: rows.len(), columns })
    }
}

impl ColumnSample {
    fn new() -> Self {
        Self {
            numbers: Some(Vec::new()),
            categories: Vec::new(),
            has_durations: false,
            has_typed_times: false,
            has_any_time: false,
            times: 0,
            bare_numbers: Vec::new(),
            bare_range: [f64::MAX, f64::MIN],
            numbers_present: Presence::default(),
            categories_present: Presence::default(),
        }
    }

    pub fn presence(&self) -> Presence {
        if self.numbers.is_some() { self.numbers_present } else { self.categories_present }
    }

    /// Text may have a stray date among its amounts, so there it goes by most of the cells.
    pub fn has_times(&self) -> bool {
        let is_mostly_times = |numbers: &Vec<f64>| self.times > 0 && 2 * self.times >= numbers.len();
        self.numbers.as_ref().is_some_and(|numbers| self.has_typed_times || is_mostly_times(numbers))
    }

    /// The ranges of the bare numbers in a column that otherwise holds dates, however many rows have them. `None` for any other.
    pub fn stray_numbers(&self) -> Option<Vec<[f64; 2]>> {
        if self.bare_numbers.len() > MAX_STRAYS {
            return self.has_times().then(|| vec![self.bare_range]);
        }
        let numbers = self.numbers.as_ref().filter(|_| !self.has_durations)?;
        let has_dates = self.has_times() || self.times > 1 && super::is_common(self.times, numbers.len());
        let mut strays = self.bare_numbers.clone();
        strays.sort_by(f64::total_cmp);
        has_dates.then(|| strays.into_iter().map(|it| [it; 2]).collect())
    }

    fn add(&mut self, cells: &Cells, picks: &[Pick]) {
        let positions = || picks.iter().map(|pick| pick.position);
        // A writer gives a column of nulls whatever type it likes.
        if matches!(cells, Cells::Typed(typed) if typed.null_count() < typed.len()) {
            self.has_durations |= cells.are_durations();
            self.has_typed_times |= cells.are_temporal();
        }
        self.has_any_time = self.has_any_time || cells.first_time().is_some();
        if self.has_any_time {
            self.times += positions().filter(|&at| cells.is_time(at)).count();
        }
        self.numbers = self.numbers.take().and_then(|mut kept| {
            let numbers = cells.numbers().ok()?;
            for (_, number) in cells.bare(&numbers) {
                self.bare_range = [self.bare_range[0].min(number), self.bare_range[1].max(number)];
                if self.bare_numbers.len() <= MAX_STRAYS && !self.bare_numbers.contains(&number) {
                    self.bare_numbers.push(number);
                }
            }
            let picked = positions().map(|at| Some(numbers[at]).filter(|number| !number.is_nan()));
            self.numbers_present.keep(picks, picked, &mut kept);
            Some(kept)
        });
        if let Ok(picked) = cells.categories(positions()) {
            self.categories_present.keep(picks, picked, &mut self.categories);
        }
    }
}

impl Presence {
    fn keep<T>(&mut self, picks: &[Pick], cells: impl IntoIterator<Item = Option<T>>, kept: &mut Vec<T>) {
        for (pick, cell) in picks.iter().zip(cells) {
            if let Some(value) = cell {
                self.rows += 1;
                self.sum_of_hashes = self.sum_of_hashes.wrapping_add(pick.hash);
                kept.push(value);
            }
        }
    }
}
