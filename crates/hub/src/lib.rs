//! What the label holder runs besides its own trainers and embedders. The [`coordinator`] is the
//! only code that sees labels, the [`gateway`] answers clients, and an [`operator`] gives orders.
//! They speak to each other only through the [`ledger`].

mod clock;
pub mod coordinator;
pub mod gateway;
mod ledger;
pub mod operator;
pub mod receipt;
pub mod reports;
pub mod version;
