//! A handshake probe asks a node whether it is there, and holds our charter, without making a call.
//!
//! The question is the TLS handshake itself. The caller offers two application protocols, one named
//! after its charter's digest, and the node picks that one if it can. No request is ever read, so any
//! member's certificate may probe any node, and who may *call* a node stays as narrow as it was.
//! The node then states its release, and hangs up.

use std::{io, sync::Arc};

use charter::Charter;
use rustls::pki_types::ServerName;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::TlsConnector;

use super::CONNECT_TIMEOUT;
use crate::{
    identity::{Expiry, Identity, Peer, role_name},
    release::{self, Release},
};

const PREFIX: &str = "tribunal-probe";
const MAX_RELEASE_BYTES: u64 = 64;

pub struct ProbeReply {
    pub same_charter: bool,
    pub expiry: Expiry,
    pub release: Release,
}

/// In order of preference.
pub(super) fn protocols(charter: &Charter) -> Vec<Vec<u8>> {
    vec![format!("{PREFIX}/{}", charter.digest()).into(), PREFIX.into()]
}

pub(super) fn is_probe(protocol: &[u8]) -> bool {
    protocol.starts_with(PREFIX.as_bytes())
}

pub(super) async fn state_release(stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
    stream.write_all(release::number().as_bytes()).await?;
    stream.shutdown().await
}

pub(super) async fn stated_release(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Release> {
    let mut number = String::new();
    stream.take(MAX_RELEASE_BYTES).read_to_string(&mut number).await?;
    number.parse()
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
        let release = stated_release(&mut stream).await?;
        let session = stream.get_ref().1;
        let certificate = session.peer_certificates().and_then(<[_]>::first);
        Ok(ProbeReply {
            release,
            same_charter: session.alpn_protocol() != Some(PREFIX.as_bytes()),
            expiry: Expiry::of(certificate.ok_or(io::ErrorKind::InvalidData)?).map_err(io::Error::other)?,
        })
    });
    reply.await?
}
