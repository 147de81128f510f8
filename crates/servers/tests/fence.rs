//! K18. `deploy/seaweedfs-fence.sh`, with stand-ins for the programs that it runs.

use std::{
    env, fs,
    os::unix::{fs::PermissionsExt, process::CommandExt},
    process::Command,
    thread::sleep,
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process, kill_process_group};

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/seaweedfs-fence.sh");
/// The machine `b` times out while the file `silent` exists. `c` always refuses, as one with no etcd does.
const CURL: &str = r#"case "$*" in *//b:*) [ -e silent ] && exit 28; exit 52;; *) exit 7;; esac"#;
const IP: &str = r#"case $2 in add) touch rule-$4;; del) rm rule-$4;; esac"#;
/// A connection that was reset before the rule would only be made again.
const SS: &str = "[ -e rule-$3 ] && touch reset-$3";

#[test]
fn a_machine_is_fenced_off_only_while_it_is_silent_and_the_script_runs() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    for (program, script) in [("curl", CURL), ("ip", IP), ("ss", SS)] {
        fs::write(dir.join(program), format!("#!/bin/sh\n{script}\n")).unwrap();
        fs::set_permissions(dir.join(program), fs::Permissions::from_mode(0o755)).unwrap();
    }
    fs::write(dir.join("rule-c"), "").unwrap();
    let path = format!("{}:{}", dir.display(), env::var("PATH").unwrap());
    let mut script = Command::new(SCRIPT);
    let mut script =
        script.args(["b", "c"]).current_dir(dir).process_group(0).env("PATH", path).spawn().unwrap();

    let has = |file| dir.join(file).exists();
    let wait = |what: &'static str, is_so: &dyn Fn() -> bool| {
        (0..1200).inspect(|_| sleep(Duration::from_millis(100))).any(|_| is_so()).then_some(()).ok_or(what)
    };
    let story = || {
        wait("a rule that a crash has left goes", &|| !has("rule-c"))?;
        fs::write(dir.join("silent"), "").unwrap();
        wait("the silent one is fenced off", &|| has("reset-b"))?;
        fs::remove_file(dir.join("silent")).unwrap();
        wait("it is let back in", &|| !has("rule-b"))?;
        fs::rename(dir.join("reset-b"), dir.join("silent")).unwrap();
        wait("it is fenced off again", &|| has("reset-b"))?;
        kill_process(Pid::from_child(&script), Signal::TERM).unwrap();
        wait("no rule outlasts the script", &|| !has("rule-b"))?;
        (!has("reset-c")).then_some(()).ok_or("the other is left alone")
    };
    let outcome = story();
    kill_process_group(Pid::from_child(&script), Signal::KILL).ok();
    script.wait().unwrap();
    assert_eq!(outcome, Ok(()));
}
