//! Secret offsets that are added to a number before it is rounded.
//!
//! With a dither, a coarsely rounded number is still right on average over many customers, which is all
//! that training needs. If the dither were drawn afresh each time, it would also be right on average
//! over one customer's epochs and nights, and the receiver could take that average. So a dither is a
//! function of its owner's secret and the customer's ID, and of nothing that the receiver can vary: not
//! the row, the roster, the step, the run or the charter's seed.

use charter::Secret;

#[derive(Clone)]
pub struct Dithers(pub Secret);

impl Dithers {
    pub fn new(secret: &Secret, purpose: &str) -> Self {
        Self(secret.derive(purpose))
    }

    /// Fills `dithers` with independent numbers, uniform between -0.5 and 0.5.
    pub fn fill(&self, customer: u64, dithers: &mut [f32]) {
        let write = |dithers: &mut [f32], bytes: &[u8]| {
            dithers
                .iter_mut()
                .zip(bytes)
                .for_each(|(dither, &byte)| *dither = (f32::from(byte) - 127.5) / 256.0);
        };
        // A hash is the start of its stream, and takes half as long.
        if dithers.len() <= blake3::OUT_LEN {
            return write(dithers, blake3::keyed_hash(self.0.expose(), &customer.to_le_bytes()).as_bytes());
        }
        let mut hasher = blake3::Hasher::new_keyed(self.0.expose());
        let mut stream = hasher.update(&customer.to_le_bytes()).finalize_xof();
        for dithers in dithers.chunks_mut(blake3::BLOCK_LEN) {
            let mut bytes = [0; blake3::BLOCK_LEN];
            stream.fill(&mut bytes);
            write(dithers, &bytes);
        }
    }

    pub fn one(&self, customer: u64) -> f32 {
        let mut dither = [0.0];
        self.fill(customer, &mut dither);
        dither[0]
    }
}
