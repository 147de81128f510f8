//! Separate organisations set a consortium up, rotate its certificates, and find what is wrong with it.

mod diagnoses;
mod former_release;
mod interrupted;
mod membership;
mod old_charters;
mod readmission;
pub mod rotation;
mod signing;
mod tutorial;
mod upgrades;
