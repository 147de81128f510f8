//! Hands in changed rows for every member of a synthetic world at a steady rate, and times each submission
//! until every live gateway serves it. It is open-loop: the time counts from when the submission was due.

use std::{
    path::Path,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Result;
use client::Intake;
use data::synth::World;
use rand::{Rng, SeedableRng, seq::index};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde_json::json;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until, timeout},
};

/// A submission that is not served by then counts as failed.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Default, clap::Args)]
pub struct Pace {
    /// Changed rows a second, over all members together
    #[arg(long)]
    pub rate: u64,
    #[arg(long)]
    pub seconds: u64,
    /// How often each member submits, in milliseconds
    #[arg(long, default_value_t = 200)]
    pub every_ms: u64,
    /// Change only this many of the customers
    #[arg(long, value_name = "N")]
    pub among: Option<std::num::NonZeroUsize>,
    /// Take the customers in turn, as a pay run does, and not at random
    #[arg(long)]
    pub in_turn: bool,
    /// Also print each submission's times as it ends, as a line of JSON
    #[arg(long)]
    pub each: bool,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub submissions: usize,
    pub failed: usize,
    /// In the submissions that were served.
    pub rows: u64,
    pub until_durable: Times,
    pub until_served: Times,
    /// The longest time until served, of the submissions that were due in each half minute.
    pub slowest_ms: Vec<u128>,
}

#[derive(Debug, Serialize)]
pub struct Times {
    pub p50_ms: u128,
    pub p99_ms: u128,
    pub max_ms: u128,
}

struct Timed {
    due: Instant,
    rows: u64,
    durable: Duration,
    served: Duration,
}

/// `dir` is a trial cluster's folder, whose data must be this world's. Every member sends rows, unless `only` names one.
pub async fn run(dir: &Path, world: World, pace: Pace, only: Option<&str>) -> Result<Report> {
    let members = world.members().enumerate().filter(|&(_, name)| only.is_none_or(|only| only == name));
    let intakes = members.map(|(at, name)| Ok((at, Arc::new(local::intake_in(dir, name)?))));
    let (intakes, world) = (intakes.collect::<Result<Vec<_>>>()?, Arc::new(world));
    anyhow::ensure!(!intakes.is_empty(), "the world has no such member");
    let gap = Duration::from_millis(pace.every_ms.max(1)) / intakes.len() as u32;
    let rows_by = |turn: u32| (pace.rate as f64 * (gap * turn).as_secs_f64()) as usize;
    let (began, mut rng, mut tasks) =
        (Instant::now(), ChaCha8Rng::from_seed(local::random()?), JoinSet::new());

    for turn in (0..).take_while(|&turn| gap * turn < Duration::from_secs(pace.seconds)) {
        let (due, roster) = (began + gap * turn, world.roster());
        let (member, intake) = intakes[turn as usize % intakes.len()].clone();
        let all = (roster.end - roster.start) as usize;
        let customers = pace.among.map_or(all, |among| among.get().min(all));
        let count = customers.min(rows_by(turn + 1) - rows_by(turn));
        let chosen = match pace.in_turn {
            true => Vec::from_iter((rows_by(turn)..).take(count).map(|at| at % customers)),
            false => index::sample(&mut rng, customers, count).into_vec(),
        };
        let indices = Vec::from_iter(chosen.into_iter().map(|at| roster.start + at as u64));
        if !indices.is_empty() {
            sleep_until(due).await;
            let submission = submit(intake, world.clone(), member, indices, rng.next_u64(), due);
            tasks.spawn(async move {
                let outcome = timeout(PATIENCE, submission).await.unwrap_or_else(|late| Err(late.into()));
                if pace.each {
                    println!("{}", line(member, due, &outcome));
                }
                outcome
            });
        }
    }
    let outcomes = tasks.join_all().await;
    let (submissions, mut timed) = (outcomes.len(), Vec::new());
    for outcome in outcomes {
        match outcome {
            Ok(times) => timed.push(times),
            Err(error) => eprintln!("a submission failed: {error:#}"),
        }
    }
    let mut slowest_ms = vec![0; pace.seconds.div_ceil(30) as usize];
    for Timed { due, served, .. } in &timed {
        let slowest = &mut slowest_ms[(*due - began).as_secs() as usize / 30];
        *slowest = served.as_millis().max(*slowest);
    }
    Ok(Report {
        slowest_ms,
        submissions,
        failed: submissions - timed.len(),
        rows: timed.iter().map(|it| it.rows).sum(),
        until_durable: Times::of(timed.iter().map(|it| it.durable).collect()),
        until_served: Times::of(timed.iter().map(|it| it.served).collect()),
    })
}

async fn submit(
    intake: Arc<Intake>,
    world: Arc<World>,
    member: usize,
    indices: Vec<u64>,
    noise: u64,
    due: Instant,
) -> Result<Timed> {
    let rows = cluster::blocking(move || world.changed_rows(member, &indices, noise)).await;
    let accepted = intake.update(&format!("churn {noise}"), rows).await?;
    let durable = due.elapsed();
    intake.served(accepted.position).await?;
    Ok(Timed { due, rows: accepted.rows, durable, served: due.elapsed() })
}

/// `unix` is when the submission was due, and `member` counts from the bank's 0.
fn line(member: usize, due: Instant, outcome: &Result<Timed>) -> serde_json::Value {
    let unix = UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(due.elapsed()).as_secs_f64();
    match outcome {
        Ok(Timed { durable, served, .. }) => {
            json!({"unix": unix, "member": member, "durable": durable.as_secs_f64(), "served": served.as_secs_f64()})
        }
        Err(error) => json!({"unix": unix, "member": member, "error": format!("{error:#}")}),
    }
}

impl Times {
    pub(crate) fn of(mut times: Vec<Duration>) -> Self {
        times.sort_unstable();
        let at = |percent: usize| {
            times.get((times.len() * percent).div_ceil(100).saturating_sub(1)).map_or(0, Duration::as_millis)
        };
        Self { p50_ms: at(50), p99_ms: at(99), max_ms: at(100) }
    }
}
