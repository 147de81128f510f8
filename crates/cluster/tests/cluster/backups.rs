//! Backups of a store that changes meanwhile, and restores of them.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
    sync::atomic::{AtomicU32, Ordering::SeqCst},
};

use bytes::Bytes;
use cluster::store::{
    Store,
    backup::{Backup, Copied, Owner, Restore},
};
use servers::S3;
use tempfile::TempDir;

use crate::store::folder;

pub async fn back_up(store: &Store, to: &Path) -> anyhow::Result<Copied> {
    Backup::begin(store, Owner { member: "bank".into(), consortium: None }, to).await?.finish(|_| ()).await
}

/// Makes a snapshot of just what the store has, as releases before 8.0.0 did.
pub async fn back_up_as_it_is(store: &Store, to: &Path) -> Copied {
    let backup = Backup::begin(store, Owner { member: "bank".into(), consortium: None }, to).await.unwrap();
    backup.accepting_losses(true).finish(|_| ()).await.unwrap()
}

pub async fn restore(store: &Store, from: &Path, snapshot: Option<u64>) -> anyhow::Result<Copied> {
    Restore::begin(store, Owner { member: "bank".into(), consortium: None }, from, snapshot)
        .await?
        .finish(|_| ())
        .await
}

pub async fn contents(store: &Store) -> BTreeMap<String, Bytes> {
    let mut contents = BTreeMap::new();
    for name in store.list("").await.unwrap() {
        contents.insert(name.clone(), store.get(&name).await.unwrap().unwrap());
    }
    contents
}

pub async fn restored(from: &Path, snapshot: Option<u64>) -> BTreeMap<String, Bytes> {
    let dir = TempDir::new().unwrap();
    restore(&folder(dir.path()), from, snapshot).await.unwrap();
    contents(&folder(dir.path())).await
}

