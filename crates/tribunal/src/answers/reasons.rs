//! `tribunal export slopes` at the bank, and `tribunal reasons` at a member.

use std::{
    fmt,
    path::{Path, PathBuf},
};

use anyhow::Context;
use charter::{CustomerId, Revision, Role, Version};
use clap::Args;
use data::reasons::Reason;
use local::LocalCluster;
use member::reasons::{Notice, notices};
use serde::Serialize;

use crate::common::{Target, enter_node, read_input, write_file};

#[derive(Args)]
pub struct Slopes {
    #[command(flatten)]
    cluster: Target,
    /// Whom the file is for
    #[arg(long)]
    member: String,
    /// Any version that was published [default: the served one]
    #[arg(long)]
    version: Option<Version>,
    /// For the member's rows at this position in its log, as in a logged decision's `positions` [default: now]
    #[arg(long)]
    position: Option<u64>,
    /// With --position, that decision's `revision`. It matters for a customer who was later erased and added again
    #[arg(long, requires = "position")]
    revision: Option<u64>,
    /// The JSON file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Slopes {
    pub async fn run(self) -> anyhow::Result<()> {
        let (operator, revision) = (self.cluster.operator()?, self.revision.map(Revision));
        let slopes = operator.slopes_at(self.version, (self.position, revision), &self.member).await?;
        if operator.outline(slopes.version).await?.is_none() {
            eprintln!(
                "warning: the bank's store has lost the outline of version {}'s updates, so these slopes are not for a \
                 customer whom it added, or added again",
                slopes.version
            );
        }
        write_file(&self.out, serde_json::to_vec(&slopes)?)
    }
}

#[derive(Args)]
pub struct Reasons {
    /// The configuration of one of this member's trainers
    #[arg(long, value_name = "FILE", requires = "slopes", required_unless_present = "dir")]
    config: Option<PathBuf>,
    /// What the bank wrote with `tribunal export slopes`, for this member and the decision's version
    #[arg(long, value_name = "FILE", requires = "config")]
    slopes: Option<PathBuf>,
    /// Instead, play the bank and every member of a cluster that `up` started
    #[arg(long, conflicts_with = "config")]
    dir: Option<PathBuf>,
    /// With --dir, a version that the members can still explain [default: the served one]
    #[arg(long, conflicts_with = "config")]
    version: Option<Version>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// The member's file is read once for all of them
    #[arg(required = true, value_name = "CUSTOMER", allow_negative_numbers = true)]
    customers: Vec<CustomerId>,
}

#[derive(Default, Serialize)]
struct Notices {
    notices: Vec<Notice>,
}

impl Reasons {
    pub async fn run(self) -> anyhow::Result<()> {
        let mut all = Notices::default();
        for (config, slopes) in self.members().await? {
            all.notices.extend(notices(enter_node(&config)?, slopes, self.customers.clone()).await?);
        }
        all.notices.sort_by(|a, b| a.customer_id.cmp(&b.customer_id).then(b.log_odds.total_cmp(&a.log_odds)));
        crate::common::print(self.json, &all, &all)
    }

    /// A trainer's configuration for each member that is asked, and its slopes.
    async fn members(&self) -> anyhow::Result<Vec<(PathBuf, charter::Slopes)>> {
        if let (Some(config), Some(file)) = (&self.config, &self.slopes) {
            return Ok(vec![(config.clone(), read_slopes(file)?)]);
        }
        let target = Target { dir: self.dir.clone().unwrap_or_default() };
        let (cluster, operator) = (LocalCluster::open(&target.dir)?, target.operator()?);
        let (mut members, mut version) = (Vec::new(), self.version);
        for name in operator.members(version).await? {
            let trainer = cluster.nodes.iter().find(|node| node.member == name && node.role == Role::Trainer);
            if operator.charter.member(&name).is_none() {
                eprintln!(
                    "warning: {name} has been expelled, so only it can give its reasons, with --config"
                );
                continue;
            }
            let slopes = operator.slopes(version, &name).await?;
            version = Some(slopes.version);
            members.push((trainer.with_context(|| format!("{name} has no trainer"))?.config.clone(), slopes));
        }
        Ok(members)
    }
}

pub fn read_slopes(file: &Path) -> anyhow::Result<charter::Slopes> {
    serde_json::from_slice(&read_input(file)?)
        .with_context(|| format!("{} is not what `tribunal export slopes` writes", file.display()))
}

impl fmt::Display for Notices {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Notice {
            customer_id,
            version,
            member,
            log_odds,
            reasons,
            no_record,
            changed,
            stood,
            returned,
            ..
        } in &self.notices
        {
            writeln!(
                f,
                "{member} on customer {customer_id} in version {version}: {log_odds:+.2} log-odds in all"
            )?;
            for Reason { column, value, log_odds } in reasons {
                writeln!(f, "  {log_odds:+.2}  {column} = {value}")?;
            }
            if *stood.start() > 0 {
                writeln!(f, "  This explains the row in its update at position {}.", stood.start())?;
            }
            if let Some(revision) = returned {
                writeln!(
                    f,
                    "  This explains decisions from revision {revision}, which added the customer again."
                )?;
            }
            if *no_record {
                writeln!(f, "  It had no record of this customer.")?;
            }
            if let Some(how) = changed {
                writeln!(f, "  This explains the sealed data. The file has CHANGED since: {how}")?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}
