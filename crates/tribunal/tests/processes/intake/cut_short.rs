//! A reply that stops short of the log's head gives each customer their row as of its own cursor.

use bundle::changes::{Changes, SignedChanges};
use charter::{Cursor, Life, RosterChange};
use cluster::wire;

use super::*;

#[tokio::test]
async fn what_comes_later_in_the_log_hides_no_row_from_a_reply_that_is_cut_short() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let everyone: Vec<_> = consortium.customers().into_iter().map(|it| (it, it)).collect();
    let (&(erased, _), others) = everyone.split_last().unwrap();
    let newcomers @ [changing, steady] = ["changing", "steady"].map(|id| id.parse().unwrap());
    consortium.update_with("retailer", changing, risky).await;
    consortium.update_with("retailer", steady, risky).await;
    consortium.update_with("bank", safe, safe).await;
    let served = consortium.operator().record().await.unwrap().serving.active.unwrap();
    let cursors = consortium.operator().head().await.unwrap().summary.cursors[&served.version].clone();
    consortium.kill("coordinator").await;

    let submit = async |member, id: &str, pairs: &[_]| {
        consortium.intake(member).update(id, consortium.lent(member, pairs)).await.unwrap().position
    };
    submit("bank", "everyone", &everyone).await;
    for part in 0..12 {
        for member in ["retailer", "bank"] {
            submit(member, &format!("more than fits a reply, part {part}"), others).await;
        }
    }
    let later = submit("retailer", "later", &[(changing, safe)]).await;
    submit("retailer", "later still", &[(changing, safe)]).await;
    let erasure = consortium.intake("bank").erase("later", &[erased]).await.unwrap().position;

    let ask = async |member: &str, roster_changes: &[RosterChange]| -> Changes {
        let place = served.manifest.contents.place(member).unwrap().index();
        let signed = served.signed_versions().nth(place);
        let made = if member == "bank" { roster_changes.len() as u64 } else { 0 };
        let since = Cursor { roster_changes: made, ..cursors[place].clone() };
        let versions = vec![wire::ChangesWanted {
            version: served.version.0,
            signed: signed.as_ref().map(Into::into),
            since: Some((&since).into()),
            roster_changes: wire::RosterChange::list(roster_changes),
            ..Default::default()
        }];
        let mut client = consortium.embedder_of(member);
        let reply = client
            .changes(wire::ChangesRequest { versions, ..Default::default() })
            .await
            .unwrap()
            .into_inner();
        SignedChanges::try_from(reply.versions[0].changes.clone().unwrap()).unwrap().changes
    };
    let retailer = ask("retailer", &newcomers.map(|it| RosterChange::Added(it, Life::EMPTY))).await;
    // The erasure comes first, so no gateway is left with the customer and without their row.
    let ended = ask("bank", &[]).await.roster_changes;
    assert_eq!(ended, [RosterChange::Erased(erased.key())]);
    let bank = ask("bank", &ended).await;
    assert!(
        retailer.until.log.position() < later && bank.until.log.position() < erasure,
        "a reply is not cut short"
    );
    assert_eq!(retailer.until.roster_changes, 2);
    let mut embeddings = retailer.embeddings.rchunks(retailer.embeddings.len() / retailer.rows.len());
    let newcomers_are_alike = embeddings.next() == embeddings.next();
    assert_eq!((newcomers_are_alike, bank.rows.len()), (true, others.len()));
}

#[tokio::test]
async fn a_submission_that_fits_no_reply_is_reported_served_only_with_its_last_row() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [last, donor] = consortium.opposites().await;
    let strangers = Vec::from_iter((0..70_000).map(|it| format!("n{it}").parse::<CustomerId>().unwrap()));
    // One in each of the three replies.
    let added = [0, 40_000, 69_999].map(|at| strangers[at]);
    for customer in added {
        consortium.update_with("bank", customer, donor).await;
    }
    let before = consortium.update_with("payroll", donor, donor).await;
    let pairs = Vec::from_iter(strangers.into_iter().chain([last]).map(|it| (it, donor)));
    let file = consortium.lend("payroll", &pairs);
    let served: Value = consortium.json(&["update", "--member", "payroll", text(&file)]).await;
    assert!(served["revision"].as_u64() >= Some(before + 3) && served["unmatched"] == 69_997, "{served}");
    let held = consortium.held_from("payroll").await;
    for customer in added.into_iter().chain([last]) {
        assert_eq!(held[&customer.key()], held[&donor.key()], "{customer}");
    }
}
