//! The reports in the bank's store: one for each version, and one for each rejected candidate.
//! The ledger's record says which stand, so finding one never takes a listing.

use std::{collections::BTreeMap, fmt};

use charter::{Digest, RunId, Version};
use cluster::{
    folders::{delete_where, number_at},
    ledger::Ledger,
    store::{Store, StoreError, unless_lost},
    wire,
};
use commit::{Approval, Job, Record, ReportEntry, StoredReport};
use futures::{StreamExt, TryStreamExt, stream};
pub use report::{Assumptions, Baseline, Headline, Report};

use crate::ledger::keys;

/// Followed by `<run>/<digest>`.
const FOLDER: &str = "reports";
/// Followed by a version: its [`Baseline`]. These are tiny, and are never deleted, so that they last as long as the log.
const BASELINES: &str = "baselines";
/// Followed by a version: its [`Approval`]. These are never deleted either.
const APPROVALS: &str = "approvals";
const PARALLEL_READS: usize = 8;

#[derive(Clone, Copy, Debug)]
pub enum Which {
    Version(Version),
    /// A candidate that waits for approval, or was rejected, has no version number, so it goes by its run.
    Run(RunId),
}

impl fmt::Display for Which {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Version(version) => write!(f, "version {version}"),
            Self::Run(run) => write!(f, "run {run}"),
        }
    }
}

#[derive(Clone)]
pub struct Reports {
    ledger: Ledger,
    store: Store,
}

impl Reports {
    pub fn new(ledger: Ledger, bank_store: Store) -> Self {
        Self { ledger, store: bank_store }
    }

    /// Newest first.
    pub async fn list(&self) -> anyhow::Result<Vec<Headline>> {
        Ok(self.all().await?.iter().map(Report::headline).collect())
    }

    /// Newest first.
    pub async fn all(&self) -> anyhow::Result<Vec<Report>> {
        let entries = keys::record(&self.ledger).await?.0.reports.into_iter().rev();
        let reports = stream::iter(entries).map(|entry| self.read(entry)).buffered(PARALLEL_READS);
        Ok(reports.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// [`Report::page`] renders it. There is none if it was never made, is too old, or is lost.
    pub async fn get(&self, which: Which) -> anyhow::Result<Option<Report>> {
        let (record, _) = keys::record(&self.ledger).await?;
        let held = record.active_run().filter(|run| run.is_held()).and_then(|run| {
            Some(ReportEntry { run: run.id, job: run.job, version: None, stored: run.report? })
        });
        let entry = match which {
            Which::Run(run) => record.reports.iter().chain(&held).find(|entry| entry.run == run),
            Which::Version(version) => record.report_on(version),
        };
        let Some(&entry) = entry else { return Ok(None) };
        let approval = match entry.version {
            Some(version) => self.store.get_json(&format!("{APPROVALS}/{version}")).await?,
            None => None,
        };
        Ok(self.read(entry).await?.map(|report| Report { approval, ..report }))
    }

    /// The baseline of every version that held customers out, for the whole book or for one product.
    pub async fn baselines(&self, product: Option<&str>) -> anyhow::Result<BTreeMap<Version, Baseline>> {
        let mut baselines = BTreeMap::new();
        for name in self.store.list(BASELINES).await? {
            let version = name.rsplit('/').next().and_then(|leaf| leaf.split('-').next()?.parse().ok());
            if let Some(version) = version.map(Version).filter(|&it| name == baseline_name(it, product)) {
                baselines.extend(self.store.get_json(&name).await?.map(|baseline| (version, baseline)));
            }
        }
        // The newest baselines may still be only in their reports.
        for entry in keys::record(&self.ledger).await?.0.reports {
            if entry.version.is_some_and(|version| !baselines.contains_key(&version)) {
                let mut of_report = baselines_in(&self.store, entry.stored).await?;
                baselines.extend(entry.version.zip(of_report.remove(&product.map(String::from))));
            }
        }
        Ok(baselines)
    }

    async fn read(&self, entry: ReportEntry) -> anyhow::Result<Option<Report>> {
        let ReportEntry { run, job, version, stored } = entry;
        let json = unless_lost(self.store.load(&folder(stored.run), stored.digest).await)?;
        let Some(json) = json else { return Ok(None) };
        let mut report = Report { run, job, version, ..serde_json::from_slice(&json)? };
        // A rollback repeats the figures of the version that it returns to, but it has met no gate.
        if matches!(job, Job::Rollback { .. }) {
            report.checks.clear();
            report.products.values_mut().for_each(|product| product.checks.clear());
        }
        Ok(Some(report))
    }
}

/// The report stands only once the record's index names it.
pub async fn save(store: &Store, report: &Report) -> Result<StoredReport, StoreError> {
    Ok(StoredReport { run: report.run, digest: store.save(&folder(report.run), wire::json(report)).await? })
}

/// This must be done before the version is served.
pub async fn keep_approval(store: &Store, version: Version, approval: &Approval) -> Result<(), StoreError> {
    store.put(&format!("{APPROVALS}/{version}"), wire::json(approval)).await
}

/// A product's name may hold any letters, so its digest stands for it.
fn baseline_name(version: Version, product: Option<&str>) -> String {
    let suffix = product.map(|name| format!("-{}", Digest::of(name.as_bytes())));
    format!("{BASELINES}/{version}{}", suffix.unwrap_or_default())
}

/// A report's baselines, by product, and under `None` for the whole book.
async fn baselines_in(
    store: &Store,
    report: StoredReport,
) -> Result<BTreeMap<Option<String>, Baseline>, StoreError> {
    let json = unless_lost(store.load(&folder(report.run), report.digest).await)?;
    let Some(report) = json.and_then(|json| serde_json::from_slice::<Report>(&json).ok()) else {
        return Ok(BTreeMap::new());
    };
    let products = report.products.into_iter().map(|(name, product)| (Some(name), product.figures));
    let all = products.chain([(None, report.figures)]);
    Ok(all.filter_map(|(product, figures)| Some((product, figures?.baseline?))).collect())
}

/// Deletes whatever the runs up to the record's last have stored, unless its index names it. The served
/// version's baseline is first copied out of its report.
pub async fn prune(store: &Store, record: &Record) -> Result<(), StoreError> {
    if let Some(version) = record.serving.version()
        && let Some(entry) = record.report_on(version)
    {
        for (product, baseline) in baselines_in(store, entry.stored).await? {
            // Ignore a failure: if the store is full, the deletions below matter all the more.
            store.put(&baseline_name(version, product.as_deref()), wire::json(&baseline)).await.ok();
        }
    }
    let name = |entry: &ReportEntry| format!("{}/{}", folder(entry.stored.run), entry.stored.digest);
    let indexed: Vec<_> = record.reports.iter().map(name).collect();
    let has_ended = |name: &str| number_at(name, 1).is_some_and(|run| run <= record.last_run().0);
    delete_where(store, FOLDER, |name| has_ended(name) && !indexed.iter().any(|kept| kept == name)).await
}

fn folder(run: RunId) -> String {
    format!("{FOLDER}/{run}")
}
