//! What every call to the intake shares: its token, its headers, its body, and how it is refused.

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
use tokio::{
    sync::SemaphorePermit,
    time::{Instant, timeout},
};

use super::{Intake, repairs::FirstAt};
use crate::timers;

const MAX_BODY_BYTES: usize = 256 << 20;
/// The most bytes of bodies in memory at once. Each body counts as at least [`LEAST_BODY_BYTES`].
pub const BUFFER_BYTES: usize = 2 * MAX_BODY_BYTES;
const LEAST_BODY_BYTES: usize = 2 << 20;
/// Once a body is known to be plain text, it need count only as so many times its length.
const TEXT_GROWTH: usize = 16;

pub struct Refusal(pub StatusCode, pub String);

/// A submission as it was sent.
pub struct Posted<'a> {
    pub id: Digest,
    /// The sender vouches that it first sent this ID after the log had reached this position. Nothing but a named
    /// submission outside a repair has one, since no other can be the retry of one whose ID is lost.
    pub made_after: Option<u64>,
    /// It is part of a repair, and older than all that the log has above this position.
    pub repair_after: Option<u64>,
    /// In a repair, what the operator knows of when these rows were first acknowledged.
    pub first_at: Option<FirstAt>,
    pub body: Bytes,
    _room: SemaphorePermit<'a>,
}

impl Intake {
    /// The file is read again and again, so tokens rotate without a restart.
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
        if self
            .good_token
            .lock()
            .is_some_and(|(good, read)| good == shown && read.elapsed() < timers::TOKEN_TRUSTED_FOR)
        {
            return Ok(());
        }
        let (file, read) = (self.tokens.clone(), Instant::now());
        let tokens = blocking(move || Tokens::read(&file)).await.map_err(|error| {
            tracing::warn!("{error:#}");
            unavailable("the embedder cannot read its tokens")
        })?;
        let found = tokens.iter().find(|known| Digest::of(known.token.as_bytes()) == shown);
        found.filter(|it| it.permissions.contains(&Permission::Update)).ok_or_else(refusal)?;
        *self.good_token.lock() = Some((shown, read));
        Ok(())
    }

    pub async fn receive(&self, request: Request<Body>, caller: &Caller) -> Result<Posted<'_>, Refusal> {
        let named = id_of(&request);
        let mut id = named.unwrap_or_default();
        if named.is_none() {
            getrandom::fill(&mut id.0).map_err(unavailable)?;
        }
        let made_after = position_in(&request, "made-after")?.unwrap_or(0);
        let repair_after = position_in(&request, "repair-after")?;
        let first_at =
            request.headers().get("first-at").map(|it| FirstAt::read(it, repair_after)).transpose()?;
        let (body, _room) = self.read(request, caller).await?;
        let made_after = (named.is_some() && repair_after.is_none()).then_some(made_after);
        Ok(Posted { id, made_after, repair_after, first_at, body, _room })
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
        let mut room =
            self.buffers.acquire_many(most.max(LEAST_BODY_BYTES) as u32).await.map_err(unavailable)?;
        let (mut chunks, mut body) =
            (request.into_body().into_data_stream(), Vec::with_capacity(announced.unwrap_or(0)));
        while let Some(chunk) =
            timeout(timers::BODY_SILENCE, chunks.next()).await.map_err(|_| unavailable("the body stalled"))?
        {
            let chunk = chunk.map_err(malformed)?;
            caller.note_read(chunk.len());
            if body.len() + chunk.len() > most {
                return Err(too_large());
            }
            body.extend_from_slice(&chunk);
        }
        if body.len() < LEAST_BODY_BYTES && str::from_utf8(&body).is_ok() {
            drop(room.split(room.num_permits().saturating_sub(body.len().saturating_mul(TEXT_GROWTH))));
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
