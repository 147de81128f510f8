//! How good a candidate is: its figures on held-out customers, what the charter's gates make of them,
//! and the page that shows both. Also how served versions have done since, and how the members have behaved. No I/O.
//! No node may send any of it to a member, since most of it comes from true labels.

mod calibration;
mod challenge;
mod comparison;
mod conduct;
mod evidence;
mod figures;
mod gates;
mod holders;
mod lending;
mod monitor;
mod out_of_time;
mod page;
pub mod plot;
mod products;
mod ranking;
mod scored;
mod stability;
mod swap_set;
mod vintages;

use std::collections::BTreeMap;

pub use calibration::{Calibration, Group};
pub use challenge::{Challenge, Challenges, Made};
use charter::{Digest, LabelPrivacy, RunId, Version};
use commit::{Approval, Job};
pub use comparison::{Answer, Band, Comparison, Pair};
pub use conduct::{Conduct, Dossier, Sheet, Valuation, Veto, VetoKind, day_of};
pub use evidence::Evidence;
pub use figures::{Figures, MemberFigures};
pub use gates::{Check, Finding, Gate, Standard, check};
pub use holders::{ByHolders, Holding};
pub use lending::{Book, Discounted, Economics, Lending, UnderPolicy, WorstLie};
pub use monitor::{Known, Monitoring, Month, Outcomes, Served, Tallies};
pub use out_of_time::OutOfTime;
pub use page::Assumptions;
pub use products::ProductReport;
pub use ranking::{Ranking, auc};
pub use scored::AtCutoff;
use serde::{Deserialize, Serialize};
pub use stability::Baseline;
pub use swap_set::{Swap, SwapSet, TokenChanges};
pub use vintages::{DatedOutcomes, LoanDates, Nulls, Vintage, Vintages};

const FEW_APPROVALS: f64 = 0.05;

/// All that is kept about one version, or one rejected candidate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub run: RunId,
    /// A candidate has none while it waits for approval, or if it was rejected.
    pub version: Option<Version>,
    pub job: Job,
    /// Who approved the version, if it was held for that.
    #[serde(default)]
    pub approval: Option<Approval>,
    pub assessed_unix_ms: u64,
    pub model_digest: Digest,
    /// As it stood at the assessment.
    pub label_privacy: Option<LabelPrivacy>,
    /// Whether the figures come from the members' histories, and not from today's rows.
    pub history: bool,
    /// Whether that history is dated, so that the figures count loans, and not customers.
    #[serde(default)]
    pub dated: bool,
    /// The figures on the held-out months. `None` unless the weights were learned with `held_out_months`.
    #[serde(default)]
    pub out_of_time: Option<OutOfTime>,
    /// The share of the held-out customers for whom a table's row stands in, though an update has replaced it or may
    /// have. `None` if the updates could not be read, and before release 8.0.0.
    #[serde(default)]
    pub unseen_updates: Option<f64>,
    /// There are none if nobody was held out.
    pub figures: Option<Figures>,
    /// With the version that was served at the time.
    pub comparison: Option<Comparison>,
    /// There is none unless the charter asks for approval or limits it, and the log has recent decisions.
    pub swap_set: Option<SwapSet>,
    /// One for each of the charter's gates.
    pub checks: Vec<Check>,
    /// The columns that each member says its towers read.
    pub columns: BTreeMap<String, Vec<String>>,
    /// The share of the roster that each member has a record of.
    #[serde(default)]
    pub matched: BTreeMap<String, f64>,
    /// The share of the loans that found a row in each member's dated history.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub matched_loans: BTreeMap<String, f64>,
    /// Each product's figures, by name, if the charter has products.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub products: BTreeMap<String, ProductReport>,
    /// The product that the figures are for, if they have been [narrowed](Self::of_product) to one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub product: Option<String>,
}

/// One line in a list of reports.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Headline {
    pub run: RunId,
    pub version: Option<Version>,
    pub job: Job,
    pub assessed_unix_ms: u64,
    pub auc: Option<f64>,
    /// The share whose action is `approve` or `approve_limited`.
    pub approvals: Option<f64>,
    pub certified: Option<f64>,
    pub drift: Option<f64>,
    pub rejection: Option<String>,
}

impl Report {
    /// Why the candidate may not be published, if it may not.
    pub fn rejection(&self) -> Option<String> {
        let failures = |checks: &[Check]| {
            Vec::from_iter(
                checks.iter().filter(|check| check.finding == Finding::Failed).map(Check::to_string),
            )
        };
        let of_products = self.products.iter().flat_map(|(name, product)| {
            failures(&product.checks)
                .into_iter()
                .map(move |failure| format!("for the product `{name}`, {failure}"))
        });
        failures(&self.checks)
            .into_iter()
            .chain(of_products)
            .reduce(|reasons, reason| format!("{reasons}; {reason}"))
    }

    /// What the operator should hear of, though no gate forbids it.
    pub fn warning(&self) -> Option<String> {
        let waived = self.checks.iter().filter(|it| it.is_incomparable && it.finding == Finding::Waived);
        let waived = waived.map(|it| format!("`{}` was waived, since it could not be measured", it.gate));
        waived.chain(self.warning_of_figures()).reduce(|some, more| format!("{some}; {more}"))
    }

    fn warning_of_figures(&self) -> Option<String> {
        let figures = self.figures.as_ref()?;
        let few_approvals = |(of, figures): (String, &Figures)| {
            let at = figures.at_cutoff;
            (at.approvals < FEW_APPROVALS).then(|| {
                format!(
                    "the cut-off of {}{of} approves only {:.1}% of the held-out customers; `tribunal report` shows what \
                     other cut-offs would do",
                    at.cutoff,
                    100.0 * at.approvals
                )
            })
        };
        let products = self
            .products
            .iter()
            .filter_map(|(name, it)| Some((format!(" for `{name}`"), it.figures.as_ref()?)));
        let cutoffs = products.chain(self.products.is_empty().then(|| (String::new(), figures)));
        cutoffs
            .filter_map(few_approvals)
            .chain(figures.thin_files())
            .reduce(|some, more| format!("{some}; {more}"))
    }

    pub fn headline(&self) -> Headline {
        let figures = self.figures.as_ref();
        Headline {
            run: self.run,
            version: self.version,
            job: self.job,
            assessed_unix_ms: self.assessed_unix_ms,
            auc: figures.and_then(Figures::auc),
            approvals: figures.and_then(Figures::as_served).map(UnderPolicy::approvals),
            certified: figures.map(|figures| figures.at_cutoff.certified()),
            drift: self.comparison.as_ref().map(|comparison| comparison.drift),
            rejection: self.rejection(),
        }
    }
}

/// The share of these that are true, or `None` if there are none at all.
fn share(among: impl IntoIterator<Item = bool>) -> Option<f64> {
    let (chosen, all) = among.into_iter().fold((0, 0), |(chosen, all), is| (chosen + u32::from(is), all + 1));
    (all > 0).then(|| f64::from(chosen) / f64::from(all))
}
