use std::{
    fs, io,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};

const PATIENCE: Duration = Duration::from_secs(8);

/// After `STOP`, waits up to 8 s until the process has stopped: its threads run on until one of them
/// is scheduled to take the signal.
pub fn signal(pid: Pid, signal: Signal) -> io::Result<()> {
    let began = Instant::now();
    kill_process(pid, signal)?;
    while signal == Signal::STOP && has_live_thread(pid) && began.elapsed() < PATIENCE {
        std::thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

/// Whether any of a process's threads is running, or could be woken.
fn has_live_thread(pid: Pid) -> bool {
    let threads = fs::read_dir(format!("/proc/{}/task", pid.as_raw_pid())).into_iter().flatten().flatten();
    let mut stats = threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
    stats.any(|stat| stat.rsplit_once(") ").is_some_and(|(_, state)| state.starts_with(['R', 'S'])))
}
