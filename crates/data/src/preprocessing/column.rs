//! One column's bins, and the cells that they refuse because they could only guess at their meaning.
//!
//! A bare number could be in any unit. So a column of dates refuses `20260131`, though it takes codes: numbers under
//! 10,000 that are no years, those of nines alone, and those that it was trained on. Since `25%` is 25, a column cannot gain or lose its
//! % signs between trainings. Updates and later files are read in the notation that the table had at training.

use std::{cell::LazyCell, sync::OnceLock};

use serde::{Deserialize, Serialize};

use super::{
    Bins, CategoryBins, MIN_TO_LEARN, MISSING,
    codes::Ordinary,
    is_common,
    numbers::{NumberBins, NumberIndex},
    sample::{ColumnSample, may_count_days},
};
use crate::{
    Problem,
    checks::Limits,
    source::{Cells, DecimalMark, Misfit, Notation, NullCode, Numbers, Points, Value},
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Column {
    pub(super) name: String,
    pub(super) bins: Bins,
    /// Whether one input says that this column is missing.
    pub(super) marks_missing: bool,
    /// Whether the bins were fitted to durations, and so are known to count seconds.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_durations: bool,
    /// Whether they were fitted to dates, times or durations. Release 2.0.0 never said so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_times: bool,
    /// Whether they are known to have been fitted to numbers that were none of those.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_no_times: bool,
    /// Whether it takes dates in text all the same, since its table had some, and its few numbers may be codes for "never".
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_stray_times: bool,
    /// In a column of dates, the ranges of the only [bare](Numbers::bare) numbers that it takes, since its table had them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    stray_numbers: Option<Vec<[f64; 2]>>,
    /// In a column of dates, the ranges of its table's numbers that [may count days](may_count_days). Bins from before
    /// release 8.0.0 know only those at the ends of `range`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    small_codes: Vec<[f64; 2]>,
    /// What its table showed of how it writes numbers and dates. Bins from before release 5.0.0 do not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    notation: Option<Notation>,
    /// Whether its numbers had a % sign. Bins from before release 6.0.0 say so only if they were all alike in that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    percentages: Option<bool>,
    /// The numbers that had no sign among its percentages, and are codes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    codes_among_percentages: Vec<f64>,
    /// Whether its table wrote three decimals although it needed fewer, so that a later `2.000` is no sign of thousands.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pads_decimals: bool,
    /// Whether its table had a number such as `12.375`, though too few of them for the bins' edges to show it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_rare_thousandths: bool,
    /// Its one number, if it had no other.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) only: Option<f64>,
    /// The least and the greatest of its sampled numbers, dates aside. Bins from before release 5.0.0 do not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    range: Option<[f64; 2]>,
    /// The bytes of its [codes](super::codes). Each has an input of its own, and the score of a null.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    codes: Vec<i8>,
    /// Set if the column has amounts and codes. `range` takes in the codes, so it says little of how large an amount
    /// can be.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    ordinary: Option<Ordinary>,
    /// What its table's description listed under `missing`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) null_codes: Vec<NullCode>,
    /// Whether it holds a dated history's [dates](super::dates), and so has no bins. Releases before 8.0.0 learned those.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_left_out: bool,
}

/// The position of the first cell that a column cannot take, and why not.
pub(super) enum Refusal {
    Kind(usize),
    Ambiguous(usize),
    Notation(usize),
    Scale(usize),
    BareNumber(usize),
    Date(usize),
}

/// What the release that logged an update has recorded of its meaning.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Recorded {
    /// Release 2.0.0 even took bare numbers for durations in seconds.
    Nothing,
    Units,
    /// Also which columns were [of dates](Notation::is_of_dates).
    Dates,
}

