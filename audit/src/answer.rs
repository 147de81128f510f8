//! An answer as the gateway writes it, and in the few bytes in which it is recorded.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, de::IgnoredAny};

use crate::verdict::{CUTOFF, Layer, PRODUCT};
use crate::world::{MEMBERS, customer_id, mix};

/// The `application` of a reply to one of the clients that never fail over.
pub const NOT_LOAD: u32 = u32::MAX;
/// No HTTP reply came.
pub const SILENCE: u8 = 0;
/// A reply came that is not a sound answer about the customer who was asked for.
pub const GARBLED: u8 = 1;
pub const REFUSED: u8 = 2;
pub const DEGRADED: u8 = 3;
pub const FLAGGED: u8 = 4;
pub const CERTIFIED: u8 = 5;
pub const ANCHORED: u8 = 6;
pub const STATUSES: [&str; 7] =
    ["silence", "garbled", "refused", "degraded", "flagged", "certified", "anchored"];

pub const APPROVE: u8 = 1;
pub const DECLINE: u8 = 2;
pub const REFER: u8 = 3;

/// Sets of members are bits, in the order of `MEMBERS`. What was null is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Answer {
    pub risk: f64,
    pub risk_bounds: [f64; 2],
    pub offer: Offer,
    /// The request's own, or 0 for its product's.
    pub cutoff: f64,
    pub holds_against: u64,
    /// A digest of the panels, if they came.
    pub panels: u64,
    pub version: u64,
    pub revision: u64,
    pub status: u8,
    pub prediction: u8,
    pub action: u8,
    pub could_flip: u8,
    pub missing: u8,
    /// 1 if there is that alert, which names no member.
    pub no_record: u8,
    pub replay: u8,
    pub anomaly: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Pod, Zeroable, Deserialize)]
#[repr(C)]
pub struct Offer {
    pub risk: f64,
    pub limit: f64,
}

#[derive(Deserialize)]
pub struct Written<'a> {
    pub customer_id: &'a str,
    pub application_id: Option<&'a str>,
    decision_id: Option<&'a str>,
    product: Option<&'a str>,
    cutoff: Option<f64>,
    holds_against: Option<u64>,
    version: Option<u64>,
    revision: Option<u64>,
    status: &'a str,
    prediction: Option<&'a str>,
    action: &'a str,
    risk: Option<f64>,
    risk_bounds: Option<[f64; 2]>,
    offer: Option<Offer>,
    could_flip: Vec<&'a str>,
    missing: Vec<&'a str>,
    alerts: Vec<Alert<'a>>,
    #[serde(default)]
    panels: Vec<Panel<'a>>,
    base_risk: Option<f64>,
    #[serde(default)]
    drivers: Vec<Driver>,
    reason: Option<String>,
    /// This and the rest are only in the decision log.
    pub gateway: Option<&'a str>,
    pub token: Option<&'a str>,
    /// One for each member.
    #[serde(default)]
    positions: Vec<IgnoredAny>,
    #[serde(default)]
    contributions: &'a str,
}

#[derive(Deserialize)]
pub struct WrittenBatch<'a> {
    #[serde(borrow)]
    pub answers: Vec<Written<'a>>,
}

#[derive(Deserialize)]
struct Alert<'a> {
    member: Option<&'a str>,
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

    /// Whether the two are equal bit for bit, but for rounding in what the layer's rule takes logarithms for.
    pub fn is_about(self, other: Self, layer: Layer) -> bool {
        let risks = |it: Self| [it.risk, it.risk_bounds[0], it.risk_bounds[1]];
        let offer = Offer { risk: self.offer.risk, ..other.offer };
        risks(self).into_iter().zip(risks(other)).all(|(a, b)| (a - b).abs() <= layer.rounding())
            && (self.offer.risk - other.offer.risk).abs() <= layer.offers_rounding()
            && self == Self { risk: self.risk, risk_bounds: self.risk_bounds, offer, ..other }
    }
}

