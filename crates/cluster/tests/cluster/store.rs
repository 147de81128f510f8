use std::{fs, path::Path, time::Duration};

use bytes::Bytes;
use charter::Digest;
use cluster::store::{SequenceFolders, Store, StoreConfig, StoreError};
use futures::future::join_all;
use servers::{S3, SERVERS};
use tokio::time::{Instant, sleep, timeout};

/// What every store must do. It starts and ends with `store` empty.
async fn conforms(store: &Store) {
    an_object_is_put_replaced_and_deleted(store).await;
    a_list_covers_whole_folders(store).await;
    a_part_is_as_much_of_a_range_as_the_object_has(store).await;
    a_load_tells_lost_from_found(store).await;
    a_reader_sees_one_whole_put_of_many(store).await;
    a_put_survives_the_emptying_of_its_folder(store).await;
    one_of_many_takes_a_free_name(store).await;
    for name in ["", "/a", "a/", "a//b", "../a", "a/../b", ".drafts/a", "a b", "a#1"] {
        assert!(matches!(store.put(name, Bytes::new()).await, Err(StoreError::Name(_))), "{name}");
    }
    let listed = store.list("").await.unwrap();
    for name in &listed {
        assert!(store.get(name).await.unwrap().is_some(), "{name} is listed, but absent");
        store.delete(name).await.unwrap();
    }
    let left = store.list("").await.unwrap();
    assert!(left.is_empty(), "{left:?} are left after deleting {listed:?}");
}

async fn an_object_is_put_replaced_and_deleted(store: &Store) {
    assert_eq!(store.get("chain/head").await.unwrap(), None);
    for value in ["first", "", "third"] {
        store.put("chain/head", value.into()).await.unwrap();
        assert_eq!(store.get("chain/head").await.unwrap().unwrap(), value);
    }
    for _ in 0..2 {
        store.delete("chain/head").await.unwrap();
        assert_eq!(store.get("chain/head").await.unwrap(), None);
    }
}

async fn a_list_covers_whole_folders(store: &Store) {
    for name in ["runs/10/a", "runs/1/b/c", "runs/1/a"] {
        store.put(name, name.into()).await.unwrap();
    }
    for prefix in ["runs/1", "runs/1/"] {
        assert_eq!(store.list(prefix).await.unwrap(), ["runs/1/a", "runs/1/b/c"]);
    }
    assert_eq!(store.list("").await.unwrap().len(), 3);
    assert!(store.list("runs/2").await.unwrap().is_empty());
    assert!(store.list("runs/1/a").await.unwrap().is_empty());
}

async fn a_part_is_as_much_of_a_range_as_the_object_has(store: &Store) {
    assert_eq!(store.get_part("digits", 0..4).await.unwrap(), None);
    store.put("digits", "0123456789".into()).await.unwrap();
    for (range, part) in [(2..5, "234"), (7..4000, "789"), (10..12, ""), (20..30, "")] {
        assert_eq!(store.get_part("digits", range).await.unwrap().unwrap(), part);
    }
    store.put("digits", Bytes::new()).await.unwrap();
    assert_eq!(store.get_part("digits", 0..4).await.unwrap().unwrap(), "");
}

async fn a_load_tells_lost_from_found(store: &Store) {
    let table: Bytes = (0..20_000_000u32).map(|at| (at % 251) as u8).collect();
    assert!(store.load("tables", Digest::of(&table)).await.unwrap_err().is_lost());
    let digest = store.save("tables", table.clone()).await.unwrap();
    assert!(store.load("tables", digest).await.unwrap() == table);
    store.put(&format!("tables/{digest}"), "rot".into()).await.unwrap();
    assert!(store.load("tables", digest).await.unwrap_err().is_lost());
}

async fn a_reader_sees_one_whole_put_of_many(store: &Store) {
    let version = |writer: u8| Bytes::from(vec![writer; 100_000 + usize::from(writer)]);
    let contend = async |writer| {
        for _ in 0..8 {
            store.put("contended", version(writer)).await.unwrap();
            let seen = store.get("contended").await.unwrap().unwrap();
            assert!(seen == version(seen[0]));
        }
    };
    join_all((0..6).map(contend)).await;
}

