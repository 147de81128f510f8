//! Why an application went to a person. The status does not say: a policy may act on a flagged answer, or on a degraded one.

use model::offer::Action;

use crate::answer::{Answer, Refusal};

/// Each referral has one cause, the first of these that applies, so that the causes add up to the share referred.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Refused(Refusal),
    MemberMissing,
    Alert,
    /// The panels disagree, or the anchored layer's bounds straddle the cut-off, and the policy is `refer`.
    Flagged,
}

impl Cause {
    pub const COUNT: usize = Refusal::ALL.len() + 3;

    /// Every cause, in the order of [`Self::index`].
    pub fn all() -> impl Iterator<Item = Self> {
        Refusal::ALL.into_iter().map(Self::Refused).chain([Self::MemberMissing, Self::Alert, Self::Flagged])
    }

    /// Why this answer is referred. `None` unless its action is `refer`.
    #[inline]
    pub fn of(answer: &Answer) -> Option<Self> {
        (answer.action() == Action::Refer).then(|| match answer.refusal() {
            Some(refusal) => Self::Refused(refusal),
            None if !answer.outcome.missing.is_empty() && !answer.is_within_grace() => Self::MemberMissing,
            None if !answer.alerts().is_empty() => Self::Alert,
            None => Self::Flagged,
        })
    }

    pub fn index(self) -> usize {
        match self {
            Self::Refused(refusal) => refusal as usize,
            Self::MemberMissing => Refusal::ALL.len(),
            Self::Alert => Refusal::ALL.len() + 1,
            Self::Flagged => Refusal::ALL.len() + 2,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Refused(refusal) => refusal.name(),
            Self::MemberMissing => "member_missing",
            Self::Alert => "alert",
            Self::Flagged => "flagged",
        }
    }
}
