//! The bank's own copy of the ledger's record. It shows up a ledger that was restored from an old
//! backup, and is what such a ledger is repaired from.

use cluster::{
    folders::LEDGER_COPIES,
    store::{Store, StoreError, unless_lost},
    wire,
};
use commit::{Chain, Link, Record};

/// Old copies are deleted a batch at a time, which keeps listing off most commits.
const SWEEP_EVERY: u64 = 16;

pub const STALE_LEDGER: &str = "the ledger is behind the copy in the bank's store, or has forked from it, so it was \
    probably restored from a backup; run `tribunal repair restore-ledger`";

pub async fn write(store: &Store, record: &Record) -> Result<(), StoreError> {
    let (copies, sequence) = (store.series(LEDGER_COPIES), record.sequence);
    copies.save_promptly(sequence, wire::json(record)).await?;
    if sequence.is_multiple_of(SWEEP_EVERY) {
        tokio::spawn(async move { copies.delete_below(sequence.saturating_sub(1)).await });
    }
    Ok(())
}

/// Every copy that is intact. They are of two histories if a backup was copied into a store that had gone on without
/// it. Their sequence numbers then say nothing about which is the later.
pub async fn all(store: &Store) -> Result<Vec<Record>, StoreError> {
    let (series, mut copies) = (store.series(LEDGER_COPIES), Vec::new());
    for (sequence, digest) in series.list().await? {
        let json = unless_lost(series.load(sequence, digest).await)?;
        copies.extend(json.and_then(|json| serde_json::from_slice::<Record>(&json).ok()));
    }
    Ok(copies)
}

/// Such a backup also brings its head of the chain, for which the bank would dispute the `kept` record for ever.
/// That head goes only if its history is known, and had not so much as numbered the version that is kept.
pub async fn drop_abandoned_heads(store: &Store, kept: &Record, copies: &[Record]) -> Result<(), StoreError> {
    let heads = store.series(Chain::HEADS);
    for (height, digest) in heads.list().await? {
        let has_it = |record: &Record| record.chain.extends(Link { height, digest }).is_ok();
        let is_passed = |copy: &Record| Some(copy.numbered) < kept.serving.version();
        if !has_it(kept) && copies.iter().any(|copy| is_passed(copy) && has_it(copy)) {
            heads.delete_even_if_held(height, digest).await?;
        }
    }
    Ok(())
}

/// The newest copy that is intact.
pub async fn newest(store: &Store) -> Result<Record, StoreError> {
    let json = store.series(LEDGER_COPIES).newest().await?;
    Ok(json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default())
}
