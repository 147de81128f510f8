//! Customers whom a member finds much safer than it used to, while the other members do not.
//!
//! A *fall* is how far a member's view of a customer lies below its peak, the riskiest view that the
//! member has held of them. It is a *leap* if it exceeds the member's threshold. This is Page's CUSUM test.
//! Because the peak is remembered, a leap is found again in every later version, and small steps add up to one.
//!
//! Honest data moves in both directions, and a lie for approval in only one. So the threshold is set by
//! the mirror image, the *rises* above each customer's trough. No number of falls can raise it.
//!
//! Falls and rises come from the member's own values. The other members' values can only excuse a leap or lift a
//! threshold, so the most that a liar can do to an honest member is to withhold that.

use std::cmp::Reverse;

use charter::Row;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{
    ByMember, Counts, Examined, Records, Terms,
    crowds::Crowds,
    facts::{Memory, UNKNOWN_PEAK, UNSEEN},
    history::{MemberHistory, Memories},
    others_view,
    own_head::{Scale, Steps, deviations},
};

/// The share of honest customers expected to have a leap at any one time, at all members together.
const HONEST_SHARE: f64 = 0.006;
/// A smaller fall is never a leap. It may be a value that was rounded to the next level.
const FLOOR: Distance = Distance { deviations: 0.6, log_odds: 0.15 };
/// A member could fake rises, so they lift its threshold only this far.
const CEILING: Distance = Distance { deviations: 1.5, log_odds: 0.5 };
/// The ceiling is at least this many times the threshold that the other members' data calls for.
const CEILING_OVER_OTHERS: f32 = 1.5;
/// At each version, peaks fade by this share of the threshold's height above the floor.
const FADE: f32 = 0.03;
/// The share of the roster whose new leaps are kept in an overhaul.
const OVERHAUL_SHARE: f64 = 0.004;

/// A distance given in two units. For each member, whichever is larger applies.
struct Distance {
    deviations: f32,
    log_odds: f32,
}

impl Distance {
    fn on(&self, scale: Scale) -> Steps {
        deviations(self.deviations).max(scale.steps(self.log_odds))
    }
}

/// How far peaks fade at each version under this threshold.
fn fade_under(threshold: Steps, scale: Scale) -> Steps {
    (FADE * f32::from(threshold - FLOOR.on(scale)).max(0.0)) as Steps
}

/// How far a view is known to have fallen. Only that can bear out another member's fall.
pub fn known_fall(peak: Steps, view: Steps) -> Steps {
    if peak == UNKNOWN_PEAK { 0 } else { peak.saturating_sub(view) }
}

/// The rule for one customer. `borne_out` is how far at least half of the other members' views have fallen.
pub fn is_leap(fall: Steps, borne_out: Steps, threshold: Steps) -> bool {
    fall > threshold && borne_out < fall / 2
}

/// A member's threshold between versions. It starts as the version's, and follows the rises that updates bring.
pub struct Threshold {
    pub sealed: Steps,
    pub now: Steps,
    /// How many rises of each size updates have brought, up to the ceiling.
    rises: Vec<usize>,
    exceeding: usize,
    allowed: usize,
}

impl Threshold {
    pub fn new(sealed: Steps, scale: Scale, rows: usize, members: usize) -> Self {
        let sealed = sealed.max(FLOOR.on(scale));
        let allowed = (HONEST_SHARE / members as f64 * rows as f64) as usize;
        let rises = vec![0; CEILING.on(scale).max(sealed) as usize + 1];
        Self { sealed, now: sealed, rises, exceeding: 0, allowed }
    }

    pub fn note_rise(&mut self, rise: Steps) {
        if rise > self.now {
            self.exceeding += 1;
            self.rises.get_mut(rise as usize).into_iter().for_each(|count| *count += 1);
        }
        while self.exceeding > self.allowed && (self.now as usize) < self.rises.len() - 1 {
            self.now += 1;
            self.exceeding -= self.rises[self.now as usize];
        }
    }
}

/// One member's leaps, in the order of the rows.
pub struct Leaps {
    pub rows: Vec<usize>,
    /// How many more an overhaul has excused.
    pub excused: usize,
}

