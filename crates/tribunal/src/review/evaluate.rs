//! `tribunal evaluate`: how good the served answers are, by outcomes that training never saw.

use std::{fmt, path::PathBuf};

use anyhow::ensure;
use clap::Args;
use client::{Answer, Application, Client, Fields, Prediction, Status};
use data::{LoanTerms, Roster, Source};
use serde::Serialize;

use crate::common::Reporting;

#[derive(Args)]
pub struct Evaluate {
    #[command(flatten)]
    target: Reporting,
    /// The folder that training read. Customers with a label there are left out
    #[arg(long)]
    data: PathBuf,
    /// A folder with the label holder's file, as it is once more outcomes are known
    #[arg(long, value_name = "DATA")]
    outcomes: PathBuf,
}

impl Evaluate {
    pub async fn run(self) -> anyhow::Result<()> {
        let operator = self.target.cluster.operator()?;
        let (bank, names) = (operator.charter.label_holder.clone(), &operator.charter.application);
        let (earlier, seen) = Source::find(&self.data, &bank)?.labels()?;
        let source = Source::find(&self.outcomes, &bank)?;
        let (later, outcomes) = source.labels()?;
        let later = Roster::for_inspection(&later)?;
        let unseen = earlier.iter().zip(seen).filter(|(_, label)| label.is_none());
        let (customers, defaults): (Vec<_>, Vec<_>) = unseen
            .filter_map(|(customer, _)| Some((customer, outcomes[later.row(customer)?.0 as usize]?)))
            .unzip();
        ensure!(
            !customers.is_empty(),
            "no customer has a null label in --data and an outcome in --outcomes. \
            To try this, run `tribunal synth` twice, with `--unlabelled 0.1` for --data"
        );
        // An outcome belongs to a loan, so each customer applies for the one that is recorded beside it.
        let terms = LoanTerms::read(&source, names, &later)?;
        let recorded = |&customer| -> Fields {
            let values = names.iter().zip(terms.pick(later.row(customer).as_slice()));
            values
                .filter_map(|(name, value)| Some((name.clone(), serde_json::Number::from_f64(value)?)))
                .collect()
        };
        let fields: Vec<_> = customers.iter().map(recorded).collect();
        let apply = |(&customer, fields)| Application {
            application: Some(fields),
            ..Application::new(customer, false)
        };
        let applications: Vec<_> = customers.iter().zip(&fields).map(apply).collect();
        let answers = Client::new(self.target.cluster.gateways()?)?.decide_all(&applications).await?;
        let quality = Quality::of(&answers, defaults);
        self.target.print(&quality, &quality)
    }
}

/// All but `applicants` and `auc` are shares.
#[derive(Serialize)]
pub struct Quality {
    applicants: usize,
    auc: f64,
    approved: f64,
    certified: f64,
    certified_of_approvals: f64,
    certified_of_declines: f64,
    alerted: f64,
}

impl Quality {
    pub fn of(answers: &[Answer], defaults: impl IntoIterator<Item = bool>) -> Self {
        let share = |among: Option<Prediction>, chosen: fn(&Answer) -> bool| {
            let among = || answers.iter().filter(|answer| among.is_none() || answer.prediction == among);
            among().filter(|answer| chosen(answer)).count() as f64 / among().count().max(1) as f64
        };
        let certified = |answer: &Answer| answer.status == Status::Certified;
        let scored =
            answers.iter().zip(defaults).filter_map(|(answer, default)| Some((answer.risk?, default)));
        Self {
            applicants: answers.len(),
            auc: report::auc(&scored.collect::<Vec<_>>()),
            approved: share(None, |answer| answer.prediction == Some(Prediction::Approve)),
            certified: share(None, certified),
            certified_of_approvals: share(Some(Prediction::Approve), certified),
            certified_of_declines: share(Some(Prediction::Decline), certified),
            alerted: share(None, |answer| !answer.alerts.is_empty()),
        }
    }
}

impl fmt::Display for Quality {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [approved, certified, of_approvals, of_declines] =
            [self.approved, self.certified, self.certified_of_approvals, self.certified_of_declines]
                .map(|share| 100.0 * share);
        write!(
            f,
            "AUC {:.3}. Approved {approved:.0}%. Certified {certified:.0}% ({of_approvals:.0}% of approvals, \
             {of_declines:.0}% of declines).",
            self.auc
        )
    }
}
