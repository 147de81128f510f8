use std::{
    fs::{File, TryLockError},
    io::{Read, Write},
    path::Path,
    time::Duration,
};

use anyhow::{Context, bail};
use cluster::retry;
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
        let mut file = file.with_context(|| format!("cannot open {}", path.display()))?;
        if retry::blocking_within(FORERUNNER_PATIENCE, Duration::from_millis(10), || file.try_lock()).is_err()
        {
            bail!("this node is already running; its process ID is in {}", path.display());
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
