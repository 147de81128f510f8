//! Leaps that so many customers make at once that new weights are their likeliest cause.
//!
//! Customers with much the same columns move together when the weights change, and no rise mirrors them. A liar could
//! imitate such a crowd, so it excuses only those who have nothing to gain from a lie. It ends no alert.

use std::collections::BTreeSet;

use charter::{MemberId, TopLayer};
use serde::{Deserialize, Serialize};

use super::{
    Counts, Examined,
    leaps::Shard,
    others_view,
    own_head::{Steps, deviations},
};
use crate::privacy::log_odds;

/// Leaps count as a crowd once they cover more than this share of the roster.
const CROWD_SHARE: f64 = 0.002;
const RISKY_IN_A_CROWD: Steps = deviations(0.6);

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
        let Shard { members, memories, withdrawn, .. } = shard;
        let (view, peak) = (members[at].views[row], memories[at].peaks[row]);
        // The row of a customer whom the member has never held is as empty as it was, so only its weights have moved it.
        let is_a_stranger = !members[at].records.holds(row) && !withdrawn[at].holds(row);
        is_a_stranger
            && self.identical.contains(&(view, peak))
            && others_view(members, at, row) <= RISKY_IN_A_CROWD
            || self.many_leap && risk_without(members, at, row, peak.saturating_sub(view)) < log_odds(cutoff)
    }
}

/// A bound on the customer's log-odds of default, had the view of the member `at` not fallen so far.
///
/// Under the panels it is the highest of them all. The panels that lack the member are among those, and if they all
/// approve then so does the answer, whatever the member sends.
fn risk_without(members: &[Examined], at: usize, row: usize, fall: Steps) -> f32 {
    let (heads, fall) = (&members[at].heads, members[at].scale.log_odds(fall));
    let (layout, embeddings) = (heads.layout(), Vec::from_iter(members.iter().map(|it| it.embedding(row))));
    let mut scores = vec![0.0; layout.scores()];
    heads.customer_scores(&embeddings, &[], &mut scores);
    if !scores.iter().all(|it| it.is_finite()) {
        return f32::INFINITY;
    }
    let undone = layout.panels().iter().zip(scores);
    let mut undone =
        undone.map(|(panel, score)| score + if panel.contains(MemberId(at as u8)) { fall } else { 0.0 });
    let first = undone.next().expect("there is a panel");
    match layout.top_layer() {
        TopLayer::Panels => undone.fold(first, f32::max),
        // The first panel is the bank alone. Only the bad news that the others add to it counts.
        TopLayer::Anchored => first + undone.map(|score| (score - first).max(0.0)).sum::<f32>(),
    }
}
