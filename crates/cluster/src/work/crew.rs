//! The one scheduler. It knows which workers are there, and decides where each attempt at a task runs.

use std::{
    collections::{BTreeMap, HashMap},
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use charter::{Role, RunId};
use futures::{FutureExt, Stream, StreamExt, stream, stream::FuturesUnordered};
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, family::Family};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Request, Response, Status};
use tracing::Instrument;

use super::{Task, Workshop, decode, encode, pieces};
use crate::{
    explain,
    identity::Peer,
    metrics::Reading,
    net::{self, Channel},
    release,
    wire::{
        self,
        worker::{
            OfferReply, OfferRequest, Piece,
            employer_server::{Employer, EmployerServer},
            worker_client::WorkerClient,
        },
    },
};

/// For each employer.
pub const MAX_WORKERS: usize = 64;
/// A worker that has not offered itself for this long gets no tasks, and those that it has are given to others too.
const SILENCE: Duration = Duration::from_secs(3);
/// It is reported as silent for this long, and then taken to have been removed.
const MISSED_FOR: Duration = Duration::from_mins(10);
/// A worker gets no task for this long after one has failed there. A dead one would otherwise be the quickest.
const REST: Duration = Duration::from_secs(1);
/// A task that has failed or lagged at so many workers goes to the employer.
const WORKERS_PER_TASK: usize = 2;
/// An attempt lags once it has taken this many times as long as is usual for its kind, and at least [`LEAST_LAG`].
const LAG_FACTOR: u32 = 3;
const LEAST_LAG: Duration = Duration::from_secs(1);
/// What is taken to be usual until a task of the kind has ended.
const FIRST_GUESS: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Crew {
    shared: Arc<Shared>,
    is_alone: bool,
    /// Workers' addresses.
    left_out: Arc<[String]>,
    preferred: Option<String>,
}

struct Shared {
    shop: Arc<Workshop>,
    /// The employer itself.
    own: Arc<Hand>,
    /// By address.
    workers: Mutex<BTreeMap<String, Arc<Hand>>>,
    /// Held by the task that is next in line.
    queue: tokio::sync::Mutex<()>,
    room: Notify,
    usual: Mutex<HashMap<&'static str, Duration>>,
    /// What a worker is told of the runs that have ended.
    retired: Mutex<OfferReply>,
    /// It is asked again after any task has failed, since the store may really have been lost.
    store_is_used: AtomicBool,
    repeated: Counter,
    delegated: Family<[(&'static str, &'static str); 1], Counter>,
}

#[derive(Clone)]
pub struct Worker {
    pub name: String,
    pub address: String,
    pub threads: usize,
    pub channel: Channel,
}

/// An employer's workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headcount {
    pub up: u32,
    /// They have lately gone without taking their leave.
    pub silent: u32,
}

/// A node that does tasks.
struct Hand {
    /// `None` for the employer.
    worker: Option<Worker>,
    running: AtomicUsize,
    /// Held by the next of the tasks that prefer it.
    queue: tokio::sync::Mutex<()>,
    heard: Mutex<Instant>,
    rests_until: Mutex<Instant>,
}

impl Hand {
    fn new(worker: Option<Worker>) -> Arc<Self> {
        Arc::new(Self {
            worker,
            running: 0.into(),
            queue: <_>::default(),
            heard: Instant::now().into(),
            rests_until: Instant::now().into(),
        })
    }

    fn is_heard(&self) -> bool {
        self.heard.lock().elapsed() < SILENCE
    }

    fn room_for(&self, task: &impl Task) -> usize {
        task.at_once(self.worker.as_ref().map_or(rayon::current_num_threads(), |it| it.threads)).max(1)
    }

    fn rest(&self, time: Duration) {
        *self.rests_until.lock() = Instant::now() + time;
    }

    fn takes_tasks(&self) -> bool {
        self.is_heard() && *self.rests_until.lock() <= Instant::now()
    }
}

/// Room for one attempt.
struct Slot(Crew, Arc<Hand>);

impl Drop for Slot {
    fn drop(&mut self) {
        self.1.running.fetch_sub(1, Relaxed);
        self.0.shared.room.notify_waiters();
    }
}

impl Crew {
    /// How far [`Self::run_all`] gets ahead of the output that is awaited.
    pub const WINDOW: usize = 256;

