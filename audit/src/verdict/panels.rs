//! Every three of five members, or every two of four, and last the bench, which seats them all.

use super::{Panel, Verdict, log_odds, shift};

/// The defaults of the charter's `[policy]`, in log-odds.
const MAX_DISCOUNT: f64 = 0.2;
const MAX_SURCHARGE: f64 = 0.6;

pub fn verdict(panels: &[Panel], cutoff: f64) -> Verdict {
    let (panels, (everyone, bench)) = (&panels[..panels.len() - 1], panels[panels.len() - 1]);
    let (mut floor, mut ceiling, mut could_flip, mut wary) = (0f64, 1f64, 0, bench);
    for member in (0..everyone.count_ones()).map(|place| 1 << place) {
        let [least, greatest] = range_without(panels, member);
        (floor, ceiling) = (floor.max(least), ceiling.min(greatest));
        wary = wary.max(shift(mean_without(panels, member), -MAX_DISCOUNT));
        if (least > cutoff) != (greatest > cutoff) {
            could_flip |= member;
        }
    }
    let risk_bounds = range_without(panels, 0);
    let offered = wary.max(floor).min(shift(ceiling, MAX_SURCHARGE)).min(risk_bounds[1]);
    Verdict { risk: bench.max(floor).min(ceiling), risk_bounds, offered, could_flip, holds_against: 0 }
}

/// From the panels that a liar is not on.
pub fn offer_bounds(honest: &[Panel]) -> [f64; 2] {
    let ([low, high], discounted) = (range_without(honest, 0), shift(mean_without(honest, 0), -MAX_DISCOUNT));
    [low.max(discounted.min(shift(low, MAX_SURCHARGE))), shift(high, MAX_SURCHARGE)]
}

fn range_without(panels: &[Panel], member: u8) -> [f64; 2] {
    let absent = panels.iter().filter(|(panel, _)| panel & member == 0);
    absent.fold([1f64, 0f64], |[least, greatest], &(_, risk)| [least.min(risk), greatest.max(risk)])
}

/// The mean, in log-odds, of the panels that a member is not on.
fn mean_without(panels: &[Panel], member: u8) -> f64 {
    let absent = || panels.iter().filter(|(panel, _)| panel & member == 0);
    shift(0.5, absent().map(|&(_, risk)| log_odds(risk)).sum::<f64>() / absent().count() as f64)
}
