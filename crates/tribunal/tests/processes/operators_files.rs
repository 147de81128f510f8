//! The files that an operator edits while nodes run, and the folder that its commands are given.

use std::{fs, io::Write};

use cluster::config::{ReasonCodes, RoleConfig};

use crate::support::*;

#[tokio::test]
async fn a_mistake_in_a_file_that_is_read_again_and_again_stops_no_node_from_starting() {
    let mut consortium = Consortium::without_standbys().await;
    let dir = consortium.cluster.dir.clone();
    for node in consortium.nodes("") {
        if let Some(tokens) = config_of(&node).role.tokens() {
            let mut file = fs::OpenOptions::new().append(true).open(dir.join(tokens)).unwrap();
            writeln!(
                file,
                "\n[[tokens]]\nname = 'partner'\ntoken = 'a token of a partner'\npermissions = ['scores']"
            )
            .unwrap();
        }
    }
    fs::write(dir.join("codes.toml"), "[[reason]]\ncode =").unwrap();
    edit_config(&consortium.nodes("telecom-trainer")[0], |config| {
        let RoleConfig::Trainer(trainer) = &mut config.role else { panic!("it is no trainer") };
        trainer.reason_codes = Some(ReasonCodes { codes: dir.join("codes.toml"), daily_limit: 1 });
    });
    consortium.kill("").await;
    consortium.start("");
    consortium.train().await;

    let customers = consortium.customers();
    success(consortium.command(&["score", customers[0].as_str()]).await);
    success(consortium.command(&["erase", customers[1].as_str()]).await);
    let status = async || String::from_utf8(consortium.command(&["status"]).await.stdout).unwrap();
    eventually("`status` shows it", async || status().await.contains("skips 1 of its tokens")).await;
    let doctor = consortium.command(&["doctor"]).await;
    assert!(!doctor.status.success() && String::from_utf8_lossy(&doctor.stdout).contains("token number"));
}

#[tokio::test]
async fn the_operators_configuration_is_enough_to_back_up_the_banks_store() {
    let consortium = Consortium::without_standbys().await;
    consortium.train().await;
    let [own, out] = ["own", "backup"].map(|it| consortium.cluster.dir.join(it));
    fs::create_dir(&own).unwrap();
    fs::write(
        own.join("operator.toml"),
        toml::to_string(&consortium.cluster.operator_config().unwrap()).unwrap(),
    )
    .unwrap();
    let back_up =
        |member| tribunal(&["backup", "--dir", text(&own), "--member", member, "--out", text(&out)]);
    assert_fails_naming(back_up("telecom").await, &["no configuration of a node of telecom"]);
    assert!(success(back_up("bank").await).contains("snapshot 1"));
}
