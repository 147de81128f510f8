//! The lies that an embedder can tell about its targets, once its member has sealed the truth.

use std::collections::{HashMap, HashSet};

use charter::Row;
use model::seal::SALT_BYTES;

use crate::{attack::Sheet, proxy::Fib};

/// A donor's whole opening, with its salt and its proof.
pub struct Borrowed(HashMap<u32, u32>);

/// The target's own salt and proof, around another embedding.
pub struct Forged(HashMap<u32, Vec<u8>>);

pub struct Mute(HashSet<u32>);

impl Borrowed {
    pub fn new(targets: &[Row], donors: &[Row]) -> Self {
        Self(targets.iter().zip(donors).map(|(target, donor)| (target.0, donor.0)).collect())
    }
}

impl Forged {
    pub fn new(targets: &[Row], sheet: &Sheet) -> Self {
        Self(targets.iter().map(|row| row.0).zip(sheet.bytes.chunks(sheet.width).map(Vec::from)).collect())
    }
}

impl Mute {
    pub fn new(targets: &[Row]) -> Self {
        Self(targets.iter().map(|row| row.0).collect())
    }
}

impl Fib for Borrowed {
    fn row(&self, asked: u32) -> Option<u32> {
        Some(*self.0.get(&asked).unwrap_or(&asked))
    }
}

impl Fib for Forged {
    fn alter(&self, asked: u32, opening: &mut [u8]) {
        if let Some(embedding) = self.0.get(&asked) {
            opening[SALT_BYTES..][..embedding.len()].copy_from_slice(embedding);
        }
    }
}

impl Fib for Mute {
    fn row(&self, asked: u32) -> Option<u32> {
        (!self.0.contains(&asked)).then_some(asked)
    }
}
