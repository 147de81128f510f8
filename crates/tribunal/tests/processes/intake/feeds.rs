//! Rows as change feeds and data frames write them.

use client::Status;

use super::*;

const HEADERS: [(&str, &str); 3] = [("bank", "debt,default"), ("insurer", "claims"), ("telecom", "plan")];

fn write_table(data: &std::path::Path, member: &str, deleted: &[u64]) {
    let row = |id: u64| {
        let cells = match member {
            "bank" => format!("{},{}", id % 101, u8::from(id.is_multiple_of(6))),
            "insurer" => (id % 11).to_string(),
            _ => ["prepaid", "contract"][id as usize % 2].into(),
        };
        format!("{id},{cells},{}\n", deleted.contains(&id))
    };
    let (header, rows) = (HashMap::from(HEADERS)[member], String::from_iter((0..3000).map(row)));
    fs::write(data.join(format!("{member}.csv")), format!("customer_id,{header},__deleted\n{rows}")).unwrap();
}

#[tokio::test]
async fn a_deleted_row_withdraws_a_record_and_never_adds_a_customer() {
    // Their rows are equal, but the telecom's table has deleted the second.
    let [ann, twin] = [1, 1 + 2 * 11 * 101];
    let consortium = Consortium::up_with(world(), |settings| {
        fs::remove_dir_all(&settings.data).unwrap();
        fs::create_dir(&settings.data).unwrap();
        for (member, _) in HEADERS {
            write_table(&settings.data, member, &Vec::from_iter((member == "telecom").then_some(twin)));
        }
    })
    .await;
    consortium.train().await;
    let update = async |member, rows: &str| {
        let file = consortium.cluster.dir.join("feed.csv");
        fs::write(&file, rows).unwrap();
        let output = consortium.command(&["update", "--member", member, text(&file)]).await;
        let warnings = String::from_utf8_lossy(&output.stderr).into_owned();
        success(output);
        warnings
    };
    let are_alike = async || consortium.are_alike(ann.into(), twin.into()).await;
    let is_unknown =
        async |id: u64| consortium.ask_each(id.into()).await.iter().all(|it| it.status == Status::Refused);

    assert!(!are_alike().await);
    assert!(update("telecom", "customer_id,plan\n2,pay as you go\n").await.contains("`plan` has values"));
    assert!(
        !update("telecom", "CUSTOMER_ID;PLAN;__deleted\n1.0;contract;true\n2.0;PREPAID;\n")
            .await
            .contains("warning")
    );
    let [live, gone] =
        [r#"{"customer_id": 1, "plan": "contract"}"#, r#"{"customer_id": 1, "__deleted": "true"}"#];
    update("telecom", &format!("{gone}\n{live}\n")).await;
    assert!(!are_alike().await);
    update("telecom", &format!("{live}\n{gone}\n")).await;
    update("telecom", "").await;
    success(consortium.command(&["erase", "8"]).await);
    update("bank", "customer_id,__deleted\n7,true\n8,true\n9000,true\n").await;

    // The bank's withdrawal is no erasure, so the others' sealed rows count again with its next row.
    let before = consortium.ask_each(9.into()).await.remove(0).panels;
    update("bank", "customer_id,__deleted\n9,true\n").await;
    let asked = consortium.client().post(0, "/v1/score", r#"{"customer_id": "9"}"#.into()).await;
    assert_eq!(asked.unwrap().0, 404);
    update("bank", "customer_id,debt\n9,9\n").await;
    assert!(consortium.ask_each(9.into()).await.iter().all(|it| it.panels.is_some() && it.panels == before));

    // It holds at once, under tables from before the feed, and under tables from after it.
    for night in 0..3 {
        if night == 2 {
            write_table(&consortium.settings.data, "bank", &[7, 8]);
            write_table(&consortium.settings.data, "telecom", &[ann, twin]);
        }
        if night > 0 {
            success(consortium.command(&["refresh"]).await);
        }
        assert!(are_alike().await, "night {night}");
        for id in [7, 8, 9000] {
            assert!(is_unknown(id).await, "{id} in night {night}");
        }
    }
    update("bank", "customer_id,debt\n7,7\n").await;
    eventually("the customer is back", async || !is_unknown(7).await).await;
}

/// The record may have been deleted since the update, or the export may only have left it out.
#[tokio::test]
async fn an_added_customer_whom_a_later_table_lacks_is_withheld_and_listed_again() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [donor, other] = consortium.opposites().await;
    let [dropped, unsent]: [CustomerId; 2] = ["dropped", "unsent"].map(|it| it.parse().unwrap());
    for customer in [dropped, unsent] {
        consortium.update_with("bank", customer, donor).await;
    }
    let earlier = consortium.send_row("payroll", other, other).await;
    let position = consortium.send_row("payroll", dropped, donor).await;
    consortium.export("payroll", &[(other, other)]);
    assert_fails_naming(consortium.command(&["refresh"]).await, &["contains_updates"]);

    let has_no_record = async || {
        let held = consortium.held_from("payroll").await;
        held[&dropped.key()] == held[&unsent.key()]
    };
    assert!(!has_no_record().await);
    for (stated, listed) in [(earlier, &[unsent][..]), (position, &[dropped, unsent])] {
        consortium.state_position("payroll", stated);
        success(consortium.command(&["refresh"]).await);
        let missing: &[_] = if stated == position { &["payroll"] } else { &[] };
        assert!(consortium.lacks(dropped, missing, true).await);
        assert!(stated == position || !has_no_record().await);
        let mut found = consortium.intake("payroll").new_customers().await.unwrap();
        found.sort_by_key(ToString::to_string);
        assert_eq!(found, listed);
    }
    consortium.update_with("payroll", dropped, donor).await;
    assert!(!has_no_record().await && consortium.lacks(dropped, &[], true).await);
}

#[tokio::test]
async fn single_rows_that_arrive_together_are_each_answered_and_served_as_if_alone() {
    let consortium = Consortium::up_with(world(), |settings| {
        fs::remove_dir_all(&settings.data).unwrap();
        fs::create_dir(&settings.data).unwrap();
        HEADERS.iter().for_each(|(member, _)| write_table(&settings.data, member, &[]));
    })
    .await;
    consortium.train().await;
    let (intake, sealed) = (consortium.intake("bank"), consortium.held_from("bank").await);
    // Ten customers, half of them new, get ten rows each, and every row is sent twice.
    let (customer, is_bad) = (|turn: u64| 2995 + turn % 10, |turn: u64| turn % 23 == 5);
    let send = async |turn: u64| {
        let (id, debt) = (customer(turn), if is_bad(turn) { json!("much") } else { json!(turn) });
        let body = match turn % 3 {
            0 => json!({"customer_id": id, "debt": debt}).to_string(),
            _ => format!("customer_id,debt\n{id},{debt}\n"),
        };
        intake.update(&turn.to_string(), body.into()).await.map(|it| it.position).map_err(|it| it.to_string())
    };
    let replies = futures::future::join_all((0..200).map(|at| send(at / 2))).await;
    let mut last = HashMap::new();
    for (turn, [first, second]) in (0..).zip(replies.as_chunks().0) {
        assert_eq!((first, first.is_err()), (second, is_bad(turn)));
        match first {
            Ok(position) => {
                let last = last.entry(customer(turn)).or_default();
                *last = (*position, turn).max(*last);
            }
            Err(error) => assert!(error.contains("row 1") && error.contains("`debt`"), "{error}"),
        }
    }
    intake.served(intake.position().await.unwrap()).await.unwrap();
    fs::write(consortium.settings.data.join("bank.toml"), "source = 'bank.csv'\ncontains_updates = 0")
        .unwrap();
    for _ in 0..2 {
        let held = consortium.held_from("bank").await;
        for (&customer, &(_, debt)) in &last {
            assert_eq!(held[&CustomerId::from(customer).key()], sealed[&CustomerId::from(debt).key()]);
        }
        success(consortium.command(&["refresh"]).await);
    }
}
