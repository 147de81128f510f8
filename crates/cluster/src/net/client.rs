use std::{io, net::SocketAddr, sync::Arc};

use charter::Role;
use commit::Moment;
use futures::future::BoxFuture;
use http::uri::Authority;
use hyper_util::{client::legacy::connect::HttpConnector, rt::TokioIo};
use parking_lot::Mutex;
use rustls::{ClientConfig, pki_types::ServerName};
use tokio::{
    net::{TcpSocket, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};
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
    Ok(Dialler::of_node(identity, expected)?.channel(endpoint))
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

/// Gives the settings for the next handshake.
pub(crate) type TlsSource = Box<dyn Fn() -> BoxFuture<'static, Arc<ClientConfig>> + Send + Sync>;

/// Makes the connections to one server.
pub(crate) struct Dialler {
    tls: TlsSource,
    name: ServerName<'static>,
    /// Pays for the name look-ups, the handshakes and all that the server sends.
    account: Option<Arc<Account>>,
    connections: Arc<Semaphore>,
}

impl Dialler {
    /// The server's certificate must be valid for `name`.
    pub fn new(tls: ClientConfig, name: &str) -> Result<Self, NetError> {
        let tls = Arc::new(tls);
        Self::renewing(Box::new(move || Box::pin(std::future::ready(tls.clone()))), name)
    }

    /// A dialler whose certificates and authorities may differ from one connection to the next.
    pub fn renewing(tls: TlsSource, name: &str) -> Result<Self, NetError> {
        Ok(Self {
            tls,
            name: ServerName::try_from(name.to_owned()).map_err(|_| NetError::Address(name.to_owned()))?,
            account: None,
            connections: Arc::new(Semaphore::new(CONNECTIONS_PER_CHANNEL)),
        })
    }

    pub(super) fn of_node(identity: &Identity, expected: Peer) -> Result<Self, NetError> {
        // Only its own member calls a ledger or a worker, and embedders call only their own member's.
        let is_own = matches!(expected.role, Role::Ledger | Role::Worker)
            || expected.role == Role::Embedder && expected == identity.peer();
        let account = (!is_own).then(|| identity.accounts().of(expected.member).clone());
        Ok(Self { account, ..Self::new(identity.client_tls(expected.member)?, &role_name(expected.role))? })
    }

    /// It connects lazily.
    pub fn channel(self, endpoint: Endpoint) -> Watched {
        let (account, dialler, connected) = (self.account.clone(), Arc::new(self), Arc::default());
        let connect = tower::service_fn(move |uri: http::Uri| {
            let dialler = dialler.clone();
            async move {
                let stream = dialler.connect(uri.authority().map_or("", Authority::as_str)).await?;
                io::Result::Ok(TokioIo::new(match dialler.account {
                    Some(_) => Either::Left(OneHeadEach::new(stream)),
                    None => Either::Right(stream),
                }))
            }
        });
        let connect = MapResponse::new(connect, noting(&connected));
        (Channel::open(endpoint, account, |it| it.connect_with_connector_lazy(connect)), connected)
    }

    pub async fn connect(&self, address: &str) -> io::Result<TlsStream<MeteredSocket>> {
        let connected = timeout(CONNECT_TIMEOUT, self.shake_hands(address)).await;
        let connected = connected.unwrap_or_else(|elapsed| Err(elapsed.into()));
        connected.map_err(|error| io::Error::new(error.kind(), format!("cannot reach {address}: {error}")))
    }

    async fn shake_hands(&self, address: &str) -> io::Result<TlsStream<MeteredSocket>> {
        let Self { tls, name, account, connections } = self;
        let [is_for_pings, is_for_runs] =
            [Role::Embedder, Role::Trainer].map(|role| name.to_str() == role_name(role));
        let opener = if is_for_runs { Opener::ThisNodeToATrainer } else { Opener::ThisNode };
        let place = connections.clone().try_acquire_owned().ok();
        if let Some(account) = account {
            account.require(place.is_some(), Resource::Connections).map_err(io::Error::other)?;
        }
        let socket = match account {
            Some(account) if is_for_pings => connect_low_delay(account.resolve(address).await?).await?,
            Some(account) => TcpStream::connect(&account.resolve(address).await?[..]).await?,
            None => TcpStream::connect(address).await?,
        };
        socket.set_nodelay(true)?;
        if account.as_ref().is_some_and(|account| !account.may_dial()) {
            return Err(io::Error::other("its member's addresses have been dialled too often"));
        }
        let connector = TlsConnector::from(tls().await);
        let mut stream = connector.connect(name.clone(), MeteredSocket::new(socket)).await?;
        if stream.get_ref().1.alpn_protocol() == Some(release::INCOMPATIBLE) {
            let refusal = Incompatible(probe::stated_release(&mut stream).await?);
            tracing::warn!("will not talk to {address}: {refusal}; {}", Incompatible::FIX);
            sleep(REFUSAL_PAUSE).await;
            return Err(io::Error::other(refusal));
        }
        if let Some(account) = account {
            stream.get_mut().0.charge_to(account.clone(), opener, place);
        }
        Ok(stream)
    }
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
