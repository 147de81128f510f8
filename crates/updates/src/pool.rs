//! The threads that share the work on many rows.

use std::sync::LazyLock;

use rayon::{ThreadPool, ThreadPoolBuilder};

/// Fewer rows are not worth a second thread, which on a busy machine may be slow to come.
pub const ROWS_IN_A_SHARE: usize = 4096;

/// A pool of its own, since the common one gives way to every other thread, and updates would fall behind a tidying.
static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let threads = rayon::current_num_threads().min(8);
    ThreadPoolBuilder::new().num_threads(threads).build().expect("threads can be started")
});

/// Runs `work`, whose parallel iterators use this pool unless there are only a few `rows`. This blocks.
pub fn shared<T: Send>(rows: usize, work: impl FnOnce() -> T + Send) -> T {
    if rows < ROWS_IN_A_SHARE / 8 { work() } else { POOL.install(work) }
}
