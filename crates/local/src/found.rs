//! Writing all that five organisations would otherwise set up apart: keys, a charter, configurations.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf, absolute},
};

use anyhow::{Context, anyhow, bail, ensure};
use charter::{Charter, Digest, Member, PublicKey, Role, Secret};
use cluster::{
    config::{self, *},
    identity::Authority,
    ledger::LedgerConfig,
    store::StoreConfig,
};
use data::Source;
use serde::Serialize;

use crate::{Lifetime, LocalCluster, LocalNode, ports::Ports, write};

#[derive(Clone, Debug, Default)]
pub struct Settings {
    pub dir: PathBuf,
    pub data: PathBuf,
    /// The `tribunal` binary.
    pub program: PathBuf,
    pub replicas: usize,
    /// Derives the members' secrets, as well as being the charter's seed.
    pub seed: Option<u64>,
    /// Lines of TOML that amend the charter, such as `learning.commit_steps = 1`.
    pub amendments: Vec<String>,
    pub limits: Limits,
    /// Instead of the embedded ledger.
    pub ledger: Option<LedgerConfig>,
    /// Instead of folders. Each member's name is added to its URL.
    pub store: Option<StoreConfig>,
}

impl LocalCluster {
    /// Starts a consortium, and returns when every node is ready. In a folder that has held one
    /// before, the keys, the charter's other terms and the published versions carry over.
    pub async fn up(settings: &Settings, lifetime: Lifetime) -> anyhow::Result<Self> {
        ensure!((1..=8).contains(&settings.replicas), "there must be 1 to 8 replicas of each role");
        let dir = absolute(&settings.dir)?;
        let former = Self::open(&dir).ok();
        if former.iter().flat_map(|former| &former.nodes).any(|node| node.running().is_some()) {
            bail!(
                "a cluster is already running in {0}; stop it with `tribunal down --dir {0}`",
                dir.display()
            );
        }
        let founding = Founding::new(settings, dir)?;
        let (mut cluster, _ports) = founding.write(former)?;
        if let Err(error) = cluster.start_all(lifetime).await {
            cluster.down()?;
            return Err(error);
        }
        Ok(cluster)
    }
}

struct Founding<'a> {
    settings: &'a Settings,
    dir: PathBuf,
    data: PathBuf,
    charter: Charter,
    authorities: Vec<Authority>,
}

/// One node to be.
struct Post<'a> {
    name: String,
    member: &'a str,
    role: Role,
    listen: SocketAddr,
    metrics: SocketAddr,
}

impl<'a> Founding<'a> {
    fn new(settings: &'a Settings, dir: PathBuf) -> anyhow::Result<Self> {
        let data = absolute(&settings.data)?;
        let names = data::members_in(&data)?;
        let (mut members, mut authorities) = (Vec::new(), Vec::new());
        for name in &names {
            let (secret, authority) = keys(&dir.join("keys").join(name), name, settings.seed)?;
            members.push(Member {
                name: name.clone(),
                public_key: PublicKey::of(&secret),
                authority: authority.certificate_pem(),
            });
            authorities.push(authority);
        }
        let file = dir.join("charter.toml");
        let charter = if file.exists() {
            let former: Charter = config::read(&file)?;
            ensure!(
                former.members == members && settings.seed.is_none_or(|seed| seed == former.seed),
                "{} belongs to other members or another seed; choose a new folder",
                dir.display()
            );
            former
        } else {
            let seed = settings.seed.map_or_else(|| random().map(u64::from_le_bytes), Ok)?;
            Charter::new(members, &label_holder(&data, &names)?, seed)
        };
        let charter = amend(&charter, &settings.amendments)
            .with_context(|| format!("cannot make a charter for the files in {}", data.display()))?;
        write(&file, &charter.to_toml())?;
        Ok(Self { settings, dir, data, charter, authorities })
    }

