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
    let node = cluster.node(trainer)?.clone();
    let behind = move_behind(&node, config::read(&node.config)?).await?.listen;
    let listener = TcpListener::bind(&node.address).await?;
    cluster.start(trainer, Lifetime::Tethered)?;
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
