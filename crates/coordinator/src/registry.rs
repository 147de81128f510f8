//! Where the members' nodes enlist. They do so every two seconds, so the registry also learns which
//! trainers are alive, standbys too, without asking them.
//!
//! No call touches the ledger itself. Each member and role has one [`Writer`], which gathers the calls
//! that are waiting and serves them all with one read and at most one write. For embedders it is twice that, and
//! a few more if one starts or leaves. So the load that a member puts on the ledger does not grow with the number of its calls.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use charter::{Charter, Role, RunId};
use cluster::{
    Node,
    identity::Peer,
    ledger::LedgerError,
    quota::{Account, Exceeded, MAX_ADDRESSES, MAX_OPEN_STAYS, Resource},
    wire::{EnlistReply, EnlistRequest, directory_server},
};
use commit::presence::tag_of;
use control::ledger::{
    directory::{Directory, Nodes, STRUCK_OFF, STRUCK_OFF_FOR},
    directory_copy::digest_of,
    heartbeat::Attendance,
    stays::Stays,
};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::sleep,
};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Request, Response, Status};

use super::{copyist::Copyist, hearsay::Hearsay};

/// A node that has not called for this long is taken to be down.
const ABSENCE: Duration = Duration::from_millis(3500);
/// The least time between one writer's uses of the ledger.
const SPACING: Duration = Duration::from_millis(50);
const MAX_BATCH: usize = 4 * MAX_ADDRESSES;
const MAX_NAME_CHARS: usize = 64;

/// When each listed node last called this coordinator, by its address.
type Heard = BTreeMap<String, Instant>;
type Call = (EnlistRequest, oneshot::Sender<Result<EnlistReply, Status>>);

pub struct Registry {
    charter: Arc<Charter>,
    opened: Instant,
    hearsay: Arc<Hearsay>,
    writers: BTreeMap<Peer, WriterHandle>,
}

struct WriterHandle {
    calls: mpsc::Sender<Call>,
    heard: watch::Receiver<Heard>,
    _task: AbortOnDropHandle<()>,
}

impl Registry {
    pub fn start(node: &Node, directory: Directory, hearsay: Arc<Hearsay>, copyist: &Arc<Copyist>) -> Self {
        let start = |peer: Peer| {
            let ((calls, queue), (hear, heard)) = (mpsc::channel(MAX_BATCH), watch::channel(Heard::new()));
            let account = node.identity.accounts().of(peer.member).clone();
            let writer = Writer {
                directory: directory.clone(),
                peer,
                account,
                heard: hear,
                struck_off: StruckOff::default(),
                copyist: copyist.clone(),
            };
            (
                peer,
                WriterHandle {
                    calls,
                    heard,
                    _task: AbortOnDropHandle::new(tokio::spawn(cluster::vital(writer.run(queue)))),
                },
            )
        };
        Self {
            charter: node.charter.clone(),
            opened: Instant::now(),
            hearsay,
            writers: directory.peers().map(start).collect(),
        }
    }

    pub fn attendance(&self) -> Attendance {
        let mut trainers = Vec::new();
        for (peer, writer) in self.writers.iter().filter(|(peer, _)| peer.role == Role::Trainer) {
            let (member, heard) = (self.charter.name(peer.member), writer.heard.borrow());
            let alive = heard.iter().filter(|(_, last)| last.elapsed() < ABSENCE);
            trainers.extend(alive.map(|(address, _)| (member.to_owned(), address.clone())));
        }
        Attendance { trainers, complete: self.opened.elapsed() > ABSENCE }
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
        request.follows = request.follows.iter().copied().take(MAX_OPEN_STAYS).collect();

        if peer.role == Role::Trainer {
            self.hearsay.note(peer.member, RunId(request.last_run), request.unix_ms);
        }
        let writer = self.writers.get(&peer);
        let writer = writer.ok_or_else(|| Status::permission_denied("only trainers and embedders enlist"))?;
        let (reply, outcome) = oneshot::channel();
        writer.calls.send((request, reply)).await.ok();
        outcome.await.map_err(|_| Status::unavailable("the ledger is unavailable"))?.map(Response::new)
    }
}

/// Keeps the directory's list of one member's nodes of one role.
struct Writer {
    directory: Directory,
    peer: Peer,
    account: Arc<Account>,
    heard: watch::Sender<Heard>,
    struck_off: StruckOff,
    copyist: Arc<Copyist>,
}

/// When this coordinator first saw that each address had been struck off.
#[derive(Default)]
struct StruckOff(BTreeMap<String, Instant>);

impl StruckOff {
    /// Drops from the list those that can no longer be taking updates.
    fn expire(&mut self, nodes: &mut Nodes, now: Instant) {
        self.0.retain(|address, _| nodes.get(address).is_some_and(|name| name == STRUCK_OFF));
        nodes.retain(|address, name| {
            name != STRUCK_OFF || now - *self.0.entry(address.clone()).or_insert(now) < STRUCK_OFF_FOR
        });
    }
}

impl Writer {
    async fn run(mut self, mut queue: mpsc::Receiver<Call>) {
        let mut calls = Vec::new();
        while queue.recv_many(&mut calls, MAX_BATCH).await > 0 {
            self.serve(std::mem::take(&mut calls)).await;
            sleep(SPACING).await;
        }
    }

