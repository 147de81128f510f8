//! From an order to its outcome, through as many terms as it takes.

mod absent_table;
mod alert_history;
mod assess;
mod attempt;
mod bank_alone;
mod draws;
mod examine;
mod excusal;
mod held_out;
mod id_forms;
mod label_checks;
mod labels;
mod last_served;
mod later_rows;
mod lesson;
mod loans;
mod member_checks;
mod mounted;
mod opening;
mod origins;
mod own_logs;
mod pace;
mod schedule;
mod steps;
mod swap_set;
mod term;
mod trainers;
mod unread_tables;

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use charter::{Digest, MemberId, MemberSet, Night, Publication, Role, RunId};
use cluster::{
    folders::{Retired, Retirement},
    ledger::{Changes, Ledger},
    wire,
};
use commit::{Job, NOT_APPROVED, Order, Outcome, Record, Run, Stage};
use control::{
    clock, conduct,
    ledger::{keys, mirror},
    operator::AWAITS_APPROVAL,
    reports,
};
use report::{Veto, VetoKind};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use tracing::Instrument;

pub use self::{draws::random_coin_key, examine::tasks};
use self::{
    excusal::Excusal,
    pace::{RELAPSE, backoff},
    schedule::Scheduler,
    term::Ending,
    trainers::TrainerQueues,
};
use crate::{
    error::RunError,
    hub::{Hub, probes},
    leader::{Leader, progress::Hold},
    rollout::Gateways,
    timers,
};

pub async fn serve_orders(leader: &Arc<Leader>, gateways: &Gateways) -> Infallible {
    let (mut retired, mut scheduler, mut pause) = (RunId(0), Scheduler::default(), None);
    let mut orders = leader.hub.ledger.changes(&[keys::ORDER]);
    let mut retiring = JoinSet::new();
    loop {
        while let Some(ended) = retiring.try_join_next() {
            if ended.is_ok_and(|it| it == (retired, Retired::PutOff)) {
                retired = RunId(0);
            }
        }
        let record = leader.settled().await;
        if let Some(run) = record.active_run() {
            let span = tracing::info_span!("run", run = run.id.0, job = ?run.job);
            carry_out(leader, gateways, run.id).instrument(span).await;
        } else if let Some(departed) = &record.serving.departed {
            leader.with_store(|| last_served::file(leader, departed)).await;
            leader.update(|record| record.serving.departed = None).await;
        } else if record
            .set_aside
            .as_ref()
            .is_some_and(|it| leader.hub.charter().amends.contains(&it.charter))
        {
            tracing::warn!(
                "the charter has been amended, so the candidate that was set aside is turned down"
            );
            leader.update(Record::turn_down).await;
            retired = RunId(0);
        } else if retired < record.last_run() {
            retired = record.last_run();
            let retirement = retire(leader.hub.clone(), record);
            retiring.spawn(async move {
                (retired, tokio::join!(retirement, sleep(timers::RETIRE_AGAIN_AFTER)).0)
            });
            // A later loss of entries would spoil the record. No order waits for this, since the next run tries again.
            let leader = leader.clone();
            tokio::spawn(async move { last_served::file_past(&leader).await.ok() });
        } else {
            let read = keys::read::<Order>(&leader.hub.ledger, keys::ORDER).await;
            let has_succeeded = read.is_ok();
            match read {
                Ok((Some(order), _)) if record.awaits(&order) => {
                    if can_be_numbered(leader, &order, &mut pause).await {
                        start(leader, &order, None).await;
                        continue;
                    }
                }
                Ok((Some(order), _)) if turns_down(&order, &record) => {
                    leader.update(Record::turn_down).await;
                    retired = RunId(0);
                    continue;
                }
                Ok(_) => {
                    if let Some((order, night)) = scheduler.tick(leader, &record).await
                        && can_be_numbered(leader, &order, &mut pause).await
                    {
                        start(leader, &order, Some(night)).await;
                        tracing::info!(run = leader.record().last_run().0, %night, "the night's run has begun");
                    }
                }
                // A night claimed during an outage would be long past by the time that its run began.
                Err(_) => {}
            }

            orders
                .wait_or_retry(
                    has_succeeded,
                    if pause.is_some() { timers::RUN_POLL } else { timers::LEDGER_REREAD },
                )
                .await;
        }
    }
}

