//! `tribunal export slopes` at the bank, and `tribunal reasons` at a member.

use std::{
    fmt,
    path::{Path, PathBuf},
    str::FromStr,
};

use anyhow::Context;
use charter::{CustomerId, ExplainedRows, FormerPositions, Role, Version};
use clap::Args;
use control::models;
use data::reasons::{NO_REASON, Reason};
use decisions::{Day, Search};
use local::LocalCluster;
use member::reasons::{Notice, notices};
use serde::Serialize;
use serde_json::{Map, Value, json};

use super::decisions::witnessed;
use super::logged::scored_rows;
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
    /// For the row that a logged decision's `positions` name: 0 is the table's, and `null` is no record [default: each
    /// customer's latest]
    #[arg(long)]
    position: Option<Position>,
    /// With --position, that decision's `revision`. It matters only for a version from before release 5.0.0
    #[arg(long, requires = "position")]
    revision: Option<u64>,
    /// With --revision, that decision's day in UTC, which is much quicker
    #[arg(long, value_name = "YYYY-MM-DD", requires = "revision")]
    day: Option<Day>,
    /// The JSON file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

/// One of a decision's `positions`, as JSON spells it.
#[derive(Clone, Copy)]
pub struct Position(pub Option<u64>);

impl FromStr for Position {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        serde_json::from_str(text).map(Self).map_err(|_| "it must be a whole number, or `null`")
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        json!(self.0).fmt(f)
    }
}

impl Slopes {
    pub async fn run(self) -> anyhow::Result<()> {
        let operator = self.cluster.operator()?;
        let version = operator.or_served(self.version).await?;
        let slopes = match self.position {
            Some(Position(position)) => {
                operator.slopes_for(version, &self.member, self.rows_at(version, position).await?).await?
            }
            None => operator.slopes(Some(version), &self.member).await?,
        };
        write_file(&self.out, serde_json::to_vec(&slopes)?)
    }

    /// Under a version from before 5.0.0, a position may instead say how far the log had been served. Any decision from
    /// the same revision shows whether it does, and how far the bank's erasures had come.
    async fn rows_at(&self, version: Version, position: Option<u64>) -> anyhow::Result<ExplainedRows> {
        let store = self.cluster.store()?;
        let (Some(members), false) = (position, models::names_rows(&store, version).await?) else {
            return Ok(ExplainedRows::At(position));
        };
        let mut banks = None;
        if let Some(revision) = self.revision
            && let Some(record) =
                (Search { day: self.day, witnessed: witnessed(&self.cluster).await, ..Search::default() })
                    .first_at(&store, version, revision)
                    .await?
        {
            let rows = scored_rows(&record, &models::load(&store, version).await?.0)?;
            let Some(as_of) = rows.values().find_map(|it| it.as_of) else {
                return Ok(ExplainedRows::At(position));
            };
            banks = as_of.banks;
        }
        Ok(ExplainedRows::AsOf(FormerPositions { members, banks }))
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
    let parse = |json: &[u8]| {
        let mut slopes: Map<String, Value> = serde_json::from_slice(json)?;
        // Before 5.0.0, slopes said how far the member's log had been served, and much about the added customers.
        if let Some(cursor) = slopes.remove("cursor") {
            slopes.retain(|field, _| field != "added" && field != "in_doubt");
            slopes.insert("rows".into(), json!({"as_of": {"members": cursor["position"]}}));
        }
        serde_json::from_value(slopes.into())
    };
    parse(&read_input(file)?)
        .with_context(|| format!("{} is not what `tribunal export slopes` writes", file.display()))
}

impl fmt::Display for Notices {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Notice { customer_id, version, member, log_odds, reasons, no_record, changed, row, .. } in
            &self.notices
        {
            writeln!(
                f,
                "{member} on customer {customer_id} in version {version}: {log_odds:+.2} log-odds in all"
            )?;
            for Reason { column, value, log_odds } in reasons {
                writeln!(f, "  {log_odds:+.2}  {column} = {value}")?;
            }
            if let Some(position @ 1..) = row.position {
                writeln!(f, "  This explains the row in its update at position {position}.")?;
            }
            if *no_record {
                writeln!(f, "  It had no record of this customer.")?;
            } else if reasons.is_empty() {
                writeln!(f, "  {NO_REASON}")?;
            }
            if let Some(how) = changed {
                writeln!(f, "  This explains the sealed data. The file has CHANGED since: {how}")?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}
