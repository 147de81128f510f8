//! What the decision log costs by itself, from `record` to Parquet in a store.
//!
//!     cargo run --release -p decisions --example log_throughput -- FOLDER RATE [SECONDS]
//!
//! Two threads start a task for each decision, at a steady rate in all, as a gateway's client threads
//! would. The same is first run with no log, and its processor time is subtracted.

use std::{
    env,
    path::PathBuf,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result};
use charter::{MemberSet, Version};
use cluster::store::{Store, StoreConfig};
use decisions::{Counts, Decision, Log, Origin, Settings};
use rustix::time::{ClockId, clock_gettime};
use tokio::{runtime::Builder, time::sleep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const THREADS: u64 = 2;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let folder = PathBuf::from(env::args().nth(1).context("give a folder and a rate")?);
    let rate: u64 = env::args().nth(2).context("give a rate")?.parse()?;
    let seconds: u64 = env::args().nth(3).map_or(Ok(10), |seconds| seconds.parse())?;
    let (folder, counts) = (tempfile::tempdir_in(folder)?, Counts::default());
    let settings = Settings {
        folder: folder.path().join("decisions"),
        outbox: folder.path().join("outbox"),
        origin: Origin {
            gateway: "gateway".into(),
            members: ["a", "b", "c", "d", "e"].map(String::from).into(),
        },
        file_every: Duration::from_secs(2),
        timeout: Duration::from_secs(60),
        clock: || SystemTime::now().into(),
        counts: counts.clone(),
    };
    let store = Store::open(&StoreConfig::folder(&folder.path().join("store")))?;
    let log = Arc::new(Log::open(settings, store.clone()).await?);

    let began = processor_time();
    offer(None, rate, seconds).await;
    let (without, began) = (processor_time() - began, processor_time());
    let offering = async {
        let waits = offer(Some(log.clone()), rate, seconds).await;
        log.close();
        waits
    };
    let (mut waits, ()) = tokio::join!(offering, log.ship());
    let each_us = (processor_time() - began - without) * 1e6 / waits.len() as f64;

    let mut bytes = 0;
    for name in store.list("").await? {
        bytes += store.get(&name).await?.map_or(0, |file| file.len());
    }
    waits.sort_unstable();
    let [p50, p99, p999] = [500, 990, 999].map(|thousandths| waits[waits.len() * thousandths / 1000]);
    let (syncs, bytes) = (counts.syncs.get() / seconds, bytes / waits.len());
    println!("{each_us:.2} µs and {bytes} bytes a decision, {syncs} syncs a second");
    println!("waits: p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}");
    Ok(())
}

/// How long each decision waited.
async fn offer(log: Option<Arc<Log>>, rate: u64, seconds: u64) -> Vec<Duration> {
    let start = |thread| {
        let offering = offer_on_this_thread(log.clone(), thread, rate / THREADS, seconds);
        thread::spawn(|| Builder::new_current_thread().enable_all().build().unwrap().block_on(offering))
    };
    let threads: Vec<_> = (0..THREADS).map(start).collect();
    cluster::blocking(|| threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()).await
}

async fn offer_on_this_thread(log: Option<Arc<Log>>, thread: u64, rate: u64, seconds: u64) -> Vec<Duration> {
    let total = rate * seconds;
    let (waits, began) = (Arc::new(Mutex::new(Vec::with_capacity(total as usize))), Instant::now());
    let mut sent = 0;
    while sent < total {
        let due = total.min((began.elapsed().as_secs_f64() * rate as f64) as u64);
        for number in sent..due {
            let (log, waits) = (log.clone(), waits.clone());
            tokio::spawn(async move {
                let random = (number * THREADS + thread).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                let (customer, application, began) =
                    (random.to_string(), format!("A-{number}"), Instant::now());
                if let Some(log) = log {
                    log.record([decision(&customer, &application, random)].into_iter()).await.unwrap();
                }
                waits.lock().unwrap().push(began.elapsed());
            });
        }
        sent = due;
        sleep(Duration::from_micros(1)).await;
    }
    while Arc::strong_count(&waits) > 1 {
        sleep(Duration::from_millis(1)).await;
    }
    std::mem::take(&mut waits.lock().unwrap())
}

/// A third are flagged.
fn decision<'a>(customer_id: &'a str, application_id: &'a str, random: u64) -> Decision<'a> {
    let (flagged, nobody) = (random.is_multiple_of(3), MemberSet::EMPTY);
    let risk = (random >> 40) as f32 / (1 << 26) as f32;
    Decision {
        token: "branches",
        application_id: Some(application_id),
        customer_id,
        version: Version(3),
        status: if flagged { "flagged" } else { "certified" },
        prediction: Some("approve"),
        action: if flagged { "refer" } else { "approve" },
        risk: Some(risk.into()),
        risk_bounds: Some([(risk * 0.7).into(), (risk * 1.3).into()]),
        could_flip: if flagged { MemberSet::from_bits((random >> 32) as u8 & 31) } else { nobody },
        missing: nobody,
        replay: nobody,
        anomaly: nobody,
        no_record: false,
        withdrawn: MemberSet::EMPTY,
        reason: None,
        offer: Some([f64::from(risk) * 1.1, if flagged { 0.25 } else { 1.0 }]),
        within_grace: false,
        application: Default::default(),
        incomplete: false,
        out_of_range: false,
        contributions: &[0; 35],
    }
}

fn processor_time() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
