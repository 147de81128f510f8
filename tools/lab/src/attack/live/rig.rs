//! A small local cluster, and the means to meddle with its runs.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use charter::{Epsilon, MemberId, Privacy, Step};
use client::Client;
use cluster::{
    blocking,
    config::Limits,
    wire::{from_trainer, to_trainer},
};
use commit::Job;
use control::operator::Operator;
use data::synth;
use local::{Lifetime, LocalCluster, Settings};
use model::Plan;
use tempfile::TempDir;

use crate::{
    attack::{Meddler, Scene},
    proxy::{GoBetween, Message},
};

/// So few that a step, the refit's sample and a seal are one message each.
const CUSTOMERS: u64 = 16_000;
const FEATURES: usize = 60;
/// A busy machine must not make a member absent, nor a request late.
pub const PRESENCE: Duration = Duration::from_secs(4);
const DEADLINE_MS: u64 = 4000;

/// One of every role, and a go-between before each trainer. All of it ends when this is dropped.
pub struct Rig {
    pub scene: Scene,
    pub cluster: LocalCluster,
    pub client: Client,
    pub operator: Operator,
    /// By member.
    pub trainers: Vec<GoBetween>,
    folder: TempDir,
}

impl Rig {
    /// `program` is the `tribunal` binary.
    pub async fn up(program: &Path, epsilon: Epsilon) -> Result<Self> {
        let world = synth::Settings { customers: CUSTOMERS, features: FEATURES, ..Default::default() };
        Self::up_with(program, world, |privacy| privacy.label_epsilon = epsilon).await
    }

    /// [`Self::train`] needs a world as small as the usual one.
    pub async fn up_with(
        program: &Path,
        world: synth::Settings,
        amend: impl FnOnce(&mut Privacy),
    ) -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("tribunal-attack-").tempdir()?;
        let data = folder.path().join("data");
        let files = data.clone();
        let mut scene = blocking(move || Scene::synthetic(world, &files)).await?;
        amend(&mut scene.charter.privacy);
        let Privacy { label_epsilon: epsilon, disclosure, .. } = scene.charter.privacy;
        let settings = Settings {
            dir: folder.path().join("cluster"),
            data,
            program: program.into(),
            replicas: 1,
            seed: Some(scene.charter.seed),
            amendments: vec![
                format!("cutoff = {}", scene.charter.cutoff),
                format!("privacy.label_epsilon = \"{epsilon}\""),
                format!("privacy.disclosure = {}", serde_json::json!(disclosure)),
                // The scene has hidden its applicants' labels, and counts on training meeting all others.
                "held_out = 0".into(),
                format!("serving.presence_ms = {}", PRESENCE.as_millis()),
            ],
            limits: Limits { deadline_ms: DEADLINE_MS, ..Limits::default() },
            ..Settings::default()
        };
        let mut cluster = LocalCluster::up(&settings, Lifetime::Tethered).await?;
        let mut trainers = Vec::new();
        for member in &scene.charter.members {
            trainers
                .push(GoBetween::stand_before(&mut cluster, &format!("{}-trainer-0", member.name)).await?);
        }
        let client = Client::new(local::gateways_in(&cluster.dir)?)?;
        let operator = Operator::new(&cluster.operator_config()?)?;
        Ok(Self { scene, cluster, client, operator, trainers, folder })
    }

    pub fn file(&self, member: MemberId) -> PathBuf {
        self.folder.path().join("data").join(format!("{}.parquet", self.scene.charter.name(member)))
    }

    /// Returns once the job's version is served.
    pub async fn run(&self, job: Job) -> Result<()> {
        let published = self.operator.run(job, |_| ()).await;
        self.trainers.iter().for_each(GoBetween::stop_meddling);
        published.map(drop)
    }

    /// Trains, with one member's messages passing through `meddler`.
    pub async fn train(&self, member: MemberId, mut meddler: Box<dyn Meddler>) -> Result<()> {
        let plan = Plan::new(&self.scene.charter, self.scene.labelled.len(), None);
        let mut schedule = self.scene.schedule(&plan);
        // Either side may repeat a message, and a repeat that differed would halt the run.
        let (mut sent, mut received) = (Vec::<Bytes>::new(), 0);
        let mut meddle = move |message: &mut Message| match message {
            Message::FromTrainer(message) => {
                let Some(from_trainer::Body::Embeddings(batch)) = &mut message.body else { return };
                if message.step as usize == sent.len() {
                    sent.push(altered(&mut *meddler, &schedule.positions(Step(message.step)), &batch.values));
                }
                batch.values = sent.get(message.step as usize).cloned().unwrap_or_default();
            }
            Message::ToTrainer(message) => {
                if let Some(to_trainer::Body::Gradients(batch)) = &message.body
                    && message.step == received
                {
                    meddler.receive(&schedule.positions(Step(received)), &batch.values);
                    received += 1;
                }
            }
            Message::Frozen(chunk) => {
                chunk.data = altered(&mut *meddler, &plan.refit_positions(), &chunk.data)
            }
            _ => {}
        };
        self.trainers[member.index()].meddle(move |mut message| {
            meddle(&mut message);
            vec![message]
        });
        self.run(Job::Train { epochs: None }).await
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.cluster.down().ok();
    }
}

fn altered(meddler: &mut dyn Meddler, positions: &[u32], embeddings: &[u8]) -> Bytes {
    let mut embeddings = embeddings.to_vec();
    meddler.send(positions, &mut embeddings);
    embeddings.into()
}