/// After a restore only the members may know which numbers are spent, so a run does not begin while two of them have said
/// nothing. It could not get anywhere without them. One alone is not waited for, or it could escape every deadline.
async fn can_be_numbered(leader: &Leader, order: &Order, pause: &mut Option<Hold>) -> bool {
    let hub = &leader.hub;
    let (members, is_new) = (hub.charter().members.len(), leader.record().serving.active.is_none());
    let mut needed = members - 1;
    hub.trainer_reports.call_the_roll().await;
    if !hub.trainer_reports.unheard().is_empty()
        && let Ok(addresses) = hub.directory.addresses(Role::Trainer).await
    {
        if is_new && order.job == Job::ExportLabels {
            needed = term::witnesses_needed(&addresses);
        }
        probes::trainers_answering(hub, addresses).await;
    }
    let unheard = hub.trainer_reports.unheard();
    if members - unheard.len() >= needed || order.cancelled {
        *pause = None;
    } else {
        leader.progress.keep_holding(pause, unheard, "these members have no trainer that answers".into());
    }
    pause.is_none()
}

/// One fenced write starts the run and marks its night as done, so neither can happen without the other.
async fn start(leader: &Arc<Leader>, order: &Order, night: Option<Night>) {
    let charter = leader.hub.charter();
    let mut run = Run::new(order, charter.digest(), charter.members.len());
    let remembered = leader.hub.trainer_reports.last_run().max(leader.hub.last_run.get());
    let leap = (remembered >= run.id).then(|| control::operator::leap_past(remembered, <_>::default()));
    run.skip_past(leap.into_iter().chain(leader.record().leap).map(|it| it.run).max().unwrap_or_default());
    run.reach(Stage::Ingest, clock::unix_ms());
    run.nonce = Digest(*leader.coin_key.derive(&format!("nonce of run {}", run.id)).expose());
    leader.progress.begin_run();
    let start = move |record: &mut Record| match night {
        Some(night) => record.start_night(run, night),
        None => record.start(run),
    };
    leader.hub.remember(&*leader.update(start).await);
}

/// The operator's latest order, for a run that is active.
struct Orders<'a> {
    ledger: &'a Ledger,
    changes: Changes,
    /// Whether the last read succeeded, if there was one.
    has_succeeded: Option<bool>,
}

impl<'a> Orders<'a> {
    /// What an order means depends on the record, so that is watched too.
    fn new(leader: &'a Leader) -> Self {
        let ledger = &leader.hub.ledger;
        Self { ledger, changes: ledger.changes(&[keys::ORDER, keys::RECORD]), has_succeeded: None }
    }

    /// Reads it at once the first time, and after that when it may have changed.
    async fn next(&mut self) -> Option<Order> {
        if let Some(has_succeeded) = self.has_succeeded {
            self.changes.wait_or_retry(has_succeeded, timers::LEDGER_REREAD).await;
        }
        let read = keys::read(self.ledger, keys::ORDER).await;
        self.has_succeeded = Some(read.is_ok());
        read.ok()?.0
    }
}

fn turns_down(order: &Order, record: &Record) -> bool {
    order.cancelled
        && record.adopted().is_none()
        && record.set_aside.as_ref().is_some_and(|it| it.id == order.run)
}

