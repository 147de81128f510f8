//! `tribunal-lab simulate`.

use anyhow::Context;
use clap::{Args, ValueEnum};
use lab::simulator::{self, Flaw, Protocol, Simulation};

#[derive(Args)]
pub struct Simulate {
    /// How many seeds to try.
    #[arg(long, default_value_t = 10_000)]
    schedules: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Replays this seed alone, and prints every event.
    #[arg(long)]
    seed: Option<u64>,
    /// All, if left out.
    #[arg(long)]
    protocol: Option<Protocol>,
    /// Plants a mistake in the simulated nodes.
    #[arg(long)]
    flaw: Option<Flaw>,
    #[arg(long, default_value_t = 8)]
    threads: usize,
}

impl Simulate {
    pub fn run(self) -> anyhow::Result<()> {
        let Self { schedules, from, seed, protocol, flaw, threads } = self;
        rayon::ThreadPoolBuilder::new().num_threads(threads).build_global()?;
        let seeds = seed.map_or(from..from.saturating_add(schedules), |seed| seed..seed.saturating_add(1));
        for &protocol in
            Protocol::value_variants().iter().filter(|&&it| protocol.is_none_or(|only| only == it))
        {
            let tally =
                simulator::run(Simulation { protocol, flaw, trace: seed.is_some() }, seeds.clone())
                    .with_context(|| format!("{protocol:?} broke a promise; pass its --seed to see how"))?;
            println!("{protocol:?} kept every promise with seeds {seeds:?}\n{tally}");
        }
        Ok(())
    }
}
