//! One checker for each promise.

use charter::{CustomerId, FieldValues, FlaggedPolicy, MemberSet, TopLayer, Version};
use client::{Action, Answer, Driver, FieldDriver, PanelRisk, Prediction, Status};
use load::Line;

use crate::{
    archive::Reference,
    layers::{Due, predict},
};

pub type Kept = Result<(), String>;

const TOO_FEW_MEMBERS: &str = "too few members";

macro_rules! require {
    ($holds:expr, $($otherwise:tt)+) => {
        if $holds { Ok(()) } else { Err(format!($($otherwise)+)) }
    };
}

pub fn has_one_outcome(line: &Line) -> Kept {
    require!(line.answer.is_some() != line.error.is_some(), "it needs either an answer or an error")?;
    require!(line.answer.is_some() || line.http_status != Some(200), "it got HTTP 200 and no answer")?;
    require!(line.sent <= line.received, "it was answered before it was sent")
}

pub fn same_customer(line: &Line, answer: &Answer) -> Kept {
    let (asked, answered) = (&line.customer_id, &answer.customer_id);
    require!(asked == answered, "{asked} was asked about, and {answered} answered for")
}

pub fn monotonic(line: &Line, version: Version, horizon: &[(Version, f64)]) -> Kept {
    horizon.iter().try_for_each(|&(later, seen)| {
        let after_s = line.sent - seen;
        require!(
            later <= version || after_s <= 0.0,
            "version {version}, asked {after_s:.6} s after {later} was seen"
        )
    })
}

/// Whether the request was sent after some client had seen a version newer than the histories' oldest.
/// Until then there is nothing to go back from.
pub fn could_go_backwards(line: &Line, horizon: &[(Version, f64)]) -> bool {
    let oldest = horizon.iter().map(|&(version, _)| version).min();
    horizon.iter().any(|&(version, seen)| Some(version) > oldest && line.sent > seen)
}

/// Whether the answer is what its version gives, and whether all the panels agree if it is certified.
/// A customer `awaits_erasure` if the bank's log had one for them that the answer's revision lacks.
pub fn recomputed_and_unanimous(
    line: &Line,
    answer: &Answer,
    customer: CustomerId,
    reference: &Reference,
    awaits_erasure: bool,
) -> [Kept; 2] {
    let reference = &reference.at_cutoff_of(answer);
    if awaits_erasure && lacks_only(answer, &reference.charter().label_holder) {
        let refused = plain_refusal(line, answer, customer, Some(reference));
        return [has_allowed_cutoff(answer, reference).and(refused).and(has_http_status(line, 503)), Ok(())];
    }
    let scored = Scored::of(line, answer, customer, reference);
    let certified = scored.as_ref().filter(|_| answer.status == Status::Certified);
    [
        recomputed(line, answer, customer, reference, scored.as_ref()),
        certified.map_or(Ok(()), |it| unanimous(answer, it)),
    ]
}

fn unanimous(answer: &Answer, Scored { reference, due, .. }: &Scored) -> Kept {
    let charter = reference.charter();
    let panels = reference
        .panels()
        .iter()
        .zip(due.panels.iter().copied())
        .filter(|&(&panel, _)| panel != charter.everyone());
    let against =
        panels.filter(|&(_, risk)| Some(predict(reference.cutoff, risk)) != answer.prediction).count();
    require!(
        against == 0 && answer.missing.is_empty(),
        "certified, with {against} panels against or a member missing"
    )
}

/// A refusal must predict nothing, and give a reason that is true. `reference` is the version that it
/// names, if it names one, and `bank` is the name of the label holder.
pub fn fair_refusal(
    line: &Line,
    answer: &Answer,
    customer: CustomerId,
    reference: Option<&Reference>,
    bank: &str,
) -> Kept {
    plain_refusal(line, answer, customer, reference)?;
    let is_on_roster = reference.map(|reference| reference.outputs(customer, FieldValues::NONE).is_some());
    let (is_true, http_status) = match answer.reason.as_deref() {
        Some("unknown customer") => (is_on_roster == Some(false), 404),
        // A gateway that hears none of the bank's embedders names no version, and the bank may be all that it lacks.
        Some(TOO_FEW_MEMBERS) => {
            (answer.missing.len() >= 2 || reference.is_none() && lacks_only(answer, bank), 503)
        }
        Some("overload") => (reference.is_none(), 429),
        // The rest are about the gateway's own state, which a history does not show.
        Some(_) => (reference.is_none(), 503),
        None => (false, 503),
    };
    require!(is_true, "it was refused for a reason that does not hold: {answer:?}")?;
    has_http_status(line, http_status)
}

