//! Where the [facts behind the alerts](model::alerts) are kept.
//!
//! The sequencer writes them, in the entry that serves their rows, and every coordinator holds those in its [`Facts`]. A run
//! folds them into a [`checkpoint`], which counts once its version is published. Every version and every run reads the
//! latest one, so a rollback takes nothing back.

pub mod checkpoint;
mod copies;
mod customers;
mod former;
mod journal;

pub use self::{
    customers::{RosterCustomers, customer, life_tag},
    journal::{Facts, encode, first_uncovered},
};

/// Stands for a member's towers in a fact. Two that share it only lose the allowance for a change between them.
pub fn towers_tags(contents: &charter::Contents) -> Vec<u16> {
    contents.towers.iter().map(|it| u16::from_le_bytes([it.0[0], it.0[1]])).collect()
}
