use std::{panic::AssertUnwindSafe, sync::LazyLock, time::Duration};

use futures::FutureExt;
use tokio::{
    runtime::{Builder, Runtime},
    task::JoinError,
};
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

/// What a process returns when its main thread panics.
const PANICKED: i32 = 101;

/// For a task that nothing awaits, and that its node cannot do without. A panic in it ends the process, as one in the
/// main task does, because a node that is gone is replaced and one that only seems well is not.
pub async fn vital<T>(task: impl Future<Output = T>) -> T {
    AssertUnwindSafe(task).catch_unwind().await.unwrap_or_else(|_| {
        tracing::error!("stopping, because a task that this node needs has panicked");
        std::process::exit(PANICKED)
    })
}

/// Runs work that waits on a disk, or computes for long, away from the threads that serve sockets.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    outcome(tokio::task::spawn_blocking(work)).await
}

pub(crate) async fn outcome<T>(task: impl Future<Output = Result<T, JoinError>>) -> T {
    match task.await.map_err(JoinError::try_into_panic) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop the caller too.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Like [`blocking`], but on a thread of low priority, which gives way to those that answer clients.
pub async fn in_background<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    // A thread cannot take its priority back, so this cannot be one of the pool's.
    let thread = std::thread::spawn(|| {
        give_way();
        work()
    });
    blocking(|| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))).await
}

/// Runs a task at low priority, with the connections that it opens and the work that it hands to [`blocking`].
pub(crate) async fn giving_way<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> T {
    /// They mostly move bytes off sockets.
    const MAX_THREADS: usize = 4;
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
        let mut builder = Builder::new_multi_thread();
        builder
            .worker_threads(threads)
            .on_thread_start(give_way)
            .enable_all()
            .build()
            .expect("threads can be started")
    });
    outcome(AbortOnDropHandle::new(RUNTIME.spawn(task.in_current_span()))).await
}

/// Lowers this thread's priority for good. It still gets about a tenth of a busy core.
pub fn give_way() {
    #[cfg(target_os = "linux")]
    rustix::process::setpriority_process(
        None,
        rustix::process::getpriority_process(None).unwrap_or(0).max(10),
    )
    .ok();
}

/// How long a thread has run, and waited for a core, given the text of its `schedstat` in Linux's `/proc`.
pub fn core_time(schedstat: &str) -> Option<[Duration; 2]> {
    let mut times = schedstat.split(' ').map(|count| count.parse().ok().map(Duration::from_nanos));
    Some([times.next()??, times.next()??])
}

/// Work that the pool begins before its result is needed.
pub struct Ahead<T>(Box<dyn FnOnce() -> T + Send>);

impl<T: Send + 'static> Ahead<T> {
    /// Unless it `is_long` enough to be worth waking a thread, it is left to [`Self::wait`].
    pub fn begin(is_long: bool, work: impl FnOnce() -> T + Send + 'static) -> Self {
        if !is_long {
            return Self(Box::new(work));
        }
        let (done, outcome) = std::sync::mpsc::sync_channel(1);
        rayon::spawn(move || drop(done.send(std::panic::catch_unwind(AssertUnwindSafe(work)))));
        Self(Box::new(move || {
            outcome
                .recv()
                .expect("the pool drops no work")
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        }))
    }

    /// It blocks, so the pool's own threads must not call it.
    pub fn wait(self) -> T {
        self.0()
    }
}

/// Gives a task that computes between its awaits a thread of its own. Dropping the future ends it.
pub async fn on_own_thread<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> T {
    let (runtime, dropped) = (tokio::runtime::Handle::current(), tokio_util::sync::CancellationToken::new());
    let _guard = dropped.clone().drop_guard();
    // By the time that the thread wakes, the runtime may be gone, and a timer that is polled then panics.
    let unless_dropped = async move {
        tokio::select! {
            biased;
            () = dropped.cancelled() => None,
            result = task => Some(result),
        }
    };
    blocking(move || runtime.block_on(unless_dropped)).await.expect("the guard is still held")
}
