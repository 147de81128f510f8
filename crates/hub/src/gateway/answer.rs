//! What the gateway says about one application, and how that is written in JSON.

use std::sync::Arc;

use charter::{CustomerId, MemberSet};
use model::{
    alerts::Alerts,
    verdict::{Prediction, Standing, Verdict, widen},
};
use serde::{Serialize, Serializer};

use crate::version::Loaded;

pub struct Answer {
    pub customer: CustomerId,
    /// Absent if the application was refused before it had one.
    pub version: Option<Arc<Loaded>>,
    pub verdict: Result<Verdict, Refusal>,
    pub missing: MemberSet,
    /// The members that are missing because they failed their seals.
    pub mismatched: MemberSet,
    pub alerts: Alerts,
    /// Each panel's risk, if the client asked.
    pub risks: Option<Vec<f32>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    UnknownCustomer,
    Overload,
    TooFewMembers,
    NoVersion,
    /// The gateway cannot be sure which version is active, or has yet to load it.
    CatchingUp,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Status {
    Certified,
    Flagged,
    Degraded,
    Refused,
}

impl Status {
    pub const ALL: [Self; 4] = [Self::Certified, Self::Flagged, Self::Degraded, Self::Refused];

    pub fn name(self) -> &'static str {
        ["certified", "flagged", "degraded", "refused"][self as usize]
    }
}

impl Refusal {
    fn reason(self) -> &'static str {
        match self {
            Self::UnknownCustomer => "unknown customer",
            Self::Overload => "overload",
            Self::TooFewMembers => "too few members",
            Self::NoVersion => "no version",
            Self::CatchingUp => "no version: this gateway is catching up",
        }
    }
}

impl Answer {
    pub fn refused(customer: CustomerId, refusal: Refusal) -> Self {
        let nobody = MemberSet::EMPTY;
        Self {
            customer,
            version: None,
            verdict: Err(refusal),
            missing: nobody,
            mismatched: nobody,
            alerts: Alerts::default(),
            risks: None,
        }
    }

    pub fn status(&self) -> Status {
        match self.verdict.map(|verdict| verdict.standing) {
            Ok(Standing::Certified(_)) => Status::Certified,
            Ok(Standing::Flagged { .. }) => Status::Flagged,
            Ok(Standing::Degraded) => Status::Degraded,
            Err(_) => Status::Refused,
        }
    }

    pub fn alerts_by_kind(&self) -> [(&'static str, MemberSet); 3] {
        [("seal_mismatch", self.mismatched), ("replay", self.alerts.replay), ("anomaly", self.alerts.anomaly)]
    }

    fn names(&self, members: MemberSet) -> impl Iterator<Item = &str> + Clone {
        self.version.iter().flat_map(move |version| members.iter().map(|member| version.charter.name(member)))
    }
}

impl Serialize for Answer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let verdict = self.verdict.ok();
        let prediction = verdict.map(|verdict| match verdict.prediction {
            Prediction::Approve => "approve",
            Prediction::Decline => "decline",
        });
        let could_flip = match verdict.map(|verdict| verdict.standing) {
            Some(Standing::Flagged { could_flip }) => could_flip,
            _ => MemberSet::EMPTY,
        };
        let panels = self.version.as_ref().zip(self.risks.as_ref()).map(|(version, risks)| {
            let panels = version.layout.panels().iter().zip(risks);
            let heard = panels.filter(|(panel, _)| !self.missing.iter().any(|member| panel.contains(member)));
            heard
                .map(|(&panel, &risk)| PanelJson { members: self.names(panel).collect(), risk: widen(risk) })
                .collect()
        });
        let json = AnswerJson {
            customer_id: self.customer.0.to_string(),
            version: self.version.as_ref().map(|version| version.publication.version.0),
            status: self.status().name(),
            prediction,
            action: prediction.filter(|_| self.status() == Status::Certified).unwrap_or("refer"),
            risk: verdict.map(|verdict| verdict.risk),
            risk_bounds: verdict.and_then(|verdict| verdict.risk_bounds),
            could_flip: self.names(could_flip).collect(),
            missing: self.names(self.missing).collect(),
            alerts: self
                .alerts_by_kind()
                .into_iter()
                .flat_map(|(kind, members)| self.names(members).map(move |member| AlertJson { member, kind }))
                .collect(),
            reason: self.verdict.err().map(Refusal::reason),
            panels,
        };
        json.serialize(serializer)
    }
}

#[derive(Serialize)]
struct AnswerJson<'a> {
    customer_id: String,
    version: Option<u64>,
    status: &'a str,
    prediction: Option<&'a str>,
    action: &'a str,
    risk: Option<f64>,
    risk_bounds: Option<[f64; 2]>,
    could_flip: Vec<&'a str>,
    missing: Vec<&'a str>,
    alerts: Vec<AlertJson<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    panels: Option<Vec<PanelJson<'a>>>,
}

#[derive(Serialize)]
struct AlertJson<'a> {
    member: &'a str,
    kind: &'a str,
}

#[derive(Serialize)]
struct PanelJson<'a> {
    members: Vec<&'a str>,
    risk: f64,
}
