//! What earlier releases stored opens whole, and gives the answers that they gave from it. Release 4.0.0 answers for
//! release 1.0.0.
//!
//! `tests/upgrade/make_fixture.py` has the consortium's history, and the questions. Whoever changes a stored format
//! sees to it that the history writes it and that a question reads it.

use std::{fs, path::Path, process::Command};

use arrow_json::{WriterBuilder, writer::LineDelimited};
use charter::Role;
use cluster::{
    config::{self, IdentityConfig, NodeConfig},
    files::{self, Readers},
    identity::Keys,
    store::{Store, StoreConfig},
};
use lab::campaign::disk::{self, Damage};
use local::{Lifetime, LocalCluster, LocalNode, Ports};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use rustix::process::Signal;
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::*;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrade");
/// The fields that the changelog says have changed: how reasons name their row, and a notice's wording.
const CHANGED: [&str; 3] = ["stood", "returned", "text"];
/// The difference that a reason makes which is within noise, or too slight.
const LOST_CODE: &str = "a reason's code has gone";
/// The difference that a member's likeliest code makes, where none stands clear of noise.
const GAINED_CODE: &str = "is a new first code";
/// The difference that a member makes which is known to have had no record.
const UNASKED: &str = "a member's codes are no longer awaited";
/// The differences that a member makes whose driver is too slight to be a reason.
const SLIGHT: &str = "a slight member is left out, or a general reason takes the place of the last such";
/// No fewer than the fixture's nodes have.
const PORTS: u16 = 63;

/// A command, and what it did under the former release.
#[derive(Deserialize)]
struct Step {
    what: String,
    arguments: Vec<String>,
    /// Each line, if they matter.
    prints: Option<Vec<Value>>,
    /// Where a later step looks for the output.
    save_as: Option<String>,
}

struct Upgraded {
    cluster: LocalCluster,
    steps: Vec<Step>,
    _ports: Ports,
    _folder: TempDir,
}

#[tokio::test]
async fn what_release_7_stored_gives_the_same_answers() {
    upgrade_from("7.0.0", 1, &[], [0, 8]).await;
}

#[tokio::test]
async fn every_alert_and_peak_that_release_7_stored_outlasts_the_upgrade() {
    upgrade_alerts_from("7.0.0").await;
}

#[tokio::test]
async fn what_release_6_stored_gives_the_same_answers() {
    let likeliest_codes = [
        ("early-updated-at-first", "level"),
        ("early-updated-once-updated", "level"),
        ("early-returned-once-updated", "trend"),
        ("middle-updated-once-updated", "level"),
        ("middle-returned-once-updated", "trend"),
        ("middle-added-at-last", "level"),
        ("1-before-the-crash", "level"),
    ];
    upgrade_from("6.0.0", 0, &likeliest_codes, [0, 4]).await;
}

#[tokio::test]
async fn every_alert_and_peak_that_release_6_stored_outlasts_the_upgrade() {
    upgrade_alerts_from("6.0.0").await;
}

