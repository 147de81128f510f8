//! The repairs that change the ledger.

use anyhow::ensure;

use crate::common::Target;

pub async fn forget(target: &Target, address: &str) -> anyhow::Result<()> {
    let listed = target.operator()?.forget(address).await?;
    ensure!(listed, "no node has enlisted at {address}; `tribunal doctor` lists them");
    println!("Forgot {address}. If a node is still running there, it will enlist again.");
    Ok(())
}

pub async fn redraw_labels(target: &Target) -> anyhow::Result<()> {
    let privacy = target.operator()?.redraw_labels().await?;
    println!(
        "The next `tribunal train` will draw every noisy label afresh. `status` will then say: {privacy}"
    );
    Ok(())
}

pub async fn restore_ledger(target: &Target) -> anyhow::Result<()> {
    let version = target.operator()?.restore_ledger().await?;
    println!(
        "The ledger is restored{}.",
        version.map_or_else(String::new, |version| format!(", at version {version}"))
    );
    Ok(())
}
