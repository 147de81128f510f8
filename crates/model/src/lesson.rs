//! Trains the bank's own towers once more, on the true labels, beside the other members' frozen ones.
//!
//! In the split training they learned from the noisy labels like everyone's, since each gradient that a member gets
//! depends on them. Now nothing goes back to any member. Each tower still meets only the values of its own panel.
//! `journal/true-labels.md` has the measurements.

use std::ops::Range;

use charter::{Disclosure, Input, MemberId, Secret, Step};

use crate::{
    Layout, Plan, Schedule, TowerTraining, Towers,
    encoding::{decode_embedding, encode_gradient},
    layout::Seat,
    learner::Learner,
    matrix::Floats,
    network::{Gradient, Network, Shape},
    privacy::{base_log_odds, sigmoid},
    rates::LearningRates,
    slopes, sum_head,
    tensors::{Reader, WeightsError, Writer},
};

/// What a value of 1 from the bank adds to the log-odds. True labels earn a wider range than [`sum_head::GAIN`].
const BANK_GAIN: f32 = 3.0;
const LABELS: &str = "defaulted";

/// What the bank's towers learn from, beside its own table, for each of the refit's rows. No other member may see it.
pub struct Lesson {
    /// By member, from frozen towers. The bank's own are not read.
    pub embeddings: Vec<Vec<u8>>,
    pub defaulted: Vec<bool>,
}

impl Lesson {
    /// Whether the refit's true labels teach more than all of the training's did. That follows from the charter and the
    /// number of rows alone. `rich` values mean something only to the heads that they trained through, so they stay.
    pub fn is_due(layout: &Layout, plan: &Plan) -> bool {
        layout.disclosure() == Disclosure::Scores
            && plan.refit_rows() as f64 > plan.rows as f64 * plan.information
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut writer = Writer::default();
        writer.vector(LABELS, &Vec::from_iter(self.defaulted.iter().copied().map(u8::from)));
        (0..).zip(&self.embeddings).for_each(|(at, sent)| writer.vector(&name(MemberId(at)), sent));
        writer.finish()
    }

    pub fn from_bytes(layout: &Layout, rows: usize, bytes: &[u8]) -> Result<Self, WeightsError> {
        let reader = Reader::new(bytes)?;
        let read = |member| reader.vector(&name(member), rows * layout.embedding_bytes(member));
        Ok(Self {
            embeddings: layout.members().iter().map(read).collect::<Result<_, _>>()?,
            defaulted: reader.vector::<u8>(LABELS, rows)?.into_iter().map(|label| label == 1).collect(),
        })
    }
}

fn name(member: MemberId) -> String {
    format!("embeddings.{:02}", member.index())
}

/// The bank's towers on their way through a [`Lesson`]. They start afresh.
pub struct Retraining {
    layout: Layout,
    lesson: Lesson,
    customers: Vec<u64>,
    schedule: Schedule,
    steps: Range<u64>,
    towers: TowerTraining,
    /// One for each tower.
    heads: Vec<LineHead>,
}

impl Retraining {
    /// `customers` is as for a [`Schedule`], `seed` is the charter's, and `secret` the bank's.
    pub fn new(
        layout: &Layout,
        lesson: Lesson,
        customers: Vec<u64>,
        inputs: usize,
        seed: u64,
        secret: &Secret,
    ) -> Self {
        let bank = layout.bank().expect("a lesson is due only in a charter's layout");
        let (plan, base) = (Plan::lesson(customers.len()), base_log_odds(&lesson.defaulted));
        let typical = |(member, sent): (_, &Vec<u8>)| slopes::typical(layout, member, sent);
        let typical: Vec<_> = layout.members().iter().zip(&lesson.embeddings).map(typical).collect();
        let seated = (0..layout.panels().len()).filter(|&panel| layout.panels()[panel].contains(bank));
        let head = |panel| {
            let others = layout.own_seats(panel).iter().filter(|seat| seat.member != bank);
            LineHead::new(
                others.map(|&seat| (seat, typical[seat.member.index()][seat.start])).collect(),
                base,
                &plan,
            )
        };
        Self {
            heads: seated.map(head).collect(),
            towers: TowerTraining::at_rates(
                layout,
                bank,
                inputs,
                (&plan, LearningRates::of_lesson(&plan, inputs)),
                secret,
            ),
            schedule: Schedule::new(&plan, seed, customers.iter().copied()),
            steps: 0..plan.steps,
            layout: layout.clone(),
            lesson,
            customers,
        }
    }

