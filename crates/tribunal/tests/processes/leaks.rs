//! What must not reach the bank, a member or a stranger in plain use.

use std::{collections::BTreeSet, fs, net::TcpListener, path::Path, time::SystemTime};

use client::Application;
use cluster::config::{Consent, ReasonCodes, RoleConfig, TrainerConfig};
use data::{Source, synth};
use serde_json::Value;
use tokio::process::Command;

use crate::support::*;

const TERMS: [&str; 2] = ["privacy.label_epsilon = 'off'", "cutoff = 0.05"];

impl Consortium {
    async fn restart_trainer(&mut self, member: &str, edit: impl FnOnce(&mut TrainerConfig)) {
        let node = self.nodes(&format!("{member}-trainer")).remove(0);
        edit_config(&node, |config| {
            let RoleConfig::Trainer(trainer) = &mut config.role else { panic!("it is no trainer") };
            edit(trainer);
        });
        self.kill(&node.name).await;
        self.start(&node.name);
        self.ready(&node.name).await;
    }

    /// Each of the member's columns is its own code.
    async fn consent_to_codes(&mut self, member: &str) {
        let (table, codes) = (Source::at(&self.file(member)).unwrap(), self.cluster.dir.join(member));
        let code = |name| format!("[[reason]]\ncode = '{name}'\ntext = ''\ncolumns = ['{name}']\n");
        fs::write(&codes, String::from_iter(table.features(true).into_iter().map(code))).unwrap();
        self.restart_trainer(member, |it| it.reason_codes = Some(ReasonCodes { codes, daily_limit: 10_000 }))
            .await;
    }

    /// Some hundreds of customers apply. Returns the day.
    async fn day_of_applications(&self) -> String {
        let seconds_left = || 86_400 - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() % 86_400;
        eventually("midnight is not near", async || seconds_left() > 300).await;
        let applications =
            Vec::from_iter(self.customers()[..400].iter().map(|&it| Application::new(it, false)));
        self.client().decide_all(&applications).await.unwrap();
        report::day_of(control::clock::unix_ms()).to_string()
    }

    /// The customers for whom the member has released codes, by its own record.
    async fn released_by(&self, member: &str) -> BTreeSet<String> {
        let config = &self.cluster.node(&format!("{member}-trainer-0")).unwrap().config;
        let audit = success(tribunal(&["audit", "--json", "--config", text(config)]).await);
        let audit: Value = serde_json::from_str(&audit).unwrap();
        audit["releases"].as_array().unwrap().iter().map(|it| it["customer_id"].to_string()).collect()
    }
}

#[tokio::test]
async fn a_member_hears_of_exactly_the_declines_whose_notices_name_it() {
    let mut consortium = Consortium::under(small_world(), &TERMS).await;
    for member in MEMBERS {
        consortium.consent_to_codes(member).await;
    }
    consortium.train().await;
    let day = consortium.day_of_applications().await;
    let written: Value = consortium.json(&["notice", "write", "--day", &day]).await;
    assert_eq!(written["complete"], written["written"], "{}", written["lacking"]);
    for member in MEMBERS {
        // A notice says that a member has no record without asking it.
        let names_it = |notice: &&Value| {
            let mut reasons = notice["reasons"].as_array().unwrap().iter();
            reasons.any(|reason| reason["member"] == member && reason["no_record"] != true)
        };
        let notices = written["notices"].as_array().unwrap().iter();
        let named = BTreeSet::from_iter(notices.filter(names_it).map(|it| it["customer_id"].to_string()));
        assert!(!named.is_empty());
        assert_eq!(consortium.released_by(member).await, named, "{member}");
    }
}

