//! `/v1/score` and `/v1/score/batch`.

use std::sync::Arc;

use axum::{
    Extension,
    body::Body,
    extract::{Request, State},
    http::StatusCode,
    response::Response,
};
use bundle::{NoReceipt, Receipt, entries::ReadError};
use charter::MAX_FIELDS;
use cluster::config::Permission;
use schemars::JsonSchema;
use tokio::{runtime::Handle, time::timeout};

use super::{
    Edge, body,
    reply::json,
    request::{self, Rejection},
    rounds::Answers,
    visit::Visit,
};
use crate::{
    answer::{AnswerJson, Refusal, json::Json},
    application::Details,
};

/// Room for one answer in JSON, and for its panels and drivers.
const ANSWER_BYTES: usize = 384;
const PANELS_BYTES: usize = 1344;
/// Room to repeat one application field, or a product and its cut-off.
const FIELD_BYTES: usize = 88;

#[derive(JsonSchema)]
#[schemars(rename = "Answers", deny_unknown_fields)]
pub struct AnswersJson {
    #[expect(dead_code, reason = "only its schema is used")]
    answers: Vec<AnswerJson<'static>>,
}

pub async fn score(edge: &Arc<Edge>, visit: &Visit, body: Body) -> Result<Response, Rejection> {
    let permissions = visit.authorize(Permission::Score)?.permissions;
    let one = request::single(&body::read_small(visit, body).await?, permissions)?;
    let wants_receipt = one.get(0).receipt;
    let answers = edge.answers(edge.begin(one, visit), visit).await?;
    let receipt = if wants_receipt { Box::pin(receipt(edge, visit, answers.clone())).await? } else { None };
    let (status, reply) = reply_to_one(&answers, receipt.as_deref())?;
    Ok(if wants_receipt { json(status, body::hold(visit, reply)?) } else { json(status, reply) })
}

pub fn reply_to_one(
    answers: &Answers,
    receipt: Option<&Receipt>,
) -> Result<(StatusCode, Vec<u8>), Rejection> {
    let answer = answers.iter().next().ok_or(Rejection::Unwritable)?;
    let mut reply = Vec::with_capacity(ANSWER_BYTES + more_room(answer.asked.details));
    answer.write_json(receipt, &mut Json(&mut reply));
    Ok((answer.refusal().map_or(StatusCode::OK, Refusal::status), reply))
}

/// A refusal gets none. The call has given up its place by now, since the store may be silent for long.
async fn receipt(edge: &Edge, visit: &Visit, answers: Answers) -> Result<Option<Box<Receipt>>, Rejection> {
    let ruled = answers.iter().find(|answer| answer.refusal().is_none());
    let Some(customer) = ruled.and_then(|answer| answer.asked.customer.parse().ok()) else { return Ok(None) };
    let (runtime, store) = (Handle::current(), edge.store.clone());
    let make = move || {
        let snapshot = answers.judged.snapshot()?;
        let made = runtime.block_on(snapshot.receipt(snapshot.row(customer)?, &store));
        Some(made.map(Box::new).inspect_err(|error| tracing::warn!("no receipt: {error}")))
    };
    // The worker stays taken while the store is read, which bounds what a token can have read at once.
    let made =
        timeout(edge.receipt_timeout, visit.account().make_receipts(make)).await.map(Option::transpose);
    if let Ok(Err(NoReceipt::Read(ReadError::Lost(_)))) = made {
        edge.views.report_lost_entries().await;
    }
    made.ok().and_then(Result::ok).ok_or(Rejection::NoReceipt)
}

pub async fn score_batch(
    State(edge): State<Arc<Edge>>,
    Extension(visit): Extension<Arc<Visit>>,
    request: Request,
) -> Result<Response, Rejection> {
    let permissions = visit.authorize(Permission::Score)?.permissions;
    let parse = move |body: &[u8]| request::batch(body, permissions);
    let (applications, mut share) = body::read_batch(&visit, request.into_body(), parse).await?;
    let reply_bytes =
        applications.len() * ANSWER_BYTES + applications.details().iter().map(more_room).sum::<usize>();
    share.grow(reply_bytes)?;
    let write = move |answers: &Answers| {
        let mut reply = Vec::with_capacity(reply_bytes);
        let out = &mut Json(&mut reply);
        out.raw(r#"{"answers":["#);
        for answer in answers.iter() {
            answer.write_json(None, out);
            out.raw(",");
        }
        out.end_list().raw("}");
        reply
    };
    let reply = edge.score_and_write(applications, &visit, write).await?;
    Ok(json(StatusCode::OK, share.hold_until_sent(reply, visit.caller.clone())))
}

fn more_room(Details { id, fields, product, explain, .. }: &Details) -> usize {
    (fields.len().min(MAX_FIELDS) + usize::from(product.is_some())) * FIELD_BYTES
        + id.as_ref().map_or(0, |id| 2 * id.len())
        + if *explain { PANELS_BYTES } else { 0 }
}
