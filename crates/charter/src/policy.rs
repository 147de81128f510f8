//! What the lender does with an answer that is not certified. `docs/policies.md` compares the choices.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    CharterError,
    error::{require, require_within},
};

/// An absent member's data may be out of date, and lending on it for longer than this is no stopgap.
const MAX_GRACE_SECONDS: u32 = 3600;
/// In log-odds. It is a factor of 150 in the odds, which is as good as no bound.
pub(crate) const MAX_SHIFT: f64 = 5.0;

/// The terms that turn an answer into an action. None of them changes its status or its prediction.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    pub flagged: FlaggedPolicy,
    /// Whether offers and the `strict` policy take the label holder at its word. They then use only the
    /// panels that seat it, and protect against the other members alone.
    ///
    /// It raised the profit of `strict` from 86.8% of a pooled model's to 91.5%, and cut the bad credit that a liar
    /// could sell under `offer` from 44.7% to 35.8%. It is off by default, since the bank's own data is then not held
    /// in check. Turn it on if the bank alone bears the losses. See `journal/offers.md`.
    pub trust_label_holder: bool,
    /// How far one member's word may lower an offer's risk below the others' view, in log-odds.
    pub max_discount: f64,
    /// How far one member's word may raise an offer's risk above the others' view, in log-odds.
    pub max_surcharge: f64,
    /// The share of the full amount that `approve_limited` lends.
    pub reduced_limit: f64,
    /// For this long after a member was last present, answers are acted on as if it still were.
    ///
    /// Lending then goes on through a short outage. That gain was not measured. It is 0 by default, since a loan may
    /// then rest on data that its owner no longer stands by. Set it if referring every applicant for that long would
    /// cost more. See `journal/offers.md`.
    pub absence_grace_seconds: u32,
    /// A `replay` or an `anomaly` is raised in at most this many versions in a row, and then ends.
    pub alert_versions: u16,
    /// A customer of whom fewer members hold a record gets `no_record`. Unset, it is a majority under the panels, and 1
    /// under the anchored layer, which also wants two holders if the bank is not one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_records: Option<usize>,
    /// The lowest and the highest cut-off that a request may name in place of the charter's. Unset, it may name none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cutoff_range: Option<[f64; 2]>,
}

/// What becomes of an application that one member could have swayed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FlaggedPolicy {
    /// A person decides.
    #[default]
    Refer,
    /// It is approved only if every panel approves.
    ///
    /// That needs no reviewers, and earned 86.8% of a pooled model's profit. It is not the default, since it declines
    /// about a third of applicants unseen. Choose it if nobody can review them, and a liar must have the least to sell.
    /// See `journal/offers.md`.
    Strict,
    /// It gets the full amount, a reduced one or nothing, by the offer's limit.
    ///
    /// That needs no reviewers, and earned 98.0% of a pooled model's profit. It is not the default, since one liar
    /// could then sell 44.7% of the bad credit, against 13.8% under `strict`. Choose it if nobody can review flagged
    /// answers, and that bounded harm is acceptable. See `journal/offers.md`.
    Offer,
}

impl FlaggedPolicy {
    pub const ALL: [Self; 3] = [Self::Refer, Self::Strict, Self::Offer];

    pub fn name(self) -> &'static str {
        ["refer", "strict", "offer"][self as usize]
    }
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            flagged: FlaggedPolicy::default(),
            trust_label_holder: false,
            max_discount: 0.2,
            max_surcharge: 0.6,
            reduced_limit: 0.25,
            absence_grace_seconds: 0,
            alert_versions: 30,
            min_records: None,
            cutoff_range: None,
        }
    }
}

impl Policy {
    pub fn absence_grace(&self) -> Duration {
        Duration::from_secs(self.absence_grace_seconds.into())
    }

    /// Whether a request may name this cut-off.
    pub fn allows_cutoff(&self, cutoff: f64) -> bool {
        self.cutoff_range.is_some_and(|[low, high]| (low..=high).contains(&cutoff))
    }

    pub(crate) fn validate(&self) -> Result<(), CharterError> {
        require(
            self.cutoff_range.is_none_or(|[low, high]| 0.0 < low && low <= high && high < 1.0),
            "policy.cutoff_range",
            "must be the lowest cut-off and then the highest, strictly between 0 and 1, such as [0.05, 0.3]",
        )?;
        require_within("policy.max_discount", self.max_discount, 0.0..=MAX_SHIFT)?;
        require_within("policy.max_surcharge", self.max_surcharge, 0.0..=MAX_SHIFT)?;
        let is_share = (0.0..1.0).contains(&self.reduced_limit);
        require(is_share, "policy.reduced_limit", "must be at least 0 and less than 1")?;
        require_within("policy.alert_versions", self.alert_versions, 1..=10_000)?;
        require_within("policy.absence_grace_seconds", self.absence_grace_seconds, 0..=MAX_GRACE_SECONDS)
    }
}
