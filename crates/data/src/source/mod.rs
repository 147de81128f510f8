//! A member's table, read as batches of rows whatever its format, and wherever it is kept.

mod cells;
mod changes;
mod coded;
mod comparison;
mod contents;
mod csv;
pub(crate) mod dated;
mod dated_check;
mod dated_survey;
mod dates;
mod days;
mod declared;
mod description;
mod encoding;
mod envelope;
mod feed;
mod feed_settings;
mod fetched;
mod file_ids;
mod hashing;
mod header;
mod helpers;
mod hybrid;
pub(crate) mod id_form;
mod ids;
mod label_copies;
mod loans;
mod lone_id;
mod lookup;
mod lowest;
mod midnights;
mod named_tables;
mod names;
mod notation;
mod order;
mod outcomes;
mod pages;
mod parquet;
mod parts;
mod piles;
mod points;
mod shape;
mod stamp;
mod storage;
mod stretch;
mod survey;
mod text_stretches;
mod tolerance;
mod undeclared_marks;
mod views;
mod world;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::SystemTime,
};

use charter::{CustomerKey, Digest, Row, column_key};
use parking_lot::Mutex;
use rayon::prelude::*;

pub(crate) use self::{
    cells::{Cells, Misfit, Numbers, YEARS},
    changes::{Deletions, is_first_mark},
    coded::{Coded, Stored},
    declared::NullCode,
    feed::first_placeholder,
    hashing::Leaves,
    ids::{Ids, ROWS_PER_TASK},
    names::find_columns,
    notation::{DecimalMark, NO_NUMBER, Notation, Value, unless_null},
    points::Points,
    stretch::slab_rows,
    undeclared_marks::Doubted,
};
use self::{
    changes::{Changes, Mark},
    description::ContainsUpdates,
    feed::Feed,
    fetched::Fetched,
    file_ids::{FileIds, SortedIds},
    parts::{Format, Header, Part, Schema},
};
pub use self::{
    comparison::Comparison,
    dated::{Loans, Period},
    dated_check::CheckedDates,
    dated_survey::DateSurvey,
    description::{Description, S3Access, members_in},
    helpers::{Helpers, Question},
    loans::LoanBook,
    lone_id::{IdRewriter, UnclearId},
    shape::Shape,
    storage::{Entry, Storage},
    stretch::Stretch,
    survey::{Overlap, Survey},
    views::Views,
};
use crate::{
    CustomerList, DataError, Doubt, HISTORY, ID_COLUMN, Kind, LABEL_COLUMN, Problem, Roster, doubt::Concern,
};

pub const MAX_COLUMNS: usize = 4_096;
const BATCH_ROWS: usize = 16_384;
/// How many files have their headers read at once.
const PARALLEL_HEADERS: usize = 16;

/// The [`HISTORY`] of a folder of data, if it has one. One that cannot be looked at counts, so that
/// reading it fails, and nobody trains on today's rows by accident.
pub fn history_in(folder: &Path) -> Option<PathBuf> {
    let history = folder.join(HISTORY);
    let is_absent =
        fs::symlink_metadata(&history).is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
    (!is_absent).then_some(history)
}

