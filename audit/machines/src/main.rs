//! An audit from outside. It knows Tribunal only by its documents, its command line and its HTTP answers.

mod answer;
mod check;
mod decisions;
mod files;
mod gateway;
mod inference;
mod lie;
mod operator;
mod record;
mod timing;
mod twin;
mod verdict;
mod world;

use std::path::PathBuf;

use clap::Parser;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Write one night's files
    World {
        #[command(flatten)]
        world: world::World,
        #[arg(long)]
        night: u8,
        #[arg(long)]
        data: PathBuf,
    },
    /// Note what a cluster without faults answers, for every pairing of weights and data
    Twin(twin::Args),
    /// Make a running embedder send other customers' embeddings, and made-up ones
    Lie(lie::Args),
    /// Score, order runs and poll a new cluster, and note all that comes back, until Ctrl-C
    Record(record::Args),
    /// Print the time by the clock of `record`, which runs at this HOST:PORT
    Time { client: String },
    /// Freeze processes, and print when they were surely still, by the clock of `record`
    Pause(timing::pause::Args),
    /// Print when other machines could not be reached from this one, by the clock of `record`
    Watch(timing::watch::Args),
    /// Answer the probes of `watch`, at this HOST:PORT
    Clock { address: String },
    /// Shrink what `tribunal decisions` prints, read from standard input, for `check`
    Decisions {
        #[arg(long)]
        out: PathBuf,
    },
    /// Hold a record to the promises
    Check(check::Args),
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::World { world, night, data } => world.write(night, &data),
        Command::Twin(args) => twin::run(args).await,
        Command::Lie(args) => lie::run(args),
        Command::Record(args) => record::run(args).await,
        Command::Time { client } => print(&timing::ask(&client)?),
        Command::Pause(args) => print(&timing::pause::run(&args)?),
        Command::Watch(args) => timing::watch::run(&args),
        Command::Clock { address } => {
            timing::Clock::start()?.tell(timing::listen(&address)?);
            Ok(())
        }
        Command::Decisions { out } => decisions::shrink(&out),
        Command::Check(args) => check::run(args),
    }
}

fn print(value: &impl serde::Serialize) -> anyhow::Result<()> {
    println!("{}", serde_json::to_string(value)?);
    Ok(())
}
