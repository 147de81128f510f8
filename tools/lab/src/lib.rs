//! The outside view of a consortium: a scoring client, load, checkers, a simulator, faults, attacks,
//! and measures of quality and privacy. All dishonest behaviour lives here.

pub mod attack;
pub mod campaign;
pub mod check;
pub mod client;
mod imposter;
pub mod liar;
pub mod load;
pub mod privacy;
pub mod proxy;
pub mod quality;
pub mod relay;
pub mod rivals;
pub mod simulator;

pub use report::auc;