/// What the whole roster says of one member's leaps.
#[derive(Clone, Serialize, Deserialize)]
pub struct Limits {
    pub threshold: Steps,
    /// As much of the `threshold` as the other members' data calls for too. Only that much can end a standing `replay`.
    shared_threshold: Steps,
    pub may_be_overhauled: bool,
    pub crowds: Crowds,
    /// In an overhaul, the first of the new leaps that is excused.
    pub first_excused: Option<Rank>,
}

/// A new leap's rank in an overhaul. Large falls for customers whom the others find risky come first. Ties go by row.
pub type Rank = (Reverse<Steps>, usize);

/// One shard's input. Each list is by member.
#[derive(Clone, Copy)]
pub struct Shard<'a> {
    pub members: &'a [Examined],
    /// As [`Limits::remember`] has left them.
    pub memories: &'a [Memories],
    /// The records that the member once held, and that this table lacks.
    pub withdrawn: &'a [Records],
    /// The only customers whom a crowd can excuse. See [`MemberHistory::approved`].
    pub approved: &'a [Records],
    /// The roster's row at which the shard begins.
    pub first: usize,
}

impl Limits {
    pub fn of_all(rises: &[Rises], terms: Terms) -> Vec<Self> {
        let rare = ByMember::from_fn(rises.len(), |at| rare_among(&rises[at].counts, rises.len()));
        let noise = training_noise(rises, rare, terms);
        let called_for = ByMember::from_fn(rises.len(), |at| rare.steps[at].max(noise.steps[at]));
        let of_member = |(at, rises): (usize, &Rises)| {
            let like_others = f32::from(called_for.middle_of_others(at)[0]);
            let own_ceiling = CEILING.on(rises.scale);
            let ceiling = own_ceiling.max((CEILING_OVER_OTHERS * like_others) as Steps);
            // Rises that an earlier table brought are no work of the new towers, so only new peaks show an overhaul.
            let moves_both_ways = rare.steps[at].min(rises.broad()) > own_ceiling
                && rare_among(&rises.new_peaks, rare.members) > own_ceiling;
            // Rises that are taken back become falls, so the threshold fades no faster than the peaks that they set.
            let threshold =
                called_for.steps[at].max(rises.faded_threshold).clamp(FLOOR.on(rises.scale), ceiling);
            Self {
                threshold,
                shared_threshold: threshold.min(rare.middle_of_others(at)[0]),
                may_be_overhauled: terms.new_towers && moves_both_ways,
                crowds: Crowds::default(),
                first_excused: None,
            }
        };
        rises.iter().enumerate().map(of_member).collect()
    }

    /// Counts one member's leaps in a shard by view and peak, for [`Crowds::among`].
    pub(super) fn leaps_by_place(
        &self,
        shard @ Shard { members, memories: history, .. }: Shard,
        at: usize,
    ) -> Counts<(Steps, Steps)> {
        let rows = leaps_of(shard, at, self.threshold).into_iter();
        Counts::of(rows.map(|row| (members[at].views[row], history[at].peaks[row])).collect())
    }

    /// Ranks one member's leaps in a shard that have no alert yet, for [`first_excused`].
    pub fn new_leaps(&self, shard: Shard, at: usize, terms: Terms) -> Vec<Rank> {
        let rows = if self.may_be_overhauled { self.outside_crowds(shard, at, terms) } else { Vec::new() };
        let new = rows.into_par_iter().filter(|&row| !shard.memories[at].is_alerted(row));
        new.map(|row| rank(shard, at, row)).collect()
    }

    fn outside_crowds(&self, shard: Shard, at: usize, terms: Terms) -> Vec<usize> {
        let rows = leaps_of(shard, at, self.threshold).into_par_iter();
        let counts = |&row: &usize| {
            shard.memories[at].is_alerted(row) || !self.crowds.excuse(shard, at, row, terms.cutoff)
        };
        rows.filter(counts).collect()
    }
}

/// Each member's leaps in a shard that nothing excuses.
pub fn find(shard: Shard, limits: &[Limits], terms: Terms) -> Vec<Leaps> {
    let of_member = |(at, limits): (usize, &Limits)| {
        let mut rows = limits.outside_crowds(shard, at, terms);
        let before = rows.len();
        if let Some(excused) = limits.first_excused {
            rows.retain(|&row| shard.memories[at].is_alerted(row) || rank(shard, at, row) < excused);
        }
        Leaps { excused: before - rows.len(), rows }
    };
    limits.iter().enumerate().map(of_member).collect()
}

