use std::{collections::VecDeque, error::Error, io, net::SocketAddr, pin::pin, sync::Arc};

use hyper::{body::Incoming, server::conn::http2};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    task::{AbortHandle, JoinSet},
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use tower::ServiceExt;

use super::*;
use crate::identity::{Identity, Peer};

const BACKLOG: u32 = 4096;
/// Sockets that have not yet proved who they are. One more evicts the oldest, so that idle
/// sockets cannot keep a real peer waiting.
const MAX_HANDSHAKES: usize = 256;
const MAX_CONNECTIONS: usize = 4096;

/// Binds an address, even one that a killed node held a moment ago. Call this inside the runtime.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    bind().map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))
}

/// Serves the peers that `admit` accepts until `shutdown`, and then lets calls in flight finish.
/// A handler learns who is calling from [`Peer::of`].
pub async fn serve(
    listener: TcpListener,
    identity: &Identity,
    admit: impl Fn(Peer) -> bool + Send + Sync + 'static,
    routes: Routes,
    shutdown: CancellationToken,
) -> Result<(), NetError> {
    let mut tls = identity.server_tls()?;
    tls.alpn_protocols.extend(knock::protocols(identity.charter()));
    let acceptor = TlsAcceptor::from(Arc::new(tls));
    let door = Arc::new(Door { acceptor, identity: identity.clone(), admit: Box::new(admit) });
    let routes = routes.prepare();
    let (mut handshakes, mut connections) = (JoinSet::new(), JoinSet::new());
    let mut oldest_first = VecDeque::<AbortHandle>::new();
    loop {
        tokio::select! {
            () = shutdown.cancelled() => break,
            accepted = listener.accept() => {
                oldest_first.retain(|handshake| !handshake.is_finished());
                // Accepting fails when descriptors run out, and a stranger's is the first to go.
                if (accepted.is_err() || oldest_first.len() == MAX_HANDSHAKES)
                    && let Some(oldest) = oldest_first.pop_front()
                {
                    oldest.abort();
                }
                match accepted {
                    Ok((socket, from)) => oldest_first.push_back(handshakes.spawn(door.clone().greet(socket, from))),
                    Err(error) => {
                        tracing::warn!("cannot accept a connection: {error}");
                        sleep(ACCEPT_PAUSE).await;
                    }
                }
            }
            Some(greeted) = handshakes.join_next() => {
                if let Ok(Some((stream, peer))) = greeted && connections.len() < MAX_CONNECTIONS {
                    connections.spawn(converse(stream, peer, routes.clone(), shutdown.clone()));
                }
            }
            Some(_) = connections.join_next() => {}
        }
    }
    drop((listener, handshakes));
    let drained = async { while connections.join_next().await.is_some() {} };
    if timeout(DRAIN_TIMEOUT, drained).await.is_err() {
        tracing::info!("closing {} connections that did not drain", connections.len());
    }
    Ok(())
}

type Admitted = (TlsStream<TcpStream>, Peer);

/// Decides, once for each connection, who is calling and whether they may.
struct Door {
    acceptor: TlsAcceptor,
    identity: Identity,
    admit: Box<dyn Fn(Peer) -> bool + Send + Sync>,
}

impl Door {
    async fn greet(self: Arc<Self>, socket: TcpStream, from: SocketAddr) -> Option<Admitted> {
        let checked = timeout(CONNECT_TIMEOUT, self.check(socket)).await.ok()?;
        checked.inspect_err(|error| tracing::warn!("turned away {from}: {error}")).ok()?
    }

    async fn check(&self, socket: TcpStream) -> Result<Option<Admitted>, Box<dyn Error + Send + Sync>> {
        socket.set_nodelay(true)?;
        let mut stream = self.acceptor.accept(socket).await?;
        let peer = self.identity.recognise(stream.get_ref().1.peer_certificates().unwrap_or_default())?;
        if knock::is_knock(stream.get_ref().1.alpn_protocol()) {
            return Ok(stream.shutdown().await.map(|()| None)?);
        }
        if !(self.admit)(peer) {
            return Err(format!("{} may not call this node", self.identity.describe(peer)).into());
        }
        // Pings begin only once the client has spoken, so until then the handshake's timeout applies.
        stream.fill_buf().await?;
        Ok(Some((stream, peer)))
    }
}

async fn converse(stream: TlsStream<TcpStream>, peer: Peer, routes: Routes, shutdown: CancellationToken) {
    let service = hyper::service::service_fn(move |mut request: http::Request<Incoming>| {
        request.extensions_mut().insert(peer);
        routes.clone().oneshot(request)
    });
    let connection = http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .max_concurrent_streams(MAX_STREAMS as u32)
        .max_pending_accept_reset_streams(MAX_STREAMS)
        .max_local_error_reset_streams(None)
        .serve_connection(TokioIo::new(stream), service);
    let mut connection = pin!(connection);
    let ended = match shutdown.run_until_cancelled(connection.as_mut()).await {
        Some(ended) => ended,
        None => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    if let Err(error) = ended {
        tracing::debug!(?peer, "lost a connection: {}", crate::explain(&error));
    }
}
