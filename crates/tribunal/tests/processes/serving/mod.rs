//! Scoring while machines fail. Every answer that these tests get also goes through the history checker.

mod campaign;
mod checker;
mod heard;
mod members;
mod outages;
mod replicas;
mod rollouts;
pub mod scene;
mod stale;
