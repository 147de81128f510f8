//! What has become of a submission: whether the gateways serve it, and which of its rows reach nobody.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use anyhow::{Context, Result};
use axum::http::StatusCode;
use charter::{CursorSet, CustomerId, CustomerKey, Digest, Revision};
use cluster::blocking;
use data::CustomerList;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};
use updates::{
    Index, LoggedRow,
    rule::{Logged, Verdict},
    version_table::VersionTable,
};

use super::{
    Intake,
    request::{Refusal, unavailable},
};
use crate::embedder::{Home, changes::Contribution};

/// A reply names at most this many customers whose rows are withheld.
const NAMED_WITHHELD: usize = 1000;

#[derive(Default, Serialize)]
pub struct Outcome {
    /// How many rows crossed an erasure, so that nobody can tell which came first.
    withheld: usize,
    withheld_ids: Vec<CustomerId>,
    /// How many rows were for no known customer. The bank's rows add such customers, and another member's wait for
    /// them. Of that member's embedders, only the one that the coordinator asks knows whom the bank has added.
    unmatched: Option<usize>,
}

/// How many customers each of the bank's latest submissions added, by position. The first count stands, since the log
/// drops a replaced row once the new one is served, and its customer would then look new.
#[derive(Default)]
pub struct Added(parking_lot::Mutex<BTreeMap<u64, usize>>);

impl Added {
    const KEPT: usize = 4096;

    fn first_count(&self, position: u64, count: usize) -> usize {
        let mut counts = self.0.lock();
        let first = *counts.entry(position).or_insert(count);
        if counts.len() > Self::KEPT {
            counts.pop_first();
        }
        first
    }
}

enum Fate {
    Withheld(LoggedRow),
    OffRoster(LoggedRow),
}

impl Intake {
    /// Waits `until` then for the gateways to serve this position. Given an ID, it checks that the log has that
    /// submission.
    pub async fn served(
        &self,
        mut position: u64,
        id: Option<Digest>,
        until: Instant,
    ) -> Result<Value, Refusal> {
        let is_known = |index: &Index| {
            id.is_none_or(|id| index.submission(id).is_some()) && position <= index.cursor().position()
        };
        if self.home.log.tenure().is_none() || !is_known(&self.home.log.index()) {
            self.home.log.look().await.map_err(unavailable)?;
        }
        let mut own_position = position;
        let known = id.and_then(|id| self.home.log.index().submission(id));
        // To have a submission sent again whose ID has merely expired would put its rows over newer ones.
        if known.is_some() || id.is_some() && !self.home.log.index().has_outlived_its_id(position) {
            let Some(known) = known else {
                self.require_served_version_in_store().await?;
                let advice = "the member's log does not have that submission, as after a restore of its store; \
                              send it again under the same ID";
                return Err(Refusal(StatusCode::GONE, advice.into()));
            };
            (own_position, position) = (known.position, known.position.max(position));
        }
        let served = async {
            loop {
                let pinged = self.home.pinged.notified();
                match self.revision_serving(position) {
                    Some(revision) => return revision,
                    None => pinged.await,
                }
            }
        };
        let Ok(revision) = timeout_at(until, served).await else {
            return Ok(json!({ "revision": null }));
        };
        // A peer may have stored an erasure that these rows crossed, just before they were declared served.
        if !self.home.is_bank && !self.has_the_erasures_before(position) {
            self.home.log.learn_of_erasures().await.map_err(unavailable)?;
        }
        let mut reply = json!(self.outcome(own_position, None).await.map_err(unavailable)?);
        reply["revision"] = json!(revision);
        Ok(reply)
    }

    /// If no gateway will answer without the batches up to this position, a revision that all of them have reached.
    fn revision_serving(&self, position: u64) -> Option<Revision> {
        let (revision, served) = self.home.gateways().served()?;
        let kept_by_others = self.home.gateways().kept_by_others.clone();
        let index = self.home.log.index();
        let reaches = |cursors| reaches(&index, cursors, position);
        (reaches(&served) && (!self.home.is_bank || reaches(&kept_by_others))).then_some(revision)
    }

    /// Whether the bank's word shows that the index has every erasure that was acknowledged before this position was.
    fn has_the_erasures_before(&self, position: u64) -> bool {
        let declaration = self.home.gateways().remembered().declaration;
        let index = self.home.log.index();
        declaration.is_some_and(|it| {
            it.register == Some(index.register().digest())
                && reaches(&index, it.of(self.home.node.identity.name()), position)
        })
    }

    /// The outcome of a submission for this one customer, if it is known without a look at their rows.
    pub fn plain_outcome(&self, customer: &CustomerKey) -> Option<Outcome> {
        let table = self.home.served_table()?;
        is_plain(&self.home.log.index(), &table, customer)
            .then(|| Outcome { unmatched: Some(0), ..Outcome::default() })
    }

