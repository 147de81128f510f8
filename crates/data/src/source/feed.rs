//! An update as NDJSON: one object for each line, flat or in a change feed's envelope.
//!
//! Every value is kept as it was written, and then means what it would in CSV. So no long ID passes through a float.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    fmt,
};

use arrow_array::{
    Array, BinaryArray,
    builder::{ArrayBuilder, BinaryBuilder},
};
use serde::{
    Deserializer,
    de::{MapAccess, Visitor},
};
use serde_json::value::RawValue;

use super::{
    BATCH_ROWS, Cells, DecimalMark, Description, MAX_COLUMNS, Notation, Reader, Value,
    changes::Changes,
    envelope::{Unwrapper, unwrapped},
    named_tables::Tables,
    notation::has_two_meanings,
    undeclared_marks::{is_metadata, is_nested_mark},
    world::Batches,
};
use crate::Problem;

/// A cell that no line has takes memory too, so a few wide lines among many narrow ones could fill it.
const MAX_CELLS: usize = 1 << 27;

/// What Debezium sends in place of a large value that has not changed, alone or within an array.
const PLACEHOLDER: &[u8] = b"__debezium_unavailable_value";

pub(crate) struct Feed {
    columns: BTreeMap<String, BinaryArray>,
    /// The columns that some live lines lack, each with the first of those. They count as absent, since a feed that
    /// sends only what has changed would otherwise turn the rest into nulls.
    pub partial: BTreeMap<String, u64>,
    /// The columns that have a string such as `"1.250"` or `"1,250"`, each with the first such line. JSON gives its own
    /// numbers a point, but a string may be a copy of the table's cell.
    pub doubtful: BTreeMap<String, u64>,
    /// The columns that have a string such as `"12.5"`.
    pointed: BTreeSet<String>,
    /// The columns that have an object or an array, each with the first such line.
    pub nested: BTreeMap<String, u64>,
    /// Those of them that hold a tool's metadata, with a field that is named like a mark.
    pub with_marks_within: BTreeSet<String>,
    /// What is no part of the rows, but may give their order: the partial columns, and the fields of envelopes.
    aside: BTreeMap<String, BinaryArray>,
    /// Each set of names that some deletion has, with the first such row. It leaves out the deletions that name the very
    /// table that the description does.
    deletions: Vec<(u64, Vec<String>)>,
    /// For each line that gave no row, how many rows came before it.
    skipped: Vec<u64>,
    rows: usize,
    /// What the description states.
    stated: Notation,
}

#[derive(Default)]
struct Column {
    cells: BinaryBuilder,
}

impl Column {
    /// A null stands for a line that lacks the column. JSON's own null is an empty cell.
    fn pad_to(&mut self, rows: usize) -> &mut BinaryBuilder {
        self.cells.append_nulls(rows - self.cells.len());
        &mut self.cells
    }
}

impl Feed {
    /// `None` if the bytes are not JSON at all.
    pub(super) fn read(table: &Description, bytes: &[u8]) -> Option<Result<Self, Problem>> {
        let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
        // Kafka follows each deletion with a bare null.
        let lines = text.split(|&byte| byte == b'\n' || byte == b'\r').map(<[u8]>::trim_ascii);
        let mut lines = lines.filter(|line| !matches!(*line, b"" | b"null")).peekable();
        let Some(first) = lines.peek() else { return Some(Err(Problem::Empty)) };
        let is_json = first.strip_prefix(b"{").is_some_and(|rest| rest.trim_ascii().starts_with(b"\""));
        // A note above the first object is then refused for what it is, and not as a header with no IDs.
        let is_second_json = || lines.clone().nth(1).and_then(members_of).is_some_and(|it| !it.is_empty());
        (is_json || !text.starts_with(b"PAR1") && is_second_json()).then(|| Self::of(table, lines))
    }

