//! The scoring API. Only this file and [`super::answer`] know that it is HTTP and JSON.

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    body::Body,
    extract::{Request, State},
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use charter::CustomerId;
use cluster::Node;
use http_body_util::BodyExt;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::Value;
use tokio::time::timeout;

use super::{
    answer::{Answer, Refusal},
    batcher::Batcher,
    metrics::Metrics,
    tokens::{Permissions, Tokens},
};

const MAX_BATCH_CUSTOMERS: usize = 10_000;
const MAX_SINGLE_BYTES: usize = 16 << 10;
const MAX_BATCH_BYTES: usize = 512 << 10;
const BODY_PATIENCE: Duration = Duration::from_secs(5);

pub struct Edge {
    pub node: Arc<Node>,
    pub tokens: Arc<Tokens>,
    pub batcher: Batcher,
    pub metrics: Arc<Metrics>,
}

pub fn routes(edge: Edge) -> Router {
    Router::new()
        .route("/v1/score", post(score))
        .route("/v1/score/batch", post(score_batch))
        .route("/healthz", get(StatusCode::OK))
        .route("/readyz", get(async |State(edge): State<Arc<Edge>>| edge.node.readiness()))
        .fallback(async || Rejection::NoSuchPath)
        .with_state(Arc::new(edge))
}

// The fields are read loosely and checked by hand, so that every error can name its field.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Single {
    customer_id: Value,
    #[serde(default)]
    explain: Value,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Batch {
    customer_ids: Value,
    #[serde(default)]
    explain: Value,
}

#[derive(Serialize)]
struct Answers {
    answers: Vec<Answer>,
}

async fn score(State(edge): State<Arc<Edge>>, request: Request) -> Result<Response, Rejection> {
    let (permissions, single): (_, Single) = edge.admit(request, MAX_SINGLE_BYTES).await?;
    let customer = customer(&single.customer_id).ok_or_else(|| Rejection::NotAnId("customer_id".into()))?;
    let answers = edge.score(&[customer], explain(&single.explain, permissions)?).await;
    let status = match answers[0].verdict {
        Ok(_) => StatusCode::OK,
        Err(Refusal::UnknownCustomer) => StatusCode::NOT_FOUND,
        Err(Refusal::Overload) => StatusCode::TOO_MANY_REQUESTS,
        Err(Refusal::TooFewMembers | Refusal::NoVersion | Refusal::CatchingUp) => {
            StatusCode::SERVICE_UNAVAILABLE
        }
    };
    Ok(json(status, &answers[0]))
}

async fn score_batch(State(edge): State<Arc<Edge>>, request: Request) -> Result<Response, Rejection> {
    let (permissions, batch): (_, Batch) = edge.admit(request, MAX_BATCH_BYTES).await?;
    let ids = batch.customer_ids.as_array().ok_or(Rejection::NotAList)?;
    if ids.len() > MAX_BATCH_CUSTOMERS {
        return Err(Rejection::TooManyCustomers);
    }
    let parse = |(at, id)| customer(id).ok_or_else(|| Rejection::NotAnId(format!("customer_ids[{at}]")));
    let customers = ids.iter().enumerate().map(parse).collect::<Result<Vec<_>, _>>()?;
    let answers = edge.score(&customers, explain(&batch.explain, permissions)?).await;
    // Megabytes of JSON would hold up the single requests that share this thread.
    Ok(cluster::blocking(move || json(StatusCode::OK, &Answers { answers })).await)
}

impl Edge {
    async fn admit<T: DeserializeOwned>(
        &self,
        request: Request,
        max_bytes: usize,
    ) -> Result<(Permissions, T), Rejection> {
        let credentials = request.headers().get(header::AUTHORIZATION).map(HeaderValue::as_bytes);
        let token = credentials.and_then(|credentials| credentials.split_at_checked(7));
        let token =
            token.filter(|(scheme, _)| scheme.eq_ignore_ascii_case(b"bearer ")).map(|(_, token)| token);
        let permissions =
            token.and_then(|token| self.tokens.permissions(token)).ok_or(Rejection::BadToken)?;
        let body = timeout(BODY_PATIENCE, read(request.into_body(), max_bytes))
            .await
            .map_err(|_| Rejection::SlowBody)?;
        Ok((permissions, parse(&body?)?))
    }

