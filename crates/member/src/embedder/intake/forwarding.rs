//! Bringing each submission to [the member's writer](commit::writer), whichever embedder it was sent to.
//!
//! This only saves time. An embedder that cannot reach the writer, or that is told it cannot help, takes over.
//! It takes over only from the writer that it has given up on. Otherwise the calls that were waiting at two embedders would
//! each depose the other's, long after one of them had won.

use std::{sync::Arc, time::Duration};

use axum::{
    body::Body,
    http::{Request, StatusCode, Version},
};
use cluster::{
    identity::Peer,
    net::{self, Channel},
    wire::{
        self,
        writer::{Answer, Nothing, Pace, Piece, writer_client::WriterClient, writer_server},
    },
};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde_json::Value;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::{Response, Status, Streaming};
use updates::{Tenure, UpdateLog};

use super::{
    Intake,
    request::{Call, DEPOSED, Posted, Refusal, deposed, refusal_of, unavailable},
};
use crate::timers;

const PIECE_BYTES: usize = 1 << 20;
/// How often one call may find that the writer has changed.
const TURNS: usize = 6;
/// A call is forwarded only in this many of its [`TURNS`]. After a change of settings, the last claim's address may
/// lead to an embedder that does not know it for its own, and so denies for ever that it is the writer.
const FORWARDED_TURNS: usize = 3;
/// A commit on a sound writer takes less time than this many listings.
const LISTINGS_PER_COMMIT: u32 = 10;

#[derive(Default)]
pub struct Forwarding {
    /// Held while the writer is sought, so that all the calls that wait share one search.
    way: tokio::sync::Mutex<Way>,
    deposed_at: Mutex<Option<Instant>>,
    /// The latest writer that this embedder may take over from.
    given_up_on: Mutex<Option<Tenure>>,
}

impl Forwarding {
    fn give_up_on(&self, writer: Option<Tenure>) {
        let mut latest = self.given_up_on.lock();
        *latest = writer.max(*latest);
    }
}

#[derive(Default)]
struct Way {
    writer: Option<Arc<OtherWriter>>,
    /// When the store last named no writer that could be reached.
    given_up_at: Option<Instant>,
}

struct OtherWriter {
    address: String,
    client: WriterClient<Channel>,
    /// When the last probe ended, and whether it was answered.
    probed: tokio::sync::Mutex<Option<(Instant, bool)>>,
}

impl OtherWriter {
    async fn is_well(&self, log: &UpdateLog) -> bool {
        let mut probed = self.probed.lock().await;
        if probed.is_none_or(|(at, _)| at.elapsed() >= timers::PROBE_WRITER_EVERY) {
            let mut client = self.client.clone();
            let is_well = match timeout(timers::WRITER_SILENCE, client.probe(Nothing {})).await {
                Ok(Ok(pace)) => !is_stuck(Duration::from_millis(pace.get_ref().commit_ms), log).await,
                _ => false,
            };
            *probed = Some((Instant::now(), is_well));
        }
        probed.is_some_and(|(_, is_well)| is_well)
    }

    async fn forward(&self, posted: &Posted<'_>, log: &UpdateLog) -> Result<Value, Refusal> {
        let body = posted.body.clone();
        let parts = (0..body.len()).step_by(PIECE_BYTES);
        let mut parts = parts.map(move |at| body.slice(at..body.len().min(at + PIECE_BYTES)));
        let first = Piece { body: parts.next().unwrap_or_default(), ..posted.head.clone() };
        let pieces = std::iter::once(first).chain(parts.map(|body| Piece { body, ..Piece::default() }));
        let until_unwell = async {
            while self.is_well(log).await {
                sleep(timers::PROBE_WRITER_EVERY).await;
            }
        };
        let mut client = self.client.clone();
        let Answer { status, text } = tokio::select! {
            answer = client.forward(stream::iter(pieces)) => answer.map_err(unavailable)?.into_inner(),
            () = until_unwell => return Err(unavailable("the writer has fallen silent")),
        };
        match u16::try_from(status).ok().and_then(|it| StatusCode::from_u16(it).ok()) {
            Some(StatusCode::OK) => serde_json::from_str(&text).map_err(unavailable),
            status => Err(Refusal(status.unwrap_or(StatusCode::SERVICE_UNAVAILABLE), text)),
        }
    }
}

