//! Measures the alerts on the version that a local cluster serves: how many honest customers get
//! one, and how many declined customers do when a member forges their embeddings before sealing.
//!
//!     cargo run --release -p lab --example alerts -- DIR MEMBER [ROWS]
//!
//! With `ROWS`, it times the examination of that many blends of the member's embeddings instead.

use std::{collections::HashMap, path::Path, time::Instant};

use anyhow::{Context, Result};
use bundle::Bundle;
use charter::{MemberId, Row};
use cluster::{cache::Cache, store::Store};
use control::operator::Operator;
use local::LocalCluster;

use model::alerts::{Examined, Records, raise};
use rand::{RngExt, SeedableRng, rngs::StdRng};

#[derive(Clone, Copy, Debug)]
enum Forgery {
    /// The strongest donor's embedding, with noise of this many levels on each value.
    Replay(f32),
    /// Every value at the end of its range that lowers the panels' risks.
    Corner,
    /// The victim's own embedding, moved this far towards the strongest donor's.
    Nudge(f32),
    /// A blend of two donors among the safest twentieth, and another two for each victim.
    Blend,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [dir, name, rows @ ..] = &arguments[..] else { anyhow::bail!("usage: alerts DIR MEMBER [ROWS]") };
    let (version, embeddings) = load(dir.as_ref()).await?;
    let liar = version.charter.member(name).context("there is no such member")?;
    match rows.first() {
        Some(rows) => time(&version, liar, &embeddings[liar.index()], rows.parse()?),
        None => attack(&version, liar, &embeddings),
    }
    Ok(())
}

async fn load(dir: &Path) -> Result<(Bundle, Vec<Vec<u8>>)> {
    let (config, disk) = (LocalCluster::open(dir)?.operator_config()?, tempfile::tempdir()?);
    let operator = Operator::new(&config)?;
    let served = operator.record().await?.serving.active.context("no version is served")?;

    let cache = Cache::open(disk.path(), Store::open(&config.store)?)?;
    let version = Bundle::load(&cache, &operator.charter, served).await?;
    let rows = (0..version.roster.len() as u32).map(Row);
    let of = |member| rows.clone().flat_map(|row| version.embedding(member, row)).copied().collect();
    let embeddings = version.charter.everyone().iter().map(of).collect();
    Ok((version, embeddings))
}

