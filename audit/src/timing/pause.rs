//! Freezes processes, and says between which two times every one of their threads was surely still.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;

use super::{Reading, ask};

/// A thread that is waiting for a slow disk stops only when that is over.
const STOP_WITHIN: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// Where `record` tells the time, as HOST:PORT
    #[arg(long)]
    client: String,
    #[arg(long)]
    seconds: u64,
    #[arg(required = true, value_parser = clap::value_parser!(i32).range(1..))]
    pids: Vec<i32>,
}

#[derive(Serialize)]
pub struct Paused {
    from: Reading,
    to: Reading,
}

pub fn run(args: &Args) -> Result<Paused> {
    let paused = hold(args);
    // All are woken, whatever went wrong.
    let woken = args.pids.iter().map(|pid| signal(*pid, Signal::CONT)).fold(Ok(()), Result::and);
    woken.and(paused)
}

fn hold(args: &Args) -> Result<Paused> {
    args.pids.iter().try_for_each(|pid| signal(*pid, Signal::STOP))?;
    let signalled = Instant::now();
    for pid in &args.pids {
        while !is_still(*pid)? {
            ensure!(signalled.elapsed() < STOP_WITHIN, "process {pid} does not stop");
            sleep(Duration::from_micros(100));
        }
    }
    let from = ask(&args.client)?;
    sleep(Duration::from_secs(args.seconds));
    Ok(Paused { from, to: ask(&args.client)? })
}

fn signal(pid: i32, signal: Signal) -> Result<()> {
    kill_process(Pid::from_raw(pid).context("0 is no process")?, signal)
        .with_context(|| format!("signalling process {pid}"))
}

/// `kill` returns before the threads have stopped.
pub fn is_still(pid: i32) -> Result<bool> {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
    Ok(threads.all(|thread| {
        fs::read_to_string(thread.path().join("status")).is_ok_and(|status| status.contains("State:\tT"))
    }))
}

#[test]
fn a_process_is_still_at_both_readings_and_is_woken_even_if_they_fail() {
    let mut child = std::process::Command::new("sleep").arg("60").spawn().unwrap();
    let pid = child.id() as i32;
    let socket = super::listen("127.0.0.1:0").unwrap();
    let args = Args { client: socket.local_addr().unwrap().to_string(), seconds: 0, pids: vec![pid] };
    // This client's time is 1 while the process is still.
    std::thread::spawn(move || {
        while let Ok((_, asker)) = socket.recv_from(&mut [0; 8]) {
            let told = [0, u64::from(is_still(pid).unwrap_or(false))].map(u64::to_le_bytes);
            socket.send_to(told.as_flattened(), asker).unwrap();
        }
    });
    let paused = run(&args).unwrap();
    assert_eq!((paused.from.client_us, paused.to.client_us, is_still(pid).unwrap()), (1, 1, false));
    assert!(run(&Args { client: "nowhere".into(), ..args }).is_err());
    assert!(!is_still(pid).unwrap());
    child.kill().unwrap();
    child.wait().unwrap();
}
