//! What each member runs. The [`trainer`] and [`reasons`] are the only code that sees features. The
//! [`embedder`] tells the gateways that the member stands by what its trainers have sealed.

mod archive;
pub mod disclosure;
mod draw_notes;
pub mod embedder;
mod enlist;
mod error;
mod listing;
pub mod reasons;
mod signed;
pub mod trainer;
mod weights;
mod witness;

pub use weights::Weights;
