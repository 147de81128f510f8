//! `bench/servers.sh` and `deploy/seaweedfs-start.sh`, with stand-ins for the programs that they run.

use std::{
    env, fs,
    io::{BufRead, BufReader},
    os::unix::{fs::PermissionsExt, process::CommandExt},
    process::{Command, Stdio},
    sync::mpsc,
    thread::{self, sleep},
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process_group, test_kill_process};

const SCRIPT: &str = concat!("exec ", env!("CARGO_MANIFEST_DIR"), "/../../bench/servers.sh s3 . a,b,c a .");

/// The script that the manual has members run, with its folder in the working directory.
fn recipe() -> String {
    include_str!("../../../deploy/seaweedfs-start.sh").replace("/var/lib/seaweedfs", "volumes")
}

#[test]
fn the_script_mends_and_starts_a_store_server_again_when_it_dies() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, calls) = (dir.path(), dir.path().join("calls"));
    let weed = format!("echo $1 >>{calls:?}; [ $1 = fix ]");
    for (program, script) in [("etcd", "true"), ("curl", "true"), ("etcdctl", "true"), ("weed", &weed)] {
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

#[test]
fn neither_the_script_nor_the_recipe_starts_a_store_server_from_an_old_folder() {
    for start in [&recipe()[..], SCRIPT] {
        let dir = tempfile::tempdir().unwrap();
        let (dir, volumes) = (dir.path(), dir.path().join("volumes"));
        let etcdctl = r#"case "$*" in
            *"get count."*) cat told 2>/dev/null || true;;
            *"put count."*) shift $(($# - 1)); echo $1 >told.new; mv told.new told;;
            esac"#;
        let weed = "[ $1 = fix ] || { echo started >>weed.log; sleep 600; }";
        for (program, script) in [("etcd", "true"), ("curl", "true"), ("etcdctl", etcdctl), ("weed", weed)] {
            fs::write(dir.join(program), format!("#!/bin/sh\n{script}\n")).unwrap();
            fs::set_permissions(dir.join(program), fs::Permissions::from_mode(0o755)).unwrap();
        }
        let first_words = || {
            let log = dir.join("weed.log");
            let mut bash = Command::new("bash");
            bash.args(["-c", start])
                .current_dir(dir)
                .process_group(0)
                .stderr(fs::File::create(&log).unwrap());
            let path = format!("{}:{}", dir.display(), env::var("PATH").unwrap());
            let mut bash = bash.env("PATH", path).spawn().unwrap();
            let line = |_| {
                sleep(Duration::from_millis(100));
                Some(fs::read_to_string(&log).ok()?.split_once('\n')?.0.to_owned())
            };
            let line = (0..1200).find_map(line);
            kill_process_group(Pid::from_child(&bash), Signal::KILL).unwrap();
            bash.wait().unwrap();
            line.unwrap()
        };
        fs::create_dir(&volumes).unwrap();
        fs::write(volumes.join("1.dat"), "objects").unwrap();
        assert_eq!(first_words(), "started");
        let old = fs::read(volumes.join("count")).unwrap_or_default();
        assert_eq!(first_words(), "started");
        fs::write(volumes.join("count"), old).unwrap();
        assert!(first_words().contains("old copy"));
        fs::remove_file(volumes.join("1.dat")).unwrap();
        assert_eq!(first_words(), "started");
    }
}

fn a_store_server_runs_only_while_its_etcd_answers(supervised: &str) {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    // The file `blip` fails one read, and `down` fails them all.
    let etcdctl = r#"case "$*" in *"get count."*)
        if [ -e down ] || rm blip 2>/dev/null; then echo failed >>calls; exit 1; fi; echo read >>calls;;
        esac"#;
    let weed = "[ $1 = fix ] || { echo $$ >pid; echo started >>calls; exec sleep 600; }";
    // It times out once if the file `frozen` exists, and otherwise finds no socket, as while a server starts.
    let curl = "rm frozen 2>/dev/null && exit 28; exit 7";
    for (program, script) in [("etcd", "true"), ("curl", curl), ("etcdctl", etcdctl), ("weed", weed)] {
        fs::write(dir.join(program), format!("#!/bin/sh\n{script}\n")).unwrap();
        fs::set_permissions(dir.join(program), fs::Permissions::from_mode(0o755)).unwrap();
    }
    fs::create_dir(dir.join("volumes")).unwrap();
    fs::write(dir.join("start.sh"), recipe()).unwrap();
    let path = format!("{}:{}", dir.display(), env::var("PATH").unwrap());
    let mut bash = Command::new("bash");
    let mut bash =
        bash.args(["-c", supervised]).current_dir(dir).process_group(0).env("PATH", path).spawn().unwrap();

    let read = |file| fs::read_to_string(dir.join(file)).unwrap_or_default();
    let starts = || read("calls").matches("started").count();
    let is_running =
        || test_kill_process(Pid::from_raw(read("pid").trim().parse().unwrap()).unwrap()).is_ok();
    let wait = |what: &'static str, is_so: &dyn Fn() -> bool| {
        (0..1200).inspect(|_| sleep(Duration::from_millis(100))).any(|_| is_so()).then_some(()).ok_or(what)
    };
    let story = || {
        wait("it starts", &|| starts() == 1)?;
        fs::write(dir.join("blip"), "").unwrap();
        wait("it reads again", &|| read("calls").contains("failed\nread\n"))?;
        (is_running() && starts() == 1).then_some(()).ok_or("it outlasts one failed read")?;
        fs::write(dir.join("down"), "").unwrap();
        wait("it stops", &|| !is_running())?;
        let failed = read("calls").matches("failed").count();
        wait("it tries again", &|| read("calls").matches("failed").count() > failed + 2)?;
        (starts() == 1).then_some(()).ok_or("it stays down")?;
        fs::remove_file(dir.join("down")).unwrap();
        wait("it comes back", &|| starts() == 2)?;
        fs::write(dir.join("frozen"), "").unwrap();
        wait("a frozen one is started anew", &|| starts() == 3)
    };
    let outcome = story();
    kill_process_group(Pid::from_child(&bash), Signal::KILL).unwrap();
    bash.wait().unwrap();
    assert_eq!(outcome, Ok(()));
}

