//! What a member learns of the labels in one run.

use charter::{CustomerId, Digest, Epsilon, MemberId};
use serde::Serialize;

use crate::{
    attack::{Clue, Eavesdropper, Scene, Trained},
    auc,
    rivals::TopLayer,
};

/// One labelled customer in this many is made a canary.
const CANARY_IN: usize = 10;
/// The weights of direction beside norm. The attacker is granted the best in hindsight.
const BLENDS: [f64; 8] = [-0.5, -0.2, 0.0, 0.2, 0.5, 1.0, 3.0, 100.0];
/// An honest sample strays further about once in 30,000 times.
const STANDARD_ERRORS: f64 = 4.0;

#[derive(Clone, Debug, Serialize)]
pub struct LabelLeak {
    pub epsilon: Epsilon,
    /// Of the served risk, on the applicants.
    pub model_auc: f64,
    /// How well each attack ranks the true labels of the training rows.
    pub direction_auc: f64,
    pub norm_auc: f64,
    pub combined_auc: f64,
    pub canaries: Guesses,
}

/// Guesses at something that only a coin decided, so that no model could have foreseen it.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Guesses {
    pub made: usize,
    pub right: usize,
}

impl Guesses {
    pub fn accuracy(&self) -> f64 {
        self.right as f64 / self.made as f64
    }

    /// Whether the accuracy is above `bound` by more than luck could explain.
    pub fn exceed(&self, bound: f64) -> bool {
        self.accuracy() > bound + STANDARD_ERRORS * (bound * (1.0 - bound) / self.made as f64).sqrt()
    }
}

impl FromIterator<bool> for Guesses {
    fn from_iter<I: IntoIterator<Item = bool>>(right: I) -> Self {
        let right: Vec<_> = right.into_iter().collect();
        Self { made: right.len(), right: right.into_iter().filter(|&right| right).count() }
    }
}

/// The best accuracy that the promise allows on a coin toss.
pub fn bound(epsilon: Epsilon) -> f64 {
    match epsilon {
        Epsilon::Off => 1.0,
        Epsilon::Of(epsilon) => 1.0 / (1.0 + (-epsilon).exp()),
    }
}

pub(super) fn toss(customer: CustomerId, round: u32) -> bool {
    Digest::of_json(&("canary", customer, round)).0[0].is_multiple_of(2)
}

impl LabelLeak {
    /// Trains twice while a member listens: on the scene as it is, and with canaries among its labels.
    pub fn measure(mut scene: Scene, epsilon: Epsilon) -> Self {
        let spy = scene.outsider();
        scene.charter.privacy.label_epsilon = epsilon;
        let mut heard = Eavesdropper::new(scene.labelled.len());
        let outcomes = Trained::with(&scene, TopLayer::Tribunal, spy, &mut heard).answer(&scene.applicants);
        let model_auc = scene.auc(outcomes.iter().map(|it| it.ruling.risk));
        let ranking = |score: &dyn Fn(&Clue) -> f64| {
            let rows = heard.clues.iter().zip(&scene.labelled);
            auc(&rows.map(|(clue, &row)| (score(clue), scene.defaults(row))).collect::<Vec<_>>())
        };
        let blend = |weight: f64| ranking(&|clue| clue.norm + weight * clue.direction);
        Self {
            epsilon,
            model_auc,
            direction_auc: ranking(&|clue| clue.direction),
            norm_auc: ranking(&|clue| clue.norm),
            combined_auc: BLENDS.map(blend).into_iter().fold(0.0, f64::max),
            canaries: guess_canaries(scene, spy),
        }
    }
}

fn guess_canaries(mut scene: Scene, spy: MemberId) -> Guesses {
    let canaries = (0..scene.labelled.len()).step_by(CANARY_IN);
    for row in canaries.clone().map(|at| scene.labelled[at]) {
        scene.defaults[row.0 as usize] = toss(scene.ids.customer(row), 0);
    }
    let mut heard = Eavesdropper::new(scene.labelled.len());
    Trained::with(&scene, TopLayer::Tribunal, spy, &mut heard);
    canaries.map(|at| heard.guess(at) == Some(scene.defaults(scene.labelled[at]))).collect()
}
