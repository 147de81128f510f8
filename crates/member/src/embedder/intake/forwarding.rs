//! Bringing each submission to [the member's writer](commit::writer), whichever embedder it was sent to.
//!
//! A call goes where [the role's task](super::role) says, and moves when that changes. It keeps its ID wherever it is
//! tried, so it is applied once.

use std::sync::Arc;

use axum::{
    body::Body,
    http::{Request, StatusCode, Version, header::CONTENT_LENGTH},
};
use cluster::{
    identity::Peer,
    net::{self, Channel},
    wire::{
        self,
        writer::{Answer, Erasures, Nothing, Piece, Report, writer_client::WriterClient, writer_server},
    },
};
use commit::writer::role::{Route, SILENCE};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;
use tokio::time::{Instant, sleep};
use tonic::{Response, Status, Streaming};
use updates::Tenure;

use super::{
    Intake,
    request::{Call, DEPOSED, Posted, Refusal, deposed, unavailable},
};
use crate::{embedder::Home, timers};

const PIECE_BYTES: usize = 1 << 20;
/// How often one call may find that the writer has changed.
pub const TURNS: usize = 6;

pub struct OtherWriter {
    pub tenure: Tenure,
    pub client: WriterClient<Channel>,
}

impl OtherWriter {
    /// `None` if the address is malformed.
    pub fn at(home: &Home, tenure: Tenure, address: &str) -> Option<Arc<Self>> {
        let identity = &home.node.identity;
        let client = WriterClient::new(net::channel(identity, address, identity.peer()).ok()?);
        // An erasure's answer may name every ID in its body.
        Some(Self { tenure, client: client.max_decoding_message_size(usize::MAX) }.into())
    }

    /// The writer's answer, or an error if there was none.
    async fn forward(&self, posted: &Posted<'_>) -> Result<Result<Value, Refusal>, Status> {
        let body = posted.body.clone();
        let mut head = posted.head.clone();
        head.headers.insert(CONTENT_LENGTH.as_str().into(), body.len().to_string().into());
        let parts = (0..body.len()).step_by(PIECE_BYTES);
        let mut parts = parts.map(move |at| body.slice(at..body.len().min(at + PIECE_BYTES)));
        let first = Piece { body: parts.next().unwrap_or_default(), ..head };
        let pieces = std::iter::once(first).chain(parts.map(|body| Piece { body, ..Piece::default() }));
        let Answer { status, text } = self.client.clone().forward(stream::iter(pieces)).await?.into_inner();
        Ok(match u16::try_from(status).ok().and_then(|it| StatusCode::from_u16(it).ok()) {
            Some(StatusCode::OK) => serde_json::from_str(&text).map_err(unavailable),
            status => Err(Refusal(status.unwrap_or(StatusCode::SERVICE_UNAVAILABLE), text)),
        })
    }
}

/// How one turn of a call has ended.
enum Turn {
    Answered(Result<Value, Refusal>),
    /// The writer has changed, and nothing was applied.
    Missed,
    /// The writer has failed or changed, and may yet apply the call.
    Left(Refusal),
}

impl Turn {
    fn of(answer: Result<Value, Refusal>) -> Self {
        if matches!(answer, Err(Refusal(DEPOSED, _))) { Self::Missed } else { Self::Answered(answer) }
    }

    fn moved() -> Self {
        Self::Left(unavailable("the writer changed while it had this submission; send it again"))
    }
}

impl Intake {
    /// Has a submission taken by the writer.
    pub async fn submit(&self, posted: &Posted<'_>) -> Result<Value, Refusal> {
        let mut doubt = None;
        for _ in 0..TURNS {
            // A repair is never forwarded, since the operator has vouched only for this embedder's store.
            let route = match posted.is_repair() || self.home.log.tenure().is_some() {
                true => Route::Vacant,
                false => self.wait_for_route(false, |it| it != Route::Unknown).await?,
            };
            let turn = match route {
                Route::Forward(tenure) => self.forward(posted, tenure).await,
                _ => self.take(posted).await,
            };
            match turn {
                // A 4xx says that nothing was applied.
                Turn::Answered(Err(refusal)) if refusal.0.is_client_error() => {
                    return Err(doubt.unwrap_or(refusal));
                }
                Turn::Answered(answer) => return answer,
                Turn::Missed => {}
                Turn::Left(refusal) => doubt = Some(refusal),
            }
        }
        Err(unavailable(
            "this member's embedders keep taking the log of updates from each other; send this again",
        ))
    }

