//! Reasons cite no row but the one that was scored, when rows or entries have gone from a store.

use super::*;

async fn trained() -> Consortium {
    let consortium = Consortium::up_with(world(), |settings| {
        settings.replicas = 1;
        settings.amendments.push("privacy.label_epsilon = 'off'".into());
    })
    .await;
    consortium.train().await;
    consortium
}

/// D41.
#[tokio::test]
async fn the_tables_row_is_not_cited_in_place_of_an_update_that_the_member_has_lost() {
    let mut consortium = trained().await;
    let [updated, donor] = consortium.opposites().await;
    let position = consortium.send_row("payroll", updated, donor).await.to_string();
    success(consortium.command(&["refresh"]).await);
    let (by_version, by_decision) = (["--version", "1"], ["--version", "1", "--position", &position]);
    assert_eq!(
        consortium.payrolls_reasons(updated, &by_version).await["reasons"],
        consortium.payrolls_reasons(updated, &by_decision).await["reasons"]
    );

    consortium.kill("payroll-embedder").await;
    fs::remove_dir_all(consortium.cluster.store("payroll").join("updates")).unwrap();
    consortium.lose_journals("payroll");
    for is_repaired in [false, true] {
        if is_repaired {
            consortium.start("payroll-embedder");
            consortium.noticed_loss("payroll").await;
            success(consortium.command(&["repair", "lost-updates", "--member", "payroll"]).await);
        }
        for (options, why) in [(&by_version[..], "has lost updates"), (&by_decision, "no row at position")] {
            assert_fails_naming(consortium.ask_for_reasons("payroll", updated, options).await, &[why]);
        }
    }
}

/// N19.
#[tokio::test]
async fn an_erased_update_is_not_cited_under_a_later_version_that_scores_the_tables_row() {
    let consortium = trained().await;
    let [safe, returned] = consortium.opposites().await;
    let cited = async || consortium.payrolls_reasons(returned, &[]).await["row"]["position"].clone();
    let position = consortium.send_row("payroll", returned, safe).await;
    assert_eq!(cited().await, position);

    success(consortium.command(&["erase", returned.as_str()]).await);
    eventually("the row is dead", async || !consortium.has_in_its_log("payroll", returned).await).await;
    consortium.update_with("bank", returned, returned).await;
    for member in ["bank", "payroll"] {
        consortium.state_all_updates(member).await;
    }
    success(consortium.command(&["refresh"]).await);
    assert_eq!(cited().await, 0);
}

/// R64. So they are while a store is being copied back.
#[tokio::test]
async fn entries_that_were_away_for_a_while_explain_an_added_customer_once_they_are_back() {
    let mut consortium = trained().await;
    let (donor, added) = (consortium.customers()[0], "newcomer".parse().unwrap());
    consortium.update_with("bank", added, donor).await;
    success(consortium.command(&["refresh"]).await);
    let filed = consortium.cluster.store("bank").join("models/outlines/1");
    eventually("its last state is filed", async || filed.exists()).await;

    // A run that cannot read the entries files nothing.
    consortium.kill("coordinator").await;
    fs::remove_file(&filed).unwrap();
    for node in consortium.nodes("coordinator") {
        fs::remove_file(node.data_dir.join("kept/models/outlines/1")).ok();
    }
    let (entries, away) =
        (consortium.cluster.store("bank").join("overlay/entries"), consortium.cluster.dir.join("away"));
    fs::rename(&entries, &away).unwrap();
    let by_version = ["--version", "1"];
    assert!(!consortium.command(&["reasons", "--version", "1", "newcomer"]).await.status.success());
    fs::rename(&away, &entries).unwrap();
    assert_eq!(consortium.payrolls_reasons(added, &by_version).await["no_record"], true);

    consortium.start("coordinator");
    success(consortium.command(&["refresh"]).await);
    eventually("the next run files it", async || filed.exists()).await;
    assert_eq!(consortium.payrolls_reasons(added, &by_version).await["no_record"], true);
}
