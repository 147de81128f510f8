//! Links that are long, or cut in one direction.

use std::time::Duration;

use lab::relay::Flow;

use super::scene::{BOTH, Scene};
use crate::support::{edit_config, eventually};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_or_cut_link_to_the_other_site_costs_no_answer_and_a_distant_gateway_holds_up_no_rollback() {
    let mut scene = Scene::up().await;
    for (name, site) in [("bank-embedder-0", "north"), ("bank-embedder-1", "south"), ("gateway-0", "north")] {
        scene.stop(name).await;
        edit_config(&scene.nodes(name)[0], |config| config.site = Some(site.into()));
        scene.start(name);
        scene.ready(name).await;
    }
    let (mirror, gateway) = (scene.wire("bank-embedder-1").await, scene.nodes("gateway-0").remove(0));
    let far = Flow::Delayed(Duration::from_millis(20));
    for (hears, says) in
        [(far, far), (Flow::Cut, Flow::Open), (Flow::Open, Flow::Cut), (Flow::Cut, Flow::Cut)]
    {
        let spans_sites = async || gateway.metric("tribunal_decision_one_site").await == Some(0.0);
        eventually("decisions are on both sites", spans_sites).await;
        scene.settle(&[0]).await;
        mirror.incoming.set(hears, says);
        scene.sample(&[0]).await.assert_full();
        mirror.heal();
    }
    eventually("the log is whole", async || scene.command(&["decisions", "--check"]).await.status.success())
        .await;

    let (distant, further) = (scene.wire("bank-gateway-1").await, Flow::Delayed(Duration::from_millis(150)));
    distant.set(further, further);
    scene.assert_rolls_back_and_erases(BOTH).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rollback_ends_though_each_of_the_coordinators_calls_to_the_ledger_takes_over_a_second() {
    let mut scene = Scene::up().await;
    let wirings = [scene.wire("bank-coordinator-0").await, scene.wire("bank-coordinator-1").await];
    let slow = Flow::Delayed(Duration::from_millis(550));
    wirings.iter().flat_map(|it| &it.outgoing).for_each(|line| line.set(slow, slow));
    assert_eq!(scene.publish(&["rollback", "--to", "1"]).await.version.0, 2);
    scene.settle(BOTH).await;
}
