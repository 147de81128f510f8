//! What coordinators, gateways and operators tell each other through the ledger. [`keys`] lists it all.

pub mod directory;
pub mod heartbeat;
pub mod keys;
pub mod mirror;
pub mod seniority;
pub mod streams;
pub mod vouching;
