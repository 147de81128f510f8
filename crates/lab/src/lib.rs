//! The outside view of a consortium: a scoring client, a load generator, a simulator and measures of
//! quality.

mod auc;
pub mod check;
pub mod client;
pub mod load;
pub mod proxy;
pub mod relay;
pub mod simulator;

pub use auc::auc;
