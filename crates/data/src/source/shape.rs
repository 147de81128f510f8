//! Reading other rows as a table is read: those of an update, or those that are given to its grader.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    Description, Source,
    declared::{ByColumn, NullCode},
    description::{Dialect, is_toml},
    encoding::are_plain,
    feed::Feed,
    feed_settings::FeedSettings,
    id_form::IdForm,
    notation::{DecimalMark, has_two_meanings},
    parts::Format,
};
use crate::{DataError, ID_COLUMN, Problem};

/// A larger file is no submission, but a whole table, and is not held in memory.
const MAX_ROWS_BYTES: u64 = 256 << 20;

/// How a table was read, apart from its place and its labels. A grader keeps this, since it has no TOML file beside it.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shape {
    id: Option<String>,
    id_form: IdForm,
    ignore: Vec<String>,
    csv: Dialect,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    missing: Option<ByColumn<Vec<NullCode>>>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    change_marks: BTreeMap<String, bool>,
    #[serde(default, skip_serializing_if = "FeedSettings::is_empty")]
    feed: FeedSettings,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    was_dated: bool,
}

impl Source {
    pub fn kept_shape(&self) -> Shape {
        let table = self.description.clone();
        let table = if self.has_other_customer_id() { table.beside_other_customer_id() } else { table };
        let mut csv = table.dialect();
        // A stated mark goes with the table's delimiter, and must not be put on plain rows.
        if csv.decimal.is_some()
            && let Ok(Format::Csv(layout)) = self.part(0).map(|part| part.format)
            && layout.delimiter != b','
        {
            csv.delimiter = Some(layout.delimiter.into());
        }
        let Description { id, id_form, ignore, missing, change_marks, feed, .. } = table;
        Shape { id, id_form, ignore, csv, missing, change_marks, feed, was_dated: self.is_dated() }
    }

    pub(super) fn may_be_submission(&self) -> bool {
        self.files.len() == 1 && self.is_small()
    }

    /// Whether all its files together are no larger than a submission.
    pub(super) fn is_small(&self) -> bool {
        self.files.iter().map(|it| it.len).sum::<u64>() <= MAX_ROWS_BYTES
    }

    /// Whether the table has a `customer_id` that is not the column of its IDs, and so must never be taken for that.
    pub fn has_other_customer_id(&self) -> bool {
        let key = charter::column_key(ID_COLUMN);
        let mut others =
            self.ignored.iter().chain(self.columns.values().filter(|it| *it != self.description.id()));
        self.description.names_other_id() && others.any(|name| charter::column_key(name) == key)
    }
}

impl Shape {
    /// See [`Description::open_rows`].
    pub fn open_rows(&self, name: &Path, rows: Bytes) -> Result<Source, DataError> {
        self.description(Path::new("")).open_rows(name, rows)
    }

    /// Opens a file or a folder on this machine. It gives `None` for a TOML file, which says for itself how to read it.
    pub fn open(&self, path: &Path) -> Result<Option<Source>, DataError> {
        let table = self.description(path);
        if is_toml(path) || table.bucket().is_some() {
            return Ok(None);
        }
        let storage = table.local_storage()?;
        let list = || storage.list().map_err(|problem| problem.at(path));
        let source = match &list()?[..] {
            [file] if file.name.is_empty() && file.len <= MAX_ROWS_BYTES => {
                let rows = storage.read(file, 0..file.len).map_err(|problem| problem.at(path));
                if list()?.first() != Some(file) {
                    return Err(Problem::Changed.at(path));
                }
                table.open_rows(path, rows?)
            }
            _ => {
                let open = |like| Source::open(like, storage.clone(), None);
                open(table.clone()).or_else(|error| table.open_plain(table.csv.clone(), open).ok_or(error))
            }
        };
        source.map(Some)
    }

    /// Whether the table that had this shape may be this one.
    pub fn may_be_of(&self, table: &Source) -> bool {
        self.was_dated == table.is_dated() && self.lines_unlike(table, self).is_empty()
    }

