//! `/v1/score` and `/v1/score/batch`.

use std::sync::Arc;

use axum::{
    Extension,
    extract::{Request, State},
    http::{Method, StatusCode, header},
    response::{IntoResponse, Response},
};
use charter::MAX_FIELDS;
use cluster::config::Permission;
use schemars::JsonSchema;
use serde::Serialize;

use super::{
    Edge, body, is_large,
    reply::json,
    request::{self, Application, Rejection},
    visit::Visit,
};
use crate::answer::{Answer, AnswerJson, Refusal};

/// Room for one answer in JSON, and for its panels and drivers.
const ANSWER_BYTES: usize = 384;
const PANELS_BYTES: usize = 1344;
/// Room to repeat one application field.
const FIELD_BYTES: usize = 72;

#[derive(Serialize, JsonSchema)]
#[schemars(deny_unknown_fields)]
pub struct Answers {
    #[schemars(with = "Vec<AnswerJson>")]
    answers: Vec<Answer>,
}

pub async fn score(edge: &Edge, visit: &Visit, request: Request) -> Result<Response, Rejection> {
    if request.method() != Method::POST {
        return Ok(([(header::ALLOW, "POST")], Rejection::WrongMethod).into_response());
    }
    let permissions = visit.authorize(Permission::Score)?.permissions;
    let application = request::single(&body::read_small(visit, request.into_body()).await?, permissions)?;
    let reply_bytes = ANSWER_BYTES + application.fields.len() * FIELD_BYTES;
    let wants_receipt = application.receipt;
    let answers = edge.score(vec![application], visit).await?;
    let status = answers[0].verdict.map_or_else(Refusal::status, |_| StatusCode::OK);
    let reply = encode(&answers[0], reply_bytes)?;
    Ok(if wants_receipt { json(status, body::hold(visit, reply)?) } else { json(status, reply) })
}

pub async fn score_batch(
    State(edge): State<Arc<Edge>>,
    Extension(visit): Extension<Arc<Visit>>,
    request: Request,
) -> Result<Response, Rejection> {
    let permissions = visit.authorize(Permission::Score)?.permissions;
    let parse = move |body: &[u8]| request::batch(body, permissions);
    let (applications, mut share) = body::read_batch(&visit, request.into_body(), parse).await?;
    let room = |Application { id, fields, explain, .. }: &Application| {
        ANSWER_BYTES
            + fields.len().min(MAX_FIELDS) * FIELD_BYTES
            + id.as_ref().map_or(0, |id| 2 * id.len())
            + if *explain { PANELS_BYTES } else { 0 }
    };
    let reply_bytes = applications.iter().map(room).sum();
    share.grow(reply_bytes)?;
    let is_large = is_large(&applications);
    let answers = edge.score(applications, &visit).await?;
    let reply = visit.account().work(is_large, move || encode(&Answers { answers }, reply_bytes)).await?;
    Ok(json(StatusCode::OK, share.hold_until_sent(reply, visit.caller.clone())))
}

fn encode(reply: &impl Serialize, expected_bytes: usize) -> Result<Vec<u8>, Rejection> {
    let mut bytes = Vec::with_capacity(expected_bytes);
    serde_json::to_writer(&mut bytes, reply).map_err(|_| Rejection::Unwritable)?;
    Ok(bytes)
}
