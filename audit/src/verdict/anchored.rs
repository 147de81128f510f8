//! The bank alone, and then the bank with each other member. The names are those of `docs/top-layers.md`.

use super::{Panel, Verdict, log_odds, shift};
use crate::world::BANK;

/// The defaults of the charter's `[anchor]`.
const WEIGHT: f64 = 0.8;
const MAX_FALL: f64 = 0.3;
const MAX_RISE: f64 = 0.4;
const MAX_OFFER_RISE: f64 = 1.5;

pub fn verdict(panels: &[Panel], cutoff: f64) -> Verdict {
    let mut g = terms(panels, MAX_RISE);
    let sum: f64 = g.iter().sum();
    let risk_with = |sum: f64| shift(panels[0].1, sum);
    let declines = |sum: f64| risk_with(sum) > cutoff;
    let flips = |g: f64| declines(sum - g - MAX_FALL) != declines(sum - g + MAX_RISE);
    let could_flip =
        panels[1..].iter().zip(&g).filter(|(_, g)| flips(**g)).map(|(it, _)| it.0 & !(1 << BANK));
    let could_flip = could_flip.sum();

    g.sort_by(f64::total_cmp);
    let lo = |k: usize| sum - g.iter().rev().take(k).map(|g| g + MAX_FALL).sum::<f64>();
    let hi = |k: usize| sum - g.iter().take(k).map(|g| g - MAX_RISE).sum::<f64>();
    Verdict {
        risk: risk_with(sum),
        risk_bounds: [lo(1), hi(1)].map(risk_with),
        offered: risk_with(hi(1).min(terms(panels, MAX_OFFER_RISE).iter().sum())),
        could_flip,
        holds_against: (1..=g.len()).take_while(|&k| !declines(hi(k)) || declines(lo(k))).count() as u64,
    }
}

/// From the panels that a liar is not on. An offer lies between the risk and `hi(1)`, and the liar's term within its caps.
pub fn offer_bounds(honest: &[Panel]) -> [f64; 2] {
    let sum: f64 = terms(honest, MAX_RISE).iter().sum();
    [-MAX_FALL, MAX_RISE + MAX_FALL + MAX_RISE].map(|more| shift(honest[0].1, sum + more))
}

fn terms(panels: &[Panel], max_rise: f64) -> Vec<f64> {
    let term =
        |&(_, risk): &Panel| (WEIGHT * (log_odds(risk) - log_odds(panels[0].1))).clamp(-MAX_FALL, max_rise);
    panels[1..].iter().map(term).collect()
}
