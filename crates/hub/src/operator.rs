//! Giving orders and following runs. Both go through the ledger, so neither depends on which
//! coordinator leads, and a run outlives the command that ordered it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use charter::{Charter, Digest, MemberSet, Night, Publication, RunId, Slopes, Step, Version};
use cluster::{config::OperatorConfig, ledger::Ledger, store::Store, wire};
use commit::{Job, Order, Outcome, Record, Rejection, Run, Stage, rollout::LEASE};
use data::Roster;
use model::{Heads, Layout};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};

use crate::{
    clock,
    keys::{self, GATEWAYS, ORDER, PULSE, Pause, Pulse, RECORD, ReadError, Report},
    mirror,
    reports::Reports,
    version,
};

const POLL: Duration = Duration::from_millis(100);
/// A pulse that looks older than this by our clock is watched for as long again, by ours alone.
const SUSPECT_PULSE: Duration = Duration::from_millis(700);
/// `status` must work while the store is down. The coordinator checks the ledger against it too.
const MIRROR_PATIENCE: Duration = Duration::from_secs(1);
/// A gateway that has not taken up a new version by then has died or frozen since the switch.
const UPTAKE_PATIENCE: Duration = Duration::from_secs(2);
const NO_VERSION: &str = "no version is served yet; run `tribunal train`";

#[derive(Clone)]
pub struct Operator {
    pub charter: Arc<Charter>,
    ledger: Ledger,
    store: Store,
    /// The newest record seen, at first in the bank's store. The ledger must never be behind it.
    newest: Arc<Mutex<Option<Record>>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub version: Option<Version>,
    pub model_digest: Option<Digest>,
    /// The versions that a rollback can return to.
    pub past_versions: Vec<Version>,
    /// The ε of every draw of noisy labels so far. What has been spent is their sum.
    pub label_epsilons: Vec<String>,
    /// The last candidate that the gates rejected, unless a version has been published since.
    pub rejected: Option<Rejection>,
    /// When the schedule's next night begins, by this machine's clock.
    pub next_night: Option<Night>,
    pub training: Training,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Training {
    pub run: Option<RunId>,
    pub state: State,
    pub committed_step: Step,
    pub waiting_for: Vec<String>,
    pub paused_since_unix_ms: Option<u64>,
    /// Why the run is paused or has halted, or that it was cancelled or its candidate rejected.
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
    pub warning: Option<String>,
}

impl Operator {
    pub fn new(config: &OperatorConfig) -> anyhow::Result<Self> {
        let (charter, identity) = config.identity.load()?;
        Ok(Self::over(charter, Ledger::connect(&config.ledger, &identity)?, Store::open(&config.store)?))
    }

    pub(crate) fn over(charter: Arc<Charter>, ledger: Ledger, store: Store) -> Self {
        Self { charter, ledger, store, newest: Arc::default() }
    }

    pub async fn record(&self) -> Result<Record, ReadError> {
        Ok(keys::record(&self.ledger).await?.0)
    }

    pub async fn status(&self) -> Result<Status, ReadError> {
        Ok(self.look().await?.0)
    }

    pub async fn is_ledger_stale(&self) -> Result<bool, ReadError> {
        Ok(self.newest_record().await?.1)
    }

    pub fn reports(&self) -> Reports {
        Reports::new(self.store.clone())
    }

    pub async fn served_version(&self) -> anyhow::Result<Version> {
        self.record().await?.serving.version().context(NO_VERSION)
    }

    /// The customers of the served version.
    pub async fn roster(&self) -> anyhow::Result<Roster> {
        let served = self.record().await?.serving.active.context(NO_VERSION)?;
        let contents = served.manifest.contents;
        Ok(Roster::from_bytes(self.store.load(&version::folder(contents.run), contents.roster).await?)?)
    }

    /// The heads of a kept version, or of the served one, for an auditor.
    pub async fn heads(&self, version: Option<Version>) -> anyhow::Result<bytes::Bytes> {
        let contents = self.kept(version).await?.manifest.contents;
        Ok(self.store.load(&version::folder(contents.run), contents.heads).await?)
    }

    /// What a member needs to name its reasons under a kept version, or the served one.
    pub async fn slopes(&self, version: Option<Version>, member: &str) -> anyhow::Result<Slopes> {
        let publication = self.kept(version).await?;
        let contents = &publication.manifest.contents;
        let text = self.store.load(&version::folder(contents.run), contents.charter).await?;
        let (charter, heads) =
            (Charter::from_toml(str::from_utf8(&text)?)?, self.heads(Some(publication.version)).await?);
        let id =
            charter.member(member).with_context(|| format!("the charter has no member called {member}"))?;
        let slopes = model::slopes::of(&Heads::from_bytes(&Layout::of(&charter), &heads)?, id);
        Ok(Slopes { member: member.into(), version: publication.version, slopes, charter: charter.to_toml() })
    }

    async fn kept(&self, version: Option<Version>) -> anyhow::Result<Publication> {
        let serving = self.record().await?.serving;
        let version = version.or(serving.version()).context(NO_VERSION)?;
        let kept = serving.kept().find(|kept| kept.version == version);
        kept.cloned().with_context(|| format!("version {version} is not kept"))
    }

