use std::{path::PathBuf, time::Duration};

use charter::Role;
use serde::{Deserialize, Serialize};

use super::LedgerError;
use crate::{
    files,
    identity::{Credentials, Identity, Peer, tls},
    net::client::{self, Watched},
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

    pub(super) fn channel(&self, url: &str, identity: &Identity) -> Result<Watched, LedgerError> {
        match url.split_once("://") {
            Some(("etcd", address)) => self.etcd_channel(address),
            Some(("embedded", address)) if self.urls.len() == 1 && self.tls.is_none() => {
                let ledger = Peer { member: identity.charter().bank(), role: Role::Ledger };
                Ok(client::watched_channel(identity, address, ledger)?)
            }
            Some(("embedded", _)) => Err(invalid(format!("{url} must be the only URL, and takes no `tls`"))),
            _ => Err(invalid(format!("{url:?} must be embedded://host:port or etcd://host:port"))),
        }
    }

    fn etcd_channel(&self, address: &str) -> Result<Watched, LedgerError> {
        let endpoint = client::endpoint(address)?.http2_keep_alive_interval(ETCD_PING_INTERVAL);
        let host = endpoint.uri().host().unwrap_or_default().to_owned();
        match &self.tls {
            Some(files) => {
                let tls = files.client().map_err(|error| invalid(format!("{error:#}")))?;
                Ok(client::Dialler::new(tls, host.trim_matches(['[', ']']))?.channel(endpoint))
            }
            None if charter::is_loopback(&host) => Ok(client::in_the_clear(endpoint)),
            None => Err(invalid(format!("etcd at {address} is not on loopback, so it needs `tls`"))),
        }
    }
}

impl TlsFiles {
    fn client(&self) -> anyhow::Result<rustls::ClientConfig> {
        let key = tls::Key::new(&Credentials::read(&self.certificate, &self.key)?)?;
        Ok(key.client(tls::anchors("authority in `tls`", &files::read(&self.authority)?)?)?)
    }
}

fn invalid(reason: String) -> LedgerError {
    LedgerError::Config(reason)
}
