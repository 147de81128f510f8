//! The rows that preprocessing is fitted on: those of the file whose IDs hash lowest. So the sample does
//! not depend on the order of the file, on any label, or on the roster, which the bank chooses.

use charter::CustomerKey;
use rayon::prelude::*;

use super::{
    categories::{MAX_FREQUENT, Names},
    column::is_multiple,
    spelling::{self, Category},
};
use crate::{
    DataError, Source,
    source::{Cells, DecimalMark, Notation, Numbers, Value, YEARS},
};

pub(crate) const SAMPLE_ROWS: usize = 32_768;
/// More distinct bare numbers than this are no codes.
const MAX_STRAYS: usize = 8;
/// Nor are more small ones than this.
const MAX_SMALL_CODES: usize = 64;

pub(crate) struct Sample {
    pub rows: usize,
    pub columns: Vec<ColumnSample>,
    /// Whether none of the file's IDs is like `42.0`.
    pub(super) has_whole_ids: bool,
    /// See [`super::Preprocessing::has_dotted_ids`].
    pub(super) has_dotted_ids: Option<bool>,
    /// See [`super::Preprocessing::id_decimals`].
    pub(super) id_decimals: u32,
}

/// The sampled cells that are not null. They are kept both ways, since a column of text can look like numbers
/// until its last row.
#[derive(Clone, Default)]
pub(crate) struct ColumnSample {
    /// `None` once any cell that was read, sampled or not, has proved not to be a number.
    pub numbers: Option<Vec<f64>>,
    pub(super) names: Names,
    /// What the cells that were read have shown.
    notation: Notation,
    is_mark_stated: bool,
    /// The sampled cells that had two meanings when they were read, each with its customer's hash.
    undecided: Vec<(u64, String)>,
    /// One such number and one such date, sampled or not.
    undecided_examples: [Option<String>; 2],
    /// How many of the sampled cells have a % sign.
    percentages: usize,
    /// The distinct numbers with no sign, such as -1 or 999, that were read beside percentages and cannot be shares.
    codes_among_percentages: Vec<f64>,
    /// Whether a sampled cell is like `12.500`, or their type has three decimals.
    has_padded_decimals: bool,
    /// Whether any cell that was read is like `12.375`, if its mark is a point.
    has_thousandths: bool,
    /// How many are like `01.2026`.
    dotted_months: usize,
    is_typed_as_strings: bool,
    /// Whether a sampled cell is like `07`, or like `7.5`.
    has_leading_zero: bool,
    has_punctuation: bool,
    pub(super) has_durations: bool,
    has_typed_times: bool,
    /// Whether any cell that was read is a date or a time, and how many of the sampled ones are.
    pub(super) has_any_time: bool,
    times: usize,
    /// The first few distinct ones among those.
    distinct_times: Vec<f64>,
    /// The distinct sampled numbers that are no times, up to one more than can be strays.
    plain_numbers: Vec<f64>,
    /// The distinct [bare](crate::source::Numbers::bare) numbers of all that were read, up to the same count.
    bare_numbers: Vec<f64>,
    /// The numbers that [may count days](may_count_days): the sampled ones, and all that were read among times. Each has its
    /// own range, unless there are too many.
    small_numbers: Vec<[f64; 2]>,
    /// The least and the greatest of the sampled numbers that are no times.
    pub(super) range: [f64; 2],
    numbers_present: Presence,
    names_present: Presence,
}

/// Which of the sampled customers have a value. Columns that are null together have equal presences.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Presence {
    pub rows: usize,
    sum_of_hashes: u64,
}

/// A sampled row of a batch.
struct Pick {
    position: usize,
    hash: u64,
}

impl Sample {
    pub fn new(columns: usize) -> Self {
        Self {
            rows: 0,
            columns: vec![ColumnSample::empty(); columns],
            has_whole_ids: true,
            has_dotted_ids: None,
            id_decimals: 0,
        }
    }

