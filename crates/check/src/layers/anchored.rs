//! The rules of the anchored layer. Where the gateway sorts the members' terms, this tries every set of liars.

use charter::{Anchor, MemberSet};
use client::Status;

use super::{Due, offer, predict, sigmoid};
use crate::archive::Reference;

/// Log-odds of certain default.
const CERTAIN: f64 = 1024.0;

/// Towards zero, to a whole number of 2⁻³². Sums of a few such numbers are exact.
fn on_grid(log_odds: f64) -> f64 {
    let steps = 2f64.powi(32);
    (log_odds.clamp(-CERTAIN, CERTAIN) * steps).trunc() / steps
}

/// `scores` are each panel's log-odds for the median loan, and then the bank's own for this loan.
pub fn due(reference: &Reference, scores: &[f32], unknown_to: MemberSet) -> Due {
    let (charter, cutoff) = (reference.charter(), reference.cutoff);
    let Anchor { weight, max_fall, max_rise, max_offer_rise } = charter.anchor.unwrap_or_default();
    let [least, greatest, greatest_in_offer] = [-max_fall, max_rise, max_offer_rise].map(on_grid);
    let scores: Vec<f64> = scores.iter().copied().map(f64::from).collect();
    let (alone, asked, panels) = (scores[0], scores[scores.len() - 1], &scores[..scores.len() - 1]);
    let bank = if alone.is_finite() && asked.is_finite() { on_grid(asked) } else { CERTAIN };

    let others = charter.everyone().without(charter.bank());
    let news =
        |pair: f64| if (pair - alone).is_finite() { on_grid(weight * (pair - alone)) } else { CERTAIN };
    let total = |liars: MemberSet, lie: f64, cap: f64| {
        let term = |(member, &pair)| if liars.contains(member) { lie } else { news(pair).clamp(least, cap) };
        sigmoid(bank + others.iter().zip(&panels[1..]).map(term).sum::<f64>())
    };
    let risk = total(MemberSet::EMPTY, 0.0, greatest);
    let reach = |liars| [least, greatest].map(|lie| total(liars, lie, greatest));
    let flips = |liars| reach(liars).iter().any(|&told| predict(cutoff, told) != predict(cutoff, risk));
    let each_reach = others.iter().map(MemberSet::only).map(reach);
    let risk_bounds = each_reach.fold([risk; 2], |[low, high], [down, up]| [low.min(down), high.max(up)]);

    let sets = (0..=others.bits()).filter(|bits| bits & !others.bits() == 0).map(MemberSet::from_bits);
    let holders = others.iter().filter(|&member| !unknown_to.contains(member)).count();
    let inventors = unknown_to.contains(charter.bank()).then_some(holders);
    let fewest_enough = sets.filter(|&liars| flips(liars)).map(MemberSet::len).chain(inventors).min();
    let shown = |&pair: &f64| match pair.is_finite() && bank < CERTAIN {
        true => sigmoid(bank + on_grid(pair - alone)),
        false => 1.0,
    };
    Due {
        risk,
        risk_bounds,
        holds_against: Some(fewest_enough.map_or(others.len(), |liars| liars.saturating_sub(1)) as u8),
        could_flip: others.iter().filter(|&member| flips(MemberSet::only(member))).collect(),
        best_status: Status::Anchored,
        offer: offer(reference, total(MemberSet::EMPTY, 0.0, greatest_in_offer).min(risk_bounds[1]), risk),
        passes_strict: risk_bounds[1] <= cutoff,
        discounted: None,
        panels: panels.iter().map(shown).collect(),
    }
}
