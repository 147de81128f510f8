//! `tribunal repair`: what an operator does after a loss, or a false alarm.

mod alerts;
mod former_erasures;
mod ledger;
mod lost_updates;
mod streams;

use clap::Subcommand;

pub use self::alerts::advise_on_voiding;
use self::lost_updates::LostUpdates;
use crate::common::Target;

#[derive(Subcommand)]
pub enum Command {
    /// Strike a trainer or an embedder that is gone for good off the bank's list
    Forget {
        #[command(flatten)]
        target: Target,
        /// The address that it advertised
        address: String,
    },
    /// Bring a lost or old ledger up to the copy in the bank's store
    RestoreLedger(Target),
    /// Hand in again the updates and erasures that a member's store has lost
    LostUpdates(LostUpdates),
    /// After the bank has replaced its secret, say whom it had erased under the former one
    FormerErasures(former_erasures::FormerErasures),
    /// Give up noisy labels that are lost, and spend the label epsilon again on new ones
    RedrawLabels(Target),
    /// End alerts on a member that you have looked into, and publish a refresh without them
    ClearAlerts(alerts::ClearAlerts),
    /// Have the alerts forget what a member's broken table showed in one run, and publish a refresh
    VoidRun(alerts::VoidRun),
    /// Take into the decision log `unvouched` streams that you have copied back from an archive
    Vouch(streams::Vouch),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Forget { target, address } => ledger::forget(&target, &address).await,
            Self::RestoreLedger(target) => ledger::restore_ledger(&target).await,
            Self::LostUpdates(lost) => lost.run().await,
            Self::FormerErasures(erased) => erased.run().await,
            Self::RedrawLabels(target) => ledger::redraw_labels(&target).await,
            Self::ClearAlerts(clear) => clear.run().await,
            Self::VoidRun(void) => void.run().await,
            Self::Vouch(vouch) => vouch.run().await,
        }
    }
}
