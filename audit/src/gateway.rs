//! Connections to a gateway, over TLS.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::{http1, http2};
use hyper::{Request, Response, Uri, body::Incoming};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{net::TcpStream, time::timeout};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::answer::application_id;
use crate::reply::Reply;
use crate::verdict::PRODUCT;
use crate::world::customer_id;

/// Longer than any fault, so that what a frozen gateway says on waking is heard.
pub const PATIENCE: Duration = Duration::from_secs(40);
const CONNECT_WITHIN: Duration = Duration::from_secs(1);

pub type Body = Full<Bytes>;

#[derive(Clone)]
pub struct Gateway {
    url: String,
    bearer: String,
    authorities: rustls::RootCertStore,
}

#[derive(Deserialize)]
struct ClusterFile {
    gateways: Vec<String>,
    token: String,
    authority: String,
}

/// A member's part of `updates.toml`.
#[derive(Deserialize)]
struct Intake {
    urls: Vec<String>,
    tokens: PathBuf,
    authority: String,
}

impl Gateway {
    /// Those of the cluster in this folder.
    pub fn all(dir: &Path) -> Result<Vec<Arc<Self>>> {
        let file = std::fs::read(dir.join("cluster.json")).context("reading cluster.json")?;
        let cluster: ClusterFile = serde_json::from_slice(&file).context("start the cluster with --tls")?;
        cluster.gateways.into_iter().map(|url| Self::new(url, &cluster.token, &cluster.authority)).collect()
    }

    /// A member's embedders, which take its updates in the same manner.
    pub fn intakes(dir: &Path, member: &str) -> Result<Vec<Arc<Self>>> {
        let mut all: HashMap<String, Intake> =
            toml::from_str(&std::fs::read_to_string(dir.join("updates.toml"))?)?;
        let intake = all.remove(member).with_context(|| format!("{member} takes no updates"))?;
        let tokens: toml::Table = toml::from_str(&std::fs::read_to_string(intake.tokens)?)?;
        let token = tokens["tokens"][0]["token"].as_str().context("a token is a string")?;
        intake.urls.into_iter().map(|url| Self::new(url, token, &intake.authority)).collect()
    }

    fn new(url: String, token: &str, authority: &str) -> Result<Arc<Self>> {
        let mut authorities = rustls::RootCertStore::empty();
        authorities.add(CertificateDer::from_pem_file(authority)?)?;
        Ok(Arc::new(Self { url, bearer: format!("Bearer {token}"), authorities }))
    }

    pub fn with_token(&self, token: &str) -> Self {
        Self { bearer: format!("Bearer {token}"), ..self.clone() }
    }

    pub fn single(&self, asked: &Reply) -> Result<Request<Body>> {
        let mut body = json!({"customer_id": customer_id(asked.customer), "explain": asked.explained == 1});
        if let Some(id) = application_id(asked.application) {
            body["application_id"] = id.into();
        }
        self.post("/v1/score", with_terms(body, asked.cutoff))
    }

    pub fn batch(&self, customers: &[u32], explain: bool, cutoff: f64) -> Result<Request<Body>> {
        let ids: Vec<String> = customers.iter().copied().map(customer_id).collect();
        self.post("/v1/score/batch", with_terms(json!({"customer_ids": ids, "explain": explain}), cutoff))
    }

    pub fn infer(&self, customers: &[u32], cutoff: f64) -> Result<Request<Body>> {
        let ids: Vec<String> = customers.iter().copied().map(customer_id).collect();
        let input = json!({"name": "customer_id", "datatype": "BYTES", "shape": [ids.len()], "data": ids});
        let cutoffs = vec![(cutoff != 0.0).then_some(cutoff); ids.len()];
        let cutoffs = json!({"name": "cutoff", "datatype": "FP64", "shape": [ids.len()], "data": cutoffs});
        let products = json!({"name": "product", "datatype": "BYTES", "shape": [ids.len()], "data": vec![PRODUCT; ids.len()]});
        self.post("/v2/models/tribunal/infer", json!({"inputs": [input, cutoffs, products]}).to_string())
    }

    pub fn post(&self, path: &str, body: impl Into<Bytes>) -> Result<Request<Body>> {
        let request = Request::post(format!("{}{path}", self.url)).header("authorization", &self.bearer);
        Ok(request.header("content-type", "application/json").body(Full::new(body.into()))?)
    }

    pub fn get(&self, path: &str) -> Result<Request<Body>> {
        Ok(Request::get(format!("{}{path}", self.url))
            .header("authorization", &self.bearer)
            .body(Body::default())?)
    }

    /// Sends one request, on a connection of its own.
    pub async fn ask(&self, request: Request<Body>) -> Result<(u16, Bytes)> {
        hear(self.http2(PATIENCE).await?.send_request(request)).await
    }

    pub async fn http1(&self) -> Result<http1::SendRequest<Body>> {
        let (sender, connection) = http1::handshake(self.connect("http/1.1").await?).await?;
        tokio::spawn(connection);
        Ok(sender)
    }

    /// The connection is given up once the gateway has been silent for `patience`.
    pub async fn http2(&self, patience: Duration) -> Result<http2::SendRequest<Body>> {
        let mut builder = http2::Builder::new(TokioExecutor::new());
        builder
            .timer(TokioTimer::new())
            .keep_alive_interval(Duration::from_secs(1))
            .keep_alive_timeout(patience);
        let (sender, connection) = builder.handshake(self.connect("h2").await?).await?;
        tokio::spawn(connection);
        Ok(sender)
    }

    async fn connect(&self, protocol: &str) -> Result<TokioIo<TlsStream<TcpStream>>> {
        let url: Uri = self.url.parse()?;
        let host = url.host().context("a gateway has no host")?;
        #[expect(deprecated, reason = "ring is the workspace's one provider, and the audit keeps no secrets")]
        let provider = rustls::crypto::ring::default_provider();
        let config = rustls::ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?;
        let mut config = config.with_root_certificates(self.authorities.clone()).with_no_client_auth();
        config.alpn_protocols = vec![protocol.into()];
        let stream =
            timeout(CONNECT_WITHIN, TcpStream::connect((host, url.port_u16().unwrap_or(443)))).await??;
        stream.set_nodelay(true)?;
        let tls =
            TlsConnector::from(Arc::new(config)).connect(ServerName::try_from(host.to_owned())?, stream);
        Ok(TokioIo::new(timeout(CONNECT_WITHIN, tls).await??))
    }
}

/// Adds the product, and the cut-off unless it is 0.
fn with_terms(mut body: Value, cutoff: f64) -> String {
    body["product"] = PRODUCT.into();
    if cutoff != 0.0 {
        body["cutoff"] = cutoff.into();
    }
    body.to_string()
}

/// The HTTP status and the body.
pub async fn hear(reply: impl Future<Output = hyper::Result<Response<Incoming>>>) -> Result<(u16, Bytes)> {
    let whole = async {
        let response = reply.await?;
        Ok((response.status().as_u16(), response.collect().await?.to_bytes()))
    };
    timeout(PATIENCE, whole).await?
}
