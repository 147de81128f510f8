//! Room for the bench to rank applicants, where no vote is at stake.
//!
//! Well-trained panels are nearly sums over their members. Floor and ceiling then meet at the sum of
//! the middle members, and the clamp throws the bench away. So half of the panels lean high and half
//! lean low, which parts floor from ceiling. The price is wider `risk_bounds`.
//!
//! A panel's lean is a rising function of its own score, and is zero around the cut-off. It therefore
//! changes no vote, and ties no panel to another. `journal/frontier.md` has the measurements.

use charter::{MemberSet, Panel};

/// Scores also stay as they are from the base rate to this far above it, in log-odds. Cut-offs are
/// usually put there, so recorded answers still tell what another one would have certified.
const USUAL_CUTOFFS: f32 = 0.7;

/// How fast a lean grows with a score's distance from those that stay. Inwards it must be below 1, or
/// the score would arrive among them.
const INWARD_SLOPE: f32 = 0.9;
const OUTWARD_SLOPE: f32 = 3.0;

/// 1 for a panel that leans high, and -1 for one that leans low.
///
/// Seat the members at a round table. A panel leans high if the two that it lacks are an odd number of
/// places apart, so every member is absent from panels of both kinds. Three members cannot have that.
pub fn direction(everyone: MemberSet, panel: Panel) -> f32 {
    let absent: Vec<_> = everyone.iter().filter(|&member| !panel.contains(member)).collect();
    let ([first, second], 4..) = (&absent[..], everyone.len()) else { return 0.0 };
    let apart = second.index() - first.index();
    if apart.min(everyone.len() - apart) % 2 == 1 { 1.0 } else { -1.0 }
}

/// Everything here is in log-odds.
#[derive(Clone, Copy)]
pub struct Leeway {
    most: f32,
    /// Scores between these do not lean.
    still: [f32; 2],
}

impl Leeway {
    pub fn new(most: f32, cutoff: f32, base_rate: f32) -> Self {
        Self { most, still: [cutoff.min(base_rate), cutoff.max(base_rate + USUAL_CUTOFFS)] }
    }

    pub fn lean(self, direction: f32, score: f32) -> f32 {
        let beyond = score - score.clamp(self.still[0], self.still[1]);
        let slope = if beyond * direction > 0.0 { OUTWARD_SLOPE } else { INWARD_SLOPE };
        score + direction * (slope * beyond.abs()).min(self.most)
    }
}

#[cfg(test)]
mod tests {
    use charter::MAX_MEMBERS;

    use super::*;

    #[test]
    fn every_member_is_absent_from_panels_that_lean_each_way() {
        for everyone in (4..=MAX_MEMBERS).map(MemberSet::all) {
            for member in everyone.iter() {
                let absent = everyone.panels().into_iter().filter(|panel| !panel.contains(member));
                let directions: Vec<_> = absent.map(|panel| direction(everyone, panel)).collect();
                assert!(directions.contains(&1.0) && directions.contains(&-1.0));
            }
            assert_eq!(direction(everyone, everyone), 0.0);
        }
    }

    #[test]
    fn a_lean_is_bounded_and_keeps_every_vote_and_the_order() {
        let scores = || (-800..800).map(|step| step as f32 / 100.0);
        for (cutoff, base_rate) in [(-2.0, -2.4), (-2.0, -1.2), (0.0, -4.0)] {
            for direction in [-1.0, 1.0] {
                let lean = |score| Leeway::new(0.7, cutoff, base_rate).lean(direction, score);
                assert!(scores().all(|score| (lean(score) > cutoff) == (score > cutoff)));
                assert!(scores().all(|score| (0.0..0.701).contains(&(direction * (lean(score) - score)))));
                assert!(scores().map(lean).is_sorted_by(|a, b| a < b));
                assert_eq!(lean(-8.0), -8.0 + 0.7 * direction);
                assert!(lean(f32::NAN).is_nan());
            }
        }
    }
}