#[test]
fn s13_the_recipe_runs_a_store_server_only_while_its_etcd_answers() {
    a_store_server_runs_only_while_its_etcd_answers("while true; do bash start.sh; sleep 1; done");
}

/// K51. A dead server keeps its ID until it is waited for, so here that ID is in use, as it may be by another process.
#[test]
fn the_recipes_watchdog_ends_with_its_server_although_the_id_is_still_in_use() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    let weed = "[ $1 = fix ] || { echo started; exec sleep 600; }";
    for (program, script) in [("curl", "true"), ("etcdctl", "true"), ("weed", weed)] {
        fs::write(dir.join(program), format!("#!/bin/sh\n{script}\n")).unwrap();
        fs::set_permissions(dir.join(program), fs::Permissions::from_mode(0o755)).unwrap();
    }
    fs::create_dir(dir.join("volumes")).unwrap();
    let path = format!("{}:{}", dir.display(), env::var("PATH").unwrap());
    let mut bash = Command::new("bash");
    bash.args(["-c", &recipe()]).current_dir(dir).process_group(0).env("PATH", path).stdout(Stdio::piped());
    let mut server = bash.spawn().unwrap();
    let mut lines = BufReader::new(server.stdout.take().unwrap()).lines();
    assert_eq!(lines.next().unwrap().unwrap(), "started");
    server.kill().unwrap();

    // The watchdog holds the pipe open for as long as it runs.
    let (closed, on_close) = mpsc::channel();
    thread::spawn(move || closed.send(lines.next().is_none()));
    let has_ended = on_close.recv_timeout(Duration::from_mins(2));
    kill_process_group(Pid::from_child(&server), Signal::KILL).ok();
    server.wait().unwrap();
    assert_eq!(has_ended, Ok(true));
}

#[test]
fn s13_so_does_the_script() {
    a_store_server_runs_only_while_its_etcd_answers(SCRIPT);
}