/// One member's table, as it was when opened. Every read gives that version or an error.
#[derive(Clone)]
pub struct Source {
    description: Description,
    storage: Arc<dyn Storage>,
    files: Vec<Entry>,
    /// The header of a table that is one file. Those of a folder may be too many to keep.
    header: OnceLock<Header>,
    /// Those that were read last, by the number of the file.
    recent_headers: Arc<Mutex<VecDeque<RecentHeader>>>,
    /// For each file. A CSV file's is known once it has been read.
    rows: Vec<OnceLock<u64>>,
    /// For each file of Parquet, the rows in each of its row groups, and where its bytes begin.
    groups: Arc<[Option<RowGroups>]>,
    /// See [`Self::cut_text`].
    text_stretches: Option<Arc<[Stretch]>>,
    /// The name that each column has here, with the name that it has in the files.
    columns: BTreeMap<String, String>,
    ignored: BTreeSet<String>,
    /// The columns that [`Self::without`] has taken away.
    left_out: BTreeSet<String>,
    /// See [`Self::nameless_digest`].
    nameless_digest: Arc<OnceLock<Digest>>,
    /// The columns that say what a change feed has done to each row, by their names in the files.
    marks: Vec<(String, Mark)>,
    /// Whether its files give their IDs different types.
    mixes_ids: bool,
    /// What a [check of its dates](Self::check_dates) has drawn on the way, which spares a fit one reading of the IDs.
    sampled: Arc<OnceLock<lowest::Lowest>>,
    orders: days::Orders,
    helpers: Option<Arc<dyn Helpers>>,
    /// What has been fetched of a remote table, if that is kept. It is then also the `storage`.
    fetched: Option<Arc<Fetched>>,
}

type RecentHeader = (usize, Arc<OnceLock<Header>>);
type RowGroups = Vec<(u64, u64)>;

trait Reader: Send {
    /// The chosen columns of the next rows, or `None` after the last.
    fn read(&mut self, first_row: u64) -> Result<Option<Vec<Cells>>, Problem>;
}

/// Consecutive rows of the file.
pub(crate) struct Batch {
    first_row: u64,
    pub ids: Ids,
    pub columns: Vec<Cells>,
    /// Which rows a change feed has marked as deleted or as old images, if the table has such marks. Their cells are null.
    pub deleted: Option<Vec<bool>>,
    changes: Option<Changes>,
    /// In a dated table, when each row held.
    pub periods: dated::Periods,
}

impl Batch {
    /// The number by which errors name the row at a position.
    pub fn row_number(&self, position: usize) -> u64 {
        self.first_row + position as u64
    }

    pub fn is_deleted(&self, position: usize) -> bool {
        self.deleted.as_ref().is_some_and(|marks| marks[position])
    }

    /// The positions and customers of the rows that are not deleted. A table's other rows count for nothing, since a
    /// customer who was deleted and made again has one of each.
    pub fn live(&self) -> impl Iterator<Item = (usize, &CustomerKey)> + Clone {
        self.ids.keys.iter().enumerate().filter(|&(at, _)| !self.is_deleted(at))
    }

    /// A deleted row has none.
    pub fn rows_in(&self, roster: &Roster) -> Vec<Option<Row>> {
        let chunks = self.ids.keys.par_chunks(ROWS_PER_TASK);
        let mut rows: Vec<_> = chunks.flat_map_iter(|keys| roster.rows_of_keys(keys)).collect();
        rows.iter_mut()
            .zip(self.deleted.iter().flatten())
            .for_each(|(row, &is_deleted)| _ = row.take_if(|_| is_deleted));
        rows
    }

    /// For rows whose table is not known to write any ID like [these](Ids::first_dotted).
    pub fn refuse_dotted_ids(&self) -> Result<(), Problem> {
        self.ids.first_dotted.map_or(Ok(()), |at| Err(Problem::DottedId { row: self.row_number(at) }))
    }

    /// Refuses an ID that may be one of the table's after a float has dropped zeros from its end, or added some.
    pub fn refuse_other_decimals(&self, tables: u32) -> Result<(), Problem> {
        let others = self.ids.decimals.iter().filter(|(it, _)| it.may_come_from(tables));
        others
            .map(|(_, &at)| self.row_number(at))
            .min()
            .map_or(Ok(()), |row| Err(Problem::OtherDecimals { row }))
    }

    /// Reads one of its columns as labels.
    pub fn labels(&self, column: usize) -> Result<Vec<Option<bool>>, Problem> {
        self.columns[column].labels().map_err(|Misfit(at)| Problem::BadLabel { row: self.row_number(at) })
    }
}

