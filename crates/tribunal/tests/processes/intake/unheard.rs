//! What a gateway does without the bank's embedders, and what it remembers for a member whose store goes back.

use std::{
    pin::pin,
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
};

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

/// K6.
#[tokio::test]
async fn an_update_is_acknowledged_only_once_its_loss_would_be_reported() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [customer, donor, erased] = consortium.customers().as_chunks().0[0];
    consortium.update_with("payroll", donor, donor).await;
    consortium.update_with("bank", donor, donor).await;
    let updates = consortium.cluster.store("payroll").join("updates");
    disk::snapshot(&updates).unwrap();
    let (intake, bank) = (consortium.intake("payroll"), consortium.intake("bank"));
    let rows = consortium.lent("payroll", &[(customer, donor)]);
    for role in ["coordinator", "gateway"] {
        consortium.kill(role).await;
    }

    static REFUSED: AtomicUsize = AtomicUsize::new(0);
    let count = |_: &str| _ = REFUSED.fetch_add(1, SeqCst);
    let (intake, bank) = (intake.telling(count), bank.telling(count));
    {
        let erased = [erased];
        let (mut update, mut erasure) =
            (pin!(intake.update("lost", rows)), pin!(bank.erase("kept", &erased)));
        tokio::select! {
            taken = &mut update => panic!("no gateway knows of the update: {taken:?}"),
            taken = &mut erasure => panic!("no gateway knows of the erasure: {taken:?}"),
            () = eventually("both are refused", async || REFUSED.load(SeqCst) == 2) => {}
        }
        consortium.start("gateway");
        erasure.await.unwrap();
        update.await.unwrap();
    }
    let last = intake.update("last", consortium.lent("payroll", &[(customer, erased)])).await.unwrap();

    for role in ["gateway", "payroll-embedder"] {
        consortium.kill(role).await;
    }
    Damage::Old.befall(&updates).unwrap();
    consortium.lose_journals("payroll");
    for role in ["payroll-embedder", "coordinator", "gateway"] {
        consortium.start(role);
    }
    consortium.ready("payroll-embedder").await;
    consortium.until_the_gateways_have_heard("payroll-embedder").await;
    assert!(consortium.has_no_trace_in_its_log("payroll", customer).await, "the row has survived");
    assert_eq!(consortium.noticed_loss("payroll").await.last, last.position);
}

impl Consortium {
    /// Hands in two rows for the customer, with a restore between them that leaves no sign of the first.
    async fn part_two_rows(&mut self, member: &str, customer: CustomerId, [first, second]: [CustomerId; 2]) {
        let [embedder, standby] = [0, 1].map(|replica| format!("{member}-embedder-{replica}"));
        self.update_with(member, first, first).await;
        for part in ["coordinator", &standby] {
            self.kill(part).await;
        }
        let (intake, updates) = (self.intake(member), self.cluster.store(member).join("updates"));
        disk::snapshot(&updates).unwrap();
        intake.update("first", self.lent(member, &[(customer, first)])).await.unwrap();

        for part in ["gateway", &embedder] {
            self.kill(part).await;
        }
        Damage::Old.befall(&updates).unwrap();
        for gateway in self.nodes("gateway") {
            fs::remove_file(gateway.data_dir.join("heard.json")).ok();
        }
        ["gateway", &standby].into_iter().for_each(|part| self.start(part));
        intake.update("second", self.lent(member, &[(customer, second)])).await.unwrap();

        ["coordinator", &embedder].into_iter().for_each(|part| self.start(part));
        eventually("they are listed", async || intake.new_customers().await.is_ok_and(|it| it == [customer]))
            .await;
    }
}

/// K15.
#[tokio::test]
async fn two_rows_that_a_restore_hid_from_each_other_are_withheld_and_listed() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let [customer, first, second] = consortium.customers().as_chunks().0[0];
    consortium.part_two_rows("payroll", customer, [first, second]).await;
    eventually("payroll is missing for them alone", async || {
        consortium.lacks(first, &[], true).await && consortium.lacks(customer, &["payroll"], true).await
    })
    .await;
    consortium.update_with("payroll", customer, second).await;
    eventually("payroll is back", async || consortium.lacks(customer, &[], true).await).await;
}

#[tokio::test]
async fn a_customer_whom_the_bank_added_on_both_sides_of_a_restore_is_not_called_unknown() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let (customer, [first, second]) = ("added".parse().unwrap(), consortium.customers().as_chunks().0[0]);
    consortium.part_two_rows("bank", customer, [first, second]).await;
    consortium.update_with("bank", first, first).await;
    let answers = consortium.ask_each(customer).await;
    assert!(answers.iter().all(|it| it.reason.as_deref() != Some("unknown customer")), "{answers:?}");
    eventually("the bank is missing for them", async || consortium.lacks(customer, &["bank"], true).await)
        .await;
    consortium.update_with("bank", customer, second).await;
    eventually("the bank is back", async || consortium.lacks(customer, &[], true).await).await;
}
