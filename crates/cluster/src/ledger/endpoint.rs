//! The way to one etcd server. Its TLS files are read for each new connection, so they renew without a restart.

use std::{sync::Arc, time::Duration};

use anyhow::ensure;
use parking_lot::Mutex;
use rustls::ClientConfig;

use super::{LedgerError, TlsFiles};
use crate::{
    files,
    identity::{Credentials, Expiry, tls},
    net::client::{self, Dialler, Watched},
};

/// etcd hangs up on a client that pings it when idle, or more often than every five seconds.
const PING_INTERVAL: Duration = Duration::from_secs(6);

pub(super) struct EtcdEndpoint {
    address: String,
    host: String,
    tls: Option<Arc<RenewingTls>>,
}

struct RenewingTls {
    files: TlsFiles,
    /// The last settings that could be loaded. Files are replaced one at a time, so for a moment they may not match.
    last_usable: Mutex<Arc<ClientConfig>>,
}

impl EtcdEndpoint {
    pub fn new(address: &str, files: Option<&TlsFiles>) -> Result<Self, LedgerError> {
        let host = client::endpoint(address)?.uri().host().unwrap_or_default().to_owned();
        if files.is_none() && !charter::is_loopback(&host) {
            return Err(LedgerError::Config(format!(
                "etcd at {address} is not on loopback, so it needs `tls`"
            )));
        }
        let renewing = |files: &TlsFiles| {
            let (config, _) = files.client().map_err(|error| LedgerError::Config(format!("{error:#}")))?;
            Ok::<_, LedgerError>(Arc::new(RenewingTls {
                files: files.clone(),
                last_usable: Mutex::new(config.into()),
            }))
        };
        let (host, tls) = (host.trim_matches(['[', ']']).to_owned(), files.map(renewing).transpose()?);
        Ok(Self { address: address.into(), host, tls })
    }

    pub fn channel(&self) -> Result<Watched, LedgerError> {
        let endpoint = client::endpoint(&self.address)?.http2_keep_alive_interval(PING_INTERVAL);
        Ok(match self.dialler() {
            Some(dialler) => dialler?.channel(endpoint),
            None => client::in_the_clear(endpoint),
        })
    }

    /// When the first of the certificates that the server shows expires.
    pub async fn server_expiry(&self) -> Option<Expiry> {
        let stream = self.dialler()?.ok()?.connect(&self.address).await.ok()?;
        Expiry::of_chain(stream.get_ref().1.peer_certificates()?).ok()
    }

    /// The server's page for Prometheus, which it serves on its clients' port.
    pub async fn metrics(&self) -> reqwest::Result<String> {
        let (scheme, mut config) = match &self.tls {
            Some(tls) => ("https", ClientConfig::clone(&*tls.clone().current().await)),
            None => ("http", tls::trusting_nobody()),
        };
        // Keep to HTTP/1.1, since newer releases of etcd take whatever speaks HTTP/2 for gRPC.
        config.alpn_protocols.clear();
        let client = reqwest::Client::builder().use_preconfigured_tls(config).no_proxy();
        let client = client.redirect(reqwest::redirect::Policy::none()).build()?;
        client
            .get(format!("{scheme}://{}/metrics", self.address))
            .send()
            .await?
            .error_for_status()?
            .text()
            .await
    }

    fn dialler(&self) -> Option<Result<Dialler, crate::net::NetError>> {
        let tls = self.tls.clone()?;
        Some(Dialler::renewing(Box::new(move || Box::pin(RenewingTls::current(tls.clone()))), &self.host))
    }
}

impl RenewingTls {
    async fn current(self: Arc<Self>) -> Arc<ClientConfig> {
        crate::blocking(move || {
            let usable = self.files.client().and_then(|(config, expiry)| {
                ensure!(!expiry.has_passed(), "{} expired on {expiry}", self.files.certificate.display());
                Ok(config)
            });
            match usable {
                Ok(config) => *self.last_usable.lock() = config.into(),
                Err(error) => tracing::warn!("keeping the old certificate for etcd: {error:#}"),
            }
            self.last_usable.lock().clone()
        })
        .await
    }
}

impl TlsFiles {
    /// When these files stop being good for a new connection.
    pub fn expiry(&self) -> anyhow::Result<Expiry> {
        Ok(self.client()?.1.min(Expiry::of_authorities(&files::read(&self.authority)?)?))
    }

    fn client(&self) -> anyhow::Result<(ClientConfig, Expiry)> {
        let key = tls::Key::new(&Credentials::read(&self.certificate, &self.key)?)?;
        Ok((key.client(tls::anchors("authority in `tls`", &files::read(&self.authority)?)?)?, key.expiry()))
    }
}
