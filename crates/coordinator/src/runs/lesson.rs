//! Having the bank's trainer train its towers again on the true labels.
//!
//! Like the refit, this comes after every member's embeddings are pinned, sends nothing to any other member, and is
//! simply done again by a later term, which arrives at the same bits.

use charter::{Digest, Row, UnblindedTowers};
use cluster::{
    blocking, folders,
    wire::{self, freeze_request},
};
use model::Lesson;

use super::attempt::Attempt;
use crate::error::RunError;

/// The digests of the bank's new towers.
pub struct Retrained {
    /// For the manifest.
    pub blinded: Digest,
    pub unblinded: UnblindedTowers,
}

impl Attempt<'_> {
    /// Has the bank's trainer teach its towers the true labels of these `loans`, or else of the refit's rows. The
    /// lesson comes back with the new towers' embeddings.
    pub async fn retrain_bank(
        &self,
        lesson: Lesson,
        loans: &[Row],
        default_rate: f64,
    ) -> Result<(Retrained, Lesson), RunError> {
        let (file, mut lesson) = blocking(|| (lesson.to_bytes(), lesson)).await;
        let folder = folders::lesson(self.run);
        let digest = wire::bytes(self.leader.promptly(self.store().save(&folder, file.into())).await?);
        let nonce = wire::bytes(self.pinned(|run| run.nonce));
        let rows = loans.iter().map(|row| row.0).collect();
        let from = Some(freeze_request::From::Lesson(wire::Lesson { digest, nonce, rows }));
        let (member, rows) = (self.charter().bank(), lesson.defaulted.len());
        let retrain = self.trainers.bank_alone(async |mut trainer| {
            let reply = trainer
                .freeze(wire::FreezeRequest { term: self.term.0, from, default_rate })
                .await?
                .into_inner();
            let unblinded = UnblindedTowers { member, digest: wire::digest(&reply.unblinded)? };
            let retrained = Retrained { blinded: wire::digest(&reply.towers)?, unblinded };
            Ok((retrained, self.embed(member, trainer, loans, rows).await?))
        });
        let (retrained, embeddings) = retrain.await?;
        lesson.embeddings[member.index()] = embeddings;
        Ok((retrained, lesson))
    }
}
