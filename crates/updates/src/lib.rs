//! A member's log of updates: the rows that have changed since its files were written, and the bank's erasures.
//!
//! The log lies in the member's own store, and each entry has a *position* that only rises. Members cannot
//! reach the ledger, so their embedders agree on the order by writing numbered objects with put-if-absent.
//! [`Log`] appends and follows, [`compact`] keeps the log small, and [`position`] finds how much of it a table contains.
//!
//! A store that is put back to an older copy loses entries. The log then keeps a [`Loss`] in their place, which no
//! version may pass until an embedder's journal has put the entries back, or the operator has handed them in again.

pub mod ages;
pub mod compact;
mod erasures;
mod journal;
mod log;
mod losses;
mod order;
pub mod position;
pub mod rule;
mod segment;
mod shelf;
mod strays;
pub mod version_table;

use std::collections::HashSet;

use anyhow::Result;
use charter::CustomerKey;
use cluster::store::Store;

pub use self::{
    erasures::{Sent, WHILE_EXPELLED},
    log::{Appended, Customers, LONGEST_SKIP, Log, Renewals, Submission},
    losses::Losses,
    segment::{ENTRY_ROWS, Entry, Loss, Reach, Segment},
};

/// The customers whom the bank has erased, and has not added again. It fails if the log may have lost some.
pub async fn erased(store: &Store) -> Result<HashSet<CustomerKey>> {
    let note = |(erased, losses): &mut (HashSet<_>, Losses), entry: &Entry| {
        losses.note(entry);
        match entry.erases {
            true => erased.extend(entry.keys()),
            false if erased.is_empty() => {}
            false => entry.customers().for_each(|key| _ = erased.remove(&key)),
        }
    };
    let ((erased, losses), _) = shelf::gather(store, note).await?;
    losses.open.map_or(Ok(erased), |loss| Err(loss.into()))
}

/// The customers whom a version that starts at this position may have added again: all whom the bank has erased
/// since, or brought back since. A sweep leaves only the latest erasure, so even one alone may hide a return.
///
/// It is `None` if the log may have lost or dropped any. `floor` is a position that the log is known to have reached.
pub async fn may_have_returned(
    store: &Store,
    start: u64,
    floor: u64,
) -> Result<Option<HashSet<CustomerKey>>> {
    let note = move |(found, erased, losses): &mut (HashSet<_>, HashSet<_>, Losses), entry: &Entry| {
        losses.note(entry);
        let moved: Vec<_> = match entry.erases {
            true => entry.keys().inspect(|&key| _ = erased.insert(key)).collect(),
            false => entry.keys().filter(|key| erased.remove(key)).chain(entry.returns()).collect(),
        };
        found.extend(moved.into_iter().filter(|_| entry.position > start));
    };
    let ((found, _, losses), head) = shelf::gather(store, note).await?;
    let is_whole = head >= floor.max(start)
        && losses.open.is_none()
        && !losses.may_hide_return(start + 1, start, head)
        && compact::dropped_through(store).await? <= start;
    Ok(is_whole.then_some(found))
}

#[cfg(test)]
mod tests;
