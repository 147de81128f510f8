//! A member that hangs up on whichever coordinator leads, and answers the standbys. Each standby then
//! seems to reach more members than the leader does.

use std::{fs, net::SocketAddr};

use charter::Role;
use cluster::config;
use local::{Lifetime, LocalCluster, LocalNode};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
};
use tokio_util::task::AbortOnDropHandle;

use super::wiring::move_behind;

/// Restarts the named trainer or embedder behind a filter, which works until the handle is dropped.
pub async fn snub_the_leader(
    cluster: &mut LocalCluster,
    trainer: &str,
) -> anyhow::Result<AbortOnDropHandle<()>> {
    let (listener, behind) = stand_before(cluster, trainer).await?;
    let coordinators: Vec<_> =
        cluster.nodes.iter().filter(|it| it.role == Role::Coordinator).cloned().collect();
    Ok(AbortOnDropHandle::new(tokio::spawn(async move {
        while let Ok((mut caller, from)) = listener.accept().await {
            let Some(coordinator) =
                coordinators.iter().find(|it| has_socket(it, from) == Some(true)).cloned()
            else {
                continue;
            };
            tokio::spawn(async move {
                if coordinator.metric("tribunal_coordinator_leading").await == Some(0.0)
                    && let Ok(mut trainer) = TcpStream::connect(behind).await
                {
                    copy_bidirectional(&mut caller, &mut trainer).await.ok();
                }
            });
        }
    })))
}

/// The same for a line that loses one coordinator's packets: that one hears nothing, not even a refusal.
pub async fn ignore_a_coordinator(
    cluster: &mut LocalCluster,
    name: &str,
    coordinator: LocalNode,
) -> anyhow::Result<AbortOnDropHandle<()>> {
    let (listener, behind) = stand_before(cluster, name).await?;
    Ok(AbortOnDropHandle::new(tokio::spawn(async move {
        while let Ok((mut caller, from)) = listener.accept().await {
            let is_ignored = has_socket(&coordinator, from) == Some(true);
            tokio::spawn(async move {
                if is_ignored {
                    tokio::io::copy(&mut caller, &mut tokio::io::sink()).await.ok();
                } else if let Ok(mut node) = TcpStream::connect(behind).await {
                    copy_bidirectional(&mut caller, &mut node).await.ok();
                }
            });
        }
    })))
}

/// Restarts the node elsewhere. Returns a listener at its address, and where it now is.
async fn stand_before(cluster: &mut LocalCluster, name: &str) -> anyhow::Result<(TcpListener, SocketAddr)> {
    let node = cluster.node(name)?.clone();
    let behind = move_behind(&node, config::read(&node.config)?).await?.listen;
    let listener = TcpListener::bind(&node.address).await?;
    cluster.start(name, Lifetime::Tethered)?;
    Ok((listener, behind))
}

/// A real member would tell the coordinators apart by their addresses. Here they share one.
fn has_socket(node: &LocalNode, local: SocketAddr) -> Option<bool> {
    let (table, port) = (fs::read_to_string("/proc/net/tcp").ok()?, format!(":{:04X}", local.port()));
    let rows = table.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
    let sockets: Vec<_> =
        rows.filter(|row| row[1].ends_with(&port)).map(|row| format!("socket:[{}]", row[9])).collect();
    let open = fs::read_dir(format!("/proc/{}/fd", node.running()?.as_raw_pid())).ok()?;
    let mut targets = open.filter_map(|file| fs::read_link(file.ok()?.path()).ok());
    Some(targets.any(|target| sockets.iter().any(|socket| target.as_os_str() == socket.as_str())))
}