fn attack(version: &Bundle, liar: MemberId, embeddings: &[Vec<u8>]) {
    let (rows, width) = (version.roster.len(), version.layout.embedding_bytes(liar));
    let alerted = (0..rows as u32).filter(|&row| !version.alerts(Row(row)).is_empty()).count();
    println!("{rows} customers, of whom {:.2}% have an alert", 100.0 * alerted as f64 / rows as f64);

    let mean_risk = |embeddings: &[&[u8]], rows| -> Vec<f32> {
        let risks = version.heads.risks(&embeddings.iter().copied().map(Some).collect::<Vec<_>>(), rows);
        risks
            .chunks(version.layout.panels().len())
            .map(|panels| panels.iter().sum::<f32>() / panels.len() as f32)
            .collect()
    };
    let risks = mean_risk(&embeddings.iter().map(Vec::as_slice).collect::<Vec<_>>(), rows);
    let declined: Vec<_> = (0..rows).filter(|&row| f64::from(risks[row]) > version.charter.cutoff).collect();
    let mut safest: Vec<_> = (0..rows).collect();
    safest.sort_by(|&a, &b| risks[a].total_cmp(&risks[b]));

    let own: Vec<_> = embeddings[liar.index()].chunks(width).collect();
    let corner = |victim: usize, at: usize| {
        let risk = |value: i8| {
            let mut tried = own[victim].to_vec();
            tried[at] = value as u8;
            let mut row: Vec<_> = embeddings.iter().map(|all| &all[victim * width..][..width]).collect();
            row[liar.index()] = &tried;
            mean_risk(&row, 1)[0]
        };
        if risk(127) < risk(-127) { 127.0 } else { -127.0 }
    };
    let examine = |member: MemberId, embeddings: &[u8], honest: &[u8]| {
        let blank = commonest(honest, width);
        let records = Records::from_fn(rows, |row| honest[row * width..][..width] != *blank);
        Examined::new(&version.heads, member, embeddings, records, 0)
    };
    let mut examined: Vec<_> =
        (0..).zip(embeddings).map(|(at, own)| examine(MemberId(at), own, own)).collect();

    let counts = [5, 30, rows / 100, rows / 20].map(|count| count.min(declined.len()));
    println!("victims with an alert on the liar, of {counts:?}");
    let replays = [0.0, 1.0, 2.0, 4.0, 8.0, 16.0].map(Forgery::Replay);
    let mut dice = StdRng::seed_from_u64(0);
    for forgery in replays.into_iter().chain([Forgery::Corner, Forgery::Nudge(0.5), Forgery::Blend]) {
        print!("{:14}", format!("{forgery:?}"));
        for victims in counts.map(|count| &declined[..count]) {
            let mut forged = embeddings[liar.index()].clone();
            for &victim in victims {
                let [a, b] = [(); 2].map(|()| own[safest[dice.random_range(0..=rows / 20)]]);
                for (at, byte) in forged[victim * width..][..width].iter_mut().enumerate() {
                    let (was, donor) = (value(*byte), value(own[safest[0]][at]));
                    *byte = level(match forgery {
                        Forgery::Replay(noise) => donor + noise * normal(&mut dice),
                        Forgery::Corner => corner(victim, at),
                        Forgery::Nudge(share) => was + share * (donor - was),
                        Forgery::Blend => value(a[at]).midpoint(value(b[at])),
                    });
                }
            }
            examined[liar.index()] = examine(liar, &forged, &embeddings[liar.index()]);
            let alerts = raise(&examined);
            let caught = victims.iter().map(|&row| alerts[row]);
            let caught = caught.filter(|on| on.replay.contains(liar) || on.anomaly.contains(liar)).count();
            print!("{:5}%", 100 * caught / victims.len().max(1));
        }
        println!();
    }
}

fn time(version: &Bundle, member: MemberId, embeddings: &[u8], rows: usize) {
    let real: Vec<_> = embeddings.chunks(version.layout.embedding_bytes(member)).collect();
    let (mut dice, mut blends) = (StdRng::seed_from_u64(0), Vec::new());
    for _ in 0..rows {
        let [a, b] = [(); 2].map(|()| real[dice.random_range(0..real.len())]);
        blends.extend(a.iter().zip(b).map(|(&a, &b)| level(value(a).midpoint(value(b)))));
    }
    let began = Instant::now();
    let examine =
        |member| Examined::new(&version.heads, member, &blends, Records::from_fn(rows, |_| true), 0);
    let examined: Vec<_> = version.charter.everyone().iter().map(examine).collect();
    println!("examined in {:.1?}", began.elapsed());
    let alerted = raise(&examined).iter().filter(|alerts| !alerts.is_empty()).count();
    println!("{alerted} alerts raised after {:.1?}", began.elapsed());
}

/// Stands in for the blank embedding, which the stores do not keep.
fn commonest(embeddings: &[u8], width: usize) -> &[u8] {
    let mut counts = HashMap::<_, usize>::new();
    embeddings.chunks(width).for_each(|embedding| *counts.entry(embedding).or_default() += 1);
    counts.into_iter().map(|(embedding, count)| (count, embedding)).max().unwrap_or_default().1
}

fn normal(dice: &mut StdRng) -> f32 {
    (0..12).map(|_| dice.random::<f32>()).sum::<f32>() - 6.0
}

fn value(byte: u8) -> f32 {
    f32::from(byte as i8)
}

fn level(value: f32) -> u8 {
    value.round() as i8 as u8
}
