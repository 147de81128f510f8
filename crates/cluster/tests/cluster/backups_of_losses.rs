//! Backups of a store that has lost something since the last one, or whose decision log is not where it says.

use std::path::Path;

use cluster::store::{
    Store, StoreConfig,
    backup::{Backup, Owner, Retention},
};
use tempfile::TempDir;

use crate::{
    backups::{
        add_unchecked_snapshot, back_up, back_up_as_it_is, contents, named_by_digest, restore, restored,
    },
    store::folder,
};

fn with_log_in(own: &Path, log: &Path) -> Store {
    let decision_log_url = Some(StoreConfig::folder(log).url);
    Store::open(&StoreConfig { decision_log_url, ..StoreConfig::folder(own) }).unwrap()
}

/// The name of a file of decisions that holds `{}`.
fn decisions(day: u32, numbers: &str) -> String {
    named_by_digest(&format!("decisions/day=2027-01-0{day}/2027-01-0{day}-gateway/{numbers}-"), "{}")
        + ".parquet"
}

async fn put_all(store: &Store, names: &[&String]) {
    for name in names {
        store.put(name, "{}".into()).await.unwrap();
    }
}

fn fails<T>(outcome: anyhow::Result<T>, words: &str) {
    let error = outcome.err().unwrap_or_else(|| panic!("nothing was said of {words}")).to_string();
    assert!(error.contains(words), "{error}");
}

#[tokio::test]
async fn the_decision_log_must_be_where_the_store_says_and_be_mounted() {
    let [own, log, other, out] = [(); 4].map(|()| TempDir::new().unwrap());
    let (nodes, elsewhere) = (with_log_in(own.path(), log.path()), with_log_in(own.path(), other.path()));
    put_all(&nodes, &[&decisions(1, "0-1"), &"note".into()]).await;
    let place = log.path().to_str().unwrap();
    fails(back_up(&elsewhere, out.path()).await, place);

    std::fs::rename(log.path().join("decisions"), other.path().join("decisions")).unwrap();
    fails(back_up(&nodes, out.path()).await, "is it mounted?");
    std::fs::rename(other.path().join("decisions"), log.path().join("decisions")).unwrap();
    assert_eq!(back_up(&with_log_in(own.path(), &log.path().join("")), out.path()).await.unwrap().objects, 2);
    fails(restore(&elsewhere, out.path(), None).await, place);

    nodes.delete("decision-log-url").await.unwrap();
    nodes.keep_log_pointer().await.unwrap();
    fails(back_up(&folder(own.path()), out.path()).await, place);
}

#[tokio::test]
async fn decisions_may_be_joined_but_expire_only_before_the_day_that_the_operator_names() {
    let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
    let store = folder(dir.path());
    let [old, first, second] =
        [(1, "0-5"), (2, "0-3"), (2, "3-4")].map(|(day, numbers)| decisions(day, numbers));
    put_all(&store, &[&old, &first, &second]).await;
    back_up(&store, out.path()).await.unwrap();
    put_all(&store, &[&decisions(2, "0-7-joined")]).await;
    for name in [&first, &second] {
        store.delete(name).await.unwrap();
    }
    back_up(&store, out.path()).await.unwrap();

    let whole = contents(&store).await;
    store.delete(&old).await.unwrap();
    let since = async |day: &str| {
        let backup =
            Backup::begin(&store, Owner { member: "bank".into(), consortium: None }, out.path()).await?;
        backup.keeping(Retention { since: Some(day.into()), ..Retention::default() }).finish(|_| ()).await
    };
    fails(back_up(&store, out.path()).await, &old);
    fails(since("2027-01-01").await, &old);
    assert_eq!(restored(out.path(), None).await, whole);
    since("2027-01-02").await.unwrap();
    back_up(&store, out.path()).await.unwrap();
    assert_eq!(restored(out.path(), None).await, contents(&store).await);
}

#[tokio::test]
async fn an_earlier_releases_snapshot_without_the_decision_log_does_not_pass_for_the_best() {
    let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
    add_unchecked_snapshot(out.path(), 1, &[(&decisions(1, "0-5"), "{}"), ("note", "1")]);
    add_unchecked_snapshot(out.path(), 2, &[("note", "1")]);
    fails(restore(&folder(dir.path()), out.path(), None).await, "`--snapshot 1`, and then `--snapshot 2`");
}

#[tokio::test]
async fn of_two_copies_that_nothing_proves_only_the_operator_chooses() {
    let [dir, out, empty] = [(); 3].map(|()| TempDir::new().unwrap());
    let (store, name) = (folder(dir.path()), "models/blanks/1");
    let holds = async |text: &str| assert_eq!(store.get(name).await.unwrap().unwrap(), text);
    store.put(name, "[1]".into()).await.unwrap();
    back_up(&store, out.path()).await.unwrap();
    store.put(name, "[22]".into()).await.unwrap();
    fails(restore(&store, out.path(), None).await, name);
    for _ in 0..2 {
        fails(back_up(&store, out.path()).await, &format!(".earlier/{}", charter::Digest::of(b"[22]")));
    }
    fails(restore(&folder(empty.path()), out.path(), None).await, name);
    holds("[22]").await;
    restore(&store, out.path(), Some(3)).await.unwrap();
    holds("[1]").await;
    back_up(&store, out.path()).await.unwrap();

    store.put(name, "[22]".into()).await.unwrap();
    back_up_as_it_is(&store, out.path()).await;
    back_up(&store, out.path()).await.unwrap();
    assert_eq!(restored(out.path(), None).await[name], "[22]");
}

#[tokio::test]
async fn what_a_record_names_is_missed_by_a_first_backup_until_the_operator_gives_it_up() {
    let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
    let (store, heads) = (folder(dir.path()), charter::Digest::of(b"heads"));
    store
        .put("models/versions/1", serde_json::json!({"digests": [heads, heads]}).to_string().into())
        .await
        .unwrap();
    fails(back_up(&store, out.path()).await, &format!("models/objects/{heads}"));
    back_up_as_it_is(&store, out.path()).await;
    back_up(&store, out.path()).await.unwrap();
}

#[tokio::test]
async fn snapshots_are_compared_and_restored_only_within_one_log() {
    let [former, present, lost, out, archive] = [(); 5].map(|()| TempDir::new().unwrap());
    let [former, present, lost] = [&former, &present, &lost].map(|it| folder(it.path()));
    let signed = |version: u64| named_by_digest(&format!("signed/{version}-"), "{}");
    put_all(&former, &[&signed(1), &"updates/log/10-former-1".into()]).await;
    put_all(&present, &[&signed(3), &"updates/log/20-present-1".into()]).await;
    present.file_log_identity(charter::Version(3)).await.unwrap();
    for (store, to) in [(&former, &archive), (&former, &out), (&present, &out)] {
        back_up(store, to.path()).await.unwrap();
    }
    fails(restore(&lost, out.path(), Some(1)).await, "admitted again");
    fails(restore(&present, archive.path(), None).await, "admitted again");
    fails(restore(&former, out.path(), None).await, "admitted again");
    restore(&lost, out.path(), None).await.unwrap();
    assert_eq!(contents(&lost).await, contents(&present).await);
}
