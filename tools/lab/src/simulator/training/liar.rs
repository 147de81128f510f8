use charter::{Digest, MemberId, Step};
use commit::training::{FromTrainer, Message};

/// A dishonest member. It runs the honest machine, and tampers with what that says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Liar {
    pub member: MemberId,
    pub lie: Lie,
    pub from: Step,
}

/// Other values in a step that nobody has committed are not among these: that is only other data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lie {
    OtherEmbeddingsOnRecompute,
    OtherCheckpointOnRecompute,
    WrongShape,
    WrongRows,
    FutureStep,
    StoresNothing,
}

impl Lie {
    pub const ALL: [Self; 6] = [
        Self::OtherEmbeddingsOnRecompute,
        Self::OtherCheckpointOnRecompute,
        Self::WrongShape,
        Self::WrongRows,
        Self::FutureStep,
        Self::StoresNothing,
    ];
}

impl Liar {
    pub fn skips_put(&self, step: Step) -> bool {
        self.lie == Lie::StoresNothing && step >= self.from
    }

    /// `committed` is the ledger's step when the term began.
    pub fn tamper(&self, message: &mut Message<FromTrainer>, committed: Step) {
        match (self.lie, &mut message.body) {
            _ if message.step < self.from => {}
            (Lie::OtherEmbeddingsOnRecompute, FromTrainer::Embeddings(batch)) if message.step < committed => {
                batch.values = batch.values.iter().map(|byte| !byte).collect();
            }
            (Lie::OtherCheckpointOnRecompute, FromTrainer::Stored(digest)) if message.step <= committed => {
                *digest = Digest::default();
            }
            (Lie::WrongShape, FromTrainer::Embeddings(batch)) => batch.values.truncate(1),
            (Lie::WrongRows, FromTrainer::Embeddings(batch)) => batch.index += 1,
            (Lie::FutureStep, _) => message.step.0 += 1000,
            _ => {}
        }
    }
}