/// One digest for a table and for the history beside it, given those of their bytes. It also covers how each is read, so
/// two readers can compare what they read by it.
pub fn digest_of_both((table, bytes): (&Source, Digest), history: Option<(&Source, Digest)>) -> Digest {
    let history = history.map(|(history, bytes)| (bytes, history.description.reading()));
    Digest::of_json(&(bytes, table.description.reading(), history))
}

impl Source {
    /// Opens a member's table, if it is on this machine. Nodes and commands use `cluster::tables` instead.
    pub fn find(folder: &Path, member: &str) -> Result<Self, DataError> {
        Description::find(folder, member)?.open()
    }

    /// Opens a table on this machine by the path of a file, a folder or a description.
    pub fn at(path: &Path) -> Result<Self, DataError> {
        Description::at(path)?.open()
    }

    fn open(
        description: Description,
        storage: Arc<dyn Storage>,
        header: Option<Header>,
    ) -> Result<Self, DataError> {
        let files = parts::list(&*storage).map_err(|problem| problem.at(&description.source))?;
        let (rows, (columns, ignored)) = (vec![OnceLock::new(); files.len()], Default::default());
        let header = header.map(OnceLock::from).unwrap_or_default();
        let mut source = Self {
            description,
            storage,
            files,
            header,
            rows,
            groups: [].into(),
            columns,
            ignored,
            left_out: BTreeSet::new(),
            nameless_digest: Arc::default(),
            marks: Vec::new(),
            mixes_ids: false,
            sampled: Arc::default(),
            orders: Arc::default(),
            helpers: None,
            fetched: None,
            text_stretches: None,
            recent_headers: Arc::default(),
        };
        let schema = source.unless_changed(source.schema())?;
        source.groups = schema.groups.into();
        source.mixes_ids = schema.id_types.len() > 1;
        source.marks = source.description.marks_among(schema.kinds.keys());
        source.refuse_nested_marks(&schema.with_marks_within)?;
        for name in schema.kinds.into_keys() {
            let table = &source.description;
            let ours = match name.as_str() {
                name if name == table.id() => ID_COLUMN,
                name if name == table.label_column() && !table.ignores(name) => LABEL_COLUMN,
                // Also drop a column with the default name of the ID or the label, if another has that role.
                name if table.ignores(name) || [ID_COLUMN, LABEL_COLUMN].contains(&name) => {
                    source.ignored.insert(name.into());
                    continue;
                }
                name => name,
            };
            source.columns.insert(ours.into(), name);
        }
        if let Some(lacking) = source.date_columns().find(|&it| !source.columns.contains_key(it)) {
            return Err(source.error(Problem::NoDates(lacking.into())));
        }
        Ok(source)
    }

    /// Reads every file's header.
    fn schema(&self) -> Result<Schema, DataError> {
        let mut schema = Schema::default();
        for files in Vec::from_iter(0..self.files.len()).chunks(PARALLEL_HEADERS) {
            let parts: Vec<_> = files.par_iter().map(|&file| self.part(file)).collect();
            for (&file, part) in files.iter().zip(parts) {
                let part = part?;
                schema.groups.push(
                    part.footer().ok().map(|footer| footer.groups().zip(footer.group_starts()).collect()),
                );
                if part.rows().is_none_or(|rows| *self.rows[file].get_or_init(|| rows) > 0) {
                    schema.admit(&self.description, &part).map_err(|problem| self.error_in(file, problem))?;
                }
            }
        }
        if schema.kinds.is_empty() { Err(self.error(Problem::Empty)) } else { Ok(schema) }
    }

    fn part(&self, file: usize) -> Result<Part, DataError> {
        let known = if self.files.len() == 1 { &self.header } else { &*self.recent_header(file) };
        let part = Part::open(&self.description, &self.storage, &self.files[file], known);
        part.map_err(|problem| self.error_in(file, problem))
    }

