//! A file as it streams past, for tools that work on a member's own machine and need no roster.

use arrow_array::ArrayRef;
use charter::CustomerKey;

use crate::{
    DataError, Doubt, Far, Period, Preprocessing, RowBinner, SHARD_ROWS, Source,
    preprocessing::{Binner, Extent},
    source::{Doubted, Ids},
    transpose::transpose,
};

/// Consecutive rows of a file.
pub struct Binned {
    ids: Ids,
    /// In a dated table, when each row held. A deleted row has a period only if it is a [deletion](Period::is_deletion).
    pub periods: Vec<Option<Period>>,
    /// Row after row, with a byte for each of [`Preprocessing::columns`].
    pub cells: Vec<u8>,
    /// Each column's far-out numbers, in these rows and all before them.
    pub far: Vec<Far>,
}

impl Binned {
    /// The keys by which [`Source::sample`] knows these rows. They are their customers', unless the table is dated.
    pub fn keys(&self) -> &[CustomerKey] {
        &self.ids.keys
    }

    pub fn customers_key(&self, position: usize) -> CustomerKey {
        self.ids.customers_key(position)
    }

    /// The rows' IDs: integers if the file has them so, and otherwise strings.
    pub fn ids(&self) -> ArrayRef {
        self.ids.column()
    }
}

impl Source {
    /// Gives `visit` every row, in the file's order. It does not look for duplicate IDs, and so needs no
    /// more memory for a longer file. Nothing seen may be relied on until this returns `Ok`.
    ///
    /// What only an update can be, such as NDJSON or bare deletions, is read just as an update is.
    pub fn for_each_binned(
        &self,
        preprocessing: &Preprocessing,
        mut visit: impl FnMut(Binned) -> Result<(), DataError> + Send,
    ) -> Result<Vec<Doubt>, DataError> {
        if self.is_dated() {
            return self.for_each_of_table(preprocessing, visit);
        }
        let features = self.features(true);
        let has_outdated_rows = || self.latest_rows().map(|(latest, rows)| (latest.len() as u64) < rows);
        if self.feed().is_none()
            && (self.change_marks().next().is_none() || preprocessing.reads_only(&features))
            && !(self.may_repeat_customers() && has_outdated_rows()?)
        {
            let checked = self
                .refuse_rows_of_other_tables()
                .and_then(|()| self.refuse_undeclared_marks(Doubted::Update(preprocessing)));
            let source =
                if preprocessing.has_whole_ids == Some(true) { &self.with_whole_ids() } else { self };
            let binned = checked.and_then(|()| source.bin_each(preprocessing, Extent::Unknown, visit));
            return binned.map_err(|error| self.unless_only_a_header(error, preprocessing));
        }
        let binner = RowBinner::new(preprocessing.clone());
        let pieces = self.whole_rows(true, &binner, SHARD_ROWS)?;
        let mut far = vec![Far::default(); preprocessing.columns().len()];
        for rows in &pieces {
            binner.count_far(rows, &mut far);
            let ids = Ids::of(rows.customers());
            visit(Binned { ids, periods: Vec::new(), cells: binner.bin(rows), far: far.clone() })?;
        }
        Ok(binner.doubts(&pieces))
    }

    /// Bins a file that is known to be a whole table, however few its rows, and shows `visit` each piece.
    pub fn for_each_of_table(
        &self,
        preprocessing: &Preprocessing,
        visit: impl FnMut(Binned) -> Result<(), DataError> + Send,
    ) -> Result<Vec<Doubt>, DataError> {
        self.refuse_log_of_changes()?;
        self.bin_each(preprocessing, Extent::WholeTable, visit)
    }

    fn bin_each(
        &self,
        preprocessing: &Preprocessing,
        extent: Extent,
        mut visit: impl FnMut(Binned) -> Result<(), DataError> + Send,
    ) -> Result<Vec<Doubt>, DataError> {
        let mut binner = Binner::new(preprocessing, Some(self), extent);
        self.scan_rows(&preprocessing.columns().collect::<Vec<_>>(), |mut batch| {
            // A grader that does not say may be reading its very table.
            if extent == Extent::Unknown && preprocessing.has_dotted_ids == Some(false) {
                batch.refuse_dotted_ids().map_err(|problem| self.error(problem))?;
            }
            if extent == Extent::Unknown {
                batch
                    .refuse_other_decimals(preprocessing.decimals_of_ids())
                    .map_err(|problem| self.error(problem))?;
                binner.refuse_placeholders(&batch).map_err(|problem| self.error(problem))?;
                let dates =
                    batch.columns.iter_mut().enumerate().filter(|it| preprocessing.column(it.0).has_dates());
                dates.for_each(|(_, cells)| *cells = cells.maybe_in_days());
            }
            let columns = binner.bin(&batch).map_err(|problem| self.error(problem))?;
            let far = binner.columns.iter().map(|column| column.far).collect();
            let period = |at| batch.periods.get(at).map(|period| batch.bears(at).then_some(period));
            let periods = (0..batch.ids.keys.len()).map_while(period).collect();
            visit(Binned { cells: transpose(&columns, batch.ids.keys.len()), ids: batch.ids, periods, far })
        })?;
        binner.finish(&self.id_column()).map_err(|problem| self.error(problem))
    }
}
