//! Where in time a repair puts the files that it is given, and what a table makes of an added customer's update.

use updates::{Likeness, PART_ROWS, Submission, Surroundings, UpdateLog};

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

    /// Stores rows as an embedder would that has heard from no other node.
    async fn write_payrolls_log(
        &self,
        rows: &[(CustomerId, CustomerId)],
        change: fn(Submission) -> Submission,
    ) {
        let store = cluster::store::StoreConfig::folder(&self.cluster.store("payroll"));
        let (store, journal) =
            (cluster::store::Store::open(&store).unwrap(), self.cluster.dir.join("journal"));
        let journal_kept_for = std::time::Duration::MAX;
        let settings = updates::Settings { journal_kept_for, ..Default::default() };
        let log = UpdateLog::open(Surroundings::real(store, &journal), settings).await;
        let [table, file] =
            [self.file("payroll"), self.lend("payroll", rows)].map(|it| data::Source::at(&it).unwrap());
        let binner = data::RowBinner::new(data::Preprocessing::fit(&table, false).unwrap());
        let (rows, id) =
            (file.whole_rows(false, &binner, PART_ROWS).unwrap(), charter::Digest::of(b"unheard"));
        log.append(&[change(Submission::of_rows(id, id, &rows))]).await.unwrap();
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
async fn a_file_that_is_called_older_does_not_outrank_a_later_one_that_was_never_lost() {
    let mut consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let mut others = consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it));
    let [early, late] = [(); 2].map(|()| others.next().unwrap());
    let (mut files, mut positions) = (Vec::new(), Vec::new());
    for (day, (customer, donor)) in [(early, safe), (early, risky), (late, safe)].into_iter().enumerate() {
        if customer == late {
            consortium.back_up_payroll().await;
        }
        positions.push(consortium.send_row("payroll", customer, donor).await.to_string());
        files.push(consortium.cluster.dir.join(format!("day-{day}.parquet")));
        fs::copy(consortium.lend("payroll", &[(customer, donor)]), &files[day]).unwrap();
    }
    consortium.put_back("payroll", false).await;
    consortium.noticed_loss("payroll").await;

    let monday = [text(&files[0]), "--first-at", "older"];
    let rest = [1, 2].map(|day| [text(&files[day]), "--first-at", &positions[day]]).concat();
    let mixed = consortium.command(&[&REPAIR[..], &monday, &rest].concat()).await;
    assert_fails_naming(mixed, &["before the loss", "Leave them out"]);
    let alone = consortium.command(&[&REPAIR[..], &monday].concat()).await;
    assert_fails_naming(alone, &["still has this file", &positions[1]]);
    success(consortium.command(&[&REPAIR[..], &rest].concat()).await);
    consortium.update_with("payroll", safe, safe).await;
    let held = consortium.held_from("payroll").await;
    assert_eq!([&held[&early.key()], &held[&late.key()]], [&held[&risky.key()], &held[&safe.key()]]);
}

#[tokio::test]
async fn the_first_table_that_is_said_to_contain_an_added_customers_update_must_have_them() {
    let consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let newcomers @ [added, sealed] = ["added", "sealed"].map(|id| id.parse().unwrap());
    for newcomer in newcomers {
        consortium.update_with("bank", newcomer, safe).await;
        consortium.update_with("payroll", newcomer, risky).await;
    }
    consortium.export("bank", &[(sealed, safe)]);
    consortium.state_position("bank", 0);
    consortium.export("payroll", &[(safe, safe)]);
    let without_them = fs::read(consortium.file("payroll")).unwrap();
    consortium.state_all_updates("payroll").await;
    // By then every kept table states the position, so the log would let go of the rows.
    for doomed in consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it)).take(6) {
        consortium.refresh_and_sweep(doomed).await;
        for newcomer in newcomers {
            assert!(
                consortium.lacks(newcomer, &["payroll"], true).await,
                "{newcomer}'s update counts as no record"
            );
        }
    }
    let refresh = async || success(consortium.command(&["refresh", "--json"]).await);
    assert!(refresh().await.contains("no row for 2 of those"));
    let listed = success(consortium.command(&["export", "new-customers", "--member", "payroll"]).await);
    assert!(listed.contains("added") && listed.contains("sealed"), "{listed}");

    consortium.export("payroll", &[(added, risky), (sealed, risky)]);
    assert!(!refresh().await.contains("no row for"));
    for newcomer in newcomers {
        assert_eq!(consortium.payrolls_part(newcomer).await, consortium.payrolls_part(risky).await);
    }
    // A table has had them, so this one has deleted them.
    fs::write(consortium.file("payroll"), without_them).unwrap();
    assert!(!refresh().await.contains("no row for"));
    for newcomer in newcomers {
        assert!(consortium.lacks(newcomer, &[], true).await);
    }
}

