//! Embedders and gateways come and go, and clients do not notice.

use std::cell::Cell;

use futures::future::join_all;
use lab::relay::Flow;
use rustix::process::Signal;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::scene::{BOTH, Scene};
use crate::support::{eventually, outlast_presence};

/// How many requests are under way when a gateway is killed.
const LANES: usize = 6;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn losing_pausing_or_cutting_off_one_embedder_of_each_member_degrades_nothing() {
    let mut scene = Scene::up().await;
    let both_ways = scene.wire("payroll-embedder-0").await;
    let one_way = scene.wire("retailer-embedder-1").await;
    scene.in_use("payroll-embedder-0").await;
    scene.in_use("retailer-embedder-1").await;

    let watch = scene.watch(BOTH);
    scene.sample(BOTH).await;
    scene.signal("insurer-embedder-0", Signal::STOP);
    both_ways.cut();
    one_way.set(Flow::Open, Flow::Cut);
    scene.kill("telecom-embedder-1").await;
    scene.stop("bank-embedder-0").await;
    outlast_presence().await;
    scene.heard(watch).await.assert_full();

    // Each comes back into use by itself, and can then stand in for its sibling.
    scene.signal("insurer-embedder-0", Signal::CONT);
    [&both_ways, &one_way].iter().for_each(|wiring| wiring.heal());
    scene.start("telecom-embedder-1");
    scene.start("bank-embedder-0");
    for returned in ["insurer-embedder-0", "telecom-embedder-1", "payroll-embedder-0"] {
        scene.in_use(returned).await;
    }
    let watch = scene.watch(BOTH);
    for sibling in ["insurer-embedder-1", "telecom-embedder-0", "payroll-embedder-1"] {
        scene.kill(sibling).await;
    }
    outlast_presence().await;
    scene.heard(watch).await.assert_full();
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn embedders_and_gateways_are_added_and_removed_while_running() {
    let mut scene = Scene::up().await;
    scene.add("telecom-embedder-2", "telecom-embedder-0").await;
    scene.add("bank-gateway-2", "bank-gateway-0").await;
    scene.settle(&[2]).await;
    scene.in_use("telecom-embedder-2").await;

    let watch = scene.watch(&[2]);
    for old in ["telecom-embedder-0", "telecom-embedder-1", "bank-gateway-0", "bank-gateway-1"] {
        scene.stop(old).await;
    }
    outlast_presence().await;
    scene.publish(&["refresh"]).await;
    let heard = scene.heard(watch).await;
    heard.assert_full();
    assert_eq!(heard.versions(), [1, 2]);
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_answers_what_it_has_taken_on_before_it_stops_and_a_killed_one_costs_a_retry() {
    let mut scene = Scene::up().await;
    let gateway = scene.nodes("gateway-0").remove(0);

    // The request is known to be under way once the gateway has asked for its body.
    let (body, token) = (format!(r#"{{"customer_id":"{}"}}"#, scene.world.customer(1)), &scene.cluster.token);
    let head = format!(
        "POST /v1/score HTTP/1.1\r\nhost: gateway\r\nauthorization: Bearer {token}\r\n\
         expect: 100-continue\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    let (mut socket, mut reply) = (TcpStream::connect(&gateway.address).await.unwrap(), String::new());
    socket.write_all(head.as_bytes()).await.unwrap();
    socket.read_u8().await.unwrap();
    gateway.signal(Signal::TERM);
    eventually("the gateway is not ready", async || !gateway.is_ready().await).await;
    socket.write_all(body.as_bytes()).await.unwrap();
    socket.read_to_string(&mut reply).await.unwrap();
    assert!(reply.contains("200 OK") && reply.contains(r#""missing":[]"#), "{reply}");

    scene.stop("gateway-0").await;
    scene.start("gateway-0");
    scene.settle(BOTH).await;
    let answered = async || gateway.metric("tribunal_request_seconds_count").await.unwrap_or(0.0);
    // `load` would shed whatever a busy machine makes late, and this client gives nothing up.
    let (client, customers, is_killed) = (scene.client(), scene.customers(), Cell::new(false));
    let keep_asking = async |lane: usize| {
        let (mut customers, mut left) = (customers.iter().skip(lane).step_by(LANES).cycle(), 900 / LANES);
        while left > 0 {
            left -= usize::from(is_killed.get());
            let answer = client.score(*customers.next().unwrap(), false).await.unwrap();
            assert!(answer.status.is_full(), "{answer:?}");
        }
    };
    let before = answered().await;
    let kill = async {
        eventually("the gateway is in use", async || answered().await > before).await;
        scene.kill("gateway-0").await;
        is_killed.set(true);
    };
    tokio::join!(join_all((0..LANES).map(keep_asking)), kill);
}
