//! `doctor` finds each thing that is broken, by name.

use std::{fs, os::unix::fs::PermissionsExt, process::Stdio};

use charter::Role;
use cluster::identity::Keys;
use doctor::{Check, Report, Severity};
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, BufReader};

use super::rotation::{amend, install};
use crate::support::*;

const RAW_VALUE: &str = "a-raw-value";

async fn doctor(command: impl Future<Output = std::process::Output>) -> Report {
    let output = command.await;
    assert!(!format!("{output:?}").contains(RAW_VALUE), "{output:?}");
    let report: Report = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.success(), report.healthy);
    report
}

/// A busy machine is rightly called slow.
fn is_spotless(report: &Report) -> bool {
    report.findings.iter().all(|it| it.severity == Severity::Ok || it.check == Check::Speed)
}

#[track_caller]
fn assert_finds(report: &Report, severity: Severity, expected: &[(Check, &str, &str)]) {
    for &(check, subject, words) in expected {
        let found = report.findings.iter().any(|it| {
            (it.severity, it.check) == (severity, check)
                && it.subject.contains(subject)
                && it.detail.contains(words)
                && it.fix.is_some()
        });
        assert!(found, "expected {check} of {subject} to say {words:?}:\n{report}");
    }
    assert!(!report.healthy || severity != Severity::Failed);
}

