//! What a file's columns have held, as far as it shows that the model will miss or misread them. A run, an update,
//! a grader and `doctor` all count in this one way.

use serde::{Deserialize, Serialize};

use super::{
    CategoryBins, Column, MISSING,
    categories::{FIRST_FREQUENT, MAX_FREQUENT, OTHER},
    is_common,
};
use crate::{
    doubt::Concern,
    profile::count,
    source::{Cells, Ids, Notation, Numbers, Value, id_form},
};

/// Once a column has shown this many words, and fewer numbers, the rest of it is not parsed. So many of its unknown
/// names are tried in other spellings.
const ENOUGH_WORDS: u64 = 1000;

/// The tally of one column.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Tally {
    rows: u64,
    values: u64,
    /// The values that the bins do not know, and the row of the first.
    unknown: u64,
    first_unknown: Option<u64>,
    /// How many have each byte, in a column of categories.
    counts: [u64; FIRST_FREQUENT as usize + MAX_FREQUENT],
    /// With its row.
    first_number: Option<(f64, u64)>,
    near_miss: Option<u64>,
    mixture: Mixture,
}

impl Tally {
    /// Takes some cells, with what [`Column::read`] made of them.
    pub fn add(
        &mut self,
        column: &Column,
        cells: &Cells,
        (bytes, numbers): (&[u8], Option<&Numbers>),
        first_row: u64,
    ) {
        if let Some(bins) = column.categories() {
            self.seek_near_miss(bins, cells, bytes, first_row);
            self.mixture.add(cells, first_row);
            return self.add_bytes(bytes, first_row);
        }
        self.add_rows(bytes);
        match numbers {
            Some(numbers) if column.is_scored() => self.note_unknown(column.far_out(numbers), first_row),
            Some(Numbers { values, .. }) => {
                let first = values.iter().copied().zip(first_row..).find(|it| !it.0.is_nan());
                self.first_number = self.first_number.or(first.filter(|_| column.only.is_none()));
                let known = column.only.or(self.first_number.map(|it| it.0));
                self.note_unknown(values.iter().map(|&it| !it.is_nan() && Some(it) != known), first_row);
            }
            None if self.unknown == 0 => {
                let are_null =
                    cells.numbers(Notation::default()).is_ok_and(|all| all.iter().all(|it| it.is_nan()));
                self.note_unknown([!are_null].into_iter(), first_row);
            }
            None => {}
        }
    }

    /// Only then can there be a [novelty](Self::novelty).
    pub fn has_unknown(&self) -> bool {
        self.unknown > 0
    }

    /// Whether [`Self::add_bytes`] will do from here on.
    pub fn needs_only_bytes(&self, column: &Column) -> bool {
        let seeks_misses = |bins: &CategoryBins| bins.matches_only_exactly() && self.unknown < ENOUGH_WORDS;
        self.mixture.is_settled() && column.categories().is_some_and(|bins| !seeks_misses(bins))
    }

    /// For a column of categories.
    pub fn add_bytes(&mut self, bytes: &[u8], first_row: u64) {
        self.add_rows(bytes);
        for byte in FIRST_FREQUENT..=bytes.iter().copied().fold(0, u8::max) {
            self.counts[usize::from(byte)] += count(bytes, byte);
        }
        let others = count(bytes, OTHER);
        if others > 0 && self.first_unknown.is_none() {
            self.first_unknown = bytes.iter().position(|&byte| byte == OTHER).map(|at| first_row + at as u64);
        }
        self.unknown += others;
    }

    fn add_rows(&mut self, bytes: &[u8]) {
        self.rows += bytes.len() as u64;
        self.values += bytes.len() as u64 - count(bytes, MISSING);
    }

    /// An empty tally for some later rows.
    pub fn fork(&self) -> Self {
        let mixture = if self.mixture.is_settled() { self.mixture.clone() } else { Mixture::default() };
        Self { mixture, ..Self::default() }
    }

