//! From the held-out customers' sealed embeddings to a candidate's figures.

use charter::{Charter, CustomerKey, MemberId};
use model::{Heads, Layer, alerts::Alerts, offer::Action, scoring::Recipe, verdict::Verdict};
use rayon::prelude::*;

use crate::{
    Answer, Baseline, ByHolders, Calibration, Figures, MemberFigures, Ranking, holders, lending::Applicants,
    scored::ScoredBatch, share,
};

/// The cut-offs that are tried each approve another such part of the customers.
const CUTOFFS: u32 = 40;

/// Every list about the held-out customers is in the order of `customers`, which rises.
pub struct Evidence<'a> {
    pub charter: &'a Charter,
    pub heads: &'a Heads,
    pub customers: Vec<CustomerKey>,
    pub defaulted: &'a [Option<bool>],
    pub alerts: &'a [Alerts],
    /// By member.
    pub embeddings: &'a [Vec<u8>],
    /// Today's, also for a history's customers, of whom some have left.
    pub holders: &'a [Option<holders::Holding>],
    /// The risks by a model of the bank's own columns. There are none if it could not be made.
    pub bank_alone: &'a [f32],
    /// The [loan terms](Charter::loan_terms) that the bank recorded, row by row. A null is read as the median, and draws no
    /// alert, since a customer who has had no loan would name its terms on applying.
    pub applications: Vec<f64>,
}

