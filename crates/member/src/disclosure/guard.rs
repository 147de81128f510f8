//! Holding the meter's readings to the member's budgets.

use charter::{Input, Row, RunId, Secret};
use cluster::config::Budgets;
use data::{Kind, MISSING, Preprocessing, Roster, Table};
use model::{
    TowerTraining, Towers,
    meter::{Column, Glance, Meter, SAMPLE_ROWS, sampling_order},
};

use super::{ColumnReport, Report, baseline::Baseline};
use crate::error::MeterHalt;

/// A full reading costs as much as training on a few thousand rows, so it is not taken at every step, but
/// whenever the towers have moved far enough to have used up the smallest margin under a budget. This is
/// how much a reading is taken to rise for each level of drift. `journal/disclosure-meter.md` has the trials.
const RISE_PER_DRIFT: f32 = 1.0;
/// A margin counts as at least this, or a column just under its budget would be read at every step.
const MIN_MARGIN: f32 = 0.05;
/// And as at most this, so that the report sees the peaks of a run with no budgets.
const MAX_MARGIN: f32 = 0.4;
/// However still the towers seem, they are read again once this many rows have been sent.
const MAX_UNREAD_ROWS: usize = 64 * SAMPLE_ROWS;

/// A member's table, and which of its rows are about to be sent.
pub struct Population<'a> {
    pub roster: &'a Roster,
    pub preprocessing: &'a Preprocessing,
    pub table: &'a Table,
    pub rows: usize,
    pub row: &'a dyn Fn(usize) -> Row,
}

impl Population<'_> {
    /// Samples only customers whom the member has data on, and each only once, or the bank could thin
    /// the sample out with invented or repeated ones.
    pub fn meter(&self, secret: &Secret) -> Meter {
        let (table, mut seen) = (self.table, std::collections::HashSet::new());
        let rows: Vec<Row> = sampling_order(secret, self.rows)
            .map(self.row)
            .filter(|&row| table.has_record(row) && seen.insert(row))
            .take(SAMPLE_ROWS)
            .collect();
        let column = |(at, kind): (usize, Kind)| {
            let cells = rows.iter().map(|&row| table.cells(row)[at]);
            match kind {
                Kind::Numbers => {
                    Column::of_numbers(cells.map(|cell| (cell != MISSING).then_some(cell as i8)))
                }
                Kind::Categories | Kind::Nothing => Column::of_categories(cells),
            }
        };
        let mut inputs = vec![Input::ZERO; rows.len() * table.inputs()];
        table.decode(&rows, &mut inputs);
        let columns = self.preprocessing.kinds().enumerate().map(column).collect();
        Meter::new(columns, self.roster.stable_keys(&rows), inputs)
    }
}

/// The meter with its budgets, and what it has read so far.
pub struct Guard {
    meter: Meter,
    /// In the order of the meter's columns.
    columns: Vec<(String, ColumnReport)>,
    last: Option<LastReading>,
}

struct LastReading {
    glance: Glance,
    margin: f32,
    rows_since: usize,
}

impl Guard {
    pub fn new(
        population: &Population,
        secret: &Secret,
        budgets: &Budgets,
        baseline: &Baseline,
    ) -> Result<Self, MeterHalt> {
        let names = || population.preprocessing.columns();
        if let Some(column) = budgets.unknown_column(&names().collect::<Vec<_>>()) {
            tracing::error!(column, "`disclosure.columns` names a column that the file lacks");
            return Err(MeterHalt::UnknownColumn);
        }
        let column = |name: &str| {
            let budget = baseline.budget(name, budgets);
            (name.to_owned(), ColumnReport { budget, ..ColumnReport::default() })
        };
        Ok(Self { meter: population.meter(secret), columns: names().map(column).collect(), last: None })
    }

    /// Whether a training step may send so many rows under these weights.
    pub fn allow_step(&mut self, training: &TowerTraining, rows: usize) -> Result<(), MeterHalt> {
        let glance = self.meter.glance(training);
        if let Some(last) = &mut self.last {
            last.rows_since += rows;
            let rise = RISE_PER_DRIFT * glance.drift_since(&last.glance);
            if rise < last.margin && last.rows_since < MAX_UNREAD_ROWS {
                return Ok(());
            }
        }
        let margin = self.judge(self.meter.read_training(training), |column| &mut column.training)?;
        self.last =
            Some(LastReading { glance, margin: margin.clamp(MIN_MARGIN, MAX_MARGIN), rows_since: rows });
        Ok(())
    }

    /// Whether these towers' values may be sent for the refit, or sealed.
    pub fn allow_frozen(&mut self, towers: &Towers) -> Result<(), MeterHalt> {
        self.judge(self.meter.read_sealed(towers), |column| &mut column.sealed).map(drop)
    }

    pub fn report(&self, run: RunId) -> Report {
        let (customers, columns) = (self.meter.rows(), self.columns.iter().cloned().collect());
        Report { run, customers, labels_worth: None, columns }
    }

    /// Notes the readings, and returns the smallest margin under any budget.
    fn judge(
        &mut self,
        readings: Vec<f32>,
        peak: fn(&mut ColumnReport) -> &mut Option<f32>,
    ) -> Result<f32, MeterHalt> {
        let mut smallest = f32::INFINITY;
        for ((name, column), &reading) in self.columns.iter_mut().zip(&readings) {
            let Some(budget) = column.budget else { continue };
            smallest = smallest.min(budget - reading);
            if reading > budget {
                tracing::error!(column = name, reading, budget, "the disclosure meter halts the run");
                column.withheld = Some(reading);
            }
        }
        if smallest < 0.0 {
            return Err(MeterHalt::OverBudget);
        }
        for ((_, column), reading) in self.columns.iter_mut().zip(readings) {
            let peak = peak(column);
            *peak = Some(peak.unwrap_or(0.0).max(reading));
        }
        Ok(smallest)
    }
}
