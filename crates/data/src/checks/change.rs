//! What the tests find, in words that show no cell and no count.

use serde::{Deserialize, Serialize};

use crate::{Kind, Month};

/// A halt lists this many findings and counts the rest.
const MAX_LISTED: usize = 4;

/// How a table differs from an earlier one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Change {
    #[error("its file has lost more of its customers than `max_loss` allows")]
    FewerCustomers,
    #[error("column `{0}` is gone")]
    ColumnGone(String),
    #[error("column `{0}` has lost more of its values than `max_loss` allows")]
    FewerValues(String),
    #[error("column `{column}` held {before} and now holds {now}")]
    OtherKind { column: String, before: Kind, now: Kind },
    #[error("column `{0}` has values far beyond any that the model was trained on, as when a unit changes")]
    FarOut(String),
    #[error("column `{0}` has many values in new categories, which the model was not trained on")]
    NewCategories(String),
    #[error("column `{0}` now has one value for everyone, or nearly")]
    Constant(String),
    #[error("most values in column `{0}` have moved together, as when a unit changes")]
    Shifted(String),
    #[error(
        "some values in column `{0}` have moved apart from the rest, as when a unit changes in part or a join fails"
    )]
    ShiftedInPart(String),
    #[error("the dates in column `{0}` have moved together")]
    DatesMoved(String),
    #[error(
        "most values in column `{0}` have moved together since the last training, as when a unit changes by steps"
    )]
    Drifted(String),
    #[error(
        "column `{0}` has quite other values in its history than in today's table, as when a unit differs"
    )]
    Apart(String),
    #[error("its rows resemble their last ones no more than strangers' do, as when IDs are shuffled")]
    Shuffled,
    #[error("its rows resemble their last ones far less than usual, as when many IDs are shuffled")]
    LessAlike,
    #[error("some customers have others' former rows, as when part of a file is shuffled or shifted")]
    OthersRows,
    #[error(
        "values in column `{0}` no longer resemble the same customers' last ones, as when it is sorted by itself"
    )]
    OutOfOrder(String),
    #[error("its history is a copy of today's table, which may show the outcomes")]
    CopiedHistory,
    #[error("its history has dates, but its rows never differ from today's, which may show the outcomes")]
    DatedCopy,
    #[error("values in column `{0}` have changed a hundredfold or more, as between cents and whole units")]
    Hundredfold(String),
    #[error(
        "some values in column `{0}` are far beyond the next or the last month's, as when a unit changes in part"
    )]
    OutOfScale(String),
    #[error(
        "some customers' rows are like strangers' for that month alone, as when part of a file is shuffled"
    )]
    SwappedForAMonth,
    #[error("its history has under a tenth as many rows as today's table")]
    ShortHistory,
    #[error("by the end of {0}, {1}")]
    InMonth(Month, Box<Change>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub change: Change,
    /// Whether a run must stop unless the change is accepted. The others only draw a warning.
    pub halts: bool,
}

impl Finding {
    /// The message of a halt, or `None` if no finding calls for one. Each finding comes with the words that say where
    /// it is. Its remedy follows it at once, since a long text is cut short on its way to the operator.
    pub fn halt(findings: &[(&str, Self)]) -> Option<String> {
        let (mut words, mut remedies) = (Vec::new(), Vec::new());
        let halting = Vec::from_iter(findings.iter().filter(|(_, it)| it.halts));
        for (place, Self { change, .. }) in halting.iter().take(MAX_LISTED) {
            let remedy = change.remedy();
            let advice = if remedies.contains(&remedy) { String::new() } else { format!(" ({remedy})") };
            words.push(format!("{place}{change}{advice}"));
            remedies.push(remedy);
        }
        words
            .extend((halting.len() > MAX_LISTED).then(|| format!("and {} more", halting.len() - MAX_LISTED)));
        (!words.is_empty()).then(|| words.join("; "))
    }
}

impl Change {
    const ONE_UNIT: &str =
        "export every month in the same unit; or accept the change, and that month then passes for good";

