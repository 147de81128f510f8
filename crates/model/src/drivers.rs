//! Which members drove a risk. The panels are the same model trained with and without each member, so
//! comparing them needs no made-up "average" embedding.
//!
//! The drivers are the sum over members that fits the panels' log-odds best, in least squares, among
//! those that lead from the base rate exactly to the served risk. If members' effects add up, they are
//! those effects. Members that know the same thing share it.

use charter::{MemberId, MemberSet, Panel};

use crate::privacy::log_odds;

/// Keeps the log-odds of a risk of 0 or 1 finite.
const LEAST_RISK: f64 = 1e-9;

#[derive(Clone, Debug, PartialEq)]
pub struct Drivers {
    /// The default rate among the customers that the heads were fitted to.
    pub base_risk: f64,
    /// What each member added to the log-odds of default, greatest first.
    pub log_odds: Vec<(MemberId, f64)>,
    /// What each application field added, against the median loan's, in the charter's order.
    pub fields: Vec<f64>,
}

/// `panels` are all but the bench, each with its log-odds.
pub fn share(
    everyone: MemberSet,
    panels: &[(Panel, f32)],
    base_log_odds: f32,
    risk: f64,
) -> Vec<(MemberId, f64)> {
    let whole = log_odds(risk.clamp(LEAST_RISK, 1.0 - LEAST_RISK)) - base_log_odds;
    let members = everyone.len() as f32;
    let mean = |member, seated| {
        let scores = panels.iter().filter(|(panel, _)| panel.contains(member) == seated);
        scores.clone().map(|(_, score)| score).sum::<f32>() / scores.count() as f32
    };
    let part = |member| (whole + (members - 1.0) * (mean(member, true) - mean(member, false))) / members;
    let mut parts: Vec<_> = everyone.iter().map(|member| (member, f64::from(part(member)))).collect();
    parts.sort_by(|a, b| b.1.total_cmp(&a.1));
    parts
}

#[cfg(test)]
mod tests {
    use charter::{MAX_MEMBERS, MIN_MEMBERS};

    use super::*;
    use crate::privacy::sigmoid;

    #[test]
    fn effects_that_add_up_are_recovered() {
        let (base, effects) = (-2.4, [0.3, -1.1, 2.0, 0.0, 0.6, -0.2, 0.9, -0.7]);
        let score = |members: MemberSet| base + members.iter().map(|m| effects[m.index()]).sum::<f32>();
        for everyone in (MIN_MEMBERS..=MAX_MEMBERS).map(MemberSet::all) {
            let panels = everyone.panels().into_iter();
            let panels: Vec<_> = panels.map(|panel| (panel, score(panel))).collect();
            let parts = share(everyone, &panels, base, sigmoid(score(everyone)).into());
            assert_eq!(parts.len(), everyone.len());
            assert!(parts.iter().all(|(member, part)| (*part as f32 - effects[member.index()]).abs() < 1e-4));
            assert!(parts.is_sorted_by(|a, b| a.1 >= b.1));
        }
    }
}
