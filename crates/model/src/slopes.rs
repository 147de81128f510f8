//! All that a member is told about the heads, so that it can weigh its own columns: how the risk moves
//! with each value of its embedding.
//!
//! They are the slopes of the heads that the towers trained through, which have met only noisy labels.
//! The refitted heads would give true labels away: a member could set one value for one customer alone,
//! and read that customer's label from the sign of its slope.

use charter::{Anchor, Charter, MemberId, Panel, TopLayer};
use rayon::prelude::*;

use crate::{
    Layout, Levels,
    encoding::{decode_embedding, encode_embedding},
    rng::SeededRng,
    sum_head,
};

const PROBES: usize = 1024;
/// Each value is moved between this and its negative.
const SWING: f32 = 0.5;

/// Whether a member's slopes describe this panel. Under the anchored layer, the bank's part in a risk is its lone
/// panel's. Its other towers only set off what the other members add.
fn counts(layout: &Layout, member: MemberId, panel: Panel) -> bool {
    let is_anchor = layout.top_layer() == TopLayer::Anchored && layout.bank() == Some(member);
    if is_anchor { panel == Panel::only(member) } else { panel.contains(member) }
}

/// By member. Under a plain sum, every value that counts has the same slope.
pub(crate) fn of_sum_head(layout: &Layout) -> Vec<Vec<f32>> {
    let of = |member| {
        let counted = || layout.panels_of(member).map(|panel| counts(layout, member, panel));
        let slope = sum_head::GAIN / counted().filter(|&counts| counts).count() as f32;
        counted().map(|counts| if counts { slope } else { 0.0 }).collect()
    };
    layout.members().iter().map(of).collect()
}

/// For each value of the member's embedding, the slope of the mean log-odds of the panels that count.
/// It is averaged over random embeddings, and so is the same for every customer.
pub(crate) fn measure(
    layout: &Layout,
    member: MemberId,
    score: impl Fn(&[&[u8]], usize) -> Vec<f32> + Sync,
) -> Vec<f32> {
    let mut rng = SeededRng::new(0, "slopes");
    let mut random = |member| {
        (0..PROBES * layout.embedding_bytes(member)).map(|_| encode_embedding(rng.within(1.0))).collect()
    };
    let probes: Vec<Vec<u8>> = layout.members().iter().map(&mut random).collect();
    let width = layout.embedding_bytes(member);
    let mean_with = |at: usize, value: f32| {
        let mut probes = probes.clone();
        probes[member.index()].chunks_exact_mut(width).for_each(|row| row[at] = encode_embedding(value));
        let embeddings: Vec<_> = probes.iter().map(Vec::as_slice).collect();
        let scores = score(&embeddings, PROBES);
        let scores = scores.chunks(layout.scores()).flat_map(|row| layout.panels().iter().zip(row));
        let seated = scores.filter(|&(&panel, _)| counts(layout, member, panel));
        seated.clone().map(|(_, &score)| f64::from(score)).sum::<f64>() / seated.count() as f64
    };
    (0..width)
        .into_par_iter()
        .map(|at| (mean_with(at, SWING) - mean_with(at, -SWING)) as f32 / (2.0 * SWING))
        .collect()
}

/// The mean of each of a member's values, as the heads read them. A mark for no record is no value.
pub(crate) fn typical(layout: &Layout, member: MemberId, embeddings: &[u8]) -> Vec<f32> {
    let (levels, mut sums) = (layout.sealed_levels(member), vec![0.0; layout.embedding_bytes(member)]);
    let is_value = |row: &&[u8]| !levels.marks_no_record() || row[0] != Levels::NO_RECORD;
    let rows = embeddings.chunks_exact(sums.len()).filter(is_value);
    for row in rows.clone() {
        for (sum, &byte) in sums.iter_mut().zip(row) {
            *sum += f64::from(decode_embedding(levels.nearest(byte)));
        }
    }
    let rows = rows.count().max(1);
    // A mean of exactly 0 would be read as that mark.
    let unmarked = |mean| if mean == 0.0 && levels.marks_no_record() { f32::MIN_POSITIVE } else { mean };
    sums.into_iter().map(|sum| unmarked((sum / rows as f64) as f32)).collect()
}

/// How much of a push the top layer lets through, at most.
pub fn passed_on(charter: &Charter, member: MemberId, push: f32) -> f32 {
    if charter.top_layer != TopLayer::Anchored || member == charter.bank() {
        return push;
    }
    let Anchor { weight, max_fall, max_rise, .. } = charter.anchor.unwrap_or_default();
    (weight * f64::from(push)).clamp(-max_fall - max_rise, max_fall + max_rise) as f32
}

/// How far some embeddings push the log-odds on average, beside typical ones.
pub fn push(slopes: &[f32], typical: &[f32], embeddings: &[u8]) -> f32 {
    let values = embeddings.iter().zip(slopes.iter().zip(typical).cycle());
    let pushes = values.map(|(&byte, (slope, typical))| (decode_embedding(byte) - typical) * slope);
    pushes.sum::<f32>() / (embeddings.len() / slopes.len()) as f32
}
