//! What crosses the network, turned against its sender: labels from gradients, features from embeddings.

pub mod digests;
mod features;
mod graded;
pub mod hijack;
mod labels;
mod nights;
mod recording;

pub use features::FeatureLeak;
pub use graded::Graded;
pub use labels::{Guesses, LabelLeak, bound};
pub use nights::{Night, listen_nightly};
pub use recording::record;
