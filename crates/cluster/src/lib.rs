//! What every node stands on: who it is, how it reaches others, and where its state is kept.

pub mod cache;
pub mod identity;
pub mod ledger;
pub mod net;
mod rota;
pub mod store;

use std::error::Error;

/// An error and all its causes on one line. Transport errors say little until their last cause.
pub fn explain(error: &(dyn Error + 'static)) -> String {
    let (mut text, cause) = match error.downcast_ref::<tonic::Status>() {
        Some(status) if !status.message().is_empty() => (status.message().to_owned(), status.source()),
        _ => (error.to_string(), error.source()),
    };
    for cause in std::iter::successors(cause, |&cause| cause.source()).map(ToString::to_string) {
        if !text.contains(&cause) {
            text = format!("{text}: {cause}");
        }
    }
    text
}

/// Runs work that waits on a disk, or hashes megabytes, off the async threads.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop the caller too.
        Err(Err(_)) => std::future::pending().await,
    }
}
