//! Tools for putting a consortium to the test: a simulator, faults, attacks, and measures of privacy.
//! All dishonest behaviour lives here, and none of it is in the `tribunal` binary.

pub mod attack;
pub mod campaign;
pub mod churn;
pub mod feed;
pub mod flood;
pub mod forger;
pub mod imposter;
pub mod liar;
pub mod patrol;
pub mod privacy;
pub mod proxy;
pub mod relay;
pub mod rivals;
pub mod simulator;
pub mod study;

pub use report::auc;
