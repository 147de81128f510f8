//! Where a member hands in its updates: HTTP, on a listener that only the member's own tokens open.
//! `docs/updates.md` describes the calls.

mod body;
mod committer;
mod description;
mod erasures;
mod feed;
mod headroom;
mod line;
mod repairs;
mod request;
mod room_claims;
mod rows;
mod served;

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use axum::{
    Json,
    body::Body,
    http::{Request, StatusCode, header},
    response::{IntoResponse, Response},
};
use charter::Digest;
use cluster::{
    config::IntakeConfig,
    net::{self, Caller, Owner, PublicListener, Site, Tls},
};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::{runtime::Handle, sync::Semaphore, time::Instant};
use tokio_util::task::AbortOnDropHandle;
use updates::{Known, Looked};

use self::{
    committer::Committer,
    headroom::Headroom,
    request::{Refusal, conflict, id_of, unavailable},
};
use super::{Home, lack::LACKS_THE_VERSION};
use crate::signed;

const MAX_CONNECTIONS: usize = 4096;
/// How many bodies are parsed at once.
const PARSERS: usize = 2;

struct Intake {
    added: served::Added,
    home: Arc<Home>,
    data: PathBuf,
    tokens: PathBuf,
    owner: Arc<Owner>,
    buffers: body::Buffers,
    parsers: Arc<Semaphore>,
    /// The last token that the file had, and when that reading began.
    good_token: Mutex<Option<(Digest, Instant)>>,
    feed: line::Line<feed::Waiting>,
    committer: Committer,
    headroom: Headroom,
}

pub async fn serve(home: Arc<Home>, config: IntakeConfig) -> Result<()> {
    let IntakeConfig { listen, data, tokens, .. } = config;
    let node = home.node.clone();
    let listener = PublicListener {
        socket: net::listen(listen)?,
        tls: node.https.clone().map(|key| Tls::new(key, Handle::current())).transpose()?,
        max_connections: MAX_CONNECTIONS,
        runtimes: vec![Handle::current()],
        runtime_for_floods: None,
    };
    let intake = Arc::new(Intake {
        feed: <_>::default(),
        good_token: Mutex::default(),
        committer: Committer::start(home.clone()),
        home,
        data,
        tokens,
        owner: Owner::new(node.identity.accounts().of_token("updates")),
        buffers: body::Buffers::default(),
        added: Default::default(),
        parsers: Semaphore::new(PARSERS).into(),
        headroom: Headroom::default(),
    });
    let _feeding = AbortOnDropHandle::new(tokio::spawn(cluster::vital(intake.clone().take_feed())));
    let tidying = intake.headroom.claims.clone().keep_tidy(intake.home.clone());
    let _tidying = AbortOnDropHandle::new(tokio::spawn(cluster::vital(tidying)));
    listener.serve(Calls(intake), node.stopping.clone()).await;
    Ok(())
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
    async fn route(&self, request: Request<Body>, caller: &Arc<Caller>) -> Result<Value, Refusal> {
        self.authorize(request.headers().get(header::AUTHORIZATION).cloned()).await?;
        caller.vouch_for(&self.owner);
        let position =
            request.uri().path().strip_prefix("/v1/served/").and_then(|number| number.parse().ok());
        match (request.method().as_str(), request.uri().path(), position) {
            ("POST", "/v1/updates", _) => self.take_rows(self.receive(request, caller).await?).await,
            ("POST", "/v1/erasures", _) => self.take_erasures(self.receive(request, caller).await?).await,
            ("POST", "/v1/repairs", _) => self.end_repair(self.receive(request, caller).await?).await,
            ("GET", "/v1/position", _) => self.position().await,
            ("GET", "/v1/lost", _) => self.lost().await,
            ("POST", "/v1/lost", _) => self.begin_repair().await,
            ("GET", "/v1/new-customers", _) => self.new_customers().await,
            ("GET", _, Some(position)) => self.served(position, id_of(&request)).await,
            _ => Err(Refusal(StatusCode::NOT_FOUND, "there is no such call; see docs/updates.md".into())),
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

    /// A repair is the operator's word that this is the member's store, even if it lacks the served version.
    async fn require_fit_to_write(&self, is_repair: bool) -> Result<(), Refusal> {
        self.require_contact()?;
        if !is_repair {
            self.require_served_version_in_store().await?;
        }
        self.require_stay_in_store().await
    }

    /// The same, alongside the look that a commit needs. One that fails is left for the commit to report.
    async fn prepare_to_write(&self, is_repair: bool) -> Result<Option<Looked>, Refusal> {
        let look = async { Ok(self.home.log.look_ahead().await.ok()) };
        Ok(tokio::try_join!(self.require_fit_to_write(is_repair), look)?.1)
    }

    async fn require_stay_in_store(&self) -> Result<(), Refusal> {
        self.home.require_stay_in_store().await.map_err(unavailable)
    }

    fn require_contact(&self) -> Result<(), Refusal> {
        match self.home.gateways().is_isolated() {
            true => Err(unavailable("this embedder has not heard from the bank for an hour")),
            false => Ok(()),
        }
    }

    async fn require_served_version_in_store(&self) -> Result<(), Refusal> {
        let lacks = self.home.store_lacks_version().await.map_err(unavailable)?;
        if lacks { Err(unavailable(LACKS_THE_VERSION)) } else { Ok(()) }
    }

    async fn no_version(&self) -> Refusal {
        match signed::highest(&self.home.store).await.map(|it| it.0) {
            Err(error) => unavailable(error),
            // A restore may be filling the store.
            Ok(0) if self.home.gateways().latest_version().0 > 0 => unavailable(LACKS_THE_VERSION),
            Ok(0) if self.home.store.is_held(cluster::folders::SIGNED).await.unwrap_or(true) => {
                unavailable(LACKS_THE_VERSION)
            }
            Ok(0) => conflict("no version is served yet; put the rows in the table, and train"),
            Ok(_) => unavailable("no gateway has told this embedder which version is served"),
        }
    }
}
