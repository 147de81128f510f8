//! When an embedder bids for the writer's role, and where its calls go meanwhile.
//!
//! Claims and intents keep the log right whoever bids, so all of this only saves time. An embedder bids for one of the
//! [causes](Cause), and only after it has checked that it could write. A takeover fails the commit that is under way and
//! asks more of the store, so one that may not help must [wait longer](Patience) each time.

use std::time::Duration;

use super::Progress;
use crate::Moment;

/// How often the writer is probed. A probe that has no reply within [`SILENCE`] has failed.
pub const PROBE_EVERY: Duration = Duration::from_millis(500);
pub const SILENCE: Duration = Duration::from_secs(1);
/// A writer has stalled once a call has waited this long there.
pub const STALL: Duration = Duration::from_secs(5);
/// A wait that a sound writer seldom reaches. It is all the patience that a [doubtful](Report::is_doubtful) one gets.
const BRIEF_STALL: Duration = Duration::from_secs(1);
const LONGEST_PATIENCE: Duration = Duration::from_secs(40);
/// Trouble is forgotten once there has been none for this long.
const CALM: Duration = Duration::from_secs(15);
/// A call waits for two commits at a sound writer, which is fewer than this many calls to the store in a row.
const STORE_CALLS_PER_WAIT: u32 = 10;
/// An embedder that is still loading gives a writer that has gone this long to come back.
const LOADERS_WAIT: Duration = Duration::from_secs(3);
/// A new writer that cannot be reached keeps the role for a turn, so that embedders which are cut off from each other
/// all get to commit. One round in [`LONG_TURN_EVERY`] is longer, for a submission that needs more to be numbered. That
/// is a prime, so that it comes to each embedder.
const TURN: Duration = Duration::from_secs(2);
const LONG_TURN: Duration = Duration::from_secs(6);
const LONG_TURN_EVERY: u64 = 5;
/// On a slow store, a turn lasts as long as this many bids.
const BIDS_PER_TURN: u32 = 3;
/// The least pause before the store is asked the same again. It is also never less than the last attempt took.
const RETRY: Duration = Duration::from_millis(500);
/// How often an embedder with no calls looks for a writer, while it knows of none that is well.
const IDLE_SEARCH_EVERY: Duration = Duration::from_secs(5);

/// What an embedder knows of itself. `C` is a claim.
#[derive(Clone, Copy, Debug)]
pub struct Facts<C> {
    /// The claim under which it writes, as far as it knows. The log may take or lose that by itself.
    pub tenure: Option<C>,
    /// Calls are waiting for a writer, or have been forwarded to one.
    pub has_calls: bool,
    /// A repair is waiting, which only this embedder may take.
    pub has_repair: bool,
    pub has_version: bool,
    /// Some submissions would wait here for the served version's table.
    pub is_loading: bool,
    /// The coordinator is asking it for changes, and it can answer.
    pub is_asked: bool,
    /// It is at long work, which a takeover would waste and which is no stall.
    pub is_working: bool,
    /// The log has just gained another process's batch.
    pub has_seen_a_peer_write: bool,
}

/// An embedder's reply to a probe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// It is the writer, or is bidding. Otherwise it has resigned.
    pub is_writer: bool,
    pub stalled_for: Duration,
    /// It is still loading, or its log has taken the role unchecked, to store an erasure or a note, and it has taken no
    /// call since.
    pub is_doubtful: bool,
    /// It would give way to an embedder that the coordinator asks.
    pub offers_role: bool,
}

/// What a listing of the claims has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found<C> {
    /// The highest claim, if there is one, names no other embedder.
    Nobody(Option<C>),
    Other {
        claim: C,
        round: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Repair,
    /// There is no writer, or it is silent or has resigned.
    Vacancy,
    /// The writer's calls are held up. The check must time a put, to tell whether this embedder would do better.
    Stall,
    /// The writer could not take a forwarded call.
    Failure,
    /// The coordinator asks this embedder, so rows that it stores reach the bank without a read of the store.
    Questions,
}

