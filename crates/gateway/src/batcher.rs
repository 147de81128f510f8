//! Gathers small calls into batches, and makes large ones take turns.

use std::{sync::Arc, time::Duration};

use charter::{CustomerId, Version};
use commit::Moment;
use control::clock;
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    answer::{Answer, Refusal},
    door::Door,
    scorer::Scorer,
};

/// A batch takes no more calls once it has this many applications.
pub const FULL_BATCH_ROWS: usize = 1024;
/// A call with more applications would hold up the others in its batch.
pub const SMALL_CALL_ROWS: usize = 64;
/// The rest after a batch grows with its size. A quiet gateway then adds next to no wait, and a busy one
/// sends each member hundreds of messages a second instead of tens of thousands.
const REST_PER_ROW: Duration = Duration::from_micros(500);
/// Large calls scored at once. While one waits for the members, another can be judged.
const LARGE_CALLS: usize = 2;
/// How long a large call waits for its turn, in deadlines.
const TURN_PATIENCE: u32 = 30;

/// One client's applications. They are answered together, from one version.
pub struct Call {
    pub customers: Vec<CustomerId>,
    pub explain: bool,
    pub arrived: Moment,
    reply: oneshot::Sender<Result<Vec<Answer>, Refusal>>,
    _room: OwnedSemaphorePermit,
}

impl Call {
    pub fn answer(self, answers: Result<Vec<Answer>, Refusal>) {
        // The client may have hung up.
        self.reply.send(answers).ok();
    }
}

pub struct Batcher {
    door: Arc<Door>,
    /// Bounded by the door.
    queue: mpsc::UnboundedSender<Call>,
    turns: Semaphore,
    scorer: Arc<Scorer>,
    scoring: Handle,
}

impl Batcher {
    /// Scoring stays on the runtime that calls this, wherever the calls come from.
    pub fn start(scorer: Scorer, door: Arc<Door>, longest_rest: Duration) -> Self {
        let ((queue, calls), scorer) = (mpsc::unbounded_channel(), Arc::new(scorer));
        tokio::spawn(dispatch(calls, scorer.clone(), longest_rest));
        Self { door, queue, turns: Semaphore::new(LARGE_CALLS), scorer, scoring: Handle::current() }
    }

    /// One answer for each customer, in order.
    pub async fn score(&self, customers: &[CustomerId], explain: bool) -> Vec<Answer> {
        let answers = if customers.len() <= SMALL_CALL_ROWS {
            self.join_batch(customers, explain).await
        } else {
            Box::pin(self.take_turn(customers, explain)).await
        };
        let refuse = |refusal| customers.iter().map(|&customer| Answer::refused(customer, refusal)).collect();
        answers.unwrap_or_else(refuse)
    }

    /// The version that an application would get now.
    pub async fn version(&self) -> Result<Version, Refusal> {
        Ok(self.scorer.versions.pin(self.scorer.deadline).await?.publication.version)
    }

    async fn join_batch(&self, customers: &[CustomerId], explain: bool) -> Result<Vec<Answer>, Refusal> {
        let room = self.door.admit(customers.len() as u32)?;
        let (reply, answers) = oneshot::channel();
        let call = Call { customers: customers.to_vec(), explain, arrived: clock::now(), reply, _room: room };
        self.queue.send(call).map_err(|_| Refusal::CatchingUp)?;
        answers.await.unwrap_or(Err(Refusal::CatchingUp))
    }

    async fn take_turn(&self, customers: &[CustomerId], explain: bool) -> Result<Vec<Answer>, Refusal> {
        let turn = timeout(self.scorer.deadline * TURN_PATIENCE, self.turns.acquire()).await;
        let _turn = turn.map_err(|_| Refusal::Overload)?;
        let (scorer, customers) = (self.scorer.clone(), customers.to_vec());
        // On a thread of its own, which the system can interrupt for the small calls.
        let scoring = cluster::on_own_thread(async move { scorer.score_alone(&customers, explain).await });
        AbortOnDropHandle::new(self.scoring.spawn(scoring)).await.unwrap_or(Err(Refusal::CatchingUp))
    }
}

async fn dispatch(mut calls: mpsc::UnboundedReceiver<Call>, scorer: Arc<Scorer>, longest_rest: Duration) {
    while let Some(first) = calls.recv().await {
        let mut rows = first.customers.len();
        let mut batch = vec![first];
        while rows < FULL_BATCH_ROWS
            && let Ok(call) = calls.try_recv()
        {
            rows += call.customers.len();
            batch.push(call);
        }
        let scorer = scorer.clone();
        tokio::spawn(async move { scorer.score(batch).await });
        if rows < FULL_BATCH_ROWS && !longest_rest.is_zero() {
            sleep(longest_rest.min(REST_PER_ROW * rows as u32)).await;
        }
    }
}
