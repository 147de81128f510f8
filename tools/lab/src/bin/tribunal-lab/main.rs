//! The lab's command line. It is a binary of its own, so that members install no code that lies or
//! causes faults.

mod attack;
mod campaign;
mod churn;
mod flood;
mod hijack;
mod record;
mod simulate;
mod strike;

use std::path::PathBuf;

use anyhow::ensure;
use clap::{Args, Parser};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Attacks Tribunal, and strikes it with faults.
#[derive(Parser)]
#[command(name = "tribunal-lab", version)]
enum Command {
    /// Attack Tribunal and its rivals, measure what leaks, and write tables and plots
    Attack(attack::Attack),
    /// Start a consortium, strike it with random faults under load, and check every promise
    Campaign(campaign::Campaign),
    /// Strike a running trial cluster with one fault, or with random ones, and log them for the audit
    Strike(strike::Strike),
    /// Hand in changed rows for every member at a steady rate, and time them until every gateway serves them
    Churn(Box<churn::Churn>),
    /// The same for one member's feed of single rows, whose embeddings it then checks
    Feed(lab::feed::Feed),
    /// Flood one node of a running trial cluster, using another member's keys
    Flood(flood::Flood),
    /// Train a running trial cluster once, and write down every embedding and gradient that crosses the wire
    Record(record::Record),
    /// Be a bank that crafts gradients to extract a member's column, with a grader and without
    Hijack(hijack::Hijack),
    /// Drive each protocol through seeded schedules of faults, with no processes
    Simulate(simulate::Simulate),
}

#[derive(Args)]
struct Program {
    /// The `tribunal` binary to test [default: the one beside this binary]
    #[arg(long, value_name = "FILE")]
    tribunal: Option<PathBuf>,
}

impl Program {
    fn find(&self) -> anyhow::Result<PathBuf> {
        let path = match &self.tribunal {
            Some(path) => std::path::absolute(path)?,
            None => std::env::current_exe()?.with_file_name("tribunal"),
        };
        ensure!(
            path.is_file(),
            "there is no {}: run `cargo build --release`, or pass --tribunal",
            path.display()
        );
        Ok(path)
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let result = match Command::parse() {
        Command::Attack(attack) => attack.run().await,
        Command::Campaign(campaign) => campaign.run().await,
        Command::Strike(strike) => strike.run().await,
        Command::Churn(churn) => churn.run().await,
        Command::Feed(feed) => churn::feed(feed).await,
        Command::Flood(flood) => flood.run().await,
        Command::Record(record) => record.run().await,
        Command::Hijack(hijack) => hijack.run().await,
        Command::Simulate(simulate) => simulate.run(),
    };
    if let Err(error) = result {
        eprintln!("error: {error:#}");
        // Returning would wait for any blocking work that the failed command left behind.
        std::process::exit(1);
    }
}