#[tokio::test]
async fn a_repair_that_is_given_everything_brings_back_a_customers_return() {
    let mut consortium = Consortium::for_returns().await;
    let [returned, twice, unheard, other] = consortium.customers().as_chunks().0[0];
    let erase = async |consortium: &Consortium, customer: CustomerId| {
        consortium.json::<serde_json::Value>(&["erase", customer.as_str()]).await["position"].to_string()
    };
    consortium.update_with("bank", other, other).await;
    consortium.kill("bank-embedder").await;
    disk::snapshot(&consortium.cluster.store("bank").join("updates")).unwrap();
    consortium.start("bank-embedder");
    let (mut erasures, mut returns) = (Vec::new(), Vec::new());
    for customer in [returned, twice] {
        erasures.push((customer, erase(&consortium, customer).await));
        returns.push((customer, consortium.send_row("bank", customer, customer).await));
    }
    erasures.push((twice, erase(&consortium, twice).await));
    consortium.update_with("payroll", returned, other).await;
    eventually("they have returned", async || consortium.lacks(returned, &[], true).await).await;
    // No member hears of this one.
    consortium.kill("coordinator").await;
    let position = consortium.intake("bank").erase("unheard", &[unheard]).await.unwrap().position;
    erasures.push((unheard, position.to_string()));
    let row = consortium.lent("bank", &[(unheard, unheard)]);
    returns.push((unheard, consortium.intake("bank").update("return", row).await.unwrap().position));
    consortium.until_the_gateways_have_heard("bank-embedder-0").await;
    consortium.put_back("bank", false).await;
    consortium.start("coordinator");
    consortium.noticed_loss("bank").await;
    let store = consortium.store_of("bank");
    eventually("the other erasures are back", async || {
        let log = updates::LogView::read(&store, &charter::LogCursor::EMPTY).await.unwrap();
        log.index().register().iter().count() == 3
    })
    .await;

    let repair = ["repair", "lost-updates", "--member", "bank", "--give-up"];
    let mistaken = [&repair[..], &["--erase", unheard.as_str(), "--erased-at", "3"]].concat();
    assert_fails_naming(consortium.command(&mistaken).await, &["never gave out position 3"]);
    let mut given = Vec::new();
    for (customer, position) in erasures {
        given.extend([format!("--erase={customer}"), format!("--erased-at={position}")]);
    }
    for (customer, position) in returns {
        let file = consortium.lend("bank", &[(customer, customer)]);
        given.extend([text(&file).to_owned(), format!("--first-at={position}")]);
    }
    success(
        consortium.command(&Vec::from_iter(repair.into_iter().chain(given.iter().map(String::as_str)))).await,
    );
    // This returns once the repair is served too.
    consortium.update_with("bank", other, other).await;
    for customer in [returned, twice, unheard] {
        for answer in consortium.ask_each(customer).await {
            assert_eq!(answer.reason.as_deref() == Some("unknown customer"), customer == twice, "{customer}");
        }
    }
    eventually("they are scored in full", async || consortium.lacks(returned, &[], true).await).await;
    assert_eq!(consortium.payrolls_part(returned).await, consortium.payrolls_part(other).await);
}

