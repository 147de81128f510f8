//! The protocols as plain state machines: events in, actions out, no sockets, disks or clocks.
//! The nodes drive them with real ones, and the simulator with faulty ones.

mod chain;
mod draws;
mod nights;
pub mod presence;
mod record;
mod reports;
pub mod rollout;
mod run;
mod time;
pub mod training;

pub use chain::{Chain, ChainError, Link};
pub use draws::{Draw, DrawNote};
pub use nights::{Nights, Tonight};
pub use record::{Next, Phase, Record, Rejection, Serving};
pub use reports::{ReportEntry, StoredReport};
pub use run::{Clearance, Commit, Ingested, Inputs, Job, Order, Outcome, Reply, Run, Stage};
pub use time::{Moment, UnchangedTimer};