    fn recent_header(&self, file: usize) -> Arc<OnceLock<Header>> {
        let mut recent = self.recent_headers.lock();
        let at = recent.iter().position(|it| it.0 == file).unwrap_or_else(|| {
            recent.truncate(PARALLEL_HEADERS - 1);
            recent.push_front((file, Arc::default()));
            0
        });
        recent[at].1.clone()
    }

    /// The files that may have rows.
    fn filled(&self) -> impl Iterator<Item = usize> {
        (0..self.files.len()).filter(|&file| self.rows[file].get() != Some(&0))
    }

    /// A column that the description ignores, and the table does not have.
    fn ignored_in_vain(&self) -> Option<String> {
        self.description.ignore.iter().find(|&column| !self.ignored.contains(column)).cloned()
    }

    /// A column that the description gives codes or a pattern of dates, and the table does not have.
    fn described_in_vain(&self) -> Option<String> {
        let is_there = |column: &str| {
            self.columns.values().chain(&self.ignored).any(|it| column_key(it) == column_key(column))
        };
        self.description
            .named_features()
            .find(|column| !self.description.is_lent && !is_there(column))
            .cloned()
    }

    /// The codes and words that its description declares to be nulls in a feature.
    pub(crate) fn null_codes(&self, column: &str) -> &[NullCode] {
        self.description.null_codes(column)
    }

    /// The last position in its owner's log of updates that the table contains, if its description says.
    pub fn stated_position(&self) -> Result<Option<u64>, DataError> {
        match self.description.contains_updates {
            Some(ContainsUpdates::Through(position)) => Ok(Some(position)),
            Some(ContainsUpdates::Time) => Err(self.error(Problem::StatesTime)),
            None => Ok(None),
        }
    }

    /// A digest of all that its description says of how it is read and what it contains, but not of where it is kept.
    pub fn description_digest(&self) -> Result<Digest, DataError> {
        Ok(Digest::of_json(&(self.description.reading(), &self.description.csv, self.stated_position()?)))
    }

    /// A digest of what its description says of how it is read, and the columns that are [left out](Self::without) besides.
    pub fn way_of_reading(&self) -> (Digest, &BTreeSet<String>) {
        (Digest::of_json(&(self.description.reading(), &self.description.csv)), &self.left_out)
    }

    /// Another machine's table is cut into the same stretches, and read in the same way, if this is the same.
    pub fn outline(&self) -> Digest {
        let files = Vec::from_iter(self.files.iter().map(|file| (&file.name, file.len)));
        Digest::of_json(&(files, &*self.groups, &self.columns, self.description.reading()))
    }

    /// Two machines that have the same stamp see the very same files, and not only copies.
    pub fn stamp(&self) -> Digest {
        Digest::of_json(&Vec::from_iter(
            self.files
                .iter()
                .map(|file| (file.written.duration_since(SystemTime::UNIX_EPOCH).ok(), &file.stamp)),
        ))
    }

    pub fn require_unchanged(&self) -> Result<(), DataError> {
        self.unless_changed(Ok(()))
    }

    /// Whether its description says anything that rows in its shape could be misread without.
    pub fn needs_description(&self) -> bool {
        self.description.reading() != Description::default().reading()
    }

    /// See [`Description::shape`].
    pub fn shape(&self) -> Digest {
        self.description.shape()
    }

    pub fn has_labels(&self) -> bool {
        self.columns.contains_key(LABEL_COLUMN)
    }

    pub fn names_a_label(&self) -> bool {
        self.description.label.is_some()
    }

    /// About a column named `default` that is neither the label nor a feature, unless its description ignores it.
    /// `is_label_unread` says that the table's reader takes its labels from elsewhere.
    pub fn doubt_of_default(&self, is_label_unread: bool) -> Option<Doubt> {
        let is_dropped = self.ignored.contains(LABEL_COLUMN) && !self.description.ignores(LABEL_COLUMN)
            || is_label_unread && self.has_labels() && !self.names_a_label();
        is_dropped.then(|| Concern::NamedAsLabel.about(LABEL_COLUMN))
    }

