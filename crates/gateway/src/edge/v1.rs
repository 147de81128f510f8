//! `/v1/score` and `/v1/score/batch`.

use std::sync::Arc;

use axum::{
    Extension,
    extract::{Request, State},
    http::{Method, StatusCode, header},
    response::{IntoResponse, Response},
};
use charter::MAX_FIELDS;
use cluster::{config::Permission, net::Caller};
use schemars::JsonSchema;
use serde::Serialize;

use super::{
    Edge,
    body::{MAX_BATCH_BYTES, read},
    reply::json,
    request::{self, Application, Rejection},
};
use crate::answer::{Answer, AnswerJson, Refusal};

pub const MAX_SINGLE_BYTES: usize = 2 << 10;
/// Room for one answer in JSON, and for its panels and drivers.
const ANSWER_BYTES: usize = 320;
const PANELS_BYTES: usize = 1344;
/// Room to repeat one application field.
const FIELD_BYTES: usize = 72;

#[derive(Serialize, JsonSchema)]
#[schemars(deny_unknown_fields)]
pub struct Answers {
    #[schemars(with = "Vec<AnswerJson>")]
    answers: Vec<Answer>,
}

pub async fn score(edge: &Edge, request: Request, caller: &Caller) -> Result<Response, Rejection> {
    if request.method() != Method::POST {
        return Ok(([(header::ALLOW, "POST")], Rejection::WrongMethod).into_response());
    }
    let (holder, body) = edge.admit(request, caller, Permission::Score)?;
    let application = request::single(&read(body, MAX_SINGLE_BYTES, None).await?, holder.permissions)?;
    let (receipt, reply_bytes) = (application.receipt, ANSWER_BYTES + application.fields.len() * FIELD_BYTES);
    let mut answers = edge.score(&mut [application], &holder).await?;
    if receipt {
        let issued = cluster::blocking(move || answers[0].add_receipt().map(|()| answers));
        answers = issued.await.map_err(|_| Rejection::Unwritable)?;
    }
    let status = answers[0].verdict.map_or_else(Refusal::status, |_| StatusCode::OK);
    Ok(json(status, encode(&answers[0], reply_bytes)?))
}

pub async fn score_batch(
    State(edge): State<Arc<Edge>>,
    Extension(caller): Extension<Arc<Caller>>,
    request: Request,
) -> Result<Response, Rejection> {
    let ((holder, body), mut share) =
        (edge.admit(request, &caller, Permission::Score)?, edge.buffers.share());
    let mut applications =
        request::batch(&read(body, MAX_BATCH_BYTES, Some(&mut share)).await?, holder.permissions)?;
    let room = |Application { id, fields, explain, .. }: &Application| {
        ANSWER_BYTES
            + fields.len().min(MAX_FIELDS) * FIELD_BYTES
            + id.as_ref().map_or(0, |id| 2 * id.len())
            + if *explain { PANELS_BYTES } else { 0 }
    };
    let reply_bytes = applications.iter().map(room).sum();
    share.grow(reply_bytes).map_err(|_| Rejection::Busy)?;
    let answers = edge.score(&mut applications, &holder).await?;
    // Megabytes of JSON would hold up the single requests that share this thread.
    let reply = cluster::blocking(move || encode(&Answers { answers }, reply_bytes)).await?;
    Ok(json(StatusCode::OK, share.hold_until_sent(reply, caller)))
}

fn encode(reply: &impl Serialize, expected_bytes: usize) -> Result<Vec<u8>, Rejection> {
    let mut bytes = Vec::with_capacity(expected_bytes);
    serde_json::to_writer(&mut bytes, reply).map_err(|_| Rejection::Unwritable)?;
    Ok(bytes)
}
