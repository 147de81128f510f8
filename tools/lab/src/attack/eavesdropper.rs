//! Reading labels from gradients, after Li et al., "Label Leakage and Protection in Two-party Split
//! Learning". A gradient is the head's error times a direction that is much the same for every row.

use crate::attack::Meddler;

/// A member that keeps what its gradients say about each labelled row.
#[derive(Clone)]
pub struct Eavesdropper {
    /// By position.
    pub clues: Vec<Clue>,
}

/// Summed over all the gradients of one row. Both are higher for a likely default.
#[derive(Clone, Copy, Default)]
pub struct Clue {
    /// How squarely they point away from the other rows'. Most customers repay, so this is the label
    /// that training saw.
    pub direction: f64,
    /// The logarithm of their size, beside the other rows'. A default is the greater surprise.
    pub norm: f64,
    pub gradients: u32,
}

impl Eavesdropper {
    pub fn new(labelled_rows: usize) -> Self {
        Self { clues: vec![Clue::default(); labelled_rows] }
    }

    /// Whether the customer defaulted, once a gradient has come for them.
    pub fn guess(&self, position: usize) -> Option<bool> {
        let clue = self.clues[position];
        (clue.gradients > 0).then_some(clue.direction > 0.0)
    }
}

impl Meddler for Eavesdropper {
    fn receive(&mut self, positions: &[u32], gradients: &[u8]) {
        let mut values: Vec<_> =
            gradients.as_chunks().0.iter().map(|&bytes| model::decode_gradient(bytes)).collect();
        let width = values.len() / positions.len();
        let log_norms: Vec<_> = values.chunks_mut(width).map(|row| normalise(row).ln()).collect();
        let usual_log_norm = log_norms.iter().sum::<f32>() / positions.len() as f32;
        let mut usual: Vec<f32> = (0..width).map(|at| values.iter().skip(at).step_by(width).sum()).collect();
        normalise(&mut usual);
        for ((&position, row), log_norm) in positions.iter().zip(values.chunks(width)).zip(log_norms) {
            let clue = &mut self.clues[position as usize];
            clue.direction -= f64::from(dot(row, &usual));
            clue.norm += f64::from(log_norm - usual_log_norm);
            clue.gradients += 1;
        }
    }
}

/// Scales a vector to length 1, and returns the length that it had.
fn normalise(vector: &mut [f32]) -> f32 {
    let norm = dot(vector, vector).sqrt().max(f32::MIN_POSITIVE);
    vector.iter_mut().for_each(|value| *value /= norm);
    norm
}

fn dot(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}
