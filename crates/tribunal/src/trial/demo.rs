//! `tribunal demo`: the whole story in about a minute.

use std::{fs, path::Path, pin::pin};

use anyhow::anyhow;
use charter::{CustomerId, Epsilon};
use clap::Args;
use client::{Answer, Client, Prediction, Status};
use cluster::blocking;
use commit::Job;
use control::operator::Waivers;
use data::{
    Source,
    synth::{self, World},
};
use grade::Findings;
use load::{Keys, Load, Report, Traffic};
use local::{Lifetime, LocalCluster, Settings};

use super::{policies, replay};
use crate::{common::Target, runs::progress};

/// The member that uses a grader.
const GRADING: &str = "payroll";
const SECOND_CLUSTER: &str = "anchored";
const LOAD_SECONDS: f64 = 5.0;
const STAY_PER_SECOND: f64 = 400.0;

#[derive(Args)]
pub struct Demo {
    /// The size of the synthetic world
    #[arg(long, value_name = "N", default_value_t = 500_000, value_parser = clap::value_parser!(u64).range(1000..))]
    customers: u64,
    /// Stay up afterwards, with a little traffic, and print the address of the web console
    #[arg(long)]
    stay: bool,
}

impl Demo {
    pub async fn run(self) -> anyhow::Result<()> {
        let interruption = crate::interruption()?;
        let folder = tempfile::Builder::new().prefix("tribunal-demo-").tempdir()?;
        let (data, dir) = (folder.path().join("data"), folder.path().join("cluster"));
        let mut interruption = pin!(interruption);
        let result = tokio::select! {
            result = self.show(&data, &dir) => result,
            () = &mut interruption => Err(anyhow!("interrupted")),
        };
        let result = match result {
            Ok(shown) if self.stay => tokio::select! {
                result = shown.stay() => result,
                () = interruption => Ok(()),
            },
            Ok(_) => {
                println!("To keep the cluster up and see it in the web console: tribunal demo --stay");
                Ok(())
            }
            Err(error) => Err(error),
        };
        // The nodes are tethered, so they are already leaving. This waits until they have.
        for dir in [dir.with_file_name(SECOND_CLUSTER), dir] {
            LocalCluster::open(&dir).map_or(Ok(()), |mut cluster| cluster.down())?;
        }
        result
    }

    async fn show(&self, data: &Path, dir: &Path) -> anyhow::Result<Shown> {
        let world = synth::Settings { customers: self.customers, unlabelled: 0.1, ..Default::default() };
        println!(
            "1. Making {} customers, with {} columns dealt among five members.",
            world.customers, world.features
        );
        let (world, folder) = (World::new(world)?, data.to_owned());
        let world = blocking(move || super::synth::write(&world, &folder).map(|()| world)).await?;

        let program = std::env::current_exe()?;
        let settings = Settings {
            dir: dir.into(),
            data: data.into(),
            program,
            replicas: 2,
            seed: Some(1),
            ..Default::default()
        };
        let cluster = LocalCluster::up(&settings, Lifetime::Tethered).await?;
        println!("2. Started {} nodes, each its own process, speaking mutual TLS.", cluster.nodes.len());

        let target = Target { dir: dir.into() };
        let operator = target.operator()?;
        println!(
            "3. The {GRADING} does not trust the bank, so it grades its table, and its nodes get only the grades."
        );
        let (labels, data_folder) = (operator.noisy_labels(|_| ()).await?, data.to_owned());
        let epsilon = operator.charter.privacy.label_epsilon;
        let exposure = blocking(move || grade(&data_folder, &labels, epsilon)).await?.exposure;
        println!(
            "   Whatever the bank does, they show it {:.0}% of the variance of the average column, and {:.0}% of the most exposed.",
            100.0 * exposure.values().sum::<f64>() / exposure.len() as f64,
            100.0 * exposure.values().copied().fold(0.0, f64::max),
        );

        println!("4. Training ten panels, with label privacy at epsilon {epsilon}.");
        let published = progress::follow(&operator, Job::Train { epochs: None }, Waivers::default()).await?;
        println!("   {}", progress::summary(&published));

        let unseen: Vec<_> = (0..self.customers).filter(|&index| !world.is_labelled(index)).collect();
        let applicants: Vec<CustomerId> = unseen.iter().map(|&index| world.customer(index)).collect();
        println!("5. Scoring the {} applicants whose outcomes training never saw.", applicants.len());
        let client = Client::new(target.gateways()?)?;
        let answers = client.score_all(&applicants, false).await?;
        show_examples(&answers);
        let flagged = answers.iter().find(|answer| answer.status == Status::Flagged);
        let example = flagged.map(|answer| answer.customer_id.clone()).unwrap_or_default();
        show_quality(&answers, unseen.iter().map(|&index| world.defaults(index)));

        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let per_second = (1000 * cores).min(30_000) as f64;
        println!("6. Sending {per_second} single applications a second, for {LOAD_SECONDS} s.");
        let report = send(&target, per_second, &applicants, 1).await?;
        let (on_time, sent, p50, p99) = (report.on_time, report.sent, report.p50_ms, report.p99_ms);
        println!(
            "   {on_time} of {sent} got a full answer within 150 ms. Latency: p50 {p50:.1} ms, p99 {p99:.1} ms."
        );

        println!("7. One member files its best customer's row for applicants whom the model declines.");
        let attack = replay::show(data, &operator, &client, &applicants).await?;
        println!("8. What each of the charter's policies would do with {} applicants.", attack.after.len());
        policies::show(&operator.charter, &attack);

        println!(
            "9. A second consortium trains the anchored top layer on the same files. It takes the bank at its word."
        );
        let answers = under_the_anchored_layer(settings, &applicants).await?;
        show_quality(&answers, unseen.iter().map(|&index| world.defaults(index)));
        Ok(Shown { cluster, applicants, example })
    }
}

