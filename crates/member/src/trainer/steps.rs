//! Drives the trainer's state machine with a real socket, store and clock.

use std::{mem, sync::Arc};

use bytes::Bytes;
use charter::{Digest, Row, Step};
use cluster::{on_own_thread, wire};
use commit::training::{Course, Rows, TrainableTowers, Trainer, TrainerAction, UNCOMMITTED_GROUPS, Widths};
use data::Table;
use futures::{FutureExt, StreamExt, future::try_join, stream};
use model::{Schedule, TowerTraining};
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
    session::{Material, Session},
    shares::{LostWorker, Shares},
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
        schedule,
        batch_rows: plan.batch_rows,
        last_step: Step(plan.steps),
        step: Step(0),
        ahead: None,
        own_table,
        shares,
        failure: failure.clone(),
        material,
        session: session.clone(),
    };
    let (outbox, mut outgoing) = mpsc::channel(Rows::queue_bound(&plan));
    let driver = on_own_thread(async move {
        let _only_stream = only_stream;
        let widths = Widths::of(&session.layout, session.member());
        let (mut trainer, actions) =
            Trainer::resume(course, widths, towers, from.map_or(Step(0), |(step, _)| step));
        let driven = drive(&session, (&mut trainer, &failure), actions, inbox, outbox);
        let ended = session.ended.run_until_cancelled(driven).await;
        ended.unwrap_or(Err(TrainerError::Superseded))
    });
    let failure = driver.into_stream().filter_map(async |ended| ended.err().map(|error| Err(error.into())));
    Ok(stream::select(stream::poll_fn(move |context| outgoing.poll_recv(context)).map(Ok), failure).boxed())
}

async fn drive(
    session: &Session,
    (trainer, failure): (&mut Trainer<MemberTowers>, &Failure),
    mut actions: Vec<TrainerAction>,
    mut inbox: Streaming<wire::ToTrainer>,
    outbox: mpsc::Sender<wire::FromTrainer>,
) -> Result<(), TrainerError> {
    let checkpoints = session.checkpoints();
    let mut storing = JoinSet::new();
    loop {
        failure.check()?;
        for action in actions {
            match action {
                // A full queue loses the message, as a network might. It will be repeated.
                TrainerAction::Send(message) => drop(outbox.try_send(message.into())),
                TrainerAction::Store { step, checkpoint } => {
                    let checkpoints = checkpoints.clone();
                    storing.spawn(async move { (step, checkpoints.save(step, checkpoint).await) });
                }
                TrainerAction::Discard { below } => checkpoints.discard(below),
            }
        }
        actions = tokio::select! {
            biased;
            Some(stored) = storing.join_next() => {
                let (step, digest) = stored?;
                trainer.stored(step, digest?)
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
    schedule: Schedule,
    batch_rows: usize,
    last_step: Step,
    /// The one that last went forward.
    step: Step,
    /// The step after that, once it has gone backward.
    ahead: Option<Begun>,
    /// Only if no worker holds the rows.
    own_table: Option<Arc<Table>>,
    shares: Shares,
    failure: Failure,
    material: Arc<Material>,
    session: Arc<Session>,
}

/// A step's rows, with their embeddings if no worker holds them.
struct Begun {
    rows: Vec<Row>,
    customers: Vec<u64>,
    embeddings: Option<Vec<u8>>,
}

impl Begun {
    fn of(step: Step, schedule: &mut Schedule, material: &Material) -> Self {
        let rows = material.labelled.rows(&schedule.positions(step));
        Self { customers: material.training().roster.stable_keys(&rows), rows, embeddings: None }
    }

    fn embed(&self, learner: &mut TowerTraining, table: &Table) -> Vec<u8> {
        learner.forward(&self.customers, |range, inputs| table.decode(&self.rows[range], inputs))
    }
}

impl TrainableTowers for MemberTowers {
    fn forward(&mut self, step: Step) -> (Vec<Rows>, Bytes) {
        self.session.home.step.set(step.0 as i64);
        let ahead = self.ahead.take().filter(|_| self.step.next() == step);
        let mut begun = ahead.unwrap_or_else(|| Begun::of(step, &mut self.schedule, &self.material));
        self.step = step;
        let embeddings = if let Some(table) = &self.own_table {
            let embeddings = begun.embeddings.take().unwrap_or_else(|| begun.embed(&mut self.learner, table));
            *self.failure.0.lock() = vouch(table, ()).err();
            embeddings
        } else {
            let width = self.session.layout.embedding_bytes(self.session.member());
            let gathered = self.shares.forward(&mut self.learner, (&begun.rows, begun.customers), width);
            self.failure.wait(&self.session, gathered).unwrap_or_else(|| vec![0; begun.rows.len() * width])
        };
        (Rows::cut(&begun.rows, self.batch_rows), embeddings.into())
    }

    /// It also begins the next step, while the threads are awake or the workers are busy.
    fn backward(&mut self, gradients: &[u8]) {
        let next = Some(self.step.next()).filter(|&next| next < self.last_step);
        let mut begin = || next.map(|next| Begun::of(next, &mut self.schedule, &self.material));
        let learner = &mut self.learner;
        self.ahead = match &self.own_table {
            Some(_) if gradients.len() < POOLED_BYTES => return learner.backward(gradients),
            Some(table) => rayon::scope(|_| {
                let begun = rayon::join(|| learner.backward(gradients), begin).1?;
                Some(Begun { embeddings: Some(begun.embed(learner, table)), ..begun })
            }),
            None => {
                let both = try_join(self.shares.backward(learner, gradients), async { Ok(begin()) });
                self.failure.wait(&self.session, both).and_then(|((), begun)| begun)
            }
        };
    }

    fn checkpoint(&self) -> Bytes {
        self.learner.checkpoint().into()
    }
}