/// Whether the writer's `commit` has taken too long, while the store answers promptly here. If the store is as slow
/// here, this embedder would only add a takeover to the wait, and then be deposed in its turn.
async fn is_stuck(commit: Duration, log: &UpdateLog) -> bool {
    commit > timers::LONGEST_COMMIT
        && matches!(timeout(commit / LISTINGS_PER_COMMIT, log.find_writer()).await, Ok(Ok(())))
}

impl Intake {
    /// Has a submission taken by the writer, which this embedder may have to become.
    pub async fn submit(&self, posted: &Posted<'_>) -> Result<Value, Refusal> {
        // A repair is never forwarded, since the operator has vouched only for this embedder's store.
        let may_forward = posted.repair_after.is_none() && posted.call != Call::EndRepair;
        let mut may_be_applied = None;
        for turn in 0..TURNS {
            let writer = match may_forward && turn < FORWARDED_TURNS {
                true => self.other_writer().await,
                false => self.find_writer_unless_here().await.map(|()| None)?,
            };
            let tried = self.home.log.last_known_tenure();
            if let Some(writer) = writer {
                match writer.forward(posted, &self.home.log).await {
                    Err(Refusal(DEPOSED, _)) => {
                        self.home.log.find_writer().await.map_err(unavailable)?;
                        continue;
                    }
                    Err(refusal @ Refusal(StatusCode::SERVICE_UNAVAILABLE, _)) => {
                        may_be_applied = Some(refusal)
                    }
                    answer => return unless_in_doubt(answer, may_be_applied),
                }
            }
            self.forwarding.give_up_on(tried);
            match self.take(posted).await {
                Err(Refusal(DEPOSED, _)) => {}
                answer => return unless_in_doubt(answer, may_be_applied),
            }
        }
        Err(unavailable(
            "this member's embedders keep taking the log of updates from each other; send this again",
        ))
    }

    /// Answers `/v1/served`. The writer can without the store, so it is asked first. If no gateway reaches it, this one
    /// answers.
    pub async fn served_anywhere(&self, posted: &Posted<'_>, position: u64) -> Result<Value, Refusal> {
        let until = Instant::now() + timers::GATEWAYS_AWAITED_FOR;
        if let Some(writer) = self.other_writer().await
            && let Ok(reply) = writer.forward(posted, &self.home.log).await
            && !reply["revision"].is_null()
        {
            return Ok(reply);
        }
        self.served(position, posted.named, until).await
    }

    async fn find_writer_unless_here(&self) -> Result<(), Refusal> {
        let log = &self.home.log;
        if log.tenure().is_some() { Ok(()) } else { log.find_writer().await.map_err(unavailable) }
    }

    /// The writer to forward to. `None` if this embedder is the writer, or had better become it.
    async fn other_writer(&self) -> Option<Arc<OtherWriter>> {
        if self.home.log.tenure().is_some() {
            return None;
        }
        let mut way = self.forwarding.way.lock().await;
        let mut writer = self.reach(&mut way).await;
        let is_settled = way.given_up_at.is_some_and(|at| at.elapsed() < timers::PROBE_WRITER_EVERY);
        if writer.is_none() && !is_settled && self.home.log.tenure().is_none() {
            self.home.log.find_writer().await.ok();
            writer = self.reach(&mut way).await;
            way.given_up_at = writer.is_none().then(Instant::now);
        }
        writer
    }

    async fn reach(&self, way: &mut Way) -> Option<Arc<OtherWriter>> {
        let address = self.home.log.other_writer().await.ok()??;
        if way.writer.as_ref().is_none_or(|it| it.address != address) {
            let identity = &self.home.node.identity;
            let client = WriterClient::new(net::channel(identity, &address, identity.peer()).ok()?);
            way.writer = Some(OtherWriter { address, client, probed: None.into() }.into());
        }
        let writer = way.writer.clone()?;
        writer.is_well(&self.home.log).await.then_some(writer)
    }

