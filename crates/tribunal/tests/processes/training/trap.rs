//! Stopping a run at an exact point, by keeping back the telecom's messages.

use cluster::wire::{FromTrainer, ToTrainer, from_trainer, to_trainer};
use lab::proxy::{Call, Message};

/// Which messages are kept back. A step stands for itself and all later ones.
#[derive(Clone, Copy, Debug)]
pub enum Trap {
    /// Everyone reaches this step and goes no further.
    Embeddings(u64),
    /// Everyone but the telecom reaches the step after this one.
    Gradients(u64),
    /// As `Embeddings`, and the coordinator does not hear that the telecom has stored the step.
    Stored(u64),
    /// As `Embeddings`, and the telecom does not hear that the step is committed.
    Committed(u64),
    Call(Call),
    Reply(Call),
}

impl Trap {
    pub fn catches(self, message: &Message) -> bool {
        match (self, message) {
            (Self::Call(call), Message::Call(made)) | (Self::Reply(call), Message::Reply(made)) => {
                call == *made
            }
            (_, Message::FromTrainer(FromTrainer { step, body: Some(body), .. })) => match (self, body) {
                (Self::Embeddings(at) | Self::Committed(at), from_trainer::Body::Embeddings(_))
                | (Self::Stored(at), _) => *step >= at,
                _ => false,
            },
            (_, Message::ToTrainer(ToTrainer { step, body: Some(body), .. })) => match (self, body) {
                (Self::Gradients(at), to_trainer::Body::Gradients(_))
                | (Self::Committed(at), to_trainer::Body::CommittedFloor(_)) => *step >= at,
                _ => false,
            },
            _ => false,
        }
    }
}
