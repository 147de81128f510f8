//! Trying a candidate on the applications in the recent decision log.

use std::sync::Arc;

use bundle::{Bundle, BundleError, Inputs, Overlay, Snapshot};
use charter::{Candidate, CustomerId, MemberSet};
use cluster::blocking;
use control::{
    clock,
    ledger::{keys, streams},
};
use decisions::{
    Witnessed,
    recent::{self, Application},
};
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
        let witnessed = self.witnessed().await?;
        let mut by_token =
            recent::sample(hub.store(), &witnessed, (clock::unix_ms(), DAYS), MAX_APPLICATIONS).await?;
        if by_token.is_empty() {
            return Ok(None);
        }
        let version = served.version;
        let served = match Bundle::load(&hub.cache, charter, served).await {
            Ok(bundle) => Some(self.on_the_same_data(bundle.into(), candidate).await),
            Err(BundleError::Store(error)) if !error.is_lost() => return Err(error.into()),
            Err(error) => {
                tracing::warn!(%error, "the served version cannot be read, so no actions are compared");
                None
            }
        };
        let candidate =
            Snapshot::sealed(Bundle::of_candidate(&hub.cache, charter, candidate.clone()).await?.into());
        Ok(blocking(move || {
            if let Some(served) = &served {
                for sample in by_token.values_mut() {
                    drop_outdated_products(sample, &served.latest.bundle, &candidate.bundle);
                    fill_new_fields(sample, &served.latest.bundle, &candidate.bundle);
                }
            }
            let both = |application: &Application| {
                let (served, customer) = (served.as_ref()?, application.customer);
                let before = action(&served.latest.bundle, &served.inputs(customer)?, application);
                let row = candidate.row(customer);
                if row.is_none() && served.will_be_added(customer) {
                    return None;
                }
                let after =
                    row.and_then(|row| action(&candidate.bundle, &candidate.inputs(row), application));
                // A gateway refers a customer whom it does not know.
                Some([before, after].map(|it| it.unwrap_or(Action::Refer)))
            };
            let newcomer = |application: &Application| {
                let served =
                    served.as_ref().filter(|it| embed_alike(&it.latest.bundle, &candidate.bundle))?;
                let customer = application.customer;
                let is_new = candidate.row(customer).is_none() && served.will_be_added(customer);
                let inputs = served.latest.inputs(served.latest.row(customer).filter(|_| is_new)?);
                let under =
                    |bundle: &Arc<Bundle>| action(bundle, &inputs, application).unwrap_or(Action::Refer);
                inputs.awaited.is_empty().then(|| [&served.latest.bundle, &candidate.bundle].map(under))
            };
            let newcomers = by_token
                .iter()
                .map(|(token, sample)| (token.clone(), sample.iter().filter_map(newcomer).collect()));
            let newcomers = Vec::from_iter(newcomers);
            let other_towers =
                served.as_ref().filter(|it| !embed_alike(&it.latest.bundle, &candidate.bundle));
            let is_untried = |application: &&Application| {
                other_towers.is_some_and(|served| {
                    candidate.row(application.customer).is_none()
                        && served.will_be_added(application.customer)
                })
            };
            let untried = by_token
                .iter()
                .map(|(token, sample)| (token.clone(), sample.iter().filter(is_untried).count()));
            let untried = untried.filter(|&(_, count)| count > 0).collect();
            let among = |is_chosen: &dyn Fn(&&Application) -> bool| {
                let pairs = |sample: &Vec<Application>| sample.iter().filter(is_chosen).map(both).collect();
                SwapSet::new(
                    version,
                    &Vec::from_iter(by_token.iter().map(|(token, it)| (token.clone(), pairs(it)))),
                )
            };
            let of_product =
                |name: &String| Some((name.clone(), among(&|it| it.product.as_ref() == Some(name))?));
            let products = candidate.bundle.charter.products.keys().filter_map(of_product).collect();
            among(&|_| true).map(|it| SwapSet { untried, products, ..it.with_newcomers(&newcomers) })
        })
        .await)
    }

    /// Which streams the ledger knows. A sample can do without their counts, so no gateway is asked.
    async fn witnessed(&self) -> Result<Witnessed, RunError> {
        let (ledger, identity) = (&self.leader.hub.ledger, Some(self.leader.hub.node.identity.clone()));
        let begun = streams::names(ledger).await?.iter().filter_map(|name| name.parse().ok()).collect();
        // This is read before the lists, since it is written after them.
        let is_adopted = streams::is_adopted(ledger).await?;
        let lists = streams::lists(ledger).await?.into_iter().map(|(day, (list, _))| (day, list)).collect();
        Ok(Witnessed { begun, lists, is_adopted, identity, ..Witnessed::default() })
    }

    /// Entries that cannot be read are done without.
    async fn on_the_same_data(&self, served: Arc<Bundle>, candidate: &Candidate) -> SameData {
        let (hub, contents) = (&self.leader.hub, &candidate.manifest.contents);
        let head = keys::overlay(&hub.ledger).await.map(|(head, _)| head).unwrap_or_default();
        let contained =
            |name: &String| contents.place(name).map_or(u64::MAX, |it| contents.positions[it.index()]);
        let limits = Vec::from_iter(served.publication.manifest.contents.members.iter().map(contained));
        let earlier = Overlay::within(served.clone(), hub.store(), &head, &limits).await;
        let latest = match earlier.revision >= head.revision {
            true => earlier.clone(),
            false => Overlay::within(served, hub.store(), &head, &vec![u64::MAX; limits.len()]).await,
        };
        SameData { latest, earlier, limits }
    }
}

