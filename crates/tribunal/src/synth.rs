//! `tribunal synth`.

use std::path::{Path, PathBuf};

use clap::Args;
use data::synth::{Settings, World};

use crate::runs::progress_bar;

#[derive(Args)]
pub struct Synth {
    /// The folder to write to
    #[arg(long, value_name = "DATA")]
    out: PathBuf,
    /// How many customers the bank has
    #[arg(long, value_name = "N")]
    customers: u64,
    /// Columns, over all members
    #[arg(long, default_value_t = Settings::default().features)]
    features: usize,
    /// From 3 to 8
    #[arg(long, default_value_t = Settings::default().members)]
    members: usize,
    /// The share of the signal that every member sees. The rest is private to one
    #[arg(long, default_value_t = Settings::default().shared)]
    shared: f64,
    /// The share of the signal that lies in interactions between members
    #[arg(long, default_value_t = Settings::default().interactions)]
    interactions: f64,
    /// The variance of the bank's private signal, over another member's
    #[arg(long, default_value_t = Settings::default().bank_weight)]
    bank_weight: f64,
    /// How many members have columns that tell nothing
    #[arg(long, default_value_t = Settings::default().useless)]
    useless: usize,
    /// The share of values that are null
    #[arg(long, default_value_t = Settings::default().missing)]
    missing: f64,
    /// The share of columns that are categories
    #[arg(long, default_value_t = Settings::default().categories)]
    categories: f64,
    /// The share of customers that each member but the bank lacks
    #[arg(long, default_value_t = Settings::default().absent)]
    absent: f64,
    /// The share of customers with a null label
    #[arg(long, default_value_t = Settings::default().unlabelled)]
    unlabelled: f64,
    /// The share of customers who default
    #[arg(long, default_value_t = Settings::default().default_rate)]
    default_rate: f64,
    /// The same settings and seed give the same files
    #[arg(long, default_value_t = Settings::default().seed)]
    seed: u64,
    /// Write only the settings, and have each ingest make the rows as it reads them
    #[arg(long)]
    streamed: bool,
}

impl Synth {
    pub fn run(self) -> anyhow::Result<()> {
        let Self {
            out,
            customers,
            features,
            members,
            shared,
            interactions,
            bank_weight,
            useless,
            missing,
            categories,
            absent,
            unlabelled,
            default_rate,
            seed,
            streamed,
        } = self;
        let settings = Settings {
            customers,
            features,
            members,
            shared,
            interactions,
            bank_weight,
            useless,
            missing,
            categories,
            absent,
            unlabelled,
            default_rate,
            seed,
        };
        let world = World::new(settings)?;
        if streamed {
            world.write_streamed(&out)?
        } else {
            write(&world, &out)?
        }
        eprintln!(
            "Wrote {customers} customers and {features} features for {members} members to {}.",
            out.display()
        );
        Ok(())
    }
}

pub fn write(world: &World, folder: &Path) -> anyhow::Result<()> {
    let bar = progress_bar().with_message("writing");
    bar.set_length(world.settings().customers * world.settings().members as u64);
    Ok(world.write(folder, |rows| bar.set_position(rows))?)
}
