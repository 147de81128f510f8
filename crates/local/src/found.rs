//! Writing all that five organisations would otherwise set up apart: keys, a charter, configurations.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf, absolute},
};

use anyhow::{Context, anyhow, bail, ensure};
use charter::{Amendment, Charter, Member, Role, Secret};
use cluster::{
    config::*,
    identity::{CharterFile, Credentials, Keys, LONGEST_LIFE_DAYS},
    ledger::LedgerConfig,
    store::StoreConfig,
    work::MAX_WORKERS,
};
use serde::Serialize;

use crate::{
    INTAKES_FILE, Lifetime, LocalCluster, LocalNode, LocalServer, Machines,
    posts::{self, Post},
    sites, write,
};

/// Members finish a step at different times, and all wait for the heads. Held to a share of few cores, they
/// would leave a third of them idle.
const MIN_LEARNING_THREADS: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct Settings {
    pub dir: PathBuf,
    pub data: PathBuf,
    /// The `tribunal` binary.
    pub program: PathBuf,
    pub replicas: usize,
    /// For each member.
    pub workers: usize,
    /// Derives the members' secrets, as well as being the charter's seed.
    pub seed: Option<u64>,
    /// Lines of TOML that amend the charter, such as `learning.commit_steps = 1`.
    pub amendments: Vec<String>,
    pub limits: Limits,
    /// Instead of the embedded ledger.
    pub ledger: Option<LedgerConfig>,
    /// Instead of folders. Each member's name is added to its URL.
    pub store: Option<StoreConfig>,
    /// Gateways serve HTTPS, under the bank's authority. On other machines they always do.
    pub tls: bool,
    /// Spreads the bank over two sites, with etcd and S3 servers unless `ledger` and `store` name others.
    pub two_sites: bool,
}

impl LocalCluster {
    /// Starts a consortium, and returns when every node is ready. In a folder that has held one
    /// before, the keys, the tokens, the charter's other terms and the published versions carry over.
    pub async fn up(settings: &Settings, lifetime: Lifetime) -> anyhow::Result<Self> {
        ensure!((1..=8).contains(&settings.replicas), "there must be 1 to 8 replicas of each role");
        ensure!(settings.workers <= MAX_WORKERS, "a member may have {MAX_WORKERS} workers at most");
        let dir = absolute(&settings.dir)?;
        let former = Self::open(&dir).ok();
        if former.as_ref().is_some_and(Self::is_running) {
            bail!(
                "a cluster is already running in {0}; stop it with `tribunal down --dir {0}`",
                dir.display()
            );
        }
        if let Some(former) = &former {
            let had_sites = former.nodes.iter().any(|node| node.site.is_some());
            ensure!(
                had_sites == settings.two_sites,
                "{} was made {} `--sites 2`, which decides where its versions are; do the same, or choose a new folder",
                dir.display(),
                if had_sites { "with" } else { "without" }
            );
        }
        let mut founding = Founding::new(settings, None, dir)?;
        let (mut posts, _ports) = posts::on_loopback(
            &founding.dir,
            &founding.charter,
            (settings.replicas, settings.workers),
            settings.ledger.is_none() && !settings.two_sites,
            settings.two_sites,
            former.as_ref(),
        )?;
        if settings.two_sites {
            sites::place(&mut posts, &founding.charter.label_holder);
            let first_port = posts[0].listen.port() - sites::SERVER_PORTS;
            let earlier = former.as_ref().map_or(&[][..], |former| &former.servers);
            founding.servers = sites::plan(settings, &founding.dir, first_port, earlier).await?;
        }
        let mut cluster = founding.write(&posts, former)?;
        if let Err(error) = cluster.start_all("127.0.0.1", lifetime).await {
            cluster.down()?;
            return Err(error);
        }
        Ok(cluster)
    }

    /// Writes the folder of a consortium on several machines, and starts nothing.
    pub fn spread(settings: &Settings, machines: &Machines) -> anyhow::Result<Self> {
        let founding = Founding::new(settings, Some(machines), absolute(&settings.dir)?)?;
        for Member { name, .. } in &founding.charter.members {
            ensure!(machines.stores.contains_key(name), "`stores` has no entry for {name}");
        }
        founding.write(&machines.posts(), Self::open(&settings.dir).ok())
    }
}

pub(crate) struct Founding<'a> {
    pub settings: &'a Settings,
    pub machines: Option<&'a Machines>,
    pub dir: PathBuf,
    pub data: PathBuf,
    pub charter: Charter,
    pub keys: Vec<Keys>,
    pub servers: Vec<LocalServer>,
}