    /// About the columns that have values but no name, going by the first rows of the first file.
    pub fn doubts_of_unnamed(&self) -> Result<Vec<Doubt>, DataError> {
        let Some(file) = self.filled().next() else { return Ok(Vec::new()) };
        let part = self.part(file)?;
        let places = part.unnamed().map_err(|problem| self.error_in(file, part.file.blame(problem)))?;
        Ok(Doubt::merge(places.iter().map(|at| Concern::Unnamed.about(&format!("#{}", at + 1)))))
    }

    pub(crate) fn require_labels(&self) -> Result<(), DataError> {
        let lacking = || self.error(Problem::NoLabels(self.description.label_column().into()));
        self.has_labels().then_some(()).ok_or_else(lacking)
    }

    /// The name of the column of IDs in the files.
    pub(crate) fn id_column(&self) -> String {
        self.description.id().into()
    }

    /// Fails unless there is a column for each of the charter's application fields.
    pub fn require_fields(&self, fields: &[String]) -> Result<(), DataError> {
        let wanted = Vec::from_iter(fields.iter().map(String::as_str));
        let found = find_columns(&wanted, &Vec::from_iter(self.columns.keys().map(String::as_str)));
        let lacking = found.iter().position(Option::is_none);
        lacking.map_or(Ok(()), |at| Err(self.error(Problem::NoField(fields[at].clone()))))
    }

    /// This table, as if it did not have some of its columns.
    #[must_use]
    pub fn without(mut self, is_left_out: impl Fn(&str) -> bool) -> Self {
        self.left_out.extend(self.columns.extract_if(.., |name, _| is_left_out(name)).map(|(name, _)| name));
        self
    }

    /// Each column that the description ignores or that `is_left_out`, as the only feature of the same file.
    pub fn each_unread(&self, is_left_out: impl Fn(&str) -> bool) -> Vec<(&str, Self)> {
        let is_a_feature =
            |name: &&str| ![ID_COLUMN, LABEL_COLUMN, self.description.label_column()].contains(name);
        let ignored = self.ignored.iter().map(String::as_str).filter(is_a_feature);
        let alone = |name: &str| {
            let mut alone = self.clone().without(|it| it != ID_COLUMN && !self.is_mark(it));
            alone.columns.insert(name.into(), name.into());
            alone
        };
        let left_out = self.features(true).into_iter().filter(|name| is_left_out(name));
        ignored.chain(left_out).map(|name| (name, alone(name))).collect()
    }

    /// This table, read so that the ID `42.0` is `42`.
    pub(crate) fn with_whole_ids(&self) -> Self {
        let mut source = self.clone();
        source.description.id_form.drops_fraction = true;
        source
    }

    pub(crate) fn removes_points_from_ids(&self) -> bool {
        self.description.id_form.may_confuse()
    }

    /// Its lines, if it is NDJSON.
    pub(crate) fn feed(&self) -> Option<&Feed> {
        if let (_, Format::Feed(feed)) = self.header.get()? { Some(feed) } else { None }
    }

    pub(crate) fn states_decimal_comma(&self) -> bool {
        self.description.csv.decimal == Some(DecimalMark::Comma)
    }

    /// What is `known` of a column, with as much more as it takes to give each of these cells one meaning, if any row of
    /// the file shows that. So whether a file can be read does not depend on the order of its rows.
    pub(crate) fn look_ahead(&self, name: &str, cells: &Cells, known: Notation) -> Result<Notation, Problem> {
        let mut shown = known;
        let scanned = self.scan_rows(&[name], |batch| {
            let before = shown;
            shown = batch.columns[0].parse(shown).map_or(shown, |numbers| numbers.notation);
            if shown != before && cells.numbers(shown).is_ok() { Err(DataError::Cancelled) } else { Ok(()) }
        });
        match scanned {
            Err(DataError::File { problem, .. }) => Err(problem),
            Err(_) => Ok(shown),
            Ok(()) => Ok(known),
        }
    }

