//! How much of each column is given away by saying which group a row is in.

use std::collections::BTreeMap;

use charter::{CustomerKey, Input};
use rayon::prelude::*;

use super::{Bins, Column, MISSING, Preprocessing, numbers::NumberBins};
use crate::{
    DataError, Source,
    source::{Cells, Notation, Value},
};

/// Among words, fewer numbers than this are measured as numbers only if they are most of the cells. A few numbers in
/// many groups would look exposed by chance.
const ENOUGH_NUMBERS: usize = 1000;

/// Some customers' cells, in bins that serve only to measure what is given away. A column that a grader never reads is
/// exposed by those that go with it, so these do not depend on any grader's.
#[derive(Default)]
pub struct Gauges(Vec<Gauge>);

/// One way to look at a column.
struct Gauge {
    column: String,
    /// One for each customer.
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
    /// In a column of categories, the cells that are numbers, by customer.
    numbers: Vec<(usize, f64)>,
}

impl Gauges {
    /// Reads every feature of these customers, whose keys must rise.
    pub fn add(&mut self, source: &Source, customers: &[CustomerKey]) -> Result<(), DataError> {
        let fitted = Preprocessing::fit(source, true)?;
        let mut readings = Vec::from_iter(fitted.columns.iter().map(|it| Reading::of(it, customers.len())));
        source.scan_rows(&Vec::from_iter(fitted.columns()), |batch| {
            let places = Vec::from_iter(batch.ids.keys.iter().map(|key| customers.binary_search(key).ok()));
            readings.par_iter_mut().zip(&batch.columns).for_each(|(it, cells)| it.add(cells, &places));
            Ok(())
        })?;
        self.0.par_extend(readings.into_par_iter().flat_map_iter(Reading::finish));
        Ok(())
    }

    /// For each column, the share of its variance that lies between the groups. That is the R² of the best possible
    /// guess from the group alone, so no decoder can do better on these rows.
    ///
    /// A number is taken both as its bin's mean and as its normal score, since a skewed column gives away more of the
    /// first, and one with a heavy tail more of the second. Each category counts as a column of its own, and so does
    /// whether the cell is null. The most exposed of these gives the figure. Customers with no group are left out, since
    /// the bank is told outright who has no record.
    pub fn exposure(&self, groups: &[Option<impl Ord + Sync>]) -> BTreeMap<String, f64> {
        let mut order = Vec::from_iter((0..groups.len()).filter(|&row| groups[row].is_some()));
        order.par_sort_by_key(|&row| &groups[row]);
        let groups = Vec::from_iter(order.chunk_by(|&a, &b| groups[a] == groups[b]));
        let measure = |gauge: &Gauge| {
            let mut split = Split::new(gauge.means.as_ref());
            for group in &groups {
                group.iter().for_each(|&row| split.add(gauge.cells[row]));
                split.end_group();
            }
            split.exposure()
        };
        let mut most = BTreeMap::<String, f64>::new();
        for (gauge, exposure) in self.0.iter().zip(self.0.par_iter().map(measure).collect::<Vec<_>>()) {
            let most = most.entry(gauge.column.clone()).or_default();
            *most = most.max(exposure);
        }
        most
    }
}

impl<'a> Reading<'a> {
    fn of(column: &'a Column, customers: usize) -> Self {
        Self { column, cells: vec![MISSING; customers], means: [Mean::default(); 256], numbers: Vec::new() }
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
            self.numbers.extend((are_categories && number.is_finite()).then_some((place, number)));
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
    fn finish(self) -> impl Iterator<Item = Gauge> {
        let present = self.cells.iter().filter(|&&it| it != MISSING).count();
        let as_numbers = (self.numbers.len() > ENOUGH_NUMBERS.min(present / 2)).then(|| {
            let numbers = Vec::from_iter(self.numbers.iter().map(|it| it.1));
            let bytes = NumberBins::fit(&mut numbers.clone()).0.index().bin(&numbers);
            let mut reading = Self::of(self.column, self.cells.len());
            self.numbers
                .iter()
                .zip(bytes)
                .for_each(|(&(place, number), byte)| reading.put(place, byte, number));
            reading.gauge(true)
        });
        let are_numbers = matches!(self.column.bins, Bins::Numbers(_));
        as_numbers.into_iter().chain([self.gauge(are_numbers)])
    }

    fn gauge(self, are_numbers: bool) -> Gauge {
        let means = are_numbers.then(|| standardise(&self.means));
        Gauge { column: self.column.name.clone(), cells: self.cells, means }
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

    fn exposure(&self) -> f64 {
        self.values.exposure().max(self.nulls.exposure())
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
