//! Keeping the alerts' history in the bank's store, beside the version that it belongs to.
//!
//! A run starts from the history of the served version. So a rollback takes the history back too, and a
//! candidate that is never published leaves no mark on it.

use std::collections::BTreeSet;

use charter::{Manifest, Row};
use cluster::{blocking, store::unless_lost};
use commit::Clearance;
use data::Roster;
use model::alerts::History;
use rayon::prelude::*;

use super::{attachments, attempt::Attempt, error::RunError, labels::Pinned};

pub const KIND: &str = "alert-history";

impl Attempt<'_> {
    /// The history to compare this run's seals with, in the order of this run's roster. Its loss must not
    /// stop every later version, so an older one is used, or none, and the operator is warned.
    pub async fn alert_history(&self, pinned: &Pinned) -> Result<History, RunError> {
        let serving = self.leader.record().serving.clone();
        let mut found = None;
        for kept in serving.past.iter().chain(&serving.active).rev() {
            found = self.history_of(&kept.manifest, pinned).await?.map(|history| (kept.version, history));
            if found.is_some() {
                break;
            }
        }
        let version = found.as_ref().map(|&(version, _)| version);
        if version != serving.version() {
            let outcome = match version {
                Some(older) => format!("replays are sought against version {older}"),
                None => "earlier replays lose their alerts, and this run cannot find new ones".into(),
            };
            let warning = format!("its store has lost the served version's alert history, so {outcome}");
            tracing::warn!(warning, "the alert history is lost");
            self.warn(self.charter().bank(), warning).await;
        }
        let empty = || History::empty(self.layout.members().len(), pinned.roster.len());
        let mut history = found.map_or_else(empty, |(_, history)| history);
        if let Some(Clearance { member, customers, withdrawals }) = self.pinned(|run| run.cleared.clone()) {
            let rows: BTreeSet<_> = customers.iter().filter_map(|&id| pinned.roster.row(id)).collect();
            let is_chosen = |row| customers.is_empty() || rows.contains(&row);
            match withdrawals {
                true => history.clear_withdrawals(member, is_chosen),
                false => history.clear_alerts(member, is_chosen),
            }
        }
        Ok(history)
    }

    pub async fn keep_alert_history(&self, manifest: &Manifest, history: History) -> Result<(), RunError> {
        let file = blocking(|| history.into_bytes()).await;
        Ok(attachments::save(self.store(), KIND, manifest, file.into()).await?)
    }

    /// `None` if the history is lost, or the roster that says whose it is.
    async fn history_of(&self, manifest: &Manifest, pinned: &Pinned) -> Result<Option<History>, RunError> {
        let (store, contents) = (self.store(), &manifest.contents);
        let Some(file) = attachments::load(store, KIND, manifest).await? else { return Ok(None) };
        let (members, rows) = (contents.members.len(), manifest.customers as usize);
        let Ok(history) = blocking(move || History::from_bytes(&file, members, rows)).await else {
            return Ok(None);
        };
        let places = self.charter().members.iter().map(|member| contents.place(&member.name));
        let history = history.reseated(&places.collect::<Vec<_>>());
        if contents.roster == pinned.inputs.roster {
            return Ok(Some(history));
        }
        let Some(roster) = unless_lost(store.load(&bundle::folder(contents.run), contents.roster).await)?
        else {
            return Ok(None);
        };
        let (earlier, customers) = (Roster::from_bytes(roster)?, pinned.customers.clone());
        let reorder = move || {
            let rows = (0..customers.len() as u32).into_par_iter();
            history.reordered(&rows.map(|row| earlier.row(customers.customer(Row(row)))).collect::<Vec<_>>())
        };
        Ok(Some(blocking(reorder).await))
    }
}
