//! `tribunal-lab hijack`.

use anyhow::ensure;
use charter::Disclosure;
use clap::Args;
use data::synth;
use lab::{
    attack::live::Rig,
    privacy::{
        Graded,
        hijack::{self, Way},
    },
};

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
        let mut graded = Graded::fit(&rig, member).await?;
        let mut columns = Vec::from_iter(graded.exposure.clone());
        columns.sort_by(|a, b| a.1.total_cmp(&b.1));
        let targets = [0, columns.len() / 2, columns.len() - 1].map(|rank| &columns[rank]);
        let hijacks = targets
            .map(|(column, _)| Way::ALL.map(|way| hijack::Hijack { member, column: column.clone(), way }));

        let mut ungraded = Vec::new();
        for hijack in hijacks.as_flattened() {
            ungraded.push(hijack.run(&rig).await?);
        }
        graded.adopt(&rig).await?;
        println!(
            "| column | its exposure | way | R² with no grader | R² when graded |\n|---|---|---|---|---|"
        );
        for (hijack, ungraded) in hijacks.as_flattened().iter().zip(ungraded) {
            let (column, way, extracted) =
                (&hijack.column, hijack.way, graded.withstand(hijack, &rig).await?);
            println!(
                "| {column} | {:.2} | {way:?} | {ungraded:.2} | {extracted:.2} |",
                graded.exposure[column]
            );
        }
        let excess = graded.greatest_excess(&rig);
        println!(
            "\nAll the graded runs' seals together give no column more than {excess:+.4} beyond its exposure."
        );
        ensure!(excess <= Graded::TOLERANCE, "the bound does not hold");
        Ok(())
    }
}
