//! Which of a row's columns raise its score, for a member's towers and for a grader alike.
//!
//! A column's effect is how far the score would fall if the customer had, in that column alone, what their
//! peers have. It is worked out on cells, so a column is one thing however many inputs it becomes.

use serde::{Deserialize, Serialize};

use crate::{MISSING, Preprocessing, Record, has_record};

/// How many customers to take as the peers.
pub const PEERS: usize = 256;
const MOST_REASONS: usize = 4;
/// Anything less is printed as +0.00, and is no reason to give a customer.
const NEGLIGIBLE_LOG_ODDS: f32 = 0.005;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reason {
    pub column: String,
    /// As it was scored, or else in brackets, as near as the cell can say.
    pub value: String,
    pub log_odds: f32,
}

impl Preprocessing {
    /// Every column's effect, or none if the row is all null. `score` gives some rows' mean log-odds.
    pub fn effects(
        &self,
        (cells, record): (&[u8], Option<&Record>),
        peers: &[Vec<u8>],
        score: impl Fn(&[Vec<u8>]) -> f32,
    ) -> Vec<Reason> {
        if !has_record(cells) {
            return Vec::new();
        }
        let own = score(&[cells.to_vec()]);
        let effect = |(at, column): (usize, &str)| {
            let swapped = peers.iter().map(|peer| [&cells[..at], &peer[at..=at], &cells[at + 1..]].concat());
            let record = record.filter(|record| record.cells[at] == cells[at] && cells[at] != MISSING);
            let value =
                record.map_or_else(|| self.describe(at, cells[at]), |record| record.values[at].clone());
            Reason { column: column.into(), value, log_odds: own - score(&swapped.collect::<Vec<_>>()) }
        };
        self.columns().enumerate().map(effect).collect()
    }
}

/// The few that count most against the customer, greatest first.
pub fn principal<T: Clone>(all: &[T], log_odds: impl Fn(&T) -> f32) -> Vec<T> {
    let mut adverse: Vec<_> = all.iter().filter(|it| log_odds(it) > NEGLIGIBLE_LOG_ODDS).collect();
    adverse.sort_by(|a, b| log_odds(b).total_cmp(&log_odds(a)));
    adverse.into_iter().take(MOST_REASONS).cloned().collect()
}
