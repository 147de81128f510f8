//! Customers whom a member finds much safer than it used to, while the other members do not.
//!
//! A *fall* is how far a member's view of a customer lies below its peak, the riskiest view that the
//! member has held of them. It is a *leap* if it exceeds the other members' median fall by more than a
//! threshold. This is Page's CUSUM test. Because the peak is remembered, a leap is found again in every
//! later version, and small steps add up to one.
//!
//! Honest data moves in both directions, and a lie for approval in only one. So the threshold is set by
//! the mirror image, the *rises* above each customer's trough. No number of falls can raise it.
//!
//! A leap ends when the member takes it back, when the others bear it out, or when the peak has faded.
//! Peaks fade only while the data changes enough to hold the threshold above its floor.

use charter::Row;
use rayon::prelude::*;

use super::{
    ByMember, Examined,
    history::{History, MemberHistory},
    others_view,
    view::{Scale, Steps, deviations},
};
use crate::privacy::log_odds;

/// The share of honest customers expected to have a leap at any one time, at all members together.
const HONEST_SHARE: f64 = 0.004;
/// A smaller fall is never a leap. It may be a value that was rounded to the next level.
const FLOOR: Distance = Distance { deviations: 0.6, log_odds: 0.15 };
/// A member could fake rises, so they lift its threshold only this far.
const CEILING: Distance = Distance { deviations: 1.5, log_odds: 0.5 };
/// The ceiling is at least this many times the threshold that the other members' data calls for.
const CEILING_OVER_OTHERS: f32 = 1.5;
/// At each version, peaks fade by this share of the threshold's height above the floor.
const FADE: f32 = 0.03;
/// A crowd has more than this share of the roster.
const CROWD_SHARE: f64 = 0.002;
const RISKY_IN_A_CROWD: Steps = deviations(0.6);

/// Whichever of the two is further for a member.
struct Distance {
    deviations: f32,
    log_odds: f32,
}

impl Distance {
    fn on(&self, scale: Scale) -> Steps {
        deviations(self.deviations).max(scale.steps(self.log_odds))
    }
}

/// Brings the history up to date, and returns each member's leaps.
pub fn find(members: &[Examined], cutoff: f64, history: &mut History) -> Vec<Vec<Row>> {
    let history = &mut history.members;
    members.iter().zip(history.iter_mut()).for_each(|(member, past)| remember(&member.views, past));
    let mut leaps = Vec::new();
    for (at, threshold) in thresholds(members, history).into_iter().enumerate() {
        history[at].fade = (FADE * f32::from(threshold - FLOOR.on(members[at].scale))) as Steps;
        let found = leaps_of(members, history, at, threshold);
        leaps.push(without_crowds(found, members, (at, &history[at].peaks), cutoff));
    }
    leaps
}

fn remember(views: &[Steps], past: &mut MemberHistory) {
    let fade = past.fade;
    past.peaks
        .par_iter_mut()
        .zip(views)
        .for_each(|(peak, &view)| *peak = peak.saturating_sub(fade).max(view));
    past.troughs
        .iter_mut()
        .zip(views)
        .for_each(|(trough, &view)| *trough = trough.saturating_add(fade).min(view));
}

fn thresholds(members: &[Examined], history: &[MemberHistory]) -> Vec<Steps> {
    let rise = |at: usize, row: usize| members[at].views[row].saturating_sub(history[at].troughs[row]);
    let rarely_exceeded = |member| {
        let excess = |row| ByMember::from_fn(members.len(), |at| rise(at, row)).beyond_others(member);
        let mut rises: Vec<_> = (0..history[member].troughs.len()).into_par_iter().map(excess).collect();
        let exceeding = (HONEST_SHARE / members.len() as f64 * rises.len() as f64) as usize;
        *rises.select_nth_unstable_by(exceeding, |a, b| b.cmp(a)).1
    };
    let wanted = ByMember::from_fn(members.len(), rarely_exceeded);
    let threshold = |(at, member): (usize, &Examined)| {
        let like_others = (CEILING_OVER_OTHERS * f32::from(wanted.median_of_others(at))) as Steps;
        wanted.steps[at].clamp(FLOOR.on(member.scale), CEILING.on(member.scale).max(like_others))
    };
    members.iter().enumerate().map(threshold).collect()
}

/// No fall is negative, so the other members can only excuse a member's fall. They cannot invent one.
fn leaps_of(members: &[Examined], history: &[MemberHistory], member: usize, threshold: Steps) -> Vec<usize> {
    let fall = |at: usize, row: usize| history[at].peaks[row].saturating_sub(members[at].views[row]);
    let is_leap = |&row: &usize| {
        fall(member, row) > threshold
            && ByMember::from_fn(members.len(), |at| fall(at, row)).beyond_others(member) > threshold
    };
    (0..members[member].views.len()).into_par_iter().filter(is_leap).collect()
}

/// Customers with much the same columns, such as all whom a member does not know, move together when the
/// weights change, and no rise mirrors them. A liar could imitate such a crowd, so only those in it who
/// have little to gain from a lie are excused.
fn without_crowds(
    mut leaps: Vec<usize>,
    members: &[Examined],
    (member, peaks): (usize, &[Steps]),
    cutoff: f64,
) -> Vec<Row> {
    let views = &members[member].views;
    let are_many = |rows: &[usize]| rows.len() as f64 > CROWD_SHARE * views.len() as f64;
    // Even without the leap, these customers would be safer than average, and that is enough for approval.
    let average_is_approved = members[member].base_log_odds < log_odds(cutoff);
    let is_safe_anyway = |row: usize| {
        let view = |at: usize| if at == member { peaks[row] } else { members[at].views[row] };
        average_is_approved
            && (0..members.len()).map(|at| members[at].scale.log_odds(view(at))).sum::<f32>() < 0.0
    };
    let many_leap = are_many(&leaps);

    leaps.par_sort_unstable_by_key(|&row| (views[row], peaks[row], row));
    let mut kept = Vec::new();
    for arrivals in leaps.chunk_by(|&a, &b| views[a] == views[b]) {
        for group in arrivals.chunk_by(|&a, &b| peaks[a] == peaks[b]) {
            // Identical customers start from one peak, where the victims of a replay start from many.
            let are_identical = are_many(group) && 2 * group.len() > arrivals.len();
            let is_excused = |row: usize| {
                many_leap && is_safe_anyway(row)
                    || are_identical && others_view(members, member, row) <= RISKY_IN_A_CROWD
            };
            kept.extend(group.iter().filter(|&&row| !is_excused(row)).map(|&row| Row(row as u32)));
        }
    }
    kept
}
