//! Group commit: whatever arrives during one write to the store shares the next.

use std::sync::Arc;

use axum::http::StatusCode;
use tokio::sync::{mpsc, oneshot};
use updates::{Appended, Submission};

use super::{
    Intake,
    headroom::NoRoom,
    request::{Posted, Refusal, conflict, unavailable},
};
use crate::embedder::Home;

type Waiting = (Submission, oneshot::Sender<Result<Appended, String>>);

/// The queue needs no bound of its own, since each waiting call holds some of the room for bodies.
pub struct Committer(mpsc::UnboundedSender<Waiting>);

impl Committer {
    pub fn start(home: Arc<Home>) -> Self {
        let (queue, waiting) = mpsc::unbounded_channel();
        tokio::spawn(cluster::vital(commit(home, waiting)));
        Self(queue)
    }
}

async fn commit(home: Arc<Home>, mut waiting: mpsc::UnboundedReceiver<Waiting>) {
    let mut group = Vec::new();
    while waiting.recv_many(&mut group, usize::MAX).await > 0 {
        group.retain(|(_, reply)| !reply.is_closed());
        let (submissions, replies): (Vec<_>, Vec<_>) = group.drain(..).unzip();
        let appended = home.log.append(&submissions).await.map_err(|error| format!("{error:#}"));
        // The bank may already have been told how far this embedder came.
        let appended =
            if home.closed.is_cancelled() { Err("this embedder is stopping".into()) } else { appended };
        for (at, reply) in replies.into_iter().enumerate() {
            reply.send(appended.as_ref().map(|all| all[at]).map_err(Clone::clone)).ok();
        }
    }
}

impl Intake {
    /// Returns the submission's position, once it is durable.
    pub async fn commit(&self, posted: &Posted<'_>, submission: Submission) -> Result<u64, Refusal> {
        let _reservation = match self.headroom.reserve(&self.home, posted.id, &submission).await {
            Ok(reservation) => Some(reservation),
            // A repeat takes no room.
            Err(error) if error.is::<NoRoom>() => match self.known(posted.id).await? {
                Some(_) => None,
                None => return Err(conflict(error)),
            },
            // An erasure needs no version, which a store that is an old copy may lack.
            Err(_) if submission.erases() => None,
            Err(error) => return Err(unavailable(error)),
        };
        let (rows, (reply, appended)) = (submission.rows(), oneshot::channel());
        self.committer.0.send((posted.mark_if_it_may_be_a_retry(submission), reply)).ok();
        match appended.await.map_err(unavailable)?.map_err(unavailable)? {
            Appended::At(position) => {
                self.home.metrics.rows_accepted.inc_by(rows as u64);
                Ok(position)
            }
            Appended::IdTaken => Err(Refusal(
                StatusCode::UNPROCESSABLE_ENTITY,
                "another submission has had this ID; give each its own".into(),
            )),
            Appended::MayBeLost { through } => Err(self.may_be_lost(through)),
        }
    }

    /// While the loss is open a journal may yet bring the ID back, so the caller should try again.
    fn may_be_lost(&self, through: u64) -> Refusal {
        let (status, if_sent) = match self.home.log.index().gap() {
            Some(_) => (
                StatusCode::SERVICE_UNAVAILABLE,
                "start any embedder that is down, or else give it to `tribunal repair lost-updates`",
            ),
            None => (StatusCode::CONFLICT, "do not send it again, and hand in the customers' present rows"),
        };
        let advice = format!(
            "the member's store has lost the IDs of submissions up to position {through}. This may be one of them, \
             and could undo what followed it, so it was not taken. If it was first sent after the store was put back, \
             add `--made-after {through}`, or the header `Made-After: {through}`. If it was sent before, {if_sent}"
        );
        Refusal(status, advice)
    }
}
