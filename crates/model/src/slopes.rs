//! All that a member is told about the heads, so that it can weigh its own columns: how the risk moves
//! with each value of its embedding.
//!
//! The slopes are averaged over random embeddings. They are thus the same for every customer, and no
//! customer's or other member's embedding has a part in them.

use charter::MemberId;

use crate::{
    Heads,
    dice::Dice,
    encoding::{decode_embedding, encode_embedding},
};

const PROBES: usize = 1024;
/// Each value is moved between this and its negative.
const SWING: f32 = 0.5;

/// For each value of the member's embedding, the slope of the mean log-odds of the panels that seat it.
pub fn of(heads: &Heads, member: MemberId) -> Vec<f32> {
    let (layout, mut dice) = (heads.layout(), Dice::new(0, "slopes"));
    let mut random = |member| {
        (0..PROBES * layout.embedding_bytes(member)).map(|_| encode_embedding(dice.within(1.0))).collect()
    };
    let probes: Vec<Vec<u8>> = layout.members().iter().map(&mut random).collect();
    let width = layout.embedding_bytes(member);
    let mean_with = |at: usize, value: f32| {
        let mut probes = probes.clone();
        probes[member.index()].chunks_exact_mut(width).for_each(|row| row[at] = encode_embedding(value));
        let embeddings: Vec<_> = probes.iter().map(|rows| Some(&rows[..])).collect();
        let scores = heads.scores(&embeddings, PROBES);
        let seated = layout.panels().iter().cycle().zip(scores).filter(|(panel, _)| panel.contains(member));
        seated.clone().map(|(_, score)| f64::from(score)).sum::<f64>() / seated.count() as f64
    };
    (0..width).map(|at| (mean_with(at, SWING) - mean_with(at, -SWING)) as f32 / (2.0 * SWING)).collect()
}

/// How far some embeddings push the log-odds on average, up to a constant.
pub fn push(slopes: &[f32], embeddings: &[u8]) -> f32 {
    let pushes =
        embeddings.iter().zip(slopes.iter().cycle()).map(|(&byte, slope)| decode_embedding(byte) * slope);
    pushes.sum::<f32>() / (embeddings.len() / slopes.len()) as f32
}
