use std::{
    fs,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use charter::Role;
use cluster::{
    identity::Peer,
    ledger::{
        Entry, Ledger, LedgerConfig, LedgerError, LedgerRevision, MAX_VALUE_BYTES, TlsFiles, serve_embedded,
    },
    net,
};
use futures::future::{join_all, try_join_all};
use servers::{Etcd, SERVERS};
use tokio::{
    net::TcpListener,
    time::{sleep, timeout},
};

use crate::consortium::*;

/// What every ledger must do. It starts and ends with `ledger` empty.
async fn conforms(ledger: &Ledger) {
    writes_hold_only_while_their_conditions_do(ledger).await;
    an_exact_condition_needs_the_revision_and_the_bytes(ledger).await;
    a_list_has_exactly_the_keys_with_the_prefix(ledger).await;
    keys_that_are_read_together_are_of_one_moment(ledger).await;
    the_largest_value_fits(ledger).await;
    a_watcher_is_woken_by_each_change(ledger).await;
    no_racing_increment_is_lost(ledger).await;
    for entry in ledger.list("").await.unwrap() {
        assert!(ledger.delete(&entry.key, &[]).await.unwrap());
    }
    assert_eq!(ledger.list("").await.unwrap(), []);
}

async fn writes_hold_only_while_their_conditions_do(ledger: &Ledger) {
    let put = async |key, value: &'static str, unchanged: &[(&str, LedgerRevision)]| {
        ledger.put(key, value.into(), unchanged).await.unwrap()
    };
    assert_eq!(ledger.get("term").await.unwrap(), None);
    let first = put("term", "1", &[("term", LedgerRevision::ABSENT)]).await.unwrap();
    assert_eq!(put("term", "again", &[("term", LedgerRevision::ABSENT)]).await, None);
    let commit = put("commit", "", &[("term", first), ("commit", LedgerRevision::ABSENT)]).await.unwrap();
    let second = put("term", "2", &[("term", first)]).await.unwrap();
    assert!(LedgerRevision::ABSENT < first && first < commit && commit < second);

    assert_eq!(put("commit", "deposed", &[("commit", commit), ("term", first)]).await, None);
    assert!(!ledger.delete("commit", &[("term", first)]).await.unwrap());
    let untouched = Entry { key: "commit".into(), value: Bytes::new(), revision: commit };
    assert_eq!(ledger.get("commit").await.unwrap(), Some(untouched));

    assert!(ledger.delete("term", &[("term", second)]).await.unwrap());
    assert!(ledger.delete("term", &[]).await.unwrap());
    assert_eq!(put("term", "3", &[("term", second)]).await, None);
    assert!(put("term", "3", &[("term", LedgerRevision::ABSENT)]).await.unwrap() > second);
}

