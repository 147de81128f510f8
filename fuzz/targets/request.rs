//! What a client sends to a gateway.
#![no_main]
use cluster::config::Permission;
use gateway::request::{self, Permissions};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    request::token(bytes);
    for explain in [false, true] {
        let permissions = Permissions::of(if explain { &Permission::ALL } else { &[Permission::Receipts] });
        let single = request::single(bytes, permissions).map(|single| single.explain);
        let batch = request::batch(bytes, permissions).map(|batch| batch.iter().any(|it| it.explain));
        for read in [single, batch] {
            match read {
                Ok(explained) => assert!(explain || !explained),
                Err(rejection) => assert!(!rejection.to_string().is_empty()),
            }
        }
    }
});