/// What the owner must begin, and then report by the `on_` method of that name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action<C> {
    List,
    Probe(C),
    /// Find out whether this embedder could write.
    Check(Cause),
    /// Take over, unless there is a higher claim than this.
    Bid(Option<C>),
}

/// Where a call goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route<C> {
    /// It waits until the writer has been looked for.
    Unknown,
    /// It is read here, and then waits for this embedder to have the role.
    Vacant,
    Here(C),
    Forward(C),
}

#[derive(Clone, Debug)]
enum Writer<C> {
    Unknown,
    Nobody(Option<C>),
    Here { claim: C, troubled_at: Option<Moment> },
    Other(Other<C>),
}

#[derive(Clone, Debug)]
struct Other<C> {
    claim: C,
    found_at: Moment,
    turn_ends: Moment,
    /// When the last probe began.
    probed_at: Option<Moment>,
    heard: Heard,
    has_failed: bool,
}

#[derive(Clone, Copy, Debug)]
enum Heard {
    Nothing,
    /// The report, and when its probe began.
    Writing(Report, Moment),
    Gone {
        since: Moment,
        has_resigned: bool,
    },
}

#[derive(Clone, Copy, Debug)]
enum Attempt {
    None { retry_at: Moment },
    Checking { cause: Cause, began: Moment },
    Checked { cause: Cause, took: Duration, at: Moment },
    Bidding { began: Moment },
}

/// How much trouble a writer that answers may have. It doubles with each takeover from one, and is forgotten only once
/// the trouble has ended.
#[derive(Clone, Copy, Debug)]
struct Patience {
    stall: Duration,
    used_at: Moment,
    troubled_at: Moment,
}

impl Patience {
    fn heeds_a_failure(&self, now: Moment) -> bool {
        now.since(self.used_at) >= self.stall - STALL
    }
}

/// One embedder's part in choosing the writer.
#[derive(Clone, Debug)]
pub struct Role<C> {
    pub progress: Progress,
    facts: Facts<C>,
    writer: Writer<C>,
    attempt: Attempt,
    patience: Patience,
    /// When the listing began that is under way.
    listing: Option<Moment>,
    /// When the last listing ended, and the pause that is due after it.
    listed: Option<(Moment, Duration)>,
    /// A call has shown that the writer may have changed.
    doubts_writer: bool,
    is_probing: bool,
    last_bid_took: Duration,
    has_just_bid: bool,
    has_known_a_writer: bool,
    /// The coordinator has begun to ask since this embedder last had the role.
    is_newly_asked: bool,
    /// It had no trouble before it lost the role.
    was_sound: bool,
    turned_at: Moment,
}

impl<C> Default for Facts<C> {
    fn default() -> Self {
        Self {
            tenure: None,
            has_calls: false,
            has_repair: false,
            has_version: false,
            is_loading: false,
            is_asked: false,
            is_working: false,
            has_seen_a_peer_write: false,
        }
    }
}

impl<C> Default for Role<C> {
    fn default() -> Self {
        let start = Moment::default();
        Self {
            progress: Progress::default(),
            facts: Facts::default(),
            writer: Writer::Unknown,
            attempt: Attempt::None { retry_at: start },
            patience: Patience { stall: STALL, used_at: start, troubled_at: start },
            listing: None,
            listed: None,
            doubts_writer: false,
            is_probing: false,
            last_bid_took: Duration::ZERO,
            has_just_bid: false,
            has_known_a_writer: false,
            is_newly_asked: false,
            was_sound: false,
            turned_at: start,
        }
    }
}

impl<C: Copy + PartialEq> Role<C> {
    pub fn route(&self) -> Route<C> {
        match &self.writer {
            Writer::Here { claim, .. } => Route::Here(*claim),
            _ if matches!(self.attempt, Attempt::Bidding { .. }) => Route::Vacant,
            Writer::Unknown | Writer::Other(Other { heard: Heard::Nothing, .. }) => Route::Unknown,
            Writer::Other(Other { claim, heard: Heard::Writing(..), .. }) => Route::Forward(*claim),
            Writer::Nobody(_) | Writer::Other(_) => Route::Vacant,
        }
    }

