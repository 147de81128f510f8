//! `POST /v1/erasures`: the bank signs an erasure, which says where it falls in each member's log.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use axum::http::StatusCode;
use bundle::entries::Shelf;
use charter::{CustomerId, CustomerKey, Digest, Erasure, ErasureBounds};
use cluster::{blocking, folders, store::unless_lost, tables::new_keys::NewKeys};
use commit::overlay::Head;
use data::IdRewriter;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;
use updates::{Submission, repair::LostErasure};

use super::{
    Intake,
    repairs::refusal_of_repair,
    request::{Posted, Refusal, conflict, malformed, unavailable},
};
use crate::{embedder::Home, timers};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Erasures {
    customer_ids: Vec<CustomerId>,
}

/// One customer who is to be erased, under each ID that may name them.
///
/// The table's `id_form` says what the bank's ID means now. A kept version may be from before that form, and an erasure
/// must hold there too, so the ID is also erased as it was written. A run that is under way may have yet another form.
#[derive(Clone)]
struct Named {
    written: CustomerId,
    /// Their keys under the other forms.
    others: Vec<CustomerKey>,
}

impl Named {
    fn keys(&self) -> impl Iterator<Item = CustomerKey> {
        std::iter::once(self.written.key()).chain(self.others.iter().copied())
    }
}

impl Intake {
    pub async fn take_erasures(&self, posted: &Posted<'_>) -> Result<Value, Refusal> {
        if !self.home.is_bank {
            return Err(Refusal(StatusCode::FORBIDDEN, "only the bank can erase a customer".into()));
        }
        // No version can be made until the bank has repaired a loss, so an erasure cannot wait for one then.
        let is_urgent = posted.repair_after.is_some() || self.home.log.index().gap().is_some();
        if self.home.served_version().is_none() && !is_urgent {
            return Err(self.no_version().await);
        }
        let tenure = self.prepare_to_write(posted.repair_after.is_some()).await?;
        let form = self.description().await?.id_rewriter();
        let (body, parser) = (posted.body.clone(), self.parsers.clone().acquire_owned().await);
        let (mut ids, digest) = blocking(move || {
            let (_parser, ids) = (parser, parse(&body, &form)?);
            // Two clients may write the same list as different JSON.
            let digest = Digest::of(&Vec::from_iter(ids.iter().flat_map(|it| it.written.key().0)));
            Ok((ids, digest))
        })
        .await?;

        let (mut bounds, added) = tokio::join!(self.bounds_of_members(), self.add_other_keys(&mut ids));
        added.map_err(unavailable)?;
        let keys = Vec::from_iter(ids.iter().flat_map(Named::keys));
        let Some(after) = posted.repair_after else {
            let rows = ids.len();
            let position =
                self.commit(posted, self.erasure([posted.id, digest], keys, bounds, None), tenure).await?;
            return Ok(json!({ "rows": rows, "position": position, "unknown": self.unknown(ids).await }));
        };
        // A repaired erasure was first made long ago, so it ends no member's row. Those served since may be later.
        bounds.values_mut().for_each(|it| it.ends = 0);
        self.home.log.look().await.map_err(unavailable)?;
        let lost = self.home.log.lost_erasure(self.home.node.identity.name(), after, posted.first_at);
        let lost = lost.map_err(refusal_of_repair)?;
        let (home, listed) = (self.home.clone(), ids.clone());
        let (lost, (due, dated)) =
            blocking(move || sort_out(&home, &lost, &listed).map(|it| (lost, it))).await?;
        self.home.log.store_erasures(dated).await.map_err(unavailable)?;
        let rows = ids.iter().filter(|it| it.keys().any(|key| due.contains(&key))).count();
        let erasure = self.erasure([posted.id, digest], due.into_iter().collect(), bounds, Some(&lost));
        let position = match rows {
            0 => self.home.log.index().cursor().position(),
            _ => self.commit(posted, erasure, tenure).await?,
        };
        Ok(json!({ "rows": rows, "position": position, "unknown": self.unknown(ids).await }))
    }

    /// Adds these customers' keys under the served version's form, and those that a later run with another form gives them.
    async fn add_other_keys(&self, ids: &mut [Named]) -> anyhow::Result<()> {
        let (store, mut new) = (&self.home.store, HashMap::<_, Vec<_>>::new());
        // An erasure needs no version, which a store that is an old copy may lack.
        let served =
            async { Some(self.home.versions.get(&self.home.served_version()?).await.ok()?.contents.run) };
        let served = served.await;
        if let Some(run) = served
            && let Some(form) = store.get_json::<IdRewriter>(&folders::sealed(run, "id-form")).await?
        {
            for id in &mut *ids {
                let key = form.rewrite(id.written).ok().flatten().map(|it| it.key());
                id.others.extend(key.filter(|key| id.keys().all(|it| it != *key)));
            }
        }
        for list in NewKeys::latest(store).await? {
            if served < Some(list.run) {
                let pairs = unless_lost(list.of(store, ids.iter().flat_map(Named::keys).collect()).await)?;
                pairs
                    .into_iter()
                    .flatten()
                    .for_each(|[served, key]| new.entry(served).or_default().push(key));
            }
        }
        for id in ids.iter_mut().filter(|_| !new.is_empty()) {
            let keys = BTreeSet::from_iter(id.keys().filter_map(|key| new.get(&key)).flatten().copied());
            id.others.extend(&keys - &id.keys().collect());
        }
        Ok(())
    }

