//! A table's cells for the customers whose updates it contains.
//!
//! A member answers for a customer whom the bank adds only if its log has a row for them. If the version's table
//! contains that update, the table's row is the newer. But only the roster's rows are stored, so these are kept beside them.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use charter::{CustomerKey, Digest, RunId};
use cluster::{
    blocking, folders,
    store::{Store, StoreError, unless_lost},
    wire,
};
use data::{DataError, Roster, SortedFile};
use serde::{Deserialize, Serialize};
use updates::Loss;

/// The format that is written. The earlier ones are still read, since a kept version may be from an earlier release.
const FORMAT: u8 = 3;
const KEY_BYTES: usize = size_of::<CustomerKey>();
/// If a table has more customers than this who are not on the roster, it counts as having anyone.
const LISTED_STRANGERS: usize = 1 << 20;

#[derive(Default, Serialize, Deserialize)]
pub struct Waiting {
    #[serde(skip)]
    pub kept: HashMap<CustomerKey, Vec<u8>>,
    /// The positions that were lost when the table was read, whose customers it may have too.
    lost: Vec<Loss>,
    /// The table's customers who are not on the roster, by too few bits to name anyone, in rising order.
    strangers: Option<Vec<u32>>,
}

/// What stands for a customer whom the bank has added, in place of a row that was handed in again after the table was made.
pub enum Instead<'a> {
    /// The table lacks the customer, so that row stands.
    Nothing,
    Cells(&'a [u8]),
    /// The table may have a newer row, which was not kept. The member counts as missing for the customer.
    Unknown,
}

/// Nothing stores these rows again once their version has been announced.
#[derive(Debug, thiserror::Error)]
#[error("its store lacks the table's rows for new customers; run `refresh`")]
pub struct Absent;

impl Waiting {
    /// `named` and `lost` are from [`updates::position::contained`]. It blocks.
    pub fn of(
        file: &SortedFile,
        roster: &Roster,
        named: &HashSet<CustomerKey>,
        lost: Vec<Loss>,
    ) -> Result<Self, DataError> {
        let strangers = file.strangers(roster, LISTED_STRANGERS);
        let strangers = strangers.map(|all| BTreeSet::from_iter(all.iter().map(hint)).into_iter().collect());
        Ok(Self { kept: file.cells_of(named)?, lost, strangers })
    }

    /// The table's cells for a customer whose update at this position it contains, unless it lacks the customer.
    pub fn cells(&self, customer: &CustomerKey, position: u64) -> Result<Option<&Vec<u8>>> {
        let cells = self.kept.get(customer);
        ensure!(
            cells.is_some() || !self.lost.iter().any(|loss| (loss.first..=loss.last).contains(&position)),
            "a new customer's update was lost when its table was read, so the table's row was not kept; run `refresh`"
        );
        Ok(cells)
    }

    /// Whether the table may have this added customer. One who was erased and added again can be on the roster.
    pub fn may_have(&self, customer: &CustomerKey, is_on_roster: bool) -> bool {
        is_on_roster || self.strangers.as_ref().is_none_or(|it| it.binary_search(&hint(customer)).is_ok())
    }

