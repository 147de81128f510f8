//! The tasks that store a [`SortedFile`]'s rows: the roster's customers' as shards, and the strangers' as volumes.

use std::{collections::HashSet, sync::Arc};

use charter::{CustomerKey, Digest, RunId};
use cluster::{
    folders, in_background,
    shards::Source,
    work::{Task, Workshop},
};
use data::{Doubt, KeyRange, Merge, Roster, SortedFile};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use updates::version_table::hint;

use super::{
    binning::{crew_for, ranges_at_once},
    session::Session,
    shelf::StoreShelf,
};
use crate::{
    error::TrainerError,
    listing::Part,
    strangers::Volumes,
    tables::{self, PARALLEL_SHARDS},
    waiting::Hints,
};

static SAVING: Semaphore = Semaphore::const_new(PARALLEL_SHARDS);

/// What a file's rows are stored by.
#[derive(Clone, Serialize, Deserialize)]
struct Basis {
    run: RunId,
    preprocessing: Digest,
    roster: Digest,
    /// The trainer has it already.
    #[serde(skip)]
    own_roster: Option<Roster>,
}

impl Basis {
    async fn roster(&self, shop: &Workshop) -> Result<Roster, TrainerError> {
        if let Some(roster) = &self.own_roster {
            return Ok(roster.clone());
        }
        let load = async {
            let file = shop.cache.cut(&folders::scratch(self.run, "inputs"), self.roster).await?.file;
            Ok::<_, TrainerError>(cluster::blocking(|| Roster::from_bytes(file)).await?)
        };
        Ok(Roster::clone(&*shop.keep(self.roster, load).await?))
    }
}

impl Session {
    async fn basis(&self, roster: Digest, preprocessing: Digest) -> Result<(Basis, Roster), TrainerError> {
        let own = self.roster(roster).await?;
        Ok((Basis { run: self.run, preprocessing, roster, own_roster: Some(own.clone()) }, own))
    }

    /// Finds the file's customers who are not on the roster. Unless `erased` is `None`, it stores the rows of those
    /// who are not in it.
    pub async fn strangers(
        &self,
        file: &SortedFile,
        (roster, preprocessing): (Digest, Digest),
        erased: Option<&HashSet<CustomerKey>>,
    ) -> Result<(Hints, Volumes), TrainerError> {
        let ((basis, _), ranges) = (self.basis(roster, preprocessing).await?, file.ranges());
        let mut erased = erased.map(|all| Vec::from_iter(all.iter().copied()));
        erased.iter_mut().for_each(|all| all.sort_unstable_by_key(CustomerKey::prefix));
        let crew = crew_for(&self.home.crew, &ranges[0]);
        let task = move |keys: KeyRange| {
            // The ranges rise too.
            let erased = erased
                .as_mut()
                .map(|rest| rest.drain(..rest.partition_point(|it| keys.covers(it))).collect());
            StoreStrangers { basis: basis.clone(), keys, erased }
        };
        let (mut found, mut all) =
            (crew.run_all(ranges.into_iter().map(task)).boxed(), <(Hints, Volumes)>::default());
        while let Some((hints, volumes)) = found.try_next().await? {
            all.0.extend(hints);
            all.1.extend(volumes);
            self.home.note_headway();
        }
        Ok(all)
    }

    /// Stores a file's rows in a roster's order.
    pub async fn shard(
        &self,
        file: SortedFile,
        (roster, preprocessing): (Digest, Digest),
        folder: String,
    ) -> Result<(Part, Vec<Doubt>), TrainerError> {
        let (basis, order) = self.basis(roster, preprocessing).await?;
        let (merges, profile, doubts) = cluster::blocking(move || file.into_merges(&order)).await?;
        let crew = crew_for(&self.home.crew, &merges[0].keys);
        let task = move |merge| StoreShards { basis: basis.clone(), merge, folder: folder.clone() };
        let mut stored = crew.run_all(merges.into_iter().map(task)).boxed();
        let mut part = Part { roster, shards: Vec::new(), records: 0, profile };
        while let Some((shards, records)) = stored.try_next().await? {
            part.shards.extend(shards);
            part.records += records;
            self.home.note_headway();
        }
        Ok((part, doubts))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct StoreStrangers {
    basis: Basis,
    keys: KeyRange,
    erased: Option<HashSet<CustomerKey>>,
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
        let (roster, keys) = (basis.roster(&shop).await?, keys.or_on(StoreShelf::of(store, basis.run)));
        let pick =
            move || keys.strangers(&roster, |it| erased.as_ref().is_some_and(|erased| !erased.contains(it)));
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
        let Self { basis, mut merge, folder } = self;
        merge.keys = merge.keys.or_on(StoreShelf::of(shop.cache.store(), basis.run));
        let roster = basis.roster(&shop).await?;
        let (shards, records) = in_background(move || merge.run(&roster)).await?;
        let cache =
            shop.cache.for_shards(&*tables::preprocessing(&shop, (basis.run, basis.preprocessing)).await?);
        let mut digests = Vec::new();
        for shard in shards {
            let _turn = SAVING.acquire().await;
            digests.push(cache.save(&folder, shard).await?);
        }
        Ok((digests, records))
    }
}