impl<'a> Founding<'a> {
    fn new(settings: &'a Settings, machines: Option<&'a Machines>, dir: PathBuf) -> anyhow::Result<Self> {
        let data = absolute(&settings.data)?;
        let names = data::members_in(&data)?;
        let file = dir.join("charter.toml");
        let foreign = || {
            let advice = "choose a new folder, or change the members with `tribunal amend`";
            format!("{} belongs to other members or another seed; {advice}", dir.display())
        };
        let unfit = || format!("cannot make a charter for the files in {}", data.display());
        let folder = |name: &String| dir.join("keys").join(name);
        let (charter, keys) = if file.exists() {
            let former = CharterFile::read(&file)?;
            let (is_draft, former) = (!former.unsigned_by().is_empty(), former.draft);
            let members = former.member_names();
            // An expelled member's table may still lie among the data.
            let is_known = names.iter().all(|name| folder(name).exists());
            let has_data = members.iter().all(|name| names.contains(name));
            ensure!(is_known && has_data && settings.seed.is_none_or(|seed| seed == former.seed), foreign());
            let keys = members.iter().map(|name| Keys::open(&folder(name)).with_context(foreign));
            let keys = keys.collect::<Result<Vec<_>, _>>()?;
            let amended = former.amended(&settings.amendments).with_context(unfit)?;
            // A draft was never in force, so it needs no successor.
            if is_draft || amended == former {
                (amended, keys)
            } else {
                let amendment = Amendment { terms: settings.amendments.clone(), ..Amendment::default() };
                let next = former.successor(&amendment).with_context(unfit)?;
                crate::amend::file_away(&dir, &former)?;
                (next, keys)
            }
        } else {
            let holder = label_holder(&data, &names)?;
            let mut keys = Vec::new();
            let mut draft = || {
                for name in &names {
                    keys.push(new_keys(&folder(name), name, settings.seed)?);
                }
                let members = keys.iter().map(|keys| keys.card().clone()).collect();
                let seed = settings.seed.map_or_else(|| random().map(u64::from_le_bytes), Ok)?;
                Charter::new(members, &holder, seed).amended(&settings.amendments).with_context(unfit)
            };
            let charter = draft();
            if charter.is_err() {
                // These were made just now and have signed nothing. They would stand in the way of the next try.
                names[..keys.len()].iter().for_each(|name| drop(fs::remove_dir_all(folder(name))));
            }
            (charter?, keys)
        };
        sign(&file, &charter, &keys)?;
        Ok(Self { settings, machines, dir, data, charter, keys, servers: Vec::new() })
    }

    fn write(&self, posts: &[Post], former: Option<LocalCluster>) -> anyhow::Result<LocalCluster> {
        let bank = self.charter.label_holder.as_str();
        let addresses = |role| posts.iter().filter(move |post| post.role == role).map(Post::address);
        let embedded = addresses(Role::Ledger).next().map(LedgerConfig::embedded);
        let ledger = self.settings.ledger.clone().or(sites::ledger(&self.servers)).or(embedded);
        let ledger = ledger.context("give one machine the role `ledger`, or use etcd")?;
        let coordinators: Vec<_> = addresses(Role::Coordinator).collect();
        let token = self.write_tokens(former)?;
        let scheme = self.scheme();
        self.write_intakes(posts)?;
        let cluster = LocalCluster {
            dir: self.dir.clone(),
            gateways: addresses(Role::Gateway).map(|at| format!("{scheme}://{at}")).collect(),
            token,
            authority: self.tls().then(|| self.folder(bank).join("authority.crt")),
            nodes: posts
                .iter()
                .map(|post| self.node(post, posts, &ledger, &coordinators))
                .collect::<Result<_, _>>()?,
            servers: self.servers.clone(),
            children: Vec::new(),
        };
        let operator = OperatorConfig {
            identity: self.identity(bank, "operator", Role::Operator)?,
            store: self.store(bank),
            ledger,
            gateways: None,
            sites: self.servers.iter().map(|server| (server.url(), server.site.clone())).collect(),
            nodes: cluster.nodes.iter().map(WatchedNode::from).collect(),
        };
        write_toml(&self.dir.join("operator.toml"), &operator)?;
        cluster.save().map(|()| cluster)
    }

    /// Returns the trial's token. The file is the user's once it exists, so no token in it is dropped, and a
    /// later `up` brings back none that has been withdrawn.
    fn write_tokens(&self, former: Option<LocalCluster>) -> anyhow::Result<String> {
        let file = self.dir.join("tokens.toml");
        let token = match former {
            Some(former) if file.exists() => return Ok(former.token),
            Some(former) => former.token,
            None => hex::encode(random::<24>()?),
        };
        let mut tokens = if file.exists() { Tokens::read(&file)? } else { Vec::new() };
        // Neither token may follow from the other, or to withdraw a stolen one would leave the thief the second.
        for (name, token) in [("trial", token.clone()), (OPERATOR_TOKEN, hex::encode(random::<24>()?))] {
            let quota_factor = tokens.iter().find(|it| it.name == name).and_then(|it| it.quota_factor);
            tokens.push(Token {
                name: name.into(),
                token,
                permissions: Permission::ALL.into(),
                quota_factor,
            });
        }
        write_toml(&file, &Tokens { tokens }).map(|()| token)
    }