    pub fn instead(&self, customer: &CustomerKey, is_on_roster: bool) -> Instead<'_> {
        match self.kept.get(customer) {
            Some(cells) => Instead::Cells(cells),
            None if self.may_have(customer, is_on_roster) => Instead::Unknown,
            None => Instead::Nothing,
        }
    }

    /// `listing` is the digest by which the table is known.
    pub async fn save(self, store: &Store, run: RunId, listing: Digest) -> Result<(), StoreError> {
        let compress = move || {
            // One line of JSON comes before the rows.
            let mut bytes = [&wire::json(&self)[..], b"\n"].concat();
            let mut rows = Vec::from_iter(self.kept);
            rows.sort_unstable();
            bytes.extend(rows.into_iter().flat_map(|(key, cells)| key.0.into_iter().chain(cells)));
            Bytes::from(zstd::bulk::compress(&bytes, 1).expect("memory takes any write"))
        };
        store.save(&folder(run, listing, FORMAT), blocking(compress).await).await.map(drop)
    }

    /// Two trainers may each have saved one, before a sweep and after it. Either will do.
    pub async fn load(store: &Store, run: RunId, listing: Digest, columns: usize) -> Result<Self> {
        for format in (1..=FORMAT).rev() {
            let folder = folder(run, listing, format);
            for name in store.list(&folder).await? {
                if let Some(Ok(digest)) = name.rsplit('/').next().map(str::parse)
                    && let Some(found) = unless_lost(store.load(&folder, digest).await)?
                {
                    let decoded = blocking(move || Self::decode(&found, format, columns)).await;
                    return decoded.context("the table's rows for new customers are damaged; run `refresh`");
                }
            }
        }
        Err(Absent.into())
    }

    /// An earlier format lists no strangers, so its table counts as having anyone.
    fn decode(object: &[u8], format: u8, columns: usize) -> Result<Self> {
        let bytes = zstd::decode_all(object)?;
        let mut parts = bytes.splitn(2, |&byte| byte == b'\n');
        let (line, rows) = (parts.next().unwrap_or_default(), parts.next().unwrap_or_default());
        let (rest, rows) = match format {
            1 => (Self::default(), &bytes[..]),
            2 => (Self { lost: serde_json::from_slice(line)?, ..Self::default() }, rows),
            _ => (serde_json::from_slice(line)?, rows),
        };
        let rows = rows.chunks_exact(KEY_BYTES + columns);
        ensure!(rows.remainder().is_empty(), "they end in part of a row");
        let rows = rows.filter_map(<[u8]>::split_first_chunk);
        Ok(Self { kept: rows.map(|(key, cells)| (CustomerKey(*key), cells.to_vec())).collect(), ..rest })
    }
}

fn hint(customer: &CustomerKey) -> u32 {
    (customer.prefix() >> 32) as u32
}

/// Each format has a folder of its own, so a node that does not know it finds nothing, and says so.
fn folder(run: RunId, listing: Digest, format: u8) -> String {
    let number = if format == 1 { String::new() } else { format!("{format}-") };
    format!("{}/{number}{listing}", folders::sealed(run, "waiting"))
}

#[cfg(test)]
mod tests {
    use cluster::store::StoreConfig;

    use super::*;

    /// The first format had no line of JSON, and lay in a folder without a number.
    #[tokio::test]
    async fn rows_are_never_found_by_a_reader_of_another_format() {
        let disk = tempfile::tempdir().unwrap();
        let store = Store::open(&StoreConfig::folder(disk.path())).unwrap();
        let (run, listing) = (RunId(1), Digest::of(b"table"));
        let earlier = format!("{}/{listing}", folders::sealed(run, "waiting"));
        let cells = HashMap::from([(CustomerKey([1; KEY_BYTES]), vec![7])]);
        Waiting { kept: cells.clone(), ..Waiting::default() }.save(&store, run, listing).await.unwrap();
        assert!(store.list(&earlier).await.unwrap().is_empty(), "an earlier build would misread it");
        assert_eq!(Waiting::load(&store, run, listing, 1).await.unwrap().kept, cells);
    }

    #[tokio::test]
    async fn the_rows_of_a_version_from_an_earlier_release_are_still_read() {
        let (known, other) = (CustomerKey([b'\n'; KEY_BYTES]), CustomerKey([1; KEY_BYTES]));
        for (number, line) in [("", ""), ("2-", "[{\"first\":4,\"last\":5}]\n")] {
            let disk = tempfile::tempdir().unwrap();
            let store = Store::open(&StoreConfig::folder(disk.path())).unwrap();
            let (run, listing) = (RunId(1), Digest::of(b"table"));
            let folder = format!("{}/{number}{listing}", folders::sealed(run, "waiting"));
            let bytes = [line.as_bytes(), &known.0, &[7, 8]].concat();
            store.save(&folder, zstd::bulk::compress(&bytes, 1).unwrap().into()).await.unwrap();
            let waiting = Waiting::load(&store, run, listing, 2).await.unwrap();
            assert_eq!(waiting.kept, [(known, vec![7, 8])].into());
            assert!(waiting.may_have(&other, false), "it listed no strangers");
            assert_eq!(waiting.cells(&other, 4).is_ok(), line.is_empty());
            assert!(Waiting::load(&store, run, listing, 3).await.is_err(), "the rows have another length");
        }
    }
}
