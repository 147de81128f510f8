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
mod segment;
mod shelf;
mod strays;

use std::collections::HashSet;

use anyhow::Result;
use charter::CustomerKey;
use cluster::store::Store;

pub use self::{
    erasures::Sent,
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

#[cfg(test)]
mod tests;
