//! Ordering, following and cancelling runs. A run outlives the command that ordered it.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use charter::{Digest, Epsilon, MemberSet, RunId, Version};
use cluster::{folders, shards::Source, wire};
use commit::{Approval, Clearance, Job, Order, Outcome, Run, Stage};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{
    Operator, Status, Training,
    approval::{decided, waiting_for_approval},
    status::Seen,
};
use crate::{
    ledger::keys::{GATEWAYS, ORDER, ReadError, gateway_status},
    reports::Which,
};

pub(super) const POLL: Duration = Duration::from_millis(100);
/// A gateway that has not taken up a new version by then has died or frozen since the switch.
const UPTAKE_PATIENCE: Duration = Duration::from_secs(2);
/// Pauses that add up to this are more than a standby taking over.
const STALLED: Duration = Duration::from_secs(10);

pub const LABELS_NOT_NOISY: &str = "label privacy is off, so there are only true labels, and those never leave the \
    bank; amend the charter's `privacy.label_epsilon`, or let members grade on outcomes of their own";

/// What a command hears while it waits: how its run is doing, or why the ledger cannot be read.
pub(super) type Progress<'a> = Result<&'a Training, &'a ReadError>;

/// A run that ended with its version served.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Published {
    pub version: Version,
    pub steps: u64,
    /// The labelled rows if the run trained, and otherwise the rows that it sealed.
    pub rows: u64,
    /// How many labelled rows were kept from training, to measure the candidate on.
    pub held_out: u64,
    pub seconds: f64,
    pub model_digest: Digest,
    pub stage_seconds: BTreeMap<Stage, f64>,
    /// The share of the roster that each member has a record of. A rollback reads no table, and has none.
    pub matched: BTreeMap<String, f64>,
    /// The share of the loans that found a row in each member's dated history.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub matched_loans: BTreeMap<String, f64>,
    pub warning: Option<String>,
    pub approval: Option<Approval>,
}

/// What the operator has looked into, and lets a run pass.
#[derive(Clone, Default)]
pub struct Waivers {
    /// The run does not stop at changes in these members' data.
    pub accepted_changes: MemberSet,
    pub cleared: Option<Clearance>,
    /// A refresh goes back to this version's weights.
    pub weights_of: Option<Version>,
    /// A rollback may serve a version that reads a column which has since been banned.
    pub accepts_banned_columns: bool,
}

impl Operator {
    /// Has `job` carried out, and waits through any fault until its version is served. Training
    /// attaches to an active training. Otherwise the job waits for the active run to end, unless that gives way to a
    /// rollback.
    pub async fn run(&self, job: Job, report: impl Fn(Progress)) -> anyhow::Result<Published> {
        self.run_waiving(job, Waivers::default(), report).await
    }

    /// Like [`Self::run`], but the run that it orders has these waivers.
    pub async fn run_waiving(
        &self,
        job: Job,
        waivers: Waivers,
        report: impl Fn(Progress),
    ) -> anyhow::Result<Published> {
        let run = self.follow(job, &waivers, report).await?;
        ensure!(
            (waivers.cleared.is_none() || run.cleared == waivers.cleared)
                && run.weights_of == waivers.weights_of,
            "another order came first; try again"
        );
        self.served(&run).await
    }

    pub(super) async fn served(&self, ended: &Run) -> anyhow::Result<Published> {
        let published = published(ended)?;
        timeout(UPTAKE_PATIENCE, self.taken_up(published.version)).await.ok();
        // A backup from the very end of a switch leaves the coordinator no choice but to finish it.
        if let Some(reason) = self.look().await.ok().and_then(|(_, seen)| seen.below_the_floor()) {
            bail!("run {} has ended with version {}, but {reason}", ended.id, published.version);
        }
        Ok(published)
    }

    /// The noisy labels that training uses, as a Parquet file. Customers who have none yet get theirs now.
    pub async fn noisy_labels(&self, report: impl Fn(Progress)) -> anyhow::Result<Bytes> {
        ensure!(self.charter.privacy.label_epsilon != Epsilon::Off, LABELS_NOT_NOISY);
        let run = self.follow(Job::ExportLabels, &Waivers::default(), report).await?;
        let Some(Outcome::Exported(digest)) = run.outcome else { return Err(failure(&run)) };
        Ok(self.store.cut(&folders::exported_labels(run.id), digest).await?.file)
    }

