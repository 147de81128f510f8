//! The audit's own copy of each top layer's rule, written from its description.

mod anchored;
mod panels;

use std::ops::RangeInclusive;

use bytemuck::{Pod, Zeroable};

use crate::answer::{self, ANCHORED, APPROVE, Answer, CERTIFIED, DECLINE, DEGRADED, FLAGGED, Offer, REFER};
use crate::reply::Reply;

/// The product that every request names, and its cut-off, which is neither the other product's nor the charter's.
pub const PRODUCT: &str = "card";
pub const CUTOFF: f64 = 0.12;
/// The charter's default.
const REDUCED_LIMIT: f64 = 0.25;
/// What a request may name. The first and the last are the charter's `policy.cutoff_range`.
pub const OWN_CUTOFFS: [f64; 4] = [0.11, 0.137, 0.2, 0.3];

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Layer {
    Panels,
    Anchored,
}

impl Layer {
    /// Each is a set of members, as bits.
    pub fn panels(self, expelled: u8) -> &'static [u8] {
        match (self, expelled) {
            (Self::Panels, 0) => &[7, 11, 13, 14, 19, 21, 22, 25, 26, 28, 31],
            (Self::Panels, _) => &[3, 5, 6, 9, 10, 12, 15],
            (Self::Anchored, 0) => &[1, 3, 5, 9, 17],
            (Self::Anchored, _) => &[1, 3, 5, 9],
        }
    }

    /// How far two correct rules can differ in a risk or its bounds. The panels' only pick among the panels' risks.
    pub fn rounding(self) -> f64 {
        if self == Self::Panels { 0.0 } else { 1e-9 }
    }

    /// The same for an offer's risk, which always passes through logarithms.
    pub fn offers_rounding(self) -> f64 {
        self.rounding().max(1e-12)
    }
}

/// A set of members, as bits, with its risk.
type Panel = (u8, f64);

/// What follows from the panels and the cut-off alone.
struct Verdict {
    risk: f64,
    risk_bounds: [f64; 2],
    offered: f64,
    could_flip: u8,
    holds_against: u64,
}

fn log_odds(risk: f64) -> f64 {
    (risk / (1.0 - risk)).ln()
}

/// The probability whose log-odds are this much higher.
fn shift(risk: f64, log_odds: f64) -> f64 {
    risk / (risk + (1.0 - risk) * (-log_odds).exp())
}

/// All that decides one customer's answer under one version.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Truth {
    /// In the order of [`Layer::panels`].
    pub risks: [f64; 11],
    pub is_anchored: u32,
    pub replay: u8,
    pub anomaly: u8,
    pub no_record: u8,
    /// The member, as a bit, that this version was made without.
    pub expelled: u8,
}

impl Truth {
    pub fn layer(&self) -> Layer {
        if self.is_anchored == 0 { Layer::Panels } else { Layer::Anchored }
    }

    /// The answer when all members are present, with its panels and without a version.
    pub fn full(&self) -> Answer {
        self.at(0.0)
    }

    /// The same, for a request that names this cut-off, unless it is 0.
    pub fn at(&self, own_cutoff: f64) -> Answer {
        let (panels, cutoff) = (self.panels(), if own_cutoff == 0.0 { CUTOFF } else { own_cutoff });
        let (best, Verdict { risk, risk_bounds, offered, could_flip, holds_against }) = match self.layer() {
            Layer::Panels => (CERTIFIED, panels::verdict(&panels, cutoff)),
            Layer::Anchored => (ANCHORED, anchored::verdict(&panels, cutoff)),
        };
        let (prediction, limit) = match (risk > cutoff, offered > cutoff) {
            (true, _) => (DECLINE, 0.0),
            (_, true) => (APPROVE, REDUCED_LIMIT),
            _ => (APPROVE, 1.0),
        };
        let (replay, anomaly, no_record) = (self.replay, self.anomaly, self.no_record);
        let is_clear = could_flip | replay | anomaly | no_record == 0;
        Answer {
            risk,
            risk_bounds,
            offer: Offer { risk: offered, limit },
            cutoff: own_cutoff,
            holds_against,
            panels: answer::digest(panels),
            status: if is_clear { best } else { FLAGGED },
            prediction,
            action: if is_clear { prediction } else { REFER },
            could_flip,
            replay,
            anomaly,
            no_record,
            ..Answer::default()
        }
    }

    /// The answer that this reply should hold, given its version, its revision and whom it names as missing.
    pub fn as_asked(&self, reply: &Reply) -> Answer {
        let Answer { version, revision, missing, .. } = reply.answer;
        let answer = self.at(reply.cutoff).without(missing);
        Answer { version, revision, panels: if reply.explained == 1 { answer.panels } else { 0 }, ..answer }
    }

    /// Where the offer's risk must lie, whatever this member does.
    pub fn offer_bounds(&self, liar: u8) -> RangeInclusive<f64> {
        let honest = Vec::from_iter(self.without(liar));
        let [low, high] = match self.layer() {
            Layer::Panels => panels::offer_bounds(&honest),
            Layer::Anchored => anchored::offer_bounds(&honest),
        };
        low - self.layer().offers_rounding()..=high + self.layer().offers_rounding()
    }

    pub fn without(&self, members: u8) -> impl Iterator<Item = Panel> {
        self.panels().into_iter().filter(move |(panel, _)| panel & members == 0)
    }

    fn panels(&self) -> Vec<Panel> {
        self.layer().panels(self.expelled).iter().copied().zip(self.risks).collect()
    }
}

impl Answer {
    /// The answer when these members are not present. Their last contributions still count.
    pub fn without(self, missing: u8) -> Self {
        if missing == 0 { self } else { Self { status: DEGRADED, action: REFER, missing, ..self } }
    }
}
