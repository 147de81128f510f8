//! Change events that wrap their row, as those of Debezium, GoldenGate, Maxwell and AWS DMS do, and the control records
//! that come among them.

use std::borrow::Cow;

use charter::column_key;
use serde_json::value::RawValue;

use super::{
    Description,
    changes::{Change, meaning_of},
    feed::{Members, members_of},
    named_tables::{full_name, naming_columns},
    order::fields_of_envelopes,
};
use crate::{ID_COLUMN, Problem};

/// What the name of an envelope's own field begins with, to tell it from a column of the row.
pub(super) const EVENT: &str = "event.";
pub(super) const EVENTS_KIND: &str = "event.op";
/// The keys under which an event may keep its row.
const WRAPPERS: [&str; 4] = ["payload", "after", "before", "data"];
/// Where an event says what happened.
const KINDS: [&str; 5] = ["op", "op_type", "type", "operation", "metadata.operation"];
/// Where each tool names the parts of the table's name.
const TABLES: [&[&str]; 3] = [
    &["source.db", "source.schema", "source.table"],
    &["metadata.schema-name", "metadata.table-name"],
    &["database", "table"],
];
/// The kinds of control record after which a table has none of its rows.
const EMPTYING: [&str; 6] = ["t", "truncate", "truncate-table", "drop-table", "table-drop", "database-drop"];
const EMPTYING_SQL: [&str; 4] = ["truncate", "drop table", "drop database", "drop schema"];
/// Maxwell's kinds that change no row.
const HARMLESS: [&str; 6] = [
    "bootstrap-start",
    "bootstrap-complete",
    "table-create",
    "table-alter",
    "database-create",
    "database-alter",
];
/// Avro's JSON wraps a value that may be null in the name of its type. `bytes` would still have to be decoded.
const AVRO_TYPES: [&str; 6] = ["string", "int", "long", "float", "double", "boolean"];
const DELETED: &str = "__deleted";

/// A line that concerns rows.
pub(super) struct Event<'a> {
    /// The table that it names, if any.
    pub table: Option<String>,
    /// The row as one flat object, with `__deleted` if it is a deletion. A fault matters only if the table is ours.
    pub row: Result<Members<'a>, Problem>,
    /// Those of the envelope's fields that give its place in the order.
    pub fields: Vec<(String, Cow<'a, str>)>,
}

/// A line, with the members of each object in it.
struct Envelope<'a> {
    line: Members<'a>,
    objects: Vec<(String, Members<'a>)>,
}

/// Reads the lines of one table's feed.
pub(super) struct Unwrapper<'a> {
    table: &'a Description,
    /// The table's own column of IDs, and then the default one, as keys.
    ids: [String; 2],
    /// The names of the fields of order, each after [`EVENT`].
    fields: Vec<String>,
}

impl<'t> Unwrapper<'t> {
    pub fn of(table: &'t Description) -> Self {
        let mut fields = Vec::from_iter(table.feed.order.iter().map(|it| format!("{EVENT}{it}")));
        fields.extend(fields_of_envelopes().map(String::from));
        fields.sort();
        fields.dedup();
        fields.retain(|it| it != EVENTS_KIND);
        Self { table, ids: [table.id(), ID_COLUMN].map(column_key), fields }
    }

    pub fn is_id(&self, name: &str) -> bool {
        name == self.table.id() || self.ids.contains(&column_key(name))
    }

