//! Rows as change feeds and data frames write them.

use client::Status;

use super::*;

/// The bank's row for this customer is all null, and the other members' are those of customer 7.
const WITHOUT_DEBT: u64 = 7 + 2 * 11;
const HEADERS: [(&str, &str); 3] = [("bank", "debt,default"), ("insurer", "claims"), ("telecom", "plan")];

fn write_table(data: &std::path::Path, member: &str, deleted: &[u64]) {
    let row = |id: u64| {
        let cells = match member {
            "bank" if id == WITHOUT_DEBT => ",".into(),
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
    success(consortium.command(&["erase", "8"]).await);
    update("bank", "customer_id,__deleted\n7,true\n8,true\n9000,true\n").await;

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
        let is_withdrawn = match night {
            2 => is_unknown(7).await,
            _ => consortium.are_alike(7.into(), WITHOUT_DEBT.into()).await,
        };
        assert!(is_withdrawn, "night {night}");
        for id in [8, 9000] {
            assert!(is_unknown(id).await, "{id} in night {night}");
        }
    }
    update("bank", "customer_id,debt\n7,7\n").await;
    eventually("the customer is back", async || !is_unknown(7).await).await;
}
