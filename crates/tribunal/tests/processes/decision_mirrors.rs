//! Every answer is on two nodes' disks before it leaves, and the log says so if it loses both.

use std::{fs, time::Duration};

use charter::Role;
use cluster::{
    net,
    store::{Store, StoreConfig},
    wire::mirror::{Entry, Synced},
};
use lab::campaign::disk::{self, Damage, StoreOutage};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::time::timeout;
use tonic::Code;

use crate::support::{
    Consortium, assert_fails_naming, config_of, edit_config, eventually, small_world, success, text,
};

const GATEWAY: &str = "bank-gateway-0";
const MIRRORS: [&str; 2] = ["bank-embedder-0", "bank-embedder-1"];
/// Far less than the five minutes after which a folder's read is given up, and far more than the ledger needs.
const HANG: Duration = Duration::from_secs(120);
/// Listing the store's index of streams never returns.
const SILENT_INDEX: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>

void *opendir(const char *path) {
    while (strstr(path, "decision-streams")) sleep(1);
    return ((void *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
}
"#;

/// The name of the first segment that continues a stream never reaches the disk, and the folder's sync says so.
const LOST_NAME: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int is_spent;
static ino_t folder;

// If one copy failed before the other had come this far, that one would be told to close the stream, and need no recovery.
static void meet_the_other_copy(const char *segment) {
    char first[4096], second[4096];
    int trial = strstr(segment, "/disks/") - segment;
    snprintf(first, sizeof first, "%.*s/first-copy", trial, segment);
    snprintf(second, sizeof second, "%.*s/second-copy", trial, segment);
    if (mkdir(first, 0700)) mkdir(second, 0700);
    while (access(second, F_OK)) usleep(1000);
}

int rename(const char *from, const char *to) {
    char path[4096];
    struct stat found;
    if (is_spent || !strstr(from, "/.draft") || !strstr(to, ".msgpack") || strstr(to, ".000000000000."))
        return ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(from, to);
    meet_the_other_copy(to);
    snprintf(path, sizeof path, "%.*s", (int)(strrchr(to, '/') - to), to);
    stat(path, &found);
    is_spent = 1, folder = found.st_ino;
    return 0;
}

int fsync(int file) {
    struct stat found;
    if (folder && !fstat(file, &found) && found.st_ino == folder) return folder = 0, errno = EIO, -1;
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(file);
}
"#;

/// Sends ten more applications to the first gateway, all of which must be answered, and notes their IDs.
async fn ask(consortium: &Consortium, told: &mut Vec<String>) {
    let (client, customer) = (consortium.client(), consortium.customers()[0]);
    for _ in 0..10 {
        let id = format!("A-{:03}", told.len());
        let body = json!({"customer_id": customer, "application_id": id}).to_string();
        let (status, reply) = client.post(0, "/v1/score", body.into()).await.unwrap();
        assert_eq!(status, 200, "{}", String::from_utf8_lossy(&reply));
        told.push(id);
    }
}

async fn logged(consortium: &Consortium) -> Vec<String> {
    let lines = String::from_utf8(consortium.command(&["decisions"]).await.stdout).unwrap();
    let rows = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let mut ids = Vec::from_iter(rows.filter_map(|row| row["application_id"].as_str().map(str::to_owned)));
    ids.sort();
    ids
}

async fn destroy(consortium: &Consortium, node: &str) {
    consortium.kill(node).await;
    Damage::Wiped.befall(&consortium.cluster.node(node).unwrap().data_dir).unwrap();
}

/// Of those that have a segment on the node's disk, and whose names begin like this.
fn newest_stream(consortium: &Consortium, node: &str, start: &str) -> Option<String> {
    let files = disk::files(&consortium.nodes(node)[0].data_dir.join("decisions")).ok()?;
    let streams = files.iter().filter_map(|file| Some(file.file_name()?.to_str()?.split_once('.')?.0));
    streams.filter(|stream| !stream.is_empty() && stream.starts_with(start)).max().map(String::from)
}

async fn mirrored_by(consortium: &Consortium, count: f64) {
    let gateway = consortium.nodes(GATEWAY).remove(0);
    eventually("the mirrors are in use", async || {
        gateway.metric("tribunal_decision_mirrors").await == Some(count) && gateway.is_ready().await
    })
    .await;
}

async fn give_sites(consortium: &mut Consortium) {
    for (node, site) in [(MIRRORS[0], "north"), (MIRRORS[1], "south"), (GATEWAY, "north")] {
        consortium.stop(node).await;
        edit_config(&consortium.nodes(node)[0], |config| config.site = Some(site.into()));
        consortium.start(node);
    }
}

/// No file is due for an hour.
async fn with_a_slow_log(replicas: usize) -> Consortium {
    Consortium::up_with(small_world(), |it| (it.replicas, it.limits.log_every_ms) = (replicas, 3_600_000))
        .await
}

/// How the mirror at one node refuses a call from another, if it does.
async fn refusal(consortium: &Consortium, from: &str, to: &str) -> Option<Code> {
    let [(_, caller), (_, called)] =
        [from, to].map(|name| config_of(&consortium.nodes(name)[0]).identity.load().unwrap());
    assert_eq!(called.peer().role, Role::Embedder);
    let address = &consortium.nodes(to)[0].address;
    let first_reply = async {
        let replies =
            net::dial::<_, Synced>(&caller, address, called.peer(), futures::stream::pending::<Entry>());
        futures::TryStreamExt::try_next(&mut std::pin::pin!(replies.await?)).await
    };
    first_reply.await.map(Option::unwrap).err().map(|status| status.code())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_answer_goes_with_a_gateways_disk_although_the_store_was_down_and_each_mirror_failed() {
    let (mut consortium, mut told) = (Consortium::up().await, Vec::new());
    consortium.train().await;
    assert_eq!(refusal(&consortium, GATEWAY, MIRRORS[0]).await, None);
    assert_eq!(refusal(&consortium, "coordinator", MIRRORS[0]).await, Some(Code::PermissionDenied));
    assert_eq!(refusal(&consortium, GATEWAY, "telecom-embedder").await, Some(Code::Unimplemented));
    assert!(refusal(&consortium, "telecom-embedder", MIRRORS[0]).await.is_some());

    mirrored_by(&consortium, 2.0).await;
    destroy(&consortium, MIRRORS[0]).await;
    mirrored_by(&consortium, 1.0).await;
    ask(&consortium, &mut told).await;
    consortium.start(MIRRORS[0]);
    mirrored_by(&consortium, 2.0).await;
    consortium.ready(MIRRORS[0]).await;

    let outage = StoreOutage::begin(&consortium.cluster.store("bank")).unwrap();
    ask(&consortium, &mut told).await;
    // A mirror that never heard of a stream can give no word of its end.
    eventually("the mirror has begun the gateway's stream", async || {
        let own = newest_stream(&consortium, GATEWAY, "");
        own.as_ref().is_some_and(|it| newest_stream(&consortium, MIRRORS[1], it) == own)
    })
    .await;
    consortium.signal(MIRRORS[1], Signal::STOP);
    ask(&consortium, &mut told).await;
    destroy(&consortium, GATEWAY).await;
    consortium.signal(MIRRORS[1], Signal::CONT);
    outage.end().unwrap();
    eventually("each answer is logged once", async || logged(&consortium).await == told).await;
    eventually("the log is whole", async || {
        consortium.command(&["decisions", "--check"]).await.status.success()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_silent_site_costs_no_answer_and_the_gateways_own_site_takes_no_decision_with_it() {
    let (mut consortium, mut told) = (Consortium::up().await, Vec::new());
    give_sites(&mut consortium).await;
    consortium.train().await;
    let gateway = consortium.nodes(GATEWAY).remove(0);
    mirrored_by(&consortium, 2.0).await;
    consortium.signal(MIRRORS[1], Signal::STOP);
    ask(&consortium, &mut told).await;
    eventually("the status tells", async || {
        success(consortium.command(&["status"]).await).contains("its decisions are on one site only")
    })
    .await;
    consortium.signal(MIRRORS[1], Signal::CONT);
    eventually("each answer is logged once", async || logged(&consortium).await == told).await;
    mirrored_by(&consortium, 2.0).await;
    let is_whole = async || consortium.command(&["decisions", "--check"]).await.status.success();
    eventually("the log is whole", is_whole).await;
    assert_eq!(gateway.metric("tribunal_decision_one_site").await, Some(0.0));

    // Otherwise a stall of this machine could pass for the other site's silence.
    consortium.signal(MIRRORS[0], Signal::STOP);
    let outage = StoreOutage::begin(&consortium.cluster.store("bank")).unwrap();
    ask(&consortium, &mut told).await;
    for node in [GATEWAY, MIRRORS[0]] {
        destroy(&consortium, node).await;
    }
    outage.end().unwrap();
    eventually("the other site has sent them", async || logged(&consortium).await == told).await;
    eventually("it has closed the stream alone", is_whole).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_check_fails_once_both_copies_are_gone_although_the_gateway_lives() {
    let (consortium, mut told) = (Consortium::without_standbys().await, Vec::new());
    consortium.train().await;
    ask(&consortium, &mut told).await;
    success(consortium.command(&["decisions", "--check"]).await);
    assert_eq!(logged(&consortium).await, told, "the check has waited for the last seconds");
    let explain = async || {
        let explained = consortium.command(&["explain", "--application-id", "A-000"]).await;
        assert!(explained.status.success(), "{explained:?}");
        String::from_utf8(explained.stderr).unwrap()
    };
    assert!(!explain().await.contains("gap"));

    let operator = consortium.operator();
    let outage = StoreOutage::begin(&consortium.cluster.store("bank")).unwrap();
    ask(&consortium, &mut told).await;
    eventually("the ledger has the count", async || {
        operator.log_streams().await.unwrap().iter().map(|it| it.logged).sum::<u64>() == 20
    })
    .await;
    let gateway = consortium.nodes(GATEWAY).remove(0);
    eventually("they wait on the disk", async || {
        gateway.metric("tribunal_decisions_waiting").await == Some(10.0)
    })
    .await;
    consortium.signal(GATEWAY, Signal::STOP);
    destroy(&consortium, MIRRORS[0]).await;
    let disk = gateway.data_dir;
    fs::rename(&disk, disk.with_extension("dead")).unwrap();
    fs::write(&disk, "not a folder").unwrap();
    outage.end().unwrap();
    // It may have stopped with a third copy in hand, on its way to the store. A folder of that name keeps it out.
    let outbox = disk.with_extension("dead").join("outbox");
    for name in Store::open(&StoreConfig::folder(&outbox)).unwrap().list("decisions").await.unwrap() {
        let place = consortium.cluster.store("bank").join(name);
        assert!(place.is_file() || fs::create_dir_all(place).is_ok());
    }
    consortium.signal(GATEWAY, Signal::CONT);
    assert_fails_naming(consortium.command(&["decisions", "--check"]).await, &["not complete"]);
    assert_eq!(logged(&consortium).await, told[..10]);
    assert!(explain().await.contains("the latest decision may be in a gap"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn explain_passes_over_no_later_answer_in_silence() {
    let slow_log = |it: &mut local::Settings| (it.replicas, it.limits.log_every_ms) = (1, 3_600_000);
    let consortium = Consortium::up_with(small_world(), slow_log).await;
    consortium.train().await;
    // `explain` has the gateway send its file at once, so the store is made to refuse that.
    let streams = consortium.operator().log_streams().await.unwrap();
    let stream = &streams.iter().find(|it| it.open).unwrap().stream;
    let day = consortium.cluster.store("bank").join(format!("decisions/day={}", &stream[..10]));
    fs::create_dir_all(&day).and_then(|()| fs::write(day.join(stream), "not a folder")).unwrap();
    let explain = ["explain", "--application-id", "A-000"];
    ask(&consortium, &mut Vec::new()).await;
    let customer = consortium.customers()[0].to_string();
    success(consortium.command(&["erase", &customer]).await);
    let body = json!({"customer_id": customer, "application_id": "A-000"}).to_string();
    assert_eq!(consortium.client().post(0, "/v1/score", body.into()).await.unwrap().0, 404);
    eventually("explain tells of the gap", async || {
        String::from_utf8_lossy(&consortium.command(&explain).await.stderr).contains("to 10 are missing")
    })
    .await;

    // The mirror then sends the store what it has.
    consortium.kill(GATEWAY).await;
    fs::remove_file(day.join(stream)).unwrap();
    eventually("explain tells of the refusal", async || {
        let explained = consortium.command(&explain).await;
        explained.status.success()
            && String::from_utf8_lossy(&explained.stderr).contains("later request was refused")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_ledger_is_told_of_every_stream_and_answer_while_the_store_is_silent() {
    let mut consortium = Consortium::without_standbys().await;
    consortium.train().await;
    let preload = consortium.preload("silent-index", SILENT_INDEX);
    consortium.kill(GATEWAY).await;
    consortium.run_under(GATEWAY, &["env", &preload]);
    consortium.start(GATEWAY);
    let (operator, client) = (consortium.operator(), consortium.client());
    for _ in 0..2 {
        // Each return of the mirror begins a stream.
        consortium.kill(MIRRORS[0]).await;
        consortium.start(MIRRORS[0]);
        let body = json!({"customer_id": consortium.customers()[0]}).to_string();
        eventually("the gateway answers", async || {
            matches!(client.post(0, "/v1/score", body.clone().into()).await, Ok((status, _)) if status == 200)
        })
        .await;
    }
    let counted = eventually("the ledger has the counts", async || {
        operator.log_streams().await.unwrap().iter().filter(|it| it.logged > 0).count() >= 2
    });
    timeout(HANG, counted).await.expect("the counts wait for the store");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_site_that_is_lost_while_the_far_mirror_is_away_takes_no_decision_with_it() {
    let (mut consortium, mut told) = (with_a_slow_log(2).await, Vec::new());
    give_sites(&mut consortium).await;
    consortium.train().await;
    consortium.kill(MIRRORS[1]).await;
    mirrored_by(&consortium, 1.0).await;
    ask(&consortium, &mut told).await;

    let outage = StoreOutage::begin(&consortium.cluster.store("bank")).unwrap();
    let body = json!({"customer_id": consortium.customers()[0]}).to_string();
    let reply = consortium.client().post(0, "/v1/score", body.into()).await;
    assert!(!reply.is_ok_and(|(status, _)| status == 200), "nothing off the site has that decision");
    outage.end().unwrap();
    mirrored_by(&consortium, 1.0).await;
    ask(&consortium, &mut told).await;

    // Neither may send the store its copy on seeing the other go.
    for node in [GATEWAY, MIRRORS[0]] {
        consortium.signal(node, Signal::STOP);
    }
    for node in [GATEWAY, MIRRORS[0]] {
        destroy(&consortium, node).await;
    }
    consortium.start(MIRRORS[1]);
    eventually("each answer is logged once", async || logged(&consortium).await == told).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_has_what_was_answered_before_it_began_or_fails() {
    let (mut consortium, mut told) = (with_a_slow_log(1).await, Vec::new());
    consortium.train().await;
    let out = tempfile::tempdir().unwrap();
    let back_up = ["backup", "--member", "bank", "--out", text(out.path())];
    let backed_up = || {
        let store = Store::open(&StoreConfig::folder(out.path())).unwrap();
        async move { decisions::Search::default().check(&store).await.map_or(0, |it| it.decisions) }
    };
    ask(&consortium, &mut told).await;
    success(consortium.command(&back_up).await);
    assert_eq!(backed_up().await, 10);

    // Nothing runs, and the last ten are only on the nodes' disks.
    ask(&consortium, &mut told).await;
    consortium.signal("", Signal::STOP);
    consortium.kill("").await;
    assert_fails_naming(consortium.command(&back_up).await, &["may lack", GATEWAY, "--accept-gaps"]);

    consortium.start("");
    mirrored_by(&consortium, 1.0).await;
    eventually("they are recovered", async || logged(&consortium).await == told).await;
    consortium.stop(GATEWAY).await;
    consortium.stop("").await;
    success(consortium.command(&back_up).await);
    assert_eq!(backed_up().await, 20);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_is_closed_although_every_copy_has_lost_its_next_segments_name() {
    let (mut consortium, mut told) = (with_a_slow_log(1).await, Vec::new());
    consortium.train().await;
    let preload = consortium.preload("lost-name", LOST_NAME);
    for node in [GATEWAY, MIRRORS[0]] {
        consortium.stop(node).await;
        consortium.run_under(node, &["env", &preload]);
    }
    consortium.start(MIRRORS[0]);
    consortium.start(GATEWAY);
    mirrored_by(&consortium, 1.0).await;
    ask(&consortium, &mut told).await;
    // The check has the gateway finish its segment.
    eventually("the stream has been recovered, and the log is whole", async || {
        let checked = consortium.command(&["decisions", "--check"]).await;
        let coverage: Value = serde_json::from_slice(&checked.stdout).unwrap_or_default();
        checked.status.success() && coverage["recovered"] != json!([])
    })
    .await;
    assert_eq!(logged(&consortium).await, told);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_log_moves_to_a_folder_of_its_own_and_leaves_no_decision_behind() {
    let (mut consortium, mut told) = (with_a_slow_log(1).await, Vec::new());
    consortium.train().await;
    mirrored_by(&consortium, 1.0).await;
    ask(&consortium, &mut told).await;
    let devices = tempfile::tempdir().unwrap();
    // Both stand still first, so that neither sends the store its decisions when the other dies.
    [GATEWAY, MIRRORS[0]].into_iter().for_each(|name| consortium.signal(name, Signal::STOP));
    for name in [GATEWAY, MIRRORS[0]] {
        consortium.kill(name).await;
        let (node, log_dir) = (consortium.nodes(name).remove(0), devices.path().join(name));
        edit_config(&node, |config| config.log_dir = Some(log_dir.clone()));
        let refusal = config_of(&node).check_log_dir().unwrap_err().to_string();
        assert!(refusal.contains("move it to"), "{refusal}");
        std::fs::create_dir(&log_dir).unwrap();
        for folder in ["decisions", "outbox", "sent"] {
            std::fs::rename(node.data_dir.join(folder), log_dir.join(folder)).unwrap();
        }
    }
    consortium.start(MIRRORS[0]);
    consortium.start(GATEWAY);
    mirrored_by(&consortium, 1.0).await;
    ask(&consortium, &mut told).await;
    eventually("the log is whole", async || {
        consortium.command(&["decisions", "--check"]).await.status.success()
            && logged(&consortium).await == told
    })
    .await;
    for name in [GATEWAY, MIRRORS[0]] {
        assert!(!disk::files(&devices.path().join(name).join("decisions")).unwrap().is_empty());
        config_of(&consortium.nodes(name)[0]).check_log_dir().expect("nothing of the log is in `data_dir`");
    }
}
