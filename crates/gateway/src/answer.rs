//! What the gateway says about one application, and how that is written in JSON.

use std::{collections::BTreeMap, sync::Arc};

use bundle::{Bundle, NoReceipt, Positions, Receipt, Snapshot};
use charter::{Charter, CustomerId, FieldMap, FieldValues, MemberId, MemberSet, Revision, TopLayer, Version};
use cluster::store::Store;
use decisions::{Decision, DecisionId};
use model::{
    Layout,
    alerts::Alerts,
    offer::{Action, Advice, Offer},
    scoring::{Explanation, Ruling},
    verdict::{Prediction, Standing, Verdict},
};
use schemars::JsonSchema;
use serde::{Serialize, Serializer};

use super::mark::Mark;

/// The kinds of alert that never name a member.
const INCOMPLETE: &str = "incomplete";

pub struct Answer {
    pub customer: CustomerId,
    /// What the client calls this application, if it said.
    pub application_id: Option<String>,
    /// Its record in the log, once it has one, if it has an `application_id`.
    pub decision_id: Option<DecisionId>,
    /// What the request said of the version's application fields.
    pub application: FieldValues,
    /// The cut-off that the request named, if any.
    pub cutoff: Option<f64>,
    /// Absent if the application was refused before it had one.
    pub version: Option<Arc<Snapshot>>,
    /// The version whose members are in `missing`, if the answer is a refusal that must not name it.
    pub withheld: Option<Arc<Bundle>>,
    pub verdict: Result<Verdict, Refusal>,
    /// Present unless the application was refused.
    pub advice: Option<Advice>,
    pub missing: MemberSet,
    pub alerts: Alerts,
    /// What the members contributed for this customer, side by side. It goes to the log, and not to the client.
    pub contributions: Vec<u8>,
    /// Which rows those were made from, likewise.
    pub positions: Positions,
    /// Present if the client asked.
    pub explanation: Option<Box<Explanation>>,
    pub receipt: Option<Box<Receipt>>,
}

/// As much of a version as it takes to write an answer down.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    pub version: Version,
    pub revision: Revision,
    pub charter: &'a Charter,
    pub layout: &'a Layout,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    UnknownCustomer,
    Overload,
    TooFewMembers,
    NoVersion,
    /// The gateway cannot be sure which version is active, or has yet to load it.
    CatchingUp,
    /// The answer could not be recorded on this gateway's disk, or on any mirror's.
    LogUnavailable,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Status {
    Certified,
    Anchored,
    Flagged,
    Degraded,
    Refused,
}

impl Status {
    pub const ALL: [Self; 5] =
        [Self::Certified, Self::Anchored, Self::Flagged, Self::Degraded, Self::Refused];

    pub fn name(self) -> &'static str {
        ["certified", "anchored", "flagged", "degraded", "refused"][self as usize]
    }
}

impl Refusal {
    pub const ALL: [Self; 6] = [
        Self::UnknownCustomer,
        Self::Overload,
        Self::TooFewMembers,
        Self::NoVersion,
        Self::CatchingUp,
        Self::LogUnavailable,
    ];

    pub fn name(self) -> &'static str {
        ["unknown_customer", "overload", "too_few_members", "no_version", "catching_up", "log_unavailable"]
            [self as usize]
    }

    pub fn reason(self) -> &'static str {
        match self {
            Self::UnknownCustomer => "unknown customer",
            Self::Overload => "overload",
            Self::TooFewMembers => "too few members",
            Self::NoVersion => "no version",
            Self::CatchingUp => "no version: this gateway is catching up",
            Self::LogUnavailable => "this gateway cannot write its decision log",
        }
    }
}

impl Answer {
    pub fn refused(customer: CustomerId, refusal: Refusal) -> Self {
        Self {
            customer,
            application_id: None,
            decision_id: None,
            application: FieldValues::NONE,
            cutoff: None,
            version: None,
            withheld: None,
            verdict: Err(refusal),
            advice: None,
            missing: MemberSet::EMPTY,
            alerts: Alerts::default(),
            contributions: Vec::new(),
            positions: Positions::new(),
            explanation: None,
            receipt: None,
        }
    }

    pub fn ruled(customer: CustomerId, ruling: Option<Ruling>) -> Self {
        let refused = Self::refused(customer, Refusal::TooFewMembers);
        let Some(Ruling { verdict, advice, alerts, explanation }) = ruling else { return refused };
        Self { verdict: Ok(verdict), advice: Some(advice), alerts, explanation, ..refused }
    }

