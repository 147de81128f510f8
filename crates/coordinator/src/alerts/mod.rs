//! Where the [facts behind the alerts](model::alerts) are kept.
//!
//! The sequencer writes facts in the same entry that serves their rows, and every coordinator holds them in its
//! [`Facts`]. A run folds them into a [`checkpoint`], which counts once that run's version is published. Every version
//! and every run reads the latest checkpoint, so a rollback undoes no fact.

pub mod checkpoint;
mod copies;
mod customers;
mod former;
pub mod history_shards;
mod journal;

pub use self::{
    customers::{RosterCustomers, customer, life_tag},
    journal::{Facts, encode, first_uncovered},
};

/// A 16-bit tag for each member's towers, by which a fact says which towers gave a view. If old and new towers share a
/// tag, the only cost is that no [drift](model::alerts::Seen::drift) is allowed between them.
pub fn towers_tags(contents: &charter::Contents) -> Vec<u16> {
    contents.towers.iter().map(|it| u16::from_le_bytes([it.0[0], it.0[1]])).collect()
}
