//! Towers, heads and how they learn: pure mathematics, no I/O.
//!
//! Two rules hold throughout. The same inputs give the same bits, whatever the threads or the
//! processor. And panels share nothing: no sum, norm, seed or decision spans two of them.

pub mod alerts;
mod applicant_lanes;
mod coarse;
mod dither;
mod drivers;
mod embeddings;
mod encoding;
mod exposure;
mod fields;
mod head_lanes;
mod heads;
mod kernel;
mod layer;
mod layout;
mod learner;
mod lesson;
mod levels;
mod loader;
mod logistic;
mod lone_tower;
mod matrix;
mod monotone;
mod network;
pub mod offer;

mod plan;
mod privacy;
mod products;
mod rates;
mod refit;
mod rng;
mod schedule;
pub mod scoring;
mod share;
mod staleness;

pub mod slopes;
mod sum_head;
mod sums;
mod tensors;
mod terms;
mod towers;
pub mod verdict;

pub use drivers::Drivers;
pub use encoding::{decode_embedding, decode_gradient, encode_gradient};
pub use exposure::Regression;
pub use fields::Applications;
pub use heads::{HeadTraining, Heads, Outcomes};
pub use layer::{Layer, Weighed};
pub use layout::Layout;
pub use lesson::{Lesson, Retraining};
pub use levels::Levels;
pub use loader::{Loaded, Loader};
pub use logistic::calibration;
pub use lone_tower::LoneTower;
pub use plan::Plan;
pub use privacy::{auc_behind, is_plausible, laplace, randomised_response, rate_behind, standard_error};
pub use schedule::Schedule;
pub use share::{Share, StepTowers};
pub use staleness::Agreement;
pub use sums::Scales;
pub use tensors::WeightsError;
pub use towers::{TowerTraining, Towers};
