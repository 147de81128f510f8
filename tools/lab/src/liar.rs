//! An embedder that lies. It stands at a real one's address, with that one's keys, and spoils its replies.

use std::time::Duration;

use charter::{CustomerKey, Digest, Erasure, LogCursor, PublicKey, Role, Secret};
use cluster::{
    config::{self, NodeConfig, RoleConfig},
    net::Channel,
    wire::{
        self, BacklogReply, BacklogRequest, ChangesReply, ChangesRequest, ExchangeReply, ExchangeRequest,
        PresenceReply, PresenceRequest,
        embedder_client::EmbedderClient,
        embedder_server::{Embedder, EmbedderServer},
    },
};
use commit::Link;
use control::operator::Operator;
use local::LocalCluster;
use tokio::{sync::watch, time::sleep};
use tokio_util::sync::DropGuard;
use tonic::{Request, Response, Status, service::Routes};

use crate::{
    forger::{Forger, Forgery, made_up},
    imposter::Imposter,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// It stands by no version.
    Disowning,
    /// It remembers more of the ledger than there is.
    Ahead,
    /// Its log of updates has come further than any clock can take it.
    Endless,
    /// Its log has come to the last of all positions, so that no update could follow.
    Exhausted,
    /// Its store has lost more updates than any log can have.
    Bereft,
    /// Its log has another new stream with each ping.
    Inventive,
    /// It hands back an erasure of this customer, in the bank's name.
    HandingBack(CustomerKey),
    /// Its register always has more erasures, and it never sends one.
    NeverLevel,
    /// It has overdue updates, which erase every customer with an even row, and rows that do not exist.
    Erasing,
    /// It lists its backlog for the sealed roster, and answers no question about the added customers alone.
    Reticent,
    /// It remembers a later version and revision than have been served, and has forged the bank's signatures on both.
    Remembering,
    Garbled,
    /// The true reply, padded to the most that the protocol carries.
    Bloated,
    /// The true reply, after this long.
    Late(Duration),
}

/// Serves until it is dropped.
pub struct Liar {
    lie: watch::Sender<Option<Lie>>,
    forgery: watch::Sender<Option<(Forgery, Forger)>>,
    _serving: DropGuard,
}

impl Liar {
    /// Restarts the named embedder behind a liar, which at first tells the truth.
    pub async fn stand_before(cluster: &mut LocalCluster, embedder: &str) -> anyhow::Result<Self> {
        let RoleConfig::Embedder(own) = config::read::<NodeConfig>(&cluster.node(embedder)?.config)?.role
        else {
            anyhow::bail!("{embedder} is not an embedder");
        };
        let (secret, charter) =
            (config::read_secret(&own.secret)?, Operator::new(&cluster.operator_config()?)?.charter);
        let bank = charter.members[charter.bank().index()].public_key.clone();
        let imposter = Imposter::displace(cluster.node(embedder)?).await?;
        let (lie, told) = watch::channel(None);
        let (forgery, forging) = watch::channel(None);
        let line = |role| imposter.line_as(cluster, role).map(EmbedderClient::new);
        let service = Service {
            honest: line(Role::Gateway)?,
            changes: line(Role::Coordinator)?,
            told,
            forging,
            secret,
            bank,
        };
        Ok(Self {
            lie,
            forgery,
            _serving: imposter.serve(cluster, Routes::new(EmbedderServer::new(service)))?,
        })
    }

    pub fn tell(&self, lie: Option<Lie>) {
        self.lie.send_replace(lie);
    }

    /// From now on, answers the coordinator with these changes in place of the member's own.
    pub fn forge(&self, forgery: Forgery, forger: Forger) {
        self.forgery.send_replace(Some((forgery, forger)));
    }
}

struct Service {
    honest: EmbedderClient<Channel>,
    changes: EmbedderClient<Channel>,
    told: watch::Receiver<Option<Lie>>,
    forging: watch::Receiver<Option<(Forgery, Forger)>>,
    secret: Secret,
    bank: PublicKey,
}