#[tokio::test]
async fn doctor_passes_a_healthy_cluster_and_names_all_that_is_broken_in_it() {
    let mut consortium = Consortium::up().await;
    let dir = consortium.cluster.dir.clone();
    let whole = || doctor(tribunal(&["doctor", "--json", "--dir", text(&dir)]));
    let one = |node: &str| {
        doctor(tribunal(&["doctor", "--json", "--config", text(&dir.join(format!("nodes/{node}.toml")))]))
    };
    let report = whole().await;
    assert!(is_spotless(&report), "{report}");
    consortium.train().await;
    for report in <[_; 3]>::from(tokio::join!(whole(), one("telecom-trainer-0"), one("bank-gateway-0"))) {
        assert!(is_spotless(&report), "{report}");
    }

    let gateway = fs::read_to_string(dir.join("nodes/bank-gateway-0.toml")).unwrap();
    fs::write(dir.join("nodes/astray.toml"), gateway.replace("stores/bank", "stores/its-own")).unwrap();
    assert_finds(
        &one("astray").await,
        Severity::Failed,
        &[(Check::Store, "bank", "version 1 cannot be loaded")],
    );
    assert!(!dir.join("stores/its-own").exists());

    consortium.kill("insurer-embedder-1").await;
    consortium.signal("retailer-trainer-0", Signal::STOP);
    let csv = |member, rows: &str| {
        fs::remove_file(consortium.file(member)).unwrap();
        fs::write(consortium.file(member).with_extension("csv"), rows).unwrap();
    };
    csv("payroll", &format!("customer_id,pay\n1,{RAW_VALUE}\n1,2\n"));
    csv("retailer", &format!("customer_id,basket\n1,{RAW_VALUE}\n"));
    csv("insurer", &format!("{RAW_VALUE},{RAW_VALUE}\n1,2\n"));
    fs::remove_dir_all(dir.join("stores/telecom/sealed")).unwrap();
    fs::remove_dir_all(dir.join("stores/payroll")).unwrap();
    fs::write(dir.join("stores/payroll"), "").unwrap();
    let keys = Keys::open(&dir.join("keys/telecom")).unwrap();
    for (node, role, days) in [("trainer-0", Role::Trainer, 0), ("embedder-0", Role::Embedder, 5)] {
        install(
            &dir.join(format!("keys/telecom/telecom-{node}.crt")),
            &keys.issue(node, role, days).unwrap(),
        );
    }
    fs::set_permissions(dir.join("keys/bank/secret.toml"), fs::Permissions::from_mode(0o644)).unwrap();
    fs::write(dir.join("nodes/retailer-embedder-1.toml"), "nmae = 1").unwrap();
    amend(&consortium, &["--set", "cutoff=0.2"]).await;
    fs::copy(dir.join("keys/payroll/secret.toml"), dir.join("keys/insurer/secret.toml")).unwrap();

    let (report, stopped) = tokio::join!(whole(), one("insurer-embedder-1"));
    let failures = [
        (Check::Reachability, "insurer-embedder-1", "down"),
        (Check::Reachability, "retailer-trainer-0", "paused"),
        (Check::Data, "payroll", "duplicate ID"),
        (Check::Data, "retailer", "none of the roster"),
        (Check::Data, "insurer", "no `customer_id`"),
        (Check::Store, "telecom", "version 1 cannot be loaded"),
        (Check::Store, "payroll", "cannot open"),
        (Check::Certificate, "telecom-trainer-0", "expired"),
        (Check::Secret, "insurer", "not the secret"),
        (Check::Configuration, "retailer-embedder-1", "nmae"),
        (Check::Charter, "bank-gateway-0", "another charter"),
    ];
    assert_finds(&report, Severity::Failed, &failures);
    let warnings = [
        (Check::Certificate, "telecom-embedder-0", "expires"),
        (Check::Secret, "bank/secret.toml", "every user"),
        (Check::Charter, "version 1", "another charter"),
    ];
    assert_finds(&report, Severity::Warning, &warnings);
    assert_finds(&stopped, Severity::Warning, &[(Check::Reachability, "insurer-embedder-1", "not running")]);
    assert_finds(&stopped, Severity::Failed, &[(Check::Charter, "the coordinator", "another charter")]);

    consortium.kill("").await;
    let (report, ()) = tokio::join!(whole(), train_points_to_doctor(&consortium));
    assert_finds(&report, Severity::Failed, &[(Check::Ledger, "embedded://", "did not answer")]);

    fs::remove_file(dir.join("stores/ledger.redb")).unwrap();
    consortium.start("ledger");
    consortium.ready("ledger").await;
    let failures =
        [(Check::Ledger, "record", "behind"), (Check::Training, "coordinators", "none is leading")];
    assert_finds(&whole().await, Severity::Failed, &failures);

    fs::write(dir.join("charter.signatures"), "").unwrap();
    assert_finds(
        &whole().await,
        Severity::Failed,
        &[(Check::Charter, "charter.toml", "lacks a valid signature")],
    );
    let started = tribunal(&["node", "--config", text(&consortium.nodes("gateway")[0].config)]).await;
    assert_fails_naming(started, &["lacks a valid signature from bank, insurer", "charter sign"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn doctor_finds_one_full_disk_among_a_stores_servers() {
    let mut s3 = None;
    let consortium = Consortium::up_with(small_world(), |settings| {
        let config = s3.insert(servers::S3::start(&["stores"]).unwrap()).config("stores");
        (settings.replicas, settings.store) = (1, Some(config));
    })
    .await;
    let trainer = consortium.nodes("telecom-trainer").remove(0);
    let examine = || doctor(tribunal(&["doctor", "--json", "--config", text(&trainer.config)]));
    let report = examine().await;
    assert!(is_spotless(&report), "{report}");

    s3.as_ref().unwrap().fill_a_busy_disk().unwrap();
    let report = examine().await;
    assert_finds(&report, Severity::Failed, &[(Check::Store, "telecom", "cannot write")]);
}

async fn train_points_to_doctor(consortium: &Consortium) {
    let mut train = tokio::process::Command::new(PROGRAM);
    train.args(["train", "--dir", text(&consortium.cluster.dir)]).stderr(Stdio::piped()).kill_on_drop(true);
    let mut train = train.spawn().unwrap();
    let mut lines = BufReader::new(train.stderr.take().unwrap()).lines();
    for words in ["waiting for the ledger", "tribunal doctor"] {
        let line = tokio::time::timeout(PATIENCE, lines.next_line()).await.unwrap().unwrap().unwrap();
        assert!(line.contains(words), "{line}");
    }
    assert!(train.try_wait().unwrap().is_none(), "it gave up");
}

#[tokio::test]
async fn doctor_finds_what_a_members_store_lacks_although_the_bank_cannot_read_it() {
    let consortium = Consortium::up().await;
    consortium.train().await;
    let (dir, store) = (&consortium.cluster.dir, consortium.cluster.store("telecom"));
    fs::remove_dir_all(store.join("sealed/1/table")).unwrap();
    let config = dir.join("nodes/telecom-trainer-0.toml");
    let members = doctor(tribunal(&["doctor", "--json", "--config", text(&config)])).await;
    assert_finds(&members, Severity::Warning, &[(Check::Store, "telecom", "no reasons can be given")]);

    // A real operator has this file alone, which names no member's store.
    let operators = tempfile::tempdir().unwrap();
    fs::copy(dir.join("operator.toml"), operators.path().join("operator.toml")).unwrap();
    fs::remove_dir_all(store.join("signed")).unwrap();
    eventually("the bank's doctor names the telecom's store", async || {
        let banks = doctor(tribunal(&["doctor", "--json", "--dir", text(operators.path())])).await;
        let failed = banks.findings.iter().filter(|it| it.severity == Severity::Failed);
        let mut of_its_store = failed.filter(|it| it.check == Check::Store && it.subject == "telecom");
        of_its_store.any(|it| it.detail.contains("lacks the served version"))
    })
    .await;
}

#[tokio::test]
async fn doctor_finds_a_store_that_is_older_than_a_rollback() {
    let consortium = Consortium::up().await;
    consortium.train().await;
    for command in ["refresh", "rollback"] {
        success(consortium.command(&[command]).await);
    }
    let whole = || doctor(consortium.command(&["doctor", "--json"]));
    let report = whole().await;
    assert!(report.healthy, "{report}");
    // A rollback adds only its signed manifest to a member's store.
    let signed = fs::read_dir(consortium.cluster.store("telecom").join("signed")).unwrap();
    fs::remove_file(signed.map(|it| it.unwrap().path()).max().unwrap()).unwrap();
    assert_finds(
        &whole().await,
        Severity::Failed,
        &[(Check::Store, "telecom", "version 3 cannot be loaded")],
    );
}

#[tokio::test]
async fn doctor_warns_of_an_etcd_that_can_fork() {
    let mut etcd = None;
    let world = data::synth::Settings { members: 3, ..small_world() };
    let consortium = Consortium::up_with(world, |settings| {
        settings.replicas = 1;
        settings.ledger = Some(etcd.insert(servers::Etcd::unsound().unwrap()).config());
    })
    .await;
    let report = doctor(consortium.command(&["doctor", "--json"])).await;
    assert_finds(&report, Severity::Warning, &[(Check::Ledger, "etcd://", "etcd 3.5.1")]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_etcd_that_fills_is_named_before_and_after_its_alarm() -> anyhow::Result<()> {
    const QUOTA_BYTES: usize = 32_000_000;
    let mut etcd = None;
    let world = data::synth::Settings { members: 3, ..small_world() };
    let consortium = Consortium::up_with(world, |settings| {
        settings.replicas = 1;
        settings.ledger = Some(etcd.insert(servers::Etcd::with_quota(QUOTA_BYTES as u64).unwrap()).config());
    })
    .await;
    let (ledger, ballast) = (consortium.ledger(), bytes::Bytes::from(vec![0; 500_000]));
    let examine = async || doctor(consortium.command(&["doctor", "--json"])).await;
    let report = examine().await;
    assert_finds(&report, Severity::Warning, &[(Check::Ledger, "etcd://", "stale read")]);
    assert!(!report.findings.iter().any(|it| it.detail.contains("quota")), "{report}");
    let mut browser = servers::Browser::start()?;
    browser.sign_in(&consortium.cluster.console(), &consortium.cluster.token)?;

    eventually("etcd is over half full", async || {
        ledger.put("ballast", ballast.clone(), &[]).await.ok();
        ledger.etcd_statuses().await.iter().any(|it| it.bytes as usize > QUOTA_BYTES / 2)
    })
    .await;
    assert_finds(
        &examine().await,
        Severity::Warning,
        &[(Check::Ledger, "etcd://", "of its quota of 32.0 MB")],
    );
    browser.sees("#summary .warn", "of its quota of 32.0 MB")?;

    eventually("etcd raises its alarm", async || {
        ledger.put("ballast", ballast.clone(), &[]).await.ok();
        ledger.etcd_statuses().await.iter().any(|it| !it.alarms.is_empty())
    })
    .await;
    assert_finds(&examine().await, Severity::Failed, &[(Check::Ledger, "etcd://", "alarm NOSPACE")]);
    browser.sees("#summary", "alarm NOSPACE")?;
    // Its heartbeats have stopped, but it is not down.
    browser.sees("[data-node=bank-coordinator-0][data-condition=unknown]", "")?;
    eventually("`status` names the alarm", async || {
        success(consortium.command(&["status"]).await).contains("alarm NOSPACE")
    })
    .await;

    // The running nodes keep their connections, so it does not matter that etcd would refuse this one.
    let files = consortium.settings.ledger.as_ref().and_then(|it| it.tls.as_ref()).unwrap();
    let brief = cluster::identity::Authority::generate("another")?.certify("client", Vec::new(), 5)?;
    fs::write(&files.certificate, &brief.certificate_pem)?;
    fs::write(&files.key, &brief.key_pem)?;
    let expiry = cluster::identity::Expiry::of_pem(&brief.certificate_pem)?.unix_seconds as f64;
    for node in [consortium.nodes("gateway"), consortium.nodes("coordinator")].concat() {
        assert_eq!(node.metric("tribunal_certificate_expiry_timestamp_seconds").await, Some(expiry));
    }
    let subjects = ["the operator's for etcd", "bank-gateway-0's for etcd"];
    assert_finds(
        &examine().await,
        Severity::Warning,
        &subjects.map(|it| (Check::Certificate, it, "expires on")),
    );
    Ok(())
}

/// TO4.
#[tokio::test]
async fn a_log_dir_with_which_the_node_cannot_start_fails() {
    let consortium = Consortium::without_standbys().await;
    let gateway = &consortium.nodes("gateway")[0];
    consortium.stop("gateway").await;
    let with_log_in = async |folder: std::path::PathBuf| {
        edit_config(gateway, |config| config.log_dir = Some(folder));
        doctor(tribunal(&["doctor", "--json", "--config", text(&gateway.config)])).await
    };
    fs::create_dir_all(gateway.data_dir.join("outbox")).unwrap();
    let report = with_log_in(consortium.cluster.dir.join("log")).await;
    assert_finds(&report, Severity::Failed, &[(Check::Configuration, "gateway", "may hold decisions")]);
    fs::remove_dir_all(&gateway.data_dir).unwrap();
    let report = with_log_in(gateway.config.join("log")).await;
    assert_finds(&report, Severity::Failed, &[(Check::Configuration, "gateway", "is not a folder")]);
}