    fn of<'a>(table: &Description, lines: impl Iterator<Item = &'a [u8]>) -> Result<Self, Problem> {
        let (mut columns, mut rows) = (BTreeMap::<String, Column>::new(), 0);
        let (mut doubtful, mut pointed) = (BTreeMap::new(), BTreeSet::new());
        let (mut fields, mut nested) = (BTreeMap::<String, Column>::new(), BTreeMap::new());
        let (unwrapper, mut tables) = (Unwrapper::of(table), Tables::of(table));
        let (mut skipped, mut are_vouched) = (Vec::new(), Vec::new());
        let (mut with_marks_within, mut has_other_tables) = (BTreeSet::new(), false);
        for (number, line) in (1..).zip(lines) {
            let (row, mended) = (rows as u64 + 1, OnceCell::new());
            let members =
                members_of(line).or_else(|| members_of(mended.get_or_init(|| in_strict_json(line))));
            let event = unwrapper.unwrap(members.ok_or(Problem::NotJson { row: number })?, number);
            let name = event.as_ref().and_then(|it| it.table.as_deref());
            let is_ours = name.map_or(Ok(true), |name| tables.is_ours(name, number))?;
            has_other_tables |= !is_ours && !table.feed.table.is_empty();
            let Some(event) = event.filter(|_| is_ours) else {
                skipped.push(rows as u64);
                continue;
            };
            are_vouched.push(event.table.is_some() && !table.feed.table.is_empty());
            for (name, cell) in event.fields {
                fields.entry(name).or_default().pad_to(rows).append_value(&*cell);
            }
            for (name, value) in event.row? {
                let cell = match unwrapped(value).get() {
                    "null" => String::new(),
                    quoted if quoted.starts_with('"') => {
                        let text: String =
                            serde_json::from_str(quoted).map_err(|_| Problem::NotJson { row: number })?;
                        if !doubtful.contains_key(&name) && has_two_meanings(text.as_bytes()) {
                            doubtful.insert(name.clone(), row);
                        }
                        if !pointed.contains(&name) && shows_point(&text) {
                            pointed.insert(name.clone());
                        }
                        text
                    }
                    inner if inner.starts_with(['{', '[']) => {
                        if charter::column_key(&name) == charter::column_key(table.id()) {
                            return Err(Problem::Nested { column: name, row: number });
                        }
                        let fields = is_metadata(&name).then(|| members_of(inner.as_bytes())).flatten();
                        if fields.iter().flatten().any(|it| is_nested_mark(&it.0)) {
                            with_marks_within.insert(name.clone());
                        }
                        // A placeholder is refused for what it is.
                        if memchr::memmem::find(inner.as_bytes(), PLACEHOLDER).is_none() {
                            nested.entry(name.clone()).or_insert(row);
                        }
                        inner.into()
                    }
                    bare if table.id_form.confuses_bare(bare) && unwrapper.is_id(&name) => {
                        return Err(Problem::Foreign(
                            "NDJSON with an ID that is a number like `42.0`, which its `id_form` would read as `420`",
                            "write the IDs as strings or integers",
                        ));
                    }
                    bare => bare.into(),
                };
                match columns.entry(name) {
                    Entry::Occupied(column) if column.get().cells.len() > rows => {
                        return Err(Problem::DuplicateColumn(column.key().clone()));
                    }
                    column => column.or_default().pad_to(rows).append_value(cell),
                }
                if columns.len() > MAX_COLUMNS + table.ignore.len() {
                    return Err(Problem::TooMany { what: "columns", limit: MAX_COLUMNS });
                }
            }
            rows += 1;
            if rows * columns.len() > MAX_CELLS {
                return Err(Problem::TooMany { what: "cells", limit: MAX_CELLS });
            }
        }
        if rows == 0 {
            return Err(if has_other_tables { Problem::OnlyOtherTables } else { Problem::Empty });
        }
        let finish = |(name, mut column): (_, Column)| (name, column.pad_to(rows).finish());
        let [columns, aside] = [columns, fields].map(|it| it.into_iter().map(finish).collect());
        let (partial, deletions, stated) = (BTreeMap::new(), Vec::new(), table.csv.notation());
        Self {
            columns,
            partial,
            doubtful,
            pointed,
            nested,
            with_marks_within,
            aside,
            deletions,
            skipped,
            rows,
            stated,
        }
        .without_partial_columns(table, &are_vouched)
    }

    fn without_partial_columns(mut self, table: &Description, are_vouched: &[bool]) -> Result<Self, Problem> {
        let marks = table.marks_among(self.columns.keys());
        let cells = marks.iter().map(|(name, _)| Cells::Text(self.columns[name].clone(), Notation::POINT));
        let deleted = match marks.is_empty() {
            true => vec![false; self.rows],
            false => {
                Changes::read((table, &marks), cells.collect(), 1).map_err(|it| self.locate(it))?.are_past()
            }
        };
        let mut shapes = BTreeSet::new();
        for at in (0..self.rows).filter(|&at| deleted[at] && !are_vouched[at]) {
            if shapes.insert(Vec::from_iter(self.columns.values().map(|cells| cells.is_valid(at)))) {
                let names = self.columns.iter().filter(|it| it.1.is_valid(at)).map(|it| it.0.clone());
                self.deletions.push((at as u64 + 1, names.collect()));
            }
        }
        // A line with no ID is refused by its row later.
        let features =
            self.columns.iter().filter(|it| charter::column_key(it.0) != charter::column_key(table.id()));
        for (name, cells) in features {
            let lacking =
                cells.iter().zip(&deleted).position(|(cell, is_deleted)| cell.is_none() && !is_deleted);
            self.partial.extend(lacking.map(|at| (name.clone(), at as u64 + 1)));
        }
        for name in self.partial.keys().filter(|&name| marks.iter().all(|it| it.0 != *name)) {
            self.aside.extend(self.columns.remove_entry(name));
        }
        Ok(self)
    }

    /// The names of its columns, and of all else that [`Self::cells`] has.
    pub(super) fn every_name(&self) -> impl Iterator<Item = &str> {
        self.columns.keys().chain(self.aside.keys()).map(String::as_str)
    }

    /// A whole column as it is written, even if some lines lack it.
    pub(super) fn cells(&self, name: &str) -> Option<Cells> {
        self.columns
            .get(name)
            .or(self.aside.get(name))
            .map(|cells| Cells::Text(cells.clone(), Notation::POINT))
    }

    /// The rows and the names of the deletions that may be another table's, with only the first of each kind.
    pub(super) fn unvouched_deletions(&self) -> Vec<(u64, Vec<&str>)> {
        self.deletions.iter().map(|(row, names)| (*row, names.iter().map(String::as_str).collect())).collect()
    }

    /// Adds where in the file a problem's rows are, if events before them were skipped.
    pub(super) fn locate(&self, problem: Problem) -> Problem {
        let place = |row: u64| {
            let skipped = self.skipped.partition_point(|&before| before < row) as u64;
            (skipped > 0).then(|| format!("row {row} is event {}, since some were skipped", row + skipped))
        };
        let places = Vec::from_iter(problem.rows().into_iter().filter_map(place));
        problem.within((!places.is_empty()).then(|| places.join(", and ")))
    }

    pub fn names(&self) -> Vec<String> {
        self.columns.keys().cloned().collect()
    }

    pub(super) fn reader(&self, columns: Vec<usize>) -> impl Reader {
        let notation = |name: &String| {
            let is_presumed =
                self.doubtful.contains_key(name) && self.stated.mark != Some(DecimalMark::Point);
            let cannot_be_shown = is_presumed && !self.pointed.contains(name);
            Notation {
                order: self.stated.order,
                is_presumed,
                cannot_be_shown,
                may_count_days: true,
                ..Notation::POINT
            }
        };
        let all = Vec::from_iter(self.columns.iter().map(|(name, cells)| (cells, notation(name))));
        Batches((0..self.rows).step_by(BATCH_ROWS).map(move |start| {
            let rows = start..self.rows.min(start + BATCH_ROWS);
            let cells =
                |&at: &usize| BinaryArray::from_iter_values(rows.clone().map(|row| all[at].0.value(row)));
            columns.iter().map(|at| Cells::Text(cells(at), all[*at].1)).collect()
        }))
    }
}

