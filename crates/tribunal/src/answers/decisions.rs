//! `tribunal decisions`.

use std::{collections::BTreeMap, fs::File, io, path::PathBuf, time::Duration};

use anyhow::Context;
use charter::CustomerId;
use clap::{ArgGroup, Args};
use cluster::{files::Readers, identity::Identity, store::Store};
use control::{ledger::streams::Listed, operator::Operator};
use decisions::{Day, DecisionId, Search, Stream, Witnessed, has_arrived};
use futures::future::join_all;
use model::offer::Action;
use tokio::time::{sleep, timeout};

use super::{logged, receipts};
use crate::{
    common::{Target, write_whole},
    runs::progress::spinning,
};

pub const NO_APPLICATIONS: &str = "the decision log has no application yet. \
    What was asked with the operator's token, as by `score` and `load`, does not count";
const LEDGER_PATIENCE: Duration = Duration::from_secs(10);
const STORE_PATIENCE: Duration = Duration::from_secs(20);
/// A silent store must leave the ledger most of its time.
const GLANCE: Duration = Duration::from_millis(500);
const STORE_POLL: Duration = Duration::from_millis(50);
/// The latest streams may have only just ended, so their closing records are given this long to come.
const CLOSING_PATIENCE: Duration = Duration::from_secs(3);
const AWAITED_CLOSINGS: usize = 64;
/// Only `--check` waits for older ones, or one lasting gap would slow every look-up.
const LATELY: Duration = Duration::from_mins(2);

#[derive(Args)]
#[command(group(ArgGroup::new("chosen").multiple(true).args(["customer", "application_id", "decision"])))]
pub struct Decisions {
    #[command(flatten)]
    cluster: Target,
    /// Only this day's, in UTC
    #[arg(long, value_name = "YYYY-MM-DD")]
    day: Option<Day>,
    /// Only those from this day on. Use it once earlier days have been deleted on purpose
    #[arg(long, value_name = "YYYY-MM-DD", conflicts_with = "day")]
    since: Option<Day>,
    /// Only this customer's
    #[arg(long, value_name = "ID", allow_negative_numbers = true)]
    customer: Option<CustomerId>,
    /// Only those with this `application_id`
    #[arg(long, value_name = "ID")]
    application_id: Option<String>,
    /// Only the one whose answer had this `decision_id`
    #[arg(long, value_name = "DECISION_ID")]
    decision: Option<DecisionId>,
    /// Print no decisions, but one JSON object that lists the log's gaps, and fail if it has any
    #[arg(long, conflicts_with_all = ["customer", "application_id", "decision", "out"])]
    check: bool,
    /// Write one Parquet file, instead of printing one decision a line
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Print each as an answer with a receipt, for `tribunal review verify`. Its version must still be kept
    #[arg(long, requires = "chosen", conflicts_with_all = ["check", "out"])]
    receipt: bool,
}

impl Decisions {
    pub async fn run(self) -> anyhow::Result<()> {
        let store = self.cluster.store()?;
        let witnessed = match self.check {
            true => witnessed_for_a_check(&self.cluster).await.context(
                "only the ledger can say whether the log is complete, so start it and check again",
            )?,
            false if self.receipt => witnessed_up_to_now(&self.cluster).await,
            false => witnessed(&self.cluster).await,
        };
        let Self { cluster, day, since, customer, application_id, decision, check, out, receipt } = self;
        let search =
            Search { day, since, customer, application_id, decision, witnessed, ..Search::default() };
        let mut to_prove = None;
        let coverage = match out {
            Some(out) => {
                let export = async |file: &File| Ok(search.export(&store, file).await?);
                let (rows, coverage) =
                    spinning("exporting the log", write_whole(&out, Readers::Owner, export)).await?;
                eprintln!("wrote {rows} decisions to {}", out.display());
                coverage
            }
            None if check => {
                search.check_live(&store, async || witnessed_for_a_check(&cluster).await).await?
            }
            None if receipt => {
                let (records, coverage) =
                    spinning("searching the log", logged::find(&search, &store)).await?;
                to_prove = Some(records);
                coverage
            }
            None => search.print(&store, io::stdout()).await?,
        };
        coverage.gaps.iter().for_each(|gap| eprintln!("warning: {gap}"));
        for stream in &coverage.open {
            let Witnessed { logged, open, .. } = &search.witnessed;
            eprintln!(
                "The stream {stream} is still being written, so its latest decisions may not be here yet."
            );
            if let Some(waiting @ 1..) =
                logged.get(stream).zip(open.get(stream)).map(|it| it.0.saturating_sub(*it.1))
                && !check
            {
                eprintln!("When this search began, {waiting} of them were waiting for the store.");
            }
        }
        if let Some(records) = to_prove {
            receipts::print(&cluster, records).await?;
        }
        if check {
            println!("{}", serde_json::to_string(&coverage)?);
            anyhow::ensure!(
                coverage.gaps.is_empty(),
                "the decision log is not complete; if the bank's store has just been put back, check again in a few \
                 minutes, since running nodes send it their copies"
            );
        }
        Ok(())
    }
}

