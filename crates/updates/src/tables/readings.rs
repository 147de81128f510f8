//! The tables that a member's runs have read, and what each contained.

use std::time::SystemTime;

use charter::{Digest, LogCursor};
use cluster::{
    folders::{delete_where, number_at},
    store::{Store, StoreError},
    wire,
};
use serde::{Deserialize, Serialize};

use super::{Table, TableError};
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
    pub written: SystemTime,
    /// See [`Contains::stated`].
    position: u64,
    #[serde(default)]
    compared: LogCursor,
}

impl Reading {
    pub fn of(table: &Table, contains: &Contains) -> Self {
        let Contains { stated: position, compared } = contains.clone();
        Self { digest: table.digest, written: table.source.written(), position, compared }
    }

    pub fn contains(&self) -> Contains {
        Contains { stated: self.position, compared: self.compared.clone() }
    }

    /// Oldest first.
    pub async fn all(store: &Store) -> Result<Vec<Self>, StoreError> {
        Ok(Self::newest_list(store).await?.0)
    }

    async fn newest_list(store: &Store) -> Result<(Vec<Self>, u64), StoreError> {
        let number = store.list(LISTS).await?.iter().filter_map(|name| number_at(name, 2)).max();
        let name = number.map_or(FORMER_LIST.into(), |number| format!("{LISTS}/{number}"));
        Ok((store.get_json(&name).await?.unwrap_or_default(), number.unwrap_or(0)))
    }

    /// A put that failed earlier may have taken the next number after all. This then follows that one.
    pub async fn remember(&self, store: &Store) -> Result<(), TableError> {
        for _ in 0..3 {
            let (mut read, number) = Self::newest_list(store).await?;
            read.retain(|it| it.digest != self.digest);
            read.push(self.clone());
            let list = wire::json(&&read[read.len().saturating_sub(REMEMBERED_TABLES)..]);
            if store.put_if_absent(&format!("{LISTS}/{}", number + 1), list).await? {
                // The list before stays, for a listing that is under way. What is not deleted now goes the next time.
                let is_old = |name: &str| number_at(name, 2).is_some_and(|it| it < number);
                delete_where(store, LISTS, is_old).await.ok();
                store.delete_ballots(LISTS, is_old).await.ok();
                return Ok(());
            }
        }
        Err(anyhow::anyhow!("another trainer keeps changing the list of the tables that were read").into())
    }
}
