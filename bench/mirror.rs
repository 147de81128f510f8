//! How many decisions a second one mirror takes, and the processor time that it spends on each, until it holds only
//! the store's files. No gateway is that fast, so what four of them send is recorded first, and then played to it.
//! It adds made-up decisions to the log, so give it a trial cluster of its own.
//!
//!     cargo run --release --example mirror -- DIR

use std::{
    env, fs,
    future::ready,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use charter::{MemberSet, Revision, Version};
use cluster::{
    config::{self, NodeConfig, RoleConfig},
    net,
    store::Store,
    wire::mirror::{Entry, Synced},
};
use decisions::{Decision, DecisionLog, Origin, Outcome, Records, Search, Settings, Status};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use model::{
    alerts::Alerts,
    offer::{Action, Advice, Offer},
    verdict::Prediction,
};
use parking_lot::Mutex;
use tokio::time::sleep;

const GATEWAYS: u64 = 4;
const GROUPS: u64 = 1500;
const GROUP_ROWS: u64 = 1000;
const POLL: Duration = Duration::from_millis(10);

#[tokio::main]
async fn main() -> Result<()> {
    let dir = PathBuf::from(env::args().nth(1).context("name a running trial cluster's folder")?);
    let read = |name| config::read::<NodeConfig>(&dir.join(format!("nodes/bank-{name}-0.toml")));
    let (gateway, mirror) = (read("gateway")?, read("embedder")?);
    let RoleConfig::Gateway(role) = &gateway.role else { bail!("that is no gateway") };
    let store = Store::open(&role.store)?;
    let recordings =
        try_join_all((0..GATEWAYS).map(|seed| tokio::spawn(record(store.clone(), seed)))).await?;

    let pid = fs::read_to_string(mirror.pid_file.as_ref().context("the mirror has no pid file")?)?;
    let busy_seconds = || -> Result<f64> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", pid.trim()))?;
        Ok(stat.split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum::<f64>() / 100.0)
    };
    let (caller, called) = (gateway.identity.load()?.1, mirror.identity.load()?.1.peer());
    let play = async |entries: Result<Vec<Entry>>| {
        let (entries, address) = (entries?, mirror.listen.to_string());
        let last = entries.last().map(|entry| entry.number);
        let replies = net::dial::<_, Synced>(&caller, &address, called, stream::iter(entries)).await?;
        let synced = replies.try_fold(None, |_, reply| ready(Ok(Some(reply.number)))).await?;
        ensure!(synced == last, "the mirror has not synced everything");
        Ok(())
    };
    let (began, busy_before) = (Instant::now(), busy_seconds()?);
    try_join_all(recordings.into_iter().map(play)).await?;
    let synced = began.elapsed();
    let calls = || fs::read_dir(mirror.data_dir.join("decisions")).into_iter().flatten().flatten();
    let segments = || calls().flat_map(|call| fs::read_dir(call.path())).flatten().flatten();
    while segments().any(|file| file.file_name().to_string_lossy().contains("-recorded-")) {
        sleep(POLL).await;
    }
    let millions = (GATEWAYS * GROUPS * GROUP_ROWS) as f64 / 1e6;
    let [synced, done] = [synced, began.elapsed()].map(|took| millions / took.as_secs_f64());
    let each = (busy_seconds()? - busy_before) / millions;
    println!(
        "{synced:.1} million a second synced, {done:.1} with the later work, {each:.2} µs of processor each"
    );
    let coverage = Search::default().check(&store).await?;
    let has_a_gap = coverage.gaps.iter().any(|gap| gap.stream.to_string().contains("-recorded-"));
    ensure!(coverage.decisions as f64 >= millions * 1e6 && !has_a_gap, "the log is not whole: {coverage:?}");
    Ok(())
}

/// Logs one stream into the store, and returns what its mirror was sent.
async fn record(store: Store, seed: u64) -> Result<Vec<Entry>> {
    let disk = tempfile::tempdir()?;
    let settings = Settings {
        folder: disk.path().join("decisions"),
        outbox: disk.path().join("outbox"),
        origin: Origin {
            gateway: "recorded".into(),
            members: ["a", "b", "c", "d", "e"].map(String::from).into(),
        },
        identity: None,
        site: None,
        file_every: Duration::MAX,
        timeout: Duration::from_secs(600),
        clock: || std::time::SystemTime::now().into(),
        counts: Default::default(),
    };
    let (log, recording) = (DecisionLog::open(settings, store).await?, Arc::new(Mutex::new(Vec::new())));
    let (lines, kept) = (log.lines(), recording.clone());
    let call = move |entries: decisions::Entries| {
        let numbers = entries.inspect(move |entry| kept.lock().push(entry.clone())).map(|entry| entry.number);
        ready(Ok(stream::iter([0]).chain(numbers).map(|number| Ok(Synced { number, ..Synced::default() }))))
    };
    let feeding = tokio::spawn(async move { lines.feed(call).await });
    while !log.is_writable() {
        sleep(POLL).await;
    }
    let mut records = Records::default();
    for group in seed * GROUPS..(seed + 1) * GROUPS {
        records.clear();
        for row in group * GROUP_ROWS..(group + 1) * GROUP_ROWS {
            let random = charter::Digest::of(&row.to_le_bytes());
            let text = random.to_string();
            records.push(&decision(&text[..12], &text[12..28], &random.0[14..]));
        }
        log.append(&records).await?;
    }
    log.close();
    log.ship().await;
    feeding.await??;
    Ok(std::mem::take(&mut recording.lock()))
}

fn decision<'a>(customer_id: &'a str, application_id: &'a str, random: &'a [u8]) -> Decision<'a> {
    let risk = (f32::from(u16::from_le_bytes([random[16], random[17]])) / 1e6).into();
    Decision {
        customer_id,
        application_id: Some(application_id),
        token: "branch",
        application: Default::default(),
        product: None,
        cutoff: None,
        is_products_cutoff: false,
        version: Version(1),
        revision: Revision(0),
        members: Default::default(),
        outcome: Ok(Outcome {
            status: Status::Certified,
            prediction: Prediction::Approve,
            risk,
            risk_bounds: [risk / 2.0, risk * 1.5],
            could_flip: MemberSet::EMPTY,
            holds_against: None,
            advice: Advice {
                offer: Offer { risk, limit: 1.0 },
                action: Action::Approve,
                within_grace: false,
            },
        }),
        missing: MemberSet::EMPTY,
        alerts: Alerts::default(),
        contributions: &random[..15],
        positions: [Some(0); 5].into_iter().collect(),
        positions_are_cursors: false,
    }
}
