//! Rows that a change feed marks as deleted. They still hold their last values, so those are blanked: a row of
//! nulls is how a member says that it has no record of a customer.

use arrow_array::{BinaryArray, BooleanArray};
use arrow_select::nullif::nullif;

use super::{Cells, Misfit};

/// As Debezium and Fivetran name the column.
const MARKS: [&str; 2] = ["__deleted", "_fivetran_deleted"];

/// Whether a deleted row is one of its customer's rows.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Deletions {
    /// As in an update, where it withdraws a record.
    Count,
    /// As in a table.
    AreLeftOut,
}

pub(crate) fn marks_deletions(column: &str) -> bool {
    MARKS.iter().any(|mark| mark.eq_ignore_ascii_case(column))
}

/// Whether a column could be another feed's way to mark a deletion.
pub(crate) fn may_mark_deletions(column: &str) -> bool {
    let key = charter::column_key(column);
    let is_suggestive = key.contains("deleted") || ["op", "changetype", "metadata$action"].contains(&&*key);
    is_suggestive && !marks_deletions(column)
}

impl Cells {
    /// Reads a column that [marks deletions](marks_deletions). A row is deleted if any such column says so.
    pub(super) fn add_deletions(&self, deleted: &mut [bool]) -> Result<(), Misfit> {
        let is_deleted = |at| match self.value(at).trim().to_ascii_lowercase().as_str() {
            _ if self.is_null(at) => Ok(false),
            "true" | "t" | "yes" | "y" | "1" | "1.0" => Ok(true),
            "false" | "f" | "no" | "n" | "0" | "0.0" => Ok(false),
            _ => Err(Misfit(at)),
        };
        for (at, deleted) in deleted.iter_mut().enumerate() {
            *deleted |= is_deleted(at)?;
        }
        Ok(())
    }

    pub(super) fn blank(&mut self, deleted: &[bool]) {
        match self {
            Self::Typed(cells) => {
                *cells =
                    nullif(cells, &BooleanArray::from(deleted.to_vec())).expect("each row is deleted or not");
            }
            Self::Text(cells, _) | Self::Strings(cells, _) | Self::Folder(cells, _) => {
                let cell = |(at, &is_deleted)| if is_deleted { &[][..] } else { cells.value(at) };
                *cells = BinaryArray::from_iter_values(deleted.iter().enumerate().map(cell));
            }
        }
    }
}