    /// Returns the run as it ended.
    async fn follow(&self, job: Job, waivers: &Waivers, report: impl Fn(Progress)) -> anyhow::Result<Run> {
        let (mut ordered, mut following, mut stalled) = (None, None, Duration::ZERO);
        loop {
            let (status, seen) = self.look_patiently(&report).await?;
            let number_of = |run| seen.record.number_of(run);
            (ordered, following) = (ordered.map(number_of), following.map(number_of));
            // A night's run, or another order, may have taken the number after this order was seen to wait for it.
            let is_another_job = |run: &Run| {
                run.job != job && !matches!((job, run.job), (Job::Train { .. }, Job::Train { .. }))
            };
            following.take_if(|id| seen.record.runs.iter().any(|run| run.id == *id && is_another_job(run)));
            let ours = |&(run, its): &(RunId, Job)| Some(run) == ordered && its == job;
            let set_aside = seen.record.set_aside.as_ref();
            let attaches = set_aside
                .map(|run| (run.id, run.job))
                .or(seen.active())
                .filter(|&(_, its)| matches!((job, its), (Job::Train { .. }, Job::Train { .. })));
            // A rollback does not wait for approval of another run, nor for a member that holds it up.
            let Training { stage, waiting_for, .. } = &status.training;
            if waiting_for.iter().any(|member| *member != self.charter.label_holder) {
                stalled += POLL;
            }
            let gives_way = stalled > STALLED || *stage == Some(Stage::Approval);
            let is_rollback = matches!(job, Job::Rollback { .. });
            let is_its_turn = match seen.active() {
                Some(_) => is_rollback && gives_way,
                None => is_rollback || set_aside.is_none(),
            };
            let mut known = seen.record.runs.iter().map(|run| (run.id, run.job)).chain(seen.active());
            if let (None, Some((run, its))) = (following, known.find(ours).or(attaches)) {
                require_flags(&seen, (run, its), job, waivers)?;
                following = Some(run);
            }
            match following {
                Some(run) if set_aside.is_some_and(|it| it.id == run) => {
                    return self.outcome_of(seen, report).await;
                }
                Some(run) if seen.active().is_none_or(|(active, _)| active != run) => {
                    return ended(&seen, run);
                }
                None if is_its_turn => ordered = Some(self.order(job, waivers.clone(), &seen).await?),
                None if let Some(run) = set_aside => report(Ok(&waiting_for_approval(run, &self.charter))),
                // Until the leader has taken the order up, the status is that of the run before.
                _ if stage.is_none() => {}
                _ => report(Ok(&status.training)),
            }
            sleep(POLL).await;
        }
    }

    /// Waits out an outage of the ledger. It fails only if the leader refuses to work.
    pub(super) async fn look_patiently(&self, report: impl Fn(Progress)) -> anyhow::Result<(Status, Seen)> {
        // A look holds several records, and each caller's future would otherwise carry them on its stack.
        let look = async || Box::pin(self.look()).await.inspect_err(|error| report(Err(error)));
        match cluster::retry::until_ok(POLL, look).await {
            (_, Seen { refusal: Some(refusal), .. }) => bail!(refusal),
            looked => Ok(looked),
        }
    }

    /// Until a gateway has seen that the switch is over, it holds no lease, and cannot outlive the ledger.
    async fn taken_up(&self, version: Version) {
        let serves = |entry| gateway_status(&entry).serving >= Some(version);
        while !self.ledger.list(GATEWAYS).await.is_ok_and(|entries| entries.into_iter().all(serves)) {
            sleep(POLL / 4).await;
        }
    }

    /// Returns the number that the run will have, if this order is the one that the ledger took.
    async fn order(&self, job: Job, waivers: Waivers, seen: &Seen) -> anyhow::Result<RunId> {
        let serving = &seen.record.serving;
        match job {
            Job::Train { .. } | Job::ExportLabels => {}
            Job::Refit | Job::Refresh => {
                ensure!(serving.active.is_some(), "there are no weights to refresh yet; run `tribunal train`")
            }
            Job::Rollback { to } => {
                let kept: Vec<_> = serving.kept().map(|kept| kept.version.0).collect();
                ensure!(kept.contains(&to.0), "version {to} is not kept; choose one of {kept:?}");
                if let Some(version) =
                    serving.kept().find(|it| it.version == to && !waivers.accepts_banned_columns)
                {
                    let report = self.reports().get(Which::Version(to)).await.ok().flatten();
                    let banned =
                        crate::bans::broken_by(&self.store, &self.charter, version, report.as_ref()).await;
                    ensure!(
                        banned.is_empty(),
                        "version {to} may read `{}`, which the charter has since banned; choose a later version, or give \
                         `--accept-banned-columns` to serve it until the next `tribunal train`",
                        banned.join("`, `")
                    );
                }
            }
        }
        serving.permits(job, &self.charter, &self.earlier_charters(serving.active.as_ref()).await?)?;
        let Waivers { accepted_changes, cleared, weights_of, .. } = waivers;
        if let Some(version) = weights_of {
            crate::weights::require_usable(&self.store, serving, &self.charter, version).await?;
        }
        let charter = (!accepted_changes.is_empty() || cleared.is_some()).then(|| self.charter.digest());
        let order = Order {
            accepted_changes,
            cleared,
            weights_of,
            charter,
            ..Order::new(seen.record.last_run().next(), job)
        };
        // Whether this was written shows in the next look.
        self.ledger.put(ORDER, wire::json(&order), &[(ORDER, seen.order_revision)]).await.ok();
        Ok(order.run)
    }

