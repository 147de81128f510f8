use std::{
    fs::{File, TryLockError},
    io::{Read, Write},
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use rustix::process::Pid;

/// A node that was killed a moment ago may still be giving back its memory and its ports.
const FORERUNNER_PATIENCE: Duration = Duration::from_secs(5);

/// A process ID in a file that the process keeps locked, so a stale one is never mistaken for live.
pub struct PidFile {
    _locked: File,
}

impl PidFile {
    pub fn claim(path: &Path) -> anyhow::Result<Self> {
        let file = File::options().write(true).create(true).truncate(false).open(path);
        let (mut file, began) =
            (file.with_context(|| format!("cannot open {}", path.display()))?, Instant::now());
        while file.try_lock().is_err() {
            if began.elapsed() > FORERUNNER_PATIENCE {
                bail!("this node is already running; its process ID is in {}", path.display());
            }
            sleep(Duration::from_millis(10));
        }
        file.set_len(0)?;
        writeln!(file, "{}", std::process::id())?;
        Ok(Self { _locked: file })
    }

    pub fn holder(path: &Path) -> Option<Pid> {
        let (mut file, mut text) = (File::open(path).ok()?, String::new());
        let Err(TryLockError::WouldBlock) = file.try_lock_shared() else { return None };
        file.read_to_string(&mut text).ok()?;
        Pid::from_raw(text.trim().parse().ok()?)
    }
}
