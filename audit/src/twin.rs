//! A twin is a cluster with the audited one's binary, seed, data and orders, and no faults. What it answers
//! is the truth. It must be given the same orders in turn, because alerts depend on the versions before.
//! A second twin has an honest telecom.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};

use crate::answer::{Answer, FLAGGED, Written, WrittenBatch};
use crate::cast::{self, LEAVERS};
use crate::faults::Fault;
use crate::gateway::{Gateway, PATIENCE, hear};
use crate::history::History;
use crate::operator::{Order, Published};
use crate::record::{self, NOT_LOAD, Ordered};
use crate::trial::Trial;
use crate::verdict::{Layer, Truth};
use crate::world::{LIAR, Telecom, World, customer_id};
use crate::{faults, files};

const INDEX: &str = "versions.jsonl";
/// A twin is there to give full answers, however busy its machine is. An expulsion makes it wait for one lease.
const FLAGS: [&str; 3] = ["--replicas=1", "--set=serving.presence_ms=5000", "--set=serving.lease_seconds=15"];

#[derive(clap::Args)]
pub struct Args {
    /// The binary under audit
    #[arg(long)]
    pub tribunal: PathBuf,
    #[command(flatten)]
    pub world: World,
    #[arg(long)]
    pub record: PathBuf,
    /// The one that the audited cluster's charter names
    #[arg(long, default_value = "panels")]
    pub top_layer: Layer,
    /// The flags that gave the audited cluster its seed and its charter
    #[arg(last = true)]
    pub up: Vec<String>,
}

#[derive(Clone)]
pub struct Known {
    pub published: Published,
    pub customers: Vec<Truth>,
}

/// By the audited cluster's number for each version.
pub type Twin = BTreeMap<u64, Known>;

pub fn read(record: &Path, telecom: Telecom) -> Result<Twin> {
    let folder = folder(record, telecom);
    let known = |(version, published): (u64, Published)| {
        Ok((version, Known { published, customers: files::read_rows(&folder.join(version.to_string()))? }))
    };
    files::read_lines(&folder.join(INDEX))?.into_iter().map(known).collect()
}

pub async fn run(args: Args) -> Result<()> {
    let args = Arc::new(args);
    let twins = [Telecom::Lies, Telecom::IsHonest].map(|telecom| tokio::spawn(repeat(args.clone(), telecom)));
    futures::future::try_join_all(twins).await?.into_iter().collect()
}

/// The commands that were given between orders and that change what later runs make, each with its time.
fn interludes(record: &Path, faults: &[Fault]) -> Result<Vec<(u64, [String; 2])>> {
    let erasures = record::read_updates(record)?.into_iter().filter_map(|update| match update.rows[..] {
        [(leaver, 0)] if LEAVERS.contains(&leaver) => {
            Some((update.sent_us, ["erase".into(), customer_id(leaver)]))
        }
        _ => None,
    });
    let expulsions = faults::expulsion(faults).into_iter();
    Ok(erasures
        .chain(expulsions.map(|fault| (fault.from_us, ["amend".into(), "--expel=telecom".into()])))
        .collect())
}

fn folder(record: &Path, telecom: Telecom) -> PathBuf {
    record.join(if telecom == Telecom::Lies { "twin" } else { "honest-twin" })
}

async fn repeat(args: Arc<Args>, telecom: Telecom) -> Result<()> {
    let orders: Vec<Ordered> = files::read_lines(&args.record.join(record::ORDERS))?;
    let faults = faults::read(&args.record)?;
    let (out, scratch) = (folder(&args.record, telecom), tempfile::tempdir()?);
    std::fs::create_dir(&out).with_context(|| format!("making {}", out.display()))?;
    let data = scratch.path().join("data");
    let mut written = 0;
    args.world.write(written, telecom, &args.tribunal, &data)?;
    let flags: Vec<&str> = args.up.iter().map(String::as_str).chain(FLAGS).collect();
    let twin = Trial::up(&args.tribunal, &scratch.path().join("cluster"), &data, &flags).await?;

    // The audited cluster may have skipped some numbers.
    let (mut own_numbers, mut interludes) = (BTreeMap::new(), interludes(&args.record, &faults)?);
    for (version, order) in History::of(&orders, &faults).0 {
        let ordered = orders.iter().find(|it| it.outcome.as_ref().is_ok_and(|it| it.version >= version));
        let ordered_us = ordered.context("no order made the version")?.sent_us;
        for (_, [verb, object]) in interludes.extract_if(.., |(at_us, _)| *at_us < ordered_us) {
            twin.operator.run(&verb, &object).await?;
        }
        let published = match order {
            Order::Rollback { to } => {
                let to = *own_numbers.get(&to).with_context(|| format!("nothing made version {to}"))?;
                twin.operator.order(Order::Rollback { to }).await?
            }
            Order::Train { night, .. } | Order::Refresh { night } => {
                if night != std::mem::replace(&mut written, night) {
                    args.world.write(night, telecom, &args.tribunal, &data)?;
                }
                twin.operator.order(order).await?
            }
        };
        let truths = ask_about_everyone(&twin.gateways[0], &args, published.version).await?;
        std::fs::write(out.join(version.to_string()), bytemuck::cast_slice(&truths))?;
        files::append_line(&out.join(INDEX), &(version, &published))?;
        own_numbers.insert(version, published.version);
    }
    Ok(())
}

async fn ask_about_everyone(gateway: &Gateway, args: &Args, version: u64) -> Result<Vec<Truth>> {
    let (mut sender, mut truths) = (gateway.http2(PATIENCE).await?, Vec::new());
    for customers in (0..args.world.customers).collect::<Vec<_>>().chunks(1000) {
        let (_, body) = hear(sender.send_request(gateway.batch(customers, true, 0.0)?)).await?;
        let batch: WrittenBatch = serde_json::from_slice(&body)?;
        ensure!(batch.answers.len() == customers.len(), "the twin's batch is short");
        for (written, customer) in batch.answers.iter().zip(customers) {
            truths.push(truth(written, *customer, version, args.top_layer)?);
        }
    }
    Ok(truths)
}

fn truth(written: &Written, customer: u32, version: u64, layer: Layer) -> Result<Truth> {
    if cast::is_changing(customer) {
        return Ok(Truth::default());
    }
    let answer = written.about(customer, NOT_LOAD);
    ensure!(answer.status >= FLAGGED, "the twin gave {answer:?} for {}", written.customer_id);
    let panels = written.panels().unwrap_or_default();
    let expelled = if panels.iter().any(|panel| panel.0 & LIAR != 0) { 0 } else { LIAR };
    let Answer { replay, anomaly, no_record, .. } = answer;
    let mut truth = Truth {
        replay,
        anomaly,
        no_record,
        expelled,
        is_anchored: (layer == Layer::Anchored).into(),
        ..Truth::default()
    };
    for (risk, members) in truth.risks.iter_mut().zip(layer.panels(expelled)) {
        *risk = panels.iter().find(|panel| panel.0 == *members).map_or(f64::NAN, |panel| panel.1);
    }
    let expected = Answer { version, revision: answer.revision, ..truth.full() };
    ensure!(answer.is_about(expected, layer), "{answer:?} does not follow from {truth:?}");
    Ok(truth)
}
