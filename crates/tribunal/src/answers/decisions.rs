//! `tribunal decisions`.

use std::{fs::File, io, path::PathBuf, time::Duration};

use anyhow::Context;
use charter::CustomerId;
use clap::Args;
use cluster::files::Readers;
use decisions::{Day, Search, Stream, Witnessed};
use model::offer::Action;
use tokio::time::{sleep, timeout};

use crate::common::{Target, write_whole};

pub const NO_APPLICATIONS: &str = "the decision log has no application yet. \
    What was asked with the operator's token, as by `score` and `load`, does not count";
const LEDGER_PATIENCE: Duration = Duration::from_secs(10);
/// A gateway tells the ledger within this time how many decisions it has logged.
const NOTED_WITHIN: Duration = Duration::from_millis(1500);
const STORE_PATIENCE: Duration = Duration::from_secs(20);

#[derive(Args)]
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
    /// Print no decisions, but one JSON object that lists the log's gaps, and fail if it has any
    #[arg(long, conflicts_with_all = ["customer", "application_id", "out"])]
    check: bool,
    /// Write one Parquet file, instead of printing one decision a line
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

impl Decisions {
    pub async fn run(self) -> anyhow::Result<()> {
        let (store, witnessed) = (self.cluster.store()?, witnessed(&self.cluster).await);
        let Self { day, since, customer, application_id, check, out, .. } = self;
        let search = Search { day, since, customer, application_id, token: None, witnessed };
        let coverage = match out {
            Some(out) => {
                let export = async |file: &File| Ok(search.export(&store, file).await?);
                let (rows, coverage) = write_whole(&out, Readers::Owner, export).await?;
                eprintln!("wrote {rows} decisions to {}", out.display());
                coverage
            }
            None if check => search.check(&store).await?,
            None => search.print(&store, io::stdout()).await?,
        };
        coverage.gaps.iter().for_each(|gap| eprintln!("warning: {gap}"));
        for stream in &coverage.open {
            eprintln!(
                "The stream {stream} is still being written, so its last few seconds are not here yet."
            );
        }
        if check {
            println!("{}", serde_json::to_string(&coverage)?);
            anyhow::ensure!(coverage.gaps.is_empty(), "the decision log is not complete");
        }
        Ok(())
    }
}

/// The streams that the ledger knows of. If it cannot be read, there is a warning.
pub async fn witnessed(cluster: &Target) -> Witnessed {
    let read = async {
        let (operator, mut witnessed) = (cluster.operator()?, Witnessed::default());
        for listed in
            timeout(LEDGER_PATIENCE, operator.log_streams()).await.context("it is not answering")??
        {
            let stream: Stream = listed.stream.parse()?;
            witnessed.open.extend(listed.open.then(|| (stream.clone(), listed.stored)));
            witnessed.begun.insert(stream);
        }
        anyhow::Ok(witnessed)
    };
    read.await.unwrap_or_else(|error| {
        eprintln!("warning: without the ledger, streams that are still open will show as gaps: {error:#}");
        Witnessed::default()
    })
}

/// The same, once the store has what the running gateways had answered before this call.
pub async fn witnessed_up_to_now(cluster: &Target) -> Witnessed {
    let wait = async {
        sleep(NOTED_WITHIN).await;
        let operator = cluster.operator()?;
        let mut due = operator.log_streams().await?;
        due.retain(|it| it.open && it.stored < it.logged);
        while !due.is_empty() {
            let now = operator.log_streams().await?;
            due.retain(|due| {
                now.iter().any(|it| it.stream == due.stream && it.open && it.stored < due.logged)
            });
        }
        anyhow::Ok(())
    };
    if !matches!(timeout(STORE_PATIENCE, wait).await, Ok(Ok(()))) {
        eprintln!("warning: the latest answers may not have reached the store, and are then left out");
    }
    witnessed(cluster).await
}

pub fn action_named(name: &str) -> anyhow::Result<Action> {
    Action::ALL.into_iter().find(|action| action.name() == name).context("the log has an unknown action")
}
