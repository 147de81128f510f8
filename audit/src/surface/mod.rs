//! The public surface, tried as an unfriendly stranger would try it. These cases need no record or twin.
//! Each starts small clusters of its own.

mod bad_input;
mod consortia;
mod recovery;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::LocalBoxFuture;
use serde_json::Value;
use tokio::process::Command;
use tokio::time::timeout;

use crate::answer::DECLINE;
use crate::gateway::Gateway;
use crate::operator::Published;
use crate::trial::{Trial, wait_until};
use crate::verdict::Verdict;
use crate::world::{MEMBERS, Telecom, World};

const WORLD: World = World { customers: 2000, seed: 1 };

type Case = for<'a> fn(&'a Scratch) -> LocalBoxFuture<'a, Result<()>>;

macro_rules! cases {
    ($($module:ident::$case:ident),+ $(,)?) => {
        &[$((stringify!($case), |scratch| Box::pin($module::$case(scratch)))),+]
    };
}

const CASES: &[(&str, Case)] = cases![
    consortia::three_to_eight_members_and_any_label_holder,
    consortia::the_model_follows_the_seed_and_not_the_cores_paths_or_row_order,
    consortia::trains_share_one_run_and_killing_one_ends_nothing,
    consortia::up_again_keeps_the_version,
    consortia::interrupting_demo_or_up_leaves_nothing,
    consortia::a_members_values_reach_nobody_else_even_in_errors,
    recovery::a_run_survives_an_empty_store_and_a_corrupt_one,
    recovery::an_old_ledger_serves_no_old_version,
    recovery::each_night_has_one_run_and_missed_nights_share_one,
    bad_input::bad_flags_are_named,
    bad_input::bad_files_are_named_and_the_version_stays_served,
    bad_input::strange_values_and_new_customers_are_served,
    bad_input::bad_requests_get_their_codes,
];

#[derive(clap::Args)]
pub struct Args {
    /// The binary under audit
    #[arg(long, default_value = "target/release/tribunal")]
    tribunal: PathBuf,
    /// Run only the cases with this in their names
    #[arg(default_value = "")]
    filter: String,
}

pub async fn run(Args { tribunal, filter }: Args) -> Result<()> {
    let cases: Vec<_> = CASES.iter().filter(|(name, _)| name.contains(&filter)).collect();
    ensure!(!cases.is_empty(), "no case has `{filter}` in its name");
    let mut failures = 0;
    for (name, case) in cases {
        // The spaces are there to be mishandled.
        let folder = tempfile::TempDir::with_prefix("tribunal surface ")?;
        let scratch = Scratch {
            tribunal: std::path::absolute(&tribunal)?,
            data: folder.path().join("data"),
            folder: folder.path().into(),
        };
        WORLD.write(0, Telecom::IsHonest, &scratch.data)?;
        let outcome = case(&scratch).await;
        failures += usize::from(outcome.is_err());
        println!(
            "{}",
            outcome.map_or_else(|error| format!("FAILED  {name}: {error:#}"), |()| format!("ok      {name}"))
        );
    }
    ensure!(failures == 0, "{failures} cases failed");
    Ok(())
}

/// One case's folder, which holds a small honest world.
struct Scratch {
    tribunal: PathBuf,
    folder: PathBuf,
    data: PathBuf,
}

impl Scratch {
    async fn up(&self, name: &str, flags: &[&str]) -> Result<Trial> {
        Trial::up(&self.tribunal, &self.folder.join(name), &self.data, flags).await
    }

    /// The binary, run in this folder.
    fn command(&self, words: &[&str]) -> Command {
        let mut command = Command::new(&self.tribunal);
        command.args(words).current_dir(&self.folder).kill_on_drop(true);
        command
    }

    fn file(&self, member: &str) -> PathBuf {
        self.data.join(format!("{member}.csv"))
    }
}

async fn publish(trial: &Trial, words: &[&str]) -> Result<Published> {
    trial.operator.json(words).await.with_context(|| format!("{words:?}"))
}

