//! Gathers applications into batches, and sheds load at the door.

use std::{sync::Arc, time::Duration};

use charter::CustomerId;
use commit::Moment;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    time::sleep,
};

use super::{
    answer::{Answer, Refusal},
    scorer::Scorer,
};
use crate::clock;

/// A batch takes no more calls once it has this many applications.
const FULL_BATCH_ROWS: usize = 1024;
/// The rest after each batch that is not full. An idle gateway adds no wait, and a busy one sends
/// each member hundreds of messages a second instead of tens of thousands.
const SPACING: Duration = Duration::from_millis(1);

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
    /// Bounded by `room`.
    queue: mpsc::UnboundedSender<Call>,
    room: Arc<Semaphore>,
}

impl Batcher {
    pub fn start(scorer: Scorer, max_in_flight: usize) -> Self {
        let (queue, calls) = mpsc::unbounded_channel();
        tokio::spawn(dispatch(calls, Arc::new(scorer)));
        Self { queue, room: Arc::new(Semaphore::new(max_in_flight)) }
    }

    /// One answer for each customer, in order.
    pub async fn score(&self, customers: &[CustomerId], explain: bool) -> Vec<Answer> {
        let refuse = |refusal| customers.iter().map(|&customer| Answer::refused(customer, refusal)).collect();
        self.enqueue(customers, explain).await.unwrap_or_else(refuse)
    }

    async fn enqueue(&self, customers: &[CustomerId], explain: bool) -> Result<Vec<Answer>, Refusal> {
        let room = self
            .room
            .clone()
            .try_acquire_many_owned(customers.len() as u32)
            .map_err(|_| Refusal::Overload)?;
        let (reply, answers) = oneshot::channel();
        let call = Call { customers: customers.to_vec(), explain, arrived: clock::now(), reply, _room: room };
        self.queue.send(call).map_err(|_| Refusal::CatchingUp)?;
        answers.await.unwrap_or(Err(Refusal::CatchingUp))
    }
}

async fn dispatch(mut calls: mpsc::UnboundedReceiver<Call>, scorer: Arc<Scorer>) {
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
        if rows < FULL_BATCH_ROWS {
            sleep(SPACING).await;
        }
    }
}
