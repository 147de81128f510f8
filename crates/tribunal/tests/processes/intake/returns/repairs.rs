//! Where in time a repair puts the files that it is given, and what a table makes of an added customer's update.

use super::*;

const REPAIR: [&str; 5] = ["repair", "lost-updates", "--member", "payroll", "--give-up"];

impl Consortium {
    /// Stops payroll's embedder, and moves its journal away. Returns where that was.
    async fn set_payrolls_journal_aside(&mut self) -> PathBuf {
        self.kill("payroll-embedder").await;
        let journal = self.nodes("payroll-embedder").remove(0).data_dir.join("updates");
        fs::rename(&journal, journal.with_extension("away")).unwrap();
        journal
    }

    async fn give_payroll_its_journal_back(&mut self, journal: PathBuf) {
        self.kill("payroll-embedder").await;
        self.lose_journals("payroll");
        fs::rename(journal.with_extension("away"), journal).unwrap();
    }
}

#[tokio::test]
async fn a_file_that_is_only_said_to_be_newer_brings_back_no_row_from_before_an_erasure() {
    let mut consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let others = Vec::from_iter(consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it)));
    let [returned, changed] = others.as_chunks().0[0];
    consortium.update_with("payroll", safe, safe).await;
    consortium.back_up_payroll().await;
    let [monday, tuesday] = [returned, changed].map(|it| consortium.lend("payroll", &[(it, risky)]));
    success(consortium.command(&["update", "--member", "payroll", text(&monday)]).await);
    consortium.erase_and_sweep(returned).await;
    consortium.add_again(returned).await;
    consortium.update_with("payroll", changed, safe).await;
    let journal = consortium.set_payrolls_journal_aside().await;
    consortium.start("payroll-embedder");
    success(consortium.command(&["update", "--member", "payroll", text(&tuesday)]).await);
    consortium.give_payroll_its_journal_back(journal).await;
    Damage::Old.befall(&consortium.cluster.store("payroll").join("updates")).unwrap();
    consortium.start("payroll-embedder");
    let last = consortium.noticed_loss("payroll").await.last.to_string();

    let repair = async |at: &str| {
        let files = [text(&monday), text(&tuesday), "--first-at", at, "--first-at", at];
        consortium.command(&[&REPAIR[..], &files].concat()).await
    };
    assert_fails_naming(repair(&last).await, &["one position", "`newer`"]);
    let repaired = repair("newer").await;
    let said = String::from_utf8_lossy(&repaired.stderr).into_owned();
    assert!(
        repaired.status.success() && said.contains(&format!("rows for {returned} are withheld")),
        "{said}"
    );
    consortium.update_with("payroll", safe, safe).await;
    assert!(consortium.lacks(returned, &["payroll"], true).await, "an erased row is back");
    assert_eq!(consortium.payrolls_part(changed).await, consortium.payrolls_part(risky).await);
}

#[tokio::test]
async fn a_journal_that_returns_during_a_repair_is_not_outranked_by_an_older_file() {
    let mut consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let changed = consortium.customers().into_iter().find(|it| ![safe, risky].contains(it)).unwrap();
    let files = [safe, risky].map(|it| consortium.lend("payroll", &[(changed, it)]));
    for file in &files {
        success(consortium.command(&["update", "--member", "payroll", text(file)]).await);
    }
    let journal = consortium.set_payrolls_journal_aside().await;
    fs::remove_dir_all(consortium.cluster.store("payroll").join("updates")).unwrap();
    consortium.start("payroll-embedder");
    let (intake, last) = (consortium.intake("payroll"), consortium.noticed_loss("payroll").await.last);
    let [monday, tuesday] = files.each_ref().map(|it| Bytes::from(fs::read(it).unwrap()));
    intake.update_again("tuesday", tuesday, last).await.unwrap();
    consortium.give_payroll_its_journal_back(journal).await;
    consortium.start("payroll-embedder");
    eventually("the loss is back", async || intake.lost().await.is_ok_and(|it| it.is_none())).await;

    let refusal = intake.update_again("monday", monday, last).await.unwrap_err().to_string();
    assert!(refusal.contains("run the repair again"), "{refusal}");
    success(consortium.command(&[&REPAIR[..], &files.each_ref().map(|it| text(it))].concat()).await);
    consortium.update_with("payroll", safe, safe).await;
    assert_eq!(consortium.payrolls_part(changed).await, consortium.payrolls_part(risky).await);
}

#[tokio::test]
async fn a_file_that_the_backup_has_does_not_outrank_the_table_that_followed_it() {
    let mut consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let others = Vec::from_iter(consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it)));
    let [early, late] = others.as_chunks().0[0];
    let [monday, tuesday] = [early, late].map(|it| consortium.lend("payroll", &[(it, safe)]));
    success(consortium.command(&["update", "--member", "payroll", text(&monday)]).await);
    consortium.export("payroll", &[(early, risky)]);
    consortium.state_all_updates("payroll").await;
    success(consortium.command(&["refresh"]).await);
    consortium.back_up_payroll().await;
    success(consortium.command(&["update", "--member", "payroll", text(&tuesday)]).await);
    consortium.put_back("payroll", false).await;
    consortium.noticed_loss("payroll").await;

    let repair = [&REPAIR[..], &[text(&monday), text(&tuesday)]].concat();
    assert_fails_naming(consortium.command(&repair).await, &["a kept version's table", "`older`"]);
    success(
        consortium.command(&[&repair[..], &["--first-at", "older", "--first-at", "newer"]].concat()).await,
    );
    consortium.update_with("payroll", safe, safe).await;
    let held = consortium.held_from("payroll").await;
    assert_eq!([&held[&early.key()], &held[&late.key()]], [&held[&risky.key()], &held[&safe.key()]]);
}

#[tokio::test]
#[should_panic(expected = "open bug K23")]
async fn the_first_table_that_is_said_to_contain_an_added_customers_update_must_have_them() {
    let consortium = Consortium::for_returns().await;
    let ([safe, risky], added) = (consortium.opposites().await, "added".parse().unwrap());
    consortium.update_with("bank", added, safe).await;
    consortium.update_with("payroll", added, risky).await;
    consortium.export("payroll", &[(safe, safe)]);
    consortium.state_all_updates("payroll").await;
    consortium.command(&["refresh"]).await;
    let is_safe = consortium.is_withheld_by("payroll", added).await
        || consortium.payrolls_part(added).await == consortium.payrolls_part(risky).await;
    assert!(is_safe, "open bug K23: an acknowledged update counts as no record");
}
