//! The bank's table may be absent from the leader's machine alone. So each coordinator that is alive gets a try at it before
//! the run halts. The run's record lists those that have had theirs, and a standby unseats a leader that it finds there.

use std::sync::Arc;

use charter::Role;
use cluster::ledger::LedgerError;
use control::ledger::keys::HEARTBEATS;
use tokio::time::{Instant, sleep};

use crate::{leader::Leader, timers};

/// Notes that this leader lacks the table, and returns whether a standby may yet try. One that reaches less of the rest
/// never takes the lead, so the offer lapses. `offered` is when it was made.
pub async fn pass_on(leader: &Arc<Leader>, offered: &mut Option<Instant>) -> bool {
    let name = leader.hub.node.name.clone();
    if !lacking(leader).contains(&name) {
        leader.update(move |record| record.run_mut().lacking_the_table.push(name)).await;
        *offered = None;
    }
    offered.get_or_insert_with(Instant::now).elapsed() < timers::LEAD_OFFERED_FOR
        && has_a_standby(leader).await.unwrap_or(true)
}

/// Nobody need give way any longer.
pub async fn note_found(leader: &Arc<Leader>) {
    if !lacking(leader).is_empty() {
        leader.update(|record| record.run_mut().lacking_the_table.clear()).await;
    }
}

fn lacking(leader: &Leader) -> Vec<String> {
    leader.record().active_run().map(|run| run.lacking_the_table.clone()).unwrap_or_default()
}

/// A dead node's heartbeat stays in the ledger, so one counts only once it is seen to change.
async fn has_a_standby(leader: &Leader) -> Result<bool, LedgerError> {
    let (prefix, tried) = (format!("{HEARTBEATS}{}/", Role::Coordinator), lacking(leader));
    let heartbeats = async || {
        let mut entries = leader.hub.ledger.list(&prefix).await?;
        entries.retain(|entry| !tried.iter().any(|name| entry.key.strip_prefix(&prefix) == Some(name)));
        Ok::<_, LedgerError>(entries)
    };
    let (first, began) = (heartbeats().await?, Instant::now());
    while !first.is_empty() && began.elapsed() < 3 * timers::ABSENCE {
        sleep(timers::BEAT).await;
        if heartbeats().await? != first {
            return Ok(true);
        }
    }
    Ok(false)
}