pub async fn store_with(dir: &Path, names: &[&'static str]) -> Store {
    for &name in names {
        folder(dir).put(name, name.into()).await.unwrap();
    }
    folder(dir)
}

/// One process keeps moving a growing count between folders, as tidying does, while another makes backups.
async fn no_backup_misses_what_keeps_moving(open: impl Fn() -> Store) {
    let (writer, acknowledged) = (open(), AtomicU32::new(0));
    let name = |count: u32| format!("{}/{count}", ["z", "m", "a"][count as usize % 3]);
    writer.put(&name(0), "0".into()).await.unwrap();
    let moves = async {
        for count in 1.. {
            writer.put(&name(count), count.to_string().into()).await.unwrap();
            acknowledged.store(count, SeqCst);
            writer.delete(&name(count - 1)).await.unwrap();
        }
    };
    let backups = async {
        let dir = TempDir::new().unwrap();
        for _ in 0..3 {
            let before = acknowledged.load(SeqCst);
            back_up(&open(), dir.path()).await.unwrap();
            let count = |it: Bytes| str::from_utf8(&it).unwrap().parse().unwrap();
            let counts: BTreeSet<u32> = restored(dir.path(), None).await.into_values().map(count).collect();
            assert!(counts.last() >= Some(&before), "{counts:?} lacks {before}");
        }
        dir
    };
    let dir = tokio::select! {
        () = moves => unreachable!(),
        dir = backups => dir,
    };
    for name in writer.list("").await.unwrap() {
        writer.delete_even_if_held(&name).await.unwrap();
    }
    restore(&open(), dir.path(), None).await.unwrap();
    let now = contents(&writer).await;
    assert!(restored(dir.path(), None).await.iter().all(|(name, bytes)| now.get(name) == Some(bytes)));
}

#[tokio::test]
async fn a_backup_of_a_folder_has_all_that_was_acknowledged_before_it() {
    let dir = TempDir::new().unwrap();
    no_backup_misses_what_keeps_moving(|| folder(dir.path())).await;
}

#[tokio::test]
async fn a_backup_of_a_bucket_has_all_that_was_acknowledged_before_it() {
    let s3 = S3::start(&["bank"]).unwrap();
    no_backup_misses_what_keeps_moving(|| Store::open(&s3.config("bank")).unwrap()).await;
}

#[tokio::test]
async fn a_second_backup_adds_what_is_new_and_spoils_no_earlier_one() {
    let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
    let store = store_with(dir.path(), &["a/stays", "a/goes", "b/changes"]).await;
    let first = contents(&store).await;
    assert_eq!(back_up(&store, out.path()).await.unwrap().copied, 3);
    store.delete("a/goes").await.unwrap();
    store.put("b/changes", "otherwise".into()).await.unwrap();
    store.put("c/new", "new".into()).await.unwrap();
    let second = contents(&store).await;
    assert_eq!(back_up(&store, out.path()).await.unwrap().copied, 2);
    assert_eq!(restored(out.path(), None).await, second);
    assert_eq!(restored(out.path(), Some(1)).await, first);
}

#[tokio::test]
async fn a_damaged_file_is_never_restored_and_the_next_backup_mends_it() {
    let [dir, out, empty] = [(); 3].map(|()| TempDir::new().unwrap());
    let store = store_with(dir.path(), &["a/rots", "a/sound"]).await;
    back_up(&store, out.path()).await.unwrap();
    fs::write(out.path().join("a/rots"), "a/rats").unwrap();
    let error = restore(&folder(empty.path()), out.path(), None).await.unwrap_err();
    assert!(error.to_string().contains("a/rots"), "{error}");
    assert_eq!(folder(empty.path()).list("").await.unwrap(), ["a/sound"]);
    back_up(&store, out.path()).await.unwrap();
    assert_eq!(restored(out.path(), Some(1)).await, contents(&store).await);
}

#[tokio::test]
async fn a_restore_deletes_nothing_and_leaves_out_the_ledger_of_a_history_that_was_left() {
    let [dir, out, later] = [(); 3].map(|()| TempDir::new().unwrap());
    let store = store_with(dir.path(), &["chain/9-a", "ledger/90-a", "sealed/2/a", "signed/2-a"]).await;
    back_up(&store, out.path()).await.unwrap();
    let later = store_with(later.path(), &["chain/7-b", "ledger/70-b", "signed/10-b"]).await;
    restore(&later, out.path(), None).await.unwrap();
    let expected = ["chain/7-b", "ledger/70-b", "sealed/2/a", "signed/10-b", "signed/2-a"];
    assert_eq!(later.list("").await.unwrap(), expected);
}

#[tokio::test]
async fn the_wrong_folder_or_member_is_refused() {
    let [dir, out, empty] = [(); 3].map(|()| TempDir::new().unwrap());
    let store = store_with(dir.path(), &["a/b"]).await;
    let refuses =
        |error: Option<anyhow::Error>, words| assert!(error.unwrap().to_string().contains(words), "{words}");
    refuses(back_up(&folder(empty.path()), out.path()).await.err(), "is it mounted?");
    refuses(restore(&store, out.path(), None).await.err(), "no finished backup");
    refuses(back_up(&store, &dir.path().join("backup")).await.err(), "within the store");
    refuses(back_up(&folder(empty.path()), dir.path()).await.err(), "neither empty nor a backup");
    let backup =
        Backup::begin(&store, Owner { member: "bank".into(), consortium: None }, out.path()).await.unwrap();
    refuses(back_up(&store, out.path()).await.err(), "another backup");
    backup.finish(|_| ()).await.unwrap();
    refuses(restore(&store, out.path(), Some(2)).await.err(), "no snapshot 2");
    refuses(
        Restore::begin(&store, Owner { member: "payroll".into(), consortium: None }, out.path(), None)
            .await
            .err(),
        "a backup of bank",
    );
}

#[tokio::test]
async fn a_restore_mends_what_is_damaged_or_older_and_keeps_a_note_that_is_later() {
    let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
    let store = folder(dir.path());
    let by_digest = format!("a/{}", charter::Digest::of(b"1"));
    let changes = [("a/later", "2", 3), ("a/older", "0", 1), ("a/torn", "[", 3), (&by_digest, "7", 3)];
    let write = async |name: &str, text: &'static str, day: u64| {
        store.put(name, text.into()).await.unwrap();
        let date = std::time::UNIX_EPOCH + std::time::Duration::from_hours(24 * day);
        fs::File::open(dir.path().join(name)).unwrap().set_modified(date).unwrap();
    };
    for (name, ..) in changes {
        write(name, "1", 2).await;
    }
    let mut expected = contents(&store).await;
    back_up(&store, out.path()).await.unwrap();
    for (name, text, day) in changes {
        write(name, text, day).await;
    }
    restore(&store, out.path(), None).await.unwrap();
    expected.insert("a/later".into(), "2".into());
    assert_eq!(contents(&store).await, expected);
}

