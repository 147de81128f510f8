//! HTTP for callers who have no certificate: the gateway's clients, and whoever reads metrics.
//! Each connection's memory is bounded here, and their number by the [`ConnectionTable`].

use std::{convert::Infallible, net::IpAddr, pin::pin, sync::Arc};

use axum::{Router, body::Body, response::Response};
use futures::FutureExt;
use http::{Request, StatusCode};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use rustix::process::{Resource, getrlimit};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::Semaphore,
    task::yield_now,
    time::{sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};
use tower::ServiceExt;

use super::{
    ACCEPT_PAUSE, DRAIN_TIMEOUT, Tls,
    connection_table::{Caller, ConnectionTable},
    hosts::Hosts,
    http2,
    plain::Handover,
    sips::Sips,
    unread::read_in_any_case,
};
use crate::quota::meter::MeteredSocket;

/// How many new connections may wait in one runtime's queue. An idle runtime takes them as fast as they
/// come. A saturated one takes only this many each time its queue comes round, and the rest stay in the
/// kernel's backlog, where they cost nothing.
const ARRIVALS_AT_ONCE: usize = 16;
/// How many new connections may wait for the runtime that takes floods. Any more are closed, to hold nobody up.
const FLOODS_ARRIVALS_AT_ONCE: usize = 256;
/// Callers cannot take these, so that the node's own sockets and files always find a descriptor.
const OWN_DESCRIPTORS: usize = 2048;
pub(super) const MAX_HEAD_BYTES: usize = 16 << 10;

pub struct PublicListener {
    pub socket: TcpListener,
    pub tls: Option<Tls>,
    pub max_connections: usize,
    /// Connections are dealt to these in turn.
    pub runtimes: Vec<Handle>,
    /// If there is one, it takes the connections of any address that floods the listener, and has never shown a token.
    pub runtime_for_floods: Option<Handle>,
}

/// With this header, a proxy says that it can try another server.
pub const FAIL_OVER: &str = "tribunal-fail-over";

pub trait Site: Send + Sync + 'static {
    fn respond(&self, request: Request<Body>, caller: &Arc<Caller>) -> impl Future<Output = Response> + Send;

    /// A small `POST` to this path is first offered to [`Self::respond_plainly`].
    const PLAIN_PATH: Option<&str> = None;

    /// Gives a status and JSON for a request with this `Authorization` and this body, just as [`Self::respond`] would.
    /// With `None`, that gets the request instead, and over HTTP/1.1 the rest of the connection.
    fn respond_plainly<'a>(
        &'a self,
        _credentials: &[u8],
        _can_fail_over: bool,
        _body: &[u8],
        _caller: &Arc<Caller>,
    ) -> Option<impl Future<Output = (StatusCode, Vec<u8>)> + Send + use<'a, Self>> {
        None::<std::future::Pending<_>>
    }
}

impl Site for Router {
    async fn respond(&self, request: Request<Body>, _: &Arc<Caller>) -> Response {
        let Ok(response) = self.clone().oneshot(request).await;
        response
    }
}

pub(super) struct Server<S> {
    pub site: Arc<S>,
    tls: Option<Tls>,
    pub table: ConnectionTable,
}