    pub fn new(shop: Arc<Workshop>) -> Self {
        let node = shop.node.clone();
        let help = "Tasks that were begun again, because a worker failed or lagged";
        let repeated = node.register("tasks_repeated", help, Counter::default());
        let delegated =
            node.register("delegated_tasks", "Tasks that its workers have done", Family::default());
        let (workers, queue, room, usual, retired, store_is_used) = Default::default();
        let own = Hand::new(None);
        let shared = Arc::new(Shared {
            shop,
            own,
            workers,
            queue,
            room,
            usual,
            retired,
            store_is_used,
            repeated,
            delegated,
        });
        let counted = Arc::downgrade(&shared);
        let count = move || counted.upgrade().map_or(0, |shared| Self::whole(shared).headcount().up) as f64;
        node.register("workers", "The workers that this node hears from", Reading::new(count));
        Self::whole(shared)
    }

    fn whole(shared: Arc<Shared>) -> Self {
        Self { shared, is_alone: false, left_out: [].into(), preferred: None }
    }

    /// This crew without the workers at these addresses.
    #[must_use]
    pub fn without(&self, addresses: impl Iterator<Item = String>) -> Self {
        Self { left_out: addresses.collect(), ..self.clone() }
    }

    /// This crew, with tasks waiting for the worker at this address while it takes tasks and no other is idle.
    #[must_use]
    pub fn preferring(&self, address: Option<String>) -> Self {
        Self { preferred: address, ..self.clone() }
    }

    /// This crew, [preferring](Self::preferring) the worker that gets `item` when `items` are dealt out by threads.
    #[must_use]
    pub fn near(&self, item: usize, items: usize) -> Self {
        let workers = self.workers();
        let threads =
            Vec::from_iter(workers.iter().flat_map(|it| std::iter::repeat_n(it, it.threads.clamp(1, 1024))));
        self.preferring(
            threads.get((2 * item + 1) * threads.len() / (2 * items)).map(|it| it.address.clone()),
        )
    }

    /// This crew without its workers, for tasks that need what only the employer has.
    #[must_use]
    pub fn alone(&self) -> Self {
        Self { is_alone: true, ..self.clone() }
    }

    pub fn is_alone(&self) -> bool {
        self.is_alone
    }

    /// What the employer must serve, to those that [`Self::admits`].
    pub fn service(&self) -> EmployerServer<Self> {
        EmployerServer::new(self.clone())
    }

    pub fn admits(&self, peer: Peer) -> bool {
        peer == self.workers_peer()
    }

    fn workers_peer(&self) -> Peer {
        Peer { role: Role::Worker, ..self.shared.shop.node.identity.peer() }
    }

    pub fn shop(&self) -> &Arc<Workshop> {
        &self.shared.shop
    }

    /// The workers that take tasks just now, by name.
    pub fn workers(&self) -> Vec<Worker> {
        self.workers_that(Hand::takes_tasks)
    }

    /// The workers that are heard from, including those that rest.
    pub fn present(&self) -> Vec<Worker> {
        self.workers_that(Hand::is_heard)
    }

    fn workers_that(&self, are_wanted: fn(&Hand) -> bool) -> Vec<Worker> {
        let all = self.shared.workers.lock();
        let mut workers =
            Vec::from_iter(all.values().filter(|it| are_wanted(it)).filter_map(|it| it.worker.clone()));
        workers.retain(|it| !self.left_out.contains(&it.address));
        workers.sort_by(|a, b| a.name.cmp(&b.name));
        workers
    }

    pub fn headcount(&self) -> Headcount {
        let mut all = self.shared.workers.lock();
        all.retain(|_, it| it.heard.lock().elapsed() < MISSED_FOR);
        let heard = all.values().filter(|it| it.is_heard()).count();
        Headcount { up: heard as u32, silent: (all.len() - heard) as u32 }
    }

    /// Has every workshop drop what it keeps of the runs up to this one.
    pub fn retire(&self, through: RunId) {
        let mut retired = self.shared.retired.lock();
        *retired = OfferReply { ended_run: through.0, retirements: retired.retirements + 1 };
        self.shared.shop.kept.lock().clear();
        self.shared.shop.piles.drop_through(through);
    }

    /// How many tasks like this one could run at once just now. It is at least 1.
    pub fn room_for(&self, task: &impl Task) -> usize {
        self.hands(|_| true).iter().map(|hand| hand.room_for(task)).sum()
    }

    /// The outputs, in the order of the tasks.
    pub fn run_all<T: Task, I: IntoIterator<Item = T>>(
        &self,
        tasks: I,
    ) -> impl Stream<Item = Result<T::Output, T::Error>> + use<T, I> {
        let crew = self.clone();
        stream::iter(tasks).map(move |task| crew.run(task)).buffered(Self::WINDOW)
    }

    /// Dropping the future ends every attempt.
    pub fn run<T: Task>(&self, task: T) -> impl Future<Output = Result<T::Output, T::Error>> + Send + use<T> {
        let crew = self.clone();
        // It is spawned, so that a caller that is slow to poll it holds up no other task.
        async move {
            let attempts = tokio::spawn(crew.see_through(task).in_current_span());
            match AbortOnDropHandle::new(attempts).await.map_err(|error| error.try_into_panic()) {
                Ok(result) => result,
                Err(Ok(panic)) => std::panic::resume_unwind(panic),
                // The runtime is shutting down, and is about to drop the caller too.
                Err(Err(_)) => std::future::pending().await,
            }
        }
    }

