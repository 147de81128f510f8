//! HTTP for callers who have no certificate: the gateway's clients, and whoever reads metrics.
//! Each connection's memory is bounded here, and their number by the [`ConnectionTable`].

use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};

use axum::{Router, body::Body, response::Response};
use http::{Request, Version};
use hyper::{body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto::Builder,
};
use rustix::process::{Resource, getrlimit};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::Semaphore,
    task::yield_now,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::{
    sync::CancellationToken,
    task::{AbortOnDropHandle, TaskTracker},
};
use tower::ServiceExt;

use super::{
    ACCEPT_PAUSE, DRAIN_TIMEOUT,
    connection_table::{Caller, ConnectionTable},
};
use crate::quota::meter::MeteredSocket;

/// How many new connections may wait in one runtime's queue. An idle runtime takes them as fast as they
/// come. A saturated one takes only this many each time its queue comes round, and the rest stay in the
/// kernel's backlog, where they cost nothing.
const ARRIVALS_AT_ONCE: usize = 16;
/// Callers cannot take these, so that the node's own sockets and files always find a descriptor.
const OWN_DESCRIPTORS: usize = 2048;
const MAX_HEAD_BYTES: usize = 16 << 10;
const MAX_STREAMS: u32 = 256;
const WINDOW_BYTES: u32 = 256 << 10;
/// A stranger is read at full speed for this many bytes, and then four times more slowly after each as many.
const STRANGERS_BYTES: usize = 32 << 10;
/// The time that each of a stranger's bytes takes, at first and at last.
const STRANGERS_PACE: [Duration; 2] = [Duration::from_nanos(64), Duration::from_micros(128)];

pub struct PublicListener {
    pub socket: TcpListener,
    pub tls: Option<Tls>,
    pub max_connections: usize,
    /// Connections are dealt to these in turn.
    pub runtimes: Vec<Handle>,
}

pub struct Tls {
    pub acceptor: TlsAcceptor,
    /// Handshakes run here. One costs as much as many requests, and when a gateway dies, all its
    /// clients arrive at the others at once.
    pub runtime: Handle,
}

pub trait Site: Send + Sync + 'static {
    fn respond(&self, request: Request<Body>, caller: &Arc<Caller>) -> impl Future<Output = Response> + Send;
}

impl Site for Router {
    async fn respond(&self, request: Request<Body>, _: &Arc<Caller>) -> Response {
        let Ok(response) = self.clone().oneshot(request).await;
        response
    }
}

struct Server<S> {
    site: Arc<S>,
    http: Builder<TokioExecutor>,
    tls: Option<Tls>,
    table: ConnectionTable,
}

impl PublicListener {
    /// Returns once `stopping` is cancelled and the requests under way are answered.
    pub async fn serve(self, site: impl Site, stopping: CancellationToken) {
        let Self { socket, tls, max_connections, runtimes } = self;
        let mut http = Builder::new(TokioExecutor::new());
        http.http1().max_buf_size(MAX_HEAD_BYTES);
        http.http2()
            .max_concurrent_streams(MAX_STREAMS)
            .max_header_list_size(MAX_HEAD_BYTES as u32)
            .initial_connection_window_size(WINDOW_BYTES)
            .initial_stream_window_size(WINDOW_BYTES);
        let descriptors = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
        let table = ConnectionTable::new(max_connections, descriptors - OWN_DESCRIPTORS.min(descriptors / 4));
        let server = Arc::new(Server { site: Arc::new(site), http, tls, table });

        let connections = TaskTracker::new();
        let runtimes: Vec<_> =
            runtimes.into_iter().map(|it| (it, Arc::new(Semaphore::new(ARRIVALS_AT_ONCE)))).collect();
        for (runtime, arrivals) in runtimes.iter().cycle() {
            let next = async { (arrivals.clone().acquire_owned().await, socket.accept().await) };
            let Some((arrival, accepted)) = stopping.run_until_cancelled(next).await else { break };
            match accepted.and_then(|(stream, _)| stream.into_std()) {
                Ok(stream) => {
                    let (server, caller) = (server.clone(), server.table.enter());
                    let connection = async move {
                        yield_now().await;
                        drop(arrival);
                        server.attend(stream, caller).await;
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
    async fn attend(self: Arc<Self>, stream: std::net::TcpStream, caller: Arc<Caller>) {
        let conversation = async {
            let Ok(stream) = TcpStream::from_std(stream) else { return };
            stream.set_nodelay(true).ok();
            let stream = MeteredSocket::paced_by(stream, Box::new(pace_while_a_stranger(caller.clone())));
            let Some(tls) = &self.tls else { return self.converse(stream, &caller).await };
            let handshake = AbortOnDropHandle::new(tls.runtime.spawn(tls.acceptor.accept(stream)));
            // Boxed, or every plain connection would carry the room for TLS.
            let secure = async {
                if let Ok(Ok(stream)) = handshake.await {
                    self.converse(stream, &caller).await;
                }
            };
            Box::pin(secure).await;
        };
        caller.dismissed.run_until_raised(conversation).await;
        self.table.leave(&caller);
    }

    async fn converse(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        caller: &Arc<Caller>,
    ) {
        // Each request counts a reference to this, rather than to the site, which all threads would fight over.
        let connection = Arc::new((self.site.clone(), caller.clone()));
        let service = service_fn(|request: Request<Incoming>| {
            self.table.hear(caller, request.version() == Version::HTTP_2);
            let connection = connection.clone();
            async move {
                let (site, caller) = &*connection;
                Ok::<_, Infallible>(site.respond(request.map(Body::new), caller).await)
            }
        });
        let mut connection = pin!(self.http.serve_connection(TokioIo::new(stream), service));
        if caller.draining.run_until_raised(connection.as_mut()).await.is_none() {
            connection.as_mut().graceful_shutdown();
            connection.await.ok();
        }
    }
}

/// HTTP/2 has frames that belong to no request, such as pings, so only counting bytes stops a flood of them.
/// The first pauses are short, because a client's token may have come already and be waiting to be looked at.
fn pace_while_a_stranger(caller: Arc<Caller>) -> impl FnMut(usize) -> Option<Duration> {
    let ([first, last], mut seen) = (STRANGERS_PACE, 0);
    move |bytes| {
        seen += bytes;
        let slowdowns = (seen / STRANGERS_BYTES).checked_sub(1).filter(|_| caller.is_stranger())?;
        Some(last.min(first * 4_u32.pow(slowdowns.min(8) as u32)) * bytes as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::quota::Breaches;

    #[test]
    fn a_stranger_is_read_ever_more_slowly_until_it_shows_a_token() {
        let caller = ConnectionTable::new(8, 8).enter();
        let mut pace = pace_while_a_stranger(caller.clone());
        let mut time_to_read = |kib| (0..kib).filter_map(|_| pace(1 << 10)).sum::<Duration>();
        assert!(time_to_read(64) < Duration::from_millis(5));
        assert!(time_to_read(1024) > Duration::from_secs(60));
        caller.vouch_for(&Breaches::unreported("lender"));
        assert_eq!(time_to_read(1024), Duration::ZERO);
    }
}