/// The served version is a rollback. The replays came in tables and in updates, some of their customers have left the
/// roster, and some leaps come only after the upgrade.
async fn upgrade_alerts_from(release: &str) {
    let _turn = turn().await;
    let mut upgraded = Upgraded::unpack(&format!("{release}-alerts"));
    upgraded.start(release).await;
    let differences = upgraded.repeat_steps().await;
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[tokio::test]
async fn what_release_5_stored_gives_the_same_answers() {
    let likeliest_codes = [
        ("early-updated-at-first", "trend"),
        ("early-updated-once-updated", "level"),
        ("early-returned-once-updated", "trend"),
        ("middle-updated-once-updated", "trend"),
        ("middle-returned-once-updated", "trend"),
        ("middle-added-at-last", "trend"),
        ("1-before-the-crash", "level"),
    ];
    upgrade_from("5.0.0", 0, &likeliest_codes, [1, 22]).await;
}

#[tokio::test]
async fn what_release_4_stored_gives_the_same_answers() {
    upgrade_from("4.0.0", 6, &[], [0, 1]).await;
}

#[tokio::test]
async fn what_release_1_stored_gives_the_same_answers() {
    upgrade_from("1.0.0", 0, &[], [0, 0]).await;
}

/// A backup has neither the ledger nor a coordinator's disk.
#[tokio::test]
async fn an_upgrade_from_backups_converts_the_alerts_in_the_entries() {
    let _turn = turn().await;
    let mut upgraded = Upgraded::unpack("6.0.0");
    fs::remove_file(upgraded.cluster.store("ledger.redb")).unwrap();
    for node in upgraded.cluster.nodes.iter().filter(|it| it.role == Role::Coordinator) {
        fs::remove_dir_all(&node.data_dir).unwrap();
    }
    upgraded.start("6.0.0").await;
    let answer = async || {
        let answer = success(upgraded.command(&["score", "late-added"]).await);
        serde_json::from_str::<client::Answer>(&answer).unwrap()
    };
    eventually("the members have sent their rows again", async || answer().await.status.is_full()).await;
    assert_eq!(answer().await.alerts, []);
    success(upgraded.command(&["refresh"]).await);
    assert_eq!(answer().await.alerts, []);
}

/// The upgrade has the members send their updates again, under later revisions than these decisions name.
#[tokio::test]
async fn decisions_of_release_4_on_updated_customers_get_receipts() {
    let _turn = turn().await;
    let mut upgraded = Upgraded::unpack("4.0.0");
    upgraded.start("4.0.0").await;
    for application in [
        "late-updated-once-updated",
        "late-returned-once-returned",
        "late-added-at-last",
        "middle-updated-at-last",
    ] {
        let asked = ["decisions", "--application-id", application, "--receipt"];
        eventually("it is logged", async || upgraded.command(&asked[..3]).await.status.success()).await;
        assert!(success(upgraded.command(&asked).await).contains(r#""changed""#), "{application}");
    }
}

async fn upgrade_from(
    release: &str,
    codes_within_noise: usize,
    likeliest_codes: &[(&str, &str)],
    [unasked, slight]: [usize; 2],
) {
    let _turn = turn().await;
    let mut upgraded = Upgraded::unpack(release);
    let store = upgraded.cluster.store("bank").join("updates");
    disk::snapshot(&store).unwrap();
    upgraded.start(release).await;
    upgraded.join_decisions().await;
    if release == "5.0.0" {
        upgraded.expect_the_alert_that_a_rollback_ended();
    }
    if release == "4.0.0" {
        upgraded.expect_peers_to_have_a_record();
    }
    upgraded.expect_rollbacks_to_go_by_the_latest_run(release);
    let mut differences = upgraded.repeat_steps().await;
    let lost = Vec::from_iter(differences.extract_if(.., |it| it.ends_with(LOST_CODE)));
    let gained = Vec::from_iter(differences.extract_if(.., |it| it.ends_with(GAINED_CODE)));
    let not_awaited = Vec::from_iter(differences.extract_if(.., |it| it.ends_with(UNASKED)));
    let left_out = Vec::from_iter(differences.extract_if(.., |it| it.ends_with(SLIGHT)));
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    assert_eq!(left_out.len(), slight, "{}", left_out.join("\n"));
    let gain = |(notice, code): &(&str, &str)| {
        format!("the notice of {notice}: \"{code}\" of \"payroll\" {GAINED_CODE}")
    };
    assert_eq!(
        (lost.len(), gained, not_awaited.len()),
        (codes_within_noise, Vec::from_iter(likeliest_codes.iter().map(gain)), unasked),
        "{lost:#?} {not_awaited:#?}"
    );
    upgraded.export_old_and_new_decisions(release).await;

    for node in &upgraded.cluster.nodes {
        let log = node.log();
        let alarm = log.lines().find(|line| ["panicked", "has lost"].iter().any(|it| line.contains(it)));
        assert_eq!(alarm, None, "{}", node.name);
    }

    // A backup from before the upgrade is converted again, and the journals put back what has come since.
    upgraded.cluster.down().unwrap();
    Damage::Old.befall(&store).unwrap();
    upgraded.cluster.start_all("127.0.0.1", Lifetime::Tethered).await.unwrap();
    let scores = upgraded.steps.last().unwrap();
    eventually("the answers are the same again", async || scores.repeat().await.is_empty()).await;

    // As the changelog says: release 1 kept no record of the tables that it had read.
    if release == "1.0.0" {
        for member in MEMBERS {
            let description = format!("source = '{member}.csv'\ncontains_updates = 0");
            fs::write(upgraded.cluster.dir.join(format!("../data/{member}.toml")), description).unwrap();
        }
    }
    let _worker = upgraded.add_worker().await;
    // The stored noisy labels serve for new towers, so no more privacy is spent.
    success(upgraded.command(&["train"]).await);
    let status: Value =
        serde_json::from_str(&success(upgraded.command(&["status", "--json"]).await)).unwrap();
    assert_eq!(status["label_privacy"]["draws"], 1);
    let mut has_delegated = false;
    for trainer in upgraded.telecoms_trainers() {
        let page = trainer.fetch("/metrics").await.unwrap();
        has_delegated |= page.contains("tribunal_delegated_tasks_total{");
    }
    assert!(has_delegated, "the worker has done nothing");
}

impl Upgraded {
    fn unpack(release: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let (root, dir) = (folder.path(), folder.path().join("cluster"));
        let unpacked = Command::new("tar")
            .args(["-xJf", &format!("{FIXTURES}/{release}.tar.xz"), "-C", text(root)])
            .output();
        success(unpacked.expect("this test needs `tar` and `xz`"));

        let mut ports = Ports::claim(&dir, PORTS, None).unwrap();
        let mut blanks =
            vec![("{root}".to_owned(), text(root).to_owned()), ("{program}".into(), PROGRAM.into())];
        blanks.extend((0..PORTS).map(|at| (format!("{{port {at}}}"), ports.take().port().to_string())));
        let nodes = fs::read_dir(dir.join("nodes")).unwrap().map(|it| it.unwrap().path());
        let nodes = Vec::from_iter(nodes.filter(|file| file.extension().is_some_and(|it| it == "toml")));
        let others =
            ["cluster.json", "operator.toml", "updates.toml", "../steps.json"].map(|it| dir.join(it));
        for file in nodes.iter().chain(&others) {
            let form = fs::read_to_string(file).unwrap();
            fs::write(file, blanks.iter().fold(form, |form, (blank, value)| form.replace(blank, value)))
                .unwrap();
        }

        let cluster = LocalCluster::open(&dir).unwrap();
        for file in &nodes {
            let node: NodeConfig = config::read(file).unwrap();
            certify(&node.identity, &node.name, node.role.role());
        }
        certify(&cluster.operator_config().unwrap().identity, "operator", Role::Operator);
        let steps = serde_json::from_slice(&fs::read(root.join("steps.json")).unwrap()).unwrap();
        Self { cluster, steps, _ports: ports, _folder: folder }
    }

    /// As `docs/installing.md` says.
    async fn start(&mut self, release: &str) {
        for node in self.cluster.nodes.clone() {
            self.cluster.start(&node.name, Lifetime::Tethered).unwrap();
        }
        let ledger = self.cluster.node("bank-ledger-0").unwrap();
        eventually("the ledger is ready", async || ledger.is_ready().await).await;
        // Release 1 left no mark in the ledger.
        if release != "1.0.0" {
            success(self.command(&["repair", "restore-ledger"]).await);
        }
        for node in &self.cluster.nodes {
            eventually(&format!("{} is ready", node.name), async || node.is_ready().await).await;
        }
        // The former configurations have started. A trainer's must now state its consent, as `start` does in a trial.
        let trainers = Vec::from_iter(self.cluster.nodes.iter().filter(|node| node.role == Role::Trainer));
        trainers.iter().for_each(|node| node.signal(Signal::KILL));
        eventually("the trainers die", async || trainers.iter().all(|node| node.running().is_none())).await;
        assert!(!self.cluster.store("bank").join("consent/raw-columns").exists(), "a consent is withdrawn");
        self.cluster.start_all("127.0.0.1", Lifetime::Tethered).await.unwrap();
        eventually("every member is present", async || {
            let answer =
                serde_json::from_slice::<client::Answer>(&self.command(&["score", "0"]).await.stdout);
            answer.is_ok_and(|it| it.status.is_full())
        })
        .await;
    }

    /// Returns how today's program differs from the former release.
    async fn repeat_steps(&self) -> Vec<String> {
        let mut differences = Vec::new();
        for step in &self.steps {
            differences.extend(step.repeat().await.into_iter().map(|it| format!("{}: {it}", step.what)));
        }
        differences
    }

    /// An alert on an update outlasts rollbacks. Release 5.0.0 lost one of this customer's two, so its answer was wrong.
    fn expect_the_alert_that_a_rollback_ended(&mut self) {
        let mut swap = |what: &str, alerts: Value| {
            let answers = self.steps.iter_mut().find(|it| it.what == what).unwrap().prints.as_mut().unwrap();
            let answer = answers.iter_mut().find(|it| it["customer_id"] == "middle-updated").unwrap();
            std::mem::replace(&mut answer["alerts"], alerts)
        };
        let replay = |member| serde_json::json!({"member": member, "kind": "replay"});
        let both = Value::from(["bank", "payroll"].map(replay));
        assert_eq!(swap("the served version", both.clone()), both);
        assert_eq!(swap("kept version 5", both), Value::from([replay("payroll")]));
    }

    /// Release 4.0.0 also compared a customer with those who had no record. Leaving them out moves these effects a little.
    fn expect_peers_to_have_a_record(&mut self) {
        let effects: [(&str, &[(&str, f64)]); 9] = [
            ("payroll's reasons for late-returned-once-updated", &[("level", 0.431964), ("trend", 0.254948)]),
            ("payroll's reasons for late-updated-at-last", &[("level", 0.458117), ("trend", 0.313335)]),
            (
                "payroll's reasons for middle-returned-once-updated",
                &[("level", 0.216749), ("trend", 0.771371)],
            ),
            (
                "payroll's reasons for middle-updated-once-updated",
                &[("level", 0.345884), ("trend", 0.496385)],
            ),
            ("payroll's reasons for middle-added-at-last", &[("trend", 0.254509)]),
            ("payroll's reasons for 1-before-the-crash", &[("level", 0.988093)]),
            ("telecom's reasons for late-returned-once-updated", &[("level", 0.328090), ("trend", 0.536049)]),
            ("telecom's reasons for middle-returned-once-returned", &[("trend", 0.204875)]),
            (
                "telecom's reasons for middle-returned-twice-once-returned",
                &[("level", 0.589497), ("trend", 0.265874)],
            ),
        ];
        for (what, effects) in effects {
            let prints = self.steps.iter_mut().filter(|it| it.what == what).find_map(|it| it.prints.as_mut());
            let reasons = prints.unwrap()[0]["notices"][0]["reasons"].as_array_mut().unwrap();
            for &(column, now) in effects {
                let reason = reasons.iter_mut().find(|it| it["column"] == column).unwrap();
                assert!((reason["log_odds"].as_f64().unwrap() - now).abs() < 0.005, "{what}: {reason}");
                reason["log_odds"] = now.into();
            }
        }
    }

    /// Former releases took the alerts' history back in a rollback. Today its updates are judged by the latest run's peaks and
    /// records, which changes these answers from the first rollback on. None loses an alert that the served version had.
    /// The empty rows that a rollback serves for a returned customer raise no lasting `replay`, and name no member.
    fn expect_rollbacks_to_go_by_the_latest_run(&mut self, release: &str) {
        // The steps are the two rollbacks, the refresh and the last updates.
        let own: &[(std::ops::Range<usize>, &str, &[&str])] = match release {
            "4.0.0" => &[
                (0..1, "middle-updated", &["replay:payroll"]),
                (0..1, "middle-returned", &["no_record:"]),
                (1..2, "middle-returned", &[]),
                // Release 4 kept this customer's peaks through the erasures, and its history does not say which are older.
                (0..1, "middle-returned-twice", &["replay:bank no_record:"]),
                (1..2, "middle-returned-twice", &["replay:bank"]),
                (2..4, "middle-returned-twice", &["replay:bank replay:payroll"]),
            ],
            "5.0.0" => &[
                (0..1, "middle-returned", &["no_record:"]),
                (1..4, "middle-returned", &[]),
                (0..1, "middle-returned-twice", &["no_record:"]),
            ],
            "6.0.0" => &[
                (0..1, "late-updated", &[]),
                (0..1, "middle-returned", &["no_record:"]),
                (1..2, "middle-returned", &[]),
                (0..1, "middle-returned-twice", &["no_record:telecom"]),
            ],
            "7.0.0" => &[
                (0..1, "middle-returned", &["no_record:"]),
                (1..4, "middle-returned", &[]),
                (0..1, "middle-returned-twice", &["no_record:telecom"]),
                (2..4, "middle-returned-twice", &[]),
            ],
            _ => return,
        };
        let whats = ["kept version 5", "kept version 6", "the same tables", "waiting rows count"];
        let mut answer = |what: &str, customer: &str, change: &mut dyn FnMut(&mut Value)| {
            let answers = self.steps.iter_mut().find(|it| it.what.starts_with(what)).unwrap().prints.as_mut();
            change(answers.unwrap().iter_mut().find(|it| it["customer_id"] == customer).unwrap());
        };
        let before_7: &[(_, _, &[&str])] = &[(0..1, "early-updated", &["replay:payroll replay:insurer"])];
        for (steps, customer, alerts) in own.iter().chain(before_7.iter().filter(|_| release != "7.0.0")) {
            let alerts = alerts.iter().flat_map(|it| it.split(' ')).filter_map(|it| it.split_once(':'));
            let alerts = Vec::from_iter(
                alerts.map(|(kind, member)| serde_json::json!({"member": (!member.is_empty()).then_some(member), "kind": kind})),
            );
            answer("the served version", customer, &mut |served| {
                let mut replays =
                    served["alerts"].as_array().unwrap().iter().filter(|it| it["kind"] == "replay");
                assert!(replays.all(|it| alerts.contains(it)), "{customer} may not lose an alert");
            });
            for what in &whats[steps.clone()] {
                answer(what, customer, &mut |answer| {
                    answer["alerts"] = alerts.clone().into();
                    if !alerts.is_empty() && answer["status"] == "certified" {
                        (answer["status"], answer["action"]) = ("flagged".into(), "refer".into());
                    }
                });
            }
        }
    }

    fn telecoms_trainers(&self) -> Vec<&LocalNode> {
        self.cluster.nodes.iter().filter(|node| node.name.starts_with("telecom-trainer")).collect()
    }

    /// From the sample, and under the authority that the former release made. No other node restarts.
    async fn add_worker(&self) -> (tokio::process::Child, Ports) {
        let (dir, mut ports) = (&self.cluster.dir, Ports::claim(&self.cluster.dir, 2, None).unwrap());
        let [keys, out, file] = ["keys/telecom", "worker", "worker.toml"].map(|name| dir.join(name));
        success(
            tribunal(&["keys", "issue", "--keys", text(&keys), "--role", "worker", "--out", text(&out)])
                .await,
        );
        let (listen, trainers) = (ports.take().to_string(), self.telecoms_trainers());
        let blanks = [
            ("0.0.0.0:7007", listen.clone()),
            ("worker-0.telecom.example:7007", listen),
            ("127.0.0.1:9707", ports.take().to_string()),
            (
                "telecom.example:7001",
                Vec::from_iter(trainers.iter().map(|it| &it.address[..])).join("\", \""),
            ),
            ("/var/cache/tribunal", text(dir).into()),
            ("/srv/tribunal", text(&dir.join("../data")).into()),
            ("/var/lib/tribunal/store", text(&self.cluster.store("telecom")).into()),
        ];
        let sample = include_str!("../../../../../deploy/worker.toml").to_owned();
        fs::write(&file, blanks.iter().fold(sample, |form, (blank, value)| form.replace(blank, value)))
            .unwrap();
        let mut worker = tokio::process::Command::new(PROGRAM);
        worker.args(["node", "--tethered", "--config", text(&file)]).env("RUST_LOG", "error");
        let worker = worker.stdin(std::process::Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let doctor = async || tribunal(&["doctor", "--config", text(&file)]).await.status.success();
        eventually("the doctor is content with the worker", doctor).await;
        for trainer in trainers {
            eventually("it has joined", async || trainer.metric("tribunal_workers").await == Some(1.0)).await;
        }
        (worker, ports)
    }

    /// Today's program ships the decisions that a crash left on the disks. They are then joined with their stream's
    /// earlier files, which would otherwise take twenty minutes.
    async fn join_decisions(&self) {
        let last = self.steps.iter().rfind(|step| step.arguments[0] == "decisions").unwrap();
        eventually("the decisions arrive", async || last.repeat().await.is_empty()).await;
        let store = Store::open(&StoreConfig::folder(&self.cluster.store("bank"))).unwrap();
        let (before, disk) = (store.list("decisions").await.unwrap(), self.cluster.dir.join("joiner"));
        let mirror = decisions::Mirror::open(&disk, store.clone(), Default::default(), Default::default());
        let mut joiner = mirror.await.unwrap().joiner();
        for _ in 0..2 {
            joiner.round().await.unwrap();
        }
        let after = store.list("decisions").await.unwrap();
        assert!(before.iter().any(|name| !after.contains(name)), "nothing was joined");
    }

    /// Today's files have more columns.
    async fn export_old_and_new_decisions(&self, release: &str) {
        let file = self.cluster.dir.join("decisions.parquet");
        // This only waits for the newest. It fails, since unpacked segments are copies, which close no stream.
        self.command(&["decisions", "--check"]).await;
        success(self.command(&["decisions", "--out", text(&file)]).await);
        let printed = success(self.command(&["decisions"]).await);
        let mut exported =
            WriterBuilder::new().with_explicit_nulls(true).build::<_, LineDelimited>(Vec::new());
        let tables = ParquetRecordBatchReaderBuilder::try_new(fs::File::open(file).unwrap()).unwrap().build();
        tables.unwrap().for_each(|table| exported.write(&table.unwrap()).unwrap());
        assert!(exported.into_inner() == printed.as_bytes());
        let has = |is_old| printed.contains(&format!(r#""positions_are_cursors":{is_old}"#));
        assert_eq!([has(true), has(false)], [matches!(release, "1.0.0" | "4.0.0"), true]);
    }

    async fn command(&self, arguments: &[&str]) -> std::process::Output {
        tribunal(&[arguments, &["--dir", text(&self.cluster.dir)]].concat()).await
    }
}

impl Drop for Upgraded {
    fn drop(&mut self) {
        self.cluster.nodes.iter().for_each(|node| node.signal(Signal::KILL));
        self.cluster.down().ok();
        if std::thread::panicking() {
            print_last_lines(&self.cluster);
        }
    }
}

/// The fixture has its members' authorities, and no certificate that could expire.
fn certify(identity: &IdentityConfig, name: &str, role: Role) {
    let keys = Keys::open(identity.key.parent().unwrap()).unwrap();
    let credentials = keys.issue(name, role, 365).unwrap();
    files::replace(&identity.certificate, &credentials.certificate_pem, Readers::Anyone).unwrap();
    files::replace(&identity.key, &credentials.key_pem, Readers::Owner).unwrap();
}

impl Step {
    /// Returns how today's program differs.
    async fn repeat(&self) -> Vec<String> {
        let output = tribunal(&Vec::from_iter(self.arguments.iter().map(String::as_str))).await;
        if !output.status.success() {
            return vec![String::from_utf8_lossy(&output.stderr).into()];
        }
        if let Some(file) = &self.save_as {
            fs::write(Path::new(file), &output.stdout).unwrap();
        }
        let Some(expected) = self.prints.clone() else { return Vec::new() };
        let printed = serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap);
        differences("", &expected.into(), &Value::Array(printed.collect()))
    }
}

/// A later release may add fields, and nothing else.
fn differences(place: &str, former: &Value, now: &Value) -> Vec<String> {
    match (former, now) {
        (Value::Object(fields), Value::Object(_)) => {
            let place = fields.get("customer_id").and_then(Value::as_str).unwrap_or(place);
            // A notice no longer waits for the codes of a member that it says had no record.
            let (mut fields, mut unasked, mut slight) = (fields.clone(), 0, 0);
            if let Some(Value::Array(lacks)) = fields.get_mut("lacks") {
                let reasons = now["reasons"].as_array().cloned().unwrap_or_default();
                let had_none = |member: &mut Value| {
                    reasons.iter().any(|it| it["member"] == *member && it["no_record"] == true)
                };
                unasked = lacks.extract_if(.., had_none).count();
                let is_unnamed = |member: &mut Value| {
                    !now["lacks"].as_array().is_some_and(|it| it.contains(member))
                        && reasons.iter().all(|it| it["member"] != *member)
                };
                slight = lacks.extract_if(.., is_unnamed).count();
            }
            let of_field = |(name, former)| differences(&format!("{place}.{name}"), former, &now[name]);
            let fields = fields.iter().filter(|(name, _)| !CHANGED.contains(&name.as_str()));
            fields
                .flat_map(of_field)
                .chain(vec![UNASKED.into(); unasked])
                .chain(vec![SLIGHT.into(); slight])
                .collect()
        }
        // Reasons that are within noise are no longer given, so a notice may name their member without them.
        (Value::Array(former), Value::Array(now)) if place.ends_with(".reasons") => {
            let became = |former: &Value, now: &Value| {
                let has_lost_its_code =
                    now.get("code") == Some(&Value::Null) && now["member"] == former["member"];
                has_lost_its_code || differences(place, former, now).is_empty()
            };
            let is_new = |now: &&Value| !former.iter().any(|former| became(former, now));
            let of_member = |reasons: &[Value], it: &Value| {
                reasons.iter().filter(|other| other["member"] == it["member"]).count()
            };
            let new = now.iter().filter(is_new).map(|it| {
                let is_likeliest =
                    it["code"].is_string() && of_member(now, it) == 1 && of_member(former, it) > 0;
                if is_likeliest {
                    format!("{} of {} {GAINED_CODE}", it["code"], it["member"])
                } else if ["member", "code", "column"].iter().all(|name| it[name].is_null()) && now.len() == 1
                {
                    SLIGHT.into()
                } else {
                    format!("{place} now has {it}")
                }
            });
            let is_lost = |it: &&Value| {
                it["code"].is_string()
                    && !now.iter().any(|now| (&now["member"], &now["code"]) == (&it["member"], &it["code"]))
            };
            new.chain(former.iter().filter(is_lost).map(|_| LOST_CODE.into())).collect()
        }
        (Value::Number(former), Value::Number(now))
            if place.ends_with(".log_odds")
                && (former.as_f64().unwrap() - now.as_f64().unwrap()).abs() < 1e-5 =>
        {
            Vec::new()
        }
        (Value::Array(former), Value::Array(now)) if former.len() == now.len() => {
            former.iter().zip(now).flat_map(|(former, now)| differences(place, former, now)).collect()
        }
        _ if former == now => Vec::new(),
        _ => vec![format!("{place} was {former}, and is {now}")],
    }
}
