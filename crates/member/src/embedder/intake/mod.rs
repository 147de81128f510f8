//! Where a member hands in its updates: HTTP, on a listener that only the member's own tokens open.
//! `docs/updates.md` describes the calls.

mod body;
mod committer;
mod description;
mod erasures;
mod feed;
mod forwarding;
mod headroom;
mod line;
mod new_customers;
mod repairs;
mod request;
mod role;
mod rows;
mod served;

use std::{net::SocketAddr, path::PathBuf, sync::Arc};

use anyhow::Result;
use axum::{
    Json,
    body::Body,
    http::{Request, header},
    response::{IntoResponse, Response},
};
use charter::Digest;
use cluster::{
    config::{IntakeConfig, SiftedTokens},
    net::{self, Caller, Owner, PublicListener, Site, Tls},
    wire::writer::writer_server::WriterServer,
};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::{runtime::Handle, sync::Semaphore, time::Instant};
use tokio_util::task::AbortOnDropHandle;
use updates::{Known, Tenure};

use self::{
    committer::Committer,
    description::Describer,
    forwarding::Forwarded,
    headroom::Headroom,
    request::{Call, Refusal, conflict, unavailable},
    role::WritersRole,
};
use super::{Home, lack::LACKS_THE_VERSION, shared_reading::SharedReading};
use crate::signed;

const MAX_CONNECTIONS: usize = 4096;
/// How many bodies are parsed at once.
const PARSERS: usize = 2;

pub struct Intake {
    listen: SocketAddr,
    added: served::Added,
    home: Arc<Home>,
    tokens: PathBuf,
    tokens_read: SharedReading<Result<Arc<SiftedTokens>, Refusal>>,
    stay_stored: SharedReading<Result<(), Refusal>>,
    version_stored: SharedReading<Result<(), Refusal>>,
    why_no_version: SharedReading<Refusal>,
    owner: Arc<Owner>,
    buffers: body::Buffers,
    parsers: Arc<Semaphore>,
    /// The digest of the last token that was found in the file, and when that reading began.
    good_token: Mutex<Option<(Digest, Instant)>>,
    describer: Arc<Describer>,
    feed: line::Line<feed::Waiting>,
    committer: Committer,
    role: Arc<WritersRole>,
    headroom: Headroom,
}

struct Calls(Arc<Intake>);

impl Site for Calls {
    async fn respond(&self, request: Request<Body>, caller: &Arc<Caller>) -> Response {
        match self.0.route(request, caller).await {
            Ok(reply) => Json(reply).into_response(),
            Err(Refusal(status, error)) => {
                self.0.home.metrics.refused.inc();
                (status, Json(json!({ "error": error }))).into_response()
            }
        }
    }
}

impl Intake {
    pub(super) fn new(home: Arc<Home>, IntakeConfig { listen, data, tokens, .. }: IntakeConfig) -> Arc<Self> {
        let role = Arc::<WritersRole>::default();
        Arc::new(Self {
            listen,
            feed: <_>::default(),
            good_token: Mutex::default(),
            describer: Describer::new(home.clone(), &data),
            committer: Committer::start(home.clone(), role.clone()),
            owner: Owner::new(home.node.identity.accounts().of_token("updates")),
            home,
            tokens,
            tokens_read: <_>::default(),
            stay_stored: <_>::default(),
            version_stored: <_>::default(),
            why_no_version: <_>::default(),
            buffers: body::Buffers::default(),
            added: Default::default(),
            parsers: Semaphore::new(PARSERS).into(),
            role,
            headroom: Headroom::default(),
        })
    }

    pub fn for_peers(self: &Arc<Self>) -> WriterServer<Forwarded> {
        WriterServer::new(Forwarded(self.clone())).max_decoding_message_size(usize::MAX)
    }

    pub async fn serve(self: Arc<Self>) -> Result<()> {
        let node = self.home.node.clone();
        let listener = PublicListener {
            socket: net::listen(self.listen)?,
            tls: node.https.clone().map(|key| Tls::new(key, Handle::current())).transpose()?,
            max_connections: MAX_CONNECTIONS,
            runtimes: vec![Handle::current()],
            runtime_for_floods: None,
        };
        let _feeding = AbortOnDropHandle::new(tokio::spawn(cluster::vital(self.clone().take_feed())));
        let _writing = AbortOnDropHandle::new(tokio::spawn(cluster::vital(self.clone().keep_role())));
        let _reading =
            AbortOnDropHandle::new(tokio::spawn(cluster::vital(self.clone().read_ahead_while_asked())));
        let _approving =
            AbortOnDropHandle::new(tokio::spawn(cluster::vital(self.describer.clone().keep_approved())));
        listener.serve(Calls(self), node.stopping.clone()).await;
        Ok(())
    }

