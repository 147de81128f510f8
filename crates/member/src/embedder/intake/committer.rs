//! Group commit: whatever arrives during one write to the store shares the next.

use std::sync::Arc;

use axum::http::StatusCode;
use tokio::sync::oneshot;
use updates::{Appended, Submission, Tenure};

use super::{
    Intake,
    forwarding::TURNS,
    headroom::{NoRoom, Reservation},
    line::Line,
    request::{DEPOSED, Posted, Refusal, conflict, deposed, refusal_of, unavailable},
    role::WritersRole,
};
use crate::embedder::Home;

/// A submission with the room that is held for it. They travel together, since a write outlasts a caller that hangs up.
type Admitted = (Submission, Option<Reservation>);
type Waiting = (Vec<Admitted>, Tenure, oneshot::Sender<Result<Vec<Appended>, Refusal>>);

#[derive(Clone, Default)]
pub struct Committer {
    line: Arc<Line<Waiting>>,
}

impl Committer {
    pub fn start(home: Arc<Home>, role: Arc<WritersRole>) -> Self {
        let committer = Self::default();
        tokio::spawn(cluster::vital(committer.clone().commit(home, role)));
        committer
    }

    async fn commit(self, home: Arc<Home>, role: Arc<WritersRole>) {
        loop {
            let (group, tenure) = (self.line.take(usize::MAX).await, home.log.tenure());
            let (mut admitted, mut replies) = (Vec::new(), Vec::new());
            for (some, admitted_in, reply) in group {
                // This was admitted in an earlier tenure, and another writer may have taken its room since.
                if Some(admitted_in) != tenure {
                    reply.send(Err(deposed())).ok();
                    continue;
                }
                replies.push((admitted.len()..admitted.len() + some.len(), reply));
                admitted.extend(some);
            }
            let Some(tenure) = tenure.filter(|_| !replies.is_empty()) else { continue };
            let (submissions, reservations): (Vec<_>, Vec<_>) = admitted.into_iter().unzip();
            let appended = home.log.append_in(tenure, &submissions).await.map_err(|error| refusal_of(&error));
            drop(reservations);
            if appended.is_ok() {
                role.note_progress();
            }
            // A stopping embedder acknowledges nothing more, since it may already have told the bank how far it came.
            let appended = if home.closed.is_cancelled() {
                Err(unavailable("this embedder is stopping"))
            } else {
                appended
            };
            for (own, reply) in replies {
                reply.send(appended.as_ref().map(|all| all[own].to_vec()).map_err(Clone::clone)).ok();
            }
            let home = home.clone();
            tokio::spawn(async move { home.log.clear_intents().await });
        }
    }
}

impl Intake {
    /// Commits one submission, and returns its position once it may be acknowledged. If the role is lost and comes back,
    /// the submission is not read again. A repair is, since it was placed by the writer's memory.
    pub async fn commit(
        &self,
        posted: &Posted<'_>,
        submission: Submission,
        mut tenure: Tenure,
    ) -> Result<u64, Refusal> {
        let submission = submission.made_after(posted.made_after);
        for _ in 0..TURNS {
            let _allowance = self.role.allow_for(submission.rows(), posted.body.len());
            let admitted = self.admit(submission.clone()).await?;
            match self.append(vec![admitted], tenure).await.remove(0) {
                Ok(position) => return self.require_record_of(posted).await.map(|()| position),
                Err(Refusal(DEPOSED, _)) if !posted.is_repair() => tenure = self.until_writer(false).await?,
                Err(refusal) => return Err(refusal),
            }
        }
        Err(deposed())
    }

    /// Waits until a gateway has recorded the submission. A repair needs none: if it is lost, its gap simply reopens.
    pub(super) async fn require_record_of(&self, posted: &Posted<'_>) -> Result<(), Refusal> {
        let unless_repair = posted.repair_after.is_none().then_some(posted.id);
        self.home.until_recorded(unless_repair).await.map_err(unavailable)
    }

    /// Reserves the submission's room on the roster. The writer counts that in memory, so this must follow the
    /// takeover.
    pub(super) async fn admit(&self, submission: Submission) -> Result<Admitted, Refusal> {
        match self.headroom.reserve(&self.home, &submission).await {
            Ok(reservation) => Ok((reservation.noted_in(submission), Some(reservation))),
            // A repeat takes no room.
            Err(error) if error.is::<NoRoom>() => match self.known(submission.id()).await? {
                Some(_) => Ok((submission, None)),
                None => Err(conflict(error)),
            },
            // An erasure needs no version, which a store that is an old copy may lack.
            Err(_) if submission.erases() => Ok((submission, None)),
            Err(error) => Err(unavailable(error)),
        }
    }

    /// Commits the submissions side by side in one batch, and returns each one's position.
    pub(super) async fn append(
        &self,
        submissions: Vec<Admitted>,
        tenure: Tenure,
    ) -> Vec<Result<u64, Refusal>> {
        let rows = Vec::from_iter(submissions.iter().map(|(it, _)| it.rows()));
        let (reply, appended) = oneshot::channel();
        let _place = self.committer.line.join((submissions, tenure, reply));
        let appended = appended.await.unwrap_or_else(|error| Err(unavailable(error)));
        let outcome = |(at, rows): (usize, usize)| match appended.as_ref().map_err(Clone::clone)?[at] {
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

    /// The refusal of a submission whose ID may be lost. It is a 503 while a journal may yet bring the ID back.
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
