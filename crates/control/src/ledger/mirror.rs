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

pub fn is_stale(ledger: &Record, mirror: &Record) -> bool {
    ledger.sequence < mirror.sequence
        || ledger.sequence == mirror.sequence && ledger != mirror
        || ledger.chain.extends(mirror.chain.head()).is_err()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// One that did not parse would be passed over, and an old ledger would then go unnoticed.
    #[test]
    fn a_copy_from_before_schedules_and_held_out_customers_still_counts() {
        let digest = charter::Digest::default();
        let inputs = json!({
            "roster": digest, "labelled": digest, "labels": digest,
            "customers": 9, "labelled_rows": 9, "steps": 1, "warning": null
        });
        let run = json!({
            "id": 1, "job": "refresh", "charter": digest, "inputs": inputs, "ingested": [], "commits": [],
            "sealed": null, "outcome": "cancelled", "reached_unix_ms": {}
        });
        let record = json!({
            "sequence": 7, "term": 1, "chain": commit::Chain::default(), "runs": [run], "draw": null,
            "numbered": 0, "serving": {"active": null, "next": null, "past": []}
        });
        assert_eq!(serde_json::from_value::<Record>(record).unwrap().sequence, 7);
    }
}