    pub fn draw(source: &Source, names: &[&str]) -> Result<Self, DataError> {
        let (chosen, ids) = source.sample_rows(SAMPLE_ROWS)?;
        let (keys, rows): (Vec<_>, Vec<_>) = chosen.into_iter().unzip();
        let has_dotted_ids = source.removes_points_from_ids().then_some(ids.has_dotted);
        let mut sample = Self {
            has_whole_ids: !ids.has_fractions,
            has_dotted_ids,
            id_decimals: ids.decimals,
            ..Self::new(names.len())
        };
        source.pick(names, &rows, |cells, positions| sample.add(cells, positions, &keys))?;
        let mut sample = sample.finish();
        // Parquet's other rows were skipped, and among strings any of them can show that the column does not hold numbers.
        let columns = sample.columns.iter_mut().zip(names.iter().copied());
        let (mut strings, names): (Vec<_>, Vec<_>) =
            columns.filter(|(column, _)| column.is_typed_as_strings && column.numbers.is_some()).unzip();
        if !names.is_empty() {
            source.scan_rows(&names, |batch| {
                strings.par_iter_mut().zip(&batch.columns).for_each(|(column, cells)| column.add(cells, &[]));
                Ok(())
            })?;
        }
        Ok(sample.finish())
    }

    /// Takes the rows at some positions of a batch. `keys` are those of the whole sample, in the file's order.
    pub fn add(&mut self, cells: &[Cells], positions: &[usize], keys: &[CustomerKey]) {
        let picks = positions.iter().zip(&keys[self.rows..]);
        let picks: Vec<_> = picks.map(|(&position, key)| Pick { position, hash: key.prefix() }).collect();
        self.rows += picks.len();
        self.columns.par_iter_mut().zip(cells).for_each(|(column, cells)| column.add(cells, &picks));
    }

    /// Decides which columns hold numbers, now that all the evidence is in.
    pub fn finish(mut self) -> Self {
        self.columns.par_iter_mut().for_each(ColumnSample::decide);
        self
    }
}

impl ColumnSample {
    pub(super) fn empty() -> Self {
        Self { numbers: Some(Vec::new()), range: [f64::MAX, f64::MIN], ..Self::default() }
    }

    pub fn presence(&self) -> Presence {
        if self.numbers.is_some() { self.numbers_present } else { self.names_present }
    }

    /// Text may have a stray date among its amounts, so there it goes by most of the cells.
    pub fn has_times(&self) -> bool {
        // Beside many different numbers, one or two dates are codes such as "never", however many cells have them.
        let are_codes = self.distinct_times.len() <= 2 && self.plain_numbers.len() > MAX_STRAYS;
        let is_mostly_times =
            |numbers: &Vec<f64>| !are_codes && self.times > 0 && 2 * self.times >= numbers.len();
        self.numbers.as_ref().is_some_and(|numbers| self.has_typed_times || is_mostly_times(numbers))
    }

    /// What only the cells have shown. Whatever a description states, it states for later files too.
    pub(super) fn shown_notation(&self) -> Notation {
        match self.notation {
            Notation { mark: Some(_), .. } if !self.is_mark_stated => self.notation,
            Notation { order, .. } => Notation { order, ..Notation::default() },
        }
    }

    /// Whether its numbers have a % sign, going by most of them. A zero is the same either way.
    pub(super) fn are_percentages(&self) -> Option<bool> {
        let is_telling = |number: &&f64| **number != 0.0 && !self.codes().contains(number);
        let telling = self.numbers.as_ref()?.iter().filter(is_telling).count();
        Some(self.percentages > 0 && 2 * self.percentages >= telling)
    }

    /// The few numbers that need no sign in a column of percentages, in order.
    pub(super) fn codes_among_percentages(&self) -> Vec<f64> {
        let mut codes = if self.are_percentages() == Some(true) { self.codes().to_vec() } else { Vec::new() };
        codes.sort_by(f64::total_cmp);
        codes
    }

    fn codes(&self) -> &[f64] {
        Some(&self.codes_among_percentages[..]).filter(|it| it.len() <= MAX_STRAYS).unwrap_or_default()
    }

    /// Whether its writer gives a number three decimals even if it needs fewer.
    pub(super) fn pads_decimals(&self) -> bool {
        self.has_padded_decimals && self.notation.mark != Some(DecimalMark::Comma)
    }

    /// Whether its writer has meant a cell such as `12.375` as a decimal.
    pub(super) fn has_thousandths(&self) -> bool {
        self.has_thousandths && self.notation.mark != Some(DecimalMark::Comma)
    }

    /// Whether it has so few distinct numbers, dates aside, that they may be codes for "never".
    pub(super) fn has_few_numbers(&self) -> bool {
        self.plain_numbers.len() <= MAX_STRAYS && self.bare_numbers.len() <= MAX_STRAYS
    }

