//! How good the model is: trained in one process by the production code, and judged on customers
//! whose labels it never saw.

mod hearings;
mod report;

pub use hearings::Hearings;
pub use report::{Outcome, Report};
