//! The members' side of dated histories.

use std::{fs, path::Path, sync::Arc};

use arrow_array::Float32Array;
use cluster::store::{Store, StoreConfig};
use control::{operator::Published, reports::Report};
use data::synth::{self, World};
use local::Records;
use member::disclosure;
use serde_json::Value;
use servers::S3;

use super::{
    damage::files,
    shares::until_it_has,
    trap::Trap,
    trial::{Shape, Trial},
};
use crate::support::*;

const TERMS: [&str; 3] = ["held_out = 0.2", "privacy.label_epsilon = 'off'", "learning.epochs = 2"];
/// Of [`book`]'s months.
const MATURED: u32 = 8;
const JOINING: &str = "reading the history to join it";

/// Its three members keep partitions, a column of dates, and periods.
fn book(customers: u64) -> synth::Settings {
    let (months, applying) = (Some(MATURED + 12), Some(0.2));
    synth::Settings {
        customers,
        features: 12,
        members: 3,
        months,
        applying,
        default_rate: 0.15,
        ..<_>::default()
    }
}

impl Consortium {
    fn times_joined(&self) -> Vec<usize> {
        self.nodes("trainer").iter().map(|it| it.log().matches(JOINING).count()).collect()
    }

    /// The runs whose joined rows a member's store has.
    fn runs_with_joined_rows(&self, member: &str) -> Vec<u64> {
        let has_some = |run: &u64| {
            let folder = self.cluster.store(member).join(format!("sealed/{run}/joined"));
            fs::read_dir(folder).is_ok_and(|mut it| it.next().is_some())
        };
        (1..20).filter(has_some).collect()
    }

    async fn ask_own(&self, command: &str, member: &str) -> Value {
        let config = self.nodes(&format!("{member}-trainer")).remove(0).config;
        serde_json::from_str(&success(tribunal(&[command, "--json", "--config", text(&config)]).await))
            .unwrap()
    }

    async fn auc(&self) -> f64 {
        self.json::<Report>(&["report"]).await.figures.unwrap().auc().unwrap()
    }
}

#[tokio::test]
async fn a_refresh_keeps_the_last_join_until_the_files_or_the_loans_change_and_each_dated_row_is_counted() {
    let mut consortium = Consortium::under(book(4000), &TERMS).await;
    let member = consortium.world.members().nth(1).unwrap();
    let trained = consortium.train().await;
    let auc = consortium.auc().await;
    let dated_rows = async |consortium: &Consortium, member| {
        consortium.ask_own("audit", member).await["runs"].as_array().unwrap().last().unwrap()["dated_rows"]
            .as_u64()
            .unwrap()
    };
    assert_eq!(dated_rows(&consortium, "bank").await, trained.rows);
    let joined = dated_rows(&consortium, member).await;
    assert!(trained.rows / 2 < joined && joined < trained.rows);
    let seen = async || {
        serde_json::from_value::<disclosure::Report>(consortium.ask_own("disclosure", member).await)
            .unwrap()
            .dated_rows
    };
    let disclosed = seen().await;
    assert!(joined / 2 < disclosed as u64 && disclosed as u64 <= joined, "{disclosed} of {joined}");

    for refresh in [&["refresh"][..], &["refresh"], &["refresh", "--refit"]] {
        consortium.json::<Published>(refresh).await;
        assert_eq!((consortium.times_joined(), seen().await), (vec![1; 3], disclosed));
    }
    assert_eq!(consortium.auc().await, auc);
    eventually("only the newest version has joined rows", async || {
        consortium.runs_with_joined_rows(member) == [4]
    })
    .await;
    let backup = consortium.cluster.dir.join("backup");
    success(consortium.command(&["backup", "--member", member, "--out", text(&backup)]).await);

    // Rows that are damaged in the store are joined again, at that member alone.
    fs::write(&files(&consortium.cluster.store(member).join("sealed/4/joined"))[0], "damaged").unwrap();
    success(consortium.command(&["refresh"]).await);
    assert_eq!((consortium.times_joined().iter().sum::<usize>(), consortium.auc().await), (4, auc));

    let world = &consortium.world;
    let loans = |customer| world.applications(customer, MATURED).len() as u64;
    let erased = (0..4000)
        .filter(|&it| world.holds(1, it) && world.roster().contains(&it))
        .max_by_key(|&it| loans(it))
        .unwrap();
    success(consortium.command(&["erase", world.customer(erased).as_str()]).await);
    success(consortium.command(&["refresh"]).await);
    assert_eq!(dated_rows(&consortium, member).await, joined - loans(erased));
    assert!(seen().await < disclosed);
    for member in world.members() {
        eventually("the erased customer's rows are gone", async || {
            consortium.runs_with_joined_rows(member) == [6]
        })
        .await;
    }

    // A rollback goes to a version whose join is gone, and a month later each history has changed.
    success(consortium.command(&["rollback"]).await);
    success(consortium.command(&["refresh"]).await);
    assert_eq!(dated_rows(&consortium, member).await, joined - loans(erased));
    consortium.world = World::new(synth::Settings { months: Some(MATURED + 13), ..book(4000) }).unwrap();
    consortium.world.write(&consortium.settings.data, drop).unwrap();
    success(consortium.command(&["refresh"]).await);
    assert!(dated_rows(&consortium, member).await > joined);

    // A history that is exported again with the same bytes is not joined again.
    let times = consortium.times_joined();
    consortium.world.write(&consortium.settings.data, drop).unwrap();
    success(consortium.command(&["refresh"]).await);
    assert_eq!(consortium.times_joined(), times);
}

