//! A member's file, read as batches of rows whatever its format.

mod cells;
mod csv;
mod doubts;
mod ids;
mod parquet;
mod snapshot;
mod survey;
mod world;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
};

use charter::{CustomerKey, Row};
use rayon::prelude::*;

pub(crate) use self::{
    cells::{Category, Cells, Misfit},
    doubts::Mixture,
    ids::ROWS_PER_TASK,
};
use self::{
    csv::CsvReader,
    ids::{FileIds, Ids},
    parquet::Footer,
    snapshot::Snapshot,
    world::Recipe,
};
pub use self::{
    doubts::{Doubt, Kind},
    survey::Survey,
};
use crate::{CustomerList, DataError, HISTORY, ID_COLUMN, LABEL_COLUMN, Problem, Roster};

/// Where pandas leaves its row numbers, in CSV and in Parquet. They would only teach the export's order.
const INDEX_COLUMNS: [&str; 2] = ["", "__index_level_0__"];
const EXTENSIONS: [&str; 3] = ["parquet", "csv", "world"];
pub const MAX_COLUMNS: usize = 4_096;
const BATCH_ROWS: usize = 16_384;

/// The sorted stems of a folder's data files.
pub fn members_in(folder: &Path) -> Result<Vec<String>, DataError> {
    let paths: io::Result<Vec<_>> =
        fs::read_dir(folder).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let paths = paths.map_err(|cause| DataError::File { path: folder.into(), problem: cause.into() })?;
    let member = |path: &PathBuf| {
        let (stem, extension) = (path.file_stem()?.to_str()?, path.extension()?.to_str()?);
        (EXTENSIONS.contains(&extension) && !stem.starts_with('.')).then(|| stem.to_owned())
    };
    Ok(paths.iter().filter_map(member).collect::<BTreeSet<_>>().into_iter().collect())
}

/// The [`HISTORY`] of a folder of data, if it has one. One that cannot be looked at counts, so that
/// reading it fails, and nobody trains on today's rows by accident.
pub fn history_in(folder: &Path) -> Option<PathBuf> {
    let history = folder.join(HISTORY);
    let is_absent =
        fs::symlink_metadata(&history).is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
    (!is_absent).then_some(history)
}

/// One member's file, as it was when found. Every read gives that version or an error.
#[derive(Debug)]
pub struct Source {
    path: PathBuf,
    file: Snapshot,
    format: Format,
    columns: BTreeMap<String, usize>,
}

#[derive(Debug)]
enum Format {
    Parquet(Footer),
    Csv,
    World(Box<Recipe>),
}

trait Reader: Send {
    /// The chosen columns of the next rows, or `None` after the last.
    fn read(&mut self, first_row: u64) -> Result<Option<Vec<Cells>>, Problem>;
}

/// Consecutive rows of the file.
pub(crate) struct Batch {
    first_row: u64,
    pub ids: Ids,
    pub columns: Vec<Cells>,
}

impl Batch {
    /// The number by which errors name the row at a position.
    pub fn row_number(&self, position: usize) -> u64 {
        self.first_row + position as u64
    }

    pub fn rows_in(&self, roster: &Roster) -> Vec<Option<Row>> {
        self.ids
            .keys
            .par_chunks(ROWS_PER_TASK)
            .map(|keys| roster.rows_of_keys(keys))
            .collect::<Vec<_>>()
            .concat()
    }
}

impl Source {
    /// Opens `<member>.parquet`, `<member>.csv` or `<member>.world`, and no other file.
    pub fn find(folder: &Path, member: &str) -> Result<Self, DataError> {
        let blame = |path: &Path, problem| DataError::File { path: path.into(), problem };
        let mut found = Vec::new();
        for extension in EXTENSIONS {
            let path = folder.join(format!("{member}.{extension}"));
            if path.try_exists().map_err(|cause| blame(&path, cause.into()))? {
                found.push((path, extension));
            }
        }
        match &found[..] {
            [] => Err(blame(folder, Problem::NoFile(member.into()))),
            [(path, extension)] => {
                Self::open(path, member, extension, ID_COLUMN).map_err(|problem| blame(path, problem))
            }
            [(_, one), (_, other), ..] => Err(blame(folder, Problem::TwoFiles(member.into(), one, other))),
        }
    }

    /// Opens a file by its path. It is read as CSV unless its extension says otherwise.
    pub fn at(path: &Path) -> Result<Self, DataError> {
        Self::keyed_by(path, ID_COLUMN)
    }

