//! Which version is served, and what training is doing.

use std::{collections::BTreeMap, mem, time::Duration};

use charter::{Digest, LabelPrivacy, MemberId, MemberSet, Night, Publication, RunId, Step, Version};
use cluster::{
    ledger::{Entry, LedgerRevision},
    quota::Breach,
    work::Headcount,
};
use commit::{Floor, Job, Order, Outcome, Phase, Record, Rejection, Run, Serving, Stage, overlay::Origin};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{Operator, SlowNode};
use crate::{
    clock,
    ledger::{
        heartbeat::Heartbeat,
        keys::{self, COPIED, HEARTBEATS, ORDER, PULSE, Pause, Pulse, ReadError},
        mirror,
        vouching::Watch,
    },
};

/// A pulse that looks older than this may only show skewed clocks, so we watch this long for a newer one.
const SUSPECT_PULSE: Duration = Duration::from_millis(700);
const RESUMING: &str = "resuming after a fault, once every member has loaded and checked its table";
pub(super) const WATCH_EVERY: Duration = Duration::from_millis(100);
/// Gateways and the leader write several times a second. This is how long they have to vouch for the ledger.
const VOUCHING_PATIENCE: Duration = Duration::from_secs(3);
const VOUCHING_POLL: Duration = Duration::from_millis(20);
/// How long a decided switch has to end, before the version is shown as unconfirmed. The console waits little longer.
const SWITCH_PATIENCE: Duration = Duration::from_secs(1);
/// A living node writes its heartbeat twice in this time.
pub(super) const HEARTBEAT_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub version: Option<Version>,
    /// The ledger names a version, which is left out because it is being replaced, or no running node has vouched that
    /// it is the newest.
    #[serde(default)]
    pub version_is_unconfirmed: bool,
    /// The newest that gateways have been told to serve.
    pub revision: charter::Revision,
    /// The members whose updates are not being served as they come, each with the reason.
    pub lagging: BTreeMap<String, String>,
    /// By member, how many erasures it has that the bank has lost, and cannot take back since it has changed its key.
    #[serde(default)]
    pub lost_erasures: BTreeMap<String, u64>,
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
    /// How many candidates a gate on the AUC has judged. Each verdict shows a held-out label by up to ε.
    #[serde(default)]
    pub auc_verdicts: u64,
    /// The last candidate that the gates rejected, unless a version has been published since.
    pub rejected: Option<Rejection>,
    /// The run whose candidate waits for approval.
    #[serde(default)]
    pub candidate: Option<RunId>,
    /// When the schedule's next night begins, by this machine's clock.
    pub next_night: Option<Night>,
    pub training: Training,
    /// The quotas that members have lately exceeded at the bank's coordinators and gateways.
    pub quota_breaches: Vec<QuotaBreach>,
    /// By member, if it has any.
    #[serde(default)]
    pub workers: BTreeMap<String, Headcount>,
    #[serde(default)]
    pub slow: Vec<SlowNode>,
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
    /// The last run that has begun.
    pub run: Option<RunId>,
    pub state: State,
    /// The last step whose commit is both in the ledger and in the bank's store.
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

impl Status {
    /// This status without its version, since the ledger may have forgotten a later one.
    #[must_use]
    pub fn unconfirmed(self) -> Self {
        let (version, revision, model_digest, version_age_seconds) = Default::default();
        let version_is_unconfirmed = self.version_is_unconfirmed || self.version.is_some();
        Self { version, version_is_unconfirmed, revision, model_digest, version_age_seconds, ..self }
    }
}

/// The revisions at which a reader that keeps looking has lately seen the heartbeats that look old.
#[derive(Default)]
pub struct Glances(Vec<(Instant, String, LedgerRevision)>);

impl Glances {
    /// Whether this heartbeat has lately been written again.
    fn is_renewed(&mut self, Entry { key, revision, .. }: &Entry) -> bool {
        self.0.retain(|(at, ..)| at.elapsed() < 2 * HEARTBEAT_PATIENCE);
        self.0.push((Instant::now(), key.clone(), *revision));
        self.0.iter().any(|it| it.1 == *key && it.2 != *revision)
    }
}

impl Operator {
    pub async fn status(&self) -> Result<Status, ReadError> {
        self.status_after(None).await
    }

    /// With earlier glances to compare, it does not wait to see which nodes are alive.
    pub async fn status_after(&self, glances: Option<&mut Glances>) -> Result<Status, ReadError> {
        let (quota_breaches, slow) = tokio::join!(self.quota_breaches(glances), self.slow_nodes());
        let (quota_breaches, slow) = (quota_breaches?, slow?);
        let ((mut status, mut seen), began) = (self.look().await?, Instant::now());
        while status.version_is_unconfirmed && began.elapsed() < SWITCH_PATIENCE {
            sleep(VOUCHING_POLL).await;
            (status, seen) = self.look().await?;
        }
        let (head, _) = keys::overlay(&self.ledger).await?;
        if let Some(active) = &seen.record.serving.active {
            let origin = Origin::of(active, &self.charter.label_holder);
            for member in head.summary.behind(&origin).iter() {
                let reason = status.lagging.entry(origin.members[member.index()].clone());
                reason.or_insert_with(|| "has yet to catch up with the served version".into());
            }
        }
        status.workers = self.workers().await?;
        Ok(Status { quota_breaches, slow, revision: head.revision, ..status })
    }