    /// Gives each member a token of its own for updates, and tells the commands where its embedders take them.
    /// Members that have none of these posts keep their entries.
    pub fn write_intakes(&self, posts: &[Post]) -> anyhow::Result<()> {
        let (file, scheme) = (self.dir.join(INTAKES_FILE), self.scheme());
        let mut intakes: BTreeMap<String, ServersConfig> = cluster::config::read(&file).unwrap_or_default();
        intakes.retain(|name, _| self.charter.member(name).is_some());
        for name in BTreeSet::from_iter(posts.iter().map(|post| &post.member)) {
            let (token, tokens) = (hex::encode(random::<24>()?), self.update_tokens(name));
            let token = Token {
                name: OPERATOR_TOKEN.into(),
                token,
                permissions: vec![Permission::Update],
                quota_factor: None,
            };
            if !tokens.exists() {
                write_toml(&tokens, &Tokens { tokens: vec![token] })?;
            }
            let url = |post: &Post| Some(format!("{scheme}://{}:{}", post.host, post.intake?.port()));
            let urls = posts.iter().filter(|post| post.member == *name).filter_map(url).collect();
            let authority = self.tls().then(|| self.folder(name).join("authority.crt"));
            intakes.insert(name.clone(), ServersConfig { urls, tokens, authority });
        }
        write_toml(&file, &intakes)
    }

    fn update_tokens(&self, member: &str) -> PathBuf {
        self.folder(member).join("update-tokens.toml")
    }