    /// If the ledger fails, the calls are dropped, which tells their callers so.
    async fn serve(&mut self, mut calls: Vec<Call>) {
        // A node that calls is alive, whether or not the ledger is.
        self.heard.send_modify(|heard| {
            for (request, _) in &calls {
                heard.entry(request.address.clone()).and_modify(|last| *last = Instant::now());
            }
        });
        let (stored, asked) = (self.copyist.last_read(self.peer.member), control::clock::now());
        let retires = |(request, _): &Call| request.leaving && !request.cursor.is_empty();
        let cursors = calls
            .iter()
            .filter(|it| retires(it))
            .filter_map(|it| cluster::wire::log_cursor(&it.0.cursor).ok());
        if let Some(cursor) = cursors.reduce(|all, it| commit::presence::retired_with(&all, &it)) {
            if let Err(exceeded) = self.account.may_change_addresses() {
                let refusal = Status::from(exceeded);
                calls.extract_if(.., |it| retires(it)).for_each(|it| _ = it.1.send(Err(refusal.clone())));
            } else {
                let Ok(has_written) = self.directory.note_retired(self.peer, &cursor).await else { return };
                self.account.charge_address_changes(has_written.into());
            }
        }
        let mut outcomes = Vec::from_iter(calls.iter().map(|_| Ok(())));
        let Ok((changes, mut listed)) = self.edit(&calls, &mut outcomes).await else { return };
        self.account.charge_address_changes(changes);
        let mut noted = Stays::default();
        if self.peer.role == Role::Embedder {
            // A change of the list has paid for this write too. Any other that is refused comes again with the next call.
            let note = |stays: &mut Stays| {
                noted = stays.clone();
                for ((call, _), _) in calls.iter().zip(&outcomes).filter(|(_, outcome)| outcome.is_ok()) {
                    let address = digest_of(&call.address);
                    // The leave of an address that was never there is no news.
                    if !call.leaving || noted.at(address).is_some() || !stored.at(address).is_empty() {
                        noted.note((address, call.stay), call.leaving, &call.follows, &stored.at(address));
                    }
                }
                let is_written =
                    noted != *stays && (changes > 0 || self.account.may_change_addresses().is_ok());
                if is_written {
                    stays.clone_from(&noted);
                }
                is_written
            };
            let Ok(is_written) = self.directory.update_stays(self.peer.member, note).await else { return };
            self.account.charge_address_changes((is_written && changes == 0).into());
            // Until that write, another coordinator could still act on the leave of the process before.
            if is_written {
                let Ok((_, now)) = self.edit(&calls, &mut outcomes).await else { return };
                listed = now;
            }
        }
        let peers = listed.iter().filter(|(_, name)| self.peer.role == Role::Embedder && *name != STRUCK_OFF);
        let peers = Vec::from_iter(peers.map(|(address, _)| tag_of(address)));
        for ((request, reply), outcome) in calls.into_iter().zip(outcomes) {
            if outcome.is_ok() && self.peer.role == Role::Embedder {
                self.copyist.note(self.peer.member, &request, asked, &listed);
            }
            let before = noted.before((digest_of(&request.address), request.stay));
            reply
                .send(outcome.map(|()| EnlistReply { before, peers: peers.clone() }).map_err(Status::from))
                .ok();
        }
    }

    /// Applies to the list the calls that have not been refused. Returns the number of changes, and the list.
    async fn edit(
        &mut self,
        calls: &[Call],
        outcomes: &mut Vec<Result<(), Exceeded>>,
    ) -> Result<(usize, Nodes), LedgerError> {
        let mut edit = |nodes: &mut Nodes, stays: &Stays| {
            self.struck_off.expire(nodes, Instant::now());
            let heard = self.heard.borrow().clone();
            let mut edit = Edit { nodes, heard, account: &self.account, changes: 0 };
            let apply = |((call, _), so_far): (&Call, &Result<(), Exceeded>)| {
                so_far.clone()?;
                let is_late =
                    call.leaving && stays.has_another((digest_of(&call.address), call.stay), &call.follows);
                if is_late { Ok(()) } else { edit.apply(call) }
            };
            let outcomes: Vec<_> = calls.iter().zip(&*outcomes).map(apply).collect();
            edit.heard.retain(|address, _| edit.nodes.contains_key(address));
            (outcomes, edit.heard, edit.changes, nodes.clone())
        };
        let (now, heard, changes, listed) =
            if self.peer.role == Role::Embedder && calls.iter().any(|it| it.0.leaving) {
                self.directory.update_given_stays(self.peer, edit).await?
            } else {
                self.directory.update(self.peer, |nodes| edit(nodes, &Stays::default())).await?
            };
        *outcomes = now;
        self.heard.send_replace(heard);
        Ok((changes, listed))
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
        } else if let Some(listed) = self.nodes.get_mut(address).filter(|it| *it == STRUCK_OFF) {
            listed.clone_from(name);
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
            self.account.require(last.is_none_or(|last| last.elapsed() >= ABSENCE), Resource::Addresses)?;
            self.nodes.remove(&address);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_embedder_that_is_struck_off_stays_listed_until_it_can_take_no_more_updates() {
        let mut nodes = Nodes::from([("a:1".into(), STRUCK_OFF.into()), ("b:1".into(), "b".into())]);
        let (mut struck_off, began) = (StruckOff::default(), Instant::now());
        let stops_after = commit::presence::LONGEST_ISOLATION + charter::LONGEST_LEASE;
        let listed = [Duration::ZERO, stops_after, STRUCK_OFF_FOR].map(|after| {
            struck_off.expire(&mut nodes, began + after);
            nodes.len()
        });
        assert_eq!(listed, [2, 2, 1]);
    }
}
