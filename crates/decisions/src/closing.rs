//! Which copies of a stream must have a decision before its answer leaves, and so which can say where it ended.
//!
//! Each gateway also tells the ledger every second how many answers a stream has, and a closing record that counts
//! fewer is ignored.

use std::collections::BTreeSet;

use charter::Digest;
use serde::{Deserialize, Serialize};

use crate::segment::End;

/// A stream's copies, which are fixed when it begins. Each is on a disk of its own. A set of them is a bit for each seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Copies {
    pub seats: u32,
    /// Those at another site than the gateway's, unless all are.
    pub far: u32,
    /// The gateway has a site, so an answer that lacks a disk on each of two needs the store, which outlasts either.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub store_stands_in: bool,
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

    /// Whether an answer may leave once these have its decision. This is the only rule for that: two disks, and if
    /// the bank has two sites, a copy that outlasts each.
    pub fn suffice(self, holders: u32, is_in_store: bool) -> bool {
        let span_sites = holders & self.far != 0 && holders & !self.far != 0;
        let one_site_will_do = if self.store_stands_in { is_in_store } else { self.far == 0 };
        holders.count_ones() >= 2 && (span_sites || one_site_will_do)
    }

    /// Whether these suffice with the store, and not without it.
    pub fn need_the_store(self, holders: u32) -> bool {
        self.suffice(holders, true) && !self.suffice(holders, false)
    }

    pub fn all(self) -> u32 {
        (1 << self.seats.min(Self::MAX_SEATS)) - 1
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
    /// Records that count fewer decisions than were `logged` have missed some, whatever they say. `stored` is the number
    /// after the last in the store's files.
    pub fn proven(all: &[Self], logged: u64, stored: u64) -> Option<Self> {
        let longest = *all.iter().max_by_key(|it| (it.decisions, !it.recovered, it.last.is_some()))?;
        let needs_no_other = |it: &Self| it.former_seat.is_none() && it.copy.is_none();
        let at_least =
            all.iter().filter(|it| it.copy.is_some()).map(|it| it.decisions).fold(logged, u64::max);
        match Self::end_by_whole_copies(all, stored).filter(|&end| end >= logged) {
            Some(decisions) if decisions > longest.decisions && longest.recovered => {
                Some(Self { decisions, last: None, ..longest })
            }
            Some(_) => Some(longest),
            None => (all.iter().any(|it| needs_no_other(it) && it.decisions >= at_least)
                || Self::every_former_seat_is_heard(all))
            .then_some(longest),
        }
    }

    /// Where the store stands in, it has whatever the rest released with its help, and so has a say.
    fn end_by_whole_copies(all: &[Self], stored: u64) -> Option<u64> {
        let whole = all.iter().filter_map(|it| match it.copy? {
            Testimony::Whole(seat) => Some((seat, it.decisions)),
            Testimony::Partial => None,
        });
        let heard = whole.clone().fold(0, |heard, (seat, _)| heard | 1u32.unbounded_shl(seat.number));
        let end = |(Seat { of, .. }, decisions): (Seat, u64)| {
            let end = if of.store_stands_in { decisions.max(stored) } else { decisions };
            (!of.suffice(of.all() & !heard, false)).then_some(end)
        };
        whole.filter_map(end).max()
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

/// Segments hold a seat by position, and closing records are signed as JSON.
#[test]
fn copies_from_before_the_store_stood_in_are_read_and_signed_as_they_were() {
    let copies: Copies = rmp_serde::from_slice(&rmp_serde::to_vec(&(3, 4)).unwrap()).unwrap();
    assert_eq!(serde_json::to_string(&copies).unwrap(), r#"{"seats":3,"far":4}"#);
    assert_eq!([0b011, 0b101].map(|holders| copies.suffice(holders, true)), [false, true]);
}
