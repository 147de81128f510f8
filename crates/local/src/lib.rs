//! A whole consortium on one machine: every node a process of its own, with its own sockets and disk.
//!
//! ```text
//! DIR/cluster.json   the gateways, the token and the nodes
//!     charter.toml, charter.signatures, operator.toml, tokens.toml, updates.toml
//!     charters/      those that have been replaced, by digest
//!     nodes/         each node's configuration, log and process ID
//!     keys/          by member
//!     stores/        by member, and the embedded ledger's file
//!     servers/       with two sites: each etcd and S3 server's files and disk
//!     disks/         by node, and safe to wipe while it is down
//! ```

mod amend;
mod consent;
mod found;
mod pid_file;
mod ports;
mod posts;
mod processes;
mod records;
mod signal;
mod sites;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::Context;
use charter::Role;
use client::{Gateways, Intake};
use cluster::{
    config::{NodeConfig, OPERATOR_TOKEN, OperatorConfig, ServersConfig, Tokens, WatchedNode},
    files::{self, Readers},
};
use serde::{Deserialize, Serialize};

pub use amend::Change;
pub use found::{Settings, random};
pub use pid_file::PidFile;
pub use ports::Ports;
pub use posts::{Machine, Machines};
pub use processes::Lifetime;
pub use records::Records;
pub use signal::signal;
pub use sites::{LocalServer, ServerKind};

/// It has a table for each member that updates can be handed in for, from this folder.
const INTAKES_FILE: &str = "updates.toml";

/// What `cluster.json` holds.
#[derive(Debug, Serialize, Deserialize)]
pub struct LocalCluster {
    #[serde(skip)]
    pub dir: PathBuf,
    pub gateways: Vec<String>,
    pub token: String,
    /// The file of the authority that vouches for the gateways, if they serve TLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authority: Option<PathBuf>,
    #[serde(default)]
    pub nodes: Vec<LocalNode>,
    /// With two sites, the ledger's and the bank's store's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub servers: Vec<LocalServer>,
    /// The processes that this one has started, and must outlive if they are tethered.
    #[serde(skip)]
    children: Vec<std::process::Child>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocalNode {
    pub name: String,
    pub member: String,
    pub role: Role,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    /// As first started. [`LocalNode::running`] follows restarts.
    pub pid: u32,
    pub data_dir: PathBuf,
    pub command: Vec<String>,
    pub metrics: String,
    pub address: String,
    pub config: PathBuf,
}

impl LocalNode {
    fn of(
        config: &NodeConfig,
        file: PathBuf,
        (member, host): (&str, &str),
        program: &Path,
    ) -> anyhow::Result<Self> {
        let text = |path: &Path| path.to_str().map(str::to_owned).context("paths must be valid UTF-8");
        Ok(Self {
            name: config.name.clone(),
            member: member.into(),
            role: config.role.role(),
            site: config.site.clone(),
            pid: 0,
            data_dir: config.data_dir.clone(),
            command: vec![text(program)?, "node".into(), "--config".into(), text(&file)?],
            metrics: format!("http://{host}:{}/metrics", config.metrics.port()),
            address: format!("{host}:{}", config.listen.port()),
            config: file,
        })
    }
}

impl From<&LocalNode> for WatchedNode {
    fn from(node: &LocalNode) -> Self {
        Self { name: node.name.clone(), role: node.role, metrics: node.metrics.clone() }
    }
}

impl LocalCluster {
    pub fn open(dir: &Path) -> anyhow::Result<Self> {
        let file = dir.join("cluster.json");
        anyhow::ensure!(
            file.exists(),
            "there is no {}; this command is only for a folder that `tribunal up` made",
            file.display()
        );
        let json = files::read(&file)?;
        let cluster =
            serde_json::from_str(&json).with_context(|| format!("{} is not valid", file.display()))?;
        Ok(Self { dir: std::path::absolute(dir)?, ..cluster })
    }

    /// The cluster in `dir`, unless that is the folder of a real deployment's operator.
    pub fn find(dir: &Path) -> anyhow::Result<Option<Self>> {
        dir.join("cluster.json").exists().then(|| Self::open(dir)).transpose()
    }

    pub fn operator_config(&self) -> anyhow::Result<OperatorConfig> {
        OperatorConfig::in_folder(&self.dir)
    }

    /// The folder of a member's store, unless the cluster was given a bucket.
    pub fn store(&self, member: &str) -> PathBuf {
        self.dir.join("stores").join(member)
    }

    /// The web console of the first gateway.
    pub fn console(&self) -> String {
        format!("{}/console/", self.gateways.first().map_or("", String::as_str))
    }

    pub fn node(&self, name: &str) -> anyhow::Result<&LocalNode> {
        self.nodes.iter().find(|node| node.name == name).with_context(|| format!("there is no node {name}"))
    }

    fn save(&self) -> anyhow::Result<()> {
        write(&self.dir.join("cluster.json"), &serde_json::to_string_pretty(self)?)
    }
}

fn write(path: &Path, text: &str) -> anyhow::Result<()> {
    files::replace(path, text, Readers::Owner)
}

/// The gateways of the cluster that `up` made in `dir`, or else those in its `operator.toml`, with the operator's token.
pub fn gateways_in(dir: &Path) -> anyhow::Result<Gateways> {
    let (urls, token, authority) = match LocalCluster::find(dir)? {
        // A machine that only sends load may have been given nothing but `cluster.json`.
        Some(LocalCluster { gateways, token, authority, .. }) => {
            (gateways, operators(&dir.join("tokens.toml")).unwrap_or(token), authority)
        }
        None => {
            let gateways = OperatorConfig::in_folder(dir)?.gateways;
            let gateways = gateways.context("operator.toml needs `[gateways]`, with `urls` and `tokens`")?;
            (gateways.urls, operators(&gateways.tokens)?, gateways.authority)
        }
    };
    Ok(Gateways { urls, token, authority_pem: authority.as_deref().map(files::read).transpose()? })
}

/// Where this member's embedders take updates, by the `updates.toml` in `dir`, with its operator's token.
pub fn intake_in(dir: &Path, member: &str) -> anyhow::Result<Intake> {
    let file = dir.join(INTAKES_FILE);
    anyhow::ensure!(file.exists(), "there is no {}; docs/updates.md says what it holds", file.display());
    let mut intakes: BTreeMap<String, ServersConfig> = cluster::config::read(&file)?;
    let listed = Vec::from_iter(intakes.keys().cloned()).join(", ");
    let unlisted = || format!("{member} is not a member in {}; choose one of {listed}", file.display());
    let ServersConfig { urls, tokens, authority } = intakes.remove(member).with_context(unlisted)?;
    let authority_pem = authority.map(|file| files::read(&dir.join(file))).transpose()?;
    Intake::new(urls, operators(&dir.join(tokens))?, authority_pem)
}

fn operators(tokens: &Path) -> anyhow::Result<String> {
    let sifted = Tokens::sift(tokens)?;
    let found = sifted.sound.into_iter().find(|token| token.name == OPERATOR_TOKEN);
    let faults = String::from_iter(sifted.faults.iter().map(|fault| format!("; {fault}")));
    let missing = || format!("{} needs a token with the name {OPERATOR_TOKEN:?}{faults}", tokens.display());
    found.map(|found| found.token).with_context(missing)
}
