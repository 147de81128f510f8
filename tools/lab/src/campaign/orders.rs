//! The operator's side of a campaign: one run after another, each held to the model that it must give.

use std::{collections::BTreeMap, convert::Infallible};

use anyhow::{Context, Result, ensure};
use charter::{Digest, Version};
use check::Archive;
use commit::Job;
use control::operator::Operator;
use rand::{Rng, RngExt};
use tokio::time::{sleep, timeout};

use super::{PATIENCE, POLL, wait_until};

/// Two models, so that an answer under the wrong version is also a wrong answer.
const TRAININGS: [Job; 2] = [Job::Train { epochs: Some(4) }, Job::Train { epochs: Some(12) }];
pub const KEEP_VERSIONS: u64 = 2;

pub struct Orders {
    operator: Operator,
    pub archive: Archive,
    /// What each training gave before there were any faults.
    calm: Vec<Digest>,
    pub published: BTreeMap<Version, Digest>,
}

impl Orders {
    pub async fn in_the_calm(operator: Operator, archive: Archive) -> Result<Self> {
        let mut orders = Self { operator, archive, calm: Vec::new(), published: BTreeMap::new() };
        for job in TRAININGS {
            let (_, digest) = orders.carry_out(job).await?;
            orders.calm.push(digest);
        }
        Ok(orders)
    }

    /// Has one job carried out, and says which it was and what it published.
    pub async fn give_one(&mut self, rng: &mut impl Rng) -> Result<(Job, Version)> {
        let newest_first: Vec<_> =
            self.published.iter().rev().map(|(&version, &digest)| (version, digest)).collect();
        let (job, expected) = match rng.random_range(0..4) {
            0 => (Job::Refresh, newest_first[0].1),
            1 => (Job::Rollback { to: newest_first[1].0 }, newest_first[1].1),
            other => (TRAININGS[other - 2], self.calm[other - 2]),
        };
        let (version, digest) = self.carry_out(job).await?;
        ensure!(version > newest_first[0].0, "{job:?} published version {version}, which is no higher");
        ensure!(
            digest == expected,
            "{job:?} gave the model {digest}, and without faults it gives {expected}"
        );
        Ok((job, version))
    }

    async fn carry_out(&mut self, job: Job) -> Result<(Version, Digest)> {
        let run = timeout(PATIENCE, self.operator.run(job, |_| ())).await;
        let published = run.with_context(|| format!("{job:?} is stuck"))??;
        wait_until("the stores give the new version", async || self.archive.preserve().await.is_ok()).await?;
        self.published.insert(published.version, published.model_digest);
        Ok((published.version, published.model_digest))
    }
}

/// Returns only if the ledger shows the served version falling, or the committed step within a run.
pub async fn watch(operator: &Operator) -> Result<Infallible> {
    let (mut served, mut committed) = (None, None);
    loop {
        if let Ok(record) = operator.record().await {
            let (version, step) =
                (record.serving.version(), record.runs.last().map(|run| (run.id, run.committed_step())));
            ensure!(version >= served, "the served version fell from {served:?} to {version:?}");
            ensure!(step >= committed, "the committed step fell from {committed:?} to {step:?}");
            (served, committed) = (version, step);
        }
        sleep(POLL).await;
    }
}
