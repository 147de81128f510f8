//! A handshake probe asks a node whether it is there, and holds our charter, without making a call.
//!
//! The question is the TLS handshake itself. The caller offers two application protocols, one named
//! after its charter's digest, and the node picks that one if it can. No request is ever read, so any
//! member's certificate may probe any node, and who may *call* a node stays as narrow as it was.

use std::{io, sync::Arc};

use charter::Charter;
use rustls::pki_types::ServerName;
use tokio::{io::AsyncBufReadExt, net::TcpStream, time::timeout};
use tokio_rustls::TlsConnector;

use super::CONNECT_TIMEOUT;
use crate::identity::{Expiry, Identity, Peer, role_name};

const PREFIX: &str = "tribunal-probe";

pub struct ProbeReply {
    pub same_charter: bool,
    pub expiry: Expiry,
}

/// In order of preference.
pub(super) fn protocols(charter: &Charter) -> Vec<Vec<u8>> {
    vec![format!("{PREFIX}/{}", charter.digest()).into(), PREFIX.into()]
}

pub(super) fn is_probe(protocol: Option<&[u8]>) -> bool {
    protocol.is_some_and(|protocol| protocol.starts_with(PREFIX.as_bytes()))
}

/// Succeeds if `expected` is at `address`, and each of us accepts the other's certificate.
pub async fn probe(identity: &Identity, address: &str, expected: Peer) -> io::Result<ProbeReply> {
    let mut tls = identity.client_tls(expected.member).map_err(io::Error::other)?;
    tls.alpn_protocols = protocols(identity.charter());
    let name = ServerName::try_from(role_name(expected.role)).map_err(io::Error::other)?;
    let reply = timeout(CONNECT_TIMEOUT * 2, async {
        let socket = TcpStream::connect(address).await?;
        let mut stream = TlsConnector::from(Arc::new(tls)).connect(name, socket).await?;
        // The node judges our certificate only after our side of the handshake is over.
        stream.fill_buf().await?;
        let session = stream.get_ref().1;
        let certificate = session.peer_certificates().and_then(<[_]>::first);
        Ok(ProbeReply {
            same_charter: session.alpn_protocol() != Some(PREFIX.as_bytes()),
            expiry: Expiry::of(certificate.ok_or(io::ErrorKind::InvalidData)?).map_err(io::Error::other)?,
        })
    });
    reply.await?
}
