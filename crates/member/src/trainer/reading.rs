//! Reading the member's files. That needs no roster, so it can begin while the bank is still making one.

use std::{
    cmp::Reverse,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use charter::{Contents, CursorSet, Digest, RunId, Version};
use cluster::{blocking, folders, wire, work::PileId};
use data::{CheckedDates, Join, Preprocessing, RowBinner, Source, Spill};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;
use updates::{
    rule::Contains,
    tables::{self, Found, MembersLog, Table},
    version_table::{LeftOut, WithheldReturns},
};

use super::{
    Home,
    binning::{Reading, Sorted, Turn},
    joining::StoredJoin,
    table::{self, Sought},
};
use crate::{described, error::TrainerError, signed, waiting};

/// What a run wants read.
#[derive(Clone, Copy, PartialEq)]
pub struct Wanted {
    pub run: RunId,
    pub history: bool,
    /// An earlier version's preprocessing, to use instead of fitting anew.
    pub preprocessing: Option<(RunId, Digest)>,
}

pub struct Files {
    pub preprocessing: Preprocessing,
    pub current: Sorted,
    pub history: Option<History>,
    /// At the bank, a digest of both tables' bytes, and of how they are read. A dated history is left out, since the
    /// coordinator does not read that.
    pub sources: Option<Digest>,
    /// The updates that `current` contains.
    pub contains: Contains,
    /// A reason to doubt that.
    pub warning: Option<String>,
    /// It also has those who have not returned, since the roster is not known yet.
    pub withheld: WithheldReturns,
    pub left_out: LeftOut,
}

pub enum History {
    Undated(Box<Sorted>),
    /// A dated history is not sorted yet, since only the bank's loans can say which of its rows are needed.
    Dated(Box<Unsorted>, CheckedDates),
}

/// A table that is open, with all that sorting it takes.
pub struct Unsorted {
    pub source: Source,
    pub sought: Sought,
    pub bins: Arc<RowBinner>,
    /// See [`Reading::stored_bins`].
    pub stored_bins: Option<Digest>,
}

#[derive(Default)]
pub struct Reader {
    ahead: Mutex<Option<Ahead>>,
    /// Held until a reading has really stopped, so that no number of calls can have two under way.
    turn: Arc<tokio::sync::Mutex<()>>,
    /// How far the bank last said that the log has been served. It moves during a run, so it is no part of [`Wanted`].
    floor: Mutex<CursorSet>,
}

impl Reader {
    pub fn is_reading(&self) -> bool {
        self.turn.try_lock().is_err()
    }
}

/// With the highest version that the store had when the reading began.
type Ahead = (Wanted, AbortOnDropHandle<(Option<Version>, Result<Files, TrainerError>)>);

/// Stops the reading of a file once nobody waits for it.
#[derive(Default)]
pub struct CancelOnDrop(pub Arc<AtomicBool>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Home {
    /// Starts on the files in the background, in place of any others.
    pub fn read_ahead(self: &Arc<Self>, wanted: Wanted) {
        let mut ahead = self.reader.ahead.lock();
        if ahead.as_ref().is_none_or(|(begun, _)| *begun != wanted) {
            let home = self.clone();
            let read = async move {
                (signed::highest(home.cache.store()).await.ok(), home.read_afresh(wanted).await)
            };
            *ahead = Some((wanted, AbortOnDropHandle::new(tokio::spawn(read))));
        }
    }

    pub fn forget_files_of(&self, through: RunId) {
        self.reader.ahead.lock().take_if(|(wanted, _)| wanted.run <= through);
    }

    pub async fn read(self: &Arc<Self>, wanted: Wanted) -> Result<Files, TrainerError> {
        let ahead = self.reader.ahead.lock().take().filter(|(begun, _)| *begun == wanted);
        if let Some((_, reading)) = ahead {
            let (signed, files) = reading.await?;
            // The store may have been mounted since, and what a table contains depends on the log in it.
            if signed == Some(signed::highest(self.cache.store()).await?) {
                return files;
            }
        }
        self.clone().read_afresh(wanted).await
    }

    async fn read_afresh(self: Arc<Self>, wanted: Wanted) -> Result<Files, TrainerError> {
        let earlier: Option<Preprocessing> = match wanted.preprocessing {
            Some(earlier) => {
                let json = crate::weights::earlier(self.cache.store(), "preprocessing", earlier).await;
                Some(wire::document(&json.map_err(TrainerError::irreplaceable)?)?)
            }
            None => None,
        };
        let turn = Arc::new(self.reader.turn.clone().lock_owned().await);
        let (store, log) = (self.cache.store().clone(), self.read_log().await?);
        let signed = self.signed_contents().await.map_err(TrainerError::Log)?;
        let last_signed = self.signed_table(signed.first()).await.map_err(TrainerError::Log)?;
        let is_label_holder = self.node.identity.name() == self.node.charter.label_holder;
        let home = self.clone();
        let open = move || {
            let current = table::open_with(&home.crew, wanted.run, false)?;
            current.0.stated_position()?;
            let history =
                wanted.history.then(|| table::open_with(&home.crew, wanted.run, true)).transpose()?;
            Ok::<_, TrainerError>((turn, current, history))
        };
        let (turn, current, history) = blocking(open).await?;
        let dates = match history.as_ref().filter(|(source, _)| source.is_dated()) {
            Some((source, _)) => Some(self.check_dates(source.clone(), turn.clone()).await?),
            None => None,
        };
        let home = self.clone();
        let fit = move || {
            let preprocessing = match earlier {
                Some(earlier) => earlier,
                None => {
                    Preprocessing::fit_for_tower(&history.as_ref().unwrap_or(&current).0, is_label_holder)?
                        .salted(&home.secret)
                }
            };
            Ok::<_, TrainerError>((turn, current, history, Arc::new(RowBinner::new(preprocessing))))
        };
        let (turn, current, history, bins) = blocking(fit).await?;

        // Without workers the rows stay on this disk. Any that join later help from the next stage on.
        let stored_bins = match self.crew.workers().is_empty() {
            true => None,
            false => {
                let folder = folders::sealed(wanted.run, "preprocessing");
                Some(store.save(&folder, wire::json(&bins.preprocessing)).await?)
            }
        };
        let unsorted = |(source, sought)| Unsorted { source, sought, bins: bins.clone(), stored_bins };
        let (source, current) = (current.0.clone(), self.sort(unsorted(current), None, Some(&turn)).await?);
        let (past, history) = match (history.map(unsorted), dates) {
            (Some(table), Some(dates)) => (None, Some(History::Dated(table.into(), dates))),
            (Some(table), None) => {
                let (source, sorted) = (table.source.clone(), self.sort(table, None, Some(&turn)).await?);
                (Some((source, sorted.digest)), Some(History::Undated(sorted.into())))
            }
            (None, _) => (None, None),
        };
        let past = past.as_ref().map(|(source, digest)| (source, *digest));
        let sources = is_label_holder.then(|| data::digest_of_both((&source, current.digest), past));
        let preprocessing = bins.preprocessing.clone();
        let table = Arc::new(Table { source, digest: current.digest, preprocessing, is_label_holder });
        described::note(&store, wanted.run, &table.source).await?;
        // This may read the table again, so it keeps the turn until it has ended, even if nobody waits for it.
        let (preprocessing, home) = (table.preprocessing.clone(), self.clone());
        let find = async move {
            let _turn = turn;
            drop(home.sighting.lock().await);
            home.level_sightings().await?;
            let found = tables::find(&log, table.clone(), last_signed.as_ref().map(|it| &it.0)).await;
            home.level_sightings().await?;
            let found = found?;
            if is_label_holder {
                return Ok((found, WithheldReturns::new(), LeftOut::new()));
            }
            let contains = found.contains.clone();
            let left_out = log.left_out(&table, &contains, last_signed).await?;
            let withheld = blocking(move || log.withheld_returns(&table.source, &contains)).await?;
            Ok::<_, TrainerError>((found, withheld, left_out))
        };
        let (Found { contains, warning }, withheld, left_out) = tokio::spawn(find).await??;
        Ok(Files { preprocessing, current, history, sources, contains, warning, withheld, left_out })
    }

    /// Bins a table and sorts its rows. Unless it is given the `turn` to read, it waits for that.
    pub async fn sort(
        &self,
        Unsorted { source, sought, bins, stored_bins }: Unsorted,
        join: Option<(Join, Option<StoredJoin>)>,
        turn: Option<&Turn>,
    ) -> Result<Sorted, TrainerError> {
        let scratch = self.node.data_dir.clone();
        let own = blocking(move || stored_bins.is_none().then(|| Spill::on_disk(&scratch).map(Arc::new)))
            .await
            .transpose()?;
        let (spill, pile) = (own.as_ref().map(Arc::downgrade).unwrap_or_default(), PileId::new(sought.run));
        let turns = (turn.map(Arc::downgrade).unwrap_or_default(), self.reader.turn.clone());
        Arc::new(Reading { source, sought, bins, stored_bins, join, spill, pile, turns })
            .sort(&self.crew)
            .await
    }

    pub async fn convert_log(&self) -> anyhow::Result<()> {
        crate::upgrade::convert_log(&self.node, self.cache.store(), &self.secret, None).await
    }

    pub async fn read_log(&self) -> Result<MembersLog, TrainerError> {
        self.convert_log().await.map_err(TrainerError::Log)?;
        let floor = self.reader.floor.lock().clone();
        MembersLog::once_refilled(self.cache.store(), self.node.identity.name(), self.node.own_key(), &floor)
            .await
            .map_err(TrainerError::Log)
    }

    /// It believes only cursors that this member has signed, so that the bank cannot make up a loss.
    pub fn note_floor(&self, floor: &CursorSet) {
        let key = &self.node.charter.members[self.node.identity.peer().member.index()].public_key;
        let mut believed = CursorSet::default();
        floor
            .iter()
            .filter(|cursor| cursor.is_believed_by(key))
            .for_each(|cursor| _ = believed.insert(cursor));
        *self.reader.floor.lock() = believed;
    }

    /// What this member has signed for, the latest run's first. A rollback signs for an earlier run's again.
    async fn signed_contents(&self) -> anyhow::Result<Vec<Contents>> {
        let manifests = signed::manifests(self.cache.store()).await?;
        let mut signed = Vec::from_iter(manifests.into_iter().map(|manifest| manifest.contents));
        signed.sort_by_key(|contents| Reverse(contents.run));
        Ok(signed)
    }

    async fn signed_table(&self, signed: Option<&Contents>) -> anyhow::Result<Option<(Contains, LeftOut)>> {
        let Some(contents) = signed else { return Ok(None) };
        waiting::contains_and_left_out(self.cache.store(), contents, self.node.identity.name()).await
    }
}