async fn one_of_many_takes_a_free_name(store: &Store) {
    // SeaweedFS takes seconds to turn the losers away, so the next race begins meanwhile.
    let race = async |number: u32| {
        sleep(number * Duration::from_millis(250)).await;
        let log = store.sequence(SequenceFolders::at(&format!("log/{number}")));
        let take = async |writer: u8| log.put(None, 1, vec![writer].into()).await.unwrap().is_some();
        let taken = join_all((0..6).map(take)).await;
        let winner = log.chosen(1).await.unwrap().unwrap()[0];
        assert_eq!(taken, (0..6).map(|writer| writer == winner).collect::<Vec<_>>());
        assert_eq!(join_all((0..6).map(take)).await, taken);
    };
    join_all((0..20).map(race)).await;
}

async fn a_put_survives_the_emptying_of_its_folder(store: &Store) {
    let churn = async |writer| {
        let name = format!("churn/deep/down/{writer}");
        for _ in 0..30 {
            store.put(&name, "here".into()).await.unwrap();
            assert_eq!(store.get(&name).await.unwrap().unwrap(), "here");
            store.delete(&name).await.unwrap();
        }
    };
    join_all((0..3).map(churn)).await;
}

pub fn folder(dir: &Path) -> Store {
    Store::open(&StoreConfig::folder(dir)).unwrap()
}

fn entries(dir: &Path) -> Vec<String> {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

#[tokio::test]
async fn a_folder_conforms_and_leaves_no_litter() {
    let dir = tempfile::tempdir().unwrap();
    conforms(&folder(dir.path())).await;
    assert_eq!(entries(dir.path()), [".drafts"]);

    let drafts = dir.path().join(".drafts");
    for draft in ["crashed", "in-progress"] {
        fs::write(drafts.join(draft), "half").unwrap();
    }
    let writer = fs::File::open(drafts.join("in-progress")).unwrap();
    writer.lock().unwrap();
    folder(dir.path()).put("next", Bytes::new()).await.unwrap();
    assert_eq!(entries(&drafts), ["in-progress"]);
}

#[tokio::test]
async fn s3_conforms_with_all_its_servers_and_with_one_killed() {
    let mut s3 = S3::start(&["bank"]).unwrap();
    let open = |url: &str| Store::open(&StoreConfig { url: url.into(), ..s3.config("bank") }).unwrap();
    let (store, neighbour) = (open("s3://bank/tribunal"), open("s3://bank/tribunal2"));
    neighbour.put("chain/head", "theirs".into()).await.unwrap();
    conforms(&store).await;
    s3.kill(0);
    // This put waits for an election, so it is given up on one server and repeated on another. The first
    // attempt lands some seconds later, and would bring back an object that had been deleted meanwhile.
    neighbour.put("election", "survived".into()).await.unwrap();
    assert_eq!(neighbour.get("election").await.unwrap().unwrap(), "survived");
    conforms(&store).await;
    assert_eq!(neighbour.get("chain/head").await.unwrap().unwrap(), "theirs");
}

/// The store that the file `$STORE` describes, below a new prefix.
fn outside_store() -> Store {
    let file = std::env::var("STORE").expect("STORE must name a store's configuration");
    let config: StoreConfig = cluster::config::read(Path::new(&file)).unwrap();
    let url = format!("{}/test-{:x}", config.url, getrandom::u64().unwrap());
    Store::open(&StoreConfig { url, decision_log_url: None, ..config }).unwrap()
}

#[tokio::test]
#[ignore = "it needs a running store, such as that of bench/ceph.sh"]
async fn an_outside_store_conforms() {
    conforms(&outside_store()).await;
}

/// Run it while the store's servers are struck. It prints how long the puts took.
#[tokio::test]
#[ignore = "it needs a running store, such as that of bench/ceph.sh"]
async fn an_outside_store_keeps_every_acknowledged_put() {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse::<u64>().unwrap());
    let (store, began, seconds) = (outside_store(), Instant::now(), number("TEST_SECONDS", 60));
    let (mut saved, mut times, mut failed) = (Vec::new(), Vec::new(), 0);
    while began.elapsed().as_secs() < seconds {
        let mut object = vec![0; number("TEST_BYTES", 10_000) as usize];
        getrandom::fill(&mut object).unwrap();
        let put_at = Instant::now();
        match store.save("kept", object.into()).await {
            Ok(digest) => saved.push(digest),
            Err(_) => failed += 1,
        }
        times.push(put_at.elapsed());
    }
    times.sort_unstable();
    let (median, longest) = (times[times.len() / 2], &times[times.len().saturating_sub(5)..]);
    println!("{} puts, of which {failed} failed. Median {median:.1?}, longest {longest:.1?}", times.len());
    let listed = store.list("kept").await.unwrap();
    assert!(!saved.is_empty());
    for digest in saved {
        let name = format!("kept/{digest}");
        assert!(listed.binary_search(&name).is_ok(), "{name} is not listed");
        store.load("kept", digest).await.unwrap();
        store.delete(&name).await.unwrap();
    }
}

