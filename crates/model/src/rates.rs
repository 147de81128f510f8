//! How fast a network learns, and how hard it is held back from learning noise.
//!
//! Adam moves a weight by about its gradient over the gradient's noise. A prior on the weights is
//! therefore a fixed pull in those units, which weakens as the evidence grows. Written that way, one
//! set of constants serves from ten thousand rows to forty million, with or without label noise.
//! `journal/learning-defaults.md` has the measurements behind them.

use charter::TopLayer;

use crate::Plan;

const TOWER_RATE: f32 = 0.005;
const LESSON_RATE: f32 = 0.015;
/// For a step of one row. Larger steps are less noisy, so it rises with the root of their rows.
const HEAD_RATE: f32 = 0.0003;
const MAX_HEAD_RATE: f32 = 0.015;
const LINE_RATE: f32 = 0.03;
const WARM_UP_SHARE: f32 = 0.05;

/// A head's output bias carries the base rate, which may lie further from the first guess than a short
/// run could go at the common rate.
const BASE_RATE_HASTE: f32 = 30.0;

/// The strength of the prior on every weight. In a tower's first layer it grows as a power of the inputs.
const PRIOR: f32 = 100.0;
const INPUT_POWER: f32 = 0.9;

/// Only a handful of rows would ask for more, and far more would make the weights overshoot zero.
const MAX_DECAY: f32 = 20.0;

/// An input must earn its place by this many standard errors, times the logarithm of its rivals.
const SELECTION: f32 = 0.22;
/// The share of that which some towers are held to.
const MILD_SELECTION: f32 = 0.3;

/// Under the usual prior a tower stays nearly straight, and on a few real columns that cost the anchored layer a third of
/// all that pooling gains. So the prior on the bank's inputs eases once it has this many true labels for each.
/// `journal/thin-files.md` has the measurements.
const ROWS_PER_INPUT: f32 = 1000.0;
/// No more labels than this count towards that, since on wide tables it only lost.
const MAX_COUNTED_ROWS: usize = 32_000;
/// The share of the usual prior that the rest of those towers' weights keep.
const ANCHOR_DECAY: f32 = 0.2;

/// Each of the pulls towards zero is per unit of learning rate.
#[derive(Clone, Copy)]
pub struct LearningRates {
    peak_rate: f32,
    steps: u64,
    /// The share of each first-layer weight that a step takes away.
    pub input_decay: f32,
    /// The share of each other weight that a step takes away.
    pub decay: f32,
    /// What a step takes from the size of one input's weights into one tower (a group lasso), so
    /// that an input which tells nothing ends with none.
    pub selection: f32,
    /// How many times faster the output bias learns. It never decays.
    pub bias_haste: f32,
}

impl LearningRates {
    pub fn of_towers(plan: &Plan, inputs: usize) -> Self {
        let standard_error = (plan.step_rows as f32 / plan.rows as f32).min(1.0).sqrt();
        Self {
            peak_rate: TOWER_RATE,
            input_decay: decay(plan, PRIOR * libm::powf(inputs as f32, INPUT_POWER)),
            selection: SELECTION * libm::logf(1.0 + inputs as f32) * standard_error,
            bias_haste: 1.0,
            ..Self::of_heads(plan)
        }
    }

    /// A tower that drops its weak inputs predicts as well on its own, but adds less to the other members' data.
    /// `journal/grading.md` has the measurements.
    pub fn of_lone_tower(plan: &Plan, inputs: usize, pace: f32) -> Self {
        let usual = Self::of_towers(plan, inputs);
        Self {
            peak_rate: pace * usual.peak_rate,
            input_decay: usual.input_decay / 2.0,
            selection: 0.0,
            ..usual
        }
    }

    /// With the usual selection, a member that holds few customers can lose all of its inputs, and seal one value for
    /// everyone. `journal/anchored-layer.md` has the measurements.
    pub fn of_anchored_towers(plan: &Plan, inputs: usize) -> Self {
        let usual = Self::of_towers(plan, inputs);
        Self { selection: MILD_SELECTION * usual.selection, ..usual }
    }

    /// For the bank's towers on true labels. At the usual rate they underfit a small table.
    pub fn of_lesson(plan: &Plan, inputs: usize, top_layer: TopLayer) -> Self {
        let usual = Self { peak_rate: LESSON_RATE, ..Self::of_anchored_towers(plan, inputs) };
        if top_layer == TopLayer::Panels {
            return usual;
        }
        let share = (ROWS_PER_INPUT * inputs as f32 / plan.rows.min(MAX_COUNTED_ROWS) as f32).min(1.0);
        Self { input_decay: share * usual.input_decay, decay: ANCHOR_DECAY * usual.decay, ..usual }
    }

    /// For a straight line, whose weights are all biases.
    pub fn of_lines(plan: &Plan) -> Self {
        Self { peak_rate: LINE_RATE, bias_haste: 1.0, ..Self::of_heads(plan) }
    }

    pub fn of_heads(plan: &Plan) -> Self {
        let decay = decay(plan, PRIOR);
        Self {
            peak_rate: (HEAD_RATE * (plan.step_rows as f32).sqrt()).min(MAX_HEAD_RATE),
            steps: plan.steps,
            input_decay: decay,
            decay,
            selection: 0.0,
            bias_haste: BASE_RATE_HASTE,
        }
    }

    /// Rises briefly, then falls in a line to zero, which averages out the last steps' noise.
    pub fn rate_at(self, step: u64) -> f32 {
        let (step, steps) = (step as f32, self.steps as f32);
        let rising = (step + 1.0) / (WARM_UP_SHARE * steps);
        self.peak_rate * rising.min(1.0 - step / steps).max(0.0)
    }
}

fn decay(plan: &Plan, prior: f32) -> f32 {
    let per_row = (plan.step_rows as f32 / plan.information as f32).sqrt() / plan.rows as f32;
    (prior * per_row).min(MAX_DECAY)
}
