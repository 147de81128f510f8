use std::path::PathBuf;

use charter::Role;
use serde::{Deserialize, Serialize};

use super::{LedgerError, endpoint::EtcdEndpoint};
use crate::{
    identity::{Identity, Peer},
    net::client::{self, Watched},
};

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

    /// Whether every server is on this machine's loopback, as in a trial.
    pub fn is_on_loopback(&self) -> bool {
        let host = |url: &String| Some(url.parse::<http::Uri>().ok()?.host()?.to_owned());
        self.urls.iter().all(|url| host(url).is_some_and(|host| charter::is_loopback(&host)))
    }

    /// A channel to one of the ledger's servers, and its endpoint if it is an etcd.
    pub(super) fn channel(
        &self,
        url: &str,
        identity: &Identity,
    ) -> Result<(Watched, Option<EtcdEndpoint>), LedgerError> {
        match url.split_once("://") {
            Some(("etcd", address)) => {
                let etcd = EtcdEndpoint::new(address, self.tls.as_ref())?;
                Ok((etcd.channel()?, Some(etcd)))
            }
            Some(("embedded", address)) if self.urls.len() == 1 && self.tls.is_none() => {
                let ledger = Peer { member: identity.charter().bank(), role: Role::Ledger };
                Ok((client::watched_channel(identity, address, ledger)?, None))
            }
            Some(("embedded", _)) => Err(invalid(format!("{url} must be the only URL, and takes no `tls`"))),
            _ => Err(invalid(format!("{url:?} must be embedded://host:port or etcd://host:port"))),
        }
    }
}

fn invalid(reason: String) -> LedgerError {
    LedgerError::Config(reason)
}
