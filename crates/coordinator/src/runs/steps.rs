//! Drives the coordinator's state machine with real sockets, the store and the ledger.

use std::{
    mem, slice,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use charter::{Digest, MemberId, MemberSet, Step};
use cluster::{
    Ahead,
    folders::{self, Checkpoints},
    on_own_thread,
    quota::Resource,
    store::{Series, StoreError, unless_lost},
    wire::{self, from_trainer::Body},
};
use commit::{
    Commit, Record,
    training::{
        Coordinator, CoordinatorAction, Course, Halt, Rows, TrainableHeads, Transcript, Widths, resume_point,
    },
};
use futures::{StreamExt, stream};
use model::{HeadTraining, Heads, Plan, Schedule};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{interval, sleep},
};
use tonic::{Status, Streaming};
use tracing::Instrument;

use super::{attempt::Attempt, labels::Pinned, pace::StepWaits};
use crate::{error::RunError, leader::Leader, timers};

/// Ample for all that a trainer's message holds beside its embeddings.
const ENVELOPE_BYTES: usize = 1 << 10;

/// A step with fewer rows is prepared sooner than a thread of the pool could wake.
const POOLED_ROWS: usize = 1024;

/// Trains from wherever everyone can resume. Returns the heads, and the commit of the last step.
pub async fn train(attempt: &Attempt<'_>, pinned: &Pinned, plan: &Plan) -> Result<(Heads, Commit), RunError> {
    let (hub, layout) = (&attempt.leader.hub, &attempt.layout);
    let (charter, checkpoints) = (hub.charter(), Checkpoints::heads(hub.store(), attempt.run));
    let learner = async |from: Option<&Commit>| {
        let mut learner =
            HeadTraining::new(layout, plan, charter.seed, charter.privacy.label_epsilon, &hub.secret);
        if let Some(commit) = from {
            learner.restore(&attempt.leader.promptly(checkpoints.load(commit.step, commit.heads)).await?)?;
        }
        Ok::<_, RunError>(learner)
    };

    let commits = attempt.pinned(|run| run.commits.clone());
    let (held, tables) = survey(attempt, &commits, &checkpoints).await?;
    let labels = pinned.labels.clone();
    let (salt, noisy) =
        (hub.secret.derive("shared inputs"), cluster::blocking(move || labels.digest_of_noisy()).await);
    let shared_inputs = Digest(*salt.expose()).then(tables).then(noisy);
    let from = resume_point(&commits, &held);
    let step = from.map_or(0, |commit| commit.step.0);
    tracing::info!(step, "resuming");
    if let Some(committed) = commits.last().map(|last| last.step).filter(|last| last.0 > step) {
        // Those whose newest checkpoint is the oldest. The last party is the coordinator, whose store is the bank's.
        let newest = |steps: &Vec<Step>| commits.iter().map(|it| it.step).rfind(|it| steps.contains(it));
        let (oldest, everyone) = (held.iter().map(newest).min(), charter.everyone());
        let parties = everyone.iter().chain([charter.bank()]).zip(&held);
        let losers = parties.filter(|(_, steps)| Some(newest(steps)) == oldest).map(|(member, _)| member);
        let losers: MemberSet = losers.collect();
        let (run, losers): (_, Vec<String>) =
            (attempt.run, losers.iter().map(|it| charter.name(it).into()).collect());
        attempt
            .leader
            .update(move |record| record.count_lost_steps(run, committed, Step(step), &losers))
            .await;
    }
    let (labelled, roster, seed) = (pinned.labelled.clone(), pinned.training().0.clone(), charter.seed);
    let schedule = {
        let plan = plan.clone();
        cluster::blocking(move || Schedule::new(&plan, seed, labelled.stable_keys(&roster))).await
    };
    let heads = HubHeads::new(learner(from).await?, schedule, pinned, plan);
    let course = Course::new(attempt.run, attempt.term, plan);
    let widths = charter.everyone().iter().map(|member| Widths::of(layout, member)).collect();
    // A trainer repeats itself from when its own stream opens, however long another's takes to.
    let allowance = MessageAllowance::new(Rows::queue_bound(plan), Step(step), charter.members.len());
    let (outboxes, inboxes) =
        open_streams(attempt, course, plan, from, shared_inputs).await?.into_iter().unzip();
    let machine = Coordinator::resume(course, widths, heads, commits.clone(), from);
    let transcripts = hub.store().series(&folders::scratch(attempt.run, "transcripts"));
    let driver = Driver {
        earlier: attempt.leader.promptly(transcripts.list()).await?,
        transcripts,
        leader: attempt.leader.clone(),
        course,
        checkpoints: checkpoints.clone(),
        outboxes,
        writes: JoinSet::new(),
        allowance,
    };
    on_own_thread(driver.drive(machine, inboxes).in_current_span()).await?;

    let last = attempt.pinned(|run| run.commits.last().cloned()).expect("the last step is committed");
    if from != commits.last() {
        let (still_held, _) = survey(attempt, slice::from_ref(&last), &checkpoints).await?;
        let lacks = |held: &[Step], commit: Option<&Commit>| commit.is_some_and(|c| !held.contains(&c.step));
        // Losing checkpoints once is an accident. Recomputing for a store that keeps none would never end.
        let forgetful = |member: &MemberId| {
            lacks(&held[member.index()], commits.last()) && lacks(&still_held[member.index()], Some(&last))
        };
        if let Some(member) = charter.everyone().iter().find(forgetful) {
            return Err(RunError::of(member, RunError::CheckpointsNotKept));
        }
    }
    let trained = learner(Some(&last)).await?;
    Ok((cluster::blocking(move || trained.heads()).await, last))
}

