//! Choosing one trainer of each member for a term, and noticing when it falls silent.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    mem,
    pin::pin,
    time::Duration,
};

use charter::{MAX_MEMBERS, MemberId, MemberSet, Role};
use cluster::{
    folders::Retired,
    net::Channel,
    quota::Resource,
    wire::{self, trainer_client::TrainerClient},
};
use commit::{Chain, Job};
use futures::{
    FutureExt,
    future::{join_all, select_all, try_join_all},
    stream,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use tonic::Status;
use tracing::{Instrument, Span};

use super::pace::{self, RELAPSE};
use crate::{
    error::RunError,
    hub::{Hub, probes},
    leader::{Leader, progress::Hold},
    timers,
};

/// A member is late once it has taken this many times longer than the last one to answer.
const STRAGGLING: u32 = 3;
const LATE: &str = "it is taking far longer to answer than the others";

pub type Client = TrainerClient<Channel>;

/// Each member's trainers.
pub struct TrainerQueues(Vec<Queue>);

impl TrainerQueues {
    pub fn new(members: usize) -> Self {
        Self(
            (0..).map(MemberId).take(members).map(|member| Queue { member, addresses: Vec::new() }).collect(),
        )
    }

    pub fn pass_over(&mut self, member: MemberId) {
        self.0[member.index()].pass_over();
    }

    /// Has each member begin to read its files, as soon as one of its own trainers answers. This causes no pause,
    /// since a pause could unseat the leader, and its successor would read the bank's file anew. For the same reason
    /// nothing waits for the member to take the `roster`, which it is sent once that is made.
    pub async fn prepare(
        &mut self,
        leader: &Leader,
        request: impl Fn(MemberId) -> wire::PrepareRequest,
        roster: impl Future<Output = Vec<wire::EarlyPiece>>,
    ) {
        let roster = roster.shared();
        let prepare = async |queue: &mut Queue| {
            let mut trainer = queue.choose(leader, || ()).await;
            while trainer.prepare(request(queue.member)).await.is_err() {
                sleep(timers::PING_EVERY).await;
                trainer = queue.choose(leader, || ()).await;
            }
            let pieces = roster.clone().await;
            if !pieces.is_empty()
                && let Err(error) = trainer.supply_early(stream::iter(pieces)).await
            {
                let member = leader.hub.charter().name(queue.member);
                tracing::info!(member, code = %error.code(), "the roster will be sent with the term instead");
            }
        };
        join_all(self.0.iter_mut().map(prepare)).await;
    }
}

/// One member's trainers, with the one to try first in front. A seated one keeps its place, since its disk is warm.
struct Queue {
    member: MemberId,
    addresses: Vec<String>,
}

impl Queue {
    fn pass_over(&mut self) {
        let seated = self.addresses.len().min(1);
        self.addresses.rotate_left(seated);
    }

    /// Waits for a trainer that answers.
    async fn choose(&mut self, leader: &Leader, mut on_silence: impl FnMut()) -> Client {
        loop {
            if let Ok(mut listed) = leader.hub.directory.addresses(Role::Trainer).await {
                let mut listed = listed.swap_remove(self.member.index());
                listed.sort_by_key(|address| {
                    self.addresses.iter().position(|queued| queued == address).unwrap_or(usize::MAX)
                });
                self.addresses = listed;
            }
            for _ in 0..self.addresses.len() {
                if let Ok(client) = probes::trainer(&leader.hub, self.member, &self.addresses[0])
                    && let Ok(Ok(_)) = timeout(
                        timers::FIRST_PING_TIMEOUT,
                        ping(client.clone(), leader.record().chain.clone()),
                    )
                    .await
                {
                    return client.max_decoding_message_size(wire::MAX_MESSAGE_BYTES);
                }
                on_silence();
                self.pass_over();
            }
            on_silence();
            sleep(timers::PING_EVERY).await;
        }
    }
}

/// One trainer for each member, but for any that a rollback or a first export does without.
pub struct Trainers<'a> {
    leader: &'a Leader,
    members: MemberSet,
    seated: watch::Sender<BTreeMap<MemberId, Client>>,
    /// The members that have yet to answer what they were last asked.
    working: watch::Sender<MemberSet>,
    /// Those whose last answer to a ping said that they were at work.
    busy: watch::Sender<MemberSet>,
    /// Those that were away or failed while they were being seated. That is a pause, and breaches no quota.
    delayed: watch::Sender<MemberSet>,
}