    async fn forward(&self, posted: &Posted<'_>, tenure: Tenure) -> Turn {
        let Some(writer) = self.role.other(tenure) else { return Turn::Missed };
        let _demand = self.role.demand(false);
        // A writer that has fallen silent may yet answer, so the call stays until there is another or can be none.
        let is_another = |route| matches!(route, Route::Here(it) | Route::Forward(it) if it != tenure);
        let is_hopeless = async {
            loop {
                let refusal = self.next_failure(false).await;
                if self.role.route() != Route::Forward(tenure) || self.home.node.stopping.is_cancelled() {
                    return refusal;
                }
            }
        };
        let answer = tokio::select! {
            biased;
            answer = writer.forward(posted) => answer,
            _ = self.role.until_route(is_another) => return Turn::moved(),
            refusal = is_hopeless => return Turn::Answered(Err(refusal)),
        };
        match answer {
            Err(status) => {
                self.role.tell(|machine, now| machine.on_gone(tenure, false, now));
                Turn::Left(unavailable(status))
            }
            Ok(Err(Refusal(DEPOSED, _))) => {
                self.role.tell(|machine, now| machine.on_gone(tenure, true, now));
                Turn::Missed
            }
            Ok(Err(refusal @ Refusal(StatusCode::SERVICE_UNAVAILABLE, _))) => {
                let is_heeded = self.role.tell(|machine, now| machine.on_failure(tenure, now));
                let has_moved = |route| route != Route::Forward(tenure);
                match is_heeded && self.wait_for_route(false, has_moved).await.is_ok() {
                    true => Turn::Left(refusal),
                    false => Turn::Answered(Err(refusal)),
                }
            }
            Ok(answer) => Turn::Answered(answer),
        }
    }

    /// Takes a submission at this embedder, unless it is held up here while another has become the writer.
    async fn take(&self, posted: &Posted<'_>) -> Turn {
        let _taking = self.role.begin_taking();
        let take = async {
            let _growth = self.buffers.room_to_grow(&posted.body).await?;
            match posted.call {
                Call::Erasures => Box::pin(self.take_erasures(posted)).await,
                Call::EndRepair => {
                    self.prepare_to_write(true).await?;
                    Box::pin(self.end_repair(posted)).await
                }
                _ => self.take_rows(posted).await,
            }
        };
        let is_passed = async {
            sleep(SILENCE).await;
            self.role.until_route(|it| matches!(it, Route::Forward(_))).await
        };
        let answer = tokio::select! {
            biased;
            answer = take => answer,
            _ = is_passed, if !posted.is_repair() => return Turn::moved(),
        };
        match answer {
            Err(Refusal(StatusCode::SERVICE_UNAVAILABLE, _)) => {
                self.role.tell(|it, now| it.on_own_trouble(now))
            }
            Err(Refusal(DEPOSED, _)) => {}
            _ => self.role.note_progress(),
        }
        Turn::of(answer)
    }

    /// Answers `/v1/served`. The writer need not read the log for that, so it is asked first. This one answers if no gateway
    /// reaches the writer, or if only this one can count the unmatched rows.
    pub async fn served_anywhere(&self, posted: &Posted<'_>, position: u64) -> Result<Value, Refusal> {
        let (until, route) = (Instant::now() + timers::GATEWAYS_AWAITED_FOR, self.role.route());
        let ask_the_writer = async {
            let Route::Forward(tenure) = route else { return None };
            let writer = self.role.other(tenure)?;
            tokio::select! {
                reply = writer.forward(posted) => reply.ok()?.ok().filter(|it| !it["revision"].is_null()),
                _ = self.role.until_route(|it| it != route) => None,
                // A writer that hangs may still answer its probes.
                () = sleep(timers::GATEWAYS_AWAITED_FOR + SILENCE) => None,
            }
        };
        let writers = ask_the_writer.await;
        if let Some(reply) = writers.clone().filter(|it| !it["unmatched"].is_null() || !self.home.is_asked())
        {
            return Ok(reply);
        }
        let Some(writers) = writers else { return self.served(position, posted.named, until).await };
        let own = self.served(position, posted.named, Instant::now() + SILENCE).await;
        Ok(own.ok().filter(|it| !it["revision"].is_null()).unwrap_or(writers))
    }

