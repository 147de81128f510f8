//! Columns that can be read, but are probably not what their owner meant.

use std::{fmt, mem::discriminant};

use crate::error::NOTATION_ADVICE;

/// It crosses the network, as a [`Problem`](crate::Problem) does, so it never quotes a cell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Doubt {
    column: String,
    concern: Concern,
    /// The other columns with a concern of this kind. A run has room for few warnings, and must name them all.
    likewise: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Concern {
    #[error("holds mostly numbers or dates, but is read as categories because of text in row {row}")]
    StrayText { row: u64 },
    #[error("is read as categories, but would be numbers with the other decimal mark")]
    OtherDecimalMark,
    #[error(
        "is read as categories, because its dates or numbers had no single reading when the model was trained"
    )]
    Ambiguous,
    #[error("is read as categories, and many of its values are too rare for the model to learn from")]
    RareValues,
    #[error("does not reach the model, which was trained on too few rows that differ in it")]
    Unlearned,
    #[error("does not reach the model, which was trained on a table without it")]
    NewColumn,
    #[error("does not reach the model, because a date means something else in each month of a dated history")]
    HistorysDates,
    #[error("does not reach the model, because its name is kept for the label")]
    NamedAsLabel,
    #[error("does not reach the model, because it has no name")]
    Unnamed,
    #[error("has a value in row {row} that is too rare to learn from, and is scored like the usual one")]
    LikeTheUsual { row: u64 },
    #[error("has values that the model was not trained on and cannot tell apart, in row {row} or later")]
    UnknownValues { row: u64 },
    #[error("has numbers far outside those that the model was trained on, first in row {row}")]
    FarOut { row: u64 },
    #[error("mixes dates and bare numbers, first in row {row}")]
    DatesAndNumbers { row: u64 },
    #[error("spells a category otherwise than the model was trained on, in row {row}")]
    NearMiss { row: u64 },
    #[error("all but copies the label, and so is probably not known when a customer applies")]
    CopiesLabel,
    #[error(
        "has IDs that are padded or quoted, or written as fractions or in thousands, first in row {row}, and these may match nobody"
    )]
    FormattedIds { row: u64 },
    #[error("has a word for an ID in row {row}, unlike the other rows, so that may be no customer")]
    OddId { row: u64 },
    #[error(
        "gives snapshot {number} of {of} under half the rows of the one before, so the loans that follow it may find no record"
    )]
    ThinSnapshot { number: usize, of: usize },
}

impl Concern {
    pub fn about(self, column: &str) -> Doubt {
        Doubt { column: column.into(), concern: self, likewise: Vec::new() }
    }
}

impl Doubt {
    /// One doubt for each kind.
    pub(crate) fn merge(doubts: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut merged = Vec::<Self>::new();
        for doubt in doubts {
            match merged.iter_mut().find(|it| discriminant(&it.concern) == discriminant(&doubt.concern)) {
                Some(first) => first.likewise.push(doubt.column),
                None => merged.push(doubt),
            }
        }
        merged
    }

    pub fn with_advice(&self) -> String {
        format!("{self}; {}", self.advice())
    }

    pub fn advice(&self) -> &'static str {
        match self.concern {
            Concern::StrayText { .. } => "correct that cell and any like it, or leave them empty",
            Concern::OtherDecimalMark => "set `csv = { decimal = \",\" }` or \".\" in the table's TOML file",
            Concern::Ambiguous => NOTATION_ADVICE,
            Concern::RareValues => {
                "list it under `ignore` if it is a name or an ID. Otherwise export numbers bare, with no \
                 unit, and dates as 2026-01-31"
            }
            Concern::NewColumn => "train afresh, with the column in any history, or list it under `ignore`",
            Concern::HistorysDates => {
                "export the time since it instead, in days or months, in the history too, or list it under `ignore`"
            }
            Concern::NamedAsLabel => "rename it if it is a feature, and otherwise list it under `ignore`",
            Concern::Unnamed => "name it in the header, and list it under `ignore` if it is no feature",
            Concern::LikeTheUsual { .. } => "train afresh once more rows have it",
            Concern::Unlearned => "train afresh once more of its rows differ, or list it under `ignore`",
            Concern::UnknownValues { .. } | Concern::NearMiss { .. } => {
                "spell them as the table did or, if they are new, train afresh"
            }
            Concern::FarOut { .. } => "check that they have the table's unit, decimal mark and codes",
            Concern::DatesAndNumbers { .. } => {
                "correct the cells that are not like the rest, and leave those empty that stand for \"never\""
            }
            Concern::CopiesLabel => "remove the column, unless it was recorded before the loan was made",
            Concern::FormattedIds { .. } => {
                "export them as the bank writes them, or add a line such as `id_form = { remove = \" ,\", integers = true }` \
                 to the table's TOML file"
            }
            Concern::ThinSnapshot { .. } => {
                "export that snapshot whole, or remove it. If the rows are only changes, describe them with `valid`"
            }
            Concern::OddId { .. } => "remove the row if it holds totals or a note",
        }
    }
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "column `{}` {}", self.column, self.concern)?;
        if self.likewise.is_empty() {
            Ok(())
        } else {
            write!(f, " (likewise `{}`)", self.likewise.join("`, `"))
        }
    }
}
