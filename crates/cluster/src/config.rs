//! A node's configuration file. Relative paths start from the folder that holds it.

use std::{
    net::SocketAddr,
    num::NonZeroU32,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Context;
use charter::{Charter, Role, Secret};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    files,
    identity::{CharterFile, Credentials, Identity, Key},
    ledger::LedgerConfig,
    store::StoreConfig,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub name: String,
    pub listen: SocketAddr,
    /// Serves `/metrics`, `/healthz` and `/readyz` in plain HTTP.
    pub metrics: SocketAddr,
    /// The node's own disk. It is only a cache, and may be wiped while the node is down.
    pub data_dir: PathBuf,
    /// Holds the process ID, and is locked for as long as the node runs.
    pub pid_file: Option<PathBuf>,
    /// How many cores to use. Unset means all.
    pub threads: Option<usize>,
    pub identity: IdentityConfig,
    pub role: RoleConfig,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IdentityConfig {
    /// Its signatures lie beside it. Changes to it take effect at the next start.
    pub charter: PathBuf,
    /// Changes to this and the key take effect within a second.
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum RoleConfig {
    Trainer(TrainerConfig),
    Embedder(EmbedderConfig),
    Coordinator(CoordinatorConfig),
    Gateway(GatewayConfig),
    Ledger { file: PathBuf },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrainerConfig {
    /// The folder with this member's file.
    pub data: PathBuf,
    pub secret: PathBuf,
    pub store: StoreConfig,
    pub enlist: EnlistConfig,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmbedderConfig {
    pub store: StoreConfig,
    pub enlist: EnlistConfig,
}

/// How a member's node makes itself known to the bank.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EnlistConfig {
    /// Where the bank can reach this node, as `host:port`.
    pub advertise: String,
    pub coordinators: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CoordinatorConfig {
    /// The folder with the label holder's file.
    pub data: PathBuf,
    pub secret: PathBuf,
    pub store: StoreConfig,
    pub ledger: LedgerConfig,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// A file of [`Tokens`]. Changes to it take effect within a second.
    pub tokens: PathBuf,
    /// Required unless the gateway listens on loopback.
    pub tls: Option<HttpsConfig>,
    #[serde(default)]
    pub limits: Limits,
    pub store: StoreConfig,
    pub ledger: LedgerConfig,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HttpsConfig {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// A member that has not answered this long after a request arrived is missing.
    pub deadline_ms: u64,
    /// Applications being scored at once. More are refused.
    pub max_in_flight: usize,
    /// Applications a second. More are refused. A refusal costs most of what an answer does, so
    /// only a gateway rated at about a fifth of its peak stays on time at three times its rating.
    /// Large batch calls take turns instead, and count towards neither this nor `max_in_flight`.
    pub max_per_second: Option<NonZeroU32>,
    /// Beyond this, strangers and then the longest idle are closed. One of HTTP/2 counts as 32.
    pub max_connections: usize,
    /// The longest that a busy gateway gathers applications before it asks the members.
    pub batch_spacing_ms: u64,
    /// How often answers are filed in the decision log. A crash loses those that are not filed yet.
    pub log_every_ms: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            deadline_ms: 100,
            max_in_flight: 32_768,
            max_per_second: None,
            max_connections: 32_768,
            batch_spacing_ms: 4,
            log_every_ms: 2000,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tokens {
    pub tokens: Vec<Token>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Token {
    pub token: String,
    /// Whether its holder may see each panel's risk, and get receipts.
    #[serde(default)]
    pub explain: bool,
}

/// What `train`, `status` and the other operator's commands need.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorConfig {
    pub identity: IdentityConfig,
    pub store: StoreConfig,
    pub ledger: LedgerConfig,
    /// For the commands that score.
    pub gateways: Option<GatewaysConfig>,
    /// The nodes whose metrics the operator can read, for `doctor` and `tally`.
    #[serde(default)]
    pub nodes: Vec<WatchedNode>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WatchedNode {
    pub name: String,
    pub role: Role,
    /// As `http://host:port/metrics`.
    pub metrics: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewaysConfig {
    pub urls: Vec<String>,
    /// A file of [`Tokens`], of which the first is used.
    pub tokens: PathBuf,
    /// A PEM file that vouches for the gateways, besides the system's authorities.
    pub authority: Option<PathBuf>,
}

/// One member's secret, as a file.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SecretFile {
    pub secret: Secret,
}

impl RoleConfig {
    pub fn role(&self) -> Role {
        match self {
            Self::Trainer(_) => Role::Trainer,
            Self::Embedder(_) => Role::Embedder,
            Self::Coordinator(_) => Role::Coordinator,
            Self::Gateway(_) => Role::Gateway,
            Self::Ledger { .. } => Role::Ledger,
        }
    }

    pub fn data(&self) -> Option<&Path> {
        match self {
            Self::Trainer(TrainerConfig { data, .. }) | Self::Coordinator(CoordinatorConfig { data, .. }) => {
                Some(data)
            }
            _ => None,
        }
    }

    pub fn secret(&self) -> Option<&Path> {
        match self {
            Self::Trainer(TrainerConfig { secret, .. })
            | Self::Coordinator(CoordinatorConfig { secret, .. }) => Some(secret),
            _ => None,
        }
    }

    pub fn store(&self) -> Option<&StoreConfig> {
        match self {
            Self::Trainer(TrainerConfig { store, .. })
            | Self::Embedder(EmbedderConfig { store, .. })
            | Self::Coordinator(CoordinatorConfig { store, .. })
            | Self::Gateway(GatewayConfig { store, .. }) => Some(store),
            Self::Ledger { .. } => None,
        }
    }

    pub fn ledger(&self) -> Option<&LedgerConfig> {
        match self {
            Self::Coordinator(CoordinatorConfig { ledger, .. })
            | Self::Gateway(GatewayConfig { ledger, .. }) => Some(ledger),
            _ => None,
        }
    }

    pub fn enlist(&self) -> Option<&EnlistConfig> {
        match self {
            Self::Trainer(TrainerConfig { enlist, .. }) | Self::Embedder(EmbedderConfig { enlist, .. }) => {
                Some(enlist)
            }
            _ => None,
        }
    }

    pub fn https(&self) -> Option<&HttpsConfig> {
        if let Self::Gateway(gateway) = self { gateway.tls.as_ref() } else { None }
    }
}

impl IdentityConfig {
    pub fn load(&self) -> anyhow::Result<(Arc<Charter>, Identity)> {
        let charter = Arc::new(CharterFile::read(&self.charter)?.signed()?);
        let identity = Identity::new(charter.clone(), &self.credentials()?)
            .and_then(|identity| identity.check_signer().map(|()| identity))
            .with_context(|| format!("cannot use {}", self.certificate.display()))?;
        Ok((charter, identity))
    }

    pub(crate) fn credentials(&self) -> anyhow::Result<Credentials> {
        credentials(&self.certificate, &self.key)
    }
}

impl Tokens {
    pub fn read(file: &Path) -> anyhow::Result<Vec<Token>> {
        let Self { tokens } = read_private(file)?;
        let long_enough = tokens.iter().all(|entry| entry.token.len() >= 16);
        anyhow::ensure!(long_enough, "every token in {} must have at least 16 characters", file.display());
        Ok(tokens)
    }
}

impl HttpsConfig {
    pub fn load(&self) -> anyhow::Result<Key> {
        Key::new(&self.credentials()?).with_context(|| {
            format!("cannot serve {} with {}", self.certificate.display(), self.key.display())
        })
    }

    pub(crate) fn credentials(&self) -> anyhow::Result<Credentials> {
        credentials(&self.certificate, &self.key)
    }
}

fn credentials(certificate: &Path, key: &Path) -> anyhow::Result<Credentials> {
    Ok(Credentials { certificate_pem: files::read(certificate)?, key_pem: files::read(key)? })
}

impl OperatorConfig {
    /// Reads `operator.toml` in `dir`.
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

pub fn read<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    toml::from_str(&files::read(path)?).with_context(|| format!("{} is not valid", path.display()))
}

/// Like [`read`], but its errors do not quote the file.
pub fn read_private<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    toml::from_str(&files::read(path)?)
        .map_err(|error| anyhow::anyhow!("{} is not valid: {}", path.display(), error.message()))
}
