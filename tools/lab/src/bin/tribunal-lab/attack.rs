//! `tribunal-lab attack`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::Args;
use lab::study::Study;

#[derive(Args)]
pub struct Attack {
    /// The folder for the tables and plots
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// A folder of members' files, to attack as well as the synthetic worlds
    #[arg(long)]
    data: Option<PathBuf>,
    /// The size of each synthetic world
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(2000..=2_000_000))]
    customers: u64,
    #[command(flatten)]
    program: crate::Program,
}

impl Attack {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self { out, data, customers, program } = self;
        std::fs::create_dir_all(&out).with_context(|| format!("cannot make {}", out.display()))?;
        let study = Study { customers, data, program: program.find()? };
        let findings = study.run(|stage| eprintln!("{stage}")).await?;
        findings.write(&out)?;
        let broken = findings.broken_promises();
        ensure!(broken.is_empty(), "a promise was broken:\n{}", broken.join("\n"));
        println!("No promise was broken. The results are in {}.", out.join("attacks.md").display());
        Ok(())
    }
}