    /// The status, with no version unless a running node [vouches](crate::ledger::vouching) for the ledger.
    pub async fn confirmed_status(&self) -> Result<Status, ReadError> {
        let mut watch = Watch::new(self.ledger.clone());
        let (is_published, began) = (self.newest_record().await?.0.serving.active.is_some(), Instant::now());
        let mut has_waited = !is_published;
        loop {
            watch.look().await?;
            if has_waited || watch.is_vouched_for() {
                let status = self.status().await?;
                if !status.version_is_unconfirmed && (status.version.is_none() || watch.is_vouched_for()) {
                    return Ok(status);
                }
                if began.elapsed() > VOUCHING_PATIENCE {
                    return Ok(status.unconfirmed());
                }
            }
            has_waited = began.elapsed() > VOUCHING_PATIENCE;
            sleep(VOUCHING_POLL).await;
        }
    }

    async fn quota_breaches(&self, mut glances: Option<&mut Glances>) -> Result<Vec<QuotaBreach>, ReadError> {
        let (mut found, patience) = (Vec::new(), Instant::now() + HEARTBEAT_PATIENCE);
        for entry in self.ledger.list(HEARTBEATS).await? {
            let Some(beat) = Heartbeat::of(&entry) else { continue };
            // A node that has died leaves its last heartbeat behind, so what that reports must age here.
            let mut age = beat.age().as_secs();
            let is_too_old = |breach: &Breach| breach.seconds_ago + age >= Breach::REMEMBERED.as_secs();
            // Or only its date is wrong, and it will soon write another.
            if age > HEARTBEAT_PATIENCE.as_secs() && beat.breaches.iter().any(is_too_old) {
                let is_alive = match &mut glances {
                    Some(glances) => glances.is_renewed(&entry),
                    None => self.is_renewed_by(&entry, patience).await?,
                };
                if is_alive {
                    age = 0;
                }
            }
            for mut breach in beat.breaches {
                breach.seconds_ago += age;
                found.push(QuotaBreach { node: beat.name.clone(), breach });
            }
        }
        found.retain(|found| found.breach.seconds_ago < Breach::REMEMBERED.as_secs());
        Ok(found)
    }

    async fn is_renewed_by(&self, entry: &Entry, deadline: Instant) -> Result<bool, ReadError> {
        loop {
            let is_renewed =
                self.ledger.get(&entry.key).await?.is_some_and(|it| it.revision != entry.revision);
            if is_renewed || Instant::now() > deadline {
                return Ok(is_renewed);
            }
            sleep(WATCH_EVERY).await;
        }
    }

    pub(super) async fn look(&self) -> Result<(Status, Seen), ReadError> {
        let (order, order_revision) = keys::read(&self.ledger, ORDER).await?;
        let (pulse, beat) = keys::read::<Pulse>(&self.ledger, PULSE).await?;
        let mut pulse = pulse.unwrap_or_default();
        // The floors come first, or a switch between the two reads would make the record look old.
        let mut floors = keys::floors(&self.ledger).await?;
        floors.push(Floor { version: pulse.remembered, ..Floor::default() });
        let (record, stale) = self.newest_record().await?;
        let copied = match record.active_run().filter(|run| !run.commits.is_empty()) {
            Some(run) if stale => Some((run.id, run.committed_step())),
            Some(_) => keys::read(&self.ledger, COPIED).await?.0,
            None => None,
        };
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
        let active = unless_passed(serving, &floors);
        let published = active.and(seen.record.published_unix_ms);
        let age =
            published.map(|published| Duration::from_millis(clock::unix_ms().saturating_sub(published)));
        let members = serving.active.iter().flat_map(|active| &active.manifest.contents.members);
        let status = Status {
            expelled: members.filter(|name| self.charter.member(name).is_none()).cloned().collect(),
            version_age_seconds: age.map(|age| age.as_secs()),
            version_is_old: age > Some(self.charter.max_version_age()),
            version: active.map(|active| active.version),
            version_is_unconfirmed: is_decided(serving),
            revision: charter::Revision(0),
            lagging: mem::take(&mut pulse.lagging),
            lost_erasures: mem::take(&mut pulse.lost_erasures),
            model_digest: active.map(|active| active.candidate().model_digest()),
            past_versions: serving.past.iter().map(|past| past.version).collect(),
            label_privacy: seen.record.label_privacy(),
            auc_verdicts: seen.record.auc_verdicts,
            rejected: seen.record.rejected.clone(),
            candidate: seen.record.waiting().map(|run| run.id),
            next_night: self.charter.schedule.as_ref().map(|it| it.after(it.night(clock::unix_ms()))),
            training: self.training(&seen, pulse, copied),
            quota_breaches: Vec::new(),
            workers: BTreeMap::new(),
            slow: Vec::new(),
        };
        Ok((status, seen))
    }