    /// Has `job` carried out, and waits through any fault until its version is served. Training
    /// attaches to an active run, and other jobs wait for it to end. `report` hears of progress,
    /// or of why the ledger cannot be read.
    pub async fn run(
        &self,
        job: Job,
        report: impl Fn(Result<&Training, &ReadError>),
    ) -> anyhow::Result<Published> {
        let (mut ordered, mut following) = (None, None);
        loop {
            match self.look().await {
                Err(error) => report(Err(&error)),
                Ok((_, Seen { refusal: Some(refusal), .. })) => bail!(refusal),
                Ok((status, seen)) => {
                    let ours = |&(run, its): &(RunId, Job)| Some(run) == ordered && its == job;
                    let attaches = seen.active().filter(|_| matches!(job, Job::Train { .. }));
                    let mut known = seen.record.runs.iter().map(|run| (run.id, run.job)).chain(seen.active());
                    following = following.or(known.find(ours).or(attaches).map(|(run, _)| run));
                    match following {
                        Some(run) if seen.active().is_none_or(|(active, _)| active != run) => {
                            let published = published(&seen.record, run)?;
                            timeout(UPTAKE_PATIENCE, self.taken_up(published.version)).await.ok();
                            return Ok(published);
                        }
                        None if seen.active().is_none() => ordered = Some(self.order(job, &seen).await?),
                        _ => report(Ok(&status.training)),
                    }
                }
            }
            sleep(POLL).await;
        }
    }

    /// Until a gateway has seen that the switch is over, it holds no lease, and cannot outlive the ledger.
    async fn taken_up(&self, version: Version) {
        let serves = |entry| Report::of(&entry).serving >= Some(version);
        while !self.ledger.list(GATEWAYS).await.is_ok_and(|entries| entries.into_iter().all(serves)) {
            sleep(POLL / 4).await;
        }
    }

    /// Returns the number that the run will have, if this order is the one that the ledger took.
    async fn order(&self, job: Job, seen: &Seen) -> anyhow::Result<RunId> {
        let serving = &seen.record.serving;
        match job {
            Job::Train { .. } => {}
            Job::Refresh => {
                ensure!(serving.active.is_some(), "there are no weights to refresh yet; run `tribunal train`")
            }
            Job::Rollback { to } => {
                let kept: Vec<_> = serving.kept().map(|kept| kept.version.0).collect();
                ensure!(kept.contains(&to.0), "version {to} is not kept; choose one of {kept:?}");
            }
        }
        let order = Order { run: seen.record.last_run().next(), job, cancelled: false };
        // Whether this was written shows in the next look.
        self.ledger.put(ORDER, wire::json(&order), &[(ORDER, seen.order_revision)]).await.ok();
        Ok(order.run)
    }

    /// Cancels the active run, and waits for it to end. It may have been too late to stop its version.
    pub async fn cancel(&self) -> anyhow::Result<(RunId, Outcome)> {
        let (run, job) = self.look().await?.1.active().context("no run is active")?;
        loop {
            let (_, seen) = self.look().await?;
            if let Some(outcome) =
                seen.record.runs.iter().find(|r| r.id == run).and_then(|run| run.outcome.clone())
            {
                return Ok((run, outcome));
            }
            let cancellation = Order { run, job, cancelled: true };
            if seen.order.as_ref() != Some(&cancellation) {
                self.ledger.put(ORDER, wire::json(&cancellation), &[(ORDER, seen.order_revision)]).await?;
            }
            sleep(POLL).await;
        }
    }

    /// Brings a ledger that was restored from an old backup, or lost, up to the bank's own copy.
    pub async fn restore_ledger(&self) -> anyhow::Result<Option<Version>> {
        let copy = mirror::newest(&self.store).await?;
        let (record, revision) = keys::record(&self.ledger).await?;
        ensure!(
            mirror::is_stale(&record, &copy),
            "the ledger is not behind the bank's store, so it was left alone"
        );
        // Gateways renew no lease from a stale ledger, and it has lost track of those they hold.
        sleep(LEASE + Duration::from_secs(1)).await;
        let mut restored = copy.restored(self.charter.keep_versions);
        restored.sequence = restored.sequence.max(record.sequence + 1);
        let written = self.ledger.put(RECORD, wire::json(&restored), &[(RECORD, revision)]).await?;
        written.context("the ledger changed meanwhile; try again")?;
        // It holds the refusal of a leader that the write above has deposed.
        self.ledger.delete(PULSE, &[]).await?;
        Ok(restored.serving.version())
    }

    /// The ledger's record, or one already seen if the ledger has gone back, and whether it has.
    async fn newest_record(&self) -> Result<(Record, bool), ReadError> {
        let mut known = self.newest.lock().await.clone();
        if known.is_none() {
            known = timeout(MIRROR_PATIENCE, mirror::newest(&self.store)).await.ok().and_then(Result::ok);
        }
        let record = self.record().await?;
        let (newest, stale) = match known {
            Some(known) if mirror::is_stale(&record, &known) => (known, true),
            _ => (record, false),
        };
        *self.newest.lock().await = Some(newest.clone());
        Ok((newest, stale))
    }

