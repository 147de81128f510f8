//! The latest streams of the decision log.
//!
//! A gateway may start, answer and lose its disk while the bank's store is away, or someone may delete a
//! stream from the store together with its place in the index. Only its entry here then shows the gap.
//! For older streams there is one entry a day, with the digest of a list of them.

use std::{collections::BTreeMap, time::Duration};

use charter::{Digest, Role};
use chrono::NaiveDate;
use cluster::{
    ledger::{Entry, Ledger, LedgerError, Revision},
    wire,
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{
    heartbeat::Heartbeat,
    keys::{HEARTBEATS, LOG_DAYS, LOG_STREAMS},
};

/// Beyond this many, the oldest go once they are in their day's list. That is more than a year of streams for ten gateways.
const KEPT_ENTRIES: usize = 4096;
/// Beyond this many they go even if the store takes no list, since a full ledger would stop everything.
const MAX_ENTRIES: usize = 2 * KEPT_ENTRIES;
/// A gateway whose heartbeat does not change for this long is taken to have stopped.
const SILENCE: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(100);

pub struct Listed {
    pub stream: String,
    /// It is the latest stream of a gateway that is running, and has not ended.
    pub open: bool,
    pub logged: u64,
    pub stored: u64,
}

/// What a gateway says of one of its streams.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Note {
    pub gateway: String,
    /// How many answers it has released, and how many of those the store has taken.
    pub logged: u64,
    pub stored: u64,
    /// The gateway has left the stream, so `logged` is final.
    #[serde(default)]
    pub ended: bool,
}

pub async fn enter(ledger: &Ledger, stream: &str, note: &Note) -> Result<(), LedgerError> {
    ledger.put(&format!("{LOG_STREAMS}{stream}"), wire::json(note), &[]).await.map(drop)
}

/// The names of the streams that the ledger knew.
#[derive(Default)]
pub struct Entered {
    pub latest: Vec<String>,
    /// These should be put in their days' lists, and then be [removed](remove).
    pub leaving: Vec<String>,
}

/// Also removes the entries that are far too many.
pub async fn trim(ledger: &Ledger) -> Result<Entered, LedgerError> {
    let mut latest = Vec::from_iter(newest_first(ledger).await?.iter().map(name));
    for stream in latest.iter().skip(MAX_ENTRIES) {
        remove(ledger, stream).await?;
    }
    let leaving = latest.split_off(latest.len().min(KEPT_ENTRIES));
    Ok(Entered { latest, leaving })
}

pub async fn remove(ledger: &Ledger, stream: &str) -> Result<(), LedgerError> {
    ledger.delete(&format!("{LOG_STREAMS}{stream}"), &[]).await.map(drop)
}

/// The digest of each day's list, with the revision of its entry.
pub async fn lists(ledger: &Ledger) -> Result<BTreeMap<NaiveDate, (Digest, Revision)>, LedgerError> {
    let read = |entry: &Entry| {
        Some((
            entry.key[LOG_DAYS.len()..].parse().ok()?,
            (wire::document(&entry.value).ok()?, entry.revision),
        ))
    };
    Ok(ledger.list(LOG_DAYS).await?.iter().filter_map(read).collect())
}

/// Returns `false` if the day's entry is no longer at this revision.
pub async fn enter_list(
    ledger: &Ledger,
    day: NaiveDate,
    list: Digest,
    at: Revision,
) -> Result<bool, LedgerError> {
    let key = format!("{LOG_DAYS}{day}");
    Ok(ledger.put(&key, wire::json(&list), &[(&key, at)]).await?.is_some())
}

/// Takes a second or so, to see which gateways are running.
pub async fn list(ledger: &Ledger) -> Result<Vec<Listed>, LedgerError> {
    let mut running = running_gateways(ledger).await?;
    let listed = |entry: &Entry| {
        let Note { gateway, logged, stored, ended } = wire::document(&entry.value).unwrap_or_default();
        let gateway = running.iter().position(|beat| gateway == beat.name);
        Listed {
            stream: name(entry),
            open: gateway.map(|at| running.swap_remove(at)).is_some() && !ended,
            logged,
            stored,
        }
    };
    Ok(newest_first(ledger).await?.iter().map(listed).collect())
}

/// Those whose heartbeats change while we watch. That needs no clock but ours, and leaves out one that has
/// only just died.
async fn running_gateways(ledger: &Ledger) -> Result<Vec<Heartbeat>, LedgerError> {
    let prefix = format!("{HEARTBEATS}{}/", Role::Gateway);
    let (before, deadline) = (ledger.list(&prefix).await?, Instant::now() + SILENCE);
    loop {
        sleep(POLL).await;
        let mut beats = ledger.list(&prefix).await?;
        let known = beats.len();
        beats.retain(|beat| !before.iter().any(|old| old.key == beat.key && old.revision == beat.revision));
        if beats.len() == known || Instant::now() >= deadline {
            return Ok(beats.iter().filter_map(Heartbeat::of).collect());
        }
    }
}

async fn newest_first(ledger: &Ledger) -> Result<Vec<Entry>, LedgerError> {
    let mut entries = ledger.list(LOG_STREAMS).await?;
    entries.sort_by_key(|entry| std::cmp::Reverse(entry.revision.0));
    Ok(entries)
}

fn name(entry: &Entry) -> String {
    entry.key[LOG_STREAMS.len()..].to_owned()
}
