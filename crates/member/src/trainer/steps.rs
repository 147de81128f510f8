//! Drives the trainer's state machine with a real socket, store and clock.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use charter::{Digest, Step};
use cluster::{Setback, on_own_thread, wire};
use commit::training::{Course, Rows, TrainableTowers, Trainer, TrainerAction, UNCOMMITTED_GROUPS, Widths};
use futures::{FutureExt, StreamExt, stream};
use model::{Schedule, TowerTraining};
use prometheus_client::metrics::gauge::Gauge;
use tokio::{sync::mpsc, task::JoinSet, time::sleep};
use tonic::Streaming;

use super::{
    Replies,
    session::{Material, Session},
};

const REPEAT_AFTER: Duration = Duration::from_millis(500);

pub async fn train(
    session: Arc<Session>,
    from: Option<(Step, Digest)>,
    inbox: Streaming<wire::ToTrainer>,
) -> Result<Replies<wire::FromTrainer>, Setback> {
    let material = session.material()?;
    let plan = material.plan(session.charter())?;
    let course = Course::new(session.run, session.term, &plan);
    let towers = MemberTowers {
        learner: session.learner(from).await?,
        schedule: Schedule::new(&plan, session.charter().seed),
        batch_rows: plan.batch_rows,
        material,
        step: session.home.step.clone(),
    };
    let (outbox, mut outgoing) = mpsc::channel(Rows::queue_bound(&plan));
    let driver = on_own_thread(async move {
        let widths = Widths::of(&session.layout, session.member());
        let started = Trainer::resume(course, widths, towers, from.map_or(Step(0), |(step, _)| step));
        let ended = session.ended.run_until_cancelled(drive(&session, started, inbox, outbox)).await;
        ended.unwrap_or_else(|| Err(Setback::Passing("a later term has begun".into())))
    });
    let failure =
        driver.into_stream().filter_map(async |ended| ended.err().map(|setback| Err(setback.into())));
    Ok(stream::select(stream::poll_fn(move |context| outgoing.poll_recv(context)).map(Ok), failure).boxed())
}

async fn drive(
    session: &Session,
    (mut trainer, mut actions): (Trainer<MemberTowers>, Vec<TrainerAction>),
    mut inbox: Streaming<wire::ToTrainer>,
    outbox: mpsc::Sender<wire::FromTrainer>,
) -> Result<(), Setback> {
    let checkpoints = session.checkpoints();
    let mut storing = JoinSet::new();
    loop {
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
                let (step, digest) = stored.map_err(|error| Setback::Passing(error.to_string()))?;
                trainer.stored(step, digest?)
            }
            // An honest coordinator never gets this far ahead of the store. Another would fill our memory.
            message = inbox.message(), if storing.len() <= UNCOMMITTED_GROUPS => {
                let Some(message) = message? else { return Ok(()) };
                let received = trainer.receive(message.try_into()?);
                received.map_err(|breach| Setback::Final(format!("the coordinator {breach}")))?
            }
            () = sleep(REPEAT_AFTER) => trainer.repeat(),
        };
    }
}

struct MemberTowers {
    learner: TowerTraining,
    schedule: Schedule,
    batch_rows: usize,
    material: Arc<Material>,
    step: Gauge,
}

impl TrainableTowers for MemberTowers {
    fn forward(&mut self, step: Step) -> (Vec<Rows>, Bytes) {
        self.step.set(step.0 as i64);
        let rows = self.material.labelled.rows(&self.schedule.positions(step));
        let (table, customers) = (&self.material.table, self.material.roster.stable_keys(&rows));
        let embeddings = self.learner.forward(&customers, |range, inputs| table.decode(&rows[range], inputs));
        (Rows::cut(&rows, self.batch_rows), embeddings.into())
    }

    fn backward(&mut self, gradients: &[u8]) {
        self.learner.backward(gradients);
    }

    fn checkpoint(&self) -> Bytes {
        self.learner.checkpoint().into()
    }
}
