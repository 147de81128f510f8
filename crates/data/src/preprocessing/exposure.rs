//! How much of each column is given away by saying which group a row is in.

use charter::{CustomerKey, Input};
use rayon::prelude::*;

use super::{Bins, MISSING, Preprocessing, has_record};
use crate::{DataError, Source};

/// Neighbouring columns share a cache line, so one task counts them together.
const COLUMNS_PER_TASK: usize = 16;

/// For each column of numbers, the mean raw value in each of its bins, in standard deviations from the column's mean.
/// It tells more than the bins do, so it is never stored.
pub struct BinMeans(Vec<[f64; 256]>);

/// How many numbers a bin has met, and their mean.
#[derive(Clone, Copy, Default)]
struct Mean {
    count: f64,
    mean: f64,
}

impl Preprocessing {
    /// Reads the values of these customers, whose keys must rise.
    pub fn bin_means(&self, source: &Source, customers: &[CustomerKey]) -> Result<BinMeans, DataError> {
        let mut means = vec![[Mean::default(); 256]; self.columns.len()];
        source.scan(&self.columns().collect::<Vec<_>>(), |batch| {
            let is_chosen: Vec<_> =
                batch.ids.keys.iter().map(|key| customers.binary_search(key).is_ok()).collect();
            (&mut means, &self.columns, &batch.columns).into_par_iter().for_each(|(means, column, cells)| {
                let Bins::Numbers(bins) = &column.bins else { return };
                let Ok(numbers) = cells.numbers(column.notation_for(cells)) else { return };
                for ((cell, number), &is_chosen) in
                    bins.index().bin(&numbers).into_iter().zip(numbers).zip(&is_chosen)
                {
                    if is_chosen && number.is_finite() {
                        let Mean { count, mean } = &mut means[usize::from(cell)];
                        *count += 1.0;
                        *mean += number / *count - *mean / *count;
                    }
                }
            });
            Ok(())
        })?;
        Ok(BinMeans(means.iter().map(standardise).collect()))
    }

    /// For each of [`Self::columns`], the share of its variance that lies between the groups. That is the
    /// R² of the best possible guess from the group alone, so no decoder can do better on these rows.
    ///
    /// A number is taken both as its bin's mean and as its normal score, since a skewed column gives away more of the
    /// first, and one with a heavy tail more of the second. Each category counts as a column of its own, and so does
    /// whether the cell is null. The most exposed of these gives the figure. Rows that are all null are left out, since
    /// the bank is told of those outright. `cells` has a row for each of `groups`.
    pub fn exposure(&self, cells: &[u8], groups: &[impl Ord + Sync], means: &BinMeans) -> Vec<f64> {
        let width = self.columns.len();
        let mut order =
            Vec::from_iter((0..groups.len()).filter(|row| has_record(&cells[row * width..][..width])));
        order.par_sort_by_key(|&row| &groups[row]);
        let tasks = self.columns.par_chunks(COLUMNS_PER_TASK).enumerate().map(|(task, columns)| {
            let columns = columns.iter().zip(&means.0[task * COLUMNS_PER_TASK..]);
            let mut splits: Vec<_> = columns.map(|(column, means)| Split::new(&column.bins, means)).collect();
            for group in order.chunk_by(|&a, &b| groups[a] == groups[b]) {
                for row in group {
                    let cells = &cells[row * width + task * COLUMNS_PER_TASK..];
                    splits.iter_mut().zip(cells).for_each(|(split, &cell)| split.add(cell));
                }
                splits.iter_mut().for_each(Split::end_group);
            }
            splits.iter().map(Split::exposure).collect::<Vec<_>>()
        });
        tasks.collect::<Vec<_>>().concat()
    }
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
    fn new(bins: &Bins, means: &'a [f64; 256]) -> Self {
        let means = matches!(bins, Bins::Numbers(_)).then_some(means);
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
