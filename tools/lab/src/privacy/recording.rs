//! Everything about customers that passes between the coordinator and the trainers in one real run.
//! `bench/disclosure.py` reads the recording, and plays the curious bank and the curious member.

use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    sync::{Arc, Mutex, PoisonError},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use charter::{Charter, Row, Step};
use cluster::{
    config,
    wire::{FromTrainer, ToTrainer, from_trainer, to_trainer},
};
use commit::Job;
use control::operator::Operator;
use data::Source;
use local::LocalCluster;
use model::{Plan, Schedule};

use crate::proxy::{GoBetween, Message};

/// One member's traffic. Batches are kept by step and index, since either side may repeat one.
#[derive(Default)]
struct Tape {
    embeddings: BTreeMap<(u64, u32), Bytes>,
    gradients: BTreeMap<(u64, u32), Bytes>,
    frozen: Vec<u8>,
}

impl Tape {
    fn note(&mut self, message: &Message) {
        match message {
            Message::FromTrainer(FromTrainer {
                step,
                body: Some(from_trainer::Body::Embeddings(batch)),
                ..
            }) => {
                self.embeddings.insert((*step, batch.index), batch.values.clone());
            }
            Message::ToTrainer(ToTrainer {
                step, body: Some(to_trainer::Body::Gradients(batch)), ..
            }) => {
                self.gradients.insert((*step, batch.index), batch.values.clone());
            }
            Message::Frozen(chunk) => self.frozen.extend_from_slice(&chunk.data),
            _ => {}
        }
    }
}

/// Trains a running trial cluster once, with a go-between before each trainer, and writes to `out`:
///
/// ```text
/// customers.txt       the labelled customers, one ID a line
/// positions           for each row of each step, which of those it is, as a little-endian u32
/// MEMBER.embeddings   what the member sent for each of those rows, in signed bytes
/// MEMBER.gradients    what it was sent back, in bfloat16
/// MEMBER.sealed       what it sent for the refit, for each labelled customer. It seals the same values.
/// ```
///
/// The cluster must have one trainer for each member. They stop when this process does.
pub async fn record(cluster: &mut LocalCluster, data: &Path, epochs: Option<u32>, out: &Path) -> Result<()> {
    let charter: Charter = config::read(&cluster.dir.join("charter.toml"))?;
    ensure!(
        charter.held_out == 0.0,
        "start the cluster with `--set held_out=0`, so that every row can be named"
    );
    let (everyone, labels) = Source::find(data, &charter.label_holder)?.labels()?;
    let labelled = (0..).map(Row).zip(labels).filter_map(|(row, label)| label.map(|_| row));
    let (customers, keys): (Vec<_>, Vec<_>) =
        labelled.map(|row| (format!("{}\n", everyone.customer(row)), everyone.key(row).prefix())).unzip();
    ensure!(!customers.is_empty(), "no customer in {} has a label", data.display());
    let plan = Plan::new(&charter, customers.len(), epochs);
    ensure!(plan.refit_positions().len() == plan.rows, "record a world with at most a million labels");

    let (mut taps, mut moved) = (Vec::new(), Vec::new());
    for member in &charter.members {
        let name = &member.name;
        ensure!(cluster.node(&format!("{name}-trainer-1")).is_err(), "start the cluster with `--replicas 1`");
        let trainer = cluster.node(&format!("{name}-trainer-0"))?.clone();
        moved.push((trainer.config.clone(), fs::read(&trainer.config)?));
        let go_between = GoBetween::stand_before(cluster, &trainer.name).await?;
        let tape = Arc::new(Mutex::new(Tape::default()));
        let recording = tape.clone();
        go_between.meddle(move |message| {
            recording.lock().unwrap_or_else(PoisonError::into_inner).note(&message);
            vec![message]
        });
        taps.push((name, tape, go_between));
    }
    let trained = Operator::new(&cluster.operator_config()?)?.run(Job::Train { epochs }, |_| ()).await;
    // Each trainer gets its own address back, for whoever starts it next.
    moved.into_iter().try_for_each(|(file, text)| fs::write(file, text))?;
    trained?;

    let write = |name: &str, bytes: &[u8]| {
        let file = out.join(name);
        fs::create_dir_all(out)
            .and_then(|()| fs::write(&file, bytes))
            .with_context(|| format!("cannot write {}", file.display()))
    };
    let mut schedule = Schedule::new(&plan, charter.seed, keys);
    let positions = (0..plan.steps).flat_map(|step| schedule.positions(Step(step)));
    write("positions", &positions.flat_map(u32::to_le_bytes).collect::<Vec<_>>())?;
    write("customers.txt", customers.concat().as_bytes())?;
    for (name, tape, _) in taps {
        let tape = tape.lock().unwrap_or_else(PoisonError::into_inner);
        let joined = |batches: &BTreeMap<_, Bytes>| batches.values().cloned().collect::<Vec<_>>().concat();
        write(&format!("{name}.embeddings"), &joined(&tape.embeddings))?;
        write(&format!("{name}.gradients"), &joined(&tape.gradients))?;
        write(&format!("{name}.sealed"), &tape.frozen)?;
    }
    Ok(())
}
