//! Finds what is wrong with one [`table`], one [`node`] or a whole [`consortium`], and says how to fix it.
//!
//! Checks run side by side, each under a time limit. They change nothing but one object that they put
//! in a store and delete again, and no finding quotes a secret or a cell of a member's file.

mod consent;
mod consortium;
mod data_files;
mod dates;
mod identity;
mod ledger;
mod node;
mod reach;
mod report;
mod sites;
mod stores;

use std::time::Duration;

use cluster::retry;
pub use consortium::consortium;
pub use data_files::table;
pub use node::node;
pub use report::{Check, Finding, Report, Severity};

/// A node that has only just started, or whose machine is busy, gets this long to come right.
const GRACE: Duration = Duration::from_secs(4);
const RETRY: Duration = Duration::from_millis(200);

/// Repeats a check that fails, for as long as [`GRACE`].
async fn with_grace(check: impl AsyncFn() -> Finding) -> Finding {
    let passed = || async {
        let finding = check().await;
        if finding.severity == Severity::Failed { Err(finding) } else { Ok(finding) }
    };
    retry::within(GRACE, RETRY, passed).await.unwrap_or_else(|failed| failed)
}
