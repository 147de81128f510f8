//! How much a member lets its embeddings reveal of its columns. `docs/disclosure-meter.md` explains readings.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Budgets {
    /// How far a column's reading may rise above its baseline, which the first published run sets.
    /// The default is wider the fewer labels that run had, since honest runs then differ more.
    pub max_rise: Option<Share>,
    /// The highest reading of any column, with a baseline or without.
    pub max_reading: Option<Share>,
    /// The highest readings of chosen columns. For those, the two settings above do not apply.
    pub columns: BTreeMap<String, Share>,
}

/// A number from 0 to 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "f32")]
pub struct Share(pub f32);

impl TryFrom<f32> for Share {
    type Error = &'static str;

    fn try_from(share: f32) -> Result<Self, Self::Error> {
        (0.0..=1.0).contains(&share).then_some(Self(share)).ok_or("it must be a number from 0 to 1")
    }
}

impl Budgets {
    pub fn are_default(&self) -> bool {
        *self == Self::default()
    }

    /// A misspelt name would leave the column that was meant without its budget.
    pub fn unknown_column(&self, columns: &[&str]) -> Option<&str> {
        self.columns.keys().map(String::as_str).find(|name| !columns.contains(name))
    }
}
