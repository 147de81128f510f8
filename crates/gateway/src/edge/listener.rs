//! The clients' connections: their TLS, their number, and the threads that serve them.

use std::{io, thread};

use cluster::{
    identity::Key,
    net::{PublicListener, Tls},
};
use tokio::{
    net::TcpListener,
    runtime::{Builder, Handle},
};

pub const CLIENTS_THREADS: &str = "clients";
/// There is one thread for handshakes to this many cores, so that a flood of hellos can take no more.
const CORES_PER_HANDSHAKE_THREAD: usize = 4;

pub fn open(socket: TcpListener, tls: Option<Key>, max_connections: usize) -> anyhow::Result<PublicListener> {
    let cores = Handle::current().metrics().num_workers();
    Ok(PublicListener {
        socket,
        tls: tls
            .map(|key| Tls::on_own_threads(key, cores.div_ceil(CORES_PER_HANDSHAKE_THREAD)))
            .transpose()?,
        max_connections,
        runtimes: (0..cores).map(|_| own_thread(CLIENTS_THREADS)).collect::<Result<_, _>>()?,
        runtime_for_floods: Some(own_thread("floods")?),
    })
}

/// Clients get threads of their own, for as long as the process lives. However many queue there, the
/// members' replies and the lease's renewals do not queue behind them.
pub fn own_thread(name: &str) -> io::Result<Handle> {
    // The log's thread wakes synced answers through the global queue. Checking it first sends them before new work.
    let runtime = Builder::new_current_thread().global_queue_interval(1).enable_all().build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new().name(name.into()).spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(handle)
}
