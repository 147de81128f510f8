/// Runs work that waits on a disk, or computes for long, away from the threads that serve sockets.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop the caller too.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Gives a task that computes between its awaits a thread of its own. Dropping the future ends it.
pub async fn on_own_thread<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> T {
    let (runtime, dropped) = (tokio::runtime::Handle::current(), tokio_util::sync::CancellationToken::new());
    let _guard = dropped.clone().drop_guard();
    let result = blocking(move || runtime.block_on(dropped.run_until_cancelled(task))).await;
    result.expect("the guard is still held")
}
