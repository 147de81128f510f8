//! Which of a member's rows an erasure has ended.
//!
//! An erasure names a position that each member's log had reached before it. A row's own position mostly says on which
//! side of that it lies. But a row that a journal or a repair has appended again is older than its position suggests.

use std::collections::HashMap;

use crate::{Customers, Entry, Losses, segment::Origin};

/// When a row was first sent, as seen from its customer's erasure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sent {
    /// The erasure has ended it, even if the log has it still, or again.
    Before,
    /// A repair has handed it in for a loss that has positions on both sides.
    InDoubt,
    After,
}

/// What is known of the position at which an entry was first accepted.
#[derive(Clone, Copy)]
struct FirstPlace {
    at_most: u64,
    is_exact: bool,
}

/// What [`Customers`] must remember of entries to judge their rows.
#[derive(Default)]
pub(crate) struct Dates {
    /// By position, the entries that were appended again.
    first_places: HashMap<u64, FirstPlace>,
    /// At the bank, by the position of each erasure, its [`Entry::positions_before`] in the order of `members`.
    positions_before: HashMap<u64, Box<[u64]>>,
    members: Vec<String>,
}

impl Dates {
    pub fn note(&mut self, entry: &Entry) {
        if entry.has_rows() && entry.origin.is_some() {
            self.first_places.insert(entry.position, entry.first_place());
        }
        if entry.erases && !entry.positions_before.is_empty() {
            let new = entry.positions_before.keys().filter(|it| !self.members.contains(it));
            self.members.extend(Vec::from_iter(new.cloned()));
            let positions =
                self.members.iter().map(|it| entry.positions_before.get(it).copied().unwrap_or(0));
            self.positions_before.insert(entry.position, positions.collect());
        }
    }
}

impl FirstPlace {
    fn sent(self, position: u64, erased_after: u64, losses: &Losses) -> Sent {
        match erased_after {
            0 => Sent::After,
            _ if self.at_most <= erased_after => Sent::Before,
            _ if self.is_exact => Sent::After,
            _ if losses.first_repaired_by(position).is_some_and(|first| first <= erased_after) => {
                Sent::InDoubt
            }
            _ => Sent::After,
        }
    }
}

impl Entry {
    /// `erased_after` is the position that the customer's erasure names, or 0.
    pub fn sent(&self, erased_after: u64, losses: &Losses) -> Sent {
        self.first_place().sent(self.position, erased_after, losses)
    }

    /// Whether that is [`Sent::Before`], which does not depend on the losses.
    pub fn is_ended_by(&self, erased_after: u64) -> bool {
        self.sent(erased_after, &Losses::default()) == Sent::Before
    }

    fn first_place(&self) -> FirstPlace {
        let (at_most, is_exact) = match self.origin {
            None => (self.position, true),
            Some(Origin::Journal { position, .. }) => (position, true),
            Some(Origin::Repair(end)) => (self.in_tables_from.unwrap_or(end).min(end), false),
        };
        FirstPlace { at_most: at_most.min(self.position), is_exact }
    }
}

impl Customers {
    /// [`Entry::sent`], for the entry at this position.
    pub fn sent(&self, position: u64, erased_after: u64) -> Sent {
        let place = self.dates.first_places.get(&position).copied();
        place.unwrap_or(FirstPlace { at_most: position, is_exact: true }).sent(
            position,
            erased_after,
            &self.losses,
        )
    }

    /// How far each of these members' logs had come before the erasure at this position. It is empty if nobody knows.
    pub fn positions_before(&self, erasure: u64, members: &[String]) -> Vec<u64> {
        let Some(positions) = self.dates.positions_before.get(&erasure) else { return Vec::new() };
        let of = |member| positions.get(self.dates.members.iter().position(|it| it == member)?);
        members.iter().map(|it| of(it).copied().unwrap_or(0)).collect()
    }
}
