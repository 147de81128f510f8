//! Times each stage from a synthetic world to decoded rows, for the bank's file.
//!
//!     cargo run --release -p data --example throughput -- FOLDER [CUSTOMERS FEATURES MEMBERS]
//!
//! With a size it first writes a world of that size into the folder. `RAYON_NUM_THREADS` sets the threads.

use std::{env, error::Error, fs, hint::black_box, path::Path, sync::atomic::AtomicBool, time::Instant};

use charter::Row;
use data::{
    Preprocessing, Roster, Source, Table, ingest,
    synth::{Settings, World},
};

/// The shards kept for decoding: enough to overflow the caches, too few to hide ingest's own memory.
const KEPT_SHARDS: usize = 16;
const SAMPLES: usize = 2_000_000;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let folder = Path::new(arguments.first().ok_or("give a folder")?);
    if let [_, customers, features, members] = &arguments[..] {
        let (customers, features, members) = (customers.parse()?, features.parse()?, members.parse()?);
        let world = World::new(Settings { customers, features, members, ..Settings::default() })?;
        timed("synth", customers as usize, || world.write(folder, |_| {}))?;
    }

    let source = Source::find(folder, "bank")?;
    let rows = source.labels()?.0.len();
    let (list, _) = timed("labels", rows, || source.labels())?;
    let roster = timed("roster", rows, || Roster::for_inspection(&list))?;
    let preprocessing = timed("fit", rows, || Preprocessing::fit(&source, true))?;
    println!("{} columns, {} inputs", preprocessing.columns().len(), preprocessing.inputs());
    let mut shards = Vec::new();
    timed("ingest", rows, || {
        ingest(&source, &roster, &preprocessing, folder, &AtomicBool::new(false), |shard| {
            shards.push(shard);
            shards.truncate(KEPT_SHARDS);
            Ok(())
        })
    })?;

    let scattered = |rows: usize| (0..SAMPLES).map(move |index| Row((index * 2_654_435_761 % rows) as u32));
    let customers: Vec<_> = scattered(rows).map(|row| list.customer(row)).collect();
    timed("look up", SAMPLES, || black_box(customers.iter().filter_map(|&id| roster.row(id)).count()));

    let key = |index: usize| black_box(customers[index % 64]).key().fingerprint(&roster.salt());
    timed("hash alone", SAMPLES, || (0..SAMPLES).for_each(|index| _ = black_box(key(index))));

    let table = Table::new(preprocessing, shards)?;
    let mut inputs = vec![charter::Input::ZERO; 128 * table.inputs()];
    for (stage, span) in [("decode, any row", table.rows()), ("decode, 4,096 rows", table.rows().min(4_096))]
    {
        let picks: Vec<Row> = scattered(span).collect();
        timed(stage, SAMPLES, || {
            picks.chunks_exact(128).for_each(|rows| table.decode(rows, black_box(&mut inputs)))
        });
    }
    Ok(())
}

fn timed<T>(stage: &str, rows: usize, work: impl FnOnce() -> T) -> T {
    // Linux resets the peak when told to. Elsewhere no peak is printed.
    drop(fs::write("/proc/self/clear_refs", "5"));
    let (start, cpu_before) = (Instant::now(), cpu_seconds());
    let outcome = work();
    let seconds = start.elapsed().as_secs_f64();
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("?").trim();
    let (rate, each_ns) = (rows as f64 / seconds, (cpu_seconds() - cpu_before) * 1e9 / rows as f64);
    println!(
        "{stage:18} {seconds:7.2} s {rate:11.0} rows/s {each_ns:8.0} ns of processor a row   peak {peak}"
    );
    outcome
}

/// The processor time of all threads, which a busy machine disturbs less than it does the wall clock.
fn cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