/// Saves objects, and checks that all which were ever acknowledged are still there.
struct Witness {
    store: Store,
    saved: Vec<Digest>,
}

impl Witness {
    async fn save_more_and_check_all(&mut self) {
        for _ in 0..10 {
            let object = format!("checkpoint {}\n", self.saved.len()).repeat(10_000);
            self.saved.push(self.store.save("checkpoints", object.into()).await.unwrap());
        }
        for &digest in &self.saved {
            self.store.load("checkpoints", digest).await.unwrap();
        }
        assert_eq!(self.store.list("checkpoints").await.unwrap().len(), self.saved.len());
    }
}

#[tokio::test]
async fn s3_keeps_every_acknowledged_put_without_any_one_server_and_after_a_power_cut() {
    let mut s3 = S3::start(&["bank"]).unwrap();
    let mut witness = Witness { store: Store::open(&s3.config("bank")).unwrap(), saved: Vec::new() };
    witness.save_more_and_check_all().await;
    for server in 0..SERVERS {
        s3.kill(server);
        witness.save_more_and_check_all().await;
        s3.restart(&[server]).unwrap();
    }
    (0..SERVERS).try_for_each(|server| s3.cut_power(server)).unwrap();
    s3.restart(&[0, 1, 2]).unwrap();
    witness.save_more_and_check_all().await;
}

#[tokio::test]
async fn s3_has_two_copies_again_after_the_documented_repair_of_a_lost_disk() {
    let repair = include_str!("../../../../docs/etcd-and-s3.md").split("REPAIR").nth(1).unwrap();
    let mut s3 = S3::start(&["bank"]).unwrap();
    let mut witness = Witness { store: Store::open(&s3.config("bank")).unwrap(), saved: Vec::new() };
    for _ in 0..4 {
        witness.save_more_and_check_all().await;
    }
    s3.lose_disk(1).unwrap();
    s3.restart(&[1]).unwrap();
    // A write shows that the masters have a leader, which the repair needs.
    witness.save_more_and_check_all().await;
    let is_whole = |_| !s3.shell(repair).unwrap().contains("under replicated");
    assert!((0..5).any(is_whole), "{}", s3.shell(repair).unwrap());
    s3.kill(2);
    witness.save_more_and_check_all().await;
}

#[tokio::test]
async fn s3_takes_writes_again_after_the_documented_cure_for_a_full_etcd() {
    let cure = include_str!("../../../../docs/etcd-and-s3.md")
        .split("CURE")
        .nth(1)
        .and_then(|it| it.strip_prefix('\''))
        .unwrap();
    let mut s3 = S3::with_room_for_names(&["bank"], 1 << 20).unwrap();
    let store = Store::open(&s3.config("bank")).unwrap();
    let impatient = Store::open_each_server(&s3.config("bank")).unwrap().remove(0);
    let kept = store.save("kept", "for good".into()).await.unwrap();
    let mut names = (0..).map(|number| format!("many/{number:0200}"));
    while !s3.names().script("etcdctl alarm list").unwrap_or_default().contains("NOSPACE") {
        let names = Vec::from_iter(names.by_ref().take(32));
        join_all(names.iter().map(|name| impatient.put(name, Bytes::new()))).await;
    }
    for names in store.list("many").await.unwrap().chunks(32) {
        join_all(names.iter().map(|name| store.delete(name))).await.into_iter().for_each(Result::unwrap);
    }
    impatient.put("next", Bytes::new()).await.unwrap_err();
    s3.names().script(cure).unwrap();
    store.put("next", Bytes::new()).await.unwrap();
    store.load("kept", kept).await.unwrap();
}

