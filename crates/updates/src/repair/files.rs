//! A file that a repair hands in, and how its rows compare with those that the log has.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::Arc,
};

use anyhow::Result;
use charter::Digest;
use data::{Preprocessing, Rows};

use super::FirstAt;
use crate::{LoggedRow, UpdateLog, surroundings::work};

/// So many logged rows' cells are in memory at once.
const FETCHED_ROWS: usize = 1 << 16;
/// Roughly the bytes of work that one row takes here.
pub(super) const ROW_WORK: usize = 1 << 10;

pub struct LostFile {
    pub id: Digest,
    pub body: Digest,
    pub pieces: Vec<Rows>,
    pub first_at: Option<FirstAt>,
}

/// What a repair must know of the versions that the bank keeps.
#[derive(Clone)]
pub struct Kept {
    pub member: String,
    /// The highest position that each one's table contains.
    pub tables: BTreeSet<u64>,
    /// How the served one reads cells.
    pub preprocessing: Arc<Preprocessing>,
}

/// How a logged row compares with a file's row for the same customer.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Match {
    /// Their values are equal, in whatever format.
    Same,
    /// They have the same numbers, so one may be the other saved again. That is only ever a reason for caution.
    Alike,
    Different,
    /// The logged row's cells have been deleted.
    Unknown,
}

/// The hashes by which one row is compared.
#[derive(Clone, Copy)]
pub(super) struct Print {
    values: u64,
    digits: u64,
    is_withdrawn: bool,
}

impl Print {
    /// One for each row. This blocks.
    pub fn of(rows: &Rows, preprocessing: &Preprocessing) -> Vec<Self> {
        let print = |(line, values)| Self {
            values,
            digits: BuildHasherDefault::<DefaultHasher>::new().hash_one(rows.digits_of_numbers(line)),
            is_withdrawn: rows.is_withdrawn(line),
        };
        data::Comparison::hashes_of(rows, preprocessing).into_iter().enumerate().map(print).collect()
    }

    fn compare(self, other: Self) -> Match {
        match (self.is_withdrawn, other.is_withdrawn) {
            (true, true) => Match::Same,
            (false, false) if self.values == other.values => Match::Same,
            (false, false) if self.digits == other.digits => Match::Alike,
            _ => Match::Different,
        }
    }
}

impl UpdateLog {
    /// Compares each logged row with the print beside it.
    pub(super) async fn compare(&self, kept: &Kept, pairs: &[(LoggedRow, Print)]) -> Result<Vec<Match>> {
        let (mut matches, mut order) = (vec![Match::Unknown; pairs.len()], Vec::from_iter(0..pairs.len()));
        // This keeps each pack's rows together.
        order.sort_unstable_by_key(|&at| pairs[at].0.batch);
        for some in order.chunks(FETCHED_ROWS) {
            let fetched = self.rows(&Vec::from_iter(some.iter().map(|&at| pairs[at].0))).await?;
            let preprocessing = kept.preprocessing.clone();
            let prints = work(some.len() * ROW_WORK, move || {
                let each = fetched.into_iter();
                Vec::from_iter(
                    each.flat_map(|it| it.asked.into_iter().zip(Print::of(&it.rows, &preprocessing))),
                )
            });
            for (asked, print) in prints.await {
                matches[some[asked]] = print.compare(pairs[some[asked]].1);
            }
        }
        Ok(matches)
    }
}