    pub fn report(&self) -> Report {
        let (holds, stalled_for) = (matches!(self.writer, Writer::Here { .. }), self.progress.stalled_for());
        Report {
            is_writer: holds || matches!(self.attempt, Attempt::Bidding { .. }),
            stalled_for,
            is_doubtful: self.facts.is_loading || holds && self.progress.is_untried,
            offers_role: holds && !self.facts.is_asked && !self.facts.is_working && stalled_for < BRIEF_STALL,
        }
    }

    /// Call this after each event, and several times a second.
    pub fn turn(&mut self, facts: Facts<C>, now: Moment) -> Vec<Action<C>> {
        self.take_in(facts, now);
        [self.next_bid(now), self.next_listing(now), self.next_probe(now)].into_iter().flatten().collect()
    }

    fn take_in(&mut self, facts: Facts<C>, now: Moment) {
        // A process that was paused has not stalled, and its peers have heard nothing from it.
        let passed = now.since(std::mem::replace(&mut self.turned_at, now)).min(PROBE_EVERY);
        self.progress.pass(if facts.is_working { Duration::ZERO } else { passed });
        self.is_newly_asked =
            facts.is_asked && facts.tenure.is_none() && (self.is_newly_asked || !self.facts.is_asked);
        self.facts = facts;
        let has_bid =
            std::mem::take(&mut self.has_just_bid) || matches!(self.attempt, Attempt::Bidding { .. });
        match (&self.writer, facts.tenure) {
            (Writer::Here { claim, .. }, Some(tenure)) if *claim == tenure => {}
            (_, Some(claim)) => {
                self.writer = Writer::Here { claim, troubled_at: None };
                self.has_known_a_writer = true;
                self.progress.restart();
                self.progress.is_untried = !has_bid;
            }
            (Writer::Here { troubled_at, .. }, None) => {
                self.was_sound = troubled_at.is_none_or(|at| now.since(at) > CALM);
                self.forget_writer();
            }
            (_, None) => {}
        }
        if self.progress.stalled_for() > STALL {
            self.on_own_trouble(now);
        }
        if now.since(self.patience.troubled_at) > CALM {
            self.patience.stall = STALL;
        }
    }

    /// Has the next turn list the claims, with no pause.
    fn forget_writer(&mut self) {
        (self.writer, self.listed) = (Writer::Unknown, None);
    }

    fn wants_a_writer(&self) -> bool {
        self.facts.has_calls || self.facts.has_repair || self.is_newly_asked
    }

    fn next_listing(&mut self, now: Moment) -> Option<Action<C>> {
        let is_wanted = self.wants_a_writer();
        let least_pause = match self.route() {
            _ if self.listing.is_some() || matches!(self.attempt, Attempt::Bidding { .. }) => return None,
            // A writer that has no commit under way would not notice its successor.
            Route::Here(_) if self.doubts_writer || self.facts.has_seen_a_peer_write => RETRY,
            Route::Here(_) | Route::Forward(_) => return None,
            Route::Unknown if matches!(self.writer, Writer::Other(_)) => return None,
            _ if is_wanted => RETRY,
            _ if self.facts.has_version => IDLE_SEARCH_EVERY,
            _ => return None,
        };
        self.listed.is_none_or(|(at, took)| now.since(at) >= least_pause.max(took)).then(|| {
            (self.listing, self.doubts_writer) = (Some(now), false);
            Action::List
        })
    }

    /// An embedder with no calls probes too, since all of them may be waiting at a writer that hangs.
    fn next_probe(&mut self, now: Moment) -> Option<Action<C>> {
        let Writer::Other(other) = &mut self.writer else { return None };
        (!self.is_probing && other.probed_at.is_none_or(|at| now.since(at) >= PROBE_EVERY)).then(|| {
            (self.is_probing, other.probed_at) = (true, Some(now));
            Action::Probe(other.claim)
        })
    }

