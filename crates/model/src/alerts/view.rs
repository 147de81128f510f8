//! A member's *view* of a customer: how far its embedding pushes its panels towards default.
//!
//! The view is read from the real heads, so it means the same whatever a member's embeddings look like,
//! and it can be compared from one set of weights to the next.

use std::collections::HashMap;

use charter::MemberId;
use rayon::prelude::*;

use crate::{
    Heads,
    tensors::{Reader, WeightsError, Writer},
};

/// Views are whole numbers, so that no result depends on how the work was split between threads.
pub type Steps = i16;

const STEPS_PER_DEVIATION: f32 = 256.0;
/// A member that the heads ignore has no spread at all, and this stands in for it. In log-odds.
const MIN_DEVIATION: f32 = 0.01;
const SCALE_SAMPLE_ROWS: usize = 1 << 16;
const TASK_ROWS: usize = 1 << 16;

/// So many of a member's standard deviations, in steps.
pub const fn deviations(count: f32) -> Steps {
    (count * STEPS_PER_DEVIATION) as Steps
}

/// The mean and the standard deviation of a member's effect on its panels, in log-odds.
///
/// They are measured on the customers that the heads were fitted to, and are kept with the heads. If
/// they were measured on the seal, a member could hide a lie by telling it about many customers at once.
#[derive(Clone, Copy, Debug)]
pub struct Scale {
    pub mean: f32,
    pub deviation: f32,
}

impl Scale {
    /// For heads that have not been fitted.
    pub const UNIT: Self = Self { mean: 0.0, deviation: 1.0 };

    pub fn measure(heads: &Heads, member: MemberId, embeddings: &[u8]) -> Self {
        let sample_bytes = SCALE_SAMPLE_ROWS * heads.layout().embedding_bytes(member);
        let effects = effects(heads, member, &embeddings[..embeddings.len().min(sample_bytes)], f64::from);
        let mean = effects.iter().sum::<f64>() / effects.len() as f64;
        let variance =
            effects.iter().map(|effect| (effect - mean).powi(2)).sum::<f64>() / effects.len() as f64;
        Self { mean: mean as f32, deviation: (variance.sqrt() as f32).max(MIN_DEVIATION) }
    }

    pub fn write(self, member: MemberId, writer: &mut Writer) {
        writer.number(&format!("scale.{}.mean", member.0), self.mean);
        writer.number(&format!("scale.{}.deviation", member.0), self.deviation);
    }

    pub fn read(member: MemberId, reader: &Reader) -> Result<Self, WeightsError> {
        let number = |name| reader.number(&format!("scale.{}.{name}", member.0));
        Ok(Self { mean: number("mean")?, deviation: number("deviation")? })
    }

    pub fn log_odds(self, view: Steps) -> f32 {
        f32::from(view) / STEPS_PER_DEVIATION * self.deviation
    }

    /// A change of so many log-odds, in steps.
    pub fn steps(self, log_odds: f32) -> Steps {
        deviations(log_odds / self.deviation)
    }
}

/// The member's view of each row. Zero is its average customer, and lower is safer.
pub fn views(heads: &Heads, member: MemberId, embeddings: &[u8]) -> Vec<Steps> {
    let scale = heads.scale(member);
    effects(heads, member, embeddings, |effect| scale.steps(effect - scale.mean))
}

/// For each row, the mean log-odds of the member's panels. The other members' values are held at zero,
/// so nothing that they seal has a part in it.
fn effects<T: Copy + Default + Send>(
    heads: &Heads,
    member: MemberId,
    embeddings: &[u8],
    convert: impl Fn(f32) -> T + Sync,
) -> Vec<T> {
    let (layout, width) = (heads.layout(), heads.layout().embedding_bytes(member));
    let seats: Vec<_> =
        (0..layout.panels().len()).filter(|&at| layout.panels()[at].contains(member)).collect();
    let zeros: Vec<_> = layout.members().iter().map(|other| vec![0; layout.embedding_bytes(other)]).collect();
    let mut effects = vec![T::default(); embeddings.len() / width];
    let tasks = effects.par_chunks_mut(TASK_ROWS).zip(embeddings.par_chunks(TASK_ROWS * width));
    tasks.for_each(|(effects, rows)| {
        let mut customer: Vec<_> = zeros.iter().map(Vec::as_slice).collect();
        let mut scores = vec![0.0; layout.panels().len()];
        // Rounded embeddings repeat, so the heads are asked about each only once.
        let mut known = HashMap::new();
        for (effect, embedding) in effects.iter_mut().zip(rows.chunks(width)) {
            *effect = *known.entry(embedding).or_insert_with(|| {
                customer[member.index()] = embedding;
                heads.customer_scores(&customer, &mut scores);
                convert(seats.iter().map(|&at| scores[at]).sum::<f32>() / seats.len() as f32)
            });
        }
    });
    effects
}
