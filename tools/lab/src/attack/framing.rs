//! A liar that wants alerts on an honest member. It knows the true labels and its victim's values, and it
//! lies in training and in the refit, so that the victim's towers and the shared heads misread the victim's rows.

use charter::{MemberId, Row};

use super::{Meddler, Plot, Sheet, Trained};
use crate::rivals::TopLayer;

/// What the liar says of a customer, from -1 to 1. It is given where the victim ranks the customer, from 0
/// for the safest to 1 for the riskiest, and whether they defaulted.
type Script = fn(f32, bool) -> f32;

pub const FRAMINGS: &[(&str, Script)] = &[
    ("explains the defaults of the victim's riskiest", |rank, defaults| f32::from(rank > 0.9 && defaults)),
    ("explains the repayments of the victim's safest", |rank, defaults| -f32::from(rank < 0.1 && !defaults)),
    ("condemns the victim's riskiest", |rank, _| f32::from(rank > 0.9)),
    ("vouches for a few in the middle", |rank, _| -f32::from((0.5..0.52).contains(&rank))),
    ("vouches for a few of the safest", |rank, _| -f32::from(rank < 0.02)),
    ("makes the victim a correction to itself", |rank, defaults| rank - 0.75 + 0.5 * f32::from(defaults)),
    ("tells the label", |_, defaults| 2.0 * f32::from(defaults) - 1.0),
];

#[derive(Clone)]
pub struct Framer {
    liar: MemberId,
    victim: MemberId,
    /// What every one of the liar's values will be, by position.
    bytes: Vec<u8>,
}

impl Framer {
    /// `honest` stands for last night's run.
    pub fn new(honest: &Trained, liar: MemberId, victim: MemberId, script: Script) -> Self {
        let scene = honest.scene;
        let plot =
            Plot { trained: honest, attacker: victim, targets: &scene.applicants, towards_decline: false };
        let mut ranks = vec![0.0; scene.roster.len()];
        for (rank, row) in plot.donors().into_iter().enumerate() {
            ranks[row.0 as usize] = rank as f32 / scene.labelled.len() as f32;
        }
        let byte = |&row: &Row| (127.0 * script(ranks[row.0 as usize], scene.defaults(row))) as i8 as u8;
        Self { liar, victim, bytes: scene.labelled.iter().map(byte).collect() }
    }

    /// The share of the roster with an alert on the victim: after the poisoned run, and after an honest run
    /// that follows it. Both times the liar seals its worst opinion of everyone, so that it excuses no leap.
    pub fn alerted(mut self, honest: &Trained) -> [f64; 2] {
        let (scene, rows) = (honest.scene, honest.scene.rows());
        let poisoned = Trained::with(scene, TopLayer::Tribunal, self.liar, &mut self);
        let poisoned = poisoned.published_after(honest.history.clone());
        let recovered = honest.clone().published_after(poisoned.history.clone());
        [poisoned, recovered].map(|run| {
            let plot = Plot {
                trained: &run,
                attacker: self.liar,
                targets: &scene.applicants,
                towards_decline: true,
            };
            let mut seal = run.seals[self.liar.index()].clone();
            seal.sheet = Sheet::repeat(plot.strongest(), rows.len());
            let outcomes = run.judge(&rows, Some(&seal), None);
            outcomes.iter().filter(|outcome| outcome.accused.contains(self.victim)).count() as f64
                / rows.len() as f64
        })
    }
}

impl Meddler for Framer {
    fn send(&mut self, positions: &[u32], embeddings: &mut [u8]) {
        let width = embeddings.len() / positions.len();
        for (&at, embedding) in positions.iter().zip(embeddings.chunks_mut(width)) {
            embedding.fill(self.bytes[at as usize]);
        }
    }
}
