//! Where a file's sorted runs wait: on the disks of the workers that made them. Those that are lost are binned again.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    io,
    sync::{Arc, RwLock, RwLockWriteGuard},
};

use bytes::Bytes;
use charter::Digest;
use cluster::{
    blocking,
    work::{Crew, ObjectSlice, PileId, Task, Workshop},
};
use data::{BinStretch, DataError, KeyRange, Shelf, SortedFile};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{runtime::Handle, sync::oneshot};

use super::binning::Reading;
use crate::error::TrainerError;

/// A worker that has lost a file's runs so often is given no more of them. So even workers that cannot reach each other
/// only cost time.
const MAX_LOSSES: usize = 2;

/// A worker's address, or `None` for the trainer.
type Holder = Option<String>;
/// The runs that one task has made.
pub type Made = Vec<(Digest, Holder)>;

/// The calls are spawned, and not blocked on, so that they only fail if the node stops.
fn wait<T: Send + 'static>(
    runtime: &Handle,
    call: impl Future<Output = T> + Send + 'static,
) -> io::Result<T> {
    let (sender, done) = oneshot::channel();
    runtime.spawn(async move { sender.send(call.await).is_ok() });
    done.blocking_recv().map_err(io::Error::other)
}

/// Takes the runs of one task.
pub struct Keeper {
    pub shop: Arc<Workshop>,
    pub pile: PileId,
    /// At the trainer, which keeps a run itself only if none of these workers will.
    pub crew: Option<Crew>,
    pub runtime: Handle,
    pub made: Mutex<Made>,
}

impl Keeper {
    pub fn put(&self, run: Digest, parts: Vec<Bytes>) -> io::Result<()> {
        let (pile, mut workers) = (self.pile, self.crew.as_ref().map(Crew::present).unwrap_or_default());
        let first = usize::from(run.0[0]) % workers.len().max(1);
        workers.rotate_left(first);
        for worker in workers {
            let (address, parts) = (worker.address.clone(), parts.clone());
            match wait(&self.runtime, async move { worker.put(pile, run, parts).await })? {
                Ok(()) => {
                    self.made.lock().push((run, Some(address)));
                    return Ok(());
                }
                Err(error) => tracing::warn!(address, "a worker cannot keep sorted rows: {error}"),
            }
        }
        self.made.lock().push((run, self.shop.address.clone()));
        self.shop.put(pile, run, &parts)
    }
}

/// Who has each of a file's runs.
#[derive(Clone, Serialize, Deserialize)]
struct Places {
    pile: PileId,
    /// It rises with each change.
    edition: u32,
    held: BTreeMap<Holder, Vec<Digest>>,
}

/// A run could not be read where that edition of the [`Places`] has it.
#[derive(Serialize, Deserialize)]
pub struct Lost {
    run: Digest,
    edition: u32,
}

struct Reader {
    shop: Arc<Workshop>,
    places: Places,
    runtime: Handle,
}

impl Reader {
    fn of(shop: &Arc<Workshop>, places: &RwLock<Places>) -> Arc<Self> {
        let places = places.read().expect("no change panics").clone();
        Arc::new(Self { shop: shop.clone(), places, runtime: Handle::current() })
    }

    /// Tells a loss at a worker from any other failure.
    fn judge<T>(&self, outcome: Result<T, TrainerError>) -> Result<Result<T, Lost>, TrainerError> {
        match outcome {
            Err(TrainerError::Data(DataError::RunLost { run, .. }))
                if self.places.held.get(&None).is_none_or(|trainers| !trainers.contains(&run)) =>
            {
                Ok(Err(Lost { run, edition: self.places.edition }))
            }
            outcome => outcome.map(Ok),
        }
    }
}