    fn write(&self, former: Option<LocalCluster>) -> anyhow::Result<(LocalCluster, Ports)> {
        let bank = self.charter.label_holder.as_str();
        let mut roles = vec![(bank, Role::Coordinator), (bank, Role::Gateway)];
        roles.extend(
            self.charter
                .members
                .iter()
                .flat_map(|m| [Role::Trainer, Role::Embedder].map(|role| (&*m.name, role))),
        );
        let replicas =
            roles.into_iter().flat_map(|role| (0..self.settings.replicas).map(move |index| (role, index)));
        let wanted: Vec<_> = self
            .settings
            .ledger
            .is_none()
            .then_some(((bank, Role::Ledger), 0))
            .into_iter()
            .chain(replicas)
            .collect();

        let former_port =
            former.as_ref().and_then(|former| former.nodes.first()?.address.parse::<SocketAddr>().ok());
        let mut ports = Ports::claim(2 * wanted.len() as u16, former_port.map(|address| address.port()))?;
        let post = |((member, role), index)| Post {
            name: format!("{member}-{role}-{index}"),
            member,
            role,
            listen: ports.take(),
            metrics: ports.take(),
        };
        let posts: Vec<_> = wanted.into_iter().map(post).collect();
        let addresses = |role| posts.iter().filter(move |post| post.role == role).map(|post| post.listen);

        let embedded = || LedgerConfig {
            urls: addresses(Role::Ledger).map(|at| format!("embedded://{at}")).collect(),
            tls: None,
            prefix: None,
        };
        let ledger = self.settings.ledger.clone().unwrap_or_else(embedded);
        let coordinators: Vec<_> = addresses(Role::Coordinator).map(|at| at.to_string()).collect();
        let identity = self.identity(bank, "operator", Role::Operator)?;
        write_toml(
            &self.dir.join("operator.toml"),
            &OperatorConfig { identity, store: self.store(bank), ledger: ledger.clone() },
        )?;
        let token = former.map_or_else(|| random::<24>().map(hex::encode), |former| Ok(former.token))?;
        write_toml(
            &self.dir.join("tokens.toml"),
            &Tokens { tokens: vec![Token { token: token.clone(), explain: true }] },
        )?;

        let cluster = LocalCluster {
            dir: self.dir.clone(),
            gateways: addresses(Role::Gateway).map(|at| format!("http://{at}")).collect(),
            token,
            authority: None,
            nodes: posts
                .iter()
                .map(|post| self.node(post, &ledger, &coordinators))
                .collect::<Result<_, _>>()?,
            children: Vec::new(),
        };
        Ok((cluster, ports))
    }

    fn node(&self, post: &Post, ledger: &LedgerConfig, coordinators: &[String]) -> anyhow::Result<LocalNode> {
        let (data, store, ledger) = (self.data.clone(), self.store(post.member), ledger.clone());
        let secret = self.dir.join("keys").join(post.member).join("secret.toml");
        let enlist = EnlistConfig { advertise: post.listen.to_string(), coordinators: coordinators.to_vec() };
        // The nodes share this machine's cores.
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let learning = cores.div_ceil(self.charter.members.len());
        let (role, threads) = match post.role {
            Role::Trainer => (RoleConfig::Trainer(TrainerConfig { data, secret, store, enlist }), learning),
            Role::Coordinator => {
                (RoleConfig::Coordinator(CoordinatorConfig { data, secret, store, ledger }), learning)
            }
            Role::Embedder => (RoleConfig::Embedder(EmbedderConfig { store, enlist }), 1),
            Role::Gateway => {
                let (tokens, limits) = (self.dir.join("tokens.toml"), self.settings.limits);
                (
                    RoleConfig::Gateway(GatewayConfig { tokens, tls: None, limits, store, ledger }),
                    (cores / 4).clamp(1, 4),
                )
            }
            Role::Ledger | Role::Operator => {
                (RoleConfig::Ledger { file: self.dir.join("stores/ledger.redb") }, 1)
            }
        };
        let file = self.dir.join("nodes").join(format!("{}.toml", post.name));
        let config = NodeConfig {
            name: post.name.clone(),
            listen: post.listen,
            metrics: post.metrics,
            data_dir: self.dir.join("disks").join(&post.name),
            pid_file: Some(file.with_extension("pid")),
            threads: Some(threads),
            identity: self.identity(post.member, &post.name, post.role)?,
            role,
        };
        write_toml(&file, &config)?;
        let text = |path: &Path| path.to_str().map(str::to_owned).context("paths must be valid UTF-8");
        Ok(LocalNode {
            name: config.name,
            member: post.member.to_owned(),
            role: post.role,
            pid: 0,
            data_dir: config.data_dir,
            command: vec![text(&self.settings.program)?, "node".into(), "--config".into(), text(&file)?],
            metrics: format!("http://{}/metrics", post.metrics),
            address: post.listen.to_string(),
            config: file,
        })
    }

