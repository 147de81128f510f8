//! Whichever of the hub's disks is slow or hangs, a rollback ends, and an erasure is served.

use std::path::Path;

use rustix::fs::{CWD, Mode, mkfifoat};

use super::scene::{BOTH, Scene};
use crate::support::{eventually, success};

/// Whoever opens this file to write it waits for ever.
fn hang(file: &Path) {
    let pipe = file.with_extension("pipe");
    mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
    std::fs::rename(pipe, file).unwrap();
}

impl Scene {
    async fn assert_rolls_back_and_erases(&mut self, gateways: &[usize]) {
        self.publish(&["rollback", "--to", "1"]).await;
        success(self.command(&["erase", self.world.customer(1).as_str()]).await);
        self.settle(gateways).await;
        assert_eq!(self.sample(gateways).await.versions(), [2]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_disk_hangs_gives_way_and_such_a_gateway_says_that_it_cannot_serve_the_next_version() {
    let mut scene = Scene::up().await;
    let (leader, gateway) = (scene.leader().await, scene.nodes("gateway-1").remove(0));
    hang(&leader.data_dir.join("probe"));
    eventually("the standby leads", async || scene.leader().await.name != leader.name).await;

    hang(&gateway.data_dir.join("floor.draft"));
    scene.assert_rolls_back_and_erases(&[0]).await;
    eventually("it is not ready", async || gateway.metric("tribunal_ready").await == Some(0.0)).await;
    assert_eq!(scene.sample(&[1]).await.versions(), [0; 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_ledger_whose_disk_is_slower_than_its_writes_come_holds_up_no_rollback() {
    const SLOW_SYNC: &str =
        "#include <unistd.h>\nint fdatasync(int file) { usleep(300000); return fsync(file); }";
    let mut scene = Scene::up().await;
    scene.stop("ledger").await;
    let preload = scene.preload("slow_sync", SLOW_SYNC);
    scene.run_under("ledger", &["env", &preload]);
    scene.start("ledger");
    scene.ready("ledger").await;
    scene.assert_rolls_back_and_erases(BOTH).await;
}
