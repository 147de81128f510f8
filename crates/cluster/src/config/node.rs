//! A node's configuration file. Relative paths start from the folder that holds it.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use charter::Role;
use serde::{Deserialize, Serialize};

use super::{Consent, HttpsConfig, IdentityConfig};
use crate::{ledger::LedgerConfig, store::StoreConfig};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub name: String,
    pub listen: SocketAddr,
    /// Serves `/metrics`, `/healthz` and `/readyz` in plain HTTP.
    pub metrics: SocketAddr,
    /// The node's own disk. Whatever is on it has a copy elsewhere, so one node's may be wiped while the node is down.
    pub data_dir: PathBuf,
    /// At a gateway or one of the bank's embedders, a folder for the decision log in place of `data_dir`. On a device
    /// of its own, the syncs that answers wait for queue behind nothing else. `journal/the-tail.md` has the figures.
    pub log_dir: Option<PathBuf>,
    /// Holds the process ID, and is locked for as long as the node runs.
    pub pid_file: Option<PathBuf>,
    /// How many cores to use. Unset means all.
    pub threads: Option<usize>,
    /// The data centre, if the bank has two. A gateway's answers then wait for a mirror of the other, or for the store.
    pub site: Option<String>,
    pub identity: IdentityConfig,
    pub role: RoleConfig,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum RoleConfig {
    Trainer(TrainerConfig),
    Embedder(EmbedderConfig),
    Coordinator(CoordinatorConfig),
    Gateway(GatewayConfig),
    Ledger { file: PathBuf },
    Worker(WorkerConfig),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrainerConfig {
    /// The folder with this member's file.
    pub data: PathBuf,
    pub secret: PathBuf,
    pub store: StoreConfig,
    /// The most that the bank's runs may keep in the store, in gigabytes.
    #[serde(default = "TrainerConfig::default_store_quota_gb")]
    pub store_quota_gb: f64,
    /// The longest roster that the bank may supply, in megabytes. A customer takes about 16 bytes.
    #[serde(default = "TrainerConfig::default_max_roster_mb")]
    pub max_roster_mb: f64,
    /// Without it, only a graded table is taken. The bank's own trainer needs none.
    pub consent: Option<Consent>,
    /// Without it, the member releases reason codes only by hand.
    pub reason_codes: Option<super::ReasonCodes>,
    pub enlist: EnlistConfig,
}

impl TrainerConfig {
    /// Room for several versions of a table of 40 million customers by 2,000 columns.
    pub fn default_store_quota_gb() -> f64 {
        500.0
    }

    /// Fits about 268 million customers.
    pub fn default_max_roster_mb() -> f64 {
        4300.0
    }
}

/// A worker needs the same data and store as its trainers, and no secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkerConfig {
    pub data: PathBuf,
    /// Where its employers can reach this node, as `host:port`.
    pub advertise: String,
    /// Its own member's.
    pub trainers: Vec<String>,
    /// Only at the bank.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub coordinators: Vec<String>,
    pub store: StoreConfig,
}

impl WorkerConfig {
    pub fn employers(&self) -> impl Iterator<Item = (Role, &str)> {
        let trainers = self.trainers.iter().map(|at| (Role::Trainer, at.as_str()));
        trainers.chain(self.coordinators.iter().map(|at| (Role::Coordinator, at.as_str())))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmbedderConfig {
    pub secret: PathBuf,
    pub store: StoreConfig,
    pub enlist: EnlistConfig,
    /// Without it, this embedder takes no submissions, but still sends what the member's others have taken.
    ///
    /// With it, a changed row is served in seconds and not the next night. It is off by default, since it opens a port
    /// that needs the member's own tokens. Set it if rows change or customers are erased between nights.
    /// `journal/updates-at-full-scale.md` has the figures.
    pub intake: Option<IntakeConfig>,
    /// The most that the journal of updates keeps on this disk, or else [`JOURNAL_MEGABYTES`]. A restore of the store loses
    /// no update that is still there.
    pub journal_megabytes: Option<std::num::NonZeroU32>,
    /// Where the member's other embedders reach this node's `listen`, if not where the bank does.
    pub advertise_to_peers: Option<String>,
}

pub const JOURNAL_MEGABYTES: usize = 512;

impl EmbedderConfig {
    pub fn address_for_peers(&self) -> &str {
        self.advertise_to_peers.as_ref().unwrap_or(&self.enlist.advertise)
    }
}

/// Where the member's own systems hand in updates.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IntakeConfig {
    pub listen: SocketAddr,
    /// The trainers' folder of data. Only the member's TOML file is read from it, if there is one.
    pub data: PathBuf,
    /// A file of the member's own [`Tokens`].
    pub tokens: PathBuf,
    /// Required unless it listens on loopback.
    pub tls: Option<HttpsConfig>,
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

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// How soon the gateway tries to answer. A request waits this long for the ledger before it is refused.
    /// In an overload it waits up to 100 times as long for its turn, while newer requests go first.
    pub deadline_ms: u64,

    /// Beyond this, connections with no token close first, then the biggest token's. One of HTTP/2 counts as 32.
    pub max_connections: usize,
    /// How often the decision log is sent to the store.
    pub log_every_ms: u64,
    /// How long an answer may wait to be synced to the decision log and a mirror, before it is refused instead.
    pub log_timeout_ms: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self { deadline_ms: 100, max_connections: 32_768, log_every_ms: 2000, log_timeout_ms: 2000 }
    }
}