#[tokio::test]
async fn a_month_with_an_emptied_column_halts_the_first_training_and_once_accepted_no_other_run() {
    let consortium = Consortium::under(book(3000), &TERMS).await;
    let member = consortium.world.members().nth(1).unwrap();
    let file = consortium.settings.data.join(format!("history/{member}-rows/2024-03-31.parquet"));
    let table = data::Source::at(&consortium.file(member)).unwrap();
    let records = Records::read(&file).unwrap();
    let has_fractions = |column: &&str| records.texts(column).unwrap().iter().any(|it| it.contains('.'));
    let column = table.features(false).into_iter().find(has_fractions).unwrap();
    let nulls = Float32Array::new_null(records.customers().unwrap().len());
    records.with(column, Arc::new(nulls)).unwrap().write(&file).unwrap();
    let words = format!("in its history, by the end of 2024-03, column `{column}` has lost");
    assert_fails_naming(consortium.command(&["train"]).await, &[member, &words]);
    assert!(consortium.train_accepting(&[member]).await.warning.unwrap().contains(&words));
    for command in ["refresh", "train"] {
        assert!(
            !consortium.json::<Published>(&[command]).await.warning.unwrap_or_default().contains("2024-03")
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn histories_and_loans_in_a_bucket_give_the_same_model_and_a_replaced_object_is_checked_again() {
    let s3 = S3::start(&["exports"]).unwrap();
    let config = s3.config("exports");
    let consortium = Consortium::up_with(book(3000), |settings| {
        (settings.replicas, settings.workers) = (1, 1);
        settings.amendments.extend(TERMS.map(String::from));
    })
    .await;
    let (expected, store) = (consortium.train().await.model_digest, Store::open(&config).unwrap());
    let history = consortium.settings.data.join("history");
    let StoreConfig { endpoints, credentials: Some(key), authority: Some(pem), .. } = &config else {
        panic!()
    };
    let access = format!("s3 = {{ endpoints = {endpoints:?}, credentials = {key:?}, authority = {pem:?} }}");
    for file in files(&history) {
        let bytes = fs::read(&file).unwrap();
        if file.extension().unwrap() == "toml" {
            let lines = String::from_utf8(bytes).unwrap().replace("source = \"", "source = \"s3://exports/");
            fs::write(file, format!("{lines}\n{access}")).unwrap();
        } else {
            store.put(text(file.strip_prefix(&history).unwrap()), bytes.into()).await.unwrap();
            fs::remove_file(file).unwrap();
        }
    }
    assert_eq!(consortium.train().await.model_digest, expected);
    success(consortium.command(&["refresh"]).await);
    assert_eq!(consortium.times_joined(), [2; 3]);
    let doctor = success(consortium.command(&["doctor"]).await);
    assert!(doctor.contains("100.0% of the loans find a row"), "{doctor}");

    let member = consortium.world.members().nth(1).unwrap();
    let [march, april] = ["03-31", "04-30"].map(|day| format!("{member}-rows/2024-{day}.parquet"));
    store.put(&april, store.get(&march).await.unwrap().unwrap()).await.unwrap();
    assert_fails_naming(
        consortium.command(&["refresh"]).await,
        &[member, "has the same customer and date as row"],
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_banks_other_site_refreshes_from_the_join_that_the_first_has_stored() {
    let consortium = Consortium::up_with(book(3000), |settings| {
        settings.two_sites = true;
        settings.amendments.extend(TERMS.map(String::from));
    })
    .await;
    let (expected, auc) = (consortium.train().await.model_digest, consortium.auc().await);
    let times = consortium.times_joined();
    // Which trainer has the run is the coordinator's choice.
    let joined = consortium.nodes("bank-trainer").into_iter().find(|it| it.log().contains(JOINING)).unwrap();
    for node in [joined, consortium.leader().await] {
        consortium.kill(&node.name).await;
    }
    assert_eq!(consortium.json::<Published>(&["refresh"]).await.model_digest, expected);
    assert_eq!((consortium.times_joined(), consortium.auc().await), (times, auc));
}

#[tokio::test]
async fn a_history_that_is_broken_or_undated_halts_the_run_under_its_members_name_and_the_doctor_finds_it() {
    let consortium = Consortium::under(book(3000), &TERMS).await;
    let (member, history) =
        (consortium.world.members().nth(1).unwrap(), consortium.settings.data.join("history"));
    let description = history.join(format!("{member}.toml"));
    let doctor = success(tribunal(&["doctor", "--table", text(&description)]).await);
    assert!(doctor.contains("21 snapshots, from 2023-12-31 to 2025-08-31"), "{doctor}");
    assert!(
        doctor.contains("% of the loans find a row") && doctor.contains("`month`: the snapshot's date"),
        "{doctor}"
    );
    let doctor = success(consortium.command(&["doctor"]).await);
    assert!(
        doctor.contains("100.0% of the loans find a row")
            && doctor.contains("each ending where the next begins"),
        "{doctor}"
    );
    let is_found = async |words: &str| {
        assert_fails_naming(consortium.command(&["train"]).await, &[member, words]);
        let doctor = consortium.command(&["doctor"]).await;
        assert!(!doctor.status.success(), "{}", String::from_utf8_lossy(&doctor.stdout));
    };
    consortium.train().await;

    // No matured loan learns from the last snapshot.
    let rows = history.join(format!("{member}-rows"));
    fs::copy(rows.join("2025-08-31.parquet"), rows.join("again.parquet")).unwrap();
    is_found("has the same customer and date as row").await;
    fs::remove_file(rows.join("again.parquet")).unwrap();

    let lines = fs::read_to_string(&description).unwrap();
    fs::write(&description, lines.split_once("as_of").unwrap().0).unwrap();
    is_found("add `as_of` or `valid`").await;
    fs::write(&description, &lines).unwrap();

    let today = consortium.file(member);
    fs::rename(&today, history.join("_today")).unwrap();
    fs::write(today.with_extension("toml"), lines.replace("source = \"", "source = \"history/")).unwrap();
    assert_fails_naming(consortium.command(&["refresh"]).await, &[member, "only a table in `history/`"]);
}

#[tokio::test]
async fn a_member_grades_its_dated_history_with_the_banks_labels() {
    let consortium = Consortium::under(book(6000), &[TERMS[0], "privacy.label_epsilon = 4"]).await;
    let (data, own) = (&consortium.settings.data, &consortium.cluster.dir);
    let raw = consortium.train().await;
    let (auc, labels) = (consortium.auc().await, own.join("labels.parquet"));
    success(consortium.command(&["export", "labels", "--out", text(&labels)]).await);
    let members = Vec::from_iter(consortium.world.members().skip(1));
    for member in &members {
        let (description, grader) = (data.join(format!("history/{member}.toml")), own.join("grader"));
        let fit = [
            "--table",
            text(&description),
            "--labels",
            text(&labels),
            "--label-epsilon",
            "4",
            "--out",
            text(&grader),
        ];
        success(tribunal(&[&["grade", "fit"][..], &fit].concat()).await);
        let apply = async |table: &Path, out: &Path| {
            success(
                tribunal(&[
                    "grade",
                    "apply",
                    "--table",
                    text(table),
                    "--grader",
                    text(&grader),
                    "--out",
                    text(out),
                ])
                .await,
            )
        };
        apply(&description, &data.join(format!("history/{member}.parquet"))).await;
        let lines = fs::read_to_string(&description).unwrap();
        fs::write(&description, lines.replace(&format!("{member}-rows"), &format!("{member}.parquet")))
            .unwrap();
        fs::rename(consortium.file(member), own.join("raw.parquet")).unwrap();
        apply(&own.join("raw.parquet"), &consortium.file(member)).await;
    }
    assert_eq!(consortium.train_accepting(&members).await.rows, raw.rows);
    assert!(consortium.auc().await > auc - 0.03, "{auc}");
    for member in members {
        let runs = &consortium.ask_own("audit", member).await["runs"];
        assert_eq!(runs[0]["dated_rows"], runs.as_array().unwrap().last().unwrap()["dated_rows"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_join_gives_one_model_with_any_workers_and_is_made_again_if_it_is_lost() {
    // Each history of snapshots is several stretches, and the loans are two shards.
    let world = synth::Settings { applying: Some(0.4), ..book(30_000) };
    let shape = Shape { world, amendments: &TERMS };
    let mut trial = Trial::up_with(shape, 10, |it| (it.replicas, it.workers) = (1, 2)).await;
    let trainers = trial.nodes("trainer");
    for trainer in &trainers {
        until_it_has(trainer, 2).await;
    }
    let binned =
        async || trainers[0].metric("tribunal_delegated_tasks_total{kind=\"bin\"}").await.unwrap_or(0.0);
    trial.set(Trap::Embeddings(10));
    let train = trial.order();
    // Today's table is one stretch.
    eventually("a worker has joined a stretch", async || binned().await > 1.0).await;
    trial.crash(&["worker-1"]).await;
    trial.nodes("worker-1").iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
    trial.revive(&["worker-1"]).await;
    trial.sprung().await;
    trial.committed(10).await;
    assert_eq!(files(&trial.store("bank").join("sealed/1/joined")).len(), 2);

    trial.crash(&["trainer", "worker"]).await;
    for node in [trial.nodes("trainer"), trial.nodes("worker")].concat() {
        fs::remove_dir_all(&node.data_dir).unwrap();
    }
    for member in trial.world.members() {
        fs::remove_dir_all(trial.store(member).join("sealed/1/joined")).unwrap();
    }
    trial.revive(&["trainer"]).await;
    trial.finish(train).await;
    assert!(trial.times_joined().iter().all(|&times| times >= 2));
}
