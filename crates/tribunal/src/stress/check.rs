//! `tribunal check`.

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use anyhow::{Context, ensure};
use check::{Archive, check};
use clap::Args;
use cluster::config;

use crate::common::Reporting;

#[derive(Args)]
pub struct Check {
    #[command(flatten)]
    target: Reporting,
    /// Files that `load --history` wrote
    #[arg(required = true, value_name = "HISTORY")]
    histories: Vec<PathBuf>,
    /// A member's store, as this file describes it [default: beside the bank's, under the member's name]
    #[arg(long, value_name = "MEMBER=FILE")]
    store: Vec<String>,
    /// How far the wall clocks of the machines that wrote the histories may differ
    #[arg(long, default_value_t = 0)]
    clock_skew_ms: u64,
}

impl Check {
    pub async fn run(self) -> anyhow::Result<()> {
        let mut stores = BTreeMap::new();
        for store in &self.store {
            let (member, file) = store.split_once('=').context("write --store as MEMBER=FILE")?;
            stores.insert(member.to_owned(), config::read(file.as_ref())?);
        }
        let archive = Archive::open(&self.target.cluster.config()?, &stores)?;
        let report = check(&archive, &self.histories, Duration::from_millis(self.clock_skew_ms)).await?;
        self.target.print(&report, &report)?;
        ensure!(report.violations.is_empty(), "a promise was broken");
        ensure!(
            report.retired.is_empty(),
            "some versions are gone; check sooner, or raise the charter's `keep_versions`"
        );
        ensure!(report.has_predictions(), "no answer holds a prediction, so the histories show nothing");
        Ok(())
    }
}
