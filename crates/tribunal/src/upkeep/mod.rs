//! Setting up a real consortium, running its nodes, and mending it.

mod charters;
mod doctor;
mod keys;
mod ledger;
mod logs;
mod node;

use clap::Subcommand;

use crate::common::Target;

#[derive(Subcommand)]
pub enum Command {
    /// Make and use one member's own keys
    #[command(subcommand)]
    Keys(keys::Command),
    /// Draft, review and sign the charter
    #[command(subcommand)]
    Charter(charters::Command),
    /// Run one node, as in production
    Node(node::Run),
    /// Check data, certificates, the charter, stores, the ledger and every node, and say what to fix
    Doctor(doctor::Doctor),
    /// Strike a trainer or an embedder that is gone for good off the bank's list
    Forget {
        #[command(flatten)]
        target: Target,
        /// The address that it advertised
        address: String,
    },
    /// Bring a lost or old ledger up to the copy in the bank's store
    RestoreLedger(Target),
    /// Give up noisy labels that are lost, and spend the label epsilon again on new ones
    RedrawLabels(Target),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Keys(command) => command.run(),
            Self::Charter(command) => command.run(),
            Self::Node(_) => unreachable!("a node makes its own runtime"),
            Self::Doctor(doctor) => doctor.run().await,
            Self::Forget { target, address } => ledger::forget(&target, &address).await,
            Self::RedrawLabels(target) => ledger::redraw_labels(&target).await,
            Self::RestoreLedger(target) => ledger::restore_ledger(&target).await,
        }
    }
}
