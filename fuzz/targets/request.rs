//! What a client sends to a gateway.
#![no_main]
use gateway::request::{self, Permissions};


libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    request::token(bytes);
    for explain in [false, true] {
        let single = request::single(bytes, Permissions { explain }).map(|single| single.explain);
        let batch = request::batch(bytes, Permissions { explain }).map(|(_, explained)| explained);
        for read in [single, batch] {
            match read {
                Ok(explained) => assert!(explain || !explained),
                Err(rejection) => assert!(!rejection.to_string().is_empty()),
            }
        }
    }
});
