use std::time::Instant;

use rayon::prelude::*;

use super::{Doubt, FileIds, Kind, LABEL_COLUMN, Misfit, Mixture, Source};
use crate::{CustomerList, DataError, Problem};

/// What reading a file showed, short of training on it.
pub struct Survey {
    /// In the order of their keys.
    pub customers: CustomerList,
    /// What each feature is read as.
    pub features: Vec<Kind>,
    pub doubts: Vec<Doubt>,
    /// For the label holder's file.
    pub labelled: Option<usize>,
    /// Whether there was time to read to the end.
    pub is_whole: bool,
}

impl Survey {
    /// Whether any customer is in both files.
    pub fn overlaps(&self, other: &Self) -> bool {
        let mut theirs = other.customers.iter().map(|customer| customer.key()).peekable();
        self.customers.iter().map(|customer| customer.key()).any(|key| {
            while theirs.next_if(|their| *their < key).is_some() {}
            theirs.peek() == Some(&key)
        })
    }
}

impl Source {
    /// Decodes every column until the end or the `deadline`, and checks the IDs and the labels.
    pub fn survey(&self, is_label_holder: bool, deadline: Instant) -> Result<Survey, DataError> {
        if is_label_holder {
            self.require_labels()?;
        }
        let mut names = self.features(is_label_holder);
        let (features, mut labelled, mut ids) = (names.len(), 0, FileIds::default());
        names.extend(is_label_holder.then_some(LABEL_COLUMN));
        let mut mixtures = vec![Mixture::default(); features];
        let scanned = self.scan(&names, |batch| {
            let columns = mixtures.par_iter_mut().zip(&batch.columns);
            columns.for_each(|(mixture, cells)| mixture.add(cells, batch.row_number(0)));
            if let Some(labels) = batch.columns.get(features) {
                let bad = |Misfit(at)| self.error(Problem::BadLabel { row: batch.row_number(at) });
                labelled += labels.labels().map_err(bad)?.iter().flatten().count();
            }
            ids.extend(&batch.ids).map_err(|problem| self.error(problem))?;
            if Instant::now() < deadline { Ok(()) } else { Err(DataError::Cancelled) }
        });
        let is_whole = match scanned {
            Err(DataError::Cancelled) => false,
            scanned => scanned.map(|()| true)?,
        };
        let (customers, _) = ids.into_sorted(self.description.id()).map_err(|problem| self.error(problem))?;
        let doubts = mixtures.iter().zip(names).filter_map(|(mixture, name)| mixture.doubt(name)).collect();
        let features = mixtures.iter().map(Mixture::kind).collect();
        Ok(Survey { customers, features, doubts, labelled: is_label_holder.then_some(labelled), is_whole })
    }
}
