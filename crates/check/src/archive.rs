//! What each panel should say about a customer, worked out from the bank's store. No gateway is asked,
//! and every bundle is checked against its members' signatures.

use std::collections::{BTreeMap, btree_map::Entry};

use anyhow::{Context, Result, ensure};
use bundle::{Bundle, History, Inputs, Snapshot, Timeline};
use charter::{
    Charter, CustomerId, FieldValues, LogCursor, MemberSet, Panel, Publication, Revision, Version,
};
use client::{Alert, AlertKind, Answer};
use cluster::{config::OperatorConfig, store::Store};
use control::{ledger::mirror::STALE_LEDGER, operator::Operator};
use model::{Drivers, alerts::Alerts};
use tokio::sync::Mutex;
use updates::LogView;

pub struct Archive {
    operator: Operator,
    store: Store,
    /// The versions that have been loaded. They stay, also once the cluster has retired them.
    loaded: Mutex<BTreeMap<Version, History>>,
}

/// What one version holds about its customers at one revision.
#[derive(Clone, Copy)]
pub struct Reference<'a> {
    snapshot: &'a Snapshot,
    /// The members that must be missing, because the version lacked updates that they had acknowledged.
    pub behind: MemberSet,
    /// The charter's, or the one that an answer is for.
    pub cutoff: f64,
}

impl<'a> Reference<'a> {
    /// `None` if there has been no such revision. Those before the version's first change are all alike.
    pub fn at(timeline: &'a Timeline, revision: Revision) -> Option<Self> {
        let snapshot = timeline.at(revision)?;
        let behind = if snapshot.revision == revision { snapshot.behind } else { MemberSet::EMPTY };
        Some(Self { snapshot, behind, cutoff: snapshot.bundle.charter.cutoff })
    }

    pub fn charter(&self) -> &'a Charter {
        &self.snapshot.bundle.charter
    }

    /// A copy that judges at the cut-off which this answer states, if it states one.
    #[must_use]
    pub fn at_cutoff_of(self, answer: &Answer) -> Self {
        Self { cutoff: answer.cutoff.unwrap_or(self.cutoff), ..self }
    }

    pub fn panels(&self) -> &'a [Panel] {
        self.snapshot.bundle.layout.panels()
    }

    /// What the heads give to the top layer, if the customer is on the roster.
    pub fn outputs(&self, customer: CustomerId, application: FieldValues) -> Option<Vec<f32>> {
        let inputs = self.inputs(customer)?;
        let Bundle { recipe, heads, charter, .. } = &*self.snapshot.bundle;
        Some(recipe.layer().outputs(heads, &inputs.embeddings(), application.of(charter), 1))
    }

    /// Under the anchored layer, the members that hold no record of the customer.
    pub fn unknown_to(&self, customer: CustomerId) -> MemberSet {
        self.inputs(customer).map(|inputs| inputs.alerts.unknown_to).unwrap_or_default()
    }

    /// The customer's alerts at this revision, and those that the application draws, in the order in which an answer lists them.
    pub fn alerts(&self, customer: CustomerId, application: FieldValues) -> Vec<Alert> {
        let Some(inputs) = self.inputs(customer) else { return Vec::new() };
        let Alerts { replay, anomaly, no_record, withdrawn, incomplete, out_of_range, unknown_to: _ } =
            self.snapshot.bundle.heads.alerts_with(inputs.alerts, application.of(self.charter()));
        let named = |(kind, members)| {
            self.charter().names(members).into_iter().map(move |member| Alert::at(&member, kind))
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
        let Bundle { recipe, heads, charter, .. } = &*self.snapshot.bundle;
        Some(recipe.layer().drivers(heads, &inputs.embeddings(), application.of(charter), risk))
    }

    /// The members that must be missing for this customer alone, because they had yet to answer for them.
    pub fn awaited(&self, customer: CustomerId) -> MemberSet {
        self.inputs(customer).map(|inputs| inputs.awaited).unwrap_or_default()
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
            loaded: Mutex::default(),
        })
    }

    /// The name of the label holder.
    pub fn bank(&self) -> &str {
        &self.operator.charter.label_holder
    }

    /// Keeps the versions in memory with their updates so far, so that their answers can be checked after they have
    /// been retired. That is the served one, and those that were preserved before.
    pub async fn preserve(&mut self) -> Result<()> {
        let served = self.newest().await?.context("no version is served")?;
        for version in self.loaded.get_mut().keys().copied().chain([served]).collect::<Vec<_>>() {
            self.timeline(version).await?;
        }
        Ok(())
    }

    pub(super) async fn banks_log(&self) -> Result<LogView> {
        LogView::read(&self.store, &LogCursor::EMPTY).await.context("cannot read the bank's log of updates")
    }

    /// It fails on a ledger that has gone back, by which a true answer would name a version that was never served.
    pub(super) async fn newest(&self) -> Result<Option<Version>> {
        let (record, is_stale) = self.operator.newest_record().await?;
        ensure!(!is_stale, STALE_LEDGER);
        Ok(record.serving.version())
    }

    /// `None` if the version is neither preserved nor kept by the cluster.
    pub(super) async fn timeline(&self, version: Version) -> Result<Option<Timeline>> {
        let (mut loaded, serving) = (self.loaded.lock().await, self.operator.record().await?.serving);
        if let Some(publication) =
            serving.past.into_iter().chain(serving.active).find(|it| it.version == version)
        {
            let cannot = || format!("cannot load version {version}");
            let history = match loaded.entry(version) {
                Entry::Occupied(history) => history.into_mut(),
                Entry::Vacant(place) => place.insert(self.load(publication).await.with_context(cannot)?),
            };
            history.load(self.operator.head().await?).await.with_context(cannot)?;
        }
        Ok(loaded.get(&version).map(|history| history.timeline().clone()))
    }

    async fn load(&self, publication: Publication) -> Result<History> {
        let bundle = Bundle::load(&self.store, &self.operator.charter, publication).await?;
        Ok(History::new(bundle.into(), &self.store))
    }
}