#[tokio::test]
async fn no_code_is_released_for_raw_columns_once_their_member_grades_or_withdraws_its_consent() {
    let world = synth::Settings { members: 3, features: 18, ..small_world() };
    let mut consortium = Consortium::under(world, &TERMS).await;
    consortium.consent_to_codes("telecom").await;
    consortium.train().await;
    let day = consortium.day_of_applications().await;
    let is_released = async |consortium: &Consortium| {
        success(consortium.command(&["notice", "write", "--day", &day]).await);
        !consortium.released_by("telecom").await.is_empty()
    };

    consortium.restart_trainer("telecom", |it| it.consent = Some(Consent::default())).await;
    assert!(!is_released(&consortium).await, "it has withdrawn its consent");

    consortium.restart_trainer("telecom", |it| it.consent = Some(Consent::FULL)).await;
    let (table, labels) = (consortium.file("telecom"), consortium.file("bank"));
    let [raw, grader] = ["raw.parquet", "grader"].map(|name| consortium.cluster.dir.join(name));
    fs::rename(&table, &raw).unwrap();
    let grade = async |arguments: &[&str], out: &Path| {
        success(
            tribunal(&[&["grade"], arguments, &["--table", text(&raw), "--out", text(out)]].concat()).await,
        )
    };
    grade(&["fit", "--labels", text(&labels)], &grader).await;
    grade(&["apply", "--grader", text(&grader)], &table).await;
    assert!(!is_released(&consortium).await, "it grades");

    fs::rename(&raw, &table).unwrap();
    assert!(is_released(&consortium).await);
}

#[tokio::test]
async fn a_customer_who_is_declined_with_nothing_against_them_is_told_of_the_cutoff() {
    let world = synth::Settings { members: 3, features: 18, ..small_world() };
    let consortium = Consortium::under(world, &[TERMS[0], "cutoff = 0.005"]).await;
    consortium.train().await;
    let written: Value =
        consortium.json(&["notice", "write", "--day", &consortium.day_of_applications().await]).await;
    let first = Vec::from_iter(
        written["notices"].as_array().unwrap().iter().map(|it| it["reasons"][0]["text"].as_str()),
    );
    assert!(!first.contains(&None), "a notice has no reason");
    assert!(first.iter().flatten().any(|text| text.contains("above the lender's limit")));
}

#[tokio::test]
async fn lowering_the_daily_limit_takes_back_no_code_that_was_released() {
    let world = synth::Settings { members: 3, features: 18, ..small_world() };
    let mut consortium = Consortium::under(world, &TERMS).await;
    consortium.consent_to_codes("telecom").await;
    consortium.train().await;
    let write = ["notice", "write", "--day", &consortium.day_of_applications().await];
    let written: Value = consortium.json(&write).await;
    assert!(consortium.released_by("telecom").await.len() > 1);
    consortium.restart_trainer("telecom", |it| it.reason_codes.as_mut().unwrap().daily_limit = 1).await;
    assert!(consortium.json::<Value>(&write).await == written);
}

#[tokio::test]
async fn nor_does_a_refused_question_or_a_limit_that_was_raised_for_a_while() {
    let world = synth::Settings { members: 3, features: 18, ..small_world() };
    let mut consortium = Consortium::under(world, &TERMS).await;
    consortium.consent_to_codes("telecom").await;
    consortium.train().await;
    let write = ["notice", "write", "--day", &consortium.day_of_applications().await];
    let mut reasons_under = async |limit, consent| {
        consortium
            .restart_trainer("telecom", |it| {
                it.reason_codes.as_mut().unwrap().daily_limit = limit;
                it.consent = Some(consent);
            })
            .await;
        let written: Value = consortium.json(&write).await;
        Vec::from_iter(written["notices"].as_array().unwrap().iter().map(|it| it["reasons"].clone()))
    };
    let few = reasons_under(2, Consent::FULL).await;
    assert!(reasons_under(1000, Consent::default()).await == few, "a refusal took codes back");
    let all = reasons_under(1000, Consent::FULL).await;
    assert!(all != few && reasons_under(2, Consent::FULL).await == all, "the former limit took codes back");
}

