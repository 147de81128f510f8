//! Finding one decision in the log, and working it out again from its record.

use anyhow::Context;
use charter::{CustomerId, Version};
use clap::Args;
use client::Answer;
use cluster::store::Store;
use decisions::{Day, Search};
use gateway::auditor::Auditor;
use serde_json::{Deserializer, Map, Value};

use crate::common::Target;

#[derive(Args)]
pub struct Logged {
    /// The logged decision with this `application_id`. Of several, the latest is taken
    #[arg(long, value_name = "ID")]
    application_id: Option<String>,
    /// This customer's latest logged decision
    #[arg(long = "logged", value_name = "CUSTOMER", allow_negative_numbers = true)]
    logged: Option<CustomerId>,
    /// Search only this day of the log, in UTC, which is much quicker
    #[arg(long, value_name = "YYYY-MM-DD")]
    day: Option<Day>,
}

impl Logged {
    /// The answer, with its explanation. It needs only the bank's store, and fails unless it is as logged.
    pub async fn recompute(&self, cluster: &Target) -> anyhow::Result<Answer> {
        let Self { application_id, logged: customer, day } = self;
        anyhow::ensure!(
            application_id.is_some() || customer.is_some(),
            "name a decision, with --application-id or --logged"
        );
        let search = Search {
            day: *day,
            customer: *customer,
            application_id: application_id.clone(),
            ..Search::default()
        };
        let (store, mut lines) = (Store::open(&cluster.config()?.store)?, Vec::new());
        search.print(&store, &mut lines).await?;
        let records: Vec<Map<String, Value>> =
            Deserializer::from_slice(&lines).into_iter().collect::<Result<_, _>>()?;
        let scored = records.into_iter().filter(|record| record.get("risk").is_some_and(Value::is_number));
        let record =
            scored.max_by_key(|record| record["time"].as_str().map(|it| it.trim_end_matches('Z').to_owned()));
        let record = record.context(
            "the log has no such decision, other than refusals. One takes a few seconds to arrive, and \
             `tribunal decisions --check` shows any gaps",
        )?;

        let version = Version(record["version"].as_u64().unwrap_or_default());
        let (charter, heads) = control::models::load(&store, version).await?;
        let answer = Auditor::new(charter, &heads)?.recompute_logged(version, &record);
        Ok(serde_json::from_value(answer.context("the record is not what its version gives")?)?)
    }
}
