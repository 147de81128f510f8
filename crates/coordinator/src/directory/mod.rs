//! Where the members' nodes enlist. They do so every two seconds, so the registry also learns which
//! trainers are alive, standbys too, without asking them.
//!
//! No call touches the ledger itself. Each member and role has one [`Writer`], which gathers the calls
//! that are waiting and serves them all with one read and at most one write. For embedders it is twice that,
//! since it also merges their [`Stays`], and a change to the list costs one more of each, to note who has stopped.
//! So the load that a member puts on the ledger does not grow with the number of its calls.

mod trainer_reports;

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use charter::{Charter, MemberId, Role, RunId};
use cluster::{
    Node, RememberedStays, StaysReader, delays,
    identity::Peer,
    ledger::LedgerError,
    quota::{Account, Exceeded, MAX_ADDRESSES, Resource},
    store::Store,
    wire::{self, EnlistReply, EnlistRequest, directory_server},
    work::{Headcount, MAX_WORKERS},
};
use commit::presence::{Stays, tag_of};
use control::ledger::{
    directory::{Directory, Nodes},
    heartbeat::Attendance,
};
use futures::future::select_all;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Request, Response, Status};

pub use self::trainer_reports::TrainerReports;
use crate::timers;

const MAX_BATCH: usize = 4 * MAX_ADDRESSES;
const MAX_NAME_CHARS: usize = 64;

/// When each listed node last called this coordinator, by its address.
type Heard = BTreeMap<String, Instant>;

struct Call {
    request: EnlistRequest,
    /// The caller's copy.
    stays: Stays,
    reply: oneshot::Sender<Result<EnlistReply, Status>>,
}

impl Call {
    /// Whether the caller has left since, or another process has come to the address that it leaves. `known` has its copy.
    fn is_late(&self, known: &Stays) -> bool {
        let [then, now] = [&self.stays, known].map(|stays| stays.open_at(&self.request.address));
        if self.request.leaving {
            !now.is_subset(&then)
        } else {
            now.is_empty() && !then.is_empty() && known.tags().is_some()
        }
    }
}

pub struct Registry {
    charter: Arc<Charter>,
    opened: Instant,
    trainer_reports: Arc<TrainerReports>,
    writers: BTreeMap<Peer, WriterHandle>,
    /// By member, from whichever of its trainers has lately counted the most.
    workers: Mutex<BTreeMap<MemberId, Counted>>,
}

struct Counted {
    workers: Headcount,
    by: String,
    at: Instant,
}

struct WriterHandle {
    calls: mpsc::Sender<Call>,
    heard: watch::Receiver<Heard>,
    stays: watch::Sender<Stays>,
    account: Arc<Account>,
    _task: AbortOnDropHandle<()>,
}

impl Registry {
    pub fn start(node: &Node, directory: Directory, trainer_reports: Arc<TrainerReports>) -> Self {
        let start = |peer: Peer| {
            let ((calls, queue), (hear, heard)) = (mpsc::channel(MAX_BATCH), watch::channel(Heard::new()));
            let account = node.identity.accounts().of(peer.member).clone();
            let stays = watch::Sender::<Stays>::default();
            let writer = Writer {
                directory: directory.clone(),
                peer,
                account: account.clone(),
                heard: hear,
                stays: stays.clone(),
            };
            (
                peer,
                WriterHandle {
                    calls,
                    heard,
                    stays,
                    account,
                    _task: AbortOnDropHandle::new(tokio::spawn(cluster::vital(writer.run(queue)))),
                },
            )
        };
        Self {
            charter: node.charter.clone(),
            opened: Instant::now(),
            trainer_reports,
            workers: Mutex::default(),
            writers: directory.peers().map(start).collect(),
        }
    }

    /// Keeps each member's stays in the bank's store and on this node's disk too. No enlistment waits for that, so either may be down meanwhile.
    pub async fn store_stays(&self, store: &Store, disk: &RememberedStays) -> Infallible {
        let writers = self.writers.iter().filter(|(peer, _)| peer.role == Role::Embedder);
        let mut keeping = Vec::new();
        for (peer, writer) in writers {
            let member = self.charter.name(peer.member);
            keeping.push(Box::pin(async move {
                tokio::join!(
                    keep_on_disk(&writer.stays, disk, member),
                    keep_in_store(&writer.stays, store, member)
                )
                .0
            }));
        }
        select_all(keeping).await.0
    }

    /// Keeps a trainer's word on its member's consent with the embedders' stays. News counts as a change of address.
    fn keep_consent(&self, member: MemberId, told: &Stays) {
        let embedders = self.writers.get(&Peer { member, role: Role::Embedder });
        let Some((WriterHandle { stays, account, .. }, consent)) = embedders.zip(told.consent()) else {
            return;
        };
        if stays.borrow().consent() != Some(consent) && account.may_change_addresses().is_ok() {
            let is_news = stays.send_if_modified(|it| it.merge(&Stays::of_consent(consent.clone())));
            account.charge_address_changes(is_news.into());
        }
    }