async fn carry_out(leader: &Arc<Leader>, gateways: &Gateways, run: RunId) {
    // Only a rollback is ever ordered while another run is active, and it takes that one's place.
    let ends_it =
        |order: &Order| order.run > run || leader.record().number_of(order.run) == run && order.cancelled;
    let cancelled = async {
        let mut orders = Orders::new(leader);
        loop {
            match orders.next().await {
                Some(order) if turns_down(&order, &leader.record()) => {
                    _ = leader.update(Record::turn_down).await
                }
                Some(order) if !leader.record().is_switching() && ends_it(&order) => break,
                _ => {}
            }
        }
    };
    let publish = async {
        announce(leader).await?;
        gateways.roll_out(leader).await
    };
    let outcome = tokio::select! {
        published = publish => match published {
            Ok(()) => return,
            Err(outcome) => outcome,
        },
        () = cancelled => Outcome::Cancelled,
        outcome = miss_a_deadline(leader) => outcome,
        outcome = crate::sequencer::find_a_dead_end(leader) => outcome,
    };
    // A cancellation may have come just too late.
    let record = leader.settled().await;
    if outcome == Outcome::SetAside {
        tracing::info!("the candidate is set aside, so that the night can refresh the served model");
        leader.update(Record::put_aside).await;
    } else if let Some(run) = record.active_run().filter(|_| !record.is_switching()) {
        let outcome = match run.is_held() {
            true => Outcome::Rejected { reason: NOT_APPROVED.into() },
            false => outcome,
        };
        unread_tables::have_sighted(&leader.hub, run, &outcome).await;
        tracing::warn!(?outcome, "the run has ended");
        let end = |record: &mut Record| {
            record.run_mut().reach(Stage::Ended, clock::unix_ms());
            record.end(outcome);
        };
        leader.update(end).await;
    }
}

/// Returns once a stage has taken longer than the charter allows. A rollback, an approval and a switch have no deadline.
async fn miss_a_deadline(leader: &Arc<Leader>) -> Outcome {
    let charter = leader.hub.charter();
    let deadline = Duration::from_secs(charter.stage_deadline_seconds.into());
    let tick = timers::LONGEST_TICK.min(deadline / 8);
    let timed_stage = || {
        let record = leader.record();
        let run = record.active_run().filter(|run| !run.is_held() && !record.is_switching())?;
        (!matches!(run.job, Job::Rollback { .. })).then(|| (run.id, run.stage()))
    };
    loop {
        let before = timed_stage();
        let waits = watch_waits(leader, tick).await;
        let Some((run, stage)) = timed_stage().filter(|&now| Some(now) == before) else { continue };
        let waits: Vec<_> = waits.into_iter().map(|(late, time)| (charter.names(late), time)).collect();
        let count = move |record: &mut Record| {
            waits.into_iter().for_each(|(late, time)| record.count_time(run, stage, time, &late));
        };
        let record = leader.update(count).await;
        if let Some(clock) = record.stage_clock.as_ref().filter(|clock| clock.taken >= deadline) {
            let member = clock.slowest().and_then(|name| charter.member(name)).unwrap_or(charter.bank());
            if let Some(rival) = clock.rival() {
                let reason = format!(
                    "the stage `{stage}` has missed its deadline of {} s, and the bank cannot tell whose fault that is. \
                     It is that of {} or of {rival}: it waited for one, but partly for work that was lost through the other",
                    deadline.as_secs(),
                    charter.name(member)
                );
                return Outcome::Halted { reason };
            }
            let reason = format!(
                "{}: the stage `{stage}` has missed its deadline of {} s, and waited longest for this member",
                charter.name(member),
                deadline.as_secs()
            );
            note_veto(leader, member, VetoKind::MissedDeadline, Some(&reason)).await;
            return Outcome::Halted { reason };
        }
    }
}

/// Divides this much time among the sets of members that the run waits for meanwhile. It looks often, since a
/// member that knew when it would look could relent for just those moments.
async fn watch_waits(leader: &Leader, time: Duration) -> BTreeMap<MemberSet, Duration> {
    let (mut waits, looks) = (BTreeMap::new(), time.div_duration_f32(timers::RUN_POLL).ceil() as u32);
    for _ in 0..looks {
        sleep(time / looks).await;
        let held_for = Some(leader.progress.held_for()).filter(|late| !late.is_empty());
        *waits.entry(held_for.unwrap_or_else(|| leader.progress.working())).or_default() += time / looks;
    }
    waits
}

async fn note_veto(leader: &Leader, member: MemberId, kind: VetoKind, reason: Option<&str>) {
    let veto = Veto {
        unix_ms: clock::unix_ms(),
        run: leader.record().last_run(),
        kind,
        reason: reason.map(Into::into),
    };
    leader.with_store(|| conduct::note(leader.hub.store(), leader.hub.charter().name(member), &veto)).await;
}

