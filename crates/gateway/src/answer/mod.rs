//! What the gateway says about one application.

pub mod json;
mod schema;

use charter::{Charter, MemberId, MemberSet, Revision, Version};
use decisions::DecisionId;
pub use decisions::Status;
use model::{
    Layout,
    alerts::Alerts,
    offer::{Action, Offer},
    scoring::Ruling,
    verdict::{Prediction, Verdict},
};

pub use self::schema::AnswerJson;
use crate::{application::Application, mark::Mark};

/// The kinds of alert that never name a member.
const INCOMPLETE: &str = "incomplete";

/// What became of one application. All that it has in common with its neighbours is in [`crate::scorer::Judged`].
pub struct Outcome {
    pub ruling: Result<Ruling, Refusal>,
    pub missing: MemberSet,
    /// Its place among its neighbours' records in the log. Without one, its answer must name no version.
    pub record: Option<u32>,
}

#[derive(Clone, Copy)]
pub struct Answer<'a> {
    pub asked: Application<'a>,
    pub outcome: &'a Outcome,
    /// What it was judged under, even if it must not say so.
    pub under: Option<Terms<'a>>,
    /// The first of the records among which the outcome has its place.
    pub first_record: Option<&'a DecisionId>,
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

impl Outcome {
    /// A refusal that names no version.
    pub fn refused(refusal: Refusal) -> Self {
        Self { ruling: Err(refusal), missing: MemberSet::EMPTY, record: None }
    }
}

impl<'a> Answer<'a> {
    /// Absent if the application was refused before it had a version.
    pub fn terms(&self) -> Option<Terms<'a>> {
        self.outcome.record.and(self.under)
    }

    /// Its record in the log, if it has an `application_id`.
    pub fn decision_id(&self) -> Option<DecisionId> {
        self.asked.id.as_ref()?;
        Some(self.first_record?.after(self.outcome.record?.into()))
    }

    /// The product that the request named, unless the version has no products, and so took no notice.
    pub fn product(&self) -> Option<&'a str> {
        let product = self.asked.details.product.as_deref()?;
        self.terms().is_none_or(|terms| !terms.charter.products.is_empty()).then_some(product)
    }

    /// The request's own cut-off, or else its product's.
    pub fn cutoff(&self) -> Option<f64> {
        self.terms().map_or(self.asked.cutoff, |terms| self.asked.cutoff_under(terms.charter))
    }

    fn ruling(&self) -> Option<&'a Ruling> {
        self.outcome.ruling.as_ref().ok()
    }

    pub fn refusal(&self) -> Option<Refusal> {
        self.outcome.ruling.as_ref().err().copied()
    }

    pub fn verdict(&self) -> Option<&'a Verdict> {
        self.ruling().map(|ruling| &ruling.verdict)
    }

    pub fn status(&self) -> Status {
        self.verdict().map_or(Status::Refused, |verdict| Status::of(verdict.standing))
    }

    pub fn prediction(&self) -> Option<&'static str> {
        self.verdict().map(|verdict| match verdict.prediction {
            Prediction::Approve => "approve",
            Prediction::Decline => "decline",
        })
    }

    pub fn holds_against(&self) -> Option<u8> {
        self.verdict()?.holds_against
    }

    pub fn action(&self) -> Action {
        self.ruling().map_or(Action::Refer, |ruling| ruling.advice.action)
    }

    pub fn offer(&self) -> Option<Offer> {
        self.ruling().map(|ruling| ruling.advice.offer)
    }

    pub fn is_within_grace(&self) -> bool {
        self.ruling().is_some_and(|ruling| ruling.advice.within_grace)
    }

    pub fn alerts(&self) -> Alerts {
        self.ruling().map(|ruling| ruling.alerts).unwrap_or_default()
    }

    pub fn could_flip(&self) -> MemberSet {
        self.verdict().map_or(MemberSet::EMPTY, |verdict| verdict.standing.could_flip())
    }

    /// Only an answer that was judged under some version speaks of members.
    pub fn name(&self, member: MemberId) -> &'a str {
        self.under.map_or("", |terms| terms.charter.name(member))
    }

    /// The members that get this mark from the answer.
    #[inline]
    pub fn marked(&self, mark: Mark) -> MemberSet {
        match (mark, self.under) {
            (Mark::Silent, _) => self.outcome.missing,
            (Mark::Replay, _) => self.alerts().replay,
            (Mark::Anomaly, _) => self.alerts().anomaly,
            (Mark::NoRecord, _) => self.alerts().withdrawn,
            (Mark::Alerted, _) => self.alerts().named(),
            (Mark::CouldFlip, _) => self.could_flip(),
            (Mark::Dissent, Some(Terms { charter, .. })) => {
                model::verdict::dissenter(charter, self.could_flip())
            }
            (Mark::Dissent, _) => MemberSet::EMPTY,
        }
    }

    /// Shows the kind of each alert, and the member that it names, if any.
    pub fn each_alert(&self, mut show: impl FnMut(&'static str, Option<&'a str>)) {
        let alerts @ Alerts { no_record, withdrawn, incomplete, out_of_range, .. } = self.alerts();
        if alerts.is_empty() {
            return;
        }
        for mark in Mark::ALERTS {
            self.marked(mark).iter().for_each(|member| show(mark.name(), Some(self.name(member))));
        }
        let nameless = [
            (Mark::NoRecord.name(), no_record && withdrawn.is_empty()),
            (INCOMPLETE, incomplete),
            (Mark::Anomaly.name(), out_of_range),
        ];
        nameless.into_iter().filter(|&(_, is_raised)| is_raised).for_each(|(kind, _)| show(kind, None));
    }
}