impl Shelf for Reader {
    fn read(&self, slices: Vec<ObjectSlice>) -> Result<Vec<Bytes>, DataError> {
        let held = self.places.held.values().enumerate();
        let holders: HashMap<_, _> =
            held.flat_map(|(at, runs)| runs.iter().map(move |&run| (run, at))).collect();
        let (mut asked, mut order) = (vec![Vec::new(); self.places.held.len()], Vec::new());
        for (run, bytes) in slices {
            let nobodys = || DataError::RunLost { run, cause: io::ErrorKind::NotFound.into() };
            let &at = holders.get(&run).ok_or_else(nobodys)?;
            asked[at].push((run, bytes));
            order.push(at);
        }
        let fetch = |(holder, slices): (&Holder, Vec<ObjectSlice>)| {
            let (shop, holder, pile) = (self.shop.clone(), holder.clone(), self.places.pile);
            async move {
                let Some(&(run, _)) = slices.first() else { return Ok(Vec::new().into_iter()) };
                let fetched = shop.fetch(holder.clone(), pile, slices).await;
                let fetched =
                    fetched.inspect_err(|error| tracing::warn!(holder, "cannot fetch sorted rows: {error}"));
                fetched.map(Vec::into_iter).map_err(|cause| DataError::RunLost { run, cause })
            }
        };
        let fetches = try_join_all(self.places.held.keys().zip(asked).map(fetch));
        let mut fetched = wait(&self.runtime, fetches).map_err(DataError::Emit)??;
        Ok(order.into_iter().filter_map(|at| fetched[at].next()).collect())
    }
}

/// A task that reads one range of a file's keys.
pub trait OnKeys: Task<Error = TrainerError> {
    fn keys(&mut self) -> &mut KeyRange;
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Placed<T> {
    task: T,
    /// They are read as the task is sent, so one that has waited knows of any loss meanwhile.
    places: Arc<RwLock<Places>>,
}

impl<T: OnKeys> Task for Placed<T> {
    const KIND: &str = T::KIND;
    type Output = Result<T::Output, Lost>;
    type Error = TrainerError;

    fn at_once(&self, threads: usize) -> usize {
        self.task.at_once(threads)
    }

    fn was_held_up(output: &Self::Output) -> bool {
        output.is_err()
    }

    async fn run(mut self, shop: Arc<Workshop>) -> Result<Self::Output, TrainerError> {
        let reader = Reader::of(&shop, &self.places);
        self.task.keys().find_on(reader.clone());
        reader.judge(self.task.run(shop).await)
    }
}

/// The trainer's way to a file's runs. They go when this is dropped.
pub struct Runs {
    reading: Arc<Reading>,
    crew: Crew,
    /// Given any stretch, it makes that one's runs again.
    task: BinStretch,
    /// By stretch.
    names: Vec<Vec<Digest>>,
    places: Arc<RwLock<Places>>,
    /// How often each worker has lost its runs. It is held while they are made again.
    losses: tokio::sync::Mutex<HashMap<String, usize>>,
    runtime: Handle,
}

impl Runs {
    pub fn new(reading: Arc<Reading>, crew: &Crew, task: BinStretch) -> Self {
        let places = RwLock::new(Places { pile: reading.pile, edition: 0, held: BTreeMap::new() }).into();
        let (names, losses) = Default::default();
        Self { reading, crew: crew.clone(), task, names, places, losses, runtime: Handle::current() }
    }

    /// Takes in the next stretch's runs, with a task that knows at least as much as the one that made them.
    pub fn push(&mut self, made: Made, task: BinStretch) {
        self.names.push(made.iter().map(|it| it.0).collect());
        self.task = task;
        self.place(made);
    }

    fn place(&self, made: Made) {
        let mut places = self.edit();
        made.into_iter().for_each(|(run, holder)| places.held.entry(holder).or_default().push(run));
    }

    fn edit(&self) -> RwLockWriteGuard<'_, Places> {
        let mut places = self.places.write().expect("no change panics");
        places.edition += 1;
        places
    }

