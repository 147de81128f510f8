//! Which of a member's rows an erasure has ended.
//!
//! An erasure names a position that each member's log had reached before it. A row's own position mostly says on which
//! side of that it lies. But a row that a journal or a repair has appended again is older than its position suggests.
//! And a member that is admitted again may begin a new log, so a row that was sent under a later version than the
//! erasure's is newer, whatever its position.

use std::collections::HashMap;

use charter::{ErasedAfter, ErasurePositions, Version};

use crate::{Customers, Entry, Losses, segment::Origin};

/// What an erasure gives as the position of a member that was expelled at the time. It may have come back with its old
/// log, and nobody knows how far that had come, so every row from before its return is in doubt.
pub const WHILE_EXPELLED: u64 = u64::MAX;

/// When a row was first sent, as seen from its customer's erasure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sent {
    /// The erasure has ended it, even if the log has it still, or again.
    Before,
    /// A repair has handed it in for a loss that has positions on both sides, or has handed in the erasure since.
    /// Or the member was expelled when the erasure came.
    InDoubt,
    After,
}

/// What is known of the position at which an entry was first accepted.
#[derive(Clone, Copy)]
struct FirstPlace {
    at_most: u64,
    is_exact: bool,
    /// See [`Entry::version`].
    version: Version,
}

/// What [`Customers`] must remember of entries to judge their rows.
#[derive(Default)]
pub(crate) struct Dates {
    /// By position, the entries that were appended again.
    first_places: HashMap<u64, FirstPlace>,
    /// In rising order, the first entry's position and each at which [`Entry::version`] changes, with that version.
    versions: Vec<(u64, Version)>,
    /// At the bank, by the position of each erasure, its [`Entry::positions_before`] in the order of `members`.
    positions_before: HashMap<u64, ErasurePositions>,
    members: Vec<String>,
}

impl Dates {
    pub fn note(&mut self, entry: &Entry) {
        if self.versions.last().is_none_or(|&(at, version)| at < entry.position && version != entry.version) {
            self.versions.push((entry.position, entry.version));
        }
        if entry.has_rows() && entry.origin.is_some() {
            self.first_places.insert(entry.position, entry.first_place());
        }
        if entry.erases && !entry.positions_before.is_empty() {
            let new = entry.positions_before.keys().filter(|it| !self.members.contains(it));
            self.members.extend(Vec::from_iter(new.cloned()));
            let positions = self
                .members
                .iter()
                .map(|it| entry.positions_before.get(it).copied().unwrap_or(unnamed(entry.version)));
            let (version, is_repaired) = (entry.version, matches!(entry.origin, Some(Origin::Repair(_))));
            let positions = ErasurePositions { positions: positions.collect(), version, is_repaired };
            self.positions_before.insert(entry.position, positions);
        }
    }

    fn version_at(&self, position: u64) -> Version {
        let earlier = &self.versions[..self.versions.partition_point(|&(at, _)| at <= position)];
        earlier.last().map(|&(_, version)| version).unwrap_or_default()
    }
}

/// The position of a member that an erasure under this version does not name. Release 3.0.0 noted no versions, so a
/// newcomer's rows from then could not be told from those before the erasure.
fn unnamed(version: Version) -> u64 {
    if version == Version(0) { 0 } else { WHILE_EXPELLED }
}

impl FirstPlace {
    fn sent(self, position: u64, erasure: ErasedAfter, losses: &Losses) -> Sent {
        let erased_after = erasure.position;
        match erased_after {
            0 => Sent::After,
            _ if self.version > erasure.version => Sent::After,
            WHILE_EXPELLED => Sent::InDoubt,
            _ if self.at_most <= erased_after && erasure.is_repaired => Sent::InDoubt,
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
    /// `erased_after` is what the customer's erasure says of this log.
    pub fn sent(&self, erased_after: ErasedAfter, losses: &Losses) -> Sent {
        self.first_place().sent(self.position, erased_after, losses)
    }

    /// Whether that is [`Sent::Before`], which does not depend on the losses.
    pub fn is_ended_by(&self, erased_after: ErasedAfter) -> bool {
        self.sent(erased_after, &Losses::default()) == Sent::Before
    }

    fn first_place(&self) -> FirstPlace {
        let (at_most, is_exact) = match self.origin {
            None => (self.position, true),
            Some(Origin::Journal { position, .. }) => (position, true),
            Some(Origin::Repair(end)) => (self.in_tables_from.unwrap_or(end).min(end), false),
        };
        FirstPlace { at_most: at_most.min(self.position), is_exact, version: self.version }
    }
}

impl Customers {
    /// [`Entry::sent`], for the entry at this position.
    pub fn sent(&self, position: u64, erased_after: ErasedAfter) -> Sent {
        let own = FirstPlace { at_most: position, is_exact: true, version: self.dates.version_at(position) };
        let place = self.dates.first_places.get(&position).copied().unwrap_or(own);
        place.sent(position, erased_after, &self.losses)
    }

    /// A version that had been served before the rows of a repair were first accepted, which was no later than at this
    /// position. It is the highest among the entries that precede both that and the open loss, or else the first entry's.
    pub fn version_before_loss(&self, at_most: u64) -> Version {
        let first = self.losses.first_since_backup(self.losses.open).unwrap_or(0).min(at_most);
        let earlier = self.dates.versions.iter().take_while(|&&(at, _)| at < first);
        earlier.chain(self.dates.versions.first()).map(|&(_, version)| version).max().unwrap_or_default()
    }

    /// How far each of these members' logs had come before the erasure at this position. There are none if nobody knows.
    pub fn positions_before(&self, erasure: u64, members: &[String]) -> Option<ErasurePositions> {
        let ErasurePositions { ref positions, version, is_repaired } =
            *self.dates.positions_before.get(&erasure)?;
        let of = |member| positions.get(self.dates.members.iter().position(|it| it == member)?);
        let positions = members.iter().map(|it| of(it).copied().unwrap_or(unnamed(version)));
        Some(ErasurePositions { positions: positions.collect(), version, is_repaired })
    }
}
