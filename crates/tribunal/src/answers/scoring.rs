//! `tribunal score`.

use std::{io::Write, path::PathBuf};

use charter::CustomerId;
use clap::Args;
use client::{Application, Client};
use control::operator::Choice;

use crate::common::{LoanTerms, Target};

#[derive(Args)]
pub struct Score {
    #[command(flatten)]
    cluster: Target,
    /// IDs, such as those that `tribunal export customers` prints
    #[arg(required_unless_present = "all", value_name = "CUSTOMER", allow_negative_numbers = true)]
    customers: Vec<CustomerId>,
    #[command(flatten)]
    terms: LoanTerms,
    /// Decide at this cut-off, within the charter's `policy.cutoff_range`
    #[arg(long, value_name = "P", value_parser = crate::common::share)]
    cutoff: Option<f64>,
    // This shows which panels dissent. It is off by default, since it lengthens every answer, by an amount that was
    // not measured. Turn it on to look into a flagged answer. See `journal/explanations.md`.
    /// Add each panel's risk
    #[arg(long)]
    explain: bool,
    // A receipt lets anyone recompute the answer without trusting the gateway. It is off by default, since each is
    // tens of kilobytes. Turn it on for a disputed or sampled decision. See `journal/receipts.md`.
    /// Add the panels, and a receipt that `tribunal review verify` can check
    #[arg(long)]
    receipt: bool,
    /// Score every customer on this machine, from the bank's store. No gateway is asked, and nothing is logged
    #[arg(long, requires = "out", conflicts_with_all = ["customers", "explain", "receipt"])]
    all: bool,
    /// With --all: a version that is still kept, or `candidate` for the one that awaits approval [default: the served one]
    #[arg(long, conflicts_with = "customers")]
    version: Option<Choice>,
    /// With --all: the Parquet file to write
    #[arg(long, value_name = "FILE", conflicts_with = "customers")]
    out: Option<PathBuf>,
}

impl Score {
    pub async fn run(self) -> anyhow::Result<()> {
        let loan = self.terms.loan();
        if let (true, Some(out)) = (self.all, &self.out) {
            return super::book::score(&self.cluster, self.version, (loan, self.cutoff), out).await;
        }
        let client = Client::new(self.cluster.gateways()?)?;
        let apply =
            |customer| Application { cutoff: self.cutoff, ..loan.application(customer, self.explain) };
        let applications: Vec<_> = self.customers.into_iter().map(apply).collect();
        if self.receipt {
            for application in &applications {
                writeln!(std::io::stdout(), "{}", client.receipt(application).await?)?;
            }
            return Ok(());
        }
        for answer in client.decide_all(&applications).await? {
            writeln!(std::io::stdout(), "{}", serde_json::to_string(&answer)?)?;
        }
        Ok(())
    }
}
