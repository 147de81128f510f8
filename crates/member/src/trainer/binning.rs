//! The tasks that turn one of the member's files into a [`SortedFile`]. None of them needs a roster.

use std::sync::{Arc, Weak};

use charter::Digest;
use cluster::{
    blocking, in_background,
    work::{Crew, PileId, Task, Workshop},
};
use data::{
    BinStretch, Binning, Join, KeyRange, MAX_RANGES_AT_ONCE, RowBinner, Search, Sifted, SortedFile, Source,
    Spill,
};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream::FuturesOrdered};
use serde::{Deserialize, Serialize};
use tokio::{
    runtime::Handle,
    sync::{Mutex, OnceCell, OwnedMutexGuard},
};

use super::{
    Home,
    joining::StoredJoin,
    reading::CancelOnDrop,
    shelf::{Keeper, Made, OnKeys, Runs},
    table::Sought,
};
use crate::{error::TrainerError, tables};

/// Every thread that reads a table holds this, so the turn lasts until they have all stopped.
pub type Turn = Arc<OwnedMutexGuard<()>>;

/// A table that the trainer is reading.
pub struct Reading {
    pub source: Source,
    pub sought: Sought,
    pub bins: Arc<RowBinner>,
    /// The digest under which the store has those bins, if workers are to help.
    pub stored_bins: Option<Digest>,
    /// For a dated history, the loans whose rows are kept, and where the store has those if workers are to help.
    pub join: Option<(Join, Option<StoredJoin>)>,
    /// Where the runs go if they are not. Holding it would keep all its files until the last shard is made.
    pub spill: Weak<Spill>,
    /// Where they go otherwise.
    pub pile: PileId,
    /// The turn in which it began, and where to wait for another.
    pub turns: (Weak<OwnedMutexGuard<()>>, Arc<Mutex<()>>),
}

pub struct Sorted {
    pub file: SortedFile,
    pub runs: Arc<Runs>,
    /// Of the bytes that it was read from.
    pub digest: Digest,
}

impl Reading {
    pub async fn turn(&self) -> Turn {
        match self.turns.0.upgrade() {
            Some(turn) => turn,
            None => self.turns.1.clone().lock_owned().await.into(),
        }
    }

    fn task(self: &Arc<Self>, task: BinStretch, crew: &Crew, turn: &Turn) -> (Crew, Bin) {
        let table = self.stored_bins.filter(|_| !task.stretch.is_uncut()).map(|it| (self.sought.clone(), it));
        let binners = if table.is_some() { self.sought.near(crew, &task.stretch) } else { crew.alone() };
        let (width, own) =
            (self.bins.preprocessing.columns().len(), (self.clone(), crew.clone(), turn.clone()));
        let join = self.join.as_ref().and_then(|(_, stored)| stored.clone());
        (binners, Bin { task, width, table, join, pile: self.pile, own: Some(own) })
    }

    pub fn bin(
        self: &Arc<Self>,
        task: BinStretch,
        crew: &Crew,
        turn: &Turn,
    ) -> impl Future<Output = Result<Binned, TrainerError>> + use<> {
        let (binners, task) = self.task(task, crew, turn);
        binners.run(task)
    }

    pub async fn sort(self: Arc<Self>, crew: &Crew) -> Result<Sorted, TrainerError> {
        let (stretches, turn) = (self.source.stretches(), self.turn().await);
        let (alone, mut all) = (crew.alone(), Binning::new(&self.bins.preprocessing));
        let mut runs = Runs::new(self.clone(), crew, all.task(&stretches[0]));
        // A task that is made later knows more, so few are made before there is room for them.
        let (binners, first) = self.task(all.task(&stretches[0]), crew, &turn);
        let (ahead, own_digest) = (2 * binners.room_for(&first), OnceCell::new());
        let hash = || {
            let (reading, turn) = (self.clone(), turn.clone());
            blocking(move || (reading.source.digest(), turn).0)
        };
        let (mut upcoming, mut running) = (stretches.iter(), FuturesOrdered::new());
        for stretch in &stretches {
            let room = ahead - running.len();
            running.extend(upcoming.by_ref().take(room).map(|it| self.bin(all.task(it), crew, &turn)));
            let mut binned = running.next().await.expect("its task has been made")?;
            loop {
                let mut next = crew;
                if binned.copy.is_some() && binned.copy != Some(*own_digest.get_or_try_init(hash).await?) {
                    tracing::warn!(
                        "a worker has another copy of the table, so this node bins its share again"
                    );
                    next = &alone;
                } else if all.take(binned.rows) {
                    break;
                }
                binned = self.bin(all.task(stretch), next, &turn).await?;
            }
            runs.push(binned.made, all.task(stretch));
        }
        let (reading, runs, turn) = (self.clone(), Arc::new(runs), turn.clone());
        let (digest, file) = blocking(move || {
            let (Reading { source, bins, .. }, _turn) = (&*reading, turn);
            Ok::<_, TrainerError>((all.digest(source)?, all.finish(source, bins)?))
        })
        .await?;
        let repeats = runs.run_all(file.ranges().into_iter().map(FindRepeats)).boxed().try_collect().await?;
        Ok(Sorted { file: file.check(&self.source, repeats)?, runs, digest })
    }
}

