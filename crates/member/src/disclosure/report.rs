//! What the meter read during one run.

use std::{collections::BTreeMap, fmt};

use charter::RunId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub run: RunId,
    /// How many customers the meter sampled.
    pub customers: usize,
    /// What the noisy labels were worth, in true ones. It is set only if the run trained for long enough, on
    /// enough customers, to serve as a baseline.
    pub labels_worth: Option<f32>,
    pub columns: BTreeMap<String, ColumnReport>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ColumnReport {
    /// The highest reading of the values that were sent in training.
    pub training: Option<f32>,
    /// The reading of the values that were sealed.
    pub sealed: Option<f32>,
    /// The highest reading that was allowed.
    pub budget: Option<f32>,
    /// The reading at which the run halted, if this column was over its budget. Those values were not sent.
    pub withheld: Option<f32>,
}

impl ColumnReport {
    /// The highest reading of anything that was sent.
    pub fn sent(&self) -> f32 {
        self.training.unwrap_or(0.0).max(self.sealed.unwrap_or(0.0))
    }
}

impl Report {
    /// Adds what another stage or term of the same run read, keeping the worst of each figure.
    #[must_use]
    pub(crate) fn merge(mut self, other: Self) -> Self {
        let worst = |a: Option<f32>, b: Option<f32>| a.into_iter().chain(b).reduce(f32::max);
        for (name, theirs) in other.columns {
            let ours = self.columns.entry(name).or_default();
            *ours = ColumnReport {
                training: worst(ours.training, theirs.training),
                sealed: worst(ours.sealed, theirs.sealed),
                budget: worst(ours.budget, theirs.budget),
                withheld: worst(ours.withheld, theirs.withheld),
            };
        }
        self.customers = self.customers.min(other.customers);
        self.labels_worth = worst(self.labels_worth, other.labels_worth);
        self
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "What the bank could learn of each column in run {}, measured on {} customers.",
            self.run, self.customers
        )?;
        writeln!(f, "A reading of 0 is nothing, and 1 is everything.\n")?;
        let mut columns: Vec<_> = self.columns.iter().collect();
        let rank = |column: &ColumnReport| column.withheld.map_or(column.sent(), |withheld| 1.0 + withheld);
        columns.sort_by(|(_, a), (_, b)| rank(b).total_cmp(&rank(a)));
        writeln!(f, "training  sealed  budget  column")?;
        for (name, column) in columns {
            let [training, sealed, budget] = [column.training, column.sealed, column.budget]
                .map(|figure| figure.map_or("-".into(), |figure| format!("{figure:.2}")));
            write!(f, "{training:>8}  {sealed:>6}  {budget:>6}  {name}")?;
            match column.withheld {
                Some(reading) => {
                    writeln!(f, "    HALTED THE RUN at {reading:.2}, and those values were not sent")?
                }
                None => writeln!(f)?,
            }
        }
        Ok(())
    }
}
