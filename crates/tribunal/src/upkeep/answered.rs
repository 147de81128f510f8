//! An answer leaves seconds before the bank's store has its decision, so a backup of that store first waits for those.

use std::time::Duration;

use anyhow::{Result, bail};
use cluster::store::Store;
use control::operator::Operator;
use decisions::{Awaited, Witnessed};
use tokio::time::{Instant, sleep};

use crate::answers::decisions::call_gateways;

/// After a restore under running nodes, the store gets the later decisions back only in their next round of mending.
const PATIENCE: Duration = decisions::mender::ROUND_EVERY.saturating_add(Duration::from_secs(30));
const POLL: Duration = Duration::from_millis(250);
/// Each call has every gateway finish a file.
const CALL_AGAIN_AFTER: Duration = Duration::from_secs(5);
const NAMED_STREAMS: usize = 8;

/// Returns once the store has every decision that was answered before this call. If they do not all come it fails,
/// unless it `accepts_gaps`, and then returns the rest. It also returns the ledger's last word.
pub async fn wait(
    store: &Store,
    operator: Result<Operator>,
    accepts_gaps: bool,
) -> Result<(Awaited, Witnessed)> {
    let mut unheard = None;
    let mut last_heard = Witnessed::default();
    let mut ask = async || {
        let heard = match &operator {
            Ok(operator) => call_gateways(operator, store, true).await.map_err(|error| format!("{error:#}")),
            Err(error) => Err(format!("{error:#}")),
        };
        unheard = heard.as_ref().err().cloned();
        heard.map(|(witnessed, _)| witnessed).inspect(|it| last_heard.clone_from(it)).unwrap_or_default()
    };
    let mut awaited = Awaited::up_to_now(store, async || ask().await).await?;
    let (began, mut called) = (Instant::now(), Instant::now());
    while !awaited.streams().is_empty() && began.elapsed() < PATIENCE {
        sleep(POLL).await;
        if awaited.has_uncounted() && called.elapsed() > CALL_AGAIN_AFTER {
            awaited.hear(&ask().await);
            called = Instant::now();
        }
        awaited.look().await?;
    }

    let streams = Vec::from_iter(awaited.streams().iter().map(ToString::to_string));
    if streams.is_empty() {
        return Ok((awaited, last_heard));
    }
    let named = streams[streams.len().saturating_sub(NAMED_STREAMS)..].join(", ");
    let mut lack =
        format!("the store may lack answered decisions of {} of the log's streams: {named}", streams.len());
    lack.extend(unheard.map(|why| format!(". The ledger could not ask the gateways: {why}")));
    if !accepts_gaps {
        bail!(
            "{lack}. Nothing was saved. See that the bank's gateways and embedders run, and reach the ledger and the \
             store. If the decisions are lost for good, back up once with --accept-gaps"
        );
    }
    eprintln!("warning: {lack}");
    Ok((awaited, last_heard))
}
