//! Scoring customers, and looking into their answers.

pub mod decisions;
mod explain;
mod reasons;
mod scoring;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Print the first few IDs on the served roster, one a line
    Customers(scoring::Customers),
    /// Score customers, and print one answer a line
    Score(scoring::Score),
    /// Score one customer, and show which members drove the decision
    Explain(explain::Explain),
    /// At the bank: write what a member needs for `reasons`, once for each version
    Slopes(reasons::Slopes),
    /// At a member: name the four of its own columns that counted most against a customer
    Reasons(reasons::Reasons),
    /// Look up or export the answers that gateways have given
    Decisions(decisions::Decisions),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Customers(customers) => customers.run().await,
            Self::Score(score) => score.run().await,
            Self::Explain(explain) => explain.run().await,
            Self::Slopes(slopes) => slopes.run().await,
            Self::Reasons(reasons) => reasons.run().await,
            Self::Decisions(decisions) => decisions.run().await,
        }
    }
}