    /// The lines by which a table's own description gives some rows another meaning than this shape does. There are none
    /// if the table was opened by a shape. What can only get rows refused, as another delimiter, does not count.
    /// The bins know the codes of the table that they were `fitted` to, whatever describes another.
    pub fn lines_unlike(&self, table: &Source, fitted: &Self) -> Vec<&'static str> {
        let (ours, theirs) = (&self.description(Path::new("")), &table.description);
        let names = || table.columns.values().chain(&table.ignored);
        let fitted = fitted.description(Path::new(""));
        let has_other_codes = |name: &String| {
            let lacks =
                |one: &Description, code| ![one, &fitted].iter().any(|it| it.null_codes(name).contains(code));
            theirs.null_codes(name).iter().any(|it| lacks(ours, it))
                || ours.null_codes(name).iter().any(|it| lacks(theirs, it))
        };
        let has_comma = |it: &Description| it.csv.decimal == Some(DecimalMark::Comma);
        let lines = [
            ("id", ours.id() != theirs.id() && names().any(|name| name == ours.id())),
            ("id_form", ours.id_form != theirs.id_form),
            ("missing", table.columns.values().filter(|it| *it != theirs.id()).any(has_other_codes)),
            ("change_marks", ours.change_marks != theirs.change_marks),
            ("feed", !theirs.feed.is_empty() && ours.feed != theirs.feed),
            ("csv.decimal", has_comma(ours) != has_comma(theirs)),
            ("csv.dates", ours.csv.dates != theirs.csv.dates),
            ("csv.encoding", ours.csv.encoding() != theirs.csv.encoding()),
        ];
        lines.into_iter().filter(|it| it.1 && !theirs.is_lent).map(|it| it.0).collect()
    }

    fn description(&self, source: &Path) -> Description {
        let Self { id, id_form, ignore, csv, missing, change_marks, feed, .. } = self.clone();
        Description {
            source: source.into(),
            id,
            id_form,
            ignore,
            csv,
            missing,
            change_marks,
            is_lent: true,
            feed,
            ..Description::default()
        }
    }
}

impl Description {
    /// Reads a few more rows, as Parquet, CSV or NDJSON, that are shaped like this table. They need not have the
    /// ignored columns, and may also be plain, with `customer_id` and commas. Errors call them `name`.
    pub fn open_rows(&self, name: &Path, rows: Bytes) -> Result<Source, DataError> {
        let feed = Feed::read(self, &rows).transpose().map_err(|problem| problem.at(name))?;
        let header = feed.map(|feed| (feed.names(), Format::Feed(feed.into())));
        let open = |like: Self| {
            Source::open(Self { source: name.into(), ..like }, Arc::new(rows.clone()), header.clone())
        };
        let mut csv = self.dialect();
        csv.encoding.take_if(|named| are_plain(&rows, named.0));
        let described = open(Self { csv: csv.clone(), ..self.clone() });
        if let Ok(source) = &described
            && csv.decimal == Some(DecimalMark::Comma)
            && matches!(source.part(0)?.format, Format::Csv(layout) if layout.delimiter == b',')
            && (self.id() == ID_COLUMN || csv.delimiter.is_none())
            && has_point_or_thousands(&rows)
        {
            let what = "CSV in which the `.` of a number could be a decimal point or mark its thousands";
            return Err(
                Problem::Foreign(what, "write its numbers with no `.`, or send it as Parquet").at(name)
            );
        }
        described.or_else(|error| self.open_plain(csv, open).ok_or(error))
    }

    /// Opens rows that are not shaped like this table, if they are plain.
    fn open_plain(&self, csv: Dialect, open: impl Fn(Self) -> Result<Source, DataError>) -> Option<Source> {
        let plain = Self { csv: Dialect { delimiter: None, decimal: None, ..csv }, ..self.clone() };
        // Rows that were meant to have the table's ID may have a `customer_id` that is something else.
        let is_plain = |rows: &Source| {
            let mut others = rows.columns.values().filter(|it| *it != ID_COLUMN);
            !self.ignores(ID_COLUMN) && !others.any(|it| it.trim().eq_ignore_ascii_case(self.id()))
        };
        let by_default_id = || open(Self { id: None, ..plain.clone() }).ok().filter(is_plain);
        open(plain.clone()).ok().or_else(by_default_id)
    }

    /// This description, for a table that is known to have [another `customer_id`](Source::has_other_customer_id).
    #[must_use]
    pub fn beside_other_customer_id(mut self) -> Self {
        self.ignore.extend(self.names_other_id().then(|| ID_COLUMN.into()));
        self
    }

    /// Whether its IDs are in another column than `customer_id`.
    pub fn names_other_id(&self) -> bool {
        charter::column_key(self.id()) != charter::column_key(ID_COLUMN)
    }

    /// The table's decimal mark goes with its delimiter, even if only its extension gives that.
    fn dialect(&self) -> Dialect {
        let is_tsv = self.source.extension().is_some_and(|it| it.eq_ignore_ascii_case("tsv"));
        Dialect { delimiter: self.csv.delimiter.or(is_tsv.then_some('\t')), ..self.csv.clone() }
    }
}

/// Whether this is CSV with a cell such as `1.250`.
fn has_point_or_thousands(rows: &[u8]) -> bool {
    let lines = csv::ReaderBuilder::new().has_headers(false).flexible(true).from_reader(rows);
    let has_one =
        |line: csv::ByteRecord| line.iter().any(|cell| cell.contains(&b'.') && has_two_meanings(cell));
    !rows.starts_with(b"PAR1") && lines.into_byte_records().map_while(Result::ok).any(has_one)
}
