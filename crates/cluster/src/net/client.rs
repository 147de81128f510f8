use std::{io, net::SocketAddr, sync::Arc};

use charter::Role;
use commit::Moment;
use http::uri::Authority;
use hyper_util::{client::legacy::connect::HttpConnector, rt::TokioIo};
use parking_lot::Mutex;
use rustls::{ClientConfig, pki_types::ServerName};
use tokio::{
    net::{TcpSocket, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;
use tonic::transport::Endpoint;
use tower::util::MapResponse;

use super::{heads::OneHeadEach, *};
use crate::{
    clock,
    identity::{Identity, Peer, role_name},
    quota::{
        Account, CONNECTIONS_PER_CHANNEL, Resource,
        meter::{MeteredSocket, Opener},
    },
    release::{self, Incompatible},
};

/// A channel, and when its latest connection was made.
pub(crate) type Watched = (Channel, Arc<Mutex<Moment>>);

/// A channel that talks only to `expected`. It connects on the first call, and again on the
/// first call after a failure. Call this inside the runtime.
pub fn channel(identity: &Identity, address: &str, expected: Peer) -> Result<Channel, NetError> {
    Ok(watched_channel(identity, address, expected)?.0)
}

pub(crate) fn watched_channel(
    identity: &Identity,
    address: &str,
    expected: Peer,
) -> Result<Watched, NetError> {
    let endpoint = endpoint(address)?.http2_keep_alive_interval(PING_INTERVAL).keep_alive_while_idle(true);
    // Only its own member calls a ledger or a worker.
    let account = (!matches!(expected.role, Role::Ledger | Role::Worker))
        .then(|| identity.accounts().of(expected.member).clone());
    over_tls(endpoint, identity.client_tls(expected.member)?, &role_name(expected.role), account)
}

pub(crate) fn endpoint(address: &str) -> Result<Endpoint, NetError> {
    let malformed = || NetError::Address(address.to_owned());
    address.parse::<Authority>().ok().and_then(|address| address.port_u16()).ok_or_else(malformed)?;
    Ok(Endpoint::from_shared(format!("http://{address}"))
        .map_err(|_| malformed())?
        .connect_timeout(CONNECT_TIMEOUT)
        .keep_alive_timeout(PING_TIMEOUT)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .http2_max_concurrent_reset_streams(MAX_RESET_STREAMS)
        .http2_max_local_error_reset_streams(MAX_RESET_STREAMS))
}

/// Connects lazily to a server whose certificate is valid for `name`. The name look-ups, the
/// handshakes and all that the server sends are charged to `account`.
pub(crate) fn over_tls(
    endpoint: Endpoint,
    tls: ClientConfig,
    name: &str,
    account: Option<Arc<Account>>,
) -> Result<Watched, NetError> {
    let [is_for_pings, is_for_runs] = [Role::Embedder, Role::Trainer].map(|role| name == role_name(role));
    let opener = if is_for_runs { Opener::ThisNodeToATrainer } else { Opener::ThisNode };
    let name = ServerName::try_from(name.to_owned()).map_err(|_| NetError::Address(name.to_owned()))?;
    let connector = TlsConnector::from(Arc::new(tls));
    let (payer, connections) = (account.clone(), Arc::new(Semaphore::new(CONNECTIONS_PER_CHANNEL)));
    let connect = tower::service_fn(move |uri: http::Uri| {
        let (connector, name, account) = (connector.clone(), name.clone(), payer.clone());
        let place = connections.clone().try_acquire_owned().ok();
        async move {
            let address = uri.authority().map_or("", Authority::as_str);
            let connected = timeout(CONNECT_TIMEOUT, async {
                if let Some(account) = &account {
                    account.require(place.is_some(), Resource::Connections).map_err(io::Error::other)?;
                }
                let socket = match &account {
                    Some(account) if is_for_pings => {
                        connect_low_delay(account.resolve(address).await?).await?
                    }
                    Some(account) => TcpStream::connect(&account.resolve(address).await?[..]).await?,
                    None => TcpStream::connect(address).await?,
                };
                socket.set_nodelay(true)?;
                if account.as_ref().is_some_and(|account| !account.may_dial()) {
                    return Err(io::Error::other("its member's addresses have been dialled too often"));
                }
                let mut stream = connector.connect(name, MeteredSocket::new(socket)).await?;
                if stream.get_ref().1.alpn_protocol() == Some(release::INCOMPATIBLE) {
                    let refusal = Incompatible(probe::stated_release(&mut stream).await?);
                    tracing::warn!("will not talk to {address}: {refusal}; {}", Incompatible::FIX);
                    sleep(REFUSAL_PAUSE).await;
                    return Err(io::Error::other(refusal));
                }
                let is_a_member = account.is_some();
                if let Some(account) = account {
                    stream.get_mut().0.charge_to(account, opener, place);
                }
                Ok(TokioIo::new(if is_a_member {
                    Either::Left(OneHeadEach::new(stream))
                } else {
                    Either::Right(stream)
                }))
            });
            let connected = connected.await.unwrap_or_else(|elapsed| Err(elapsed.into()));
            connected
                .map_err(|error| io::Error::new(error.kind(), format!("cannot reach {address}: {error}")))
        }
    });
    let connected = Arc::default();
    let connect = MapResponse::new(connect, noting(&connected));
    Ok((Channel::open(endpoint, account, |it| it.connect_with_connector_lazy(connect)), connected))
}

/// Connects lazily and without TLS, which is for loopback alone.
pub(crate) fn in_the_clear(endpoint: Endpoint) -> Watched {
    let (mut connect, connected) = (HttpConnector::new(), Arc::default());
    connect.set_nodelay(true);
    let connect = MapResponse::new(connect, noting(&connected));
    (Channel::open(endpoint, None, |it| it.connect_with_connector_lazy(connect)), connected)
}

fn noting<T>(connected: &Arc<Mutex<Moment>>) -> impl Fn(T) -> T + Clone + use<T> {
    let connected = connected.clone();
    move |connection| {
        *connected.lock() = clock::now();
        connection
    }
}

/// The socket is marked before it connects, so that its first packet does not queue either.
async fn connect_low_delay(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let mut failure = io::Error::other("the name has no address");
    for address in addresses {
        let connect = async {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            mark_low_delay(&socket);
            socket.connect(address).await
        };
        match connect.await {
            Ok(stream) => return Ok(stream),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}
