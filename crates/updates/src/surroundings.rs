//! All that the log asks of the world. Tests hand in pretend ones, and replay any order of events.

use std::{
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use cluster::{blocking, durable, store::Store};
use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use tokio::time::Instant;

/// Submissions wait for the journal, so they give up on a disk that hangs.
const DISK_TIMEOUT: Duration = Duration::from_secs(30);
const JOURNAL_SUFFIX: &str = ".batches";

#[derive(Clone)]
pub struct Surroundings {
    pub store: Arc<dyn Objects>,
    pub disk: Arc<dyn Disk>,
    pub clock: Arc<dyn Clock>,
}

impl Surroundings {
    pub fn real(store: Store, journal: &Path) -> Self {
        let (disk, clock) = (JournalFolder(journal.into()), SystemClock(Instant::now()));
        Self { store: Arc::new(store), disk: Arc::new(disk), clock: Arc::new(clock) }
    }
}

/// A put that is ready to be sent. Nothing can land until it is awaited.
pub type PreparedPut<'a> = BoxFuture<'a, Result<()>>;

/// A member's store. As in [`Store`], a put that failed may still take effect, at any later time, or on
/// only one server.
pub trait Objects: Send + Sync {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<()>>;
    /// See [`Store::put_promptly`].
    fn put_promptly<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<()>> {
        self.put(name, bytes)
    }
    /// See [`Store::prepare_put`].
    fn prepare_put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<PreparedPut<'a>>> {
        let put = async move { self.put_promptly(name, bytes).await };
        async move { Ok(put.boxed()) }.boxed()
    }
    fn get<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Option<Bytes>>>;
    fn get_part<'a>(&'a self, name: &'a str, range: Range<u64>) -> BoxFuture<'a, Result<Option<Bytes>>>;
    /// The full names in a folder, sorted.
    fn list<'a>(&'a self, folder: &'a str) -> BoxFuture<'a, Result<Vec<String>>>;
    /// Lists a folder whose names begin with a position in 16 digits, from that position on.
    fn list_from<'a>(&'a self, folder: &'a str, position: u64) -> BoxFuture<'a, Result<Vec<String>>> {
        let from = move |mut names: Vec<String>| {
            names.retain(|name| Some(name) > before(folder, position).as_ref());
            names
        };
        self.list(folder).map_ok(from).boxed()
    }
    fn delete<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<()>>;
    /// Deletes an object that no backup has, even if the store [is held](Self::is_held).
    fn discard<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<()>> {
        self.delete(name)
    }
    /// Whether a listing visits the names in order, as a bucket's does. A folder's is sorted only afterwards.
    fn lists_in_order(&self) -> bool;
    /// Whether a backup or a restore holds the log, so that nothing in it can be deleted.
    fn is_held(&self) -> BoxFuture<'_, Result<bool>> {
        async { Ok(false) }.boxed()
    }
    /// See [`Store::settling`].
    fn settling(&self) -> Duration {
        Duration::ZERO
    }
}

/// A name that sorts just before all those that begin with this position. `None` for position 0.
fn before(folder: &str, position: u64) -> Option<String> {
    (position > 0).then(|| format!("{folder}/{position:016}"))
}

/// The numbered files of an embedder's journal.
pub trait Disk: Send + Sync {
    fn files(&self) -> BoxFuture<'_, Result<Vec<u64>>>;
    /// Reads a whole file. One that is absent reads as empty.
    fn read(&self, file: u64) -> BoxFuture<'_, Result<Bytes>>;
    /// Makes the file if need be. When this returns, the bytes are durable.
    fn append(&self, file: u64, bytes: Bytes) -> BoxFuture<'_, Result<()>>;
    fn delete(&self, file: u64) -> BoxFuture<'_, Result<()>>;
}

pub trait Clock: Send + Sync {
    /// The wall clock, which may be wrong by any amount.
    fn unix_us(&self) -> u64;
    /// For how long this process has run, by a clock that is never set.
    fn uptime(&self) -> Duration;
    fn random(&self) -> u64;
    /// Waits until [`Self::uptime`] has come this far.
    fn until(&self, uptime: Duration) -> BoxFuture<'_, ()>;
}

impl Objects for Store {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<()>> {
        self.put(name, bytes).err_into().boxed()
    }

    fn put_promptly<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<()>> {
        self.put_promptly(name, bytes).err_into().boxed()
    }

