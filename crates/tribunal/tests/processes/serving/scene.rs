//! A consortium that serves a version, and clients that keep asking its gateways and never retry.

use std::{
    ops::{Deref, DerefMut},
    path::PathBuf,
    time::Duration,
};

use check::{Archive, check};
use client::{Client, Gateways};
use control::operator::{Operator, Published};
use lab::{patrol::Patrol, relay::Wiring};
use local::Settings;

use super::heard::Heard;
use crate::support::{Consortium, eventually, small_world};

pub const BOTH: &[usize] = &[0, 1];
const PACE: Duration = Duration::from_millis(20);
/// How many more requests a watch waits for before it ends.
const LAST_REQUESTS: usize = 20;

pub struct Scene {
    consortium: Consortium,
    pub operator: Operator,
    pub archive: Archive,
    histories: Vec<PathBuf>,
}

impl Scene {
    pub async fn up() -> Self {
        Self::up_with(|_| ()).await
    }

    pub async fn up_with(adjust: impl FnOnce(&mut Settings)) -> Self {
        Self::of(small_world(), adjust).await
    }

    pub async fn of(world: data::synth::Settings, adjust: impl FnOnce(&mut Settings)) -> Self {
        let consortium = Consortium::up_with(world, adjust).await;
        let config = consortium.cluster.operator_config().unwrap();
        let (operator, archive) = (Operator::new(&config), Archive::open(&config));
        let mut scene = Self {
            consortium,
            operator: operator.unwrap(),
            archive: archive.unwrap(),
            histories: Vec::new(),
        };
        scene.publish(&["train", "--epochs", "2"]).await;
        scene.settle(&Vec::from_iter(0..scene.cluster.gateways.len())).await;
        scene
    }

    /// Takes up the charter and the operator's certificate as they are now.
    pub fn reconnect(&mut self) {
        let config = self.cluster.operator_config().unwrap();
        self.operator = Operator::new(&config).unwrap();
        self.archive = Archive::open(&config).unwrap();
    }

    pub async fn publish(&mut self, command: &[&str]) -> Published {
        let published = self.json(command).await;
        self.archive.preserve().await.unwrap();
        published
    }

    pub fn watch(&self, gateways: &[usize]) -> Patrol {
        Patrol::start(self.only(gateways), self.customers(), PACE).unwrap()
    }

    pub async fn heard(&mut self, watch: Patrol) -> Heard {
        let enough = watch.ended() + LAST_REQUESTS;
        eventually("more requests end", async || watch.ended() >= enough).await;
        let history = self.cluster.dir.join(format!("history-{}", self.histories.len()));
        let lines = watch.finish(&history).await.unwrap();
        self.histories.push(history);
        Heard(
            lines
                .into_iter()
                .map(|line| line.parsed_answer().unwrap().ok_or(line.error.unwrap_or_default()))
                .collect(),
        )
    }

    /// What these gateways say from now on.
    pub async fn sample(&mut self, gateways: &[usize]) -> Heard {
        self.heard(self.watch(gateways)).await
    }

    /// Waits until these gateways give full answers.
    pub async fn settle(&self, gateways: &[usize]) {
        for &gateway in gateways {
            let (client, customer) = (Client::new(self.only(&[gateway])).unwrap(), self.world.customer(0));
            eventually("answers are full", async || {
                client.score(customer, false).await.is_ok_and(|it| it.status.is_full())
            })
            .await;
        }
    }

    /// Waits until this embedder is being pinged, and every gateway hears from all of its member's that run.
    pub async fn in_use(&self, name: &str) {
        let embedder = self.cluster.node(name).unwrap();
        let pings = async || embedder.metric("tribunal_embedder_pings_total").await.unwrap_or(0.0);
        let before = pings().await;
        eventually(&format!("{name} is pinged"), async || pings().await > before).await;

        let running = |part: &str| self.nodes(part).into_iter().filter(|node| node.running().is_some());
        let all = running(&format!("{}-embedder", embedder.member)).count() as f64;
        let up = format!(r#"tribunal_embedders_up{{member="{}"}}"#, embedder.member);
        for gateway in running("gateway") {
            eventually("the gateway hears them all", async || gateway.metric(&up).await >= Some(all)).await;
        }
    }

    pub async fn wire(&mut self, name: &str) -> Wiring {
        // A gateway that is killed leaves a lease behind, which the next roll-out would wait for.
        self.stop(name).await;
        let wiring = Wiring::insert(&mut self.cluster, name).await.unwrap();
        self.ready(name).await;
        wiring
    }

    /// Holds all that was heard to the promises.
    pub async fn check(&self) {
        let report = check(&self.archive, &self.histories, Duration::ZERO).await.unwrap();
        assert!(report.is_clean(), "{report}");
    }

    pub fn only(&self, gateways: &[usize]) -> Gateways {
        Gateways {
            urls: gateways.iter().map(|&at| self.cluster.gateways[at].clone()).collect(),
            ..self.gateways()
        }
    }
}

impl Deref for Scene {
    type Target = Consortium;

    fn deref(&self) -> &Consortium {
        &self.consortium
    }
}

impl DerefMut for Scene {
    fn deref_mut(&mut self) -> &mut Consortium {
        &mut self.consortium
    }
}
