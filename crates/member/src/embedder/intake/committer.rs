//! Group commit: whatever arrives during one write to the store shares the next.

use std::sync::Arc;

use axum::http::StatusCode;
use tokio::sync::oneshot;
use updates::{Appended, Looked, Submission};

use super::{
    Intake,
    headroom::{NoRoom, Reservation},
    line::Line,
    request::{Posted, Refusal, conflict, unavailable},
};
use crate::embedder::Home;

/// A submission with the room that is held for it. They travel together, since a write outlasts a caller that hangs up.
type Admitted = (Submission, Option<Reservation>);
type Waiting = (Vec<Admitted>, Option<Looked>, oneshot::Sender<Result<Vec<Appended>, String>>);

pub struct Committer(Arc<Line<Waiting>>);

impl Committer {
    pub fn start(home: Arc<Home>) -> Self {
        let line = Arc::new(Line::default());
        tokio::spawn(cluster::vital(commit(home, line.clone())));
        Self(line)
    }
}

async fn commit(home: Arc<Home>, line: Arc<Line<Waiting>>) {
    loop {
        let group = line.take(usize::MAX).await;
        let looks: Option<Vec<_>> = group.iter().map(|&(_, looked, _)| looked).collect();
        let looked = looks.and_then(|it| it.into_iter().max());
        let (mut admitted, mut replies) = (Vec::new(), Vec::new());
        for (some, _, reply) in group {
            replies.push((admitted.len()..admitted.len() + some.len(), reply));
            admitted.extend(some);
        }
        let (submissions, reservations): (Vec<_>, Vec<_>) = admitted.into_iter().unzip();
        let appended =
            home.log.append_after(looked, &submissions).await.map_err(|error| format!("{error:#}"));
        drop(reservations);
        // The bank may already have been told how far this embedder came.
        let appended =
            if home.closed.is_cancelled() { Err("this embedder is stopping".into()) } else { appended };
        for (own, reply) in replies {
            reply.send(appended.as_ref().map(|all| all[own].to_vec()).map_err(Clone::clone)).ok();
        }
    }
}

impl Intake {
    /// Returns the submission's position, once it may be acknowledged.
    pub async fn commit(
        &self,
        posted: &Posted<'_>,
        submission: Submission,
        looked: Option<Looked>,
    ) -> Result<u64, Refusal> {
        let reservation = self.reserve(&submission).await?;
        let admitted = (submission.made_after(posted.made_after), reservation);
        let position = self.append(vec![admitted], looked).await.remove(0)?;
        self.require_record_of(posted).await.map(|()| position)
    }

    /// A repair needs no gateway. If it is lost, the loss that it made up for is open again.
    pub(super) async fn require_record_of(&self, posted: &Posted<'_>) -> Result<(), Refusal> {
        let unless_repair = posted.repair_after.is_none().then_some(posted.id);
        self.home.until_recorded(unless_repair).await.map_err(unavailable)
    }

    /// The result must be [appended](Self::append) with the submission.
    pub(super) async fn reserve(&self, submission: &Submission) -> Result<Option<Reservation>, Refusal> {
        match self.headroom.reserve(&self.home, submission.id(), submission).await {
            Ok(reservation) => Ok(Some(reservation)),
            // A repeat takes no room.
            Err(error) if error.is::<NoRoom>() => match self.known(submission.id()).await? {
                Some(_) => Ok(None),
                None => Err(conflict(error)),
            },
            // An erasure needs no version, which a store that is an old copy may lack.
            Err(_) if submission.erases() => Ok(None),
            Err(error) => Err(unavailable(error)),
        }
    }

    /// They go into one batch, side by side.
    pub(super) async fn append(
        &self,
        submissions: Vec<Admitted>,
        looked: Option<Looked>,
    ) -> Vec<Result<u64, Refusal>> {
        let rows = Vec::from_iter(submissions.iter().map(|(it, _)| it.rows()));
        let (reply, appended) = oneshot::channel();
        let _place = self.committer.0.join((submissions, looked, reply));
        let appended = appended.await.unwrap_or_else(|error| Err(error.to_string()));
        let outcome = |(at, rows): (usize, usize)| match appended.as_ref().map_err(unavailable)?[at] {
            Appended::At(position) => {
                self.home.metrics.rows_accepted.inc_by(rows as u64);
                Ok(position)
            }
            Appended::IdTaken => Err(Refusal(
                StatusCode::UNPROCESSABLE_ENTITY,
                "another submission has had this ID; give each its own".into(),
            )),
            Appended::GapHasMoved => Err(conflict(
                "some of the updates are no longer lost, or more have been lost, since this call began; run the repair again",
            )),
            Appended::MayBeLost { through } => Err(self.may_be_lost(through)),
        };
        rows.into_iter().enumerate().map(outcome).collect()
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