#[tokio::test]
async fn a_repair_refuses_a_revision_in_place_of_a_position() {
    let mut consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    consortium.update_with("payroll", safe, safe).await;
    consortium.back_up_payroll().await;
    let file = consortium.lend("payroll", &[(safe, risky)]);
    let sent: serde_json::Value = consortium.json(&["update", "--member", "payroll", text(&file)]).await;
    consortium.put_back("payroll", false).await;
    consortium.noticed_loss("payroll").await;
    let repair = async |field: &str| {
        consortium
            .command(&[&REPAIR[..], &[text(&file), "--first-at", &sent[field].to_string()]].concat())
            .await
    };
    assert_fails_naming(repair("revision").await, &["never gave out position"]);
    success(repair("position").await);
}

#[tokio::test]
async fn a_file_with_no_position_does_not_outrank_a_later_row_that_was_never_lost() {
    let mut consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let mut others = consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it));
    let [early, late] = [(); 2].map(|()| others.next().unwrap());
    let files = [(early, safe), (early, risky), (late, safe)].map(|it| consortium.lend("payroll", &[it]));
    let [monday, tuesday, wednesday] = files.each_ref().map(|it| text(it));
    for file in [monday, tuesday, wednesday] {
        if file == wednesday {
            consortium.back_up_payroll().await;
        }
        success(consortium.command(&["update", "--member", "payroll", file]).await);
    }
    consortium.put_back("payroll", false).await;
    consortium.noticed_loss("payroll").await;

    let partial = consortium.command(&[&REPAIR[..], &[monday, wednesday]].concat()).await;
    assert_fails_naming(partial, &["still has this file"]);
    success(consortium.command(&[&REPAIR[..], &[monday, tuesday, wednesday]].concat()).await);
    consortium.update_with("payroll", safe, safe).await;
    let held = consortium.held_from("payroll").await;
    assert_eq!([&held[&early.key()], &held[&late.key()]], [&held[&risky.key()], &held[&safe.key()]]);
}

#[tokio::test]
async fn a_repair_takes_a_file_whose_rows_have_all_been_replaced_since_the_loss() {
    let mut consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let mut others = consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it));
    let [early, late, donor] = [(); 3].map(|()| others.next().unwrap());
    let files = [(early, safe), (early, risky), (late, safe)].map(|it| consortium.lend("payroll", &[it]));
    let [monday, tuesday, wednesday] = files.each_ref().map(|it| text(it));
    for file in [monday, tuesday, wednesday] {
        if file == wednesday {
            consortium.back_up_payroll().await;
        }
        success(consortium.command(&["update", "--member", "payroll", file]).await);
    }
    consortium.put_back("payroll", false).await;
    let last = consortium.noticed_loss("payroll").await.last;
    let thursday = consortium.lend("payroll", &[(early, donor)]);
    let repair = async {
        eventually("the new row is stored", async || {
            let log = updates::LogView::read(&consortium.store_of("payroll"), &<_>::default()).await.unwrap();
            log.index().history(&early.key()).iter().any(|it| it.position > last)
        })
        .await;
        success(consortium.command(&[&REPAIR[..], &[monday, wednesday]].concat()).await);
    };
    let update = ["update", "--member", "payroll", text(&thursday)];
    success(tokio::join!(consortium.command(&update), repair).0);
    consortium.update_with("payroll", safe, safe).await;
    let held = consortium.held_from("payroll").await;
    assert_eq!([&held[&early.key()], &held[&late.key()]], [&held[&donor.key()], &held[&safe.key()]]);
}

