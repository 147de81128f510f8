//! `backup` on the stores that real nodes have written: it misses whatever they have lost, and nothing that they tidy away.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use bytes::Bytes;
use cluster::{
    FloorFile,
    store::{
        Store, StoreConfig,
        backup::{Backup, OwnCheck, Owner, Restore, Retention},
    },
};
use data::synth;
use futures::future::join_all;
use local::Records;

use crate::support::*;

/// The kinds that nodes make again, or do without: claims and marks, stamps of a version's retirement, and copies of what
/// their disks and the ledger have.
const SPARE: [&str; 8] =
    ["chain", "handed-peaks", "retired", "scratch", "stays", "tables/read-", "updates/writer", "writer"];
/// The kinds that nodes rewrite, and that have no checksum. A change that leaves one readable passes for a rewriting.
const NOTES: [&str; 11] = [
    "conduct",
    "consent",
    "described",
    "notes",
    "profile",
    "retired",
    "scratch",
    "sealed/errors",
    "sealed/past-views",
    "sealed/views",
    "updates/writer",
];

const OWN_CHECK: OwnCheck = |name, bytes| {
    updates::is_intact(name, bytes).or_else(|| bundle::entries::is_unreadable(name, bytes).then_some(false))
};

type Objects = BTreeMap<String, Bytes>;

async fn three_members(terms: &[&str]) -> Consortium {
    let world = synth::Settings { members: 3, ..small_world() };
    Consortium::up_with(world, |it| {
        it.replicas = 1;
        it.amendments.extend(terms.iter().map(|&term| term.into()));
    })
    .await
}

/// Changes one of a member's rows to another customer's.
pub async fn update(it: &Consortium, member: &str, changed: u64, donor: u64) {
    let (file, pair) =
        (it.cluster.dir.join("changed.parquet"), [changed, donor].map(|at| it.world.customer(at)));
    Records::read(&it.file(member))
        .unwrap()
        .borrowed([pair.into()].into_iter())
        .unwrap()
        .write(&file)
        .unwrap();
    success(it.command(&["update", "--member", member, text(&file)]).await);
}

