//! What a client sends to a gateway.
#![no_main]
use cluster::config::Permission;
use gateway::request::{self, Permissions};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    request::token(bytes);
    for explain in [false, true] {
        let permissions = Permissions::of(if explain { &Permission::ALL } else { &[Permission::Receipts] });
        let single = request::single(bytes, permissions);
        let batch = request::batch(bytes, permissions);
        for read in [single, batch] {
            match read {
                Ok(read) => assert!(explain || !read.details().iter().any(|it| it.explain)),
                Err(rejection) => assert!(!rejection.to_string().is_empty()),
            }
        }
    }
});
