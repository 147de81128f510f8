//! Handing in what has changed between versions. A member runs these against its own embedders.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    pin::pin,
    time::Duration,
};

use anyhow::{Context, ensure};
use charter::{Charter, CustomerId};
use clap::{Args, Subcommand};
use client::{Accepted, Intake, Served, Withheld};
use serde_json::json;

use crate::{
    common::{print, read_input},
    runs::progress::spinning,
};

/// An update that is not served by then draws a word of explanation.
const USUAL_WAIT: Duration = Duration::from_secs(10);
const WAITING: &str = "waiting for the gateways";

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
    /// After the store has lost updates: this ID was first sent after the log had reached this position
    #[arg(long, requires = "id", value_name = "POSITION")]
    made_after: Option<u64>,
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
    /// Whole rows, shaped like the member's table, as Parquet, CSV or NDJSON. Give - for standard input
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
                let (intake, rows) = (intake_in(&submitting.dir, &member)?, read_rows(&file)?);
                let is_blank = rows.trim_ascii().is_empty();
                submitting
                    .submit(intake, "updated", is_blank, async |intake, id| {
                        intake.update(id, rows.into()).await
                    })
                    .await
            }
            Self::Erase(Erase { submitting, customers }) => {
                let operator = cluster::config::OperatorConfig::in_folder(&submitting.dir)?;
                let charter: Charter = cluster::config::read(&operator.identity.charter)?;
                let intake = intake_in(&submitting.dir, &charter.label_holder)?;
                submitting
                    .submit(intake, "erased", false, async |intake, id| intake.erase(id, &customers).await)
                    .await
            }
        }
    }
}

impl Submitting {
    async fn submit(
        self,
        intake: Intake,
        done: &str,
        is_blank: bool,
        send: impl AsyncFnOnce(&Intake, &str) -> anyhow::Result<Accepted>,
    ) -> anyhow::Result<()> {
        let (id, made_after) = match self.id {
            Some(id) => (id, self.made_after.unwrap_or(0)),
            None => (random_id()?, intake.position().await?),
        };
        let intake = intake.made_after(made_after);
        let Accepted { rows, position, unknown, warnings, .. } =
            spinning("sending", send(&intake, &id)).await?;
        // Only the body can show that there is nothing to wait for. Of a repeat, an embedder may count too few rows.
        if is_blank {
            let nothing =
                json!({ "revision": 0, "rows": 0, "position": position, "unknown": [], "unmatched": 0 });
            return print(self.json, &nothing, "there were no rows, so nothing has changed");
        }
        warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        for customer in &unknown {
            eprintln!(
                "warning: the served version has no customer {customer}; the ID is kept off later versions"
            );
        }
        let rows = rows - unknown.len() as u64;
        let accepted =
            format!("it is durable at position {position} of the member's log, and need not be sent again");
        let mut served = pin!(intake.served_as(&id, position));
        let served = match spinning(WAITING, tokio::time::timeout(USUAL_WAIT, &mut served)).await {
            Ok(served) => served,
            Err(_) => {
                eprintln!(
                    "{accepted}; waiting for a coordinator and the gateways to take it up. A change of the bank's \
                     also waits for two other members' embedders to record it, or for one if there are only two others"
                );
                spinning(WAITING, served).await
            }
        };
        let unknown_fate = || {
            format!("it was accepted at position {position} with the ID {id}, but is not known to be served")
        };
        let Served { revision, withheld, unmatched } = served.with_context(unknown_fate)?;
        if let Some(unmatched @ 1..) = unmatched {
            eprintln!(
                "warning: {unmatched} of {rows} rows matched no customer. Such a row of the bank's adds one, and \
                 another member's waits until the bank does. If you meant known customers, check how the IDs are written"
            );
        }
        ensure!(
            withheld.rows == 0,
            "{}. The other rows are served, from position {position}",
            in_doubt(&withheld)
        );
        let customers = if rows == 1 { "customer" } else { "customers" };
        let in_words = format!(
            "{rows} {customers} {done}, as every live gateway shows from revision {revision} on (position {position} of the log)"
        );
        print(
            self.json,
            &json!({ "revision": revision, "rows": rows, "position": position, "unknown": unknown, "unmatched": unmatched }),
            in_words,
        )
    }
}

impl NewCustomers {
    pub async fn run(self) -> anyhow::Result<()> {
        let customers = intake_in(&self.dir, &self.member)?.new_customers().await?;
        let mut out = io::BufWriter::new(io::stdout().lock());
        customers.iter().try_for_each(|customer| writeln!(out, "{customer}"))?;
        Ok(out.flush()?)
    }
}

pub fn in_doubt(Withheld { rows, customers }: &Withheld) -> String {
    let named = Vec::from_iter(customers.iter().map(CustomerId::as_str)).join(", ");
    let more =
        rows.checked_sub(customers.len() as u64).filter(|&it| it > 0).map(|it| format!(" and {it} more"));
    format!(
        "the rows for {named}{} are withheld, since they may be from before those customers' erasure; if they are \
         customers again, hand in their present rows with `tribunal update`",
        String::from_iter(more)
    )
}

pub fn intake_in(dir: &Path, member: &str) -> anyhow::Result<Intake> {
    Ok(local::intake_in(dir, member)?.telling(|why| eprintln!("still trying the member's embedders ({why})")))
}

pub fn read_rows(file: &Path) -> anyhow::Result<Vec<u8>> {
    let (rows, name) = (read_input(file)?, file.display());
    ensure!(
        rows.len() <= client::MAX_UPDATE_BYTES,
        "{name} is too large for an update; split it, or refresh"
    );
    Ok(rows)
}

pub fn random_id() -> anyhow::Result<String> {
    Ok(format!("{:032x}", u128::from_le_bytes(local::random()?)))
}
