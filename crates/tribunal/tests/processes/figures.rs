//! The figures of `report`, `monitor` and `review`, each held to a computation from the answers that clients got.

use std::fs;

use client::AlertKind;
use local::Records;
use report::Report;

use crate::support::*;

#[tokio::test]
async fn a_report_refers_as_many_for_no_record_as_gateways_do() {
    const SENDERS: [&str; 3] = ["insurer", "payroll", "telecom"];
    let sent = tempfile::tempdir().unwrap();
    let consortium = Consortium::up_with(small_world(), |settings| {
        settings.replicas = 1;
        let customers = Records::read(&settings.data.join("bank.parquet")).unwrap().customers().unwrap();
        let late = std::collections::HashSet::<_>::from_iter(customers.into_iter().step_by(2));
        for name in SENDERS.map(|member| format!("{member}.parquet")) {
            let table = Records::read(&settings.data.join(&name)).unwrap();
            for (folder, is_late) in [(sent.path(), true), (&settings.data, false)] {
                let part = table.customers().unwrap().into_iter().filter(|it| late.contains(it) == is_late);
                table.borrowed(part.map(|it| (it, it))).unwrap().write(&folder.join(&name)).unwrap();
            }
        }
    })
    .await;
    consortium.train().await;
    for member in SENDERS {
        let file = sent.path().join(format!("{member}.parquet"));
        success(consortium.command(&["update", "--member", member, text(&file)]).await);
        fs::write(
            consortium.settings.data.join(format!("{member}.toml")),
            format!("source = '{member}.parquet'\ncontains_updates = 0\n"),
        )
        .unwrap();
    }
    success(consortium.command(&["refresh"]).await);
    let answers = consortium.answers().await;
    let referred =
        answers.iter().filter(|it| it.alerts.iter().any(|alert| alert.kind == AlertKind::NoRecord));
    let served = referred.count() as f64 / answers.len() as f64;
    let told = consortium.json::<Report>(&["report"]).await.figures.unwrap().no_record.unwrap();
    assert!(told < served + 0.1, "a report leaves out the rows that are still updates: {told}, not {served}");
}
