//! What reviewers and auditors ask of a version.

mod auditing;
mod contributions;
mod disclosure;
pub mod evaluate;
mod fairness;
mod report;
mod strict_json;
mod tally;
mod towers;

use clap::Subcommand;

use crate::common::Reporting;

#[derive(Subcommand)]
pub enum Command {
    /// Write a version's model report, as one HTML page or as JSON
    Report(report::Report),
    /// Measure the served version on outcomes that training never saw
    Evaluate(evaluate::Evaluate),
    /// Show how often each group of customers got each action
    Fairness(fairness::Fairness),
    /// Show each member's alerts, silence and part in referrals
    Tally(Reporting),
    /// Write a version's heads to a file, for an auditor
    Heads(auditing::Heads),
    /// Write a member's towers and preprocessing to a folder, from its own store
    Towers(towers::Towers),
    /// Show a member what the bank could learn of each of its columns, before it joins or after a run
    Disclosure(disclosure::Disclosure),
    /// Write the values that the bank holds from one member, for every customer, as Parquet
    Contributions(contributions::Contributions),
    /// Recompute answers from their receipts, with no cluster, and reject any that are forged
    Verify(auditing::Verify),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Report(report) => report.run().await,
            Self::Evaluate(evaluate) => evaluate.run().await,
            Self::Fairness(fairness) => fairness.run().await,
            Self::Tally(target) => tally::run(&target).await,
            Self::Heads(heads) => heads.run().await,
            Self::Towers(towers) => towers.run().await,
            Self::Disclosure(disclosure) => disclosure.run().await,
            Self::Contributions(contributions) => contributions.run().await,
            Self::Verify(verify) => verify.run(),
        }
    }
}
