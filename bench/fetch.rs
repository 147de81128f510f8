//! How fast a gateway with an empty disk loads a bundle's seals, beside what the store gives, and what packing costs a read.
//!
//!     cargo run --release --example fetch -- CUSTOMERS [s3]
//!
//! The seals are those of five members on the panels, with random values. The store is a folder, or three S3 servers on
//! this machine, with TLS. The yardstick gets the same objects, 16 at a time, and neither checks nor keeps them.
//! A load gives way to other threads, so on a busy machine run this under `nice`, which puts the yardstick on a par.

use std::{env, hint::black_box, time::Instant};

use anyhow::{Context, Result};
use bundle::{SealedRows, Sealer, Subject};
use charter::{Contents, Fingerprint, Manifest, MemberId, Row, Secret, Sharding};
use cluster::{
    cache::Cache,
    store::{Store, StoreConfig},
};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WIDTH: usize = 7;
/// The bank does not round its values.
const LEVELS: [u8; 5] = [255, 15, 15, 15, 15];
const ROUNDS: usize = 5;

#[tokio::main]
async fn main() -> Result<()> {
    let customers: u32 = env::args().nth(1).context("give the number of customers")?.parse()?;
    let dir = tempfile::tempdir()?;
    let s3 = env::args().nth(2).map(|_| servers::S3::start(&["bank"])).transpose()?;
    let config = s3.as_ref().map_or(StoreConfig::folder(&dir.path().join("store")), |it| it.config("bank"));
    let store = Store::open(&config)?;
    let manifest = seal(&store, customers).await?;
    let names = store.list("sealed").await?;

    println!("store_MB/s empty_disk_MB/s share core_seconds_a_GB");
    for round in 0..ROUNDS {
        let (store, began) = (Store::open(&config)?, Instant::now());
        let get = |name: &String| {
            let (store, name) = (store.clone(), name.clone());
            async { tokio::spawn(async move { store.get(&name).await }).await?.context("the store failed") }
        };
        let sum = async |sum, file: Option<bytes::Bytes>| Ok(sum + file.unwrap_or_default().len());
        let bytes = stream::iter(&names).map(get).buffer_unordered(16).try_fold(0, sum).await?;
        let limit = bytes as f64 / 1e6 / began.elapsed().as_secs_f64();

        let disk = tempfile::tempdir_in(&dir)?;
        let (cache, began) = (Cache::open(disk.path(), Store::open(&config)?)?.resident(), Instant::now());
        let used = core_seconds()?;
        let load = |at| SealedRows::load(&cache, &manifest, Subject::Embeddings(MemberId(at)), WIDTH);
        let seals = try_join_all((0..LEVELS.len() as u8).map(load)).await?;
        let rate = bytes as f64 / 1e6 / began.elapsed().as_secs_f64();
        println!(
            "{limit:.0} {rate:.0} {:.0}% {:.2}",
            100.0 * rate / limit,
            (core_seconds()? - used) * 1e9 / bytes as f64
        );
        if round + 1 == ROUNDS {
            println!("{:.2} bytes a customer", bytes as f64 / f64::from(customers));
            println!("ns to read a row: plain {:.1}, packed {:.1}", read(&seals[0]), read(&seals[1]));
        }
    }
    Ok(())
}

fn core_seconds() -> Result<f64> {
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    Ok(stat.split(' ').skip(13).take(2).filter_map(|ticks| ticks.parse::<f64>().ok()).sum::<f64>() / 100.0)
}

async fn seal(store: &Store, customers: u32) -> Result<Manifest> {
    let (contents, count) = (Contents::default(), Sharding::of(customers as usize).count());
    let (folder, mut seals) = (bundle::folder(contents.run), Vec::new());
    let mut random = blake3::Hasher::new().finalize_xof();
    for (member, levels) in (0..).map(MemberId).zip(LEVELS) {
        let sealer = Sealer::new(&contents, Subject::Embeddings(member), &Secret::new([0; 32]), WIDTH);
        let mut shards = Vec::new();
        for shard in 0..count {
            let [first, end] = [shard, shard + 1].map(|it| it * customers as usize / count);
            let mut values = vec![0; (end - first) * WIDTH];
            random.fill(&mut values);
            values.iter_mut().for_each(|value| *value %= levels);
            let (file, sealed) = sealer.shard(first, &vec![Fingerprint([0; _]); end - first], &values);
            store.save(&folder, file).await?;
            shards.push(sealed);
        }
        let (index, seal) = sealer.finish(shards);
        store.save_index(&folder, &index).await?;
        seals.push(seal);
    }
    Ok(Manifest { contents, customers, seals, ..Manifest::default() })
}

/// Nanoseconds for a random row. Few are read, so that memory's own delay, which is the same for both, is left out.
fn read(seal: &SealedRows) -> f64 {
    const READS: u32 = 10_000_000;
    let (rows, mut value, began) = (seal.shape()[0] as u64, [0; WIDTH], Instant::now());
    for nth in 0..READS {
        let row = (u64::from((nth % 2048).wrapping_mul(2_654_435_761)) * rows) >> 32;
        seal.read(seal.place(Row(row as u32)).expect("it is on the roster"), black_box(&mut value[..]));
    }
    began.elapsed().as_secs_f64() * 1e9 / f64::from(READS)
}
