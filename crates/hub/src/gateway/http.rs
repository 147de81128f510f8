//! The scoring API. Only this file, [`request`], [`super::answer`] and [`inference`] know of wire formats.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Extension, Router,
    body::Body,
    extract::{Request, State},
    http::{HeaderValue, Method, StatusCode, header},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use charter::CustomerId;
use cluster::{
    Node,
    net::{Caller, Site},
};
use http_body_util::BodyExt;
use serde::Serialize;
use tokio::time::timeout;

use super::{
    answer::{Answer, Refusal},
    batcher::Batcher,
    buffers::{Buffers, Share},
    console::{self, Console},
    inference,
    log::Log,
    metrics::Metrics,
    request::{self, Application, Rejection},
    tokens::{Permissions, Tokens},
};

const MAX_SINGLE_BYTES: usize = 2 << 10;
pub const MAX_BATCH_BYTES: usize = 512 << 10;
/// Room for one answer in JSON, and for its panels and drivers.
const ANSWER_BYTES: usize = 320;
const PANELS_BYTES: usize = 1344;
/// How much of a body that is too large is read and thrown away.
const MAX_DISCARDED_BYTES: usize = 128 << 20;
const BODY_PATIENCE: Duration = Duration::from_secs(5);
/// A gateway that was itself frozen wakes to a timer that has run out, and a body that it has yet to read.
const BODY_LAST_CALL: Duration = Duration::from_millis(500);

pub struct Edge {
    pub node: Arc<Node>,
    pub tokens: Arc<Tokens>,
    pub batcher: Batcher,
    pub buffers: Buffers,
    pub log: Arc<Log>,
    pub metrics: Arc<Metrics>,
    pub console: Arc<Console>,
}

pub struct Api {
    edge: Arc<Edge>,
    routes: Arc<Router>,
}

impl Site for Api {
    async fn respond(self: Arc<Self>, mut request: Request, caller: Arc<Caller>) -> Response {
        // Nearly every request is this one, and the router would add a tenth to its cost.
        if request.uri().path() == "/v1/score" {
            return score(&self.edge, request, &caller).await.into_response();
        }
        request.extensions_mut().insert(caller.clone());
        Box::pin(self.routes.clone().respond(request, caller)).await
    }
}

impl Api {
    pub fn new(edge: Edge) -> Self {
        let edge = Arc::new(edge);
        Self { routes: Arc::new(routes().with_state(edge.clone())), edge }
    }
}

fn routes() -> Router<Arc<Edge>> {
    Router::new()
        .route("/v1/score/batch", post(score_batch))
        .route("/healthz", get(StatusCode::OK))
        .route("/readyz", get(async |State(edge): State<Arc<Edge>>| edge.node.readiness()))
        .route("/openapi.json", get(async || json(StatusCode::OK, include_str!("openapi.json"))))
        .merge(inference::rest::routes())
        .merge(inference::grpc::routes())
        .merge(console::site::routes())
        .method_not_allowed_fallback(async || Rejection::WrongMethod)
        .fallback(async || Rejection::NoSuchPath)
}

#[derive(Serialize)]
struct Answers {
    answers: Vec<Answer>,
}

async fn score(edge: &Edge, request: Request, caller: &Caller) -> Result<Response, Rejection> {
    if request.method() != Method::POST {
        return Ok(([(header::ALLOW, "POST")], Rejection::WrongMethod).into_response());
    }
    let (permissions, body) = edge.admit(request, caller)?;
    let Application { customer, explain, receipt } =
        request::single(&read(body, MAX_SINGLE_BYTES, None).await?, permissions)?;
    let mut answers = edge.score(&[customer], explain).await;
    if receipt {
        let issued = cluster::blocking(move || answers[0].add_receipt().map(|()| answers));
        answers = issued.await.map_err(|_| Rejection::Unwritable)?;
    }
    let status = answers[0].verdict.map_or_else(Refusal::status, |_| StatusCode::OK);
    Ok(json(status, encode(&answers[0], ANSWER_BYTES)?))
}

