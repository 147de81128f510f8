//! What each member runs, which is the only code that sees features. The [`trainer`] takes part in runs. The
//! [`embedder`] stands by what the trainers have sealed, and embeds the rows that have changed since.

mod archive;
mod described;
pub mod disclosure;
mod draw_notes;
pub mod embedder;
mod enlist;
mod error;
mod listing;
mod nulls;
mod precision;
pub mod reasons;
mod signed;
mod strangers;
pub mod trainer;
mod upgrade;
mod waiting;
mod weights;
mod witness;

pub use archive::check_patches;
pub use signed::exactly as signed_manifest;
pub use weights::Weights;