    /// Turns down the candidate that waits, or else cancels the active run, unless the `chosen` run says which. It waits
    /// for the outcome, since it may have been too late to stop the version.
    pub async fn cancel(&self, chosen: Option<RunId>) -> anyhow::Result<(RunId, Outcome)> {
        let (_, seen) = self.look().await?;
        let mut open = seen.record.waiting().map(|run| (run.id, run.job)).into_iter().chain(seen.active());
        let (run, job) =
            open.find(|&(run, _)| chosen.is_none_or(|it| it == run)).with_context(|| match chosen {
                Some(run) => format!("run {run} is not active, and has no candidate that waits"),
                None => "no run is active".into(),
            })?;
        let mut was_set_aside = None;
        loop {
            let (_, seen) = self.look().await?;
            let (record, run) = (&seen.record, seen.record.number_of(run));
            match record.set_aside.as_ref().filter(|it| it.id == run) {
                Some(set_aside) => was_set_aside = Some(set_aside.clone()),
                None => {
                    let ended =
                        was_set_aside.clone().map(|run| decided(record, run)).or(ended(&seen, run).ok());
                    if let Some(outcome) = ended.and_then(|run| run.outcome) {
                        return Ok((run, outcome));
                    }
                }
            }
            // Cancelling a candidate's adoption turns it down too.
            let adoption = record.adopted().filter(|it| it.id == run).and(seen.active());
            let (run, job) = adoption.unwrap_or((run, job));
            let cancellation = Order { cancelled: true, ..Order::new(run, job) };
            if seen.order.as_ref() != Some(&cancellation) {
                self.ledger.put(ORDER, wire::json(&cancellation), &[(ORDER, seen.order_revision)]).await?;
            }
            sleep(POLL).await;
        }
    }
}

/// Fails if another command ordered this run, and without something that this one was asked for.
fn require_flags(seen: &Seen, (run, its): (RunId, Job), job: Job, waivers: &Waivers) -> anyhow::Result<()> {
    let begun = seen
        .record
        .runs
        .iter()
        .chain(&seen.record.set_aside)
        .find(|it| it.id == run)
        .map(|it| it.accepted_changes);
    let accepted = begun.or(seen.order.as_ref().map(|it| it.accepted_changes)).unwrap_or_default();
    let flag = match job {
        Job::Train { epochs: Some(_) } if job != its => "--epochs",
        _ if !waivers.accepted_changes.iter().all(|member| accepted.contains(member)) => {
            "--accept-data-change"
        }
        _ => return Ok(()),
    };
    bail!(
        "run {run} is under way, and was not ordered with this `{flag}`; wait for it to end, or run `tribunal cancel`, \
        and then try again"
    )
}

pub(super) fn ended(seen: &Seen, run: RunId) -> anyhow::Result<Run> {
    let ended = seen.record.runs.iter().find(|ended| ended.id == run).cloned();
    ended
        .map(|run| decided(&seen.record, run))
        .with_context(|| format!("the ledger no longer lists run {run}"))
}

/// Why a run did not do its job.
fn failure(run: &Run) -> anyhow::Error {
    let id = run.id;
    match &run.outcome {
        Some(Outcome::Halted { reason }) => anyhow!("run {id} halted: {reason}"),
        Some(Outcome::Rejected { reason }) => {
            anyhow!("the candidate of run {id} was rejected: {reason}; see `tribunal report --run {id}`")
        }
        _ => anyhow!("run {id} was cancelled"),
    }
}

fn published(run: &Run) -> anyhow::Result<Published> {
    let (Some(Outcome::Served), Some(version), Some(candidate)) = (&run.outcome, run.version, &run.candidate)
    else {
        return Err(failure(run));
    };
    let reached = &run.reached_unix_ms;
    let spans = reached.iter().zip(reached.values().skip(1));
    let stage_seconds: BTreeMap<_, _> =
        spans.map(|((&stage, &began), ended)| (stage, ended.saturating_sub(began) as f64 / 1000.0)).collect();
    let inputs = run.inputs.as_ref();
    Ok(Published {
        version,
        steps: run.committed_step().0,
        rows: inputs
            .map_or(0, |inputs| if inputs.steps > 0 { inputs.labelled_rows } else { inputs.customers }),
        held_out: inputs.map_or(0, |inputs| inputs.held_out_rows),
        seconds: (stage_seconds.values().sum::<f64>() * 1000.0).round() / 1000.0,
        model_digest: candidate.model_digest(),
        stage_seconds,
        matched: run.matched(),
        matched_loans: run.matched_loans(),
        warning: run.warning(),
        approval: run.approval.clone(),
    })
}
