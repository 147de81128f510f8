//! Builds the [`Watch`] that works out the alerts of rows that are updated after a version was sealed.

use model::alerts::{History, Records, Watch};

use crate::Bundle;

impl Bundle {
    /// `history` is the file of the version's alert history, unless that is lost. This reads every embedding,
    /// which takes seconds at full size.
    pub fn watch(&self, history: Option<&[u8]>) -> Watch {
        let rows = self.roster.len();
        let history = history.and_then(|file| History::from_bytes(file, self.members.len(), rows).ok());
        // No member is told the nonce, so none can know which rows its outliers are measured against.
        let seed = u64::from_le_bytes(std::array::from_fn(|at| self.publication.heads.nonce.0[at]));
        let examined = self.charter.everyone().iter().zip(&self.members).map(|(member, sealed)| {
            self.heads.examine(member, &sealed.values(0..rows), Records::from_fn(rows, |_| true), seed)
        });
        Watch::new(self.heads.clone(), examined.collect(), self.alerts.values(0..rows), history)
    }
}