#[tokio::test]
async fn a_backup_lets_go_of_the_log_of_updates_before_it_copies_the_rest() {
    let [dir, to] = [(); 2].map(|()| TempDir::new().unwrap());
    let names = ["sealed/1", "updates/log/1"];
    let store = store_with(dir.path(), &names).await;
    // It is called after each object, and tries to delete both.
    let left = std::sync::Mutex::new(Vec::new());
    let tidy = |_| {
        let tidy = async {
            for name in names {
                store.delete(name).await.unwrap();
            }
            let kept = Vec::from_iter(names.into_iter().filter(|it| dir.path().join(it).exists()));
            left.lock().unwrap().push(kept);
        };
        std::thread::scope(|it| _ = it.spawn(|| tokio::runtime::Runtime::new().unwrap().block_on(tidy)));
    };
    Backup::begin(&store, Owner { member: "bank".into(), consortium: None }, to.path())
        .await
        .unwrap()
        .finish(tidy)
        .await
        .unwrap();
    assert_eq!(*left.lock().unwrap(), [&names[..], &names[..1]]);
    assert!(restored(to.path(), None).await.keys().eq(names));
}

pub fn named_by_digest(folder: &str, bytes: &str) -> String {
    format!("{folder}{}", charter::Digest::of(bytes.as_bytes()))
}

/// Adds a snapshot as release 5.0.0 made one, which took whatever it found for sound.
pub fn add_unchecked_snapshot(out: &Path, number: u64, objects: &[(&str, &str)]) {
    let mut listed = serde_json::Map::new();
    for &(name, text) in objects {
        let file = out.join(name);
        for folder in [file.parent().unwrap(), &out.join(".earlier"), &out.join(".snapshots")] {
            fs::create_dir_all(folder).unwrap();
        }
        if let Ok(held) = fs::read(&file) {
            fs::write(out.join(format!(".earlier/{}", charter::Digest::of(&held))), held).unwrap();
        }
        fs::write(file, text).unwrap();
        let (written, digest) = (std::time::SystemTime::now(), charter::Digest::of(text.as_bytes()));
        let saved =
            serde_json::json!({"bytes": text.len(), "stamp": "", "written": written, "digest": digest});
        listed.insert(name.into(), saved);
    }
    let snapshot = serde_json::json!({"member": "bank", "objects": listed});
    fs::write(out.join(format!(".snapshots/{number}.json")), snapshot.to_string()).unwrap();
}

#[tokio::test]
async fn a_backup_reports_what_the_store_has_damaged_and_keeps_its_sound_copy() {
    let decisions = named_by_digest("decisions/day=2027-01-08/s/000000000000-1-", "[1, 2]") + ".parquet";
    let damages = [(decisions, "[1, 3]"), (named_by_digest("any/7-", "[1, 2]"), ""), ("note".into(), "[1")];
    for (name, damage) in damages {
        let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
        let store = folder(dir.path());
        store.put(&name, "[1, 2]".into()).await.unwrap();
        back_up(&store, out.path()).await.unwrap();
        store.put("new", "new".into()).await.unwrap();
        let sound = contents(&store).await;
        store.put(&name, damage.into()).await.unwrap();
        for _ in 0..2 {
            let error = back_up(&store, out.path()).await.unwrap_err();
            assert!(error.to_string().contains(&name), "{error}");
            assert_eq!(restored(out.path(), None).await, sound);
        }
        restore(&store, out.path(), None).await.unwrap();
        assert_eq!(contents(&store).await, sound);
        back_up(&store, out.path()).await.unwrap();
    }
}

#[tokio::test]
async fn what_was_damaged_before_the_first_backup_is_reported_and_replaces_nothing_sound() {
    let [dir, out, empty] = [(); 3].map(|()| TempDir::new().unwrap());
    let (store, name) = (folder(dir.path()), named_by_digest("sealed/1/bundle/", "sound"));
    store.put(&name, "sou".into()).await.unwrap();
    assert!(back_up(&store, out.path()).await.unwrap_err().to_string().contains(&name));
    // Part of it may yet be read.
    assert!(restore(&folder(empty.path()), out.path(), None).await.unwrap_err().to_string().contains(&name));
    assert_eq!(folder(empty.path()).get(&name).await.unwrap().unwrap(), "sou");

    store.put(&name, "sound".into()).await.unwrap();
    restore(&store, out.path(), None).await.unwrap();
    assert_eq!(store.get(&name).await.unwrap().unwrap(), "sound");
    back_up(&store, out.path()).await.unwrap();
    assert_eq!(restored(out.path(), None).await, contents(&store).await);
}

