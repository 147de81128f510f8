//! A member finds the planted causes by itself, in the data that the version sealed.

use std::{collections::BTreeMap, fs};

use member::reasons::Notice;
use serde::Deserialize;

use super::planted::{Customer, Planted};
use crate::support::{Consortium, assert_fails_naming, eventually, success, text, tribunal};

#[derive(Deserialize)]
struct Notices {
    notices: Vec<Notice>,
}

pub async fn agree_with_the_drivers(consortium: &Consortium, planted: &Planted) {
    let customers: Vec<_> = planted.0[..200].iter().map(|customer| customer.id).collect();
    let ids: Vec<_> = customers.iter().map(ToString::to_string).collect();
    let Notices { notices } =
        consortium.json(&Vec::from_iter(["reasons"].into_iter().chain(ids.iter().map(String::as_str)))).await;
    are_mostly_true(&notices, planted);
    let client = consortium.client();
    eventually("every member answers", async || {
        client.score(customers[0], false).await.unwrap().missing.is_empty()
    })
    .await;
    for (id, answer) in ids.iter().zip(client.score_all(&customers, true).await.unwrap()) {
        for driver in answer.drivers.unwrap() {
            let notice =
                notices.iter().find(|it| it.customer_id == *id && it.member == driver.member).unwrap();
            // A member whose data tells nothing may get no weight at all.
            let is_ignored = driver.log_odds == 0.0 && driver.member != "telecom";
            assert!(
                is_ignored || (driver.log_odds > 0.0) == (notice.log_odds > 0.0),
                "{driver:?}, {notice:?}"
            );
        }
    }
}

/// Nineteen columns in all could be named, and fifteen of them are noise.
fn are_mostly_true(notices: &[Notice], planted: &Planted) {
    let (mut stated, mut true_ones, mut causes) = (0, 0, 0);
    for notice in notices {
        let customer = planted.0.iter().find(|it| it.id.as_str() == notice.customer_id).unwrap();
        let is_true = |column: &&str| match *column {
            "late_bills" => customer.late_bills > 60,
            "tenure" => customer.tenure < 40,
            "plan" => customer.plan == "prepaid",
            "address" => !customer.has_address,
            _ => false,
        };
        stated += notice.reasons.len();
        true_ones += values(notice).into_keys().filter(is_true).count();
        causes += if notice.member == "telecom" { customer.causes() } else { 0 };
    }
    println!("{true_ones} of {stated} reasons are true, and there are {causes} causes");
    assert!(10 * true_ones >= 9 * stated && 10 * true_ones >= 8 * causes);
}

pub async fn check(consortium: &Consortium, planted: &Planted) {
    let (worst, file) = (planted.worst(), consortium.cluster.dir.join("slopes.json"));
    let ids: Vec<_> = worst.iter().map(|customer| customer.id.to_string()).collect();
    let ids: Vec<_> = ids.iter().map(String::as_str).collect();
    // Version 3 is kept, but no longer served.
    success(
        consortium
            .command(&["export", "slopes", "--member", "telecom", "--version", "3", "--out", text(&file)])
            .await,
    );
    let ask = async |node: &str, customers: &[&str]| {
        let config = &consortium.cluster.node(node).unwrap().config;
        tribunal(
            &[&["reasons", "--json", "--config", text(config), "--slopes", text(&file)], customers].concat(),
        )
        .await
    };
    let telecoms = async |customers: &[&str]| {
        serde_json::from_str::<Notices>(&success(ask("telecom-trainer-0", customers).await)).unwrap().notices
    };

    let notices = telecoms(&ids).await;
    for Customer { id, late_bills, tenure, .. } in &worst {
        let notice = notices.iter().find(|notice| notice.customer_id == id.to_string()).unwrap();
        let (late_bills, tenure) = (late_bills.to_string(), tenure.to_string());
        let causes = [
            ("late_bills", &*late_bills),
            ("tenure", &tenure),
            ("plan", "prepaid"),
            ("address", "(missing)"),
        ];
        assert_eq!((values(notice), notice.version.0, &notice.changed), (causes.into(), 3, &None));
    }
    let everyones: Notices = consortium.json(&["reasons", "--version", "3", ids[0]]).await;
    let before = &telecoms(&ids[..1]).await[0];
    assert_eq!((everyones.notices.len(), &everyones.notices[0]), (5, before));
    assert_fails_naming(ask("payroll-trainer-0", &ids).await, &["for telecom"]);
    assert_fails_naming(ask("telecom-trainer-0", &["987654321"]).await, &["987654321", "roster"]);
    assert_fails_naming(consortium.command(&["reasons", "--version", "9", ids[0]]).await, &["no version 9"]);

    let mut reformed = Planted(planted.0.clone());
    *reformed.0.iter_mut().find(|customer| customer.id == worst[0].id).unwrap() =
        Customer { late_bills: 0, plan: "family", ..worst[0] };
    reformed.write(&consortium.settings.data);
    let after = &telecoms(&ids[..1]).await[0];
    assert_eq!(effects(after), effects(before));
    assert_eq!(after.changed.as_deref(), Some("it now has other values in late_bills, plan"));
    let today = format!("; today's file has {})", values(before)["tenure"]);
    assert!(values(after)["tenure"].ends_with(&today), "{after:?}");
    assert!(values(after)["late_bills"].contains(".5"), "the edges of its bin: {after:?}");

    // This stays within the highest bin.
    let most = *worst.iter().max_by_key(|customer| customer.late_bills).unwrap();
    let mut later = Planted(planted.0.clone());
    later.0.iter_mut().filter(|it| it.late_bills >= most.late_bills).for_each(|it| it.late_bills = 180);
    later.write(&consortium.settings.data);
    let moved = &telecoms(&[most.id.as_str()]).await[0];
    assert!(values(moved)["late_bills"].starts_with("(") && moved.changed.is_some(), "{moved:?}");

    // Release 1 kept no note of which file it had read.
    planted.write(&consortium.settings.data);
    for run in fs::read_dir(consortium.cluster.store("telecom").join("sealed")).unwrap() {
        fs::remove_dir_all(run.unwrap().path().join("source")).ok();
    }
    let unproven = &telecoms(&ids[..1]).await[0];
    assert!(values(unproven)["tenure"].ends_with(&today) && unproven.changed.is_none(), "{unproven:?}");

    fs::remove_file(consortium.settings.data.join("telecom.csv")).unwrap();
    let without = &telecoms(&ids[..1]).await[0];
    assert_eq!(effects(without), effects(before));
    assert!(without.changed.as_ref().unwrap().contains("no longer be read"));
}

fn values(notice: &Notice) -> BTreeMap<&str, &str> {
    notice.reasons.iter().map(|reason| (&*reason.column, &*reason.value)).collect()
}

fn effects(notice: &Notice) -> Vec<(&str, f32)> {
    notice.reasons.iter().map(|reason| (&*reason.column, reason.log_odds)).collect()
}