/// The bank's store and another member's, after two versions with updates, an erasure and decisions.
async fn used_stores() -> [(&'static str, Objects); 2] {
    let it = three_members(&[]).await;
    for (command, changed) in [("train", 1), ("refresh", 2)] {
        success(it.command(&[command]).await);
        for member in ["bank", "telecom"] {
            update(&it, member, changed, 0).await;
        }
        success(it.command(&["erase", it.world.customer(10 + changed).as_str()]).await);
        it.client().score(it.world.customer(0), false).await.unwrap();
    }
    let open = |member| Store::open(&StoreConfig::folder(&it.cluster.store(member))).unwrap();
    for member in ["bank", "telecom"] {
        let is_tidied = async || open(member).list("sealed/1/table").await.unwrap().is_empty();
        eventually("the first table is a patch", is_tidied).await;
        let is_told = async || open(member).series("served").list().await.unwrap().iter().any(|it| it.0 == 2);
        eventually("the store knows which version is served", is_told).await;
    }
    it.stop("gateway").await;
    it.stop("").await;
    let read = async |member| {
        let mut objects = Objects::new();
        for name in open(member).list("").await.unwrap() {
            objects.insert(name.clone(), open(member).get(&name).await.unwrap().unwrap());
        }
        (member, objects)
    };
    [read("bank").await, read("telecom").await]
}

/// A name without its numbers and digests.
fn kind_of(name: &str) -> String {
    let is_a_word = |it: &&str| it.len() > 1 && it.chars().all(|it| it.is_ascii_lowercase() || it == '_');
    let words = |part: &str| Vec::from_iter(part.split(['-', '.']).filter(is_a_word)).join("-");
    Vec::from_iter(name.split('/').map(words).filter(|it| !it.is_empty())).join("/")
}

/// The last object of each kind, which in a series is the one that counts.
fn one_of_each_kind(objects: &Objects) -> BTreeMap<String, &String> {
    let mut names = Vec::from_iter(objects.keys());
    let number = |name: &str| name.rsplit('/').next()?.split('-').next()?.parse::<u64>().ok();
    names.sort_by_key(|name| (kind_of(name), number(name)));
    names.into_iter().map(|name| (kind_of(name), name)).collect()
}

/// Changes the last digit, which leaves JSON readable.
fn altered(bytes: &Bytes) -> Bytes {
    let mut altered = bytes.to_vec();
    let at = bytes.iter().rposition(u8::is_ascii_digit).unwrap_or(bytes.len() / 2);
    altered[at] = if altered[at] == b'1' { b'2' } else { b'1' };
    altered.into()
}

async fn back_up(store: &Store, member: &str, out: &Path) -> anyhow::Result<u64> {
    let retention =
        Retention { past_versions: 3, read_entries: bundle::entries::links, ..Retention::default() };
    let backup = Backup::begin(store, Owner { member: member.into(), consortium: None }, out).await?;
    let backup = backup.checking(OWN_CHECK).reading_packs(updates::batches_in_pack).keeping(retention);
    Ok(backup.finish(|_| ()).await?.snapshot)
}

/// Removes and alters each of these objects in turn. Unless it is of a kind that is let off, the backup must name it, and
/// the restore bring it back.
async fn damage_in_turn(store: Store, (member, objects): &(&str, Objects), names: &[&String]) -> Vec<String> {
    for (name, bytes) in objects {
        store.put(name, bytes.clone()).await.unwrap();
    }
    let (out, mut unnoticed) = (tempfile::tempdir().unwrap(), Vec::new());
    let mut snapshot = back_up(&store, member, out.path()).await.unwrap();
    for &name in names {
        let (kind, sound) = (kind_of(name), &objects[name]);
        let is_among = |kinds: &[&str]| kinds.iter().any(|it| kind.starts_with(it));
        let removal = (!is_among(&SPARE)).then_some(None);
        let change = (!is_among(&NOTES) && !sound.is_empty()).then(|| Some(altered(sound)));
        for damage in removal.into_iter().chain(change) {
            match &damage {
                Some(bytes) => store.put(name, bytes.clone()).await.unwrap(),
                None => store.delete(name).await.unwrap(),
            }
            let complaint = back_up(&store, member, out.path()).await.err().map(|it| it.to_string());
            snapshot += 1;
            let owner = Owner { member: (*member).into(), consortium: None };
            let restore = Restore::begin(&store, owner, out.path(), Some(snapshot)).await.unwrap();
            let restored = restore.checking(OWN_CHECK).finish(|_| ()).await;
            let is_back = store.get(name).await.unwrap().as_ref() == Some(sound);
            if !is_back || restored.is_err() || !complaint.as_ref().is_some_and(|it| it.contains(name)) {
                let verb = if damage.is_some() { "altered" } else { "removed" };
                unnoticed.push(format!("{member}'s {name} was {verb}: {complaint:?}, {:?}", restored.err()));
                store.put(name, sound.clone()).await.unwrap();
            }
        }
    }
    back_up(&store, member, out.path()).await.unwrap();
    unnoticed
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_kind_of_object_that_is_removed_or_altered_fails_the_backup_and_is_restored() {
    let (stores, folder) = (used_stores().await, tempfile::tempdir().unwrap());
    let open = |name: &str| Store::open(&StoreConfig::folder(&folder.path().join(name))).unwrap();
    let mut unnoticed = Vec::new();
    for store in &stores {
        let names = Vec::from_iter(one_of_each_kind(&store.1).into_values());
        assert!(names.len() > 30, "{names:?}");
        unnoticed.extend(damage_in_turn(open(store.0), store, &names).await);
    }
    assert!(unnoticed.is_empty(), "{unnoticed:#?}");

    // Each command waits for a second on a bucket, so the kinds are dealt among several copies of the bank's store.
    let s3 = servers::S3::start(&["bank"]).unwrap();
    let names = Vec::from_iter(one_of_each_kind(&stores[0].1).into_values());
    let lanes = names.chunks(8).enumerate().map(|(lane, names)| {
        let config = StoreConfig { url: format!("s3://bank/{lane}"), ..s3.config("bank") };
        damage_in_turn(Store::open(&config).unwrap(), &stores[0], names)
    });
    let unnoticed = join_all(lanes).await.concat();
    assert!(unnoticed.is_empty(), "{unnoticed:#?}");
}

#[tokio::test]
async fn a_first_backup_misses_each_part_of_a_kept_version() {
    let [(member, objects), _] = used_stores().await;
    let parts = ["bundle", "listing", "patch", "preprocessing", "roster", "table"];
    let is_a_part = |name: &&String| match Vec::from_iter(name.split('/'))[..] {
        ["sealed", "1", "listing" | "roster", _] => false,
        ["sealed", "1" | "2", kind, _] => parts.contains(&kind),
        ["draws" | "signed", ..] | ["models", "objects", _] => true,
        _ => false,
    };
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
    for (name, bytes) in &objects {
        store.put(name, bytes.clone()).await.unwrap();
    }
    // Only the roster's own bytes name the list of its customers' IDs, so it takes an earlier snapshot to miss that.
    let is_the_list = |name: &String| String::from_utf8_lossy(&objects[name]).contains("customer list's IDs");
    let names = BTreeSet::from_iter(objects.keys().filter(is_a_part).filter(|name| !is_the_list(name)));
    assert!(names.len() > 25, "{names:?}");
    for name in names {
        store.delete(name).await.unwrap();
        let outcome = back_up(&store, member, tempfile::tempdir().unwrap().path()).await;
        assert!(outcome.is_err_and(|it| it.to_string().contains("has no copy")), "{name}");
        store.put(name, objects[name].clone()).await.unwrap();
    }
}

/// What a first backup says of this store, less the objects whose names begin so.
async fn first_backup_without((member, objects): &(&str, Objects), prefix: &str) -> anyhow::Result<u64> {
    let [folder, out] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
    assert!(objects.keys().any(|name| name.starts_with(prefix)), "{member} has no {prefix}");
    for (name, bytes) in objects.iter().filter(|(name, _)| !name.starts_with(prefix)) {
        store.put(name, bytes.clone()).await.unwrap();
    }
    back_up(&store, member, out.path()).await
}

/// TS4.
#[tokio::test]
async fn a_first_backup_misses_what_every_kept_version_has() {
    let [bank, member] = used_stores().await;
    let own: [(_, &[&str]); 2] = [
        (&bank, &["models/versions/2", "sealed/2/alert-history/", "sealed/2/blanks/"]),
        (&member, &["sealed/2/strangers/"]),
    ];
    for (store, own) in own {
        for prefix in ["signed/1-", "sealed/2/seals/", "sealed/2/charter/"].iter().chain(own) {
            let error = first_backup_without(store, prefix).await.expect_err(prefix).to_string();
            assert!(error.contains(prefix.trim_end_matches('-')), "{error}");
        }
    }
}

/// TS4.
#[tokio::test]
async fn a_first_backup_misses_each_entry_of_the_served_updates_until_they_are_collected_anew() {
    let mut it = three_members(&[]).await;
    it.train().await;
    for changed in 1..=3 {
        update(&it, "telecom", changed, 0).await;
    }
    let (store, out) =
        (Store::open(&StoreConfig::folder(&it.cluster.store("bank"))).unwrap(), tempfile::tempdir().unwrap());
    let back_up = async |it: &Consortium, folder: &str, flags: &[&str]| {
        let folder = out.path().join(folder.replace('/', "-"));
        it.command(&[&["backup", "--member", "bank", "--out", text(&folder)], flags].concat()).await
    };
    let revision = |name: &str| name.split('.').next().unwrap().to_owned();
    it.stop("coordinator").await;
    let entries = store.list("overlay/entries").await.unwrap();
    let [first, middle, newest] = entries.last_chunk().unwrap();
    let floor = FloorFile::new(&it.nodes("gateway")[0].data_dir, &it.operator().charter);
    let is_noted = async || revision(newest).ends_with(&format!("{:012}", floor.read().revision.0));
    eventually("the gateway's disk has the newest revision", is_noted).await;
    let misses = async |it: &Consortium, name: &str, folder: &str| {
        let bytes = store.get(name).await.unwrap().unwrap();
        store.delete(name).await.unwrap();
        assert_fails_naming(back_up(it, folder, &[]).await, &["snapshot 1 is saved", &revision(name)]);
        store.put(name, bytes).await.unwrap();
    };
    for name in [first, middle, newest] {
        misses(&it, name, name).await;
    }
    success(back_up(&it, "whole", &[]).await);

    it.stop("gateway").await;
    it.stop("").await;
    misses(&it, newest, "stopped").await;
    store.delete(middle).await.unwrap();
    success(back_up(&it, "accepted", &["--accept-losses"]).await);
    success(back_up(&it, "accepted", &[]).await);

    it.start("");
    it.ready("").await;
    update(&it, "telecom", 4, 0).await;
    success(back_up(&it, "collected", &[]).await);
}

/// TS4.
#[tokio::test]
async fn a_first_backup_misses_a_batch_from_the_middle_of_the_log_until_that_is_repaired() {
    let mut it = three_members(&[]).await;
    it.train().await;
    for changed in 1..=3 {
        update(&it, "telecom", changed, 0).await;
    }
    it.kill("telecom-embedder").await;
    let store = Store::open(&StoreConfig::folder(&it.cluster.store("telecom"))).unwrap();
    store.delete(&store.list("updates/log").await.unwrap()[1]).await.unwrap();
    let out = tempfile::tempdir().unwrap();
    let [first, second] = ["first", "second"].map(|name| out.path().join(name));
    let failed = it.command(&["backup", "--member", "telecom", "--out", text(&first)]).await;
    assert_fails_naming(failed, &["snapshot 1 is saved", "lost the updates at positions"]);

    fs::remove_dir_all(&it.nodes("telecom-embedder")[0].data_dir).unwrap();
    it.start("telecom-embedder");
    let repair =
        async || it.command(&["repair", "lost-updates", "--member", "telecom"]).await.status.success();
    eventually("the loss is left to the next table", repair).await;
    success(it.command(&["backup", "--member", "telecom", "--out", text(&second)]).await);
}

/// O19.
#[tokio::test]
#[should_panic(expected = "open bug: a run's number is used again")]
async fn no_runs_number_is_used_again_after_every_disk_has_gone_back_to_one_moment() {
    let mut it = three_members(&[]).await;
    it.train().await;
    let (copy, mut runs) = (tempfile::tempdir().unwrap(), Vec::new());
    for history in 0..2 {
        it.kill("").await;
        for folder in ["stores", "disks"] {
            let (own, copy) = (it.cluster.dir.join(folder), copy.path().join(folder));
            if history == 0 {
                lab::campaign::disk::copy(&own, &copy).unwrap();
            } else {
                fs::remove_dir_all(&own).and_then(|()| lab::campaign::disk::copy(&copy, &own)).unwrap();
            }
        }
        it.start("");
        it.ready("ledger").await;
        let out = copy.path().join(format!("{history}.parquet"));
        success(it.command(&["export", "labels", "--out", text(&out)]).await);
        runs.push(it.operator().record().await.unwrap().last_run());
    }
    assert_ne!(runs[0], runs[1], "open bug: a run's number is used again");
}

#[tokio::test]
async fn stores_are_backed_up_without_complaint_while_versions_are_made_and_tidied_away() {
    for kept in ["keep_versions = 0", "keep_versions = 1"] {
        let it = three_members(&[kept, "explain_days = 0"]).await;
        it.train().await;
        let (out, is_over) = (tempfile::tempdir().unwrap(), std::cell::Cell::new(false));
        let work = async {
            let last = if kept.ends_with('0') { "refresh" } else { "rollback" };
            for (turn, command) in
                [&["refresh"][..], &["train", "--epochs", "1"], &[last], &["refresh"]].iter().enumerate()
            {
                update(&it, "telecom", turn as u64 + 1, 0).await;
                it.client().score(it.world.customer(0), false).await.unwrap();
                success(it.command(command).await);
            }
            is_over.set(true);
        };
        let keep_backing_up = async |member| {
            while !is_over.get() {
                success(
                    it.command(&["backup", "--member", member, "--out", text(&out.path().join(member))])
                        .await,
                );
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            }
        };
        tokio::join!(work, keep_backing_up("bank"), keep_backing_up("telecom"));
    }
}

#[tokio::test]
async fn each_restore_of_everything_from_one_backup_gives_out_other_revisions_and_runs() {
    let mut it = three_members(&[]).await;
    let (members, backups) = (["insurer", "telecom", "bank"], tempfile::tempdir().unwrap());
    it.train().await;
    for member in members {
        success(
            it.command(&["backup", "--member", member, "--out", text(&backups.path().join(member))]).await,
        );
    }
    let (mut revisions, mut runs) = (BTreeSet::new(), BTreeSet::new());
    for history in 0..3 {
        if history > 0 {
            it.kill("").await;
            for folder in ["stores", "disks"] {
                fs::remove_dir_all(it.cluster.dir.join(folder)).unwrap();
            }
            for member in members {
                success(
                    it.command(&["restore", "--member", member, text(&backups.path().join(member))]).await,
                );
            }
            it.start("");
            let restore = async || it.command(&["repair", "restore-ledger"]).await.status.success();
            eventually("the ledger is restored", restore).await;
            it.ready("").await;
        }
        update(&it, "telecom", 1, 2 + history).await;
        let revision = it.client().score(it.world.customer(1), false).await.unwrap().revision.unwrap();
        assert!(
            revisions.iter().all(|&other: &u64| revision.abs_diff(other) > 5),
            "{revision}, {revisions:?}"
        );
        revisions.insert(revision);
        success(
            it.command(&[
                "export",
                "labels",
                "--out",
                text(&it.cluster.dir.join(format!("{history}.parquet"))),
            ])
            .await,
        );
        runs.insert(it.status().await.training.run.unwrap());
    }
    // Two leaps of the runs are as long once in 19,000 times, so those two are not compared.
    assert!(runs.iter().skip(1).all(|run| run.0 > 1000) && runs.len() > 1, "{runs:?}");
}

#[tokio::test]
async fn a_restore_replaces_what_nodes_have_filed_in_an_emptied_store() {
    let mut it = three_members(&[]).await;
    it.train().await;
    let (folder, backup) = (it.cluster.store("bank"), tempfile::tempdir().unwrap());
    let store = Store::open(&StoreConfig::folder(&folder)).unwrap();
    let origin = async || store.get(store.list("models/weights").await.ok()?.first()?).await.ok()?;
    eventually("the weights' origin is filed", async || origin().await.is_some()).await;
    let sound = origin().await;
    success(it.command(&["backup", "--member", "bank", "--out", text(backup.path())]).await);

    it.kill("").await;
    fs::remove_dir_all(&folder).unwrap();
    fs::create_dir(&folder).unwrap();
    it.start("");
    eventually("the origin is filed again", async || origin().await.is_some()).await;
    assert_ne!(origin().await, sound);
    success(it.command(&["restore", "--member", "bank", text(backup.path())]).await);
    assert_eq!(origin().await, sound);
}
