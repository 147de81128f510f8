//! The bank's own copy of the ledger's record. It shows up a ledger that was restored from an old
//! backup, and is what such a ledger is repaired from.

use cluster::{
    store::{Store, StoreError},
    wire,
};
use commit::Record;

const FOLDER: &str = "ledger";
/// Old copies are deleted a batch at a time, which keeps listing off most commits.
const SWEEP_EVERY: u64 = 16;

pub const STALE_LEDGER: &str = "the ledger is behind the copy in the bank's store, or has forked from it, so it was \
    probably restored from a backup; run `tribunal repair restore-ledger`";

pub async fn write(store: &Store, record: &Record) -> Result<(), StoreError> {
    let (copies, sequence) = (store.series(FOLDER), record.sequence);
    copies.save(sequence, wire::json(record)).await?;
    if sequence.is_multiple_of(SWEEP_EVERY) {
        tokio::spawn(async move { copies.delete_below(sequence.saturating_sub(1)).await });
    }
    Ok(())
}

/// The newest copy that is intact.
pub async fn newest(store: &Store) -> Result<Record, StoreError> {
    let json = store.series(FOLDER).newest().await?;
    Ok(json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default())
}
