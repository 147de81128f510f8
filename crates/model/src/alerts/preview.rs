//! The alerts that a candidate will serve for a sample of its roster, once it has been sent the updates that its tables lack.
//!
//! There is no rule here. The sample gets a [`Watch`](super::Watch) of its own, on the candidate's checkpoint, and that is sent the rows.

use std::sync::Arc;

use charter::{MemberSet, Revision, Row, Version};
use serde::{Deserialize, Serialize};

use super::{
    Absent, Alerts, Arrival, BatchId, Boundary, Change, Counts, Coverage, Customer, Customers, Examined,
    History, Journal, Steps, WatchBuilder, WatchPart, Watched, history::TROUGH_ROWS,
};
use crate::{Heads, tensors::WeightsError};

/// What one shard gives a [`Preview`].
#[derive(Serialize, Deserialize)]
pub struct Excerpt {
    rows: usize,
    /// The checkpoint's [`History`] of the sample's rows.
    history: Vec<u8>,
    /// By member, all of the shard's views. Only the first shards have any, which are a fair sample of the roster.
    views: Vec<Counts<Steps>>,
}

/// A candidate's checkpoint, as far as it concerns the sample. Its rows count within the sample.
pub struct Preview {
    history: History,
    /// How many rows the excerpts have brought so far.
    filled: usize,
    views: Vec<Counts<Steps>>,
    coverage: Coverage,
    watched: Watched,
}

/// A row that a member is going to send in place of the sealed one.
pub struct Expected {
    pub has_record: bool,
    /// `None` if it is not known yet. The row then keeps the alerts that stand, and raises none.
    pub embedding: Option<Vec<u8>>,
}

/// A sample's customers, who go by their rows.
struct Numbered;

impl Customers for Numbered {
    fn at(&self, row: Row) -> Customer {
        Customer { stable: row.0.into(), life: 0 }
    }

    fn rows_of(&self, customer: Customer) -> Vec<Row> {
        vec![Row(customer.stable as u32)]
    }
}

/// Copies all that a watch reads of some `rows` to consecutive ones, from `first` on.
fn copy_rows((from, rows): (&History, &[Row]), (to, first): (&mut History, usize)) {
    for (from, to) in from.members.iter().zip(&mut to.members) {
        to.threshold = from.threshold;
        for (at, &row) in (first..).zip(rows) {
            to.records.set(at, from.records.holds(row.0 as usize));
            to.put(Row(at as u32), from.get(row));
        }
    }
}

impl Excerpt {
    /// `history` is the shard's in the next checkpoint, and the `rows` count within the shard.
    pub fn of(members: &[Examined], history: &History, rows: &[Row]) -> Self {
        let mut picked = History::empty(members.len(), rows.len());
        copy_rows((history, rows), (&mut picked, 0));
        let ranked = members.iter().filter(|_| history.first < TROUGH_ROWS);
        let views = ranked.map(|it| Counts::of_views(&it.views)).collect();
        Self { rows: rows.len(), history: picked.into_bytes(), views }
    }
}

impl Preview {
    /// For a sample of so many `rows`, and the checkpoint that has this `coverage`. The lists are as in [`Watched`].
    pub fn new(
        rows: usize,
        coverage: Coverage,
        members: Vec<String>,
        towers: Vec<u16>,
        boundaries: Vec<Boundary>,
    ) -> Self {
        let (history, views) = (History::empty(members.len(), rows), vec![Counts::default(); members.len()]);
        let watched = Watched {
            version: Version(0),
            members,
            towers,
            boundaries,
            boundary_number: coverage.run.0 as u16,
            customers: Arc::new(Numbered),
            is_rollback: false,
            is_blind: false,
        };
        Self { history, filled: 0, views, coverage, watched }
    }

    /// Adds the next shard's.
    pub fn add(&mut self, Excerpt { rows, history, views }: Excerpt) -> Result<(), WeightsError> {
        let (history, all) = (
            History::from_bytes(&history, self.views.len(), rows)?,
            Vec::from_iter((0..rows as u32).map(Row)),
        );
        copy_rows((&history, &all), (&mut self.history, self.filled));
        self.filled += rows;
        self.views.iter_mut().zip(views).for_each(|(sum, more)| sum.add(more));
        Ok(())
    }

    /// Each row's alerts, given those that were `sealed`. The `embeddings` and the `expected` rows are by member.
    pub fn alerts(
        self,
        heads: &Heads,
        (embeddings, sealed): (&[Vec<u8>], &[Alerts]),
        expected: &[Vec<(Row, Expected)>],
    ) -> Vec<Alerts> {
        let (layout, rows) = (heads.layout(), self.filled);
        let sealed = Vec::from_iter(sealed.iter().flat_map(|it| it.to_bytes(layout)));
        let mut part = WatchPart::new(heads, embeddings, &sealed, self.history.clone(), Some(&self.history));
        let table = std::mem::take(&mut part.table).into();
        let builder = WatchBuilder::new(embeddings.len(), rows).and(part).ranking_among(self.views);
        let mut watch =
            builder.finish(heads.clone(), self.watched, table, (Absent::default(), self.coverage));
        watch.follow(&Journal::default(), None);
        for ((member, expected), sealed) in layout.members().iter().zip(expected).zip(embeddings) {
            let (width, [mut known, mut unknown]) =
                (layout.embedding_bytes(member), [Vec::new(), Vec::new()]);
            for &(row, Expected { has_record, ref embedding }) in expected {
                let list = if embedding.is_some() { &mut known } else { &mut unknown };
                let embedding = embedding.as_deref().unwrap_or(&sealed[row.0 as usize * width..][..width]);
                let sent = Change::Row { embedding, has_record };
                list.push(Arrival { row, sent, is_new: false, is_logged: true });
            }
            watch.receive(member, &known, true);
            // The sealed embedding only carries the word that there is a record. A withheld row is not judged.
            watch.receive(member, &unknown, false);
            unknown.iter_mut().for_each(|it| it.sent = Change::Withheld);
            watch.receive(member, &unknown, false);
        }
        watch.note_progress(MemberSet::EMPTY, MemberSet::EMPTY);
        watch.write(Revision::default(), Vec::new(), |_| BatchId::default());
        (0..rows as u32).map(|row| watch.alerts(Row(row))).collect()
    }
}
