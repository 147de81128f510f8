//! Seeded randomness. Only ChaCha's raw words are taken from a library, so that no upgrade can
//! change a model's bits.

use charter::Secret;
use rand_chacha::{
    ChaCha8Rng,
    rand_core::{Rng, SeedableRng},
};

pub struct SeededRng(ChaCha8Rng);

impl SeededRng {
    /// An independent stream for each seed and purpose.
    pub fn new(seed: u64, purpose: &str) -> Self {
        let key = blake3::Hasher::new().update(&seed.to_le_bytes()).update(purpose.as_bytes()).finalize();
        Self(ChaCha8Rng::from_seed(key.into()))
    }

    /// A stream that only the holder of the secret can repeat.
    pub fn secret(secret: &Secret, purpose: &str) -> Self {
        Self(ChaCha8Rng::from_seed(*secret.derive(purpose).expose()))
    }

    /// Uniform in `-limit..limit`.
    pub fn within(&mut self, limit: f32) -> f32 {
        ((self.0.next_u32() >> 8) as f32 / (1 << 23) as f32 - 1.0) * limit
    }

    pub fn below(&mut self, limit: usize) -> usize {
        ((u128::from(self.0.next_u64()) * limit as u128) >> 64) as usize
    }
}