    /// The label holder's customers in a roster's order, and their labels.
    pub fn labels(&self) -> Result<(CustomerList, Vec<Option<bool>>), DataError> {
        self.require_labels()?;
        self.list(&[LABEL_COLUMN])
    }

    /// The file's customers in a roster's order. A deleted row is none.
    pub fn customers(&self) -> Result<CustomerList, DataError> {
        Ok(self.list(&[])?.0)
    }

    /// The customers, and their labels if `names` has that column. Each thread reads a stretch.
    fn list(&self, names: &[&str]) -> Result<(CustomerList, Vec<Option<bool>>), DataError> {
        self.require_undated()?;
        let take = |labels: &mut Vec<_>, stored: Stored, first_row| {
            let read = stored.cells().labels().map(|read| labels.extend(read));
            read.map_err(|Misfit(at)| Problem::BadLabel { row: first_row + at as u64 })
        };
        let ids = FileIds::new(self);
        let read = |stretch: &Stretch| {
            self.scan_stretch(
                stretch,
                (names, &mut vec![Vec::new(); names.len()]),
                take,
                |labels, batches| {
                    let labels = labels.first_mut().map(std::mem::take).unwrap_or_default();
                    ids.add(batches, &labels, |batch, at| !batch.is_deleted(at)).map_err(|it| self.error(it))
                },
            )
        };
        let waves = self.waves(names.len());
        self.unless_changed(
            waves.iter().try_for_each(|wave| first_error(wave.par_iter().map(read)).map(drop)),
        )?;
        let SortedIds { customers, labels, .. } = ids.into_sorted()?;
        Ok((customers, labels))
    }

    /// Deleted rows count too.
    pub fn count_rows(&self) -> Result<usize, DataError> {
        match self.may_repeat_customers() {
            false => self.scan_distinct(&[], Deletions::Count, |_| Ok(())),
            true => Ok(self.latest_rows()?.0.len()),
        }
    }

    /// Gives `visit` each live row's customer, and a way to read the named columns' cells as text, by their
    /// position in `names`. A null is empty, however the file spells it. Nothing seen may be relied on until this returns `Ok`.
    pub fn for_each_row(
        &self,
        names: &[&str],
        mut visit: impl FnMut(CustomerKey, &dyn Fn(usize) -> String) + Send,
    ) -> Result<(), DataError> {
        self.scan_distinct(names, Deletions::AreLeftOut, |batch| {
            for (at, &customer) in batch.live() {
                visit(customer, &|column| match &batch.columns[column] {
                    cells if cells.is_null(at) => String::new(),
                    cells => cells.value(at),
                });
            }
            Ok(())
        })?;
        Ok(())
    }

    /// A [`Self::scan`] that also refuses a repeated ID. Returns the number of customers.
    pub(crate) fn scan_distinct(
        &self,
        names: &[&str],
        deletions: Deletions,
        mut visit: impl FnMut(&Batch) -> Result<(), Problem> + Send,
    ) -> Result<usize, DataError> {
        let ids = FileIds::new(self);
        let counts = |batch: &Batch, at| deletions == Deletions::Count || !batch.is_deleted(at);
        self.scan(names, |batch| {
            visit(&batch).and_then(|()| ids.add(&[batch], &[], counts)).map_err(|it| self.error(it))
        })?;
        Ok(ids.into_sorted()?.customers.len())
    }

    /// The names of the feature columns, sorted.
    pub fn features(&self, is_label_holder: bool) -> Vec<&str> {
        let has_label = is_label_holder || self.description.label.is_some();
        let reserved =
            |name: &str| name == ID_COLUMN || (has_label && name == LABEL_COLUMN) || self.is_mark(name);
        let is_feature = |name: &&str| !reserved(name) && self.date_columns().all(|it| it != *name);
        self.columns.keys().map(String::as_str).filter(is_feature).collect()
    }

