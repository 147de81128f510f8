//! `tribunal-lab hijack`.

use anyhow::{Context, ensure};
use charter::Disclosure;
use clap::Args;
use commit::Job;
use data::synth;
use lab::{
    attack::live::Rig,
    privacy::hijack::{self, Way, latest_report},
};

/// How far past its budget a reading may have got when the run halts.
const TOLERANCE: f32 = 0.1;

#[derive(Args)]
pub struct Hijack {
    /// The size of the synthetic world
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(4000..=2_000_000))]
    customers: u64,
    /// Columns of all members together
    #[arg(long, value_name = "N", default_value_t = 100)]
    features: usize,
    /// Use `privacy.disclosure = "rich"`
    #[arg(long)]
    rich: bool,
    #[command(flatten)]
    program: crate::Program,
}

impl Hijack {
    pub async fn run(self) -> anyhow::Result<()> {
        let (customers, features) = (self.customers, self.features);
        let world = synth::Settings { customers, features, categories: 0.0, ..Default::default() };
        let disclosure = if self.rich { Disclosure::Rich } else { Disclosure::Scores };
        let rig =
            Rig::up_with(&self.program.find()?, world, |privacy| privacy.disclosure = disclosure).await?;
        let member = rig.scene.outsider();
        let history = rig.cluster.store(rig.scene.charter.name(member)).join("disclosure");

        rig.run(Job::Train { epochs: None }).await?;
        let mut honest = Vec::from_iter(latest_report(&rig, member).await?.columns);
        honest.sort_by(|(_, a), (_, b)| a.sent().total_cmp(&b.sent()));
        let targets = [&honest[0], &honest[honest.len() * 3 / 4]];

        println!(
            "| honest reading | way | with no budget: reading, R² | budget | halted at | reading | R² |"
        );
        println!("|---|---|---|---|---|---|---|");
        let mut misses = 0;
        for ((column, honest), way) in targets
            .iter()
            .flat_map(|target| Way::STOPPED.into_iter().chain([Way::Masked]).map(move |way| (target, way)))
        {
            let hijack = hijack::Hijack { member, column: column.clone(), way };
            // With its history gone, the member takes each run for its first.
            std::fs::remove_dir_all(&history)?;
            let unchecked = hijack.run(&rig).await?;
            std::fs::remove_dir_all(&history)?;
            rig.run(Job::Train { epochs: None }).await?;
            let checked = hijack.run(&rig).await?;

            let read = checked.report.columns[column];
            let (budget, reading) =
                (read.budget.context("it has no budget")?, read.withheld.unwrap_or(read.sent()));
            let in_training = checked.steps < checked.planned_steps;
            let highest_sent = if in_training { reading } else { read.sent() };
            misses += usize::from(highest_sent > budget + TOLERANCE);
            let halted = match checked.halt {
                Some(_) if in_training => format!("step {} of {}", checked.steps, checked.planned_steps),
                Some(_) => "the freeze".into(),
                None => "never".into(),
            };
            println!(
                "| {:.2} | {way:?} | {:.2}, {:.2} | {budget:.2} | {halted} | {reading:.2} | {:.2} |",
                honest.sent(),
                unchecked.report.columns[column].sent(),
                unchecked.extracted,
                checked.extracted,
            );
        }
        ensure!(misses == 0, "{misses} readings passed their budget by more than {TOLERANCE}");
        Ok(())
    }
}
