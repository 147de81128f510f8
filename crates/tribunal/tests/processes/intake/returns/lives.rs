//! What is known of a customer goes by their key and life, whether or not a roster has them.

use super::*;

impl Consortium {
    async fn send_withdrawals(&self, member: &str, customers: &[CustomerId]) {
        let line = |it: &CustomerId| format!("{}\n", json!({ "customer_id": it, "__deleted": "true" }));
        let (intake, lines) = (self.intake(member), String::from_iter(customers.iter().map(line)));
        let id = format!("withdrawal of {}", customers[0]);
        let position = intake.update(&id, lines.into()).await.unwrap().position;
        intake.served(position).await.unwrap();
    }

    fn export_without(&self, member: &str, left_out: &[CustomerId]) {
        let table = Records::read(&self.file(member)).unwrap();
        let kept = table.customers().unwrap().into_iter().filter(|it| !left_out.contains(it));
        table.borrowed(kept.map(|it| (it, it))).unwrap().write(&self.file(member)).unwrap();
    }
}

/// Payroll has sent a row for one of them since the erasure, and has only its table's for the other.
#[tokio::test]
async fn the_members_tables_still_count_for_a_returned_customer_who_leaves_and_comes_back() {
    let consortium = Consortium::under(world(), &["keep_versions = 0"]).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let mut others = consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it));
    let both @ [updated, silent] = std::array::from_fn(|_| others.next().unwrap());
    success(consortium.command(&["erase", updated.as_str(), silent.as_str()]).await);
    for customer in both {
        consortium.add_again(customer).await;
    }
    consortium.update_with("payroll", updated, safe).await;
    consortium.export("payroll", &[(updated, safe), (silent, safe)]);
    for member in ["bank", "payroll"] {
        consortium.state_all_updates(member).await;
    }
    for _ in 0..3 {
        consortium.refresh_and_sweep(others.next().unwrap()).await;
    }

    consortium.send_withdrawals("bank", &both).await;
    consortium.export_without("bank", &both);
    consortium.state_all_updates("bank").await;
    success(consortium.command(&["refresh"]).await);
    for customer in both {
        consortium.update_with("bank", customer, safe).await;
        eventually("all have answered", async || consortium.lacks(customer, &[], true).await).await;
    }
    for order in ["status", "refresh"] {
        success(consortium.command(&[order]).await);
        let held = consortium.held_from("payroll").await;
        let part = |customer: CustomerId| &held[&customer.key()];
        assert_eq!(both.map(part), [part(safe); 2], "payroll's rows are lost");
        for customer in both {
            assert_eq!(consortium.payrolls_reasons(customer, &[]).await["no_record"], false);
        }
    }

    // Another erasure ends that life too.
    success(consortium.command(&["erase", silent.as_str()]).await);
    consortium.update_with("bank", silent, safe).await;
    eventually("all have answered", async || consortium.lacks(silent, &[], true).await).await;
    assert_eq!(consortium.payrolls_reasons(silent, &[]).await["no_record"], true);
}

#[tokio::test]
async fn an_erasure_and_a_return_bring_back_no_row_that_a_member_had_withdrawn_or_replaced() {
    let mut consortium = Consortium::under(world(), &["keep_versions = 0", "explain_days = 0"]).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let mut others = consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it));
    let all @ [withdrawn, replaced, untouched] = std::array::from_fn(|_| others.next().unwrap());
    consortium.state_position("payroll", 0);
    consortium.send_withdrawals("payroll", &[withdrawn]).await;
    consortium.update_with("payroll", replaced, risky).await;
    for customer in all {
        consortium.erase_and_export_the_return(customer).await;
    }
    let have_no_record = async |consortium: &Consortium| {
        let mut found = Vec::new();
        for customer in [withdrawn, replaced, untouched] {
            let answer = consortium.ask_each(customer).await.remove(0);
            assert!(answer.missing.is_empty(), "{answer:?}");
            found.push(consortium.payrolls_reasons(customer, &[]).await["no_record"] == true);
        }
        found
    };
    for _ in 0..4 {
        consortium.refresh_and_sweep(others.next().unwrap()).await;
        assert_eq!(have_no_record(&consortium).await, [true, true, false], "an old row is back");
    }
    let held = consortium.held_from("payroll").await;
    assert_eq!(held[&withdrawn.key()], held[&replaced.key()], "an old row is served");

    // A table that was exported after those updates speaks for them again.
    consortium.kill("payroll-embedder").await;
    consortium.start("payroll-embedder");
    consortium.export("payroll", &[(withdrawn, safe), (replaced, safe)]);
    consortium.state_all_updates("payroll").await;
    success(consortium.command(&["refresh"]).await);
    assert_eq!(have_no_record(&consortium).await, [false; 3]);
    assert_eq!(consortium.payrolls_part(replaced).await, consortium.payrolls_part(safe).await);
}

