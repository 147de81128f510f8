//! Each top layer's verdict rule and offer rule, written a second time from their definitions and with no code of the
//! gateway's, so that a slip in either shows up as a difference.

mod anchored;
mod panels;

use charter::{CustomerId, MemberId, MemberSet, TopLayer};
use client::{Answer, Offer, Prediction, Status};

use crate::archive::Reference;

/// The part of an answer that its top layer decides.
pub struct Due {
    pub risk: f64,
    pub risk_bounds: [f64; 2],
    pub holds_against: Option<u8>,
    pub could_flip: MemberSet,
    /// The status if nobody is missing or could flip it, and there is no alert.
    pub best_status: Status,
    pub offer: Offer,
    /// Whether the `strict` policy approves it, if it is flagged.
    pub passes_strict: bool,
    pub discounted: Option<MemberId>,
    /// Each panel's risk.
    pub panels: Vec<f64>,
}

impl Due {
    pub fn of(reference: &Reference, outputs: &[f32], customer: CustomerId, recorded: &Answer) -> Self {
        match reference.charter().top_layer {
            TopLayer::Panels => panels::due(reference, outputs, recorded.offer),
            TopLayer::Anchored => anchored::due(reference, outputs, reference.unknown_to(customer)),
        }
    }
}

pub fn predict(cutoff: f64, risk: f64) -> Prediction {
    if risk <= cutoff { Prediction::Approve } else { Prediction::Decline }
}

/// `risk` is the offer's own, and `plain_risk` the one that decides whether anything is lent.
fn offer(reference: &Reference, risk: f64, plain_risk: f64) -> Offer {
    let limit = if plain_risk > reference.cutoff {
        0.0
    } else if risk > reference.cutoff {
        reference.charter().policy.reduced_limit
    } else {
        1.0
    };
    Offer { risk, limit }
}

fn sigmoid(log_odds: f64) -> f64 {
    1.0 / (1.0 + libm::exp(-log_odds))
}
