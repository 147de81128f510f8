//! Customers whom a member finds much safer than it used to, while the other members do not.
//!
//! A *fall* is how far a member's view of a customer lies below its peak, the riskiest view that the
//! member has held of them. It is a *leap* if it exceeds the member's threshold. This is Page's CUSUM test.
//! Because the peak is remembered, a leap is found again in every later version, and small steps add up to one.
//!
//! Honest data moves in both directions, and a lie for approval in only one. So the threshold is set by
//! the mirror image, the *rises* above each customer's trough. No number of falls can raise it.
//!
//! Falls, rises and so the threshold come from the member's own values. The other members' values can only
//! excuse a leap, so the most that a liar can do to an honest member is to withhold an excuse.

use std::{cmp::Reverse, collections::HashSet};

use charter::Row;
use rayon::prelude::*;

use super::{
    ByMember, Examined, Terms, Warning,
    history::MemberHistory,
    others_view,
    own_head::{Scale, Steps, deviations},
};
use crate::privacy::log_odds;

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
/// Leaps count as a crowd once they cover more than this share of the roster.
const CROWD_SHARE: f64 = 0.002;
const RISKY_IN_A_CROWD: Steps = deviations(0.6);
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

/// The rule for one customer. `borne_out` is how far at least half of the other members' views have fallen.
pub fn is_leap(fall: Steps, borne_out: Steps, threshold: Steps) -> bool {
    fall > threshold && borne_out < fall / 2
}

/// A member's threshold between versions. It starts as the version's, and follows the rises that updates bring.
pub struct Threshold {
    pub sealed: Steps,
    pub now: Steps,
    /// How many rises of each size there have been, up to the ceiling.
    rises: Vec<usize>,
    exceeding: usize,
    allowed: usize,
}

