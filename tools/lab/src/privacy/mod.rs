//! What crosses the network, turned against its sender: labels from gradients, features from embeddings.

mod eavesdropper;
mod features;
pub mod hijack;
mod labels;
mod nights;
mod recording;

pub use eavesdropper::Eavesdropper;
pub use features::FeatureLeak;
pub use labels::{Guesses, LabelLeak, bound};
pub use nights::{Night, listen_nightly};
pub use recording::record;
