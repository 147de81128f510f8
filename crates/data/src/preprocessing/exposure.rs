//! How much of each column is given away by saying which group a row is in.

use charter::Input;
use rayon::prelude::*;

use super::{Bins, MISSING, Preprocessing};

/// Neighbouring columns share a cache line, so one task counts them together.
const COLUMNS_PER_TASK: usize = 16;

impl Preprocessing {
    /// For each of [`Self::columns`], the share of its variance that lies between the groups. That is the
    /// R² of the best possible guess from the group alone, so no decoder can do better on these rows.
    ///
    /// A number is taken as its normal score. Each category counts as a column of its own, and the most
    /// exposed one gives the figure. Null cells are left out. `cells` has a row for each of `groups`.
    pub fn exposure(&self, cells: &[u8], groups: &[impl Ord + Sync]) -> Vec<f64> {
        let mut order: Vec<_> = (0..groups.len()).collect();
        order.par_sort_by_key(|&row| &groups[row]);
        let tasks = self.columns.par_chunks(COLUMNS_PER_TASK).enumerate().map(|(task, columns)| {
            let mut splits: Vec<_> = columns.iter().map(|column| Split::new(&column.bins)).collect();
            for group in order.chunk_by(|&a, &b| groups[a] == groups[b]) {
                for row in group {
                    let cells = &cells[row * self.columns.len() + task * COLUMNS_PER_TASK..];
                    splits.iter_mut().zip(cells).for_each(|(split, &cell)| split.add(cell));
                }
                splits.iter_mut().for_each(Split::end_group);
            }
            splits.iter().map(Split::exposure).collect::<Vec<_>>()
        });
        tasks.collect::<Vec<_>>().concat()
    }
}

/// One column's analysis of variance.
struct Split {
    is_numbers: bool,
    rows: f64,
    rows_in_group: f64,
    /// One for a column of numbers. For categories, one for each byte that has been met.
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

impl Split {
    fn new(bins: &Bins) -> Self {
        let is_numbers = matches!(bins, Bins::Numbers(_));
        Self { is_numbers, rows: 0.0, rows_in_group: 0.0, variables: Vec::new() }
    }

    fn add(&mut self, cell: u8) {
        let (variable, value) = match cell {
            MISSING => return,
            _ if self.is_numbers => (0, f64::from(Input(cell as i8).value())),
            _ => (usize::from(cell), 1.0),
        };
        if self.variables.len() <= variable {
            self.variables.resize(variable + 1, Sums::default());
        }
        self.rows_in_group += 1.0;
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
