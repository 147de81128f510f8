//! Rosters that are large enough for every object to be stored in shards.

use std::{collections::HashMap, fs, sync::Arc};

use arrow_array::Int8Array;
use client::Answer;
use data::synth;
use lab::proxy::{Call, GoBetween, Message};
use local::Records;

use super::damage::files;
use crate::support::*;

/// The second version has a replay, and so many fewer customers that its roster has half as many shards.
async fn answers_after_two_nights(workers: usize) -> Vec<Answer> {
    let world = synth::Settings { customers: 17_000, features: 10, members: 3, ..small_world() };
    let consortium = Consortium::up_with(world, |it| {
        (it.replicas, it.workers) = (1, workers);
        it.amendments.push("privacy.label_epsilon = 4".into());
    })
    .await;
    for node in [consortium.nodes("trainer"), consortium.nodes("coordinator")].concat() {
        let has_them = async || node.metric("tribunal_workers").await == Some(workers as f64);
        eventually("it has its workers", has_them).await;
    }
    consortium.train().await;

    let (world, file) = (&consortium.world, consortium.file("bank"));
    let donor = (0..16_000).min_by(|&a, &b| world.probability(a).total_cmp(&world.probability(b))).unwrap();
    let rows =
        (0..16_000).map(|at| (world.customer(at), world.customer(if at % 50 == 0 { donor } else { at })));
    Records::read(&file).unwrap().borrowed(rows).unwrap().write(&file).unwrap();
    success(consortium.command(&["refresh"]).await);

    let mut done = 0.0;
    for node in consortium.cluster.nodes.iter().filter(|it| it.name.starts_with("bank-worker")) {
        done += node.metric("tribunal_worker_tasks_total").await.unwrap();
    }
    assert_eq!(done > 0.0, workers > 0);
    let answers = consortium.answers().await.into_iter();
    answers.map(|answer| Answer { decision_id: None, revision: None, ..answer }).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn workers_seal_and_examine_to_the_same_answers_and_alerts() {
    let alone = answers_after_two_nights(0).await;
    let alerted = alone.iter().step_by(50).filter(|answer| !answer.alerts.is_empty()).count();
    assert!(alerted > 100, "only {alerted} of the replays have alerts");
    assert!(answers_after_two_nights(2).await == alone);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_draw_keeps_its_noisy_labels_as_it_grows_into_shards_and_needs_them_all() {
    let world =
        synth::Settings { customers: 70_000, features: 3, members: 3, unlabelled: 0.0, ..small_world() };
    let mut consortium = Consortium::up_with(world, |settings| {
        (settings.seed, settings.replicas) = (None, 1);
        settings.amendments.push("held_out = 0".into());
    })
    .await;
    let (file, out) = (consortium.file("bank"), consortium.cluster.dir.join("labels.parquet"));
    let (records, export) = (Records::read(&file).unwrap(), ["export", "labels", "--out", text(&out)]);
    let (draws, mut earlier) = (consortium.cluster.store("bank").join("draws"), HashMap::new());
    // A draw of one file, as every draw was before 5.0.0, and then of 4 and of 8 shards.
    for labelled in [10_000, 40_000, 70_000] {
        let label = |at| (consortium.world.customer(at), consortium.world.defaults(at));
        let labels: HashMap<_, _> = (0..labelled).map(label).collect();
        records.with_labels(|customer| labels.get(&customer).copied()).unwrap().write(&file).unwrap();
        success(consortium.command(&export).await);
        let (customers, noisy) = data::Source::at(&out).unwrap().labels().unwrap();
        let noisy: HashMap<_, _> = customers.iter().zip(noisy).collect();
        assert_eq!(noisy.len(), labels.len());
        assert!(earlier.iter().all(|(customer, label)| noisy[customer] == *label));
        earlier = noisy;
        // A new coordinator has new coins.
        consortium.kill("coordinator").await;
        consortium.start("coordinator");
        consortium.ready("coordinator").await;
    }

    let mut stored = files(&draws.join("3"));
    stored.retain(|file| !file.parent().unwrap().ends_with("export"));
    assert_eq!(stored.len(), 9);
    let (shard, aside) =
        (stored.iter().max_by_key(|it| it.metadata().unwrap().len()).unwrap(), out.with_extension("aside"));
    fs::rename(shard, &aside).unwrap();
    assert_fails_naming(consortium.command(&export).await, &["noisy labels", "redraw-labels"]);
    fs::rename(aside, shard).unwrap();
    success(consortium.command(&export).await);
    let (customers, noisy) = data::Source::at(&out).unwrap().labels().unwrap();
    assert!(customers.iter().zip(noisy).collect::<HashMap<_, _>>() == earlier);
    assert_eq!(consortium.status().await.label_privacy.unwrap().draws, 1);
}

/// K34. The roster fills two shards, and each is made from half of the 64 files of sorted rows, or one more.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_trainer_frees_a_shards_sorted_rows_before_the_last_shard_is_stored() {
    const CUSTOMERS: usize = 2 * data::SHARD_ROWS;
    /// The put that makes the table's folder never returns.
    const HANG_ONE_SHARD: &str = r#"
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <string.h>
        #include <unistd.h>

        int mkdir(const char *path, unsigned mode) {
            int failed = ((int (*)(const char *, unsigned))dlsym(RTLD_NEXT, "mkdir"))(path, mode);
            while (!failed && strstr(path, "/telecom/sealed/1/table")) sleep(1);
            return failed;
        }
    "#;
    let world =
        synth::Settings { customers: CUSTOMERS as _, features: 6, members: 3, absent: 0.0, ..small_world() };
    let mut consortium = Consortium::under(world, &[]).await;
    // Its table is so much wider than the others' that it may exceed its quota of time.
    consortium.flooder = Some("telecom");
    // The first 64 MiB of cells stay in memory.
    let mut table = Records::read(&consortium.file("telecom")).unwrap();
    let cells = Arc::new(Int8Array::from_iter_values((0..50).cycle().take(CUSTOMERS)));
    for column in 0..800 {
        table = table.with(&format!("count_{column}"), cells.clone()).unwrap();
    }
    table.write(&consortium.file("telecom")).unwrap();

    let preload = consortium.preload("hang", HANG_ONE_SHARD);
    consortium.run_under("telecom-trainer", &["env", &preload]);
    let go_between = GoBetween::stand_before(&mut consortium.cluster, "telecom-trainer-0").await.unwrap();
    let trainer = consortium.nodes("telecom-trainer").remove(0);
    let scratch_files = || {
        let open = fs::read_dir(format!("/proc/{}/fd", trainer.running().unwrap().as_raw_pid())).unwrap();
        let open = open.filter_map(|it| fs::read_link(it.ok()?.path()).ok());
        open.filter(|it| it.parent() == Some(&trainer.data_dir) && text(it).ends_with("(deleted)")).count()
    };
    consortium.ready("telecom-trainer").await;
    go_between.meddle(|it| if it == Message::Call(Call::Ingest) { Vec::new() } else { vec![it] });
    let _train = tokio::spawn(consortium.command(&["train"]));
    eventually("sorted rows wait on its disk", async || scratch_files() > 33).await;

    go_between.stop_meddling();
    eventually("the stored shard's rows are freed", async || scratch_files() <= 33).await;
    assert_eq!(files(&consortium.cluster.store("telecom").join("sealed/1/table")).len(), 1);
    let given_up = trainer.metric("tribunal_store_errors_total").await;
    assert_eq!(given_up.unwrap_or(0.0), 0.0, "they went only once the hung put had ended the reading");
}
