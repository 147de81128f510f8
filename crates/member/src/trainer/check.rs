//! Holding a run's table to the served version's, so that a broken export is not published in silence.

use std::sync::Arc;

use charter::{Digest, RunId};
use cluster::{blocking, folders, wire};
use data::{Change, DataError, Profile};

use super::{
    ingest::Order,
    session::{Material, Session},
};
use crate::error::TrainerError;

/// The rest are only counted, and the member's own log has them all.
const MAX_LISTED: usize = 4;

impl Session {
    /// Files the table's profile for later runs, and compares it with the served version's. Returns
    /// the warnings, or halts the run on a breaking change that the order does not accept.
    pub async fn check(&self, material: Arc<Material>, order: &Order) -> Result<Vec<String>, TrainerError> {
        let name = profile_name((self.run, material.ingested.table));
        let profile = blocking(move || Profile::of(&material.preprocessing, &material.table)).await;
        self.store().put(&name, wire::json(&profile)).await?;
        // A table is only pinned once it has passed.
        let Some(served) = order.served.filter(|_| order.pinned.is_none()) else { return Ok(Vec::new()) };
        let served = self.store().get(&profile_name(served)).await?;
        let Some(served) = served.and_then(|json| wire::document(&json).ok()) else {
            return Ok(vec![
                "its data was not checked, as its store has lost the served version's profile".into(),
            ]);
        };

        let mut changes = profile.changes_since(&served, order.preprocessing.is_some());
        if self.member() == self.charter().bank() {
            // An amendment that makes a column an application field takes it out of the table.
            let fields = &self.charter().application;
            changes.retain(|change| !matches!(change, Change::ColumnGone(column) if fields.contains(column)));
        }
        for change in &changes {
            tracing::warn!(run = self.run.0, %change, "the data differs from the served version's");
        }
        let breaking = changes.iter().filter(|change| change.is_breaking()).map(Change::to_string);
        let breaking: Vec<_> = breaking.collect();
        if !breaking.is_empty() && !order.accept_change {
            return Err(DataError::Collapsed {
                member: self.charter().name(self.member()).into(),
                changes: summarise(&breaking),
            }
            .into());
        }
        let warning = |change: &Change| match change.is_breaking() {
            true => format!("{change}, which was accepted"),
            false => change.to_string(),
        };
        Ok(changes.iter().map(warning).collect())
    }
}

/// One line that is short enough for the ledger.
pub fn summarise(findings: &[String]) -> String {
    let (listed, rest) = findings.split_at(findings.len().min(MAX_LISTED));
    let rest = (!rest.is_empty()).then(|| format!("and {} more, which its trainer has logged", rest.len()));
    listed.iter().cloned().chain(rest).collect::<Vec<_>>().join("; ")
}

fn profile_name((run, table): (RunId, Digest)) -> String {
    format!("{}/{table}", folders::sealed(run, "profile"))
}
