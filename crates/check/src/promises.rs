//! One checker for each promise. The verdict rule and the offer rule are written here a second time,
//! from their definitions and with no code of the gateway's, so that a slip in either shows up as a
//! difference.

use charter::{Charter, CustomerId, FieldValues, FlaggedPolicy, MemberId, MemberSet, Panel, Version};
use client::{Action, Answer, Driver, FieldDriver, Offer, PanelRisk, Prediction, Status};
use load::Line;

use crate::archive::Reference;

pub type Kept = Result<(), String>;

/// The gateway averages odds and this checker averages log-odds, so their offers' last digits differ.
const OFFER_TOLERANCE: f64 = 1e-12;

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

pub fn unanimous(line: &Line, answer: &Answer, customer: CustomerId, reference: &Reference) -> Kept {
    let Some(scored) = Scored::of(line, customer, reference).filter(|_| answer.status == Status::Certified)
    else {
        return Ok(());
    };
    let against =
        scored.panels().filter(|&(_, risk)| Some(scored.predict(risk)) != answer.prediction).count();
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
    let Answer { status, action, prediction, risk, risk_bounds, could_flip, alerts, .. } = answer;
    let refuses = (status, action) == (&Status::Refused, &Action::Refer);
    let silent = prediction.is_none() && risk.is_none() && risk_bounds.is_none() && could_flip.is_empty();
    let silent = silent && answer.offer.is_none() && !answer.within_grace;
    let silent = silent && answer.revision.is_some() == reference.is_some();
    let unexplained = answer.panels.is_none()
        && answer.base_risk.is_none()
        && answer.drivers.is_none()
        && answer.field_drivers.is_none()
        && answer.discounted.is_none();
    require!(refuses && silent && unexplained, "it should be a plain refusal: {answer:?}")?;

    let true_alerts = reference.map(|reference| reference.alerts(customer, asked(line, reference)));
    require!(alerts.is_empty() || Some(alerts) == true_alerts.as_ref(), "it has false alerts: {answer:?}")?;

    let is_on_roster = reference.map(|reference| reference.risks(customer, FieldValues::NONE).is_some());
    let (is_true, http_status) = match answer.reason.as_deref() {
        Some("unknown customer") => (is_on_roster == Some(false), 404),
        // A gateway that hears none of the bank's embedders names no version, and the bank may be all that it lacks.
        Some("too few members") => {
            (answer.missing.len() >= 2 || reference.is_none() && answer.missing == [bank], 503)
        }
        Some("overload") => (reference.is_none(), 429),
        // The rest are about the gateway's own state, which a history does not show.
        Some(_) => (reference.is_none(), 503),
        None => (false, 503),
    };
    require!(is_true, "it was refused for a reason that does not hold: {answer:?}")?;
    has_http_status(line, http_status)
}

pub fn recomputed(line: &Line, answer: &Answer, customer: CustomerId, reference: &Reference) -> Kept {
    let member =
        |name: &String| reference.charter().member(name).ok_or_else(|| format!("{name} is no member"));
    let missing: MemberSet = answer.missing.iter().map(member).collect::<Result<_, _>>()?;
    require!(reference.charter().names(missing) == answer.missing, "it names a missing member twice")?;
    let may_answer = |member| missing.contains(member) && member != reference.charter().bank();
    require!(
        reference.behind.iter().chain(reference.awaited(customer).iter()).all(may_answer),
        "it was given from data that was out of date: {answer:?}"
    )?;
    let Some(scored) = Scored::of(line, customer, reference).filter(|_| missing.len() < 2) else {
        return fair_refusal(line, answer, customer, Some(reference), &reference.charter().label_holder);
    };
    let expected = scored.answer(missing, line.explain, answer);
    require!(*answer == expected, "{answer:?} should be {expected:?}")?;
    has_http_status(line, 200)
}

/// What the request said of this version's application fields.
fn asked(line: &Line, reference: &Reference) -> FieldValues {
    FieldValues::new(reference.charter(), |name| line.application.as_ref()?.get(name)?.as_f64())
}

fn has_http_status(line: &Line, expected: u16) -> Kept {
    require!(line.http_status == Some(expected), "it came with HTTP {:?}, not {expected}", line.http_status)
}

