//! Everything at once: a local consortium under load, retraining and rolling out, while random faults
//! strike every role. The seed fixes the faults, the jobs and the traffic, but not how they interleave.

pub mod disk;
mod ground;
mod orders;
mod plan;

use std::{
    fmt,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use charter::{CustomerId, ServingTerms};
use check::Archive;
use client::{Client, Gateways};
use cluster::{
    blocking,
    config::{self, Limits},
    store::StoreConfig,
};
use control::operator::Operator;
use data::{
    CustomerList,
    synth::{self, World},
};
use futures::future::try_join_all;
pub use ground::{Ground, Span};
use load::{Keys, Load, Traffic};
use local::Settings;
use orders::{KEEP_VERSIONS, Orders};
pub use plan::{Fault, Strike, draw};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tokio::time::sleep;

use crate::patrol::Patrol;

const CUSTOMERS: u64 = 12_000;
const FEATURES: usize = 40;
const PATROL_PACE: Duration = Duration::from_millis(20);
const POLL: Duration = Duration::from_millis(20);
/// Only there to turn a hang into a failure.
const PATIENCE: Duration = Duration::from_secs(600);

pub struct Campaign {
    /// An empty folder, for the data, the cluster and the histories.
    pub dir: PathBuf,
    /// The `tribunal` binary.
    pub program: PathBuf,
    pub seed: u64,
    pub length: Duration,
    pub per_second: f64,
    pub limits: Limits,
    /// A bucket for all the members' stores, in place of folders. Its servers are not struck from here.
    pub store: Option<StoreConfig>,
}

#[derive(Serialize)]
pub struct Report {
    pub faults: usize,
    /// Runs that were ordered among the faults. Each gave the model that it gives without them.
    pub runs: usize,
    pub load: load::Report,
    pub check: check::Report,
}

impl Campaign {
    /// Fails as soon as a node or a run does. What the histories show is in the report.
    pub async fn run(&self, narrate: impl Fn(Duration, &dyn fmt::Display)) -> Result<Report> {
        let settings = self.settings();
        ensure!(!settings.dir.exists(), "{} has been used; choose a new folder", settings.dir.display());
        let world = synth::Settings {
            customers: CUSTOMERS,
            features: FEATURES,
            seed: self.seed,
            ..Default::default()
        };
        let world = World::new(world)?;
        world.write(&settings.data, |_| ())?;
        let customers: Vec<_> = (0..CUSTOMERS).map(|index| world.customer(index)).collect();
        let ground = Ground::up(&settings).await?;
        let gateways = local::gateways_in(&settings.dir)?;
        let config = config::read(&self.dir.join("cluster/operator.toml"))?;
        let operator = Operator::new(&config)?;
        let mut orders = Orders::in_the_calm(operator.clone(), Archive::open(&config)?).await?;
        ground.nodes.iter().try_for_each(|node| disk::snapshot(&node.data_dir))?;

        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        let mut strikes = draw(&mut rng, &ground.nodes, self.length);
        strikes.retain(|it| it.fault != Fault::StoreOutage || self.store.is_none());
        let histories = ["load.jsonl", "patrol.jsonl"].map(|name| self.dir.join(name));
        let patrol = Patrol::start(gateways.clone(), customers.clone(), PATROL_PACE)?;
        let load = self.load(gateways.clone(), customers.iter().copied().collect(), histories[0].clone());
        let (began, mut runs) = (Instant::now(), 0);
        let faults = try_join_all(strikes.iter().map(async |strike| {
            sleep(strike.at).await;
            narrate(began.elapsed(), strike);
            ground.suffer(strike).await
        }));
        let jobs = async {
            while began.elapsed() < self.length {
                let (job, version) = orders.give_one(&mut rng).await?;
                narrate(began.elapsed(), &format!("{job:?} is served as version {version}"));
                runs += 1;
            }
            Ok(())
        };
        let (faults, jobs) = (Box::pin(faults), Box::pin(jobs));
        let (load, ..) = tokio::select! {
            ended = async { tokio::try_join!(blocking(|| load.run()), faults, jobs) } => ended?,
            Err(fell) = orders::watch(&operator) => return Err(fell),
        };

        ground.recover().await?;
        full_answers(&gateways, customers[0]).await?;
        patrol.finish(&histories[1]).await?;
        let check = check::check(&orders.archive, &histories, Duration::ZERO).await?;
        Ok(Report { faults: strikes.len(), runs, load, check })
    }

    fn settings(&self) -> Settings {
        Settings {
            amendments: vec![
                format!("keep_versions = {KEEP_VERSIONS}"),
                "learning.commit_steps = 4".into(),
                format!("serving.lease_seconds = {}", plan::LEASE.as_secs()),
                format!(
                    "serving.presence_ms = {}",
                    ServingTerms::default().presence_ms.max(self.limits.deadline_ms)
                ),
            ],
            limits: self.limits,
            dir: self.dir.join("cluster"),
            data: self.dir.join("data"),
            program: self.program.clone(),
            replicas: 2,
            seed: Some(self.seed),
            store: self.store.clone(),
            ..Settings::default()
        }
    }

    fn load(&self, gateways: Gateways, customers: CustomerList, history: PathBuf) -> Load {
        let (per_second, seconds) = (self.per_second, self.length.as_secs_f64());
        let traffic = Traffic::Rate { per_second, seconds, keys: Keys::Uniform, customers, seed: self.seed };
        Load { gateways, traffic, history: Some(history), explain: false, threads: None }
    }
}

async fn full_answers(gateways: &Gateways, customer: CustomerId) -> Result<()> {
    for url in &gateways.urls {
        let client = Client::new(Gateways { urls: vec![url.clone()], ..gateways.clone() })?;
        let is_full =
            async || client.score(customer, false).await.is_ok_and(|answer| answer.status.is_full());
        wait_until(&format!("{url} gives full answers again"), is_full).await?;
    }
    Ok(())
}

async fn wait_until(what: &str, mut holds: impl AsyncFnMut() -> bool) -> Result<()> {
    let began = Instant::now();
    while !holds().await {
        ensure!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
        sleep(POLL).await;
    }
    Ok(())
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { faults, runs, load, check } = self;
        writeln!(
            f,
            "{load}\n\n{faults} faults, {runs} runs, {check}kept    each run gives the model that it gives without faults"
        )?;
        writeln!(f, "kept    the committed step never falls")
    }
}
