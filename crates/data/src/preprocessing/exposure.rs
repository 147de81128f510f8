//! How much of each column is given away by saying which group a row is in.

use std::collections::BTreeMap;

use charter::Input;
use rayon::prelude::*;

use super::{Bins, Column, MISSING, Preprocessing, numbers::NumberBins};
use crate::{
    DataError, Source, Views,
    source::{Cells, Notation, Value},
};

/// A few values in many groups would look exposed by chance. So fewer numbers than this among words are measured as
/// numbers only if they are most of the cells, and a month with fewer values only if no other has over twice as many.
const ENOUGH_NUMBERS: usize = 1000;

/// Some customers' cells, in bins that serve only to measure what is given away. A column that a grader never reads is
/// exposed by those that go with it, so these do not depend on any grader's.
pub struct Gauges<'a> {
    views: &'a Views,
    gauges: Vec<Gauge>,
}

/// One way to look at a column, in one view.
struct Gauge {
    column: String,
    view: usize,
    /// One for each of the view's rows.
    cells: Vec<u8>,
    /// For numbers, the mean raw value in each bin, in standard deviations from the column's mean.
    means: Option<[f64; 256]>,
}

/// How many numbers a bin has met, and their mean.
#[derive(Clone, Copy, Default)]
struct Mean {
    count: f64,
    mean: f64,
}

/// A column while it is read.
struct Reading<'a> {
    column: &'a Column,
    cells: Vec<u8>,
    means: [Mean; 256],
    /// The cells that are numbers, by row, if they will be binned again.
    numbers: Vec<(usize, f64)>,
    /// Whether each of several views gets bins of its own. A column that moves with the calendar may have all of a month's
    /// numbers in one of the whole table's bins.
    is_by_month: bool,
}

impl<'a> Gauges<'a> {
    pub fn new(views: &'a Views) -> Self {
        Self { views, gauges: Vec::new() }
    }

    /// Reads every feature of the sampled rows.
    pub fn add(&mut self, source: &Source) -> Result<(), DataError> {
        let (fitted, Views { keys, rows, .. }) = (Preprocessing::fit(source, true)?, self.views);
        let start = |column| Reading { is_by_month: rows.len() > 1, ..Reading::of(column, keys.len()) };
        let mut readings = Vec::from_iter(fitted.columns.iter().map(start));
        source.scan_rows(&Vec::from_iter(fitted.columns()), |batch| {
            let places = Vec::from_iter(batch.ids.keys.iter().map(|key| keys.binary_search(key).ok()));
            readings.par_iter_mut().zip(&batch.columns).for_each(|(it, cells)| it.add(cells, &places));
            Ok(())
        })?;
        self.gauges.par_extend(readings.into_par_iter().flat_map_iter(|it| it.finish(rows)));
        Ok(())
    }

    /// For each column, the share of its variance that lies between the groups. That is the R² of the best possible
    /// guess from the group alone, so no decoder can do better on these rows. The bank knows each grade's month, so a
    /// dated table is measured within each, and the worst month gives the figure.
    ///
    /// A number is taken both as its bin's mean and as its normal score, since a skewed column gives away more of the
    /// first, and one with a heavy tail more of the second. Each category counts as a column of its own, and so does
    /// whether the cell is null. The most exposed of these gives the figure. Customers with no group are left out, since
    /// the bank is told outright who has no record.
    pub fn exposure(&self, groups: &[Option<impl Ord + Sync>]) -> BTreeMap<String, f64> {
        let grouped = |rows: &Vec<usize>| {
            let group = |&at: &usize| &groups[rows[at]];
            let mut order = Vec::from_iter((0..rows.len()).filter(|at| group(at).is_some()));
            order.par_sort_by_key(group);
            Vec::from_iter(order.chunk_by(|a, b| group(a) == group(b)).map(<[usize]>::to_vec))
        };
        let views = Vec::from_iter(self.views.rows.iter().map(grouped));
        let measure = |gauge: &Gauge| {
            let mut split = Split::new(gauge.means.as_ref());
            for group in &views[gauge.view] {
                group.iter().for_each(|&at| split.add(gauge.cells[at]));
                split.end_group();
            }
            [split.values, split.nulls].map(|it| (it.rows, it.exposure()))
        };
        let mut measures = BTreeMap::<_, Vec<(f64, f64)>>::new();
        for (gauge, both) in self.gauges.iter().zip(self.gauges.par_iter().map(measure).collect::<Vec<_>>()) {
            for (nth, measure) in both.into_iter().enumerate() {
                measures.entry((&gauge.column, gauge.means.is_some(), nth)).or_default().push(measure);
            }
        }
        let mut most = BTreeMap::<String, f64>::new();
        for ((column, ..), months) in measures {
            let enough = (months.iter().map(|it| it.0).fold(0.0, f64::max) / 2.0).min(ENOUGH_NUMBERS as f64);
            let most = most.entry(column.clone()).or_default();
            *most = months.iter().filter(|it| it.0 >= enough).map(|it| it.1).fold(*most, f64::max);
        }
        most
    }
}

