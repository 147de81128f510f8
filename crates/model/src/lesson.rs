//! Trains the bank's own towers once more, on the true labels, beside the other members' frozen ones.
//!
//! In the split training they learned from the noisy labels like everyone's, since each gradient that a member gets
//! depends on them. Now nothing goes back to any member. Each tower still meets only the values of its own panel.
//! `journal/true-labels.md` has the measurements.

use std::ops::Range;

use charter::{Disclosure, Input, MemberId, Secret, Step};
use rayon::prelude::*;

use crate::{
    Layout, Plan, Schedule, TowerTraining, Towers,
    encoding::{GRADIENT_BYTES, decode_embedding, encode_gradient},
    kernel::sigmoids,
    layout::Seat,
    learner::Learner,
    matrix::Floats,
    network::{Network, Shape},
    privacy::base_log_odds,
    rates::LearningRates,
    slopes, sum_head,
    tensors::{Reader, WeightsError, Writer},
    terms::Forecast,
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
    customers: Vec<u64>,
    schedule: Schedule,
    steps: Range<u64>,
    towers: TowerTraining,
    /// One of either for each tower, and the heads first.
    heads: Vec<LineHead>,
    forecasts: Vec<Forecast>,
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
        let (plan, base) =
            (Plan::lesson(customers.len(), layout.top_layer()), base_log_odds(&lesson.defaulted));
        let typical = |(at, sent): (usize, &Vec<u8>)| slopes::typical(layout, MemberId(at as u8), sent);
        let typical: Vec<_> = lesson.embeddings.par_iter().enumerate().map(typical).collect();
        let forecast = |member: MemberId| Forecast::of(layout, member, &lesson.embeddings[member.index()]);
        let forecasts: Vec<_> = layout.members_with_terms().map(forecast).collect();
        let seated = (0..layout.panels().len() - forecasts.len())
            .filter(|&panel| layout.panels()[panel].contains(bank));
        let head = |panel| {
            let others = layout.own_seats(panel).iter().filter(|seat| seat.member != bank);
            let others = others.map(|&seat| (seat, typical[seat.member.index()][seat.start]));
            LineHead::new(layout, &lesson, &others.collect::<Vec<_>>(), base, &plan)
        };
        Self {
            heads: seated.collect::<Vec<_>>().into_par_iter().map(head).collect(),
            forecasts,
            towers: TowerTraining::at_rates(
                layout,
                bank,
                inputs,
                (&plan, LearningRates::of_lesson(&plan, inputs, layout.top_layer())),
                secret,
            ),
            schedule: Schedule::new(&plan, seed, customers.iter().copied()),
            steps: 0..plan.steps,
            customers,
        }
    }

    /// Takes a step, unless none is left. `fill(positions, out)` writes the inputs of these rows of the lesson.
    pub fn step(&mut self, fill: impl Fn(&[u32], &mut [Input]) + Sync) -> bool {
        let Some(step) = self.steps.next() else { return false };
        let positions = self.schedule.positions(Step(step));
        let customers: Vec<_> = positions.iter().map(|&at| self.customers[at as usize]).collect();
        let values = self.towers.forward(&customers, |range, out| fill(&positions[range], out));
        let width = self.heads.len() + self.forecasts.len();
        let learn = |(tower, head): (usize, &mut LineHead)| {
            head.learn(&positions, values[tower..].iter().step_by(width).copied().map(decode_embedding))
        };
        let by_tower: Vec<_> = self.heads.par_iter_mut().enumerate().map(learn).collect();
        let mut gradients = Vec::with_capacity(values.len());
        for (row, values) in values.chunks(width).enumerate() {
            gradients.extend(by_tower.iter().map(|tower| tower[row]));
            let forecasts = self.forecasts.iter().zip(&values[self.heads.len()..]);
            gradients.extend(forecasts.map(|(forecast, &own)| forecast.gradient(positions[row], own)));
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
    /// For each of the lesson's rows, its label and then the other members' bytes. A step reads rows at random, so
    /// each should be one fetch from memory.
    rows: Vec<u8>,
    /// For each of those members, what each byte is worth above its mean value.
    values: Vec<[f32; 256]>,
    /// A network with no units, whose output biases are the intercept and then the multiples.
    learner: Learner,
}

impl LineHead {
    /// `others` are the other members' towers, each with its mean value.
    fn new(
        layout: &Layout,
        lesson: &Lesson,
        others: &[(Seat, f32)],
        base_log_odds: f32,
        plan: &Plan,
    ) -> Self {
        let shape = Shape { inputs: 0, stacked: 1, hidden: 0, outputs: 1 + others.len() };
        let mut weights = Floats::zeros(shape.weights());
        weights.fill(sum_head::GAIN);
        weights[0] = base_log_odds;
        let mut rows = Vec::with_capacity(lesson.defaulted.len() * shape.outputs);
        for (row, &defaulted) in lesson.defaulted.iter().enumerate() {
            let sent = |(seat, _): &(Seat, _)| {
                lesson.embeddings[seat.member.index()][row * seat.stride + seat.start]
            };
            rows.push(defaulted.into());
            rows.extend(others.iter().map(sent));
        }
        let values =
            |&(seat, mean): &(Seat, f32)| layout.sealed_levels(seat.member).values().map(|it| it - mean);
        let learner = Learner::new(Network { shape, weights }, LearningRates::of_lines(plan));
        Self { rows, values: others.iter().map(values).collect(), learner }
    }

    /// Takes a step on these rows, each with the bank's value. Returns each row's risk before it, less its label.
    fn learn(&mut self, positions: &[u32], own: impl Iterator<Item = f32>) -> Vec<[u8; GRADIENT_BYTES]> {
        let (line, width) = (&self.learner.network, 1 + self.values.len());
        let column =
            |at: usize| positions.iter().map(move |&row| row as usize * width + at).map(|at| self.rows[at]);
        let labels: Vec<_> = column(0).map(f32::from).collect();
        let mut inputs = vec![vec![1.0; positions.len()]];
        inputs.extend(
            (1..)
                .zip(&self.values)
                .map(|(at, values)| column(at).map(|it| values[usize::from(it)]).collect()),
        );

        let mut errors = vec![0.0; positions.len()];
        for (inputs, weight) in inputs.iter().zip(line.weights.iter()) {
            errors.iter_mut().zip(inputs).for_each(|(sum, input)| *sum += input * weight);
        }
        errors.iter_mut().zip(own).for_each(|(sum, own)| *sum += BANK_GAIN * own);
        sigmoids(&mut errors);
        errors.iter_mut().zip(labels).for_each(|(risk, label)| *risk -= label);

        let slope = |inputs: &Vec<f32>| inputs.iter().zip(&errors).map(|(input, error)| input * error).sum();
        let slopes: Vec<f32> = inputs.iter().map(slope).collect();
        self.learner
            .descend(positions.len(), |first, out| out.copy_from_slice(&slopes[first..][..out.len()]));
        errors.into_iter().map(encode_gradient).collect()
    }
}