/// The command must fail, without a panic or a hang, and say each of the words.
async fn fails(mut command: Command, words: &[&str]) -> Result<()> {
    let output = timeout(Duration::from_secs(60), command.output())
        .await
        .with_context(|| format!("{:?} hangs", command.as_std()))??;
    let said = String::from_utf8_lossy(&output.stderr);
    let is_clear =
        matches!(output.status.code(), Some(1 | 2)) && words.iter().all(|word| said.contains(word));
    ensure!(
        is_clear,
        "{:?} should fail and name {words:?}. It gave {}: {said}",
        command.as_std(),
        output.status
    );
    Ok(())
}

async fn post(gateway: &Gateway, path: &str, body: impl ToString) -> Result<(u16, Value)> {
    let (code, reply) = gateway.ask(gateway.post(path, body.to_string())?).await?;
    Ok((code, serde_json::from_slice(&reply)?))
}

/// Explained answers for these customers, once every one of them is full.
async fn full_answers(gateway: &Gateway, customers: &[u32]) -> Result<Vec<Value>> {
    let mut answers = Vec::new();
    let are_full = async || {
        let reply = async {
            Ok::<Value, anyhow::Error>(serde_json::from_slice(
                &gateway.ask(gateway.batch(customers, true)?).await?.1,
            )?)
        };
        answers = reply.await.ok().and_then(|reply| reply["answers"].as_array().cloned()).unwrap_or_default();
        answers.len() == customers.len()
            && answers.iter().all(|it| it["status"] == "certified" || it["status"] == "flagged")
    };
    wait_until("a gateway gives full answers", 30, are_full).await?;
    Ok(answers)
}

async fn serves(trial: &Trial) -> Result<()> {
    serves_as(trial, &MEMBERS, 0.12).await
}

/// Every gateway answers for every customer, by the verdict rule.
async fn serves_as(trial: &Trial, members: &[&str], cutoff: f64) -> Result<()> {
    let set = |names: &Value| {
        let is_named =
            |member: &str| names.as_array().is_some_and(|names| names.iter().any(|name| name == member));
        (0..)
            .zip(members)
            .filter(|(_, member)| is_named(member))
            .fold(0u8, |set, (place, _)| set | 1 << place)
    };
    let everyone = u8::MAX >> (8 - members.len());
    let seats: Vec<u8> = (0..everyone)
        .filter(|panel| panel.count_ones() as usize == members.len() - 2)
        .chain([everyone])
        .collect();
    let customers: Vec<u32> = (0..WORLD.customers).collect();
    for (gateway, customers) in
        trial.gateways.iter().flat_map(|it| customers.chunks(1000).map(move |chunk| (it, chunk)))
    {
        for answer in full_answers(gateway, customers).await? {
            let number = |value: &Value| value.as_f64().unwrap_or(f64::NAN);
            let panels = answer["panels"].as_array().context("an answer has no panels")?;
            let mut panels: Vec<_> =
                panels.iter().map(|panel| (set(&panel["members"]), number(&panel["risk"]))).collect();
            panels.sort_by_key(|panel| panel.0);
            ensure!(panels.iter().map(|panel| &panel.0).eq(&seats), "the panels are wrong in {answer}");
            let expected = Verdict::of(&panels[..panels.len() - 1], panels[panels.len() - 1], cutoff);
            let kept = number(&answer["risk"]) == expected.risk
                && [0, 1].map(|end| number(&answer["risk_bounds"][end])) == expected.risk_bounds
                && (answer["prediction"] == "decline") == (expected.prediction == DECLINE)
                && set(&answer["could_flip"]) == expected.could_flip
                && expected.offer.is_about(serde_json::from_value(answer["offer"].clone())?);
            ensure!(kept, "{answer} should have {expected:?}");
        }
    }
    Ok(())
}

/// Rewrites a text file, given its lines.
fn edit(file: &Path, change: impl FnOnce(&mut Vec<String>)) -> Result<()> {
    let mut lines: Vec<String> = std::fs::read_to_string(file)?.lines().map(String::from).collect();
    change(&mut lines);
    Ok(std::fs::write(file, lines.into_iter().map(|line| line + "\n").collect::<String>())?)
}