impl Written<'_> {
    /// The answer, which is garbled unless it names this customer and this application.
    pub fn about(&self, customer: u32, application: u32) -> Answer {
        let is_theirs = self.customer_id == customer_id(customer)
            && self.application_id == application_id(application).as_deref();
        self.compact().filter(|_| is_theirs).unwrap_or(Answer::bare(GARBLED))
    }

    /// The log gives every decision one, but an answer has it only with an `application_id`.
    pub fn decision_id(&self) -> u64 {
        let id = self.application_id.and(self.decision_id).unwrap_or_default();
        id.bytes().fold(0, |digest, byte| mix(digest ^ u64::from(byte)))
    }

    /// The values that the bank had from one other member, in hexadecimal.
    pub fn contribution(&self, member: usize) -> Option<&str> {
        let (digits, members) = (self.contributions.len(), self.positions.len());
        // Under the anchored layer the bank has several values, and each other member one.
        let width = if self.holds_against.is_some() { 2 } else { digits.checked_div(members)? };
        let start = digits.checked_sub(members.checked_sub(member)? * width)?;
        self.contributions.get(start..start + width)
    }

    pub fn panels(&self) -> Option<Vec<(u8, f64)>> {
        self.panels.iter().map(|panel| Some((set(panel.members.iter().copied())?, panel.risk))).collect()
    }

    /// The answer, unless it is malformed.
    pub fn compact(&self) -> Option<Answer> {
        let status = STATUSES.iter().position(|status| *status == self.status)? as u8;
        let names_its_data = self.version.is_some() == self.revision.is_some();
        if (status == REFUSED) != self.reason.is_some() || !names_its_data || !self.drivers_add_up() {
            return None;
        }
        if self.product != Some(PRODUCT) || self.version.is_some() && self.cutoff.is_none() {
            return None;
        }
        let of_kind = |kind| self.alerts.iter().filter(move |alert| alert.kind == kind);
        let alerted = |kind| set(of_kind(kind).map(|alert| alert.member.unwrap_or_default()));
        let (replay, anomaly) = (alerted("replay")?, alerted("anomaly")?);
        // Either one alert that names nobody, or one for each member that has withdrawn a record.
        let is_unnamed = of_kind("no_record").any(|alert| alert.member.is_none());
        let no_record = if is_unnamed { 1 } else { alerted("no_record")?.count_ones() };
        if (replay.count_ones() + anomaly.count_ones() + no_record) as usize != self.alerts.len() {
            return None;
        }
        Some(Answer {
            risk: self.risk.unwrap_or_default(),
            risk_bounds: self.risk_bounds.unwrap_or_default(),
            offer: self.offer.unwrap_or_default(),
            cutoff: self.cutoff.filter(|&cutoff| cutoff != CUTOFF).unwrap_or_default(),
            holds_against: self.holds_against.unwrap_or_default(),
            panels: digest(self.panels()?),
            version: self.version.unwrap_or_default(),
            revision: self.revision.unwrap_or_default(),
            status,
            prediction: self.prediction.map_or(Some(0), decision)?,
            action: decision(self.action)?,
            could_flip: set(self.could_flip.iter().copied())?,
            missing: set(self.missing.iter().copied())?,
            no_record: (no_record > 0).into(),
            replay,
            anomaly,
        })
    }

    /// They come with the panels, one for each member, and lead from the base risk to the risk.
    fn drivers_add_up(&self) -> bool {
        let Some(risk) = self.risk.filter(|_| !self.panels.is_empty()) else { return true };
        let log_odds = |risk: f64| (risk / (1.0 - risk)).ln();
        let sum: f64 = self.drivers.iter().map(|driver| driver.log_odds).sum();
        let seated = set(self.panels.iter().flat_map(|panel| panel.members.iter().copied()));
        Some(self.drivers.len() as u32) == seated.map(u8::count_ones)
            && self.base_risk.is_some_and(|base| (log_odds(risk) - log_odds(base) - sum).abs() < 1e-5)
    }
}

/// The load's applications have IDs, and the other clients' have none.
pub fn application_id(application: u32) -> Option<String> {
    (application != NOT_LOAD).then(|| format!("A-{application}"))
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
