//! Which copies of a stream must have a decision before its answer leaves, and so which can say where it ended.
//!
//! Each gateway also tells the ledger every second how many answers a stream has, and a closing record that counts
//! fewer is ignored.

use std::collections::BTreeSet;

use charter::Digest;
use serde::{Deserialize, Serialize};

use crate::segment::End;

/// A stream's copies, which are fixed when it begins. A set of them is a bit for each seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Copies {
    pub seats: u32,
    /// Those at another site than the gateway's, if an answer needs both sites.
    pub far: u32,
}

/// One copy of a stream. The gateway's own disk has seat 0, unless it has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seat {
    pub number: u32,
    pub of: Copies,
}

/// Until release 5, an answer was on its gateway's disk and on any one mirror's, and only mirrors had seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FormerSeat {
    pub number: u32,
    pub of: u32,
}

/// What a copy knows of its stream's beginning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Standing {
    /// Other copies may never have heard of the stream. No answer leaves while any copy stands so.
    Begun,
    /// Every copy has heard of it.
    Confirmed(Seat),
    Former(Option<FormerSeat>),
}

/// What one copy says of its stream, once nothing more can be added to it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Closing {
    pub decisions: u64,
    /// The digest of the last file.
    pub last: Option<Digest>,
    /// The copy was not told of the stream's end, but read back from the disk after a crash, a cut or a failed write.
    pub recovered: bool,
    #[serde(default, rename = "seat", skip_serializing_if = "Option::is_none")]
    pub former_seat: Option<FormerSeat>,
    /// It is there if other copies may have more.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy: Option<Testimony>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Testimony {
    /// This is all that the seat ever synced.
    Whole(Seat),
    /// The copy is torn, damaged or from a backup. It only explains why the store has so many decisions.
    Partial,
}

impl Copies {
    pub const MAX_SEATS: u32 = u32::BITS - 1;

    /// Whether an answer may leave once these have its decision.
    pub fn suffice(self, holders: u32) -> bool {
        match self.far {
            0 => holders.count_ones() >= 2,
            far => holders & far != 0 && holders & !far != 0,
        }
    }

    pub fn needing_both_sites(self, needs_both: bool) -> Self {
        Self { far: if needs_both { self.far } else { 0 }, ..self }
    }

    pub fn all(self) -> u32 {
        (1 << self.seats.min(Self::MAX_SEATS)) - 1
    }
}

impl Seat {
    /// A copy whose stream makes do with one site cannot close it with the help of its own site alone.
    pub fn confirmed(self, needs_both_sites: bool) -> Standing {
        Standing::Confirmed(Self { of: self.of.needing_both_sites(needs_both_sites), ..self })
    }
}

impl Closing {
    /// The record of a copy whose last segment has this `end`, if it has anything to say.
    pub fn of(standing: Standing, end: End, decisions: u64, last: Option<Digest>) -> Option<Self> {
        let closing = Self { decisions, last, recovered: end != End::Closed, former_seat: None, copy: None };
        match (standing, end) {
            (Standing::Confirmed(_) | Standing::Former(_), End::Closed) => Some(closing),
            (Standing::Confirmed(seat), End::Interrupted) => {
                Some(Self { copy: Some(Testimony::Whole(seat)), ..closing })
            }
            (Standing::Confirmed(_), _) if decisions > 0 => {
                Some(Self { copy: Some(Testimony::Partial), ..closing })
            }
            // Others may have been confirmed, and this shows that the stream is empty all the same. Had it been
            // closed at this stage, no copy would ever speak of it.
            (Standing::Begun, End::Interrupted) => Some(closing),
            (Standing::Former(former_seat), End::Interrupted) => Some(Self { former_seat, ..closing }),
            _ => None,
        }
    }

    /// The record that says where a stream ended, if `all` of its records prove that. It takes a copy that cannot
    /// have missed anything, or so many whole ones that the rest could not have released an answer by themselves.
    /// Records that count fewer decisions than were `logged` have missed some, whatever they say.
    pub fn proven(all: &[Self], logged: u64) -> Option<Self> {
        let longest = *all.iter().max_by_key(|it| (it.decisions, !it.recovered, it.last.is_some()))?;
        let needs_no_other = |it: &Self| it.former_seat.is_none() && it.copy.is_none();
        let at_least =
            all.iter().filter(|it| it.copy.is_some()).map(|it| it.decisions).fold(logged, u64::max);
        let is_proven = all.iter().any(|it| needs_no_other(it) && it.decisions >= at_least)
            || Self::enough_are_whole(all, logged)
            || Self::every_former_seat_is_heard(all);
        is_proven.then_some(longest)
    }

    fn enough_are_whole(all: &[Self], logged: u64) -> bool {
        let mut whole = all.iter().filter_map(|it| match it.copy? {
            Testimony::Whole(seat) => Some((seat, it.decisions)),
            Testimony::Partial => None,
        });
        let heard = whole.clone().fold(0, |heard, (seat, _)| heard | 1u32.unbounded_shl(seat.number));
        whole.any(|(Seat { of, .. }, decisions)| decisions >= logged && !of.suffice(of.all() & !heard))
    }

    fn every_former_seat_is_heard(all: &[Self]) -> bool {
        let seats = || all.iter().filter_map(|it| it.former_seat);
        let heard = BTreeSet::from_iter(seats().map(|seat| seat.number));
        seats().map(|seat| seat.of).max().is_some_and(|of| heard.into_iter().eq(0..of))
    }

    /// What the stream's key signs.
    pub fn statement(&self) -> Digest {
        let statement = ("closing", self.decisions, self.last, self.recovered);
        match (self.former_seat, self.copy) {
            (None, None) => Digest::of_json(&statement),
            (Some(seat), None) => Digest::of_json(&(statement, seat)),
            (seat, Some(copy)) => Digest::of_json(&(statement, seat, copy)),
        }
    }
}