    async fn score(&self, customers: &[CustomerId], explain: bool) -> Vec<Answer> {
        let answers = self.batcher.score(customers, explain).await;
        for answer in &answers {
            self.metrics.answers(answer.status()).inc();
        }
        answers
    }
}

/// Reads on past the limit without keeping anything: a client that is cut off while it is still
/// sending sees a broken pipe instead of the reason.
async fn read(mut body: Body, max_bytes: usize) -> Result<Vec<u8>, Rejection> {
    let (mut kept, mut seen) = (Vec::new(), 0);
    while seen < 256 * MAX_BATCH_BYTES
        && let Some(frame) = body.frame().await
    {
        let data = frame.map_err(|_| Rejection::SlowBody)?.into_data().unwrap_or_default();
        seen += data.len();
        if seen <= max_bytes {
            kept.extend_from_slice(&data);
        }
    }
    if seen <= max_bytes { Ok(kept) } else { Err(Rejection::TooLarge { max_bytes }) }
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Rejection> {
    // Serde would also take a list of the fields' values.
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(Rejection::NotAnObject);
    }
    Ok(serde_json::from_slice(body)?)
}

fn customer(id: &Value) -> Option<CustomerId> {
    id.as_str().filter(|id| !id.starts_with('+'))?.parse().ok()
}

fn explain(asked: &Value, permissions: Permissions) -> Result<bool, Rejection> {
    match asked {
        Value::Null | Value::Bool(false) => Ok(false),
        Value::Bool(true) if permissions.explain => Ok(true),
        Value::Bool(true) => Err(Rejection::MayNotExplain),
        _ => Err(Rejection::NotAFlag),
    }
}

fn json(status: StatusCode, body: &impl Serialize) -> Response {
    let mut bytes = Vec::with_capacity(320);
    match serde_json::to_writer(&mut bytes, body) {
        Ok(()) => (
            status,
            [(header::CONTENT_TYPE, HeaderValue::from_static("application/json"))],
            Body::from(bytes),
        )
            .into_response(),
        Err(_) => StatusCode::INTERNAL_SERVER_ERROR.into_response(),
    }
}

/// Why a request was not taken as an application at all.
#[derive(Debug, thiserror::Error)]
enum Rejection {
    #[error("send a valid token, as `Authorization: Bearer <token>`")]
    BadToken,
    #[error("this token may not ask for `explain`")]
    MayNotExplain,
    #[error("there is nothing at this path; send applications to POST /v1/score or /v1/score/batch")]
    NoSuchPath,
    #[error("the body did not arrive whole and in time")]
    SlowBody,
    #[error("the body may have at most {max_bytes} bytes")]
    TooLarge { max_bytes: usize },
    #[error("`customer_ids` may list at most {MAX_BATCH_CUSTOMERS} customers; split the call")]
    TooManyCustomers,
    #[error("the body must be a JSON object, such as {{\"customer_id\": \"42\"}}")]
    NotAnObject,
    #[error("the body is not a valid request: {0}")]
    Json(#[from] serde_json::Error),
    #[error("`{0}` must be an unsigned 64-bit integer written as a string, such as \"42\"")]
    NotAnId(String),
    #[error("`customer_ids` must be a list")]
    NotAList,
    #[error("`explain` must be true or false")]
    NotAFlag,
}

impl IntoResponse for Rejection {
    fn into_response(self) -> Response {
        let status = match self {
            Self::BadToken => StatusCode::UNAUTHORIZED,
            Self::MayNotExplain => StatusCode::FORBIDDEN,
            Self::NoSuchPath => StatusCode::NOT_FOUND,
            Self::TooLarge { .. } | Self::TooManyCustomers => StatusCode::PAYLOAD_TOO_LARGE,
            _ => StatusCode::BAD_REQUEST,
        };
        let mut response = json(status, &serde_json::json!({ "error": self.to_string() }));
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