/// What is left when the story has been told.
struct Shown {
    cluster: LocalCluster,
    applicants: Vec<CustomerId>,
    example: String,
}

impl Shown {
    async fn stay(self) -> anyhow::Result<()> {
        println!("10. Sending {STAY_PER_SECOND} applications a second.");
        let cluster = &self.cluster;
        println!("   Open {}#customer={}", cluster.console(), self.example);
        println!("   Sign in with the token {}", cluster.token);
        println!("   Try: tribunal train --dir {}", cluster.dir.display());
        println!("   Or kill some of the nodes in its cluster.json. Ctrl-C stops them all, and cleans up.");
        let target = Target { dir: cluster.dir.clone() };
        for seed in 2.. {
            send(&target, STAY_PER_SECOND, &self.applicants, seed).await?;
        }
        Ok(())
    }
}

/// Replaces the member's file with its grades. A real member would do this on a machine that runs no node.
fn grade(data: &Path, noisy_labels: &[u8], label_epsilon: Epsilon) -> anyhow::Result<Findings> {
    let file = data.join(format!("{GRADING}.parquet"));
    let (raw, labels) = (data.with_file_name("raw.parquet"), data.with_file_name("labels.parquet"));
    fs::rename(&file, &raw)?;
    fs::write(&labels, noisy_labels)?;
    let settings = grade::Settings { label_epsilon, max_exposure: None, earlier: &[], charter: None };
    let (grader, findings) = grade::fit(Source::at(&raw)?, &Source::at(&labels)?, &settings)?;
    grader.apply(&Source::at(&raw)?, fs::File::create(file)?)?;
    Ok(findings)
}

async fn under_the_anchored_layer(first: Settings, applicants: &[CustomerId]) -> anyhow::Result<Vec<Answer>> {
    let target = Target { dir: first.dir.with_file_name(SECOND_CLUSTER) };
    let amendments = vec!["top_layer = 'anchored'".into()];
    let settings = Settings { dir: target.dir.clone(), replicas: 1, amendments, ..first };
    let mut cluster = LocalCluster::up(&settings, Lifetime::Tethered).await?;
    progress::follow(&target.operator()?, Job::Train { epochs: None }, Waivers::default()).await?;
    let answers = Client::new(target.gateways()?)?.score_all(applicants, false).await?;
    cluster.down()?;
    Ok(answers)
}

async fn send(
    target: &Target,
    per_second: f64,
    applicants: &[CustomerId],
    seed: u64,
) -> anyhow::Result<Report> {
    let customers = applicants.iter().copied().collect();
    let traffic = Traffic::Rate { per_second, seconds: LOAD_SECONDS, keys: Keys::Uneven, customers, seed };
    let load = Load { gateways: target.gateways()?, traffic, history: None, explain: false, threads: None };
    blocking(|| load.run()).await
}

fn show_quality(answers: &[Answer], defaults: impl Iterator<Item = bool>) {
    let scored = answers.iter().zip(defaults).filter_map(|(answer, default)| Some((answer.risk?, default)));
    let percent =
        |is: fn(&&Answer) -> bool| 100.0 * answers.iter().filter(is).count() as f64 / answers.len() as f64;
    let firm = match answers.iter().any(|answer| answer.holds_against.is_some()) {
        false => format!("Certified {:.0}%", percent(|answer| answer.status == Status::Certified)),
        true => format!(
            "No one other member could flip {:.0}%, and no two together {:.0}%",
            percent(|answer| answer.holds_against >= Some(1)),
            percent(|answer| answer.holds_against >= Some(2))
        ),
    };
    println!(
        "   AUC {:.3}. Approved {:.0}%. {firm}.",
        report::auc(&scored.collect::<Vec<_>>()),
        percent(|answer| answer.prediction == Some(Prediction::Approve)),
    );
}

fn show_examples(answers: &[Answer]) {
    for status in [Status::Certified, Status::Flagged] {
        for prediction in [Prediction::Approve, Prediction::Decline] {
            let Some(answer) =
                answers.iter().find(|a| (a.status, a.prediction) == (status, Some(prediction)))
            else {
                continue;
            };
            let (customer, risk, flippers) =
                (&answer.customer_id, answer.risk.unwrap_or(f64::NAN), answer.could_flip.join(", "));
            let flippers = if flippers.is_empty() { "no member" } else { &flippers };
            println!("   {customer:>20}  risk {risk:.3}  {status} {prediction}: {flippers} could flip it");
        }
    }
}
