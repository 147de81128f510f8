//! Backups of a store that has lost something since the last one, or whose decision log is not where it says.

use std::path::Path;

use charter::{Digest, Revision};
use cluster::store::{
    Store, StoreConfig,
    backup::{Backup, EntryLink, Owner, Retention},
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
    // A trainer that kept its disk copies its notes of earlier signatures into the new store.
    put_all(&present, &[&named_by_digest("signatures/1-", "{}")]).await;
    for (store, to) in [(&former, &archive), (&former, &out), (&present, &out)] {
        back_up(store, to.path()).await.unwrap();
    }
    fails(restore(&lost, out.path(), Some(1)).await, "admitted again");
    fails(restore(&present, archive.path(), None).await, "admitted again");
    fails(restore(&former, out.path(), None).await, "admitted again");
    restore(&lost, out.path(), None).await.unwrap();
    assert_eq!(contents(&lost).await, contents(&present).await);
}

/// Signs a version of this run, and returns the manifest's name.
async fn sign(store: &Store, version: u64, run: u64) -> String {
    let digest = charter::Digest::of(b"any");
    let manifest = serde_json::json!({
        "contents": {
            "run": run, "charter": digest, "members": [], "roster": digest, "salt": charter::RosterSalt::default(),
            "heads_commitment": digest, "towers": [], "preprocessing": [], "tables": [], "positions": [],
        },
        "customers": 1, "seals": [], "alerts": digest, "alerts_root": digest,
    })
    .to_string();
    let name = named_by_digest(&format!("signed/{version}-"), &manifest);
    store.put(&name, manifest.into()).await.unwrap();
    let sealed = named_by_digest(&format!("sealed/{run}/seals/"), "{}");
    put_all(store, &[&named_by_digest(&format!("signatures/{version}-"), "{}"), &sealed]).await;
    name
}

/// TS3.
#[tokio::test]
async fn a_version_may_be_forgotten_while_a_rollback_still_uses_its_run() {
    for is_rollback in [true, false] {
        let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
        let store = folder(dir.path());
        let first = sign(&store, 1, 1).await;
        back_up(&store, out.path()).await.unwrap();
        sign(&store, 2, if is_rollback { 1 } else { 2 }).await;
        store.delete(&first).await.unwrap();
        let backup =
            Backup::begin(&store, Owner { member: "bank".into(), consortium: None }, out.path()).await;
        let retention = Retention { past_versions: 6, ..Retention::default() };
        let outcome = backup.unwrap().keeping(retention).finish(|_| ()).await;
        match is_rollback {
            true => _ = outcome.unwrap(),
            false => fails(outcome, &first),
        }
    }
}

/// TS2.
#[tokio::test]
async fn the_backups_of_a_member_that_an_earlier_release_admitted_again_are_told_apart() {
    let signed = |version: u64| named_by_digest(&format!("signed/{version}-"), "{}");
    // A store that misses the former batches has only lost them, and so has one that still has a batch of their stream.
    for sign_of_one_log in [None, Some("updates/missed/key/1"), Some("updates/log/15-former-2")] {
        let [former, present, lost, out] = [(); 4].map(|()| TempDir::new().unwrap());
        let [former, present, lost] = [&former, &present, &lost].map(|it| folder(it.path()));
        put_all(&former, &[&signed(1), &"updates/log/10-former-1".into()]).await;
        put_all(&present, &[&signed(3), &"updates/log/20-present-1".into()]).await;
        back_up(&former, out.path()).await.unwrap();
        if let Some(name) = sign_of_one_log {
            put_all(&present, &[&name.into()]).await;
            back_up_as_it_is(&present, out.path()).await;
            fails(restore(&lost, out.path(), None).await, "`--snapshot 1`");
        } else {
            back_up(&present, out.path()).await.unwrap();
            assert_eq!(restored(out.path(), None).await, contents(&present).await);
        }
    }
}

