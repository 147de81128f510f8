//! An answer as `/openapi.json` describes it. [`super::json`] writes it, and tests hold that to this.

use std::collections::BTreeMap;

use bundle::Receipt;
use charter::{CustomerId, FieldMap};
use decisions::DecisionId;
use model::offer::Action;
use schemars::JsonSchema;
use serde::Serialize;

use super::{INCOMPLETE, Refusal, Status};
use crate::mark::Mark;

/// What the gateway says about one application.
#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Answer", deny_unknown_fields)]
pub struct AnswerJson<'a> {
    customer_id: CustomerId,
    /// As the request gave it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "String")]
    application_id: Option<&'a str>,
    /// Names this answer's one record in the decision log. Only an answer with an `application_id` and a version has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "String")]
    decision_id: Option<DecisionId>,
    /// The terms that this answer holds for, as the request gave them. Absent unless the version has
    /// application fields.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "BTreeMap<String, f64>")]
    application: Option<FieldMap<'a>>,
    /// The product that this answer is for. Absent unless the version has products.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "String")]
    product: Option<&'a str>,
    /// The cut-off that this answer is for: the one that the request named, or else its product's. Absent if it is the charter's.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "f64", range(min = 0, max = 1))]
    cutoff: Option<f64>,
    /// It never falls. Only a refusal can lack one.
    #[schemars(range(min = 1))]
    version: Option<u64>,
    /// The answer reflects the members' updates up to this one. A gateway may lag behind another, so a
    /// later answer can have a lower revision. It is null when the version is.
    revision: Option<u64>,
    #[schemars(extend("enum" = Status::ALL.map(Status::name)))]
    status: &'a str,
    #[schemars(extend("enum" = ["approve", "decline", null]))]
    prediction: Option<&'a str>,
    /// What to do. It is the prediction if that is certified or anchored, and `refer` if there is an alert or no
    /// prediction. Otherwise the charter's policy decides.
    #[schemars(extend("enum" = Action::ALL.map(Action::name)))]
    action: &'a str,
    /// The probability of default.
    #[schemars(range(min = 0, max = 1))]
    risk: Option<f64>,
    /// Where an honest run's risk lies, whoever the one liar is. The anchored layer takes the bank to be honest.
    #[schemars(inner(range(min = 0, max = 1)))]
    risk_bounds: Option<[f64; 2]>,
    /// Only under the anchored top layer, with a prediction. This many members other than the bank could not
    /// together have changed it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "u8", range(max = charter::MAX_MEMBERS - 1))]
    holds_against: Option<u8>,
    /// Null only in a refusal.
    offer: Option<OfferJson>,
    /// The members that could each have changed the prediction.
    could_flip: Vec<&'a str>,
    /// The members that are not present.
    missing: Vec<&'a str>,
    /// Only in a degraded answer whose missing member was present within the charter's
    /// `policy.absence_grace_seconds`. The action is then what it would be with that member present.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "bool", extend("const" = true))]
    within_grace: Option<bool>,
    alerts: Vec<AlertJson<'a>>,
    /// Only in a refusal.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "String", extend("enum" = Refusal::ALL.map(Refusal::reason)))]
    reason: Option<&'a str>,
    /// With `explain`. The bench is last, or under the anchored layer the bank alone is first.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Vec<PanelJson>")]
    panels: Option<Vec<PanelJson<'a>>>,
    /// With `explain`. The risk of a typical customer, which the drivers start from.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "f64", range(min = 0, max = 1))]
    base_risk: Option<f64>,
    /// With `explain`. What each member added to the log-odds of default, greatest first.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Vec<DriverJson>")]
    drivers: Option<Vec<DriverJson<'a>>>,
    /// With `explain`. What each application field added, against the median loan's, in the charter's order.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Vec<FieldDriverJson>")]
    field_drivers: Option<Vec<FieldDriverJson<'a>>>,
    /// With `explain`, and only if the bench would decline on the word of one member, whose news was discounted
    /// because no one member may decide. This is that member.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "String")]
    discounted: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Receipt")]
    receipt: Option<&'a Receipt>,
}

/// What the `offer` policy would lend. It takes no account of alerts or absence, so act on `action`.
#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Offer", deny_unknown_fields)]
struct OfferJson {
    /// A cautious probability of default, which one member can move only so far.
    #[schemars(range(min = 0, max = 1))]
    risk: f64,
    /// The share of the full amount: 1, the charter's `policy.reduced_limit`, or 0.
    #[schemars(range(min = 0, max = 1))]
    limit: f64,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Alert", deny_unknown_fields)]
struct AlertJson<'a> {
    /// Null for `incomplete`, for the `anomaly` of an application field that is out of range, and for a
    /// `no_record` where no member has withdrawn a record.
    member: Option<&'a str>,
    #[schemars(extend("enum" = alert_kinds()))]
    kind: &'a str,
}

fn alert_kinds() -> Vec<&'static str> {
    Mark::ALERTS.into_iter().map(Mark::name).chain([INCOMPLETE]).collect()
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Panel", deny_unknown_fields)]
pub struct PanelJson<'a> {
    pub members: Vec<&'a str>,
    #[schemars(range(min = 0, max = 1))]
    pub risk: f64,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Driver", deny_unknown_fields)]
pub struct DriverJson<'a> {
    pub member: &'a str,
    pub log_odds: f64,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "FieldDriver", deny_unknown_fields)]
pub struct FieldDriverJson<'a> {
    pub field: &'a str,
    pub log_odds: f64,
}