/// For each party, the committed steps whose checkpoints it holds. Also a digest of the tables that the members train on.
async fn survey(
    attempt: &Attempt<'_>,
    commits: &[Commit],
    own: &Checkpoints,
) -> Result<(Vec<Vec<Step>>, Digest), RunError> {
    let survey = attempt.trainers.each(async |member, mut trainer| {
        let checkpoints =
            commits.iter().map(|c| wire::Checkpoint::new(c.step, c.towers[member.index()])).collect();
        let reply = trainer.survey(wire::SurveyRequest { term: attempt.term.0, checkpoints }).await?;
        let wire::SurveyReply { steps, table } = reply.into_inner();
        Ok((Vec::from_iter(steps.into_iter().map(Step)), Digest::of(&table)))
    });
    let (mut held, tables): (Vec<_>, Vec<_>) = survey.await?.into_iter().unzip();
    let own = own.held(commits.iter().map(|commit| (commit.step, commit.heads)).collect());
    held.push(attempt.leader.promptly(own).await?);
    Ok((held, Digest::of_json(&tables)))
}

async fn open_streams(
    attempt: &Attempt<'_>,
    course: Course,
    plan: &Plan,
    from: Option<&Commit>,
    shared_inputs: Digest,
) -> Result<Vec<(mpsc::Sender<wire::ToTrainer>, Streaming<wire::FromTrainer>)>, RunError> {
    let open = attempt.trainers.each(async |member, trainer| {
        let batch_bytes = plan.batch_rows.min(plan.step_rows) * attempt.layout.embedding_bytes(member);
        let mut trainer = trainer.max_decoding_message_size(batch_bytes + ENVELOPE_BYTES);
        let (step, checkpoint) =
            from.map(|c| (c.step.0, wire::bytes(c.towers[member.index()]))).unwrap_or_default();
        let body = Some(wire::to_trainer::Body::Resume(checkpoint));
        let resume = wire::ToTrainer {
            run: course.run.0,
            term: course.term.0,
            step,
            body,
            shared_inputs: wire::bytes(shared_inputs),
        };
        let (outbox, mut outgoing) = mpsc::channel(Rows::queue_bound(plan));
        let messages =
            stream::iter([resume]).chain(stream::poll_fn(move |context| outgoing.poll_recv(context)));
        Ok((outbox, trainer.train(messages).await?.into_inner()))
    });
    open.await
}

struct Driver {
    leader: Arc<Leader>,
    course: Course,
    checkpoints: Checkpoints,
    transcripts: Series,
    /// The transcripts that earlier terms have stored, by step.
    earlier: Vec<(u64, Digest)>,
    outboxes: Vec<mpsc::Sender<wire::ToTrainer>>,
    writes: JoinSet<Result<Written, StoreError>>,
    allowance: MessageAllowance,
}

/// How many messages each trainer may have sent in this term. An honest one sends each step's batches
/// once, and repeats those that are unanswered twice a second. It is allowed several times as many.
struct MessageAllowance {
    /// More than twice the messages of one step.
    unit: u64,
    first_step: Step,
    began: Instant,
    received: Vec<u64>,
}

impl MessageAllowance {
    fn new(unit: usize, first_step: Step, members: usize) -> Self {
        Self { unit: unit as u64, first_step, began: Instant::now(), received: vec![0; members] }
    }

    /// Counts one message from `member`, which came when training had reached `step`.
    fn admits(&mut self, member: MemberId, step: Step) -> bool {
        let (steps, seconds) = (step.0 - self.first_step.0, self.began.elapsed().as_secs());
        self.received[member.index()] += 1;
        self.received[member.index()] <= self.unit * (2 * steps + 4 * (seconds + 1))
    }
}

enum Written {
    Checkpoint(Step, Digest),
    Commit(Vec<Commit>),
}

