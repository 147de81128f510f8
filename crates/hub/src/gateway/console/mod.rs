//! The data behind the web console. However many are open, a gateway makes one [`overview`] a second,
//! and none while nobody looks.

mod health;
mod overview;
pub mod site;

use std::{convert::Infallible, time::Duration};

use bytes::Bytes;
use cluster::wire;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep_until},
};

use self::overview::Observer;
pub use self::overview::Sources;

const REFRESH: Duration = Duration::from_secs(1);
/// An overview is handed out for this long. A reader that finds an older one waits for the next.
const SHELF_LIFE: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct Console {
    /// In JSON, with when it was made.
    latest: watch::Sender<Option<(Bytes, Instant)>>,
    wanted: Notify,
}

impl Console {
    pub async fn keep(&self, sources: Sources) -> Infallible {
        let mut observer = Observer::new(sources);
        loop {
            self.wanted.notified().await;
            let began = Instant::now();
            let overview = wire::json(&observer.look().await);
            self.latest.send_replace(Some((overview, Instant::now())));
            sleep_until(began + REFRESH).await;
        }
    }

    async fn overview(&self) -> Bytes {
        self.wanted.notify_one();
        let mut latest = self.latest.subscribe();
        loop {
            if let Some((overview, made)) = &*latest.borrow_and_update()
                && made.elapsed() < SHELF_LIFE
            {
                return overview.clone();
            }
            latest.changed().await.ok();
        }
    }
}