#[tokio::test]
async fn s3_that_has_lost_an_objects_bytes_names_it_and_has_lost_it_once_it_is_deleted() {
    let mut s3 = S3::start(&["bank"]).unwrap();
    let store = Store::open(&s3.config("bank")).unwrap();
    let object = Bytes::from("checkpoint\n".repeat(10_000));
    let digest = store.save("heads", object.clone()).await.unwrap();
    (0..SERVERS).try_for_each(|server| s3.lose_disk(server)).unwrap();
    s3.restart(&[0, 1, 2]).unwrap();
    store.save("other", "checkpoint 2\n".repeat(10_000).into()).await.unwrap();
    let (name, impatient) = (format!("heads/{digest}"), Store::open_each_server(&s3.config("bank")).unwrap());
    let error = impatient[0].load("heads", digest).await.unwrap_err();
    assert!(!error.is_lost() && error.to_string().contains(&name), "{error}");
    store.delete(&name).await.unwrap();
    assert!(store.load("heads", digest).await.unwrap_err().is_lost());
    store.save("heads", object).await.unwrap();
    store.load("heads", digest).await.unwrap();
}

/// Its watchdog is silent too, and these servers share an address, so no fence helps. Only the others' own timeouts end
/// the stall. It is the leader, since writes may happen to need no other server.
#[tokio::test]
#[should_panic(expected = "open bug K18")]
async fn s3_soon_takes_writes_beside_a_whole_machine_that_is_silent() {
    const SOON: Duration = Duration::from_secs(20);
    let s3 = S3::start(&["bank"]).unwrap();
    let store = Store::open(&s3.config("bank")).unwrap();
    let save =
        async |number| store.save("heads", format!("checkpoint {number}\n").repeat(10_000).into()).await;
    let has_saved = async |number| while save(number).await.is_err() {};
    timeout(30 * SOON, has_saved(0)).await.unwrap();
    let leader = s3.leader().unwrap();
    s3.pause(leader).unwrap();
    // The bug is one write that hangs, and not many that a busy machine makes slow.
    let (began, mut stalled) = (Instant::now(), None);
    for number in 1..200 {
        let patience = SOON.saturating_sub(began.elapsed()).max(SOON / 2);
        if timeout(patience, has_saved(number)).await.is_err() {
            stalled = Some(number);
            break;
        }
    }
    let took = began.elapsed();
    s3.resume(leader).unwrap();
    // So nothing but the silent machine has held it up.
    timeout(30 * SOON, has_saved(stalled.unwrap_or(0))).await.unwrap();
    assert_eq!(stalled, None, "open bug K18: the writes stall");
    assert!(took < SOON, "the writes are slow");
}

#[tokio::test]
#[ignore = "SeaweedFS takes minutes to give up on a silent server"]
async fn s3_carries_on_without_a_silent_server() {
    let s3 = S3::start(&["bank"]).unwrap();
    let mut witness = Witness { store: Store::open(&s3.config("bank")).unwrap(), saved: Vec::new() };
    witness.save_more_and_check_all().await;
    s3.pause(0).unwrap();
    let writable = async { while witness.store.put("probe", "again".into()).await.is_err() {} };
    timeout(Duration::from_secs(300), writable).await.unwrap();
    witness.save_more_and_check_all().await;
    s3.resume(0).unwrap();
    witness.save_more_and_check_all().await;
}

#[tokio::test]
async fn s3_that_refuses_or_cannot_answer_has_not_lost_anything() {
    let mut s3 = S3::start(&["bank", "telecom"]).unwrap();
    let bank = s3.config("bank");
    let digest = Store::open(&bank).unwrap().save("heads", "secret".into()).await.unwrap();
    let is_unreachable = async |config: StoreConfig| {
        let error = Store::open(&config).unwrap().load("heads", digest).await.unwrap_err();
        assert!(matches!(error, StoreError::Unreachable { .. }), "{error}");
    };
    is_unreachable(StoreConfig { url: bank.url.clone(), ..s3.config("telecom") }).await;
    is_unreachable(StoreConfig { url: "s3://misspelt".into(), ..bank.clone() }).await;

    (0..SERVERS).for_each(|server| s3.names().kill(server));
    is_unreachable(bank).await;
}

