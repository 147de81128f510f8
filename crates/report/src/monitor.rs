//! How the served versions have done with real applicants, month by month.
//!
//! [`Tallies`] takes the decision log one answer at a time, in any order. It keeps a few sums for each month, and one
//! answer for each application whose outcome is known, so its size does not depend on the log's.

use std::collections::{BTreeMap, BTreeSet};

use charter::Version;
use chrono::{DateTime, Datelike};
use model::offer::Action;
use serde::{Deserialize, Serialize};

use crate::{
    Baseline, Calibration, Challenge, Challenges, DatedOutcomes, Ranking, Vintages,
    stability::{self, Shares},
    vintages::Answered,
};

/// One answer in the decision log.
#[derive(Clone, Copy)]
pub struct Served {
    pub unix_us: i64,
    pub version: Version,
    pub action: Action,
    /// A refusal has none.
    pub risk: Option<f64>,
    /// The application's place among the outcomes, if it is there, and a hash of its token and its customer.
    pub outcome: Option<(usize, u64)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Monitoring {
    /// By `YYYY-MM`, in UTC.
    pub months: BTreeMap<String, Month>,
    /// Of all months together.
    pub outcomes: Option<Outcomes>,
    pub calibration: Option<Calibration>,
    /// The outcomes whose application has no prediction in the log.
    pub unmatched_outcomes: usize,
    /// The outcomes whose `application_id` was used for several customers, or by several tokens.
    pub ambiguous_outcomes: usize,
    /// What the log lacks, in words.
    pub gaps: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub challenge: Option<Challenge>,
    /// Defaults by months on book, if the outcomes have dates. Every outcome above is then a loan's at the horizon.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vintages: Option<Vintages>,
}

/// What the lender knows of how its loans have done.
pub enum Known {
    /// Whether each has defaulted, or `None` while that is not known.
    Final(Vec<Option<bool>>),
    Dated(DatedOutcomes),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Month {
    /// One for each application, however often it was sent.
    pub answers: u64,
    /// The number of answers with each action. A refusal's is `refer`.
    pub actions: BTreeMap<String, u64>,
    pub refused: u64,
    pub versions: BTreeSet<Version>,
    /// Of the applications that were answered in this month, whenever they defaulted.
    pub outcomes: Option<Outcomes>,
    /// The population stability index of the applicants' risks, each against their own version's baseline.
    pub drift: Option<f64>,
    /// The predictions that `drift` leaves out, because their version has no baseline.
    pub without_baseline: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcomes {
    pub applications: usize,
    pub default_rate: f64,
    /// The mean of the same applications' risks.
    pub predicted_rate: f64,
    /// How far chance alone would put the two apart, if the risks were true.
    pub standard_error: f64,
    pub auc: Option<f64>,
}

pub struct Tallies {
    baselines: BTreeMap<Version, Baseline>,
    known: Known,
    /// One for each outcome.
    predictions: Vec<Prediction>,
    months: BTreeMap<(i32, u32), Sums>,
}

/// What the log holds under one `application_id`.
#[derive(Clone, Copy)]
enum Prediction {
    Absent,
    Last {
        unix_us: i64,
        risk: f64,
        action: Action,
        asker: u64,
    },
    /// Lenders choose their own IDs, so two may choose the same, and one must not replace the other's decision.
    Ambiguous,
    /// It is for another product than the one that is asked about.
    LeftOut,
}

#[derive(Default)]
struct Sums {
    actions: [u64; Action::ALL.len()],
    refused: u64,
    versions: BTreeSet<Version>,
    without_baseline: u64,
    /// How many applicants each band of risk should have had, and had.
    expected: Shares,
    found: Shares,
}

impl Tallies {
    pub fn new(baselines: BTreeMap<Version, Baseline>, known: Known) -> Self {
        let outcomes = match &known {
            Known::Final(defaulted) => defaulted.len(),
            Known::Dated(dated) => dated.loans.len(),
        };
        Self { baselines, predictions: vec![Prediction::Absent; outcomes], known, months: BTreeMap::new() }
    }

    pub fn add(&mut self, served: Served) {
        let sums = self.months.entry(month_of(served.unix_us)).or_default();
        sums.actions[served.action as usize] += 1;
        sums.versions.insert(served.version);
        let Some(risk) = served.risk else { return sums.refused += 1 };
        match self.baselines.get(&served.version) {
            Some(baseline) => {
                sums.expected.iter_mut().zip(baseline.shares).for_each(|(sum, share)| *sum += share);
                baseline.add(risk, &mut sums.found);
            }
            None => sums.without_baseline += 1,
        }
        let Some((at, asker)) = served.outcome else { return };
        self.predictions[at] = match self.predictions[at] {
            settled @ (Prediction::Ambiguous | Prediction::LeftOut) => settled,
            Prediction::Last { asker: earlier, .. } if earlier != asker => Prediction::Ambiguous,
            last @ Prediction::Last { unix_us, .. } if unix_us > served.unix_us => last,
            _ => Prediction::Last { unix_us: served.unix_us, risk, action: served.action, asker },
        };
    }

    /// Leaves out the outcome at this place, as if the file did not have it.
    pub fn leave_out(&mut self, at: usize) {
        self.predictions[at] = Prediction::LeftOut;
        self.forget_loan(at);
    }

    /// Once one token's answers have been added: keeps the loans that have none out of the vintages, although they have
    /// dates of their own. Only the log can say whose a loan is.
    pub fn leave_out_the_unanswered(&mut self) {
        for at in 0..self.predictions.len() {
            if matches!(self.predictions[at], Prediction::Absent) {
                self.forget_loan(at);
            }
        }
    }

    fn forget_loan(&mut self, at: usize) {
        if let Known::Dated(dated) = &mut self.known {
            (dated.loans[at].began, dated.loans[at].is_null) = (None, false);
        }
    }

    fn answers(&self) -> Vec<Option<Answered>> {
        let answer = |prediction: &Prediction| match *prediction {
            Prediction::Last { unix_us, action, .. } => {
                DateTime::from_timestamp_micros(unix_us).map(|it| Answered { day: it.date_naive(), action })
            }
            _ => None,
        };
        self.predictions.iter().map(answer).collect()
    }

    /// Once the whole log has been added: the place of an outcome whose null only the lender can explain.
    pub fn unclear_null(&self) -> Option<usize> {
        let Known::Dated(dated) = &self.known else { return None };
        dated.unclear_null(&self.answers())
    }

    /// Ends the count. A challenger, which comes with its name in words, is judged on the same outcomes.
    pub fn finish(self, gaps: Vec<String>, challenger: Option<(Challenges, String)>) -> Monitoring {
        let answers = self.answers();
        let (vintages, defaulted) = match self.known {
            Known::Final(defaulted) => (None, defaulted),
            Known::Dated(dated) => {
                let (vintages, at_horizon) = dated.judge(&answers);
                (Some(vintages), at_horizon)
            }
        };
        let challenge = challenger.map(|(challenges, name)| challenges.finish(name, &defaulted));
        let (mut known, mut unmatched_outcomes, mut ambiguous_outcomes) =
            (BTreeMap::<_, Vec<_>>::new(), 0, 0);
        for pair in self.predictions.into_iter().zip(defaulted) {
            match pair {
                (Prediction::Last { unix_us, risk, .. }, Some(defaulted)) => {
                    known.entry(month_of(unix_us)).or_default().push((risk, defaulted))
                }
                // With dates, a loan that is still running has an outcome too.
                (_, None) if vintages.is_none() => {}
                (Prediction::Last { .. }, None) | (Prediction::LeftOut, _) => {}
                (Prediction::Absent, _) => unmatched_outcomes += 1,
                (Prediction::Ambiguous, _) => ambiguous_outcomes += 1,
            }
        }
        let month = |((year, month), sums): (_, Sums)| {
            let outcomes = known.get(&(year, month)).and_then(|known| Outcomes::of(known));
            (format!("{year}-{month:02}"), sums.into_month(outcomes))
        };
        let months = self.months.into_iter().map(month).collect();
        let known: Vec<_> = known.into_values().flatten().collect();
        Monitoring {
            months,
            outcomes: Outcomes::of(&known),
            calibration: Calibration::of(known),
            unmatched_outcomes,
            ambiguous_outcomes,
            gaps,
            challenge,
            vintages,
        }
    }
}

impl Sums {
    fn into_month(self, outcomes: Option<Outcomes>) -> Month {
        let measured: f64 = self.found.iter().sum();
        let [expected, found] = [self.expected, self.found].map(|sums| sums.map(|sum| sum / measured));
        Month {
            answers: self.actions.iter().sum(),
            actions: Action::ALL.map(|action| (action.name().into(), self.actions[action as usize])).into(),
            refused: self.refused,
            versions: self.versions,
            outcomes,
            drift: (measured > 0.0).then(|| stability::index(expected, found)),
            without_baseline: self.without_baseline,
        }
    }
}

impl Month {
    pub fn share(&self, action: Action) -> f64 {
        self.actions[action.name()] as f64 / self.answers as f64
    }
}

impl Outcomes {
    pub(crate) fn of(known: &[(f64, bool)]) -> Option<Self> {
        let count = known.len() as f64;
        Some(Self {
            applications: known.len(),
            default_rate: crate::share(known.iter().map(|&(_, defaulted)| defaulted))?,
            predicted_rate: known.iter().map(|(risk, _)| risk).sum::<f64>() / count,
            standard_error: known.iter().map(|(risk, _)| risk * (1.0 - risk)).sum::<f64>().sqrt() / count,
            auc: Ranking::of(known.iter().copied()).map(|ranking| ranking.auc),
        })
    }
}

fn month_of(unix_us: i64) -> (i32, u32) {
    let time = DateTime::from_timestamp_micros(unix_us).unwrap_or_default();
    (time.year(), time.month())
}

#[cfg(test)]
mod tests {
    use super::*;

    const FEBRUARY_US: i64 = 31 * 86_400_000_000;

    fn risks(factor: f64) -> impl Iterator<Item = f64> {
        (1..=100).map(move |at| factor * f64::from(at) / 400.0)
    }

    #[test]
    fn each_applicant_is_compared_with_the_baseline_of_their_own_version() {
        let baselines =
            [(1, 1.0), (2, 2.0)].map(|(at, factor)| (Version(at), Baseline::of(risks(factor)).unwrap()));
        let mut tallies = Tallies::new(baselines.into(), Known::Final(Vec::new()));
        for (unix_us, version, factor) in
            [(0, 1, 1.0), (0, 2, 2.0), (0, 3, 3.0), (FEBRUARY_US, 1, 2.0), (FEBRUARY_US, 2, 3.9)]
        {
            for risk in risks(factor).map(Some) {
                tallies.add(Served {
                    unix_us,
                    version: Version(version),
                    action: Action::Approve,
                    risk,
                    outcome: None,
                });
            }
        }
        let monitoring = tallies.finish(Vec::new(), None);
        let [january, february] = ["1970-01", "1970-02"].map(|name| &monitoring.months[name]);
        assert!(january.drift.unwrap() < 1e-9 && february.drift.unwrap() > 0.25, "{monitoring:?}");
        assert_eq!((january.answers, january.without_baseline), (300, 100));
        let page = monitoring.page().unwrap();
        assert!(page.contains("In 1970-02, applicants had drifted") && page.contains("1970-01\n</text>"));
    }

    #[test]
    fn an_outcome_counts_once_against_the_last_prediction_for_its_application() {
        let mut tallies = Tallies::new(
            BTreeMap::new(),
            Known::Final(vec![Some(true), Some(false), None, Some(true), Some(true)]),
        );
        let answers = [
            (FEBRUARY_US, Some(0.3), 0),
            (FEBRUARY_US - 1, Some(0.9), 0),
            (FEBRUARY_US + 1, None, 0),
            (FEBRUARY_US, Some(0.1), 1),
            (FEBRUARY_US, Some(0.5), 2),
        ];
        for (unix_us, risk, at) in answers {
            tallies.add(Served {
                unix_us,
                version: Version(1),
                action: Action::Refer,
                risk,
                outcome: Some((at, 0)),
            });
        }
        for asker in [1, 2, 1] {
            let (version, outcome) = (Version(1), Some((4, asker)));
            tallies.add(Served { unix_us: 0, version, action: Action::Refer, risk: Some(0.5), outcome });
        }
        let Monitoring { months, outcomes, unmatched_outcomes, ambiguous_outcomes, .. } =
            tallies.finish(Vec::new(), None);
        let Outcomes { applications, default_rate, predicted_rate, auc, .. } = outcomes.unwrap();
        assert_eq!((applications, default_rate, predicted_rate, auc), (2, 0.5, 0.2, Some(1.0)));
        assert_eq!((months["1970-01"].outcomes, months["1970-02"].outcomes), (None, outcomes));
        assert_eq!((unmatched_outcomes, ambiguous_outcomes, months["1970-02"].refused), (1, 1, 1));
    }

    #[test]
    fn one_tokens_vintages_have_only_the_loans_that_it_asked_about() {
        let began = chrono::NaiveDate::from_ymd_opt(1970, 1, 1);
        let loans = vec![crate::LoanDates { began, defaulted: None, is_null: false }; 3];
        let dated =
            DatedOutcomes { loans, as_of: began.unwrap(), horizon_months: 3, nulls: None, last_zero: None };
        let mut tallies = Tallies::new(BTreeMap::new(), Known::Dated(dated));
        let (version, outcome) = (Version(1), Some((1, 0)));
        tallies.add(Served { unix_us: 0, version, action: Action::Approve, risk: Some(0.1), outcome });
        tallies.leave_out_the_unanswered();
        let monitoring = tallies.finish(Vec::new(), None);
        assert_eq!(
            (monitoring.vintages.unwrap().months["1970-01"].loans, monitoring.unmatched_outcomes),
            (1, 2)
        );
    }
}
