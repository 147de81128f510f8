//! A candidate's figures on the held-out customers.

use charter::{FlaggedPolicy, TopLayer};
use serde::{Deserialize, Serialize};

use crate::{AtCutoff, Baseline, ByHolders, Calibration, Lending, Ranking, UnderPolicy};

/// With more customers than this referred for `no_record`, the operator is warned.
const MANY_WITHOUT_RECORD: f64 = 0.05;

/// Shares are of all held-out customers. Whatever needs an outcome is over those with a label.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Figures {
    #[serde(default)]
    pub top_layer: TopLayer,
    pub customers: usize,
    pub labelled: usize,
    pub default_rate: Option<f64>,
    pub served: Option<Ranking>,
    /// Under the anchored layer, of its sum with no caps.
    pub bench: Option<Ranking>,
    /// From a model of the bank's own columns, trained on the true labels.
    pub bank_alone: Option<Ranking>,
    pub calibration: Option<Calibration>,
    pub offer_calibration: Option<Calibration>,
    /// The served risks, for real applicants to be compared with.
    pub baseline: Option<Baseline>,
    /// The figures at the charter's cut-off, or with each loan at its product's.
    pub at_cutoff: AtCutoff,
    pub cutoffs: Vec<AtCutoff>,
    /// The charter's policy.
    pub policy: FlaggedPolicy,
    /// In rising order of cut-off.
    pub lending: Vec<Lending>,
    /// With each loan at its product's cut-off, if the figures are for a whole book that has products.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub at_own_cutoffs: Option<Lending>,
    pub members: Vec<MemberFigures>,
    /// It is empty with a history, of whose records the members say nothing.
    #[serde(default)]
    pub by_holders: Vec<ByHolders>,
    /// The share with the alert `no_record`, whom every policy refers. Earlier releases did not measure it.
    pub no_record: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberFigures {
    pub name: String,
    /// Of the served risk, had this member given every customer its average embedding.
    pub auc_without: Option<f64>,
    /// The served AUC, less `auc_without`.
    pub value: Option<f64>,
    pub could_flip: f64,
    pub alerted: f64,
}

impl Figures {
    pub fn lending_at(&self, cutoff: f64) -> Option<&Lending> {
        self.lending.iter().find(|lending| lending.cutoff == cutoff)
    }

    /// Under the charter's policy and cut-off.
    pub fn as_served(&self) -> Option<&UnderPolicy> {
        Some(self.at_own_cutoffs.as_ref().or(self.lending_at(self.at_cutoff.cutoff))?.under(self.policy))
    }

    /// Says so if the served risk ranks these customers no better than the bank could alone.
    pub fn shortfall(&self) -> Option<String> {
        let (served, alone) = (self.auc()?, self.bank_alone.as_ref()?.auc);
        (served <= alone).then(|| {
            format!(
                "The consortium does not beat the bank alone: the served risk has an AUC of {served:.3}, and a model \
                 of the bank's own columns has {alone:.3}."
            )
        })
    }

    /// Says so if `no_record` is behind many referrals.
    pub fn thin_files(&self) -> Option<String> {
        let share = self.no_record.filter(|&share| share > MANY_WITHOUT_RECORD)?;
        Some(format!(
            "{:.1}% of the held-out customers are referred for `no_record`, under any policy and cut-off, because too few \
             members hold a record of them",
            100.0 * share
        ))
    }

    pub fn auc(&self) -> Option<f64> {
        self.served.as_ref().map(|served| served.auc)
    }
}
