use std::path::Path;

use bytes::Bytes;
use charter::Role;
use cluster::{
    identity::Peer,
    ledger::{Entry, Ledger, LedgerConfig, LedgerError, MAX_VALUE_BYTES, Revision, serve_embedded},
    net,
};
use futures::future::join_all;
use tokio::net::TcpListener;

use crate::consortium::*;

/// What every ledger must do. It starts and ends with `ledger` empty.
async fn conforms(ledger: &Ledger) {
    writes_hold_only_while_their_conditions_do(ledger).await;
    a_list_has_exactly_the_keys_with_the_prefix(ledger).await;
    the_largest_value_fits(ledger).await;
    no_racing_increment_is_lost(ledger).await;
    for entry in ledger.list("").await.unwrap() {
        assert!(ledger.delete(&entry.key, &[]).await.unwrap());
    }
    assert_eq!(ledger.list("").await.unwrap(), []);
}

async fn writes_hold_only_while_their_conditions_do(ledger: &Ledger) {
    let put = async |key, value: &'static str, unchanged: &[(&str, Revision)]| {
        ledger.put(key, value.into(), unchanged).await.unwrap()
    };
    assert_eq!(ledger.get("term").await.unwrap(), None);
    let first = put("term", "1", &[("term", Revision::ABSENT)]).await.unwrap();
    assert_eq!(put("term", "again", &[("term", Revision::ABSENT)]).await, None);
    let commit = put("commit", "", &[("term", first), ("commit", Revision::ABSENT)]).await.unwrap();
    let second = put("term", "2", &[("term", first)]).await.unwrap();
    assert!(Revision::ABSENT < first && first < commit && commit < second);

    assert_eq!(put("commit", "deposed", &[("commit", commit), ("term", first)]).await, None);
    assert!(!ledger.delete("commit", &[("term", first)]).await.unwrap());
    let untouched = Entry { key: "commit".into(), value: Bytes::new(), revision: commit };
    assert_eq!(ledger.get("commit").await.unwrap(), Some(untouched));

    assert!(ledger.delete("term", &[("term", second)]).await.unwrap());
    assert!(ledger.delete("term", &[]).await.unwrap());
    assert_eq!(put("term", "3", &[("term", second)]).await, None);
    assert!(put("term", "3", &[("term", Revision::ABSENT)]).await.unwrap() > second);
}

async fn a_list_has_exactly_the_keys_with_the_prefix(ledger: &Ledger) {
    for key in ["lease/é", "lease0", "lease/b", "lease", "lease/", "lease/a/1"] {
        ledger.put(key, key.into(), &[]).await.unwrap();
    }
    let entries = ledger.list("lease/").await.unwrap();
    assert!(entries.iter().map(|entry| &entry.key).eq(["lease/", "lease/a/1", "lease/b", "lease/é"]));
    assert!(entries.iter().all(|entry| entry.value == entry.key));
    assert_eq!(ledger.get("lease/a").await.unwrap(), None);
}

async fn the_largest_value_fits(ledger: &Ledger) {
    let value = Bytes::from(vec![7; MAX_VALUE_BYTES + 1]);
    assert!(matches!(ledger.put("large", value.clone(), &[]).await, Err(LedgerError::TooLarge { .. })));
    ledger.put("large", value.slice(1..), &[]).await.unwrap();
    assert!(ledger.get("large").await.unwrap().unwrap().value == value[1..]);
}

async fn no_racing_increment_is_lost(ledger: &Ledger) {
    let racer = async |name| {
        for _ in 0..10 {
            while !append(ledger, "race", name).await.unwrap() {}
        }
    };
    join_all((0..6).map(racer)).await;
    assert_eq!(ledger.get("race").await.unwrap().unwrap().value.len(), 60);
}

/// One compare-and-swap that adds a byte to a record.
async fn append(ledger: &Ledger, key: &str, byte: u8) -> Result<bool, LedgerError> {
    let found = ledger.get(key).await?;
    let (value, revision) =
        found.map_or((Bytes::new(), Revision::ABSENT), |entry| (entry.value, entry.revision));
    Ok(ledger.put(key, [&value[..], &[byte]].concat().into(), &[(key, revision)]).await?.is_some())
}

fn embedded(consortium: &Consortium, listener: TcpListener, file: &Path) -> Node {
    let (identity, file) = (consortium.identity(Peer { member: BANK, role: Role::Ledger }), file.to_owned());
    Node::spawn(listener, |listener, shutdown| async move {
        serve_embedded(listener, &identity, &file, shutdown).await.unwrap();
    })
}

#[tokio::test]
async fn the_embedded_ledger_conforms_and_remembers() {
    let (consortium, dir) = (Consortium::new(), tempfile::tempdir().unwrap());
    let ((listener, address), file) = (listen_anywhere(), dir.path().join("new/ledger"));
    let node = embedded(&consortium, listener, &file);
    let ledger = Ledger::connect(&LedgerConfig::embedded(address), &consortium.identity(GATEWAY)).unwrap();
    conforms(&ledger).await;

    let kept = ledger.put("kept", "1".into(), &[]).await.unwrap().unwrap();
    let deleted = ledger.put("deleted", "2".into(), &[]).await.unwrap().unwrap();
    ledger.delete("deleted", &[]).await.unwrap();
    node.stop().await;
    assert!(matches!(ledger.get("kept").await, Err(LedgerError::Unanswered(_))));

    embedded(&consortium, net::listen(address).unwrap(), &file);
    assert!(ledger.put("kept", "3".into(), &[("kept", kept)]).await.unwrap().unwrap() > deleted);
}

#[tokio::test]
async fn only_the_hub_and_its_operator_reach_the_embedded_ledger() {
    let (consortium, dir) = (Consortium::new(), tempfile::tempdir().unwrap());
    let node = embedded(&consortium, listen_anywhere().0, &dir.path().join("ledger"));
    let mut admitted = Vec::new();
    for peer in [BANK, TELECOM].into_iter().flat_map(|member| Role::ALL.map(|role| Peer { member, role })) {
        let ledger = Ledger::connect(&LedgerConfig::embedded(node.address), &consortium.identity(peer));
        admitted.extend(ledger.unwrap().get("term").await.map(|_| (peer.member, peer.role)));
    }
    assert_eq!(admitted, [Role::Coordinator, Role::Gateway, Role::Operator].map(|role| (BANK, role)));
}

#[tokio::test]
async fn a_wrong_configuration_says_what_to_fix() {
    let identity = Consortium::new().identity(GATEWAY);
    let mistakes = [
        ("[]", "`urls` is empty"),
        ("['http://127.0.0.1:1']", "etcd://host:port"),
        ("['etcd://127.0.0.1']", "host:port"),
        ("['etcd://etcd.example:2379']", "needs `tls`"),
        ("['embedded://a:1', 'embedded://b:1']", "the only URL"),
        ("['etcd://a:1']\ntls = { authority = 'a.pem', certificate = 'c.pem', key = 'k.pem' }", "c.pem"),
    ];
    for (urls, advice) in mistakes {
        let config = toml::from_str(&format!("urls = {urls}")).unwrap();
        let error = Ledger::connect(&config, &identity).err().unwrap().to_string();
        assert!(error.contains(advice), "{error}");
    }
}
