//! Measures group commits on a folder store, while a peer follows and joins, as the log grows.
//!
//!     cargo run --release --example commits -- FOLDER SUBMISSIONS_PER_COMMIT ROWS_PER_SUBMISSION COMMITS

use std::{
    fmt::Write,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use charter::{Digest, LogCursor};
use cluster::store::{Store, StoreConfig};
use data::{Description, Preprocessing, RowBinner, Source};
use updates::{LogView, PART_ROWS, Settings, Submission, Surroundings, UpdateLog};

const COLUMNS: usize = 20;
const REPORTS: usize = 4;

fn csv(customers: std::ops::Range<usize>) -> Result<String> {
    let mut csv = String::from("customer_id");
    (0..COLUMNS).try_for_each(|column| write!(csv, ",column_{column}"))?;
    for customer in customers {
        write!(csv, "\nc{customer}")?;
        Digest::of_json(&customer).0[..COLUMNS].iter().try_for_each(|cell| write!(csv, ",{cell}.5"))?;
    }
    Ok(csv + "\n")
}

#[tokio::main]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let folder = PathBuf::from(arguments.next().context("name a folder")?);
    let mut number = || anyhow::Ok(arguments.next().context("give three numbers")?.parse::<usize>()?);
    let (submissions, rows, commits) = (number()?, number()?, number()? / REPORTS);

    let store = Store::open(&StoreConfig::folder(&folder.join("store")))?;
    std::fs::write(folder.join("table.csv"), csv(0..1000)?)?;
    let binner = RowBinner::new(Preprocessing::fit(&Source::at(&folder.join("table.csv"))?, false)?);
    let open = |disk: &str| {
        let settings = Settings {
            bank_key: None,
            own_key: None,
            is_bank: false,
            journal_kept_for: Duration::from_hours(24),
        };
        UpdateLog::open(Surroundings::real(store.clone(), &folder.join(disk)), settings)
    };
    let (log, peer) = (open("writer").await, open("peer").await);
    tokio::spawn(async move {
        while peer.look().await.and(peer.tend().await).inspect_err(|error| eprintln!("{error:#}")).is_ok() {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    });

    let mut sent = 0;
    for _ in 0..REPORTS {
        let mut times = Vec::new();
        for _ in 0..commits {
            let mut group = Vec::new();
            for _ in 0..submissions {
                let source =
                    Description::default().open_rows(Path::new("rows"), csv(sent..sent + rows)?.into())?;
                let id = Digest::of_json(&sent);
                group.push(Submission::of_rows(id, id, &source.whole_rows(false, &binner, PART_ROWS)?));
                sent += rows;
            }
            let began = Instant::now();
            log.append(&group).await?;
            times.push(began.elapsed());
        }
        times.sort_unstable();
        let rate = (commits * submissions * rows) as f64 / times.iter().sum::<Duration>().as_secs_f64();
        let [median, tail] = [50, 99].map(|percent| times[commits * percent / 100]);
        println!("up to {sent} rows: {rate:.0} rows/s, median commit {median:.1?}, p99 {tail:.1?}");
    }
    let began = Instant::now();
    let read = LogView::read(&store, &LogCursor::EMPTY).await?.index().len();
    println!("a new reader indexes {read} rows in {:.1?}", began.elapsed());
    Ok(())
}