/// The served version with the updates that are in the candidate's tables. Later ones will be applied to the candidate
/// too, so they must not count as changes.
struct SameData {
    latest: Arc<Snapshot>,
    /// The last revision at which no member had passed its table. It lacks what the others sent after the first did.
    earlier: Arc<Snapshot>,
    /// By member, the position that its table contains.
    limits: Vec<u64>,
}

impl SameData {
    /// Whether the bank has sent a row since its table, which gives the customer a place in the candidate too.
    fn will_be_added(&self, customer: CustomerId) -> bool {
        let bank = self.latest.bundle.charter.bank().index();
        self.latest
            .row(customer)
            .is_some_and(|row| self.latest.inputs(row).positions[bank] > Some(self.limits[bank]))
    }

    /// Each member's latest row if its table contains that, and otherwise its earlier one. `None` if there is no such row,
    /// or the customer is no longer served.
    fn inputs(&self, customer: CustomerId) -> Option<Inputs> {
        let mut inputs = self.latest.inputs(self.latest.row(customer)?);
        let earlier = self.earlier.row(customer).map(|row| self.earlier.inputs(row));
        let mut contributions = Vec::new();
        for (member, (at, &limit)) in
            self.latest.bundle.charter.everyone().iter().zip(self.limits.iter().enumerate())
        {
            // A withdrawal has no position, so it may be a later update if the member had a row before.
            let had_a_row = earlier.as_ref().is_some_and(|it| it.positions[at].is_some());
            let is_later = inputs.positions[at].map_or(had_a_row, |position| position > limit);
            if is_later || inputs.awaited.contains(member) {
                let earlier = earlier.as_ref().filter(|it| !it.awaited.contains(member))?;
                contributions.extend(earlier.embeddings()[at]);
                inputs.alerts = earlier.alerts;
            } else {
                contributions.extend(inputs.embeddings()[at]);
            }
        }
        inputs.contributions = contributions;
        Some(inputs)
    }
}

/// Whether a row has the same embeddings in both.
fn embed_alike(served: &Bundle, candidate: &Bundle) -> bool {
    let [ours, theirs] = [served, candidate].map(|it| {
        let contents = &it.publication.manifest.contents;
        let widths = it.charter.everyone().iter().map(|member| it.heads.layout().embedding_bytes(member));
        (&contents.towers, &contents.preprocessing, it.charter.privacy.disclosure, Vec::from_iter(widths))
    });
    ours == theirs
}

/// Once a token has sent a field that only the candidate reads, its applications without it are taken to be from before
/// the amendment, and get the median. Those of a token that has never sent it stay incomplete, as its next ones would be.
fn fill_new_fields(sample: &mut [Application], served: &Bundle, candidate: &Bundle) {
    for name in candidate.charter.application.iter().filter(|&it| !served.charter.application.contains(it)) {
        let has_it = |application: &Application| application.fields.iter().any(|(given, _)| given == name);
        if let Some(median) = candidate.heads.median_of(name).filter(|_| sample.iter().any(has_it)) {
            sample.iter_mut().filter(|it| !has_it(it)).for_each(|it| it.fields.push((name.clone(), median)));
        }
    }
}

/// Leaves out the logged applications that no client would send again. Those are the ones that the served version would
/// reject and, if the sample shows that products are being named for the candidate, the ones that name none.
fn drop_outdated_products(sample: &mut Vec<Application>, served: &Bundle, candidate: &Bundle) {
    let has_begun = !candidate.charter.products.is_empty() && sample.iter().any(|it| it.product.is_some());
    sample.retain(|it| it.is_offered_by(&served.charter) && (it.product.is_some() || !has_begun));
}

/// What a gateway would do if every member were present. A request's own cut-off counts only if the charter allows it.
fn action(bundle: &Bundle, inputs: &Inputs, application: &Application) -> Option<Action> {
    let (values, cutoff) =
        application.is_offered_by(&bundle.charter).then(|| application.under(&bundle.charter))?;
    let fields = values.of(&bundle.charter);
    let (embeddings, alerts) = (&inputs.embeddings(), inputs.alerts);
    let case = Case { embeddings, alerts, fields, missing: MemberSet::EMPTY, recently_present: false };
    Some(bundle.recipe.at(fields, cutoff).apply(&bundle.heads, &case, false)?.advice.action)
}
