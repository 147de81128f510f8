//! A trial of a bank on two sites. Each site has a loopback address, half of the bank's nodes, an etcd server and a
//! server of the bank's store. A third has those two servers, so any two sites are a majority, and an embedder, so
//! a gateway has a mirror off its site whichever other site is lost.

mod etcd;
mod garage;

use std::{
    env, fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use charter::Role;
use rustix::process::{Pid, Signal};
use serde::{Deserialize, Serialize};
use tokio::{
    process::Command,
    time::{sleep, timeout},
};

use crate::{Lifetime, LocalCluster, PidFile, Settings, posts::Post, processes, write};

const SITES: [(&str, Ipv4Addr); 3] = [
    ("north", Ipv4Addr::new(127, 0, 1, 1)),
    ("south", Ipv4Addr::new(127, 0, 2, 1)),
    ("third", Ipv4Addr::new(127, 0, 3, 1)),
];
/// Each kind of server has one for its clients, and the next for its peers. Garage has a third, behind its relay. They are
/// the same at every site.
pub const SERVER_PORTS: u16 = 5;
/// Marks servers that have been set up, and so may hold data.
const FOUNDED: &str = "founded";
const CALL_TIMEOUT: Duration = Duration::from_secs(20);
const PATIENCE: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_millis(200);

/// Becomes the server, holding the lock on a [`PidFile`].
const WITH_PID_FILE: &str = r#"exec 9>>"$0" && flock -w 5 9 && echo $$ >"$0" && exec "$@""#;
/// Becomes the server, beside a watcher that kills their group of processes once standard input closes.
const TETHERED: &str = r#"exec 3<&0; (trap '' HUP; read -r _ <&3; kill -9 0) & exec "$@" </dev/null 3<&-"#;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ServerKind {
    Etcd,
    S3,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocalServer {
    pub name: String,
    pub kind: ServerKind,
    pub site: String,
    /// As last started by `up` or `start`.
    pub pid: u32,
    pub address: SocketAddr,
    pub data_dir: PathBuf,
    /// Restarts it on its own disk. After an old or an empty one, use `tribunal start`.
    pub command: Vec<String>,
    /// Its configuration, log and process ID are beside this, under its name.
    folder: PathBuf,
    program: PathBuf,
}

impl LocalServer {
    pub fn running(&self) -> Option<Pid> {
        PidFile::holder(&self.file("pid"))
    }

    /// Does nothing to a server that is down.
    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.running() {
            crate::signal(pid, signal).ok();
        }
    }

    /// As the nodes' configurations name it.
    pub fn url(&self) -> String {
        format!("{}://{}", if self.kind == ServerKind::Etcd { "etcd" } else { "http" }, self.address)
    }

    fn peer_address(&self) -> SocketAddr {
        (self.address.ip(), self.address.port() + 1).into()
    }

    fn file(&self, extension: &str) -> PathBuf {
        self.folder.join(&self.name).with_extension(extension)
    }

    fn set_command(
        &mut self,
        wrapper: impl IntoIterator<Item = String>,
        arguments: impl IntoIterator<Item = String>,
    ) {
        let [pid_file, program] = [&self.file("pid"), &self.program].map(|it| it.display().to_string());
        self.command = vec!["sh".into(), "-c".into(), WITH_PID_FILE.into(), pid_file];
        self.command.extend(wrapper.into_iter().chain([program]).chain(arguments));
    }

    fn wipe(&self) -> Result<()> {
        if self.data_dir.exists() {
            fs::remove_dir_all(&self.data_dir)?;
        }
        Ok(())
    }

    /// Repeats `attempt` until it succeeds.
    async fn until<T, F: Future<Output = Result<T>>>(&self, attempt: impl Fn() -> F) -> Result<T> {
        let (began, mut was_running) = (Instant::now(), false);
        loop {
            let outcome = attempt().await;
            let is_running = self.running().is_some();
            let is_dead = !is_running && (was_running || began.elapsed() > CALL_TIMEOUT);
            if outcome.is_ok() || is_dead || began.elapsed() > PATIENCE {
                let log = || processes::last_lines(&fs::read_to_string(self.file("log")).unwrap_or_default());
                return outcome.with_context(|| format!("{} is not ready:\n{}\n", self.name, log()));
            }
            was_running |= is_running;
            sleep(POLL).await;
        }
    }
}

/// Deals each of the bank's roles out to the two sites in turn, but for its last embedder, which goes to the third.
pub fn place(posts: &mut [Post], bank: &str) {
    let last_embedder = posts.iter().rposition(|post| post.member == bank && post.role == Role::Embedder);
    let mut placed = Vec::new();
    for (index, post) in posts.iter_mut().enumerate().filter(|(_, post)| post.member == bank) {
        let turn = placed.iter().filter(|&&role| role == post.role).count() % 2;
        let (site, ip) = SITES[if Some(index) == last_embedder { 2 } else { turn }];
        placed.push(post.role);
        (post.site, post.host) = (Some(site.into()), ip.to_string());
        let sockets = [&mut post.listen, &mut post.metrics].into_iter().chain(&mut post.intake);
        sockets.for_each(|socket| socket.set_ip(ip.into()));
    }
}

