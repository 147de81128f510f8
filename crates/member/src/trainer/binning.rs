//! The tasks that turn one of the member's files into a [`SortedFile`]. None of them needs a roster.

use std::sync::Arc;

use charter::{Digest, RunId};
use cluster::{
    blocking, in_background,
    work::{Crew, Task, Workshop},
};
use data::{
    BinStretch, Binning, KeyRange, MAX_RANGES_AT_ONCE, RowBinner, Search, Sifted, SortedFile, Source, Spill,
};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream::FuturesOrdered};
use serde::{Deserialize, Serialize};
use tokio::sync::{OnceCell, OwnedMutexGuard};

use super::{Home, reading::CancelOnDrop, shelf::StoreShelf, table::Sought};
use crate::{error::TrainerError, tables};

/// A table that the trainer is reading.
pub struct Reading {
    pub source: Source,
    pub sought: Sought,
    pub bins: Arc<RowBinner>,
    /// The digest under which the store has those bins, if workers are to help.
    pub stored_bins: Option<Digest>,
    pub spill: Spill,
    pub digest: OnceCell<Digest>,
    /// Every thread that reads the table holds this, so the turn lasts until they have all stopped.
    pub _turn: Arc<OwnedMutexGuard<()>>,
}

impl Reading {
    pub async fn digest(self: &Arc<Self>) -> Result<Digest, TrainerError> {
        let reading = self.clone();
        Ok(*self.digest.get_or_try_init(|| blocking(move || reading.source.digest())).await?)
    }

    pub async fn sort(self: &Arc<Self>, crew: &Crew) -> Result<SortedFile, TrainerError> {
        let (stretches, width) = (self.source.stretches(), self.bins.preprocessing.columns().len());
        let table =
            self.stored_bins.filter(|_| !stretches[0].is_uncut()).map(|bins| (self.sought.clone(), bins));
        let (alone, mut all) = (crew.alone(), Binning::new(&self.bins.preprocessing));
        let binners = if table.is_some() { crew } else { &alone };
        let task = |task| Bin { task, width, table: table.clone(), own: Some(self.clone()) };
        // A task that is made later knows more, so few are made before there is room for them.
        let ahead = 2 * binners.room_for(&task(all.task(&stretches[0])));
        let (mut upcoming, mut running) = (stretches.iter(), FuturesOrdered::new());
        for stretch in &stretches {
            let room = ahead - running.len();
            running.extend(upcoming.by_ref().take(room).map(|it| binners.run(task(all.task(it)))));
            let (mut binned, mut copy) = running.next().await.expect("its task has been made")?;
            loop {
                let mut next = binners;
                if copy.is_some() && copy != Some(self.digest().await?) {
                    tracing::warn!(
                        "a worker has another copy of the table, so this node bins its share again"
                    );
                    next = &alone;
                } else if all.take(binned) {
                    break;
                }
                (binned, copy) = next.run(task(all.task(stretch))).await?;
            }
        }
        let reading = self.clone();
        let file = blocking(move || all.finish(&reading.source, &reading.bins, &reading.spill)).await?;
        let (run, ranges) = (self.sought.run, file.ranges());
        let repeats =
            crew_for(crew, &ranges[0]).run_all(ranges.into_iter().map(move |keys| FindRepeats { run, keys }));
        Ok(file.check(&self.source, repeats.try_collect().await?)?)
    }
}

/// Looks in the whole of a file for an earlier one's rows under other customers' IDs.
pub async fn seek(
    home: &Home,
    run: RunId,
    file: &mut SortedFile,
    mut search: Search,
) -> Result<(), TrainerError> {
    while search.next_pass() {
        let ranges = file.ranges();
        let (crew, mut running) = (crew_for(&home.crew, &ranges[0]), FuturesOrdered::new());
        // Each range narrows the search in those after it.
        let ahead = crew.room_for(&Sift { run, keys: ranges[0].clone(), search: search.clone() });
        for keys in ranges {
            if running.len() == ahead
                && let Some(sifted) = running.next().await
            {
                search.join(sifted?);
                home.note_headway();
            }
            running.push_back(crew.run(Sift { run, keys, search: search.clone() }));
        }
        while let Some(sifted) = running.next().await {
            search.join(sifted?);
        }
    }
    file.note(&search);
    Ok(())
}

/// Workers cannot read rows that lie on the trainer's own disk.
pub fn crew_for(crew: &Crew, keys: &KeyRange) -> Crew {
    if keys.is_shelved() { crew.clone() } else { crew.alone() }
}

/// A task on a range of keys takes one thread, and may also wait for the store.
pub fn ranges_at_once(threads: usize) -> usize {
    (threads + 1).min(MAX_RANGES_AT_ONCE)
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Bin {
    task: BinStretch,
    width: usize,
    /// With the digest of its bins.
    table: Option<(Sought, Digest)>,
    /// The trainer goes on with the file that it has opened, even if another has been renamed over it.
    #[serde(skip)]
    own: Option<Arc<Reading>>,
}

impl Task for Bin {
    const KIND: &str = "bin";
    /// With the digest of the worker's table, if that is a copy.
    type Output = (Option<Binning>, Option<Digest>);
    type Error = TrainerError;

    fn at_once(&self, threads: usize) -> usize {
        // One stretch may wait for the store while another is binned.
        self.task.stretch.most_at_once(self.width).min(threads) + usize::from(self.table.is_some())
    }

    async fn run(self, shop: Arc<Workshop>) -> Result<Self::Output, TrainerError> {
        let (Self { task, table, own, .. }, cancel) = (self, CancelOnDrop::default());
        let cancelled = cancel.0.clone();
        if let Some(it) = own {
            let bin = move || task.run((&it.source, &it.bins, &it.spill), &cancelled);
            return Ok((in_background(bin).await?, None));
        }
        let (table, bins) = table.ok_or(TrainerError::OtherTable)?;
        let spill = Spill::on_shelf(StoreShelf::of(shop.cache.store(), table.run));
        let preprocessing = tables::preprocessing(&shop, (table.run, bins));
        let bins = shop.keep(bins, preprocessing.map_ok(|it| RowBinner::new((*it).clone()))).await?;
        let found = table.find(&shop).await?;
        in_background(move || {
            let copy = found.digest_if_copy()?;
            let binned = task.run((&found.source, &bins, &spill), &cancelled)?;
            found.source.require_unchanged()?;
            Ok((binned, copy))
        })
        .await
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct FindRepeats {
    run: RunId,
    keys: KeyRange,
}

impl Task for FindRepeats {
    const KIND: &str = "find repeats";
    type Output = Option<[u64; 2]>;
    type Error = TrainerError;

    fn at_once(&self, threads: usize) -> usize {
        ranges_at_once(threads)
    }

    async fn run(self, shop: Arc<Workshop>) -> Result<Self::Output, TrainerError> {
        let keys = self.keys.or_on(StoreShelf::of(shop.cache.store(), self.run));
        Ok(in_background(move || keys.repeated_rows()).await?)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Sift {
    run: RunId,
    keys: KeyRange,
    search: Search,
}

impl Task for Sift {
    const KIND: &str = "sift";
    type Output = Sifted;
    type Error = TrainerError;

    fn at_once(&self, threads: usize) -> usize {
        ranges_at_once(threads)
    }

    async fn run(self, shop: Arc<Workshop>) -> Result<Sifted, TrainerError> {
        let keys = self.keys.or_on(StoreShelf::of(shop.cache.store(), self.run));
        Ok(in_background(move || keys.sift(&self.search)).await?)
    }
}
