//! The whole audit on one machine. It takes the same steps that a person takes on several, and causes the
//! faults that signals and files allow.

mod strikes;

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::sleep;

use crate::record::{self, Ordered};
use crate::timing::Clock;
use crate::trial::{Trial, wait_until};
use crate::world::{BROKEN_NIGHT, Telecom, World};
use crate::{check, decisions, files, twin};
use strikes::Striker;

/// Small steps make a training long enough to be struck.
const CHARTER: [&str; 3] = ["learning.step_rows=32", "learning.commit_steps=8", "gates.min_auc=0.7"];
/// A roll-out may have to wait for the lease of a gateway that was killed.
const ORDER_PATIENCE_S: u64 = 300;
const CALM: Duration = Duration::from_secs(35);
/// The gateways' last decisions reach the store within this.
const LOG_DELAY: Duration = Duration::from_secs(6);

#[derive(clap::Args)]
pub struct Args {
    /// The binary under audit
    #[arg(long, default_value = "target/release/tribunal")]
    tribunal: PathBuf,
    /// Fixes the data and the choice of faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 20_000)]
    customers: u32,
    /// Applications a second
    #[arg(long, default_value_t = 1000)]
    rate: u32,
    /// Rounds of random faults, each about a minute long
    #[arg(long, default_value_t = 1)]
    rounds: u8,
}

struct Audit {
    world: World,
    data: PathBuf,
    night: PathBuf,
    record: PathBuf,
}

pub async fn run(args: Args) -> Result<()> {
    let folder = tempfile::TempDir::with_prefix("tribunal-audit-")?.keep();
    let [data, night, record] = ["data", "night", "record"].map(|name| folder.join(name));
    let audit = Audit { world: World { customers: args.customers, seed: args.seed }, data, night, record };
    let outcome = tokio::select! {
        outcome = audit.run(args, folder.join("cluster")) => outcome,
        _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("interrupted")),
    };
    outcome.with_context(|| {
        format!("the audit failed. Its record and the nodes' logs are in {}", folder.display())
    })?;
    println!("\nEvery promise was put to the test, and held.");
    Ok(fs::remove_dir_all(folder)?)
}

impl Audit {
    async fn run(&self, Args { tribunal, seed, rate, rounds, .. }: Args, dir: PathBuf) -> Result<()> {
        let seed_text = seed.to_string();
        let up: Vec<&str> =
            CHARTER.iter().flat_map(|line| ["--set", line]).chain(["--seed", &seed_text]).collect();
        self.world.write(0, Telecom::Lies, &self.data)?;
        fs::write(&self.night, "0")?;
        let (trial, clock) = (Trial::up(&tribunal, &dir, &self.data, &up).await?, Clock::start()?);

        let recording = record::Args {
            operator: trial.operator.clone(),
            customers: self.world.customers,
            rate,
            night: self.night.clone(),
            clock: "127.0.0.1:0".into(),
            out: self.record.clone(),
        };
        let (end, ended) = tokio::sync::oneshot::channel::<()>();
        let faults = async {
            self.cause_faults(&Striker::new(&trial, clock, &self.record, seed), rounds).await?;
            drop(end);
            Ok(())
        };
        tokio::try_join!(record::run(recording, clock, async { drop(ended.await) }), faults)?;

        sleep(LOG_DELAY).await;
        decisions::collect(&trial.operator, &self.record).await?;
        let finished = trial.finish().await;
        eprintln!("Repeating the orders on the twins.");
        let up = up.into_iter().map(String::from).collect();
        twin::run(twin::Args { tribunal, world: self.world, record: self.record.clone(), up }).await?;
        let checked = check::run(&self.record);
        finished.and(checked)
    }

    async fn cause_faults(&self, striker: &Striker<'_>, rounds: u8) -> Result<()> {
        self.wait_for_an_order().await?;
        striker.copy_disks()?;
        striker.silence_a_member_in_training().await?;

        self.rest().await?;
        striker.silence_the_ledger_and_coordinators().await?;
        self.resume(BROKEN_NIGHT)?;
        self.wait_for_an_order().await?;

        for round in 0..rounds {
            self.rest().await?;
            self.resume((round + 1) % 2)?;
            for episode in strikes::EPISODES {
                striker.play(episode).await?;
            }
        }
        eprintln!("The faults are over.");
        sleep(CALM).await;
        self.wait_for_an_order().await
    }

    async fn wait_for_an_order(&self) -> Result<()> {
        let ended =
            || files::read_lines::<Ordered>(&self.record.join(record::ORDERS)).map_or(0, |all| all.len());
        let before = ended();
        wait_until("an order ends", ORDER_PATIENCE_S, async || ended() > before).await
    }

    async fn rest(&self) -> Result<()> {
        fs::write(&self.night, "")?;
        wait_until("the operator rests", ORDER_PATIENCE_S, async || {
            self.record.join(record::RESTING).exists()
        })
        .await
    }

    fn resume(&self, night: u8) -> Result<()> {
        self.world.write(night, Telecom::Lies, &self.data)?;
        Ok(fs::write(&self.night, night.to_string())?)
    }
}
