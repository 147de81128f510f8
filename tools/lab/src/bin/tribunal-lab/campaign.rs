//! `tribunal-lab campaign`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, bail, ensure};
use clap::Args;
use cluster::config::Limits;

#[derive(Args)]
pub struct Campaign {
    /// Fixes the faults, the jobs and the traffic
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How long the faults and the load go on
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// Requests a second
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How long a request may wait at a gateway, and at least how long a member may take over a ping
    #[arg(long, default_value_t = Limits::default().deadline_ms)]
    deadline_ms: u64,
    /// Keep the logs and histories here [default: a temporary folder, kept only after a failure]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Keep the stores in an empty bucket, as `tribunal up --store` does
    #[arg(long, value_name = "FILE")]
    store: Option<PathBuf>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    program: crate::Program,
}

impl Campaign {
    pub async fn run(self) -> anyhow::Result<()> {
        let dir = match &self.dir {
            Some(dir) => dir.clone(),
            None => tempfile::TempDir::with_prefix("tribunal-campaign-")?.keep(),
        };
        let failed =
            || format!("seed {} failed, and left its logs and histories in {}", self.seed, dir.display());
        self.wage(dir.clone()).await.with_context(failed)?;
        if self.dir.is_none() {
            std::fs::remove_dir_all(dir)?;
        }
        Ok(())
    }

    async fn wage(&self, dir: PathBuf) -> anyhow::Result<()> {
        let campaign = lab::campaign::Campaign {
            dir,
            program: self.program.find()?,
            seed: self.seed,
            length: Duration::from_secs(self.seconds),
            per_second: self.rate.into(),
            limits: Limits { deadline_ms: self.deadline_ms, ..Limits::default() },
            store: self.store.as_deref().map(cluster::config::read).transpose()?,
        };
        let report = tokio::select! {
            report = campaign.run(|at, event| eprintln!("{:6.1} s  {event}", at.as_secs_f64())) => report?,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        };
        let text = if self.json { serde_json::to_string(&report)? } else { report.to_string() };
        println!("{}", text.trim_end());
        ensure!(report.check.is_clean(), "a promise was broken");
        Ok(())
    }
}
