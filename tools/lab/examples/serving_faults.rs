//! Measures what clients see while embedders, members and gateways fail, at the default deadline.
//!
//!     cargo build --release
//!     cargo run --release -p lab --example serving_faults -- target/release/tribunal 30000 [PART_OF_A_NAME]

use std::{
    env, fs,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use check::{Archive, check};
use cluster::{blocking, config};
use commit::Job;
use control::operator::Operator;
use lab::{
    campaign::{Fault, Ground, Strike},
    relay::Flow,
};
use load::{ByStatus, Keys, Line, Load, Report, Traffic};

const CUSTOMERS: u64 = 200_000;
/// More than the rate needs, so that the load keeps up on a busy machine.
const SENDERS: usize = 6;
const LOAD_S: f64 = 10.0;
/// The load opens its connections in this time, too.
const STRIKE_AT: Duration = Duration::from_secs(3);
const CUT: Fault = Fault::Network { hears: Flow::Cut, says: Flow::Cut };
const SLOW: Fault = Fault::Network { hears: Flow::Open, says: Flow::Delayed(Duration::from_millis(200)) };

/// A name, a fault, the parts of its victims' names, and how many seconds it lasts.
const TRIALS: &[(&str, Fault, &[&str], u64)] = &[
    ("no fault", Fault::Pause, &[], 0),
    ("one embedder killed", Fault::Kill(None), &["telecom-embedder-0"], 4),
    ("one embedder paused", Fault::Pause, &["telecom-embedder-0"], 4),
    ("one embedder cut off", CUT, &["telecom-embedder-0"], 4),
    ("one embedder drained", Fault::Terminate, &["telecom-embedder-0"], 3),
    ("one embedder 200 ms slow", SLOW, &["telecom-embedder-0"], 4),
    ("one member paused for 2 s", Fault::Pause, &["telecom-embedder"], 2),
    ("one member cut off for 4 s", CUT, &["telecom-embedder"], 4),
    ("one member 200 ms slow for 4 s", SLOW, &["telecom-embedder"], 4),
    ("two members paused for 2 s", Fault::Pause, &["telecom-embedder", "insurer-embedder"], 2),
    ("two members cut off for 4 s", CUT, &["telecom-embedder", "insurer-embedder"], 4),
    ("one gateway drained", Fault::Terminate, &["gateway-0"], 4),
    ("one gateway killed", Fault::Kill(None), &["gateway-0"], 4),
    ("the ledger paused for 5 s", Fault::Pause, &["ledger"], 5),
];

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let mut arguments = env::args().skip(1);
    let program = fs::canonicalize(arguments.next().context("name the `tribunal` binary")?)?;
    let per_second = arguments.next().context("give a rate")?.parse()?;
    let chosen = arguments.next().unwrap_or_default();

    let dir = tempfile::tempdir()?;
    let settings = Ground::settings(dir.path(), program, 0);
    // A relay costs as much as the node behind it, so only those that are cut get one.
    let is_wired =
        |name: &str| ["telecom-embedder", "insurer-embedder"].iter().any(|part| name.contains(part));
    let ground = Ground::up(&settings, CUSTOMERS, is_wired).await?;
    let config = config::read(&settings.dir.join("operator.toml"))?;
    let (operator, archive) = (Operator::new(&config)?, Archive::open(&config)?);
    operator.run(Job::Train { epochs: Some(1) }, |_| ()).await?;

    println!(
        "| fault | degraded | refused | unanswered | retries | p99 ms | p99.9 ms | send lag p99 ms | full again after, s |"
    );
    println!("|---|---|---|---|---|---|---|---|---|");
    let trial = Trial { ground: &ground, archive, per_second, history: dir.path().join("history.jsonl") };
    if "a roll-out".contains(&chosen) {
        trial.run("a roll-out", async { operator.run(Job::Refresh, |_| ()).await.map(drop) }).await?;
    }
    for &(name, fault, victims, seconds) in TRIALS.iter().filter(|(name, ..)| name.contains(&chosen)) {
        let struck = ground.nodes.iter().filter(|node| victims.iter().any(|part| node.name.contains(part)));
        let (at, lasts) = (STRIKE_AT, Duration::from_secs(seconds));
        trial
            .run(name, ground.suffer(&Strike { at, lasts, fault, nodes: struck.cloned().collect() }))
            .await?;
    }
    Ok(())
}

struct Trial<'a> {
    ground: &'a Ground,
    archive: Archive,
    per_second: f64,
    history: PathBuf,
}

impl Trial<'_> {
    async fn run(&self, name: &str, fault: impl Future<Output = Result<()>>) -> Result<()> {
        let Self { ground, archive, per_second, history } = self;
        ground.recover().await?;
        let customers = ground.customers.clone();
        let traffic = Traffic::Rate {
            per_second: *per_second,
            seconds: LOAD_S,
            keys: Keys::Uniform,
            customers: customers.into_iter().collect(),
            seed: 0,
        };
        let gateways = ground.gateways.clone();
        let load = Load {
            gateways,
            traffic,
            history: Some(history.clone()),
            explain: false,
            threads: Some(SENDERS),
        };
        let strike = async {
            tokio::time::sleep(STRIKE_AT).await;
            fault.await?;
            Ok(UNIX_EPOCH.elapsed()?.as_secs_f64())
        };
        let (report, over_unix) = tokio::try_join!(blocking(|| load.run()), strike)?;

        let checked = check(archive, std::slice::from_ref(history), Duration::ZERO).await?;
        ensure!(checked.is_clean(), "{checked}");
        let full_again_s = (last_not_full(history)? + report.started_unix - over_unix).max(0.0);
        let ByStatus { degraded, refused, unanswered, .. } = report.by_status;
        let Report { retries, p99_ms, p999_ms, send_lag_p99_ms, .. } = report;
        println!(
            "| {name} | {degraded} | {refused} | {unanswered} | {retries} | {p99_ms:.0} | {p999_ms:.0} | {send_lag_p99_ms:.0} | {full_again_s:.2} |"
        );
        Ok(())
    }
}

/// When the last request was due that got less than a full answer.
fn last_not_full(history: &Path) -> Result<f64> {
    let mut last = 0.0;
    for text in fs::read_to_string(history)?.lines() {
        let line: Line = serde_json::from_str(text)?;
        if !line.parsed_answer()?.is_some_and(|answer| answer.status.is_full()) {
            last = line.due.max(last);
        }
    }
    Ok(last)
}