impl Evidence<'_> {
    /// What gateways will say of these customers, for comparing two versions. It leaves out the alerts that a loan's own terms
    /// draw, or the launch of a product would look like a worse model.
    pub fn answers(&self) -> Vec<Answer> {
        let verdicts = self.verdicts(&self.outputs(None));
        let answer = |((&customer, alerts), verdict): ((_, &Alerts), &Verdict)| {
            let certified = alerts.is_empty() && verdict.standing.is_firm();
            Answer { customer, loan: 0, risk: verdict.risk as f32, certified }
        };
        self.customers.iter().zip(self.alerts).zip(&verdicts).map(answer).collect()
    }

    fn is_alerted(&self, row: usize) -> bool {
        !self.alerts[row].is_empty() || self.has_unlearned_terms(row)
    }

    /// Whether gateways would refer this loan for its product, or for a field beyond the range that the heads know.
    fn has_unlearned_terms(&self, row: usize) -> bool {
        self.heads.alerts_with(Alerts::default(), self.terms_of(row)).out_of_range
    }

    /// `None` if there are no customers.
    pub fn figures(&self) -> Option<Figures> {
        let outputs = self.outputs(None);
        (!self.customers.is_empty()).then(|| self.measure(&outputs, &self.verdicts(&outputs)))
    }

    /// A history has no alerts, so its figures take the members' shares of them from today's customers.
    pub fn with_own_alerts(&self, mut figures: Figures) -> Figures {
        for (member, figures) in self.charter.everyone().iter().zip(&mut figures.members) {
            figures.alerted = self.alerted(member);
        }
        figures
    }

    pub(crate) fn terms_of(&self, row: usize) -> &[f64] {
        &self.applications[row * self.charter.loan_term_count()..][..self.charter.loan_term_count()]
    }

    /// By row, the cut-off of the loan's product, or else the charter's.
    fn cutoffs(&self) -> Vec<f64> {
        let recipe = Recipe::of(self.charter);
        (0..self.customers.len()).map(|row| recipe.at(self.terms_of(row), None).cutoff()).collect()
    }

    fn alerted(&self, member: MemberId) -> f64 {
        share(self.alerts.iter().map(|alerts| alerts.named().contains(member))).unwrap_or_default()
    }

    fn measure(&self, outputs: &[f32], verdicts: &[Verdict]) -> Figures {
        let (everyone, layer) = (self.charter.everyone(), Layer::of(self.charter));
        let alerted: Vec<_> = (0..self.customers.len()).map(|row| self.is_alerted(row)).collect();
        let scored =
            ScoredBatch::new(&layer, outputs, alerted.iter().copied().zip(self.defaulted.iter().copied()));
        let offered = outputs.chunks(layer.width()).map(|outputs| layer.assess(outputs).offer_risk);
        let applicants = Applicants {
            charter: self.charter,
            outputs,
            alerted: &alerted,
            defaulted: self.defaulted,
            bank_alone: self.bank_alone,
        };
        let (served, own) = (scored.served(), self.cutoffs());
        let approving = |parts| scored.at_approvals(f64::from(parts) / f64::from(CUTOFFS));
        let members = Vec::from_iter(everyone.iter()).into_par_iter();
        let ((members, by_holders), (lending, cutoffs)) = rayon::join(
            || {
                rayon::join(
                    || members.map(|it| self.member(it, verdicts, served.as_ref())).collect(),
                    || self.by_holders(&layer, outputs, verdicts),
                )
            },
            || rayon::join(|| applicants.lending(), || (1..CUTOFFS).into_par_iter().map(approving).collect()),
        );
        Figures {
            top_layer: self.charter.top_layer,
            customers: self.customers.len(),
            labelled: self.defaulted.iter().flatten().count(),
            default_rate: share(self.defaulted.iter().flatten().copied()),
            bench: scored.bench(),
            bank_alone: self.rank(self.bank_alone.iter().copied().map(f64::from)),
            calibration: scored.calibration(),
            offer_calibration: Calibration::of(self.known(offered)),
            baseline: Baseline::of(verdicts.iter().map(|verdict| verdict.risk)),
            at_cutoff: scored.at_cutoffs(self.charter.cutoff, |row| own[row]),
            cutoffs,
            policy: self.charter.policy.flagged,
            lending,
            at_own_cutoffs: (!self.charter.products.is_empty()).then(|| applicants.at_own_cutoffs(&own)),
            members,
            no_record: share(self.alerts.iter().map(|alerts| alerts.no_record)),
            by_holders,
            served,
        }
    }

    fn by_holders(&self, layer: &Layer, outputs: &[f32], verdicts: &[Verdict]) -> Vec<ByHolders> {
        let cutoffs = self.cutoffs();
        let action = |at: usize, outputs| layer.assess(outputs).action(&self.charter.policy, cutoffs[at]);
        let customer = |(at, outputs): (usize, _)| {
            let holders::Holding { holders, is_alerted } = (*self.holders.get(at)?)?;
            Some(holders::Customer {
                holders,
                defaulted: self.defaulted[at],
                is_referred: is_alerted
                    || self.has_unlearned_terms(at)
                    || action(at, outputs) == Action::Refer,
                risk: verdicts[at].risk,
                bank_alone: self.bank_alone.get(at).copied().map(f64::from),
            })
        };
        ByHolders::of(outputs.chunks(layer.width()).enumerate().filter_map(customer).collect())
    }

    fn member(&self, member: MemberId, verdicts: &[Verdict], served: Option<&Ranking>) -> MemberFigures {
        let muted = self.rank(self.verdicts(&self.outputs(Some(member))).iter().map(|verdict| verdict.risk));
        let could_flip = |verdict: &Verdict| verdict.standing.could_flip().contains(member);
        MemberFigures {
            name: self.charter.name(member).to_owned(),
            auc_without: muted.as_ref().map(|muted| muted.auc),
            value: served.zip(muted).map(|(served, muted)| served.auc - muted.auc),
            could_flip: share(verdicts.iter().map(could_flip)).unwrap_or_default(),
            alerted: self.alerted(member),
        }
    }

    /// A muted member gives every customer its average embedding.
    fn outputs(&self, muted: Option<MemberId>) -> Vec<f32> {
        let rows = self.customers.len();
        let mut embeddings: Vec<_> = self.embeddings.iter().map(|member| &member[..]).collect();
        let average =
            muted.map(|member| (member, average(&self.embeddings[member.index()], rows).repeat(rows)));
        if let Some((member, average)) = &average {
            embeddings[member.index()] = average;
        }
        Layer::of(self.charter).outputs(self.heads, &embeddings, &self.applications, rows)
    }

    fn verdicts(&self, outputs: &[f32]) -> Vec<Verdict> {
        let recipe = Recipe::of(self.charter);
        let verdict = |(row, outputs)| recipe.at(self.terms_of(row), None).layer().full(outputs);
        outputs.chunks(recipe.layer().width()).enumerate().map(verdict).collect()
    }

    fn rank(&self, risks: impl Iterator<Item = f64>) -> Option<Ranking> {
        Ranking::of(self.known(risks))
    }

    /// The risks of those who have a label, each with its label.
    fn known(&self, risks: impl Iterator<Item = f64>) -> impl Iterator<Item = (f64, bool)> {
        risks.zip(self.defaulted).filter_map(|(risk, &defaulted)| Some((risk, defaulted?)))
    }
}

/// Of embeddings, whose values are signed bytes.
fn average(embeddings: &[u8], rows: usize) -> Vec<u8> {
    let width = embeddings.len() / rows;
    let sum =
        |at: usize| embeddings[at..].iter().step_by(width).map(|&value| f64::from(value as i8)).sum::<f64>();
    (0..width).map(|at| (sum(at) / rows as f64).round() as i8 as u8).collect()
}
