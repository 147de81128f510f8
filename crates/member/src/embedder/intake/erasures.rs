//! `POST /v1/erasures`: the bank signs an erasure, which says where it falls in each member's log.

use std::collections::{BTreeMap, HashSet};

use axum::http::StatusCode;
use bundle::entries::Shelf;
use charter::{CustomerId, CustomerKey, Digest, Erasure, ErasureBounds};
use cluster::blocking;
use commit::overlay::Head;
use data::IdRewriter;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;
use updates::Submission;

use super::{
    Intake,
    repairs::{FirstAt, ToErase},
    request::{Posted, Refusal, malformed},
};
use crate::timers;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Erasures {
    customer_ids: Vec<CustomerId>,
}

/// One customer who is to be erased, under each ID that may name them.
///
/// The table's `id_form` says what the bank's ID means now. A kept version may be from before that form, and an erasure
/// must hold there too, so the ID is also erased as it was written.
struct Named {
    written: CustomerId,
    rewritten: Option<CustomerKey>,
}

impl Named {
    fn keys(&self) -> impl Iterator<Item = CustomerKey> {
        std::iter::once(self.written.key()).chain(self.rewritten)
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
        let (ids, keys, digest) = blocking(move || {
            let (_parser, ids) = (parser, parse(&body, &form)?);
            let keys = Vec::from_iter(ids.iter().flat_map(Named::keys));
            // Two clients may write the same list as different JSON.
            let digest = Digest::of(&Vec::from_iter(ids.iter().flat_map(|it| it.written.key().0)));
            Ok((ids, keys, digest))
        })
        .await?;

        let mut bounds = self.bounds_of_members().await;
        let Some(after) = posted.repair_after else {
            let rows = ids.len();
            let position =
                self.commit(posted, self.erasure([posted.id, digest], keys, bounds, None), tenure).await?;
            return Ok(json!({ "rows": rows, "position": position, "unknown": self.unknown(ids).await }));
        };
        // A repaired erasure was first made long ago, so it ends no member's row. Those served since may be later.
        bounds.values_mut().for_each(|it| it.ends = 0);
        let (ToErase { standing, returned }, made_by) = match posted.first_at {
            Some(FirstAt::Position(position)) => (self.date_erasures(position, keys).await?, position),
            None | Some(FirstAt::Newer) => (self.left_to_erase(after, keys).await?, after),
            Some(_) => return Err(malformed("an erasure's first-at must be a position or `newer`")),
        };
        let left: HashSet<_> = standing.iter().chain(&returned).collect();
        let rows = ids.iter().filter(|it| it.keys().any(|key| left.contains(&key))).count();
        let mut position = self.home.log.index().cursor().position();
        for (id, keys, made_by) in
            [(Digest::of(&posted.id.0), returned, Some(made_by)), (posted.id, standing, None)]
        {
            if !keys.is_empty() {
                position = self
                    .commit(posted, self.erasure([id, digest], keys, bounds.clone(), made_by), tenure)
                    .await?;
            }
        }
        Ok(json!({ "rows": rows, "position": position, "unknown": self.unknown(ids).await }))
    }

    /// Makes the submission of an erasure. A row of the bank's adds a customer again only if it knew of the erasure,
    /// whatever its position. The exception is a row above `made_by`: where a lost erasure was first made, or else the
    /// end of its loss.
    fn erasure(
        &self,
        [id, body]: [Digest; 2],
        customers: Vec<CustomerKey>,
        members: BTreeMap<String, ErasureBounds>,
        made_by: Option<u64>,
    ) -> Submission {
        let home = self.home.clone();
        Submission::of_erasures(id, body, customers, move |name, customers, position, origin| {
            let mut bounds = members.clone();
            let own = ErasureBounds { ends: made_by.unwrap_or(position), after: made_by };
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

fn parse(body: &[u8], form: &IdRewriter) -> Result<Vec<Named>, Refusal> {
    let Erasures { customer_ids } = serde_json::from_slice(body).map_err(malformed)?;
    if customer_ids.is_empty() {
        return Err(malformed("name at least one customer"));
    }
    let named = |written| {
        let rewritten = form.rewrite(written).map_err(malformed)?;
        Ok(Named { written, rewritten: rewritten.map(|it| it.key()) })
    };
    customer_ids.into_iter().map(named).collect()
}
