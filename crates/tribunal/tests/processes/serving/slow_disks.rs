//! Whichever of the hub's disks is slow or hangs, a rollback ends, and an erasure is served.

use std::path::Path;

use cluster::delays::Cause;
use control::operator::SlowNode;
use rustix::fs::{CWD, Mode, mkfifoat};

use super::{
    hung_stores::HANG,
    scene::{BOTH, Scene},
};
use crate::support::{Consortium, eventually, success, text};

/// Whoever opens this file to write it waits for ever.
fn hang(file: &Path) {
    let pipe = file.with_extension("pipe");
    mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
    std::fs::rename(pipe, file).unwrap();
}

impl Scene {
    pub(super) async fn assert_rolls_back_and_erases(&mut self, gateways: &[usize]) {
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
async fn a_leader_whose_calls_to_the_store_hang_gives_way() {
    let mut scene = Scene::up().await;
    scene.stop("coordinator").await;
    let (preload, hung) = (scene.preload("hang", HANG), scene.cluster.dir.join("hung"));
    let store = format!("BELOW={}", text(&scene.cluster.store("bank")));
    scene.run_under("coordinator-0", &["env", &preload, &store, &format!("HUNG={}", text(&hung))]);
    scene.start("coordinator-0");
    let unfit = scene.leader().await.name;
    success(scene.command(&["erase", scene.world.customer(2).as_str()]).await);
    std::fs::write(&hung, "").unwrap();
    scene.start("coordinator-1");
    let erasing = tokio::spawn(scene.command(&["erase", scene.world.customer(1).as_str()]));
    eventually("the standby leads", async || scene.leader().await.name != unfit).await;
    success(erasing.await.unwrap());
}

/// V48.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_may_write_everything_but_the_updates_gives_way() {
    const READ_ONLY: &str = r#"
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <errno.h>
        #include <string.h>

        // A write ends by syncing the folders above it.
        int open64(const char *path, int flags, int mode) {
            const char *end = strstr(path, "/bank/overlay");
            if (end && !strcmp(end, "/bank/overlay")) return errno = EROFS, -1;
            return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
        }
    "#;
    let mut scene = Scene::up().await;
    scene.stop("coordinator").await;
    let preload = scene.preload("read_only", READ_ONLY);
    scene.run_under("coordinator-0", &["env", &preload]);
    scene.start("coordinator-0");
    let unfit = scene.leader().await.name;
    scene.start("coordinator-1");
    let erasing = tokio::spawn(scene.command(&["erase", scene.world.customer(1).as_str()]));
    eventually("the standby leads", async || scene.leader().await.name != unfit).await;
    success(erasing.await.unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_trainer_and_a_mirror_whose_disks_hang_hold_up_no_rollback() {
    let mut scene = Scene::up().await;
    let (preload, hung) = (scene.preload("hang", HANG), scene.cluster.dir.join("hung"));
    for name in ["bank-trainer-0", "bank-embedder-1"] {
        let disk = format!("BELOW={}", text(&scene.nodes(name)[0].data_dir));
        scene.stop(name).await;
        scene.run_under(name, &["env", &preload, &disk, &format!("HUNG={}", text(&hung))]);
        scene.start(name);
        scene.ready(name).await;
    }
    scene.stop("bank-trainer-1").await;
    std::fs::write(&hung, "").unwrap();
    let rollback = tokio::spawn(scene.command(&["rollback", "--to", "1"]));
    eventually("the rollback waits for the seated trainer", async || {
        let training = scene.status().await.training;
        training.waiting_for == ["bank"]
            && training.reason.is_some_and(|it| it.contains("far longer to answer"))
    })
    .await;
    scene.start("bank-trainer-1");
    eventually("it ends", async || rollback.is_finished()).await;
    success(rollback.await.unwrap());
    scene.archive.preserve().await.unwrap();
    success(scene.command(&["erase", scene.world.customer(1).as_str()]).await);
    scene.settle(BOTH).await;
    assert_eq!(scene.sample(BOTH).await.versions(), [2]);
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_doctor_the_console_and_the_metrics_name_a_mirror_whose_disk_is_slow() -> anyhow::Result<()> {
    const MIRROR: &str = "bank-embedder-0";
    const SLOW_SYNC: &str =
        "#include <unistd.h>\nint fsync(int file) { usleep(200000); return fdatasync(file); }";
    let mut consortium = Consortium::without_standbys().await;
    consortium.stop(MIRROR).await;
    let preload = consortium.preload("slow_sync", SLOW_SYNC);
    consortium.run_under(MIRROR, &["env", &preload]);
    consortium.start(MIRROR);

    // A busy machine may make others slow too, but no disk quicker.
    let is_named = |it: &SlowNode| (&it.node[..], it.cause) == (MIRROR, Cause::Disk) && it.ms >= 200;
    eventually("the status names it", async || consortium.status().await.slow.iter().any(is_named)).await;
    for (command, words) in [("status", " is slow: its disk takes"), ("doctor", ": its disk takes")] {
        let says = async || {
            let said = consortium.command(&[command]).await.stdout;
            String::from_utf8_lossy(&said).contains(&format!("{MIRROR}{words}"))
        };
        eventually(&format!("{command} names it"), says).await;
    }
    let (mirror, gauge) = (consortium.nodes(MIRROR).remove(0), r#"tribunal_slow{cause="disk",peer=""}"#);
    eventually("its metrics say so", async || mirror.metric(gauge).await == Some(1.0)).await;

    let mut browser = servers::Browser::start()?;
    browser.open(&consortium.cluster.console())?;
    browser.submit("#token", &consortium.cluster.token)?;
    browser.sees("#summary", "bank-embedder-0 is slow")
}