    pub fn attendance(&self) -> Attendance {
        let counts = self.workers.lock();
        let recent = counts
            .iter()
            .filter(|(_, it)| it.at.elapsed() < timers::ABSENCE && it.workers != Headcount::default());
        let workers =
            recent.map(|(&member, it)| (self.charter.name(member).to_owned(), it.workers)).collect();
        let mut trainers = Vec::new();
        for (peer, writer) in self.writers.iter().filter(|(peer, _)| peer.role == Role::Trainer) {
            let (member, heard) = (self.charter.name(peer.member), writer.heard.borrow());
            let alive = heard.iter().filter(|(_, last)| last.elapsed() < timers::ABSENCE);
            trainers.extend(alive.map(|(address, _)| (member.to_owned(), address.clone())));
        }
        Attendance { trainers, workers, complete: self.opened.elapsed() > timers::ABSENCE }
    }
}

async fn keep_on_disk(stays: &watch::Sender<Stays>, disk: &RememberedStays, member: &str) -> Infallible {
    let mut news = stays.subscribe();
    loop {
        let all = disk.merge(member, &news.borrow_and_update());
        stays.send_if_modified(|stays| stays.merge(&all));
        news.changed().await.ok();
    }
}

async fn keep_in_store(stays: &watch::Sender<Stays>, store: &Store, member: &str) -> Infallible {
    let (mut news, mut reader) = (stays.subscribe(), StaysReader::default());
    loop {
        let own = news.borrow_and_update().clone();
        let level = async {
            let stored = reader.read(store, member).await?;
            reader.merge(stored, &own).await
        };
        match level.await {
            Ok(stored) => _ = stays.send_if_modified(|stays| stays.merge(&stored)),
            Err(error) => tracing::debug!("cannot store the list of {member}'s embedders yet: {error}"),
        }
        sleep(timers::STAYS_SPACING).await;
        timeout(timers::STAYS_COMPARED_EVERY, news.changed()).await.ok();
    }
}

#[tonic::async_trait]
impl directory_server::Directory for Registry {
    async fn enlist(&self, request: Request<EnlistRequest>) -> Result<Response<EnlistReply>, Status> {
        let (peer, mut request) = (Peer::of(&request)?, request.into_inner());
        let address = &request.address;
        let plain = address.len() <= 255
            && address.bytes().all(|c| c.is_ascii_alphanumeric() || b".-_:[]".contains(&c));
        if !plain || address.rsplit_once(':').is_none_or(|(_, port)| port.parse::<u16>().is_err()) {
            return Err(Status::invalid_argument("`enlist.advertise` must be host:port"));
        }
        request.name =
            request.name.chars().filter(|&c| !cluster::is_control(c)).take(MAX_NAME_CHARS).collect();
        let stays = wire::stays(&std::mem::take(&mut request.stays_json))?;

        if peer.role == Role::Trainer {
            self.trainer_reports.note(peer.member, RunId(request.last_run), request.unix_ms);
            self.keep_consent(peer.member, &stays);
            let [up, silent] = [request.workers, request.silent_workers].map(|it| it.min(MAX_WORKERS as u32));
            let (mut counts, by) = (self.workers.lock(), request.address.clone());
            let stands =
                |it: &Counted| it.by != by && it.at.elapsed() < timers::ABSENCE && it.workers.up >= up;
            if !counts.get(&peer.member).is_some_and(stands) {
                counts.insert(
                    peer.member,
                    Counted { workers: Headcount { up, silent }, by, at: Instant::now() },
                );
            }
        }
        let writer = self.writers.get(&peer);
        let writer = writer.ok_or_else(|| Status::permission_denied("only trainers and embedders enlist"))?;
        let (reply, outcome) = oneshot::channel();
        let (address, intake) = (request.address.clone(), Duration::from_millis(request.intake_ms));
        writer.calls.send(Call { request, stays, reply }).await.ok();
        let reply = outcome.await.map_err(|_| Status::unavailable("the ledger is unavailable"))??;
        // Only so many addresses are listed, which bounds what a member can have noted.
        if peer.role == Role::Embedder && !intake.is_zero() && reply.listed.contains(&tag_of(&address)) {
            delays::note(delays::Cause::Intake, &address, intake);
        }
        Ok(Response::new(reply))
    }
}

/// Keeps the directory's list of one member's nodes of one role.
struct Writer {
    directory: Directory,
    peer: Peer,
    account: Arc<Account>,
    heard: watch::Sender<Heard>,
    /// This coordinator's copy. For trainers it stays empty.
    stays: watch::Sender<Stays>,
}

impl Writer {
    async fn run(mut self, mut queue: mpsc::Receiver<Call>) {
        let mut calls = Vec::new();
        while queue.recv_many(&mut calls, MAX_BATCH).await > 0 {
            self.serve(std::mem::take(&mut calls)).await;
            sleep(timers::ENLISTMENT_SPACING).await;
        }
    }