/// Payroll loses two files for one customer and, if it `goes_on`, a third for another. A repair with the first alone is
/// refused for a file from before the loss, once it has stored that one. Returns the customer, their donor in the second
/// file, and the lost files with their positions.
async fn refuse_a_wrong_list(
    consortium: &mut Consortium,
    goes_on: bool,
) -> ([CustomerId; 2], Vec<String>, Vec<String>) {
    let [safe, risky] = consortium.opposites().await;
    let mut others = consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it));
    let [early, late] = [(); 2].map(|()| others.next().unwrap());
    let days = [(early, safe), (early, risky), (late, safe), (late, risky)];
    let (mut files, mut positions) = (Vec::new(), Vec::new());
    for (day, row) in days.into_iter().chain(goes_on.then_some((safe, safe))).enumerate() {
        if day == 2 {
            consortium.back_up_payroll().await;
        }
        positions.push(format!("--first-at={}", consortium.send_row("payroll", row.0, row.1).await));
        files.push(text(&consortium.lend("payroll", &[row])).to_owned());
    }
    consortium.put_back("payroll", false).await;
    consortium.noticed_loss("payroll").await;
    let wrong = consortium.command(&[&REPAIR[..], &[&files[0], &files[2]]].concat()).await;
    assert_fails_naming(wrong, &["still has this file"]);
    ([late, risky], files.split_off(2), positions.split_off(2))
}

fn repair_of<'a>(files: &'a [String], positions: &'a [String]) -> Vec<&'a str> {
    REPAIR.into_iter().chain(files.iter().chain(positions).map(String::as_str)).collect()
}

/// E90.
#[tokio::test]
async fn a_true_position_outranks_what_a_refused_repair_has_left() {
    let mut consortium = Consortium::for_returns().await;
    let ([late, donor], files, positions) = refuse_a_wrong_list(&mut consortium, false).await;
    success(consortium.command(&repair_of(&files, &positions)).await);
    consortium.update_with("payroll", donor, donor).await;
    let held = consortium.held_from("payroll").await;
    assert_eq!(held[&late.key()], held[&donor.key()]);
}

/// The loss may go further than anybody knows, and a file from there can only be called `newer`.
#[tokio::test]
async fn a_file_that_is_called_newer_outranks_the_one_at_the_end_of_the_loss() {
    let mut consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let changed = consortium.customers().into_iter().find(|it| ![safe, risky].contains(it)).unwrap();
    consortium.update_with("payroll", safe, safe).await;
    consortium.back_up_payroll().await;
    let sent = consortium.send_row("payroll", changed, safe).await;
    consortium.put_back("payroll", false).await;
    let last = consortium.noticed_loss("payroll").await.last;
    let files = [safe, risky].map(|it| text(&consortium.lend("payroll", &[(changed, it)])).to_owned());
    let newest = fs::read(&files[1]).unwrap().into();
    consortium.intake("payroll").update_again("first attempt", newest, last).await.unwrap();
    let positions = [format!("--first-at={sent}"), "--first-at=newer".into()];
    success(consortium.command(&repair_of(&files, &positions)).await);
    consortium.update_with("payroll", safe, safe).await;
    assert_eq!(consortium.payrolls_part(changed).await, consortium.payrolls_part(risky).await);
}

/// E90.
#[tokio::test]
async fn a_repair_lists_those_whom_a_refused_one_has_left_in_doubt() {
    let mut consortium = Consortium::for_returns().await;
    let ([late, donor], files, positions) = refuse_a_wrong_list(&mut consortium, true).await;
    let repaired = consortium.command(&repair_of(&files, &positions)).await;
    let said = String::from_utf8_lossy(&repaired.stderr).into_owned();
    assert!(repaired.status.success() && said.contains(&format!("rows for {late} are withheld")), "{said}");
    consortium.update_with("payroll", donor, donor).await;
    assert!(consortium.lacks(late, &["payroll"], true).await);
}

/// E90.
#[tokio::test]
async fn a_repair_stops_while_what_a_refused_one_has_left_outranks_it() {
    let mut consortium = Consortium::for_returns().await;
    let ([late, donor], files, _) = refuse_a_wrong_list(&mut consortium, false).await;
    let repair = repair_of(&files, &[]);
    assert_fails_naming(consortium.command(&repair).await, &["an earlier attempt", &files[1]]);
    let update = ["update", "--member", "payroll", &files[1]];
    let repaired =
        eventually("the repair passes", async || consortium.command(&repair).await.status.success());
    success(tokio::join!(consortium.command(&update), repaired).0);
    let held = consortium.held_from("payroll").await;
    assert_eq!(held[&late.key()], held[&donor.key()]);
}

