//! Serves gRPC to the nodes of other members, each within its member's quota.

use std::{
    collections::{BTreeMap, HashMap},
    error::Error,
    io,
    net::{IpAddr, SocketAddr},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures::{
    StreamExt,
    future::{AbortHandle, abortable},
    stream::FuturesUnordered,
};
use hyper::{body::Incoming, server::conn::http2};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::{
    io::AsyncBufReadExt,
    net::{TcpListener, TcpSocket, TcpStream},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use tonic::service::Routes;

use super::*;
use crate::{
    identity::{Identity, Peer},
    quota::{
        Account,
        meter::{self, MeteredSocket, Opener},
    },
    release,
};

const BACKLOG: u32 = 4096;
/// Sockets that have not yet proved who they are, and so cannot be charged to any member.
const MAX_HANDSHAKES: usize = 256;
/// On a busy machine, a node that was killed may keep its ports for a while after it seems to be gone.
const FORERUNNER_PATIENCE: Duration = Duration::from_secs(5);

/// Binds an address, even one that a killed node held a moment ago. Call this inside the runtime, as the node starts.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    let unless_in_use = || match bind() {
        Err(error) if io::Error::kind(&error) == io::ErrorKind::AddrInUse => Err(error),
        settled => Ok(settled),
    };
    let bound = crate::retry::blocking_within(FORERUNNER_PATIENCE, Duration::from_millis(10), unless_in_use)
        .flatten();
    bound.map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))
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
    serve_with_lines(listener, identity, admit, routes, None, shutdown).await
}

/// Is given each [`Line`] with its caller, and may refuse it. It must not block.
pub type LineTaker = Arc<dyn Fn(Peer, Line) -> Result<(), tonic::Status> + Send + Sync>;

pub async fn serve_with_lines(
    listener: TcpListener,
    identity: &Identity,
    admit: impl Fn(Peer) -> bool + Send + Sync + 'static,
    routes: Routes,
    lines: Option<LineTaker>,
    shutdown: CancellationToken,
) -> Result<(), NetError> {
    let mut tls = identity.server_tls()?;
    tls.alpn_protocols.extend(probe::protocols(identity.charter()));
    // No node resumes a session. Sending tickets would also let a peer that hangs up at once make its
    // handshake fail after the work is done, and before it has been charged.
    tls.send_tls13_tickets = 0;
    let acceptor = TlsAcceptor::from(Arc::new(tls));
    let (identity, admit, routes) = (identity.clone(), Box::new(admit), routes.prepare());
    let server = Server { acceptor, identity, admit, routes, lines, shutdown };
    if let Err(error) = AbortOnDropHandle::new(tokio::spawn(server.run(listener))).await
        && let Ok(panic) = error.try_into_panic()
    {
        std::panic::resume_unwind(panic);
    }
    Ok(())
}

struct Server {
    acceptor: TlsAcceptor,
    identity: Identity,
    admit: Box<dyn Fn(Peer) -> bool + Send + Sync>,
    routes: Routes,
    lines: Option<LineTaker>,
    shutdown: CancellationToken,
}

/// A connection whose peer is known, may call this node, and is within its member's quota.
struct Connection {
    stream: TlsStream<MeteredSocket>,
    peer: Peer,
    account: Arc<Account>,
    is_a_line: bool,
}

