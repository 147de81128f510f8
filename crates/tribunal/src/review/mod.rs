//! What reviewers and auditors ask of a version.

mod disclosure;
mod fairness;
mod members;
mod monitor;
mod outcomes;
pub mod own;
mod report;
mod verify;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Write a version's model report, as one HTML page or as JSON
    Report(report::Report),
    /// Write a page of each month's actions, defaults and drift, from the decision log
    Monitor(monitor::Monitor),
    /// Show a member how far its sealed values expose each of its columns, and whether it should grade
    Disclosure(disclosure::Disclosure),
    /// At a member: list what it has given, from its own store alone
    Audit(own::Own),
    /// Review the answers that were given, and the members' conduct
    #[command(subcommand)]
    Review(Review),
}

#[derive(Subcommand)]
pub enum Review {
    /// Show how often each group of customers got each action
    Fairness(fairness::Fairness),
    /// Write a page of each member's alerts, absences, vetoes, slowness, quota breaches and value
    Members(members::Members),
    /// Recompute answers from their receipts, with no cluster, and reject any that are forged
    Verify(verify::Verify),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Report(report) => report.run().await,
            Self::Monitor(monitor) => monitor.run().await,
            Self::Audit(own) => own.run().await,
            Self::Disclosure(disclosure) => disclosure.run().await,
            Self::Review(Review::Fairness(fairness)) => fairness.run().await,
            Self::Review(Review::Members(members)) => members.run().await,
            Self::Review(Review::Verify(verify)) => verify.run(),
        }
    }
}
