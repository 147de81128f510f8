//! What each member runs. The [`trainer`] and [`reasons`] are the only code that sees features. The
//! [`embedder`] only looks up what a trainer has sealed.

mod draw_notes;
pub mod embedder;
mod enlist;
mod index;
pub mod reasons;
mod signed;
pub mod trainer;
mod weights;
mod witness;

pub use index::SealIndex;
pub use weights::Weights;
