//! The protocols as plain state machines: events in, actions out, no sockets, disks or clocks.
//! The nodes drive them with real ones, and the simulator with faulty ones.

mod chain;
pub mod claim;
mod floor;
pub mod overlay;
pub mod presence;
mod record;
pub mod rollout;
mod run;
mod time;
pub mod training;
pub mod view;
pub mod writer;

pub use chain::{Chain, ChainError, Link};
pub use floor::{Declaration, Floor, Floors, LeaderWait, PATIENCE_FOR_A_LEADER, PresentKeys};
pub use record::{
    Approval, Draw, DrawNote, Impasse, Leap, NOT_APPROVED, Next, Nights, Phase, Record, Rejection,
    ReportEntry, Serving, Spent, Tonight,
};
pub use run::{
    Clearance, Commit, Ingested, Inputs, Job, LoanInputs, Order, Outcome, Reply, Run, Stage, StoredReport,
};
pub use time::{Moment, UnchangedTimer};
