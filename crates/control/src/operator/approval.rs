//! Approving a candidate, and following one that has been set aside.

use std::{env, fs, os::unix::fs::MetadataExt};

use anyhow::{Context, ensure};
use charter::{Charter, MemberSet, RunId};
use cluster::wire;
use commit::{Approval, Job, NOT_APPROVED, Order, Outcome, Record, Run, Stage};
use tokio::time::sleep;

use super::{
    Operator, Published, State, Status, Training,
    orders::{POLL, Progress, ended},
    status::Seen,
};
use crate::{clock, ledger::keys::ORDER};

pub const AWAITS_APPROVAL: &str = "the candidate waits for approval";
/// The ledger's record must stay small.
const MAX_NAME_CHARS: usize = 100;

#[derive(Default)]
pub struct Approver {
    /// By default, the name of this process's account.
    pub by: Option<String>,
    /// What the run that adopts a candidate lets pass.
    pub accepted_changes: MemberSet,
}

impl Operator {
    /// Approves the candidate that waits, which must be the `expected` run's, and waits until its weights are served.
    pub async fn approve(
        &self,
        expected: Option<RunId>,
        Approver { by, accepted_changes }: Approver,
        report: impl Fn(Progress),
    ) -> anyhow::Result<Published> {
        let record = self.record().await?;
        let waiting = record.waiting().or(record.active_run().filter(|run| run.is_approved()));
        let waiting = waiting.context("no candidate waits for approval")?.clone();
        let id = waiting.id;
        ensure!(expected.is_none_or(|run| run == id), "the candidate that waits is that of run {id}");
        let approval = approval_of(id, by)?;
        // An adoption that had failed before this command began is tried again.
        let first_new = record.adopted().map_or(record.last_run().next(), |_| record.last_run());
        loop {
            let (Status { training, .. }, seen) = self.look_patiently(&report).await?;
            let is_set_aside = seen.record.set_aside.as_ref().is_some_and(|it| it.id == id);
            let adopts =
                |run: &&Run| run.id >= first_new && run.approval.as_ref().is_some_and(|it| it.run == id);
            let order = match (seen.record.runs.iter().find(adopts), seen.active()) {
                (Some(adoption), _) if adoption.outcome.is_some() => return self.served(adoption).await,
                (_, Some((active, job))) if active == id => Some(Order::new(id, job)),
                _ if !is_set_aside => {
                    let turned_down = Run { outcome: Some(Outcome::SetAside), ..waiting };
                    let ended = ended(&seen, id).unwrap_or_else(|_| decided(&seen.record, turned_down));
                    return self.served(&ended).await;
                }
                (_, Some(_)) => None,
                (_, None) => Some(Order {
                    accepted_changes,
                    cleared: waiting.cleared.clone(),
                    // No weights are served under another charter than the one that they were made for.
                    charter: Some(waiting.charter),
                    ..Order::new(seen.record.last_run().next(), Job::Refresh)
                }),
            };
            // A cancellation, a rollback or an approval that came first stands.
            let is_decided = |order: &Order| {
                seen.order.as_ref().is_some_and(|it| {
                    it.run > order.run
                        || it.run == id && (it.cancelled || it.approval.is_some() && !is_set_aside)
                })
            };
            if let Some(order) = order.filter(|order| !is_decided(order)) {
                let order = wire::json(&Order { approval: Some(approval.clone()), ..order });
                self.ledger.put(ORDER, order, &[(ORDER, seen.order_revision)]).await.ok();
            } else if training.stage.is_some_and(|stage| stage != Stage::Approval) {
                report(Ok(&training));
            }
            sleep(POLL).await;
        }
    }

    /// Waits until the candidate that is set aside has been served or turned down, and returns its run as it then stands.
    pub(super) async fn outcome_of(&self, mut seen: Seen, report: impl Fn(Progress)) -> anyhow::Result<Run> {
        let run = seen.record.set_aside.clone().context("no candidate is set aside")?;
        while seen.record.set_aside.as_ref().is_some_and(|it| it.id == run.id) {
            report(Ok(&waiting_for_approval(&run, &self.charter)));
            sleep(POLL).await;
            seen = self.look_patiently(&report).await?.1;
        }
        Ok(decided(&seen.record, run))
    }
}

/// A run that was set aside, and waits no longer, takes the outcome of its adoption. Any other is left as it is.
pub(super) fn decided(record: &Record, run: Run) -> Run {
    if run.outcome != Some(Outcome::SetAside) || record.set_aside.as_ref().is_some_and(|it| it.id == run.id) {
        return run;
    }
    let adopts = |it: &&Run| it.approval.as_ref().is_some_and(|approval| approval.run == run.id);
    match record.runs.iter().filter(adopts).find(|it| it.outcome == Some(Outcome::Served)).cloned() {
        Some(Run { outcome, version, approval, .. }) => Run { outcome, version, approval, ..run },
        None => Run { outcome: Some(Outcome::Rejected { reason: NOT_APPROVED.into() }), ..run },
    }
}

/// What a command shows while it waits for a candidate that is set aside.
pub(super) fn waiting_for_approval(run: &Run, charter: &Charter) -> Training {
    Training {
        run: Some(run.id),
        state: State::Paused,
        stage: Some(Stage::Approval),
        waiting_for: vec![charter.label_holder.clone()],
        paused_since_unix_ms: run.reached_unix_ms.get(&Stage::Approval).copied(),
        reason: Some(format!("{AWAITS_APPROVAL}; read `tribunal report --run {}`", run.id)),
        ..Training::default()
    }
}

fn approval_of(run: RunId, by: Option<String>) -> anyhow::Result<Approval> {
    let name = ["SUDO_USER", "USER", "LOGNAME"]
        .into_iter()
        .find_map(|it| env::var(it).ok().filter(|it| !it.is_empty()));
    let number =
        || format!("uid {}", fs::metadata("/proc/self").map_or("unknown".into(), |it| it.uid().to_string()));
    let account = name.unwrap_or_else(number);
    let by = by.unwrap_or_else(|| account.clone());
    for name in [&by, &account] {
        ensure!(
            !name.trim().is_empty()
                && name.chars().count() <= MAX_NAME_CHARS
                && !name.contains(cluster::is_control),
            "an approver's name must be one line of 1 to {MAX_NAME_CHARS} characters"
        );
    }
    Ok(Approval { run, by, account, unix_ms: clock::unix_ms() })
}
