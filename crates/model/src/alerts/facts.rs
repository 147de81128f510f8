//! The facts that the bank records of one member and one customer, and the [`Memory`] that they add up to.
//!
//! **An alert stands from its `Raised` fact until an `Ended` fact names it.** [`Memory::apply`] is the only code that
//! starts or ends one. A fact names no row and no version, so a rollback, a withdrawal or a restore cannot undo it.
//!
//! **A peak is the riskiest record that has been served since the last view that was accepted.** So a repair, a rollback or
//! a restore that goes over old rows again must know of each whether it was served, whether it was a record, and whose table
//! it was in. The facts say that, and nothing infers it.

use bytes::{Buf, BufMut};
use charter::MemberId;

use super::own_head::Steps;

/// Stands for a view or a peak that there has never been.
pub const UNSEEN: Steps = Steps::MIN;
/// Stands for a peak that the bank has lost. Every view counts as a leap from it, and it does not fade.
pub const UNKNOWN_PEAK: Steps = Steps::MAX;

/// A customer in one life. An erasure begins another, of which nothing is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Customer {
    /// The part of the key that all rosters share. Two customers who have the same one also share their alerts.
    pub stable: u64,
    pub life: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fact {
    pub customer: Customer,
    pub member: MemberId,
    pub event: Event,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Seen(Seen),
    /// The member has withheld the customer's row, so that neither the sealed row nor an update is served.
    Withheld {
        is_catching_up: bool,
    },
    /// Starts an alert. Its `view` is also its name, by which an `Ended` refers to it.
    Raised {
        kind: Kind,
        view: Steps,
        peak: Steps,
        /// See [`Standing::threshold`].
        threshold: Steps,
    },
    /// Stands for a `Raised` whose peak may have been voided since. It starts a `replay` only if the view is a leap from
    /// the peak that is left. Each reader works this out for itself, and it is in no journal.
    Suspected {
        view: Steps,
        threshold: Steps,
    },
    /// Ends the alert of this kind and name. The `name` [`UNSEEN`] fits any alert of the kind.
    Ended {
        kind: Kind,
        name: Steps,
        reason: Reason,
    },
    /// A rollback serves this view with an alert that no fact has raised. With [`UNSEEN`], it no longer does.
    Shown {
        view: Steps,
    },
    /// In the copy of a checkpoint: the sealed `view` was of a withdrawn record's empty row, and so left this `peak`.
    Emptied {
        view: Steps,
        peak: Steps,
    },
    /// Stands for a `Seen` that was lost when a run folded the facts, and has turned up since. Later rows have been judged
    /// meanwhile, so only its peak counts. Each reader works this out for itself, and it is in no journal.
    Recalled {
        peak: Steps,
    },
    /// Lost facts may have raised a `replay`. Each reader works this out for itself, and it is in no journal.
    Doubted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Seen {
    pub view: Steps,
    pub has_record: bool,
    pub is_update: bool,
    /// This is the member's latest row for the customer. A row that a rollback brings back may not be.
    pub is_latest: bool,
    /// A rollback has brought the row back, and it was counted when it was first served.
    pub is_old: bool,
    /// The update comes from the version's table, and not from the member's log.
    pub is_from_table: bool,
    /// The row came while the version was being sent updates served before. It may stand for several earlier rows.
    pub is_catching_up: bool,
    /// A tag for the towers that gave the view.
    pub towers: u16,
    /// How far to lower the peak first, because other towers set it and honest views differ between towers.
    pub drift: Steps,
}

/// The test that raised an alert. All but `Replay` are shown as `anomaly`, in rising order of how hard they are to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Replay,
    /// A run found the sealed row anomalous among all the others, which only another run can repeat.
    Ranked,
    /// The other members dispute an updated view.
    Disputed,
    /// An updated embedding lay beyond the [boundary](super::BrokenBoundary) that has this number.
    Outlying(u16),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// A newer row passes the test. It cannot tell a lie that was taken back from ordinary change.
    TakenBack,
    BorneOut,
    /// The run that set the peak has been voided.
    Voided,
    /// The alert has had its lifetime, and the view is accepted. An honest recovery looks like a lie that is kept up.
    Aged,
    /// The bank's operator has cleared the alert, and the view is accepted.
    Cleared,
}

/// An alert that no fact has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standing {
    pub kind: Kind,
    /// The view that raised it.
    pub name: Steps,
    /// How many versions have had it.
    pub versions: u16,
    /// The threshold that a `replay` broke, so that its member cannot end it by lifting that. It is 0 for an `anomaly`,
    /// and if it is not known.
    pub threshold: Steps,
}

impl Standing {
    /// A stored memory has 14 bits for a threshold. A lower one than was broken ends no alert sooner.
    const MAX_THRESHOLD: Steps = (1 << 14) - 1;