async fn score_batch(
    State(edge): State<Arc<Edge>>,
    Extension(caller): Extension<Arc<Caller>>,
    request: Request,
) -> Result<Response, Rejection> {
    let ((permissions, body), mut share) = (edge.admit(request, &caller)?, edge.buffers.share());
    let (customers, explain) =
        request::batch(&read(body, MAX_BATCH_BYTES, Some(&mut share)).await?, permissions)?;
    let reply_bytes = customers.len() * (ANSWER_BYTES + if explain { PANELS_BYTES } else { 0 });
    share.grow(reply_bytes).map_err(|_| Rejection::Busy)?;
    let answers = edge.score(&customers, explain).await;
    // Megabytes of JSON would hold up the single requests that share this thread.
    let reply = cluster::blocking(move || encode(&Answers { answers }, reply_bytes)).await?;
    Ok(json(StatusCode::OK, share.hold_until_sent(reply, caller)))
}

impl Edge {
    /// Checks the token, before any of the body is read.
    pub fn admit(&self, request: Request, caller: &Caller) -> Result<(Permissions, Body), Rejection> {
        let token =
            request.headers().get(header::AUTHORIZATION).and_then(|value| request::token(value.as_bytes()));
        let permissions =
            token.and_then(|token| self.tokens.permissions(token)).ok_or(Rejection::BadToken)?;
        caller.vouch_for();
        Ok((permissions, request.into_body()))
    }

    pub async fn score(&self, customers: &[CustomerId], explain: bool) -> Vec<Answer> {
        let began = Instant::now();
        let answers = self.batcher.score(customers, explain).await;
        self.log.note(&answers).await;
        self.metrics.note_request(&answers, began.elapsed());
        answers
    }
}

/// Reads on past the limit without keeping anything: a client that is cut off while it is still
/// sending sees a broken pipe instead of the reason.
pub async fn read(
    mut body: Body,
    max_bytes: usize,
    mut share: Option<&mut Share>,
) -> Result<Vec<u8>, Rejection> {
    let (mut kept, mut seen) = (Ok(Vec::new()), 0);
    let reading = async {
        while seen < MAX_DISCARDED_BYTES
            && let Some(frame) = body.frame().await
        {
            let data = frame.map_err(|_| Rejection::SlowBody)?.into_data().unwrap_or_default();
            seen += data.len();
            match &mut kept {
                _ if seen > max_bytes => kept = Err(Rejection::TooLarge { max_bytes }),
                Ok(_) if share.as_mut().is_some_and(|share| share.grow(data.len()).is_err()) => {
                    kept = Err(Rejection::Busy)
                }
                Ok(kept) => kept.extend_from_slice(&data),
                Err(_) => {}
            }
        }
        kept
    };
    tokio::pin!(reading);
    match timeout(BODY_PATIENCE, &mut reading).await {
        Ok(read) => read,
        Err(_) => timeout(BODY_LAST_CALL, reading).await.map_err(|_| Rejection::SlowBody)?,
    }
}

fn encode(reply: &impl Serialize, expected_bytes: usize) -> Result<Vec<u8>, Rejection> {
    let mut bytes = Vec::with_capacity(expected_bytes);
    serde_json::to_writer(&mut bytes, reply).map_err(|_| Rejection::Unwritable)?;
    Ok(bytes)
}

pub fn json(status: StatusCode, body: impl Into<Body>) -> Response {
    (status, [(header::CONTENT_TYPE, HeaderValue::from_static("application/json"))], body.into())
        .into_response()
}

pub fn error(status: StatusCode, error: &impl ToString) -> Response {
    let mut response = json(status, serde_json::json!({ "error": error.to_string() }).to_string());
    if status == StatusCode::UNAUTHORIZED {
        response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    response
}

impl Refusal {
    pub fn status(self) -> StatusCode {
        match self {
            Self::UnknownCustomer => StatusCode::NOT_FOUND,
            Self::Overload => StatusCode::TOO_MANY_REQUESTS,
            Self::TooFewMembers | Self::NoVersion | Self::CatchingUp => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

impl Rejection {
    pub fn status(&self) -> StatusCode {
        match self {
            Self::BadToken => StatusCode::UNAUTHORIZED,
            Self::MayNotExplain => StatusCode::FORBIDDEN,
            Self::NoSuchPath => StatusCode::NOT_FOUND,
            Self::WrongMethod => StatusCode::METHOD_NOT_ALLOWED,
            Self::TooLarge { .. } | Self::TooManyCustomers => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Busy => StatusCode::TOO_MANY_REQUESTS,
            Self::Unwritable => StatusCode::INTERNAL_SERVER_ERROR,
            _ => StatusCode::BAD_REQUEST,
        }
    }
}

impl IntoResponse for Rejection {
    fn into_response(self) -> Response {
        error(self.status(), &self)
    }
}