async fn an_exact_condition_needs_the_revision_and_the_bytes(ledger: &Ledger) {
    let put = async |exact| ledger.put_while("record", "new".into(), &[], Some(&exact)).await.unwrap();
    let absent = Entry { key: "record".into(), value: Bytes::new(), revision: LedgerRevision::ABSENT };
    let first = Entry { revision: put(absent.clone()).await.unwrap(), value: "new".into(), ..absent.clone() };
    let second = Entry { revision: put(first.clone()).await.unwrap(), ..first.clone() };
    for stale in [absent, first, Entry { value: "other".into(), ..second.clone() }] {
        assert!(!ledger.delete_exactly(&stale).await.unwrap());
        assert_eq!(put(stale).await, None);
    }
    assert!(ledger.delete_exactly(&second).await.unwrap());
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

async fn keys_that_are_read_together_are_of_one_moment(ledger: &Ledger) {
    let write = async {
        for (count, key) in (0..50u8).flat_map(|count| [(count, "leads"), (count, "trails")]) {
            ledger.put(key, vec![count].into(), &[]).await.unwrap();
        }
    };
    let read = async {
        loop {
            let found = ledger.get_together(["leads", "absent", "trails"]).await.unwrap();
            let [leads, absent, trails] = found.map(|it| it.map(|entry| entry.value[0]));
            assert!(absent.is_none() && trails <= leads, "{leads:?} {absent:?} {trails:?}");
            if trails == Some(49) {
                break;
            }
        }
    };
    tokio::join!(write, read);
}

async fn the_largest_value_fits(ledger: &Ledger) {
    let value = Bytes::from(vec![7; MAX_VALUE_BYTES + 1]);
    assert!(matches!(ledger.put("large", value.clone(), &[]).await, Err(LedgerError::TooLarge { .. })));
    ledger.put("large", value.slice(1..), &[]).await.unwrap();
    let entry = ledger.get("large").await.unwrap().unwrap();
    assert!(entry.value == value[1..]);
    let next = Bytes::from(vec![8; MAX_VALUE_BYTES]);
    assert!(ledger.put_while("large", next, &[], Some(&entry)).await.unwrap().is_some());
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

async fn a_watcher_is_woken_by_each_change(ledger: &Ledger) {
    let (mut changes, day) = (ledger.changes(&["watched/"]), Duration::from_hours(24));
    let story = async {
        for is_put in [true, false] {
            // Until the watch has begun, each wait is a short poll.
            while timeout(Duration::from_millis(300), changes.wait(day)).await.is_ok() {}
            match is_put {
                true => assert!(ledger.put("watched/key", "1".into(), &[]).await.unwrap().is_some()),
                false => assert!(ledger.delete("watched/key", &[]).await.unwrap()),
            }
            changes.wait(day).await;
        }
    };
    timeout(Duration::from_mins(2), story).await.expect("no watch wakes it");
}

/// One compare-and-swap that adds a byte to a record.
async fn append(ledger: &Ledger, key: &str, byte: u8) -> Result<bool, LedgerError> {
    let found = ledger.get(key).await?;
    let (value, revision) =
        found.map_or((Bytes::new(), LedgerRevision::ABSENT), |entry| (entry.value, entry.revision));
    Ok(ledger.put(key, [&value[..], &[byte]].concat().into(), &[(key, revision)]).await?.is_some())
}

fn embedded(consortium: &Consortium, listener: TcpListener, file: &Path) -> Node {
    let (identity, file) = (consortium.identity(Peer { member: BANK, role: Role::Ledger }), file.to_owned());
    Node::spawn(listener, |listener, shutdown| async move {
        serve_embedded(listener, &identity, &file, file.parent().unwrap(), drop, shutdown).await.unwrap();
    })
}

#[tokio::test]
async fn a_planned_restart_of_the_embedded_ledger_is_told_from_a_restore_of_the_file_that_it_left() {
    let (consortium, dir) = (Consortium::new(), tempfile::tempdir().unwrap());
    let ((listener, address), file) = (listen_anywhere(), dir.path().join("ledger"));
    let ledger = Ledger::connect(&LedgerConfig::embedded(address), &consortium.identity(GATEWAY)).unwrap();
    let live = async |listener| {
        let node = embedded(&consortium, listener, &file);
        while ledger.get("key").await.is_err() {}
        node.stop().await;
        ledger.unbroken_since()
    };
    let first = live(listener).await;
    assert_eq!(live(net::listen(address).unwrap()).await, first);

    // This client misses a whole life, which the backup then undoes.
    let backup = std::fs::read(&file).unwrap();
    embedded(&consortium, net::listen(address).unwrap(), &file).stop().await;
    std::fs::write(&file, backup).unwrap();
    assert!(live(net::listen(address).unwrap()).await > first);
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

fn connect(config: &LedgerConfig) -> Ledger {
    Ledger::connect(config, &Consortium::new().identity(GATEWAY)).unwrap()
}

#[tokio::test]
async fn etcd_conforms_and_admits_only_its_own_certificates() {
    let etcd = Etcd::start().unwrap();
    let neighbour = connect(&LedgerConfig { prefix: Some("/tribunal2".into()), ..etcd.config() });
    neighbour.put("term", "theirs".into(), &[]).await.unwrap();
    conforms(&connect(&etcd.config())).await;
    assert_eq!(neighbour.get("term").await.unwrap().unwrap().value, "theirs");

    let (dir, mut config) = (tempfile::tempdir().unwrap(), etcd.config());
    let trainer = Consortium::new().authorities[BANK.index()].issue("trainer", Role::Trainer).unwrap();
    let tls = config.tls.as_mut().unwrap();
    (tls.certificate, tls.key) = (dir.path().join("certificate"), dir.path().join("key"));
    fs::write(&tls.certificate, trainer.certificate_pem).unwrap();
    fs::write(&tls.key, trainer.key_pem).unwrap();
    connect(&config).get("term").await.unwrap_err();
    connect(&LedgerConfig { tls: None, ..config }).get("term").await.unwrap_err();
}

#[tokio::test]
async fn each_new_connection_to_etcd_shows_the_newest_usable_certificate() {
    let mut etcd = Etcd::start().unwrap();
    let config = etcd.config();
    let files = config.tls.as_ref().unwrap();
    let renewed = [&files.certificate, &files.key].map(|file| fs::read(file).unwrap());
    // etcd refuses this one, as it would one that has expired.
    let refused = Consortium::new().authorities[BANK.index()].issue("gateway", Role::Gateway).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let [certificate, key] = ["certificate", "key"].map(|name| folder.path().join(name));
    fs::write(&certificate, &refused.certificate_pem).unwrap();
    fs::write(&key, &refused.key_pem).unwrap();
    let own = TlsFiles { certificate: certificate.clone(), key: key.clone(), ..files.clone() };
    let ledger = connect(&LedgerConfig { tls: Some(own.clone()), ..config.clone() });
    let answers = async || {
        let all = async {
            while !ledger.survey().await.iter().all(|&(_, answers)| answers) {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(Duration::from_secs(60), all).await.expect("etcd refuses the client");
    };
    ledger.get("term").await.unwrap_err();

    fs::write(&certificate, &renewed[0]).unwrap();
    fs::write(&key, &renewed[1]).unwrap();
    answers().await;

    // The next renewal has come as far as the certificate, which does not match the key.
    fs::write(&certificate, &refused.certificate_pem).unwrap();
    own.expiry().unwrap_err();
    (0..SERVERS).for_each(|server| etcd.kill(server));
    etcd.restart(&Vec::from_iter(0..SERVERS)).unwrap();
    answers().await;
}

/// Clients that race to append their own numbers to one record, whatever happens to the ledger.
#[derive(Default)]
struct Race {
    acknowledged: [AtomicUsize; SERVERS],
    unanswered: [AtomicUsize; SERVERS],
    over: AtomicBool,
}

impl Race {
    async fn run(self: Arc<Self>, racer: usize, ledger: Ledger) {
        while !self.over.load(SeqCst) {
            match append(&ledger, "race", racer as u8).await {
                Ok(won) => self.acknowledged[racer].fetch_add(won.into(), SeqCst),
                Err(_) => self.unanswered[racer].fetch_add(1, SeqCst),
            };
            sleep(Duration::from_millis(5)).await;
        }
    }

    async fn every_racer_advances(&self) {
        let advances = async |count: &AtomicUsize| {
            let goal = count.load(SeqCst) + 3;
            while count.load(SeqCst) < goal {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(Duration::from_secs(60), join_all(self.acknowledged.iter().map(advances))).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn etcd_loses_no_acknowledged_write_with_its_leader() {
    let (mut etcd, race) = (Etcd::start().unwrap(), Arc::new(Race::default()));
    let config = etcd.config();
    // Each racer starts at a different server, so one of them is always at the leader.
    let start = |racer| {
        let mut config = config.clone();
        config.urls.rotate_left(racer);
        tokio::spawn(race.clone().run(racer, connect(&config)))
    };
    let racers: Vec<_> = (0..SERVERS).map(start).collect();

    race.every_racer_advances().await;
    let leader = etcd.leader().unwrap();
    etcd.kill(leader);
    race.every_racer_advances().await;
    etcd.restart(&[leader]).unwrap();

    let leader = etcd.leader().unwrap();
    etcd.pause(leader).unwrap();
    race.every_racer_advances().await;
    etcd.resume(leader).unwrap();
    race.every_racer_advances().await;
    race.over.store(true, SeqCst);
    try_join_all(racers).await.unwrap();

    let record = connect(&config).get("race").await.unwrap().unwrap().value;
    for racer in 0..SERVERS {
        let applied = record.iter().filter(|&&byte| usize::from(byte) == racer).count();
        let [acknowledged, unanswered] =
            [&race.acknowledged, &race.unanswered].map(|count| count[racer].load(SeqCst));
        assert!((acknowledged..=acknowledged + unanswered).contains(&applied), "{applied} of {acknowledged}");
    }
}

#[tokio::test]
async fn a_read_tries_every_server_and_a_write_only_one() {
    let urls = ["etcd://127.0.0.1:1", "etcd://127.0.0.1:2"].map(String::from);
    let ledger = connect(&LedgerConfig { urls: urls.into(), tls: None, prefix: None });
    let tried = |error: LedgerError| error.to_string().matches("etcd://").count();
    assert_eq!(tried(ledger.get("term").await.unwrap_err()), 2);
    assert_eq!(tried(ledger.put("term", "1".into(), &[]).await.unwrap_err()), 1);
}

#[tokio::test]
async fn a_survey_names_the_server_that_is_away() {
    let etcd = Etcd::start().unwrap();
    let (config, follower) = (etcd.config(), (etcd.leader().unwrap() + 1) % SERVERS);
    etcd.pause(follower).unwrap();
    let expected: Vec<_> = (0..).zip(&config.urls).map(|(at, url)| (url.clone(), at != follower)).collect();
    let ledger = connect(&config);
    // On a busy machine a live server may be late too.
    let surveyed = async { while ledger.survey().await != expected {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), surveyed).await.unwrap();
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