    fn next_bid(&mut self, now: Moment) -> Option<Action<C>> {
        let cause = self.cause(now);
        match self.attempt {
            Attempt::None { retry_at } => {
                let cause = cause.filter(|_| now >= retry_at)?;
                self.attempt = Attempt::Checking { cause, began: now };
                Some(Action::Check(cause))
            }
            Attempt::Checking { .. } | Attempt::Bidding { .. } => None,
            Attempt::Checked { cause: checked, .. } if Some(checked) != cause => {
                self.attempt = Attempt::None { retry_at: now };
                self.next_bid(now)
            }
            Attempt::Checked { cause, took, at } => {
                if let (Cause::Stall, Writer::Other(Other { heard: Heard::Writing(report, asked_at), .. })) =
                    (cause, &self.writer)
                {
                    // The check may have been quick only because a stall of the whole store had just ended.
                    if *asked_at < at {
                        return None;
                    }
                    if report.stalled_for < took * STORE_CALLS_PER_WAIT {
                        self.attempt = Attempt::None { retry_at: now + STALL.min(took * 2).max(RETRY) };
                        return None;
                    }
                }
                let is_doubtful = matches!(
                    self.writer,
                    Writer::Other(Other { heard: Heard::Writing(Report { is_doubtful: true, .. }, _), .. })
                );
                if matches!(cause, Cause::Stall | Cause::Failure) && !is_doubtful {
                    let stall = LONGEST_PATIENCE.min(self.patience.stall * 2);
                    self.patience = Patience { stall, used_at: now, troubled_at: now };
                }
                self.attempt = Attempt::Bidding { began: now };
                self.progress.restart();
                Some(Action::Bid(match &self.writer {
                    Writer::Nobody(claim) => *claim,
                    Writer::Other(other) => Some(other.claim),
                    Writer::Unknown | Writer::Here { .. } => unreachable!("there is no cause to bid"),
                }))
            }
        }
    }

    fn cause(&self, now: Moment) -> Option<Cause> {
        let Facts { has_repair, is_loading, is_asked, .. } = self.facts;
        let other = match &self.writer {
            Writer::Unknown | Writer::Here { .. } => return None,
            Writer::Nobody(_) if has_repair => return Some(Cause::Repair),
            Writer::Nobody(_) => return self.wants_a_writer().then_some(Cause::Vacancy),
            Writer::Other(other) => other,
        };
        let has_had_turn = now >= other.turn_ends;
        if has_repair {
            return has_had_turn.then_some(Cause::Repair);
        }
        match other.heard {
            Heard::Nothing => None,
            Heard::Gone { since, has_resigned } => {
                let is_due =
                    (has_resigned || has_had_turn) && (!is_loading || now.since(since) >= LOADERS_WAIT);
                (is_due && self.wants_a_writer()).then_some(Cause::Vacancy)
            }
            Heard::Writing(report, _) => {
                let patience = if report.is_doubtful { BRIEF_STALL } else { self.patience.stall };
                let takes_back = is_asked && self.was_sound && now.since(other.found_at) > CALM;
                if other.has_failed {
                    Some(Cause::Failure)
                } else if report.stalled_for > patience && !is_loading {
                    Some(Cause::Stall)
                } else {
                    (report.offers_role && (self.is_newly_asked || takes_back)).then_some(Cause::Questions)
                }
            }
        }
    }