    async fn take_forwarded(&self, posted: &Posted<'_>) -> Result<Value, Refusal> {
        if let Call::Served(position) = posted.call {
            return self.served(position, posted.named, Instant::now() + timers::GATEWAYS_AWAITED_FOR).await;
        }
        if matches!(self.role.route(), Route::Forward(_)) && self.home.log.tenure().is_none() {
            return Err(deposed());
        }
        match self.take(posted).await {
            Turn::Answered(answer) => answer,
            Turn::Missed => Err(deposed()),
            Turn::Left(refusal) => Err(refusal),
        }
    }
}

/// What the member's other embedders call.
pub struct Forwarded(pub(super) Arc<Intake>);

impl Forwarded {
    fn admit<T>(&self, request: &tonic::Request<T>) -> Result<(), Status> {
        match Peer::of(request)? == self.0.home.node.identity.peer() {
            true => Ok(()),
            false => Err(Status::permission_denied("only this member's own embedders may ask this")),
        }
    }
}

#[tonic::async_trait]
impl writer_server::Writer for Forwarded {
    async fn probe(&self, request: tonic::Request<Nothing>) -> Result<Response<Report>, Status> {
        self.admit(&request)?;
        let report = self.0.role.report();
        Ok(Response::new(Report {
            is_writer: report.is_writer && !self.0.home.node.stopping.is_cancelled(),
            stalled_ms: report.stalled_for.as_millis() as u64,
            is_doubtful: report.is_doubtful,
            offers_role: report.offers_role,
        }))
    }

    async fn erase(&self, request: tonic::Request<Erasures>) -> Result<Response<Nothing>, Status> {
        self.admit(&request)?;
        let home = self.0.home.clone();
        if home.log.tenure().is_none() {
            return Err(Status::failed_precondition("this embedder is not the writer"));
        }
        let erasures = wire::document(&request.get_ref().json)?;
        // A commit that is dropped would end the tenure.
        let stored = tokio::spawn(async move { home.store_erasures(erasures, false).await }).await;
        match stored {
            Ok(Ok(())) => Ok(Response::new(Nothing {})),
            _ => Err(Status::unavailable("the writer has not stored the erasures")),
        }
    }

    async fn forward(&self, request: tonic::Request<Streaming<Piece>>) -> Result<Response<Answer>, Status> {
        self.admit(&request)?;
        let mut pieces = request.into_inner();
        let first = pieces.message().await?.filter(|it| it.headers.contains_key(CONTENT_LENGTH.as_str()));
        let first = first.ok_or_else(|| Status::invalid_argument("the call does not give its length"))?;
        let body = stream::iter([Ok(first.body.clone())]).chain(pieces.map_ok(|it| it.body));
        let mut call = Request::builder().uri(&first.path).version(Version::HTTP_2);
        for (name, value) in &first.headers {
            call = call.header(name, &value[..]);
        }
        let call =
            call.body(Body::from_stream(body)).map_err(|it| Status::invalid_argument(it.to_string()))?;
        let random_id = wire::digest(&first.random_id)?;
        let taken = async { self.0.take_forwarded(&self.0.receive(call, random_id, |_| ()).await?).await };
        Ok(Response::new(match Box::pin(taken).await {
            Ok(reply) => Answer { status: StatusCode::OK.as_u16().into(), text: reply.to_string() },
            Err(Refusal(status, text)) => Answer { status: status.as_u16().into(), text },
        }))
    }
}