/// The streams that the ledger knows of. If it cannot be read, there is a warning.
pub async fn witnessed(cluster: &Target) -> Witnessed {
    read_ledger(cluster, false)
        .await
        .map_or_else(|error| without_the_ledger(cluster, error), |(witnessed, _)| witnessed)
}

/// The ledger's streams, once the store has what the gateways had answered before this call. The rest is a gap.
pub async fn witnessed_up_to_now(cluster: &Target) -> Witnessed {
    wait_for_the_store(cluster, LATELY).await.unwrap_or_else(|error| without_the_ledger(cluster, error))
}

/// A check cannot do without the ledger, so it outlasts an election or a slow handshake.
async fn witnessed_for_a_check(cluster: &Target) -> anyhow::Result<Witnessed> {
    let ask = || wait_for_the_store(cluster, Duration::MAX);
    cluster::retry::within(LEDGER_PATIENCE, cluster::ledger::RETRY, ask).await
}

fn without_the_ledger(cluster: &Target, error: anyhow::Error) -> Witnessed {
    eprintln!("warning: without the ledger, streams that are still open will show as gaps: {error:#}");
    Witnessed { identity: identity(cluster).ok(), ..Witnessed::default() }
}

fn identity(cluster: &Target) -> anyhow::Result<Identity> {
    Ok(cluster.config()?.identity.load()?.1)
}

async fn read_ledger(
    cluster: &Target,
    is_hurried: bool,
) -> anyhow::Result<(Witnessed, BTreeMap<Stream, Duration>)> {
    let (witnessed, ages) = call_gateways(&cluster.operator()?, &cluster.store()?, is_hurried).await?;
    Ok((Witnessed { identity: Some(identity(cluster)?), ..witnessed }, ages))
}

/// Has every running gateway count its answers. Also returns each stream's [age](Listed::age).
pub async fn call_gateways(
    operator: &Operator,
    store: &Store,
    is_hurried: bool,
) -> anyhow::Result<(Witnessed, BTreeMap<Stream, Duration>)> {
    let (mut witnessed, mut ages) = (Witnessed::default(), BTreeMap::new());
    let is_closed = async |listed: &Listed| {
        let Ok(stream) = listed.stream.parse() else { return false };
        matches!(timeout(GLANCE, has_arrived(store, &stream, listed.logged, false)).await, Ok(Ok(true)))
    };
    for listed in timeout(LEDGER_PATIENCE, operator.call_log_streams(is_hurried, is_closed))
        .await
        .context("it is not answering")??
    {
        let stream: Stream = listed.stream.parse()?;
        witnessed.open.extend(listed.open.then(|| (stream.clone(), listed.stored)));
        witnessed.logged.insert(stream.clone(), listed.logged);
        ages.insert(stream.clone(), listed.age);
        witnessed.begun.insert(stream);
    }
    // This is read before the lists, since it is written after them.
    witnessed.is_adopted =
        timeout(LEDGER_PATIENCE, operator.is_log_adopted()).await.context("it is not answering")??;
    witnessed
        .lists
        .extend(timeout(LEDGER_PATIENCE, operator.log_lists()).await.context("it is not answering")??);
    Ok((witnessed, ages))
}

/// It also waits for the closing records of streams that have ended so `lately`.
async fn wait_for_the_store(cluster: &Target, lately: Duration) -> anyhow::Result<Witnessed> {
    let (store, before) = (cluster.store()?, read_ledger(cluster, true).await?.0);
    let arrival = async |stream: &Stream, logged: u64, open: bool| {
        let wait = async {
            while !has_arrived(&store, stream, logged, open).await.unwrap_or(false) {
                sleep(STORE_POLL).await;
            }
        };
        timeout(if open { STORE_PATIENCE } else { CLOSING_PATIENCE }, wait).await.ok();
    };
    let open = before
        .logged
        .iter()
        .filter(|&(stream, logged)| before.open.get(stream).is_some_and(|it| it < logged));
    join_all(open.map(|(stream, &logged)| arrival(stream, logged, true))).await;

    // Streams may have begun and ended in the meantime. What has been answered since is not due yet.
    let (mut now, ages) = read_ledger(cluster, false).await?;
    for (stream, due) in &mut now.open {
        *due = before.logged.get(stream).map_or(*due, |&logged| logged.max(*due));
    }
    let ended =
        now.logged.iter().rev().filter(|(stream, _)| !now.open.contains_key(stream) && ages[stream] < lately);
    join_all(ended.take(AWAITED_CLOSINGS).map(|(stream, &logged)| arrival(stream, logged, false))).await;
    Ok(now)
}

pub fn action_named(name: &str) -> anyhow::Result<Action> {
    Action::ALL.into_iter().find(|action| action.name() == name).context("the log has an unknown action")
}