impl Threshold {
    pub fn new(sealed: Steps, member: &Examined, members: usize) -> Self {
        let sealed = sealed.max(FLOOR.on(member.scale));
        let allowed = (HONEST_SHARE / members as f64 * member.views.len() as f64) as usize;
        let rises = vec![0; CEILING.on(member.scale).max(sealed) as usize + 1];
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

/// One member's leaps.
pub struct Leaps {
    pub rows: Vec<usize>,
    pub threshold: Steps,
    /// Present if its new towers have overhauled its views.
    pub warning: Option<Warning>,
    crowds: Crowds,
    /// In an overhaul, the first of the new leaps that is excused.
    first_excused: Option<Rank>,
}

/// A new leap's place in an overhaul, where the largest and the most needed come first.
type Rank = (Reverse<Steps>, usize);

/// Brings the history up to date, and returns each member's leaps. If updates have had a part in that history, `sealed`
/// is what the seals alone gave. Crowds and overhauls are taken from it, or updates for some customers would excuse others.
pub fn find(
    members: &[Examined],
    terms: Terms,
    history: &mut [MemberHistory],
    sealed: Option<&[Leaps]>,
) -> Vec<Leaps> {
    members.iter().zip(history.iter_mut()).for_each(|(member, past)| remember(&member.views, past));
    let rises: Vec<_> = members.iter().zip(&*history).map(|it| Rises::of(it, members.len())).collect();
    let of_member = |(at, member): (usize, &Examined)| {
        let like_others = ByMember::from_fn(members.len(), |at| rises[at].rare).middle_of_others(at)[0];
        let ceiling = CEILING.on(member.scale).max((CEILING_OVER_OTHERS * f32::from(like_others)) as Steps);
        // Rises that are taken back become falls, so the threshold fades no faster than the peaks that they set.
        let wanted = rises[at].rare.max(history[at].threshold - history[at].fade);
        let threshold = wanted.clamp(FLOOR.on(member.scale), ceiling);
        let (past, sealed) = (&history[at], sealed.map(|sealed| &sealed[at]));
        let mut rows = leaps_of(members, history, at, threshold);
        let crowds = sealed.map_or_else(|| Crowds::among(&mut rows, member, past), |it| it.crowds.clone());
        rows.retain(|&row| past.is_alerted(row) || !crowds.excuse(row, members, (at, past), terms.cutoff));

        let moves_both_ways = rises[at].rare.min(rises[at].broad) > CEILING.on(member.scale);
        let first_excused = match sealed {
            Some(sealed) => sealed.first_excused,
            None if terms.new_towers && moves_both_ways => overhaul(&rows, members, (at, past)),
            None => None,
        };
        let warning = first_excused.map(|first| {
            let before = rows.len();
            rows.retain(|&row| past.is_alerted(row) || rank(row, members, (at, past)) < first);
            Warning::Overhaul { excused: before - rows.len() }
        });
        Leaps { rows, threshold, warning, crowds, first_excused }
    };
    let found: Vec<_> = members.iter().enumerate().map(of_member).collect();
    for ((leaps, member), past) in found.iter().zip(members).zip(history) {
        past.threshold = leaps.threshold;
        past.fade = (FADE * f32::from(leaps.threshold - FLOOR.on(member.scale))) as Steps;
        if leaps.warning.is_some() {
            start_afresh(&member.views, &leaps.rows, past);
        }
    }
    found
}

fn remember(views: &[Steps], past: &mut MemberHistory) {
    let fade = past.fade;
    // A file that lacks an update which has been accepted must not set a peak for it to leap from again.
    let accepted = |&row: &Row| Some((row, past.peaks[row.0 as usize].max(past.accepted_update(row)?)));
    let accepted = Vec::from_iter(past.updated.keys().filter_map(accepted));
    past.peaks
        .par_iter_mut()
        .zip(views)
        .for_each(|(peak, &view)| *peak = peak.saturating_sub(fade).max(view));
    accepted.into_iter().for_each(|(row, peak)| past.peaks[row.0 as usize] = peak);
    past.troughs
        .iter_mut()
        .zip(views)
        .for_each(|(trough, &view)| *trough = trough.saturating_add(fade).min(view));
}

/// How far one member's views have moved towards decline.
struct Rises {
    /// The rise that only this member's part of [`HONEST_SHARE`] of the customers exceed.
    rare: Steps,
    /// Five times their root mean square. A few faked rises can lift `rare`, but it takes many to lift this.
    broad: Steps,
}

impl Rises {
    fn of((member, past): (&Examined, &MemberHistory), members: usize) -> Self {
        let rises = member.views.iter().zip(&past.troughs).map(|(view, &trough)| view.saturating_sub(trough));
        let mut rises: Vec<_> = rises.collect();
        let mean_square = rises.iter().map(|&rise| f64::from(rise).powi(2)).sum::<f64>() / rises.len() as f64;
        let exceeding = (HONEST_SHARE / members as f64 * rises.len() as f64) as usize;
        let rare = *rises.select_nth_unstable_by(exceeding, |a, b| b.cmp(a)).1;
        Self { rare, broad: (5.0 * mean_square.sqrt()) as Steps }
    }
}

fn leaps_of(members: &[Examined], history: &[MemberHistory], member: usize, threshold: Steps) -> Vec<usize> {
    let fall = |at: usize, row: usize| history[at].peaks[row].saturating_sub(members[at].views[row]);
    // A table that merely lacks a riskier update has seen no improvement, so it excuses nobody.
    let real_fall = |at: usize, row: usize| match history[at].updated.get(&Row(row as u32)) {
        Some(updated) => fall(at, row).min(history[at].peaks[row].saturating_sub(updated.view)),
        None => fall(at, row),
    };
    let borne_out =
        |row| ByMember::from_fn(members.len(), |at| real_fall(at, row)).middle_of_others(member)[1];
    // The first test only saves asking the others about every row.
    let leaps =
        |&row: &usize| fall(member, row) > threshold && is_leap(fall(member, row), borne_out(row), threshold);
    (0..members[member].views.len()).into_par_iter().filter(leaps).collect()
}

/// A member that changes its grader or its columns gets new towers that move most of its views, both ways, and
/// so a crowd of leaps. That is an *overhaul*, and most of those leaps are excused. A liar could imitate one,
/// so the operator is told, and the largest and the most needed leaps are kept, as are the alerts already raised.
fn overhaul(leaps: &[usize], members: &[Examined], (member, past): (usize, &MemberHistory)) -> Option<Rank> {
    let new = leaps.par_iter().filter(|&&row| !past.is_alerted(row));
    let mut new: Vec<_> = new.map(|&row| rank(row, members, (member, past))).collect();
    let kept = (OVERHAUL_SHARE * past.peaks.len() as f64) as usize;
    (new.len() > kept).then(|| *new.select_nth_unstable(kept).1)
}

fn rank(row: usize, members: &[Examined], (member, past): (usize, &MemberHistory)) -> Rank {
    let fall = past.peaks[row].saturating_sub(members[member].views[row]);
    (Reverse(fall.saturating_add(others_view(members, member, row))), row)
}

/// Forgets what the member thought before an overhaul, except of the customers who have leapt.
fn start_afresh(views: &[Steps], leaps: &[usize], past: &mut MemberHistory) {
    let peaks = std::mem::replace(&mut past.peaks, views.into());
    leaps.iter().for_each(|&row| past.peaks[row] = peaks[row]);
    past.troughs = views[..past.troughs.len()].into();
    (past.threshold, past.fade) = (0, 0);
}

/// Customers with much the same columns, such as all whom a member does not know, move together when the
/// weights change, and no rise mirrors them. A liar could imitate such a crowd, so only those in it who
/// have little to gain from a lie are excused, and no alert that has been raised ends in this way.
#[derive(Clone)]
struct Crowds {
    many_leap: bool,
    /// The view and the peak of each crowd of identical customers.
    identical: HashSet<(Steps, Steps)>,
}

impl Crowds {
    fn among(leaps: &mut [usize], member: &Examined, past: &MemberHistory) -> Self {
        let (views, peaks) = (&member.views, &past.peaks);
        let are_many = |rows: &[usize]| rows.len() as f64 > CROWD_SHARE * views.len() as f64;
        leaps.par_sort_unstable_by_key(|&row| (views[row], peaks[row]));
        let mut identical = HashSet::new();
        for arrivals in leaps.chunk_by(|&a, &b| views[a] == views[b]) {
            for group in arrivals.chunk_by(|&a, &b| peaks[a] == peaks[b]) {
                // Identical customers start from one peak, where the victims of a replay start from many.
                if are_many(group) && 2 * group.len() > arrivals.len() {
                    identical.insert((views[group[0]], peaks[group[0]]));
                }
            }
        }
        Self { many_leap: are_many(leaps), identical }
    }

    fn excuse(
        &self,
        row: usize,
        members: &[Examined],
        (member, past): (usize, &MemberHistory),
        cutoff: f64,
    ) -> bool {
        let (Examined { views, scale, base_log_odds, .. }, peak) = (&members[member], past.peaks[row]);
        // Even without the leap, this customer would be safer than average, and that is enough for approval.
        let is_safe_anyway = || {
            let others = (0..members.len()).filter(|&at| at != member);
            let mut others: Vec<_> =
                others.map(|at| members[at].scale.log_odds(members[at].views[row])).collect();
            // Each of the others counts as their median, which a liar cannot move beyond the honest opinions.
            others.sort_unstable_by(f32::total_cmp);
            let median = others[(others.len() - 1) / 2].midpoint(others[others.len() / 2]);
            *base_log_odds < log_odds(cutoff) && scale.log_odds(peak) + others.len() as f32 * median < 0.0
        };
        self.many_leap && is_safe_anyway()
            || self.identical.contains(&(views[row], peak))
                && others_view(members, member, row) <= RISKY_IN_A_CROWD
    }
}
