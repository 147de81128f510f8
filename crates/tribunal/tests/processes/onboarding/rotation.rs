//! The runbook's rotations and an amendment, under traffic that must not notice.

use std::fs;

use charter::{Role, Secret};
use client::{Client, Prediction};
use cluster::{
    identity::{Credentials, Expiry, Keys},
    net,
};
use local::LocalNode;

use crate::{
    serving::scene::{BOTH, Scene},
    support::*,
};

const EXPIRY: &str = "tribunal_certificate_expiry_timestamp_seconds";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn certificates_an_authority_and_the_cutoff_change_with_no_answer_lost() {
    let mut scene = Scene::up_with(|settings| settings.tls = true).await;
    let keys = scene.cluster.dir.join("keys/bank");
    let embedder = scene.nodes("bank-embedder-0").remove(0);
    let (old, watch) = (embedder.identity().unwrap(), scene.watch(BOTH));

    // Until the charter lists the new authority, a node keeps the certificate that others will accept.
    success(tribunal(&["keys", "new-authority", "--keys", text(&keys)]).await);
    let (files, before) = (config_of(&embedder).identity, embedder.metric(EXPIRY).await);
    let sound = [&files.certificate, &files.key].map(|file| fs::read_to_string(file).unwrap());
    install(&files.certificate, &Keys::open(&keys).unwrap().issue("early", Role::Embedder, 100).unwrap());
    eventually("it objects", async || embedder.log().contains("no authority in the charter")).await;
    assert_eq!(embedder.metric(EXPIRY).await, before);
    let [certificate_pem, key_pem] = sound;
    install(&files.certificate, &Credentials { certificate_pem, key_pem });

    amend(&scene, &["--set", "cutoff=0.3"]).await;
    scene.heard(watch).await.assert_full();
    restart(&mut scene, 0).await;
    // Half-way, the two charters meet: a probe says so, and scoring goes on.
    let (sibling, peer) = (scene.nodes("bank-embedder-1").remove(0), old.peer());
    assert!(!net::probe(&old, &embedder.address, peer).await.unwrap().same_charter);
    assert!(net::probe(&old, &sibling.address, peer).await.unwrap().same_charter);
    restart(&mut scene, 1).await;

    let watch = scene.watch(BOTH);
    let (pids, issuer) = (pids_of(&scene), Keys::open(&keys).unwrap());
    let mut expiries = Vec::new();
    for node in scene.nodes("bank-") {
        let (config, credentials) = (config_of(&node), issuer.issue(&node.name, node.role, 100).unwrap());
        install(&config.identity.certificate, &credentials);
        let mut first = Expiry::of_pem(&credentials.certificate_pem).unwrap();
        if let Some(https) = config.role.https() {
            let credentials = issuer.issue_https(&node.name, vec!["127.0.0.1".into()], 50).unwrap();
            install(&https.certificate, &credentials);
            first = Expiry::of_pem(&credentials.certificate_pem).unwrap();
        }
        expiries.push((node, first.unix_seconds as f64));
    }
    let operator = scene.cluster.operator_config().unwrap().identity;
    install(&operator.certificate, &issuer.issue("operator", Role::Operator, 100).unwrap());
    for (node, expiry) in expiries {
        eventually("it has the new certificate", async || node.metric(EXPIRY).await == Some(expiry)).await;
    }
    assert_eq!(pids_of(&scene), pids);

    // With the old authority gone from the card, clients and nodes accept only the new certificates.
    success(tribunal(&["keys", "retire-authority", "--keys", text(&keys)]).await);
    for gateway in BOTH {
        let client = Client::new(scene.gateways()).unwrap();
        assert!(client.post(*gateway, "/v1/score", "{}".into()).await.is_ok());
    }
    amend(&scene, &[]).await;
    scene.heard(watch).await.assert_full();
    restart(&mut scene, 0).await;
    restart(&mut scene, 1).await;
    let telecom = scene.nodes("telecom-embedder-0").remove(0);
    let peer = telecom.identity().unwrap().peer();
    assert!(net::probe(&embedder.identity().unwrap(), &telecom.address, peer).await.is_ok());
    assert!(net::probe(&old, &telecom.address, peer).await.is_err(), "the retired authority still counts");

    // A version keeps the terms that it was made under. The next has the new ones.
    let declines_above = async |scene: &Scene, cutoff: f64| {
        let answers = scene.answers().await;
        answers.iter().all(|it| (it.prediction == Some(Prediction::Decline)) == (it.risk.unwrap() > cutoff))
    };
    assert!(declines_above(&scene, 0.12).await && !declines_above(&scene, 0.3).await);
    scene.reconnect();
    scene.publish(&["refresh"]).await;
    scene.settle(BOTH).await;
    assert!(declines_above(&scene, 0.3).await);
    scene.publish(&["rollback"]).await;
    scene.settle(BOTH).await;
    assert!(declines_above(&scene, 0.12).await);
    scene.check().await;
}

