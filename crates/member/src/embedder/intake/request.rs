//! What every call to the intake shares: its token, its headers, and how it is refused.

use std::sync::Arc;

use axum::{
    body::Body,
    http::{Request, StatusCode, header},
};
use bytes::Bytes;
use charter::Digest;
use cluster::{
    blocking,
    config::{Permission, Tokens},
    wire::{self, writer::Piece},
};
use tokio::time::Instant;
use updates::Deposed;

use super::{Intake, body::Room, repairs::FirstAt};
use crate::timers;

/// This embedder is not the writer, and has applied nothing. Only other embedders get this status, and no client.
pub const DEPOSED: StatusCode = StatusCode::MISDIRECTED_REQUEST;
const FORWARDED_HEADERS: [&str; 4] = ["idempotency-key", "made-after", "repair-after", "first-at"];

#[derive(Clone)]
pub struct Refusal(pub StatusCode, pub String);

/// The calls that concern the writer.
#[derive(Clone, Copy, PartialEq)]
pub enum Call {
    Rows,
    Erasures,
    EndRepair,
    Served(u64),
}

impl Call {
    pub fn at(path: &str) -> Result<Self, Refusal> {
        let position = || path.strip_prefix("/v1/served/")?.parse().ok();
        match path {
            "/v1/updates" => Ok(Self::Rows),
            "/v1/erasures" => Ok(Self::Erasures),
            "/v1/repairs" => Ok(Self::EndRepair),
            _ => position().map(Self::Served).ok_or_else(no_such_call),
        }
    }

    pub fn method(self) -> &'static str {
        if let Self::Served(_) = self { "GET" } else { "POST" }
    }
}

/// A call as it was sent.
pub struct Posted<'a> {
    pub call: Call,
    /// The call without its body, ready to be forwarded to the writer.
    pub head: Piece,
    /// The submission's ID, if its sender gave it one.
    pub named: Option<Digest>,
    pub id: Digest,
    /// The sender vouches that it first sent this ID after the log had reached this position. It is set only for a
    /// named submission outside a repair, since no other can be the retry of one whose ID is lost.
    pub made_after: Option<u64>,
    /// Set if the call is part of a repair. Its rows are older than all that the log has above this position.
    pub repair_after: Option<u64>,
    /// In a repair, what the operator knows of when these rows were first acknowledged.
    pub first_at: Option<FirstAt>,
    pub body: Bytes,
    _room: Room<'a>,
}

impl Posted<'_> {
    pub fn is_repair(&self) -> bool {
        self.repair_after.is_some() || self.call == Call::EndRepair
    }
}

impl Intake {
    /// Checks the call's token. The file is read again and again, so tokens rotate without a restart.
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
        let read_tokens = blocking(move || {
            Tokens::sift(&file).map(Arc::new).map_err(|error| {
                tracing::warn!("{error:#}");
                unavailable("the embedder cannot read its tokens")
            })
        });
        let tokens = self.tokens_read.next(read_tokens).await?;
        let found = tokens.sound.iter().find(|known| Digest::of(known.token.as_bytes()) == shown);
        if found.is_none() {
            tokens
                .faults
                .iter()
                .for_each(|fault| tracing::warn!("a token does not work until the file is mended: {fault}"));
        }
        found.filter(|it| it.permissions.contains(&Permission::Update)).ok_or_else(refusal)?;
        *self.good_token.lock() = Some((shown, read));
        Ok(())
    }

    /// Reads a call's headers and body. `note_read` is told the size of each piece of the body.
    pub async fn receive(
        &self,
        request: Request<Body>,
        random_id: Digest,
        note_read: impl Fn(usize),
    ) -> Result<Posted<'_>, Refusal> {
        let (call, path) = (Call::at(request.uri().path())?, request.uri().path().to_owned());
        let named = request.headers().get("idempotency-key").map(|key| Digest::of(key.as_bytes()));
        let header = |&name| {
            Some((String::from(name), Bytes::copy_from_slice(request.headers().get(name)?.as_bytes())))
        };
        let headers = FORWARDED_HEADERS.iter().filter_map(header).collect();
        let head = Piece { path, headers, random_id: wire::bytes(random_id), body: Bytes::new() };
        let made_after = position_in(&request, "made-after")?.unwrap_or(0);
        let (repair_after, first_at) = super::repairs::read_headers(
            position_in(&request, "repair-after")?,
            request.headers().get("first-at"),
        )?;
        let (body, _room) = self.buffers.read(request, note_read).await?;
        let made_after = (named.is_some() && repair_after.is_none()).then_some(made_after);
        Ok(Posted {
            call,
            head,
            named,
            id: named.unwrap_or(random_id),
            made_after,
            repair_after,
            first_at,
            body,
            _room,
        })
    }
}

fn position_in(request: &Request<Body>, header: &str) -> Result<Option<u64>, Refusal> {
    let position = request.headers().get(header).map(|it| it.to_str().ok()?.parse().ok());
    position
        .map(|it| it.ok_or_else(|| malformed(format!("the header {header} must be a position"))))
        .transpose()
}

pub fn no_such_call() -> Refusal {
    Refusal(StatusCode::NOT_FOUND, "there is no such call; see docs/updates.md".into())
}

pub fn deposed() -> Refusal {
    Refusal(DEPOSED, Deposed.to_string())
}

/// The refusal for an error from the log.
pub fn refusal_of(error: &anyhow::Error) -> Refusal {
    if error.is::<Deposed>() { deposed() } else { unavailable(error) }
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
