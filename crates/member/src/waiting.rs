//! A table's cells for the customers whose updates it contains.
//!
//! A member answers for a customer whom the bank adds only if its log has a row for them. If the version's table
//! contains that update, the table's row is the newer. But only the roster's rows are stored, so these are kept beside them.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use charter::{CustomerKey, Digest, RunId};
use cluster::{
    blocking, folders,
    store::{Store, StoreError, unless_lost},
    wire,
};
use updates::Loss;

const KEY_BYTES: usize = size_of::<CustomerKey>();

/// The cells, and the positions that were lost when the table was read, whose customers it may have too.
#[derive(Default)]
pub struct Waiting(pub HashMap<CustomerKey, Vec<u8>>, pub Vec<Loss>);

impl Waiting {
    /// The table's cells for a customer whose update at this position it contains, unless it lacks the customer.
    pub fn cells(&self, customer: &CustomerKey, position: u64) -> Result<Option<&Vec<u8>>> {
        let cells = self.0.get(customer);
        ensure!(
            cells.is_some() || !self.1.iter().any(|loss| (loss.first..=loss.last).contains(&position)),
            "a new customer's update was lost when its table was read, so the table's row was not kept; run `refresh`"
        );
        Ok(cells)
    }

    /// `listing` is the digest by which the table is known.
    pub async fn save(self, store: &Store, run: RunId, listing: Digest) -> Result<(), StoreError> {
        let compress = move || {
            let mut rows = Vec::from_iter(self.0);
            rows.sort_unstable();
            // One line of JSON comes before the rows.
            let mut bytes = [&wire::json(&self.1)[..], b"\n"].concat();
            bytes.extend(rows.into_iter().flat_map(|(key, cells)| key.0.into_iter().chain(cells)));
            Bytes::from(zstd::bulk::compress(&bytes, 1).expect("memory takes any write"))
        };
        store.save(&folder(run, listing), blocking(compress).await).await.map(drop)
    }

    /// Two trainers may each have saved one, before a sweep and after it. Either will do.
    pub async fn load(store: &Store, run: RunId, listing: Digest, columns: usize) -> Result<Self> {
        let (folder, mut found) = (folder(run, listing), None);
        for name in store.list(&folder).await? {
            if found.is_none()
                && let Some(Ok(digest)) = name.rsplit('/').next().map(str::parse)
            {
                found = unless_lost(store.load(&folder, digest).await)?;
            }
        }
        let found = found.context("its store lacks the table's rows for new customers; run `refresh`")?;
        blocking(move || {
            let bytes = zstd::decode_all(&found[..])?;
            let mut parts = bytes.splitn(2, |&byte| byte == b'\n');
            let lost = serde_json::from_slice(parts.next().unwrap_or_default())
                .context("the table's rows for new customers are damaged; run `refresh`")?;
            let rows = parts.next().unwrap_or_default().chunks_exact(KEY_BYTES + columns);
            let rows = rows.filter_map(<[u8]>::split_first_chunk);
            Ok(Self(rows.map(|(key, cells)| (CustomerKey(*key), cells.to_vec())).collect(), lost))
        })
        .await
    }
}

/// The 2 is the format's number. A node that knows another format finds nothing, and says so.
fn folder(run: RunId, listing: Digest) -> String {
    format!("{}/2-{listing}", folders::sealed(run, "waiting"))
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
        Waiting(cells.clone(), Vec::new()).save(&store, run, listing).await.unwrap();
        assert!(store.list(&earlier).await.unwrap().is_empty(), "an earlier build would misread it");
        assert_eq!(Waiting::load(&store, run, listing, 1).await.unwrap().0, cells);
    }
}
