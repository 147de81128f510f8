//! How to reach one gateway: its address, its TLS and the token.

use std::{io, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use http::{HeaderValue, Method, Request, Uri, header};
use http_body_util::Full;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, ServerName, pem::PemObject},
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
};
use tokio_rustls::TlsConnector;

use super::Gateways;

pub(crate) type Connection = http1::SendRequest<Full<Bytes>>;

#[derive(Clone)]
pub(crate) struct Endpoint {
    pub url: String,
    host: String,
    port: u16,
    tls: Option<TlsConnector>,
    host_header: HeaderValue,
    authorization: HeaderValue,
}

impl Endpoint {
    pub fn all(gateways: &Gateways) -> Result<Vec<Self>> {
        ensure!(!gateways.urls.is_empty(), "no gateway to ask: give at least one URL");
        let parse = |url: &String| Self::new(url, gateways).with_context(|| format!("gateway {url}"));
        gateways.urls.iter().map(parse).collect()
    }

    fn new(url: &str, gateways: &Gateways) -> Result<Self> {
        let uri: Uri = url.parse()?;
        let (authority, tls, default_port) = match (uri.scheme_str(), uri.authority(), uri.path()) {
            (Some("http"), Some(authority), "/") => (authority, None, 80),
            (Some("https"), Some(authority), "/") => {
                (authority, Some(connector(gateways.authority_pem.as_deref())?), 443)
            }
            _ => bail!("write the URL as http://HOST:PORT or https://HOST:PORT"),
        };
        let authorization = format!("Bearer {}", gateways.token);
        Ok(Self {
            url: url.to_owned(),
            host: authority.host().trim_matches(['[', ']']).to_owned(),
            port: authority.port_u16().unwrap_or(default_port),
            tls,
            host_header: authority.as_str().parse()?,
            authorization: authorization.parse().context("the token must be one line of printable text")?,
        })
    }

    pub async fn connect(&self) -> io::Result<Connection> {
        let stream = TcpStream::connect((self.host.as_str(), self.port)).await?;
        stream.set_nodelay(true)?;
        match &self.tls {
            Some(tls) => {
                let name = ServerName::try_from(self.host.clone()).map_err(io::Error::other)?;
                speak_http(tls.connect(name, stream).await?).await
            }
            None => speak_http(stream).await,
        }
    }

    pub fn request(&self, method: Method, path: Uri, body: Bytes) -> Request<Full<Bytes>> {
        let mut request = Request::new(Full::new(body));
        *request.method_mut() = method;
        *request.uri_mut() = path;
        let headers = request.headers_mut();
        headers.insert(header::HOST, self.host_header.clone());
        headers.insert(header::AUTHORIZATION, self.authorization.clone());
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
        request
    }
}

async fn speak_http(stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> io::Result<Connection> {
    let (connection, driver) = http1::handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
    // The driver ends with the connection, and its errors reach whoever is waiting for a reply.
    tokio::spawn(driver);
    Ok(connection)
}

/// Trusts the machine's certificate authorities, and the consortium's own if there is one.
fn connector(authority_pem: Option<&str>) -> Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    if let Some(pem) = authority_pem {
        for certificate in CertificateDer::pem_slice_iter(pem.as_bytes()) {
            roots.add(certificate.context("the certificate authority is not valid PEM")?)?;
        }
        ensure!(!roots.is_empty(), "the certificate authority's PEM holds no certificate");
    }
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let config = ClientConfig::builder_with_provider(Arc::new(cluster::identity::provider()))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(Arc::new(config).into())
}