impl Driver {
    async fn drive(
        mut self,
        mut machine: Coordinator<HubHeads>,
        inboxes: Vec<Streaming<wire::FromTrainer>>,
    ) -> Result<(), RunError> {
        let mut inbox = stream::select_all((0..).map(MemberId).zip(inboxes).map(|(member, messages)| {
            let closed = stream::iter([Err(Status::unavailable("its trainer has left the term"))]);
            messages.chain(closed).map(move |message| (member, message))
        }));
        let (leader, mut stall, mut last_seen) = (self.leader.clone(), None, None);
        let mut checks = interval(timers::STEP_STALLED_AFTER);
        checks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let (mut waits, mut step_began) = (StepWaits::new(self.outboxes.len()), Instant::now());
        if machine.step() > Step(0) {
            for action in machine.tidy() {
                self.perform(action).await?;
            }
        }
        while !machine.is_finished() {
            let (step, waiting_for, idle_since) = (machine.step(), machine.waiting_for(), Instant::now());
            leader.progress.set_working(waiting_for);
            let mut stop_waiting = || waits.add(waiting_for, idle_since.elapsed());
            let actions = tokio::select! {
                Some((member, message)) = inbox.next() => {
                    stop_waiting();
                    let account = leader.hub.node.identity.accounts().of(member);
                    account
                        .require(self.allowance.admits(member, step), Resource::TrainingMessages)
                        .map_err(|exceeded| RunError::of(member, Status::from(exceeded)))?;
                    if let Ok(wire::FromTrainer { body: Some(Body::Embeddings(batch)), .. }) = &message {
                        account.refund_embeddings(batch.values.len());
                    }
                    let message = message.and_then(TryInto::try_into);
                    machine.receive(member, message.map_err(|status| RunError::of(member, status))?)
                }
                Some(written) = self.writes.join_next() => {
                    stop_waiting();
                    match written?? {
                        Written::Checkpoint(step, digest) => machine.stored(step, digest),
                        Written::Commit(commits) => machine.committed(commits),
                    }
                }
                _ = checks.tick() => {
                    stop_waiting();
                    if last_seen.replace(machine.step()) == Some(machine.step()) {
                        let late = Some(machine.waiting_for()).filter(|late| !late.is_empty());
                        let late = late.unwrap_or_else(|| leader.progress.holding_up_commits());
                        let reason = format!("step {} waits for embeddings, or for a commit", machine.step());
                        leader.progress.keep_holding(&mut stall, late, reason);
                    }
                    continue;
                }
            };
            for action in actions.map_err(|halt| blame(&leader, halt))? {
                self.perform(action).await?;
            }
            if machine.step() != step {
                let took = mem::replace(&mut step_began, Instant::now()).elapsed();
                self.charge(&mem::replace(&mut waits, StepWaits::new(self.outboxes.len())), took);
            }
            stall.take_if(|_| last_seen != Some(machine.step()));
            leader.progress.reach(machine.step());
            leader.hub.metrics.step.set(machine.step().0 as i64);
            leader.hub.metrics.batches_in_flight.set(machine.batches_in_flight() as i64);
        }
        Ok(())
    }

    /// Puts a step that `took` this long to the accounts of the members that it waited for.
    fn charge(&self, waits: &StepWaits, took: Duration) {
        let Leader { hub, progress, .. } = &*self.leader;
        for member in hub.charter().everyone().iter() {
            let overrun = waits.overrun(member, took, progress.round_trip(member));
            hub.node.identity.accounts().of(member).charge_overrun(overrun);
            hub.metrics.waited_seconds[member.index()].inc_by(waits.alone(member).as_secs_f64());
        }
    }

    /// Holds the members to the embeddings that they first sent, whether or not those were committed. A
    /// member could otherwise leave another checkpoint of the heads in the bank's store in every term.
    async fn compare(&self, step: Step, transcript: &Transcript) -> Result<(), RunError> {
        let own = Digest::of_json(transcript);
        for &(_, digest) in self.earlier.iter().filter(|&&(at, digest)| at == step.0 && digest != own) {
            let earlier = unless_lost(self.transcripts.load(step.0, digest).await)?;
            let earlier = earlier.and_then(|json| wire::document::<Transcript>(&json).ok());
            if let Some(suspects) = earlier.and_then(|earlier| earlier.first_to_differ(transcript)) {
                return Err(blame(&self.leader, Halt::Diverged { step, suspects }));
            }
        }
        Ok(())
    }

