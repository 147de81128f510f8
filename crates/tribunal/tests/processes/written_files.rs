//! How the commands leave the files that they write.

use std::{fs, os::unix::fs::PermissionsExt};

use rustix::fs::{CWD, Mode, mkfifoat};
use tokio::process::Command;

use crate::support::*;

/// Prints the present name of each file and folder that is synced.
const PRINTED_SYNCS: &str = r#"
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
    char link[64], name[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, name, sizeof name - 1) > 0) dprintf(1, "%s\n", name);
    return syscall(SYS_fsync, file);
}"#;

#[tokio::test]
async fn the_heads_are_private_and_on_the_disk_before_they_take_their_name() {
    let consortium = Consortium::without_standbys().await;
    consortium.train().await;
    let folder = consortium.cluster.dir.canonicalize().unwrap().join("audit");
    fs::create_dir(&folder).unwrap();
    let (out, preload) = (folder.join("heads"), consortium.preload("printed-syncs", PRINTED_SYNCS));
    let heads = [&preload, PROGRAM, "heads", "--dir", text(&consortium.cluster.dir), "--out", text(&out)];
    let printed = success(Command::new("env").args(heads).output().await.unwrap());

    assert_eq!(fs::metadata(&out).unwrap().permissions().mode() & 0o077, 0, "others can read the heads");
    let synced: Vec<_> = printed.lines().collect();
    let is_draft = |name: &str| name.starts_with(text(&folder.join(".tmp")));
    assert!(
        matches!(synced[..], [first, .., last] if is_draft(first) && last == text(&folder)),
        "{synced:?}"
    );

    // Keys, certificates and a charter's signatures are written by the same function.
    let (charter, next) = (consortium.cluster.dir.join("charter.toml"), folder.join("next.toml"));
    let amend = ["charter", "amend", text(&charter), "--set", "keep_versions = 9", "--out", text(&next)];
    let printed = success(Command::new("env").args([&preload, PROGRAM]).args(amend).output().await.unwrap());
    let mut after_the_draft = printed.lines().skip_while(|name| !is_draft(name));
    assert!(after_the_draft.any(|name| name == text(&folder)), "the charter is not synced: {printed}");

    let pipe = folder.join("pipe");
    mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
    assert_fails_naming(consortium.command(&["heads", "--out", text(&pipe)]).await, &["a pipe or a device"]);
}

#[tokio::test]
async fn output_that_cannot_be_written_fails_a_command_and_stops_none_of_its_work() {
    let (folder, full) = (tempfile::tempdir().unwrap(), || fs::File::create("/dev/full").unwrap());
    let keys = folder.path().join("keys");
    let mut new = Command::new(PROGRAM);
    new.args(["keys", "new", "--member", "bank", "--keys", text(&keys)]).stdout(full());
    let output = new.stderr(std::process::Stdio::piped()).spawn().unwrap().wait_with_output().await.unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot write to standard output"));
    assert!(fs::read_dir(keys).unwrap().count() > 0);

    // Words on standard error are no part of the result.
    let mut synth = Command::new(PROGRAM);
    synth.args(["synth", "--customers", "100", "--out", text(&folder.path().join("data"))]);
    assert_eq!(synth.stderr(full()).status().await.unwrap().code(), Some(0));
}