#[tokio::test]
async fn a_trainer_without_its_store_withholds_no_code_that_its_standby_can_give() {
    let world = synth::Settings { members: 3, features: 18, ..small_world() };
    let mut consortium = Consortium::up_with(world, |it| it.amendments.extend(TERMS.map(String::from))).await;
    consortium.consent_to_codes("telecom").await;
    consortium.train().await;
    let write = ["notice", "write", "--day", &consortium.day_of_applications().await];
    let written: Value = consortium.json(&write).await;
    assert!(!consortium.released_by("telecom").await.is_empty());
    let (bare, store) = (consortium.cluster.dir.join("bare"), consortium.cluster.store("telecom"));
    for folders in [[&bare, &store], [&store, &bare]] {
        consortium.kill("telecom-trainer").await;
        for (node, folder) in consortium.nodes("telecom-trainer").iter().zip(folders) {
            edit_config(node, |config| {
                let cluster::config::RoleConfig::Trainer(trainer) = &mut config.role else { unreachable!() };
                trainer.store = cluster::store::StoreConfig::folder(folder);
            });
        }
        consortium.start("telecom-trainer");
        consortium.ready("telecom-trainer").await;
        assert!(consortium.json::<Value>(&write).await == written);
    }
}

#[tokio::test]
async fn a_slip_in_a_members_files_shows_the_bank_no_secret_and_no_cell() {
    const PRIVATE: &str = "in-debt-collection";
    let world = synth::Settings { members: 3, customers: 1000, features: 9, ..small_world() };
    let consortium = Consortium::under(world, &TERMS).await;
    let [description, table] = ["telecom.toml", "rows.csv"].map(|it| consortium.settings.data.join(it));
    fs::remove_file(consortium.file("telecom")).unwrap();
    // The header has lost its line break.
    fs::write(table, format!("customer_id,was,is1,{PRIVATE},{PRIVATE}\n2,good,good\n")).unwrap();
    let with_a_password = format!("s3 = {{ endpoints = 'http://export:{PRIVATE}@127.0.0.1:1' }}");
    for (line, cause) in [(&*with_a_password, "line 2"), ("", "more than one column")] {
        fs::write(&description, format!("source = 'rows.csv'\n{line}")).unwrap();
        assert_fails_naming(consortium.command(&["train"]).await, &["telecom", cause]);
        let told = consortium.status().await.training.reason.unwrap();
        assert!(!told.contains(PRIVATE), "{told}");
    }
    assert!(consortium.nodes("bank-").iter().all(|node| !node.log().contains(PRIVATE)));
    assert!(consortium.nodes("telecom-trainer")[0].log().contains(PRIVATE));
}

/// It says nothing, and counts its callers.
fn silent_listener() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

#[tokio::test]
async fn an_s3_server_on_loopback_is_not_called_through_a_web_proxy() {
    let ((server, endpoint), (proxy, proxy_url)) = (silent_listener(), silent_listener());
    let folder = tempfile::tempdir().unwrap();
    let description = folder.path().join("table.toml");
    fs::write(folder.path().join("key.toml"), "access_key_id = 'a'\nsecret_access_key = 'b'").unwrap();
    let s3 = format!("s3 = {{ endpoints = ['{endpoint}'], credentials = 'key.toml' }}");
    fs::write(&description, format!("source = 's3://bucket/table.csv'\n{s3}")).unwrap();
    let mut doctor = Command::new(PROGRAM);
    doctor.args(["doctor", "--table", text(&description)]).kill_on_drop(true);
    let _doctor = doctor.env("HTTP_PROXY", proxy_url).env_remove("NO_PROXY").env_remove("no_proxy").spawn();
    eventually("the server is called", async || {
        assert!(proxy.accept().is_err(), "the proxy was called");
        server.accept().is_ok()
    })
    .await;
}

#[test]
fn no_token_or_row_is_sent_to_another_machine_in_the_clear() {
    let intake = |url: &str| client::Intake::new(vec![url.into()], "token".into(), None).map(drop);
    for sound in ["http://127.0.0.3:7006", "http://localhost:7006", "http://[::1]:7006", "https://a.example"]
    {
        intake(sound).unwrap();
    }
    let refusal = intake("http://embedder.example:7006").unwrap_err();
    assert!(format!("{refusal:#}").contains("loopback"), "{refusal:#}");
}
