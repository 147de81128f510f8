//! How the index stays small: it omits the rows that can change no answer, and recalls them if they might after all.

use std::collections::{BTreeMap, HashSet};

use charter::{BatchId, CustomerKey, Digest};
use serde::{Deserialize, Serialize};

use super::{Index, Known, LoggedRow};
use crate::{
    BatchSet,
    batch::{Content, Head, Keep, RowHead},
    pack::{Heads, Label},
};

/// IDs are remembered for a day, or for this many submissions if that comes first.
const SUBMISSIONS_KEPT: usize = 1_000_000;

/// Customers whose omitted rows must be read again.
#[derive(Default)]
pub(crate) struct Recall {
    pub customers: HashSet<CustomerKey>,
    /// No row below this position is needed.
    pub from: u64,
    /// Also the rows that an earlier release had dropped.
    pub with_retired: bool,
}

/// An index as it is kept in the store.
#[derive(Serialize, Deserialize)]
pub(crate) struct Saved {
    pub heads: Heads,
    submissions: BTreeMap<Digest, Known>,
    forgotten: u64,
    omitted_through: u64,
}

impl Index {
    /// The customers whose omitted rows must be read again before these batches are added. They are those for whom the
    /// batches have a row, a repeated submission or an erasure that is older than some omitted row.
    pub(crate) fn recall_for(&self, new: &[Heads]) -> Recall {
        let mut recall = Recall { from: u64::MAX, ..Recall::default() };
        let heads = new.iter().flat_map(|it| &it.heads);
        let heads = heads.filter(|head| self.omitted_through > 0 && !self.held.contains(head.id));
        for content in heads.flat_map(|head| head.contents()) {
            let lowest = match content {
                Content::Rows(list) => {
                    let copy = list.receipt.id.and_then(|id| self.last_use(id));
                    let copy = copy.map(|it| it.position).filter(|&it| it > list.receipt.forgotten);
                    list.receipt.position.min(copy.unwrap_or(u64::MAX))
                }
                Content::Erasure { erasure, .. } if !self.register.has(erasure) => {
                    erasure.bounds.values().map(|it| it.after.unwrap_or(it.ends)).min().unwrap_or(0)
                }
                _ => continue,
            };
            if lowest <= self.omitted_through {
                recall.from = recall.from.min(lowest);
                recall.customers.extend(content.customers());
            }
        }
        recall
    }

    /// The customers to recall before these lost batches are forgotten, since the rows that they replaced then count
    /// again.
    pub(crate) fn recall_without(&self, vanished: &BatchSet) -> Recall {
        let customers = self.customers_in(vanished).filter(|_| self.omitted_through > 0).collect();
        Recall { customers, ..Recall::default() }
    }

    pub(crate) fn recall(&mut self, recall: &Recall, stored: &Head) {
        let is_wanted = |row: &RowHead| {
            recall.customers.contains(&row.customer) && (recall.with_retired || !row.is_retired)
        };
        if !self.held.contains(stored.id) || !stored.rows().any(is_wanted) {
            return;
        }
        for row in stored.rows().filter(|row| is_wanted(row)) {
            let place = self.place(stored.id, &row.customer, row.offset);
            self.places.insert(place);
        }
        let own = self.heads.get(&stored.id).map(|held| held.head.clone());
        let had = |row: &RowHead| own.as_ref().map_or(Keep::Nothing, |own| own.has(row.offset));
        self.replace(stored.thinned(|row| if is_wanted(row) { Keep::All } else { had(row) }));
    }

    /// Takes a row out of its customer's history. [`Self::compact`] then frees its memory.
    pub(crate) fn omit(&mut self, row: &LoggedRow) {
        let place = self.place(row.batch, &row.customer, row.row);
        self.uncompacted += usize::from(self.places.remove(&place));
        self.sheddings += 1;
        self.omitted_through = self.omitted_through.max(row.position);
    }

    /// Leaves these rows in their histories as if they had been thinned.
    pub(crate) fn omit_cells<'a>(&mut self, rows: impl Iterator<Item = &'a LoggedRow>) {
        let mut by_batch = BTreeMap::<BatchId, HashSet<u32>>::new();
        for row in rows {
            by_batch.entry(row.batch).or_default().insert(row.row);
            self.omitted_through = self.omitted_through.max(row.position);
        }
        for (batch, offsets) in by_batch {
            self.thin(batch, |row| if offsets.contains(&row.offset) { Keep::Head } else { Keep::All });
        }
    }

    /// Whether the index has read a row, and has since let go of it.
    pub(crate) fn has_omitted(&self, batch: BatchId, offset: u32) -> bool {
        self.held.contains(batch) && self.heads.get(&batch).is_none_or(|held| held.head.row(offset).is_none())
    }

    pub(crate) fn batches(&self) -> Vec<BatchId> {
        self.heads.keys().copied().collect()
    }

    /// Drops a batch's rows that are in no history.
    pub(crate) fn compact(&mut self, batch: BatchId) {
        let Some(head) = self.heads.get(&batch).map(|held| held.head.clone()) else { return };
        let head = head.thinned(|row| {
            let place = self.place(batch, &row.customer, row.offset);
            if self.places.contains(&place) { Keep::All } else { Keep::Nothing }
        });
        self.replace(head);
        if self.heads[&batch].head.is_needless_in(&self.held) {
            self.heads.remove(&batch);
        }
    }

    /// Notes that every batch has been [compacted](Self::compact).
    pub(crate) fn note_compacted(&mut self) {
        self.uncompacted = 0;
    }

    pub(crate) fn erasures(&self) -> usize {
        self.erasures_stored.len()
    }

    /// Lets the IDs expire up to this position, and any others that there is no room for.
    pub(crate) fn forget(&mut self, through: u64) {
        let mut positions = Vec::from_iter(self.submissions.values().map(|known| known.position));
        let excess = positions.len().checked_sub(SUBMISSIONS_KEPT + 1);
        let crowded_out = excess.map_or(0, |last| *positions.select_nth_unstable(last).1);
        self.forgotten = self.forgotten.max(through).max(crowded_out);
        self.submissions.retain(|_, known| known.erases || known.position > self.forgotten);
    }

    /// A rough count of the index's items, which grows until the next tidying.
    pub(crate) fn size(&self) -> usize {
        self.places.len() + self.uncompacted + self.submissions.len() + self.heads.len()
    }

    pub(crate) fn saved(&self) -> Saved {
        let heads = self.heads.values().map(|held| held.head.clone()).collect();
        Saved {
            heads: Heads { label: Label { batches: self.held.clone(), is_thinned: false }, heads },
            submissions: self.submissions.clone(),
            forgotten: self.forgotten,
            omitted_through: self.omitted_through,
        }
    }

    /// Fills an empty index from a saved one.
    pub(crate) fn load(&mut self, saved: Saved) {
        self.sheddings += 1;
        self.submissions = saved.submissions;
        self.forgotten = saved.forgotten;
        self.omitted_through = saved.omitted_through;
        for head in &saved.heads.heads {
            head.contents().for_each(|content| self.prepare(head.id, content));
        }
        self.add(&saved.heads, None);
    }
}
