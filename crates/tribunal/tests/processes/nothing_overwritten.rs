//! No command destroys a file that it did not make.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use data::synth::World;
use local::{Lifetime, LocalCluster};

use crate::support::*;

fn files_in(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

#[tokio::test]
async fn up_keeps_the_keys_that_it_finds_and_takes_back_only_its_own() {
    let folder = tempfile::tempdir().unwrap();
    let [dir, data] = ["cluster", "data"].map(|name| folder.path().join(name));
    World::new(small_world()).unwrap().write(&data, |_| ()).unwrap();
    let keys = dir.join("keys/payroll");
    success(tribunal(&["keys", "new", "--member", "payroll", "--keys", text(&keys)]).await);
    let made = files_in(&keys);

    // No charter can have this term, so nothing is started even if the keys are not noticed.
    let up = tribunal(&["up", "--dir", text(&dir), "--data", text(&data), "--set", "cutoff = 7"]).await;
    assert!(files_in(&keys) == made, "the keys are gone");
    assert_fails_naming(up, &[text(&keys), "never overwritten"]);
    assert_eq!(fs::read_dir(dir.join("keys")).unwrap().count(), 1, "a second try would be refused");
}

#[tokio::test]
async fn synth_replaces_only_its_own_files() {
    let folder = tempfile::tempdir().unwrap();
    let synth = |customers| tribunal(&["synth", "--out", text(folder.path()), "--customers", customers]);
    success(synth("1000").await);
    success(synth("1100").await);

    let table = folder.path().join("telecom.parquet");
    local::Records::read(&table).unwrap().write(&table).unwrap();
    let before = files_in(folder.path());
    assert_fails_naming(synth("1200").await, &["telecom.parquet", "never overwritten"]);
    assert!(files_in(folder.path()) == before, "some files were replaced before the refusal");
}

#[tokio::test]
async fn monitor_does_not_put_its_page_in_the_place_of_the_outcomes() {
    let folder = tempfile::tempdir().unwrap();
    let outcomes = folder.path().join("outcomes.csv");
    fs::write(&outcomes, "application_id,default\nA-1,0\n").unwrap();
    let (dir, file) = (text(folder.path()), text(&outcomes));
    let monitor = tribunal(&["monitor", "--dir", dir, "--outcomes", file, "--out", file]).await;
    assert_fails_naming(monitor, &["outcomes.csv", "inputs"]);

    // Another name for the outcomes' file: the one that the page has unless --out is given.
    fs::hard_link(&outcomes, folder.path().join("monitor.html")).unwrap();
    let mut monitor = tokio::process::Command::new(PROGRAM);
    monitor.args(["monitor", "--dir", dir, "--outcomes", file]).current_dir(dir);
    assert_fails_naming(monitor.output().await.unwrap(), &["monitor.html", "inputs"]);
}

#[tokio::test]
async fn a_second_up_leaves_the_tokens_as_the_user_left_them() {
    let mut consortium = Consortium::without_standbys().await;
    consortium.cluster.down().unwrap();
    let file = consortium.cluster.dir.join("tokens.toml");
    let edited = fs::read_to_string(&file)
        .unwrap()
        .replace(&consortium.cluster.token, "a token in the place of the trial's")
        + "\n[[tokens]]\nname = 'branches'\ntoken = 'a token that the user added'\n";
    fs::write(&file, &edited).unwrap();
    consortium.cluster = LocalCluster::up(&consortium.settings, Lifetime::Tethered).await.unwrap();
    assert_eq!(fs::read_to_string(&file).unwrap(), edited);
}