    /// Like [`Self::scan_rows`], for a caller that takes each key for a customer's. It refuses a dated table.
    pub(crate) fn scan(
        &self,
        names: &[&str],
        visit: impl FnMut(Batch) -> Result<(), DataError> + Send,
    ) -> Result<(), DataError> {
        self.require_undated().and_then(|()| self.scan_rows(names, visit))
    }

    /// Visits every row in the file's order, reading each batch while the one before is being visited.
    /// Nothing seen may be relied on until this returns `Ok`.
    pub(crate) fn scan_rows(
        &self,
        names: &[&str],
        mut visit: impl FnMut(Batch) -> Result<(), DataError> + Send,
    ) -> Result<(), DataError> {
        let end = self.filled().try_fold(1, |row, file| self.scan_file((file, None), names, row, &mut visit));
        self.unless_changed(
            end.and_then(|end| if end == 1 { Err(self.error(Problem::Empty)) } else { Ok(()) }),
        )
    }

    /// Visits the rows of one file, or of some of its text. Returns the number of the row after its last.
    fn scan_file(
        &self,
        (file, text): (usize, Option<Range<u64>>),
        names: &[&str],
        first_row: u64,
        visit: &mut (impl FnMut(Batch) -> Result<(), DataError> + Send),
    ) -> Result<u64, DataError> {
        let (mut names, part, mut next_row) = (self.names_in_files(names)?, self.part(file)?, first_row);
        names.extend(self.keying_columns());
        let blame = |problem| self.error_in(file, part.file.blame(problem));
        let mut reader = match text.clone() {
            None => part.reader(&names, None).map_err(blame)?,
            Some(bytes) => Box::new(part.text_reader(&names, bytes).map_err(blame)?),
        };
        let mut read = |row| {
            let stored = reader.read(row).map_err(blame)?;
            stored.map(|stored| self.batch_of(&part, stored, &names, row)).transpose().map_err(blame)
        };
        let mut next = read(next_row)?;
        while let Some(batch) = next {
            next_row = batch.row_number(batch.ids.keys.len());
            let (ahead, visited) = rayon::join(|| read(next_row), || visit(batch));
            next = visited.and(ahead)?;
        }
        if text.is_none() {
            self.rows[file].get_or_init(|| next_row - first_row);
        }
        Ok(next_row)
    }

    /// The columns that every batch is read with: any dates, any marks of changes, and the IDs.
    fn keying_columns(&self) -> impl Iterator<Item = &str> {
        self.date_columns().chain(self.change_marks()).chain([self.description.id()])
    }

    /// `names` are the files' own, and end with the [`Self::keying_columns`].
    fn batch_of(
        &self,
        part: &Part,
        stored: Vec<Cells>,
        names: &[&str],
        first_row: u64,
    ) -> Result<Batch, Problem> {
        let rows = stored.first().map_or(0, Cells::len);
        let mut columns = part.complete(names, stored, rows)?;
        let ids = columns.pop().ok_or(Problem::Changed)?;
        let ids = if part.has_uuids() { ids::uuids_as_text(&ids) } else { ids };
        let marks = columns.split_off(columns.len().checked_sub(self.marks.len()).ok_or(Problem::Changed)?);
        let changes = (!marks.is_empty())
            .then(|| Changes::read((&self.description, &self.marks), marks, first_row))
            .transpose()?;
        let deleted = changes.as_ref().map(Changes::are_past);
        let dates = columns.len().checked_sub(self.date_columns().count()).ok_or(Problem::Changed)?;
        let periods =
            self.periods(part, columns.split_off(dates), (deleted.as_deref(), changes.as_ref()), first_row)?;
        let (id, form) = (self.description.id(), &self.description.id_form);
        let mut ids = Ids::read(id, (&ids, &periods), form, first_row)?;
        ids.integers.take_if(|_| self.mixes_ids);
        for (cells, name) in columns.iter_mut().zip(names) {
            self.interpret((part, name), cells, deleted.as_deref(), first_row)?;
        }
        Ok(Batch { first_row, ids, columns, deleted, changes, periods })
    }