    fn training(&self, seen: &Seen, pulse: Pulse, copied: Option<(RunId, Step)>) -> Training {
        // An order has no number to show until the leader has taken it up, since a forgotten run may have had that one.
        let run = seen.record.runs.last();
        let (latest, is_active) = (run.map(|run| run.id), seen.record.active_run().is_some());
        let order_waits = !is_active && seen.active().is_some() && pulse.pause.is_some();
        let inputs = run.and_then(|run| run.inputs.as_ref());
        let committed_step = run.map_or(Step(0), Run::committed_step);
        let mut training = Training {
            run: latest,
            committed_step: run.map_or(Step(0), |run| run.durable_step(copied)),
            step: committed_step,
            steps: inputs.map_or(0, |inputs| inputs.steps),
            warning: run.and_then(Run::warning),
            stage: seen.record.active_run().map(Run::stage).or(order_waits.then_some(Stage::Ingest)),
            ..Training::default()
        };
        let outcome = match (run.and_then(|run| run.outcome.clone()), seen.below_the_floor()) {
            _ if order_waits => None,
            (halted @ Some(Outcome::Halted { .. }), _) => halted,
            (_, Some(reason)) if !is_active => Some(Outcome::Halted { reason }),
            (outcome, _) => outcome,
        };
        (training.state, training.reason) = match (pulse.refusal.clone(), outcome, pulse.pause.clone()) {
            (Some(reason), ..) | (_, Some(Outcome::Halted { reason }), _) => (State::Halted, Some(reason)),
            (_, Some(Outcome::SetAside), _) => (State::Idle, Some("its candidate is set aside".into())),
            (_, Some(Outcome::Cancelled), _) => (State::Idle, Some("cancelled".into())),
            (_, Some(Outcome::Rejected { reason }), _) => (State::Idle, Some(format!("rejected: {reason}"))),
            _ if !is_active && !order_waits => (State::Idle, None),
            (.., Some(pause)) => {
                training.waiting_for = pulse.names(pause.members);
                training.paused_since_unix_ms = Some(pause.since_unix_ms);
                let preface =
                    if order_waits { "the next run has been ordered, and cannot begin: " } else { "" };
                (State::Paused, Some(format!("{preface}{}", pause.reason)))
            }
            (.., None) => {
                (State::Running, (pulse.resuming_at == Some(committed_step)).then(|| RESUMING.into()))
            }
        };
        if is_active && Some(pulse.run) == latest {
            training.step = pulse.step;
            training.working = pulse.names(pulse.working);
        }
        training
    }
}

/// Believes a pulse that looks old only once two more have followed it, since the first may have been
/// on its way since long before we looked.
async fn pause_now<F: Future<Output = Result<(Option<Pulse>, LedgerRevision), ReadError>>>(
    (mut pulse, mut beat): (Pulse, LedgerRevision),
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

/// The active version, unless a client may have seen a later one. Gateways may serve the next as soon as its switch is
/// decided, which is before the ledger has the activation or their floors.
fn unless_passed<'a>(serving: &'a Serving, floors: &[Floor]) -> Option<&'a Publication> {
    let is_passed = is_decided(serving) || floors.iter().any(|it| it.is_above_the_active(serving));
    serving.active.as_ref().filter(|_| !is_passed)
}

fn is_decided(serving: &Serving) -> bool {
    serving.next.as_ref().is_some_and(|next| next.phase == Phase::Decided)
}

/// One look at the ledger.
pub(super) struct Seen {
    pub record: Record,
    pub order: Option<Order>,
    pub order_revision: LedgerRevision,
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

    use commit::Next;

    use super::*;

    #[test]
    fn the_active_version_is_hidden_once_a_switch_is_decided_or_a_floor_has_passed_it() {
        let publication = |version| Publication { version: Version(version), ..Publication::default() };
        let next = Next { publication: publication(4), phase: Phase::Decided, voters: None };
        let serving = Serving { active: Some(publication(2)), next: Some(next), ..Serving::default() };
        let floor = |version| Floor { version: Version(version), ..Floor::default() };
        let shown = |version| unless_passed(&serving, &[floor(1), floor(version)]).map(|it| it.version);
        assert_eq!([2, 3, 4].map(shown), [None; 3]);
        let undecided = Next { phase: Phase::Yielded, ..serving.next.clone().unwrap() };
        let undecided = Serving { next: Some(undecided), ..serving.clone() };
        let shown = |version| unless_passed(&undecided, &[floor(version)]).map(|it| it.version);
        assert_eq!([2, 3].map(shown), [Some(Version(2)), None]);
        assert!(!floor(3).is_above(&serving), "the gateways may finish the switch");
    }

    /// The pause that is shown if every pulse is from 1970 and names none, and only so many more arrive.
    async fn pause_after(more_pulses: i64) -> Option<Pause> {
        let beat = Cell::new(0);
        let read = async || {
            beat.set(more_pulses.min(beat.get() + 1));
            Ok((Some(Pulse::default()), LedgerRevision(beat.get())))
        };
        pause_now((Pulse::default(), LedgerRevision(0)), read, MemberId(0)).await.unwrap()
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