#[tokio::test]
async fn a_fast_clock_passes_no_row_that_was_acknowledged_before_an_erasure() {
    let mut consortium = Consortium::for_returns().await;
    let [erased, risky] = consortium.opposites().await;
    consortium.update_with("payroll", risky, risky).await;
    consortium.go_to_day(1);
    consortium.restart_with_a_movable_clock("payroll-embedder").await;
    consortium.kill("coordinator").await;
    consortium.intake("payroll").update("row", consortium.lent("payroll", &[(erased, risky)])).await.unwrap();
    consortium.intake("bank").erase("erasure", &[erased]).await.unwrap();

    consortium.start("coordinator");
    consortium.update_with("bank", erased, erased).await;
    assert!(consortium.is_withheld_by("payroll", erased).await, "an erased row is back");
    consortium.update_with("payroll", erased, risky).await;
    assert!(consortium.lacks(erased, &[], true).await);
}

#[tokio::test]
async fn a_table_that_states_nothing_has_its_doubtful_returns_counted_and_listed() {
    let consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let mut others = consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it));
    let [withdrawn, replaced, untouched, gone] = std::array::from_fn(|_| others.next().unwrap());
    consortium.send_withdrawals("payroll", &[withdrawn]).await;
    for customer in [replaced, gone] {
        consortium.update_with("payroll", customer, risky).await;
    }
    consortium.export("payroll", &[(replaced, risky), (gone, risky)]);
    consortium.export_without("payroll", &[withdrawn]);
    success(consortium.command(&["erase", gone.as_str()]).await);
    for customer in [withdrawn, replaced, untouched] {
        consortium.erase_and_export_the_return(customer).await;
    }
    let night = async || success(consortium.command(&["refresh", "--json"]).await);
    let listed = async || consortium.intake("payroll").new_customers().await.unwrap();
    for _ in 0..2 {
        let said = night().await;
        assert_eq!(listed().await, [replaced]);
        assert!(said.contains("missing for 1 of") && said.contains("export new-customers"), "{said}");
        assert!(consortium.lacks(replaced, &["payroll"], true).await);
        for customer in [withdrawn, untouched] {
            assert!(consortium.lacks(customer, &[], true).await);
            let has_no_record = consortium.payrolls_reasons(customer, &[]).await["no_record"] == true;
            assert_eq!(has_no_record, customer == withdrawn);
        }
    }

    consortium.update_with("payroll", replaced, risky).await;
    assert_eq!(listed().await, []);
    assert!(!night().await.contains("export new-customers"));
    assert!(consortium.lacks(replaced, &[], true).await);
}

#[tokio::test]
async fn reasons_explain_the_sealed_row_of_a_return_if_an_earlier_release_served_that() {
    let consortium = Consortium::for_returns().await;
    let [returned, donor] = consortium.opposites().await;
    consortium.update_with("payroll", returned, donor).await;
    consortium.state_position("payroll", 0);
    consortium.erase_and_export_the_return(returned).await;
    success(consortium.command(&["refresh"]).await);
    assert_eq!(consortium.payrolls_reasons(returned, &[]).await["no_record"], true);

    // The notes are made again as release 5.0.0 made them.
    consortium.kill("payroll-trainer").await;
    fs::remove_dir_all(consortium.cluster.store("payroll").join(cluster::folders::SIGNATURES)).unwrap();
    let note = serde_json::json!({ "version": 2, "run": 2, "customers": 1, "towers": null }).to_string();
    consortium.store_of("payroll").series(cluster::folders::SIGNATURES).save(2, note.into()).await.unwrap();
    assert_ne!(consortium.payrolls_reasons(returned, &[]).await["no_record"], true);
}

#[tokio::test]
async fn an_update_fails_if_it_crosses_an_erasure_that_no_coordinator_has_yet_read() {
    let mut consortium = Consortium::for_returns().await;
    let [returned, donor] = consortium.opposites().await;
    consortium.kill("coordinator").await;
    let bank = consortium.intake("bank");
    bank.erase("erasure", &[returned]).await.unwrap();
    let added = bank.update("return", consortium.lent("bank", &[(returned, returned)])).await.unwrap();
    consortium.kill("bank-embedder").await;
    consortium.start("coordinator");
    let payroll = consortium.intake("payroll");
    let rows = consortium.lent("payroll", &[(returned, donor)]);
    let position = payroll.update("crossing", rows).await.unwrap().position;
    consortium.until_every_gateway_has("payroll", position).await;
    let early = tokio::time::timeout(PRESENCE, payroll.served(position)).await;
    assert!(early.is_err(), "the sender was told that the row is served");

    consortium.start("bank-embedder");
    assert_eq!(payroll.served_as("crossing", position).await.unwrap().withheld.customers, [returned]);
    bank.served(added.position).await.unwrap();
    eventually("it is listed", async || payroll.new_customers().await.is_ok_and(|it| it == [returned])).await;
}
