//! Drives training and roll-out through seeded schedules of faults.
//!
//!     cargo run --release -p lab --example simulate -- --schedules 100000
//!     cargo run --release -p lab --example simulate -- --protocol training --seed 7

use anyhow::Context;
use clap::{Parser, ValueEnum};
use lab::simulator::{self, Flaw, Protocol, Simulation};

#[derive(Parser)]
struct Arguments {
    /// How many seeds to try, from 0.
    #[arg(long, default_value_t = 10_000)]
    schedules: u64,
    /// Replays this seed alone, and prints every event.
    #[arg(long)]
    seed: Option<u64>,
    /// Both, if left out.
    #[arg(long)]
    protocol: Option<Protocol>,
    /// Plants a mistake in the simulated nodes.
    #[arg(long)]
    flaw: Option<Flaw>,
    #[arg(long, default_value_t = 8)]
    threads: usize,
}

fn main() -> anyhow::Result<()> {
    let Arguments { schedules, seed, protocol, flaw, threads } = Arguments::parse();
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global()?;
    let seeds = seed.map_or(0..schedules, |seed| seed..seed.saturating_add(1));
    for &protocol in Protocol::value_variants().iter().filter(|&&it| protocol.is_none_or(|only| only == it)) {
        let tally = simulator::run(Simulation { protocol, flaw, trace: seed.is_some() }, seeds.clone())
            .with_context(|| format!("{protocol:?} broke a promise; pass its --seed to see how"))?;
        println!("{protocol:?} kept every promise with seeds {seeds:?}\n{tally}");
    }
    Ok(())
}