fn plain_refusal(line: &Line, answer: &Answer, customer: CustomerId, reference: Option<&Reference>) -> Kept {
    let Answer { status, action, prediction, risk, risk_bounds, could_flip, alerts, .. } = answer;
    let refuses = (status, action) == (&Status::Refused, &Action::Refer);
    let silent = prediction.is_none() && risk.is_none() && risk_bounds.is_none() && could_flip.is_empty();
    let silent = silent && answer.offer.is_none() && answer.holds_against.is_none() && !answer.within_grace;
    let silent = silent && answer.revision.is_some() == reference.is_some();
    let unexplained = answer.panels.is_none()
        && answer.base_risk.is_none()
        && answer.drivers.is_none()
        && answer.field_drivers.is_none()
        && answer.discounted.is_none();
    require!(refuses && silent && unexplained, "it should be a plain refusal: {answer:?}")?;

    let true_alerts = reference.map(|reference| reference.alerts(customer, asked(line, reference)));
    require!(alerts.is_empty() || Some(alerts) == true_alerts.as_ref(), "it has false alerts: {answer:?}")
}

fn lacks_only(answer: &Answer, member: &str) -> bool {
    answer.reason.as_deref() == Some(TOO_FEW_MEMBERS) && answer.missing == [member]
}

fn has_allowed_cutoff(answer: &Answer, reference: &Reference) -> Kept {
    let (charter, product) = (reference.charter(), answer.product.as_deref());
    let is_offered =
        charter.products.is_empty() || product.is_some_and(|it| charter.products.contains_key(it));
    require!(is_offered, "it names none of the charter's products: {answer:?}")?;
    let is_allowed = answer.cutoff.map_or(product.is_none(), |cutoff| charter.may_answer_at(product, cutoff));
    require!(is_allowed, "the charter does not allow its cut-off: {answer:?}")
}

fn recomputed(
    line: &Line,
    answer: &Answer,
    customer: CustomerId,
    reference: &Reference,
    scored: Option<&Scored>,
) -> Kept {
    has_allowed_cutoff(answer, reference)?;
    let member =
        |name: &String| reference.charter().member(name).ok_or_else(|| format!("{name} is no member"));
    let missing: MemberSet = answer.missing.iter().map(member).collect::<Result<_, _>>()?;
    require!(reference.charter().names(missing) == answer.missing, "it names a missing member twice")?;
    // That a customer is unknown rests on the bank's data alone.
    let may_answer =
        |member| (missing.contains(member) || scored.is_none()) && member != reference.charter().bank();
    require!(
        reference.behind.iter().chain(reference.awaited(customer).iter()).all(may_answer),
        "it was given from data that was out of date: {answer:?}"
    )?;
    let charter = reference.charter();
    let has_enough =
        missing.len() < 2 || charter.top_layer == TopLayer::Anchored && !missing.contains(charter.bank());
    let Some(scored) = scored.filter(|_| has_enough) else {
        return fair_refusal(line, answer, customer, Some(reference), &reference.charter().label_holder);
    };
    let expected = scored.answer(missing, line.explain, answer);
    require!(*answer == expected, "{answer:?} should be {expected:?}")?;
    has_http_status(line, 200)
}

/// What the request said of this version's application fields and products.
fn asked(line: &Line, reference: &Reference) -> FieldValues {
    FieldValues::new(reference.charter(), line.product.as_deref(), |name| {
        line.application.as_ref()?.get(name)?.as_f64()
    })
}

fn has_http_status(line: &Line, expected: u16) -> Kept {
    require!(line.http_status == Some(expected), "it came with HTTP {:?}, not {expected}", line.http_status)
}