/// Begins one term after another until the run's version is announced, or says why it never will be.
async fn announce(leader: &Arc<Leader>) -> Result<(), Outcome> {
    let charter = leader.hub.charter();
    let mut queues = TrainerQueues::new(charter.members.len());
    let (mut pause, mut lacked_room, mut fruitless) = (None, false, 0);
    let mut offered = None;
    let mut excusal = Excusal::new(leader.record().active_run().expect("the run is active").job);
    loop {
        let (before, began) = (leader.settled().await, Instant::now());
        if let Some(next) = &before.serving.next {
            // A member that has been expelled since it was announced would hold it up for ever.
            let is_void = !before.is_switching() && !next.publication.has_members_of(charter);
            let reason = RunError::CharterChanged(before.last_run()).to_string();
            return if is_void { Err(Outcome::Halted { reason }) } else { Ok(()) };
        }
        if let Some(run) = before.active_run().filter(|run| run.is_held()) {
            pause = None;
            await_approval(leader, run.id).await?;
            continue;
        }
        let excused = excusal.member;
        let worked = tokio::select! {
            worked = term::work(leader, &mut queues, excused) => worked,
            () = excusal.outwait(leader) => {
                leader.progress.set_working(MemberSet::EMPTY);
                continue;
            }
            never = watch_store(leader) => match never {},
            never = end_on_progress(leader, &before, &mut pause, lacked_room) => match never {},
        };
        let error = match worked {
            Ok(Ending::Announced) => {
                if let Some(member) = excused {
                    note_veto(leader, member, VetoKind::UnsignedRollback, None).await;
                }
                return Ok(());
            }
            Ok(Ending::Held) => continue,
            Ok(Ending::Rejected(reason)) => return Err(Outcome::Rejected { reason }),
            Ok(Ending::Exported(labels)) => return Err(Outcome::Exported(labels)),
            Err(error) => error,
        };
        leader.progress.set_working(MemberSet::EMPTY);
        let (member, reason) = error.blame(charter);
        let is_passed_on = error.is_of_own_machine() && absent_table::pass_on(leader, &mut offered).await;
        if !error.is_retryable() && !is_passed_on && !excusal.covers_refusal(leader, member) {
            if let Some(member) = error.vetoer(charter) {
                note_veto(leader, member, VetoKind::Halt, Some(&reason)).await;
            }
            return Err(Outcome::Halted { reason });
        }
        tracing::warn!(term = leader.record().term.0, reason, "the term has ended");
        error.member().inspect(|&member| queues.pass_over(member));
        let late = MemberSet::only(member);
        lacked_room = reason.contains(cluster::store::STORE_IS_FULL);
        leader.progress.keep_holding(&mut pause, late, reason);
        if let Some(member) = error.member()
            && leader.settled().await.taken_while_catching_up().is_some()
        {
            let (name, began) =
                (charter.name(member).to_owned(), before.stage_clock.as_ref().map(|it| it.taken));
            leader.update(move |record| record.count_lost_term(began.unwrap_or_default(), &name)).await;
        }
        if let Some(member) = error.member()
            && leader.settled().await.has_timed_a_later_stage()
        {
            let (name, began) = (charter.name(member).to_owned(), before.stage_clock.clone());
            leader.update(move |record| record.count_ended_term(began, &name)).await;
        }
        let is_fruitless = error.member().is_some() && leader.settled().await.runs == before.runs;
        fruitless = if is_fruitless { fruitless + 1 } else { 0 };
        sleep(backoff(fruitless, began.elapsed())).await;
    }
}

/// A large read or write may rightly take long, so only a small one beside it can show that the bank's store hangs.
async fn watch_store(leader: &Leader) -> Infallible {
    loop {
        sleep(timers::PROBE_STORE_EVERY).await;
        leader.within(timers::STORE_HUNG_AFTER, probes::store(&leader.hub)).await.ok();
    }
}

