use std::{path::PathBuf, process::Command};

use anyhow::{Context, Result};
use cluster::ledger::{LedgerConfig, TlsFiles};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::{
    SERVERS, certificates, comma_separated, fetch,
    port::Port,
    process::{Process, run},
    wait_for,
};

pub(crate) const QUOTA_BYTES: u64 = 8 << 30;

/// A three-server etcd that admits only clients with a certificate from its own authority.
pub struct Etcd {
    servers: Vec<Server>,
    programs: PathBuf,
    dir: TempDir,
}

struct Server {
    process: Process,
    client: Port,
    _peer: Port,
}

impl Etcd {
    /// Returns once every server answers.
    pub fn start() -> Result<Self> {
        Self::with_quota(QUOTA_BYTES)
    }

    /// A release that `doctor` must refuse.
    pub fn unsound() -> Result<Self> {
        Self::of(fetch::unsound_etcd()?, QUOTA_BYTES)
    }

    pub fn with_quota(bytes: u64) -> Result<Self> {
        Self::of(fetch::etcd()?, bytes)
    }

    fn of(programs: PathBuf, bytes: u64) -> Result<Self> {
        let dir = TempDir::with_prefix("tribunal-etcd-")?;
        certificates::write(dir.path(), &["etcd", "client"])?;
        let peers = (0..SERVERS).map(|_| Port::claim()).collect::<Result<Vec<_>>>()?;
        let everyone =
            comma_separated(peers.iter().enumerate().map(|(n, peer)| format!("e{n}=https://{peer}")));
        let server = |(n, peer): (usize, Port)| {
            let client = Port::claim()?;
            let arguments = format!(
                "--name e{n} --data-dir data --initial-cluster {everyone}
                 --listen-client-urls https://{client} --advertise-client-urls https://{client}
                 --listen-peer-urls https://{peer} --initial-advertise-peer-urls https://{peer}
                 --client-cert-auth --trusted-ca-file ../authority.pem
                 --cert-file ../etcd.pem --key-file ../etcd.key
                 --peer-client-cert-auth --peer-trusted-ca-file ../authority.pem --peer-cert-allowed-cn etcd
                 --peer-cert-file ../etcd.pem --peer-key-file ../etcd.key
                 --pre-vote --auto-compaction-mode revision --auto-compaction-retention 10000 --quota-backend-bytes {bytes}"
            );
            let mut process =
                Process::new(programs.join("etcd"), &arguments, dir.path().join(n.to_string()))?;
            process.start()?;
            Ok(Server { process, client, _peer: peer })
        };
        let servers = peers.into_iter().enumerate().map(server).collect::<Result<_>>()?;
        let etcd = Self { servers, programs, dir };
        (0..SERVERS).try_for_each(|server| etcd.wait_until_healthy(server))?;
        Ok(etcd)
    }

    /// Lists the servers in the order of their numbers. Set `prefix` to share them between consortia.
    pub fn config(&self) -> LedgerConfig {
        let urls = (0..SERVERS).map(|server| format!("etcd://{}", self.address(server))).collect();
        LedgerConfig { urls, tls: Some(self.client_files()), prefix: None }
    }

    /// Waits for a server that says it leads, and can answer a read.
    pub fn leader(&self) -> Result<usize> {
        let leads = |&server: &usize| {
            let status =
                self.etcdctl(server, &["endpoint", "status", "--write-out=json"]).unwrap_or_default();
            let status = &serde_json::from_str::<serde_json::Value>(&status).unwrap_or_default()[0]["Status"];
            status["leader"].is_u64()
                && status["leader"] == status["header"]["member_id"]
                && self.etcdctl(server, &["endpoint", "health"]).is_ok()
        };
        wait_for("etcd to elect a leader", || (0..SERVERS).find(leads).context("no server leads"))
    }

    pub fn kill(&mut self, server: usize) {
        self.servers[server].process.kill();
    }

    /// Starts killed servers on their old data, and returns once they answer. That takes a majority.
    pub fn restart(&mut self, servers: &[usize]) -> Result<()> {
        servers.iter().try_for_each(|&server| self.servers[server].process.start())?;
        servers.iter().try_for_each(|&server| self.wait_until_healthy(server))
    }

    /// Freezes a server. Its sockets stay open and silent, as if it were cut off.
    pub fn pause(&self, server: usize) -> Result<()> {
        self.servers[server].process.signal(Signal::STOP)
    }

    pub fn resume(&self, server: usize) -> Result<()> {
        self.servers[server].process.signal(Signal::CONT)
    }

    /// Runs a script in which `etcdctl` reaches every server.
    pub fn script(&self, script: &str) -> Result<String> {
        let servers = comma_separated((0..SERVERS).map(|server| format!("https://{}", self.address(server))));
        let mut bash = Command::new("bash");
        bash.env("PATH", format!("{}:{}", self.programs.display(), std::env::var("PATH")?));
        bash.envs([("ETCDCTL_ENDPOINTS", &servers[..]), ("ETCDCTL_CACERT", "authority.pem")]);
        bash.envs([("ETCDCTL_CERT", "client.pem"), ("ETCDCTL_KEY", "client.key")]);
        run(bash.current_dir(&self.dir).args(["-ec", script]))
    }

    pub(crate) fn address(&self, server: usize) -> String {
        self.servers[server].client.to_string()
    }

    pub(crate) fn client_files(&self) -> TlsFiles {
        let [authority, certificate, key] =
            ["authority.pem", "client.pem", "client.key"].map(|name| self.dir.path().join(name));
        TlsFiles { authority, certificate, key }
    }

    fn wait_until_healthy(&self, server: usize) -> Result<()> {
        let healthy = wait_for("etcd to start", || self.etcdctl(server, &["endpoint", "health"]));
        healthy.map(drop).with_context(|| self.servers[server].process.last_words())
    }

    pub(crate) fn etcdctl(&self, server: usize, arguments: &[&str]) -> Result<String> {
        run(Command::new(self.programs.join("etcdctl"))
            .env_clear()
            .current_dir(&self.dir)
            .args(["--cacert=authority.pem", "--cert=client.pem", "--key=client.key"])
            .args(["--dial-timeout=1s", "--command-timeout=1s"])
            .arg(format!("--endpoints=https://{}", self.address(server)))
            .args(arguments))
    }
}