impl<'a> Reading<'a> {
    fn of(column: &'a Column, rows: usize) -> Self {
        let (cells, means) = (vec![MISSING; rows], [Mean::default(); 256]);
        Self { column, cells, means, numbers: Vec::new(), is_by_month: false }
    }

    /// `places` has each cell's customer, if they are one of those that are measured.
    fn add(&mut self, cells: &Cells, places: &[Option<usize>]) {
        let numbers = numbers_among(cells, self.column.notation_for(cells));
        let (bytes, are_categories) = match &self.column.bins {
            Bins::Numbers(bins) => (bins.index().bin(&numbers), false),
            Bins::Categories(bins) => (bins.bin(cells).unwrap_or_default(), true),
            Bins::Nothing => return,
        };
        for ((place, byte), number) in places.iter().zip(bytes).zip(numbers) {
            let Some(place) = *place else { continue };
            self.put(place, byte, number);
            let is_kept =
                if are_categories { number.is_finite() } else { self.is_by_month && !number.is_nan() };
            self.numbers.extend(is_kept.then_some((place, number)));
        }
    }

    fn put(&mut self, place: usize, byte: u8, number: f64) {
        self.cells[place] = byte;
        if number.is_finite() {
            let Mean { count, mean } = &mut self.means[usize::from(byte)];
            *count += 1.0;
            *mean += number / *count - *mean / *count;
        }
    }

    /// One word makes categories of a column of numbers, nearly all of them "other". So it is measured both ways.
    fn finish(self, views: &[Vec<usize>]) -> Vec<Gauge> {
        let (are_numbers, mut gauges) = (matches!(self.column.bins, Bins::Numbers(_)), Vec::new());
        let mut by_row = vec![f64::NAN; if self.numbers.is_empty() { 0 } else { self.cells.len() }];
        self.numbers.iter().for_each(|&(row, number)| by_row[row] = number);
        for (view, rows) in views.iter().enumerate() {
            let cells = Vec::from_iter(rows.iter().map(|&row| self.cells[row]));
            let numbers = Vec::from_iter(rows.iter().filter_map(|&row| by_row.get(row).copied()));
            let mut known = Vec::from_iter(numbers.iter().copied().filter(|it| !it.is_nan()));
            let present = cells.iter().filter(|&&it| it != MISSING).count();
            let is_binned_again = known.len() > ENOUGH_NUMBERS.min(present / 2);
            if is_binned_again {
                let bytes = NumberBins::fit(&mut known).0.index().bin(&numbers);
                let mut own = Self::of(self.column, rows.len());
                bytes.into_iter().zip(numbers).enumerate().for_each(|(at, (byte, it))| own.put(at, byte, it));
                let means = Some(standardise(&own.means));
                gauges.push(Gauge { column: self.column.name.clone(), view, cells: own.cells, means });
            }
            if !(is_binned_again && are_numbers) {
                let means = are_numbers.then(|| standardise(&self.means));
                gauges.push(Gauge { column: self.column.name.clone(), view, cells, means });
            }
        }
        gauges
    }
}

