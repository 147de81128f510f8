//! The answered decisions that the store has yet to get. A backup of it waits for them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytes::Bytes;
use chrono::{NaiveDate, TimeDelta};
use cluster::store::Store;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    Witnessed,
    file::{self, FOLDER, Name},
    index,
    search::arrived_files,
    stream::Stream,
};

/// Has an empty object for each stream whose gap an operator has accepted.
const ACCEPTED: &str = "decision-gaps";
const PARALLEL_STREAMS: usize = 16;
/// A log that spans more may be losing its oldest day to retention, a file at a time.
const SHORTEST_RETENTION: TimeDelta = TimeDelta::days(7);

pub struct Awaited {
    store: Store,
    due: BTreeMap<Stream, Due>,
}

#[derive(Clone, Copy)]
struct Due {
    /// It has given at least so many answers.
    logged: u64,
    /// Its gateway has counted them since the wait began. Otherwise only its closing records can say that there are no more.
    is_open: bool,
}

impl Awaited {
    /// All that was answered before this call. `ask` has the running gateways count their answers. If it knows of no
    /// stream, as when the ledger is away, each gateway's last stream must have been closed.
    pub async fn up_to_now(store: &Store, ask: impl AsyncFnOnce() -> Witnessed) -> Result<Self> {
        // The index is read first, so that it has no stream that began after the gateways counted.
        let (indexed, Witnessed { mut begun, open, logged, .. }) = (index::list(store).await?, ask().await);
        // Only the ledger can say that a stream with an accepted gap is not still being written.
        let accepted = if begun.is_empty() { Vec::new() } else { store.list(ACCEPTED).await? };
        let latest =
            BTreeMap::from_iter(indexed.union(&begun).map(|it| (it.gateway().to_owned(), it.clone())));
        begun.extend(latest.into_values());
        begun.retain(|it| {
            open.contains_key(it) || accepted.binary_search(&format!("{ACCEPTED}/{it}")).is_err()
        });
        let due = |it: &Stream| Due {
            logged: logged.get(it).copied().unwrap_or(0),
            is_open: open.contains_key(it),
        };
        let mut awaited =
            Self { store: store.clone(), due: begun.iter().map(|it| (it.clone(), due(it))).collect() };
        awaited.look().await?;
        if awaited.has_uncounted() {
            let kept_since = first_day_kept(store).await?;
            awaited.due.retain(|stream, due| due.is_open || Some(stream.day) >= kept_since);
        }
        Ok(awaited)
    }

    /// Those of which the store may still lack something.
    pub fn streams(&self) -> BTreeSet<Stream> {
        self.due.keys().cloned().collect()
    }

    /// Whether one's gateway has not answered. It may only have been slow, and a later count will do as well.
    pub fn has_uncounted(&self) -> bool {
        self.due.values().any(|due| !due.is_open)
    }

    pub fn hear(&mut self, Witnessed { open, logged, .. }: &Witnessed) {
        for (stream, due) in self.due.iter_mut().filter(|(it, due)| !due.is_open && open.contains_key(it)) {
            *due = Due { logged: logged.get(stream).copied().unwrap_or(0), is_open: true };
        }
    }

    /// Stops waiting for the streams that have arrived. It goes by the files' names, and reads no decisions.
    pub async fn look(&mut self) -> Result<()> {
        let lacking = async |(stream, due): (Stream, Due)| {
            let names = arrived_files(&self.store, &stream, due.logged, due.is_open).await?;
            let is_whole = names.is_some_and(|names| {
                let held = Vec::from_iter(names.iter().filter_map(|name| file::held_numbers(name)));
                let end =
                    if due.is_open { due.logged } else { held.iter().map(|it| it.end).max().unwrap_or(0) };
                file::holes(0..end, held).is_empty()
            });
            anyhow::Ok((!is_whole).then_some((stream, due)))
        };
        let looks = stream::iter(self.due.clone()).map(lacking).buffered(PARALLEL_STREAMS);
        self.due = looks.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
        Ok(())
    }

    /// No later wait is for these streams, unless their gateways are still writing them.
    pub async fn accept_gaps(self) -> Result<()> {
        for (stream, _) in self.due.iter().filter(|(_, due)| !due.is_open) {
            self.store.put(&format!("{ACCEPTED}/{stream}"), Bytes::new()).await?;
        }
        Ok(())
    }
}

/// Retention deletes the oldest days first. `None` if the store has no decisions.
async fn first_day_kept(store: &Store) -> Result<Option<NaiveDate>> {
    let names = store.list(FOLDER).await?;
    let mut days = names.iter().filter_map(|name| Some(Name::parse(name)?.stream.day));
    let (first, last) = (days.next(), days.next_back());
    Ok(match first.zip(last) {
        Some((first, last)) if last - first > SHORTEST_RETENTION => first.succ_opt(),
        _ => first,
    })
}
