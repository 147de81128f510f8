//! Scoring customers, and looking into their answers.

mod book;
pub mod decisions;
mod explain;
mod logged;
mod notice;
pub mod reasons;
mod receipts;
mod scoring;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Score some customers and print their answers, or write the whole book's to a file
    Score(scoring::Score),
    /// Show which members drove a decision, new or logged
    Explain(explain::Explain),
    /// At a member: name the four of its own columns that counted most against a customer
    Reasons(reasons::Reasons),
    /// Put together an adverse-action notice, as one ranked list of reason codes
    #[command(subcommand)]
    Notice(notice::Command),
    /// Look up or export the answers that gateways have given
    Decisions(decisions::Decisions),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Score(score) => score.run().await,
            Self::Explain(explain) => explain.run().await,
            Self::Reasons(reasons) => reasons.run().await,
            Self::Notice(notice) => notice.run().await,
            Self::Decisions(decisions) => decisions.run().await,
        }
    }
}
