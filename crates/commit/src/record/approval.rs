//! A candidate that waits for approval. At most one does.
//!
//! At first it is the active run's, and an approval publishes it as it is. Once a night is due it is set aside, and the
//! nights refresh the served weights. Its data is then older than the served version's, so it is never published. Its
//! approval instead starts a refresh that *adopts* its weights, and is a run like any other.

use charter::{Candidate, Digest, Publication, RunId};
use serde::{Deserialize, Serialize};

use crate::{Job, Outcome, Record, Rejection, Run};

/// Why a candidate that was turned down counts as rejected.
pub const NOT_APPROVED: &str = "it was not approved";

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Approval {
    /// The run that made the candidate.
    pub run: RunId,
    /// The name that the approver gave.
    pub by: String,
    /// The account that ran the command.
    pub account: String,
    /// By the approver's clock.
    pub unix_ms: u64,
}

impl Record {
    /// The run whose candidate waits for approval, or is being adopted.
    pub fn waiting(&self) -> Option<&Run> {
        self.set_aside.as_ref().or(self.active_run().filter(|run| run.is_held()))
    }

    /// Whether a candidate is set aside whose rows are older than every kept version's. Only its weights are then kept, so
    /// that an erased customer's data leaves it when it would have left a version.
    pub fn has_outlived_candidate(&self) -> bool {
        let is_outlived = |run: &Run| self.serving.kept().all(|it| it.manifest.contents.run > run.id);
        self.serving.active.is_some() && self.set_aside.as_ref().is_some_and(is_outlived)
    }

    /// The run whose weights the active run adopts.
    pub fn adopted(&self) -> Option<&Run> {
        let approval = self.active_run()?.approval.as_ref()?;
        self.set_aside.as_ref().filter(|run| run.id == approval.run)
    }

    /// Where a refresh or a refit takes its weights from, unless it goes back to [earlier ones](Run::weights_of).
    pub fn weights(&self) -> Option<Candidate> {
        match self.adopted() {
            Some(adopted) => adopted.candidate.clone(),
            None => self.serving.active.as_ref().map(Publication::candidate),
        }
    }

    /// Whether the active run is to publish towers that were trained after the served ones.
    pub fn brings_new_towers(&self) -> bool {
        self.adopted().or(self.active_run()).is_some_and(|run| matches!(run.job, Job::Train { .. }))
    }

    /// Whether the active run, which seals under these towers, has new ones or goes back to earlier ones.
    pub fn changes_towers_to(&self, towers: &[Digest]) -> bool {
        self.brings_new_towers()
            || self.serving.active.as_ref().is_some_and(|it| it.manifest.contents.towers != towers)
    }

    /// Ends the run that is held, and keeps its candidate waiting.
    pub fn put_aside(&mut self) {
        assert!(self.set_aside.is_none() && self.run_mut().is_held(), "one candidate waits at a time");
        self.end(Outcome::SetAside);
        self.set_aside = self.runs.last().cloned();
    }

    /// Drops the candidate that is set aside, unless it is being adopted.
    pub fn turn_down(&mut self) {
        if self.adopted().is_none()
            && let Some(run) = self.set_aside.take()
        {
            self.rejected = Some(Rejection { run: run.id, reason: NOT_APPROVED.into() });
        }
    }

    /// Prepares for a run that an operator has ordered. Unless it adopts the waiting candidate, that is turned down.
    pub(super) fn make_way_for(&mut self, run: &mut Run) {
        let waiting = self.set_aside.as_ref().map(|it| it.id);
        run.approval.take_if(|approval| run.job != Job::Refresh || Some(approval.run) != waiting);
        run.is_exempt = run.approval.is_some();
        if run.approval.is_none() {
            self.turn_down();
        }
    }
}
