//! No command destroys a file that it did not make.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use data::synth::World;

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