    /// Becomes the writer. If just deposed, it waits first, so that two that cannot reach each other each get to
    /// commit.
    pub(super) async fn take_over(&self) -> Result<Tenure, Refusal> {
        let (log, deposed_at) = (&self.home.log, *self.forwarding.deposed_at.lock());
        if let Some(tenure) = log.tenure() {
            return Ok(tenure);
        }
        let may_end = |tenure| Some(tenure) <= *self.forwarding.given_up_on.lock();
        let turn_ends = deposed_at.map(|at| at + timers::WRITERS_TURN).filter(|&it| it > Instant::now());
        if let Some(turn_ends) = turn_ends
            && log.last_known_tenure().is_some_and(may_end)
            && log.other_writer().await.map_err(unavailable)?.is_some()
        {
            sleep_until(turn_ends).await;
        }
        log.take_over_if(may_end).await.map_err(|error| refusal_of(&error))
    }

    /// Takes a submission at this embedder, which becomes the writer if it is not.
    async fn take(&self, posted: &Posted<'_>) -> Result<Value, Refusal> {
        let _growth = self.buffers.room_to_grow(&posted.body).await?;
        let taken = match posted.call {
            Call::Erasures => Box::pin(self.take_erasures(posted)).await,
            Call::EndRepair => Box::pin(self.end_repair(posted)).await,
            _ => self.take_rows(posted).await,
        };
        if matches!(taken, Err(Refusal(DEPOSED, _))) {
            *self.forwarding.deposed_at.lock() = Some(Instant::now());
        }
        taken
    }

    async fn take_forwarded(&self, posted: &Posted<'_>) -> Result<Value, Refusal> {
        if let Call::Served(position) = posted.call {
            return self.served(position, posted.named, Instant::now() + timers::GATEWAYS_AWAITED_FOR).await;
        }
        self.find_writer_unless_here().await?;
        let (log, found) = (&self.home.log, self.home.log.last_known_tenure());
        if log.other_writer().await.map_err(unavailable)?.is_some() {
            return Err(deposed());
        }
        self.forwarding.give_up_on(found);
        self.take(posted).await
    }

    /// Takes over the log when the coordinator begins to ask this embedder, so that rows reach the bank without a read
    /// of the store. It first waits for the served version's table, since until then it cannot answer and may be
    /// dropped again.
    pub(super) async fn write_while_asked(self: Arc<Self>) {
        let (mut questions, mut is_due) = (self.home.questions.subscribe(), true);
        loop {
            match timeout(timers::ASKED_WITHIN, questions.changed()).await {
                Err(_) => is_due = true,
                Ok(_) if self.home.served_table().is_none() => {}
                Ok(_) => {
                    if is_due && !self.home.lack.is_seen() {
                        self.find_writer_unless_here().await.ok();
                        self.forwarding.give_up_on(self.home.log.last_known_tenure());
                        is_due = self.prepare_to_write(false).await.is_err();
                        sleep(if is_due { timers::WRITERS_TURN } else { Duration::ZERO }).await;
                    }
                    self.headroom.read_ahead(&self.home).await;
                }
            }
        }
    }
}

/// Replaces a 4xx by the earlier `doubt`, if any. A 4xx says that nothing was applied, but a writer that failed may
/// have.
fn unless_in_doubt(answer: Result<Value, Refusal>, doubt: Option<Refusal>) -> Result<Value, Refusal> {
    answer.map_err(|refusal| doubt.filter(|_| refusal.0.is_client_error()).unwrap_or(refusal))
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
    async fn probe(&self, request: tonic::Request<Nothing>) -> Result<Response<Pace>, Status> {
        self.admit(&request)?;
        match self.0.home.node.stopping.is_cancelled() {
            true => Err(Status::unavailable("this embedder is stopping")),
            false => Ok(Response::new(Pace { commit_ms: self.0.committer.busy_for().as_millis() as u64 })),
        }
    }

    async fn forward(&self, request: tonic::Request<Streaming<Piece>>) -> Result<Response<Answer>, Status> {
        self.admit(&request)?;
        let mut pieces = request.into_inner();
        let first = pieces.message().await?.ok_or_else(|| Status::invalid_argument("the call is empty"))?;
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
