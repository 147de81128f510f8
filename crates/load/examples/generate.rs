//! The load generator with no cluster behind it, to measure its own cost against `constant`.
//!
//!     cargo run --release -p load --example generate -- --rate 30000 http://127.0.0.1:8080

use std::path::PathBuf;

use charter::CustomerId;
use clap::Parser;
use client::{Gateways, Http};
use load::{Keys, Load, Traffic};

/// The same as in `tribunal load`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[arg(long)]
    rate: f64,
    #[arg(long, default_value_t = 10.0)]
    seconds: f64,
    #[arg(long)]
    threads: Option<usize>,
    #[arg(long)]
    history: Option<PathBuf>,
    #[arg(long, default_value = "1.1")]
    http: Http,
    urls: Vec<String>,
}

fn main() -> anyhow::Result<()> {
    let Arguments { rate, seconds, threads, history, http, urls } = Arguments::parse();
    let gateways = Gateways { urls, token: "unchecked".into(), authority_pem: None };
    let customers = (0..1_000_000).map(CustomerId::from).collect();
    let traffic = Traffic::Rate { per_second: rate, seconds, keys: Keys::Uneven, customers, seed: 0 };
    println!("{}", Load { gateways, traffic, history, explain: false, threads }.run_over(http, None)?);
    Ok(())
}
