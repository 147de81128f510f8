//! The one pinned Python environment, for tests that use outside clients.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    path::PathBuf,
    process::Command,
};

use anyhow::Result;

use crate::fetch;

const REQUIREMENTS: &str = include_str!("../../../clients/python/tests/requirements.txt");

pub struct Python {
    /// A folder under `target`, where tools may also keep their caches.
    pub packages: PathBuf,
}

impl Python {
    pub fn fetch() -> Result<Self> {
        let pins: Vec<_> = REQUIREMENTS.lines().filter(|line| !line.starts_with('#')).collect();
        let mut hasher = DefaultHasher::new();
        pins.hash(&mut hasher);
        Ok(Self { packages: fetch::pinned(&format!("python-{:016x}", hasher.finish()), &pins)? })
    }

    /// Runs a module, which sees these packages and none of the machine's.
    pub fn module(&self, name: &str) -> Command {
        let mut python = Command::new("python3");
        python.args(["-S", "-B", "-m", name]).env("PYTHONPATH", &self.packages);
        python
    }
}