/// The position of the first cell that stands in for a value which the feed has left out.
pub(crate) fn first_placeholder(cells: &Cells) -> Option<usize> {
    let has_it = |text: &[u8]| memchr::memmem::find(text, PLACEHOLDER).is_some();
    cells.text().filter(|text| has_it(text.value_data()))?.iter().position(|cell| cell.is_some_and(has_it))
}

fn shows_point(text: &str) -> bool {
    text.contains('.')
        && !has_two_meanings(text.as_bytes())
        && matches!({ Notation::POINT }.read(text.as_bytes()), Value::Number(_))
}

/// Python writes `NaN` and `Infinity`, which JSON lacks. They are given the meaning that they have in CSV.
fn in_strict_json(line: &[u8]) -> Vec<u8> {
    const WORDS: [(&[u8], &[u8]); 3] =
        [(b"NaN", b"null"), (b"Infinity", b"\"inf\""), (b"-Infinity", b"\"-inf\"")];
    let (mut strict, mut rest, mut is_in_string) = (Vec::new(), line, false);
    while let Some(&byte) = rest.first() {
        let plain = &rest[..rest.len().min(if byte == b'\\' { 2 } else { 1 })];
        let word = WORDS.into_iter().find(|(word, _)| !is_in_string && rest.starts_with(word));
        let (read, written) = word.unwrap_or((plain, plain));
        strict.extend(written);
        (rest, is_in_string) = (&rest[read.len()..], is_in_string ^ (byte == b'"'));
    }
    strict
}

/// An object as a list. A map would hide a name that comes twice.
pub(super) type Members<'a> = Vec<(String, &'a RawValue)>;

/// `None` unless the text is one JSON object.
pub(super) fn members_of(text: &[u8]) -> Option<Members<'_>> {
    let mut json = serde_json::Deserializer::from_slice(text);
    json.deserialize_map(MembersVisitor).ok().filter(|_| json.end().is_ok())
}

struct MembersVisitor;

impl<'a> Visitor<'a> for MembersVisitor {
    type Value = Members<'a>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut map: M) -> Result<Self::Value, M::Error> {
        std::iter::from_fn(|| map.next_entry().transpose()).take(2 * MAX_COLUMNS).collect()
    }
}
