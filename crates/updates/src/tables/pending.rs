//! A run's view of the log, and of the updates in it that a table lacks.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use charter::{CursorSet, CustomerKey, Digest, LogCursor, PublicKey, StreamMark};
use cluster::{blocking, store::Store};
use data::{Comparison, Preprocessing, RowBinner, Rows};
use tokio::time::{Instant, sleep};

use super::{Table, TableError};
use crate::{
    Index, LogView, LoggedRow,
    rule::{Contains, History, Verdict},
    shelf,
};

/// How long a run gives the embedders to put back what a restored store has lost, and how often it looks.
const REFILL_PATIENCE: Duration = Duration::from_secs(5);
const REFILL_POLL: Duration = Duration::from_millis(250);
/// So many rows' cells are in memory at once.
const FETCHED_ROWS: usize = 1 << 16;

#[derive(Clone)]
pub struct MembersLog {
    store: Store,
    pub(super) member: Arc<str>,
    key: Option<PublicKey>,
    floor: LogCursor,
    pub(crate) view: Arc<LogView>,
}

impl MembersLog {
    /// Reads the log. `floor` is what has been served, so whatever the store lacks of it is a gap. So is what the
    /// embedders have found to be lost under the member's present `key`, which may never have been served.
    pub async fn read(
        store: &Store,
        member: &str,
        key: Option<&PublicKey>,
        floor: LogCursor,
    ) -> Result<Self> {
        let missed = shelf::missed(store, Digest::of_json(&key)).await?;
        let known = missed.iter().fold(floor.clone(), |known, it| known.union(it));
        let view = LogView::read(store, &known).await?.into();
        Ok(Self { store: store.clone(), member: member.into(), key: key.cloned(), floor, view })
    }

    /// Reads the log like [`Self::read`], but if there is a gap, gives the embedders a few seconds to put it back.
    pub async fn once_refilled(
        store: &Store,
        member: &str,
        key: &PublicKey,
        served: &CursorSet,
    ) -> Result<Self> {
        // The embedders believe no cursor under a former key, since it may be a thief's. So no repair could close its gap.
        let believed = served.iter().filter(|cursor| cursor.is_believed_by(key));
        let floor = believed.fold(LogCursor::EMPTY, |floor, cursor| floor.union(cursor));
        let mut log = Self::read(store, member, Some(key), floor).await?;
        let deadline = Instant::now() + REFILL_PATIENCE;
        while log.view.index().gap().is_some() && Instant::now() < deadline {
            sleep(REFILL_POLL).await;
            log = log.again().await?;
        }
        Ok(log)
    }

    /// For tests that have read a pretend store, and call nothing that reads it again.
    #[cfg(test)]
    pub(crate) fn of_view(view: LogView, member: &str) -> Self {
        let store = Store::open(&cluster::store::StoreConfig::folder(&std::env::temp_dir())).unwrap();
        Self { store, member: member.into(), key: None, floor: LogCursor::EMPTY, view: view.into() }
    }

    pub(super) async fn again(&self) -> Result<Self> {
        Self::read(&self.store, &self.member, self.key.as_ref(), self.floor.clone()).await
    }

    pub(super) fn store(&self) -> &Store {
        &self.store
    }

    /// For tests that have read a pretend store. What the runs note of their tables goes to this store.
    #[cfg(test)]
    pub(crate) fn noting_in(self, store: Store) -> Self {
        Self { store, ..self }
    }

    /// The highest position that is known.
    pub fn position(&self) -> u64 {
        self.view.index().cursor().position()
    }

    pub(super) fn has_given_out(&self, position: u64) -> bool {
        self.view.index().has_given_out(position)
    }

