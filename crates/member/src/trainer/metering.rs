//! Where a term consults the disclosure meter.

use std::sync::Arc;

use charter::{Digest, Row, RunId};
use cluster::{blocking, folders};
use model::{Towers, meter::SAMPLE_ROWS};

use super::session::{Material, Session};
use crate::{
    disclosure::{Guard, History, Population, Report},
    error::TrainerError,
};

/// Readings on fewer customers than this are too high by chance to make a baseline.
const MIN_BASELINE_ROWS: usize = SAMPLE_ROWS / 4;

/// Whose values are about to be sent. The bank chooses who is in each group, so each is sampled apart.
#[derive(Clone, Copy)]
enum Group {
    Labelled,
    Refit,
    Everyone,
}

impl Session {
    pub fn history(&self) -> History {
        History::new(self.store(), self.charter())
    }

    /// There is none at the bank, whose own values never leave it.
    pub async fn training_guard(&self) -> Result<Option<Guard>, TrainerError> {
        self.guard(Group::Labelled, true).await
    }

    /// Reads towers that are about to be frozen, and halts the run if their values may not be sent.
    /// `earlier` is the run that they come from, unless this one trained them.
    pub async fn allow_frozen(
        &self,
        towers: &Arc<Towers>,
        digest: Digest,
        earlier: Option<RunId>,
    ) -> Result<(), TrainerError> {
        let material = self.material()?;
        // Towers that have passed on this very roster can only read higher through the member's own data.
        let pass =
            |run| format!("{}/{}", folders::sealed(run, "metered"), digest.then(material.roster_digest));
        let has_passed = match earlier {
            Some(run) => self.store().get(&pass(run)).await?.is_some(),
            None => false,
        };
        let plan = material.plan(self.charter()).ok();
        let usual_epochs = |rows| model::Plan::new(self.charter(), rows, None).epochs;
        let full_length =
            plan.as_ref().filter(|plan| earlier.is_none() && plan.epochs >= usual_epochs(plan.rows));
        let labels_worth = full_length.map(|plan| (plan.rows as f64 * plan.information) as f32);

        let (mut report, mut verdict) = (None::<Report>, Ok(()));
        for group in plan.map(|_| Group::Refit).into_iter().chain([Group::Everyone]) {
            let Some(mut guard) = self.guard(group, !has_passed).await? else { return Ok(()) };
            let (towers, run) = (towers.clone(), self.run);
            let (allowed, part) = blocking(move || (guard.allow_frozen(&towers), guard.report(run))).await;
            (report, verdict) = (Some(report.into_iter().fold(part, Report::merge)), verdict.and(allowed));
        }
        if let Some(report) = report {
            let labels_worth = labels_worth.filter(|_| report.customers >= MIN_BASELINE_ROWS);
            self.history().file(Report { labels_worth, ..report }).await?;
        }
        verdict?;
        Ok(self.store().put(&pass(self.run), Default::default()).await?)
    }

    async fn guard(&self, group: Group, holds_to_baseline: bool) -> Result<Option<Guard>, TrainerError> {
        if self.member() == self.charter().bank() {
            return Ok(None);
        }
        let baseline = if holds_to_baseline { self.history().baseline().await? } else { Default::default() };
        let (home, material) = (self.home.clone(), self.material()?);
        let refit = match group {
            Group::Refit => material.labelled.rows(&material.plan(self.charter())?.refit_positions()),
            Group::Labelled | Group::Everyone => Vec::new(),
        };
        let guard = move || {
            let Material { roster, labelled, preprocessing, table, .. } = &*material;
            let (rows, row): (_, &dyn Fn(usize) -> Row) = match group {
                Group::Labelled => (labelled.count(), &|at| labelled.rows(&[at as u32])[0]),
                Group::Refit => (refit.len(), &|at| refit[at]),
                Group::Everyone => (roster.len(), &|at| Row(at as u32)),
            };
            Guard::new(
                &Population { roster, preprocessing, table, rows, row },
                &home.secret,
                &home.budgets,
                &baseline,
            )
        };
        Ok(Some(blocking(guard).await?))
    }
}
