//! An update as NDJSON: one object for each line, flat or in a change feed's envelope.
//!
//! Every value is kept as it was written, and then means what it would in CSV. So no long ID passes through a float.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    fmt,
};

use arrow_array::{
    BinaryArray,
    builder::{ArrayBuilder, BinaryBuilder},
};
use serde::{
    Deserializer,
    de::{MapAccess, Visitor},
};
use serde_json::value::RawValue;

use super::{
    BATCH_ROWS, Cells, DecimalMark, Description, MAX_COLUMNS, Notation, Reader, Value, changes::Changes,
    envelope, notation::has_two_meanings, world::Batches,
};
use crate::{ID_COLUMN, Problem};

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
        let id_keys = [table.id(), ID_COLUMN].map(charter::column_key);
        let is_id = |name: &str| name == table.id() || id_keys.contains(&charter::column_key(name));
        for line in lines {
            let (row, mended) = (rows as u64 + 1, OnceCell::new());
            let members =
                members_of(line).or_else(|| members_of(mended.get_or_init(|| in_strict_json(line))));
            let members = envelope::unwrap(members.ok_or(Problem::NotJson { row })?, &is_id, row)?;
            let Some(members) = members else { continue };
            for (name, value) in members {
                let cell = match value.get() {
                    "null" => String::new(),
                    quoted if quoted.starts_with('"') => {
                        let text: String =
                            serde_json::from_str(quoted).map_err(|_| Problem::NotJson { row })?;
                        if !doubtful.contains_key(&name) && has_two_meanings(text.as_bytes()) {
                            doubtful.insert(name.clone(), row);
                        }
                        if !pointed.contains(&name) && shows_point(&text) {
                            pointed.insert(name.clone());
                        }
                        text
                    }
                    bare if table.id_form.confuses_bare(bare) && is_id(&name) => {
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
            return Err(Problem::Empty);
        }
        let finish = |(name, mut column): (_, Column)| (name, column.pad_to(rows).finish());
        let (columns, stated) = (columns.into_iter().map(finish).collect(), table.csv.notation());
        Self { columns, partial: BTreeMap::new(), doubtful, pointed, rows, stated }
            .without_partial_columns(table)
    }

    fn without_partial_columns(mut self, table: &Description) -> Result<Self, Problem> {
        let marks = table.marks_among(self.columns.keys());
        let cells = marks.iter().map(|(name, _)| Cells::Text(self.columns[name].clone(), Notation::POINT));
        let deleted = match marks.is_empty() {
            true => vec![false; self.rows],
            false => Changes::read(&marks, cells.collect(), 1)?.are_past(),
        };
        // A line with no ID is refused by its row later.
        let features =
            self.columns.iter().filter(|it| charter::column_key(it.0) != charter::column_key(table.id()));
        for (name, cells) in features {
            let lacking =
                cells.iter().zip(&deleted).position(|(cell, is_deleted)| cell.is_none() && !is_deleted);
            self.partial.extend(lacking.map(|at| (name.clone(), at as u64 + 1)));
        }
        self.columns
            .retain(|name, _| !self.partial.contains_key(name) || marks.iter().any(|it| it.0 == *name));
        Ok(self)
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