impl Column {
    pub(super) fn fit(name: &str, sample: ColumnSample, sampled_rows: usize, marks_missing: bool) -> Self {
        let (present, has_numbers) = (sample.presence().rows, sample.numbers.is_some());
        let is_plain = has_numbers && !sample.has_times();
        let has_thousandths = sample.has_thousandths();
        let only = |numbers: &Vec<f64>| {
            numbers
                .first()
                .map(|it| it + 0.0)
                .filter(|first| first.is_finite() && numbers.iter().all(|it| it == first))
        };
        let mut column = Self {
            name: name.into(),
            marks_missing,
            has_durations: sample.has_durations,
            has_times: sample.has_times(),
            has_no_times: is_plain,
            has_stray_times: is_plain && sample.has_any_time && sample.has_few_numbers(),
            stray_numbers: sample.stray_numbers(),
            small_codes: sample.small_codes(),
            notation: has_numbers.then(|| sample.shown_notation()),
            percentages: sample.are_percentages(),
            codes_among_percentages: sample.codes_among_percentages(),
            pads_decimals: sample.pads_decimals(),
            has_rare_thousandths: false,
            only: sample.numbers.as_ref().and_then(only),
            range: has_numbers.then_some(sample.range),
            codes: Vec::new(),
            ordinary: None,
            null_codes: Vec::new(),
            is_left_out: false,
            bins: Bins::Nothing,
        };
        match sample.numbers {
            _ if present == 0 => {}
            Some(mut numbers) => {
                let (bins, codes) = NumberBins::fit(&mut numbers);
                if column.has_amounts() && !codes.is_empty() {
                    column.ordinary = Ordinary::among(&numbers, sample.range);
                }
                (column.bins, column.codes) = (Bins::Numbers(bins), codes);
            }
            None => column.bins = Bins::Categories(CategoryBins::fit(sample.names, sampled_rows)),
        }
        column.pads_decimals &= column.may_have_thousands();
        column.has_rare_thousandths = has_thousandths && column.may_have_thousands();
        // A flag that is "Y" or empty has no other way to reach the model.
        let rarer_side = present.min(sampled_rows - present);
        column.marks_missing |=
            !column.has_inputs() && (rarer_side >= MIN_TO_LEARN || is_common(rarer_side, sampled_rows));
        column
    }

    pub fn code_bytes(&self) -> impl ExactSizeIterator<Item = u8> {
        self.codes.iter().map(|&steps| steps as u8)
    }

    pub(super) fn is_scored(&self) -> bool {
        matches!(&self.bins, Bins::Numbers(bins) if bins.varies())
    }

    /// Whether the model can tell its values apart.
    pub fn has_inputs(&self) -> bool {
        self.is_scored() || self.categories().is_some_and(|bins| !bins.one_hot_bytes().is_empty())
    }

    /// Whether the model knows only if it is null.
    pub fn is_flag(&self) -> bool {
        self.marks_missing && !self.has_inputs()
    }

    pub fn categories(&self) -> Option<&CategoryBins> {
        if let Bins::Categories(bins) = &self.bins { Some(bins) } else { None }
    }

    /// What the bins know of how these cells are written.
    pub fn notation_for(&self, cells: &Cells) -> Notation {
        // Older bins were fitted with a decimal point in any file that their release could read, and must stay so.
        let delimiter = cells.notation().delimiter.filter(|it| it.was_expected);
        self.notation.or(delimiter.map(|_| Notation { delimiter, ..Notation::POINT })).unwrap_or_default()
    }

    pub fn has_dates(&self) -> bool {
        self.stray_numbers.is_some()
    }

    /// Whether its numbers all read as times in one form, codes aside.
    pub fn reads_as_times(&self) -> bool {
        // Such as 202611, 20261103 and 20261103093000, and then the seconds since 1970 or their fractions, from 1998 to 2039.
        let forms = [190_001.0..=210_012.0, 19_000_101.0..=21_001_231.0, 1.9e13..=2.101e13];
        let mut forms =
            forms.into_iter().chain([1.0, 1e3, 1e6, 1e9].map(|parts| 9e8 * parts..=2.2e9 * parts));
        let range = self.ordinary.as_ref().map(|it| it.range).or(self.range);
        range.is_some_and(|ends| forms.any(|form| ends.iter().all(|it| form.contains(it))))
    }