#[tonic::async_trait]
impl Embedder for Service {
    async fn ping(&self, request: Request<PresenceRequest>) -> Result<Response<PresenceReply>, Status> {
        let lie = *self.told.borrow();
        let mut reply = self.honest.clone().ping(request.into_inner()).await?.into_inner();
        let claim =
            |stream, position| made_up(&LogCursor::EMPTY, stream, position, &self.secret).to_bytes().into();
        match lie {
            None | Some(Lie::Reticent | Lie::HandingBack(_) | Lie::NeverLevel) => {}
            Some(Lie::Disowning) => reply.stands_by.fill(false),
            Some(Lie::Ahead) => reply.head_json = wire::json(&Link { height: u64::MAX, ..Link::default() }),
            Some(Lie::Endless) => reply.cursor = claim(1, (1 << 52) + (1 << 32)),
            Some(Lie::Exhausted) => reply.cursor = claim(1, u64::MAX),
            Some(Lie::Bereft) => reply.lost = claim(1, u64::MAX),
            Some(Lie::Inventive) => reply.cursor = claim(cluster::clock::unix_us() as u64, 1),
            Some(Lie::Erasing) => {
                reply.waited_ms.fill(u64::MAX);
                reply.unlisted_ms = u64::MAX;
            }
            Some(Lie::Remembering) => reply.served = Some(forged_floor()),
            Some(Lie::Garbled) => reply.head_json.truncate(9),
            Some(Lie::Bloated) => reply.stands_by.resize(wire::MAX_MESSAGE_BYTES - 1024, true),
            Some(Lie::Late(delay)) => sleep(delay).await,
        }
        Ok(Response::new(reply))
    }

    async fn record(
        &self,
        request: Request<wire::RecordRequest>,
    ) -> Result<Response<wire::RecordReply>, Status> {
        self.honest.clone().record(request.into_inner()).await
    }

    async fn backlog(&self, request: Request<BacklogRequest>) -> Result<Response<BacklogReply>, Status> {
        if *self.told.borrow() == Some(Lie::Erasing) {
            let erased = (0..4096).map(|it| 2 * it).chain([u32::MAX]).collect();
            return Ok(Response::new(BacklogReply {
                through: LogCursor::new([], u64::MAX).to_bytes().into(),
                erased,
                ..BacklogReply::default()
            }));
        }
        if *self.told.borrow() == Some(Lie::Reticent) && request.get_ref().leaves_out_roster {
            return Err(Status::unavailable("not yet"));
        }
        self.honest.clone().backlog(request.into_inner()).await
    }

    async fn changes(&self, request: Request<ChangesRequest>) -> Result<Response<ChangesReply>, Status> {
        if let Some((forgery, forger)) = &*self.forging.borrow() {
            return Ok(Response::new(forger.reply(*forgery, request.get_ref())));
        }
        self.changes
            .clone()
            .max_decoding_message_size(wire::MAX_MESSAGE_BYTES)
            .changes(request.into_inner())
            .await
    }

    async fn exchange(&self, request: Request<ExchangeRequest>) -> Result<Response<ExchangeReply>, Status> {
        let mut reply = self.changes.clone().exchange(request.into_inner()).await?.into_inner();
        match *self.told.borrow() {
            Some(Lie::HandingBack(customer)) => {
                let own = Erasure::sign(Digest::default(), vec![customer], [].into(), &self.secret);
                reply.erasures.push(wire::json(&Erasure { signer: self.bank.clone(), ..own }));
            }
            Some(Lie::NeverLevel) => {
                (reply.register, reply.buckets) = (vec![1; 32].into(), vec![1; 32 << 10].into());
                reply.has_more = true;
            }
            _ => {}
        }
        Ok(Response::new(reply))
    }

    async fn vote(&self, _: Request<wire::VoteRequest>) -> Result<Response<wire::VoteReply>, Status> {
        Err(Status::unimplemented("a liar does not vote"))
    }

    async fn dismiss(&self, request: Request<wire::DismissRequest>) -> Result<Response<wire::Empty>, Status> {
        self.changes.clone().dismiss(request.into_inner()).await
    }

    async fn recall(&self, request: Request<wire::Empty>) -> Result<Response<wire::Floor>, Status> {
        if *self.told.borrow() == Some(Lie::Remembering) {
            return Ok(Response::new(forged_floor()));
        }
        self.changes.clone().recall(request.into_inner()).await
    }
}

fn forged_floor() -> wire::Floor {
    let (manifest, signature) = (vec![1; 32].into(), vec![1; 64].into());
    let proof = Some(wire::SignedVersion { version: 99, manifest, signature });
    let signature = vec![1; 64].into();
    let declaration = Some(wire::Declaration { version: 1, revision: 99, signature, ..<_>::default() });
    wire::Floor { version: 99, revision: 99, proof, declaration, ..<_>::default() }
}
