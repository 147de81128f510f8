//! Whether nodes answer, and hold the charter that we do.

use std::io::{self, ErrorKind};

use charter::Charter;
use client::Client;
use cluster::{
    config::WatchedNode,
    delays::{Cause, Delay},
    identity::{Expiry, Identity, Peer},
    net::{self, ProbeReply, metrics_page},
    release::{Incompatible, Release},
};

use crate::{Check, Finding, identity, report::Subject, with_grace};

/// Through its metrics port, which only its own member may be able to reach.
pub async fn watched(node: &WatchedNode, charter: &Charter) -> Finding {
    let (name, subject) = (&node.name, Check::Reachability.of(&node.name));
    let look = async || {
        let metrics = metrics_page(&node.metrics, "/metrics").await?.unwrap_or_default();
        let expiry = metrics.lines().find_map(|line| {
            line.strip_prefix("tribunal_certificate_expiry_timestamp_seconds ")?.parse::<f64>().ok()
        });
        let expiry = Expiry { unix_seconds: expiry.ok_or(io::Error::other("it is not a node"))? as i64 };
        let release = metrics.split_once("release=\"").and_then(|(_, rest)| rest.split('"').next());
        let release: Release = release.unwrap_or_default().parse()?;
        if release.check().is_ok() && metrics_page(&node.metrics, "/readyz").await?.is_none() {
            let fix = "mend any other failure first. It may also be loading a version: see its log";
            return Ok(subject.failed("it is running, but is not ready", fix));
        }
        Ok(answered(
            name,
            ProbeReply { same_charter: metrics.contains(&charter.digest().to_string()), expiry, release },
        ))
    };
    with_grace(async || look().await.unwrap_or_else(|error| silent(&subject, &node.metrics, &error))).await
}

/// By its own measure. A node that does not answer fails another check.
pub async fn slowness(node: &WatchedNode) -> Vec<Finding> {
    let page = metrics_page(&node.metrics, "/slow").await.ok().flatten().unwrap_or_default();
    let body = page.split_once("\r\n\r\n").unwrap_or_default().1;
    let delays: Vec<Delay> = cluster::wire::document(body.as_bytes()).unwrap_or_default();
    let finding = |it: &Delay| match it.cause {
        Cause::MirrorDisk | Cause::Intake if !it.peer.is_empty() => {
            Check::Speed.of(format!("the embedder at {}", it.peer)).warning(it, it.cause.fix())
        }
        _ => Check::Speed.of(&node.name).warning(it, it.cause.fix()),
    };
    delays.iter().map(finding).collect()
}

/// At the address where other members reach it.
pub async fn probe(identity: &Identity, name: &str, address: &str, peer: Peer) -> Finding {
    with_grace(async || match net::probe(identity, address, peer).await {
        Ok(reply) => answered(name, reply),
        Err(error) => silent(&Check::Reachability.of(name), address, &error),
    })
    .await
}

/// As a client would. An empty batch proves the certificate and the token, and scores nobody.
pub async fn gateway(client: &Client, index: usize, url: &str) -> Finding {
    let subject = Check::Reachability.of(url);
    with_grace(async || match client.post(index, "/v1/score/batch", r#"{"customer_ids": []}"#.into()).await {
        Ok((status, _)) if status.is_success() => subject.ok("it takes our token"),
        Ok((status, _)) => subject.failed(format!("it answers {status}"), "add our token to its `tokens` file"),
        Err(error) => subject.failed(
            error,
            "start or resume the gateway, and check that its HTTPS certificate names this host and has an authority that we trust",
        ),
    })
    .await
}

fn answered(name: &str, ProbeReply { same_charter, expiry, release }: ProbeReply) -> Finding {
    let certificate = identity::expiry(&Check::Certificate.of(name), expiry, identity::REISSUE);
    if let Err(refusal) = release.check() {
        Check::Reachability.of(name).failed(refusal, Incompatible::FIX)
    } else if !same_charter {
        let fix = "give it and us the same signed charter, and restart whichever had the old one";
        Check::Charter.of(name).failed("it is running under another charter than ours", fix)
    } else if certificate.fix.is_some() {
        certificate
    } else {
        Check::Reachability.of(name).ok(format!("it answers, under our charter, and runs release {release}"))
    }
}

fn silent(subject: &Subject, address: &str, error: &io::Error) -> Finding {
    match error.kind() {
        ErrorKind::ConnectionRefused => subject.failed(
            format!("it is down: nothing listens at {address}"),
            "start it. If it will not start, run `tribunal doctor --config` on its machine",
        ),
        ErrorKind::TimedOut => subject.failed(
            format!("it is paused, overloaded or cut off: {address} is silent"),
            "resume or restart it, and check its machine and the firewalls on the way",
        ),
        ErrorKind::InvalidData => subject.failed(
            format!("TLS with {address} fails: {error}"),
            "check that the address is right, that no certificate has expired, and that both ends' charters list both authorities",
        ),
        _ => subject.failed(format!("cannot ask {address}: {error}"), "check the address, and the network to it"),
    }
}
