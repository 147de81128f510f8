//! One member's change feed: a CSV submission for each changed row, at a steady rate, mostly for a few busy customers.
//! It is open-loop, so each time counts from when the submission was due. It then checks what the bank holds.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use charter::{CustomerId, CustomerKey};
use client::{Client, Intake};
use data::Source;
use local::Records;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tokio::{
    sync::Semaphore,
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::churn::Times;

/// A submission that would be one too many is shed, and counts as failed.
const MAX_IN_FLIGHT: usize = 3000;
const PATIENCE: Duration = Duration::from_secs(60);
/// Each changed row is a copy of one of so many customers' rows in the table, whose embeddings are known.
const DONORS: usize = 4096;
/// How often the member asks what is served, and how often a row is watched for at the gateways themselves.
const ASK_EVERY: Duration = Duration::from_millis(10);
const PROBE_EVERY: Duration = Duration::from_millis(50);
const PROBE_POLL: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub struct Feed {
    /// The folder of a running trial cluster that serves a version
    #[arg(long)]
    dir: PathBuf,
    #[arg(long)]
    member: String,
    /// That member's Parquet table
    #[arg(long)]
    table: PathBuf,
    /// Submissions a second
    #[arg(long)]
    rate: u32,
    #[arg(long)]
    seconds: u32,
    /// The `tribunal` program, whose `contributions` shows what the bank holds
    #[arg(long)]
    tribunal: PathBuf,
}

#[derive(Serialize)]
pub struct Report {
    pub submissions: u32,
    pub failed: usize,
    /// Customers for whom the bank does not hold the embedding of their last acknowledged row.
    pub wrong: usize,
    pub until_durable: Times,
    /// Of a sample: until every gateway's answer had changed, or the row was said to be served.
    pub until_scored: Times,
    /// Until `/v1/served` said so.
    pub until_served: Times,
}

struct Sent {
    customer: CustomerId,
    donor: usize,
    position: u64,
    due: Instant,
    durable: Duration,
    scored: Option<Duration>,
}

struct Sender {
    intake: Intake,
    client: Client,
    gateways: usize,
    in_flight: Semaphore,
    highest: AtomicU64,
    /// Positions, and when each was known to be served.
    served: Mutex<Vec<(u64, Instant)>>,
}

impl Feed {
    pub async fn run(self) -> Result<Report> {
        let (sealed, mut donors) = (self.held()?, Vec::new());
        let mut customers = Records::read(&self.table)?.customers()?;
        customers.retain(|it| sealed.contains_key(&it.key()));
        let source = Source::at(&self.table)?;
        let names = source.features(false);
        source.for_each_row(&names, |key, cell| {
            if donors.len() < DONORS && sealed.contains_key(&key) {
                donors.push((key, Vec::from_iter((0..names.len()).map(cell)).join(",")));
            }
        })?;
        let (header, gateways) = (names.join(","), local::gateways_in(&self.dir)?);
        let sender = Arc::new(Sender {
            intake: local::intake_in(&self.dir, &self.member)?,
            gateways: gateways.urls.len(),
            client: Client::new(gateways)?,
            in_flight: Semaphore::new(MAX_IN_FLIGHT),
            highest: 0.into(),
            served: Mutex::default(),
        });
        let asking = tokio::spawn(sender.clone().keep_asking());

        let others = customers.get(DONORS..).context("the table has too few customers")?;
        let (busy, probed) = others.split_at(others.len() / 4 * 3);
        let (mut probed, mut rng) = (probed.iter(), ChaCha8Rng::from_seed(local::random()?));
        let (began, mut tasks) = (Instant::now(), JoinSet::new());
        let mut next_probe = began;
        for turn in 0..self.rate * self.seconds {
            let due = began + Duration::from_secs(1) * turn / self.rate;
            let probe = if due >= next_probe { probed.next() } else { None };
            next_probe = probe.map_or(next_probe, |_| due + PROBE_EVERY);
            // The busiest 1% get a fifth of the rows.
            let rank = (f64::from(rng.next_u32()) / 2_f64.powi(32)).powi(3);
            let customer = *probe.unwrap_or(&busy[(rank * busy.len() as f64) as usize]);
            let (donor, id) = (rng.next_u32() as usize % donors.len(), rng.next_u64());
            let body = format!("customer_id,{header}\n{customer},{}\n", donors[donor].1);
            if due > Instant::now() {
                sleep_until(due).await;
            }
            tasks.spawn(timeout(
                PATIENCE,
                sender.clone().send((id, body), (customer, donor), due, probe.is_some()),
            ));
        }
        let mut sent = Vec::from_iter(tasks.join_all().await.into_iter().flatten().flatten());
        sent.sort_by_key(|it| it.position);
        timeout(PATIENCE, sender.clone().ask(sender.highest.load(Relaxed))).await??;
        asking.abort();

        let served = sender.served.lock().expect("no holder panics").clone();
        let wait = |it: &Sent| Some(served.iter().find(|(position, _)| *position >= it.position)?.1 - it.due);
        let last = HashMap::<_, _>::from_iter(sent.iter().map(|it| (it.customer.key(), donors[it.donor].0)));
        let held = self.held()?;
        Ok(Report {
            submissions: self.rate * self.seconds,
            failed: (self.rate * self.seconds) as usize - sent.len(),
            wrong: last.iter().filter(|(customer, donor)| held.get(customer) != sealed.get(donor)).count(),
            until_durable: Times::of(sent.iter().map(|it| it.durable).collect()),
            until_scored: Times::of(sent.iter().filter_map(|it| it.scored).collect()),
            until_served: Times::of(sent.iter().filter_map(wait).collect()),
        })
    }

    /// The member's embedding of each customer.
    fn held(&self) -> Result<HashMap<CustomerKey, String>> {
        let folder = tempfile::tempdir()?;
        let file = folder.path().join("held.parquet");
        let mut command = std::process::Command::new(&self.tribunal);
        command.args(["contributions", "--member", &self.member]);
        let output = command.args([Path::new("--dir"), &self.dir, Path::new("--out"), &file]).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let (source, mut held) = (Source::at(&file)?, HashMap::new());
        let names = source.features(false);
        source.for_each_row(&names, |key, cell| {
            held.insert(key, Vec::from_iter((0..names.len()).map(cell)).join(","));
        })?;
        Ok(held)
    }
}

impl Sender {
    async fn send(
        self: Arc<Self>,
        (id, body): (u64, String),
        (customer, donor): (CustomerId, usize),
        due: Instant,
        is_probe: bool,
    ) -> Result<Sent> {
        let before = if is_probe { Some(self.panels(0, customer).await?) } else { None };
        let position = {
            let _place = self.in_flight.try_acquire()?;
            self.intake.update(&format!("feed {id}"), body.into()).await?.position
        };
        self.highest.fetch_max(position, Relaxed);
        let durable = due.elapsed();
        for gateway in (0..self.gateways).filter(|_| is_probe) {
            // Some rows move no risk.
            let is_served =
                || self.served.lock().expect("no holder panics").iter().any(|it| it.0 >= position);
            while Some(self.panels(gateway, customer).await?) == before && !is_served() {
                sleep(PROBE_POLL).await;
            }
        }
        Ok(Sent { customer, donor, position, due, durable, scored: is_probe.then(|| due.elapsed()) })
    }

    /// Waits for a full answer.
    async fn panels(&self, gateway: usize, customer: CustomerId) -> Result<serde_json::Value> {
        let body = serde_json::json!({"customer_id": customer, "explain": true}).to_string();
        loop {
            let (_, reply) = self.client.post(gateway, "/v1/score", body.clone().into()).await?;
            let mut answer: serde_json::Value = serde_json::from_slice(&reply)?;
            if answer["missing"] == serde_json::json!([]) && answer["panels"].is_array() {
                return Ok(answer["panels"].take());
            }
            sleep(PROBE_POLL).await;
        }
    }

    async fn keep_asking(self: Arc<Self>) {
        let (mut asked, mut questions) = (0, JoinSet::new());
        loop {
            sleep(ASK_EVERY).await;
            while questions.try_join_next().is_some() {}
            let highest = self.highest.load(Relaxed);
            if questions.len() < 200 && std::mem::replace(&mut asked, highest) < highest {
                questions.spawn(self.clone().ask(highest));
            }
        }
    }

    async fn ask(self: Arc<Self>, position: u64) -> Result<()> {
        self.intake.served(position).await?;
        self.served.lock().expect("no holder panics").push((position, Instant::now()));
        Ok(())
    }
}
