//! Drives the trainer's state machine with a real socket, store and clock.

use std::{mem, sync::Arc};

use bytes::Bytes;
use charter::{Digest, Row, Step};
use cluster::{Ahead, on_own_thread, wire};
use commit::training::{Course, Rows, TrainableTowers, Trainer, TrainerAction, UNCOMMITTED_GROUPS, Widths};
use data::Table;
use futures::{FutureExt, StreamExt, stream};
use model::{Loaded, Plan, Schedule, TowerTraining};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::mpsc,
    task::{JoinSet, block_in_place},
    time::sleep,
};
use tonic::Streaming;

use super::{
    Replies,
    allowance::is_milestone,
    session::{Material, Session},
    shares::{Deal, LostWorker, Shares},
};
use crate::{error::TrainerError, tables::vouch, timers};

/// A step with fewer bytes of gradients is done sooner than the pool's threads could wake.
const POOLED_BYTES: usize = 4096;

pub async fn train(
    session: Arc<Session>,
    from: Option<(Step, Digest)>,
    inbox: Streaming<wire::ToTrainer>,
) -> Result<Replies<wire::FromTrainer>, TrainerError> {
    let material = session.material()?;
    let plan = material.plan(session.charter())?;
    let course = Course::new(session.run, session.term, &plan);
    // An honest coordinator opens one stream in a term. Each further one would take as much memory again.
    let only_stream = session.training.clone().try_lock_owned().map_err(|_| TrainerError::AlreadyTraining)?;
    if let Some(allowance) = session.allowance()? {
        session.in_turn(allowance.begin()).await?;
    }
    let (learner, schedule) =
        session.in_turn(async { Ok((session.learner(from).await?, session.schedule().await?)) }).await?;
    session.in_turn(session.deal_rows()).await?;
    let (shares, failure) = (mem::take(&mut *session.shares.lock()), Failure::default());
    let own_table = match shares.is_empty() {
        true => Some(session.in_turn(session.training_table(material.training().roster.len())).await?),
        false => None,
    };
    let towers = MemberTowers {
        learner,
        steps: Arc::new(Steps {
            schedule: Mutex::new(schedule),
            picked: Mutex::default(),
            material,
            plan: plan.clone(),
            is_pooled: plan.step_rows * session.layout.gradient_bytes(session.member()) >= POOLED_BYTES,
        }),
        loading: None,
        embedded: None,
        dealt: None,
        dealing: None,
        own_table,
        shares,
        failure: failure.clone(),
        session: session.clone(),
    };
    let (outbox, mut outgoing) = mpsc::channel(Rows::queue_bound(&plan));
    let driver = on_own_thread(async move {
        let _only_stream = only_stream;
        let widths = Widths::of(&session.layout, session.member());
        let (mut trainer, actions) =
            Trainer::resume(course, widths, towers, from.map_or(Step(0), |(step, _)| step));
        let driven = drive(&session, plan.commit_steps, (&mut trainer, &failure), actions, inbox, outbox);
        let ended = session.ended.run_until_cancelled(driven).await;
        ended.unwrap_or(Err(TrainerError::Superseded))
    });
    let failure = driver.into_stream().filter_map(async |ended| ended.err().map(|error| Err(error.into())));
    Ok(stream::select(stream::poll_fn(move |context| outgoing.poll_recv(context)).map(Ok), failure).boxed())
}

async fn drive(
    session: &Session,
    commit_steps: u64,
    (trainer, failure): (&mut Trainer<MemberTowers>, &Failure),
    mut actions: Vec<TrainerAction>,
    mut inbox: Streaming<wire::ToTrainer>,
    outbox: mpsc::Sender<wire::FromTrainer>,
) -> Result<(), TrainerError> {
    let (checkpoints, allowance) = (session.checkpoints(), session.allowance()?);
    let mut storing = JoinSet::new();
    loop {
        failure.check()?;
        for action in actions {
            match action {
                // A full queue loses the message, as a network might. It will be repeated.
                TrainerAction::Send(message) => drop(outbox.try_send(message.into())),
                TrainerAction::Store { step, checkpoint } => {
                    let checkpoints = checkpoints.clone();
                    let allowance = allowance.clone().filter(|_| is_milestone(step.0.div_ceil(commit_steps)));
                    storing.spawn(async move {
                        let digest = checkpoints.save(step, checkpoint).await?;
                        if let Some(allowance) = allowance {
                            allowance.pass(step, digest).await?;
                        }
                        Ok::<_, TrainerError>((step, digest))
                    });
                }
                TrainerAction::Discard { below } => checkpoints.discard(below),
            }
        }
        actions = tokio::select! {
            biased;
            Some(stored) = storing.join_next() => {
                let (step, digest) = stored??;
                trainer.stored(step, digest)
            }
            // An honest coordinator never gets this far ahead of the store. A dishonest one could fill our memory.
            message = inbox.message(), if storing.len() <= UNCOMMITTED_GROUPS => {
                let Some(message) = message? else { return Ok(()) };
                trainer.receive(message.try_into()?)?
            }
            () = sleep(timers::REPEAT_AFTER) => trainer.repeat(),
        };
    }
}

/// The state machine knows of no failure. So the towers note one here and go on with made-up values, and nothing that
/// the machine has asked for since is done.
#[derive(Clone, Default)]
struct Failure(Arc<Mutex<Option<TrainerError>>>);