#[tokio::test]
async fn a_repair_that_was_cut_short_passes_with_the_same_list() {
    let mut consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let changed = consortium.customers().into_iter().find(|it| ![safe, risky].contains(it)).unwrap();
    consortium.update_with("payroll", safe, safe).await;
    consortium.back_up_payroll().await;
    let files = [risky, safe, risky].map(|it| text(&consortium.lend("payroll", &[(changed, it)])).to_owned());
    for file in &files {
        success(consortium.command(&["update", "--member", "payroll", file]).await);
    }
    consortium.put_back("payroll", false).await;
    let (intake, last) = (consortium.intake("payroll"), consortium.noticed_loss("payroll").await.last);
    for file in files[1..].iter().rev() {
        intake.update_again(file, fs::read(file).unwrap().into(), last).await.unwrap();
    }
    success(consortium.command(&repair_of(&files, &[])).await);
    consortium.update_with("payroll", safe, safe).await;
    assert_eq!(consortium.payrolls_part(changed).await, consortium.payrolls_part(risky).await);
}

/// E91.
#[tokio::test]
async fn a_file_that_is_called_newer_does_not_outrank_what_a_journal_brings_back_later() {
    let mut consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let changed = consortium.customers().into_iter().find(|it| ![safe, risky].contains(it)).unwrap();
    for donor in [safe, risky] {
        consortium.send_row("payroll", changed, donor).await;
    }
    let journal = consortium.set_payrolls_journal_aside().await;
    fs::remove_dir_all(consortium.cluster.store("payroll").join("updates")).unwrap();
    consortium.start("payroll-embedder");
    consortium.noticed_loss("payroll").await;
    let monday = consortium.lend("payroll", &[(changed, safe)]);
    success(consortium.command(&[&REPAIR[..], &[text(&monday), "--first-at", "newer"]].concat()).await);
    consortium.update_with("payroll", safe, safe).await;
    assert_eq!(consortium.payrolls_part(changed).await, consortium.payrolls_part(safe).await);

    consortium.give_payroll_its_journal_back(journal).await;
    consortium.start("payroll-embedder");
    consortium.update_with("payroll", safe, safe).await;
    eventually("the later row is served", async || {
        let held = consortium.held_from("payroll").await;
        held[&changed.key()] == held[&risky.key()]
    })
    .await;
}

/// E91b.
#[tokio::test]
async fn a_file_from_before_the_loss_is_recognised_in_other_bytes() {
    let mut consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let mut others = consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it));
    let [one, other] = [(); 2].map(|()| (others.next().unwrap(), safe));
    let [monday, saved_again] = [[one, other], [other, one]].map(|rows| consortium.lend("payroll", &rows));
    success(consortium.command(&["update", "--member", "payroll", text(&monday)]).await);
    consortium.send_row("payroll", one.0, risky).await;
    consortium.back_up_payroll().await;
    consortium.update_with("payroll", safe, safe).await;
    consortium.put_back("payroll", false).await;
    consortium.noticed_loss("payroll").await;

    let refused = consortium.command(&[&REPAIR[..], &[text(&saved_again)]].concat()).await;
    assert_fails_naming(refused, &["the log still has this file"]);
    // Other rows for the same customers are no copy, and need no position.
    let lost = consortium.lend("payroll", &[(one.0, risky), (other.0, risky)]);
    success(consortium.command(&[&REPAIR[..], &[text(&lost)]].concat()).await);
    consortium.update_with("payroll", safe, safe).await;
    let held = consortium.held_from("payroll").await;
    assert!([one, other].iter().all(|it| held[&it.0.key()] == held[&risky.key()]));
}

