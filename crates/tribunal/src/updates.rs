//! Handing in what has changed between versions. A member runs these against its own embedders.

use std::{
    io::{self, Write},
    path::PathBuf,
    pin::pin,
    time::Duration,
};

use anyhow::{Context, ensure};
use charter::{Charter, CustomerId};
use clap::{Args, Subcommand};
use client::{Accepted, Intake};
use serde_json::json;

use crate::common::{print, read_input};

/// An update that is not served by then draws a word of explanation.
const USUAL_WAIT: Duration = Duration::from_secs(10);

#[derive(Subcommand)]
pub enum Command {
    /// Hand in a member's changed rows, and wait until every live gateway serves them
    Update(Update),
    /// At the bank: make customers unknown in every kept version
    Erase(Erase),
}

#[derive(Args)]
pub struct Submitting {
    /// The folder that `up` made, or the one that holds the member's updates.toml
    #[arg(long)]
    dir: PathBuf,
    /// Names this submission, so that running the command again applies it only once. The default is random
    #[arg(long)]
    id: Option<String>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct Update {
    #[command(flatten)]
    submitting: Submitting,
    /// Whose rows these are
    #[arg(long)]
    member: String,
    /// Whole rows, shaped like the member's table, as Parquet or CSV. Give - for standard input
    file: PathBuf,
}

#[derive(Args)]
pub struct Erase {
    #[command(flatten)]
    submitting: Submitting,
    #[arg(required = true, value_name = "CUSTOMER", allow_negative_numbers = true)]
    customers: Vec<CustomerId>,
}

#[derive(Args)]
pub struct NewCustomers {
    /// The folder that `up` made, or the one that holds the member's updates.toml
    #[arg(long)]
    dir: PathBuf,
    /// Whose missing rows to list
    #[arg(long)]
    member: String,
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Update(Update { submitting, member, file }) => {
                let (intake, rows) = (local::intake_in(&submitting.dir, &member)?, read_input(&file)?);
                ensure!(
                    rows.len() <= client::MAX_UPDATE_BYTES,
                    "{} is too large for an update; split it, or refresh",
                    file.display()
                );
                submitting.submit(&intake, "updated", async |id| intake.update(id, rows.into()).await).await
            }
            Self::Erase(Erase { submitting, customers }) => {
                let operator = cluster::config::OperatorConfig::in_folder(&submitting.dir)?;
                let charter: Charter = cluster::config::read(&operator.identity.charter)?;
                let intake = local::intake_in(&submitting.dir, &charter.label_holder)?;
                submitting.submit(&intake, "erased", async |id| intake.erase(id, &customers).await).await
            }
        }
    }
}

impl Submitting {
    async fn submit(
        self,
        intake: &Intake,
        done: &str,
        send: impl AsyncFnOnce(&str) -> anyhow::Result<Accepted>,
    ) -> anyhow::Result<()> {
        let id = self
            .id
            .map_or_else(|| local::random().map(|id| format!("{:032x}", u128::from_le_bytes(id))), Ok)?;
        let Accepted { rows, position } = send(&id).await?;
        let accepted =
            format!("it is durable at position {position} of the member's log, and need not be sent again");
        let mut served = pin!(intake.served(position));
        let revision = match tokio::time::timeout(USUAL_WAIT, &mut served).await {
            Ok(revision) => revision,
            Err(_) => {
                eprintln!("{accepted}; waiting for a coordinator and the gateways to take it up");
                served.await
            }
        };
        let revision = revision.with_context(|| format!("{accepted}, but it is not known to be served"))?;
        let customers = if rows == 1 { "customer" } else { "customers" };
        let in_words =
            format!("{rows} {customers} {done}, as every live gateway shows from revision {revision} on");
        print(self.json, &json!({ "revision": revision, "rows": rows, "position": position }), in_words)
    }
}

impl NewCustomers {
    pub async fn run(self) -> anyhow::Result<()> {
        let customers = local::intake_in(&self.dir, &self.member)?.new_customers().await?;
        let mut out = io::stdout().lock();
        Ok(customers.iter().try_for_each(|customer| writeln!(out, "{customer}"))?)
    }
}
