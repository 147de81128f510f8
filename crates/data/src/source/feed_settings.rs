//! `feed` in a table's TOML file: what a change feed cannot say for itself.

use serde::{Deserialize, Deserializer, Serialize};

/// It changes no cell of the table, so no digest covers it, and it may be added while a version is served.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct FeedSettings {
    /// The table whose events count, or its shards.
    #[serde(deserialize_with = "one_or_several")]
    pub table: Vec<String>,
    /// The columns that say which of a customer's changes is the later. They outrank the tool's own.
    #[serde(deserialize_with = "one_or_several")]
    pub order: Vec<String>,
}

impl FeedSettings {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

fn one_or_several<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<String>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "`feed.table` and `feed.order` must each be a name, or a list of names")]
    enum Names {
        One(String),
        Several(Vec<String>),
    }
    Ok(match Names::deserialize(from)? {
        Names::One(name) => vec![name],
        Names::Several(names) => names,
    })
}