    fn prepare_put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<PreparedPut<'a>>> {
        async move { Ok(self.prepare_put(name, bytes).await?.err_into().boxed()) }.boxed()
    }

    fn get<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Option<Bytes>>> {
        self.get(name).err_into().boxed()
    }

    fn get_part<'a>(&'a self, name: &'a str, range: Range<u64>) -> BoxFuture<'a, Result<Option<Bytes>>> {
        self.get_part(name, range).err_into().boxed()
    }

    fn list<'a>(&'a self, folder: &'a str) -> BoxFuture<'a, Result<Vec<String>>> {
        self.list(folder).err_into().boxed()
    }

    fn list_from<'a>(&'a self, folder: &'a str, position: u64) -> BoxFuture<'a, Result<Vec<String>>> {
        async move { Ok(self.list_after(folder, before(folder, position).as_deref()).await?) }.boxed()
    }

    fn settling(&self) -> Duration {
        self.settling()
    }

    fn delete<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<()>> {
        self.delete(name).err_into().boxed()
    }

    fn discard<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<()>> {
        self.delete_even_if_held(name).err_into().boxed()
    }

    fn lists_in_order(&self) -> bool {
        self.is_bucket()
    }

    fn is_held(&self) -> BoxFuture<'_, Result<bool>> {
        self.is_held(cluster::store::UPDATES).err_into().boxed()
    }
}

struct JournalFolder(Arc<Path>);

impl JournalFolder {
    fn run<T: Send + 'static>(
        &self,
        file: u64,
        verb: &'static str,
        work: impl FnOnce(&Path, &Path) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'_, Result<T>> {
        let (folder, path) = (self.0.clone(), self.0.join(format!("{file}{JOURNAL_SUFFIX}")));
        async move {
            let done = tokio::time::timeout(DISK_TIMEOUT, blocking(move || work(&folder, &path))).await;
            done.unwrap_or_else(|late| Err(late.into()))
                .with_context(|| format!("the embedder cannot {verb} its journal in {}", self.0.display()))
        }
        .boxed()
    }
}

impl Disk for JournalFolder {
    fn files(&self) -> BoxFuture<'_, Result<Vec<u64>>> {
        let number =
            |entry: fs::DirEntry| entry.file_name().to_str()?.strip_suffix(JOURNAL_SUFFIX)?.parse().ok();
        self.run(0, "read", move |folder, _| {
            empty_if_absent(fs::read_dir(folder).map(|all| all.flatten().filter_map(number).collect()))
        })
    }

    fn read(&self, file: u64) -> BoxFuture<'_, Result<Bytes>> {
        self.run(file, "read", |_, path| empty_if_absent(fs::read(path).map(Bytes::from)))
    }

    fn append(&self, file: u64, bytes: Bytes) -> BoxFuture<'_, Result<()>> {
        self.run(file, "write", move |folder, path| {
            let is_new = !path.exists();
            if is_new {
                durable::make_folder(folder)?;
            }
            let mut file = File::options().create(true).append(true).open(path)?;
            file.write_all(&bytes)?;
            file.sync_data()?;
            if is_new { durable::sync_name(path) } else { Ok(()) }
        })
    }

    fn delete(&self, file: u64) -> BoxFuture<'_, Result<()>> {
        self.run(file, "tidy", |_, path| empty_if_absent(fs::remove_file(path)))
    }
}

fn empty_if_absent<T: Default>(result: io::Result<T>) -> io::Result<T> {
    use io::ErrorKind::{NotADirectory, NotFound};
    result.or_else(|error| {
        if matches!(error.kind(), NotFound | NotADirectory) { Ok(T::default()) } else { Err(error) }
    })
}

struct SystemClock(Instant);

impl Clock for SystemClock {
    fn unix_us(&self) -> u64 {
        cluster::clock::unix_us().max(0) as u64
    }

    fn uptime(&self) -> Duration {
        self.0.elapsed()
    }

    fn random(&self) -> u64 {
        getrandom::u64().expect("the system has a source of randomness")
    }

    fn until(&self, uptime: Duration) -> BoxFuture<'_, ()> {
        tokio::time::sleep_until(self.0 + uptime).boxed()
    }
}

/// Keeps long work off the threads that answer pings. Short work would spend longer changing threads than working.
pub(crate) async fn work<T: Send + 'static>(bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    if bytes > 256 << 10 { blocking(work).await } else { work() }
}
