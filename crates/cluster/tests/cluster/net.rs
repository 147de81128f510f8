use std::{future::pending, sync::Arc};

use axum::{Router, routing::get};
use cluster::net;
use futures::future::try_join_all;
use tokio::{
    net::TcpStream,
    sync::{Barrier, Semaphore},
};

use crate::consortium::*;

#[tokio::test]
async fn a_channel_finds_a_node_that_came_back() {
    let consortium = Consortium::new();
    let node = Node::start(consortium.identity(EMBEDDER));
    let (address, channel) = (node.address, node.channel(&consortium.identity(GATEWAY), EMBEDDER));
    call(&channel, "/who").await.unwrap();

    node.stop().await;
    call(&channel, "/who").await.unwrap_err();
    Node::serve(net::listen(address).unwrap(), consortium.identity(EMBEDDER), Router::new());
    call(&channel, "/who").await.unwrap();
}

#[tokio::test]
async fn idle_sockets_do_not_keep_a_peer_out() {
    let consortium = Consortium::new();
    let node = Node::start(consortium.identity(EMBEDDER));
    let _idle = try_join_all((0..400).map(|_| TcpStream::connect(node.address))).await.unwrap();
    call(&node.channel(&consortium.identity(GATEWAY), EMBEDDER), "/who").await.unwrap();
}

#[tokio::test]
async fn four_thousand_calls_fit_in_one_connection() {
    const CALLS: usize = 4000;
    let consortium = Consortium::new();
    let all_arrived = Arc::new(Barrier::new(CALLS));
    let meet = get(async move || {
        all_arrived.wait().await;
    });
    let node =
        Node::serve(listen_anywhere().0, consortium.identity(EMBEDDER), Router::new().route("/", meet));
    let channel = node.channel(&consortium.identity(GATEWAY), EMBEDDER);
    try_join_all((0..CALLS).map(|_| call(&channel, "/"))).await.unwrap();
}

#[tokio::test]
async fn shutdown_finishes_calls_in_flight_but_does_not_wait_for_ever() {
    let consortium = Consortium::new();
    let arrived = Arc::new(Semaphore::new(0));
    let (listener, address) = listen_anywhere();
    let (slow, stuck) = (arrived.clone(), arrived.clone());
    let until_closed = async move || {
        slow.add_permits(1);
        while TcpStream::connect(address).await.is_ok() {}
    };
    let for_ever = async move || {
        stuck.add_permits(1);
        pending::<()>().await
    };
    let router = Router::new().route("/slow", get(until_closed)).route("/stuck", get(for_ever));
    let node = Node::serve(listener, consortium.identity(EMBEDDER), router);
    let channel = node.channel(&consortium.identity(GATEWAY), EMBEDDER);
    let stop = async {
        drop(arrived.acquire_many(2).await);
        node.stop().await;
    };
    let (slow, stuck, ()) = tokio::join!(call(&channel, "/slow"), call(&channel, "/stuck"), stop);
    slow.unwrap();
    stuck.unwrap_err();
}

#[tokio::test]
async fn errors_name_the_address() {
    let (_taken, address) = listen_anywhere();
    assert!(net::listen(address).unwrap_err().to_string().contains(&address.to_string()));
    let error = net::channel(&Consortium::new().identity(GATEWAY), "portless", EMBEDDER).unwrap_err();
    assert!(error.to_string().contains("portless"));
}

#[tokio::test]
async fn a_node_waits_for_a_port_that_its_forerunner_still_holds() {
    let forerunner = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = forerunner.local_addr().unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(200));
        drop(forerunner);
    });
    cluster::net::listen(address).unwrap();
}
