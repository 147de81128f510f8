//! `operator.toml`.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use charter::Role;
use serde::{Deserialize, Serialize};

use super::{IdentityConfig, read};
use crate::{ledger::LedgerConfig, store::StoreConfig};

/// What `train`, `status` and the other operator's commands need.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorConfig {
    pub identity: IdentityConfig,
    pub store: StoreConfig,
    pub ledger: LedgerConfig,
    /// For the commands that score.
    pub gateways: Option<ServersConfig>,
    /// The nodes whose metrics the operator can read, for `doctor`.
    #[serde(default)]
    pub nodes: Vec<WatchedNode>,
    /// If the bank has two sites, where each of the ledger's `urls` and the store's `endpoints` is, for `doctor`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sites: BTreeMap<String, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WatchedNode {
    pub name: String,
    pub role: Role,
    /// As `http://host:port/metrics`.
    pub metrics: String,
}

/// How a command reaches the gateways, or one member's embedders.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServersConfig {
    pub urls: Vec<String>,
    /// A file of [`super::Tokens`], of which the one named `operator` is used.
    pub tokens: PathBuf,
    /// A PEM file that vouches for the servers, besides the system's authorities.
    pub authority: Option<PathBuf>,
}

impl OperatorConfig {
    pub fn in_folder(dir: &Path) -> anyhow::Result<Self> {
        let file = dir.join("operator.toml");
        anyhow::ensure!(
            file.exists(),
            "there is no {}; give --dir the operator's folder, or one that `tribunal up` made",
            file.display()
        );
        let mut config: Self = read(&file)?;
        let Self { identity, store, ledger, gateways, .. } = &mut config;
        let paths = [&mut identity.charter, &mut identity.certificate, &mut identity.key]
            .into_iter()
            .chain(store.credentials.iter_mut().chain(&mut store.authority))
            .chain(
                ledger
                    .tls
                    .iter_mut()
                    .flat_map(|tls| [&mut tls.authority, &mut tls.certificate, &mut tls.key]),
            )
            .chain(gateways.iter_mut().flat_map(|to| to.authority.iter_mut().chain([&mut to.tokens])));
        paths.for_each(|path| *path = dir.join(&path));
        Ok(config)
    }
}