impl<'a> Trainers<'a> {
    /// Nobody is seated yet.
    pub fn new(leader: &'a Leader, members: MemberSet) -> Self {
        let (seated, working, busy, delayed) = Default::default();
        Self { leader, members, seated, working, busy, delayed }
    }

    /// Seats a trainer of each member, by taking it through `open`. The members go through this apart: one that is
    /// away, stalls or fails delays no other, and tries again by itself. `long_work` is as in [`Self::timed`].
    pub async fn seat<T: Clone>(
        &self,
        queues: &mut TrainerQueues,
        long_work: Option<Duration>,
        open: impl AsyncFn(MemberId, Client) -> Result<T, RunError>,
    ) -> Result<Vec<T>, RunError> {
        let (opened, mut seated) = (watch::Sender::new(BTreeMap::new()), self.seated.subscribe());
        let open = async |member, client| {
            let answer = open(member, client).instrument(self.span(member)).await?;
            opened.send_modify(|opened| _ = opened.insert(member, answer));
            Ok(())
        };
        let queues = queues.0.iter_mut().filter(|queue| self.members.contains(queue.member));
        let seats = select_all(queues.map(|queue| Box::pin(self.keep_seated(queue, &open))));
        let all_seated = async {
            tokio::select! {
                (halt, ..) = seats => Err(halt),
                () = seated.wait_for(|seated| seated.len() == self.members.len()).map(drop) => Ok(()),
            }
        };
        self.timed(long_work, all_seated).await?;
        self.delayed.send_replace(MemberSet::EMPTY);
        Ok(opened.borrow().values().cloned().collect())
    }

    /// Returns only an error that halts the run.
    async fn keep_seated(
        &self,
        queue: &mut Queue,
        open: &impl AsyncFn(MemberId, Client) -> Result<(), RunError>,
    ) -> RunError {
        let (leader, member, mut pause) = (self.leader, queue.member, None::<Hold>);
        let (mut failures, mut refusers) = (0, BTreeSet::new());
        loop {
            let mut silent = None;
            let on_silence = || {
                set(&self.delayed, member, true);
                silent.get_or_insert_with(|| silence(leader, member));
            };
            let (client, began) = (queue.choose(leader, on_silence).await, Instant::now());
            drop(silent);
            let sit = async {
                let mut opening = pin!(open(member, client.clone()));
                // A new try is no proof that the trouble is over, until it has lasted a while.
                let opened = match timeout(RELAPSE, &mut opening).await {
                    Ok(opened) => opened.inspect(|()| pause = None),
                    Err(_) => {
                        pause = None;
                        opening.await
                    }
                };
                if let Err(error) = opened {
                    return error;
                }
                self.seated.send_modify(|seated| _ = seated.insert(member, client.clone()));
                self.has_answered(member);
                std::future::pending().await
            };
            let error = tokio::select! {
                error = sit => error,
                gone = self.watch_one(member, client.clone()) => gone,
            };
            let error = RunError::of(member, error);
            // Each trainer gets one try at finding the table. One that is asked again has no standby that answers.
            let may_pass_on = error.is_of_one_machine()
                && refusers.insert(queue.addresses[0].clone())
                && queue.addresses.iter().any(|address| !refusers.contains(address));
            if !error.is_retryable() && !may_pass_on {
                return error;
            }
            self.seated.send_modify(|seated| _ = seated.remove(&member));
            set(&self.delayed, member, true);
            // It may have answered already. If it hung in its next try, the run would then seem to wait for nobody.
            self.set_working(member, true);
            let (late, reason) = (MemberSet::only(member), error.blame(leader.hub.charter()).1);
            tracing::warn!(reason, "a trainer has lost its seat");
            leader.progress.keep_holding(&mut pause, late, reason);
            queue.pass_over();
            failures += 1;
            sleep(pace::backoff(failures, began.elapsed())).await;
        }
    }

