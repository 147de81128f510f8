//! An answer as an outside client reads it. The gateway's own types are not used here, so that a
//! change to the public format breaks a test.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

/// The terms of a loan, such as its amount, under the names in the charter's `application`.
pub type Fields = BTreeMap<String, serde_json::Number>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub customer_id: String,
    /// Names this answer's one record in the decision log, if the request had an `application_id`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub decision_id: Option<String>,
    /// The terms that the answer holds for. `None` unless the version has application fields.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub application: Option<Fields>,
    /// The product that the answer is for. `None` unless the version has products.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub product: Option<String>,
    /// The cut-off that the answer is for: the request's own, or else its product's. `None` if it is the charter's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cutoff: Option<f64>,
    pub version: Option<u64>,
    /// The answer reflects the members' updates up to this one.
    pub revision: Option<u64>,
    pub status: Status,
    pub prediction: Option<Prediction>,
    pub action: Action,
    pub risk: Option<f64>,
    pub risk_bounds: Option<[f64; 2]>,
    /// Under the anchored top layer, how many members other than the bank could not together have changed the prediction.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub holds_against: Option<u8>,
    pub offer: Option<Offer>,
    #[serde(default)]
    pub could_flip: Vec<String>,
    #[serde(default)]
    pub missing: Vec<String>,
    /// A member is missing, but so briefly that the action is what it would be with the member present.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub within_grace: bool,
    #[serde(default)]
    pub alerts: Vec<Alert>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub panels: Option<Vec<PanelRisk>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub base_risk: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub drivers: Option<Vec<Driver>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub field_drivers: Option<Vec<FieldDriver>>,
    /// With `explain`, the member whose bad news the clamp kept from declining the application.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub discounted: Option<String>,
}

/// What an application field added to the log-odds of default, against the median loan's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FieldDriver {
    pub field: String,
    pub log_odds: f64,
}

/// What the `offer` policy would lend. It takes no account of alerts or absence, so act on the action.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    pub risk: f64,
    /// The share of the full amount.
    pub limit: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Driver {
    pub member: String,
    pub log_odds: f64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alert {
    pub member: Option<String>,
    pub kind: AlertKind,
}

impl Alert {
    pub fn at(member: &str, kind: AlertKind) -> Self {
        Self { member: Some(member.into()), kind }
    }
}

impl fmt::Display for Alert {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.kind)?;
        self.member.iter().try_for_each(|member| write!(f, " at {member}"))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PanelRisk {
    pub members: Vec<String>,
    pub risk: f64,
}

macro_rules! words {
    ($name:ident { $($word:ident),+ }) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum $name { $($word),+ }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.serialize(f)
            }
        }
    };
}

words!(Status { Certified, Anchored, Flagged, Degraded, Refused });
words!(Prediction { Approve, Decline });
words!(Action { Approve, ApproveLimited, Decline, Refer });
words!(AlertKind { Replay, Anomaly, NoRecord, Incomplete });

impl Status {
    /// Whether every member contributed.
    pub fn is_full(self) -> bool {
        matches!(self, Self::Certified | Self::Anchored | Self::Flagged)
    }
}
