//! `tribunal-lab hijack`.

use charter::Disclosure;
use clap::Args;
use data::synth;
use lab::{
    attack::live::Rig,
    privacy::hijack::{self, Way},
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
        println!("| column | way | R² |\n|---|---|---|");
        for column in rig.scene.columns[member.index()].iter().take(2) {
            for way in Way::ALL {
                let extracted = hijack::Hijack { member, column: column.clone(), way }.run(&rig).await?;
                println!("| {column} | {way:?} | {extracted:.2} |");
            }
        }
        Ok(())
    }
}
