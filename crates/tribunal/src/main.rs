//! The command line. Each folder is one section of `tribunal --help`.

mod answers;
mod common;
mod review;
mod runs;
mod stress;
mod trial;
mod upkeep;

use std::process::ExitCode;

use clap::{Parser, Subcommand, builder::Styles};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// One credit-risk model across several organisations, that no single member can steer.
#[derive(Parser)]
#[command(name = "tribunal", version, help_template = help())]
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
    Answers(answers::Command),
    #[command(flatten)]
    Review(review::Command),
    #[command(flatten)]
    Upkeep(upkeep::Command),
    #[command(flatten)]
    Stress(stress::Command),
}

impl Command {
    async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Trial(command) => command.run().await,
            Self::Runs(command) => command.run().await,
            Self::Answers(command) => command.run().await,
            Self::Review(command) => command.run().await,
            Self::Upkeep(command) => command.run().await,
            Self::Stress(command) => command.run().await,
        }
    }
}

/// Clap would list all the commands under one heading.
fn help() -> String {
    let sections = [
        section::<trial::Command>("Try it on one machine"),
        section::<runs::Command>("Train and publish"),
        section::<answers::Command>("Score and explain"),
        section::<review::Command>("Review and audit"),
        section::<upkeep::Command>("Run it for real"),
        section::<stress::Command>("Put it to the test"),
    ];
    let heading = *Styles::default().get_header();
    format!(
        "{{about}}\n\n{{usage-heading}} {{usage}}\n\n{}\n{heading}Options:{heading:#}\n{{options}}",
        sections.join("\n")
    )
}

fn section<S: Subcommand>(title: &str) -> String {
    let styles = Styles::default();
    let (heading, bold) = (styles.get_header(), styles.get_literal());
    let line = |command: &clap::Command| {
        let about = command.get_about().cloned().unwrap_or_default();
        format!("  {bold}{:16}{bold:#}{about}\n", command.get_name())
    };
    let lines: String =
        S::augment_subcommands(clap::Command::default()).get_subcommands().map(line).collect();
    format!("{heading}{title}:{heading:#}\n{lines}")
}

/// Runs `task`, and does not wait for any blocking work that it abandoned.
fn block_on(threads: usize, task: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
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
        command => block_on(2, command.run()),
    };
    match result {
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
