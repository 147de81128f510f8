//! The tasks that store a [`Sorted`] file's rows: the roster's customers' as shards, and the strangers' as volumes.

use std::{collections::HashSet, ops::Range, sync::Arc};

use bytes::Bytes;
use charter::{CustomerKey, Digest, RosterSalt, RunId};
use cluster::{
    in_background,
    work::{Blob, Crew, Task, Workshop},
};
use data::{Doubt, KeyRange, Merge, Roster, RosterSlice};
use futures::{StreamExt, TryFutureExt, TryStreamExt, future::try_join_all, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use updates::version_table::hint;

use super::{
    binning::{Sorted, ranges_at_once},
    session::Session,
    shelf::OnKeys,
};
use crate::{
    error::TrainerError,
    listing::Part,
    strangers::Volumes,
    tables::{self, MAX_TURNS, PARALLEL_SHARDS},
    waiting::Hints,
};

static SAVING: Semaphore = Semaphore::const_new(MAX_TURNS * PARALLEL_SHARDS);

/// What a file's rows are stored by.
#[derive(Clone, Serialize, Deserialize)]
struct Basis {
    run: RunId,
    preprocessing: Digest,
    salt: RosterSalt,
    /// Only of the roster's rows that the task is about.
    fingerprints: Blob,
}

impl Basis {
    fn of((run, preprocessing): (RunId, Digest), roster: &Roster, rows: Range<usize>) -> Self {
        Self { run, preprocessing, salt: roster.salt(), fingerprints: Blob(roster.fingerprint_bytes(rows)) }
    }

    fn roster(&self) -> RosterSlice<'_> {
        RosterSlice { salt: self.salt, fingerprints: bytemuck::cast_slice(&self.fingerprints.0) }
    }
}

impl Session {
    /// Finds the file's customers who are not on the roster. Unless `erased` is `None`, it stores the rows of those
    /// who are not in it.
    pub async fn strangers(
        &self,
        Sorted { file, runs, .. }: &Sorted,
        (roster, preprocessing): (Digest, Digest),
        erased: Option<&HashSet<CustomerKey>>,
    ) -> Result<(Hints, Volumes), TrainerError> {
        let (roster, bins, ranges) = (self.roster(roster).await?, (self.run, preprocessing), file.ranges());
        let mut erased = erased.map(|all| Vec::from_iter(all.iter().copied()));
        erased.iter_mut().for_each(|all| all.sort_unstable_by_key(CustomerKey::prefix));
        let task = move |keys: KeyRange| {
            // The ranges rise too.
            let erased = erased
                .as_mut()
                .map(|rest| rest.drain(..rest.partition_point(|it| keys.covers(it))).collect());
            StoreStrangers { basis: Basis::of(bins, &roster, keys.rows_in(&roster)), keys, erased }
        };
        let (mut found, mut all) =
            (runs.run_all(ranges.into_iter().map(task)).boxed(), <(Hints, Volumes)>::default());
        while let Some((hints, volumes)) = found.try_next().await? {
            all.0.extend(hints);
            all.1.extend(volumes);
            self.home.note_headway();
        }
        Ok(all)
    }

    /// Stores a file's rows in a roster's order. Also returns the doubts that the file has raised.
    pub async fn shard(
        &self,
        Sorted { file, runs, .. }: Sorted,
        (roster, preprocessing): (Digest, Digest),
        folder: String,
    ) -> Result<(Part, Vec<String>), TrainerError> {
        let (order, bins) = (self.roster(roster).await?, (self.run, preprocessing));
        let whole = order.clone();
        let (merges, profile, doubts) = cluster::blocking(move || file.into_merges(&order)).await?;
        // Each worker makes the shards that it will train on, and so has them on its disk. All begin at once.
        let (count, mut merges) = (merges.len(), Vec::from_iter(merges.into_iter().enumerate()));
        let share =
            if runs.crew().is_alone() { count } else { count.div_ceil(runs.crew().workers().len().max(1)) };
        merges.sort_by_key(|(at, _)| at % share);
        let store = move |(at, merge): (_, Merge)| {
            let task = StoreShards {
                basis: Basis::of(bins, &whole, merge.rows.clone()),
                merge,
                folder: folder.clone(),
            };
            runs.clone().run(task, move |crew| crew.near(at, count)).map_ok(move |stored| (at, stored))
        };
        let mut stored = stream::iter(merges).map(store).buffer_unordered(Crew::WINDOW).boxed();
        let (mut shards, mut records) = (vec![Vec::new(); count], 0);
        while let Some((at, (digests, more))) = stored.try_next().await? {
            (shards[at], records) = (digests, records + more);
            self.home.note_headway();
        }
        let part = Part { roster, shards: shards.concat(), records, profile };
        Ok((part, doubts.iter().map(Doubt::to_string).collect()))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct StoreStrangers {
    basis: Basis,
    keys: KeyRange,
    erased: Option<HashSet<CustomerKey>>,
}

impl OnKeys for StoreStrangers {
    fn keys(&mut self) -> &mut KeyRange {
        &mut self.keys
    }
}

impl Task for StoreStrangers {
    const KIND: &str = "store strangers";
    /// With a [`hint`] of each stranger.
    type Output = (Vec<u32>, Volumes);
    type Error = TrainerError;

    fn at_once(&self, threads: usize) -> usize {
        ranges_at_once(threads)
    }

    async fn run(self, shop: Arc<Workshop>) -> Result<Self::Output, TrainerError> {
        let (Self { basis, keys, erased }, store) = (self, shop.cache.store());
        let own = basis.clone();
        let pick = move || {
            keys.strangers(own.roster(), |it| erased.as_ref().is_some_and(|erased| !erased.contains(it)))
        };
        let (all, rows) = in_background(pick).await?;
        let preprocessing = tables::preprocessing(&shop, (basis.run, basis.preprocessing)).await?;
        Ok((all.iter().map(hint).collect(), Volumes::save(store, basis.run, &preprocessing, rows).await?))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct StoreShards {
    basis: Basis,
    merge: Merge,
    folder: String,
}

impl OnKeys for StoreShards {
    fn keys(&mut self) -> &mut KeyRange {
        &mut self.merge.keys
    }
}

impl Task for StoreShards {
    const KIND: &str = "store shards";
    /// With the number of their rows that have a record.
    type Output = (Vec<Digest>, u64);
    type Error = TrainerError;

    fn at_once(&self, threads: usize) -> usize {
        // About half of its time goes to storing.
        ranges_at_once(2 * threads)
    }

    async fn run(self, shop: Arc<Workshop>) -> Result<Self::Output, TrainerError> {
        let Self { basis, merge, folder } = self;
        let own = basis.clone();
        let (shards, records) = in_background(move || merge.run(own.roster())).await?;
        let cache =
            shop.cache.for_shards(&*tables::preprocessing(&shop, (basis.run, basis.preprocessing)).await?);
        let save = async |shard: Bytes| {
            let _turns = SAVING.acquire_many(tables::turns(shard.len()) as u32).await;
            cache.save(&folder, shard).await
        };
        Ok((try_join_all(Vec::from_iter(shards.into_iter().map(save))).await?, records))
    }
}
