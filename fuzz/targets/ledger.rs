//! Requests to the embedded ledger. An error would count as a failed disk, so there may be none.
#![no_main]

use std::sync::LazyLock;

use cluster::ledger::{Records, etcd};
use prost::Message;

/// Its file is unlinked at once, and so goes with the process.
static RECORDS: LazyLock<Records> =
    LazyLock::new(|| Records::open(&tempfile::tempdir().unwrap().path().join("ledger")).unwrap());

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(request) = etcd::RangeRequest::decode(bytes) {
        assert!(RECORDS.read(&request).unwrap().kvs.iter().all(|found| found.key >= request.key));
    }
    if let Ok(request) = etcd::TxnRequest::decode(bytes) {
        RECORDS.write(&request).unwrap();
    }
    etcd::RangeResponse::decode(bytes).ok();
    etcd::TxnResponse::decode(bytes).ok();
});