    pub fn has_amounts(&self) -> bool {
        self.has_no_times && !self.has_dates()
    }

    /// See [`super::Preprocessing::amounts`].
    pub(super) fn amounts(&self) -> Option<[f64; 256]> {
        let Bins::Numbers(bins) = &self.bins else { return None };
        let mut amounts = bins.typical_numbers(self.range.filter(|_| self.has_amounts())?);
        self.code_bytes().for_each(|code| amounts[usize::from(code)] = 0.0);
        Some(amounts)
    }

    pub fn has_decimal_comma(&self) -> bool {
        self.notation.is_some_and(|it| it.mark == Some(DecimalMark::Comma))
    }

    /// A byte for each cell of a stored update, which other bins may have acknowledged. No cell vouches for another.
    pub(super) fn bin(
        &self,
        cells: &Cells,
        index: &OnceLock<NumberIndex>,
        recorded: Recorded,
    ) -> Result<Vec<u8>, Refusal> {
        let (bytes, numbers) = self.read(cells, index, recorded == Recorded::Nothing, None)?;
        let Some(numbers) = numbers.filter(|_| cells.text().is_some()) else { return Ok(bytes) };
        // 1200 may be a code among dates, but not if it was acknowledged as an amount or a count of days.
        if self.has_dates()
            && recorded == Recorded::Dates
            && !cells.notation().is_of_dates
            && let Some(at) = self.far_out(&numbers).position(|is_far| is_far)
        {
            return Err(Refusal::BareNumber(at));
        }
        // The mark is still only presumed in a column that the acknowledging bins did not read.
        Points::first_unlikely((cells, &numbers), self.doubter())
            .map_or(Ok(bytes), |at| Err(Refusal::Ambiguous(at)))
    }

    /// A byte for each cell, with the numbers that were binned. Every refusal that needs no other cell is made here.
    /// `index` is built on first use, and kept for later cells. `shown` is the notation of the file's earlier cells.
    pub(super) fn read(
        &self,
        cells: &Cells,
        index: &OnceLock<NumberIndex>,
        is_from_2_0: bool,
        shown: Option<Notation>,
    ) -> Result<(Vec<u8>, Option<Numbers>), Refusal> {
        let known = shown.unwrap_or_else(|| self.notation_for(cells));
        let blanked = cells.without_codes(&self.null_codes, known);
        let cells = blanked.as_ref().unwrap_or(cells);
        let bins = match &self.bins {
            Bins::Numbers(bins) => bins,
            Bins::Categories(bins) => {
                return Ok((bins.bin(cells).map_err(|Misfit(at)| Refusal::Kind(at))?, None));
            }
            Bins::Nothing => return Ok((vec![MISSING; cells.len()], None)),
        };
        let misfit = |Misfit(at)| match Notation::default().read(cells.value(at).as_bytes()) {
            Value::Word => Refusal::Kind(at),
            _ => Refusal::Notation(at),
        };
        let mut numbers = cells.parse(known).map_err(misfit)?;
        if let Some(&at) = numbers.ambiguous.first() {
            return Err(Refusal::Ambiguous(at));
        }
        if self.would_guess_unit(cells, is_from_2_0)
            && let Some(at) = numbers.values.iter().position(|number| !number.is_nan())
        {
            return Err(Refusal::Kind(at));
        }
        if self.has_no_times
            && (!self.has_stray_times || cells.are_temporal())
            && let Some(at) = numbers.first_time()
        {
            return Err(Refusal::Date(at));
        }
        self.refuse_numbers_for_dates(cells, &numbers)?;
        self.refuse_another_scale(cells, &numbers)?;
        // In a flag that is 1 or empty, any value counts as a 1, so a 0 must be a null.
        if self.is_flag() && self.only == Some(1.0) {
            numbers.values.iter_mut().filter(|it| **it == 0.0).for_each(|it| *it = f64::NAN);
        }
        Ok((index.get_or_init(|| bins.index()).bin(&numbers.values), Some(numbers)))
    }

