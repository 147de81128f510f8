use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use clap::Args;
use tokio::net::TcpListener;

#[derive(Args)]
pub struct Relay {
    /// Where the other servers connect, which is Garage's `rpc_public_addr`
    #[arg(long)]
    listen: SocketAddr,
    /// The server on this machine, at its `rpc_bind_addr`
    #[arg(long)]
    to: SocketAddr,
    /// End when this process does, which must be the parent. A trial has nothing else to stop it
    #[arg(long, hide = true)]
    parent: Option<u32>,
}

impl Relay {
    pub async fn run(self) -> Result<()> {
        let Self { listen, to, parent } = self;
        let is_loop = listen.port() == to.port()
            && (listen.ip() == to.ip() || listen.ip().is_unspecified() || to.ip().is_unspecified());
        ensure!(!is_loop, "--to must be another address than --listen");
        if let Some(parent) = parent {
            #[cfg(target_os = "linux")]
            rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
            ensure!(std::os::unix::process::parent_id() == parent, "its server has already ended");
        }
        tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).init();
        let listener =
            TcpListener::bind(listen).await.with_context(|| format!("cannot listen on {listen}"))?;
        match cluster::net::relay(listener, to).await {}
    }
}