    async fn perform(&mut self, action: CoordinatorAction) -> Result<(), RunError> {
        let (leader, course) = (&self.leader, self.course);
        match action {
            // A full queue loses the message, as a network might. The trainer will ask again.
            CoordinatorAction::Send(member, message) => {
                drop(self.outboxes[member.index()].try_send(message.into()))
            }
            CoordinatorAction::Store { step, checkpoint, transcript } => {
                self.compare(step, &transcript).await?;
                let (checkpoints, transcripts) = (self.checkpoints.clone(), self.transcripts.clone());
                self.writes.spawn(async move {
                    let saves = (
                        checkpoints.save(step, checkpoint),
                        transcripts.save(step.0, wire::json(&transcript)),
                    );
                    Ok(Written::Checkpoint(step, tokio::try_join!(saves.0, saves.1)?.0))
                });
            }
            CoordinatorAction::Commit(commit) => {
                drop(self.writes.spawn(write_commit(leader.clone(), course, commit)))
            }
            CoordinatorAction::Discard { below } => self.checkpoints.discard(below),
        }
        Ok(())
    }
}

/// Commits once every member has been heard from lately, so that nothing is committed while one is silent.
async fn write_commit(leader: Arc<Leader>, course: Course, commit: Commit) -> Result<Written, StoreError> {
    // This thread can outlive its term by a step, so check that the term is still the current one.
    let is_current = move |record: &Record| {
        record.term == course.term && record.active_run().is_some_and(|run| run.id == course.run)
    };
    loop {
        while !leader.progress.has_heard_everyone() {
            sleep(timers::STEP_POLL).await;
        }
        let (progress, next) = (leader.progress.clone(), commit.clone());
        let fenced = move |record: &mut Record| {
            if is_current(record) {
                record.commit(next);
            }
        };
        let record = leader.update_while(move || progress.has_heard_everyone(), fenced).await;
        let Some(run) = record.active_run().filter(|_| is_current(&record)) else {
            return std::future::pending().await;
        };
        if run.committed_step() == commit.step {
            leader.show_commit().await;
            leader.hub.metrics.committed_step.set(commit.step.0 as i64);
            return Ok(Written::Commit(run.commits.clone()));
        }
    }
}

fn blame(leader: &Leader, halt: Halt) -> RunError {
    match halt {
        Halt::Breach { member, step, breach } => RunError::of(member, RunError::Breach { step, breach }),
        Halt::Diverged { step, suspects } => {
            let charter = leader.hub.charter();
            let suspects = if suspects.is_empty() { MemberSet::only(charter.bank()) } else { suspects };
            RunError::Diverged { step, suspects: charter.names(suspects) }
        }
    }
}

struct HubHeads {
    learner: HeadTraining,
    prepare: Arc<dyn Fn(Step) -> Prepared + Send + Sync>,
    last_step: Step,
    /// For the rows last asked for, and for the step after them.
    current: Prepared,
    next: Option<(Step, Ahead<Prepared>)>,
}

/// All of a step that does not depend on its embeddings.
#[derive(Default)]
struct Prepared {
    batches: Vec<Rows>,
    dithers: Vec<f32>,
    /// Gradients are computed from no other labels.
    noisy: Vec<bool>,
}

impl HubHeads {
    fn new(learner: HeadTraining, schedule: Schedule, pinned: &Pinned, plan: &Plan) -> Self {
        let (labelled, labels, roster) =
            (pinned.labelled.clone(), pinned.labels.clone(), pinned.training().0.clone());
        let (schedule, dithers, batch_rows) = (Mutex::new(schedule), learner.dithers(), plan.batch_rows);
        let prepare = Arc::new(move |step| {
            let positions = schedule.lock().positions(step);
            let rows = labelled.rows(&positions);
            Prepared {
                batches: Rows::cut(&rows, batch_rows),
                dithers: dithers(&roster.stable_keys(&rows)),
                noisy: labels.noisy(&positions),
            }
        });
        Self { learner, prepare, last_step: Step(plan.steps), current: Prepared::default(), next: None }
    }
}

impl TrainableHeads for HubHeads {
    /// The gradients of the step before are not sent until this returns, so the work is done ahead.
    fn rows(&mut self, step: Step) -> Vec<Rows> {
        let ahead = self.next.take().map(|(at, ahead)| (at, ahead.wait())).filter(|&(at, _)| at == step);
        self.current = ahead.map_or_else(|| (self.prepare)(step), |(_, prepared)| prepared);
        let (next, prepare, is_long) =
            (step.next(), self.prepare.clone(), self.current.noisy.len() >= POOLED_ROWS);
        self.next = (next < self.last_step).then(|| (next, Ahead::begin(is_long, move || prepare(next))));
        mem::take(&mut self.current.batches)
    }

    fn update(&mut self, embeddings: &[Vec<u8>]) -> Vec<Bytes> {
        let (Prepared { dithers, noisy, .. }, embeddings) =
            (&self.current, Vec::from_iter(embeddings.iter().map(Vec::as_slice)));
        self.learner.step_with(dithers, &embeddings, noisy).into_iter().map(Bytes::from).collect()
    }

    fn checkpoint(&self) -> Bytes {
        self.learner.checkpoint().into()
    }
}
