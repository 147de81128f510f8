//! A node's configuration file. Relative paths start from the folder that holds it.

use std::{
    fs,
    net::SocketAddr,
    num::NonZeroU32,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Context;
use charter::{Charter, Role, Secret};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    identity::{Credentials, Identity},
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
    pub charter: PathBuf,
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
}

impl IdentityConfig {
    pub fn load(&self) -> anyhow::Result<(Arc<Charter>, Identity)> {
        let charter = Charter::from_toml(&text(&self.charter)?)
            .with_context(|| format!("{} is not a valid charter", self.charter.display()))?;
        let charter = Arc::new(charter);
        let credentials =
            Credentials { certificate_pem: text(&self.certificate)?, key_pem: text(&self.key)? };
        let identity = Identity::new(charter.clone(), &credentials)
            .with_context(|| format!("cannot use {}", self.certificate.display()))?;
        Ok((charter, identity))
    }
}

pub fn read<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    toml::from_str(&text(path)?).with_context(|| format!("{} is not valid", path.display()))
}

/// Like [`read`], but its errors do not quote the file.
pub fn read_private<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    toml::from_str(&text(path)?)
        .map_err(|error| anyhow::anyhow!("{} is not valid: {}", path.display(), error.message()))
}

fn text(path: &Path) -> anyhow::Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
