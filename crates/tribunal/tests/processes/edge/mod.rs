//! What the nodes do with callers who are unwelcome, slow, too many, or malicious.

mod connections;
mod cutoffs;
mod floods;
mod mutations;
mod overload;
mod proxy;
mod prying;
mod refusals;
mod security;
mod silent_store;
mod strangers;
mod tokens;
mod withdrawal;

use bytes::Bytes;
use charter::CustomerId;
use client::Client;
use cluster::{
    config::Limits,
    identity::{Identity, Peer},
    net::{self, Channel},
};
use http::StatusCode;
use serde_json::json;

use crate::support::*;

const H2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

/// One node of each role, with a version being served.
async fn serving(adjust: impl FnOnce(&mut Limits)) -> Consortium {
    let consortium = Consortium::up_with(small_world(), |settings| {
        settings.replicas = 1;
        adjust(&mut settings.limits);
    })
    .await;
    consortium.train().await;
    consortium
}

fn address(consortium: &Consortium, node: &str) -> String {
    consortium.nodes(node)[0].address.clone()
}

fn identity(consortium: &Consortium, node: &str) -> Identity {
    consortium.nodes(node)[0].identity().unwrap()
}

/// A line to one node, with the real keys of another.
fn line(consortium: &Consortium, from: &str, to: &str) -> Channel {
    let expected: Peer = identity(consortium, to).peer();
    net::channel(&identity(consortium, from), &address(consortium, to), expected).unwrap()
}

async fn record(consortium: &Consortium) -> commit::Record {
    let config = consortium.cluster.operator_config().unwrap().ledger;
    let ledger = cluster::ledger::Ledger::connect(&config, &identity(consortium, "gateway")).unwrap();
    cluster::wire::document(&ledger.get("record").await.unwrap().unwrap().value).unwrap()
}

fn single(customer: CustomerId, explain: bool) -> Bytes {
    json!({"customer_id": customer.to_string(), "explain": explain}).to_string().into()
}

fn batch(customers: &[CustomerId], explain: bool) -> Bytes {
    let ids: Vec<_> = customers.iter().map(CustomerId::to_string).collect();
    json!({"customer_ids": ids, "explain": explain}).to_string().into()
}

async fn status(client: &Client, path: &str, body: Bytes) -> StatusCode {
    client.post(0, path, body).await.unwrap().0
}

/// A request as HTTP/1.1 puts it on the wire.
fn post(path: &str, token: &str, body: &[u8]) -> Vec<u8> {
    let length = body.len();
    let head = format!(
        "POST {path} HTTP/1.1\r\nhost: gateway\r\nauthorization: Bearer {token}\r\ncontent-length: {length}\r\n\r\n"
    );
    [head.as_bytes(), body].concat()
}

/// A request as HTTP/2 frames, with no compression.
fn h2_post(stream: u32, path: &str, token: &str, body: &[u8]) -> Vec<u8> {
    let frame = |kind: u8, flags: u8, payload: &[u8]| {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
    };
    let authorization = format!("Bearer {token}");
    let headers =
        [(":method", "POST"), (":scheme", "http"), (":path", path), ("authorization", &authorization)];
    let literal = |(name, value): (&str, &str)| {
        [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
    };
    [frame(1, 4, &headers.map(literal).concat()), frame(0, 1, body)].concat()
}
