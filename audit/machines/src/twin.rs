//! A twin is a cluster with the audited one's binary, seed and data, and no faults. What it answers is the truth.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::answer::{Answer, FLAGGED, Written, WrittenBatch};
use crate::files;
use crate::gateway::{Gateway, PATIENCE, hear};
use crate::operator::{EPOCHS, Operator, Order, Published};
use crate::verdict::{PANELS, Truth};
use crate::world::World;

const INDEX: &str = "contents.jsonl";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    operator: Operator,
    #[command(flatten)]
    world: World,
    /// The twin's data folder, which this rewrites
    #[arg(long)]
    data: PathBuf,
    #[arg(long)]
    out: PathBuf,
}

/// What a version holds: weights from one night and length of training, and one night's data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Contents {
    pub trained_night: u8,
    pub epochs: u8,
    pub sealed_night: u8,
}

#[derive(Clone)]
pub struct Known {
    pub published: Published,
    pub customers: Vec<Truth>,
}

pub type Twin = BTreeMap<Contents, Known>;

impl Contents {
    fn file(self, folder: &Path) -> PathBuf {
        folder.join(format!("{}-{}-{}.truth", self.trained_night, self.epochs, self.sealed_night))
    }
}

pub fn read(folder: &Path) -> Result<Twin> {
    let known = |(contents, published): (Contents, Published)| {
        Ok((contents, Known { published, customers: files::read_rows(&contents.file(folder))? }))
    };
    files::read_lines(&folder.join(INDEX))?.into_iter().map(known).collect()
}

pub async fn run(args: Args) -> Result<()> {
    std::fs::create_dir(&args.out).context("--out must be a new folder")?;
    args.world.write(0, &args.data)?;
    for epochs in EPOCHS {
        for (night, next) in [(0, 1), (1, 0)] {
            let contents = Contents { trained_night: night, epochs, sealed_night: night };
            publish(&args, Order::Train { night, epochs }, contents).await?;
            args.world.write(next, &args.data)?;
            publish(&args, Order::Refresh { night: next }, Contents { sealed_night: next, ..contents })
                .await?;
        }
    }
    Ok(())
}

async fn publish(args: &Args, order: Order, contents: Contents) -> Result<()> {
    let published = args.operator.order(order).await?;
    let gateway = Gateway::all(&args.operator.dir)?.pop().context("the twin has no gateway")?;
    let mut sender = gateway.http2(PATIENCE).await?;
    let mut truths = Vec::new();
    for customers in (0..args.world.customers).collect::<Vec<_>>().chunks(1000) {
        let (_, body) = hear(sender.send_request(gateway.batch(customers)?)).await?;
        let batch: WrittenBatch = serde_json::from_slice(&body)?;
        ensure!(batch.answers.len() == customers.len(), "the twin's batch is short");
        for (written, customer) in batch.answers.iter().zip(customers) {
            truths.push(truth(written, *customer, published.version)?);
        }
    }
    std::fs::write(contents.file(&args.out), bytemuck::cast_slice(&truths))?;
    files::append_line(&args.out.join(INDEX), &(contents, published))
}

fn truth(written: &Written, customer: u32, version: u64) -> Result<Truth> {
    let answer = written.about(customer);
    ensure!(answer.status >= FLAGGED, "the twin gave {answer:?}; start it with a long --deadline-ms");
    let panels = written.panels().unwrap_or_default();
    let risks = PANELS.map(|members| panels.iter().find(|p| p.0 == members).map_or(f32::NAN, |p| p.1 as f32));
    let truth = Truth { risks, replay: answer.replay.into(), anomaly: answer.anomaly.into() };
    ensure!(answer == Answer { version, ..truth.full() }, "{answer:?} does not follow from {truth:?}");
    Ok(truth)
}