    /// Writers that lose a duration's or a time's type leave its ticks, in any unit. Text can spell a time, but no duration.
    /// Bins that were fitted to bare numbers could be in any unit too.
    fn would_guess_unit(&self, cells: &Cells, is_from_2_0: bool) -> bool {
        // Release 2.0.0 acknowledged bare numbers as seconds, so its bins go on reading those that it logged.
        let took_seconds = is_from_2_0 && self.has_durations && !self.has_times;
        self.has_durations != cells.are_durations() && !took_seconds
            || self.has_times && !cells.are_temporal() && cells.text().is_none()
    }

    /// Text may write a date as 20260131, or as ticks of any unit. So dates take only such numbers as their table had.
    fn refuse_numbers_for_dates(&self, cells: &Cells, numbers: &Numbers) -> Result<(), Refusal> {
        let Some(strays) = &self.stray_numbers else { return Ok(()) };
        // Debezium writes a date as its days since 1970. So an update may have only the usual codes, and its table's.
        let may_be_days = |&(at, number): &(usize, f64)| {
            may_count_days(number)
                && !numbers.is_time(at)
                && self.range.is_none_or(|ends| !ends.contains(&number))
                && !self.small_codes.iter().any(|&[low, high]| (low..=high).contains(&number))
        };
        let from_a_feed = numbers.values.iter().copied().take_while(|_| cells.notation().may_count_days);
        numbers
            .bare()
            .chain(from_a_feed.enumerate().filter(may_be_days))
            .find(|(_, number)| !strays.iter().any(|[low, high]| (low..=high).contains(&number)))
            .map_or(Ok(()), |(at, _)| Err(Refusal::BareNumber(at)))
    }

    /// A spreadsheet writes 0.25 as `25%`, which is read as 25. So each cell must be like the table's in that.
    fn refuse_another_scale(&self, cells: &Cells, numbers: &Numbers) -> Result<(), Refusal> {
        let (Some(expected), text) = (self.percentages, cells.text()) else { return Ok(()) };
        if !expected && text.as_ref().is_none_or(|text| !text.value_data().contains(&b'%')) {
            return Ok(());
        }
        let has_sign = |at| text.as_ref().is_some_and(|text| text.value(at).contains(&b'%'));
        let differs = |(at, number): (usize, &f64)| {
            number.abs() > 0.0 && has_sign(at) != expected && !self.codes_among_percentages.contains(number)
        };
        numbers.values.iter().enumerate().position(differs).map_or(Ok(()), |at| Err(Refusal::Scale(at)))
    }

    /// The first cell that it has taken, but that may as well be a date written as a number, or the reverse.
    pub(super) fn first_stray(&self, numbers: &Numbers) -> Option<usize> {
        // Beside just one number, a few dates are the exceptions to "never".
        if self.has_no_times && self.range.is_none_or(|[low, high]| low < high) {
            return numbers.first_time();
        }
        let is_stray = |&(_, number): &(usize, f64)| !number.to_string().starts_with("9999");
        self.has_dates().then(|| numbers.bare().find(is_stray))?.map(|(at, _)| at)
    }

    /// Whether its table had large numbers and no third decimals, so that `1.250` may well be 1250.
    pub(super) fn may_have_thousands(&self) -> bool {
        self.reach() >= 100.0 && self.is_in_steps_of(0.01)
    }

    /// Gives a function for [`Points`], which says whether the table speaks against a presumed decimal point.
    pub(super) fn doubter(&self) -> impl Fn(f64, bool) -> bool {
        let table = LazyCell::new(|| (self.reach(), self.is_in_steps_of(1.0), self.is_in_steps_of(0.01)));
        move |number, has_point| {
            let (reach, is_whole, is_in_cents) = *table;
            if !has_point {
                return !is_in_cents && number.abs() > 2.0 * reach;
            }
            let is_too_fine =
                is_whole && !is_multiple(number, 1.0) || is_in_cents && !is_multiple(number, 0.01);
            let is_too_small = self.range.is_some_and(|[low, _]| number < low / 10.0 && low > 0.0);
            let fits_as_thousands = is_in_cents && 1000.0 * number.abs() <= 2.0 * reach;
            !self.pads_decimals
                && (reach >= 1000.0 && (fits_as_thousands || is_too_small) || reach >= 100.0 && is_too_fine)
        }
    }

