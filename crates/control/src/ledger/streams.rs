//! The latest streams of the decision log.
//!
//! A gateway may start, answer and lose its disk while the bank's store is away, or someone may delete a
//! stream from the store together with its place in the index. Only its entry here then shows the gap.
//! For older streams there is one entry a day, with the digest of a list of them.

use std::{collections::BTreeMap, time::Duration};

use charter::{Digest, Role};
use chrono::NaiveDate;
use cluster::{
    ledger::{Entry, Ledger, LedgerError, LedgerRevision},
    wire,
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{
    heartbeat::Heartbeat,
    keys::{HEARTBEATS, LOG_ADOPTED, LOG_CALL, LOG_DAYS, LOG_STREAMS},
};
use crate::clock;

/// Beyond this many, the oldest go once they are in their day's list. That is more than a year of streams for ten gateways.
const KEPT_ENTRIES: usize = 4096;
/// Beyond this many they go even if the store takes no list, since a full ledger would stop everything.
const MAX_ENTRIES: usize = 2 * KEPT_ENTRIES;
/// A gateway that does not answer a call for this long is taken to have stopped.
const SILENCE: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(20);
/// The value of a call that also wants every decision so far to be sent to the store at once.
const HURRY: &[u8] = b"hurry";

pub struct Listed {
    pub stream: String,
    /// It is the latest stream of a gateway that is running, and has not ended.
    pub open: bool,
    pub logged: u64,
    pub stored: u64,
    /// Since its gateway last spoke of it, which it does every minute until the end. By two wall clocks, so only a hint.
    pub age: Duration,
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
    /// The revision of the last [`call`] that the gateway had read before it counted.
    #[serde(default)]
    pub call: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Dated<N> {
    #[serde(flatten)]
    note: N,
    #[serde(default)]
    at_unix_ms: u64,
}

/// The last [`call`].
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Call {
    pub revision: u64,
    pub is_hurried: bool,
}

pub async fn last_call(ledger: &Ledger) -> Result<Call, LedgerError> {
    let call = |entry: Entry| Call { revision: entry.revision.0 as u64, is_hurried: entry.value == HURRY };
    Ok(ledger.get(LOG_CALL).await?.map(call).unwrap_or_default())
}

pub async fn enter(ledger: &Ledger, stream: &str, note: &Note) -> Result<(), LedgerError> {
    ledger
        .put(
            &format!("{LOG_STREAMS}{stream}"),
            wire::json(&Dated { note, at_unix_ms: clock::unix_ms() }),
            &[],
        )
        .await
        .map(drop)
}

/// The names of the streams that the ledger knew.
#[derive(Default)]
pub struct Entered {
    pub latest: Vec<String>,
    /// These should be put in their days' lists, and then be [removed](remove).
    pub leaving: Vec<String>,
}

/// Of the streams that have an entry, the newest first.
pub async fn names(ledger: &Ledger) -> Result<Vec<String>, LedgerError> {
    Ok(newest_first(ledger).await?.iter().map(name).collect())
}

/// Also removes the entries that are far too many.
pub async fn trim(ledger: &Ledger) -> Result<Entered, LedgerError> {
    let mut latest = names(ledger).await?;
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
pub async fn lists(ledger: &Ledger) -> Result<BTreeMap<NaiveDate, (Digest, LedgerRevision)>, LedgerError> {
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
    at: LedgerRevision,
) -> Result<bool, LedgerError> {
    let key = format!("{LOG_DAYS}{day}");
    Ok(ledger.put(&key, wire::json(&list), &[(&key, at)]).await?.is_some())
}

pub async fn is_adopted(ledger: &Ledger) -> Result<bool, LedgerError> {
    Ok(ledger.get(LOG_ADOPTED).await?.is_some())
}

pub async fn mark_adopted(ledger: &Ledger) -> Result<(), LedgerError> {
    if !is_adopted(ledger).await? {
        ledger.put(LOG_ADOPTED, bytes::Bytes::new(), &[]).await?;
    }
    Ok(())
}

pub async fn list(ledger: &Ledger) -> Result<Vec<Listed>, LedgerError> {
    call(ledger, false, async |_| false).await
}

/// Has every running gateway count its answers, so that the streams' counts cover all that were given before this call.
///
/// A gateway is running if it answers, which needs no clock. The clocks only spare the wait for one whose heartbeat is
/// old, and then only if its last stream has ended, or `is_closed` in the store.
pub async fn call(
    ledger: &Ledger,
    is_hurried: bool,
    is_closed: impl AsyncFn(&Listed) -> bool,
) -> Result<Vec<Listed>, LedgerError> {
    let called = ledger.put(LOG_CALL, if is_hurried { HURRY } else { b"count" }.into(), &[]).await?;
    let (called, deadline) = (called.map_or(0, |revision| revision.0 as u64), Instant::now() + SILENCE);
    loop {
        let (mut listed, mut latest) = (Vec::new(), BTreeMap::new());
        for entry in newest_first(ledger).await? {
            let Dated { note: Note { gateway, logged, stored, ended, call }, at_unix_ms } =
                wire::document(&entry.value).unwrap_or_default();
            let age = Duration::from_millis(clock::unix_ms().saturating_sub(at_unix_ms));
            let is_latest = latest.entry(gateway).or_insert((listed.len(), ended)).0 == listed.len();
            listed.push(Listed {
                stream: name(&entry),
                open: is_latest && !ended && call >= called,
                logged,
                stored,
                age,
            });
        }
        let mut is_awaited = false;
        for beat in
            ledger.list(&format!("{HEARTBEATS}{}/", Role::Gateway)).await?.iter().filter_map(Heartbeat::of)
        {
            is_awaited |= match latest.get(&beat.name).map(|&(at, ended)| (&listed[at], ended)) {
                Some((stream, _)) if stream.open => false,
                _ if beat.age() < SILENCE => true,
                Some((stream, false)) => !is_closed(stream).await,
                _ => false,
            };
        }
        if !is_awaited || Instant::now() >= deadline {
            return Ok(listed);
        }
        sleep(POLL).await;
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
