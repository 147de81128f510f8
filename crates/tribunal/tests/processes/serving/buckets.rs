//! Updates on a bucket, where the leader holds a lease on its claim and gateways get the newest entries from memory.

use std::time::Duration;

use lab::patrol::Patrol;
use local::Records;
use servers::S3;

use super::{revisions::update, scene::Scene};
use crate::support::eventually;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn entries_come_from_memory_and_outlast_the_embedder_and_the_leader_that_passed_them_on() {
    let s3 = S3::start(&["stores"]).unwrap();
    let mut scene = Scene::up_with(|settings| settings.store = Some(s3.config("stores"))).await;
    let known = Records::read(&scene.file("payroll")).unwrap().customers().unwrap();
    let watch = Patrol::start(scene.gateways(), known[..1].into(), Duration::from_millis(20)).unwrap();
    let mut revisions = Vec::new();
    let mut update_until_each_gateway_reads_from_memory = async |scene: &Scene| {
        for gateway in scene.nodes("gateway") {
            let count = async || gateway.metric("tribunal_entries_from_memory_total").await;
            let before = count().await;
            let has_more = async || {
                revisions.push(update(scene, "payroll", &[(known[0], known[1 + revisions.len()])]).await);
                count().await > before
            };
            eventually("an entry comes from memory", has_more).await;
        }
    };
    update_until_each_gateway_reads_from_memory(&scene).await;
    for embedder in ["bank-embedder-0", "bank-embedder-1"] {
        scene.kill(embedder).await;
        update_until_each_gateway_reads_from_memory(&scene).await;
        scene.start(embedder);
        scene.ready(embedder).await;
        scene.in_use(embedder).await;
    }
    scene.kill(&scene.leader().await.name).await;
    update_until_each_gateway_reads_from_memory(&scene).await;
    assert!(revisions.is_sorted_by(|earlier, later| earlier < later), "{revisions:?}");

    // The checker works every answer out again from the store alone.
    scene.heard(watch).await;
    scene.check().await;
}