    async fn look(&self) -> Result<(Status, Seen), ReadError> {
        let (order, order_revision) = keys::read(&self.ledger, ORDER).await?;
        let (pulse, beat) = keys::read::<Pulse>(&self.ledger, PULSE).await?;
        let mut pulse = pulse.unwrap_or_default();
        let (record, stale) = self.newest_record().await?;
        if stale {
            pulse.refusal = Some(mirror::STALE_LEDGER.into());
        }
        let seen = Seen { record, order, order_revision, refusal: pulse.refusal.clone() };
        if seen.active().is_some()
            && Duration::from_millis(clock::unix_ms().abs_diff(pulse.at_unix_ms)) > SUSPECT_PULSE
        {
            sleep(SUSPECT_PULSE).await;
            if keys::read::<Pulse>(&self.ledger, PULSE).await?.1 == beat {
                let (members, reason) =
                    (MemberSet::only(self.charter.bank()), "no coordinator is leading".into());
                pulse.pause = Some(Pause { members, reason, since_unix_ms: pulse.at_unix_ms });
            }
        }
        let serving = &seen.record.serving;
        let status = Status {
            version: serving.version(),
            model_digest: serving.active.as_ref().map(|active| active.manifest.contents.model_digest()),
            past_versions: serving.past.iter().map(|past| past.version).collect(),
            label_epsilons: seen.record.label_epsilons(),
            rejected: seen.record.rejected.clone(),
            next_night: self.charter.schedule.as_ref().map(|it| it.after(it.night(clock::unix_ms()))),
            training: self.training(&seen, pulse),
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
            warning: inputs.and_then(|inputs| inputs.warning.clone()),
            stage: seen.active().map(|_| run.map_or(Stage::Ingest, Run::stage)),
            ..Training::default()
        };
        (training.state, training.reason) =
            match (pulse.refusal, run.and_then(|run| run.outcome.clone()), pulse.pause) {
                (Some(reason), ..) | (_, Some(Outcome::Halted { reason }), _) => {
                    (State::Halted, Some(reason))
                }
                (_, Some(Outcome::Cancelled), _) => (State::Idle, Some("cancelled".into())),
                (_, Some(Outcome::Rejected { reason }), _) => {
                    (State::Idle, Some(format!("rejected: {reason}")))
                }
                _ if seen.active().is_none() => (State::Idle, None),
                (.., Some(pause)) => {
                    training.waiting_for = self.charter.names(pause.members);
                    training.paused_since_unix_ms = Some(pause.since_unix_ms);
                    (State::Paused, Some(pause.reason))
                }
                (.., None) => (State::Running, None),
            };
        if seen.active().is_some() && Some(pulse.run) == latest {
            training.step = pulse.step;
            training.working = self.charter.names(pulse.working);
        }
        training
    }
}

/// One look at the ledger.
struct Seen {
    record: Record,
    order: Option<Order>,
    order_revision: cluster::ledger::Revision,
    refusal: Option<String>,
}

impl Seen {
    /// The run that is under way, or ordered and about to be.
    fn active(&self) -> Option<(RunId, Job)> {
        let ordered = self.order.as_ref().filter(|order| self.record.awaits(order));
        self.record.active_run().map(|run| (run.id, run.job)).or(ordered.map(|order| (order.run, order.job)))
    }
}

fn published(record: &Record, id: RunId) -> anyhow::Result<Published> {
    let run = record
        .runs
        .iter()
        .find(|run| run.id == id)
        .with_context(|| format!("the ledger no longer lists run {id}"))?;
    let (version, manifest) = match (&run.outcome, &run.sealed) {
        (Some(Outcome::Served), Some(sealed)) => sealed,
        (Some(Outcome::Halted { reason }), _) => bail!("run {id} halted: {reason}"),
        (Some(Outcome::Rejected { reason }), _) => {
            bail!("the candidate of run {id} was rejected: {reason}; see `tribunal report --run {id}`")
        }
        _ => bail!("run {id} was cancelled"),
    };
    let reached = &run.reached_unix_ms;
    let spans = reached.iter().zip(reached.values().skip(1));
    let stage_seconds: BTreeMap<_, _> =
        spans.map(|((&stage, &began), ended)| (stage, ended.saturating_sub(began) as f64 / 1000.0)).collect();
    let inputs = run.inputs.as_ref();
    Ok(Published {
        version: *version,
        steps: run.committed_step().0,
        rows: inputs
            .map_or(0, |inputs| if inputs.steps > 0 { inputs.labelled_rows } else { inputs.customers }),
        held_out: inputs.map_or(0, |inputs| inputs.held_out_rows),
        seconds: (stage_seconds.values().sum::<f64>() * 1000.0).round() / 1000.0,
        model_digest: manifest.contents.model_digest(),
        stage_seconds,
        warning: inputs.and_then(|inputs| inputs.warning.clone()),
    })
}
