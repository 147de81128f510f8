//! Which version is served, and what training is doing.

use std::{collections::BTreeMap, mem, time::Duration};

use charter::{Digest, LabelPrivacy, MemberId, MemberSet, Night, RunId, Step, Version};
use cluster::{
    ledger::{Entry, Revision},
    quota::Breach,
};
use commit::{Job, Order, Outcome, Record, Rejection, Run, Serving, Stage, overlay::Origin};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::Operator;
use crate::{
    clock,
    ledger::{
        heartbeat::Heartbeat,
        keys::{self, GATEWAYS, GatewayStatus, HEARTBEATS, ORDER, PULSE, Pause, Pulse, ReadError},
        mirror,
    },
};

/// A pulse that looks older than this may only show skewed clocks, so we watch this long for a newer one.
const SUSPECT_PULSE: Duration = Duration::from_millis(700);
const RESUMING: &str = "resuming after a fault, once every member has loaded and checked its table";
const WATCH_EVERY: Duration = Duration::from_millis(100);
/// A gateway registers four times a second.
const REGISTRATION_PATIENCE: Duration = Duration::from_secs(3);
const LIST_EVERY: Duration = Duration::from_millis(25);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub version: Option<Version>,
    /// The ledger names a version, which is not shown because no gateway has confirmed that it is the newest.
    pub version_is_unconfirmed: bool,
    /// The newest that gateways have been told to serve.
    pub revision: charter::Revision,
    /// The members whose updates are not being served as they come, each with the reason.
    pub lagging: BTreeMap<String, String>,
    pub model_digest: Option<Digest>,
    /// How long it has been served, by this machine's clock.
    pub version_age_seconds: Option<u64>,
    /// Whether it has been served for so long that a nightly run must have been missed.
    pub version_is_old: bool,
    /// The served version's members that the charter no longer has. They are missing from every answer.
    pub expelled: Vec<String>,
    /// The versions that a rollback can return to.
    pub past_versions: Vec<Version>,
    /// There is none before the first draw of noisy labels.
    pub label_privacy: Option<LabelPrivacy>,
    /// The last candidate that the gates rejected, unless a version has been published since.
    pub rejected: Option<Rejection>,
    /// When the schedule's next night begins, by this machine's clock.
    pub next_night: Option<Night>,
    pub training: Training,
    /// The quotas that members have lately exceeded at the bank's coordinators and gateways.
    pub quota_breaches: Vec<QuotaBreach>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuotaBreach {
    /// The coordinator or gateway that saw it.
    pub node: String,
    #[serde(flatten)]
    pub breach: Breach,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Training {
    pub run: Option<RunId>,
    pub state: State,
    pub committed_step: Step,
    pub waiting_for: Vec<String>,
    pub paused_since_unix_ms: Option<u64>,
    /// Why the run is paused, resuming or halted, or that it was cancelled or its candidate rejected.
    pub reason: Option<String>,
    pub warning: Option<String>,
    pub stage: Option<Stage>,
    /// The members that have yet to finish their part of this stage.
    pub working: Vec<String>,
    pub step: Step,
    pub steps: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    #[default]
    Idle,
    Running,
    Paused,
    Halted,
}

impl Operator {
    pub async fn status(&self) -> Result<Status, ReadError> {
        let quota_breaches = self.quota_breaches().await?;
        let ((mut status, seen), (head, _)) = (self.look().await?, keys::overlay(&self.ledger).await?);
        if let Some(active) = &seen.record.serving.active {
            let origin = Origin::of(active, &self.charter.label_holder);
            for member in head.summary.behind(&origin).iter() {
                let reason = status.lagging.entry(origin.members[member.index()].clone());
                reason.or_insert_with(|| "has yet to catch up with the served version".into());
            }
        }
        Ok(Status { quota_breaches, revision: head.revision, ..status })
    }

    /// As [`Self::status`], but with a version only if a gateway registers meanwhile. If the ledger and the bank's store
    /// have both been put back, the floors in the ledger are as old as they are, and only a running gateway knows better.
    pub async fn vouched_status(&self) -> Result<Status, ReadError> {
        let status = self.status().await?;
        let Some(version) = status.version else { return Ok(status) };
        let newest = |entries: &[Entry]| entries.iter().map(|entry| entry.revision).max();
        let (first, began) = (newest(&self.ledger.list(GATEWAYS).await?), clock::now());
        while first.is_some() && clock::now().since(began) < REGISTRATION_PATIENCE {
            sleep(LIST_EVERY).await;
            let entries = self.ledger.list(GATEWAYS).await?;
            // Another connection may lead to a restored ledger, whose entries are new only to us.
            if newest(&entries) > first && self.ledger.unbroken_since() <= began {
                let is_passed = entries.iter().any(|entry| GatewayStatus::of(entry).floor.version > version);
                return if is_passed { self.status().await } else { Ok(status) };
            }
        }
        let (version, model_digest, version_age_seconds) = (None, None, None);
        Ok(Status { version, model_digest, version_age_seconds, version_is_unconfirmed: true, ..status })
    }

    async fn quota_breaches(&self) -> Result<Vec<QuotaBreach>, ReadError> {
        let mut found = Vec::new();
        for beat in self.ledger.list(HEARTBEATS).await?.iter().filter_map(Heartbeat::of) {
            // A node that has died leaves its last heartbeat behind, so what that reports must age here.
            let age = beat.age().as_secs();
            for mut breach in beat.breaches {
                breach.seconds_ago += age;
                found.push(QuotaBreach { node: beat.name.clone(), breach });
            }
        }
        found.retain(|found| found.breach.seconds_ago < Breach::REMEMBERED.as_secs());
        Ok(found)
    }

    pub(super) async fn look(&self) -> Result<(Status, Seen), ReadError> {
        let (order, order_revision) = keys::read(&self.ledger, ORDER).await?;
        let (pulse, beat) = keys::read::<Pulse>(&self.ledger, PULSE).await?;
        let mut pulse = pulse.unwrap_or_default();
        // The floors come first, or a switch between the two reads would make the record look old.
        let floors = keys::floors(&self.ledger).await?;
        let (record, stale) = self.newest_record().await?;
        let forgotten = floors.iter().filter(|it| it.is_above(&record.serving)).map(|it| it.version).max();
        if stale {
            pulse.refusal = Some(mirror::STALE_LEDGER.into());
        }
        let seen = Seen { record, order, order_revision, refusal: pulse.refusal.clone(), forgotten };
        if seen.active().is_some() {
            let read = || keys::read(&self.ledger, PULSE);
            if pulse.members.is_empty() {
                pulse.members = self.charter.member_names();
            }
            let bank = pulse.members.iter().position(|name| *name == self.charter.label_holder);
            pulse.pause =
                pause_now((pulse.clone(), beat), read, MemberId(bank.unwrap_or_default() as u8)).await?;
        }
        // The leader has found the ledger old, and the bank's copy could not be read from here.
        let is_unknown = !stale && pulse.refusal.as_deref() == Some(mirror::STALE_LEDGER);
        let serving = if is_unknown { &Serving::default() } else { &seen.record.serving };
        let active = serving.active.as_ref().filter(|_| forgotten.is_none());
        let published = active.and(seen.record.published_unix_ms);
        let age =
            published.map(|published| Duration::from_millis(clock::unix_ms().saturating_sub(published)));
        let members = serving.active.iter().flat_map(|active| &active.manifest.contents.members);
        let status = Status {
            expelled: members.filter(|name| self.charter.member(name).is_none()).cloned().collect(),
            version_age_seconds: age.map(|age| age.as_secs()),
            version_is_old: age > Some(self.charter.max_version_age()),
            version: active.map(|active| active.version),
            version_is_unconfirmed: false,
            revision: charter::Revision(0),
            lagging: mem::take(&mut pulse.lagging),
            model_digest: active.map(|active| active.candidate().model_digest()),
            past_versions: serving.past.iter().map(|past| past.version).collect(),
            label_privacy: seen.record.label_privacy(),
            rejected: seen.record.rejected.clone(),
            next_night: self.charter.schedule.as_ref().map(|it| it.after(it.night(clock::unix_ms()))),
            training: self.training(&seen, pulse),
            quota_breaches: Vec::new(),
        };
        Ok((status, seen))
    }

    fn training(&self, seen: &Seen, pulse: Pulse) -> Training {
        let latest = seen.active().map(|(run, _)| run).or(seen.record.runs.last().map(|run| run.id));
        let run = seen.record.runs.last().filter(|run| Some(run.id) == latest);
        let inputs = run.and_then(|run| run.inputs.as_ref());
        let committed_step = run.map_or(Step(0), Run::committed_step);
        let mut training = Training {
            run: latest,
            committed_step,
            step: committed_step,
            steps: inputs.map_or(0, |inputs| inputs.steps),
            warning: run.and_then(Run::warning),
            stage: seen.active().map(|_| run.map_or(Stage::Ingest, Run::stage)),
            ..Training::default()
        };
        let outcome = match (run.and_then(|run| run.outcome.clone()), seen.below_the_floor()) {
            (halted @ Some(Outcome::Halted { .. }), _) => halted,
            (_, Some(reason)) if seen.active().is_none() => Some(Outcome::Halted { reason }),
            (outcome, _) => outcome,
        };
        (training.state, training.reason) = match (pulse.refusal.clone(), outcome, pulse.pause.clone()) {
            (Some(reason), ..) | (_, Some(Outcome::Halted { reason }), _) => (State::Halted, Some(reason)),
            (_, Some(Outcome::Cancelled), _) => (State::Idle, Some("cancelled".into())),
            (_, Some(Outcome::Rejected { reason }), _) => (State::Idle, Some(format!("rejected: {reason}"))),
            _ if seen.active().is_none() => (State::Idle, None),
            (.., Some(pause)) => {
                training.waiting_for = pulse.names(pause.members);
                training.paused_since_unix_ms = Some(pause.since_unix_ms);
                (State::Paused, Some(pause.reason))
            }
            (.., None) => {
                (State::Running, (pulse.resuming_at == Some(committed_step)).then(|| RESUMING.into()))
            }
        };
        if seen.active().is_some() && Some(pulse.run) == latest {
            training.step = pulse.step;
            training.working = pulse.names(pulse.working);
        }
        training
    }
}

/// Believes a pulse that looks old only once two more have followed it, since the first may have been
/// on its way since long before we looked.
async fn pause_now<F: Future<Output = Result<(Option<Pulse>, Revision), ReadError>>>(
    (mut pulse, mut beat): (Pulse, Revision),
    read: impl Fn() -> F,
    bank: MemberId,
) -> Result<Option<Pause>, ReadError> {
    let looks_old =
        |pulse: &Pulse| Duration::from_millis(clock::unix_ms().abs_diff(pulse.at_unix_ms)) > SUSPECT_PULSE;
    let (mut followers, mut changed) = (0, Instant::now());
    while followers < 2 && looks_old(&pulse) {
        sleep(WATCH_EVERY).await;
        let still_for = changed.elapsed();
        let (later, later_beat) = read().await?;
        if later_beat != beat {
            (pulse, beat) = (later.unwrap_or_default(), later_beat);
            (followers, changed) = (followers + 1, Instant::now());
        } else if still_for >= SUSPECT_PULSE {
            let (members, reason) = (MemberSet::only(bank), "no coordinator is leading".into());
            return Ok(Some(Pause { members, reason, since_unix_ms: pulse.at_unix_ms }));
        }
    }
    Ok(pulse.pause)
}

/// One look at the ledger.
pub(super) struct Seen {
    pub record: Record,
    pub order: Option<Order>,
    pub order_revision: Revision,
    pub refusal: Option<String>,
    /// A version that gateways remember to have been served, and that the record has not reached.
    pub forgotten: Option<Version>,
}

impl Seen {
    /// Why the gateways refuse the record's version, if they do.
    pub fn below_the_floor(&self) -> Option<String> {
        self.forgotten.map(|version| {
            format!(
                "version {version} has been served, and the ledger has forgotten it, so the gateways refuse; \
                 run `tribunal train`, and see \"An old ledger\" in docs/recovery.md"
            )
        })
    }

    /// The run that is under way, or ordered and about to be.
    pub fn active(&self) -> Option<(RunId, Job)> {
        let ordered = self.order.as_ref().filter(|order| self.record.awaits(order));
        self.record.active_run().map(|run| (run.id, run.job)).or(ordered.map(|order| (order.run, order.job)))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// The pause that is shown if every pulse is from 1970 and names none, and only so many more arrive.
    async fn pause_after(more_pulses: i64) -> Option<Pause> {
        let beat = Cell::new(0);
        let read = async || {
            beat.set(more_pulses.min(beat.get() + 1));
            Ok((Some(Pulse::default()), Revision(beat.get())))
        };
        pause_now((Pulse::default(), Revision(0)), read, MemberId(0)).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn one_pulse_that_lands_late_does_not_make_a_run_running() {
        assert_eq!(pause_after(1).await.unwrap().reason, "no coordinator is leading");
    }

    #[tokio::test(start_paused = true)]
    async fn a_leader_with_a_wrong_clock_is_believed_while_it_keeps_beating() {
        assert!(pause_after(i64::MAX).await.is_none());
    }
}
