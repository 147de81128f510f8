//! The command line. Each folder holds the commands of one subject.

// It comes first, so that its macros reach the others.
#[macro_use]
mod printing;

mod answers;
mod common;
#[cfg(test)]
mod documented;
mod export;
mod grading;
mod help;
mod repair;
mod review;
mod runs;
mod stress;
mod trial;
mod updates;
mod upkeep;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// One credit-risk model across several organisations, that no single member can steer.
#[derive(Parser)]
#[command(name = "tribunal", version = cluster::release::number(), help_template = help::template())]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Trial(trial::Command),
    #[command(flatten)]
    Runs(runs::Command),
    #[command(flatten)]
    Updates(updates::Command),
    #[command(flatten)]
    Answers(Box<answers::Command>),
    #[command(flatten)]
    Review(review::Command),
    #[command(flatten)]
    Export(export::Command),
    #[command(flatten)]
    Upkeep(upkeep::Command),
    /// At a member: turn its table into one coarse column, which bounds what the bank can learn
    #[command(subcommand)]
    Grade(grading::Command),
    /// Mend a consortium after a loss
    #[command(subcommand)]
    Repair(repair::Command),
    #[command(flatten)]
    Stress(stress::Command),
}

impl Command {
    async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Trial(command) => command.run().await,
            Self::Runs(command) => command.run().await,
            Self::Updates(command) => command.run().await,
            Self::Answers(command) => command.run().await,
            Self::Review(command) => command.run().await,
            Self::Export(command) => command.run().await,
            Self::Upkeep(command) => command.run().await,
            Self::Grade(command) => command.run().await,
            Self::Repair(command) => command.run().await,
            Self::Stress(command) => command.run().await,
        }
    }
}

/// Runs `task`, and does not wait for any blocking work that it abandoned.
fn block_on(threads: usize, task: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    /// A stall starts dozens of threads for blocking work, and the allocator keeps megabytes for each. They take jobs in
    /// turn, so with the default of 10 s, a few jobs a second keep them all for good.
    const IDLE_THREADS_END_AFTER: std::time::Duration = std::time::Duration::from_millis(100);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime =
        builder.worker_threads(threads).thread_keep_alive(IDLE_THREADS_END_AFTER).enable_all().build()?;
    let result = runtime.block_on(task);
    runtime.shutdown_background();
    result
}

/// Starts listening for Ctrl-C and SIGTERM, and returns a future that ends on either.
fn interruption() -> anyhow::Result<impl Future<Output = ()>> {
    use tokio::signal::unix::{SignalKind, signal};
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

fn main() -> ExitCode {
    let result = match Cli::parse().command {
        Command::Upkeep(upkeep::Command::Node(node)) => node.run(),
        command @ Command::Stress(stress::Command::Load(_)) => {
            upkeep::keep_freed_memory();
            block_on(2, command.run())
        }
        command => block_on(2, command.run()),
    };
    match result.and(printing::check()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

#[test]
fn no_command_has_arguments_that_clash() {
    <Cli as clap::CommandFactory>::command().debug_assert();
}

/// Users' scripts rest on these, so none may be renamed or dropped.
#[test]
fn the_public_commands_keep_their_names_and_flags() {
    let commands = r#"demo
        synth --out D --customers 9 --features 40 --shared 0.5 --seed 1
        up --dir D --data D --replicas 1 --cutoff 0.1 --label-epsilon off --seed 1 --set a=1 --set b=2 --detach
        up --dir D --data D --machines F --ledger F
        start --dir D --host H
        train --dir D --epochs 1 --json
        refresh --dir D --refit --json
        rollback --dir D --to 1 --json
        update --dir D --member M F --json
        erase --dir D 1 2
        status --dir D --json
        score --dir D 1 2
        decisions --dir D --out F
        heads --dir D --out F
        contributions --dir D --member M --out F
        grade fit --table F --labels F --out G --label-epsilon 1 --max-exposure 0.5 --json
        grade apply --table F --grader G --out F
        load --dir D --rate 9 --seconds 1 --keys unique --http 1.1 --threads 1 --history F --json
        load --dir D --trace F --http 2
        check --dir D F F
        backup --dir D --member M --out F
        restore --dir D --member M F
        doctor --dir D
        down --dir D
        node --config F"#;
    for command in commands.lines() {
        let parsed = Cli::try_parse_from(["tribunal"].into_iter().chain(command.split_whitespace()));
        assert_eq!(parsed.err().map(|error| error.to_string()), None, "{command}");
    }
}
