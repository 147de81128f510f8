//! What stands between a gRPC client and a server that may be hostile.
//!
//! tonic trusts a server in two ways. It panics at one malformed header, and it keeps a request for as long as the
//! server declines to read it, with its connection, even after the call has been answered and the channel dropped.

use std::{
    fmt,
    sync::Arc,
    task::{Context, Poll},
};

use futures::future::BoxFuture;
use http::{HeaderMap, Request, Response};
use http_body_util::BodyExt;
use hyper::rt::Executor;
use tokio::sync::Semaphore;
use tokio_util::sync::{CancellationToken, DropGuard};
use tonic::{
    body::Body,
    transport::{self, Endpoint},
};
use tower::{Service, ServiceExt};

use crate::{
    quota::{Account, QUEUED_CALLS, Resource, UNREAD_CALL_BYTES, UNREAD_CALLS, meter::holding},
    wire::MAX_MESSAGE_BYTES,
};

/// tonic panics unless this is in base64. No node sends or reads it.
const STATUS_DETAILS: &str = "grpc-status-details-bin";

const _: () = assert!(UNREAD_CALLS * UNREAD_CALL_BYTES >= 8 * MAX_MESSAGE_BYTES, "honest calls must fit");

/// A line to one server. Its connections close once all of its clones, calls and replies have been dropped.
#[derive(Clone)]
pub struct Channel {
    inner: transport::Channel,
    shared: Arc<Shared>,
}

struct Shared {
    /// The server's member, and the room for requests that it has not read. The bank's own ledger has neither.
    quota: Option<(Arc<Account>, Arc<Semaphore>)>,
    _close: DropGuard,
}

impl Channel {
    pub(crate) fn open(
        endpoint: Endpoint,
        account: Option<Arc<Account>>,
        connect: impl FnOnce(Endpoint) -> transport::Channel,
    ) -> Self {
        let closed = CancellationToken::new();
        // tonic holds one call besides those in its buffer.
        let endpoint = endpoint.buffer_size(account.is_some().then_some(QUEUED_CALLS - 1));
        let inner = connect(endpoint.executor(UntilClosed(closed.clone())));
        let quota = account.map(|account| (account, Arc::new(Semaphore::new(UNREAD_CALLS))));
        Self { inner, shared: Arc::new(Shared { quota, _close: closed.drop_guard() }) }
    }

    async fn send(self, request: Request<Body>) -> Result<Response<Body>, transport::Error> {
        let (Self { mut inner, shared }, (head, mut body)) = (self, request.into_parts());
        // While there is no connection, calls wait here and take no room, since the server cannot read them yet.
        inner.ready().await?;
        if let Some((account, room)) = &shared.quota {
            body = counted(body, account, room).await;
        }
        let mut reply = inner.call(Request::from_parts(head, body)).await?;
        make_harmless(reply.headers_mut());
        Ok(reply.map(|body| {
            Body::new(body.map_frame(move |mut frame| {
                let _open = &shared;
                frame.trailers_mut().map(make_harmless);
                frame
            }))
        }))
    }
}

/// Waits for room, which the body then takes up until the last of it has been written to the socket.
async fn counted(body: Body, account: &Account, room: &Arc<Semaphore>) -> Body {
    if hyper::body::Body::is_end_stream(&body) {
        return body;
    }
    if room.available_permits() == 0 {
        account.breach(Resource::UnreadCalls);
    }
    let (call, room) = (Arc::new(room.clone().acquire_owned().await), room.clone());
    Body::new(body.map_frame(move |frame| {
        frame.map_data(|data| {
            // These bytes are in memory already, so they can only keep later calls waiting.
            let more = (data.len() / UNREAD_CALL_BYTES).min(room.available_permits());
            holding(data, (call.clone(), room.clone().try_acquire_many_owned(more as u32)))
        })
    }))
}

fn make_harmless(headers: &mut HeaderMap) {
    headers.remove(STATUS_DETAILS);
}

impl Service<Request<Body>> for Channel {
    type Response = Response<Body>;
    type Error = transport::Error;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        Box::pin(self.clone().send(request))
    }
}

impl fmt::Debug for Channel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Channel(..)")
    }
}

/// Runs the tasks that own a channel's sockets and its unsent requests, and ends them with the channel.
#[derive(Clone)]
struct UntilClosed(CancellationToken);

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for UntilClosed {
    fn execute(&self, task: F) {
        tokio::spawn(self.0.clone().run_until_cancelled_owned(task));
    }
}
