//! The outside view of a consortium: a scoring client, a load generator and measures of quality.

mod auc;
pub mod client;
pub mod load;

pub use auc::auc;
