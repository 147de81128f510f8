//! The answered decisions that the store has yet to get. A backup of it waits for them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use chrono::{NaiveDate, TimeDelta};
use cluster::{store::Store, wire};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::{
    Witnessed,
    file::{self, FOLDER, Name},
    index,
    search::arrived_files,
    stream::Stream,
};

/// For each stream whose gap an operator has accepted, what was [`Due`] then.
const ACCEPTED: &str = "decision-gaps";
const PARALLEL_STREAMS: usize = 16;
/// A log that spans more may be losing its oldest day to retention, a file at a time.
const SHORTEST_RETENTION: TimeDelta = TimeDelta::days(7);

pub struct Awaited {
    store: Store,
    due: BTreeMap<Stream, Due>,
    /// Only the ledger can say that a stream with a gap is not still being written.
    has_heard: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Due {
    /// A gap among so many of its first answers has been accepted.
    #[serde(skip)]
    excused: u64,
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
        let has_heard = !begun.is_empty();
        let latest =
            BTreeMap::from_iter(indexed.union(&begun).map(|it| (it.gateway().to_owned(), it.clone())));
        begun.extend(latest.into_values());
        let accepted = if has_heard { store.list(ACCEPTED).await? } else { Vec::new() };
        let mut awaited = Self { store: store.clone(), due: BTreeMap::new(), has_heard };
        for stream in begun {
            let (logged, is_open) = (logged.get(&stream).copied().unwrap_or(0), open.contains_key(&stream));
            let (name, mut excused) = (acceptance(&stream), 0);
            if accepted.binary_search(&name).is_ok()
                && let Some(then) = store.get_json::<Due>(&name).await?
            {
                match (then.is_open, is_open) {
                    (false, false) if logged <= then.logged => continue,
                    // Its gateway was only silent, so its end is still due.
                    (false, true) => store.put(&name, wire::json(&Due { is_open, ..then })).await?,
                    _ => {}
                }
                excused = then.logged;
            }
            awaited.due.insert(stream, Due { excused, logged, is_open });
        }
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
            *due = Due { logged: logged.get(stream).copied().unwrap_or(0), is_open: true, ..*due };
        }
    }

    /// Stops waiting for the streams that have arrived. It goes by the files' names, and reads no decisions.
    pub async fn look(&mut self) -> Result<()> {
        let lacking = async |(stream, due): (Stream, Due)| {
            let names = arrived_files(&self.store, &stream, due.logged, due.is_open).await?;
            let is_excused = due.is_open && due.logged <= due.excused;
            let is_whole = names.is_some_and(|names| {
                let held = Vec::from_iter(names.iter().filter_map(|name| file::held_numbers(name)));
                let end =
                    if due.is_open { due.logged } else { held.iter().map(|it| it.end).max().unwrap_or(0) };
                file::holes(0..end, held).iter().all(|hole| hole.end <= due.excused)
            });
            anyhow::Ok((!is_whole && !is_excused).then_some((stream, due)))
        };
        let looks = stream::iter(self.due.clone()).map(lacking).buffered(PARALLEL_STREAMS);
        self.due = looks.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
        Ok(())
    }

    /// No later wait is for what these streams lack now.
    pub async fn accept_gaps(self) -> Result<()> {
        for (stream, due) in self.due.iter().filter(|_| self.has_heard) {
            self.store.put(&acceptance(stream), wire::json(due)).await?;
        }
        Ok(())
    }
}

fn acceptance(stream: &Stream) -> String {
    format!("{ACCEPTED}/{stream}")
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
