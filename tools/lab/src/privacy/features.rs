//! What the bank could learn of a member's features from its embeddings, if it had the features of
//! some customers to fit a decoder on.

use std::ops::Range;

use charter::{Charter, Epsilon, Input, Learning, MemberId, MemberSet, Privacy, Row, Secret, Step};
use model::{Layout, Plan, Schedule, TowerTraining, Towers, decode_embedding, encode_gradient};
use serde::Serialize;

use crate::attack::Trained;

const KNOWN_CUSTOMERS: usize = 20_000;
const DECODER_HIDDEN: usize = 128;
const DECODER_EPOCHS: u32 = 30;
/// The decoder is one of our own towers, whose outputs lie within ±1. A table's inputs lie within this.
const INPUT_RANGE: f32 = 4.0;

/// The share of each input's variance that the decoder recovers, for applicants that it never saw.
#[derive(Clone, Debug, Serialize)]
pub struct FeatureLeak {
    pub member: String,
    pub inputs: usize,
    pub mean_r2: f64,
    pub best_r2: f64,
}

impl FeatureLeak {
    pub fn measure(trained: &Trained, member: MemberId) -> Self {
        let scene = trained.scene;
        let (spied, inputs) = (Spied { trained, member }, scene.tables[member.index()].inputs());
        let mut r2 = Vec::new();
        if inputs > 0 {
            let decoder = spied.fit(&scene.labelled[..scene.labelled.len().min(KNOWN_CUSTOMERS)]);
            let guessed = decoder.embed(scene.applicants.len(), spied.embeddings(&scene.applicants));
            let truth = spied.inputs(&scene.applicants);
            let cells = |input| truth.iter().zip(&guessed).skip(input).step_by(inputs);
            let pair = |(&truth, &guess): (&f32, &u8)| (truth.into(), decode_embedding(guess).into());
            r2.extend((0..inputs).filter_map(|input| r_squared(&cells(input).map(pair).collect::<Vec<_>>())));
        }
        Self {
            member: scene.charter.name(member).to_owned(),
            inputs: r2.len(),
            mean_r2: r2.iter().sum::<f64>() / r2.len() as f64,
            best_r2: r2.into_iter().fold(f64::NAN, f64::max),
        }
    }
}

struct Spied<'a> {
    trained: &'a Trained<'a>,
    member: MemberId,
}

impl Spied<'_> {
    /// Least squares, from the embeddings of these rows to their inputs.
    fn fit(&self, known: &[Row]) -> Towers {
        let (scene, only) = (self.trained.scene, MemberId(0));
        let embedding_width = scene.tables[self.member.index()].inputs();
        let learning = Learning { tower_hidden: DECODER_HIDDEN, embedding_width, ..Learning::default() };
        let privacy = Privacy { label_epsilon: Epsilon::Off, ..Privacy::default() };
        let plan =
            Plan::new(&Charter { privacy, ..scene.charter.clone() }, known.len(), Some(DECODER_EPOCHS));
        let layout = Layout::new(vec![MemberSet::only(only)], &learning);
        let mut decoder = TowerTraining::new(
            &layout,
            only,
            self.trained.seals[self.member.index()].sheet.width,
            &plan,
            &Secret::new([0; 32]),
        );
        let mut schedule = Schedule::new(&plan, 0, scene.roster.stable_keys(known));
        for step in (0..plan.steps).map(Step) {
            let rows: Vec<_> = schedule.positions(step).into_iter().map(|at| known[at as usize]).collect();
            let guessed = decoder.forward(&scene.roster.stable_keys(&rows), self.embeddings(&rows));
            let errors = guessed
                .into_iter()
                .zip(self.inputs(&rows))
                .map(|(guess, truth)| decode_embedding(guess) - truth);
            decoder.backward(&errors.flat_map(encode_gradient).collect::<Vec<_>>());
        }
        decoder.towers()
    }

    fn embeddings(&self, rows: &[Row]) -> impl Fn(Range<usize>, &mut [Input]) + Sync {
        let sheet = &self.trained.seals[self.member.index()].sheet;
        move |at, out| {
            let bytes = rows[at].iter().flat_map(|&row| sheet.row(row));
            out.iter_mut().zip(bytes).for_each(|(out, &byte)| *out = Input(byte as i8));
        }
    }

    /// On the scale of the decoder's outputs.
    fn inputs(&self, rows: &[Row]) -> Vec<f32> {
        let table = &self.trained.scene.tables[self.member.index()];
        let mut inputs = vec![Input::ZERO; rows.len() * table.inputs()];
        table.decode(rows, &mut inputs);
        inputs.into_iter().map(|input| input.value() / INPUT_RANGE).collect()
    }
}

/// Of pairs of truth and guess. There is none if the truth does not vary.
fn r_squared(pairs: &[(f64, f64)]) -> Option<f64> {
    let mean = pairs.iter().map(|(truth, _)| truth).sum::<f64>() / pairs.len() as f64;
    let spread: f64 = pairs.iter().map(|(truth, _)| (truth - mean).powi(2)).sum();
    let error: f64 = pairs.iter().map(|(truth, guess)| (truth - guess).powi(2)).sum();
    (spread > 0.0).then(|| 1.0 - error / spread)
}
