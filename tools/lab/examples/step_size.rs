//! Trains with steps of several sizes, with every member but the bank a round trip of 20 ms away.
//!
//!     cargo build --release && tribunal=target/release/tribunal
//!     $tribunal synth --out data --customers 1000000 --unlabelled 0.1 --streamed
//!     $tribunal synth --out outcomes --customers 1000000 --streamed
//!     cargo run --release -p lab --example step_size -- $tribunal data outcomes

use std::{env, fs, path::PathBuf, time::Duration};

use anyhow::{Result, bail, ensure};
use charter::Role;
use cluster::blocking;
use commit::{Job, Stage};
use control::operator::Operator;
use lab::relay::{Flow, Wiring};
use local::{Lifetime, LocalCluster, Settings};

const STEP_ROWS: [usize; 4] = [1024, 4096, 16_384, 65_536];
const EPOCHS: u32 = 3;
const ONE_WAY: Flow = Flow::Delayed(Duration::from_millis(10));

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let paths: Vec<PathBuf> = env::args().skip(1).map(fs::canonicalize).collect::<Result<_, _>>()?;
    let [program, data, outcomes] = &paths[..] else {
        bail!("name the `tribunal` binary, the folder of data, and the folder of outcomes")
    };
    for step_rows in STEP_ROWS {
        let dir = tempfile::tempdir()?;
        let settings = Settings {
            dir: dir.path().join("cluster"),
            data: data.clone(),
            program: program.clone(),
            replicas: 1,
            seed: Some(1),
            amendments: vec![format!("learning.step_rows = {step_rows}")],
            ..Settings::default()
        };
        let mut cluster = LocalCluster::up(&settings, Lifetime::Tethered).await?;
        let operator = Operator::new(&cluster.operator_config()?)?;
        let mut wirings = Vec::new();
        for node in cluster.nodes.clone() {
            if node.role == Role::Trainer && node.member != operator.charter.label_holder {
                wirings.push(Wiring::insert(&mut cluster, &node.name).await?);
            }
        }
        wirings.iter().for_each(|wiring| wiring.set(ONE_WAY, ONE_WAY));

        let run = operator.run(Job::Train { epochs: Some(EPOCHS) }, |_| ()).await?;
        let seconds = run.stage_seconds.get(&Stage::Training).unwrap_or(&f64::NAN);
        println!("{step_rows} rows a step: {} steps in {seconds:.1} s", run.steps);
        let mut evaluate = std::process::Command::new(program);
        evaluate.args(["evaluate", "--json", "--dir"]).arg(&settings.dir);
        evaluate.arg("--data").arg(data).arg("--outcomes").arg(outcomes);
        ensure!(blocking(move || evaluate.status()).await?.success(), "the evaluation failed");
    }
    Ok(())
}