    /// The same, for a file whose IDs are in another column.
    pub fn keyed_by(path: &Path, id_column: &str) -> Result<Self, DataError> {
        let known = EXTENSIONS.into_iter().find(|&known| path.extension().is_some_and(|it| it == known));
        let member = path.file_stem().unwrap_or_default().to_string_lossy();
        Self::open(path, &member, known.unwrap_or("csv"), id_column)
            .map_err(|problem| DataError::File { path: path.into(), problem })
    }

    fn open(path: &Path, member: &str, extension: &str, id_column: &str) -> Result<Self, Problem> {
        let file = Snapshot::open(path)?;
        let (names, format) = match extension {
            "parquet" => Footer::read(&file).map(|footer| (footer.names(), Format::Parquet(footer)))?,
            "csv" => (CsvReader::open(&file, &[])?.names(), Format::Csv),
            _ => Recipe::read(&file, member).map(|recipe| (recipe.names(), Format::World(recipe.into())))?,
        };
        // This check comes first: in a CSV file with no header the names are cells, and must not be quoted.
        if !names.iter().any(|name| name == id_column) {
            return Err(Problem::NoIds);
        }
        if names.len() > MAX_COLUMNS {
            return Err(Problem::TooMany { what: "columns", limit: MAX_COLUMNS });
        }
        let mut columns = BTreeMap::new();
        for (position, name) in names.into_iter().enumerate() {
            if !INDEX_COLUMNS.contains(&name.as_str()) && columns.insert(name.clone(), position).is_some() {
                return Err(Problem::DuplicateColumn(name));
            }
        }
        let ids = columns.remove(id_column).ok_or(Problem::NoIds)?;
        columns.insert(ID_COLUMN.into(), ids);
        Ok(Self { path: path.into(), file, format, columns })
    }

    pub fn has_labels(&self) -> bool {
        self.columns.contains_key(LABEL_COLUMN)
    }

    /// Fails unless there is a column for each of the charter's application fields.
    pub fn require_fields(&self, fields: &[String]) -> Result<(), DataError> {
        let lacking = fields.iter().find(|&field| !self.columns.contains_key(field));
        lacking.map_or(Ok(()), |field| Err(self.error(Problem::NoField(field.clone()))))
    }

    /// The same file, as if it did not have some of its columns.
    #[must_use]
    pub fn without(mut self, is_left_out: impl Fn(&str) -> bool) -> Self {
        self.columns.retain(|name, _| !is_left_out(name));
        self
    }

    /// The label holder's customers in a roster's order, and their labels.
    pub fn labels(&self) -> Result<(CustomerList, Vec<Option<bool>>), DataError> {
        if !self.has_labels() {
            return Err(self.error(Problem::NoLabels));
        }
        let (mut ids, mut labels) = (FileIds::default(), Vec::new());
        self.scan(&[LABEL_COLUMN], |batch| {
            let bad = |Misfit(at)| self.error(Problem::BadLabel { row: batch.row_number(at) });
            labels.extend(batch.columns[0].labels().map_err(bad)?);
            ids.extend(&batch.ids).map_err(|problem| self.error(problem))
        })?;
        let (customers, positions) = ids.into_sorted().map_err(|problem| self.error(problem))?;
        Ok((customers, positions.par_iter().map(|&position| labels[position as usize]).collect()))
    }

    /// The file's customers in a roster's order.
    pub fn customers(&self) -> Result<CustomerList, DataError> {
        let mut ids = FileIds::default();
        self.scan(&[], |batch| ids.extend(&batch.ids).map_err(|problem| self.error(problem)))?;
        Ok(ids.into_sorted().map_err(|problem| self.error(problem))?.0)
    }

    /// Gives `visit` each row's customer, and a way to read the named columns' cells as text, by their
    /// position in `names`. Nothing seen may be relied on until this returns `Ok`.
    pub fn for_each_row(
        &self,
        names: &[&str],
        mut visit: impl FnMut(CustomerKey, &dyn Fn(usize) -> String) + Send,
    ) -> Result<(), DataError> {
        let mut ids = FileIds::default();
        self.scan(names, |batch| {
            for (at, &customer) in batch.ids.keys.iter().enumerate() {
                visit(customer, &|column| batch.columns[column].value(at));
            }
            ids.extend(&batch.ids).map_err(|problem| self.error(problem))
        })?;
        ids.into_sorted().map(drop).map_err(|problem| self.error(problem))
    }

