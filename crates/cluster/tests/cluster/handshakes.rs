//! How a public listener answers hellos. The test of their order turns both runtimes by hand, so it times nothing.

use std::{
    io::{Read, Write},
    net::{Shutdown, SocketAddr, TcpStream},
    sync::Arc,
    time::Duration,
};

use charter::Role;
use cluster::{
    identity::{Authority, Key, provider},
    net::{PublicListener, Tls},
};
use rustls::{
    crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519},
    pki_types::{CertificateDer, pem::PemObject},
};
use socket2::{Domain, Socket, Type};
use tokio::{runtime::Builder, task::yield_now, time::sleep};
use tokio_util::sync::CancellationToken;

use crate::consortium::listen_anywhere;

const FLOOD: usize = 100;

/// Sends a hello from this address on loopback.
fn greet(server: SocketAddr, host: u8) -> TcpStream {
    let config = rustls::ClientConfig::builder_with_provider(provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(rustls::RootCertStore::empty())
        .with_no_client_auth();
    let mut client =
        rustls::ClientConnection::new(Arc::new(config), "localhost".try_into().unwrap()).unwrap();
    let mut hello = Vec::new();
    client.write_tls(&mut hello).unwrap();

    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, host], 0)).into()).unwrap();
    socket.connect(&server.into()).unwrap();
    let mut stream = TcpStream::from(socket);
    stream.write_all(&hello).unwrap();
    stream.set_nonblocking(true).unwrap();
    stream
}

fn is_answered(stream: &TcpStream) -> bool {
    stream.peek(&mut [0]).is_ok_and(|bytes| bytes > 0)
}

#[test]
fn addresses_take_turns_and_a_caller_that_has_left_gets_no_answer() {
    let [clients, handshakes] = [(); 2].map(|()| Builder::new_current_thread().enable_all().build().unwrap());
    let key =
        Key::new(&Authority::generate("bank").unwrap().issue("gateway", Role::Gateway).unwrap()).unwrap();
    let (socket, server) = clients.block_on(async { listen_anywhere() });
    let tls = Some(Tls::new(key, handshakes.handle().clone()).unwrap());
    let listener = PublicListener {
        socket,
        tls,
        max_connections: 1000,
        runtimes: vec![clients.handle().clone()],
        runtime_for_floods: None,
    };
    clients.spawn(listener.serve(axum::Router::new(), CancellationToken::new()));

    let mut leaver = greet(server, 2);
    leaver.shutdown(Shutdown::Write).unwrap();
    let flood: Vec<_> = (0..FLOOD).map(|_| greet(server, 2)).collect();
    // Two, since one address may happen to share the flood's queue.
    let latecomers = [greet(server, 3), greet(server, 4)];
    clients.block_on(async {
        while handshakes.metrics().num_alive_tasks() < FLOOD + 3 {
            sleep(Duration::from_millis(10)).await;
        }
        sleep(Duration::from_millis(100)).await;
    });

    let answer_until = |is_done: &dyn Fn() -> bool| {
        handshakes.block_on(async {
            while !is_done() {
                yield_now().await;
            }
        });
    };
    answer_until(&|| latecomers.iter().any(is_answered));
    let ahead = flood.iter().filter(|stream| is_answered(stream)).count();
    assert!(ahead < FLOOD / 2, "{ahead} of the flood were answered first");
    answer_until(&|| flood.iter().all(is_answered));
    assert!(!leaver.read(&mut [0]).is_ok_and(|bytes| bytes > 0));
}

#[tokio::test]
async fn a_caller_gets_a_quick_key_exchange_unless_it_offers_none() {
    let authority = Authority::generate("bank").unwrap();
    let key = Key::new(&authority.issue_for_host("gateway", "localhost").unwrap()).unwrap();
    let (socket, server) = listen_anywhere();
    let listener = PublicListener {
        socket,
        tls: Some(Tls::on_own_threads(key, 2).unwrap()),
        max_connections: 1000,
        runtimes: vec![tokio::runtime::Handle::current()],
        runtime_for_floods: None,
    };
    tokio::spawn(listener.serve(axum::Router::new(), CancellationToken::new()));

    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.certificate_pem().as_bytes()).unwrap()).unwrap();
    for (offered, agreed) in [
        (vec![X25519, SECP256R1, SECP384R1], X25519),
        (vec![SECP384R1, X25519, SECP256R1], X25519),
        (vec![SECP384R1, SECP256R1], SECP256R1),
        (vec![SECP384R1], SECP384R1),
    ] {
        let provider = rustls::crypto::CryptoProvider { kx_groups: offered, ..provider() };
        let config = rustls::ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots.clone())
            .with_no_client_auth();
        let socket = tokio::net::TcpStream::connect(server).await.unwrap();
        let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
        let stream = connector.connect("localhost".try_into().unwrap(), socket).await.unwrap();
        assert_eq!(stream.get_ref().1.negotiated_key_exchange_group().unwrap().name(), agreed.name());
    }
}
