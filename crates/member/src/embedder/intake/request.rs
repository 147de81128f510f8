//! What every call to the intake shares: its token, its headers, its body, and how it is refused.

use std::time::Duration;

use axum::{
    body::Body,
    http::{Request, StatusCode, header},
};
use bytes::Bytes;
use charter::Digest;
use cluster::{
    blocking,
    config::{Permission, Tokens},
    net::Caller,
};
use futures::StreamExt;
use tokio::{sync::SemaphorePermit, time::timeout};
use updates::Submission;

use super::Intake;

const MAX_BODY_BYTES: usize = 256 << 20;
/// The most bytes of bodies in memory at once. Each body counts as at least [`LEAST_BODY_BYTES`].
pub const BUFFER_BYTES: usize = 2 * MAX_BODY_BYTES;
const LEAST_BODY_BYTES: usize = 2 << 20;
/// How long a body may stay silent.
const BODY_SILENCE: Duration = Duration::from_secs(10);

pub struct Refusal(pub StatusCode, pub String);

/// A submission as it was sent.
pub struct Posted<'a> {
    pub id: Digest,
    is_named: bool,
    /// The sender vouches that it first sent this ID after the log had reached this position.
    made_after: u64,
    /// It is part of a repair, and older than all that the log has above this position.
    pub repair_after: Option<u64>,
    /// In a repair, the position at which these rows were first acknowledged.
    pub first_at: Option<u64>,
    pub body: Bytes,
    _room: SemaphorePermit<'a>,
}

impl Posted<'_> {
    /// Nothing but a named submission outside a repair can be the retry of one whose ID is lost.
    pub fn mark_if_it_may_be_a_retry(&self, submission: Submission) -> Submission {
        match self.is_named && self.repair_after.is_none() {
            true => submission.made_after(self.made_after),
            false => submission,
        }
    }
}

impl Intake {
    /// The file is read for each request, so tokens rotate without a restart.
    pub async fn authorize(&self, shown: Option<header::HeaderValue>) -> Result<(), Refusal> {
        let refusal = || {
            Refusal(
                StatusCode::UNAUTHORIZED,
                "send one of this member's own tokens with the permission `update`".into(),
            )
        };
        // Digests are compared, so that the time taken says nothing about a token.
        let shown = Digest::of(
            shown.as_ref().and_then(|it| it.as_bytes().strip_prefix(b"Bearer ")).ok_or_else(refusal)?,
        );
        let file = self.tokens.clone();
        let tokens = blocking(move || Tokens::read(&file)).await.map_err(|error| {
            tracing::warn!("{error:#}");
            unavailable("the embedder cannot read its tokens")
        })?;
        let found = tokens.iter().find(|known| Digest::of(known.token.as_bytes()) == shown);
        found.filter(|it| it.permissions.contains(&Permission::Update)).map(drop).ok_or_else(refusal)
    }

    pub async fn receive(&self, request: Request<Body>, caller: &Caller) -> Result<Posted<'_>, Refusal> {
        let named = id_of(&request);
        let mut id = named.unwrap_or_default();
        if named.is_none() {
            getrandom::fill(&mut id.0).map_err(unavailable)?;
        }
        let made_after = position_in(&request, "made-after")?.unwrap_or(0);
        let repair_after = position_in(&request, "repair-after")?;
        let first_at = position_in(&request, "first-at")?;
        if first_at.is_some_and(|it| !(1..=repair_after.unwrap_or(0)).contains(&it)) {
            return Err(malformed("only lost rows have an old position, and it cannot be beyond the loss"));
        }
        let (body, _room) = self.read(request, caller).await?;
        Ok(Posted { id, is_named: named.is_some(), made_after, repair_after, first_at, body, _room })
    }

    async fn read(
        &self,
        request: Request<Body>,
        caller: &Caller,
    ) -> Result<(Bytes, SemaphorePermit<'_>), Refusal> {
        let too_large = || {
            let advice =
                format!("a submission may have at most {} MB; split it, or refresh", MAX_BODY_BYTES >> 20);
            Refusal(StatusCode::PAYLOAD_TOO_LARGE, advice)
        };
        let announced =
            request.headers().get(header::CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
        let most = Some(announced.unwrap_or(MAX_BODY_BYTES))
            .filter(|&it| it <= MAX_BODY_BYTES)
            .ok_or_else(too_large)?;
        let room = self.buffers.acquire_many(most.max(LEAST_BODY_BYTES) as u32).await.map_err(unavailable)?;
        let (mut chunks, mut body) =
            (request.into_body().into_data_stream(), Vec::with_capacity(announced.unwrap_or(0)));
        while let Some(chunk) =
            timeout(BODY_SILENCE, chunks.next()).await.map_err(|_| unavailable("the body stalled"))?
        {
            let chunk = chunk.map_err(malformed)?;
            caller.note_read(chunk.len());
            if body.len() + chunk.len() > most {
                return Err(too_large());
            }
            body.extend_from_slice(&chunk);
        }
        Ok((body.into(), room))
    }
}

pub fn id_of(request: &Request<Body>) -> Option<Digest> {
    request.headers().get("idempotency-key").map(|key| Digest::of(key.as_bytes()))
}

fn position_in(request: &Request<Body>, header: &str) -> Result<Option<u64>, Refusal> {
    let position = request.headers().get(header).map(|it| it.to_str().ok()?.parse().ok());
    position
        .map(|it| it.ok_or_else(|| malformed(format!("the header {header} must be a position"))))
        .transpose()
}

pub fn malformed(error: impl ToString) -> Refusal {
    Refusal(StatusCode::BAD_REQUEST, error.to_string())
}

pub fn conflict(error: impl ToString) -> Refusal {
    Refusal(StatusCode::CONFLICT, error.to_string())
}

pub fn unavailable(error: impl std::fmt::Display) -> Refusal {
    Refusal(StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}"))
}
