//! What a member that has yet to join can expect to disclose, from its own file alone.
//!
//! That depends on how much each column has to do with risk, which only the bank's labels can tell. So
//! this invents several kinds of risk, trains the real towers on each, and reads the meter.

use std::{collections::BTreeMap, fmt, sync::atomic::AtomicBool};

use charter::{Charter, Input, MemberId, Row, Secret};
use data::{DataError, Preprocessing, Source, Table};
use model::rehearse;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::guard::Population;

const TRIALS: u8 = 8;
const MAX_CUSTOMERS: usize = 1 << 18;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forecast {
    /// How many of the file's customers the trials trained on.
    pub customers: usize,
    pub columns: BTreeMap<String, ColumnForecast>,
}

/// The readings of the sealed values, over the trials.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ColumnForecast {
    pub mean: f32,
    pub highest: f32,
}

/// `member` must not be the charter's label holder. Nothing is sent anywhere.
pub fn forecast(source: &Source, charter: &Charter, member: MemberId) -> Result<Forecast, DataError> {
    let roster = source.roster(MAX_CUSTOMERS)?;
    let (preprocessing, mut shards) = (Preprocessing::fit(source, &roster, source.has_labels())?, Vec::new());
    let keep = |shard| {
        shards.push(shard);
        Ok(())
    };
    data::ingest(source, &roster, &preprocessing, &std::env::temp_dir(), &AtomicBool::new(false), keep)?;
    let table = Table::new(preprocessing.clone(), shards)?;
    let row = &|at| Row(at as u32);
    let everyone =
        Population { roster: &roster, preprocessing: &preprocessing, table: &table, rows: roster.len(), row };
    let meter = everyone.meter(&Secret::new([0; 32]));
    let rows: Vec<_> = (0..roster.len()).map(row).collect();
    let (customers, mut inputs) = (roster.stable_keys(&rows), vec![Input::ZERO; rows.len() * table.inputs()]);
    table.decode(&rows, &mut inputs);
    let trial =
        |nth| meter.read_sealed(&rehearse(charter, member, &customers, &inputs, &Secret::new([nth; 32])));
    let trials: Vec<_> = (0..TRIALS).into_par_iter().map(trial).collect();
    let column = |(at, name): (usize, &str)| {
        let readings = || trials.iter().map(|readings| readings[at]);
        let (mean, highest) = (readings().sum::<f32>() / f32::from(TRIALS), readings().fold(0.0, f32::max));
        (name.to_owned(), ColumnForecast { mean, highest })
    };
    Ok(Forecast {
        customers: roster.len(),
        columns: preprocessing.columns().enumerate().map(column).collect(),
    })
}

impl fmt::Display for Forecast {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "What an honest bank could learn of each column, in {TRIALS} trials on {} customers with invented labels.",
            self.customers
        )?;
        writeln!(f, "A reading of 0 is nothing, and 1 is everything.\n")?;
        let mut columns: Vec<_> = self.columns.iter().collect();
        columns.sort_by(|(_, a), (_, b)| b.mean.total_cmp(&a.mean));
        writeln!(f, "mean  highest  column")?;
        for (name, ColumnForecast { mean, highest }) in columns {
            writeln!(f, "{mean:>4.2}  {highest:>7.2}  {name}")?;
        }
        writeln!(
            f,
            "\nReal readings are usually below the highest, but a column that alone drives real risk will read near 1."
        )?;
        writeln!(
            f,
            "A dishonest bank can drive any column to about 1, unless it has a budget: see docs/disclosure-meter.md."
        )
    }
}