#[tokio::test]
async fn an_unchecked_snapshot_of_damage_gives_way_to_the_store_and_to_an_earlier_snapshot() {
    let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
    let name = named_by_digest("draws/1/", "sound");
    let names = [&name, "note", "overlay/entries/000000000007"];
    add_unchecked_snapshot(out.path(), 1, &[(names[0], "sound"), (names[1], "[1]"), (names[2], "entry")]);
    add_unchecked_snapshot(out.path(), 2, &[(names[0], "sou"), (names[1], "["), (names[2], "ent")]);
    let (store, sound) = (folder(dir.path()), restored(out.path(), Some(1)).await);
    for snapshot in [1, 2] {
        restore(&store, out.path(), Some(snapshot)).await.unwrap();
        assert_eq!(contents(&store).await, sound);
    }
    assert_eq!(restored(out.path(), Some(2)).await[&name], "sound");
    assert!(restore(&store, out.path(), None).await.unwrap_err().to_string().contains(names[2]));
    assert_eq!(contents(&store).await, sound);
}

#[tokio::test]
async fn of_two_unchecked_copies_of_what_is_written_once_the_later_does_not_replace_the_earlier() {
    for name in ["overlay/packs/1-256", "handed-peaks/1.a-64", "updates/log/7", "updates/packs/1-7-9"] {
        let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
        add_unchecked_snapshot(out.path(), 1, &[(name, "sound")]);
        add_unchecked_snapshot(out.path(), 2, &[(name, "sou")]);
        let store = folder(dir.path());
        for snapshot in [1, 2] {
            restore(&store, out.path(), Some(snapshot)).await.unwrap();
            assert_eq!(store.get(name).await.unwrap().unwrap(), "sound", "{name}");
        }
    }
}

#[tokio::test]
async fn a_later_snapshot_replaces_the_notes_that_an_earlier_one_has_just_restored() {
    let [dir, out, lost] = [(); 3].map(|()| TempDir::new().unwrap());
    let (store, lost) = (folder(dir.path()), folder(lost.path()));
    for note in ["1", "2"] {
        store.put("described/run", note.into()).await.unwrap();
        back_up(&store, out.path()).await.unwrap();
    }
    for (snapshot, note) in [(1, "1"), (2, "2"), (1, "2")] {
        restore(&lost, out.path(), Some(snapshot)).await.unwrap();
        assert_eq!(lost.get("described/run").await.unwrap().unwrap(), note);
    }
}

#[tokio::test]
async fn so_does_one_of_a_later_version_in_another_folder() {
    let [dir, january, february, lost] = [(); 4].map(|()| TempDir::new().unwrap());
    let (store, lost) = (folder(dir.path()), folder(lost.path()));
    for (note, out) in [("1", &january), ("2", &february)] {
        store.put("described/run", note.into()).await.unwrap();
        store.put(&named_by_digest(&format!("signed/{note}-"), "{}"), "{}".into()).await.unwrap();
        back_up(&store, out.path()).await.unwrap();
    }
    for (from, note) in [(&january, "1"), (&february, "2"), (&january, "2")] {
        restore(&lost, from.path(), None).await.unwrap();
        assert_eq!(lost.get("described/run").await.unwrap().unwrap(), note);
    }
}

#[tokio::test]
async fn a_snapshot_of_a_store_that_had_gone_back_does_not_pass_for_the_best() {
    let version = |number: u64| named_by_digest(&format!("signed/{number}-"), "{}");
    let batch = |position: u64| format!("updates/log/{position:016}-stream-{position}");
    for later in [version(2), batch(20)] {
        let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
        let store = folder(dir.path());
        for name in [version(1), batch(10), later.clone()] {
            store.put(&name, "{}".into()).await.unwrap();
            back_up(&store, out.path()).await.unwrap();
        }
        let whole = contents(&store).await;
        store.delete(&later).await.unwrap();
        for _ in 0..2 {
            back_up_as_it_is(&store, out.path()).await;
            let error = restore(&store, out.path(), None).await.unwrap_err().to_string();
            assert!(error.contains("--snapshot 3"), "{error}");
        }
        restore(&store, out.path(), Some(3)).await.unwrap();
        restore(&store, out.path(), Some(5)).await.unwrap();
        back_up(&store, out.path()).await.unwrap();
        assert_eq!(restored(out.path(), None).await, whole);
    }
}

