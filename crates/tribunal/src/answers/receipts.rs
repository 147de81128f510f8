//! `tribunal decisions --receipt`: proof of a decision, made after the fact.

use std::{
    io::{self, Write},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bundle::History;
use charter::{Revision, Version};
use gateway::auditor::Auditor;
use serde::Deserialize;

use super::logged::Record;
use crate::{common::Target, runs::progress::progress_bar};

/// What it takes to prove the decisions of one version.
struct Prover {
    version: Version,
    history: History,
    auditor: Auditor,
}

/// Prints each as `score --receipt` would have, oldest version first. One that cannot be proved holds up no other.
pub async fn print(cluster: &Target, mut records: Vec<Record>) -> Result<()> {
    records.retain(|record| record["risk"].is_number());
    ensure!(!records.is_empty(), "the log has no such decision, other than refusals, which get no receipt");
    records.sort_by_key(|record| record["version"].as_u64());
    let (mut lacking, bar) = (records.len(), progress_bar().with_message("making receipts"));
    bar.set_length(records.len() as u64);
    bar.enable_steady_tick(Duration::from_secs(1));
    for records in records.chunk_by(|a, b| a["version"] == b["version"]) {
        let prover = match Prover::of(cluster, Version::deserialize(&records[0]["version"])?).await {
            Ok(prover) => prover,
            Err(error) => {
                bar.suspend(|| eprintln!("no receipt for {} decisions: {error:#}", records.len()));
                bar.inc(records.len() as u64);
                continue;
            }
        };
        for record in records {
            match prover.prove(record).await {
                Ok(answer) => {
                    let line = serde_json::to_string(&answer)?;
                    bar.suspend(|| writeln!(io::stdout(), "{line}"))?;
                    lacking -= 1;
                }
                Err(error) => {
                    bar.suspend(|| eprintln!("no receipt for the decision of {}: {error:#}", record["time"]))
                }
            }
            bar.inc(1);
        }
    }
    ensure!(lacking == 0, "{lacking} of {} decisions got no receipt", records.len());
    Ok(())
}

impl Prover {
    async fn of(cluster: &Target, version: Version) -> Result<Self> {
        let (operator, store) = (cluster.operator()?, cluster.store()?);
        let history = operator.history(version).await?;
        let (charter, heads) = control::models::load(&store, version).await?;
        let between = bundle::charters::between(&store, charter.digest(), &operator.charter).await?;
        let auditor = between.iter().fold(Auditor::new(charter, &heads)?, Auditor::with_later_charter);
        let auditor = auditor.with_later_charter(&operator.charter);
        Ok(Self { version, history, auditor })
    }

    async fn prove(&self, record: &Record) -> Result<Record> {
        let (version, revision) = (self.version, Revision::deserialize(&record["revision"])?);
        let customer = record["customer_id"].as_str().unwrap_or_default().parse()?;
        let held = self.history.receipt_at(revision, customer).await?;
        let (_, receipt) = (held
            .filter(|(inputs, _)| record["contributions"] == hex::encode(&inputs.contributions)))
        .with_context(|| match self.history.timeline().has_lost(revision) {
            true => format!(
                "the bank's store has lost the updates that version {version} had at revision {revision}"
            ),
            false => {
                format!("version {version} does not have, at revision {revision}, the values in that record")
            }
        })?;
        let answer = self.auditor.recompute_logged(version, record);
        let mut answer = Record::deserialize(answer.context("the record is not what its version gives")?)?;
        answer.insert("receipt".into(), serde_json::to_value(receipt)?);
        self.auditor.verify(answer.clone()).context("an auditor would reject it")?;
        Ok(answer)
    }
}