    /// If the ledger fails, the calls are dropped, which tells their callers so.
    async fn serve(&mut self, calls: Vec<Call>) {
        // A node that calls is alive, whether or not the ledger is.
        self.heard.send_modify(|heard| {
            for Call { request, .. } in &calls {
                heard.entry(request.address.clone()).and_modify(|last| *last = Instant::now());
            }
        });
        let mut admitted = vec![Ok(()); calls.len()];
        // The stays go first, so that no address is taken off before the ledger has the cursor that its embedder left with.
        let Ok(stays) = self.merge_stays(&calls, &mut admitted).await else { return };
        let edit = |nodes: &mut Nodes| {
            let (heard, before) = (self.heard.borrow().clone(), nodes.clone());
            let mut edit = Edit { nodes, heard, account: &self.account, changes: 0 };
            let mut outcomes = admitted.clone();
            for (call, outcome) in calls.iter().zip(&mut outcomes) {
                if outcome.is_ok() && !call.is_late(&stays) {
                    *outcome = edit.apply(&call.request);
                }
            }
            edit.heard.retain(|address, _| edit.nodes.contains_key(address));
            (outcomes, edit.heard, edit.changes, before, nodes.clone())
        };
        let Ok((outcomes, heard, changes, mut left, nodes)) = self.directory.update(self.peer, edit).await
        else {
            return;
        };
        self.heard.send_replace(heard);
        self.account.charge_address_changes(changes);
        let listed = nodes.keys().map(|it| tag_of(it)).collect();
        let reply = EnlistReply { stays_json: wire::json(&stays), listed };
        left.retain(|address, _| calls.iter().any(|it| it.request.leaving && it.request.address == *address));
        for (call, outcome) in calls.into_iter().zip(outcomes) {
            call.reply.send(outcome.map(|()| reply.clone()).map_err(Status::from)).ok();
        }
        if changes > 0 {
            // Only people read that list, so no caller waits for it, and a failure is not theirs.
            self.directory
                .update_stopped(self.peer, |stopped| note_stopped(stopped, &left, &nodes))
                .await
                .ok();
        }
    }

    /// Merges the callers' copies, this coordinator's and the ledger's. A call with news is refused if the quota is spent.
    async fn merge_stays(
        &self,
        calls: &[Call],
        admitted: &mut [Result<(), Exceeded>],
    ) -> Result<Stays, LedgerError> {
        let mut stays = self.stays.borrow().clone();
        if self.peer.role != Role::Embedder {
            return Ok(stays);
        }
        for (call, admitted) in calls.iter().zip(admitted) {
            let mut merged = stays.clone();
            if merged.merge(&call.stays) {
                *admitted = self.account.may_change_addresses();
            }
            if admitted.is_ok() {
                stays = merged;
            }
        }
        let is_news = self.stays.send_if_modified(|own| own.merge(&stays));
        self.account.charge_address_changes(is_news.into());
        let stays = self.directory.merge_stays(self.peer.member, &stays).await?;
        self.stays.send_if_modified(|own| own.merge(&stays));
        Ok(stays)
    }
}

/// Adds the nodes that have `left`, and drops any whose address or name is `enlisted` again. The list is bounded.
fn note_stopped(stopped: &mut Nodes, left: &Nodes, enlisted: &Nodes) {
    stopped.extend(left.clone());
    stopped
        .retain(|address, name| !enlisted.contains_key(address) && !enlisted.values().any(|it| it == name));
    while stopped.len() > MAX_ADDRESSES {
        stopped.pop_first();
    }
}

/// One batch's changes to a list. They count only once the ledger has taken them.
struct Edit<'a> {
    nodes: &'a mut Nodes,
    heard: Heard,
    account: &'a Account,
    changes: usize,
}

impl Edit<'_> {
    fn apply(
        &mut self,
        EnlistRequest { address, leaving, name, .. }: &EnlistRequest,
    ) -> Result<(), Exceeded> {
        let is_change = self.nodes.contains_key(address) == *leaving;
        if is_change {
            self.account.may_change_addresses()?;
            if *leaving {
                self.nodes.remove(address);
            } else {
                self.make_room()?;
                self.nodes.insert(address.clone(), name.clone());
            }
            self.changes += 1;
        }
        self.heard.insert(address.clone(), Instant::now());
        Ok(())
    }

    /// A node that died for good never takes its leave, so a full list drops the one that has been silent
    /// longest. If every listed node is alive, the member has too many.
    fn make_room(&mut self) -> Result<(), Exceeded> {
        if self.nodes.len() >= MAX_ADDRESSES
            && let Some((last, address)) = self.nodes.keys().map(|it| (self.heard.get(it), it.clone())).min()
        {
            self.account
                .require(last.is_none_or(|last| last.elapsed() >= timers::ABSENCE), Resource::Addresses)?;
            self.nodes.remove(&address);
        }
        Ok(())
    }
}
