//! The data behind the web console. However many are open, a gateway makes one [`overview`] a second,
//! and none while nobody looks.

mod headlines;
mod health;
mod overview;

use std::convert::Infallible;

use anyhow::Context;
use bytes::Bytes;
use charter::RunId;
use cluster::wire;
use control::reports::{Assumptions, Reports, Which};
use tokio::{
    sync::{Mutex, Notify, watch},
    time::{Instant, sleep_until, timeout},
};

use self::overview::Observer;
pub use self::overview::Sources;
use crate::limits;

pub struct Console {
    /// Locked for a whole rendering, so that readers take at most one core from scoring.
    reports: Mutex<Reports>,
    /// The newest overview as JSON, and when it was made.
    latest: watch::Sender<Option<(Bytes, Instant)>>,
    wanted: Notify,
}

impl Console {
    pub fn new(reports: Reports) -> Self {
        Self { reports: Mutex::new(reports), latest: watch::Sender::default(), wanted: Notify::new() }
    }

    pub async fn keep(&self, sources: Sources) -> Infallible {
        let mut observer = Observer::new(sources);
        loop {
            self.wanted.notified().await;
            let began = Instant::now();
            let overview = wire::json(&observer.look().await);
            self.latest.send_replace(Some((overview, Instant::now())));
            sleep_until(began + limits::OVERVIEW_REFRESH).await;
        }
    }

    /// The page of a run's report, if it has one.
    pub async fn report(&self, run: RunId) -> anyhow::Result<Option<String>> {
        let render = async {
            let reports = self.reports.lock().await;
            let report = reports.get(Which::Run(run)).await?;
            cluster::blocking(move || report.map(|report| report.page(Assumptions::default())).transpose())
                .await
        };
        timeout(limits::REPORT_TIMEOUT, render).await.context("the bank's store is not answering")?
    }

    pub async fn overview(&self) -> Bytes {
        self.wanted.notify_one();
        let mut latest = self.latest.subscribe();
        loop {
            if let Some((overview, made)) = &*latest.borrow_and_update()
                && made.elapsed() < limits::OVERVIEW_MAX_AGE
            {
                return overview.clone();
            }
            latest.changed().await.ok();
        }
    }
}