/// E91b. The first file is stored as release 6.0.0 stored it.
#[tokio::test]
async fn a_file_needs_its_position_to_outrank_a_row_once_the_log_would_not_know_it_again() {
    let mut consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let mut others = consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it));
    let [changed, other] = [(); 2].map(|()| others.next().unwrap());
    consortium.write_payrolls_log(&[(changed, safe)], |it| it.part_of(Likeness::default())).await;
    consortium.send_row("payroll", changed, risky).await;
    consortium.back_up_payroll().await;
    let position = consortium.send_row("payroll", changed, safe).await.to_string();
    consortium.put_back("payroll", false).await;
    let (intake, last) = (consortium.intake("payroll"), consortium.noticed_loss("payroll").await.last);

    let file = consortium.lend("payroll", &[(changed, safe)]);
    let repair =
        async |more: &[&str]| consortium.command(&[&REPAIR[..], &[text(&file)], more].concat()).await;
    for unplaced in [&[][..], &["--first-at", "older"]] {
        assert_fails_naming(repair(unplaced).await, &["can no longer tell", "`--first-at`"]);
    }
    let outranks_no_row = fs::read(consortium.lend("payroll", &[(other, safe)])).unwrap();
    intake.update_again("other", outranks_no_row.into(), last).await.unwrap();
    success(repair(&["--first-at", &position]).await);
    consortium.update_with("payroll", safe, safe).await;
    assert_eq!(consortium.payrolls_part(changed).await, consortium.payrolls_part(safe).await);
}

/// J7. The second file's position lies just beyond the loss, as if the bank's nodes had gone back and forgotten it.
#[tokio::test]
async fn a_repair_takes_true_positions_from_beyond_the_loss_that_was_noticed() {
    let mut consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let mut others = consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it));
    let [twice, called_newer, sent_since] = [(); 3].map(|()| others.next().unwrap());
    consortium.update_with("payroll", safe, safe).await;
    consortium.back_up_payroll().await;
    let noticed = consortium.send_row("payroll", twice, safe).await;
    consortium.put_back("payroll", false).await;
    assert_eq!(consortium.noticed_loss("payroll").await.last, noticed);
    consortium.update_with("payroll", sent_since, safe).await;

    let files = [
        consortium.lend("payroll", &[(twice, safe)]),
        consortium.lend("payroll", &[twice, called_newer, sent_since].map(|it| (it, risky))),
        consortium.lend("payroll", &[(called_newer, safe)]),
    ];
    let repair = async |second: u64| {
        let [first, second] = [noticed, second].map(|it| it.to_string());
        let positions = ["--first-at", &first, "--first-at", &second, "--first-at", "newer"];
        consortium.command(&[&REPAIR[..], &files.each_ref().map(|it| text(it)), &positions].concat()).await
    };
    assert_fails_naming(repair(10 * noticed).await, &["never gave out position"]);
    success(repair(noticed + 16).await);
    consortium.update_with("payroll", safe, safe).await;
    let held = consortium.held_from("payroll").await;
    for (customer, donor) in [(twice, risky), (called_newer, safe), (sent_since, safe)] {
        assert!(held[&customer.key()] == held[&donor.key()], "{customer}");
    }
}

#[tokio::test]
async fn a_strangers_row_is_withheld_until_a_table_makes_up_for_a_loss_that_was_left_to_it() {
    let mut consortium = Consortium::for_returns().await;
    let ([safe, risky], stranger) = (consortium.opposites().await, "stranger".parse().unwrap());
    consortium.export("payroll", &[(stranger, safe)]);
    success(consortium.command(&["refresh"]).await);
    consortium.update_with("payroll", safe, safe).await;
    consortium.back_up_payroll().await;
    consortium.update_with("payroll", stranger, risky).await;
    consortium.put_back("payroll", false).await;
    consortium.noticed_loss("payroll").await;
    success(consortium.command(&["repair", "lost-updates", "--member", "payroll", "--in-table"]).await);

    consortium.update_with("bank", stranger, safe).await;
    eventually("the others have answered", async || consortium.lacks(stranger, &["payroll"], true).await)
        .await;
    // Payroll answers in order, so it has by then answered for the addition too.
    consortium.update_with("payroll", safe, safe).await;
    assert!(consortium.lacks(stranger, &["payroll"], true).await, "the table's outdated row is served");

    consortium.export("payroll", &[(stranger, risky)]);
    consortium.state_all_updates("payroll").await;
    consortium.train().await;
    eventually("payroll is present", async || consortium.lacks(stranger, &[], true).await).await;
    assert_eq!(consortium.payrolls_part(stranger).await, consortium.payrolls_part(risky).await);
}