/// No term is open meanwhile, so any node may come and go. It gives up once a night is due.
async fn await_approval(leader: &Arc<Leader>, run: RunId) -> Result<(), Outcome> {
    let advice = format!(
        "{AWAITS_APPROVAL}; read `tribunal report --run {run}`, and then run \
        `tribunal approve` or `tribunal cancel`"
    );
    let _hold = leader.progress.hold(MemberSet::only(leader.hub.charter().bank()), advice);
    let mut scheduler = Scheduler::default();
    let mut orders = Orders::new(leader);
    let approval = loop {
        if let Some(approval) = orders.next().await.and_then(|it| it.approval).filter(|it| it.run == run) {
            break approval;
        }
        if scheduler.tick(leader, &leader.record()).await.is_some() {
            return Err(Outcome::SetAside);
        }
    };
    tracing::info!(by = approval.by, "the candidate is approved");
    let approve = move |record: &mut Record| {
        record.run_mut().approval = Some(approval);
        record.run_mut().reach(Stage::Rollout, clock::unix_ms());
    };
    leader.update(approve).await;
    Ok(())
}

/// A new term is no proof that the trouble is over. One that fails like the last is the same pause.
async fn end_on_progress(
    leader: &Leader,
    before: &Record,
    pause: &mut Option<Hold>,
    lacked_room: bool,
) -> Infallible {
    let progress = async || {
        while leader.record().runs == before.runs {
            sleep(timers::RUN_POLL).await;
        }
    };
    timeout(RELAPSE, progress()).await.ok();
    // In training only the next commit shows that there is room for a checkpoint, however long a term takes to open.
    if lacked_room && before.active_run().is_some_and(|run| run.stage() == Stage::Training) {
        pause.iter().for_each(Hold::only_show);
        progress().await;
    }
    *pause = None;
    std::future::pending().await
}

/// Frees what no kept version needs. Whatever this misses goes after a later run, unless a backup has put it off.
async fn retire(hub: Arc<Hub>, record: Arc<Record>) -> Retired {
    let kept = record.serving.kept().map(|version| version.manifest.contents.run);
    let weights_of = origins::outlived_candidate(&hub, &record).await;
    let waiting = record.set_aside.as_ref().map(|run| run.id).filter(|_| weights_of.is_none());
    let retirement =
        Retirement { through: record.last_run(), kept: kept.chain(waiting).collect(), weights_of };
    let numbers =
        |kept: &Publication| kept.carried_over.map(|it| it.version).into_iter().chain([kept.version]);
    let request = wire::RetireRequest {
        through_run: retirement.through.0,
        kept_runs: retirement.kept.iter().map(|run| run.0).collect(),
        chain_json: wire::json(&record.chain),
        through_version: record.numbered.0,
        kept_versions: record.serving.kept().flat_map(numbers).map(|version| version.0).collect(),
        unix_ms: clock::unix_ms(),
        weights_of_run: weights_of.map(|run| run.0),
    };
    // The latest run's checkpoint of the alerts outlasts its version.
    let latest = record.serving.latest_run.iter().map(|it| it.manifest.contents.run);
    let retirement = Retirement { kept: retirement.kept.into_iter().chain(latest).collect(), ..retirement };
    let own = async {
        // A backup that has been copied in holds runs that this record never kept. Trainers know it by its chain.
        let copies = mirror::all(hub.store()).await?;
        if copies.iter().any(|copy| copy.serving.version() > record.serving.version()) {
            tracing::warn!("the bank's store has a record of a later version, so nothing is deleted from it");
            return Ok(Retired::Done);
        }
        if let Err(error) = origins::keep(&hub, &record).await {
            tracing::warn!(%error, "cannot file the served weights yet");
        }
        hub.crew.retire(retirement.through);
        let (own, draws, reports) = tokio::join!(
            retirement.apply(&hub.cache),
            draws::prune(hub.store(), &record),
            reports::prune(hub.store(), &record),
        );
        draws.and(reports).and(own)
    };
    let (members, own) = tokio::join!(trainers::retire_everywhere(&hub, request), own);
    let outcomes = [members, own.map_err(RunError::from)].map(|outcome| {
        outcome
            .inspect_err(|error| tracing::warn!(%error, "cannot retire old runs yet"))
            .unwrap_or(Retired::Done)
    });
    outcomes[0].max(outcomes[1])
}