    /// Asks the same of every member at once. The first failure ends it, under that member's name.
    pub async fn each<T>(
        &self,
        ask: impl AsyncFn(MemberId, Client) -> Result<T, RunError>,
    ) -> Result<Vec<T>, RunError> {
        self.ask_all(None, ask).await
    }

    /// Like [`Self::each`], for work that takes as long as a member's table is large.
    pub async fn each_at_length<T>(
        &self,
        ask: impl AsyncFn(MemberId, Client) -> Result<T, RunError>,
    ) -> Result<Vec<T>, RunError> {
        self.ask_all(Some(Duration::ZERO), ask).await
    }

    async fn ask_all<T>(
        &self,
        long_work: Option<Duration>,
        ask: impl AsyncFn(MemberId, Client) -> Result<T, RunError>,
    ) -> Result<Vec<T>, RunError> {
        let ask = async |(member, client)| {
            let answer = ask(member, client).instrument(self.span(member)).await;
            self.has_answered(member);
            answer.map_err(|error| RunError::of(member, error))
        };
        self.timed(long_work, try_join_all(self.iter().map(ask))).await
    }

    /// Asks for work that only the bank's own trainer does. There is nobody to compare it with, so the run counts as
    /// paused whenever that trainer makes no headway.
    pub async fn bank_alone<T>(
        &self,
        ask: impl AsyncFnOnce(Client) -> Result<T, RunError>,
    ) -> Result<T, RunError> {
        let bank = self.leader.hub.charter().bank();
        let (_, client) = self.iter().find(|&(member, _)| member == bank).expect("the bank is never excused");
        let mut answer = pin!(ask(client).instrument(self.span(bank)));
        let (mut hold, mut idle_since) = (None, Instant::now());
        self.set_working(bank, true);
        loop {
            if let Ok(answer) = timeout(timers::PING_EVERY, &mut answer).await {
                self.has_answered(bank);
                return answer.map_err(|error| RunError::of(bank, error));
            }
            if self.busy.borrow().contains(bank) {
                (hold, idle_since) = (None, Instant::now());
            } else if idle_since.elapsed() > timers::SLOW {
                let reason = "its towers are making no headway on the true labels";
                self.leader.progress.keep_holding(&mut hold, MemberSet::only(bank), reason.into());
            }
        }
    }

    fn span(&self, member: MemberId) -> Span {
        tracing::info_span!("call", to = self.leader.hub.charter().name(member))
    }

    /// Waits for `answers`, and names the members that are late. For work that grows with a table, `long_work` says how
    /// long ago it began. Only then does a member get more time by saying that it is busy.
    async fn timed<T>(&self, long_work: Option<Duration>, answers: impl Future<Output = T>) -> T {
        let began = Instant::now() - long_work.unwrap_or_default();
        self.working.send_replace(self.members);
        self.leader.progress.set_working(self.members);
        tokio::select! {
            answers = answers => answers,
            never = self.name_stragglers(began, long_work.is_some(), self.working.subscribe()) => match never {},
            never = self.time_the_last(began) => match never {},
        }
    }

    /// Whatever else is done with the member's answer is the bank's work, and takes the bank's time.
    pub fn has_answered(&self, member: MemberId) {
        self.set_working(member, false);
    }

    fn set_working(&self, member: MemberId, is_working: bool) {
        set(&self.working, member, is_working);
        self.leader.progress.set_working(*self.working.borrow());
    }

