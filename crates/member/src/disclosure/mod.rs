//! What the bank could learn of each of a member's columns, and the budgets that bound it.
//!
//! The bank chooses the gradients, and with crafted ones it can teach a member's towers to send any
//! column. So a trainer tries its towers on a secret sample of its own customers, with the meter in
//! [`model::meter`], and halts the run rather than send values that are over a budget. Nothing here ever
//! leaves the member, and the bank is not told which column caused a halt.

mod baseline;
mod forecast;
mod guard;
mod history;
mod report;

pub use forecast::{Forecast, forecast};
pub(crate) use guard::{Guard, Population};
pub use history::History;
pub use report::{ColumnReport, Report};
