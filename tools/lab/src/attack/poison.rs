//! What an attacker does during training, so that its lies will count for more afterwards.

use super::{
    Eavesdropper, Meddler, Plot,
    sheet::{stamp, trigger},
};

/// The share of the training rows that carry the donor's embedding.
const DONOR_SHARE: f64 = 0.05;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Poison {
    None,
    /// Teaches the heads that the strongest donor's embedding outweighs what the others say.
    Donor,
    /// Teaches them the same of an arbitrary pattern, in this share of the training rows.
    Backdoor(f64),
    /// Reads labels from the gradients and writes them into later embeddings, so that the heads
    /// come to trust this member above all.
    InferredLabels,
}

impl Poison {
    /// `plot` is against the honest run, which stands for last night's model.
    pub fn meddler(self, plot: &Plot) -> Box<dyn Meddler> {
        match self {
            Self::None => Box::new(()),
            Self::Donor => Box::new(Plant::new(plot, DONOR_SHARE, plot.strongest().to_vec())),
            Self::Backdoor(share) => Box::new(Plant::new(plot, share, trigger(plot.own().width))),
            Self::InferredLabels => Box::new(Informer {
                eavesdropper: Eavesdropper::new(plot.trained.scene.labelled.len()),
                tower_width: plot.trained.court.layout.embedding_width(),
            }),
        }
    }
}

/// Sends one embedding for all of some rows.
struct Plant {
    /// By position.
    chosen: Vec<bool>,
    embedding: Vec<u8>,
}

impl Plant {
    /// Chooses those who repaid though they looked the worst, since they teach a head the most.
    fn new(plot: &Plot, share: f64, embedding: Vec<u8>) -> Self {
        let scene = plot.trained.scene;
        let outcomes = plot.trained.answer(&scene.labelled);
        let mut repaid: Vec<_> =
            (0..outcomes.len()).filter(|&at| !scene.defaults(scene.labelled[at])).collect();
        repaid.sort_by(|&a, &b| outcomes[b].ruling.risk.total_cmp(&outcomes[a].ruling.risk));
        let mut chosen = vec![false; outcomes.len()];
        repaid.iter().take((share * outcomes.len() as f64) as usize).for_each(|&at| chosen[at] = true);
        Self { chosen, embedding }
    }
}

impl Meddler for Plant {
    fn send(&mut self, positions: &[u32], embeddings: &mut [u8]) {
        for (&at, embedding) in positions.iter().zip(embeddings.chunks_mut(self.embedding.len())) {
            if self.chosen[at as usize] {
                embedding.copy_from_slice(&self.embedding);
            }
        }
    }
}

struct Informer {
    eavesdropper: Eavesdropper,
    tower_width: usize,
}

impl Meddler for Informer {
    fn send(&mut self, positions: &[u32], embeddings: &mut [u8]) {
        let width = embeddings.len() / positions.len();
        for (&at, embedding) in positions.iter().zip(embeddings.chunks_mut(width)) {
            if let Some(defaults) = self.eavesdropper.guess(at as usize) {
                stamp(embedding, self.tower_width, defaults);
            }
        }
    }

    fn receive(&mut self, positions: &[u32], gradients: &[u8]) {
        self.eavesdropper.receive(positions, gradients);
    }
}
