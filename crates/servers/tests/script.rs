//! `bench/servers.sh`, with stand-ins for the programs that it runs.

use std::{
    env, fs,
    os::unix::{fs::PermissionsExt, process::CommandExt},
    process::Command,
    thread::sleep,
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process_group};

#[test]
fn the_script_mends_and_starts_a_store_server_again_when_it_dies() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, calls) = (dir.path(), dir.path().join("calls"));
    let weed = format!("echo $1 >>{calls:?}; [ $1 = fix ]");
    for (program, script) in [("etcd", "true"), ("etcdctl", "true"), ("weed", &weed)] {
        fs::write(dir.join(program), format!("#!/bin/sh\n{script}\n")).unwrap();
        fs::set_permissions(dir.join(program), fs::Permissions::from_mode(0o755)).unwrap();
    }
    let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/servers.sh"));
    script.arg("s3").arg(dir).args(["a,b,c", "a"]).arg(dir).process_group(0);
    let path = format!("{}:{}", dir.display(), env::var("PATH").unwrap());
    let mut script = script.env("PATH", path).spawn().unwrap();
    let has_started_twice = |_| {
        sleep(Duration::from_millis(100));
        fs::read_to_string(&calls).is_ok_and(|calls| calls.starts_with("fix\nserver\nfix\nserver\n"))
    };
    let has_started_twice = (0..1200).any(has_started_twice);
    kill_process_group(Pid::from_child(&script), Signal::KILL).unwrap();
    script.wait().unwrap();
    assert!(has_started_twice);
}
