//! Trying a candidate on the applications in the recent decision log.

use bundle::{Bundle, BundleError, Overlay};
use charter::{Candidate, FieldValues, MemberSet};
use cluster::blocking;
use control::clock;
use decisions::recent::{self, Application};
use model::{offer::Action, scoring::Case};
use report::SwapSet;

use super::{attempt::Attempt, error::RunError};

const DAYS: usize = 7;
/// Of each token. It is enough for a share to within about 0.4%.
const MAX_APPLICATIONS: usize = 50_000;

impl Attempt<'_> {
    /// It reads both bundles, so it is done only for a charter that has a use for it. The logged actions
    /// would not do instead of the served version's: some are older versions', or were given in an outage.
    pub async fn swap_set(&self, candidate: &Candidate) -> Result<Option<SwapSet>, RunError> {
        let (hub, charter) = (&self.leader.hub, self.leader.hub.charter());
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
            Ok(bundle) => actions(bundle, applications.clone()).await,
            Err(BundleError::Store(error)) if !error.is_lost() => return Err(error.into()),
            // A new version is the way to replace a damaged one.
            Err(error) => {
                tracing::warn!(%error, "the served version cannot be read, so no actions are compared");
                return Ok(None);
            }
        };
        let candidate = Bundle::of_candidate(&hub.cache, charter, candidate.clone()).await?;
        Ok(SwapSet::new((version, &served), &actions(candidate, applications).await, tokens))
    }
}

/// What a gateway would do if every member were present. It refers a customer whom it does not know.
async fn actions(bundle: Bundle, applications: Vec<Application>) -> Vec<Action> {
    let sealed = Overlay::new(bundle.into()).snapshot().clone();
    let action = move |Application { customer, fields }: Application| {
        let (bundle, inputs) = (&sealed.bundle, sealed.inputs(sealed.row(customer)?));
        let value_of = |name: &str| fields.iter().find(|(given, _)| given == name).map(|&(_, value)| value);
        let values = FieldValues::new(&bundle.charter, value_of);
        let fields = values.of(&bundle.charter);
        let (embeddings, alerts) = (&inputs.embeddings(), inputs.alerts);
        let case = Case { embeddings, alerts, fields, missing: MemberSet::EMPTY, recently_present: false };
        Some(bundle.recipe.apply(&bundle.heads, &case, false)?.advice.action)
    };
    blocking(move || applications.into_iter().map(|it| action(it).unwrap_or(Action::Refer)).collect()).await
}