#[tokio::test]
async fn a_snapshot_that_lacks_an_update_is_refused_although_it_has_a_later_one() {
    let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
    let (lost, later) = ("updates/log/0000000000000010-stream-1", "updates/log/0000000000000020-other-1");
    let store = store_with(dir.path(), &[lost]).await;
    store.put(&named_by_digest("signed/1-", "{}"), "{}".into()).await.unwrap();
    back_up(&store, out.path()).await.unwrap();
    store.delete(lost).await.unwrap();
    for name in [later, "updates/missed/key/process"] {
        store.put(name, "{}".into()).await.unwrap();
    }
    back_up_as_it_is(&store, out.path()).await;
    let error = restore(&store, out.path(), None).await.unwrap_err().to_string();
    assert!(error.contains("`--snapshot 1`, and then `--snapshot 2`"), "{error}");

    // A training gives the store the latest version too, and the store then goes back once more.
    store.delete(later).await.unwrap();
    store.put(&named_by_digest("signed/2-", "{}"), "{}".into()).await.unwrap();
    back_up_as_it_is(&store, out.path()).await;
    let before = contents(&store).await;
    let error = restore(&store, out.path(), None).await.unwrap_err().to_string();
    assert!(error.contains("`--snapshot 1`, `--snapshot 2`, and then `--snapshot 3`"), "{error}");
    assert_eq!(contents(&store).await, before);
    for snapshot in 1..=3 {
        restore(&store, out.path(), Some(snapshot)).await.unwrap();
    }
    back_up(&store, out.path()).await.unwrap();
    let whole = restored(out.path(), None).await;
    assert!([lost, later].iter().all(|name| whole.contains_key(*name)));
}

#[tokio::test]
async fn a_note_that_is_rewritten_while_a_restore_runs_does_not_go_back() {
    let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
    let store = folder(dir.path());
    store.put("described/run", "1".into()).await.unwrap();
    let note = std::fs::File::open(dir.path().join("described/run")).unwrap();
    note.set_modified(std::time::UNIX_EPOCH).unwrap();
    back_up(&store, out.path()).await.unwrap();
    let owner = Owner { member: "bank".into(), consortium: None };
    let restoring = Restore::begin(&store, owner, out.path(), None).await.unwrap();
    store.put("described/run", "2".into()).await.unwrap();
    restoring.finish(|_| ()).await.unwrap();
    assert_eq!(store.get("described/run").await.unwrap().unwrap(), "2");
}

#[tokio::test]
async fn a_restore_whose_backup_is_unmounted_meanwhile_counts_as_cut_short() {
    let [dir, lost, mounts] = [(); 3].map(|()| TempDir::new().unwrap());
    let (store, lost) = (store_with(dir.path(), &["a/1"]).await, store_with(lost.path(), &["a/2"]).await);
    let [out, away] = ["out", "away"].map(|it| mounts.path().join(it));
    back_up(&store, &out).await.unwrap();
    let owner = Owner { member: "bank".into(), consortium: None };
    let restoring = Restore::begin(&lost, owner, &out, None).await.unwrap();
    std::fs::rename(&out, &away).unwrap();
    std::fs::create_dir(&out).unwrap();
    restoring.finish(|_| ()).await.unwrap_err();
    std::fs::rename(&away, &out).unwrap();
    assert!(back_up(&lost, &out).await.unwrap_err().to_string().contains("cut short"));
    restore(&lost, &out, None).await.unwrap();
    assert_eq!(back_up(&lost, &out).await.unwrap().objects, 2);
}

#[tokio::test]
async fn objects_that_are_hidden_for_a_moment_are_not_left_out_of_a_snapshot() {
    let [dir, out, away] = [(); 3].map(|()| TempDir::new().unwrap());
    let store = store_with(dir.path(), &["a/1"]).await;
    let (place, away) = (dir.path().join("a"), away.path().join("a"));
    let owner = Owner { member: "bank".into(), consortium: None };
    let backup = Backup::begin(&store, owner, out.path()).await.unwrap();
    std::fs::rename(&place, &away).unwrap();
    let error = backup.finish(|_| std::fs::rename(&away, &place).unwrap()).await.unwrap_err();
    assert!(error.to_string().contains("no snapshot is made"), "{error}");
    let again = back_up(&store, out.path()).await.unwrap();
    assert_eq!((again.snapshot, again.objects), (1, 1));
}

