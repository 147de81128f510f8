//! Where clients meet a gateway: connections, tokens, and every path that it serves. Only this
//! folder and [`super::answer`] know how a client spells things.

mod body;
mod console;
mod inference;
pub mod listener;
mod loose;
mod openapi;
mod reply;
pub mod request;
mod rounds;
pub mod tokens;
mod v1;
mod visit;

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    body::HttpBody,
    extract::{Request, State},
    http::{Method, StatusCode, header},
    response::{IntoResponse, Response},
    routing::{any, get, post},
};
use cluster::{
    Node,
    config::Permission,
    net::{Caller, FAIL_OVER, Site},
    store::Store,
};
use futures::future::Either;
use tracing::Instrument;

use self::{reply::json, request::Rejection, rounds::Rounds, tokens::Tokens, visit::Visit};
use super::{
    admission::Admission, console::Console, former_fields::FormerFields, limits::MAX_SINGLE_BYTES, log::Log,
    metrics::Metrics, siblings::Siblings, view::Views,
};

const SCORE_PATH: &str = "/v1/score";
const HEALTH_PATHS: [&str; 6] = [
    "/healthz",
    "/readyz",
    "/v2/health/live",
    "/v2/health/ready",
    "/inference.GRPCInferenceService/ServerLive",
    "/inference.GRPCInferenceService/ServerReady",
];

pub struct Edge {
    pub former_fields: Arc<FormerFields>,
    pub node: Arc<Node>,
    pub tokens: Arc<Tokens>,
    pub admission: Admission,
    pub rounds: Rounds,
    pub views: Arc<Views>,
    pub siblings: Arc<Siblings>,
    pub log: Arc<Log>,
    /// The bank's store.
    pub store: Store,
    /// How long a request waits for its receipt.
    pub receipt_timeout: Duration,
    pub metrics: Arc<Metrics>,
    pub console: Arc<Console>,
}

pub struct Api {
    edge: Arc<Edge>,
    routes: Router,
}

impl Site for Api {
    /// Every request passes here or [`Self::respond_plainly`], so none can cost anything that its token is not charged for.
    fn respond(&self, mut request: Request, caller: &Arc<Caller>) -> impl Future<Output = Response> {
        let mut visit = Visit::new(caller.clone(), &self.edge.tokens);
        visit.can_fail_over = request.headers().contains_key(FAIL_OVER);
        let visit = Arc::new(visit);
        let credentials = request.headers().get(header::AUTHORIZATION);
        visit.identify(&self.edge.tokens, credentials.and_then(|value| request::token(value.as_bytes())));
        let span = tracing::debug_span!("request", path = request.uri().path(), token = visit.account().name);
        let is_health_check = HEALTH_PATHS.contains(&request.uri().path());
        // Nearly every request is this one, and the router would add a tenth to its cost.
        let route = if request.uri().path() == SCORE_PATH && request.method() == Method::POST {
            Either::Left(request.into_body())
        } else {
            request.extensions_mut().insert(visit.clone());
            Either::Right(Box::pin(self.routes.respond(request, caller)))
        };
        let answering = async move {
            // The connection is being closed, which ends this too.
            let Some(underway) = caller.begin_request() else { return std::future::pending().await };
            let reply = match route {
                Either::Left(body) => v1::score(&self.edge, &visit, body).await.into_response(),
                Either::Right(routed) => routed.await,
            };
            visit.settle(reply.status(), reply.body().size_hint().lower() as usize, is_health_check).await;
            underway.answered();
            reply
        };
        answering.instrument(span)
    }

    const PLAIN_PATH: Option<&str> = Some(SCORE_PATH);

    /// Takes only a sound application with a good token. A receipt is too large to wait for its reader uncounted.
    fn respond_plainly<'a>(
        &'a self,
        credentials: &[u8],
        can_fail_over: bool,
        body: &[u8],
        caller: &Arc<Caller>,
    ) -> Option<impl Future<Output = (StatusCode, Vec<u8>)> + use<'a>> {
        let mut visit = Visit::new(caller.clone(), &self.edge.tokens);
        visit.can_fail_over = can_fail_over;
        visit.identify(&self.edge.tokens, request::token(credentials));
        let holder = visit.authorize(Permission::Score).ok().filter(|_| body.len() <= MAX_SINGLE_BYTES)?;
        let one = request::single(body, holder.permissions).ok().filter(|it| !it.get(0).receipt)?;
        visit.note_read(body.len());
        let call = self.edge.begin(one, &visit);
        let answering = async move {
            let (status, json) = (self.edge.answers(call, &visit).await)
                .and_then(|answers| v1::reply_to_one(&answers, None))
                .unwrap_or_else(|it| (it.status(), reply::error_json(&it).into()));
            visit.settle(status, json.len(), false).await;
            (status, json)
        };
        Some(answering.instrument(tracing::debug_span!(
            "request",
            path = SCORE_PATH,
            token = holder.account.name
        )))
    }
}

impl Api {
    pub fn new(edge: Edge) -> Self {
        let edge = Arc::new(edge);
        Self { routes: routes().with_state(edge.clone()), edge }
    }
}

fn routes() -> Router<Arc<Edge>> {
    Router::new()
        .route(SCORE_PATH, any(async || ([(header::ALLOW, "POST")], Rejection::WrongMethod)))
        .route("/v1/score/batch", post(v1::score_batch))
        .route("/healthz", get(StatusCode::OK))
        .route("/readyz", get(async |State(edge): State<Arc<Edge>>| edge.node.readiness()))
        .route("/openapi.json", get(async || json(StatusCode::OK, openapi::DOCUMENT.as_str())))
        .merge(inference::rest::routes())
        .merge(inference::grpc::routes())
        .merge(console::routes())
        .method_not_allowed_fallback(async || Rejection::WrongMethod)
        .fallback(async || Rejection::NoSuchPath)
}
