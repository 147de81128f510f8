//! Trains on three quarters of the customers, and reports AUC and certified share on the rest.
//!
//!     cargo run --release -p lab --example quality -- --customers 400000 --label-epsilon off
//!     cargo run --release -p lab --example quality -- --data DATA --rich
//!
//! `bench/pooled.py DATA` gives the AUC of LightGBM on the same split.

use std::{path::PathBuf, time::Instant};

use charter::{Charter, CharterError, Disclosure, Epsilon};
use clap::{Args, Parser};
use data::synth::{Settings, World};
use lab::{attack::Scene, quality::Report};

#[derive(Parser)]
struct Arguments {
    /// A folder with one file for each member. Without it, a synthetic world is made.
    #[arg(long, conflicts_with_all = ["customers", "features", "members", "shared"])]
    data: Option<PathBuf>,
    #[arg(long, default_value_t = 400_000)]
    customers: u64,
    #[arg(long, default_value_t = 200)]
    features: usize,
    #[arg(long, default_value_t = 5)]
    members: usize,
    #[arg(long, default_value_t = 0.5)]
    shared: f64,
    /// Of the world, the first weights and the noisy labels.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[command(flatten)]
    terms: Terms,
    /// The quarter to hold out, from 0 to 3.
    #[arg(long, default_value_t = 0)]
    fold: u8,
    /// The default rates among certified approvals at which to read the frontier.
    #[arg(long, value_delimiter = ',', default_value = "0.02,0.025,0.03")]
    default_rates: Vec<f64>,
    #[arg(long)]
    json: bool,
}

/// The charter's fields of the same names.
#[derive(Args)]
struct Terms {
    #[arg(long, value_name = "E|off", default_value_t)]
    label_epsilon: Epsilon,
    #[arg(long, default_value_t = 0.12)]
    cutoff: f64,
    /// `privacy.disclosure = "rich"`
    #[arg(long)]
    rich: bool,
    #[arg(long)]
    tower_hidden: Option<usize>,
    #[arg(long)]
    embedding_width: Option<usize>,
    #[arg(long)]
    head_hidden: Option<usize>,
}

impl Terms {
    fn amend(self, mut charter: Charter) -> Result<Charter, CharterError> {
        charter.privacy.label_epsilon = self.label_epsilon;
        charter.privacy.disclosure = if self.rich { Disclosure::Rich } else { Disclosure::Scores };
        charter.cutoff = self.cutoff;
        let learning = &mut charter.learning;
        learning.tower_hidden = self.tower_hidden.unwrap_or(learning.tower_hidden);
        learning.embedding_width = self.embedding_width.unwrap_or(learning.embedding_width);
        learning.head_hidden = self.head_hidden.unwrap_or(learning.head_hidden);
        charter.validate().map(|()| charter)
    }
}

fn main() -> anyhow::Result<()> {
    let Arguments { data, customers, features, members, shared, seed, terms, fold, default_rates, json } =
        Arguments::parse();
    let scratch = tempfile::tempdir()?;
    if data.is_none() {
        let settings = Settings { customers, features, members, shared, seed, ..Settings::default() };
        World::new(settings)?.write(scratch.path(), |_| ())?;
    }
    let mut scene = Scene::of_fold(data.as_deref().unwrap_or(scratch.path()), fold)?;
    scene.charter = terms.amend(Charter { seed, ..scene.charter })?;

    let started = Instant::now();
    let report = Report::new(&scene, &default_rates);
    eprintln!("learned from {} rows and judged the rest in {:.1?}", scene.labelled.len(), started.elapsed());
    println!("{}", if json { serde_json::to_string(&report)? } else { report.to_string() });
    Ok(())
}