    /// The outcome of the submission at this position. Any IDs to report come from `sent`, or else from the store.
    pub async fn outcome(&self, position: u64, sent: Option<Arc<CustomerList>>) -> Result<Outcome> {
        let home = self.home.clone();
        let customers = blocking(move || home.log.index().customers_at(position)).await;
        let home = self.home.clone();
        if customers.is_empty() {
            return Ok(Outcome { unmatched: Some(0), ..Outcome::default() });
        }
        let version = home.served_version().context("no gateway has named a version")?;
        let (_, table) = home.versions.with_table(&version).await?;
        let fates = move || {
            Vec::from_iter(home.with_index(customers, |index, it| home.fate(index, &table, &it, position)))
        };
        let (mut withheld, mut off_roster) = (Vec::new(), Vec::new());
        for fate in blocking(fates).await {
            match fate {
                Fate::Withheld(row) => withheld.push(row),
                Fate::OffRoster(row) => off_roster.push(row.customer),
            }
        }

        // The files of one repair share a position.
        if let Some(sent) = sent.clone().filter(|_| withheld.iter().any(|it| it.is_repaired)) {
            let keys = move || sent.iter().map(|id| id.key()).collect();
            let own: HashSet<_> = blocking(keys).await;
            withheld.retain(|it| own.contains(&it.customer));
        }
        let mut unmatched = Some(off_roster.len());
        if self.home.is_bank {
            unmatched = Some(self.added.first_count(position, off_roster.len()));
        } else if !off_roster.is_empty() {
            // An acknowledgement does not wait for the answer to the coordinator's question.
            let told = match sent {
                Some(_) => self.home.told.clone().try_lock_owned().ok(),
                None => Some(self.home.told.clone().lock_owned().await),
            };
            let count = move || {
                let changes = &told.as_ref()?.active().filter(|it| it.signed == version)?.roster_changes;
                Some(off_roster.iter().filter(|it| changes.added_for(it).is_none()).count())
            };
            unmatched = blocking(count).await;
        }
        let withheld_ids = self.ids_of(&withheld[..withheld.len().min(NAMED_WITHHELD)], sent).await?;
        Ok(Outcome { withheld: withheld.len(), withheld_ids, unmatched })
    }

    pub(super) async fn ids_of(
        &self,
        rows: &[LoggedRow],
        sent: Option<Arc<CustomerList>>,
    ) -> Result<Vec<CustomerId>> {
        let fetched = match sent {
            _ if rows.is_empty() => return Ok(Vec::new()),
            Some(_) => Vec::new(),
            None => self.home.log.rows(rows).await?,
        };
        let keys: HashSet<_> = rows.iter().map(|it| it.customer).collect();
        let find = move || {
            let ids =
                sent.iter().flat_map(|it| it.iter()).chain(fetched.iter().flat_map(|it| it.rows.customers()));
            ids.filter(|id| keys.contains(&id.key())).collect()
        };
        Ok(blocking(find).await)
    }
}

impl Home {
    /// What has become of a customer's row at this position. `None` for an ordinary row of a known customer.
    fn fate(
        &self,
        index: &Index,
        table: &VersionTable,
        customer: &CustomerKey,
        position: u64,
    ) -> Option<Fate> {
        // In a repair, a guess that an earlier attempt has left can put anyone's row in doubt.
        if is_plain(index, table, customer) && index.gaps().is_empty() {
            return None;
        }
        let rows = index.history(customer).into_iter().filter(|it| it.position == position);
        let row = rows.min_by_key(LoggedRow::is_guessed)?;
        // An erasure that a repair makes again ends all the bank's lost rows, although one may have been a return.
        let in_doubt = if self.is_bank && row.is_repaired {
            &[Verdict::Withheld, Verdict::Ended][..]
        } else {
            &[Verdict::Withheld]
        };
        let stands_for_it =
            |it: LoggedRow| it.is_copy_of(&row) || row.is_repaired && it.undated_from.is_some();
        if self.winner_if(in_doubt, index, table, customer).is_some_and(stands_for_it) {
            return Some(Fate::Withheld(row));
        }
        let was_added = || {
            let mut earlier = index.history(customer);
            earlier.retain(|it| it.position < row.position && !it.is_copy_of(&row));
            let before = self.contribution(index, table, customer, &earlier);
            matches!(before, Contribution::Logged(_) | Contribution::Kept(_))
        };
        let is_known = table.sealed_row(customer, index.register()).is_some() || self.is_bank && was_added();
        (!is_known).then_some(Fate::OffRoster(row))
    }

    fn winner_if(
        &self,
        verdicts: &[Verdict],
        index: &Index,
        table: &VersionTable,
        customer: &CustomerKey,
    ) -> Option<LoggedRow> {
        let rows = index.history(customer);
        let history = self.history(index, customer, &rows);
        history.winner(&table.contains).filter(|it| verdicts.contains(&history.judge(it))).copied()
    }

    pub(super) fn withheld_winners(&self, table: &VersionTable) -> Vec<LoggedRow> {
        let erasures = Vec::from_iter(self.log.index().register().iter().cloned());
        let parted = self.log.index().customers_with_parted_rows();
        let doubtful: HashSet<_> = erasures.iter().flat_map(|it| &it.customers).chain(&parted).collect();
        self.with_index(doubtful, |index, customer| {
            self.winner_if(&[Verdict::Withheld], index, table, customer)
        })
        .collect()
    }
}

/// Whether one of the cursors has all the batches up to this position.
fn reaches(index: &Index, cursors: &CursorSet, position: u64) -> bool {
    position == 0 || cursors.iter().any(|it| it.position() >= position && index.covers_through(it, position))
}

/// Whether the customer is on the sealed roster, and was never erased.
fn is_plain(index: &Index, table: &VersionTable, customer: &CustomerKey) -> bool {
    index.register().of(customer).is_empty() && table.sealed_row(customer, index.register()).is_some()
}