    /// The bare numbers that are codes in a column of dates, each as a range, however many rows have them. `None` for any
    /// other column. Many different ones are no codes, and nor is one that reads as a year or a date.
    pub(super) fn stray_numbers(&self) -> Option<Vec<[f64; 2]>> {
        if self.bare_numbers.len() > MAX_STRAYS {
            return self.has_times().then(Vec::new);
        }
        let numbers = self.numbers.as_ref().filter(|_| !self.has_durations)?;
        // Dates may be a minority beside a few codes for "never".
        let has_dates = self.has_times()
            || self.has_few_numbers() && self.times > 1 && super::is_common(self.times, numbers.len());
        let mut strays = self.bare_numbers.clone();
        strays.retain(|number| ![1.0, 100.0, 10_000.0].iter().any(|scale| YEARS.contains(&(number / scale))));
        strays.sort_by(f64::total_cmp);
        has_dates.then(|| strays.into_iter().map(|it| [it; 2]).collect())
    }

    /// The small numbers that a column of dates has, and so takes in an update.
    pub(super) fn small_codes(&self) -> Vec<[f64; 2]> {
        let mut codes = if self.stray_numbers().is_some() { self.small_numbers.clone() } else { Vec::new() };
        codes.sort_by(|a, b| a[0].total_cmp(&b[0]));
        codes
    }

    fn note_small(&mut self, number: f64) {
        let all = &mut self.small_numbers;
        match all[..] {
            [[low, high]] if low < high => all[0] = [low.min(number), high.max(number)],
            _ if all.contains(&[number; 2]) => {}
            _ if all.len() < MAX_SMALL_CODES => all.push([number; 2]),
            _ => {
                *all = vec![all.iter().fold([number; 2], |[low, high], it| [low.min(it[0]), high.max(it[0])])]
            }
        }
    }

    fn add(&mut self, cells: &Cells, picks: &[Pick]) {
        // A writer gives a column of nulls whatever type it likes.
        if cells.typed().is_some_and(|typed| typed.null_count() < typed.len()) {
            self.has_durations |= cells.are_durations();
            self.has_padded_decimals |= cells.has_three_decimals();
            self.has_typed_times |= cells.are_temporal();
            self.is_typed_as_strings |= cells.text().is_some();
        }
        self.numbers = self.numbers.take().and_then(|kept| self.add_numbers(cells, picks, kept));
        let (mut hashes, mut buffer) = (picks.iter().map(|pick| pick.hash), Vec::new());
        cells.for_each_name(picks.iter().map(|pick| pick.position), |name| {
            let (Some(hash), Some(name)) = (hashes.next(), name) else { return };
            self.names_present.add(hash);
            self.names.push([spelling::plain(name, &mut buffer), name].map(Category::named));
            if self.numbers.is_some() {
                self.percentages += usize::from(name.contains(&b'%'));
                self.dotted_months +=
                    usize::from(matches!(name, [b'0' | b'1', _, b'.', b'1' | b'2', b'9' | b'0', _, _]));
                self.has_padded_decimals |= matches!(name, [.., b'.', _, _, b'0']);
                self.has_leading_zero |= matches!(name, [b'0', b'0'..=b'9', ..]);
                self.has_punctuation = self.has_punctuation
                    || !name.trim_ascii().iter().all(|&it| it.is_ascii_alphanumeric() || it == b'-');
            }
        });
    }

    fn add_numbers(&mut self, cells: &Cells, picks: &[Pick], mut kept: Vec<f64>) -> Option<Vec<f64>> {
        let numbers = cells.parse(self.notation).ok()?;
        self.notation = numbers.notation;
        self.is_mark_stated = cells.notation().mark.is_some();
        self.has_any_time = self.has_any_time || numbers.first_time().is_some();
        numbers.bare().for_each(|(_, number)| note_distinct(&mut self.bare_numbers, number));
        if self.has_any_time {
            let plain = numbers.values.iter().enumerate().filter(|&(at, _)| !numbers.is_time(at));
            plain.filter(|it| may_count_days(*it.1)).for_each(|(_, &number)| self.note_small(number));
        }
        self.note_codes_among_percentages(cells, &numbers);
        self.has_thousandths = self.has_thousandths || has_thousandths(cells, &numbers);
        if let Some(example) = numbers.ambiguous.first().map(|&at| cells.value(at)) {
            let is_date = { Notation::POINT }.read(example.as_bytes()) == Value::Ambiguous;
            self.undecided_examples[usize::from(is_date)] = Some(example);
        }
        for &Pick { position, hash } in picks {
            let number = numbers.values[position];
            if !number.is_nan() {
                self.keep(hash, number, numbers.is_time(position), &mut kept);
            } else if numbers.ambiguous.binary_search(&position).is_ok() {
                self.undecided.push((hash, cells.value(position)));
            }
        }
        Some(kept)
    }