    /// What ends this halt for good if the table is sound, since a scheduled night accepts nothing.
    pub fn remedy(&self) -> &'static str {
        match self {
            Self::FewerCustomers | Self::FewerValues(_) => {
                "if such losses are usual, raise `max_loss` in the table's TOML file"
            }
            Self::ColumnGone(_) | Self::OtherKind { .. } => {
                "a model that is trained on the new columns goes on with them"
            }
            Self::FarOut(_) | Self::NewCategories(_) => {
                "if such values are real, train on them, or list a column that keeps moving under `volatile` in the \
                 table's TOML file"
            }
            Self::Constant(_)
            | Self::Shifted(_)
            | Self::ShiftedInPart(_)
            | Self::Drifted(_)
            | Self::OutOfOrder(_)
            | Self::Apart(_) => {
                "if a column moves by its nature, list it under `volatile` in the table's TOML file, or under `ignore` \
                 if it only describes the export"
            }
            Self::DatesMoved(_) => {
                "list the export's own time stamp under `ignore` in the table's TOML file and train again, and any \
                 other date that moves under `volatile`"
            }
            Self::Shuffled | Self::LessAlike => {
                "if every column is new each time, list them all under `volatile` in the table's TOML file"
            }
            Self::OthersRows => {
                "if customers have new IDs, keep each one's ID the same from export to export"
            }
            Self::CopiedHistory | Self::ShortHistory => {
                "a history that was accepted once passes until it changes"
            }
            Self::DatedCopy => {
                "export the rows as they stood on their dates; if they truly never change, accept that once"
            }
            Self::InMonth(_, change) if matches!(**change, Self::Hundredfold(_)) => Self::ONE_UNIT,
            Self::Hundredfold(_) => Self::ONE_UNIT,
            Self::InMonth(..) | Self::OutOfScale(_) | Self::SwappedForAMonth => {
                "export that month's rows again; or accept the change, and that month then passes for good; if it will \
                 come again, set `volatile` or `max_loss` in the table's TOML file"
            }
        }
    }

    pub fn column(&self) -> Option<&str> {
        match self {
            Self::ColumnGone(column)
            | Self::FewerValues(column)
            | Self::OtherKind { column, .. }
            | Self::FarOut(column)
            | Self::NewCategories(column)
            | Self::Constant(column)
            | Self::Shifted(column)
            | Self::ShiftedInPart(column)
            | Self::DatesMoved(column)
            | Self::Drifted(column)
            | Self::OutOfOrder(column)
            | Self::Hundredfold(column)
            | Self::OutOfScale(column)
            | Self::Apart(column) => Some(column),
            _ => None,
        }
    }

    pub fn halting(self) -> Finding {
        Finding { change: self, halts: true }
    }

    pub fn warning(self) -> Finding {
        Finding { change: self, halts: false }
    }
}

/// A count that is lower than chance explains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Fall {
    #[error("more than a tenth")]
    Notable,
    #[error("more than a third")]
    Collapse,
}

impl Fall {
    pub fn of(expected: u64, found: u64) -> Option<Self> {
        let lost = expected.saturating_sub(found);
        // Four standard deviations of a Poisson count, so that a rare column may come and go.
        if lost <= 4 * expected.isqrt() || lost <= expected / 10 {
            None
        } else {
            Some(if lost > expected / 3 { Self::Collapse } else { Self::Notable })
        }
    }

    /// The fall in a part of a whole, such as a column's values among a table's rows. Each is given as `(part, whole)`.
    pub fn of_part(before: (u64, u64), (now, whole_now): (u64, u64)) -> Option<Self> {
        Self::of(expected_part(before, whole_now), now)
    }
}

/// How large a part should be now. It may shrink with its whole, and need not grow, as new customers may have no
/// values.
pub(super) fn expected_part((part, whole): (u64, u64), whole_now: u64) -> u64 {
    part * whole_now.min(whole) / whole.max(1)
}

#[test]
fn a_fall_must_be_large_and_beyond_chance() {
    let falls = [9500, 8000, 6000, 0].map(|found| Fall::of(10_000, found));
    assert_eq!(falls, [None, Some(Fall::Notable), Some(Fall::Collapse), Some(Fall::Collapse)]);
    assert_eq!(Fall::of(12, 0), None);
    assert_eq!(Fall::of_part((900, 1000), (900, 5000)), None);
    assert_eq!(Fall::of_part((900, 1000), (450, 500)), None);
    assert_eq!(Fall::of_part((900, 1000), (450, 1000)), Some(Fall::Collapse));
}