impl Limits {
    /// Takes some of a member's `past` memories into a new version: its alerts age, its peaks fade, and its sealed views
    /// set new ones, unless their records are `withdrawn`.
    pub(super) fn remember(
        &self,
        (member, withdrawn): (&Examined, &Records),
        memories: &mut Memories,
        past: &MemberHistory,
        terms: Terms,
    ) {
        let faded = |peak: Steps, fade| if peak == UNKNOWN_PEAK { peak } else { peak.saturating_sub(fade) };
        memories.change_notes(|_, memory| {
            memory.age(terms.lifetime);
            // Honest rows drift further as the nights pass, so early alerts would pile up if none were ever eased. But
            // it takes the other members' data to do so, since a member could make its own say anything.
            memory.replay = memory.replay.map(|it| {
                let broken = if it.threshold == 0 { past.threshold } else { it.threshold };
                it.with_threshold(broken.max(self.shared_threshold).max(FLOOR.on(member.scale)))
            });
        });
        let of_note = |(&Row(row), memory): (&Row, &Memory)| {
            let row = row as usize;
            let fade =
                memory.replay.map_or(past.fade, |it| past.fade.min(fade_under(it.threshold, member.scale)));
            let is_served = !memory.is_updated && !withdrawn.holds(row);
            (row, faded(memories.peaks[row], fade).max(if is_served { member.views[row] } else { UNSEEN }))
        };
        let noted = Vec::from_iter(memories.notes.iter().map(of_note));
        for (row, (peak, &view)) in memories.peaks.iter_mut().zip(&member.views).enumerate() {
            *peak = faded(*peak, past.fade).max(if withdrawn.holds(row) { UNSEEN } else { view });
        }
        noted.into_iter().for_each(|(row, peak)| memories.peaks[row] = peak);
    }

    /// Readies a member's history for the next version. After an overhaul its peaks start again from today's views,
    /// except for customers who have a `replay` or have `leapt`. That has the leaps of `of_seals`, and then of `all`.
    pub(super) fn close(&self, member: &Examined, past: &mut MemberHistory, leapt: [&Leaps; 2]) {
        let troughs = past.troughs.iter_mut().zip(&member.views);
        troughs.for_each(|(trough, &view)| *trough = trough.saturating_add(past.fade).min(view));
        past.threshold = self.threshold;
        past.fade = fade_under(self.threshold, member.scale);
        if self.first_excused.is_none() {
            return;
        }
        for (memories, leaps) in [&mut past.of_seals, &mut past.all].into_iter().zip(leapt) {
            let peaks = std::mem::replace(&mut memories.peaks, member.views.clone());
            let standing = memories.notes.iter().filter(|it| it.1.replay.is_some()).map(|it| it.0.0 as usize);
            leaps.rows.iter().copied().chain(standing).for_each(|row| memories.peaks[row] = peaks[row]);
        }
        past.troughs = member.views[..past.troughs.len()].into();
        (past.threshold, past.fade) = (0, 0);
    }
}

/// How far one member's views have moved towards decline, and what else its threshold follows from.
#[derive(Serialize, Deserialize)]
pub struct Rises {
    counts: Counts<Reverse<Steps>>,
    /// How far the views lie above their peaks.
    new_peaks: Counts<Reverse<Steps>>,
    faded_threshold: Steps,
    scale: Scale,
}

impl Rises {
    pub fn of(member: &Examined, past: &MemberHistory) -> Self {
        let rise = |(view, trough): (&Steps, &Steps)| {
            Reverse(view.saturating_sub(trough.saturating_add(past.fade)).max(0))
        };
        let new_peak = |(view, &peak): (&Steps, _)| {
            Reverse(if peak == UNSEEN { 0 } else { view.saturating_sub(peak).max(0) })
        };
        let views = &member.views[..past.troughs.len()];
        Self {
            counts: Counts::of(views.iter().zip(&past.troughs).map(rise).collect()),
            new_peaks: Counts::of(views.iter().zip(&past.of_seals.peaks).map(new_peak).collect()),
            faded_threshold: past.threshold - past.fade,
            scale: member.scale,
        }
    }

    pub fn add(&mut self, other: Self) {
        self.counts.add(other.counts);
        self.new_peaks.add(other.new_peaks);
    }

