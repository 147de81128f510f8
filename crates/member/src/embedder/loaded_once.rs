//! A value that takes so long to load that whoever first asked for it may give up meanwhile.

use std::sync::{Arc, OnceLock};

use anyhow::Result;
use tokio::sync::Mutex;
use tokio_util::task::AbortOnDropHandle;

/// At most one load is under way. It goes on when its caller gives up, and ends when this is dropped.
pub struct LoadedOnce<T> {
    value: Arc<OnceLock<T>>,
    loading: Mutex<Option<AbortOnDropHandle<Result<()>>>>,
}

impl<T: Clone + Send + Sync + 'static> LoadedOnce<T> {
    pub fn new() -> Self {
        Self { value: Arc::default(), loading: Mutex::default() }
    }

    pub fn get(&self) -> Option<T> {
        self.value.get().cloned()
    }

    /// Waits for the load that is under way, or else begins one. A failure that nobody was waiting for is forgotten.
    pub async fn get_or_load<F>(&self, load: impl FnOnce() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        if let Some(value) = self.get() {
            return Ok(value);
        }
        let mut loading = self.loading.lock().await;
        loading.take_if(|task| task.is_finished());
        if self.value.get().is_none() {
            let task = loading.get_or_insert_with(|| {
                let (value, load) = (self.value.clone(), load());
                AbortOnDropHandle::new(tokio::spawn(async move { load.await.map(|it| _ = value.set(it)) }))
            });
            let outcome = task.await;
            *loading = None;
            outcome??;
        }
        Ok(self.get().expect("a load has succeeded"))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use anyhow::anyhow;
    use tokio::time::{sleep, timeout};

    use super::*;

    async fn after_a_minute(outcome: Result<u8>) -> Result<u8> {
        sleep(Duration::from_mins(1)).await;
        outcome
    }

    async fn give_up_on<F: Future<Output = Result<u8>> + Send + 'static>(cell: &LoadedOnce<u8>, load: F) {
        assert!(timeout(Duration::from_secs(50), cell.get_or_load(|| load)).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn the_next_caller_gets_the_load_that_the_first_gave_up_on() {
        let cell = LoadedOnce::new();
        give_up_on(&cell, after_a_minute(Ok(1))).await;
        assert_eq!(cell.get_or_load(|| after_a_minute(Ok(2))).await.unwrap(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_failure_is_told_only_to_a_caller_that_waited_for_it() {
        let cell = LoadedOnce::new();
        assert!(cell.get_or_load(|| after_a_minute(Err(anyhow!("lost")))).await.is_err());
        give_up_on(&cell, after_a_minute(Err(anyhow!("lost")))).await;
        sleep(Duration::from_mins(1)).await;
        assert_eq!(cell.get_or_load(|| after_a_minute(Ok(2))).await.unwrap(), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_load_ends_with_its_cell() {
        let (cell, (held, released)) = (LoadedOnce::new(), tokio::sync::oneshot::channel::<()>());
        let endless = async move {
            let _held = held;
            std::future::pending().await
        };
        give_up_on(&cell, endless).await;
        drop(cell);
        assert!(timeout(Duration::from_secs(1), released).await.is_ok());
    }
}