/// What the top layer makes of one application.
struct Scored<'a> {
    reference: &'a Reference<'a>,
    customer: CustomerId,
    application: FieldValues,
    product: Option<String>,
    due: Due,
}

impl<'a> Scored<'a> {
    fn of(line: &Line, recorded: &Answer, customer: CustomerId, reference: &'a Reference) -> Option<Self> {
        let application = asked(line, reference);
        let due = Due::of(reference, &reference.outputs(customer, application)?, customer, recorded);
        let product = line.product.clone().filter(|_| !reference.charter().products.is_empty());
        Some(Self { reference, customer, application, product, due })
    }

    /// The answer that should have been given. Every field is spelt out, so that a new one cannot pass
    /// unchecked. The customer, version and revision are taken from `recorded`, because other checks cover them.
    /// A history cannot show how long a member had been missing, so any grace that the charter allows is believed.
    fn answer(&self, missing: MemberSet, explain: bool, recorded: &Answer) -> Answer {
        let charter = self.reference.charter();
        let alerts = self.reference.alerts(self.customer, self.application);
        let Due { risk, risk_bounds, holds_against, could_flip, offer, best_status, discounted, .. } =
            self.due;
        let prediction = predict(self.reference.cutoff, risk);
        let status = if !missing.is_empty() {
            Status::Degraded
        } else if could_flip.is_empty() && alerts.is_empty() {
            best_status
        } else {
            Status::Flagged
        };
        let within_grace =
            recorded.within_grace && missing.len() == 1 && charter.policy.absence_grace_seconds > 0;
        let action = match prediction {
            _ if !alerts.is_empty() || status == Status::Degraded && !within_grace => Action::Refer,
            _ if !could_flip.is_empty() => self.by_policy(),
            Prediction::Approve => Action::Approve,
            Prediction::Decline => Action::Decline,
        };
        let panels = self.reference.panels().iter().zip(&self.due.panels);
        let panels = panels.map(|(&panel, &risk)| PanelRisk { members: charter.names(panel), risk });
        let drivers =
            explain.then(|| self.reference.drivers(self.customer, self.application, risk)).flatten();
        let driver = |(member, log_odds)| Driver { member: charter.name(member).into(), log_odds };
        let has_fields = !charter.application.is_empty();
        let field_drivers = drivers.as_ref().filter(|_| has_fields).map(|drivers| {
            let fields = charter.application.iter().cloned().zip(&drivers.fields);
            fields.map(|(field, &log_odds)| FieldDriver { field, log_odds }).collect()
        });
        let repeated =
            serde_json::to_value(self.application.as_map(charter)).and_then(serde_json::from_value);
        Answer {
            decision_id: recorded.decision_id.clone(),
            customer_id: recorded.customer_id.clone(),
            application: repeated.ok().filter(|_| has_fields),
            product: self.product.clone(),
            cutoff: recorded.cutoff,
            field_drivers,
            discounted: discounted.filter(|_| explain).map(|member| charter.name(member).into()),
            version: recorded.version,
            revision: recorded.revision,
            missing: charter.names(missing),
            alerts,
            status,
            action,
            prediction: Some(prediction),
            risk: Some(risk),
            risk_bounds: Some(risk_bounds),
            holds_against,
            offer: Some(offer),
            within_grace,
            could_flip: charter.names(could_flip),
            reason: None,
            panels: explain.then(|| panels.collect()),
            base_risk: drivers.as_ref().map(|drivers| drivers.base_risk),
            drivers: drivers.map(|drivers| drivers.log_odds.into_iter().map(driver).collect()),
        }
    }

    /// The action when some member could flip the prediction.
    fn by_policy(&self) -> Action {
        let Due { offer, passes_strict, .. } = self.due;
        match self.reference.charter().policy.flagged {
            FlaggedPolicy::Refer => Action::Refer,
            FlaggedPolicy::Strict if passes_strict => Action::Approve,
            FlaggedPolicy::Offer if offer.limit == 1.0 => Action::Approve,
            FlaggedPolicy::Offer if offer.limit > 0.0 => Action::ApproveLimited,
            FlaggedPolicy::Strict | FlaggedPolicy::Offer => Action::Decline,
        }
    }
}
