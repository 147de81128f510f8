//! A model whose weights are a hash chain of everything applied to them, so that an update that is
//! missed, doubled, stale or paired with the wrong rows changes every later digest.

use bytes::Bytes;
use charter::{Digest, RunId, Step, Term};
use commit::training::{Course, Rows, TrainableHeads, TrainableTowers, Widths};

pub const WIDTHS: Widths = Widths { embedding_bytes: 4, gradient_bytes: 6 };

/// The size of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Shape {
    pub members: usize,
    pub batches: usize,
    pub last_step: Step,
    pub commit_steps: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Toy {
    batches: usize,
    weights: Digest,
}

impl Shape {
    pub fn course(&self, term: Term) -> Course {
        Course { run: RunId(1), term, last_step: self.last_step, commit_steps: self.commit_steps }
    }

    /// Every party's checkpoint digest after each step, members first, with no protocol in between.
    pub fn fault_free(&self) -> Vec<Vec<Digest>> {
        let mut towers: Vec<_> = (0..self.members).map(|party| Toy::seeded(self, party)).collect();
        let mut heads = Toy::seeded(self, self.members);
        let update = |step| {
            let embeddings: Vec<_> = towers.iter_mut().map(|tower| tower.forward(step).1.to_vec()).collect();
            towers
                .iter_mut()
                .zip(heads.update(&embeddings))
                .for_each(|(tower, bytes)| tower.backward(&bytes));
            towers.iter().chain([&heads]).map(|toy| Digest::of(&toy.weights.0)).collect()
        };
        (0..self.last_step.0).map(Step).map(update).collect()
    }
}

impl Toy {
    pub fn seeded(shape: &Shape, party: usize) -> Self {
        Self { batches: shape.batches, weights: Digest::of(&[party as u8]) }
    }

    pub fn load(shape: &Shape, checkpoint: &[u8]) -> Option<Self> {
        Some(Self { batches: shape.batches, weights: Digest(checkpoint.try_into().ok()?) })
    }

    fn absorb(&mut self, values: &[u8]) {
        self.weights = self.weights.then(Digest::of(values));
    }

    /// Values for all of a step's rows that depend on the weights, the position and `salt`.
    fn emit(&self, salt: u64, row_bytes: usize) -> Bytes {
        let bytes = (0..self.batches).map(row_count).sum::<usize>() * row_bytes;
        let first = self.weights.then(Digest::of(&salt.to_le_bytes()));
        let blocks = std::iter::successors(Some(first), |block| Some(block.then(first)));
        blocks.flat_map(|block| block.0).take(bytes).collect()
    }
}

/// Some batches are of a size and some are not, so that neither mix-up goes unseen.
fn row_count(batch: usize) -> usize {
    1 + batch / 2 % 2
}

impl TrainableTowers for Toy {
    fn forward(&mut self, step: Step) -> (Vec<Rows>, Bytes) {
        (self.rows(step), self.emit(step.0, WIDTHS.embedding_bytes))
    }

    fn backward(&mut self, gradients: &[u8]) {
        self.absorb(gradients);
    }

    fn checkpoint(&self) -> Bytes {
        Bytes::copy_from_slice(&self.weights.0)
    }
}

impl TrainableHeads for Toy {
    fn rows(&mut self, step: Step) -> Vec<Rows> {
        let digest = |batch: usize| Digest::of(&(step.0 << 32 | batch as u64).to_le_bytes());
        (0..self.batches).map(|batch| Rows { digest: digest(batch), count: row_count(batch) }).collect()
    }

    fn update(&mut self, embeddings: &[Vec<u8>]) -> Vec<Bytes> {
        embeddings.iter().for_each(|values| self.absorb(values));
        (0..embeddings.len() as u64).map(|member| self.emit(member, WIDTHS.gradient_bytes)).collect()
    }

    fn checkpoint(&self) -> Bytes {
        TrainableTowers::checkpoint(self)
    }
}
