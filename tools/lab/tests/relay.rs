use std::time::{Duration, Instant};

use lab::relay::{Flow, Relay};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::timeout,
};

const A_WHILE: Duration = Duration::from_millis(100);

async fn connection() -> (Relay, TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let relay = Relay::start("127.0.0.1:0".parse().unwrap(), listener.local_addr().unwrap()).unwrap();
    let client = TcpStream::connect(relay.address()).await.unwrap();
    (relay, client, listener.accept().await.unwrap().0)
}

#[tokio::test]
async fn a_one_way_cut_holds_back_bytes_and_the_hang_up_until_it_heals() {
    let (relay, mut client, mut server) = connection().await;
    relay.set(Flow::Cut, Flow::Open);
    client.write_u8(1).await.unwrap();
    client.shutdown().await.unwrap();
    server.write_u8(2).await.unwrap();
    assert_eq!(client.read_u8().await.unwrap(), 2);
    assert!(timeout(A_WHILE, server.read_u8()).await.is_err());

    relay.set(Flow::Open, Flow::Open);
    let mut heard = Vec::new();
    server.read_to_end(&mut heard).await.unwrap();
    assert_eq!(heard, [1]);
}

#[tokio::test]
async fn delayed_bytes_arrive_late_and_whole() {
    let (relay, mut client, mut server) = connection().await;
    relay.set(Flow::Open, Flow::Delayed(A_WHILE));
    let (said, began): (Vec<_>, _) = ((0..1_000_000).map(|at| (at % 251) as u8).collect(), Instant::now());
    let mut heard = vec![0; said.len()];
    tokio::try_join!(server.write_all(&said), client.read_exact(&mut heard)).unwrap();
    assert!(heard == said && began.elapsed() >= A_WHILE);
}