    async fn time_the_last(&self, began: Instant) -> Infallible {
        let mut working = self.working.subscribe();
        let last = working.wait_for(|working| working.len() <= 1).await.ok().and_then(|it| pace::sole(*it));
        let allowance = pace::call_allowance(began.elapsed());
        while let Some(member) = last
            && timeout(allowance, working.changed()).await.is_err()
            && !self.delayed.borrow().contains(member)
        {
            self.leader.hub.node.identity.accounts().of(member).breach(Resource::Time);
        }
        std::future::pending().await
    }

    /// Nobody knows how long a call should take, so a member is late only beside those that have answered.
    /// One that says it is at work may have a far larger table, and gets as long as its quota of time allows.
    async fn name_stragglers(
        &self,
        began: Instant,
        is_long_work: bool,
        mut working: watch::Receiver<MemberSet>,
    ) -> Infallible {
        until_two_have_answered(self.members, &mut working).await;
        let mut hold: Option<Hold> = None;
        loop {
            let (others, mut idle_since) = (began.elapsed(), [Instant::now(); MAX_MEMBERS]);
            while timeout(timers::PING_EVERY, working.changed()).await.is_err() {
                let may_be_busy = is_long_work && began.elapsed() < others + pace::call_allowance(others);
                for member in self.busy.borrow().iter().filter(|_| may_be_busy) {
                    idle_since[member.index()] = Instant::now();
                }
                let is_late = |member: &MemberId| {
                    idle_since[member.index()].elapsed() > timers::SLOW + STRAGGLING * others
                };
                let late: MemberSet = working.borrow().iter().filter(is_late).collect();
                match late.is_empty() {
                    true => hold = None,
                    false => self.leader.progress.keep_holding(&mut hold, late, LATE.into()),
                }
            }
            hold = None;
        }
    }

    /// Returns when one of the trainers has gone.
    pub async fn watch(&self) -> RunError {
        let watch = async |(member, client)| RunError::of(member, self.watch_one(member, client).await);
        select_all(self.iter().map(|seat| Box::pin(watch(seat)))).await.0
    }

    async fn watch_one(&self, member: MemberId, client: Client) -> RunError {
        let disk = watch::Sender::new(Duration::ZERO);
        RunError::TrainerGone(tokio::select! {
            Err(status) = watch(self.leader, member, client, &self.busy, &disk) => status,
            () = until_a_standby_has_a_better_disk(self.leader, member, disk.subscribe()) => {
                Status::unavailable("its trainer's disk hangs")
            }
            () = self.until_idle_beside_a_standby(member) => {
                Status::unavailable("its trainer answers pings, but makes no headway")
            }
        })
    }

    /// Such a trainer may only be slow, and its standby no quicker. So the wait doubles each time, and any work ends at last.
    async fn until_idle_beside_a_standby(&self, member: MemberId) {
        let Leader { hub, progress, .. } = self.leader;
        let deadline = Duration::from_secs(hub.charter().stage_deadline_seconds.into());
        let patience = pace::idle_allowance(deadline, progress.idlers_unseated(member));
        let is_idle = || {
            [progress.held_for(), progress.working()].iter().all(|it| it.contains(member))
                && !self.busy.borrow().contains(member)
        };
        let mut idle_for = Duration::ZERO;
        loop {
            sleep(timers::RUN_POLL).await;
            // Counted in looks, so that a pause of this process is not laid on the trainer.
            idle_for = if is_idle() { idle_for + timers::RUN_POLL } else { Duration::ZERO };
            if idle_for > patience {
                if probes::has_two_trainers(hub, member).await && is_idle() {
                    return progress.count_unseated_idler(member);
                }
                sleep(timers::SLOW).await;
            }
        }
    }

    fn iter(&self) -> impl Iterator<Item = (MemberId, Client)> {
        self.seated.borrow().clone().into_iter()
    }
}

/// One answer is no measure, since a member that answered at once could have all the others called late.
async fn until_two_have_answered(members: MemberSet, working: &mut watch::Receiver<MemberSet>) {
    let due = members.len().saturating_sub(2).max(1);
    working.wait_for(|working| working.len() <= due).await.ok();
}

