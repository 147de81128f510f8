//! Change events that wrap their row, as those of Debezium, GoldenGate, Maxwell and AWS DMS do.

use serde_json::value::RawValue;

use super::{
    changes::{Change, meaning_of},
    feed::{Members, members_of},
};
use crate::Problem;

/// The keys under which an event may keep its row.
const WRAPPERS: [&str; 4] = ["payload", "after", "before", "data"];
/// The keys under which an event says what happened. DMS has the last within `metadata`.
const KINDS: [&str; 4] = ["op", "op_type", "type", "operation"];
const DELETED: &str = "__deleted";

/// A line's row as one flat object, with `__deleted` if it is a deletion. `None` for Kafka's tombstone.
pub(super) fn unwrap<'a>(
    line: Members<'a>,
    is_id: &impl Fn(&str) -> bool,
    row: u64,
) -> Result<Option<Members<'a>>, Problem> {
    let has_id = |members: &Members| members.iter().any(|it| is_id(&it.0));
    let is_wrapper = |(name, value): &(String, &RawValue)| {
        WRAPPERS.contains(&name.as_str()) || members_of(value.get().as_bytes()).as_ref().is_some_and(has_id)
    };
    let is_flat =
        line.iter().all(|(name, value)| !value.get().starts_with('{') && !WRAPPERS.contains(&name.as_str()));
    if is_flat || has_id(&line) || !line.iter().any(is_wrapper) {
        return Ok(Some(line));
    }
    let refuse = |fault| Problem::Envelope { row, fault };
    let object = |name| member(&line, name).and_then(|it| members_of(it.as_bytes()));
    // Kafka Connect's wrapper. Anything beside its schema might say that the row is deleted.
    if line.iter().all(|(name, _)| name == "schema" || name == "payload") {
        return match member(&line, "payload") {
            Some("null") => Ok(None),
            _ => unwrap(object("payload").ok_or(refuse("its `payload` is no object"))?, is_id, row),
        };
    }
    let metadata = object("metadata").unwrap_or_default();
    let word = KINDS.iter().find_map(|name| member(&line, name).or_else(|| member(&metadata, name)));
    let change = match word {
        Some(word) => meaning_of(word.trim_matches('"')).flatten(),
        None => member(&line, "after").map(|it| if it == "null" { Change::Deleted } else { Change::Live }),
    };
    let id_in = |image: &Members<'a>| image.iter().find(|it| is_id(&it.0)).map(|it| it.1.get());
    let image = |name| object(name).or_else(|| object("data")).filter(|image| id_in(image).is_some());
    match change {
        Some(Change::Live) => {
            let after = image("after").ok_or(refuse("it has no `after` or `data` with the customer's ID"))?;
            let former_id = object("before").or_else(|| object("old")).as_ref().and_then(id_in);
            if former_id.is_some_and(|it| it != "null" && Some(it) != id_in(&after)) {
                return Err(refuse("it changes the customer's ID, which needs a deletion and a new row"));
            }
            Ok(Some(after))
        }
        Some(Change::Deleted) => {
            let mut before =
                image("before").ok_or(refuse("it is a deletion with no ID in `before` or `data`"))?;
            before.retain(|(name, _)| is_id(name));
            before.push((DELETED.into(), RawValue::TRUE));
            Ok(Some(before))
        }
        Some(Change::OldImage) | None => Err(refuse("it is no insertion, update or deletion of one row")),
    }
}

fn member<'a>(members: &Members<'a>, name: &str) -> Option<&'a str> {
    members.iter().find(|it| it.0 == name).map(|it| it.1.get())
}