/// What every panel says about one customer.
struct Scored<'a> {
    reference: &'a Reference<'a>,
    customer: CustomerId,
    application: FieldValues,
    risks: Vec<f32>,
}

impl<'a> Scored<'a> {
    fn of(line: &Line, customer: CustomerId, reference: &'a Reference) -> Option<Self> {
        let application = asked(line, reference);
        Some(Self { reference, customer, application, risks: reference.risks(customer, application)? })
    }

    /// The answer that should have been given. Every field is spelt out, so that a new one cannot pass
    /// unchecked. The customer, version and revision are taken from `recorded`, because other checks cover them.
    /// A history cannot show how long a member had been missing, so any grace that the charter allows is believed.
    fn answer(&self, missing: MemberSet, explain: bool, recorded: &Answer) -> Answer {
        let charter = self.reference.charter();
        let alerts = self.reference.alerts(self.customer, self.application);
        let (risk, risk_bounds, could_flip) = self.clamped();
        let prediction = self.predict(risk);
        let status = if !missing.is_empty() {
            Status::Degraded
        } else if could_flip.is_empty() && alerts.is_empty() {
            Status::Certified
        } else {
            Status::Flagged
        };
        let within_grace =
            recorded.within_grace && status == Status::Degraded && charter.policy.absence_grace_seconds > 0;
        let offer = self.offer(recorded.offer);
        let action = match prediction {
            _ if !alerts.is_empty() || status == Status::Degraded && !within_grace => Action::Refer,
            _ if !could_flip.is_empty() => self.by_policy(offer),
            Prediction::Approve => Action::Approve,
            Prediction::Decline => Action::Decline,
        };
        let panels = self.all().map(|(panel, risk)| PanelRisk { members: charter.names(panel), risk });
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
            customer_id: recorded.customer_id.clone(),
            application: repeated.ok().filter(|_| has_fields),
            field_drivers,
            discounted: self.discounted().filter(|_| explain).map(|member| charter.name(member).into()),
            version: recorded.version,
            revision: recorded.revision,
            missing: charter.names(missing),
            alerts,
            status,
            action,
            prediction: Some(prediction),
            risk: Some(risk),
            risk_bounds,
            offer: Some(offer),
            within_grace,
            could_flip: charter.names(could_flip),
            reason: None,
            panels: explain.then(|| panels.collect()),
            base_risk: drivers.as_ref().map(|drivers| drivers.base_risk),
            drivers: drivers.map(|drivers| drivers.log_odds.into_iter().map(driver).collect()),
        }
    }

    /// The bench's risk held between floor and ceiling, the bounds, and who could flip the prediction.
    fn clamped(&self) -> (f64, Option<[f64; 2]>, MemberSet) {
        let mut risk = self.bench();
        let mut could_flip = MemberSet::EMPTY;
        for member in self.reference.charter().everyone().iter() {
            let untouched = self.without(member);
            let (least, greatest) = (untouched[0], untouched[untouched.len() - 1]);
            risk = risk.max(least).min(greatest);
            if self.predict(least) != self.predict(greatest) {
                could_flip = could_flip.with(member);
            }
        }
        let extreme = |pick: fn(f64, f64) -> f64| self.panels().map(|(_, risk)| risk).fold(f64::NAN, pick);
        (risk, Some([extreme(f64::min), extreme(f64::max)]), could_flip)
    }

    /// The recorded offer's risk is kept if it differs only by rounding.
    fn offer(&self, recorded: Option<Offer>) -> Offer {
        let Charter { policy, cutoff, .. } = self.reference.charter();
        let bench = self.bench();
        let (mut floor, mut ceiling, mut highest, mut highest_mean) = (0.0f64, 1.0f64, 0.0f64, f64::MIN);
        for suspect in self.reference.charter().everyone().iter().filter(|&it| Some(it) != self.trusted()) {
            let untouched = self.counted().filter(|(panel, _)| !panel.contains(suspect));
            let risks: Vec<_> = untouched.map(|(_, risk)| risk).collect();
            let greatest = risks.iter().copied().fold(0.0, f64::max);
            floor = floor.max(risks.iter().copied().fold(1.0, f64::min));
            (ceiling, highest) = (ceiling.min(greatest), highest.max(greatest));
            highest_mean =
                highest_mean.max(risks.iter().copied().map(logit).sum::<f64>() / risks.len() as f64);
        }
        let cap = highest.min(sigmoid(logit(ceiling) + policy.max_surcharge));
        let due = bench.max(sigmoid(highest_mean - policy.max_discount)).min(cap).max(floor);
        let risk = recorded.map(|it| it.risk).filter(|it| (it - due).abs() <= OFFER_TOLERANCE).unwrap_or(due);
        let limit = if bench.max(floor).min(ceiling) > *cutoff {
            0.0
        } else if risk > *cutoff {
            policy.reduced_limit
        } else {
            1.0
        };
        Offer { risk, limit }
    }

    /// The member without which every panel approves, if the bench and some panel decline.
    fn discounted(&self) -> Option<MemberId> {
        let declines = |risk| self.predict(risk) == Prediction::Decline;
        let highest_without = |member| {
            self.counted()
                .filter(|(panel, _)| !panel.contains(member))
                .map(|(_, risk)| risk)
                .fold(0.0, f64::max)
        };
        let suspects = self.reference.charter().everyone().iter().filter(|&it| Some(it) != self.trusted());
        let member = suspects.min_by(|&a, &b| highest_without(a).total_cmp(&highest_without(b)))?;
        let is_bad_news = declines(self.bench()) && self.counted().any(|(_, risk)| declines(risk));
        (is_bad_news && !declines(highest_without(member))).then_some(member)
    }

    /// The action when the panels disagree.
    fn by_policy(&self, offer: Offer) -> Action {
        let all_approve = self.counted().all(|(_, risk)| self.predict(risk) == Prediction::Approve);
        match self.reference.charter().policy.flagged {
            FlaggedPolicy::Refer => Action::Refer,
            FlaggedPolicy::Strict if all_approve => Action::Approve,
            FlaggedPolicy::Offer if offer.limit == 1.0 => Action::Approve,
            FlaggedPolicy::Offer if offer.limit > 0.0 => Action::ApproveLimited,
            FlaggedPolicy::Strict | FlaggedPolicy::Offer => Action::Decline,
        }
    }

    fn trusted(&self) -> Option<MemberId> {
        let charter = self.reference.charter();
        charter.policy.trust_label_holder.then(|| charter.bank())
    }

    /// The panels that a policy reads.
    fn counted(&self) -> impl Iterator<Item = (Panel, f64)> {
        self.panels().filter(|(panel, _)| self.trusted().is_none_or(|member| panel.contains(member)))
    }

    fn bench(&self) -> f64 {
        self.all().last().map_or(1.0, |(_, bench)| bench)
    }

    /// In rising order.
    fn without(&self, member: MemberId) -> Vec<f64> {
        let untouched = self.panels().filter(|(panel, _)| !panel.contains(member));
        let mut risks: Vec<_> = untouched.map(|(_, risk)| risk).collect();
        risks.sort_by(f64::total_cmp);
        risks
    }

    fn panels(&self) -> impl Iterator<Item = (Panel, f64)> {
        self.all().take(self.risks.len() - 1)
    }

    /// The panels, and then the bench.
    fn all(&self) -> impl Iterator<Item = (Panel, f64)> {
        let risks = self.risks.iter().map(|&risk| if risk.is_finite() { f64::from(risk) } else { 1.0 });
        self.reference.panels().iter().copied().zip(risks)
    }

    fn predict(&self, risk: f64) -> Prediction {
        if risk <= self.reference.charter().cutoff { Prediction::Approve } else { Prediction::Decline }
    }
}

/// The offer rule reads no probability as closer than 1e-15 to certainty.
fn logit(risk: f64) -> f64 {
    let risk = risk.clamp(1e-15, 1.0 - 1e-15);
    risk.ln() - (1.0 - risk).ln()
}

fn sigmoid(log_odds: f64) -> f64 {
    1.0 / (1.0 + (-log_odds).exp())
}
