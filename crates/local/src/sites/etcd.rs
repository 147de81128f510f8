//! The ledger's three servers, set up and replaced as `docs/etcd-and-s3.md` describes.

use anyhow::Result;
use cluster::{
    identity::{Authority, LONGEST_LIFE_DAYS},
    ledger::{LedgerConfig, TlsFiles},
};
use tokio::process::Command;

use super::{CALL_TIMEOUT, LocalServer, ServerKind, run};
use crate::write;

/// It overrides the server's own command, which can only join.
pub const FOUNDING: &str = "--initial-cluster-state=new";

pub fn ledger(servers: &[LocalServer]) -> Option<LedgerConfig> {
    let ours = Vec::from_iter(servers.iter().filter(|it| it.kind == ServerKind::Etcd));
    let urls = ours.iter().map(|it| it.url()).collect();
    Some(LedgerConfig { urls, tls: Some(tls_files(ours.first()?)), prefix: None })
}

/// A trial has one certificate for etcd's servers and clients, under an authority that vouches for nothing else.
fn tls_files(server: &LocalServer) -> TlsFiles {
    let [authority, certificate, key] =
        ["etcd-authority.crt", "etcd.crt", "etcd.key"].map(|name| server.folder.join(name));
    TlsFiles { authority, certificate, key }
}

pub fn configure(servers: &mut [LocalServer]) -> Result<()> {
    let (files, authority) = (tls_files(&servers[0]), Authority::generate("the trial's etcd")?);
    // A server also checks the address that a peer calls from.
    let hosts = servers.iter().map(|it| it.address.ip().to_string()).chain(["127.0.0.1".into()]).collect();
    let credentials = authority.certify("etcd", hosts, LONGEST_LIFE_DAYS)?;
    write(&files.authority, &authority.certificate_pem())?;
    write(&files.certificate, &credentials.certificate_pem)?;
    write(&files.key, &credentials.key_pem)?;

    let everyone = Vec::from_iter(servers.iter().map(|it| format!("{}={}", it.name, peer_url(it)))).join(",");
    for server in servers {
        let (name, client, peer) = (&server.name, server.address, peer_url(server));
        let plain = format!(
            "--name={name} --initial-cluster={everyone} --initial-cluster-state=existing
             --listen-client-urls=https://{client} --advertise-client-urls=https://{client}
             --listen-peer-urls={peer} --initial-advertise-peer-urls={peer}
             --client-cert-auth --peer-client-cert-auth --pre-vote
             --snapshot-count=1000 --auto-compaction-mode=revision --auto-compaction-retention=10000"
        );
        let mut arguments = Vec::from_iter(plain.split_whitespace().map(String::from));
        arguments.push(format!("--data-dir={}", server.data_dir.display()));
        for (flag, file) in
            [("trusted-ca", &files.authority), ("cert", &files.certificate), ("key", &files.key)]
        {
            arguments.extend(["", "peer-"].map(|side| format!("--{side}{flag}-file={}", file.display())));
        }
        server.set_command([], arguments);
    }
    Ok(())
}

/// A server with an old disk would vote having forgotten what it acknowledged, and nothing tells such a disk from a
/// sound one. So it joins as a new member, with nothing. The other two must be a majority for that to get through.
pub async fn replace(server: &LocalServer, others: &[LocalServer]) -> Result<()> {
    let url = peer_url(server);
    let attempt = || async {
        let members = etcdctl(others, &["member", "list"]).await?;
        if let Some((id, _)) = members.lines().find(|it| it.contains(&url)).and_then(|it| it.split_once(','))
        {
            etcdctl(others, &["member", "remove", id]).await?;
        }
        server.wipe()?;
        etcdctl(others, &["member", "add", &server.name, "--peer-urls", &url]).await
    };
    others[0].until(attempt).await.map(drop)
}

pub async fn wait_until_healthy(server: &LocalServer) -> Result<()> {
    server.until(|| etcdctl(std::slice::from_ref(server), &["endpoint", "health"])).await.map(drop)
}

fn peer_url(server: &LocalServer) -> String {
    format!("https://{}", server.peer_address())
}

async fn etcdctl(servers: &[LocalServer], arguments: &[&str]) -> Result<String> {
    let TlsFiles { authority, certificate, key } = tls_files(&servers[0]);
    let endpoints = Vec::from_iter(servers.iter().map(|it| format!("https://{}", it.address))).join(",");
    let mut command = Command::new(servers[0].program.with_file_name("etcdctl"));
    command.env("ETCDCTL_ENDPOINTS", endpoints).args(arguments);
    command.envs([("ETCDCTL_CACERT", authority), ("ETCDCTL_CERT", certificate), ("ETCDCTL_KEY", key)]);
    run(&mut command, CALL_TIMEOUT).await
}
