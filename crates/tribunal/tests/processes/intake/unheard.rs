//! What a gateway does without the bank's embedders, and what it remembers for a member whose store goes back.

use client::Status;
use lab::campaign::disk::{self, Damage};

use super::*;

#[tokio::test]
async fn a_gateway_that_hears_none_of_the_banks_embedders_refuses_and_names_no_version() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    consortium.lose("bank").await;
    let body = json!({ "customer_id": consortium.customers()[0] }).to_string();
    let (status, reply) = consortium.client().post(0, "/v1/score", body.into()).await.unwrap();
    let answer: Answer = serde_json::from_slice(&reply).unwrap();
    assert_eq!(status, 503);
    assert_eq!((answer.status, answer.version, answer.missing), (Status::Refused, None, vec!["bank".into()]));
}

#[tokio::test]
async fn only_the_gateway_remembers_a_change_that_was_never_collected_and_it_does_not_answer_without_it() {
    let mut consortium = Consortium::up_with(world(), |settings| {
        settings.replicas = 1;
        // An update that has waited for a lease would make its member missing anyway.
        settings.amendments.push("serving.lease_seconds = 600".into());
    })
    .await;
    consortium.train().await;
    let customer = consortium.customers()[0];
    consortium.kill("coordinator").await;
    for member in ["payroll", "bank"] {
        let embedder = consortium.nodes(&format!("{member}-embedder")).remove(0);
        let intake = consortium.intake(member);
        intake.update("lost", consortium.lent(member, &[(customer, customer)])).await.unwrap();
        let pings = async || embedder.metric("tribunal_embedder_pings_total").await.unwrap();
        // That is more than a gateway sends without reading a reply.
        let enough = pings().await + 20.0;
        eventually("the gateway has heard of it", async || pings().await > enough).await;

        consortium.kill(&embedder.name).await;
        fs::remove_dir_all(consortium.cluster.store(member).join("updates")).unwrap();
        fs::remove_dir_all(&embedder.data_dir).unwrap();
        consortium.start(&embedder.name);
        consortium.ready(&embedder.name).await;
        eventually("the loss is noticed", async || intake.lost().await.unwrap().is_some()).await;
        let enough = pings().await + 20.0;
        eventually("the gateway has heard of that", async || pings().await > enough).await;
        let answer = consortium.ask_each(customer).await.remove(0);
        match member {
            "bank" => assert_eq!((answer.status, answer.version), (Status::Refused, None)),
            _ => assert_eq!(answer.missing, [member]),
        }
    }
}

#[tokio::test]
#[should_panic(expected = "open bug K6")]
async fn the_loss_of_an_update_that_was_taken_while_the_bank_was_away_is_reported() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [customer, donor] = consortium.customers().as_chunks().0[0];
    consortium.update_with("payroll", donor, donor).await;
    let updates = consortium.cluster.store("payroll").join("updates");
    disk::snapshot(&updates).unwrap();
    let (intake, rows) = (consortium.intake("payroll"), consortium.lent("payroll", &[(customer, donor)]));
    for role in ["coordinator", "gateway"] {
        consortium.kill(role).await;
    }
    intake.update("lost", rows).await.unwrap();

    consortium.kill("payroll-embedder").await;
    Damage::Old.befall(&updates).unwrap();
    consortium.lose_journals("payroll");
    for role in ["payroll-embedder", "coordinator", "gateway"] {
        consortium.start(role);
    }
    consortium.ready("payroll-embedder").await;
    consortium.until_the_gateways_have_heard("payroll-embedder").await;
    assert!(consortium.has_no_trace_in_its_log("payroll", customer).await, "the row has survived");
    assert!(intake.lost().await.unwrap().is_some(), "open bug K6: an acknowledged update is gone in silence");
}