#[tokio::test]
async fn a_restore_puts_back_the_pointer_to_a_decision_log_that_has_survived() {
    let [own, lost, log, away, out, new] = [(); 6].map(|()| TempDir::new().unwrap());
    let store = with_log_in(own.path(), log.path());
    put_all(&store, &[&decisions(1, "0-1"), &"note".into()]).await;
    back_up(&store, out.path()).await.unwrap();
    restore(&with_log_in(lost.path(), log.path()), out.path(), None).await.unwrap();

    std::fs::rename(log.path().join("decisions"), away.path().join("decisions")).unwrap();
    fails(back_up(&with_log_in(lost.path(), log.path()), new.path()).await, "is it mounted?");
}

#[tokio::test]
async fn the_first_day_that_is_kept_excuses_only_the_versions_that_had_been_replaced_by_then() {
    let names = [
        "approvals/1",
        "baselines/1",
        "baselines/2",
        "models/blanks/2",
        "models/versions/1",
        "models/versions/2",
    ];
    for name in names {
        let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
        let store = folder(dir.path());
        put_all(&store, &names.map(String::from).each_ref()).await;
        back_up(&store, out.path()).await.unwrap();
        store.delete(name).await.unwrap();
        let backup = Backup::begin(&store, Owner { member: "bank".into(), consortium: None }, out.path());
        let retention = Retention { since: Some("9999-01-01".into()), ..Retention::default() };
        let outcome = backup.await.unwrap().keeping(retention).finish(|_| ()).await;
        assert_eq!(outcome.is_ok(), ["baselines/1", "models/versions/1"].contains(&name), "{name}");
    }
}

/// UO2.
#[tokio::test]
async fn the_banks_weights_may_expire_with_their_version() {
    let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
    let (store, weights) = (folder(dir.path()), named_by_digest("models/weights/1-", "a training"));
    put_all(&store, &[&weights, &"models/versions/2".into()]).await;
    back_up(&store, out.path()).await.unwrap();
    store.delete(&weights).await.unwrap();
    fails(back_up(&store, out.path()).await, &weights);
    let backup = Backup::begin(&store, Owner { member: "bank".into(), consortium: None }, out.path()).await;
    let retention = Retention { since: Some("9999-01-01".into()), ..Retention::default() };
    backup.unwrap().keeping(retention).finish(|_| ()).await.unwrap();
}

/// UO3.
#[tokio::test]
async fn a_damaged_object_with_no_sound_copy_can_be_given_up() {
    let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
    let (store, [damaged, other]) = (folder(dir.path()), ["0-1", "1-1"].map(|it| decisions(1, it)));
    store.put(&damaged, "{ }".into()).await.unwrap();
    put_all(&store, &[&other]).await;
    fails(back_up(&store, out.path()).await, "--accept-losses");
    back_up_as_it_is(&store, out.path()).await;
    back_up(&store, out.path()).await.unwrap();
    assert_eq!(restored(out.path(), None).await, contents(&store).await);
    store.delete(&other).await.unwrap();
    fails(back_up(&store, out.path()).await, &other);
}

/// UO1 and UO5.
#[tokio::test]
async fn a_history_that_every_member_has_gone_back_on_is_neither_missed_nor_restored() {
    let [abandoned, present, out] = [(); 3].map(|()| TempDir::new().unwrap());
    let [abandoned, present] = [&abandoned, &present].map(|it| folder(it.path()));
    let mut second = String::new();
    for (store, run) in [(&abandoned, 2), (&present, 200)] {
        sign(store, 1, 1).await;
        second = sign(store, 2, run).await;
        put_all(store, &[&"updates/log/10-shared-1".into(), &format!("updates/log/20-of{run}-1")]).await;
        store.put("models/versions/2", format!("[{run}]").into()).await.unwrap();
        back_up(store, out.path()).await.unwrap();
    }
    assert_eq!(restored(out.path(), None).await, contents(&present).await);

    sign(&present, 3, 201).await;
    present.delete(&second).await.unwrap();
    back_up(&present, out.path()).await.unwrap();
    assert_eq!(restored(out.path(), None).await, contents(&present).await, "version 2 has been forgotten");
}

