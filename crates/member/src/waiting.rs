//! A table's cells for the customers whose updates it contains.
//!
//! A member answers for a customer whom the bank adds only if its log has a row for them. If the version's table
//! contains that update, the table's row is the newer. But only the roster's rows are stored, so these are kept beside them.

use std::collections::HashMap;

use anyhow::{Context, Result};
use bytes::Bytes;
use charter::{CustomerKey, Digest, RunId};
use cluster::{
    blocking, folders,
    store::{Store, StoreError, unless_lost},
};

const KEY_BYTES: usize = size_of::<CustomerKey>();

#[derive(Default)]
pub struct Waiting(pub HashMap<CustomerKey, Vec<u8>>);

impl Waiting {
    /// `listing` is the digest by which the table is known.
    pub async fn save(self, store: &Store, run: RunId, listing: Digest) -> Result<(), StoreError> {
        let compress = move || {
            let mut rows = Vec::from_iter(self.0);
            rows.sort_unstable();
            let bytes =
                Vec::from_iter(rows.into_iter().flat_map(|(key, cells)| key.0.into_iter().chain(cells)));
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
            let rows = bytes.chunks_exact(KEY_BYTES + columns).filter_map(<[u8]>::split_first_chunk);
            Ok(Self(rows.map(|(key, cells)| (CustomerKey(*key), cells.to_vec())).collect()))
        })
        .await
    }
}

fn folder(run: RunId, listing: Digest) -> String {
    format!("{}/{listing}", folders::sealed(run, "waiting"))
}
