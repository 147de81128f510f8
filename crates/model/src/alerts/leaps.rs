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
}

/// Brings the history up to date, and returns each member's leaps.
pub fn find(members: &[Examined], terms: Terms, history: &mut [MemberHistory]) -> Vec<Leaps> {
    members.iter().zip(history.iter_mut()).for_each(|(member, past)| remember(&member.views, past));
    let rises: Vec<_> = members.iter().zip(&*history).map(|it| Rises::of(it, members.len())).collect();
    let of_member = |(at, member): (usize, &Examined)| {
        let like_others = ByMember::from_fn(members.len(), |at| rises[at].rare).middle_of_others(at)[0];
        let ceiling = CEILING.on(member.scale).max((CEILING_OVER_OTHERS * f32::from(like_others)) as Steps);
        // Rises that are taken back become falls, so the threshold fades no faster than the peaks that they set.
        let wanted = rises[at].rare.max(history[at].threshold - history[at].fade);
        let threshold = wanted.clamp(FLOOR.on(member.scale), ceiling);
        let rows = leaps_of(members, history, at, threshold);
        let rows = without_crowds(rows, members, (at, history), threshold, terms.cutoff);
        let leaps = Leaps { rows, threshold, warning: None };
        let moves_both_ways = rises[at].rare.min(rises[at].broad) > CEILING.on(member.scale);
        if terms.new_towers && moves_both_ways {
            in_overhaul(leaps, members, (at, &history[at]))
        } else {
            leaps
        }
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
    past.sealed_peaks.retain(|row, peak| {
        *peak = peak.saturating_sub(fade).max(views[row.0 as usize]);
        *peak < past.peaks[row.0 as usize]
    });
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

/// The rows that would have leapt if no member had ever sent an update.
fn sealed_leaps_of(
    members: &[Examined],
    history: &[MemberHistory],
    member: usize,
    threshold: Steps,
) -> Vec<usize> {
    let fall = |at: usize, row: usize| history[at].sealed_peak(row).saturating_sub(members[at].views[row]);
    let borne_out = |row| ByMember::from_fn(members.len(), |at| fall(at, row)).middle_of_others(member)[1];
    // No sealed peak is above the other, so the first test only saves looking every row up.
    let leaps = |&row: &usize| {
        history[member].peaks[row].saturating_sub(members[member].views[row]) > threshold
            && is_leap(fall(member, row), borne_out(row), threshold)
    };
    (0..members[member].views.len()).into_par_iter().filter(leaps).collect()
}

/// A member that changes its grader or its columns gets new towers that move most of its views, both ways, and
/// so a crowd of leaps. That is an *overhaul*, and most of those leaps are excused. A liar could imitate one,
/// so the operator is told, and the largest and the most needed leaps are kept, as are the alerts already raised.
fn in_overhaul(mut leaps: Leaps, members: &[Examined], (member, past): (usize, &MemberHistory)) -> Leaps {
    let views = &members[member].views;
    let (alerted, mut new): (Vec<_>, Vec<_>) = leaps.rows.iter().partition(|&&row| past.is_alerted(row));
    let kept = (OVERHAUL_SHARE * views.len() as f64) as usize;
    if new.len() > kept {
        let fall = |row: usize| past.peaks[row].saturating_sub(views[row]);
        let suspicion = |row| fall(row).saturating_add(others_view(members, member, row));
        new.par_sort_by_cached_key(|&row| (Reverse(suspicion(row)), row));
        leaps.rows = [&alerted, &new[..kept]].concat();
        leaps.warning = Some(Warning::Overhaul { excused: new.len() - kept });
    }
    leaps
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
fn without_crowds(
    mut leaps: Vec<usize>,
    members: &[Examined],
    (member, history): (usize, &[MemberHistory]),
    threshold: Steps,
    cutoff: f64,
) -> Vec<usize> {
    let (past, views, peaks) = (&history[member], &members[member].views, &history[member].peaks);
    let are_many = |rows: &[usize]| rows.len() as f64 > CROWD_SHARE * views.len() as f64;
    // Even without the leap, these customers would be safer than average, and that is enough for approval.
    let average_is_approved = members[member].base_log_odds < log_odds(cutoff);
    let is_safe_anyway = |row: usize| {
        let others = (0..members.len()).filter(|&at| at != member);
        let mut others: Vec<_> =
            others.map(|at| members[at].scale.log_odds(members[at].views[row])).collect();
        // Each of the others counts as their median, which a liar cannot move beyond the honest opinions.
        others.sort_unstable_by(f32::total_cmp);
        let median = others[(others.len() - 1) / 2].midpoint(others[others.len() / 2]);
        average_is_approved && members[member].scale.log_odds(peaks[row]) + others.len() as f32 * median < 0.0
    };
    // Only the seals make a crowd, or updates for some customers would excuse others.
    let mut sealed = sealed_leaps_of(members, history, member, threshold);
    let many_leap = are_many(&sealed);

    sealed.par_sort_unstable_by_key(|&row| (views[row], past.sealed_peak(row)));
    let mut identical = HashSet::new();
    for arrivals in sealed.chunk_by(|&a, &b| views[a] == views[b]) {
        for group in arrivals.chunk_by(|&a, &b| past.sealed_peak(a) == past.sealed_peak(b)) {
            // Identical customers start from one peak, where the victims of a replay start from many.
            if are_many(group) && 2 * group.len() > arrivals.len() {
                identical.insert((views[group[0]], past.sealed_peak(group[0])));
            }
        }
    }
    let is_excused = |row: usize| {
        many_leap && is_safe_anyway(row)
            || identical.contains(&(views[row], peaks[row]))
                && others_view(members, member, row) <= RISKY_IN_A_CROWD
    };
    leaps.par_sort_unstable_by_key(|&row| (views[row], peaks[row], row));
    leaps.retain(|&row| past.is_alerted(row) || !is_excused(row));
    leaps
}
