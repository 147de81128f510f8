//! Setting up a real consortium, and running its nodes.

mod answered;
mod backups;
mod charters;
mod doctor;
mod keys;
mod logs;
mod mounted;
mod node;
mod relay;

use clap::Subcommand;
pub use node::keep_freed_memory;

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
    /// Copy a member's store into a folder, while its nodes run
    Backup(backups::Backup),
    /// Copy a backup into a member's store, while its nodes run. It deletes nothing
    Restore(backups::Restore),
    /// Stand before a Garage server, and close its peers' connections if it freezes
    Relay(relay::Relay),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Keys(command) => command.run(),
            Self::Charter(command) => command.run(),
            Self::Node(_) => unreachable!("a node makes its own runtime"),
            Self::Doctor(doctor) => doctor.run().await,
            Self::Backup(backup) => backup.run().await,
            Self::Restore(restore) => restore.run().await,
            Self::Relay(relay) => relay.run().await,
        }
    }
}
