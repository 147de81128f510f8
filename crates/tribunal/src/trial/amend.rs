//! `tribunal amend`.

use clap::Args;
use local::{Change, Lifetime, LocalCluster};

use crate::common::Target;

#[derive(Args)]
#[command(
    after_help = "A trial has every member's keys, so this signs for them all, and restarts the nodes one \
    replica at a time. In a real consortium each member does its own part, starting from `tribunal charter amend`."
)]
pub struct Amend {
    #[command(flatten)]
    target: Target,
    /// Leave this member out. Answers are degraded until the next training
    #[arg(long, value_name = "MEMBER")]
    expel: Option<String>,
    /// Add this member, whose table must be in the cluster's data folder
    #[arg(long, value_name = "MEMBER")]
    admit: Option<String>,
    /// Set a term, as in --set cutoff=0.1. May be repeated
    #[arg(long, value_name = "FIELD=VALUE")]
    set: Vec<String>,
}

impl Amend {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self { target, expel, admit, set } = self;
        let change = Change { terms: set, expel, admit };
        if let Some(expelled) = &change.expel {
            // Otherwise the gateways would find two members missing, and refuse every application.
            let other = lacking(&target).await.into_iter().find(|name| name != expelled);
            if let Some(name) = other {
                anyhow::bail!(
                    "{name} is already missing from the served version, so expelling {expelled} would stop the \
                     scoring; bring it back or run `tribunal train` first"
                );
            }
        }
        // That may have taken a while, in which another amendment may have changed the nodes.
        let mut cluster = LocalCluster::open(&target.dir)?;
        if cluster.gateways.len() < 2 {
            eprintln!("warning: with one replica of each role, the restarts will cost some answers");
        }
        let charter = cluster.amend(&change, Lifetime::Detached).await?;
        eprintln!(
            "Every node has the charter {:.32}, of {}. The served version keeps the terms that it was made under.",
            charter.digest(),
            charter.member_names().join(", ")
        );
        if let Some(expelled) = &change.expel {
            eprintln!(
                "While a version with {expelled} is served, answers are degraded and name it as missing."
            );
        }
        eprintln!("Next: tribunal train --dir {}", target.dir.display());
        Ok(())
    }
}

/// The served version's members that are expelled already, or that no gateway can hear. A cluster that is down has none.
async fn lacking(target: &Target) -> Vec<String> {
    let Ok(operator) = target.operator() else { return Vec::new() };
    let mut names = operator.status().await.map(|status| status.expelled).unwrap_or_default();
    names.extend(operator.charter.names(operator.lacking_everywhere().await.unwrap_or_default()));
    names
}