    pub fn status(&self) -> Status {
        match self.verdict.map(|verdict| verdict.standing) {
            Ok(Standing::Certified(_)) => Status::Certified,
            Ok(Standing::Anchored(_)) => Status::Anchored,
            Ok(Standing::Flagged { .. }) => Status::Flagged,
            Ok(Standing::Degraded { .. }) => Status::Degraded,
            Err(_) => Status::Refused,
        }
    }

    pub fn prediction(&self) -> Option<&'static str> {
        self.verdict.ok().map(|verdict| match verdict.prediction {
            Prediction::Approve => "approve",
            Prediction::Decline => "decline",
        })
    }

    pub fn holds_against(&self) -> Option<u8> {
        self.verdict.ok()?.holds_against
    }

    pub fn action(&self) -> Action {
        self.advice.map_or(Action::Refer, |advice| advice.action)
    }

    pub fn offer(&self) -> Option<Offer> {
        self.advice.map(|advice| advice.offer)
    }

    fn is_within_grace(&self) -> bool {
        self.advice.is_some_and(|advice| advice.within_grace)
    }

    /// The members that get this mark from the answer.
    pub fn marked(&self, mark: Mark) -> MemberSet {
        let could_flip = self.verdict.map_or(MemberSet::EMPTY, |verdict| verdict.standing.could_flip());
        match (mark, &self.version) {
            (Mark::Silent, _) => self.missing,
            (Mark::Replay, _) => self.alerts.replay,
            (Mark::Anomaly, _) => self.alerts.anomaly,
            (Mark::NoRecord, _) => self.alerts.withdrawn,
            (Mark::Alerted, _) => self.alerts.named(),
            (Mark::CouldFlip, _) => could_flip,
            (Mark::Dissent, Some(version))
                if version.bundle.charter.top_layer == TopLayer::Panels
                    && could_flip.len() + 1 == version.bundle.charter.members.len() =>
            {
                could_flip.iter().fold(version.bundle.charter.everyone(), MemberSet::without)
            }
            (Mark::Dissent, _) => MemberSet::EMPTY,
        }
    }

    /// The kind of each alert, and the member that it names, if any.
    pub fn each_alert(&self) -> impl Iterator<Item = (&'static str, Option<MemberId>)> {
        let of_kind = |mark: Mark| self.marked(mark).iter().map(move |member| (mark.name(), Some(member)));
        let Alerts { no_record, withdrawn, incomplete, out_of_range, .. } = self.alerts;
        let nameless = [
            (Mark::NoRecord.name(), no_record && withdrawn.is_empty()),
            (INCOMPLETE, incomplete),
            (Mark::Anomaly.name(), out_of_range),
        ];
        let nameless = nameless.into_iter().filter_map(|(kind, is_raised)| is_raised.then_some((kind, None)));
        Mark::ALERTS.into_iter().flat_map(of_kind).chain(nameless)
    }

    /// What the decision log keeps of an answer that has a version. `usual` are the members in the gateway's charter.
    pub fn decision<'a>(&'a self, token: &'a str, usual: &[String]) -> Option<Decision<'a>> {
        let (verdict, Terms { version, revision, charter, .. }) = (self.verdict.ok(), self.terms()?);
        let members = charter.members.iter().map(|member| member.name.as_str());
        Some(Decision {
            token,
            application_id: self.application_id.as_deref(),
            customer_id: self.customer.as_str(),
            version,
            revision,
            status: self.status().name(),
            prediction: self.prediction(),
            action: self.action().name(),
            risk: verdict.map(|verdict| verdict.risk),
            risk_bounds: verdict.map(|verdict| verdict.risk_bounds),
            could_flip: self.marked(Mark::CouldFlip),
            missing: self.missing,
            replay: self.alerts.replay,
            anomaly: self.alerts.anomaly,
            no_record: self.alerts.no_record,
            reason: self.verdict.err().map(Refusal::reason),
            offer: self.offer().map(|offer| [offer.risk, offer.limit]),
            within_grace: self.is_within_grace(),
            application: self.application.named(charter).collect(),
            incomplete: self.alerts.incomplete,
            out_of_range: self.alerts.out_of_range,
            withdrawn: self.alerts.withdrawn,
            holds_against: self.holds_against(),
            unknown_to: self.alerts.unknown_to,
            contributions: &self.contributions,
            positions: if self.positions.is_empty() {
                vec![None; members.len()].into()
            } else {
                self.positions[..].into()
            },
            positions_name_rows: true,
            cutoff: self.cutoff,
            members: if members.clone().eq(usual) { Vec::new() } else { members.collect() },
        })
    }

    /// How much text of the client's own choosing the decision log keeps.
    pub fn chosen_bytes(&self) -> usize {
        let is_unknown = self.verdict.err() == Some(Refusal::UnknownCustomer);
        let customer = if is_unknown { self.customer.as_str().len() } else { 0 };
        self.version.as_ref().map_or(0, |_| customer + self.application_id.as_ref().map_or(0, String::len))
    }

    /// A refusal gets none. It may take a second, so keep it off the threads that serve.
    pub async fn add_receipt(&mut self, store: &Store) -> Result<(), NoReceipt> {
        if let (Some(snapshot), Ok(_)) = (&self.version, self.verdict)
            && let Some(row) = snapshot.row(self.customer)
        {
            self.receipt = Some(Box::new(snapshot.receipt(row, store).await?));
        }
        Ok(())
    }

    /// The charter that gives the members in this answer their places.
    pub fn charter(&self) -> Option<&Charter> {
        self.version.as_ref().map(|it| &it.bundle).or(self.withheld.as_ref()).map(|bundle| &bundle.charter)
    }

    /// Absent if the application was refused before it had a version.
    pub fn terms(&self) -> Option<Terms<'_>> {
        let Snapshot { bundle, revision, .. } = self.version.as_deref()?;
        let (charter, layout) = (&bundle.charter, &bundle.layout);
        Some(Terms { version: bundle.version(), revision: *revision, charter, layout })
    }

    pub fn under<'a>(&'a self, terms: Option<Terms<'a>>) -> impl Serialize {
        let names = move |members: MemberSet| {
            let charter = terms.map(|terms| terms.charter).or(self.charter());
            charter
                .into_iter()
                .flat_map(move |charter| members.iter().map(move |member| charter.name(member)))
        };
        let verdict = self.verdict.ok();
        let explained = terms.zip(self.explanation.as_deref());
        let panels = explained.map(|(terms, Explanation { risks, .. })| {
            let panels = terms.layout.panels().iter().zip(risks);
            panels.map(|(&panel, &risk)| PanelJson { members: names(panel).collect(), risk }).collect()
        });
        let drivers = explained.map(|(terms, Explanation { drivers, .. })| {
            let driver = |&(member, log_odds)| DriverJson { member: terms.charter.name(member), log_odds };
            drivers.log_odds.iter().map(driver).collect()
        });
        let with_fields = terms.map(|terms| terms.charter).filter(|charter| !charter.application.is_empty());
        let field_drivers = with_fields.zip(self.explanation.as_deref()).map(|(charter, explanation)| {
            let fields = charter.application.iter().zip(&explanation.drivers.fields);
            fields.map(|(field, &log_odds)| FieldDriverJson { field, log_odds }).collect()
        });
        let alert = |(kind, member)| {
            let member = terms.zip(member).map(|(terms, member)| terms.charter.name(member));
            AlertJson { member, kind }
        };
        AnswerJson {
            customer_id: self.customer,
            application_id: self.application_id.as_deref(),
            decision_id: self.decision_id,
            application: with_fields.map(|charter| self.application.as_map(charter)),
            cutoff: self.cutoff,
            version: terms.map(|terms| terms.version.0),
            revision: terms.map(|terms| terms.revision.0),
            status: self.status().name(),
            prediction: self.prediction(),
            action: self.action().name(),
            risk: verdict.map(|verdict| verdict.risk),
            risk_bounds: verdict.map(|verdict| verdict.risk_bounds),
            holds_against: self.holds_against(),
            offer: self.offer().map(|Offer { risk, limit }| OfferJson { risk, limit }),
            could_flip: names(self.marked(Mark::CouldFlip)).collect(),
            missing: names(self.missing).collect(),
            within_grace: self.is_within_grace().then_some(true),
            alerts: self.each_alert().map(alert).collect(),
            reason: self.verdict.err().map(Refusal::reason),
            panels,
            base_risk: explained.map(|(_, explanation)| explanation.drivers.base_risk),
            drivers,
            field_drivers,
            discounted: explained.and_then(|(terms, it)| Some(terms.charter.name(it.discounted?))),
            receipt: self.receipt.as_deref(),
        }
    }
}

impl Serialize for Answer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.under(self.terms()).serialize(serializer)
    }
}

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
    /// The cut-off that this answer is for, if the request named one.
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
struct PanelJson<'a> {
    members: Vec<&'a str>,
    #[schemars(range(min = 0, max = 1))]
    risk: f64,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Driver", deny_unknown_fields)]
struct DriverJson<'a> {
    member: &'a str,
    log_odds: f64,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "FieldDriver", deny_unknown_fields)]
struct FieldDriverJson<'a> {
    field: &'a str,
    log_odds: f64,
}