#[test]
fn a_wrong_configuration_says_what_to_fix() {
    let mistakes = [
        ("url = 'stores/bank'", "file:///path"),
        ("url = 'file:///stores'\nregion = 'north'", "no setting but `url`"),
        ("url = 's3://bank'\nendpoints = ['http://s3.example']", "must be https://"),
        ("url = 's3://bank'\ncredentials = 'absent.toml'", "absent.toml"),
    ];
    for (config, advice) in mistakes {
        let error = Store::open(&toml::from_str(config).unwrap()).err().unwrap().to_string();
        assert!(error.contains(advice), "{error}");
    }
}

#[tokio::test]
async fn a_series_is_in_order_of_number_and_makes_no_folders() {
    let dir = tempfile::tempdir().unwrap();
    let config = StoreConfig { url: format!("file://{}", dir.path().display()), ..StoreConfig::default() };
    let series = Store::open(&config).unwrap().series("ledger");
    for (number, text) in [(10, "ten"), (9, "nine"), (8, "eight"), (10, "also ten")] {
        series.save(number, text.into()).await.unwrap();
    }
    series.delete_below(9).await.unwrap();
    let left = series.list().await.unwrap();
    assert_eq!(left.iter().map(|&(number, _)| number).collect::<Vec<_>>(), [9, 10, 10]);
    assert_eq!(series.load(9, left[0].1).await.unwrap(), "nine");
    assert!(fs::read_dir(dir.path().join("ledger")).unwrap().all(|entry| entry.unwrap().path().is_file()));
}

#[tokio::test]
async fn a_diagnosis_waits_for_a_server_that_is_slow_to_shake_hands() {
    let (dir, (listener, address)) = (tempfile::tempdir().unwrap(), crate::consortium::listen_anywhere());
    let credentials = dir.path().join("key.toml");
    fs::write(&credentials, "access_key_id = 'a'\nsecret_access_key = 'b'").unwrap();
    let (url, endpoints) = ("s3://bank".into(), vec![format!("https://{address}")]);
    let config = StoreConfig { url, endpoints, credentials: Some(credentials), ..StoreConfig::default() };
    let server = Store::open_each_server(&config).unwrap().remove(0);
    let hang_up = async {
        let _socket = listener.accept().await;
        sleep(Duration::from_secs(3)).await;
    };
    let error = tokio::join!(server.get("heads"), hang_up).0.unwrap_err().to_string();
    assert!(!error.contains("timed out"), "{error}");
}

#[tokio::test]
async fn manifests_and_notes_have_a_tenth_of_the_quota_even_when_runs_have_used_all_of_theirs() {
    use crate::consortium::{BANK, Consortium, EMBEDDER};
    for records in ["signed", "draw-notes"] {
        let (dir, trainer) = (tempfile::tempdir().unwrap(), Consortium::new().identity(EMBEDDER));
        let store = folder(dir.path()).with_quota(100 << 12, trainer.accounts().of(BANK).clone());
        store.put("scratch/1/all", vec![0; 100 << 12].into()).await.unwrap();
        for number in 0..10 {
            store.put(&format!("{records}/{number}"), Bytes::new()).await.unwrap();
        }
        let refused = store.put(&format!("{records}/more"), Bytes::new()).await;
        assert!(
            matches!(refused, Err(StoreError::OverQuota(_))) && !trainer.accounts().breaches().is_empty()
        );
    }
}

#[tokio::test]
async fn two_trainers_that_write_by_turns_share_one_quota() {
    use crate::consortium::{BANK, Consortium, EMBEDDER};
    let (dir, trainer) = (tempfile::tempdir().unwrap(), Consortium::new().identity(EMBEDDER));
    let stores =
        [(); 2].map(|()| folder(dir.path()).with_quota(100 << 12, trainer.accounts().of(BANK).clone()));
    let mut written = 0;
    while stores[written % 2].put(&format!("scratch/1/{written}"), Bytes::new()).await.is_ok() {
        written += 1;
    }
    assert!((100..=101).contains(&written), "{written}");
}
