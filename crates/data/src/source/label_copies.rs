//! Columns that give the label away.

use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::Source;
use crate::{DataError, Doubt, Roster, doubt::Concern};

/// How many customers of each outcome a column is compared with the label on: at least, and at most.
const MIN_PER_OUTCOME: usize = 30;
const MAX_PER_OUTCOME: usize = 4096;

/// One customer's cell, ordered by its value and then at random, with the customer's label.
type Observation = (u64, u64, bool);

impl Source {
    /// The columns that all but give the label away, judged on the first rows of the file. `labels` are
    /// in the order of the roster.
    pub fn label_copies(
        &self,
        is_label_holder: bool,
        roster: &Roster,
        labels: &[Option<bool>],
    ) -> Result<Vec<Doubt>, DataError> {
        let names = self.features(is_label_holder);
        let (mut columns, mut taken) = (vec![Vec::<Observation>::new(); names.len()], [0; 2]);
        let has_both = |taken: [usize; 2]| taken.iter().all(|&count| count >= MIN_PER_OUTCOME);
        let scanned = self.scan(&names, |batch| {
            let mut picks = Vec::new();
            for (at, row) in batch.rows_in(roster).into_iter().enumerate() {
                if let Some(label) = row.and_then(|row| labels[row.0 as usize])
                    && taken[usize::from(label)] < MAX_PER_OUTCOME
                {
                    taken[usize::from(label)] += 1;
                    picks.push((at, xxh3_64(&batch.row_number(at).to_le_bytes()), label));
                }
            }
            columns.par_iter_mut().zip(&batch.columns).for_each(|(column, cells)| {
                let keys = cells.sort_keys();
                let key = |at: usize| keys.get(at).copied().unwrap_or_default();
                column.extend(picks.iter().map(|&(at, tie_break, label)| (key(at), tie_break, label)));
            });
            let is_enough = has_both(taken) && taken.contains(&MAX_PER_OUTCOME);
            if is_enough { Err(DataError::Cancelled) } else { Ok(()) }
        });
        if !matches!(scanned, Err(DataError::Cancelled)) {
            scanned?;
        }
        let copies = columns.into_par_iter().zip(names).filter_map(|(column, name)| {
            (has_both(taken) && separates(column, taken)).then(|| Concern::CopiesLabel.about(name))
        });
        Ok(copies.collect())
    }
}

/// The Wald-Wolfowitz runs test: with the customers sorted by the column, do neighbours have different
/// labels less than a tenth as often as chance would have it? It treats numbers, categories and nulls alike.
fn separates(mut column: Vec<Observation>, [repaid, defaulted]: [usize; 2]) -> bool {
    column.sort_unstable();
    let changes = column.windows(2).filter(|pair| pair[0].2 != pair[1].2).count();
    10 * changes < 2 * repaid * defaulted / (repaid + defaulted)
}