    /// The ends of the sample and the edges of the bins, each with a sampled number or the sum of two. Bins of every
    /// release have edges, and from either format the same ones.
    fn landmarks(&self) -> impl Iterator<Item = (f64, f64)> {
        let edges = if let Bins::Numbers(bins) = &self.bins { Some(bins.edges()) } else { None };
        let ends = self.range.filter(|[low, high]| low <= high).into_iter().flatten();
        ends.map(|end| (end, end)).chain(edges.into_iter().flatten().map(|edge| (edge, 2.0 * edge)))
    }

    /// The size of its table's largest number, as far as the bins show it.
    fn reach(&self) -> f64 {
        self.landmarks().map(|(number, _)| number.abs()).fold(0.0, f64::max)
    }

    fn is_in_steps_of(&self, step: f64) -> bool {
        !self.has_rare_thousandths && self.landmarks().all(|(_, sum)| is_multiple(sum, step))
    }

    fn limits(&self) -> Option<Limits<'_>> {
        match &self.ordinary {
            Some(Ordinary { range, codes }) => Some(Limits::around(*range, codes)),
            None => self.range.map(|range| Limits::around(range, &[])),
        }
    }

    /// Which numbers lie so far outside the table's that they are likely to mean something else: -1 for true, a year
    /// for a date, or `1.250` for 1250.
    pub(super) fn far_out(&self, numbers: &Numbers) -> impl Iterator<Item = bool> + Clone {
        let limits = self.limits();
        let is_far = move |number: f64| limits.is_some_and(|it| it.is_far(number));
        numbers.values.iter().enumerate().map(move |(at, &number)| !numbers.is_time(at) && is_far(number))
    }

    /// See [`Limits::marks`]. Only amounts that reach the model are judged.
    pub(super) fn far_marks(&self, numbers: Option<&Numbers>) -> Option<Vec<u8>> {
        self.limits().filter(|_| self.is_scored() && self.has_amounts())?.marks(numbers?)
    }

    /// `first_row` is the number of the row at position 0.
    pub(super) fn problem(&self, refusal: Refusal, first_row: u64) -> Problem {
        let (column, row) = (self.name.clone(), |at| first_row + at as u64);
        let trained_on = match self.bins {
            Bins::Numbers(_) if self.has_durations => {
                "durations, with the unit that Parquet from Arrow gives them,"
            }
            Bins::Numbers(_) if self.has_times => "dates or times",
            Bins::Numbers(_) => "numbers",
            Bins::Categories(_) | Bins::Nothing => "strings",
        };
        match refusal {
            Refusal::Kind(at) => Problem::KindChanged { column, row: row(at), trained_on },
            Refusal::BareNumber(at) => {
                let stray = "a column of dates or times has a bare number, which could be in any unit";
                Problem::Stray { column, row: row(at), stray }
            }
            Refusal::Date(at) => {
                Problem::Stray { column, row: row(at), stray: "a column of numbers has a date" }
            }
            Refusal::Ambiguous(at) => Problem::Ambiguous { column, row: row(at) },
            Refusal::Notation(at) => Problem::OtherNotation { column, row: row(at) },
            Refusal::Scale(at) => {
                let trained_on = if self.percentages == Some(true) { "with" } else { "without" };
                Problem::OtherScale { column, row: row(at), trained_on }
            }
        }
    }
}

/// As nearly as an `f32` can tell, since a table may keep its cents in those.
pub(super) fn is_multiple(number: f64, step: f64) -> bool {
    let steps = number / step;
    (steps - steps.round()).abs() <= steps.abs() * f64::from(f32::EPSILON)
}
