//! A member's reports and its baseline, in its own store. No call from the bank deletes the baseline.

use anyhow::Context;
use charter::{Charter, Digest, RunId};
use cluster::{
    store::{Series, Store, unless_lost},
    wire,
};

use super::{
    Report,
    baseline::{Baseline, Usual},
};
use crate::error::TrainerError;

const KEPT_REPORTS: usize = 64;

pub struct History {
    store: Store,
    reports: Series,
    baseline: String,
}

impl History {
    /// Terms that change what honest towers send have a baseline of their own. The member has signed them.
    pub fn new(store: &Store, charter: &Charter) -> Self {
        let members = charter.names(charter.everyone());
        let terms = Digest::of_json(&(members, &charter.privacy, &charter.learning));
        let (reports, baseline) =
            (store.series("disclosure/reports"), format!("disclosure/baselines/{terms}"));
        Self { store: store.clone(), reports, baseline }
    }

    /// Of this run, or else of the latest.
    pub async fn report(&self, run: Option<RunId>) -> anyhow::Result<Report> {
        let filed = self.reports.list().await?;
        let latest = filed.last().map(|&(run, _)| RunId(run));
        let run = run.or(latest).context("this member's meter has yet to read any run")?;
        let report = self.merged(run, &filed).await?;
        report.with_context(|| {
            format!("there is no report on run {run}; only the last {KEPT_REPORTS} are kept")
        })
    }

    /// Lets later runs go further, by raising the baseline to the readings at which this one halted.
    /// Returns the columns that it raised.
    pub async fn accept(&self, report: &Report) -> anyhow::Result<Vec<String>> {
        let (mut baseline, mut raised) = (self.baseline().await?, Vec::new());
        for (name, column) in &report.columns {
            if let Some((usual, withheld)) = baseline.0.get_mut(name).zip(column.withheld) {
                usual.reading = usual.reading.max(withheld);
                raised.push(name.clone());
            }
        }
        self.store.put(&self.baseline, wire::json(&baseline)).await?;
        Ok(raised)
    }

    pub(crate) async fn baseline(&self) -> Result<Baseline, TrainerError> {
        let Some(json) = self.store.get(&self.baseline).await? else { return Ok(Baseline::default()) };
        wire::document(&json).map_err(|_| TrainerError::Damaged { key: self.baseline.to_string() })
    }

    /// Gives the columns that have no baseline yet their readings in this run, whose version the member signs.
    pub(crate) async fn extend_baseline(&self, run: RunId) -> Result<(), TrainerError> {
        let report = self.merged(run, &self.reports.list().await?).await?;
        let Some(Report { labels_worth: Some(labels), columns, .. }) = report else { return Ok(()) };
        let mut baseline = self.baseline().await?;
        let known = baseline.0.len();
        // A column that was empty or constant has shown nothing of what it will honestly reveal.
        for (name, column) in columns.into_iter().filter(|(_, column)| column.sent() > 1e-4) {
            baseline.0.entry(name).or_insert(Usual { reading: column.sent(), labels });
        }
        if baseline.0.len() > known {
            self.store.put(&self.baseline, wire::json(&baseline)).await?;
        }
        Ok(())
    }

    /// Merges a report into its run's. Two terms may do so at once, so each deletes only what it has read.
    pub(crate) async fn file(&self, report: Report) -> Result<(), TrainerError> {
        let (run, filed) = (report.run, self.reports.list().await?);
        let report = self.merged(run, &filed).await?.into_iter().fold(report, Report::merge);
        let merged = (run.0, self.reports.save(run.0, wire::json(&report)).await?);
        let (replaced, others): (Vec<_>, Vec<_>) = filed.into_iter().partition(|&(of, _)| of == run.0);
        let expired = others.into_iter().rev().skip(KEPT_REPORTS - 1);
        for (run, digest) in replaced.into_iter().chain(expired).filter(|&filed| filed != merged) {
            self.reports.delete(run, digest).await?;
        }
        Ok(())
    }

    async fn merged(&self, run: RunId, filed: &[(u64, Digest)]) -> Result<Option<Report>, TrainerError> {
        let mut parts = Vec::new();
        for &(_, digest) in filed.iter().filter(|&&(of, _)| of == run.0) {
            let json = unless_lost(self.reports.load(run.0, digest).await)?;
            parts.extend(json.and_then(|json| wire::document::<Report>(&json).ok()));
        }
        Ok(parts.into_iter().reduce(Report::merge))
    }
}
