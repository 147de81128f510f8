//! Choosing one trainer of each member for a term, and noticing when it falls silent.

use std::{convert::Infallible, mem, pin::pin, time::Duration};

use charter::{MAX_MEMBERS, MemberId, MemberSet, Role};
use cluster::{
    identity::Peer,
    net,
    quota::Resource,
    wire::{self, trainer_client::TrainerClient},
};
use commit::Chain;
use futures::future::{join_all, select_all, try_join_all};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use tonic::{Status, transport::Channel};
use tracing::Instrument;

use super::{
    Hub,
    error::RunError,
    leader::Leader,
    pace,
    progress::{Hold, SLOW},
};

const PING_EVERY: Duration = Duration::from_millis(200);
/// After this long without an answer, the run is reported as paused.
const SILENT: Duration = Duration::from_millis(400);
/// After this much longer, the term ends so that a standby can take the seat.
const GONE: Duration = Duration::from_secs(4);
const FIRST_PING: Duration = Duration::from_millis(1500);
/// A member is late once it has taken this many times longer than the last one to answer.
const STRAGGLING: u32 = 3;
const LATE: &str = "it is taking far longer to answer than the others";
const RETIRE_PATIENCE: Duration = Duration::from_secs(600);
const SHORT_REPLY_BYTES: usize = 1 << 10;

pub type Client = TrainerClient<Channel>;

/// Each member's trainers, with the one to try first in front. A seated one keeps its place, since
/// its disk is warm.
pub struct TrainerQueues(Vec<Vec<String>>);

impl TrainerQueues {
    pub fn new(members: usize) -> Self {
        Self(vec![Vec::new(); members])
    }

    pub fn pass_over(&mut self, member: MemberId) {
        let queue = &mut self.0[member.index()];
        let seated = queue.len().min(1);
        queue.rotate_left(seated);
    }

    /// Waits until every member that is not `excused` has a trainer that answers.
    pub async fn choose<'a>(&mut self, leader: &'a Leader, excused: Option<MemberId>) -> Trainers<'a> {
        let seat = async |(member, queue): (MemberId, &mut Vec<String>)| {
            let mut hold = None;
            loop {
                if let Ok(mut listed) = leader.hub.directory.addresses(Role::Trainer).await {
                    let mut listed = listed.swap_remove(member.index());
                    listed.sort_by_key(|address| {
                        queue.iter().position(|queued| queued == address).unwrap_or(usize::MAX)
                    });
                    *queue = listed;
                }
                for _ in 0..queue.len() {
                    if let Ok(client) = connect(&leader.hub, member, &queue[0])
                        && let Ok(Ok(_)) =
                            timeout(FIRST_PING, ping(client.clone(), leader.record().chain.clone())).await
                    {
                        return (member, client.max_decoding_message_size(wire::MAX_MESSAGE_BYTES));
                    }
                    hold.get_or_insert_with(|| silence(leader, member));
                    queue.rotate_left(1);
                }
                hold.get_or_insert_with(|| silence(leader, member));
                sleep(PING_EVERY).await;
            }
        };
        let needed = (0..).map(MemberId).zip(&mut self.0).filter(|&(member, _)| Some(member) != excused);
        let clients = join_all(needed.map(seat)).await;
        Trainers { leader, clients, working: watch::Sender::default(), busy: watch::Sender::default() }
    }
}

/// One trainer for each member, but for one that a rollback does without.
pub struct Trainers<'a> {
    leader: &'a Leader,
    clients: Vec<(MemberId, Client)>,
    /// The members that have yet to answer what they were last asked.
    working: watch::Sender<MemberSet>,
    /// Those whose last answer to a ping said that they were at work.
    busy: watch::Sender<MemberSet>,
}