#[tokio::test]
async fn what_nodes_have_written_under_a_bare_mount_point_is_no_snapshot() {
    let [dir, out, bare] = [(); 3].map(|()| TempDir::new().unwrap());
    let (store, bare) = (folder(dir.path()), store_with(bare.path(), &["conduct/today"]).await);
    let signed = named_by_digest("signed/1-", "{}");
    store.put(&signed, "{}".into()).await.unwrap();
    back_up(&store, out.path()).await.unwrap();
    assert!(back_up(&bare, out.path()).await.unwrap_err().to_string().contains("is it mounted?"));
    assert_eq!(restored(out.path(), None).await, contents(&store).await);

    add_unchecked_snapshot(out.path(), 2, &[("conduct/today", "{}")]);
    assert!(back_up(&bare, out.path()).await.is_err());
    assert!(restore(&bare, out.path(), None).await.unwrap_err().to_string().contains("--snapshot 1"));
    restore(&bare, out.path(), Some(2)).await.unwrap();

    // A store that was really lost is backed up again once a training has filled it.
    bare.put(&named_by_digest("signed/2-", "{}"), "{}".into()).await.unwrap();
    assert_eq!(back_up(&bare, out.path()).await.unwrap().snapshot, 3);
}

#[tokio::test]
async fn files_that_cannot_be_objects_stop_no_backup() {
    let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
    let store = store_with(dir.path(), &["a/b", "c"]).await;
    let objects = contents(&store).await;
    fs::create_dir(dir.path().join("lost+found")).unwrap();
    for stray in ["lost+found/1234", "a/b (copy)", "c~"] {
        fs::write(dir.path().join(stray), "stray").unwrap();
    }
    back_up(&store, out.path()).await.unwrap();
    assert_eq!(restored(out.path(), None).await, objects);
}

#[tokio::test]
async fn a_store_whose_restore_was_cut_short_is_not_backed_up_until_that_has_been_run_again() {
    let [old, new, backup] = [(); 3].map(|()| TempDir::new().unwrap());
    let (old, new) = (store_with(old.path(), &["a"]).await, store_with(new.path(), &["a"]).await);
    for number in 0..100 {
        old.put(&format!("b/{number}"), "b".into()).await.unwrap();
    }
    back_up(&old, backup.path()).await.unwrap();
    let (owner, begun) = (Owner { member: "bank".into(), consortium: None }, tokio::sync::Notify::new());
    let first = Restore::begin(&new, owner, backup.path(), None).await.unwrap();
    tokio::select! {
        biased;
        () = begun.notified() => {}
        ended = first.finish(|_| begun.notify_one()) => panic!("{ended:?}"),
    }
    assert!(back_up(&new, backup.path()).await.unwrap_err().to_string().contains("cut short"));
    assert_eq!(restore(&new, backup.path(), None).await.unwrap().objects, 101);
    assert_eq!(back_up(&new, backup.path()).await.unwrap().objects, 101);
}

/// A pack's bytes are the numbers of its first and last batch.
#[tokio::test]
async fn a_snapshot_lacks_no_batch_that_has_gone_into_a_pack_unless_the_pack_is_lost() {
    let read_pack: cluster::store::backup::ReadPack = |name, bytes| {
        let run = || cluster::store::backup::BatchRun {
            stream: "a".into(),
            first: bytes[0].into(),
            last: bytes[1].into(),
        };
        name.starts_with("updates/packs/").then(|| vec![run()])
    };
    let owner = || Owner { member: "bank".into(), consortium: None };
    // Snapshots from before release 7.0.0 record no batches.
    for records in [read_pack, |_, _| None] {
        let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
        let loose = ["updates/log/10-a-1", "updates/log/20-a-2"];
        let store = store_with(dir.path(), &loose).await;
        let back_up_and_restore = async || {
            let backup = Backup::begin(&store, owner(), out.path()).await?;
            backup.reading_packs(records).accepting_losses(true).finish(|_| ()).await?;
            Restore::begin(&store, owner(), out.path(), None)
                .await?
                .reading_packs(read_pack)
                .finish(|_| ())
                .await
        };
        back_up_and_restore().await.unwrap();
        for name in loose {
            store.delete(name).await.unwrap();
        }
        store.put("updates/log/41-summary-x-0", "{}".into()).await.unwrap();
        for (name, batches) in [("updates/packs/10-x", [1, 1]), ("updates/packs/40-y", [2, 4])] {
            store.put(name, batches.to_vec().into()).await.unwrap();
        }
        back_up_and_restore().await.unwrap();
        store.delete("updates/packs/40-y").await.unwrap();
        let error = back_up_and_restore().await.unwrap_err().to_string();
        assert!(error.contains("Restore `--snapshot 2`, and then `--snapshot 3`"), "{error}");
    }
}
