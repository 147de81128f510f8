//! A table as a node reads it. A call to a dead mount never returns, and cannot be interrupted. So each one is made on
//! a thread of a pool apart, and the reading fails if one goes unanswered, which lets a standby take over.
//!
//! Only single calls are timed, so a large table has all the time that it needs. A call that was given up and then
//! ends after all shows that the table is only slow, and the next ones get twice as long as it took.

use std::{
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        mpsc::{self, RecvTimeoutError},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use data::{DataError, Description, Entry, Problem, Source, Storage};
use parking_lot::Mutex;

use super::RUNTIME;

static WATCHDOG: Watchdog = Watchdog::new(Duration::from_secs(20));
/// How long a slow call is remembered. A mount that comes back after a day must not earn two days for good.
const MEMORY: Duration = Duration::from_hours(1);
/// A wait is counted in this many pieces, so that a process that was frozen does not blame its table on waking.
const PIECES: u32 = 10;

/// Like [`super::find`].
pub fn find(folder: &Path, member: &str) -> Result<Source, DataError> {
    open(describe(folder, member)?)
}

/// [`Description::find`], under a watchdog in case the mount hangs.
pub fn describe(folder: &Path, member: &str) -> Result<Description, DataError> {
    let (within, member) = (folder.to_owned(), member.to_owned());
    WATCHDOG.call(move || Description::find(&within, &member)).map_err(|problem| problem.at(folder))?
}

/// [`super::open`], under a watchdog in case the mount hangs.
pub fn open(table: Description) -> Result<Source, DataError> {
    let asked = table.clone();
    let storage =
        WATCHDOG.call(move || super::storage(&asked)).map_err(|problem| problem.at(&table.source))??;
    table.open_in(Arc::new(Watched { storage, watchdog: &WATCHDOG, hung_for: OnceLock::new() }))
}

/// Like [`data::history_in`].
pub fn history_in(folder: &Path) -> Result<Option<PathBuf>, DataError> {
    let within = folder.to_owned();
    WATCHDOG.call(move || data::history_in(&within)).map_err(|problem| problem.at(folder))
}

struct Watchdog {
    least: Duration,
    /// When the slowest of the recent calls ended, and how long it took.
    slowest: Mutex<Option<(Instant, Duration)>>,
}

impl Watchdog {
    const fn new(least: Duration) -> Self {
        Self { least, slowest: Mutex::new(None) }
    }

    fn patience(&self) -> Duration {
        let recent = self.slowest.lock().filter(|(ended, _)| ended.elapsed() < MEMORY);
        recent.map_or(self.least, |(_, took)| self.least.max(2 * took))
    }

    fn call<T: Send + 'static>(
        &'static self,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let (began, patience, (sender, reply)) = (Instant::now(), self.patience(), mpsc::channel());
        RUNTIME.as_ref().map_err(|error| io::Error::other(error.to_string()))?.spawn_blocking(move || {
            let answer = call();
            if 2 * began.elapsed() > self.patience() {
                *self.slowest.lock() = Some((Instant::now(), began.elapsed()));
            }
            sender.send(answer).is_ok()
        });
        for _ in 0..PIECES {
            match reply.recv_timeout(patience / PIECES) {
                Err(RecvTimeoutError::Timeout) => {}
                answer => return Ok(answer.map_err(io::Error::other)?),
            }
        }
        Err(Problem::Hung(patience.as_secs()))
    }
}

struct Watched {
    storage: Arc<dyn Storage>,
    watchdog: &'static Watchdog,
    /// Once one call has hung, the rest of this reading fails at once, and does not wait again for each column.
    hung_for: OnceLock<u64>,
}

impl Watched {
    fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn Storage) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        if let Some(&seconds) = self.hung_for.get() {
            return Err(Problem::Hung(seconds));
        }
        let storage = self.storage.clone();
        let answer = self.watchdog.call(move || call(&*storage));
        if let Err(Problem::Hung(seconds)) = answer {
            self.hung_for.get_or_init(|| seconds);
        }
        answer?
    }
}

impl Storage for Watched {
    fn list(&self) -> Result<Vec<Entry>, Problem> {
        self.call(|storage| storage.list())
    }

    fn read(&self, file: &Entry, range: Range<u64>) -> Result<Bytes, Problem> {
        let file = file.clone();
        self.call(move |storage| storage.read(&file, range))
    }

    fn is_remote(&self) -> bool {
        self.storage.is_remote()
    }

    fn vouches_for(&self, file: &Entry) -> bool {
        let file = file.clone();
        self.call(move |storage| Ok(storage.vouches_for(&file))).unwrap_or(false)
    }
}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicBool, Ordering::Relaxed},
        thread,
    };

    use super::*;

    /// A small table, which does this before each read.
    struct Mount<F>(F);

    const TABLE: Bytes = Bytes::from_static(b"customer_id,age\n1,30\n2,40\n");

    impl<F: Fn() + Send + Sync> Storage for Mount<F> {
        fn list(&self) -> Result<Vec<Entry>, Problem> {
            TABLE.list()
        }

        fn read(&self, file: &Entry, range: Range<u64>) -> Result<Bytes, Problem> {
            self.0();
            Storage::read(&TABLE, file, range)
        }
    }

    /// Tries as a run does, for as long as the fault is one that may pass.
    fn persist<T>(attempt: impl Fn() -> Result<T, DataError>) -> T {
        loop {
            match attempt() {
                Ok(done) => return done,
                Err(error) => assert!(!error.is_bad_input(), "{error}"),
            }
        }
    }

    fn open(
        watchdog: &'static Watchdog,
        mount: impl Fn() + Send + Sync + 'static,
    ) -> Result<Source, DataError> {
        let watched = Watched { storage: Arc::new(Mount(mount)), watchdog, hung_for: OnceLock::new() };
        Description::at(Path::new("table.csv"))?.open_in(Arc::new(watched))
    }

    #[test]
    fn a_table_that_hangs_once_it_is_open_fails_so_that_it_is_tried_again() {
        static WATCHDOG: Watchdog = Watchdog::new(Duration::from_millis(50));
        static IS_DEAD: AtomicBool = AtomicBool::new(false);
        let mount = || {
            while IS_DEAD.load(Relaxed) {
                thread::park();
            }
        };
        let source = persist(|| open(&WATCHDOG, mount));
        IS_DEAD.store(true, Relaxed);
        for error in [source.customers().err().unwrap(), source.digest().unwrap_err()] {
            assert!(!error.is_bad_input() && error.to_string().contains("has not answered"), "{error}");
        }
    }

    #[test]
    fn a_table_whose_every_read_is_too_slow_is_read_in_the_end() {
        static WATCHDOG: Watchdog = Watchdog::new(Duration::from_millis(10));
        let mount = || thread::sleep(Duration::from_millis(100));
        assert_eq!(persist(|| open(&WATCHDOG, mount)?.customers()).len(), 2);
    }
}
