//! Training the bank's own towers again on the true labels. No other member's trainer takes part.

use charter::{Digest, Epsilon, Row};
use cluster::{blocking, folders, wire};
use model::{Lesson, Retraining};
use tonic::Status;

use super::session::Session;
use crate::{error::TrainerError, tables::vouch};

impl Session {
    pub async fn retrain(
        &self,
        lesson: &wire::Lesson,
        default_rate: f64,
    ) -> Result<wire::FreezeReply, TrainerError> {
        if self.member() != self.charter().bank() {
            return Err(Status::invalid_argument("only the bank's own towers learn from true labels").into());
        }
        let (material, nonce) = (self.material()?, wire::digest(&lesson.nonce)?);
        let rows = self.rows_meant(lesson.rows.iter().copied().map(Row).collect())?;
        let labels = rows.len();
        let table = self.training_table(rows.iter().max().map_or(0, |last| last.0 as usize + 1)).await?;
        let file = self.store().load(&folders::lesson(self.run), wire::digest(&lesson.digest)?).await?;
        let (home, layout, ended) = (self.home.clone(), self.layout.clone(), self.ended.clone());
        let towers = blocking(move || {
            let (lesson, training) = (Lesson::from_bytes(&layout, labels, &file)?, material.training());
            let (customers, inputs) = (training.roster.stable_keys(&rows), table.inputs());
            let mut retraining =
                Retraining::new(&layout, lesson, customers, inputs, home.node.charter.seed, &home.secret);
            let rows_at = |positions: &[u32]| Vec::from_iter(positions.iter().map(|&at| rows[at as usize]));
            while retraining.step(|positions, inputs| table.decode(&rows_at(positions), inputs)) {
                if ended.is_cancelled() {
                    return Err(TrainerError::Superseded);
                }
                home.note_headway();
            }
            vouch(&table, retraining.towers())
        });
        let towers = towers.await?;
        let unblinded = wire::bytes(Digest::of(&towers.to_bytes()));
        let towers = self.refreeze(towers.blinded(nonce)).await?;
        self.note_precision(towers, labels, default_rate, Epsilon::Off).await?;
        Ok(wire::FreezeReply { towers: wire::bytes(towers), unblinded })
    }
}
