//! `tribunal repair former-erasures`.

use charter::CustomerId;
use clap::Args;

use crate::common::Target;

/// Of the erasures that only one member has under the bank's former key, those count whose customers you name.
#[derive(Args)]
pub struct FormerErasures {
    #[command(flatten)]
    target: Target,
    /// Everyone whom the bank has erased since the backup that its store was put back to
    #[arg(value_name = "CUSTOMER", allow_negative_numbers = true, required_unless_present = "nobody")]
    customers: Vec<CustomerId>,
    /// The bank has lost no erasure
    #[arg(long, conflicts_with = "customers")]
    nobody: bool,
}

impl FormerErasures {
    pub async fn run(self) -> anyhow::Result<()> {
        let customers = member::described::keys_in_every_form(&self.target.store()?, &self.customers).await?;
        self.target.operator()?.confirm_former_erasures(customers).await?;
        println!(
            "A lone erasure under the former key now counts only for those whom the bank has named. `train` goes on."
        );
        Ok(())
    }
}