/// Writes the files of whichever servers the user has not supplied. Those of a former trial keep their ports.
pub async fn plan(
    settings: &Settings,
    dir: &Path,
    first_port: u16,
    former: &[LocalServer],
) -> Result<Vec<LocalServer>> {
    let (folder, mut all) = (dir.join("servers"), Vec::new());
    let kinds = [
        (ServerKind::Etcd, "etcd", first_port, settings.ledger.is_none()),
        (ServerKind::S3, "garage", first_port + 2, settings.store.is_none()),
    ];
    for (kind, name, port, _) in kinds.into_iter().filter(|&(.., is_ours)| is_ours) {
        let program = find_or_fetch(name, &folder).await?;
        let port = former.iter().find(|it| it.kind == kind).map_or(port, |it| it.address.port());
        let mut servers = SITES.map(|(site, ip)| LocalServer {
            name: format!("{site}-{name}"),
            kind,
            site: site.into(),
            pid: 0,
            address: (ip, port).into(),
            data_dir: folder.join(format!("{site}-{name}")),
            command: Vec::new(),
            folder: folder.clone(),
            program: program.clone(),
        });
        match kind {
            ServerKind::Etcd => etcd::configure(&mut servers)?,
            ServerKind::S3 => garage::configure(&mut servers, &settings.program)?,
        }
        all.extend(servers);
    }
    Ok(all)
}

pub use etcd::ledger;
pub use garage::store;

async fn find_or_fetch(name: &str, folder: &Path) -> Result<PathBuf> {
    let prefix = folder.join(name);
    let path = env::var_os("PATH").unwrap_or_default();
    let find = |name: &str| {
        let mut places = env::split_paths(&path).chain([prefix.join("bin")]).map(|it| it.join(name));
        places.find(|it| it.is_absolute() && it.is_file())
    };
    if let Some(found) = find(name) {
        return Ok(found);
    }
    let lacking = || {
        format!("two sites need `{name}` on PATH, or `micromamba` to fetch it with; see docs/two-sites.md")
    };
    let (micromamba, mut fetch) = (find("micromamba").with_context(lacking)?, Command::new("flock"));
    // Two at once spoil each other's cache, so the program is its own lock.
    fetch.args([&micromamba, &micromamba]);
    eprintln!("Fetching {name} from conda-forge, into {}.", prefix.display());
    fetch.args(["create", "--quiet", "--yes", "--channel", "conda-forge", "--prefix"]).arg(&prefix);
    run(fetch.arg(if name == "garage" { "garage=2" } else { name }), PATIENCE)
        .await
        .with_context(|| format!("cannot fetch `{name}`; put it on PATH"))?;
    find(name).with_context(lacking)
}

/// Returns what the command printed.
async fn run(command: &mut Command, patience: Duration) -> Result<String> {
    let program = command.as_std().get_program().display().to_string();
    let output = timeout(patience, command.kill_on_drop(true).output()).await;
    let output = output.with_context(|| format!("{program} hangs"))?.context(program)?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8_lossy(&output.stdout).into())
}

impl LocalCluster {
    /// Starts these servers, and waits until they serve. One that joins two others may have an old or an empty disk.
    pub(crate) async fn start_servers(&mut self, down: &[LocalServer], lifetime: Lifetime) -> Result<()> {
        let Some(founded) = down.first().map(|server| server.folder.join(FOUNDED)) else { return Ok(()) };
        let is_new = !founded.exists();
        for server in down {
            let is_other = |it: &&LocalServer| it.kind == server.kind && it.name != server.name;
            let others = Vec::from_iter(self.servers.iter().filter(is_other).cloned());
            let is_awaited = |it: &LocalServer| down.iter().any(|down| down.name == it.name);
            let rejoins = others.iter().all(|it| it.running().is_some() && !is_awaited(it));
            let mut command = server.command.clone();
            match server.kind {
                _ if is_new => server.wipe()?,
                ServerKind::Etcd if rejoins => etcd::replace(server, &others).await?,
                ServerKind::S3 if rejoins => garage::level(&others).await?,
                _ => {}
            }
            match server.kind {
                ServerKind::Etcd => command.extend(is_new.then(|| etcd::FOUNDING.into())),
                ServerKind::S3 => garage::give_key(server)?,
            }
            if lifetime == Lifetime::Tethered {
                command.splice(..0, ["sh", "-c", TETHERED, "sh"].map(String::from));
            }
            let pid = self.spawn(&command, &server.file("log"), lifetime)?;
            self.servers.iter_mut().filter(|it| it.name == server.name).for_each(|it| it.pid = pid);
        }
        self.save()?;
        let of = |kind| Vec::from_iter(down.iter().filter(|it| it.kind == kind).cloned());
        let stores = of(ServerKind::S3);
        if is_new && !stores.is_empty() {
            garage::found(&stores).await?;
        }
        garage::level(&stores).await?;
        for server in of(ServerKind::Etcd) {
            etcd::wait_until_healthy(&server).await?;
        }
        write(&founded, "")
    }

    /// Waits until those of the store's servers that have returned have all that their peers do.
    pub(crate) async fn refill_servers(&self, returned: &[LocalServer]) -> Result<()> {
        let stores = |servers: &[LocalServer]| {
            Vec::from_iter(
                servers.iter().filter(|it| it.kind == ServerKind::S3 && it.running().is_some()).cloned(),
            )
        };
        for server in stores(returned) {
            garage::refill(&server, &stores(&self.servers)).await?;
        }
        Ok(())
    }
}
