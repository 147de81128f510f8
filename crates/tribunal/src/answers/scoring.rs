//! `tribunal score`.

use std::io::Write;

use charter::CustomerId;
use clap::Args;
use client::{Application, Client};

use crate::common::{LoanTerms, Target};

#[derive(Args)]
pub struct Score {
    #[command(flatten)]
    cluster: Target,
    /// IDs, such as those that `tribunal export customers` prints
    #[arg(required = true, value_name = "CUSTOMER", allow_negative_numbers = true)]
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
}

impl Score {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = Client::new(self.cluster.gateways()?)?;
        let fields = self.terms.fields();
        let apply = |customer| Application {
            application: fields.as_ref(),
            cutoff: self.cutoff,
            ..Application::new(customer, self.explain)
        };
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