/// E80. The test stands for an embedder that takes a retry before any gateway has told it of the loss.
#[tokio::test]
async fn a_retry_that_was_taken_with_no_word_of_a_loss_is_withheld_and_listed() {
    let mut consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let mut others = consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it));
    let [changed, new] = [(); 2].map(|()| others.next().unwrap());
    consortium.update_with("payroll", safe, safe).await;
    consortium.back_up_payroll().await;
    for donor in [safe, risky] {
        consortium.send_row("payroll", changed, donor).await;
    }
    let journal = consortium.set_payrolls_journal_aside().await;
    Damage::Old.befall(&consortium.cluster.store("payroll").join("updates")).unwrap();
    consortium.write_payrolls_log(&[(changed, safe), (new, safe)], |it| it).await;

    consortium.start("payroll-embedder");
    consortium.noticed_loss("payroll").await;
    consortium.repair_payroll(&[(safe, safe)]).await;
    consortium.update_with("payroll", safe, safe).await;
    let listed = success(consortium.command(&["export", "new-customers", "--member", "payroll"]).await);
    for customer in [changed, new] {
        assert!(consortium.lacks(customer, &["payroll"], true).await, "the retry is served");
        assert!(listed.lines().any(|it| it == customer.as_str()), "{listed}");
    }

    // The lost IDs come back, which shows that nothing stands against the row for `new`.
    consortium.give_payroll_its_journal_back(journal).await;
    consortium.start("payroll-embedder");
    eventually("it is served", async || consortium.lacks(new, &[], true).await).await;
    assert_eq!(consortium.payrolls_part(new).await, consortium.payrolls_part(safe).await);
    assert!(consortium.lacks(changed, &["payroll"], true).await);
}

/// J30. Both customers returned before the backup, so nothing of theirs was lost.
#[tokio::test]
async fn a_repair_that_repeats_a_returned_customers_row_leaves_them_known() {
    let mut consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let others = Vec::from_iter(consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it)));
    let [repeated, changed] = others.as_chunks().0[0];
    success(consortium.command(&["erase", repeated.as_str(), changed.as_str()]).await);
    for customer in [repeated, changed] {
        consortium.update_with("bank", customer, safe).await;
    }
    consortium.kill("bank-embedder").await;
    disk::snapshot(&consortium.cluster.store("bank").join("updates")).unwrap();
    consortium.start("bank-embedder");
    consortium.update_with("bank", risky, risky).await;
    consortium.put_back("bank", true).await;
    // Once a later update is served, the journal has put back the lost one.
    consortium.update_with("bank", safe, safe).await;

    let older = consortium.lend("bank", &[(repeated, risky)]);
    let newer = consortium.lend("bank", &[(repeated, safe), (changed, risky)]);
    let repair = ["repair", "lost-updates", "--member", "bank", text(&older), text(&newer)];
    assert_fails_naming(consortium.command(&repair).await, &[changed.as_str(), "`newer`"]);
    assert!(!consortium.is_unknown(changed).await);
    let repaired = consortium.command(&[&repair[..], &["--first-at=newer"; 2]].concat()).await;
    let said = String::from_utf8_lossy(&repaired.stderr).into_owned();
    success(repaired);
    consortium.update_with("bank", safe, safe).await;
    assert!(!consortium.is_unknown(repeated).await, "{said}");
    let held = consortium.held_from("bank").await;
    assert_eq!(held[&repeated.key()], held[&safe.key()]);
    assert!(consortium.is_unknown(changed).await, "its row may be from before the erasure");
    assert!(said.contains(&format!("rows for {changed} are withheld")), "{said}");
}