    /// Five times the rises' root mean square. A few faked rises can lift [`rare_among`], but it takes many to lift
    /// this.
    fn broad(&self) -> Steps {
        let squares = self.counts.iter().map(|(Reverse(rise), count)| f64::from(rise).powi(2) * count as f64);
        (5.0 * (squares.sum::<f64>() / self.counts.rows() as f64).sqrt()) as Steps
    }
}

/// How far new towers may have moved each member's honest views, given the rises that are `rare` at each.
///
/// A member with a few coarse bands has too few rises to mirror its falls, since each band moves as one. All towers learn
/// from the same noisy labels, so the other members' rises show that noise, and this member has no say in those. They count
/// only as far as a few faked rises would lift its threshold anyway, and then fade as any threshold does.
fn training_noise(rises: &[Rises], rare: ByMember, terms: Terms) -> ByMember {
    const UNIT: f32 = 1e-3;
    let in_log_odds =
        ByMember::from_fn(rises.len(), |at| (rises[at].scale.log_odds(rare.steps[at]) / UNIT) as Steps);
    ByMember::from_fn(rises.len(), |at| {
        let Rises { scale, faded_threshold, .. } = rises[at];
        let of_others = if terms.new_towers { in_log_odds.middle_of_others(at)[0] } else { 0 };
        scale.steps(UNIT * f32::from(of_others)).max(faded_threshold).min(scale.steps(CEILING.log_odds))
    })
}

/// The rise that only one member's part of [`HONEST_SHARE`] of the customers exceed.
fn rare_among(rises: &Counts<Reverse<Steps>>, members: usize) -> Steps {
    rises.nth((HONEST_SHARE / members as f64 * rises.rows() as f64) as usize).unwrap_or_default().0
}

/// How far at least half of the other members' views have fallen. A run cannot tell whether an update or the sealed row will
/// be served, and `either` chooses between their falls. A withdrawn record has not fallen.
pub fn borne_out(
    Shard { members, memories: history, withdrawn, .. }: Shard,
    (member, row): (usize, usize),
    either: fn(Steps, Steps) -> Steps,
) -> Steps {
    let fall = |at: usize| {
        let updated = history[at].notes.get(&Row(row as u32)).filter(|it| it.is_updated && it.view != UNSEEN);
        let holds = members[at].records.holds(row);
        let has_held = holds || withdrawn[at].holds(row);
        let fall_to =
            |view, holds: bool| if has_held && !holds { 0 } else { known_fall(history[at].peaks[row], view) };
        let sealed = fall_to(members[at].views[row], holds);
        updated.map_or(sealed, |it| either(sealed, fall_to(it.view, it.holds)))
    };
    ByMember::from_fn(members.len(), fall).middle_of_others(member)[1]
}

fn leaps_of(shard: Shard, member: usize, threshold: Steps) -> Vec<usize> {
    let falls = shard.memories[member]
        .peaks
        .iter()
        .zip(&shard.members[member].views)
        .map(|(peak, &view)| peak.saturating_sub(view));
    // The first test only saves asking the others about every row.
    let leaps = |&(row, fall): &(usize, Steps)| {
        fall > threshold && is_leap(fall, borne_out(shard, (member, row), Steps::min), threshold)
    };
    falls.enumerate().filter(leaps).map(|(row, _)| row).collect()
}

/// A member that changes its grader or its columns gets new towers that move most of its views, both ways, and
/// so a crowd of leaps. That is an *overhaul*, and most of those leaps are excused. A liar could imitate one,
/// so the operator is told, and the largest and the most needed leaps are kept, as are the alerts already raised.
pub fn first_excused(mut new_leaps: Vec<Rank>, rows: usize) -> Option<Rank> {
    let kept = (OVERHAUL_SHARE * rows as f64) as usize;
    (new_leaps.len() > kept).then(|| *new_leaps.select_nth_unstable(kept).1)
}

/// Drops the leaps that [`first_excused`] cannot choose, whichever others are added.
pub fn keep_foremost(new_leaps: &mut Vec<Rank>, rows: usize) {
    if let Some(last) = first_excused(new_leaps.clone(), rows) {
        new_leaps.retain(|&rank| rank <= last);
    }
}

fn rank(Shard { members, memories: history, first, .. }: Shard, member: usize, row: usize) -> Rank {
    let fall = history[member].peaks[row].saturating_sub(members[member].views[row]);
    (Reverse(fall.saturating_add(others_view(members, member, row))), first + row)
}
