//! Fits one head to the true labels, over frozen towers. It reads nothing of any other panel.
//!
//! There are two stages. First the network learns by gradient descent, under a prior that is strong enough
//! to keep its many weights from learning noise. On a small table that leaves it nearly flat. So then a
//! logistic regression over the network's output and the head's inputs sets the scale. It has few weights,
//! needs only a weak prior, and is solved exactly. The head's last unit is kept free to carry its result, so
//! what is served is still one plain network.

use crate::{
    Layout, Plan,
    embeddings::Embeddings,
    learner::Learner,
    logistic::{self, Prior},
    matrix::cut,
    monotone::Monotone,
    network::{BLOCK_ROWS, Block, Gradient, Network},
    privacy::Noise,
    rates::LearningRates,
};

/// The second stage's priors, as standard deviations: of the log-odds that one deviation of an input adds, of the
/// factor on the network's output, and of the intercept. `journal/monotone-heads.md` has the measurements.
pub const INPUT_PRIOR: f64 = 0.13;
const FACTOR_PRIOR: f64 = 0.1;
const INTERCEPT_PRIOR: f64 = 2.0;

/// An input that varies less is treated as if it varied this much, or a few rows could give it a huge weight.
pub const MIN_DEVIATION: f64 = 0.02;

/// What every panel's refit has in common. No member has a hand in any of it but the embeddings.
pub struct Refit<'a> {
    pub layout: &'a Layout,
    pub embeddings: Embeddings<'a>,
    pub defaulted: &'a [bool],
    pub base_log_odds: f32,
    pub plan: Plan,
    /// The rows of each step.
    pub steps: Vec<Vec<u32>>,
}

impl Refit<'_> {
    /// `rises` says of each of the head's inputs whether the risk must never fall as it rises.
    pub fn fit(&self, panel: usize, mut head: Network, rises: &[bool]) -> Network {
        set_last_unit(&mut head, &vec![0.0; rises.len()], 0.0);
        let head = self.descend(panel, head, rises);
        self.calibrate(panel, head, rises)
    }

    /// A head's log-odds for each row.
    pub fn outputs(&self, panel: usize, head: &Network) -> Vec<f32> {
        let (mut block, mut outputs) = (Block::default(), Vec::new());
        for rows in cut(self.defaulted.len(), BLOCK_ROWS) {
            head.forward(&mut block, rows.len(), |inputs| self.embeddings.gather(panel, rows, inputs));
            outputs.extend(block.outputs.iter());
        }
        outputs
    }

    fn descend(&self, panel: usize, head: Network, rises: &[bool]) -> Network {
        let monotone = Monotone::of(&head, rises);
        let mut learner = Learner::new(head, LearningRates::of_heads(&self.plan));
        let (mut block, mut gradient) = (Block::default(), Gradient::default());
        for step in &self.steps {
            let head = &learner.network;
            gradient.clear(head.shape);
            for positions in step.chunks(BLOCK_ROWS) {
                let rows = positions.iter().map(|&position| position as usize);
                head.forward(&mut block, rows.len(), |inputs| {
                    self.embeddings.gather(panel, rows.clone(), inputs)
                });
                head.learn(&mut block, Noise::NONE, rows.map(|row| self.defaulted[row]), &mut gradient);
            }
            learner.update(&[&gradient], step.len());
            monotone.project(&mut learner.network);
        }
        learner.network
    }

    fn calibrate(&self, panel: usize, mut head: Network, rises: &[bool]) -> Network {
        let (base, mut block) = (self.base_log_odds, Block::default());
        let (mut outputs, mut sums) = (Vec::new(), vec![[0.0; 2]; rises.len()]);
        for rows in cut(self.defaulted.len(), BLOCK_ROWS) {
            head.forward(&mut block, rows.len(), |inputs| self.embeddings.gather(panel, rows, inputs));
            outputs.extend(block.outputs.iter().map(|output| output - base));
            for row in block.inputs.chunks_exact(rises.len()) {
                for ([sum, squares], input) in sums.iter_mut().zip(row.iter().copied().map(f64::from)) {
                    (*sum, *squares) = (*sum + input, *squares + input * input);
                }
            }
        }

        let width = self.layout.embedding_width();
        let of_input = |(at, (sums, &non_negative)): (usize, (&[f64; 2], &bool))| {
            // A tower that sends several values shares one prior among them.
            let sharing = if at < self.layout.seats(panel).len() * width { width as f64 } else { 1.0 };
            let [mean, mean_square] = sums.map(|sum| sum / outputs.len() as f64);
            let deviation = (mean_square - mean * mean).max(MIN_DEVIATION * MIN_DEVIATION).sqrt();
            Prior { mean: 0.0, deviation: INPUT_PRIOR / sharing.sqrt() / deviation, non_negative }
        };
        let mut priors = vec![
            Prior { mean: base.into(), deviation: INTERCEPT_PRIOR, non_negative: false },
            Prior { mean: 1.0, deviation: FACTOR_PRIOR, non_negative: true },
        ];
        priors.extend(sums.iter().zip(rises).enumerate().map(of_input));
        let weights = logistic::fit_by_blocks(&priors, self.defaulted, &|rows, features| {
            let mut inputs = vec![0.0; rows.len() * rises.len()];
            self.embeddings.gather(panel, rows.clone(), &mut inputs);
            for (features, &output) in features.chunks_exact_mut(priors.len()).zip(&outputs[rows]) {
                features[..2].copy_from_slice(&[1.0, output]);
            }
            for at in 0..rises.len() {
                let rows = features.chunks_exact_mut(priors.len()).zip(inputs.chunks_exact(rises.len()));
                rows.for_each(|(features, inputs)| features[2 + at] = inputs[at]);
            }
        });
        let (intercept, factor, line) = (weights[0], weights[1], &weights[2..]);

        let at = head.shape.ranges();
        head.weights[at.output_weight].iter_mut().for_each(|weight| *weight *= factor);
        let lift = set_last_unit(&mut head, line, 1.0);
        let bias = &mut head.weights[at.output_bias.start];
        *bias = intercept + factor * (*bias - base) - lift;
        head
    }
}

/// Makes the head's last unit a straight line. Inputs lie between -1 and 1, so a large enough bias keeps the
/// unit from ever bending. Returns that bias. A unit that is all zeros gets no gradient, and stays so.
pub fn set_last_unit(head: &mut Network, from_inputs: &[f32], to_output: f32) -> f32 {
    let (at, units) = (head.shape.ranges(), head.shape.hidden);
    for (weights, &weight) in head.weights[at.hidden_weight].chunks_exact_mut(units).zip(from_inputs) {
        weights[units - 1] = weight;
    }
    let lift = from_inputs.iter().map(|weight| weight.abs()).sum();
    head.weights[at.hidden_bias.end - 1] = lift;
    head.weights[at.output_weight.end - 1] = to_output;
    lift
}