/// Any other cell is NaN. One with two meanings gets either, which is near enough to measure by.
fn numbers_among(cells: &Cells, known: Notation) -> Vec<f64> {
    let read = |text: Option<&[u8]>| match cells.notation().or(known).or(Notation::POINT).read(text?) {
        Value::Number(number) | Value::Time(number) => Some(number),
        Value::Null | Value::Ambiguous | Value::Word => None,
    };
    cells
        .numbers(known)
        .unwrap_or_else(|_| cells.text().iter().flatten().map(|it| read(it).unwrap_or(f64::NAN)).collect())
}

/// A bin that has met no finite number counts as the column's mean.
fn standardise(bins: &[Mean; 256]) -> [f64; 256] {
    // Scaled first, so that no square overflows.
    let largest = bins.iter().map(|bin| bin.mean.abs()).fold(f64::MIN_POSITIVE, f64::max);
    let rows = bins.iter().map(|bin| bin.count).sum::<f64>().max(1.0);
    let average = |of: &dyn Fn(f64) -> f64| {
        bins.iter().map(|bin| bin.count * of(bin.mean / largest)).sum::<f64>() / rows
    };
    let centre = average(&|mean| mean);
    let deviation = average(&|mean| (mean - centre).powi(2)).sqrt().max(f64::MIN_POSITIVE);
    bins.map(|bin| if bin.count > 0.0 { (bin.mean / largest - centre) / deviation } else { 0.0 })
}

/// One column's analysis of variance.
struct Split<'a> {
    /// `None` for a column of categories.
    means: Option<&'a [f64; 256]>,
    /// Two variables for a column of numbers. For categories, one for each byte that has been met.
    values: Variance,
    nulls: Variance,
}

#[derive(Default)]
struct Variance {
    rows: f64,
    rows_in_group: f64,
    variables: Vec<Sums>,
}

#[derive(Clone, Default)]
struct Sums {
    in_group: f64,
    all: f64,
    squares: f64,
    /// What `squares` would be if each value were its group's mean.
    between: f64,
}

impl<'a> Split<'a> {
    fn new(means: Option<&'a [f64; 256]>) -> Self {
        Self { means, values: Variance::default(), nulls: Variance::default() }
    }

    fn add(&mut self, cell: u8) {
        self.nulls.add_to(0, f64::from(cell == MISSING));
        self.nulls.rows_in_group += 1.0;
        match self.means {
            _ if cell == MISSING => return,
            Some(means) => {
                self.values.add_to(0, f64::from(Input(cell as i8).value()));
                self.values.add_to(1, means[usize::from(cell)]);
            }
            None => self.values.add_to(usize::from(cell), 1.0),
        }
        self.values.rows_in_group += 1.0;
    }

    fn end_group(&mut self) {
        self.values.end_group();
        self.nulls.end_group();
    }
}

impl Variance {
    fn add_to(&mut self, variable: usize, value: f64) {
        if self.variables.len() <= variable {
            self.variables.resize(variable + 1, Sums::default());
        }
        self.variables[variable].in_group += value;
        self.variables[variable].squares += value * value;
    }

    fn end_group(&mut self) {
        let rows = std::mem::take(&mut self.rows_in_group);
        self.rows += rows;
        for sums in &mut self.variables {
            let sum = std::mem::take(&mut sums.in_group);
            sums.all += sum;
            sums.between += sum * sum / rows.max(1.0);
        }
    }

    fn exposure(&self) -> f64 {
        let share = |sums: &Sums| {
            let of_mean = sums.all * sums.all / self.rows;
            // The least that one odd cell can add is far more than this, and rounding is far less.
            (sums.squares - of_mean > 1e-5).then(|| (sums.between - of_mean) / (sums.squares - of_mean))
        };
        self.variables.iter().filter_map(share).fold(0.0, f64::max).min(1.0)
    }
}
