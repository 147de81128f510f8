//! A twin is a cluster with the audited one's binary, seed, data and orders, and no faults. What it answers
//! is the truth. It must be given the same orders in turn, because alerts depend on the versions before.
//! A second twin has an honest telecom.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::answer::{Answer, FLAGGED, Written, WrittenBatch};
use crate::gateway::{Gateway, PATIENCE, hear};
use crate::history::History;
use crate::operator::{Order, Published};
use crate::record::{self, NOT_LOAD};
use crate::trial::Trial;
use crate::verdict::{PANELS, Truth};
use crate::world::{Telecom, World};
use crate::{faults, files};

const INDEX: &str = "versions.jsonl";
/// A twin is there to give full answers, however busy its machine is.
const FLAGS: [&str; 4] = ["--replicas", "1", "--set", "serving.presence_ms=5000"];

#[derive(clap::Args)]
pub struct Args {
    /// The binary under audit
    #[arg(long)]
    pub tribunal: PathBuf,
    #[command(flatten)]
    pub world: World,
    #[arg(long)]
    pub record: PathBuf,
    /// The flags that gave the audited cluster its seed and its charter
    #[arg(last = true)]
    pub up: Vec<String>,
}

#[derive(Clone)]
pub struct Known {
    pub published: Published,
    pub customers: Vec<Truth>,
}

/// By the audited cluster's number for each version that a training or a refresh made.
pub type Twin = BTreeMap<u64, Known>;

pub fn read(record: &Path, telecom: Telecom) -> Result<Twin> {
    let folder = folder(record, telecom);
    let known = |(version, published): (u64, Published)| {
        Ok((version, Known { published, customers: files::read_rows(&folder.join(version.to_string()))? }))
    };
    files::read_lines(&folder.join(INDEX))?.into_iter().map(known).collect()
}

pub async fn run(args: Args) -> Result<()> {
    let orders = files::read_lines(&args.record.join(record::ORDERS))?;
    let history = History::of(&orders, &files::read_lines(&args.record.join(faults::FILE))?);
    let twins = [Telecom::Lies, Telecom::IsHonest].map(|telecom| repeat(&args, &history, telecom));
    futures::future::try_join_all(twins).await.map(drop)
}

fn folder(record: &Path, telecom: Telecom) -> PathBuf {
    record.join(if telecom == Telecom::Lies { "twin" } else { "honest-twin" })
}

async fn repeat(args: &Args, history: &History, telecom: Telecom) -> Result<()> {
    let (out, scratch) = (folder(&args.record, telecom), tempfile::tempdir()?);
    std::fs::create_dir(&out).with_context(|| format!("making {}", out.display()))?;
    let data = scratch.path().join("data");
    args.world.write(0, telecom, &data)?;
    let flags: Vec<&str> = args.up.iter().map(String::as_str).chain(FLAGS).collect();
    let twin = Trial::up(&args.tribunal, &scratch.path().join("cluster"), &data, &flags).await?;

    // The audited cluster may have skipped some numbers.
    let mut own_numbers = BTreeMap::new();
    for (&version, &order) in &history.0 {
        let published = match order {
            Order::Rollback { to } => {
                let to = *own_numbers.get(&to).with_context(|| format!("nothing made version {to}"))?;
                twin.operator.order(Order::Rollback { to }).await?
            }
            Order::Train { night, .. } | Order::Refresh { night } => {
                args.world.write(night, telecom, &data)?;
                let published = twin.operator.order(order).await?;
                let truths = ask_about_everyone(&twin.gateways[0], args.world, published.version).await?;
                std::fs::write(out.join(version.to_string()), bytemuck::cast_slice(&truths))?;
                files::append_line(&out.join(INDEX), &(version, &published))?;
                published
            }
        };
        own_numbers.insert(version, published.version);
    }
    Ok(())
}

async fn ask_about_everyone(gateway: &Gateway, world: World, version: u64) -> Result<Vec<Truth>> {
    let (mut sender, mut truths) = (gateway.http2(PATIENCE).await?, Vec::new());
    for customers in (0..world.customers).collect::<Vec<_>>().chunks(1000) {
        let (_, body) = hear(sender.send_request(gateway.batch(customers, true)?)).await?;
        let batch: WrittenBatch = serde_json::from_slice(&body)?;
        ensure!(batch.answers.len() == customers.len(), "the twin's batch is short");
        for (written, customer) in batch.answers.iter().zip(customers) {
            truths.push(truth(written, *customer, version)?);
        }
    }
    Ok(truths)
}

fn truth(written: &Written, customer: u32, version: u64) -> Result<Truth> {
    let answer = written.about(customer, NOT_LOAD);
    ensure!(answer.status >= FLAGGED, "the twin gave {answer:?} for {}", written.customer_id);
    let panels = written.panels().unwrap_or_default();
    let risks = PANELS.map(|members| panels.iter().find(|p| p.0 == members).map_or(f32::NAN, |p| p.1 as f32));
    let truth =
        Truth { risks, replay: answer.replay, anomaly: answer.anomaly, no_record: answer.no_record.into() };
    ensure!(answer.is_about(Answer { version, ..truth.full() }), "{answer:?} does not follow from {truth:?}");
    Ok(truth)
}
