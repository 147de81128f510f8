//! Trains the bank's own towers once more, on the true labels, beside the other members' frozen ones.
//!
//! In the split training they learned from the noisy labels like everyone's, since each gradient that a member gets
//! depends on them. Now nothing goes back to any member. Each tower still meets only the values of its own panel.
//! `journal/true-labels.md` has the measurements.

use std::ops::Range;

use charter::{Disclosure, Input, MemberId, Secret, Step};
use rayon::prelude::*;

use crate::{
    Layout, Levels, Loaded, Plan, Schedule, TowerTraining, Towers,
    coarse::{self, CoarseTowers, Scratch, Trace},
    encoding::{GRADIENT_BYTES, decode_embedding, encode_gradient},
    kernel::sigmoids,
    layout::Seat,
    learner::Learner,
    matrix::Floats,
    network::{BLOCK_ROWS, Network, Shape},
    privacy::base_log_odds,
    rates::LearningRates,
    share::cleared,
    slopes, sum_head,
    tensors::{Reader, WeightsError, Writer},
    terms::Forecast,
};

/// What a value of 1 from the bank adds to the log-odds. True labels earn a wider range than [`sum_head::GAIN`].
const BANK_GAIN: f32 = 3.0;
const LABELS: &str = "defaulted";
/// Bounds on the steps whose inputs are decoded together, for all the towers.
const ROUND_INPUTS: usize = 8 << 20;
const MAX_ROUND_STEPS: usize = 32;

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
    levels: Levels,
    inputs: usize,
    step_rows: usize,
    pupils: Vec<Pupil>,
    /// The steps of the next round, which are loaded while the towers take those before.
    loaded: Vec<Exercise>,
}

type Fill<'a> = &'a (dyn Fn(&[u32], &mut [Input]) + Sync);

/// One tower. It takes many steps on one thread, since a step is over sooner than others could wake to share it.
struct Pupil {
    tower: Learner,
    teacher: Teacher,
    traces: Vec<Trace>,
    scratch: Scratch,
    sums: Floats,
}

enum Teacher {
    Head(Box<LineHead>),
    Forecast(Box<Forecast>),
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
        let heads: Vec<_> =
            seated.collect::<Vec<_>>().into_par_iter().map(|it| Teacher::Head(head(it).into())).collect();
        let teachers = heads.into_iter().chain(forecasts.into_iter().map(|it| Teacher::Forecast(it.into())));
        let rates = LearningRates::of_lesson(&plan, inputs, layout.top_layer());
        let towers = TowerTraining::at_rates(layout, bank, inputs, (&plan, rates), secret);
        let traces = vec![Trace::default(); plan.step_rows.div_ceil(BLOCK_ROWS)];
        let pupil = |(tower, teacher)| Pupil {
            tower,
            teacher,
            traces: traces.clone(),
            scratch: Scratch::default(),
            sums: Floats::default(),
        };
        Self {
            pupils: towers.apart().zip(teachers).map(pupil).collect(),
            towers,
            loaded: Vec::new(),
            levels: layout.training_levels(bank).clone(),
            inputs,
            step_rows: plan.step_rows,
            schedule: Schedule::new(&plan, seed, customers.iter().copied()),
            steps: 0..plan.steps,
            customers,
        }
    }

    /// Takes some steps, unless none is left. `fill(positions, out)` writes the inputs of these rows of the lesson.
    pub fn step(&mut self, fill: impl Fn(&[u32], &mut [Input]) + Sync) -> bool {
        self.round(&fill)
    }

    fn round(&mut self, fill: Fill) -> bool {
        let (width, step_rows) = (self.pupils.len(), self.step_rows);
        let count = (ROUND_INPUTS / (step_rows * self.inputs).max(1)).clamp(1, MAX_ROUND_STEPS);
        let steps = std::mem::take(&mut self.loaded);
        let prepare = |positions: Vec<u32>| {
            let customers = Vec::from_iter(positions.iter().map(|&at| self.customers[at as usize]));
            let rows = self.towers.loader().load(&customers, |rows, out| fill(&positions[rows], out));
            Exercise { positions, customers, rows }
        };
        let load = || {
            let next =
                Vec::from_iter(self.steps.by_ref().take(count).map(|it| self.schedule.positions(Step(it))));
            self.loaded = next.into_par_iter().map(prepare).collect();
        };
        let learn = |(at, pupil): (usize, &mut Pupil)| {
            Vec::from_iter(steps.iter().map(|step| pupil.learn(at, step, &self.levels)))
        };
        let learn = || self.pupils.par_iter_mut().with_max_len(1).enumerate().map(learn).collect::<Vec<_>>();
        let (by_tower, ()) = rayon::join(learn, load);
        let mut gradients = vec![[0; GRADIENT_BYTES]; step_rows * width];
        for (at, step) in steps.iter().enumerate() {
            for (tower, own) in by_tower.iter().enumerate() {
                gradients.chunks_exact_mut(width).zip(&own[at]).for_each(|(row, &own)| row[tower] = own);
            }
            self.towers.note_step(&step.customers, gradients.as_flattened());
        }
        let has_worked = !steps.is_empty() || !self.loaded.is_empty();
        steps.into_iter().for_each(|step| self.towers.loader().take_back(step.rows));
        has_worked
    }

    /// They show the true labels, so blind them before any other member sees their digest.
    pub fn towers(&self) -> Towers {
        self.towers.rejoined(self.pupils.iter().map(|pupil| &pupil.tower))
    }
}

/// What every tower needs of one step.
struct Exercise {
    positions: Vec<u32>,
    customers: Vec<u64>,
    rows: Loaded,
}

impl Pupil {
    /// Takes a step as the tower of this `place`, and returns each row's gradient.
    fn learn(&mut self, place: usize, step: &Exercise, levels: &Levels) -> Vec<[u8; GRADIENT_BYTES]> {
        let (rows, rounded) = (step.positions.len(), CoarseTowers::of(&self.tower.network));
        let mut values = vec![0; rows];
        for ((block, trace), out) in
            step.rows.0.iter().zip(&mut self.traces).zip(values.chunks_mut(BLOCK_ROWS))
        {
            rounded.embed(block, place, levels, trace, out);
        }
        let gradients = match &mut self.teacher {
            Teacher::Head(head) => head.learn(&step.positions, values.into_iter().map(decode_embedding)),
            Teacher::Forecast(it) => {
                step.positions.iter().zip(values).map(|(&at, own)| it.gradient(at, own)).collect()
            }
        };
        let scales = rounded.scales(&gradients);
        let sums = cleared(&mut self.sums, self.tower.network.shape);
        for (block, received) in step.rows.0.iter().zip(&self.traces).zip(gradients.chunks(BLOCK_ROWS)) {
            rounded.add(block, (&scales, received), &mut self.scratch, sums);
        }
        coarse::descend(&mut self.tower, &scales, rows, &[bytemuck::cast_slice(sums)]);
        gradients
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
