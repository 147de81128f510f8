//! A store, a disk and a clock in memory, for tests that choose what happens and when.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use charter::Digest;
use futures::{
    FutureExt,
    future::{BoxFuture, lazy},
};
use parking_lot::Mutex;

use crate::{Clock, Disk, Objects};

/// A copy of the map is a backup.
#[derive(Default)]
pub struct PretendStore(pub Mutex<BTreeMap<String, Bytes>>);

impl Objects for PretendStore {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<()>> {
        done(|| _ = self.0.lock().insert(name.into(), bytes))
    }

    fn get<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Option<Bytes>>> {
        done(|| self.0.lock().get(name).cloned())
    }

    fn get_part<'a>(&'a self, name: &'a str, range: Range<u64>) -> BoxFuture<'a, Result<Option<Bytes>>> {
        let part =
            move |it: &Bytes| it.slice(it.len().min(range.start as usize)..it.len().min(range.end as usize));
        done(move || self.0.lock().get(name).map(part))
    }

    fn list<'a>(&'a self, folder: &'a str) -> BoxFuture<'a, Result<Vec<String>>> {
        let prefix = format!("{folder}/");
        done(move || self.0.lock().keys().filter(|name| name.starts_with(&prefix)).cloned().collect())
    }

    fn delete<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<()>> {
        done(|| _ = self.0.lock().remove(name))
    }

    fn lists_in_order(&self) -> bool {
        true
    }
}

#[derive(Default)]
pub struct PretendDisk {
    pub files: Mutex<BTreeMap<u64, Vec<u8>>>,
    pub is_full: Mutex<bool>,
    pub fails_listings: Mutex<bool>,
    pub fails_reads: Mutex<bool>,
}

fn unless<'a, T: Send + 'a>(fails: &Mutex<bool>, call: BoxFuture<'a, Result<T>>) -> BoxFuture<'a, Result<T>> {
    if *fails.lock() { lazy(|_| Err(anyhow!("too many open files"))).boxed() } else { call }
}

impl Disk for PretendDisk {
    fn files(&self) -> BoxFuture<'_, Result<Vec<u64>>> {
        unless(&self.fails_listings, done(|| self.files.lock().keys().copied().collect()))
    }

    fn read(&self, file: u64) -> BoxFuture<'_, Result<Bytes>> {
        unless(
            &self.fails_reads,
            done(move || self.files.lock().get(&file).cloned().unwrap_or_default().into()),
        )
    }

    fn append(&self, file: u64, bytes: Bytes) -> BoxFuture<'_, Result<()>> {
        match *self.is_full.lock() {
            true => lazy(|_| Err(anyhow!("the journal's disk is full"))).boxed(),
            false => done(move || self.files.lock().entry(file).or_default().extend_from_slice(&bytes)),
        }
    }

    fn delete(&self, file: u64) -> BoxFuture<'_, Result<()>> {
        done(move || _ = self.files.lock().remove(&file))
    }
}

/// It stands still unless it is set.
#[derive(Default)]
pub struct PretendClock {
    pub unix_us: Mutex<u64>,
    pub uptime: Mutex<Duration>,
    /// Whether each millisecond of a wait lets other tasks go first.
    pub yields: Mutex<bool>,
    draws: Mutex<Digest>,
}

impl PretendClock {
    pub fn new(seed: u64) -> Self {
        Self { draws: Digest::of_json(&seed).into(), ..Self::default() }
    }
}

impl Clock for PretendClock {
    fn unix_us(&self) -> u64 {
        *self.unix_us.lock()
    }

    fn uptime(&self) -> Duration {
        *self.uptime.lock()
    }

    fn random(&self) -> u64 {
        let mut draws = self.draws.lock();
        *draws = Digest::of(&draws.0);
        u64::from_le_bytes(draws.0.as_chunks().0[0])
    }

    fn until(&self, uptime: Duration) -> BoxFuture<'_, ()> {
        let mut now = self.uptime.lock();
        let turns = if *self.yields.lock() { uptime.saturating_sub(*now).as_millis() } else { 0 };
        *now = uptime.max(*now);
        async move {
            for _ in 0..turns {
                tokio::task::yield_now().await;
            }
        }
        .boxed()
    }
}

fn done<'a, T: 'a>(work: impl FnOnce() -> T + Send + 'a) -> BoxFuture<'a, Result<T>> {
    lazy(|_| Ok(work())).boxed()
}
