//! A short random campaign. Run `tribunal-lab campaign` for long ones.

use std::time::Duration;

use cluster::config::Limits;
use lab::campaign::Campaign;

use crate::support::turn;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_short_campaign_breaks_no_promise() {
    let _turn = turn().await;
    let dir = tempfile::TempDir::with_prefix("tribunal-campaign-").unwrap().keep();
    let campaign = Campaign {
        dir: dir.clone(),
        program: env!("CARGO_BIN_EXE_tribunal").into(),
        seed: 1,
        length: Duration::from_secs(15),
        per_second: 200.0,
        limits: Limits { deadline_ms: 1000, ..Limits::default() },
        store: None,
    };
    println!("A failure leaves its logs and histories in {}", dir.display());
    let report = campaign.run(|at, event| println!("{at:.1?}  {event}")).await.unwrap();
    assert!(report.check.is_clean(), "{report}");
    assert!(report.faults >= 8 && report.runs >= 1 && report.check.by_status.certified > 0, "{report}");
    std::fs::remove_dir_all(dir).unwrap();
}