fn pids_of(scene: &Scene) -> Vec<Option<rustix::process::Pid>> {
    scene.cluster.nodes.iter().map(LocalNode::running).collect()
}

pub fn install(certificate: &std::path::Path, credentials: &Credentials) {
    fs::write(certificate, &credentials.certificate_pem).unwrap();
    fs::write(certificate.with_extension("key"), &credentials.key_pem).unwrap();
}

/// Puts the bank's present card in the charter, and has everyone sign.
pub async fn amend(consortium: &Consortium, changes: &[&str]) {
    let dir = &consortium.cluster.dir;
    let [charter, next, card] =
        ["charter.toml", "next.toml", "keys/bank/card.toml"].map(|name| dir.join(name));
    let command = ["charter", "amend", text(&charter), "--card", text(&card), "--out", text(&next)];
    success(tribunal(&[&command, changes].concat()).await);
    for keys in fs::read_dir(dir.join("keys")).unwrap() {
        success(tribunal(&["charter", "sign", text(&next), "--keys", text(&keys.unwrap().path())]).await);
    }
    for kind in ["toml", "signatures"] {
        fs::rename(next.with_extension(kind), charter.with_extension(kind)).unwrap();
    }
}

/// Gives a member new keys, as the runbook says, and starts every node, which must all be down.
pub async fn replace_secret(consortium: &mut Consortium, member: &str) {
    replace_secret_by(consortium, member, 99).await;
}

/// Each seed gives another secret.
pub async fn replace_secret_by(consortium: &mut Consortium, member: &str, seed: u64) {
    let folder = consortium.cluster.dir.join("keys").join(member);
    for file in ["secret.toml", "authority.key", "authority.crt", "card.toml"] {
        fs::remove_file(folder.join(file)).unwrap();
    }
    let keys = Keys::create(&folder, member, Secret::of_trial(seed, member)).unwrap();
    amend(consortium, &["--card", text(&keys.card_file())]).await;
    for node in consortium.cluster.nodes.iter().filter(|node| node.member == member) {
        install(&config_of(node).identity.certificate, &keys.issue(&node.name, node.role, 100).unwrap());
    }
    if member == "bank" {
        let operator = consortium.cluster.operator_config().unwrap().identity;
        install(&operator.certificate, &keys.issue("operator", Role::Operator, 100).unwrap());
    }
    consortium.start("");
    consortium.ready("").await;
}

/// Restarts one replica of everything. Every gateway that is not itself restarting must answer in full.
pub async fn restart(scene: &mut Scene, replica: usize) {
    let (gateway, others): (Vec<_>, Vec<_>) =
        scene.nodes(&format!("-{replica}")).into_iter().partition(|node| node.role == Role::Gateway);
    for (wave, serving) in [(others, BOTH), (gateway, &[1 - replica])] {
        let watch = scene.watch(serving);
        wave.iter().for_each(|node| node.signal(rustix::process::Signal::TERM));
        eventually("they drain", async || wave.iter().all(|node| node.running().is_none())).await;
        // From here on, only the other replica's embedders can keep the members present.
        outlast_presence().await;
        wave.iter().for_each(|node| scene.start(&node.name));
        for node in &wave {
            scene.ready(&node.name).await;
        }
        scene.heard(watch).await.assert_full();
    }
}