    /// The threshold that the alert is held to, given its member's `present` one.
    pub(super) fn held_to(self, present: Steps) -> Steps {
        if self.threshold == 0 { present } else { self.threshold.min(present) }
    }

    pub(super) fn with_threshold(self, threshold: Steps) -> Self {
        Self { threshold: threshold.min(Self::MAX_THRESHOLD), ..self }
    }
}

/// What the facts say of one member and one customer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Memory {
    /// The riskiest view since the last that was accepted, less what has faded.
    pub peak: Steps,
    /// The latest view. A checkpoint keeps it only if the memory is not [plain](Self::is_plain).
    pub view: Steps,
    /// The view at which an alert was cleared or aged out. Views near it raise no new `anomaly`.
    pub accepted: Steps,
    /// That view was accepted for its age alone. Nobody has looked into it, so a rollback may show its alert again.
    pub has_aged: bool,
    pub replay: Option<Standing>,
    pub anomaly: Option<Standing>,
    pub towers: u16,
    /// How many runs have passed since a row was seen.
    pub idle: u16,
    pub has_held: bool,
    /// Whether the member held a record of the customer in the latest view.
    pub holds: bool,
    /// The bank has accepted that the member withdrew the record, so `no_record` does not name it.
    pub is_released: bool,
    /// An update has been served since the last run. The next table may lack it, so that table's row counts only
    /// once it is known to be served.
    pub is_updated: bool,
    pub is_doubted: bool,
    /// See [`Event::Shown`]. A clearing can accept that view, and no checkpoint keeps it.
    pub shown: Steps,
}

impl Memory {
    pub const NONE: Self = Self {
        peak: UNSEEN,
        view: UNSEEN,
        accepted: UNSEEN,
        has_aged: false,
        replay: None,
        anomaly: None,
        towers: 0,
        idle: 0,
        has_held: false,
        holds: false,
        is_released: false,
        is_updated: false,
        is_doubted: false,
        shown: UNSEEN,
    };
    pub(super) const BYTES: usize = 23;

    pub fn apply(&mut self, event: Event) {
        match event {
            Event::Seen(seen) => {
                self.has_held |= seen.has_record;
                self.peak = self.peak.saturating_sub(seen.drift);
                let is_forgiven = seen.is_old && !seen.is_latest && self.accepted != UNSEEN;
                if !is_forgiven && (seen.has_record || !self.has_held && !seen.is_update) {
                    // An empty row is no view of the customer, so a record that comes back is no leap from it. But a
                    // first record is compared with a sealed lack of one, since a liar could vouch for a stranger.
                    self.peak = self.peak.max(seen.view);
                }
                if seen.is_latest {
                    (self.view, self.holds) = (seen.view, seen.has_record);
                    self.is_released &= !seen.has_record;
                }
                if seen.is_update {
                    (self.is_updated, self.towers, self.idle) = (true, seen.towers, 0);
                }
            }
            Event::Withheld { .. } => (self.is_updated, self.idle) = (true, 0),
            Event::Raised { kind, view, peak, threshold } => {
                let alert = Standing { kind, name: view, versions: 1, threshold: 0 };
                *self.slot(kind) = Some(alert.with_threshold(threshold));
                (self.peak, self.accepted) = (self.peak.max(peak), UNSEEN);
            }
            Event::Suspected { view, threshold } if self.peak.saturating_sub(view) > threshold => {
                self.apply(Event::Raised { kind: Kind::Replay, view, peak: UNSEEN, threshold });
            }
            Event::Suspected { .. } => {}
            Event::Ended { kind, name, reason } => {
                let ended = self.slot(kind).take_if(|it| it.name == name || name == UNSEEN);
                let Some(ended) = ended.filter(|_| matches!(reason, Reason::Aged | Reason::Cleared)) else {
                    return;
                };
                let is_of_another_row = self.view == UNSEEN || ended.kind == Kind::Ranked && self.is_updated;
                self.accepted = if is_of_another_row { ended.name } else { self.view };
                self.has_aged = reason == Reason::Aged;
                if kind == Kind::Replay {
                    // Only the view that raised it has stood for a lifetime, so steps beyond that still add up.
                    self.peak = self.accepted.max(if self.has_aged { ended.name } else { UNSEEN });
                }
            }
            Event::Shown { view } => self.shown = view,
            Event::Emptied { view, peak } if self.peak == view => self.peak = peak,
            Event::Emptied { .. } => {}
            // Marking the row as updated has the served version judge it again.
            Event::Recalled { peak } if peak > self.peak => {
                (self.peak, self.has_held, self.is_updated, self.idle) = (peak, true, true, 0)
            }
            Event::Recalled { .. } => {}
            Event::Doubted => self.is_doubted = true,
        }
    }

    pub(super) fn slot(&mut self, kind: Kind) -> &mut Option<Standing> {
        if kind == Kind::Replay { &mut self.replay } else { &mut self.anomaly }
    }