    pub fn join(&mut self, next: Self) {
        self.rows += next.rows;
        self.values += next.values;
        self.unknown += next.unknown;
        if let Some((_, (_, row))) = self.first_number.zip(next.first_number).filter(|(a, b)| a.0 != b.0) {
            self.note_unknown([true].into_iter(), row);
        }
        self.first_unknown = self.first_unknown.or(next.first_unknown);
        self.counts.iter_mut().zip(next.counts).for_each(|(count, more)| *count += more);
        self.first_number = self.first_number.or(next.first_number);
        self.near_miss = self.near_miss.or(next.near_miss);
        self.mixture.join(&next.mixture);
    }

    fn note_unknown(&mut self, mut are_unknown: impl Iterator<Item = bool> + Clone, first_row: u64) {
        self.unknown += are_unknown.clone().filter(|&is| is).count() as u64;
        self.first_unknown =
            self.first_unknown.or_else(|| Some(first_row + are_unknown.position(|is| is)? as u64));
    }

    fn seek_near_miss(&mut self, bins: &CategoryBins, cells: &Cells, bytes: &[u8], first_row: u64) {
        if let Some(names) = cells.text().filter(|_| bins.matches_only_exactly() && self.near_miss.is_none())
        {
            let unknown = (0..bytes.len()).filter(|&at| bytes[at] == OTHER);
            let mut tried = unknown.take(ENOUGH_WORDS.saturating_sub(self.unknown) as usize);
            let found = tried.find(|&at| bins.knows_another_spelling_of(names.value(at)));
            self.near_miss = found.map(|at| first_row + at as u64);
        }
    }

    /// The row at which a column of categories turned into numbers, if it did. In CSV a number may just be a
    /// category's name, so only a whole file with no known name can show that.
    pub fn turned_into_numbers(&self, column: &Column) -> Option<u64> {
        let Mixture { words, mismarked, dates, ambiguous, is_typed, .. } = self.mixture;
        let has_turned =
            !is_typed && words + mismarked + dates + ambiguous == 0 && self.unknown == self.values;
        // Bins that know no name may have been fitted to these very numbers, by a release that could not read them.
        let knew_names = column.categories()?.told_apart() > 0;
        self.first_unknown.filter(|_| has_turned && knew_names)
    }

    /// For a whole table.
    pub fn concern(&self, column: &Column) -> Option<Concern> {
        // One common value, such as "never", must not hide that the rest are lost.
        let commonest = self.counts[usize::from(FIRST_FREQUENT)..].iter().max().unwrap_or(&0);
        let are_rare = column.categories().is_some()
            && self.unknown > 1
            && 3 * self.unknown > self.values - commonest
            && is_common(self.unknown as usize, self.rows as usize);
        let varies = self.unknown > 0 || (1..self.rows).contains(&self.values);
        let is_unlearned = varies && !column.has_inputs() && !column.marks_missing;
        // The model knows only whether such a column is null.
        let has_one_name = column.is_flag() && column.categories().is_some_and(|bins| bins.told_apart() == 1);
        (self.mixture.concern())
            .or(self.novelty(column))
            .or(are_rare.then_some(Concern::RareValues))
            .or(is_unlearned.then_some(Concern::Unlearned))
            .or(self.first_unknown.filter(|_| has_one_name).map(|row| Concern::LikeTheUsual { row }))
    }

    /// What these rows have that the bins' table did not.
    pub fn novelty(&self, column: &Column) -> Option<Concern> {
        let row = self.first_unknown?;
        if column.is_left_out {
            return Some(Concern::HistorysDates);
        }
        if column.is_scored() {
            return (self.unknown > self.values / 100).then_some(Concern::FarOut { row });
        }
        let expected = column.categories().map_or(0.0, |bins| bins.expected_others(self.rows, self.values));
        // Four standard deviations of a Poisson count. So if the table had no rare names, one is enough.
        let is_novel = self.unknown as f64 > expected + 4.0 * expected.sqrt();
        let reaches_model = column.has_inputs() || column.marks_missing;
        let concern = if reaches_model { Concern::UnknownValues { row } } else { Concern::Unlearned };
        self.near_miss.map(|row| Concern::NearMiss { row }).or(is_novel.then_some(concern))
    }
}

