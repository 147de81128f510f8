//! The control plane. The bank's coordinators, its gateways and its operators never call each other.
//! They share what is in the [`ledger`], and an [`operator`] gives its orders there too.

mod bans;
pub mod blanks;
pub mod charters;
pub mod conduct;
pub mod former_erasures;
pub mod last_served;
pub mod ledger;
pub mod models;
pub mod operator;
pub mod recent_entries;
pub mod reports;
pub mod traffic;
pub mod voters;
pub mod weights;

pub use cluster::clock;