async fn until_a_standby_has_a_better_disk(
    leader: &Leader,
    member: MemberId,
    mut disk: watch::Receiver<Duration>,
) {
    let is_rollback = leader.record().active_run().is_some_and(|run| matches!(run.job, Job::Rollback { .. }));
    let patience = if is_rollback { timers::HUNG_DISK_IN_A_ROLLBACK } else { timers::HUNG_DISK };
    loop {
        disk.wait_for(|&it| it > patience).map(drop).await;
        let has_one = probes::has_a_prompt_disk(&leader.hub, member, timers::PROMPT_DISK).await;
        // That may have been the seated trainer's own, if it has just recovered.
        sleep(2 * timers::PING_EVERY).await;
        if has_one && *disk.borrow() > patience {
            return;
        }
    }
}

async fn watch(
    leader: &Leader,
    member: MemberId,
    client: Client,
    busy: &watch::Sender<MemberSet>,
    disk: &watch::Sender<Duration>,
) -> Result<Infallible, Status> {
    loop {
        let mut answer =
            pin!(leader.progress.hear(member, ping(client.clone(), leader.record().chain.clone())));
        let mut prompt = timeout(timers::TRAINER_SILENT_AFTER, &mut answer).await;
        while prompt.is_err() && leader.progress.is_taking_an_input(member) {
            prompt = timeout(timers::TRAINER_SILENT_AFTER, &mut answer).await;
        }
        let reply = match prompt {
            Ok(answer) => answer?,
            Err(_) => {
                let _hold = silence(leader, member);
                timeout(timers::TRAINER_GONE_AFTER, answer)
                    .await
                    .map_err(|_| Status::unavailable("its trainer has stopped answering"))??
            }
        };
        set(busy, member, reply.busy);
        disk.send_replace(Duration::from_millis(reply.disk_ms));
        sleep(timers::PING_EVERY).await;
    }
}

fn set(members: &watch::Sender<MemberSet>, member: MemberId, is_among: bool) {
    let changed = |it: MemberSet| if is_among { it.with(member) } else { it.without(member) };
    members.send_if_modified(|it| mem::replace(it, changed(*it)) != *it);
}

fn silence(leader: &Leader, member: MemberId) -> Hold {
    let reason = format!("no trainer of {} is answering", leader.hub.charter().name(member));
    leader.progress.hold(MemberSet::only(member), reason)
}

async fn ping(mut client: Client, chain: Chain) -> Result<wire::PingReply, Status> {
    client.ping(wire::PingRequest { chain_json: wire::json(&chain) }).await.map(|reply| reply.into_inner())
}

/// Tells the standbys too, since they have disks of their own. Those that are down miss nothing.
pub async fn retire_everywhere(hub: &Hub, request: wire::RetireRequest) -> Result<Retired, RunError> {
    let mut calls = Vec::new();
    for (member, addresses) in (0..).map(MemberId).zip(hub.directory.addresses(Role::Trainer).await?) {
        for mut client in addresses.iter().filter_map(|address| probes::trainer(hub, member, address).ok()) {
            let request = request.clone();
            calls.push(timeout(timers::RETIRE_TIMEOUT, async move { client.retire(request).await }));
        }
    }
    let replies = join_all(calls).await;
    let is_put_off = replies.iter().any(|it| matches!(it, Ok(Err(it)) if it.code() == tonic::Code::Aborted));
    Ok(if is_put_off { Retired::PutOff } else { Retired::Done })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn nobody_is_late_beside_one_members_answer() {
        let members = MemberSet::all(5);
        let (working, mut watched) = watch::channel(members);
        set(&working, MemberId(4), false);
        assert!(until_two_have_answered(members, &mut watched).now_or_never().is_none());
        set(&working, MemberId(1), false);
        assert!(until_two_have_answered(members, &mut watched).now_or_never().is_some());
    }
}