    /// `found` is `None` if the store did not answer.
    pub fn on_listed(&mut self, found: Option<Found<C>>, now: Moment) {
        let began = self.listing.take().expect("a listing is under way");
        self.listed = Some((now, now.since(began)));
        match (&self.writer, found) {
            // The log ends a tenure that the listing has shown to be outbid.
            (Writer::Here { .. }, _) | (_, None) => {}
            (Writer::Other(other), Some(Found::Other { claim, .. })) if other.claim == claim => {}
            (_, Some(Found::Nobody(claim))) => self.writer = Writer::Nobody(claim),
            (_, Some(Found::Other { claim, round })) => {
                let turn = match std::mem::replace(&mut self.has_known_a_writer, true) {
                    // The first writer that it finds may have had the role for days.
                    false => Duration::ZERO,
                    true if round.is_multiple_of(LONG_TURN_EVERY) => LONG_TURN,
                    true => TURN,
                };
                self.writer = Writer::Other(Other {
                    claim,
                    found_at: now,
                    turn_ends: now + turn.max(self.last_bid_took * BIDS_PER_TURN),
                    probed_at: None,
                    heard: Heard::Nothing,
                    has_failed: false,
                });
            }
        }
    }

    /// `report` is `None` if the writer was silent.
    pub fn on_probed(&mut self, claim: C, report: Option<Report>, now: Moment) {
        self.is_probing = false;
        let Some(began) = self.other(claim).and_then(|it| it.probed_at) else { return };
        match report {
            Some(report) if report.is_writer => {
                if report.stalled_for > STALL {
                    self.patience.troubled_at = now;
                }
                if let Some(other) = self.other(claim) {
                    other.heard = Heard::Writing(report, began);
                    // Only embedders that cannot reach each other need long turns.
                    other.turn_ends = other.turn_ends.min(other.found_at + TURN);
                }
            }
            report => self.on_gone(claim, report.is_some(), began),
        }
    }

    /// A forwarded call could not reach the writer, or was told that it has resigned.
    pub fn on_gone(&mut self, claim: C, has_resigned: bool, now: Moment) {
        let Some(other) = self.other(claim) else { return };
        let since = if let Heard::Gone { since, .. } = other.heard { since } else { now };
        (other.heard, other.has_failed) = (Heard::Gone { since, has_resigned }, false);
    }

    /// The writer could not take a forwarded call. Returns whether this embedder will try to take over.
    pub fn on_failure(&mut self, claim: C, now: Moment) -> bool {
        self.patience.troubled_at = now;
        let is_heeded = self.patience.heeds_a_failure(now);
        self.other(claim).is_none_or(|other| {
            other.has_failed |= is_heeded;
            other.has_failed
        })
    }

    /// This embedder could not take a call, or is slow to.
    pub fn on_own_trouble(&mut self, now: Moment) {
        if let Writer::Here { troubled_at, .. } = &mut self.writer {
            (*troubled_at, self.patience.troubled_at, self.doubts_writer) = (Some(now), now, true);
        }
    }

    pub fn on_checked(&mut self, could_write: bool, now: Moment) {
        let Attempt::Checking { cause, began } = self.attempt else { panic!("no check is under way") };
        self.attempt = Attempt::Checked { cause, took: now.since(began), at: now };
        if !could_write {
            self.give_up(began, now);
        }
    }

    /// The next turn's facts say whether the bid has won. `has_failed` is for a fault, and not for a lost race.
    pub fn on_bid(&mut self, has_failed: bool, now: Moment) {
        let Attempt::Bidding { began } = self.attempt else { panic!("no bid is under way") };
        (self.attempt, self.has_just_bid) = (Attempt::None { retry_at: now }, true);
        if has_failed {
            self.give_up(began, now);
        } else {
            self.last_bid_took = now.since(began).min(STALL);
        }
        if !matches!(self.writer, Writer::Here { .. }) {
            self.forget_writer();
        }
    }

    fn give_up(&mut self, began: Moment, now: Moment) {
        let least = if self.facts.has_calls || self.facts.has_repair { RETRY } else { TURN };
        self.attempt = Attempt::None { retry_at: now + now.since(began).clamp(least, STALL) };
        self.was_sound = false;
        if let Writer::Other(other) = &mut self.writer {
            other.has_failed = false;
        }
    }

    fn other(&mut self, claim: C) -> Option<&mut Other<C>> {
        match &mut self.writer {
            Writer::Other(other) if other.claim == claim => Some(other),
            _ => None,
        }
    }
}