impl NodeConfig {
    /// Refuses a `log_dir` that would leave decisions behind in `data_dir`, where nothing would send them to the store.
    pub fn check_log_dir(&self) -> anyhow::Result<()> {
        let Some(log_dir) = &self.log_dir else { return Ok(()) };
        anyhow::ensure!(
            matches!(self.role, RoleConfig::Gateway(_) | RoleConfig::Embedder(_)),
            "only a gateway or an embedder keeps a decision log, so remove `log_dir`"
        );
        for name in ["decisions", "outbox", "sent"] {
            let [former, new] = [&self.data_dir, log_dir].map(|folder| folder.join(name));
            anyhow::ensure!(
                !former.exists() || former.canonicalize().ok() == new.canonicalize().ok(),
                "{} may hold decisions that the store lacks; move it to {}, since `log_dir` is set",
                former.display(),
                new.display()
            );
        }
        Ok(())
    }

    /// A gateway or an intake needs TLS, unless only this machine can reach it.
    pub fn check_public_listener(&self) -> anyhow::Result<()> {
        let (section, listen) = match &self.role {
            RoleConfig::Gateway(_) => ("gateway", self.listen),
            RoleConfig::Embedder(EmbedderConfig { intake: Some(it), .. }) => ("embedder.intake", it.listen),
            _ => return Ok(()),
        };
        anyhow::ensure!(
            self.role.https().is_some() || listen.ip().is_loopback(),
            "plain HTTP is allowed on loopback only; give `role.{section}.tls` a certificate and a key to listen on {listen}"
        );
        Ok(())
    }
}

impl RoleConfig {
    pub fn role(&self) -> Role {
        match self {
            Self::Trainer(_) => Role::Trainer,
            Self::Embedder(_) => Role::Embedder,
            Self::Coordinator(_) => Role::Coordinator,
            Self::Gateway(_) => Role::Gateway,
            Self::Ledger { .. } => Role::Ledger,
            Self::Worker(_) => Role::Worker,
        }
    }

    pub fn data(&self) -> Option<&Path> {
        match self {
            Self::Trainer(TrainerConfig { data, .. })
            | Self::Worker(WorkerConfig { data, .. })
            | Self::Coordinator(CoordinatorConfig { data, .. }) => Some(data),
            _ => None,
        }
    }

    pub fn secret(&self) -> Option<&Path> {
        match self {
            Self::Trainer(TrainerConfig { secret, .. })
            | Self::Embedder(EmbedderConfig { secret, .. })
            | Self::Coordinator(CoordinatorConfig { secret, .. }) => Some(secret),
            _ => None,
        }
    }

    pub fn store(&self) -> Option<&StoreConfig> {
        match self {
            Self::Trainer(TrainerConfig { store, .. })
            | Self::Worker(WorkerConfig { store, .. })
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

    /// Where the nodes that it tells can reach it.
    pub fn advertised(&self) -> Option<&str> {
        match self {
            Self::Worker(worker) => Some(&worker.advertise),
            _ => self.enlist().map(|enlist| enlist.advertise.as_str()),
        }
    }

    pub fn tokens(&self) -> Option<&Path> {
        match self {
            Self::Gateway(gateway) => Some(&gateway.tokens),
            Self::Embedder(embedder) => Some(&embedder.intake.as_ref()?.tokens),
            _ => None,
        }
    }

    pub fn https(&self) -> Option<&HttpsConfig> {
        match self {
            Self::Gateway(gateway) => gateway.tls.as_ref(),
            Self::Embedder(embedder) => embedder.intake.as_ref()?.tls.as_ref(),
            _ => None,
        }
    }
}
