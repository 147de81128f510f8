//! The latest streams of each gateway's decision log.
//!
//! A gateway may start, answer and lose its disk while the bank's store is away. The store then holds
//! no trace of that stream, and only its entry here shows the gap.

use std::time::Duration;

use cluster::ledger::{Entry, Ledger, LedgerError};

use super::{
    heartbeat::Heartbeat,
    keys::{HEARTBEATS, LOG_STREAMS},
};

/// Entries are removed once the store knows of them. While it is away, the oldest go beyond this many.
const MAX_ENTRIES: usize = 256;
/// A gateway whose heartbeat is older than this is taken to have stopped.
const ALIVE: Duration = Duration::from_secs(5);

pub struct Listed {
    pub stream: String,
    /// It is the latest stream of a gateway that is running.
    pub open: bool,
}

/// Enters a stream, and returns the gateway's earlier ones.
pub async fn enter(ledger: &Ledger, gateway: &str, stream: &str) -> Result<Vec<String>, LedgerError> {
    ledger.put(&format!("{LOG_STREAMS}{stream}"), gateway.to_owned().into(), &[]).await?;
    let entries = newest_first(ledger).await?;
    let own = entries.iter().filter(|entry| entry.value == gateway).map(name);
    let mut earlier: Vec<_> = own.filter(|name| name != stream).collect();
    remove(ledger, &earlier.split_off(MAX_ENTRIES.min(earlier.len()))).await?;
    Ok(earlier)
}

pub async fn remove(ledger: &Ledger, streams: &[String]) -> Result<(), LedgerError> {
    for stream in streams {
        ledger.delete(&format!("{LOG_STREAMS}{stream}"), &[]).await?;
    }
    Ok(())
}

pub async fn list(ledger: &Ledger) -> Result<Vec<Listed>, LedgerError> {
    let beats = ledger.list(HEARTBEATS).await?;
    let mut running: Vec<_> = beats.iter().filter_map(Heartbeat::of).filter(|it| it.age() < ALIVE).collect();
    let listed = |entry: &Entry| {
        let gateway = running.iter().position(|beat| entry.value == beat.name);
        Listed { stream: name(entry), open: gateway.map(|at| running.swap_remove(at)).is_some() }
    };
    Ok(newest_first(ledger).await?.iter().map(listed).collect())
}

async fn newest_first(ledger: &Ledger) -> Result<Vec<Entry>, LedgerError> {
    let mut entries = ledger.list(LOG_STREAMS).await?;
    entries.sort_by_key(|entry| std::cmp::Reverse(entry.revision.0));
    Ok(entries)
}

fn name(entry: &Entry) -> String {
    entry.key[LOG_STREAMS.len()..].to_owned()
}