    async fn see_through<T: Task>(self, task: T) -> Result<T::Output, T::Error> {
        let (mut attempts, mut unfinished) = (FuturesUnordered::new(), Vec::<usize>::new());
        let mut tried = Vec::<(Arc<Hand>, Instant)>::new();
        loop {
            let slot = match tried.last().filter(|_| !attempts.is_empty()) {
                None => self.wait_for_slot(&task, &tried).await,
                Some(latest) => tokio::select! {
                    Some((at, ended)) = attempts.next() => {
                        unfinished.retain(|&other| other != at);
                        let Some(result): Option<Result<_, _>> = ended else { continue };
                        if result.as_ref().is_ok_and(T::was_held_up) {
                            return result;
                        }
                        // One that hangs would otherwise be free again, and hold up the next task just as long.
                        for (hand, began) in unfinished.iter().filter(|&&it| it < at).map(|&it| &tried[it]) {
                            hand.rest(began.elapsed());
                        }
                        return result;
                    }
                    slot = self.spare_slot(&task, latest, &tried) => slot,
                },
            };
            self.shared.repeated.inc_by((!tried.is_empty()).into());
            let at = tried.len();
            tried.push((slot.1.clone(), Instant::now()));
            unfinished.push(at);
            attempts.push(self.attempt(task.clone(), slot).map(move |ended| (at, ended)));
        }
    }

    async fn wait_for_slot<T: Task>(&self, task: &T, tried: &[(Arc<Hand>, Instant)]) -> Slot {
        if tried.is_empty()
            && let Some(slot) = self.preferred_slot(task).await
        {
            return slot;
        }
        let _turn = self.shared.queue.lock().await;
        loop {
            let mut room = pin!(self.shared.room.notified());
            room.as_mut().enable();
            if let Some(slot) = self.free_slot(task, tried) {
                return slot;
            }
            // A worker may also fall silent, or end its rest.
            timeout(LOOK_EVERY, room).await.ok();
        }
    }

    async fn preferred_slot<T: Task>(&self, task: &T) -> Option<Slot> {
        let hand = self.shared.workers.lock().get(self.preferred.as_ref()?)?.clone();
        let (began, _turn) = (Instant::now(), hand.queue.lock().await);
        loop {
            let mut room = pin!(self.shared.room.notified());
            room.as_mut().enable();
            let hands = self.hands(|_| true);
            if let Some(slot) =
                self.slot_at(hands.iter().find(|it| Arc::ptr_eq(it, &hand))?, hand.room_for(task))
            {
                return Some(slot);
            }
            // At first another is idle only because its own tasks have yet to be made.
            let mut free =
                hands.iter().filter(|it| began.elapsed() >= LOOK_EVERY && it.queue.try_lock().is_ok());
            if let Some(slot) = free.find_map(|other| self.slot_at(other, 1)) {
                return Some(slot);
            }
            timeout(LOOK_EVERY, room).await.ok();
        }
    }

    /// `None` if so many tasks are running there.
    fn slot_at(&self, hand: &Arc<Hand>, most: usize) -> Option<Slot> {
        hand.running
            .fetch_update(Relaxed, Relaxed, |running| (running < most).then_some(running + 1))
            .ok()?;
        Some(Slot(self.clone(), hand.clone()))
    }

    /// Waits until the latest attempt lags, and there is room that no other task wants.
    async fn spare_slot<T: Task>(
        &self,
        task: &T,
        (hand, began): &(Arc<Hand>, Instant),
        tried: &[(Arc<Hand>, Instant)],
    ) -> Slot {
        if hand.worker.is_none() {
            return std::future::pending().await;
        }
        loop {
            sleep(LOOK_EVERY).await;
            let usual = self.shared.usual.lock().get(T::KIND).copied().unwrap_or(FIRST_GUESS);
            if (began.elapsed() > LEAST_LAG.max(usual * LAG_FACTOR) || !hand.is_heard())
                && let Ok(_turn) = self.shared.queue.try_lock()
                && let Some(slot) = self.free_slot(task, tried)
            {
                return slot;
            }
        }
    }