    /// Makes the submission of an erasure, which may repair a `lost` one.
    fn erasure(
        &self,
        id_and_body: [Digest; 2],
        customers: Vec<CustomerKey>,
        members: BTreeMap<String, ErasureBounds>,
        lost: Option<&LostErasure>,
    ) -> Submission {
        let home = self.home.clone();
        Submission::erasing(id_and_body, customers, lost, move |name, customers, own, origin| {
            let mut bounds = members.clone();
            bounds.insert(home.node.identity.name().into(), own);
            Erasure::sign_at(Some(origin), name, customers, bounds, &home.secret)
        })
    }

    /// How far each member of the served version has been served. The pings may be old, or may not reach this embedder, so
    /// the newest entry in the bank's store counts too.
    ///
    /// No bound has an `after`, since a member's positions come from its own clock and cannot show which came first.
    async fn bounds_of_members(&self) -> BTreeMap<String, ErasureBounds> {
        let mut furthest = self.home.gateways().furthest.subscribe();
        let is_pinged = timeout(timers::PING_AWAITED_FOR, furthest.changed()).await.is_ok();
        let (shelf, keys) = (Shelf(self.home.store.clone()), std::slice::from_ref(&self.home.key));
        let stored = match shelf.later_than(Head::default(), keys).await {
            Ok(head) => head.summary,
            // An erasure must not wait for a lost entry. A bound that is too low withholds a row that it would have ended.
            Err(error) => {
                tracing::warn!(%error, "cannot read what has been served, so this erasure goes by the pings alone");
                Default::default()
            }
        };
        let pinged = furthest.borrow();
        let bounds = |member: &String| {
            let ends = pinged.of(member).position().max(stored.floor(member).position());
            (member.clone(), ErasureBounds { ends, after: None })
        };
        // Just after a switch, the newest entry may still have a member that the served version lacks.
        let is_current = is_pinged
            && pinged.contents.is_some()
            && stored.cursors.keys().all(|&version| version <= pinged.version);
        let others = stored.floors.keys().filter(|_| !is_current);
        // During a switch, a gateway that has yet to read of its end may still name a member that has left.
        let is_switching = is_pinged && (pinged.decided.is_some() || pinged.contents.is_none());
        let stays = |member: &&String| !is_switching || self.home.node.charter.member(member).is_some();
        pinged.cursors.keys().chain(others).filter(stays).map(bounds).collect()
    }

    /// The IDs that the served version and the log do not know. They are erased anyway, since another version may have
    /// them.
    async fn unknown(&self, ids: Vec<Named>) -> Vec<CustomerId> {
        let (home, Some(version)) = (self.home.clone(), self.home.served_version()) else {
            return Vec::new();
        };
        let Ok((_, table)) = home.versions.with_table(&version).await else { return Vec::new() };
        blocking(move || {
            let unknown = home.with_index(ids, |index, id| {
                let is_unknown =
                    |key| table.roster.row_of_key(&key).is_none() && index.history(&key).is_empty();
                id.keys().all(is_unknown).then_some(id.written)
            });
            unknown.collect()
        })
        .await
    }
}

/// Those of the listed customers who must be erased again, and the records that the lost erasure dates. This blocks.
fn sort_out(
    home: &Home,
    lost: &LostErasure,
    listed: &[Named],
) -> Result<(BTreeSet<CustomerKey>, Vec<Erasure>), Refusal> {
    let mut dated = BTreeMap::new();
    let keys = listed.iter().flat_map(|id| id.keys().map(|key| (id.written, key)));
    let due = home.with_index(keys, |index, (id, key)| {
        lost.dated(index, &key, &mut dated);
        let in_doubt = |position| {
            conflict(format!(
                "the log has a row for customer {id} at position {position}, which may be from before their erasure, or \
                 have added them again. Give the position of each erasure, with `--erased-at` or the header `First-At`. \
                 If you no longer know it, leave this customer out, erase them with `tribunal erase`, and add them \
                 again if they have returned"
            ))
        };
        lost.is_due(index, &key).map(|is_due| is_due.then_some(key)).map_err(in_doubt).transpose()
    });
    let due = due.collect::<Result<_, _>>()?;
    Ok((due, dated.into_values().map(|it| it.signed_again(&home.secret)).collect()))
}

fn parse(body: &[u8], form: &IdRewriter) -> Result<Vec<Named>, Refusal> {
    let Erasures { customer_ids } = serde_json::from_slice(body).map_err(malformed)?;
    if customer_ids.is_empty() {
        return Err(malformed("name at least one customer"));
    }
    let named = |written| {
        let rewritten = form.rewrite(written).map_err(malformed)?;
        Ok(Named { written, others: rewritten.iter().map(CustomerId::key).collect() })
    };
    customer_ids.into_iter().map(named).collect()
}
