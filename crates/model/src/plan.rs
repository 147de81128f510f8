//! How long and how fast to learn. Everything follows from the charter and the number of labelled
//! rows, so no member's data can sway it.

use std::ops::RangeInclusive;

use charter::{Charter, Epsilon, TopLayer};

use crate::privacy::Noise;

/// Small tables are read again until this many rows have been seen, but no more than `MAX_EPOCHS` times.
const ENOUGH_SEEN: usize = 2_000_000;
const MAX_EPOCHS: usize = 6;
/// For the bank's towers under the anchored layer. Every risk rests on one of them, and its steps cost no round trip.
const MAX_ANCHOR_EPOCHS: usize = 30;

/// Every step costs a round trip, and more than this many gained little.
const ENOUGH_STEPS: u64 = 1000;
const MIN_STEPS: u64 = 100;
const STEP_ROWS: RangeInclusive<u64> = 256..=32_768;
const BATCH_ROWS: usize = 2048;

const MIN_COMMITS: u64 = 20;
/// A second or two, at one round trip between sites for each step.
const MAX_COMMIT_STEPS: u64 = 32;

const MAX_REFIT_ROWS: usize = 1 << 20;
const REFIT_STEPS: u64 = 512;

/// The default rate that we assume when weighing noisy labels. The true one is private.
const TYPICAL_RISK: f64 = 0.1;

/// With fewer true labels' worth than this, noise costs much of the model's accuracy.
const ENOUGH_ROWS: f64 = 10_000.0;

#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    /// Labelled rows.
    pub rows: usize,
    pub epochs: u32,
    pub steps: u64,
    /// Rows in every step. A step that reaches the end of an epoch goes on into the next.
    pub step_rows: usize,
    /// The most rows in one message.
    pub batch_rows: usize,
    /// Steps in one commit.
    pub commit_steps: u64,
    /// What one training label is worth, as a share of a true one.
    pub information: f64,
}

impl Plan {
    /// `epochs` overrides the charter, which overrides the defaults.
    ///
    /// # Panics
    /// If there are no rows.
    pub fn new(charter: &Charter, rows: usize, epochs: Option<u32>) -> Self {
        assert!(rows > 0, "there is nothing to learn from");
        let learning = &charter.learning;
        let epochs = epochs.or(learning.epochs).unwrap_or_else(|| default_epochs(rows)).max(1);
        let seen = rows as u64 * u64::from(epochs);
        let step_rows = learning.step_rows.unwrap_or_else(|| default_step_rows(seen, ENOUGH_STEPS));
        let steps = seen.div_ceil(step_rows as u64);
        Self {
            rows,
            epochs,
            steps,
            step_rows,
            batch_rows: learning.batch_rows.unwrap_or(BATCH_ROWS),
            commit_steps: learning.commit_steps.unwrap_or((steps / MIN_COMMITS).clamp(1, MAX_COMMIT_STEPS)),
            information: Noise::of(charter.privacy.label_epsilon).information(TYPICAL_RISK),
        }
    }

    /// The plan for refitting the heads on this many true labels.
    pub(crate) fn refit(rows: usize) -> Self {
        Self::on_true_labels(rows, (MAX_REFIT_ROWS / rows).clamp(1, MAX_EPOCHS) as u32, REFIT_STEPS)
    }

    /// The plan for training the bank's towers again on as many.
    pub(crate) fn lesson(rows: usize, top_layer: TopLayer) -> Self {
        let epochs = match top_layer {
            TopLayer::Panels => default_epochs(rows),
            TopLayer::Anchored => ENOUGH_SEEN.div_ceil(rows).min(MAX_ANCHOR_EPOCHS) as u32,
        };
        Self::on_true_labels(rows, epochs, ENOUGH_STEPS)
    }

    fn on_true_labels(rows: usize, epochs: u32, steps: u64) -> Self {
        let seen = rows as u64 * u64::from(epochs);
        let step_rows = default_step_rows(seen, steps);
        let steps = seen.div_ceil(step_rows as u64);
        Self { rows, epochs, steps, step_rows, batch_rows: step_rows, commit_steps: steps, information: 1.0 }
    }

    /// The plan for a tower that learns alone, from labels with this much noise.
    pub(crate) fn alone(rows: usize, noise: Noise) -> Self {
        Self { information: noise.information(TYPICAL_RISK), ..Self::refit(rows) }
    }

    /// Says so if there are too few rows to learn through this much label noise.
    pub fn warning(&self, epsilon: Epsilon) -> Option<String> {
        let information = Noise::of(epsilon).information(TYPICAL_RISK);
        let worth = self.rows as f64 * information;
        (epsilon != Epsilon::Off && worth < ENOUGH_ROWS).then(|| {
            format!(
                "{} labelled rows are too few for a label epsilon of {epsilon}: they teach about as much as {worth:.0} \
                 true labels, so expect a weaker model. Label at least {:.0} customers, or agree on a larger \
                 `privacy.label_epsilon`.",
                self.rows,
                (ENOUGH_ROWS / information / 1000.0).ceil() * 1000.0,
            )
        })
    }

    /// The positions, among the labelled rows, whose embeddings the refit should get. A roster is in the order
    /// of a hash, so its first rows are a fair sample, and nearly the same one every night.
    pub fn refit_positions(&self) -> Vec<u32> {
        (0..self.refit_rows() as u32).collect()
    }

    pub(crate) fn refit_rows(&self) -> usize {
        self.rows.min(MAX_REFIT_ROWS)
    }
}

fn default_epochs(rows: usize) -> u32 {
    ENOUGH_SEEN.div_ceil(rows).min(MAX_EPOCHS) as u32
}

/// Aims for `steps` steps. Steps get smaller than is efficient only to keep a tiny run from being too short.
fn default_step_rows(seen: u64, steps: u64) -> usize {
    let efficient = (seen / steps).clamp(*STEP_ROWS.start(), *STEP_ROWS.end());
    efficient.min(seen.div_ceil(MIN_STEPS)) as usize
}