impl Trainers<'_> {
    /// Asks the same of every member at once. The first failure ends it, under that member's name.
    pub async fn each<T>(
        &self,
        ask: impl AsyncFn(MemberId, Client) -> Result<T, RunError>,
    ) -> Result<Vec<T>, RunError> {
        self.ask_all(None, ask).await
    }

    /// The same, for work that takes as long as a member's table is large. Only here does it help a member
    /// to say that it is busy. The members began `head_start` ago, which is when their times are compared from.
    pub async fn each_at_length<T>(
        &self,
        head_start: Duration,
        ask: impl AsyncFn(MemberId, Client) -> Result<T, RunError>,
    ) -> Result<Vec<T>, RunError> {
        self.ask_all(Some(head_start), ask).await
    }

    async fn ask_all<T>(
        &self,
        long_work: Option<Duration>,
        ask: impl AsyncFn(MemberId, Client) -> Result<T, RunError>,
    ) -> Result<Vec<T>, RunError> {
        let (progress, began) = (&self.leader.progress, Instant::now() - long_work.unwrap_or_default());
        let everyone = self.clients.iter().map(|&(member, _)| member).collect();
        self.working.send_replace(everyone);
        progress.set_working(everyone);
        let answers = try_join_all(self.iter().map(async |(member, client)| {
            let span = tracing::info_span!("call", to = self.leader.hub.charter().name(member));
            let answer =
                ask(member, client).instrument(span).await.map_err(|error| RunError::of(member, error));
            self.has_answered(member);
            answer
        }));
        tokio::select! {
            answers = answers => answers,
            never = self.name_stragglers(began, long_work.is_some(), self.working.subscribe()) => match never {},
            never = self.time_the_last(began) => match never {},
        }
    }

    /// Whatever else is done with the member's answer is the bank's work, and takes the bank's time.
    pub fn has_answered(&self, member: MemberId) {
        self.working.send_if_modified(|working| mem::replace(working, working.without(member)) != *working);
        self.leader.progress.set_working(*self.working.borrow());
    }

    async fn time_the_last(&self, began: Instant) -> Infallible {
        let mut working = self.working.subscribe();
        let last = working.wait_for(|working| working.len() <= 1).await.ok().and_then(|it| pace::sole(*it));
        let allowance = pace::call_allowance(began.elapsed());
        while let Some(member) = last
            && timeout(allowance, working.changed()).await.is_err()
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
        working.changed().await.ok();
        let mut hold: Option<Hold> = None;
        loop {
            let (others, mut idle_since) = (began.elapsed(), [Instant::now(); MAX_MEMBERS]);
            while timeout(PING_EVERY, working.changed()).await.is_err() {
                let may_be_busy = is_long_work && began.elapsed() < others + pace::call_allowance(others);
                for member in self.busy.borrow().iter().filter(|_| may_be_busy) {
                    idle_since[member.index()] = Instant::now();
                }
                let is_late =
                    |member: &MemberId| idle_since[member.index()].elapsed() > SLOW + STRAGGLING * others;
                let late: MemberSet = working.borrow().iter().filter(is_late).collect();
                match late.is_empty() {
                    true => hold = None,
                    false => {
                        hold.get_or_insert_with(|| self.leader.progress.hold(late, "")).revise(late, LATE)
                    }
                }
            }
            hold = None;
        }
    }

    /// Returns when one of the trainers has gone.
    pub async fn watch(&self) -> RunError {
        let watch = |(member, client)| {
            Box::pin(async move {
                let Err(status) = watch(self.leader, member, client, &self.busy).await;
                RunError::of(member, RunError::TrainerGone(status))
            })
        };
        select_all(self.iter().map(watch)).await.0
    }

    pub fn iter(&self) -> impl Iterator<Item = (MemberId, Client)> {
        self.clients.iter().cloned()
    }
}

async fn watch(
    leader: &Leader,
    member: MemberId,
    client: Client,
    busy: &watch::Sender<MemberSet>,
) -> Result<Infallible, Status> {
    loop {
        let mut answer =
            pin!(leader.progress.hear(member, ping(client.clone(), leader.record().chain.clone())));
        let mut prompt = timeout(SILENT, &mut answer).await;
        while prompt.is_err() && leader.progress.is_taking_an_input(member) {
            prompt = timeout(SILENT, &mut answer).await;
        }
        let is_busy = match prompt {
            Ok(answer) => answer?,
            Err(_) => {
                let _hold = silence(leader, member);
                timeout(GONE, answer)
                    .await
                    .map_err(|_| Status::unavailable("its trainer has stopped answering"))??
            }
        };
        busy.send_modify(|busy| {
            *busy = busy.without(member).iter().chain(is_busy.then_some(member)).collect()
        });
        sleep(PING_EVERY).await;
    }
}

fn silence(leader: &Leader, member: MemberId) -> Hold {
    let reason = format!("no trainer of {} is answering", leader.hub.charter().name(member));
    leader.progress.hold(MemberSet::only(member), reason)
}

/// Returns whether the trainer says that it is at work.
pub async fn ping(mut client: Client, chain: Chain) -> Result<bool, Status> {
    client.ping(wire::PingRequest { chain_json: wire::json(&chain) }).await.map(|reply| reply.get_ref().busy)
}

/// A client that takes only short replies, since every address in the directory may be called at once.
pub fn connect(hub: &Hub, member: MemberId, address: &str) -> Result<Client, net::NetError> {
    let channel = net::channel(&hub.node.identity, address, Peer { member, role: Role::Trainer })?;
    Ok(TrainerClient::new(channel).max_decoding_message_size(SHORT_REPLY_BYTES))
}

/// Tells the standbys too, since they have disks of their own. Those that are down miss nothing.
pub async fn retire_everywhere(hub: &Hub, request: wire::RetireRequest) -> Result<(), RunError> {
    let mut calls = Vec::new();
    for (member, addresses) in (0..).map(MemberId).zip(hub.directory.addresses(Role::Trainer).await?) {
        for mut client in addresses.iter().filter_map(|address| connect(hub, member, address).ok()) {
            let request = request.clone();
            calls.push(timeout(RETIRE_PATIENCE, async move { client.retire(request).await }));
        }
    }
    join_all(calls).await;
    Ok(())
}