    /// `None` for Kafka's tombstone, and for a control record that changes no row.
    pub fn unwrap<'a>(&self, line: Members<'a>, row: u64) -> Option<Event<'a>> {
        let has_id = |members: &Members| members.iter().any(|it| self.is_id(&it.0));
        if line.iter().any(|it| it.0 == self.table.id()) || has_id(&line) {
            return Some(flat(line));
        }
        let refuse = |fault| Problem::Envelope { row, fault };
        // Kafka Connect's wrapper. Anything beside its schema might say that the row is deleted.
        if let Some(payload) = member(&line, "payload")
            && line.iter().all(|(name, _)| name == "schema" || name == "payload")
        {
            let no_object =
                Event { table: None, row: Err(refuse("its `payload` is no object")), fields: Vec::new() };
            return match object(payload) {
                Some(payload) => self.unwrap(payload, row),
                None => (payload.get() != "null").then_some(no_object),
            };
        }
        let objects = line.iter().filter_map(|(name, value)| Some((name.clone(), object(value)?))).collect();
        let envelope = Envelope { line, objects };
        let word = KINDS.iter().find_map(|path| envelope.text(path)).map(|it| it.to_lowercase());
        let row = match envelope.empties_table(word.as_deref()) {
            Some(false) => return None,
            Some(true) => Err(Problem::Emptied { row }),
            None if WRAPPERS.iter().any(|name| member(&envelope.line, name).is_some())
                || envelope.objects.iter().any(|it| has_id(&it.1)) =>
            {
                self.row_in(&envelope, word.as_deref()).map_err(refuse)
            }
            None => return Some(flat(envelope.line)),
        };
        let field = |name: &String| match (&name[EVENT.len()..], envelope.text(&name[EVENT.len()..])) {
            // Maxwell numbers all of a transaction's rows but the last.
            ("xoffset", None) => envelope.text("commit").map(|_| (name.clone(), u64::MAX.to_string().into())),
            (_, text) => Some((name.clone(), text?)),
        };
        let fields =
            self.fields.iter().filter_map(field).chain(word.map(|it| (EVENTS_KIND.into(), it.into())));
        let name = |parts: &&[&str]| {
            full_name(&Vec::from_iter(parts.iter().map(|path| envelope.text(path).unwrap_or_default())))
        };
        Some(Event { table: TABLES.iter().find_map(name), row, fields: fields.collect() })
    }

    fn row_in<'a>(&self, envelope: &Envelope<'a>, word: Option<&str>) -> Result<Members<'a>, &'static str> {
        let change = match word {
            Some(word) => meaning_of(word).flatten(),
            None => member(&envelope.line, "after")
                .map(|it| if it.get() == "null" { Change::Deleted } else { Change::Live }),
        };
        let id_in =
            |image: &Members<'a>, key: &str| text(image.iter().find(|it| column_key(&it.0) == key)?.1);
        // A row may have a `customer_id` of the member's own beside the table's ID.
        let image = |name| {
            let image = envelope.object(name).or_else(|| envelope.object("data"))?;
            self.ids
                .iter()
                .find(|key| image.iter().any(|it| column_key(&it.0) == **key))
                .map(|key| (image, key))
        };
        match change {
            Some(Change::Live) => {
                let (after, key) =
                    image("after").ok_or("it has no `after` or `data` with the customer's ID")?;
                // DMS lets its user choose the name of the old image.
                let others = envelope.objects.iter().filter(|it| !matches!(&*it.0, "source" | "metadata"));
                let id = id_in(after, key);
                if others.filter_map(|it| id_in(&it.1, key)).any(|former| id.as_ref() != Some(&former)) {
                    return Err("it changes the customer's ID, which needs a deletion and a new row");
                }
                Ok(after.clone())
            }
            Some(Change::Deleted) => {
                let (before, _) =
                    image("before").ok_or("it is a deletion with no ID in `before` or `data`")?;
                // The other values are no longer the customer's, but their names show which table they were in.
                let is_kept = |name: &str| {
                    self.is_id(name)
                        || self.table.feed.order.iter().any(|it| column_key(it) == column_key(name))
                };
                let cells = before.iter().filter(|it| it.0 != DELETED);
                let cells = cells
                    .map(|(name, value)| (name.clone(), if is_kept(name) { *value } else { RawValue::NULL }));
                Ok(cells.chain([(DELETED.into(), RawValue::TRUE)]).collect())
            }
            Some(Change::OldImage) | None => Err("it is no insertion, update or deletion of one row"),
        }
    }
}

impl<'a> Envelope<'a> {
    fn object(&self, name: &str) -> Option<&Members<'a>> {
        self.objects.iter().find(|it| it.0 == name).map(|it| &it.1)
    }

    /// The field at a path such as `source.table`, unless it is null.
    fn text(&self, path: &str) -> Option<Cow<'a, str>> {
        text(match path.split_once('.') {
            Some((object, name)) => member(self.object(object)?, name)?,
            None => member(&self.line, path)?,
        })
    }

    /// `None` unless it is a control record.
    fn empties_table(&self, word: Option<&str>) -> Option<bool> {
        let has = |name| member(&self.line, name).is_some();
        if word.is_some_and(|word| EMPTYING.contains(&word)) {
            return Some(true);
        }
        // Debezium's changes of the schema.
        if has("ddl") || has("tableChanges") {
            let sql = self.text("ddl").unwrap_or_default().to_lowercase();
            let sql = Vec::from_iter(sql.split_whitespace()).join(" ");
            return Some(EMPTYING_SQL.iter().any(|it| sql.starts_with(it)));
        }
        let is_heartbeat = self.line.len() == 1 && has("ts_ms");
        let bounds_transaction = has("status") && has("event_count");
        let is_message = word == Some("m") && has("message");
        let is_dms = self.text("metadata.record-type").is_some_and(|it| it == "control");
        (is_heartbeat
            || bounds_transaction
            || is_message
            || is_dms
            || word.is_some_and(|word| HARMLESS.contains(&word)))
        .then_some(false)
    }
}

fn flat(line: Members) -> Event {
    let parts = naming_columns(line.iter().map(|it| it.0.as_str()));
    let parts = Vec::from_iter(parts.into_iter().map(|at| text(line[at].1).unwrap_or_default()));
    Event { table: full_name(&parts), row: Ok(line), fields: Vec::new() }
}

/// What Avro has wrapped in this object, if it is a wrapper. The name of a record or an enum begins with its namespace.
fn wrapped_in<'a>(object: &Members<'a>) -> Option<&'a RawValue> {
    match &object[..] {
        [(name, inner)] if AVRO_TYPES.contains(&name.as_str()) || name.contains('.') => Some(inner),
        _ => None,
    }
}

/// A value without Avro's wrapper.
pub(super) fn unwrapped(value: &RawValue) -> &RawValue {
    members_in(value).and_then(|it| wrapped_in(&it)).unwrap_or(value)
}

/// An object without Avro's wrapper.
fn object(value: &RawValue) -> Option<Members<'_>> {
    let outer = members_in(value)?;
    wrapped_in(&outer).map_or(Some(outer), members_in)
}

fn members_in(value: &RawValue) -> Option<Members<'_>> {
    value.get().starts_with('{').then(|| members_of(value.get().as_bytes()))?
}

/// A value as a cell, unless it is null.
fn text(value: &RawValue) -> Option<Cow<'_, str>> {
    match unwrapped(value).get() {
        "null" => None,
        quoted if quoted.starts_with('"') => serde_json::from_str::<String>(quoted).ok().map(Cow::from),
        bare => Some(bare.into()),
    }
}

fn member<'a>(members: &Members<'a>, name: &str) -> Option<&'a RawValue> {
    members.iter().find(|it| it.0 == name).map(|it| it.1)
}