    pub fn node(
        &self,
        post: &Post,
        posts: &[Post],
        ledger: &LedgerConfig,
        coordinators: &[String],
    ) -> anyhow::Result<LocalNode> {
        let (data, store, ledger) = (self.data.clone(), self.store(&post.member), ledger.clone());
        let secret = self.folder(&post.member).join("secret.toml");
        let enlist = EnlistConfig { advertise: post.address(), coordinators: coordinators.to_vec() };
        // On one machine, the nodes share its cores.
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let learning = cores.div_ceil(self.charter.members.len()).max(cores.min(MIN_LEARNING_THREADS));
        let (role, threads) = match post.role {
            Role::Trainer => {
                let store_quota_gb = TrainerConfig::default_store_quota_gb();
                let max_roster_mb = TrainerConfig::default_max_roster_mb();
                (
                    RoleConfig::Trainer(TrainerConfig {
                        data,
                        secret,
                        store,
                        store_quota_gb,
                        max_roster_mb,
                        consent: Some(Consent::FULL),
                        reason_codes: None,
                        enlist,
                    }),
                    learning,
                )
            }
            Role::Coordinator => {
                (RoleConfig::Coordinator(CoordinatorConfig { data, secret, store, ledger }), learning)
            }
            Role::Worker => {
                let own = |role| posts.iter().filter(move |it| (&it.member, it.role) == (&post.member, role));
                let [trainers, coordinators] =
                    [Role::Trainer, Role::Coordinator].map(|role| own(role).map(Post::address).collect());
                (
                    RoleConfig::Worker(WorkerConfig {
                        data,
                        advertise: post.address(),
                        trainers,
                        coordinators,
                        store,
                    }),
                    learning.div_ceil(own(Role::Worker).count()),
                )
            }
            Role::Embedder => {
                let (tokens, tls) =
                    (self.update_tokens(&post.member), self.tls().then(|| self.https(post)).transpose()?);
                let intake = post.intake.map(|listen| IntakeConfig { listen, data, tokens, tls });
                (
                    RoleConfig::Embedder(EmbedderConfig {
                        secret,
                        store,
                        enlist,
                        intake,
                        journal_megabytes: None,
                        advertise_to_peers: None,
                    }),
                    (cores / 4).clamp(1, 4),
                )
            }
            Role::Gateway => {
                let (tokens, limits) = (self.dir.join("tokens.toml"), self.settings.limits);
                let tls = self.tls().then(|| self.https(post)).transpose()?;
                (
                    RoleConfig::Gateway(GatewayConfig { tokens, tls, limits, store, ledger }),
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
            log_dir: None,
            pid_file: Some(file.with_extension("pid")),
            threads: self.machines.is_none().then_some(threads),
            site: post.site.clone(),
            identity: self.identity(&post.member, &post.name, post.role)?,
            role,
        };
        write_toml(&file, &config)?;
        LocalNode::of(&config, file, (&post.member, &post.host), &self.settings.program)
    }

    fn identity(&self, member: &str, name: &str, role: Role) -> anyhow::Result<IdentityConfig> {
        let [certificate, key] = keep_credentials(
            &self.folder(member),
            name,
            &self.keys(member)?.issue(name, role, LONGEST_LIFE_DAYS)?,
        )?;
        Ok(IdentityConfig { charter: self.dir.join("charter.toml"), certificate, key })
    }

    fn https(&self, Post { name, member, host, .. }: &Post) -> anyhow::Result<HttpsConfig> {
        let credentials = self.keys(member)?.issue_https(name, vec![host.clone()], LONGEST_LIFE_DAYS)?;
        let [certificate, key] =
            keep_credentials(&self.folder(member), &format!("{name}-https"), &credentials)?;
        Ok(HttpsConfig { certificate, key })
    }

    fn keys(&self, member: &str) -> anyhow::Result<&Keys> {
        let member =
            self.charter.member(member).with_context(|| format!("{member} has no file among the data"))?;
        Ok(&self.keys[member.index()])
    }

    fn folder(&self, member: &str) -> PathBuf {
        self.dir.join("keys").join(member)
    }

    fn scheme(&self) -> &'static str {
        if self.tls() { "https" } else { "http" }
    }

    fn tls(&self) -> bool {
        self.settings.tls || self.machines.is_some()
    }

    fn store(&self, member: &str) -> StoreConfig {
        match (self.machines.and_then(|machines| machines.stores.get(member)), self.settings.store.clone()) {
            (Some(own), _) => own.clone(),
            (_, Some(store)) => {
                let own = |url: &String| format!("{}/{member}", url.trim_end_matches('/'));
                let log = store.decision_log_url.as_ref().filter(|_| member == self.charter.label_holder);
                StoreConfig { url: own(&store.url), decision_log_url: log.map(own), ..store }
            }
            _ => sites::store(&self.servers)
                .filter(|_| member == self.charter.label_holder)
                .unwrap_or_else(|| StoreConfig::folder(&self.dir.join("stores").join(member))),
        }
    }
}

/// Writes the charter, and has these members sign it.
pub(crate) fn sign(file: &Path, charter: &Charter, keys: &[Keys]) -> anyhow::Result<()> {
    write(file, &charter.to_toml())?;
    let mut draft = CharterFile::read(file)?;
    keys.iter().try_for_each(|keys| draft.sign(keys))
}

/// Writes a certificate and its key, and returns where.
fn keep_credentials(folder: &Path, name: &str, credentials: &Credentials) -> anyhow::Result<[PathBuf; 2]> {
    let files = ["crt", "key"].map(|kind| folder.join(format!("{name}.{kind}")));
    write(&files[0], &credentials.certificate_pem)?;
    write(&files[1], &credentials.key_pem)?;
    Ok(files)
}

/// Refuses a folder that holds anything, since that may be the only copy of a member's secret.
pub(crate) fn new_keys(folder: &Path, member: &str, seed: Option<u64>) -> anyhow::Result<Keys> {
    ensure!(
        !folder.exists() || fs::read_dir(folder).is_ok_and(|mut files| files.next().is_none()),
        "{} is not empty, and keys are never overwritten; move it away, or choose another `--dir`",
        folder.display()
    );
    let secret = seed.map_or_else(|| random().map(Secret::new), |seed| Ok(Secret::of_trial(seed, member)))?;
    Keys::create(folder, member, secret)
}

/// The one member whose file has labels, or else the bank. Every file's header must be sound. Only a new
/// charter asks this, so a bad file never keeps published versions from being served again.
fn label_holder(data: &Path, members: &[String]) -> anyhow::Result<String> {
    let (mut holders, history) = (Vec::new(), data::history_in(data));
    for member in members {
        cluster::tables::find(data, member)?;
    }
    let data = history.as_deref().unwrap_or(data);
    for member in members {
        holders.extend(cluster::tables::find(data, member)?.has_labels().then_some(member));
    }
    match holders[..] {
        [only] => Ok(only.clone()),
        _ if members.iter().any(|member| member == "bank") => Ok("bank".into()),
        _ => bail!(
            "exactly one member's table in {} must have a `default` column, or a `label` in its TOML file",
            data.display()
        ),
    }
}

pub fn random<const BYTES: usize>() -> anyhow::Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    getrandom::fill(&mut bytes).map_err(|error| anyhow!("no randomness: {error}"))?;
    Ok(bytes)
}

pub(crate) fn write_toml(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    write(path, &toml::to_string(value)?)
}
