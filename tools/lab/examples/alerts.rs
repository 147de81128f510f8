//! Times the alerts for a roster of any size, on made-up embeddings. `bench/alerts.py` measures what
//! they catch.
//!
//!     cargo run --release -p lab --example alerts -- ROWS [rich]

use std::time::Instant;

use anyhow::{Context, Result};
use charter::{Disclosure, Row};
use data::synth::Settings;
use lab::{
    attack::{Scene, Sheet, Trained},
    rivals::TopLayer,
};
use model::alerts::{History, Records, Terms, raise};

fn main() -> Result<()> {
    let rows: usize = std::env::args().nth(1).context("usage: alerts ROWS [rich]")?.parse()?;
    let world = Settings { customers: 100_000, ..Settings::default() };
    let mut scene = Scene::synthetic(world, tempfile::tempdir()?.path())?;
    if std::env::args().any(|argument| argument == "rich") {
        scene.charter.privacy.disclosure = Disclosure::Rich;
    }
    let trained = Trained::honestly(&scene, TopLayer::Tribunal);
    let repeated: Vec<_> = scene.rows().into_iter().cycle().take(rows).collect();
    let sheets = trained.truth(&repeated);

    let began = Instant::now();
    let examine = |(member, sheet): (_, &Sheet)| {
        trained.heads.examine(member, &sheet.bytes, Records::from_fn(rows, |_| true), 0)
    };
    let examined: Vec<_> = scene.charter.everyone().iter().zip(&sheets).map(examine).collect();
    println!("examined each member in {:.1?}", began.elapsed());

    let terms = Terms::new(&scene.charter, false);
    let mut history = History::empty(examined.len(), rows);
    raise(&examined, terms, &mut history);
    let (file, began) = (history.into_bytes(), Instant::now());
    let same_rows: Vec<_> = (0..rows as u32).map(|row| Some(Row(row))).collect();
    let mut history = History::from_bytes(&file, examined.len(), rows)?.reordered(&same_rows);
    let alerted =
        raise(&examined, terms, &mut history).alerts.iter().filter(|alerts| !alerts.is_empty()).count();
    let megabytes = history.into_bytes().len() >> 20;
    println!(
        "read {megabytes} MB of history, raised {alerted} alerts and wrote it in {:.1?}",
        began.elapsed()
    );
    Ok(())
}
