//! A candidate's figures for each product, on the held-out loans of that product alone.
//!
//! Every gate shows its figure for each product. The gates that compare with the served version also judge each product
//! that has enough loans, so that a large one cannot hide a broken small one. The gates with a fixed floor do not,
//! since a charter sets those for the whole book, which ranks better than its parts. Each label is of one product, and
//! every gate on the AUC takes the same draw of noise, so together they cost the privacy of one verdict.

use std::collections::BTreeMap;

use charter::{Charter, Gates, Version};
use serde::{Deserialize, Serialize};

use crate::{
    Answer, Check, Comparison, Evidence, Figures, Finding, Gate, OutOfTime, Report, Standard, check,
};

/// With fewer loans than this in both versions, chance alone could fail a product.
const MIN_LOANS: usize = 1000;
/// With fewer expected defaults, the noise on its AUC could fail a product. Counting real ones would show labels.
const MIN_EXPECTED_DEFAULTS: f64 = 400.0;

/// One product's figures. The fields mean what they do in a [`Report`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProductReport {
    pub figures: Option<Figures>,
    pub comparison: Option<Comparison>,
    pub out_of_time: Option<OutOfTime>,
    pub checks: Vec<Check>,
}

fn pick<T: Clone>(all: &[T], rows: &[usize]) -> Vec<T> {
    rows.iter().filter_map(|&row| all.get(row).cloned()).collect()
}

impl Evidence<'_> {
    /// Each of the charter's products, with the places of its loans.
    pub fn rows_by_product(&self) -> impl Iterator<Item = (&String, Vec<usize>)> {
        let is_of = |place, row| self.charter.product_in(self.terms_of(row)) == Some(place);
        let rows = move |place| (0..self.customers.len()).filter(|&row| is_of(place, row)).collect();
        self.charter.products.keys().enumerate().map(move |(place, name)| (name, rows(place)))
    }

    /// Each product's report. `answers` are these customers', and `served` the served version's.
    pub fn products(
        &self,
        answers: &[Answer],
        served: Option<&(Version, Vec<Answer>)>,
    ) -> BTreeMap<String, ProductReport> {
        let measure = |(name, rows): (&String, Vec<usize>)| {
            let of_member = |all: &Vec<u8>| {
                let width = all.len() / self.customers.len().max(1);
                rows.iter().flat_map(|row| &all[row * width..][..width]).copied().collect()
            };
            let evidence = Evidence {
                charter: &Charter { cutoff: self.charter.cutoff_for(Some(name)), ..self.charter.clone() },
                heads: self.heads,
                customers: pick(&self.customers, &rows),
                defaulted: &pick(self.defaulted, &rows),
                alerts: &pick(self.alerts, &rows),
                embeddings: &Vec::from_iter(self.embeddings.iter().map(of_member)),
                holders: &pick(self.holders, &rows),
                bank_alone: &pick(self.bank_alone, &rows),
                applications: rows.iter().flat_map(|&row| self.terms_of(row)).copied().collect(),
            };
            let own = pick(answers, &rows);
            let comparison = served.and_then(|(version, served)| {
                let is_own = |it: &&Answer| {
                    own.binary_search_by_key(&(it.customer, it.loan), |own| (own.customer, own.loan)).is_ok()
                };
                let served = Vec::from_iter(served.iter().filter(is_own).copied());
                Comparison::new((*version, &served), &own, evidence.defaulted)
            });
            let figures = evidence.figures().map(|figures| Figures { at_own_cutoffs: None, ..figures });
            (name.clone(), ProductReport { figures, comparison, ..ProductReport::default() })
        };
        self.rows_by_product().map(measure).collect()
    }
}

impl ProductReport {
    /// Holds a product to the gates. `standard` is the whole book's, or `None` if the served version had not learned
    /// it.
    pub fn check(&mut self, name: &str, gates: &Gates, standard: Option<Standard>, noise: f64) {
        let comparison = self.comparison.as_ref();
        let swap_set = standard.and_then(|it| it.swap_set?.products.get(name));
        let own = Standard { comparison, swap_set, is_change_accepted: false };
        let loans = comparison.map_or(0, |it| it.customers);
        let labels = comparison.map_or(0, |it| it.outcomes.iter().sum());
        let risk =
            self.figures.as_ref().and_then(|it| Some(it.calibration.as_ref()?.mean_risk)).unwrap_or(0.0);
        let is_judged = |gate| match gate {
            Gate::MinAuc | Gate::MinCertified => false,
            Gate::MaxAucDrop => risk * labels as f64 >= MIN_EXPECTED_DEFAULTS,
            Gate::MaxCertifiedDrop | Gate::MaxDrift => loans >= MIN_LOANS,
            Gate::MaxChangedActions => swap_set.is_some(),
        };
        let show = |it: Check| match standard.is_some() && it.measured.is_some() && is_judged(it.gate) {
            true => it,
            false => Check { finding: Finding::Shown, is_incomparable: false, ..it },
        };
        self.checks = check(gates, self.figures.as_ref(), Some(own), noise).into_iter().map(show).collect();
    }
}

impl Report {
    /// This report, as if the bank had no other loans than this product's. `None` if the version has no such product.
    pub fn of_product(mut self, name: &str) -> Option<Self> {
        let ProductReport { figures, comparison, out_of_time, checks } = self.products.remove(name)?;
        let swap_set = self.swap_set.take().and_then(|mut set| set.products.remove(name));
        let (product, products) = (Some(name.into()), BTreeMap::new());
        Some(Self { product, products, figures, comparison, out_of_time, checks, swap_set, ..self })
    }
}

#[cfg(test)]
mod tests {
    use super::{Finding::*, *};
    use crate::{
        Calibration, Pair,
        gates::tests::{GATES, candidate, standard},
    };

    /// The findings on a product that is far worse than before by every measure.
    fn findings(loans: usize, was_learned: bool) -> Vec<Finding> {
        let worse = Some(Pair { served: 0.9, candidate: 0.5 });
        let mut product = ProductReport {
            figures: Some(Figures {
                calibration: Calibration::of([(0.1, false), (0.1, true)]),
                ..candidate()
            }),
            comparison: Some(Comparison {
                served_version: Version(1),
                customers: loans,
                outcomes: [loans / 2; 2],
                has_same_risks: false,
                auc: worse,
                certified: worse,
                drift: 1.0,
                bands: Vec::new(),
            }),
            ..ProductReport::default()
        };
        product.check("card", &GATES, was_learned.then(|| standard(None)), 0.0);
        product.checks.iter().map(|check| check.finding).collect()
    }

    #[test]
    fn only_gates_that_compare_judge_a_product_and_only_on_enough_loans() {
        assert_eq!(findings(5000, true), [Shown, Shown, Failed, Failed, Failed]);
        assert_eq!(findings(2000, true), [Shown, Shown, Shown, Failed, Failed]);
        assert_eq!(findings(500, true), [Shown; 5]);
        assert_eq!(findings(5000, false), [Shown; 5]);
    }
}
