//! A short random campaign. Run `tribunal campaign` for long ones.

use serde_json::Value;

use crate::support::{success, tribunal, turn};

#[tokio::test]
async fn a_short_campaign_breaks_no_promise() {
    let _turn = turn().await;
    let campaign =
        ["campaign", "--seed", "1", "--seconds", "15", "--rate", "200", "--deadline-ms", "1000", "--json"];
    let report: Value = serde_json::from_str(&success(tribunal(&campaign).await)).unwrap();
    let count = |pointer| report.pointer(pointer).and_then(Value::as_u64).unwrap();
    assert!(
        count("/faults") >= 8 && count("/runs") >= 1 && count("/check/by_status/certified") > 0,
        "{report}"
    );
}
