//! An audit from outside. It knows Tribunal only by its documents, its command line and its HTTP answers.

mod answer;
mod cast;
mod check;
mod decisions;
mod faults;
mod files;
mod flood;
mod gateway;
mod history;
mod inference;
mod operator;
mod record;
mod reply;
mod timing;
mod trial;
mod twin;
mod verdict;
mod world;

use std::path::PathBuf;

use clap::Parser;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Write one night's files, with a dishonest telecom
    World {
        /// The binary under audit, with which the retailer grades its table
        #[arg(long)]
        tribunal: PathBuf,
        #[command(flatten)]
        world: world::World,
        #[arg(long)]
        night: u8,
        #[arg(long)]
        data: PathBuf,
    },
    /// Score, order runs and poll a new cluster, and note all that comes back, until Ctrl-C
    Record(record::Args),
    /// Send as much as the gateways will take, and retry without limit
    Flood(flood::Args),
    /// Print the time by the clock of `record`, which runs at this HOST:PORT
    Time { client: String },
    /// Freeze processes, and print when they were surely still, by the clock of `record`
    Pause(timing::pause::Args),
    /// Print when other machines could not be reached from this one, by the clock of `record`
    Watch(timing::watch::Args),
    /// Answer the probes of `watch`, at this HOST:PORT
    Clock { address: String },
    /// Add the cluster's decision log to a record
    Decisions {
        #[command(flatten)]
        operator: operator::Operator,
        #[arg(long)]
        record: PathBuf,
    },
    /// Repeat a record's orders on two clusters without faults, and add what they answer to the record
    Twins(twin::Args),
    /// Hold a record to the promises
    Check { record: PathBuf },
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::World { tribunal, world, night, data } => {
            world.write(night, world::Telecom::Lies, &tribunal, &data)
        }
        Command::Record(args) => {
            let interrupted = async { drop(tokio::signal::ctrl_c().await) };
            record::run(args, timing::Clock::start()?, interrupted).await
        }
        Command::Flood(args) => flood::run(args).await,
        Command::Time { client } => print(&timing::ask(&client)?),
        Command::Pause(args) => print(&timing::pause::run(&args)?),
        Command::Watch(args) => timing::watch::run(&args),
        Command::Clock { address } => {
            timing::Clock::start()?.tell(timing::listen(&address)?);
            Ok(())
        }
        Command::Decisions { operator, record } => decisions::collect(&operator, &record).await,
        Command::Twins(args) => twin::run(args).await,
        Command::Check { record } => check::run(&record),
    }
}

fn print(value: &impl serde::Serialize) -> anyhow::Result<()> {
    println!("{}", serde_json::to_string(value)?);
    Ok(())
}
