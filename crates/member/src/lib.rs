//! What each member runs. The [`trainer`] is the only code that sees features. The [`embedder`]
//! only looks up what a trainer has sealed.

pub mod embedder;
mod enlist;
mod index;
pub mod trainer;
mod witness;

pub use index::SealIndex;