    async fn route(&self, request: Request<Body>, caller: &Arc<Caller>) -> Result<Value, Refusal> {
        self.authorize(request.headers().get(header::AUTHORIZATION).cloned()).await?;
        caller.vouch_for(&self.owner);
        match (request.method().as_str(), request.uri().path()) {
            ("GET", "/v1/position") => return self.position().await,
            ("GET", "/v1/lost") => return self.lost().await,
            ("POST", "/v1/lost") => return self.begin_repair().await,
            ("GET", "/v1/new-customers") => return self.new_customers(request.uri().query()).await,
            (method, path) if method == Call::at(path)?.method() => {}
            _ => return Err(request::no_such_call()),
        }
        let mut random_id = Digest::default();
        getrandom::fill(&mut random_id.0).map_err(unavailable)?;
        let posted = self.receive(request, random_id, |bytes| caller.note_read(bytes)).await?;
        match posted.call {
            Call::Served(position) => self.served_anywhere(&posted, position).await,
            _ => self.submit(&posted).await,
        }
    }

    /// A position that the log has reached by now. Until a gateway has been heard, a loss may have gone unnoticed.
    async fn position(&self) -> Result<Value, Refusal> {
        let is_told = self.home.served_version().is_some();
        self.home.log.look().await.map_err(unavailable)?;
        if !is_told && self.home.log.index().gap().is_none() {
            return Err(self.no_version().await);
        }
        Ok(json!({ "position": self.home.log.index().cursor().position() }))
    }

    /// The submission with this ID, if the log has it. It is then as durable as one that was just committed.
    async fn known(&self, id: Digest) -> Result<Option<Known>, Refusal> {
        self.home.log.look().await.map_err(unavailable)?;
        Ok(self.home.log.index().submission(id))
    }

    /// Waits until this embedder is the writer, if its store is the member's.
    async fn prepare_to_write(&self, is_repair: bool) -> Result<Tenure, Refusal> {
        self.require_own_store(is_repair).await?;
        self.until_writer(is_repair).await
    }

    /// Fails unless the store has the served version. A repair skips that check, since the operator vouches for the
    /// store. So does the writer, since its commit fails in any store but its own.
    async fn require_own_store(&self, is_repair: bool) -> Result<(), Refusal> {
        self.require_contact()?;
        let is_known = is_repair || self.home.log.tenure().is_some() && !self.home.lack.is_seen();
        if is_known { Ok(()) } else { self.require_served_version_in_store().await }
    }

    async fn require_stay_in_store(&self) -> Result<(), Refusal> {
        if self.home.has_stay_in_store() {
            return Ok(());
        }
        let home = self.home.clone();
        self.stay_stored.next(async move { home.put_stay_in_store().await.map_err(unavailable) }).await
    }

    fn require_contact(&self) -> Result<(), Refusal> {
        match self.home.gateways().is_isolated() {
            true => Err(unavailable("this embedder has not heard from the bank for an hour")),
            false => Ok(()),
        }
    }

    async fn require_served_version_in_store(&self) -> Result<(), Refusal> {
        let home = self.home.clone();
        let look = async move {
            let lacks = home.store_lacks_version().await.map_err(unavailable)?;
            if lacks { Err(unavailable(LACKS_THE_VERSION)) } else { Ok(()) }
        };
        self.version_stored.next(look).await
    }

    async fn no_version(&self) -> Refusal {
        self.why_no_version.next(why_no_version(self.home.clone())).await
    }
}

async fn why_no_version(home: Arc<Home>) -> Refusal {
    match signed::highest(&home.store).await.map(|it| it.0) {
        Err(error) => unavailable(error),
        // A restore may be filling the store.
        Ok(0) if home.gateways().latest_version().0 > 0 => unavailable(LACKS_THE_VERSION),
        Ok(0) if home.store.is_held(cluster::folders::SIGNED).await.unwrap_or(true) => {
            unavailable(LACKS_THE_VERSION)
        }
        Ok(0) => conflict("no version is served yet; put the rows in the table, and train"),
        Ok(_) => unavailable("no gateway has told this embedder which version is served"),
    }
}
