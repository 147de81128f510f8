//! Trying a candidate on the applications in the recent decision log.

use std::sync::Arc;

use bundle::{Bundle, BundleError, Overlay, Snapshot};
use charter::{Candidate, FieldValues, MemberSet};
use cluster::blocking;
use control::{clock, ledger::keys};
use decisions::recent::{self, Application};
use model::{offer::Action, scoring::Case};
use report::SwapSet;

use super::attempt::Attempt;
use crate::error::RunError;

const DAYS: usize = 7;
/// Of each token. It is enough for a share to within about 0.4%.
const MAX_APPLICATIONS: usize = 50_000;

impl Attempt<'_> {
    /// It reads both bundles, so it is done only for a charter that has a use for it. The logged actions
    /// would not do instead of the served version's: some are older versions', or were given in an outage.
    pub async fn swap_set(&self, candidate: &Candidate) -> Result<Option<SwapSet>, RunError> {
        let (hub, charter) = (&self.leader.hub, self.charter());
        let is_wanted =
            charter.gates.as_ref().is_some_and(|it| it.approval || it.max_changed_actions.is_some());
        let Some(served) = self.leader.record().serving.active.clone().filter(|_| is_wanted) else {
            return Ok(None);
        };
        let by_token = recent::sample(hub.store(), (clock::unix_ms(), DAYS), MAX_APPLICATIONS).await?;
        let tokens: Vec<_> = by_token.iter().map(|(token, sample)| (token.clone(), sample.len())).collect();
        let applications: Vec<_> = by_token.into_values().flatten().collect();
        if applications.is_empty() {
            return Ok(None);
        }
        let version = served.version;
        let served = match Bundle::load(&hub.cache, charter, served).await {
            Ok(bundle) => actions(self.on_the_same_data(bundle, candidate).await, applications.clone()).await,
            Err(BundleError::Store(error)) if !error.is_lost() => return Err(error.into()),
            // A new version is the way to replace a damaged one.
            Err(error) => {
                tracing::warn!(%error, "the served version cannot be read, so no actions are compared");
                return Ok(None);
            }
        };
        let candidate = Bundle::of_candidate(&hub.cache, charter, candidate.clone()).await?;
        let candidate = Arc::new(Snapshot::sealed(candidate.into()));
        Ok(SwapSet::new((version, &served), &actions(candidate, applications).await, tokens))
    }

    /// The served version at the last revision whose updates are all in the candidate's files. Later ones will be
    /// applied to the candidate too, so they must not count as changes. Entries that cannot be read are done without.
    async fn on_the_same_data(&self, served: Bundle, candidate: &Candidate) -> Arc<Snapshot> {
        let (hub, contents) = (&self.leader.hub, &candidate.manifest.contents);
        let head = keys::overlay(&hub.ledger).await.map(|(head, _)| head).unwrap_or_default();
        let contained =
            |name: &String| contents.place(name).map_or(u64::MAX, |it| contents.positions[it.index()]);
        let limits = Vec::from_iter(served.publication.manifest.contents.members.iter().map(contained));
        Overlay::within(served.into(), hub.store(), &head, &limits).await
    }
}

/// What a gateway would do if every member were present. It refers a customer whom it does not know.
async fn actions(snapshot: Arc<Snapshot>, applications: Vec<Application>) -> Vec<Action> {
    let action = move |Application { customer, fields, cutoff }: Application| {
        let (bundle, inputs) = (&snapshot.bundle, snapshot.inputs(snapshot.row(customer)?));
        let value_of = |name: &str| fields.iter().find(|(given, _)| given == name).map(|&(_, value)| value);
        let values = FieldValues::new(&bundle.charter, value_of);
        let fields = values.of(&bundle.charter);
        let (embeddings, alerts) = (&inputs.embeddings(), inputs.alerts);
        let case = Case { embeddings, alerts, fields, missing: MemberSet::EMPTY, recently_present: false };
        Some(bundle.recipe.at(cutoff).apply(&bundle.heads, &case, false)?.advice.action)
    };
    blocking(move || applications.into_iter().map(|it| action(it).unwrap_or(Action::Refer)).collect()).await
}