    /// Takes a step, unless none is left. `fill(positions, out)` writes the inputs of these rows of the lesson.
    pub fn step(&mut self, fill: impl Fn(&[u32], &mut [Input]) + Sync) -> bool {
        let Some(step) = self.steps.next() else { return false };
        let positions = self.schedule.positions(Step(step));
        let customers: Vec<_> = positions.iter().map(|&at| self.customers[at as usize]).collect();
        let values = self.towers.forward(&customers, |range, out| fill(&positions[range], out));
        let (width, mut gradients) = (self.heads.len(), vec![encode_gradient(0.0); values.len()]);
        for (tower, head) in self.heads.iter_mut().enumerate() {
            let own = values[tower..].iter().step_by(width).copied().map(decode_embedding);
            let errors =
                head.learn(&self.layout, &self.lesson, positions.iter().map(|&at| at as usize).zip(own));
            gradients[tower..]
                .iter_mut()
                .step_by(width)
                .zip(errors)
                .for_each(|(out, error)| *out = encode_gradient(error));
        }
        self.towers.backward(gradients.as_flattened());
        true
    }

    /// They show the true labels, so blind them before any other member sees their digest.
    pub fn towers(&self) -> Towers {
        self.towers.towers()
    }
}

/// One panel's log-odds: an intercept, the bank's value at a fixed gain, and a learned multiple of each other member's.
struct LineHead {
    /// The other members' towers, each with its mean value.
    others: Vec<(Seat, f32)>,
    /// A network with no units, whose output biases are the intercept and then the multiples.
    learner: Learner,
}

impl LineHead {
    fn new(others: Vec<(Seat, f32)>, base_log_odds: f32, plan: &Plan) -> Self {
        let shape = Shape { inputs: 0, stacked: 1, hidden: 0, outputs: 1 + others.len() };
        let mut weights = Floats::zeros(shape.weights());
        weights.fill(sum_head::GAIN);
        weights[0] = base_log_odds;
        Self { others, learner: Learner::new(Network { shape, weights }, LearningRates::of_lines(plan)) }
    }

    /// Takes a step on these rows, each with the bank's value. Returns each row's risk before it, less its label.
    fn learn(
        &mut self,
        layout: &Layout,
        lesson: &Lesson,
        rows: impl Iterator<Item = (usize, f32)>,
    ) -> Vec<f32> {
        let (line, mut gradient) = (&self.learner.network, Gradient::default());
        gradient.clear(line.shape);
        let mut inputs = vec![1.0; line.weights.len()];
        let error = |(row, own): (usize, f32)| {
            for (input, (seat, mean)) in inputs[1..].iter_mut().zip(&self.others) {
                let sent = lesson.embeddings[seat.member.index()][row * seat.stride + seat.start];
                *input = decode_embedding(layout.sealed_levels(seat.member).nearest(sent)) - mean;
            }
            let rest: f32 =
                inputs.iter().zip(line.weights.iter()).map(|(input, weight)| input * weight).sum();
            let error = sigmoid(BANK_GAIN * own + rest) - f32::from(lesson.defaulted[row]);
            gradient.at_weights.iter_mut().zip(&inputs).for_each(|(slope, input)| *slope += error * input);
            error
        };
        let errors: Vec<_> = rows.map(error).collect();
        self.learner.update(&[&gradient], errors.len());
        errors
    }
}
