use std::{
    fs,
    time::{Duration, Instant},
};

use bytes::Bytes;
use cluster::cache::{Cache, MAX_IN_MEMORY_BYTES};
use tempfile::TempDir;

fn cache() -> (Cache, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    (Cache::open(&dir.path().join("disk"), crate::store::folder(&dir.path().join("store"))).unwrap(), dir)
}

#[tokio::test]
async fn a_saved_or_loaded_object_needs_no_store() {
    let (cache, dir) = cache();
    let saved = cache.save("runs/1", "towers".into()).await.unwrap();
    let loaded = cache.store().save("runs/1", Bytes::new()).await.unwrap();
    cache.load_in_place("runs/1", loaded).await.unwrap();

    fs::remove_dir_all(dir.path().join("store")).unwrap();
    let towers = cache.load_in_place("runs/1", saved).await.unwrap().mapped;
    assert_eq!((&towers[..], towers.as_ptr().addr() % 4096), (&b"towers"[..], 0));
    assert_eq!(cache.load_in_place("runs/1", loaded).await.unwrap().mapped, "");
}

#[tokio::test]
async fn a_corrupt_or_wiped_disk_is_refilled() {
    let (cache, dir) = cache();
    let digest = cache.save("runs/1", "towers".into()).await.unwrap();
    let copy = dir.path().join(format!("disk/runs/1/{digest}"));
    fs::write(&copy, "tower$").unwrap();
    assert_eq!(cache.load_in_place("runs/1", digest).await.unwrap().mapped, "towers");

    fs::remove_dir_all(dir.path().join("disk")).unwrap();
    assert_eq!(cache.load_in_place("runs/1", digest).await.unwrap().mapped, "towers");
    assert_eq!(fs::read(&copy).unwrap(), b"towers");
}

#[tokio::test]
async fn a_broken_disk_serves_small_objects_and_does_not_call_large_ones_lost() {
    let (cache, dir) = cache();
    fs::remove_dir_all(dir.path().join("disk")).unwrap();
    fs::write(dir.path().join("disk"), "not a directory").unwrap();
    let small = cache.save("runs/1", "towers".into()).await.unwrap();
    let large = cache.save("runs/1", vec![0; MAX_IN_MEMORY_BYTES + 1].into()).await.unwrap();

    let towers = cache.load_in_place("runs/1", small).await.unwrap().mapped;
    assert_eq!((&towers[..], towers.as_ptr().addr() % 4096), (&b"towers"[..], 0));
    let error = cache.load_in_place("runs/1", large).await.err().unwrap();
    assert!(!error.is_lost() && error.to_string().contains("this node's disk"), "{error}");
}

#[tokio::test]
async fn retain_drops_other_folders_but_not_what_is_in_use() {
    let (cache, dir) = cache();
    let old = cache.save("runs/1/tables", "old".into()).await.unwrap();
    let new = cache.save("runs/2/tables", "new".into()).await.unwrap();
    let in_use = cache.load_in_place("runs/1/tables", old).await.unwrap().mapped;

    cache.retain(|folder| folder == "runs/2/tables").await;
    assert!(!dir.path().join("disk/runs/1").exists());
    assert!(dir.path().join(format!("disk/runs/2/tables/{new}")).exists());
    assert_eq!(in_use, "old");
    assert_eq!(cache.store().load("runs/1/tables", old).await.unwrap(), "old");
}

#[tokio::test]
async fn old_copies_go_one_at_a_time_and_not_if_they_are_wanted_again() {
    let (cache, dir) = cache();
    cache.save("runs/1", "wanted again".into()).await.unwrap();
    for byte in 0..3 {
        cache.hold("runs/2", vec![byte; 4 << 20].into()).await.unwrap();
    }
    let began = Instant::now();
    cache.keep_only(Vec::new());
    cache.keep_only(vec!["runs/1".into()]);
    while dir.path().join("disk/runs/2").exists() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    assert!(began.elapsed() >= Duration::from_millis(250), "there is a pause after each of the first two");
    assert!(dir.path().join("disk/runs/1").exists());
}

/// VP1. A file with a hole stands in for copies that are larger than the disk's free room.
#[tokio::test]
async fn a_spare_is_kept_only_if_it_leaves_as_much_room_as_it_takes() {
    let (cache, dir) = cache();
    let folder = |run: u32| dir.path().join(format!("disk/runs/{run}"));
    let is_swept = async |run| {
        for _ in 0..6000 {
            if !folder(run).exists() {
                return true;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        false
    };
    for run in ["runs/1", "runs/2", "runs/3"] {
        cache.hold(run, "a copy".into()).await.unwrap();
    }
    cache.keep_only_and_spare(vec!["runs/1".into()], Some("runs/2".into()));
    assert!(is_swept(3).await && folder(2).exists());

    let copy = fs::read_dir(folder(2)).unwrap().next().unwrap().unwrap().path();
    fs::File::options().write(true).open(copy).unwrap().set_len(1 << 43).unwrap();
    cache.keep_only_and_spare(vec!["runs/1".into()], Some("runs/2".into()));
    assert!(is_swept(2).await && folder(1).exists());
}

#[tokio::test]
async fn a_resident_object_of_any_size_needs_no_disk() {
    let (cache, dir) = cache();
    fs::remove_dir_all(dir.path().join("disk")).unwrap();
    fs::write(dir.path().join("disk"), "not a directory").unwrap();
    let large = cache.save("runs/1", vec![0; MAX_IN_MEMORY_BYTES + 1].into()).await.unwrap();
    assert_eq!(cache.load_resident("runs/1", large).await.unwrap().len(), MAX_IN_MEMORY_BYTES + 1);
}
