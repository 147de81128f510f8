//! What a run pins of a dated history beyond its roster, which has a row for each loan.

use std::sync::Arc;

use charter::{Charter, Row};
use cluster::{
    cache::Cache,
    shards::{Cut, Source},
};
use commit::LoanInputs;
use data::{Month, Months, Roster};
use model::Plan;

use super::{draws::Known, held_out::Sample};
use crate::error::RunError;

#[derive(Clone)]
pub struct Loans {
    pub months: Months,
    /// The training loans to which the bank fits its heads and its own towers. A customer may have many.
    pub fitted: Arc<Sample>,
    /// The loans of the charter's `held_out_months`, or as many of them as are assessed.
    pub out_of_time: Arc<Sample>,
}

impl Loans {
    /// Chooses the loans that the bank fits its weights to. `known` must still have every training loan.
    pub fn new(charter: &Charter, months: Months, known: &Known, out_of_time: Sample) -> Self {
        let loans = known.rows().count();
        let fitted = if loans == 0 { 0 } else { Plan::new(charter, loans, None).refit_positions().len() };
        let fitted = Sample::new(known.rows().take(fitted).collect(), &known.labels);
        Self { months, fitted: fitted.into(), out_of_time: out_of_time.into() }
    }

    pub async fn save(&self, cache: &Cache, folder: &str, roster: &Roster) -> Result<LoanInputs, RunError> {
        Ok(LoanInputs {
            months: Cut::even(self.months.to_bytes(), &roster.shards(), 2).cache(cache, folder).await?,
            fitted: cache.save(folder, self.fitted.to_bytes()?).await?,
            out_of_time: cache.save(folder, self.out_of_time.to_bytes()?).await?,
        })
    }

    /// Loads what [`Self::save`] stored. Also returns the file of the months, which is all that members get of this.
    pub async fn load(
        cache: &Cache,
        folder: &str,
        inputs: &LoanInputs,
        roster: &Roster,
    ) -> Result<(Self, Cut), RunError> {
        let load = |digest| cache.cut(folder, digest);
        let (months, fitted, out_of_time) =
            tokio::try_join!(load(inputs.months), load(inputs.fitted), load(inputs.out_of_time))?;
        let loans = Self {
            months: Months::from_bytes(months.file.clone(), roster)?,
            fitted: Sample::from_bytes(&fitted.file)?.into(),
            out_of_time: Sample::from_bytes(&out_of_time.file)?.into(),
        };
        Ok((loans, months))
    }

    /// What tells a loan from its customer's others in every run: its month, and how many of theirs came earlier in that.
    pub fn number(&self, row: Row, roster: &Roster) -> u32 {
        let of = |row: Row| (roster.fingerprint(row), self.months.of(row));
        let earlier = (0..row.0).rev().take(u8::MAX.into()).take_while(|&it| of(Row(it)) == of(row)).count();
        u32::from(month_number(self.months.of(row))) << 8 | earlier as u32
    }
}

/// A month as files store it. No real month has the number 0.
pub fn month_number(month: Month) -> u16 {
    month.since(Month::new(0, 1)) as u16
}

/// The rows of the latest `count` months that have any.
pub fn in_latest_months(months: &Months, rows: usize, count: u16) -> Vec<Row> {
    let rows = (0..rows as u32).map(Row);
    let Some(last) = rows.clone().map(|row| months.of(row)).max() else { return Vec::new() };
    rows.filter(|&row| last.since(months.of(row)) < count.into()).collect()
}
