//! Joining a dated history to the bank's loans, into a table with a row for each loan.
//!
//! Its dates are checked before the loans are known, and every row is then binned and counted. So the loans decide which
//! rows are kept, and nothing that the member says of its history.

use std::sync::Arc;

use charter::{Digest, RunId};
use cluster::{
    blocking, folders, shards::Source as _, store::unless_lost, tables::watched, wire, work::Workshop,
};
use data::{Calendar, CheckedDates, Doubt, HISTORY, Join, Months, Profile, Roster, Source};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::{
    Home,
    binning::Turn,
    ingest::Order,
    reading::{CancelOnDrop, Unsorted},
    session::Session,
};
use crate::{error::TrainerError, listing::Part, tables::PARALLEL_SHARDS};

/// Where the member's store has the latest [`CheckedDates`]. Losing it only costs time.
const CHECKED_DATES: &str = "checked-dates";

/// Where a worker finds a [`Join`].
#[derive(Clone, Serialize, Deserialize)]
pub struct StoredJoin {
    run: RunId,
    calendar: Calendar,
    roster: Digest,
    months: Digest,
}

/// What a run's join gave. Its shards are in [`folders::joined`] for as long as its version is the newest.
#[derive(Serialize, Deserialize)]
struct Outcome {
    /// A digest of all that it was made from.
    basis: Digest,
    part: Part,
    doubts: Vec<String>,
}

fn outcome_of(run: RunId) -> String {
    folders::sealed(run, "join")
}

fn loans_of(run: RunId) -> String {
    folders::scratch(run, "loans")
}

impl StoredJoin {
    pub async fn load(self, shop: &Workshop) -> Result<Arc<Join>, TrainerError> {
        let (key, folder) = (Digest::of_json(&self), loans_of(self.run));
        let load = async {
            let (roster, months) =
                tokio::try_join!(shop.cache.cut(&folder, self.roster), shop.cache.cut(&folder, self.months))?;
            let join = move || {
                let roster = Roster::from_bytes(roster.file)?;
                Join::new(self.calendar, roster.clone(), Months::from_bytes(months.file, &roster)?)
            };
            Ok(blocking(join).await?)
        };
        shop.keep(key, load).await
    }
}

impl Home {
    pub async fn check_dates(&self, source: Source, turn: Turn) -> Result<CheckedDates, TrainerError> {
        let (store, cancel) = (self.cache.store(), CancelOnDrop::default());
        let earlier: CheckedDates = store.get_json(CHECKED_DATES).await?.unwrap_or_default();
        let (known, cancelled) = (earlier.clone(), cancel.0.clone());
        let check = move || (source.check_dates(&known, &|| data::carry_on(&cancelled)), turn).0;
        let checked = blocking(check).await?;
        if checked != earlier {
            store.put(CHECKED_DATES, wire::json(&checked)).await?;
        }
        Ok(checked)
    }
}

impl Session {
    /// Refuses a history with no `as_of` if the loans are dated. It would otherwise be refused for repeating its IDs.
    pub async fn refuse_undated_history(&self, order: &Order) -> Result<(), TrainerError> {
        let home = self.home.clone();
        let is_dated = move || {
            watched::describe(&home.data.join(HISTORY), home.node.identity.name()).map(|it| it.is_dated())
        };
        if order.months.is_some() && !blocking(is_dated).await? {
            Err(TrainerError::HistoryUndated)
        } else {
            Ok(())
        }
    }

    /// Joins the history to the loans, stores a row for each, and returns those with any doubts about the history. The
    /// `served` version's join is copied instead, if it was made from the same bytes, loans and bins.
    pub async fn join(
        &self,
        (mut table, dates, todays): (Unsorted, CheckedDates, &Profile),
        (roster, months): (Digest, Digest),
        preprocessing: Digest,
        served: Option<RunId>,
    ) -> Result<(Part, Vec<String>), TrainerError> {
        table.source.tolerate_as_in(todays);
        let files = (table.source.outline(), dates.digest(), table.source.tolerance());
        let basis = Digest::of_json(&(files, roster, months, preprocessing));
        let outcome = match self.copy_join(served, basis, &table).await? {
            Some(outcome) => outcome,
            None => {
                tracing::info!(run = self.run.0, "reading the history to join it");
                let join =
                    self.join_of(dates.calendar(), (roster, months), table.stored_bins.is_some()).await?;
                let doubt = table.source.doubt_of_dates(&dates);
                let (source, bins) = (table.source.clone(), table.bins.clone());
                let sorted = self.home.sort(table, Some(join), None).await?;
                let (mut part, mut doubts) =
                    self.shard(sorted, (roster, preprocessing), folders::joined(self.run)).await?;
                let (todays, cancel) = (todays.clone(), CancelOnDrop::default());
                let cancelled = cancel.0.clone();
                let compare = move || {
                    part.profile.note_copy((&source, &bins.preprocessing), &todays, &cancelled).map(|()| part)
                };
                let part = blocking(compare).await?;
                doubts.extend(doubt.as_ref().map(Doubt::to_string));
                Outcome { basis, part, doubts }
            }
        };
        self.store().put(&outcome_of(self.run), wire::json(&outcome)).await?;
        Ok((outcome.part, outcome.doubts))
    }

    async fn join_of(
        &self,
        calendar: Calendar,
        (roster, months): (Digest, Digest),
        has_workers: bool,
    ) -> Result<(Join, Option<StoredJoin>), TrainerError> {
        let stored =
            has_workers.then(|| StoredJoin { run: self.run, calendar: calendar.clone(), roster, months });
        let (loans, months) = (self.roster(roster).await?, self.months(months).await?);
        if has_workers {
            self.input(roster).await?.save(self.store(), &loans_of(self.run)).await?;
            months.save(self.store(), &loans_of(self.run)).await?;
        }
        let months = Months::from_bytes(months.file, &loans)?;
        Ok((blocking(|| Join::new(calendar, loans, months)).await?, stored))
    }

    /// Gives this run the shards of an earlier one's join, if that had the same basis and the store has them all.
    async fn copy_join(
        &self,
        earlier: Option<RunId>,
        basis: Digest,
        table: &Unsorted,
    ) -> Result<Option<Outcome>, TrainerError> {
        let Some(earlier) = earlier else { return Ok(None) };
        let outcome: Option<Outcome> = self.store().get_json(&outcome_of(earlier)).await?;
        let Some(outcome) = outcome.filter(|it| it.basis == basis) else { return Ok(None) };
        let cache = &self.home.cache.for_shards(&table.bins.preprocessing);
        let copy = |digest| async move {
            let shard = cache.store().load(&folders::joined(earlier), digest).await?;
            self.home.note_headway();
            cache.save(&folders::joined(self.run), shard).await.map(drop)
        };
        let copies = stream::iter(outcome.part.shards.clone()).map(copy).buffered(PARALLEL_SHARDS).boxed();
        Ok(unless_lost(copies.try_collect::<()>().await)?.map(|()| outcome))
    }
}
