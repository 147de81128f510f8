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
    backup::{Backup, Copied, Restore},
};
use servers::S3;
use tempfile::TempDir;

use crate::store::folder;

async fn back_up(store: &Store, to: &Path) -> anyhow::Result<Copied> {
    Backup::begin(store, "bank", to).await?.finish(|_| ()).await
}

async fn restore(store: &Store, from: &Path, snapshot: Option<u64>) -> anyhow::Result<Copied> {
    Restore::begin(store, "bank", from, snapshot).await?.finish(|_| ()).await
}

async fn contents(store: &Store) -> BTreeMap<String, Bytes> {
    let mut contents = BTreeMap::new();
    for name in store.list("").await.unwrap() {
        contents.insert(name.clone(), store.get(&name).await.unwrap().unwrap());
    }
    contents
}

async fn restored(from: &Path, snapshot: Option<u64>) -> BTreeMap<String, Bytes> {
    let dir = TempDir::new().unwrap();
    restore(&folder(dir.path()), from, snapshot).await.unwrap();
    contents(&folder(dir.path())).await
}

async fn store_with(dir: &Path, names: &[&'static str]) -> Store {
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
    let backup = Backup::begin(&store, "bank", out.path()).await.unwrap();
    refuses(back_up(&store, out.path()).await.err(), "another backup");
    backup.finish(|_| ()).await.unwrap();
    refuses(restore(&store, out.path(), Some(2)).await.err(), "no snapshot 2");
    refuses(Restore::begin(&store, "payroll", out.path(), None).await.err(), "a backup of bank");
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
    Backup::begin(&store, "bank", to.path()).await.unwrap().finish(tidy).await.unwrap();
    assert_eq!(*left.lock().unwrap(), [&names[..], &names[..1]]);
    assert!(restored(to.path(), None).await.keys().eq(names));
}