/// What the cells of a column of categories would be among numbers.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Mixture {
    numbers: u64,
    dates: u64,
    /// Those that have two meanings, or that contradict an earlier cell's notation.
    ambiguous: u64,
    words: u64,
    /// The words that would be numbers with another decimal mark than the file's.
    mismarked: u64,
    first_word_row: Option<u64>,
    shown: Notation,
    is_typed: bool,
}

impl Mixture {
    fn add(&mut self, cells: &Cells, first_row: u64) {
        self.is_typed = cells.typed().is_some();
        self.shown = cells.notation().or(self.shown);
        for (row, cell) in (first_row..).zip(cells.text().iter().flatten()) {
            if self.is_settled() {
                return;
            }
            let cell = cell.unwrap_or_default();
            match self.shown.read(cell) {
                Value::Null => {}
                Value::Number(_) => self.numbers += 1,
                Value::Time(_) => self.dates += 1,
                Value::Ambiguous => self.ambiguous += 1,
                Value::Word if cells.notation().read(cell) != Value::Word => self.ambiguous += 1,
                Value::Word => {
                    self.words += 1;
                    self.mismarked += u64::from(matches!(Notation::default().read(cell), Value::Number(_)));
                    self.first_word_row.get_or_insert(row);
                }
            }
        }
    }

    fn is_settled(&self) -> bool {
        self.words > self.readable().max(ENOUGH_WORDS)
    }

    fn join(&mut self, next: &Self) {
        self.is_typed = next.is_typed;
        if !self.is_settled() {
            self.numbers += next.numbers;
            self.dates += next.dates;
            self.ambiguous += next.ambiguous;
            self.words += next.words;
            self.mismarked += next.mismarked;
            self.first_word_row = self.first_word_row.or(next.first_word_row);
        }
    }

    fn readable(&self) -> u64 {
        self.numbers + self.dates + self.ambiguous
    }

    fn concern(&self) -> Option<Concern> {
        match self.first_word_row {
            Some(_) if 2 * self.mismarked > self.words => Some(Concern::OtherDecimalMark),
            Some(row) => (self.readable() > self.words).then_some(Concern::StrayText { row }),
            None => (self.dates + self.ambiguous > 0).then_some(Concern::Ambiguous),
        }
    }
}

/// The tally of the column of IDs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct IdTally {
    pub rows: u64,
    first_formatted: Option<u64>,
    /// The IDs that are words, and the row of the last.
    words: u64,
    last_word: Option<u64>,
}

impl IdTally {
    pub fn add(&mut self, id: &str) {
        self.rows += 1;
        if self.first_formatted.is_none() && id_form::looks_formatted(id) {
            self.first_formatted = Some(self.rows);
        }
        if id_form::is_words(id.as_bytes()) && !id.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            (self.words, self.last_word) = (self.words + 1, Some(self.rows));
        }
    }

    pub fn add_all(&mut self, ids: &Ids) {
        if ids.are_integers() {
            self.rows += ids.keys.len() as u64;
        } else {
            ids.text.iter().flatten().for_each(|id| self.add(id));
        }
    }

    pub fn join(&mut self, next: &Self) {
        self.first_formatted = self.first_formatted.or(next.first_formatted.map(|row| self.rows + row));
        self.last_word = next.last_word.map(|row| self.rows + row).or(self.last_word);
        self.words += next.words;
        self.rows += next.rows;
    }

    pub fn concerns(&self) -> impl Iterator<Item = Concern> {
        let odd = self.last_word.filter(|_| self.words <= 3 && self.rows > 3 * self.words);
        let formatted = self.first_formatted.map(|row| Concern::FormattedIds { row });
        formatted.into_iter().chain(odd.map(|row| Concern::OddId { row }))
    }
}
