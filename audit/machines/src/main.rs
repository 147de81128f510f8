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
        Command::Decisions { out } => decisions::shrink(&out),
        Command::Check(args) => check::run(args),
    }
}
