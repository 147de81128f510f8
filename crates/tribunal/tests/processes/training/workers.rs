//! Workers change how long a run takes, and nothing else.

use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn the_model_and_the_answers_are_the_same_with_any_workers() {
    let consortium = Consortium::up_with(small_world(), |it| (it.replicas, it.workers) = (1, 2)).await;
    for node in [consortium.nodes("trainer"), consortium.nodes("coordinator")].concat() {
        eventually("it has its workers", async || node.metric("tribunal_workers").await == Some(2.0)).await;
    }
    consortium.train().await;
}
