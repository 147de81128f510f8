use std::{io, sync::Arc};

use http::uri::Authority;
use hyper_util::rt::TokioIo;
use rustls::{ClientConfig, pki_types::ServerName};
use tokio::{net::TcpStream, time::timeout};
use tokio_rustls::TlsConnector;
use tonic::transport::{Channel, Endpoint};

use super::*;
use crate::identity::{Identity, Peer, role_name};

/// A channel that talks only to `expected`. It connects on the first call, and again on the
/// first call after a failure. Call this inside the runtime.
pub fn channel(identity: &Identity, address: &str, expected: Peer) -> Result<Channel, NetError> {
    let endpoint = endpoint(address)?.http2_keep_alive_interval(PING_INTERVAL).keep_alive_while_idle(true);
    over_tls(endpoint, identity.client_tls(expected.member)?, &role_name(expected.role))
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
        .http2_max_concurrent_reset_streams(MAX_STREAMS)
        .http2_max_local_error_reset_streams(None))
}

/// Connects lazily to a server whose certificate is valid for `name`.
pub(crate) fn over_tls(endpoint: Endpoint, tls: ClientConfig, name: &str) -> Result<Channel, NetError> {
    let name = ServerName::try_from(name.to_owned()).map_err(|_| NetError::Address(name.to_owned()))?;
    let connector = TlsConnector::from(Arc::new(tls));
    let connect = tower::service_fn(move |uri: http::Uri| {
        let (connector, name) = (connector.clone(), name.clone());
        async move {
            let address = uri.authority().map_or("", Authority::as_str);
            let connected = timeout(CONNECT_TIMEOUT, async {
                let socket = TcpStream::connect(address).await?;
                socket.set_nodelay(true)?;
                connector.connect(name, socket).await.map(TokioIo::new)
            });
            let connected = connected.await.unwrap_or_else(|elapsed| Err(elapsed.into()));
            connected
                .map_err(|error| io::Error::new(error.kind(), format!("cannot reach {address}: {error}")))
        }
    });
    Ok(endpoint.connect_with_connector_lazy(connect))
}