    /// Gives one column the stated notation, blanks its deleted rows, and turns a label's words into booleans.
    fn interpret(
        &self,
        (part, name): (&Part, &str),
        cells: &mut Cells,
        deleted: Option<&[bool]>,
        first_row: u64,
    ) -> Result<(), Problem> {
        if let Some(at) = part.contradiction(name, cells) {
            return Err(Problem::UnlikeFolder { column: name.into(), row: first_row + at as u64 });
        }
        if let Some(marks) = deleted.filter(|marks| marks.contains(&true)) {
            cells.blank(marks);
        }
        if let Some(label) =
            self.description.label.as_ref().filter(|_| name == self.description.label_column())
        {
            let unlisted =
                |Misfit(at)| Problem::UnlistedLabel { column: name.into(), row: first_row + at as u64 };
            *cells = label.translate(cells).map_err(unlisted)?;
        }
        if name != self.description.label_column() {
            *cells = self.description.interpret(name, cells.clone());
        }
        Ok(())
    }

    /// A change explains any other error, so it takes precedence.
    pub(crate) fn unless_changed<T>(&self, outcome: Result<T, DataError>) -> Result<T, DataError> {
        match parts::list(&*self.storage) {
            Ok(files) if files == self.files => outcome,
            Err(problem) if problem.may_pass() => Err(self.error(problem)),
            Ok(_) | Err(_) => Err(self.error(Problem::Changed)),
        }
    }

    fn names_in_files(&self, names: &[&str]) -> Result<Vec<&str>, DataError> {
        let gone = |name: &str| self.error(Problem::ColumnGone(name.into()));
        let (ours, theirs): (Vec<_>, Vec<_>) =
            self.columns.iter().map(|(a, b)| (a.as_str(), b.as_str())).unzip();
        let found = find_columns(names, &ours).into_iter().zip(names);
        found.map(|(at, name)| at.map(|at| theirs[at]).ok_or_else(|| gone(name))).collect()
    }

    /// Rows are numbered through all of a folder's files, so this says in which of them they are.
    pub(crate) fn error(&self, problem: Problem) -> DataError {
        if let Some(feed) = self.feed() {
            return feed.locate(problem).at(&self.description.source);
        }
        let locate = |row: u64| {
            let (mut file, mut within) = (0, row);
            while let Some(&rows) = self.rows.get(file)?.get().filter(|&&rows| rows < within) {
                (file, within) = (file + 1, within - rows);
            }
            Some(format!("row {row} is row {within} of {}", self.name_of(file)?))
        };
        let places: Vec<_> = problem.rows().into_iter().filter_map(locate).collect();
        problem.within((!places.is_empty()).then(|| places.join(", and "))).at(&self.description.source)
    }

    fn error_in(&self, file: usize, problem: Problem) -> DataError {
        let place = self.name_of(file).filter(|_| problem.rows().is_empty());
        self.error(problem.within(place.map(|name| format!("see {name}"))))
    }

    /// `None` if the table is a single file.
    fn name_of(&self, file: usize) -> Option<String> {
        let (name, files) = (parts::discreet_name(&self.files[file]), self.files.len());
        (!name.is_empty()).then(|| format!("{name}, which is file {} of {files} by name", file + 1))
    }
}

/// The error is the first item's, whichever thread finishes first.
pub(crate) fn first_error<T: Send, E: Send>(
    all: impl ParallelIterator<Item = Result<T, E>>,
) -> Result<Vec<T>, E> {
    all.collect::<Vec<_>>().into_iter().collect()
}

/// Takes those of `rows` that are among the `count` from `first` on, and returns their positions there.
fn take_within(rows: &mut &[u64], first: u64, count: usize) -> Vec<usize> {
    let (within, later) = rows.split_at(rows.partition_point(|&row| row < first + count as u64));
    *rows = later;
    within.iter().map(|&row| (row - first) as usize).collect()
}