/// Looks in the whole of a file for an earlier one's rows under other customers' IDs.
pub async fn seek(
    home: &Home,
    Sorted { file, runs, .. }: &mut Sorted,
    mut search: Search,
) -> Result<(), TrainerError> {
    while search.next_pass() {
        let ranges = file.ranges();
        let (crew, mut running) = (runs.crew(), FuturesOrdered::new());
        // Each range narrows the search in those after it.
        let ahead = crew.room_for(&Sift { keys: ranges[0].clone(), search: search.clone() });
        for keys in ranges {
            if running.len() == ahead
                && let Some(sifted) = running.next().await
            {
                search.join(sifted?);
                home.note_headway();
            }
            running.push_back(runs.clone().run(Sift { keys, search: search.clone() }, |crew| crew));
        }
        while let Some(sifted) = running.next().await {
            search.join(sifted?);
        }
    }
    file.note(&search);
    Ok(())
}

/// A task on a range of keys takes one thread, and may also wait for its rows.
pub fn ranges_at_once(threads: usize) -> usize {
    (threads + 1).min(MAX_RANGES_AT_ONCE)
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Bin {
    task: BinStretch,
    width: usize,
    /// With the digest of its bins.
    table: Option<(Sought, Digest)>,
    join: Option<StoredJoin>,
    pile: PileId,
    /// The trainer goes on with the file that it has opened, even if another has been renamed over it.
    #[serde(skip)]
    own: Option<(Arc<Reading>, Crew, Turn)>,
}

#[derive(Serialize, Deserialize)]
pub struct Binned {
    rows: Option<Binning>,
    pub made: Made,
    /// The digest of the worker's table, if that is a copy.
    copy: Option<Digest>,
}

impl Task for Bin {
    const KIND: &str = "bin";
    type Output = Binned;
    type Error = TrainerError;

    fn at_once(&self, threads: usize) -> usize {
        // One stretch may wait for the store while another is binned.
        self.task.stretch.most_at_once(self.width).min(threads)
            + usize::from(self.table.is_some() || self.own.as_ref().is_some_and(|it| it.0.source.is_remote()))
    }

    async fn run(self, shop: Arc<Workshop>) -> Result<Self::Output, TrainerError> {
        let (Self { task, table, join, pile, own, .. }, cancel) = (self, CancelOnDrop::default());
        let (cancelled, crew) = (cancel.0.clone(), own.as_ref().map(|it| it.1.clone()));
        let keeper = Arc::new(Keeper {
            shop: shop.clone(),
            pile,
            crew,
            runtime: Handle::current(),
            made: <_>::default(),
        });
        let kept = keeper.clone();
        let spill = Spill::on_shelf(move |run, parts| keeper.put(run, parts));
        let done = move |rows, copy| Binned { rows, made: kept.made.lock().clone(), copy };
        if let Some((it, _, turn)) = own {
            let spill = it.spill.upgrade().unwrap_or_else(|| spill.into());
            return in_background(move || {
                let _turn = turn;
                let join = it.join.as_ref().map(|(join, _)| join);
                Ok(done(task.run((&it.source, &it.bins, &spill), join, &cancelled)?, None))
            })
            .await;
        }
        let (table, bins) = table.ok_or(TrainerError::OtherTable)?;
        let preprocessing = tables::preprocessing(&shop, (table.run, bins));
        let bins = shop.keep(bins, preprocessing.map_ok(|it| RowBinner::new((*it).clone()))).await?;
        let join = match join {
            Some(stored) => Some(stored.load(&shop).await?),
            None => None,
        };
        let found = table.find(&shop).await?;
        in_background(move || {
            let copy = found.digest_if_copy()?;
            let binned = task.run((&found.source, &bins, &spill), join.as_deref(), &cancelled)?;
            found.source.require_unchanged()?;
            Ok(done(binned, copy))
        })
        .await
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct FindRepeats(KeyRange);

impl OnKeys for FindRepeats {
    fn keys(&mut self) -> &mut KeyRange {
        &mut self.0
    }
}

impl Task for FindRepeats {
    const KIND: &str = "find repeats";
    type Output = Option<[u64; 2]>;
    type Error = TrainerError;

    fn at_once(&self, threads: usize) -> usize {
        ranges_at_once(threads)
    }

    async fn run(self, _: Arc<Workshop>) -> Result<Self::Output, TrainerError> {
        Ok(in_background(move || self.0.repeated_rows()).await?)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Sift {
    keys: KeyRange,
    search: Search,
}

impl OnKeys for Sift {
    fn keys(&mut self) -> &mut KeyRange {
        &mut self.keys
    }
}

impl Task for Sift {
    const KIND: &str = "sift";
    type Output = Sifted;
    type Error = TrainerError;

    fn at_once(&self, threads: usize) -> usize {
        ranges_at_once(threads)
    }

    async fn run(self, _: Arc<Workshop>) -> Result<Sifted, TrainerError> {
        Ok(in_background(move || self.keys.sift(&self.search)).await?)
    }
}