    /// At the least busy worker that has not tried. The employer works only if there is none, busy or not.
    fn free_slot<T: Task>(&self, task: &T, tried: &[(Arc<Hand>, Instant)]) -> Option<Slot> {
        let is_new = |hand: &Arc<Hand>| tried.iter().all(|(other, _)| !Arc::ptr_eq(hand, other));
        let mut hands = self.hands(|hand| tried.len() < WORKERS_PER_TASK && is_new(hand));
        hands.retain(|hand| hand.running.load(Relaxed) < hand.room_for(task));
        let hand = hands.into_iter().min_by_key(|hand| hand.running.load(Relaxed))?;
        self.slot_at(&hand, hand.room_for(task))
    }

    /// The chosen workers that take tasks, or else the employer.
    fn hands(&self, is_chosen: impl Fn(&Arc<Hand>) -> bool) -> Vec<Arc<Hand>> {
        let mut hands = Vec::from_iter(self.shared.workers.lock().values().cloned());
        let is_left_out =
            |hand: &Hand| hand.worker.as_ref().is_some_and(|it| self.left_out.contains(&it.address));
        hands.retain(|hand| !self.is_alone && !is_left_out(hand) && hand.takes_tasks() && is_chosen(hand));
        if hands.is_empty() { vec![self.shared.own.clone()] } else { hands }
    }

    /// `None` if it failed at a worker. That may be the worker's fault, so it decides nothing.
    async fn attempt<T: Task>(&self, task: T, slot: Slot) -> Option<Result<T::Output, T::Error>> {
        let Some(worker) = &slot.1.worker else { return Some(task.run(self.shared.shop.clone()).await) };
        let began = Instant::now();
        match self.call(worker, task).await {
            Ok(output) if T::was_held_up(&output) => Some(Ok(output)),
            Ok(output) => {
                self.shared.delegated.get_or_create(&[("kind", T::KIND)]).inc();
                let took = began.elapsed();
                let mut usual = self.shared.usual.lock();
                usual.entry(T::KIND).and_modify(|it| *it = (*it * 3 + took) / 4).or_insert(took);
                Some(Ok(output))
            }
            Err(error) => {
                tracing::warn!(
                    worker = worker.name,
                    kind = T::KIND,
                    "a task has failed: {}",
                    explain(&error)
                );
                slot.1.rest(REST);
                self.shared.store_is_used.store(false, Relaxed);
                None
            }
        }
    }

    async fn call<T: Task>(&self, worker: &Worker, task: T) -> Result<T::Output, Status> {
        let store_quota_bytes = self.shared.shop.cache.store().quota_bytes().unwrap_or(0);
        let mut store_is_used = self.shared.store_is_used.load(Relaxed);
        if !store_is_used {
            store_is_used = self.shared.shop.store_is_used().await?;
            self.shared.store_is_used.store(store_is_used, Relaxed);
        }
        let head = Piece { kind: T::KIND.into(), store_quota_bytes, store_is_used, ..Piece::default() };
        let request = stream::iter([head].into_iter().chain(pieces(encode(task).await?)));
        decode(WorkerClient::new(worker.channel.clone()).run(request).await?.into_inner()).await
    }
}

#[tonic::async_trait]
impl Employer for Crew {
    async fn offer(&self, request: Request<OfferRequest>) -> Result<Response<OfferReply>, Status> {
        if !self.admits(Peer::of(&request)?) {
            return Err(Status::permission_denied("only this member's own workers may offer themselves"));
        }
        let OfferRequest { name, address, threads, release, charter, leaving } = request.into_inner();
        let (node, name, threads) = (&self.shared.shop.node, crate::quote(name), threads as usize);
        let reply = Response::new(*self.shared.retired.lock());
        let is_alike = release == release::number() && wire::digest(&charter)? == node.charter.digest();
        let mut all = self.shared.workers.lock();
        let is_same = |worker: &Worker| (&worker.name, worker.threads) == (&name, threads);
        let known = all.remove(&address).filter(|it| it.worker.as_ref().is_some_and(is_same));
        if leaving {
            return Ok(reply);
        }
        if !is_alike {
            let (name, ours) = (&node.name, release::number());
            let refusal = format!("{name} takes only workers with its own charter and its release, {ours}");
            return Err(Status::failed_precondition(refusal));
        }
        if all.len() >= MAX_WORKERS {
            all.retain(|_, it| it.is_heard());
        }
        if all.len() >= MAX_WORKERS {
            return Err(Status::resource_exhausted(format!(
                "a member may have {MAX_WORKERS} workers at most"
            )));
        }
        let hand = match known {
            Some(hand) => hand,
            None => {
                let channel = net::channel(&node.identity, &address, self.workers_peer())
                    .map_err(|error| Status::invalid_argument(error.to_string()))?;
                tracing::info!(worker = name, address, threads, "a worker has joined");
                Hand::new(Some(Worker { name, address: address.clone(), threads, channel }))
            }
        };
        *hand.heard.lock() = Instant::now();
        all.insert(address, hand);
        Ok(reply)
    }
}
