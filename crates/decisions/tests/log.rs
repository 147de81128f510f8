use std::{fs, path::Path};

use charter::{Charter, CustomerId, Member, MemberId, MemberSet, PublicKey, Secret};
use cluster::store::{Store, StoreConfig};
use decisions::{Counts, Decision, File, Outbox, Search};
use serde_json::{Value, json};

/// The start of 2 January 2027.
const MIDNIGHT_US: i64 = 1_798_848_000_000_000;

fn files(decisions: Vec<Decision>) -> Vec<File> {
    let member = |name: &str| Member {
        name: name.into(),
        public_key: PublicKey::of(&Secret::new([0; 32])),
        authority: String::new(),
    };
    let charter = Charter::new(["bank", "insurer", "telecom"].map(member).into(), "bank", 0);
    File::all("gateway", &charter, decisions).unwrap()
}

fn at(unix_us: i64, customer: u64) -> Decision {
    Decision { unix_us, customer: CustomerId::from(customer), ..Decision::default() }
}

async fn open(folder: &Path) -> (Outbox, Store, Counts) {
    let (store, counts) =
        (Store::open(&StoreConfig::folder(&folder.join("store"))).unwrap(), Counts::default());
    (Outbox::open(&folder.join("disk"), store.clone(), counts.clone()).await.unwrap(), store, counts)
}

async fn post(outbox: &Outbox, decisions: Vec<Decision>) {
    for file in files(decisions) {
        outbox.post(file).await;
    }
}

async fn found(store: &Store, search: Search) -> Vec<Value> {
    let mut lines = Vec::new();
    search.print(store, &mut lines).await.unwrap();
    serde_json::Deserializer::from_slice(&lines).into_iter().map(Result::unwrap).collect()
}

#[tokio::test]
async fn decisions_are_found_by_their_day_and_customer_with_every_alert() {
    let folder = tempfile::tempdir().unwrap();
    let (outbox, store, _) = open(folder.path()).await;
    let (replay, anomaly) = (MemberSet::only(MemberId(2)), MemberSet::all(2));
    let alerted = Decision { replay, anomaly, ..at(MIDNIGHT_US, u64::MAX) };
    post(&outbox, vec![alerted, at(MIDNIGHT_US - 1, u64::MAX), at(MIDNIGHT_US + 1, 7)]).await;
    outbox.send().await.unwrap();

    let (day, customer) = ("2027-01-02".parse().ok(), Some(CustomerId::from(u64::MAX)));
    assert_eq!(found(&store, Search { day, customer: None }).await.len(), 2);
    assert_eq!(found(&store, Search { day: None, customer }).await.len(), 2);
    let [only] = &found(&store, Search { day, customer }).await[..] else { panic!("there must be one") };
    assert_eq!(only["time"], "2027-01-02T00:00:00Z");
    assert_eq!(only["customer_id"], u64::MAX.to_string());
    let alerts = [("telecom", "replay"), ("bank", "anomaly"), ("insurer", "anomaly")];
    assert_eq!(only["alerts"], json!(alerts.map(|(member, kind)| json!({"member": member, "kind": kind}))));
}

#[tokio::test]
async fn a_file_sent_twice_is_stored_once_and_a_damaged_one_is_counted() {
    let folder = tempfile::tempdir().unwrap();
    let (outbox, ..) = open(folder.path()).await;
    post(&outbox, vec![at(0, 1), at(0, 2), at(0, 3)]).await;
    let waiting = fs::read_dir(folder.path().join("disk/decisions/day=1970-01-01")).unwrap();
    waiting.for_each(|file| fs::write(file.unwrap().path(), "damaged").unwrap());

    let (outbox, store, counts) = open(folder.path()).await;
    assert_eq!(counts.waiting.get(), 3);
    // The last has the same time and size as the others, as after a clock has been put back.
    for customer in [4, 4, 5] {
        post(&outbox, vec![at(0, customer)]).await;
        outbox.send().await.unwrap();
    }
    assert_eq!((counts.waiting.get(), counts.dropped.get()), (0, 3));
    assert_eq!(found(&store, Search::default()).await.len(), 2);
}

#[tokio::test]
async fn a_broken_disk_is_passed_by() {
    let folder = tempfile::tempdir().unwrap();
    let (outbox, store, counts) = open(folder.path()).await;
    fs::remove_dir_all(folder.path().join("disk")).unwrap();
    fs::write(folder.path().join("disk"), "not a folder").unwrap();
    post(&outbox, vec![at(0, 1)]).await;
    assert_eq!((counts.stored.get(), found(&store, Search::default()).await.len()), (1, 1));
}

#[tokio::test]
async fn a_file_that_the_disk_cannot_read_holds_up_no_other() {
    let folder = tempfile::tempdir().unwrap();
    let (outbox, store, counts) = open(folder.path()).await;
    post(&outbox, vec![at(0, 1), at(MIDNIGHT_US, 2)]).await;
    let mut oldest = fs::read_dir(folder.path().join("disk/decisions/day=1970-01-01")).unwrap();
    let (file, aside) = (oldest.next().unwrap().unwrap().path(), folder.path().join("aside"));
    fs::rename(&file, &aside).unwrap();
    std::os::unix::fs::symlink(&file, &file).unwrap();
    assert!(outbox.send().await.is_err());
    assert_eq!((counts.stored.get(), counts.waiting.get()), (1, 1));

    fs::rename(aside, file).unwrap();
    outbox.send().await.unwrap();
    assert_eq!((counts.dropped.get(), found(&store, Search::default()).await.len()), (0, 2));
}
