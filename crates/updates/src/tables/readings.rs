//! The tables that a member's runs have read, and what each contained.
//!
//! **A reading holds for the same bytes under the same description, and only for the columns that it compared.**
//! Otherwise it is only a claim, which the run must confirm. A position that was ever in doubt is not even that.

use std::collections::BTreeSet;

use charter::{Digest, LogCursor};
use cluster::{
    store::{SequenceFolders, Store, StoreError},
    wire,
};
use serde::{Deserialize, Serialize};

use super::{Found, Table, TableError};
use crate::rule::Contains;

/// Each list has the next number for its name, and the highest counts, so a put that lands late changes nothing.
const LISTS: &str = "tables/read";
/// Where earlier builds kept their one list.
const FORMER_LIST: &str = "tables-read";
/// Over ten years of nights.
const REMEMBERED_TABLES: usize = 4096;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub digest: Digest,
    /// See [`Contains::stated`].
    position: u64,
    #[serde(default)]
    compared: LogCursor,
    /// See [`data::Source::description_digest`]. Earlier builds kept none, so theirs take that of the next run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    description: Option<Digest>,
    /// The position was stated and drew a warning, or these same bytes have been given another position.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_in_doubt: bool,
    /// Releases before 8.0.0 kept none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    basis: Option<Basis>,
    /// A digest of the rest. Releases before 6.0.0 kept none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    check: Option<Digest>,
}

/// What a reading rests on.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Basis {
    /// See [`data::Source::nameless_digest`].
    bytes: Option<Digest>,
    /// See [`data::Source::way_of_reading`].
    way: Digest,
    left_out: BTreeSet<String>,
}

impl Basis {
    /// Whether this table is read in the same way, and with no column that was left out then.
    fn covers(&self, table: &Table) -> bool {
        let (way, left_out) = table.source.way_of_reading();
        way == self.way && self.left_out.is_subset(left_out)
    }
}

impl Reading {
    /// `known` is the last reading of the same bytes.
    pub fn of(table: &Table, found: &Found, known: Option<&Self>) -> Result<Self, TableError> {
        let Contains { stated: position, compared } = found.contains.clone();
        let disagrees = |known: &Self| known.is_in_doubt || known.contains().highest_position() != position;
        let is_in_doubt = table.source.stated_position()?.is_some()
            && (found.warning.is_some() || known.is_some_and(disagrees));
        let (way, left_out) = table.source.way_of_reading();
        let basis = Some(Basis { bytes: table.source.nameless_digest(), way, left_out: left_out.clone() });
        let description = Some(table.source.description_digest()?);
        let reading =
            Self { digest: table.digest, position, compared, description, is_in_doubt, basis, check: None };
        Ok(Self { check: Some(reading.due_check()), ..reading })
    }

    fn due_check(&self) -> Digest {
        let check = Digest::of_json(&(self.digest, self.position, &self.compared));
        let check = self
            .description
            .map_or(check, |description| Digest::of_json(&(check, description, self.is_in_doubt)));
        self.basis.iter().map(Digest::of_json).fold(check, Digest::then)
    }

    /// Whether it is of this table's bytes, under whatever names.
    pub fn has_bytes_of(&self, table: &Table) -> bool {
        let bytes = self.basis.as_ref().and_then(|it| it.bytes);
        self.digest == table.digest || bytes.is_some() && bytes == table.source.nameless_digest()
    }

    /// How far it has held this table, which has the same bytes, against the log.
    pub fn borne_out_for(&self, table: &Table) -> u64 {
        let is_read_alike = self.basis.as_ref().is_some_and(|it| it.covers(table));
        if is_read_alike { self.contains().highest_position() } else { 0 }
    }

    /// What it says that the same bytes contain, if they state nothing.
    pub fn claim(&self) -> Option<Contains> {
        (!self.is_in_doubt).then(|| self.contains())
    }

    /// Whether it holds for this table, which has the same bytes. It is `None` if the description is the same, and the
    /// reading does not say which columns it left out.
    pub fn holds_for(&self, table: &Table) -> Result<Option<bool>, TableError> {
        Ok(match self.description {
            None => Some(true),
            Some(description) if description != table.source.description_digest()? => Some(false),
            Some(_) => self.basis.as_ref().map(|it| it.covers(table)),
        })
    }

    pub fn contains(&self) -> Contains {
        Contains { stated: self.position, compared: self.compared.clone() }
    }

    /// Every reading that is remembered, the oldest first.
    pub async fn all(store: &Store) -> Result<Vec<Self>, StoreError> {
        Ok(Self::newest_list(store).await?.0)
    }

    async fn newest_list(store: &Store) -> Result<(Vec<Self>, u64), StoreError> {
        let lists = store.sequence(SequenceFolders::at(LISTS));
        let mut votes = lists.votes().await?;
        let (number, list) = loop {
            let Some((number, vote)) = votes.pop_last() else { break (0, store.get(FORMER_LIST).await?) };
            // One whose put was cut short may be listed and yet not found.
            if let Some(list) = lists.get(&vote).await? {
                break (number, Some(list));
            }
        };
        // A table whose reading is damaged is compared with the log again.
        let mut read: Vec<Self> = list.and_then(|json| wire::document(&json).ok()).unwrap_or_default();
        read.retain(|it| it.check.is_none_or(|check| check == it.due_check()));
        Ok((read, number))
    }

    /// Adds this reading to the stored list. If a put that failed earlier has taken the next number after all, it tries
    /// again.
    pub async fn remember(&self, store: &Store) -> Result<(), TableError> {
        for _ in 0..3 {
            let (mut read, number) = Self::newest_list(store).await?;
            read.retain(|it| it.digest != self.digest);
            read.push(self.clone());
            let list = wire::json(&&read[read.len().saturating_sub(REMEMBERED_TABLES)..]);
            let lists = store.sequence(SequenceFolders::at(LISTS));
            if lists.put(None, number + 1, list).await?.is_some() {
                // The list before stays, for a listing that is under way. What is not deleted now goes the next time.
                lists.delete_through(number.saturating_sub(1)).await.ok();
                return Ok(());
            }
        }
        Err(anyhow::anyhow!("another trainer keeps changing the list of the tables that were read").into())
    }
}
