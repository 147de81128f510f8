//! TLS for callers who have no certificate.
//!
//! Answering a hello takes a key exchange and a signature, and sending a recorded one again takes nothing. So the
//! callers' addresses take turns, and a flood from one delays another by one answer on each thread.
//! Nobody is turned away, since thousands of honest clients come from one host when a gateway dies, and all do from
//! behind a proxy.

use std::{
    hash::{BuildHasher, RandomState},
    io,
    net::IpAddr,
    sync::Arc,
};

use rustls::{NamedGroup, ServerConfig, crypto::CryptoProvider, server::Acceptor};
use tokio::{
    runtime::{Builder, Handle},
    sync::Semaphore,
    task::yield_now,
};
use tokio_rustls::{LazyConfigAcceptor, server::TlsStream};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    identity::{Key, provider, quick_provider},
    quota::meter::MeteredSocket,
};

/// Addresses are hashed to this many queues, so that any number of them takes the same memory.
const QUEUES: usize = 4096;

pub struct Tls {
    quick: Arc<ServerConfig>,
    /// For a caller that offers none of the quick key exchanges.
    slow: Arc<ServerConfig>,
    /// Handshakes run here. One costs as much as many requests, and when a gateway dies, all its
    /// clients arrive at the others at once.
    runtime: Handle,
    /// These semaphores are fair, so each is a queue.
    queues: Arc<[Semaphore]>,
    hasher: RandomState,
}

impl Tls {
    /// Runs handshakes on a runtime that may have other work, so one address gets only one of its threads at a time.
    pub fn new(key: Key, runtime: Handle) -> Result<Self, rustls::Error> {
        Self::with_turns(key, runtime, 1)
    }

    /// Starts so many threads for handshakes alone, which last as long as the process. One address may use them all.
    pub fn on_own_threads(key: Key, threads: usize) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("handshakes")
            .enable_all()
            .build()?;
        Self::with_turns(key, Box::leak(Box::new(runtime)).handle().clone(), threads)
            .map_err(io::Error::other)
    }

    fn with_turns(key: Key, runtime: Handle, turns_at_once: usize) -> Result<Self, rustls::Error> {
        let config = |provider: CryptoProvider| {
            let mut config = ServerConfig::builder_with_provider(provider.into())
                .with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_cert_resolver(Arc::new(key.clone()));
            config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
            Ok::<_, rustls::Error>(Arc::new(config))
        };
        let (quick, slow) = (config(quick_provider())?, config(provider())?);
        let queues = (0..QUEUES).map(|_| Semaphore::new(turns_at_once)).collect();
        Ok(Self { quick, slow, runtime, queues, hasher: RandomState::new() })
    }

    pub(super) async fn accept(
        &self,
        socket: MeteredSocket,
        from: IpAddr,
    ) -> Option<TlsStream<MeteredSocket>> {
        let (quick, slow, queues) = (self.quick.clone(), self.slow.clone(), self.queues.clone());
        let queue = match from.to_canonical() {
            IpAddr::V4(host) => self.hasher.hash_one(host),
            // One host may have a whole network of these.
            IpAddr::V6(host) => self.hasher.hash_one(&host.octets()[..8]),
        };
        let handshake = async move {
            let hello = LazyConfigAcceptor::new(Acceptor::default(), socket).await.ok()?;
            let turn = queues[queue as usize % QUEUES].acquire().await;
            // Every other address that waits has its turn before this one has another.
            yield_now().await;
            if hello.io.peer_has_hung_up() {
                return None;
            }
            let is_quick =
                |group: &NamedGroup| quick.crypto_provider().kx_groups.iter().any(|it| it.name() == *group);
            let offers_quick = hello.client_hello().named_groups().is_none_or(|all| all.iter().any(is_quick));
            let rest = hello.into_stream(if offers_quick { quick } else { slow });
            drop(turn);
            rest.await.ok()
        };
        AbortOnDropHandle::new(self.runtime.spawn(handshake)).await.ok()?
    }
}
