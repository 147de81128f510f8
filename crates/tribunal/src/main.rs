//! The command line.

mod attack;
mod auditing;
mod campaign;
mod charters;
mod check;
mod decisions;
mod demo;
mod doctor;
mod evaluate;
mod explain;
mod keys;
mod logs;
mod node;
mod reasons;
mod report;
mod runs;
mod scoring;
mod synth;
mod tally;
mod towers;
mod up;

use std::{io::Write, path::PathBuf, process::ExitCode};

use charter::Version;
use clap::{Args, Parser, Subcommand};
use cluster::config::OperatorConfig;
use commit::Job;
use hub::operator::Operator;
use lab::client::Gateways;
use local::{Lifetime, LocalCluster};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// One credit-risk model across several organisations, that no single member can steer.
#[derive(Parser)]
#[command(name = "tribunal", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Make a synthetic consortium, train it, score some applicants, and clean up
    Demo(demo::Demo),
    /// Write a synthetic credit world, one file for each member
    Synth(synth::Synth),
    /// Start a whole consortium on this machine
    Up(up::Up),
    /// Make and use one member's own keys
    #[command(subcommand)]
    Keys(keys::Command),
    /// Draft, review and sign the charter
    #[command(subcommand)]
    Charter(charters::Command),
    /// Start this machine's nodes that are down
    Start {
        #[command(flatten)]
        target: Target,
        /// This machine, as the cluster knows it
        #[arg(long, default_value = "127.0.0.1")]
        host: String,
    },
    /// Train, seal and publish a version, or attach to the active run
    Train {
        #[command(flatten)]
        target: Reporting,
        /// Passes over the data [default: chosen from its size]
        #[arg(long, value_parser = clap::value_parser!(u32).range(1..=100_000))]
        epochs: Option<u32>,
    },
    /// Publish the members' current data under the served weights
    Refresh(Reporting),
    /// Publish an earlier version's contents under a new, higher number
    Rollback {
        #[command(flatten)]
        target: Reporting,
        /// The version to return to [default: the one before the served one]
        #[arg(long, value_name = "VERSION")]
        to: Option<Version>,
    },
    /// End the active run. The served version stays served
    Cancel(Target),
    /// Show the served version, and what training is doing
    Status(Reporting),
    /// Print the first few IDs on the served roster, one a line
    Customers(scoring::Customers),
    /// Score customers, and print one answer a line
    Score(scoring::Score),
    /// Score one customer, and show which members drove the decision
    Explain(explain::Explain),
    /// At the bank: write what a member needs for `reasons`, once for each version
    Slopes(reasons::Slopes),
    /// At a member: name the four of its own columns that counted most against a customer
    Reasons(reasons::Reasons),
    /// Look up or export the answers that gateways have given
    Decisions(decisions::Decisions),
    /// Recompute answers from their receipts, with no cluster, and reject any that are forged
    Verify(auditing::Verify),
    /// Write a version's heads to a file, for an auditor
    Heads(auditing::Heads),
    /// Write a member's towers and preprocessing to a folder, from its own store
    Towers(towers::Towers),
    /// Show each member's alerts, silence and part in referrals
    Tally(Reporting),
    /// Measure the served version on outcomes that training never saw
    Evaluate(evaluate::Evaluate),
    /// Write a version's model report, as one HTML page or as JSON
    Report(report::Report),
    /// Send open-loop traffic, and report how it was answered
    Load(scoring::Load),
    /// Recompute every answer in histories of load, and hold them to the promises
    Check(check::Check),
    /// Attack Tribunal and its rivals, measure what leaks, and write tables and plots
    Attack(attack::Attack),
    /// Start a consortium, strike it with random faults under load, and check every promise
    Campaign(campaign::Campaign),
    /// Check data, certificates, the charter, stores, the ledger and every node, and say what to fix
    Doctor(doctor::Doctor),
    /// Strike a trainer or an embedder that is gone for good off the bank's list
    Forget {
        #[command(flatten)]
        target: Target,
        /// The address that it advertised
        address: String,
    },
    /// Bring a lost or old ledger up to the copy in the bank's store
    RestoreLedger(Target),
    /// Stop a consortium that `up` started
    Down(Target),
    /// Run one node, as in production
    Node(node::Run),
}

#[derive(Args)]
struct Target {
    /// The folder that `up` made, or the one that holds the operator's operator.toml
    #[arg(long)]
    dir: PathBuf,
}

#[derive(Args)]
struct Reporting {
    #[command(flatten)]
    cluster: Target,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl Target {
    fn operator(&self) -> anyhow::Result<Operator> {
        Operator::new(&OperatorConfig::in_folder(&self.dir)?)
    }

    fn gateways(&self) -> anyhow::Result<Gateways> {
        Gateways::in_folder(&self.dir)
    }
}

impl Reporting {
    fn print(&self, report: &impl serde::Serialize, in_words: impl std::fmt::Display) -> anyhow::Result<()> {
        print(self.json, report, in_words)
    }
}

fn print(json: bool, report: &impl serde::Serialize, in_words: impl std::fmt::Display) -> anyhow::Result<()> {
    let text = if json { serde_json::to_string(report)? } else { in_words.to_string() };
    Ok(writeln!(std::io::stdout(), "{}", text.trim_end())?)
}

impl Command {
    async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Demo(demo) => demo.run().await,
            Self::Synth(synth) => synth.run(),
            Self::Up(up) => up.run().await,
            Self::Keys(command) => command.run(),
            Self::Charter(command) => command.run(),
            Self::Start { target, host } => {
                LocalCluster::open(&target.dir)?.start_all(&host, Lifetime::Detached).await
            }
            Self::Train { target, epochs } => runs::publish(&target, Job::Train { epochs }).await,
            Self::Refresh(target) => runs::publish(&target, Job::Refresh).await,
            Self::Rollback { target, to } => runs::roll_back(&target, to).await,
            Self::Cancel(target) => runs::cancel(&target).await,
            Self::Status(target) => runs::status(&target).await,
            Self::Customers(customers) => customers.run().await,
            Self::Score(score) => score.run().await,
            Self::Explain(explain) => explain.run().await,
            Self::Slopes(slopes) => slopes.run().await,
            Self::Reasons(reasons) => reasons.run().await,
            Self::Decisions(decisions) => decisions.run().await,
            Self::Verify(verify) => verify.run(),
            Self::Heads(heads) => heads.run().await,
            Self::Towers(towers) => towers.run().await,
            Self::Tally(target) => tally::run(&target).await,
            Self::Evaluate(evaluate) => evaluate.run().await,
            Self::Report(report) => report.run().await,
            Self::Load(load) => load.run().await,
            Self::Check(check) => check.run().await,
            Self::Attack(attack) => attack.run().await,
            Self::Campaign(campaign) => campaign.run().await,
            Self::Doctor(doctor) => doctor.run().await,
            Self::Forget { target, address } => doctor::forget(&target, &address).await,
            Self::RestoreLedger(target) => runs::restore_ledger(&target).await,
            Self::Down(target) => LocalCluster::open(&target.dir)?.down(),
            Self::Node(_) => unreachable!("a node makes its own runtime"),
        }
    }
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
        Command::Node(node) => node.run(),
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