impl Server {
    /// Every handshake is part of this one task, so a flood of them occupies one thread at most.
    async fn run(self, listener: TcpListener) {
        let (mut handshakes, mut connections) = (FuturesUnordered::new(), JoinSet::new());
        let mut pending = PendingHandshakes::default();
        loop {
            tokio::select! {
                () = self.shutdown.cancelled() => break,
                // An evicted handshake keeps its socket and its memory until it is polled again.
                accepted = listener.accept(), if handshakes.len() <= MAX_HANDSHAKES => match accepted {
                    Ok((socket, from)) => {
                        let (handshake, handle) = abortable(self.handshake(socket, from));
                        let number = pending.add(from.ip(), handle);
                        handshakes.push(async move { (number, handshake.await) });
                    }
                    // Accepting fails when descriptors run out, and a stranger's is the first to go.
                    Err(error) => {
                        tracing::warn!("cannot accept a connection: {error}");
                        pending.evict();
                        sleep(ACCEPT_PAUSE).await;
                    }
                },
                Some((number, ended)) = handshakes.next() => {
                    pending.remove(number);
                    if let Ok(Some(connection)) = ended {
                        connections.spawn(connection.serve(self.routes.clone(), self.lines.clone(), self.shutdown.clone()));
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
    }

    async fn handshake(&self, socket: TcpStream, from: SocketAddr) -> Option<Connection> {
        let checked = timeout(CONNECT_TIMEOUT, self.authenticate(socket)).await.ok()?;
        checked.inspect_err(|error| tracing::warn!("turned away {from}: {error}")).ok()?
    }

    /// `None` if the peer was only probing, or is over its quota, which its account has logged.
    async fn authenticate(
        &self,
        socket: TcpStream,
    ) -> Result<Option<Connection>, Box<dyn Error + Send + Sync>> {
        socket.set_nodelay(true)?;
        let mut stream = self.acceptor.accept(MeteredSocket::new(socket)).await?;
        let peer = self.identity.recognise(stream.get_ref().1.peer_certificates().unwrap_or_default())?;
        let account = self.identity.accounts().of_caller(peer).clone();
        let Ok(place) = account.admit_handshake().and_then(|()| account.admit_connection()) else {
            return Ok(None);
        };
        stream.get_mut().0.charge_to(account.clone(), Opener::Member, Some(place));
        let protocol = stream.get_ref().1.alpn_protocol().unwrap_or(release::INCOMPATIBLE);
        if probe::is_probe(protocol) {
            return Ok(probe::state_release(&mut stream).await.map(|()| None)?);
        }
        if protocol == release::INCOMPATIBLE {
            probe::state_release(&mut stream).await?;
            let (peer, ours) = (self.identity.describe(peer), release::number());
            return Err(format!("{peer} runs a release that may not run beside this one, {ours}").into());
        }
        if !(self.admit)(peer) {
            return Err(format!("{} may not call this node", self.identity.describe(peer)).into());
        }
        // Pings begin only once the client has spoken, so until then the handshake's timeout applies.
        let is_a_line = stream.fill_buf().await?.first() == Some(&line::PULSE);
        Ok(Some(Connection { stream, peer, account, is_a_line }))
    }
}

/// The handshakes under way, numbered in order of arrival. An address would not tell them apart, since a
/// peer can reset a connection and use its port again.
#[derive(Default)]
struct PendingHandshakes {
    arrivals: u64,
    by_number: BTreeMap<u64, (IpAddr, AbortHandle)>,
}

impl PendingHandshakes {
    fn add(&mut self, host: IpAddr, handshake: AbortHandle) -> u64 {
        if self.by_number.len() == MAX_HANDSHAKES {
            self.evict();
        }
        self.arrivals += 1;
        self.by_number.insert(self.arrivals, (host, handshake));
        self.arrivals
    }

    fn remove(&mut self, number: u64) {
        self.by_number.remove(&number);
    }

    /// Ends the oldest handshake of the host that has the most, so that a flood displaces only itself.
    fn evict(&mut self) {
        let mut counts = HashMap::<IpAddr, usize>::new();
        self.by_number.values().for_each(|&(host, _)| *counts.entry(host).or_default() += 1);
        let most = counts.values().max();
        let oldest = self.by_number.iter().find(|(_, (host, _))| counts.get(host) == most);
        if let Some((&number, (_, handshake))) = oldest {
            handshake.abort();
            self.remove(number);
        }
    }
}

impl Connection {
    async fn serve(self, routes: Routes, lines: Option<LineTaker>, shutdown: CancellationToken) {
        let Self { stream, peer, account, is_a_line } = self;
        let quota = account.quota;
        if let Some(take) = lines.filter(|_| is_a_line) {
            let served = Line::serve(stream, quota.message_bytes, |line| take(peer, line)).await;
            return served.unwrap_or_else(|error| tracing::debug!(?peer, "lost a line: {error}"));
        }
        let service = hyper::service::service_fn(move |mut request: http::Request<Incoming>| {
            request.extensions_mut().insert(peer);
            meter::call(account.clone(), routes.clone(), request)
        });
        let connection = http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_TIMEOUT)
            .initial_stream_window_size(quota.window_bytes / 2)
            .initial_connection_window_size(quota.window_bytes)
            .max_frame_size(FRAME_BYTES.min(quota.window_bytes))
            .max_concurrent_streams(quota.calls_in_flight as u32)
            .max_pending_accept_reset_streams(super::max_cancelled_calls(quota.calls_in_flight))
            .max_local_error_reset_streams(MAX_RESET_STREAMS)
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
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_handshakes_from_one_host_displaces_only_its_own() {
        let mut pending = PendingHandshakes::default();
        let mut begin = |host| {
            let (handle, _) = AbortHandle::new_pair();
            pending.add([10, 0, 0, host].into(), handle.clone());
            handle
        };
        let honest = begin(1);
        let flood: Vec<_> = (0..1000).map(|_| begin(2)).collect();
        assert!(!honest.is_aborted());
        assert_eq!(flood.iter().filter(|handshake| !handshake.is_aborted()).count(), MAX_HANDSHAKES - 1);
    }
}