impl Failure {
    /// Waits for the workers, unless the term has failed or ends.
    fn wait<T>(&self, session: &Session, work: impl Future<Output = Result<T, LostWorker>>) -> Option<T> {
        let mut failure = self.0.lock();
        if failure.is_some() {
            return None;
        }
        match block_in_place(|| Handle::current().block_on(session.ended.run_until_cancelled(work))) {
            Some(Ok(done)) => return Some(done),
            Some(Err(lost)) => *failure = Some(session.lose(lost)),
            None => *failure = Some(TrainerError::Superseded),
        }
        None
    }

    fn check(&self) -> Result<(), TrainerError> {
        self.0.lock().take().map_or(Ok(()), Err)
    }
}

struct MemberTowers {
    learner: TowerTraining,
    steps: Arc<Steps>,
    /// Only if no worker holds the rows.
    own_table: Option<Arc<Table>>,
    /// With that table, the next step: while this one waits for its gradients, and once it has gone backward.
    loading: Option<Ahead<(Picked, Loaded)>>,
    embedded: Option<(Picked, Vec<u8>)>,
    shares: Shares,
    /// With workers, the next step, whose rows they are loading, and the one after it.
    dealt: Option<Picked>,
    dealing: Option<Ahead<(Picked, Deal)>>,
    failure: Failure,
    session: Arc<Session>,
}

struct Steps {
    schedule: Mutex<Schedule>,
    /// The step after the one last prepared.
    picked: Mutex<Option<Picked>>,
    material: Arc<Material>,
    plan: Plan,
    is_pooled: bool,
}

/// A step's rows.
struct Picked {
    step: Step,
    rows: Vec<Row>,
    customers: Vec<u64>,
    batches: Vec<Rows>,
}

impl Steps {
    /// Begins some work on a step's rows. Its caller waits for that before it asks for the next step's.
    fn prepare<T: Send + 'static>(
        self: &Arc<Self>,
        step: Step,
        work: impl FnOnce(&[Row], &[u64]) -> T + Send + 'static,
    ) -> Ahead<(Picked, T)> {
        let steps = self.clone();
        Ahead::begin(self.is_pooled, move || {
            let picked = steps.picked.lock().take();
            let picked = picked.unwrap_or_else(|| steps.pick(step));
            let work = || work(&picked.rows, &picked.customers);
            let pick_next = || *steps.picked.lock() = Some(steps.pick(step.next()));
            let done = if steps.is_pooled { rayon::join(work, pick_next).0 } else { work() };
            (picked, done)
        })
    }

    /// There are no rows after the last step.
    fn pick(&self, step: Step) -> Picked {
        let positions =
            if step.0 < self.plan.steps { self.schedule.lock().positions(step) } else { Vec::new() };
        let rows = self.material.labelled.rows(&positions);
        let customers = self.material.training().roster.stable_keys(&rows);
        Picked { step, customers, batches: Rows::cut(&rows, self.plan.batch_rows), rows }
    }
}

impl MemberTowers {
    fn load(&self, step: Step, table: Arc<Table>) -> Ahead<(Picked, Loaded)> {
        let loader = self.learner.loader().clone();
        self.steps.prepare(step, move |rows, customers| {
            loader.load(customers, |range, inputs| table.decode(&rows[range], inputs))
        })
    }

    fn embed(&mut self, (mut picked, loaded): (Picked, Loaded), table: Arc<Table>) -> (Picked, Vec<u8>) {
        let embeddings = self.learner.forward_loaded(mem::take(&mut picked.customers), loaded);
        self.loading = Some(self.load(picked.step.next(), table));
        (picked, embeddings)
    }

    fn deal(&mut self, step: Step) -> Picked {
        let prepare = |step| self.steps.prepare(step, self.shares.dealer());
        let (picked, deal) = self.dealing.take().unwrap_or_else(|| prepare(step)).wait();
        self.dealing = Some(prepare(step.next()));
        self.shares.load(deal);
        picked
    }

    fn embed_at_workers(&mut self, step: Step) -> (Picked, Vec<u8>) {
        let mut picked = self.dealt.take().unwrap_or_else(|| self.deal(step));
        self.shares.begin(&self.learner.begin_step(mem::take(&mut picked.customers)));
        self.dealt = Some(self.deal(step.next()));
        let width = self.session.layout.embedding_bytes(self.session.member());
        let gathered = self.failure.wait(&self.session, self.shares.embeddings(width));
        let embeddings = gathered.unwrap_or_else(|| vec![0; picked.rows.len() * width]);
        (picked, embeddings)
    }
}

impl TrainableTowers for MemberTowers {
    fn forward(&mut self, step: Step) -> (Vec<Rows>, Bytes) {
        self.session.home.step.set(step.0 as i64);
        let (picked, embeddings) = if let Some(table) = self.own_table.clone() {
            let embedded = self.embedded.take();
            let embedded =
                embedded.unwrap_or_else(|| self.embed(self.load(step, table.clone()).wait(), table.clone()));
            *self.failure.0.lock() = vouch(&table, ()).err();
            embedded
        } else {
            self.embed_at_workers(step)
        };
        assert_eq!(picked.step, step, "a term takes its steps in order");
        (picked.batches, embeddings.into())
    }

    /// With its own table it also takes the next step forward, while the threads are awake.
    fn backward(&mut self, gradients: &[u8]) {
        let Some(table) = self.own_table.clone() else {
            self.failure.wait(&self.session, self.shares.backward(&mut self.learner, gradients));
            return;
        };
        let (next, is_pooled) = (self.loading.take().map(Ahead::wait), self.steps.is_pooled);
        let both = || {
            self.learner.backward(gradients);
            self.embedded = next.map(|next| self.embed(next, table));
        };
        if is_pooled { rayon::scope(|_| both()) } else { both() }
    }

    fn checkpoint(&self) -> Bytes {
        self.learner.checkpoint().into()
    }
}