    pub fn alerts(&self) -> impl Iterator<Item = Standing> + use<> {
        self.replay.into_iter().chain(self.anomaly)
    }

    pub fn is_alerted(&self) -> bool {
        self.replay.is_some() || self.anomaly.is_some() || self.is_doubted
    }

    pub(super) fn accepts(&self, view: Steps, threshold: Steps) -> bool {
        self.accepted != UNSEEN && self.accepted.abs_diff(view) <= threshold.unsigned_abs()
    }

    /// Whether a checkpoint needs no more of it than the peak, and who has held a record.
    pub(super) fn is_plain(&self) -> bool {
        !self.is_alerted() && self.accepted == UNSEEN && !self.is_updated && self.shown == UNSEEN
    }

    /// Ends the alerts that are chosen, and returns whether there were any.
    pub(super) fn end(&mut self, reason: Reason, is_chosen: impl Fn(Standing) -> bool) -> bool {
        let chosen = self.alerts().filter(|&it| is_chosen(it));
        chosen.map(|it| self.apply(Event::Ended { kind: it.kind, name: it.name, reason })).count() > 0
    }

    /// Clears the alerts that stood when the operator had `seen` this memory, and accepts the view of that time. Returns
    /// whether there were any.
    pub(super) fn clear(&mut self, seen: &Self) -> bool {
        let (latest, had_a_replay) = (std::mem::replace(&mut self.view, seen.view), self.replay.is_some());
        let was_seen = |it: Standing| {
            it.name == seen.shown && it.name != UNSEEN
                || seen.alerts().any(|was| (was.kind, was.name) == (it.kind, it.name))
        };
        let has_cleared = self.end(Reason::Cleared, was_seen);
        self.view = latest;
        if had_a_replay && self.replay.is_none() && self.holds {
            self.peak = self.peak.max(latest);
        }
        let is_still_shown = self.shown != UNSEEN && self.shown == seen.shown && self.replay.is_none();
        if is_still_shown {
            (self.peak, self.accepted, self.has_aged) = (self.shown, self.shown, false);
        }
        has_cleared || is_still_shown
    }

    /// Turns a doubt into a `replay` like any other. A run does so because its checkpoint is final, even if the lost
    /// facts turn up later.
    pub(super) fn confirm_doubt(&mut self) {
        if std::mem::take(&mut self.is_doubted) {
            self.apply(Event::Raised {
                kind: Kind::Replay,
                view: self.view,
                peak: UNKNOWN_PEAK,
                threshold: 0,
            });
            self.replay.iter_mut().for_each(|it| it.versions = 0);
        }
    }

    /// Ends each alert that has stood for `lifetime` versions, and counts one more version for the others.
    pub(super) fn age(&mut self, lifetime: u16) {
        self.shown = UNSEEN;
        self.end(Reason::Aged, |it| it.versions >= lifetime);
        self.replay.iter_mut().chain(&mut self.anomaly).for_each(|it| it.versions += 1);
    }

    pub(super) fn write(&self, file: &mut Vec<u8>) {
        let flags = [
            self.has_held,
            self.holds,
            self.is_updated,
            self.replay.is_some(),
            self.anomaly.is_some(),
            self.is_released,
            self.has_aged,
        ];
        file.put_u8(bits(&flags));
        [self.peak, self.view, self.accepted].into_iter().for_each(|it| file.put_i16_le(it));
        for alert in [self.replay, self.anomaly] {
            file.put_i16_le(alert.map_or(0, |it| it.name));
            file.put_u16_le(alert.map_or(0, |it| it.versions));
        }
        let (kind, boundary) = self.anomaly.map_or(Kind::Ranked, |it| it.kind).numbers();
        let kind_and_threshold = u16::from(kind) | self.replay.map_or(0, |it| it.threshold as u16) << 2;
        [kind_and_threshold, boundary, self.towers, self.idle].into_iter().for_each(|it| file.put_u16_le(it));
    }

    pub(super) fn read(mut bytes: &[u8]) -> Self {
        let [has_held, holds, is_updated, has_replay, has_anomaly, is_released, has_aged] =
            flags(bytes.get_u8());
        let [peak, view, accepted] = [(); 3].map(|()| bytes.get_i16_le());
        let [replay, anomaly] = [(); 2].map(|()| (bytes.get_i16_le(), bytes.get_u16_le()));
        let [kind_and_threshold, boundary, towers, idle] = [(); 4].map(|()| bytes.get_u16_le());
        let standing = |kind, (name, versions)| Standing { kind, name, versions, threshold: 0 };
        let (kind, threshold) = (Kind::of(kind_and_threshold as u8, boundary), kind_and_threshold >> 2);
        let replay = has_replay.then(|| standing(Kind::Replay, replay).with_threshold(threshold as Steps));
        let anomaly = has_anomaly.then(|| standing(kind, anomaly));
        Self {
            peak,
            view,
            accepted,
            has_aged,
            replay,
            anomaly,
            towers,
            idle,
            has_held,
            holds,
            is_released,
            is_updated,
            ..Self::NONE
        }
    }
}

