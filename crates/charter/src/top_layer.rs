//! How the members' contributions become one risk. `docs/top-layers.md` compares the choices.

use serde::{Deserialize, Serialize};

use crate::{CharterError, MemberId, MemberSet, Panel, error::require_within, policy::MAX_SHIFT};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TopLayer {
    /// A panel for each way of leaving two members out. It bounds any one member, the bank included.
    #[default]
    Panels,
    /// The bank's own log-odds, plus a capped term for each other member.
    ///
    /// It decides applicants whom few members know, and bounds members that collude. It is not the default, since it
    /// puts no bound on the bank's own columns. Choose it if the bank is the only lender, above all if the others
    /// hold only some of its customers. `journal/anchored-layer.md` has what it gains.
    Anchored,
}

impl TopLayer {
    /// The split networks that are trained. The bench is last under the panels, and the bank alone is first otherwise.
    pub fn panels(self, everyone: MemberSet, bank: MemberId) -> Vec<Panel> {
        let alone = MemberSet::only(bank);
        match self {
            Self::Panels => [everyone.panels(), vec![everyone]].concat(),
            Self::Anchored => [alone]
                .into_iter()
                .chain(everyone.without(bank).iter().map(|other| alone.with(other)))
                .collect(),
        }
    }

    /// The status of an answer that no one of the members whom this layer bounds could have changed.
    pub fn firm_status(self) -> &'static str {
        ["certified", "anchored"][self as usize]
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// The anchored layer's constants. They are terms, because a constant that was fitted to all members' data would let
/// one member move the others' contributions.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Anchor {
    /// The share of what a member adds to the bank's log-odds that counts. Members repeat each other, so it is below 1.
    pub weight: f64,
    /// How far one member may lower the risk, in log-odds.
    pub max_fall: f64,
    /// How far one member may raise it.
    pub max_rise: f64,
    /// How far one member may raise an offer's risk.
    pub max_offer_rise: f64,
}

impl Default for Anchor {
    fn default() -> Self {
        Self { weight: 0.8, max_fall: 0.3, max_rise: 0.4, max_offer_rise: 1.5 }
    }
}

impl Anchor {
    pub(crate) fn validate(&self) -> Result<(), CharterError> {
        require_within("anchor.weight", self.weight, 0.0..=1.0)?;
        require_within("anchor.max_fall", self.max_fall, 0.0..=MAX_SHIFT)?;
        require_within("anchor.max_rise", self.max_rise, 0.0..=MAX_SHIFT)?;
        require_within("anchor.max_offer_rise", self.max_offer_rise, self.max_rise..=MAX_SHIFT)
    }
}
