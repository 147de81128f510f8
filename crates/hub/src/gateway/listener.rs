//! The clients' connections: TLS, a bound on their number, and an end to those that only sit there.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Context;
use axum::Router;
use cluster::config::HttpsConfig;
use futures::TryFutureExt;
use hyper::service::{Service, service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto::Builder,
    service::TowerToHyperService,
};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpListener,
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// A connection is closed after this many checks without an answer to a token's holder. When
/// connections are scarce, one is enough.
const IDLE_CHECKS: u32 = 120;
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(2);
const DRAIN_PATIENCE: Duration = Duration::from_secs(2);

pub struct Listener {
    socket: TcpListener,
    tls: Option<TlsAcceptor>,
    max_connections: usize,
}

struct Shared {
    routes: TowerToHyperService<Router>,
    http: Builder<TokioExecutor>,
    room: Arc<Semaphore>,
    scarce_below: usize,
    stopping: CancellationToken,
}

impl Listener {
    pub fn new(
        socket: TcpListener,
        tls: Option<&HttpsConfig>,
        max_connections: usize,
    ) -> anyhow::Result<Self> {
        let address = socket.local_addr()?;
        anyhow::ensure!(
            tls.is_some() || address.ip().is_loopback(),
            "plain HTTP is allowed on loopback only; give `role.gateway.tls` a certificate and a key to listen on {address}"
        );
        // The gateway's own sockets and files must always find a descriptor.
        let descriptors =
            rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX);
        let max_connections = max_connections.min((descriptors / 4 * 3) as usize);
        Ok(Self { socket, tls: tls.map(acceptor).transpose()?, max_connections })
    }

    /// Returns once `stopping` is cancelled and the requests under way are answered.
    pub async fn serve(self, routes: Router, stopping: CancellationToken) {
        let mut http = Builder::new(TokioExecutor::new());
        http.http1().max_buf_size(64 << 10);
        http.http2().max_concurrent_streams(4096);
        let room = Arc::new(Semaphore::new(self.max_connections));
        let (routes, scarce_below) = (TowerToHyperService::new(routes), self.max_connections.div_ceil(4));
        let shared =
            Arc::new(Shared { routes, http, room: room.clone(), scarce_below, stopping: stopping.clone() });
        stopping.run_until_cancelled(self.accept(shared)).await;
        drop(self.socket);
        timeout(DRAIN_PATIENCE, room.acquire_many(self.max_connections as u32)).await.ok();
    }

    async fn accept(&self, shared: Arc<Shared>) {
        while let Ok(place) = shared.room.clone().acquire_owned().await {
            let Ok((stream, _)) = self.socket.accept().await else {
                sleep(Duration::from_millis(10)).await;
                continue;
            };
            stream.set_nodelay(true).ok();
            let (shared, tls) = (shared.clone(), self.tls.clone());
            tokio::spawn(async move {
                match tls {
                    None => converse(stream, &shared).await,
                    Some(tls) => {
                        if let Ok(Ok(stream)) = timeout(HANDSHAKE_PATIENCE, tls.accept(stream)).await {
                            Box::pin(converse(stream, &shared)).await;
                        }
                    }
                }
                drop(place);
            });
        }
    }
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static, shared: &Shared) {
    let answered = Arc::new(AtomicBool::new(false));
    let service = service_fn(|request| {
        let (answered, is_application) = (answered.clone(), request.method() == hyper::Method::POST);
        shared.routes.call(request).inspect_ok(move |response| {
            if is_application && (response.status().is_success() || response.status().is_server_error()) {
                answered.store(true, Relaxed);
            }
        })
    });
    let mut connection = pin!(shared.http.serve_connection(TokioIo::new(stream), service));
    // A token of its own, since the parent's lock would be shared by every request.
    let stopping = shared.stopping.child_token();
    let idle = async {
        let mut checks = 0;
        while checks == 0 || checks < IDLE_CHECKS && shared.room.available_permits() >= shared.scarce_below {
            sleep(CHECK_EVERY).await;
            checks = if answered.swap(false, Relaxed) { 0 } else { checks + 1 };
        }
    };
    tokio::select! {
        biased;
        _ = connection.as_mut() => return,
        () = idle => {}
        () = stopping.cancelled() => {}
    }
    connection.as_mut().graceful_shutdown();
    timeout(CHECK_EVERY, connection).await.ok();
}

fn acceptor(config: &HttpsConfig) -> anyhow::Result<TlsAcceptor> {
    let HttpsConfig { certificate, key } = config;
    let chain = CertificateDer::pem_file_iter(certificate).and_then(Iterator::collect);
    let chain = chain.with_context(|| format!("cannot read certificates from {}", certificate.display()))?;
    let private = PrivateKeyDer::from_pem_file(key)
        .with_context(|| format!("cannot read a key from {}", key.display()))?;
    let mut tls = rustls::ServerConfig::builder_with_provider(cluster::identity::provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, private)
        .with_context(|| format!("cannot serve {} with {}", certificate.display(), key.display()))?;
    tls.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(Arc::new(tls).into())
}
