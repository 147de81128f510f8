//! What each panel should say about a customer, worked out from the bank's store. No gateway is asked,
//! and every bundle is checked against its members' signatures.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result};
use bundle::{Bundle, Inputs, Overlay, Snapshot};
use charter::{Charter, CustomerId, FieldValues, Panel, Publication, Version};
use client::{Alert, AlertKind};
use cluster::{cache::Cache, config::OperatorConfig, store::Store};
use control::operator::Operator;
use model::{Drivers, alerts::Alerts};

pub struct Archive {
    operator: Operator,
    store: Store,
    preserved: BTreeMap<Version, Arc<Reference>>,
}

/// What one version holds about its customers.
pub struct Reference {
    snapshot: Arc<Snapshot>,
    pub charter: Charter,
    /// The bench is last.
    pub panels: Vec<Panel>,
}

impl Reference {
    /// One for each panel, if the customer is on the roster.
    pub fn risks(&self, customer: CustomerId, application: FieldValues) -> Option<Vec<f32>> {
        let inputs = self.inputs(customer)?;
        Some(self.snapshot.bundle.heads.risks(&inputs.embeddings(), application.of(&self.charter), 1))
    }

    /// The alerts that were published with the version, and those that the application draws, in the order in which an answer lists them.
    pub fn alerts(&self, customer: CustomerId, application: FieldValues) -> Vec<Alert> {
        let Some(inputs) = self.inputs(customer) else { return Vec::new() };
        let Alerts { replay, anomaly, no_record, withdrawn, incomplete, out_of_range } =
            self.snapshot.bundle.heads.alerts_with(inputs.alerts, application.of(&self.charter));
        let named = |(kind, members)| {
            self.charter.names(members).into_iter().map(move |member| Alert::at(&member, kind))
        };
        [(AlertKind::Replay, replay), (AlertKind::Anomaly, anomaly), (AlertKind::NoRecord, withdrawn)]
            .into_iter()
            .flat_map(named)
            .chain(
                (no_record && withdrawn.is_empty())
                    .then_some(Alert { member: None, kind: AlertKind::NoRecord }),
            )
            .chain(incomplete.then_some(Alert { member: None, kind: AlertKind::Incomplete }))
            .chain(out_of_range.then_some(Alert { member: None, kind: AlertKind::Anomaly }))
            .collect()
    }

    /// How the members and the fields drove this customer's `risk`.
    pub fn drivers(&self, customer: CustomerId, application: FieldValues, risk: f64) -> Option<Drivers> {
        let inputs = self.inputs(customer)?;
        Some(self.snapshot.bundle.heads.drivers(&inputs.embeddings(), application.of(&self.charter), risk))
    }

    fn inputs(&self, customer: CustomerId) -> Option<Inputs> {
        Some(self.snapshot.inputs(self.snapshot.row(customer)?))
    }
}

impl Archive {
    pub fn open(config: &OperatorConfig) -> Result<Self> {
        Ok(Self {
            operator: Operator::new(config)?,
            store: Store::open(&config.store)?,
            preserved: BTreeMap::new(),
        })
    }

    /// Keeps the served version in memory, so that its answers can be checked after it has been retired.
    pub async fn preserve(&mut self) -> Result<()> {
        let served = self.operator.record().await?.serving.active.context("no version is served")?;
        self.preserved.insert(served.version, self.load(served).await?);
        Ok(())
    }

    pub(super) async fn newest(&self) -> Result<Option<Version>> {
        Ok(self.operator.record().await?.serving.version())
    }

    /// `None` if the version is neither preserved nor kept by the cluster.
    pub(super) async fn reference(&self, version: Version) -> Result<Option<Arc<Reference>>> {
        if let Some(preserved) = self.preserved.get(&version) {
            return Ok(Some(preserved.clone()));
        }
        let serving = self.operator.record().await?.serving;
        let mut served = serving.past.into_iter().chain(serving.active);
        let Some(publication) = served.find(|served| served.version == version) else { return Ok(None) };
        self.load(publication).await.map(Some).with_context(|| format!("cannot load version {version}"))
    }

    async fn load(&self, publication: Publication) -> Result<Arc<Reference>> {
        let disk = tempfile::tempdir()?;
        let cache = Cache::open(disk.path(), self.store.clone())?;
        let bundle = Bundle::load(&cache, &self.operator.charter, publication).await?;
        Ok(Arc::new(Reference {
            charter: bundle.charter.clone(),
            panels: bundle.layout.panels().to_vec(),
            snapshot: Overlay::new(bundle.into()).snapshot().clone(),
        }))
    }
}