    /// Shows `visit` the history of each customer who has rows, in no order.
    pub(super) fn each_history(
        &self,
        index: &Index,
        mut visit: impl FnMut(CustomerKey, History<'_, LoggedRow>),
    ) {
        for customer in index.customers() {
            let rows = index.history(&customer);
            visit(customer, History::new(&customer, &rows, index, index.register(), &self.member));
        }
    }

    /// The batches up to the last row. Later ones are left out, so that a later table which states the position of the
    /// last update contains no less.
    pub(crate) fn with_every_row(&self) -> Contains {
        let (index, mut marks) = (self.view.index(), BTreeMap::<_, StreamMark>::new());
        for row in index.customers().flat_map(|customer| index.history(&customer)) {
            let mark = marks.entry(row.batch.stream).or_default();
            *mark = StreamMark::whole(mark.number.max(row.batch.number), mark.position.max(row.position));
        }
        // These may have rows that the index omits, since later ones have replaced them.
        let last = marks.values().map(|mark| mark.position).max().unwrap_or(0);
        let earlier = index.cursor().marks().filter(|(_, mark)| (1..=last).contains(&mark.position));
        Contains { stated: 0, compared: LogCursor::new(marks.into_iter().chain(earlier), 0) }
    }

    /// Fails if any update is lost. It could not be compared, and would outrank the table if a journal brought it back.
    pub(crate) fn require_no_loss(&self) -> Result<(), TableError> {
        let index = self.view.index();
        index.gap().map_or(Ok(()), |loss| Err(TableError::Lost(loss)))?;
        let follows = |lost| Err(TableError::FollowsARepair { lost, head: index.cursor().position() });
        index.write_offs().into_iter().map(|it| it.loss.last).max().map_or(Ok(()), follows)
    }

    /// Fails if a repair has handed in rows that may be older than this table, or newer.
    pub fn require_order_with_repairs(&self, table: &Contains) -> Result<(), TableError> {
        let (index, position) = (self.view.index(), table.highest_position());
        let losses = index.write_offs().into_iter().map(|it| it.loss).chain(index.gap());
        for loss in losses.filter(|loss| (loss.first..loss.last).contains(&position)) {
            let mut rows = index.customers().flat_map(|customer| index.history(&customer));
            if rows.any(|row| row.undated_from.is_some() && !row.is_estimated && loss.contains(row.position))
            {
                return Err(TableError::WithinARepair { position, lost: loss.last });
            }
        }
        Ok(())
    }

    /// The customers for whom the table lacks the latest update, of those outside `left_out`.
    pub(super) async fn differing(
        &self,
        table: &Arc<Table>,
        left_out: &Contains,
    ) -> Result<Vec<CustomerKey>, TableError> {
        let (log, left_out) = (self.clone(), left_out.clone());
        self.differing_from(table, blocking(move || log.pending(&left_out)).await).await
    }

    /// The customers for whom the table lacks the latest update, of those that `claim` has.
    pub(super) async fn differing_within(
        &self,
        table: &Arc<Table>,
        claim: &Contains,
    ) -> Result<Vec<CustomerKey>, TableError> {
        let (log, claim) = (self.clone(), claim.clone());
        let claimed = blocking(move || {
            let outranked: HashSet<_> = log.pending(&claim).iter().map(|row| row.customer).collect();
            let mut rows = log.pending(&Contains::NOTHING);
            rows.retain(|row| !outranked.contains(&row.customer));
            rows
        });
        self.differing_from(table, claimed.await).await
    }

    pub(super) async fn differing_from(
        &self,
        table: &Arc<Table>,
        rows: Vec<LoggedRow>,
    ) -> Result<Vec<CustomerKey>, TableError> {
        let comparison = Comparison::new(&table.source, &table.preprocessing, table.is_label_holder);
        let (comparison, table) =
            (self.fold_rows(rows, comparison, Comparison::update).await?, table.clone());
        Ok(blocking(move || comparison.differing(&table.source)).await?)
    }

    /// A column that a version with this preprocessing would read as null in an update that it must apply, because the
    /// update lacks it or has another kind of value in it. What the `served` version already reads as null there has
    /// been accepted, and does not count again. It does so up to the position `accepted`, and withholds later updates.
    pub async fn unreadable_column(
        &self,
        table: &Contains,
        preprocessing: &Preprocessing,
        served: Option<Preprocessing>,
        accepted: u64,
    ) -> Result<Option<String>> {
        let (log, table) = (self.clone(), table.clone());
        let pending = blocking(move || log.pending(&table)).await;
        let (earlier, later) = pending.into_iter().partition(|row| row.position <= accepted);
        let earlier = self.first_unreadable(earlier, preprocessing, served).await?;
        Ok(earlier.into_iter().chain(self.first_unreadable(later, preprocessing, None).await?).min())
    }

    async fn first_unreadable(
        &self,
        pending: Vec<LoggedRow>,
        preprocessing: &Preprocessing,
        served: Option<Preprocessing>,
    ) -> Result<Option<String>> {
        let state = (RowBinner::new(preprocessing.clone()), served.map(RowBinner::new), None);
        let found = self.fold_rows(pending, state, |(binner, served, first), rows| {
            let mut columns = binner.unreadable(rows);
            if let Some(served) = served.as_ref().filter(|_| !columns.is_empty()) {
                let accepted = served.unreadable(rows);
                columns.retain(|column| !accepted.contains(column));
            }
            *first = columns.into_iter().map(String::from).chain(first.take()).min();
        });
        Ok(found.await?.2)
    }

    /// Gives `visit` the cells of these rows. It may block.
    pub(super) async fn fold_rows<T: Send + 'static>(
        &self,
        mut rows: Vec<LoggedRow>,
        mut state: T,
        visit: fn(&mut T, &Rows),
    ) -> Result<T> {
        // This keeps each pack's rows together.
        let sorted = blocking(move || {
            rows.sort_unstable_by_key(|row| (row.position, row.batch, row.row));
            rows
        });
        for some in sorted.await.chunks(FETCHED_ROWS) {
            let fetched = self.view.rows(some).await?;
            state = blocking(move || {
                fetched.iter().for_each(|it| visit(&mut state, &it.rows));
                state
            })
            .await;
        }
        Ok(state)
    }

    /// Each customer's latest row, unless the table contains it or an erasure has ended it.
    fn pending(&self, table: &Contains) -> Vec<LoggedRow> {
        let mut rows = Vec::<LoggedRow>::new();
        self.each_history(&self.view.index(), |_, history| {
            let counts =
                |row: &&LoggedRow| !history.is_in(table, row) && history.judge(row) != Verdict::Ended;
            rows.extend(history.winner(table).filter(counts));
        });
        rows
    }
}
