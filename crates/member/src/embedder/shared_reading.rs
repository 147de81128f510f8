//! One reading at a time, for any number of callers, so that a slow store or folder is not asked more for being slow.

use std::sync::Arc;

use tokio::{sync::Mutex, time::Instant};

/// The last reading's outcome, and when it began. Whoever is reading holds the lock.
pub struct SharedReading<T>(Arc<Mutex<Option<(Instant, T)>>>);

impl<T> Default for SharedReading<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Clone + Send + 'static> SharedReading<T> {
    /// The outcome of a reading that began after this call, even if that failed. All who come during one reading share
    /// the next. A reading goes on when its caller gives up, or impatient callers would each begin another.
    pub async fn next(&self, read: impl Future<Output = T> + Send + 'static) -> T {
        let came = Instant::now();
        let mut last = self.0.clone().lock_owned().await;
        if let Some((_, outcome)) = last.as_ref().filter(|(began, _)| *began > came) {
            return outcome.clone();
        }
        let reading = async move { last.insert((Instant::now(), read.await)).1.clone() };
        match tokio::spawn(cluster::vital(reading)).await {
            Ok(outcome) => outcome,
            // The runtime is shutting down, and is about to drop the caller too.
            Err(_) => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicU32, Ordering::SeqCst},
        time::Duration,
    };

    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    async fn slow_count(readings: Arc<AtomicU32>) -> u32 {
        let number = readings.fetch_add(1, SeqCst) + 1;
        sleep(Duration::from_secs(100)).await;
        number
    }

    #[tokio::test(start_paused = true)]
    async fn callers_that_come_during_a_reading_share_the_next() {
        let (shared, readings) = (SharedReading::default(), Arc::default());
        let ask = async |second| {
            sleep(Duration::from_secs(second)).await;
            shared.next(slow_count(Arc::clone(&readings))).await
        };
        assert_eq!(join_all([0, 1, 50, 99, 101].map(ask)).await, [1, 2, 2, 2, 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn callers_that_give_up_begin_no_second_reading_beside_the_first() {
        let (shared, readings) = (SharedReading::default(), Arc::<AtomicU32>::default());
        for _ in 0..20 {
            assert!(
                timeout(Duration::from_secs(4), shared.next(slow_count(readings.clone()))).await.is_err()
            );
        }
        assert_eq!(readings.load(SeqCst), 1);
    }
}
