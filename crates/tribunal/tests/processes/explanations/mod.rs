//! What can be learned of a decision afterwards. The checks share one small cluster.

mod log;

use crate::support::{Consortium, small_world};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn decisions_are_logged_through_stops_crashes_and_outages() {
    let mut consortium = Consortium::up_with(small_world(), |settings| {
        (settings.replicas, settings.limits.log_every_ms) = (1, 100);
        settings.amendments.push("keep_versions = 2".into());
    })
    .await;
    log::check(&mut consortium).await;
}