    fn identity(&self, member: &str, name: &str, role: Role) -> anyhow::Result<IdentityConfig> {
        let authority = &self.authorities[self.charter.member(member).context("no such member")?.index()];
        let (credentials, keys) = (authority.issue(name, role)?, self.dir.join("keys").join(member));
        let [certificate, key] = ["crt", "key"].map(|kind| keys.join(format!("{name}.{kind}")));
        write(&certificate, &credentials.certificate_pem)?;
        write(&key, &credentials.key_pem)?;
        Ok(IdentityConfig { charter: self.dir.join("charter.toml"), certificate, key })
    }

    fn store(&self, member: &str) -> StoreConfig {
        match self.settings.store.clone() {
            Some(store) => {
                StoreConfig { url: format!("{}/{member}", store.url.trim_end_matches('/')), ..store }
            }
            None => StoreConfig::folder(&self.dir.join("stores").join(member)),
        }
    }
}

/// One member's secret and authority, made if they are not in `folder` yet.
fn keys(folder: &Path, member: &str, seed: Option<u64>) -> anyhow::Result<(Secret, Authority)> {
    let [secret, certificate, key] =
        ["secret.toml", "authority.crt", "authority.key"].map(|name| folder.join(name));
    // Without a charter beside them, they are only what a failed `up` left.
    if !folder.ancestors().nth(2).is_some_and(|dir| dir.join("charter.toml").exists()) || !secret.exists() {
        let root = seed.map_or_else(random, |seed| Ok(Digest::of(&seed.to_le_bytes()).0))?;
        let authority = Authority::generate(member)?;
        write(&certificate, &authority.certificate_pem())?;
        write(&key, &authority.key_pem())?;
        write_toml(&secret, &SecretFile { secret: Secret::new(root).derive(member) })?;
    }
    let authority = Authority::from_pem(&fs::read_to_string(certificate)?, &fs::read_to_string(key)?)?;
    Ok((read_private::<SecretFile>(&secret)?.secret, authority))
}

/// The one member whose file has labels, or else the bank. `train` says what is wrong with a file.
fn label_holder(data: &Path, members: &[String]) -> anyhow::Result<String> {
    let has_labels =
        |member: &&String| Source::find(data, member).and_then(|source| source.has_labels()).unwrap_or(false);
    match members.iter().filter(has_labels).collect::<Vec<_>>()[..] {
        [only] => Ok(only.clone()),
        _ if members.iter().any(|member| member == "bank") => Ok("bank".into()),
        _ => bail!(
            "exactly one readable <member>.parquet or <member>.csv in {} must have a `default` column",
            data.display()
        ),
    }
}

fn amend(charter: &Charter, amendments: &[String]) -> anyhow::Result<Charter> {
    fn merge(terms: &mut toml::Table, changes: toml::Table) {
        for (key, change) in changes {
            match (terms.get_mut(&key), change) {
                (Some(toml::Value::Table(terms)), toml::Value::Table(changes)) => merge(terms, changes),
                (_, change) => drop(terms.insert(key, change)),
            }
        }
    }
    // A TOML value holds only 63 bits of the seed.
    let mut terms: toml::Table = Charter { seed: 0, ..charter.clone() }.to_toml().parse()?;
    for amendment in amendments {
        merge(
            &mut terms,
            amendment.parse().with_context(|| format!("`{amendment}` is not `field = value`"))?,
        );
    }
    let amended = Charter { seed: charter.seed, ..terms.try_into()? };
    amended.validate()?;
    Ok(amended)
}

fn random<const BYTES: usize>() -> anyhow::Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    getrandom::fill(&mut bytes).map_err(|error| anyhow!("no randomness: {error}"))?;
    Ok(bytes)
}

fn write_toml(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    write(path, &toml::to_string(value)?)
}