    /// The names of the feature columns, sorted.
    pub fn features(&self, is_label_holder: bool) -> Vec<&str> {
        let reserved = |name: &str| name == ID_COLUMN || (is_label_holder && name == LABEL_COLUMN);
        self.columns.keys().map(String::as_str).filter(|name| !reserved(name)).collect()
    }

    /// Visits every row in the file's order, reading each batch while the one before is being visited.
    /// Nothing seen may be relied on until this returns `Ok`.
    pub(crate) fn scan(
        &self,
        names: &[&str],
        mut visit: impl FnMut(Batch) -> Result<(), DataError> + Send,
    ) -> Result<(), DataError> {
        let mut scan = || {
            let mut reader = self.reader(names).map_err(|problem| self.error(problem))?;
            let mut read = |row| next_batch(reader.as_mut(), row).map_err(|problem| self.error(problem));
            let mut next = Some(read(1)?.ok_or_else(|| self.error(Problem::Empty))?);
            while let Some(batch) = next {
                let next_row = batch.row_number(batch.ids.keys.len());
                let (ahead, visited) = rayon::join(|| read(next_row), || visit(batch));
                next = visited.and(ahead)?;
            }
            Ok(())
        };
        self.unless_changed(scan())
    }

    /// Visits some rows alone, given in rising order and counted from 0. Each call gets columns, and the
    /// positions in them of the next few rows. The cells between are not even decoded, unless the file is
    /// CSV, where any of them can show that a column does not hold numbers.
    pub(crate) fn pick(
        &self,
        names: &[&str],
        mut rows: &[u64],
        mut visit: impl FnMut(&[Cells], &[usize]) + Send,
    ) -> Result<(), DataError> {
        let columns = self.positions(names).map_err(|problem| self.error(problem))?;
        let mut visit_all = |columns: &[Cells], rows: usize| visit(columns, &Vec::from_iter(0..rows));
        match &self.format {
            Format::Parquet(footer) => {
                let picked = footer.pick(&self.file, &columns, rows).map_err(|problem| self.error(problem));
                self.unless_changed(picked.map(|columns| visit_all(&columns, rows.len())))
            }
            Format::World(recipe) => {
                recipe.pick(&columns, rows, visit_all);
                Ok(())
            }
            Format::Csv => self.scan(names, |batch| {
                visit(&batch.columns, &take_within(&mut rows, batch.first_row - 1, batch.ids.keys.len()));
                Ok(())
            }),
        }
    }

    /// A change explains any other error, so it takes precedence.
    fn unless_changed(&self, outcome: Result<(), DataError>) -> Result<(), DataError> {
        match self.file.has_changed() {
            Ok(false) => outcome,
            Ok(true) => Err(self.error(Problem::Changed)),
            Err(cause) => Err(self.error(cause.into())),
        }
    }

    fn positions(&self, names: &[&str]) -> Result<Vec<usize>, Problem> {
        names
            .iter()
            .map(|&name| self.columns.get(name).copied().ok_or(Problem::ColumnGone(name.into())))
            .collect()
    }

    /// A reader of the named columns, and after them the IDs.
    fn reader(&self, names: &[&str]) -> Result<Box<dyn Reader + '_>, Problem> {
        let columns = self.positions(&[names, &[ID_COLUMN]].concat())?;
        Ok(match &self.format {
            Format::Parquet(footer) => Box::new(footer.reader(&self.file, &columns)?),
            Format::Csv => Box::new(CsvReader::open(&self.file, &columns)?),
            Format::World(recipe) => Box::new(recipe.reader(columns)),
        })
    }

    pub(crate) fn error(&self, problem: Problem) -> DataError {
        DataError::File { path: self.path.clone(), problem }
    }
}

/// Takes those of `rows` that are among the `count` from `first` on, and returns their positions there.
fn take_within(rows: &mut &[u64], first: u64, count: usize) -> Vec<usize> {
    let (within, later) = rows.split_at(rows.partition_point(|&row| row < first + count as u64));
    *rows = later;
    within.iter().map(|&row| (row - first) as usize).collect()
}

fn next_batch(reader: &mut dyn Reader, first_row: u64) -> Result<Option<Batch>, Problem> {
    let Some(mut columns) = reader.read(first_row)? else { return Ok(None) };
    let ids = Ids::read(&columns.pop().ok_or(Problem::NoIds)?, first_row)?;
    Ok(Some(Batch { first_row, ids, columns }))
}
