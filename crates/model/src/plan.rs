//! How long and how fast to learn. Everything follows from the charter and the number of labelled
//! rows, so no member's data can sway it.

use charter::{Charter, Epsilon};

use crate::{learner::Pace, privacy::Noise};

const MAX_REFIT_ROWS: usize = 1 << 20;

/// The refit's sample is taken in runs of neighbours, which are cheap to read.
const REFIT_RUN_ROWS: usize = 64;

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
        let epochs = epochs.or(learning.epochs).unwrap_or((2_000_000 / rows).clamp(1, 10) as u32).max(1);
        let seen = rows as u64 * u64::from(epochs);
        let step_rows = learning.step_rows.unwrap_or(((seen / 1000) as usize).clamp(256, 16_384).min(rows));
        let steps = seen.div_ceil(step_rows as u64);
        Self {
            rows,
            epochs,
            steps,
            step_rows,
            batch_rows: learning.batch_rows.unwrap_or(2048),
            commit_steps: learning.commit_steps.unwrap_or((steps / 20).clamp(1, 32)),
            information: Noise::of(charter.privacy.label_epsilon).information(TYPICAL_RISK),
        }
    }

    /// The plan for refitting the heads on this many true labels.
    pub(crate) fn refit(rows: usize) -> Self {
        let (steps, step_rows) = (1000, rows.min(960));
        let epochs = (steps as usize * step_rows).div_ceil(rows) as u32;
        Self { rows, epochs, steps, step_rows, batch_rows: step_rows, commit_steps: steps, information: 1.0 }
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

    /// The sorted positions, among the labelled rows, whose embeddings the refit should get.
    pub fn refit_positions(&self) -> Vec<u32> {
        if self.rows <= MAX_REFIT_ROWS {
            return (0..self.rows as u32).collect();
        }
        let runs = (MAX_REFIT_ROWS / REFIT_RUN_ROWS) as u64;
        let starts = (0..runs).map(|run| (run * self.rows as u64 / runs) as u32);
        starts.flat_map(|start| start..start + REFIT_RUN_ROWS as u32).collect()
    }

    pub(crate) fn tower_pace(&self, _inputs: usize) -> Pace {
        Pace { rate: 0.005, decay: 1.0, steps: self.steps }
    }

    pub(crate) fn head_pace(&self) -> Pace {
        Pace { rate: 0.005, decay: 0.05, steps: self.steps }
    }
}
