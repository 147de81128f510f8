//! `tribunal-lab churn` and `feed`.

use std::{fs, path::PathBuf};

use anyhow::Context;
use clap::Args;
use data::synth::{Settings, World};
use lab::churn::Pace;

#[derive(Args)]
#[command(mut_arg("customers", |it| it.required(false).required_unless_present("world")))]
pub struct Churn {
    /// The folder of a running trial cluster that serves a version
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    pace: Pace,
    /// Only this member sends rows
    #[arg(long)]
    member: Option<String>,
    /// One of the files that `tribunal synth --streamed` wrote. For any other world, repeat the options of `synth`
    #[arg(long, value_name = "FILE")]
    world: Option<PathBuf>,
    #[command(flatten)]
    settings: Option<Settings>,
}

impl Churn {
    pub async fn run(self) -> anyhow::Result<()> {
        let settings = match &self.world {
            Some(file) => {
                serde_json::from_slice(&fs::read(file)?).context("--world must be a `.world` file")?
            }
            None => self.settings.context("give --world, or the options that `tribunal synth` was given")?,
        };
        let report =
            lab::churn::run(&self.dir, World::new(settings)?, self.pace, self.member.as_deref()).await?;
        println!("{}", serde_json::to_string(&report)?);
        anyhow::ensure!(report.failed == 0, "{} submissions were not served", report.failed);
        Ok(())
    }
}

pub async fn feed(feed: lab::feed::Feed) -> anyhow::Result<()> {
    let report = feed.run().await?;
    println!("{}", serde_json::to_string(&report)?);
    anyhow::ensure!(report.failed + report.wrong == 0, "some submissions were not served as they were sent");
    Ok(())
}
