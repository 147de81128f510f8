use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use charter::Role;
use serde::{Deserialize, Serialize};
use tonic::transport::Channel;

use super::LedgerError;
use crate::{
    identity::{Credentials, Identity, Peer, tls},
    net::{self, NetError},
};

/// etcd hangs up on a client that pings it when idle, or more often than every five seconds.
const ETCD_PING_INTERVAL: Duration = Duration::from_secs(6);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerConfig {
    /// One `embedded://host:port`, or an `etcd://host:port` for each server of one etcd cluster.
    pub urls: Vec<String>,
    /// For etcd. Without it, only loopback addresses are allowed.
    pub tls: Option<TlsFiles>,
    /// The folder of keys that this consortium uses. The default is `/tribunal`.
    pub prefix: Option<String>,
}

/// Files in PEM.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// Vouches for etcd's servers.
    pub authority: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl LedgerConfig {
    pub fn embedded(address: impl std::fmt::Display) -> Self {
        Self { urls: vec![format!("embedded://{address}")], tls: None, prefix: None }
    }

    pub(super) fn key_prefix(&self) -> String {
        format!("{}/", self.prefix.as_deref().unwrap_or("/tribunal").trim_end_matches('/'))
    }

    pub(super) fn channel(
        &self,
        url: &str,
        identity: &Identity,
        on_connect: impl Fn() + Clone + Send + 'static,
    ) -> Result<Channel, LedgerError> {
        match url.split_once("://") {
            Some(("etcd", address)) => self.etcd_channel(address, on_connect),
            Some(("embedded", address)) if self.urls.len() == 1 && self.tls.is_none() => {
                let ledger = Peer { member: identity.charter().bank(), role: Role::Ledger };
                Ok(net::client::watched_channel(identity, address, ledger, on_connect)?)
            }
            Some(("embedded", _)) => Err(invalid(format!("{url} must be the only URL, and takes no `tls`"))),
            _ => Err(invalid(format!("{url:?} must be embedded://host:port or etcd://host:port"))),
        }
    }

    fn etcd_channel(
        &self,
        address: &str,
        on_connect: impl Fn() + Clone + Send + 'static,
    ) -> Result<Channel, LedgerError> {
        let endpoint = net::client::endpoint(address)?.http2_keep_alive_interval(ETCD_PING_INTERVAL);
        let host = endpoint.uri().host().unwrap_or_default().to_owned();
        match &self.tls {
            Some(files) => Ok(net::client::over_tls(
                endpoint,
                files.client()?,
                host.trim_matches(['[', ']']),
                None,
                on_connect,
            )?),
            None if net::is_loopback(&host) => Ok(net::client::in_the_clear(endpoint, on_connect)),
            None => Err(invalid(format!("etcd at {address} is not on loopback, so it needs `tls`"))),
        }
    }
}

impl TlsFiles {
    fn client(&self) -> Result<rustls::ClientConfig, LedgerError> {
        let credentials =
            Credentials { certificate_pem: read(&self.certificate)?, key_pem: read(&self.key)? };
        let authorities = tls::anchors("authority in `tls`", &read(&self.authority)?);
        let config = authorities.and_then(|roots| tls::Key::new(&credentials)?.client(roots));
        Ok(config.map_err(NetError::from)?)
    }
}

fn read(file: &Path) -> Result<String, LedgerError> {
    fs::read_to_string(file).map_err(|error| invalid(format!("cannot read {}: {error}", file.display())))
}

fn invalid(reason: String) -> LedgerError {
    LedgerError::Config(reason)
}
