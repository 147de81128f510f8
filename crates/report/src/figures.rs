//! A candidate's figures, from what it says of the held-out customers.

use charter::{Charter, CustomerId, MemberId};
use model::{
    alerts::Alerts,
    verdict::{Rule, Standing},
};
use serde::{Deserialize, Serialize};

use crate::{Answer, AtCutoff, Group, Hearings, Ranking, share};

/// The cut-offs that are tried each approve another such part of the customers.
const CUTOFFS: u32 = 40;

/// Every list is in the order of `customers`, which rises.
pub struct Evidence {
    pub customers: Vec<CustomerId>,
    pub defaulted: Vec<Option<bool>>,
    pub alerts: Vec<Alerts>,
    /// For each, the panels' risks and then the bench's.
    pub risks: Vec<f32>,
    /// From a head over the bank's embeddings alone.
    pub bank_alone: Vec<f32>,
}

/// Shares are of all held-out customers. Whatever needs an outcome is over those with a label.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Figures {
    pub customers: usize,
    pub labelled: usize,
    pub default_rate: Option<f64>,
    pub served: Option<Ranking>,
    pub bench: Option<Ranking>,
    pub bank_alone: Option<Ranking>,
    pub calibration: Vec<Group>,
    pub calibration_error: Option<f64>,
    /// At the charter's.
    pub at_cutoff: AtCutoff,
    pub cutoffs: Vec<AtCutoff>,
    pub members: Vec<MemberFigures>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberFigures {
    pub name: String,
    /// Of the degraded risks that are served while this member is missing.
    pub auc_without: Option<f64>,
    /// The served AUC, less that.
    pub value: Option<f64>,
    pub could_flip: f64,
    pub alerted: f64,
}

impl Figures {
    pub fn auc(&self) -> Option<f64> {
        self.served.as_ref().map(|served| served.auc)
    }
}

impl Evidence {
    /// There are none without customers.
    pub fn figures(&self, charter: &Charter) -> Option<Figures> {
        if self.customers.is_empty() {
            return None;
        }
        let alerted = self.alerts.iter().map(|alerts| !alerts.is_empty());
        let hearings = Hearings::new(charter.everyone(), &self.risks, alerted.zip(self.defaulted.clone()));
        let served = hearings.served();
        let approving = |parts| hearings.at_approvals(f64::from(parts) / f64::from(CUTOFFS));
        Some(Figures {
            customers: self.customers.len(),
            labelled: self.defaulted.iter().flatten().count(),
            default_rate: share(self.defaulted.iter().flatten().copied()),
            bench: hearings.bench(),
            bank_alone: self.rank(self.bank_alone.iter().map(|&risk| risk.into())),
            calibration: hearings.calibration(),
            calibration_error: hearings.calibration_error(),
            at_cutoff: hearings.at_cutoff(charter.cutoff),
            cutoffs: (1..CUTOFFS).map(approving).collect(),
            members: charter.everyone().iter().map(|it| self.member(charter, it, served.as_ref())).collect(),
            served,
        })
    }

    /// What gateways will say of these customers.
    pub fn answers(&self, charter: &Charter) -> Vec<Answer> {
        let rule = Rule::new(charter.everyone(), charter.cutoff);
        let answer = |((&customer, alerts), risks): ((_, &Alerts), _)| {
            let verdict = rule.full(risks);
            let certified = alerts.is_empty() && matches!(verdict.standing, Standing::Certified(_));
            // The served risk is always some panel's, so nothing is rounded.
            Answer { customer, risk: verdict.risk as f32, certified }
        };
        self.customers.iter().zip(&self.alerts).zip(self.rows(charter)).map(answer).collect()
    }

    fn member(&self, charter: &Charter, member: MemberId, served: Option<&Ranking>) -> MemberFigures {
        let rule = Rule::new(charter.everyone(), charter.cutoff);
        let without = self.rank(self.rows(charter).map(|risks| rule.without(member, risks).risk));
        let could_flip = |risks| match rule.full(risks).standing {
            Standing::Flagged { could_flip } => could_flip.contains(member),
            _ => false,
        };
        let alerted = |alerts: &Alerts| alerts.replay.contains(member) || alerts.anomaly.contains(member);
        MemberFigures {
            name: charter.name(member).to_owned(),
            auc_without: without.as_ref().map(|without| without.auc),
            value: served.zip(without).map(|(served, without)| served.auc - without.auc),
            could_flip: share(self.rows(charter).map(could_flip)).unwrap_or_default(),
            alerted: share(self.alerts.iter().map(alerted)).unwrap_or_default(),
        }
    }

    fn rows(&self, charter: &Charter) -> impl Iterator<Item = &[f32]> {
        self.risks.chunks(charter.everyone().panels().len() + 1)
    }

    fn rank(&self, risks: impl Iterator<Item = f64>) -> Option<Ranking> {
        Ranking::of(risks.zip(&self.defaulted).filter_map(|(risk, &defaulted)| Some((risk, defaulted?))))
    }
}
