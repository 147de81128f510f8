//! Real etcd and S3 clusters on loopback, for tests, set up as `docs/etcd-and-s3.md` describes,
//! Prometheus's `promtool`, nginx and a browser.
//!
//! The programs are fetched on first use. Every call blocks. Dropping a cluster ends its servers,
//! and so does the death of the test.

mod browser;
mod certificates;
mod etcd;
mod fetch;
mod garage;
mod nginx;
mod port;
mod process;
mod python;
mod s3;

use std::time::Duration;

use anyhow::{Context, Result};
pub use browser::Browser;
pub use etcd::Etcd;
pub use fetch::{credit_table, promtool};
pub use garage::Garage;
pub use nginx::Nginx;
pub use python::Python;
pub use s3::S3;

/// The size of each cluster. Its servers are numbered from 0.
pub const SERVERS: usize = 3;

/// Generous, because a test on two cores may start several clusters at once.
const PATIENCE: Duration = Duration::from_secs(120);

/// Repeats `attempt` until it succeeds.
fn wait_for<T>(what: &str, attempt: impl FnMut() -> Result<T>) -> Result<T> {
    cluster::retry::blocking_within(PATIENCE, Duration::from_millis(100), attempt)
        .with_context(|| format!("gave up waiting for {what}"))
}

fn comma_separated(items: impl IntoIterator<Item = String>) -> String {
    items.into_iter().collect::<Vec<_>>().join(",")
}
