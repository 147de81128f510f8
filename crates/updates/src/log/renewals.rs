//! What an erasure still does once the customer has come back.
//!
//! A later row replaces an earlier one, but it does not replace an erasure. A version whose table is from before the
//! return must also give the customer a new place, or they would be scored on the members' rows from before. So a
//! journal that appends its entries again cannot simply leave such an erasure out. Nor can it repeat it, since the other
//! versions have made it or need none. It appends a mark, which only the versions that need it act on. So does a repair.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result};
use bytes::Bytes;
use charter::{CustomerKey, Digest};
use data::Rows;

use super::{Log, Submission, rivals::Rivals};
use crate::{
    journal::Lacking,
    losses::Losses,
    order::Birth,
    segment::{ENTRY_ROWS, Entry, Mark, Origin, Reach},
};

/// A mark changes the roster twice for each customer, and must fit in a reply like any other entry.
const MARK_CUSTOMERS: usize = ENTRY_ROWS / 2;

/// What one mark asks of a version.
#[derive(Default)]
pub struct Renewals {
    pub erased: Vec<CustomerKey>,
    /// The rows that then add them again, by position. Anyone else's row is further on in the log.
    pub rows: Vec<(u64, Rows)>,
}

/// An entry that a journal is about to append again.
pub(super) struct Moved<'a> {
    pub was: &'a Entry,
    /// What is left of it.
    pub now: Entry,
    /// Another journal has appended it already, with its marks.
    pub is_repeat: bool,
}

impl Submission {
    /// The part of a repair which says that these customers' lost erasures were followed by their returns.
    pub fn of_returns(id: Digest, body: Digest, customers: &[CustomerKey]) -> Self {
        Self::new(
            id,
            body,
            customers.chunks(MARK_CUSTOMERS).map(|keys| (mark_of(keys), Bytes::new())).collect(),
        )
    }
}

fn mark_of(customers: &[CustomerKey]) -> Entry {
    Entry { mark: Some(Mark::Renewed(customers.iter().flat_map(|key| key.0).collect())), ..Entry::default() }
}

impl Log {
    /// What this entry asks of a version with this table. `has_old_place` says who is still where its roster has them.
    pub async fn renewals(
        &self,
        entry: &Entry,
        table: Reach,
        has_old_place: impl Fn(&CustomerKey) -> bool,
    ) -> Result<Renewals> {
        let (mut renewals, mut wanted) = (Renewals::default(), BTreeMap::<_, HashSet<_>>::new());
        if entry.renewed().len() == 0 || entry.is_outranked_by(table) {
            return Ok(renewals);
        }
        let customers = self.customers().await;
        for key in entry.renewed().filter(has_old_place) {
            match customers.row(&key) {
                _ if customers.stands_erased(&key) => renewals.erased.push(key),
                Some(row) if row > table.position => _ = wanted.entry(row).or_default().insert(key),
                // A table that has their latest row has their return too.
                _ => {}
            }
        }
        drop(customers);
        for (position, keys) in wanted {
            let segment = self.segment(position).await?.context("the log ends early")?;
            let Some(at) = segment.entries().iter().position(|it| it.position == position) else { continue };
            let latest = &segment.entries()[at];
            let chosen = Vec::from_iter(latest.keys().map(|key| keys.contains(&key)));
            // A repair puts its rows beyond every table, so one that has them may stand before them.
            if latest.has_rows() && chosen.contains(&true) && !latest.is_outranked_by(table) {
                renewals.erased.extend(latest.keys().filter(|key| keys.contains(key)));
                if position < entry.position {
                    renewals.rows.push((position, segment.rows(at)?.filter(&chosen)));
                }
            }
        }
        Ok(renewals)
    }
}

/// The marks that follow these entries: for each return among them, since another journal may have its erasure, and
/// for each erasure that was left out.
pub(super) fn marks(moved: &[Moved], rivals: &Rivals) -> Vec<Submission> {
    let mut rows = HashMap::<CustomerKey, Vec<(Birth, u64)>>::new();
    rows.extend(
        moved.iter().filter(|it| it.was.erases).flat_map(|it| it.was.keys()).map(|key| (key, vec![])),
    );
    for Moved { was, now, .. } in moved.iter().filter(|it| !it.was.erases) {
        for key in was.customers().chain(was.renewed()) {
            rows.entry(key).and_modify(|rows| rows.push((was.birth(), now.first_table())));
        }
    }
    let mut marks = Vec::new();
    for Moved { was, now, .. } in moved.iter().filter(|it| !it.is_repeat) {
        let (birth, mut by_table) = (was.birth(), BTreeMap::<_, Vec<_>>::new());
        if was.erases {
            let kept = HashSet::<_>::from_iter(now.keys());
            for key in was.keys().filter(|key| !kept.contains(key)) {
                let later = rows[&key].iter().filter(|(row, _)| row.is_after(&birth)).map(|it| it.1);
                if let Some(table) = later.chain(rivals.first_table_after(was, &key)).min() {
                    by_table.entry(table).or_default().push(key);
                }
            }
        } else if !matches!(was.origin, Some(Origin::Journal { .. })) {
            // An entry that was moved before lists the customers whose returns it has replaced, which had their marks.
            by_table.insert(now.first_table(), was.returns().collect());
        }
        marks.extend(marks_for(was, by_table));
    }
    marks
}

/// The marks for erasures that go back to positions which a repair has left to a table. A version that starts beyond
/// one may since have taken its customer's return for an ordinary update.
pub(super) fn marks_below_a_table(lacking: &Lacking, rivals: &Rivals, losses: &Losses) -> Vec<Submission> {
    let (mut marks, mut followed) = (Vec::new(), HashSet::new());
    for (entry, _) in lacking.entries.values().rev() {
        if entry.erases && losses.is_left_to_table(entry.place()) {
            let mut by_table = BTreeMap::<_, Vec<_>>::new();
            // If this journal has the return too, then so has the table.
            for key in entry.keys().filter(|key| !followed.contains(key)) {
                if let Some(table) = rivals.first_table_after(entry, &key) {
                    by_table.entry(table).or_default().push(key);
                }
            }
            marks.extend(marks_for(entry, by_table));
        }
        followed.extend(entry.customers());
    }
    marks
}

/// The marks that this entry calls for. The customers are listed by the first table that has their return.
fn marks_for(was: &Entry, by_table: BTreeMap<u64, Vec<CustomerKey>>) -> Vec<Submission> {
    let (birth, mut marks) = (was.birth(), Vec::new());
    for (table, keys) in by_table {
        for (part, keys) in keys.chunks(MARK_CUSTOMERS).enumerate() {
            let mark = Entry {
                origin: Some(Origin::Journal { position: birth.position, accepted_ms: birth.accepted_ms }),
                past: birth.past.clone(),
                in_tables_from: Some(table),
                ..mark_of(keys)
            };
            let id = Digest::of_json(&("renewed", was.position, was.stamp(), table, part));
            marks.push(Submission::new(id, Digest::default(), vec![(mark, Bytes::new())]));
        }
    }
    marks
}
