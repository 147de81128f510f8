//! Samples of a file's customers: those whose keys are lowest, who are the same in any order of its rows.

use charter::CustomerKey;
use rayon::prelude::*;

use super::{Misfit, Source, Stretch, first_error, id_form::without_fraction};
use crate::{DataError, LABEL_COLUMN, Problem};

struct Lowest {
    /// Each with the number of its row, and any label.
    kept: Vec<(CustomerKey, u64, bool)>,
    most: usize,
    /// No key with a higher prefix can be among them.
    highest: u64,
    /// Whether any ID is like `42.0`.
    has_fractions: bool,
}

impl Lowest {
    fn trim(&mut self) {
        if self.kept.len() > self.most + self.most / 2 {
            self.highest = self.kept.select_nth_unstable(self.most).1.0.prefix();
            self.kept.truncate(self.most);
        }
    }
}

impl Source {
    /// A random sample of the file's customers, in the order of their keys.
    pub fn sample(&self, most: usize) -> Result<Vec<CustomerKey>, DataError> {
        Ok(self.lowest(&[], most)?.kept.into_iter().map(|(key, ..)| key).collect())
    }

    /// The same customers in the file's order, each with its row there, counted from 0, and whether any ID is like `42.0`.
    pub(crate) fn sample_rows(&self, most: usize) -> Result<(Vec<(CustomerKey, u64)>, bool), DataError> {
        let Lowest { mut kept, has_fractions, .. } = self.lowest(&[], most)?;
        kept.sort_unstable_by_key(|&(_, row, _)| row);
        Ok((kept.into_iter().map(|(key, row, _)| (key, row - 1)).collect(), has_fractions))
    }

    /// A sample of the customers who have a label, with their labels.
    pub fn sample_labels(&self, most: usize) -> Result<Vec<(CustomerKey, bool)>, DataError> {
        self.require_labels()?;
        Ok(self.lowest(&[LABEL_COLUMN], most)?.kept.into_iter().map(|(key, _, label)| (key, label)).collect())
    }

    /// `label` is empty, or names the column of labels.
    fn lowest(&self, label: &[&str], most: usize) -> Result<Lowest, DataError> {
        let mut all = Lowest { kept: Vec::new(), most, highest: u64::MAX, has_fractions: false };
        self.unless_changed(self.waves(label.len()).iter().try_for_each(|wave| {
            for found in first_error(wave.par_iter().map(|stretch| self.lowest_in(stretch, label, &all)))? {
                all.highest = all.highest.min(found.highest);
                all.kept.extend(found.kept.into_iter().filter(|it| it.0.prefix() <= all.highest));
                all.has_fractions |= found.has_fractions;
                all.trim();
            }
            Ok(())
        }))?;
        all.kept.par_sort_unstable();
        all.kept.truncate(most);
        if let Some(&[(_, first, _), (_, row, _)]) = all.kept.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(self.error(Problem::DuplicateRow { column: self.id_column(), row, first }));
        }
        Ok(all)
    }

    fn lowest_in(&self, stretch: &Stretch, label: &[&str], earlier: &Lowest) -> Result<Lowest, DataError> {
        let (mut found, mut labels) =
            (Lowest { kept: Vec::new(), ..*earlier }, vec![Vec::new(); label.len()]);
        self.scan_stretch(
            stretch,
            (label, &mut labels),
            |labels, stored, first_row| {
                labels.extend(
                    stored
                        .cells()
                        .labels()
                        .map_err(|Misfit(at)| Problem::BadLabel { row: first_row + at as u64 })?,
                );
                Ok(())
            },
            |labels, batches| {
                let mut labels = labels.first_mut().map(|labels| labels.drain(..));
                for batch in batches {
                    let mut ids = batch.ids.text.iter().flatten();
                    found.has_fractions |=
                        !batch.ids.are_integers() && ids.any(|id| without_fraction(id).is_some());
                    for (&key, row) in batch.ids.keys.iter().zip(batch.first_row..) {
                        let label = labels.as_mut().map_or(Some(false), |labels| labels.next().flatten());
                        if let Some(label) = label.filter(|_| key.prefix() <= found.highest) {
                            found.kept.push((key, row, label));
                        }
                    }
                    found.trim();
                }
                Ok(())
            },
        )?;
        Ok(found)
    }
}
