//! The decision log: every answer that a gateway gave, as Parquet in the bank's store.
//!
//! A gateway makes a [`File`] of its latest [`Decision`]s, and its [`Outbox`] takes that to the store
//! by way of the node's disk. A [`Search`] reads them back.

mod columns;
mod file;
mod outbox;
mod search;

pub use chrono::NaiveDate as Day;
pub use columns::Decision;
pub use file::File;
pub use outbox::{Counts, Outbox};
pub use search::Search;