impl Kind {
    fn numbers(self) -> (u8, u16) {
        match self {
            Self::Replay => (0, 0),
            Self::Ranked => (1, 0),
            Self::Disputed => (2, 0),
            Self::Outlying(boundary) => (3, boundary),
        }
    }

    fn of(number: u8, boundary: u16) -> Self {
        [Self::Replay, Self::Ranked, Self::Disputed, Self::Outlying(boundary)][usize::from(number & 3)]
    }
}

impl Customer {
    pub(super) fn write(self, file: &mut Vec<u8>) {
        file.put_u64_le(self.stable);
        file.put_u64_le(self.life);
    }

    pub(super) fn read(bytes: &mut &[u8]) -> Self {
        Self { stable: bytes.get_u64_le(), life: bytes.get_u64_le() }
    }
}

impl Fact {
    const BYTES: usize = 25;
    const REASONS: [Reason; 5] =
        [Reason::TakenBack, Reason::BorneOut, Reason::Voided, Reason::Aged, Reason::Cleared];

    pub fn write(&self, file: &mut Vec<u8>) {
        let (tag, (small, number), steps) = match self.event {
            Event::Seen(it) => {
                let flags = bits(&[
                    it.has_record,
                    it.is_update,
                    it.is_latest,
                    it.is_catching_up,
                    it.is_old,
                    it.is_from_table,
                ]);
                (0, (flags, it.towers), [it.view, it.drift])
            }
            Event::Withheld { is_catching_up } => (1, (is_catching_up.into(), 0), [0; 2]),
            Event::Raised { kind: Kind::Replay, view, peak, threshold } => {
                (2, (0, threshold as u16), [view, peak])
            }
            Event::Raised { kind, view, peak, .. } => (2, kind.numbers(), [view, peak]),
            Event::Ended { kind, name, reason } => (3, kind.numbers(), [name, reason as Steps]),
            Event::Doubted => (4, (0, 0), [0; 2]),
            Event::Suspected { view, threshold } => (5, (0, 0), [view, threshold]),
            Event::Shown { view } => (6, (0, 0), [view, 0]),
            Event::Emptied { view, peak } => (7, (0, 0), [view, peak]),
            Event::Recalled { peak } => (8, (0, 0), [0, peak]),
        };
        self.customer.write(file);
        file.extend([self.member.0, tag, small]);
        file.put_u16_le(number);
        steps.into_iter().for_each(|it| file.put_i16_le(it));
    }

    /// Decodes a file of facts. `None` unless it holds a whole number of them, all valid.
    pub fn read_all(file: &[u8]) -> Option<Vec<Self>> {
        let read = |bytes: &[u8; Self::BYTES]| {
            let mut bytes = &bytes[..];
            let (customer, [member, tag, small]) =
                (Customer::read(&mut bytes), [(); 3].map(|()| bytes.get_u8()));
            let (number, view, second) = (bytes.get_u16_le(), bytes.get_i16_le(), bytes.get_i16_le());
            let ([has_record, is_update, is_latest, is_catching_up, is_old, is_from_table], kind) =
                (flags(small), Kind::of(small, number));
            let (towers, drift) = (number, second);
            let event = match tag {
                0 => Event::Seen(Seen {
                    view,
                    has_record,
                    is_update,
                    is_latest,
                    is_old,
                    is_from_table,
                    is_catching_up,
                    towers,
                    drift,
                }),
                1 => Event::Withheld { is_catching_up: small != 0 },
                2 => {
                    let threshold = if kind == Kind::Replay { number as Steps } else { 0 };
                    Event::Raised { kind, view, peak: second, threshold }
                }
                3 => Event::Ended { kind, name: view, reason: *Self::REASONS.get(second as usize)? },
                4 => Event::Doubted,
                5 => Event::Suspected { view, threshold: second },
                6 => Event::Shown { view },
                7 => Event::Emptied { view, peak: second },
                8 => Event::Recalled { peak: second },
                _ => return None,
            };
            Some(Self { customer, member: MemberId(member), event })
        };
        let (facts, rest) = file.as_chunks();
        facts.iter().map(read).collect::<Option<_>>().filter(|_| rest.is_empty())
    }
}

fn bits(flags: &[bool]) -> u8 {
    flags.iter().rev().fold(0, |bits, &flag| bits << 1 | u8::from(flag))
}

fn flags<const N: usize>(bits: u8) -> [bool; N] {
    std::array::from_fn(|at| bits >> at & 1 == 1)
}
