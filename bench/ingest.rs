//! One member's ingest, by the calls that a trainer makes, with no cluster. `bench/ingest.py` runs it.
//!
//!     cargo run --release --example ingest -- DATA MEMBER SCRATCH
//!
//! It prints JSON: each stage's seconds by the clock and of processor time, and a digest of all that was made.
//! With `COMPARE=1` it also times the search for rows that have passed to other customers, which a first night lacks.

use std::{
    env, fs,
    path::{Path, PathBuf},
    sync::atomic::AtomicBool,
    time::Instant,
};

use anyhow::{Context, Result};
use charter::Digest;
use cluster::{
    blocking,
    cache::Cache,
    store::{Store, StoreConfig},
    tables::watched,
};
use data::{Preprocessing, Profile, Roster, Shard, SortedFile, Source};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Map, Value, json};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PARALLEL_SHARDS: usize = 8;

struct Stopwatch {
    last: (Instant, f64),
    stages: Map<String, Value>,
}

impl Stopwatch {
    fn lap(&mut self, stage: &str) -> Result<()> {
        let (began, used) = std::mem::replace(&mut self.last, (Instant::now(), processor_seconds()?));
        self.stages.insert(stage.into(), json!([began.elapsed().as_secs_f64(), self.last.1 - used]));
        Ok(())
    }
}

fn processor_seconds() -> Result<f64> {
    let stat = fs::read_to_string("/proc/self/stat")?;
    Ok(stat.split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum::<f64>() / 100.0)
}

/// The table's profile, as if some cells of every row had been different. That sets off the search for rows that have moved.
fn last_nights(
    source: &Source,
    bins: &Preprocessing,
    (roster, scratch): (&Roster, &Path),
    one_cell_in: usize,
) -> Result<Profile> {
    let never = AtomicBool::default();
    let (profile, _) =
        SortedFile::read(source, bins, scratch, &never)?.into_shards(roster, &never, |_| Ok(()))?;
    let mut profile = json!(profile);
    for (at, row) in profile["cohort"].as_object_mut().context("no cohort")?.values_mut().enumerate() {
        let mut cells = hex::decode(row.as_str().unwrap_or_default())?;
        let step = one_cell_in.min(cells.len() / 2);
        cells.iter_mut().skip(at % step).step_by(step).for_each(|cell| *cell = cell.wrapping_add(9));
        *row = hex::encode(cells).into();
    }
    Ok(serde_json::from_value(profile)?)
}

#[tokio::main]
async fn main() -> Result<()> {
    let argument = |at| env::args().nth(at).context("usage: ingest DATA MEMBER SCRATCH");
    let (data, member, scratch) = (PathBuf::from(argument(1)?), argument(2)?, PathBuf::from(argument(3)?));
    let scratch = tempfile::tempdir_in(scratch)?;
    let roster = Roster::for_inspection(&watched::find(&data, &member)?.customers()?)?;
    // The roster is the bank's work, so its memory must not count as the peak.
    fs::write("/proc/self/clear_refs", "5")?;
    let mut watch = Stopwatch { last: (Instant::now(), processor_seconds()?), stages: Map::new() };

    let source = watched::find(&data, &member)?;
    let bins = Preprocessing::fit(&source, false)?;
    watch.lap("fit")?;
    let (mut sorted, _) =
        SortedFile::read_joined(&source, &bins, None, scratch.path(), &AtomicBool::default())?;
    watch.lap("bin")?;
    if env::var_os("COMPARE").is_some() {
        for (stage, one_cell_in) in [("compare_few", 20), ("compare_all", 1)] {
            let earlier = last_nights(&source, &bins, (&roster, scratch.path()), one_cell_in)?;
            watch.lap("setup")?;
            sorted.seek_former_rows(&earlier, [&bins; 2], &AtomicBool::default())?;
            watch.lap(stage)?;
        }
    }

    let store = Store::open(&StoreConfig::folder(&scratch.path().join("store")))?;
    let cache = &Cache::open(&scratch.path().join("cache"), store)?.for_shards(&bins);
    let (sender, mut shards) = tokio::sync::mpsc::channel(1);
    let merge = blocking(move || {
        let emit = |shard| sender.blocking_send(shard).map_err(std::io::Error::other);
        sorted.into_shards(&roster, &AtomicBool::default(), emit)
    });
    let saved = stream::poll_fn(move |context| shards.poll_recv(context)).map(|it| cache.save("table", it));
    let (merged, saved) = tokio::join!(merge, saved.buffered(PARALLEL_SHARDS).try_collect::<Vec<_>>());
    let (saved, (profile, doubts)) = (saved?, merged?);
    watch.lap("store")?;

    let load = |digest| async move {
        let shard = cache.load_in_place("table", digest).await?;
        anyhow::Ok(blocking(move || Shard::in_place(&shard.intact, &shard.mapped).map(drop)).await?)
    };
    stream::iter(saved.clone()).map(load).buffered(PARALLEL_SHARDS).try_collect::<()>().await?;
    watch.lap("load")?;

    let made =
        Digest::of_json(&(bins, saved, profile, Vec::from_iter(doubts.iter().map(ToString::to_string))));
    let status = fs::read_to_string("/proc/self/status")?;
    let peak = status.split_whitespace().skip_while(|&word| word != "VmHWM:").nth(1);
    let peak_mb = peak.context("no peak of memory")?.parse::<u64>()? / 1024;
    println!("{}", json!({ "stages": watch.stages, "digest": made, "peak_mb": peak_mb }));
    Ok(())
}