impl PublicListener {
    /// Returns once `stopping` is cancelled and the requests under way are answered.
    pub async fn serve(self, site: impl Site, stopping: CancellationToken) {
        let Self { socket, tls, max_connections, runtimes, runtime_for_floods } = self;
        let server = Arc::new(Server::new(site, tls, max_connections));

        let connections = TaskTracker::new();
        let runtimes: Vec<_> =
            runtimes.into_iter().map(|it| (it, Arc::new(Semaphore::new(ARRIVALS_AT_ONCE)))).collect();
        let for_floods = runtime_for_floods.map(|it| (it, Arc::new(Semaphore::new(FLOODS_ARRIVALS_AT_ONCE))));
        let mut hosts = Hosts::default();
        for (runtime, arrivals) in runtimes.iter().cycle() {
            let next = async { (arrivals.clone().acquire_owned().await, socket.accept().await) };
            let Some((arrival, accepted)) = stopping.run_until_cancelled(next).await else { break };
            match accepted.and_then(|(stream, from)| Ok((stream.into_std()?, from.ip()))) {
                Ok((stream, from)) => {
                    let host = hosts.at(from);
                    let (runtime, arrival) = match for_floods.as_ref().filter(|_| host.is_flooding()) {
                        Some((runtime, arrivals)) => (runtime, arrivals.clone().try_acquire_owned().ok()),
                        None => (runtime, arrival.ok()),
                    };
                    if arrival.is_none() {
                        host.note_fruitless_connection();
                        continue;
                    }
                    let (server, caller) = (server.clone(), server.table.enter(host));
                    let connection = async move {
                        yield_now().await;
                        drop(arrival);
                        server.attend(stream, from, caller).await;
                    };
                    connections.spawn_on(connection, runtime);
                }
                Err(_) => sleep(ACCEPT_PAUSE).await,
            }
        }
        drop(socket);
        server.table.drain();
        connections.close();
        timeout(DRAIN_TIMEOUT, connections.wait()).await.ok();
    }
}

impl<S: Site> Server<S> {
    pub fn new(site: S, tls: Option<Tls>, max_connections: usize) -> Self {
        let descriptors = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
        let table = ConnectionTable::new(max_connections, descriptors - OWN_DESCRIPTORS.min(descriptors / 4));
        Self { site: Arc::new(site), tls, table }
    }

    async fn attend(self: Arc<Self>, stream: std::net::TcpStream, from: IpAddr, caller: Arc<Caller>) {
        let conversation = async {
            let Ok(stream) = TcpStream::from_std(stream) else { return };
            stream.set_nodelay(true).ok();
            let paced = caller.clone();
            let stream = MeteredSocket::paced_by(stream, Box::new(move |bytes| paced.pace.charge(bytes)));
            let Some(tls) = &self.tls else { return self.converse(stream, &caller).await };
            // Boxed, or every plain connection would carry the room for TLS.
            let secure = async {
                if let Some(stream) = tls.accept(stream, from).await {
                    self.converse(stream, &caller).await;
                }
            };
            Box::pin(secure).await;
        };
        caller.dismissed.run_until_raised(conversation).await;
        self.table.leave(&caller);
    }

    pub async fn converse(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        caller: &Arc<Caller>,
    ) {
        let mut stream = Sips::new(stream, caller.clone());
        let is_http2 = match self.serve_plainly(&mut stream, caller).await {
            Handover::Closed => None,
            Handover::AtTheStart => http2::is_spoken_by(&mut stream, caller).await,
            Handover::Midway => Some(false),
        };
        match is_http2 {
            Some(true) => Box::pin(self.serve_http2(stream, caller)).await,
            Some(false) => Box::pin(self.serve_with_hyper(stream, caller)).await,
            None => {}
        }
    }

    async fn serve_with_hyper(&self, stream: impl AsyncRead + AsyncWrite + Unpin, caller: &Arc<Caller>) {
        let service = service_fn(|request: Request<Incoming>| {
            self.table.hear(caller, false);
            caller.pace.account_for(MAX_HEAD_BYTES);
            self.site.respond(read_in_any_case(request), caller).map(Ok::<_, Infallible>)
        });
        let mut http = http1::Builder::new();
        http.max_buf_size(MAX_HEAD_BYTES).writev(true);
        let mut connection = pin!(http.serve_connection(TokioIo::new(stream), service));
        // A request that was handed over is under way, even if the listener is already stopping.
        if futures::poll!(connection.as_mut()).is_pending()
            && caller.draining.run_until_raised(connection.as_mut()).await.is_none()
        {
            connection.as_mut().graceful_shutdown();
            connection.await.ok();
        }
    }
}
