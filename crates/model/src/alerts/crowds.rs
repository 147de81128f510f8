//! Leaps that so many customers make at once that new weights are their likeliest cause.
//!
//! Customers with much the same columns move together when the weights change, and no rise mirrors them. A liar could
//! imitate such a crowd, so it excuses only those who have nothing to gain from a lie: every panel approved them before the
//! leap, and would still do so without it. It ends no alert.

use std::collections::BTreeSet;

use charter::{MemberId, Panel, TopLayer};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{
    Counts, Examined, History, Records,
    leaps::Shard,
    others_view,
    own_head::{Steps, deviations},
};
use crate::{Layout, privacy::log_odds};

/// Leaps count as a crowd once they cover more than this share of the roster.
const CROWD_SHARE: f64 = 0.002;
const RISKY_IN_A_CROWD: Steps = deviations(0.6);
/// A panel reads one rounded value, which may have fallen this much further than the view.
const ROUNDING: Steps = deviations(0.6);
const ROWS_SCORED_AT_ONCE: usize = 2048;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Crowds {
    many_leap: bool,
    /// The view and the peak of each crowd of identical customers.
    identical: BTreeSet<(Steps, Steps)>,
}

impl Crowds {
    /// Finds the crowds in a roster of so many `rows`, given its `leaps` counted by view and peak.
    pub(super) fn among(leaps: &Counts<(Steps, Steps)>, rows: usize) -> Self {
        let are_many = |count: usize| count as f64 > CROWD_SHARE * rows as f64;
        let mut identical = BTreeSet::new();
        for arrivals in Vec::from_iter(leaps.iter()).chunk_by(|(a, _), (b, _)| a.0 == b.0) {
            let all: usize = arrivals.iter().map(|&(_, count)| count).sum();
            // Identical customers start from one peak, where the victims of a replay start from many.
            let crowds = arrivals.iter().filter(|&&(_, count)| are_many(count) && 2 * count > all);
            identical.extend(crowds.map(|&(place, _)| place));
        }
        Self { many_leap: are_many(leaps.rows()), identical }
    }

    /// Whether a crowd excuses the leap of the member `at` in this row.
    pub(super) fn excuse(&self, shard: Shard, at: usize, row: usize, cutoff: f64) -> bool {
        let Shard { members, memories, withdrawn, approved, .. } = shard;
        let (view, peak) = (members[at].views[row], memories[at].peaks[row]);
        // The row of a customer whom the member has never held is as empty as it was, so only its weights have moved it.
        let is_a_stranger = !members[at].records.holds(row) && !withdrawn[at].holds(row);
        is_a_stranger
            && self.identical.contains(&(view, peak))
            && others_view(members, at, row) <= RISKY_IN_A_CROWD
            || self.many_leap
                && approved[at].holds(row)
                && was_safer_than_average(members, at, row, peak)
                && risk_without(members, at, row, peak.saturating_sub(view)) < log_odds(cutoff)
    }
}

/// Judges by the peak of the member `at`, and not by the embedding that it has now. One that is crafted against the heads
/// moves them further than it moves the view, so [`risk_without`] cannot undo it.
fn was_safer_than_average(members: &[Examined], at: usize, row: usize, peak: Steps) -> bool {
    let others = members.iter().enumerate().filter(|&(other, _)| other != at);
    let mut others = Vec::from_iter(others.map(|(_, it)| it.scale.log_odds(it.views[row])));
    // Each of the others counts as their median, which a liar cannot move beyond the honest opinions.
    others.sort_unstable_by(f32::total_cmp);
    let median = others[(others.len() - 1) / 2].midpoint(others[others.len() / 2]);
    members[at].scale.log_odds(peak) + others.len() as f32 * median < 0.0
}

/// Brings each member's [`approved`](super::history::MemberHistory::approved) up to date, in a run's finished `history`.
pub fn note_approvals(members: &[Examined], history: &mut History, cutoff: f64) {
    let (heads, rows, limit) = (&members[0].heads, members[0].views.len(), log_odds(cutoff));
    let (layout, mut approvals) = (heads.layout(), vec![0u8; rows]);
    approvals.par_chunks_mut(ROWS_SCORED_AT_ONCE).enumerate().for_each(|(nth, approvals)| {
        let rows = nth * ROWS_SCORED_AT_ONCE..nth * ROWS_SCORED_AT_ONCE + approvals.len();
        let (mut embeddings, mut scores) = (Vec::new(), vec![0.0; rows.len() * layout.scores()]);
        rows.clone()
            .for_each(|row| members.iter().for_each(|it| embeddings.extend_from_slice(it.embedding(row))));
        heads.write_all_scores(&embeddings, &[], &mut scores);
        for ((row, scores), approvals) in rows.zip(scores.chunks(layout.scores())).zip(approvals) {
            let is_approved_now = highest_risk(layout, scores, |_| 0.0) < limit;
            for (at, (member, past)) in members.iter().zip(&history.members).enumerate() {
                let fall = past.of_seals.peaks[row].saturating_sub(member.views[row]).max(0);
                let is_approved = match fall {
                    0 => is_approved_now,
                    _ if fall > past.threshold => past.approved.holds(row),
                    _ => is_approved_now && undone(layout, scores, at, member.scale.log_odds(fall)) < limit,
                };
                *approvals |= u8::from(is_approved) << at;
            }
        }
    });
    for (at, past) in history.members.iter_mut().enumerate() {
        past.approved = Records::from_fn(rows, |row| approvals[row] >> at & 1 == 1);
    }
}

/// An estimate of the customer's highest log-odds of default, had the view of the member `at` not fallen so far.
///
/// A member may weigh more in a panel than in its own head, or less. So the fall is undone both in the panels' scores and in
/// the member's values, and the riskier result counts.
fn risk_without(members: &[Examined], at: usize, row: usize, fall: Steps) -> f32 {
    let (Examined { heads, slopes, .. }, fall) = (&members[at], members[at].scale.log_odds(fall));
    let (layout, embeddings) = (heads.layout(), Vec::from_iter(members.iter().map(|it| it.embedding(row))));
    let value = layout.values_of(&embeddings);
    let rise = fall + members[at].scale.log_odds(ROUNDING);
    let raised = |member: MemberId, place| {
        value(member, place) + if member.index() == at { rise * slopes[place] } else { 0.0 }
    };
    let in_values = highest_risk(layout, &heads.scores_of(raised, &[]), |_| 0.0);
    in_values.max(undone(layout, &heads.scores_of(value, &[]), at, fall))
}

/// The [`highest_risk`] once a `fall` in log-odds is added to each panel that seats the member `at`.
fn undone(layout: &Layout, scores: &[f32], at: usize, fall: f32) -> f32 {
    highest_risk(layout, scores, |panel| if panel.contains(MemberId(at as u8)) { fall } else { 0.0 })
}

/// The log-odds that must lie under the cut-off for an approval to be firm, with something `added` to each panel's score.
fn highest_risk(layout: &Layout, scores: &[f32], added: impl Fn(Panel) -> f32) -> f32 {
    if !scores.iter().all(|it| it.is_finite()) {
        return f32::INFINITY;
    }
    let mut scores = layout.panels().iter().zip(scores).map(|(&panel, score)| score + added(panel));
    let first = scores.next().expect("there is a panel");
    match layout.top_layer() {
        TopLayer::Panels => scores.fold(first, f32::max),
        // The first panel is the bank alone. Only the bad news that the others add to it counts.
        TopLayer::Anchored => first + scores.map(|score| (score - first).max(0.0)).sum::<f32>(),
    }
}
