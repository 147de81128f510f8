//! How to reach one gateway: its address, its TLS and the token.

use std::{io, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use http::{HeaderValue, Method, Request, Uri, header, uri::PathAndQuery};
use rustls::{
    ClientConfig, NamedGroup, RootCertStore,
    pki_types::{CertificateDer, ServerName, pem::PemObject},
};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::{Gateways, lane::Lane};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Http {
    /// A connection for each request under way
    #[value(name = "1.1")]
    One,
    /// Many requests on each connection, which share packets and system calls
    #[value(name = "2")]
    Two,
}

#[derive(Clone)]
pub struct Endpoint {
    pub url: String,
    base: Uri,
    http: Http,
    host: String,
    port: u16,
    tls: Option<TlsConnector>,
    host_header: HeaderValue,
    authorization: HeaderValue,
}

impl Endpoint {
    pub fn all(gateways: &Gateways, http: Http) -> Result<Vec<Self>> {
        ensure!(!gateways.urls.is_empty(), "no gateway to ask: give at least one URL");
        let parse = |url: &String| Self::new(url, gateways, http).with_context(|| format!("gateway {url}"));
        gateways.urls.iter().map(parse).collect()
    }

    fn new(url: &str, gateways: &Gateways, http: Http) -> Result<Self> {
        let uri: Uri = url.parse()?;
        let (authority, tls, default_port) = match (uri.scheme_str(), uri.authority(), uri.path()) {
            (Some("http"), Some(authority), "/") if charter::is_loopback(authority.host()) => {
                (authority, None, 80)
            }
            (Some("https"), Some(authority), "/") => {
                (authority, Some(connector(gateways.authority_pem.as_deref(), http)?), 443)
            }
            _ => bail!("write the URL as https://HOST:PORT, or as http://HOST:PORT on loopback"),
        };
        let authorization = format!("Bearer {}", gateways.token);
        Ok(Self {
            url: url.to_owned(),
            host: authority.host().trim_matches(['[', ']']).to_owned(),
            port: authority.port_u16().unwrap_or(default_port),
            tls,
            host_header: authority.as_str().parse()?,
            authorization: authorization.parse().context("the token must be one line of printable text")?,
            base: uri,
            http,
        })
    }

    /// Opens one connection.
    pub async fn connect(&self) -> io::Result<Vec<Lane>> {
        let stream = TcpStream::connect((self.host.as_str(), self.port)).await?;
        stream.set_nodelay(true)?;
        match &self.tls {
            Some(tls) => {
                let name = ServerName::try_from(self.host.clone()).map_err(io::Error::other)?;
                Lane::all_of(tls.connect(name, stream).await?, self.http).await
            }
            None => Lane::all_of(stream, self.http).await,
        }
    }

    pub fn request(&self, method: Method, path: PathAndQuery, body: Bytes) -> Request<Bytes> {
        let mut request = Request::new(body);
        *request.method_mut() = method;
        *request.uri_mut() = match self.http {
            Http::One => {
                request.headers_mut().insert(header::HOST, self.host_header.clone());
                path.into()
            }
            Http::Two => {
                let mut whole = self.base.clone().into_parts();
                whole.path_and_query = Some(path);
                Uri::from_parts(whole).expect("the base has a scheme and an authority")
            }
        };
        let headers = request.headers_mut();
        headers.insert(header::AUTHORIZATION, self.authorization.clone());
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
        request
    }
}

/// Trusts the machine's certificate authorities, and the consortium's own if there is one.
fn connector(authority_pem: Option<&str>, http: Http) -> Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    if let Some(pem) = authority_pem {
        for certificate in CertificateDer::pem_slice_iter(pem.as_bytes()) {
            roots.add(certificate.context("the certificate authority is not valid PEM")?)?;
        }
        ensure!(!roots.is_empty(), "the certificate authority's PEM holds no certificate");
    }
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    #[expect(deprecated, reason = "ring is the workspace's one provider")]
    let mut provider = rustls::crypto::ring::default_provider();
    // Gateways choose X25519. A hello that guessed P-384, as the library's would, costs its key and another round trip.
    provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::X25519);
    let mut config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols.extend((http == Http::Two).then(|| b"h2".to_vec()));
    Ok(Arc::new(config).into())
}