    /// Those who can read the runs. Workers cannot, if any lies on the trainer's own disk.
    pub fn crew(&self) -> Crew {
        let held = &self.places.read().expect("no change panics").held;
        if self.reading.stored_bins.is_none() || held.contains_key(&None) {
            self.crew.alone()
        } else {
            self.crew.clone()
        }
    }

    /// `choose` may say where it had best run.
    pub async fn run<T: OnKeys>(
        self: Arc<Self>,
        task: T,
        choose: impl Fn(Crew) -> Crew,
    ) -> Result<T::Output, TrainerError> {
        let task = Placed { task, places: self.places.clone() };
        loop {
            match choose(self.crew()).run(task.clone()).await? {
                Ok(output) => return Ok(output),
                Err(lost) => self.mend(lost).await?,
            }
        }
    }

    /// The outputs, in the order of the tasks.
    pub fn run_all<T: OnKeys, I: IntoIterator<Item = T>>(
        self: &Arc<Self>,
        tasks: I,
    ) -> impl Stream<Item = Result<T::Output, TrainerError>> + use<T, I> {
        let runs = self.clone();
        stream::iter(tasks).map(move |task| runs.clone().run(task, |crew| crew)).buffered(Crew::WINDOW)
    }

    /// Has the trainer itself read the file. `read` may block, and may be called again.
    pub async fn read<T: Send + 'static>(
        &self,
        mut file: SortedFile,
        read: impl Fn(&SortedFile) -> Result<T, TrainerError> + Send + Sync + 'static,
    ) -> Result<(SortedFile, T), TrainerError> {
        let read = Arc::new(read);
        loop {
            let (reader, read) = (Reader::of(self.crew.shop(), &self.places), read.clone());
            let outcome;
            file.find_on(reader.clone());
            (outcome, file) = blocking(move || (read(&file), file)).await;
            match reader.judge(outcome)? {
                Ok(output) => return Ok((file, output)),
                Err(lost) => self.mend(lost).await?,
            }
        }
    }

    /// Gives up all that the run's holder had, and bins those stretches again.
    async fn mend(&self, Lost { run, edition }: Lost) -> Result<(), TrainerError> {
        let mut losses = self.losses.lock().await;
        let Places { edition: latest, mut held, .. } = self.places.read().expect("no change panics").clone();
        if edition != latest {
            return Ok(());
        }
        for (holder, _) in held.extract_if(.., |_, runs| runs.contains(&run)) {
            tracing::warn!(holder, "a worker's sorted rows cannot be read, so they are binned again");
            self.edit().held.remove(&holder);
            *losses.entry(holder.unwrap_or_default()).or_default() += 1;
        }
        let crew = self.crew.without(losses.iter().filter(|it| *it.1 >= MAX_LOSSES).map(|it| it.0.clone()));
        let (kept, turn) = (HashSet::<_>::from_iter(held.into_values().flatten()), self.reading.turn().await);
        let mut stretches =
            Vec::from_iter(self.reading.source.stretches().into_iter().zip(self.names.clone()));
        stretches.retain(|(_, names)| !names.iter().all(|name| kept.contains(name)));
        let again = async |(stretch, names): (_, Vec<Digest>)| {
            let mut task = self.task.clone();
            task.stretch = stretch;
            // A run is named after its contents, so a worker with another copy of the table makes other names.
            for crew in [crew.clone(), crew.alone()] {
                let mut made = self.reading.bin(task.clone(), &crew, &turn).await?.made;
                if made.iter().map(|it| &it.0).eq(&names) {
                    made.retain(|it| !kept.contains(&it.0));
                    self.place(made);
                    return Ok(());
                }
            }
            Err(DataError::RunLost { run, cause: io::Error::other("the table now gives other rows") }.into())
        };
        stream::iter(stretches).map(Ok).try_for_each_concurrent(Crew::WINDOW, again).boxed().await
    }
}

impl Drop for Runs {
    fn drop(&mut self) {
        self.runtime.spawn(self.crew.clone().drop_pile(self.reading.pile));
    }
}