    fn note_codes_among_percentages(&mut self, cells: &Cells, numbers: &Numbers) {
        let Some(text) = cells.text().filter(|_| self.codes_among_percentages.len() <= MAX_STRAYS) else {
            return;
        };
        for (at, &number) in numbers.values.iter().enumerate() {
            if may_be_code_among_percentages(number) && !text.value(at).contains(&b'%') {
                note_distinct(&mut self.codes_among_percentages, number);
            }
        }
    }

    fn keep(&mut self, hash: u64, number: f64, is_time: bool, kept: &mut Vec<f64>) {
        self.numbers_present.add(hash);
        kept.push(number);
        if is_time {
            self.times += 1;
            note_distinct(&mut self.distinct_times, number);
        } else {
            note_distinct(&mut self.plain_numbers, number);
            if may_count_days(number) {
                self.note_small(number);
            }
            // JSON has no infinities, and adding zero turns -0 into 0.
            let finite = number.clamp(f64::MIN, f64::MAX) + 0.0;
            self.range = [self.range[0].min(finite), self.range[1].max(finite)];
        }
    }

    fn decide(&mut self) {
        let Some(mut kept) = self.numbers.take() else { return };
        let mut notation = self.notation;
        let [has_two_numbers, has_two_dates] = std::mem::take(&mut self.undecided_examples)
            .map(|example| example.is_some_and(|it| notation.read(it.as_bytes()) == Value::Ambiguous));
        // These stay categories, and draw a warning. CSV's numbers do not, since a line in the description mends
        // them. They are fitted with either mark, and binning the file then refuses the first of them by its row.
        if has_two_dates || has_two_numbers && self.is_typed_as_strings {
            return;
        }
        notation.mark = notation.mark.or(Notation::POINT.mark);
        for (hash, cell) in std::mem::take(&mut self.undecided) {
            match notation.read(cell.as_bytes()) {
                Value::Number(number) => self.keep(hash, number, false, &mut kept),
                Value::Time(seconds) => self.keep(hash, seconds, true, &mut kept),
                Value::Null | Value::Ambiguous | Value::Word => {}
            }
        }
        // As fractions, months would be in the wrong order. And with no number among them, "none" and "unknown" are names.
        let are_months = self.has_leading_zero && self.dotted_months == kept.len() && self.times == 0;
        let are_words = kept.is_empty() && !self.names.is_empty();
        self.numbers = (!are_months && !are_words && !self.are_codes()).then_some(kept);
    }

    /// Digits that their owner has typed as strings are codes if they have leading zeros, or are few and recur.
    fn are_codes(&self) -> bool {
        let are_few = || {
            let distinct = std::collections::HashSet::<_>::from_iter(&self.names).len();
            distinct <= MAX_FREQUENT && 2 * distinct <= self.names.len()
        };
        self.is_typed_as_strings
            && self.times == 0
            && !self.has_punctuation
            && (self.has_leading_zero || are_few())
    }
}

/// Whether a number among dates is neither one of the usual codes, nor so large that it is [bare](Numbers::bare).
pub(super) fn may_count_days(number: f64) -> bool {
    (2.0..9999.0).contains(&number.abs())
}

/// Any other number could be a share, as 0.85 or 85 could.
fn may_be_code_among_percentages(number: f64) -> bool {
    let is_of_nines = || {
        number.abs() > 99.0
            && number.abs().fract() > 0.89
            && number.to_string().bytes().all(|it| b"-9.".contains(&it))
    };
    !(0.0..=100.0).contains(&number) && (number.fract() == 0.0 || is_of_nines())
}

fn has_thousandths(cells: &Cells, numbers: &Numbers) -> bool {
    let needs_three = |number: f64| {
        (1.0..1000.0).contains(&number.abs()) && !is_multiple(number, 0.01) && is_multiple(number, 0.001)
    };
    let with_point = |&at: &usize| { Notation::POINT }.read(cells.value(at).as_bytes());
    numbers.values.iter().copied().any(needs_three)
        || numbers
            .ambiguous
            .iter()
            .map(with_point)
            .any(|it| matches!(it, Value::Number(it) if needs_three(it)))
}

fn note_distinct(distinct: &mut Vec<f64>, number: f64) {
    if distinct.len() <= MAX_STRAYS && !distinct.contains(&number) {
        distinct.push(number);
    }
}

impl Presence {
    fn add(&mut self, hash: u64) {
        self.rows += 1;
        self.sum_of_hashes = self.sum_of_hashes.wrapping_add(hash);
    }
}
