//! The index of streams: one empty object in the bank's store for every stream that was ever begun.
//!
//! It lies apart from the decisions, so that a stream, a day or the whole log that vanishes is missed.
//!
//! The ledger names only the latest streams. Before one leaves it, its day's streams are written down as a *list*, and
//! the ledger keeps the digest of that. So nobody can take an old stream out of the index unnoticed either.

use std::collections::BTreeSet;

use bytes::Bytes;
use charter::Digest;
use chrono::NaiveDate;
use cluster::{
    store::{Store, StoreError, unless_lost},
    wire,
};

use crate::stream::Stream;

const FOLDER: &str = "decision-streams";
/// No list is ever deleted, since a ledger that is put back names an earlier one.
const LISTS: &str = "decision-days";

pub async fn list(store: &Store) -> Result<BTreeSet<Stream>, StoreError> {
    Ok(store.list(FOLDER).await?.iter().filter_map(|name| name.rsplit('/').next()?.parse().ok()).collect())
}

/// Adds those of `streams` that the index lacks, and returns it.
pub async fn add(store: &Store, streams: &BTreeSet<Stream>) -> Result<BTreeSet<Stream>, StoreError> {
    let index = list(store).await?;
    for stream in streams.difference(&index) {
        store.put(&format!("{FOLDER}/{stream}"), Bytes::new()).await?;
    }
    Ok(&index | streams)
}

/// Returns the digest of a list that has those of `counted` that are of this day, and all of the `earlier` list.
/// If that is lost, its digest stays, since nothing else shows the loss. The index adds none, since a forger can write there.
pub async fn extend_list(
    store: &Store,
    day: NaiveDate,
    earlier: Option<Digest>,
    counted: &BTreeSet<Stream>,
) -> Result<Digest, StoreError> {
    let mut streams = of_day(counted, day);
    if let Some(earlier) = earlier {
        match read_list(store, counted, day, earlier).await? {
            Some(listed) if !streams.is_subset(&listed) => streams.extend(listed),
            _ => return Ok(earlier),
        }
    }
    store.save(LISTS, wire::json(&streams)).await
}

/// Keeps a copy of the `vouched` lists on a node's disk, and gives the store those that it has lost or damaged. The index cannot
/// stand in for a list once the day has gained more streams, or if it was put back too.
pub async fn reconcile_lists(store: &Store, disk: &Store, vouched: &[Digest]) -> Result<(), StoreError> {
    // A list that cannot be read holds up no other.
    let mut outcome = Ok(());
    for &digest in vouched {
        match (unless_lost(store.load(LISTS, digest).await), disk.load(LISTS, digest).await) {
            (Err(error), _) => outcome = Err(error),
            (Ok(None), Ok(copy)) => _ = store.save(LISTS, copy).await?,
            (Ok(Some(list)), Err(_)) => {
                if let Err(error) = disk.save(LISTS, list).await {
                    tracing::warn!(%error, "cannot keep a copy of a day's list of streams");
                }
            }
            _ => {}
        }
    }
    outcome
}

/// `None` if it is lost. A store that is put back lacks the newer lists, but its `index` gives them again.
pub async fn read_list(
    store: &Store,
    index: &BTreeSet<Stream>,
    day: NaiveDate,
    digest: Digest,
) -> Result<Option<BTreeSet<Stream>>, StoreError> {
    let indexed = of_day(index, day);
    if Digest::of(&wire::json(&indexed)) == digest {
        return Ok(Some(indexed));
    }
    Ok(unless_lost(store.load(LISTS, digest).await)?.and_then(|json| serde_json::from_slice(&json).ok()))
}

pub fn days(streams: &BTreeSet<Stream>) -> BTreeSet<NaiveDate> {
    streams.iter().map(|stream| stream.day).collect()
}

pub(crate) fn of_day(streams: &BTreeSet<Stream>, day: NaiveDate) -> BTreeSet<Stream> {
    streams.range(Stream::whole_day(day)..).take_while(|stream| stream.day == day).cloned().collect()
}