/// UO1, if a trainer's disk has kept the abandoned version's number from being used again.
#[tokio::test]
async fn a_table_may_be_patched_again_against_another_that_the_store_has() {
    let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
    let (store, listing) = (folder(dir.path()), charter::Digest::of(b"{}"));
    let name = format!("sealed/1/patch/of-{listing}");
    let lean_on = async |run: u64| {
        let patch = serde_json::json!({"next": {"run": run, "listing": listing}, "pieces": {}});
        store.put(&name, patch.to_string().into()).await.unwrap();
        back_up(&store, out.path()).await
    };
    sign(&store, 1, 1).await;
    put_all(&store, &[&format!("sealed/300/listing/{listing}")]).await;
    lean_on(2).await.unwrap();
    fails(lean_on(40).await, "written only once");
    lean_on(300).await.unwrap();
    assert_eq!(restored(out.path(), None).await, contents(&store).await);
}

/// UL5.
#[tokio::test]
async fn a_store_that_has_forgotten_its_versions_and_lost_its_log_is_not_taken_for_a_new_one() {
    let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
    let (store, batch) = (folder(dir.path()), "updates/log/10-stream-1".to_owned());
    let first = sign(&store, 1, 1).await;
    put_all(&store, &[&batch, &"sealed/errors/towers".into()]).await;
    back_up(&store, out.path()).await.unwrap();
    sign(&store, 3, 3).await;
    for name in [&first, &batch] {
        store.delete(name).await.unwrap();
    }
    fails(back_up(&store, out.path()).await, &batch);
}

/// What a first backup says of these objects in `overlay/`. Each comes with the revision that it follows on from.
async fn first_backup_of(
    objects: &[(&str, u64)],
    [needed, restarted, served]: [u64; 3],
) -> anyhow::Result<()> {
    let [dir, out] = [(); 2].map(|()| TempDir::new().unwrap());
    let store = folder(dir.path());
    for (name, previous) in objects {
        let last: u64 = name.rsplit(['/', '-']).next().unwrap().parse().unwrap();
        let json = serde_json::to_vec(&[*previous, last, needed, restarted]).unwrap();
        store.put(&format!("overlay/{name}"), json.into()).await.unwrap();
    }
    let read_entries = |_: &str, json: &bytes::Bytes| {
        let [previous, last, needed, restarted]: [u64; 4] = serde_json::from_slice(json).ok()?;
        let [previous, digest] = [previous, last].map(|it| Digest::of_json(&it));
        let restarted_at = (restarted > 0).then_some(Revision(restarted));
        Some(vec![EntryLink { previous, digest, first_needed: Revision(needed), restarted_at }])
    };
    let retention = Retention { read_entries, served: Revision(served), ..Retention::default() };
    let backup = Backup::begin(&store, Owner { member: "bank".into(), consortium: None }, out.path()).await?;
    backup.keeping(retention).finish(|_| ()).await.map(drop)
}

/// TS4.
#[tokio::test]
async fn a_first_backup_tells_lost_entries_from_leaps_and_from_those_that_nobody_needs() {
    let whole =
        [("packs/1-5", 0), ("packs/4-9", 3), ("entries/9", 8), ("entries/10", 9), ("entries/5000", 10)];
    first_backup_of(&whole, [1, 0, 5000]).await.unwrap();
    fails(first_backup_of(&whole, [1, 0, 5001]).await, "entries/000000005001");

    let without = |name: &str| Vec::from_iter(whole.into_iter().filter(|it| it.0 != name));
    fails(first_backup_of(&without("packs/1-5"), [1, 0, 0]).await, "entries/000000000003");
    first_backup_of(&without("packs/1-5"), [4, 0, 0]).await.unwrap();
    fails(first_backup_of(&without("packs/4-9"), [1, 0, 0]).await, "entries/000000000008");
    first_backup_of(&without("packs/4-9"), [1, 10, 0]).await.unwrap();
    first_backup_of(&without("entries/9"), [1, 0, 0]).await.unwrap();
    fails(first_backup_of(&without("entries/10"), [1, 9, 0]).await, "entries/000000004999");
}
