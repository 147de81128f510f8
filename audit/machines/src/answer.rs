//! An answer as the gateway writes it, and in the few bytes in which it is recorded.

use bytemuck::{Pod, Zeroable};
use serde::Deserialize;

use crate::world::{MEMBERS, customer_id, mix};

/// No HTTP reply came.
pub const SILENCE: u8 = 0;
/// A reply came that is not a sound answer about the customer who was asked for.
pub const GARBLED: u8 = 1;
pub const REFUSED: u8 = 2;
pub const DEGRADED: u8 = 3;
pub const FLAGGED: u8 = 4;
pub const CERTIFIED: u8 = 5;
pub const STATUSES: [&str; 6] = ["silence", "garbled", "refused", "degraded", "flagged", "certified"];

pub const APPROVE: u8 = 1;
pub const DECLINE: u8 = 2;
pub const REFER: u8 = 3;

/// Sets of members are bits, in the order of `MEMBERS`. What was null is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Answer {
    pub risk: f64,
    pub risk_bounds: [f64; 2],
    /// A digest of the panels, if they came.
    pub panels: u64,
    pub version: u64,
    pub status: u8,
    pub prediction: u8,
    pub action: u8,
    pub could_flip: u8,
    pub missing: u8,
    pub seal_mismatch: u8,
    pub replay: u8,
    pub anomaly: u8,
}

#[derive(Deserialize)]
pub struct Written<'a> {
    customer_id: &'a str,
    version: Option<u64>,
    status: &'a str,
    prediction: Option<&'a str>,
    action: &'a str,
    risk: Option<f64>,
    risk_bounds: Option<[f64; 2]>,
    could_flip: Vec<&'a str>,
    missing: Vec<&'a str>,
    alerts: Vec<Alert<'a>>,
    #[serde(default)]
    panels: Vec<Panel<'a>>,
    base_risk: Option<f64>,
    #[serde(default)]
    drivers: Vec<Driver>,
    reason: Option<String>,
    /// Only in the decision log.
    pub gateway: Option<&'a str>,
}

#[derive(Deserialize)]
pub struct WrittenBatch<'a> {
    #[serde(borrow)]
    pub answers: Vec<Written<'a>>,
}

#[derive(Deserialize)]
struct Alert<'a> {
    member: &'a str,
    kind: &'a str,
}

#[derive(Deserialize)]
struct Panel<'a> {
    #[serde(borrow)]
    members: Vec<&'a str>,
    risk: f64,
}

#[derive(Deserialize)]
struct Driver {
    log_odds: f64,
}

impl Answer {
    pub fn bare(status: u8) -> Self {
        Self { status, ..Self::default() }
    }
}

impl Written<'_> {
    pub fn about(&self, customer: u32) -> Answer {
        let theirs = self.compact().filter(|(id, _)| *id == customer_id(customer));
        theirs.map_or(Answer::bare(GARBLED), |(_, answer)| answer)
    }

    pub fn panels(&self) -> Option<Vec<(u8, f64)>> {
        self.panels.iter().map(|panel| Some((set(panel.members.iter().copied())?, panel.risk))).collect()
    }

    /// The customer's ID and the answer, unless it is malformed.
    pub fn compact(&self) -> Option<(u64, Answer)> {
        let status = STATUSES.iter().position(|status| *status == self.status)? as u8;
        if (status == REFUSED) != self.reason.is_some() || !self.drivers_add_up() {
            return None;
        }
        let alerted = |kind| set(self.alerts.iter().filter(|a| a.kind == kind).map(|a| a.member));
        let answer = Answer {
            risk: self.risk.unwrap_or_default(),
            risk_bounds: self.risk_bounds.unwrap_or_default(),
            panels: digest(self.panels()?),
            version: self.version.unwrap_or_default(),
            status,
            prediction: self.prediction.map_or(Some(0), decision)?,
            action: decision(self.action)?,
            could_flip: set(self.could_flip.iter().copied())?,
            missing: set(self.missing.iter().copied())?,
            seal_mismatch: alerted("seal_mismatch")?,
            replay: alerted("replay")?,
            anomaly: alerted("anomaly")?,
        };
        Some((self.customer_id.parse().ok()?, answer))
    }

    /// They come with the panels, one for each member heard, and lead from the base risk to the risk.
    fn drivers_add_up(&self) -> bool {
        let Some(risk) = self.risk.filter(|_| !self.panels.is_empty()) else { return true };
        let log_odds = |risk: f64| (risk / (1.0 - risk)).ln();
        let sum: f64 = self.drivers.iter().map(|driver| driver.log_odds).sum();
        self.drivers.len() + self.missing.len() == MEMBERS.len()
            && self.base_risk.is_some_and(|base| (log_odds(risk) - log_odds(base) - sum).abs() < 1e-5)
    }
}

/// The same in any order, and 0 of no panels.
pub fn digest(panels: impl IntoIterator<Item = (u8, f64)>) -> u64 {
    panels.into_iter().fold(0, |sum, (members, risk)| sum ^ mix(mix(members.into()) ^ risk.to_bits()))
}

fn decision(word: &str) -> Option<u8> {
    [("approve", APPROVE), ("decline", DECLINE), ("refer", REFER)].iter().find(|d| d.0 == word).map(|d| d.1)
}

fn set<'a>(mut names: impl Iterator<Item = &'a str>) -> Option<u8> {
    names.try_fold(0, |set, name| Some(set | 1 << MEMBERS.iter().position(|member| *member == name)?))
}
