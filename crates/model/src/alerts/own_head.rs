//! A member's *own head*, and the *view* that it gives: how risky a customer is by that member's values alone.
//!
//! The panels' heads will not do for this, since a liar that sits on a panel can teach its head to misread an
//! honest member. The own head is linear, and is fitted in the refit to one member's values and the true labels.
//! A view means the same whatever the embeddings look like, so it can be compared across versions.

use charter::MemberId;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::spread::{Spread, TILE_ROWS, TILES_PER_TASK, discriminant, dot};
use crate::{
    Layout,
    tensors::{Reader, WeightsError, Writer},
};

/// Views are whole numbers, so that no result depends on how the work was split between threads.
pub type Steps = i16;

const STEPS_PER_DEVIATION: f32 = 256.0;
/// A member whose values say nothing has no spread at all, and this stands in for it. In log-odds.
const MIN_DEVIATION: f32 = 0.01;
/// A tower's say in the view is at most this many times an even share, and at least that share over this.
const LEEWAY: f64 = 2.0;
/// Keeps a tower that says nothing from being divided by.
const MIN_VARIANCE: f64 = 1e-9;

/// So many of a member's standard deviations, in steps.
pub const fn deviations(count: f32) -> Steps {
    (count * STEPS_PER_DEVIATION) as Steps
}

/// A linear head over one member's values. It is measured on the refit's rows, and kept with the heads. If it were
/// measured on the seal, a member could hide a lie by telling it about many customers at once.
#[derive(Clone, Debug)]
pub struct OwnHead {
    /// What each value adds to the log-odds of default.
    pub(super) weights: Vec<f32>,
    mean: f32,
    pub(super) scale: Scale,
    /// The squared distance from the member's other embeddings that few of the refit's rows exceed.
    pub(crate) rare_distance: f32,
}

/// The standard deviation of an own head's log-odds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Scale(f32);

impl Scale {
    pub fn log_odds(self, view: Steps) -> f32 {
        f32::from(view) / STEPS_PER_DEVIATION * self.0
    }

    /// A change of so many log-odds, in steps.
    pub fn steps(self, log_odds: f32) -> Steps {
        deviations(log_odds / self.0)
    }
}

impl OwnHead {
    /// An own head that finds every customer average.
    pub fn unfitted(layout: &Layout, member: MemberId) -> Self {
        let weights = vec![0.0; layout.embedding_bytes(member)];
        Self { weights, mean: 0.0, scale: Scale(1.0), rare_distance: 0.0 }
    }

    pub fn fit(layout: &Layout, member: MemberId, embeddings: &[u8], defaulted: &[bool]) -> Self {
        let spread = Spread::fit(layout, member, embeddings);
        let Some(gaps) = spread.gaps(embeddings, defaulted) else { return Self::unfitted(layout, member) };
        let weights = weights(&spread.covariance, &gaps, layout.embedding_width());
        let head = Self {
            weights,
            rare_distance: spread.rare_distance(embeddings),
            ..Self::unfitted(layout, member)
        };
        let scores = head.scores(layout, member, embeddings, f64::from);
        let mean = scores.iter().sum::<f64>() / scores.len() as f64;
        let variance = scores.iter().map(|score| (score - mean).powi(2)).sum::<f64>() / scores.len() as f64;
        Self { mean: mean as f32, scale: Scale((variance.sqrt() as f32).max(MIN_DEVIATION)), ..head }
    }

    /// The member's view of each row. Zero is its average customer, and lower is safer.
    pub fn views(&self, layout: &Layout, member: MemberId, embeddings: &[u8]) -> Vec<Steps> {
        self.scores(layout, member, embeddings, |score| self.scale.steps(score - self.mean))
    }

    fn scores<T: Clone + Default + Send>(
        &self,
        layout: &Layout,
        member: MemberId,
        embeddings: &[u8],
        convert: impl Fn(f32) -> T + Sync,
    ) -> Vec<T> {
        let values = layout.sealed_levels(member).values();
        let (width, mut scores) =
            (self.weights.len(), vec![T::default(); embeddings.len() / self.weights.len()]);
        let tiles = scores.par_chunks_mut(TILE_ROWS).zip(embeddings.par_chunks(TILE_ROWS * width));
        tiles.with_min_len(TILES_PER_TASK).for_each(|(scores, rows)| {
            // A row's terms are added in their order, and one column's side by side.
            let mut sums = [-0.0; TILE_ROWS];
            for (at, weight) in self.weights.iter().enumerate() {
                let column = sums.iter_mut().zip(rows.chunks_exact(width));
                column.for_each(|(sum, row)| *sum += values[usize::from(row[at])] * weight);
            }
            scores.iter_mut().zip(sums).for_each(|(score, sum)| *score = convert(sum));
        });
        scores
    }

    pub fn write(&self, member: MemberId, writer: &mut Writer) {
        writer.vector(&name(member, "weights"), &self.weights);
        writer.number(&name(member, "mean"), self.mean);
        writer.number(&name(member, "deviation"), self.scale.0);
        writer.number(&name(member, "rare_distance"), self.rare_distance);
    }

    pub fn read(layout: &Layout, member: MemberId, reader: &Reader) -> Result<Self, WeightsError> {
        Ok(Self {
            weights: reader.vector(&name(member, "weights"), layout.embedding_bytes(member))?,
            mean: reader.number(&name(member, "mean"))?,
            scale: Scale(reader.number(&name(member, "deviation"))?),
            rare_distance: reader.number(&name(member, "rare_distance"))?,
        })
    }
}

/// Reads each tower as log-odds by itself, and then takes a weighted mean of the towers.
///
/// Another member can spoil the towers that train beside its own, so the mean leans on those that predict best.
/// But a liar could blur most of its own towers to have them ignored, and then lie in those. So it leans only so far.
fn weights(covariance: &[Vec<f64>], gaps: &[f64], tower_width: usize) -> Vec<f32> {
    let between =
        |a: &[f64], b: &[f64]| covariance.iter().zip(a).map(|(row, a)| a * dot(row, b)).sum::<f64>();
    let tower = |start: usize| {
        let (values, mut weights) = (start..start + tower_width, vec![0.0; gaps.len()]);
        let alone = discriminant(|i, j| covariance[start + i][start + j], &gaps[values.clone()]);
        weights[values].copy_from_slice(&alone);
        weights
    };
    let towers: Vec<_> = (0..gaps.len()).step_by(tower_width).map(tower).collect();
    let says = discriminant(
        |i, j| between(&towers[i], &towers[j]) + if i == j { MIN_VARIANCE } else { 0.0 },
        &towers.iter().map(|tower| dot(tower, gaps)).collect::<Vec<_>>(),
    );
    let even = 1.0 / towers.len() as f64;
    let weight =
        |at: usize| towers[at / tower_width][at] * says[at / tower_width].clamp(even / LEEWAY, even * LEEWAY);
    let weights: Vec<_> = (0..gaps.len()).map(weight).collect();
    let to_log_odds = dot(&weights, gaps) / (between(&weights, &weights) + MIN_VARIANCE);
    weights.into_iter().map(|weight| (weight * to_log_odds) as f32).collect()
}

fn name(member: MemberId, part: &str) -> String {
    format!("own.{:02}.{part}", member.index())
}
